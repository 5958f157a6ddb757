/** Writes plans as DuckDB's SQL. No name from the user's query reaches it, and text only as a quoted literal. */
package io.tidewater.dialect.duckdb;
