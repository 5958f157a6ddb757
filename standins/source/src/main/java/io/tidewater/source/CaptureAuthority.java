package io.tidewater.source;

import java.util.OptionalLong;

/** The leader, as capture sees it from the same node or from a follower. Any thread may call it. */
interface CaptureAuthority {
    /**
     * A position at or after every commit that was acknowledged before this call. It is empty unless a quorum, asked
     * after this call began, confirms a leader that wants this node to capture.
     */
    OptionalLong acknowledged();

    /** Whether this node applies every commit before it is acknowledged. */
    boolean isLocal();

    /** Whether the metalog turned out to be part of this node's history. */
    void historyChecked(boolean same);

    void published(long position);

    /** Apply has not reached so many of the rows up to this position. */
    void captured(long position, long pendingRows);
}
