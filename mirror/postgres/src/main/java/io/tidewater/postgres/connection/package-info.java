/** Connecting to the mirrored database. */
package io.tidewater.postgres.connection;
