package io.tidewater.follow.agree;

import io.tidewater.log.Entry;
import java.util.List;

/**
 * What query nodes send each other, as request and as reply.
 *
 * @param membership the newest that the sender knows
 * @param recorded in a reply: the sender has recorded the request's marks, as one of that membership
 * @param logs the sender's progress in each
 */
public record Note(Member from, Membership membership, boolean recorded, List<Progress> logs) {
    /**
     * @param mark the highest slot that the sender knows to exist
     * @param entries genuine ones, which the receiver may lack
     */
    public record Progress(long mark, List<Entry> entries) {}
}
