package io.tidewater.base.peer;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Another query node, which has shown a certificate of this cluster. Any thread may use it, and no method waits. */
public interface QueryPeer {
    /** How it answers this node's probes. */
    enum Health {
        PROMPT,
        /** Many answers of the last seconds came late, as they do over a slow or lossy network. */
        SLOW,
        /** An answer is overdue by some tens of milliseconds, or the connection has ended. */
        SILENT
    }

    String name();

    /** Asking often keeps it fresh: a peer that nobody asks about is probed only a few times a second. */
    Health health();

    /** What it last said of itself. */
    Standing standing();

    /** A recent mean. */
    Duration roundTrip();

    default boolean takesWork() {
        return health() == Health.PROMPT && standing().serving();
    }

    /**
     * Sends a request. Cancelling the result tells the peer to stop. Stages that depend on it run on the thread that reads the
     * peer's replies, so they must be brief.
     *
     * @return fails with an {@link java.io.IOException} if the peer's handler throws or is missing, the connection ends, or the
     *     peer stays silent for seconds. The peer may have done the work nevertheless.
     */
    CompletableFuture<byte[]> call(CallKind kind, byte[] request);
}
