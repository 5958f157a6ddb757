/**
 * DuckDB's C API through {@code java.lang.foreign}. This package knows nothing of the mirror or of PostgreSQL, and no
 * other package handles a native address.
 */
package io.tidewater.engine.duckdb;
