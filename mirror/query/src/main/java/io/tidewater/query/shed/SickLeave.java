package io.tidewater.query.shed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Sets;
import io.tidewater.base.peer.CallKind;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeers;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Decides when a node stands aside. It is <em>sick</em> once it has had symptoms in most of its last ticks, and on leave while
 * most of its peers agree to cover for it. A peer does so only if it has had no symptom in those ticks, and for one node at a
 * time. So one node at most is on leave, and none if it is alone, cut off, or no slower than the rest.
 */
final class SickLeave {
    /** Time is counted in ticks, so that a pause counts as one, however long it was. */
    static final Duration TICK = Duration.ofMillis(200);

    private static final CallKind COVER = new CallKind(32, CallKind.Traffic.BRIEF);
    private static final int RECENT_TICKS = 8;
    private static final int TICKS_TO_FALL_SICK = 5;

    /** Answers come late over a bad link, so the node asks before it is sure. */
    private static final int TICKS_TO_ASK = 3;

    private static final int TICKS_COVERED = 15;

    /** Some symptoms go with the clients, so each relapse doubles the ticks that a recovery takes. */
    private static final int LEAST_RECOVERY = 15;

    private static final int MOST_RECOVERY = 120;

    private final byte[] name;
    private final QueryPeers peers;
    private final Queue<Set<Symptom>> recent = EvictingQueue.create(RECENT_TICKS);

    /** By a peer's name, the tick until which it covers for this node. */
    private final Map<String, Long> coveredUntil = new ConcurrentHashMap<>();

    private final Set<Symptom> sickness = EnumSet.noneOf(Symptom.class);
    private long tick;
    private long lastUnfit;
    private long sickUntil = -MOST_RECOVERY;
    private int recovery = LEAST_RECOVERY;
    private String coversFor = "";
    private long coversUntil;

    SickLeave(String name, QueryPeers peers) {
        this.name = name.getBytes(UTF_8);
        this.peers = peers;
        peers.offer(COVER, Runnable::run, call ->
                new byte[] {(byte) (covers(new String(call.request(), UTF_8)) ? 1 : 0)});
    }

    /**
     * @param serving whether the node could take clients otherwise. One that is starting is slow, and not sick.
     * @return the symptoms for which the node is on leave, or none
     */
    Set<Symptom> tick(Set<Symptom> symptoms, boolean serving) {
        List<QueryPeer> others = peers.connected();
        long now;
        Set<Symptom> sickWith;
        boolean asks;
        synchronized (this) {
            now = ++tick;
            asks = note(symptoms, serving) >= TICKS_TO_ASK || !sickness.isEmpty();
            sickWith = EnumSet.copyOf(sickness);
        }
        if (asks) {
            others.forEach(peer -> ask(peer, now + TICKS_COVERED));
        }
        long covering = others.stream()
                .filter(peer -> coveredUntil.getOrDefault(peer.name(), 0L) > now)
                .count();
        return 2 * covering > others.size() ? sickWith : Set.of();
    }

    /** Whether it has served without a symptom in all recent ticks. */
    synchronized boolean isWell() {
        return tick - lastUnfit >= RECENT_TICKS;
    }

    /** Returns how many recent ticks had symptoms. */
    private long note(Set<Symptom> symptoms, boolean serving) {
        if (!serving || !symptoms.isEmpty() || tick < sickUntil) {
            lastUnfit = tick;
        }
        recent.add(serving || tick < sickUntil ? Sets.difference(symptoms, Symptom.OF_LOAD) : Set.of());
        long slow = recent.stream().filter(each -> !each.isEmpty()).count();
        if (slow >= TICKS_TO_FALL_SICK) {
            if (tick >= sickUntil) {
                recovery = tick - sickUntil < MOST_RECOVERY ? Math.min(2 * recovery, MOST_RECOVERY) : LEAST_RECOVERY;
            }
            sickUntil = tick + recovery;
            recent.forEach(sickness::addAll);
        } else if (tick >= sickUntil) {
            sickness.clear();
        }
        return slow;
    }

    private void ask(QueryPeer peer, long until) {
        var _ = peer.call(COVER, name).thenAccept(reply -> {
            if (reply[0] == 1) {
                coveredUntil.merge(peer.name(), until, Math::max);
            }
        });
    }

    private synchronized boolean covers(String asker) {
        if (!isWell() || (tick <= coversUntil && !asker.equals(coversFor))) {
            return false;
        }
        coversFor = asker;
        coversUntil = tick + TICKS_COVERED;
        return true;
    }
}
