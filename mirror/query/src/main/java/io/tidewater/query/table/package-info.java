/** Writes the rows of the mirror's own tables, and keeps their files. */
package io.tidewater.query.table;
