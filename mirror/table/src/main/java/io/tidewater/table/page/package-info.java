/** Packed pages: rows in a form that is scanned as it is stored, and the parts of runs that hold them. */
package io.tidewater.table.page;
