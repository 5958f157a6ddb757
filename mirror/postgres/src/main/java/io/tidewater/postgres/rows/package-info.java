/** The rows of mirrored tables: their values, their ids, and what the log leaves out of them. */
package io.tidewater.postgres.rows;
