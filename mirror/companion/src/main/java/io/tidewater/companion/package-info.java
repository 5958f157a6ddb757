/** Runs rare SQL and temporary tables in a PostgreSQL beside the query node, which reads its rows from the mirror. */
package io.tidewater.companion;
