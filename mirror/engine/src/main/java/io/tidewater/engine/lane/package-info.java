/** One DuckDB instance: its connections, the scans that feed it, and its calls back into Java. */
package io.tidewater.engine.lane;
