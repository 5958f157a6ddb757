package io.tidewater.engine.admission;

import io.tidewater.engine.Failures;
import io.tidewater.scan.Cancellation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Notices a user whose {@linkplain Traffic#POOLED pooled} connections are all in use, so that the next queries queue unseen in the client.
 * {@link Overload} sees that only if they wait for this node's cores, and not for owners or the store. See journal/large-work.md.
 *
 * <p>First the slow queries are cut to a quarter of the connections, the newest first. If the pool stays full, a quarter only carries
 * refusals, which drains the client's queue. A pool that hardly turns over is stalled, and is left to go on later.
 */
public final class FullPools {
    static final Duration WINDOW = Duration.ofMillis(250);

    /** For so many windows more than a query may wait, a pool must be full. So a burst is worked off. */
    private static final int PATIENCE = 8;

    private static final int PATIENCE_WITH_SLOW = 4;
    private static final int FUTILE = (int) (Overload.FUTILE_NANOS / WINDOW.toNanos());

    /** A connection that has rested for longer is another pool's, or one that this has to spare. */
    private static final long IN_USE_NANOS = Duration.ofSeconds(5).toNanos();

    /** One query's hold on its connection. It throws once the query is to make room. */
    public final class Hold implements Cancellation {
        private final Member member;
        private final long startNanos = clock.getAsLong();
        private final boolean mayBeCut;
        private volatile boolean isCut;

        private Hold(Member member, boolean mayBeCut) {
            this.member = member;
            this.mayBeCut = mayBeCut;
        }

        @Override
        public void check() {
            if (isCut && equals(member.hold)) {
                throw Failures.overloaded();
            }
        }

        public void end() {
            long now = clock.getAsLong();
            member.restsSince = now;
            member.hold = null;
            member.pool.busy.decrementAndGet();
            if (now - startNanos < slowNanos) {
                member.pool.quick.increment();
            }
        }
    }

    /** One connection. */
    public final class Member {
        private final String user;
        private final Pool pool;
        private volatile @Nullable Hold hold;
        private volatile long restsSince = clock.getAsLong();

        private Member(String user, Pool pool) {
            this.user = user;
            this.pool = pool;
        }

        /** Empty if the query is refused. */
        public Optional<Hold> begin(Traffic traffic) {
            int busy = pool.busy.incrementAndGet();
            if (busy > pool.mostBusy && pool.credit.getAndDecrement() > 0) {
                pool.busy.decrementAndGet();
                restsSince = clock.getAsLong();
                refused.increment();
                return Optional.empty();
            }
            pool.admitted.increment();
            pool.busyAtArrivals.add(busy);
            var begun = new Hold(this, traffic == Traffic.POOLED);
            hold = begun;
            return Optional.of(begun);
        }

        public void leave() {
            pools.computeIfPresent(
                    user, (_, known) -> known.members.remove(this) && known.members.isEmpty() ? null : known);
        }
    }

    private final class Pool {
        final Set<Member> members = ConcurrentHashMap.newKeySet();
        final AtomicInteger busy = new AtomicInteger();
        final AtomicInteger credit = new AtomicInteger();
        final LongAdder admitted = new LongAdder();
        final LongAdder quick = new LongAdder();
        final LongAdder busyAtArrivals = new LongAdder();
        volatile int mostBusy = Integer.MAX_VALUE;
        int granted;
        int fullWindows;
        int calmWindows;
        int spentWindows;
        int windowsToCut;

        void pass(long now) {
            int size = (int) members.stream()
                    .filter(member -> member.hold != null || now - member.restsSince < IN_USE_NANOS)
                    .count();
            long count = admitted.sumThenReset();
            boolean isFull = busyAtArrivals.sumThenReset() >= count * size * 7 / 8
                    && count >= size / 4
                    && size > Overload.LARGE_KEPT;
            boolean isCalm = !isFull && credit.get() == granted;
            calmWindows = isCalm ? calmWindows + 1 : 0;
            fullWindows = isCalm ? 0 : fullWindows + 1;
            windowsToCut = fullWindows >= PATIENCE_WITH_SLOW ? PATIENCE : Math.max(0, windowsToCut - 1);
            if (2 * quick.sumThenReset() > count && windowsToCut > 0) {
                cutSlow(now, Math.max(Overload.LARGE_KEPT / 2, size / 4));
            }
            limit(size, count);
        }

        private void cutSlow(long now, int kept) {
            List<Hold> slow = members.stream()
                    .map(member -> member.hold)
                    .filter(Objects::nonNull)
                    .filter(hold -> hold.mayBeCut && !hold.isCut && now - hold.startNanos > slowNanos)
                    .sorted((one, other) -> Long.signum(one.startNanos - other.startNanos))
                    .skip(kept)
                    .toList();
            slow.forEach(hold -> hold.isCut = true);
            refused.add(slow.size());
            windowsToCut = slow.isEmpty() ? windowsToCut : PATIENCE;
        }

        private void limit(int size, long count) {
            if (calmWindows >= PATIENCE) {
                spentWindows = 0;
            } else if (granted > 0 && spentWindows < FUTILE) {
                spentWindows = Math.max(0, spentWindows + (credit.get() <= 0 ? 1 : -1));
            }
            long patience = PATIENCE + slowNanos / WINDOW.toNanos();
            boolean refuses = size > Overload.MOST_WAITING
                    && spentWindows < FUTILE
                    && (fullWindows >= patience || (granted > 0 && calmWindows < PATIENCE));
            granted = refuses ? (int) count * Overload.MOST_REFUSALS : 0;
            credit.set(granted);
            mostBusy = granted > 0 ? size * 3 / 4 : Integer.MAX_VALUE;
        }
    }

    private final LongSupplier clock;
    private final Map<String, Pool> pools = new ConcurrentHashMap<>();
    private final LongAdder refused = new LongAdder();
    private volatile long slowNanos = Long.MAX_VALUE;

    FullPools(LongSupplier clock) {
        this.clock = clock;
    }

    /** For a connection that has proved to be a pool's. */
    public Member join(String user) {
        var joined = new Member[1];
        pools.compute(user, (_, known) -> {
            Pool pool = known != null ? known : new Pool();
            joined[0] = new Member(user, pool);
            pool.members.add(joined[0]);
            return pool;
        });
        return joined[0];
    }

    long refused() {
        return refused.sum();
    }

    /** Ends a window. One thread calls it. */
    void pass(Duration slow) {
        slowNanos = slow.toNanos();
        pools.values().forEach(pool -> pool.pass(clock.getAsLong()));
    }
}
