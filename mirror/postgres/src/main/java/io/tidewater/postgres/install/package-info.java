/** What Tidewater installs in the mirrored database, and which tables and columns it takes. */
package io.tidewater.postgres.install;
