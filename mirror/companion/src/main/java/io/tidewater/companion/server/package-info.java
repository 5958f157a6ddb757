/** The companion's processes and databases, and the two connections between each database and the node. */
package io.tidewater.companion.server;
