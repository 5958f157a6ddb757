package io.tidewater.engine.admission;

/** What a connection {@linkplain RecentQueries has carried}, which says whether a refusal would help anybody. */
public enum Traffic {
    /** Too few small queries for any to be held up behind this one. */
    COSTLY,
    /** Small queries, with hardly a pause. If its client waits for each answer, no queue builds up there. */
    SMALL,
    /** Small queries, and it has had time to spare. So it is a pool's, whose queries come whether or not the node keeps up. */
    POOLED
}
