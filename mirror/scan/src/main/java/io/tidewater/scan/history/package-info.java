/** Reads the tables that keep their past: all versions of their rows, or those of one position. */
package io.tidewater.scan.history;
