package io.tidewater.query.activity;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.base.Bill;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/** What each form of statement has cost on this node since it started. The rarest are forgotten first. */
final class StatementCosts {
    private static final int MAX_FORMS = 5000;

    record Key(String user, String database, StatementForm form) {}

    /** The totals of some runs. Those that failed count too, since a time-out is the dearest of all. */
    record Cost(long calls, long errors, long rows, long nanos, long leastNanos, long mostNanos, Bill.Totals bill) {
        Cost plus(Cost other) {
            return new Cost(
                    calls + other.calls,
                    errors + other.errors,
                    rows + other.rows,
                    nanos + other.nanos,
                    Math.min(leastNanos, other.leastNanos),
                    Math.max(mostNanos, other.mostNanos),
                    bill.plus(other.bill));
        }
    }

    record Line(Key key, Cost cost) {}

    private final Cache<Key, AtomicReference<Cost>> costs =
            Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_FORMS).build();

    void add(Key key, Cost cost) {
        AtomicReference<Cost> known = costs.getIfPresent(key);
        AtomicReference<Cost> earlier =
                known != null ? known : costs.asMap().putIfAbsent(key, new AtomicReference<>(cost));
        if (earlier != null) {
            earlier.accumulateAndGet(cost, Cost::plus);
        }
    }

    List<Line> seenBy(String viewer) {
        return costs.asMap().entrySet().stream()
                .filter(entry -> Sessions.mayControl(viewer, entry.getKey().user()))
                .map(entry -> new Line(
                        entry.getKey(), Objects.requireNonNull(entry.getValue().get())))
                .toList();
    }

    void reset() {
        costs.invalidateAll();
    }
}
