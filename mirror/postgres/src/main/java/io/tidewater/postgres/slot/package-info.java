/** Reading the replication slot: live, or on several connections while far behind. */
package io.tidewater.postgres.slot;
