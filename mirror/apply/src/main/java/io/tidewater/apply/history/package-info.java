/** Writes, merges, erases and expires the files of the tables that keep their past. */
package io.tidewater.apply.history;
