package io.tidewater.follow.agree;

import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.log.Series;
import io.tidewater.objects.ObjectStore;

/** The memberships in the store. They lie under {@code pins/}, which is where query nodes may write. */
public final class MembershipLog {
    public static final String PREFIX = "pins/members/";

    private final Series series;

    public MembershipLog(ObjectStore store, Environment environment) {
        series = new Series(store, environment, PREFIX);
    }

    /** One that was the newest at some moment after this call began. It takes one GET if that is the known one. */
    public Membership newest(Membership known) {
        return series.newestAfter(known.number())
                .map(item -> Json.parse(item.bytes(), Membership.class))
                .orElse(known);
    }

    /** Returns the proposal if it took its place, and otherwise a membership that did, or a later one. */
    public Membership propose(Membership proposal) {
        return Json.parse(series.offer(proposal.number(), Json.bytes(proposal)), Membership.class);
    }
}
