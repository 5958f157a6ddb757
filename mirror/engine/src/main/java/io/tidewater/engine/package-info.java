/** Runs translated queries in DuckDB: feeds it from scans, shares the node between queries, and encodes the answers. */
package io.tidewater.engine;
