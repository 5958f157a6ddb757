package io.tidewater.companion.server;

import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;

/**
 * What bounds the companion of one node.
 *
 * @param statements that run at once
 * @param holders sessions that have temporary tables
 * @param memoryBytes for each of its processes
 * @param scannedRows that one statement reads from the mirror
 * @param temporaryBytes for the temporary tables of one session
 * @param spillBytes for all sorts and joins, and as much for all results that wait for their clients
 */
public record Limits(
        int statements, int holders, long memoryBytes, long scannedRows, long temporaryBytes, long spillBytes) {
    public static Limits of(NodeContext context) {
        return new Limits(
                Math.toIntExact(context.get(Settings.COMPANION_STATEMENTS)),
                Math.toIntExact(context.get(Settings.COMPANION_TEMP_SESSIONS)),
                context.get(Settings.COMPANION_MEMORY),
                context.get(Settings.COMPANION_ROWS),
                context.get(Settings.COMPANION_TEMP_SIZE),
                context.get(Settings.QUERY_SPILL));
    }

    public long spillBytesOfOne() {
        return spillBytes / statements;
    }
}
