/** What keeps the tables, names and attributes of several sources apart in one mirror. */
package io.tidewater.table.source;
