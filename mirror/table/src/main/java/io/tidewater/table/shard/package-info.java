/** How the equal tables of several shards are stored as one, whose key ends with the shard. */
package io.tidewater.table.shard;
