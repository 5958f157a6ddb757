/** What capture knows of one table, whatever its source: its state, and the changes that wait for it. */
package io.tidewater.capture.table;
