/** The past of the tables that keep theirs: what the state records of it, and how a version of a row finds its end. */
package io.tidewater.table.history;
