package io.tidewater.follow;

import com.google.common.collect.Comparators;
import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.log.LogSlot;
import io.tidewater.table.metalog.Freshness;
import io.tidewater.table.schema.SkippedPositions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * How old each position is at most, with no clock but this node's:
 *
 * <ol>
 *   <li>At some moment this node asks for a slot of the metalog, and finds it absent.
 *   <li>Capture creates that slot, and then asks the source for its newest position.
 *   <li>A later entry names the slot and the position, which so holds every commit acknowledged before that moment.
 * </ol>
 */
final class ProvenAges {
    private static final int MAX_KEPT = 4096;

    /** By both clocks, because the steady one stands still while a machine is suspended. */
    record Moment(long nanos, Instant time) {
        static Moment now(Environment environment) {
            return new Moment(environment.nanoTime(), environment.now());
        }

        Duration until(Moment later) {
            return Comparators.max(Duration.ofNanos(later.nanos - nanos), Duration.between(time, later.time));
        }
    }

    private record Proof(Freshness claim, Moment asOf) {}

    private final NavigableMap<Long, Moment> absences = new TreeMap<>();

    /** Oldest first. */
    private List<Proof> proofs = new ArrayList<>();

    /** @param asked before the request was sent */
    synchronized void noteAbsent(long slot, Moment asked) {
        absences.merge(slot, asked, (old, now) -> now.nanos - old.nanos > 0 ? now : old);
        if (absences.size() > MAX_KEPT) {
            absences.pollFirstEntry();
        }
    }

    synchronized void note(Freshness claim) {
        // A slot is created after all those before it.
        Map.Entry<Long, Moment> absence = absences.floorEntry(claim.slot().value());
        if (absence != null) {
            absences.headMap(absence.getKey()).clear();
            proofs.add(new Proof(claim, absence.getValue()));
        }
        if (proofs.size() > MAX_KEPT) {
            // The target tables may stand still for long, so old proofs are thinned out rather than dropped.
            List<Proof> kept = new ArrayList<>();
            for (int i = 0; i < proofs.size(); i += 2) {
                kept.add(proofs.get(i));
            }
            proofs = kept;
        }
    }

    /**
     * @param skipped a skip passes the positions of an unread backlog, and gives its commits later ones
     * @param confirmedSlot an absence counts only once its slot is known to be genuine
     */
    synchronized Optional<Duration> of(Position position, SkippedPositions skipped, LogSlot confirmedSlot, Moment now) {
        return proofs.reversed().stream()
                .filter(proof -> skipped.includes(
                                position.value(), proof.claim.position().value())
                        && proof.claim.slot().isAtOrBefore(confirmedSlot))
                .findFirst()
                .map(proof -> proof.asOf.until(now));
    }
}
