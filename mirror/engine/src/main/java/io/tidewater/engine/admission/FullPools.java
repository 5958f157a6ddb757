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
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Notices a user whose {@linkplain Traffic#POOLED pooled} connections are all in use, so that the next queries queue unseen in the client.
 * {@link Overload} sees that only if they wait for this node's cores, and not for owners or the store. See journal/large-work.md.
 *
 * <p>First the slow queries are cut to a quarter of the connections, the newest first. If the pool stays full, a quarter only carries
 * refusals, which drains the client's queue. A pool that hardly turns over is stalled, and is left to go on later.
 *
 * <p>A query that its owner refuses has been translated, bound and forwarded for nothing. So while many are, fewer connections are let in.
 */
public final class FullPools {
    static final Duration WINDOW = Duration.ofMillis(250);

    /** For so many windows more than a query may wait, a pool must be full. So a burst is worked off. */
    private static final int PATIENCE = 8;

    private static final int PATIENCE_WITH_SLOW = 4;
    private static final int FUTILE = (int) (Overload.FUTILE_NANOS / WINDOW.toNanos());

    /** A connection that has rested for longer is another pool's, or one that this has to spare. */
    private static final long IN_USE_NANOS = Duration.ofSeconds(5).toNanos();

    /** For each query that is let in. These cost little, and the client's queue drains only as fast as they come. */
    private static final int MOST_REFUSALS = 12;
    /** Clients who keep needing more are trying again at once. */
    private static final int FUTILE_REFUSALS = 6;
    /** With so many in each node's pool the owners stay busy, and their queues too short to be cut. */
    private static final int LEAST_BUSY = Overload.MOST_WAITING;
    /** One slow owner among several refuses less than this share, and is no reason to turn away the others' tenants. */
    private static final int MUCH_WASTED = 5;

    private static final int LITTLE_WASTED = 16;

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

        /** For a query that has been refused after all. */
        public void noteRefusal() {
            if (!isCut) {
                member.pool.wasted.increment();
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
        private boolean isLetIn;
        private volatile long restsSince = clock.getAsLong();

        private Member(String user, Pool pool) {
            this.user = user;
            this.pool = pool;
        }

        /** Reads a statement, unless it is refused, which costs least here. Translating may have to wait for a core. */
        public <T> T read(Supplier<T> translation) {
            if (refuses()) {
                throw Failures.overloaded();
            }
            pool.busy.incrementAndGet();
            try {
                T read = translation.get();
                isLetIn = true;
                return read;
            } finally {
                pool.busy.decrementAndGet();
            }
        }

        private boolean refuses() {
            if (pool.busy.get() < pool.mostBusy || pool.credit.getAndDecrement() <= 0) {
                return false;
            }
            restsSince = clock.getAsLong();
            refused.increment();
            return true;
        }

        /** Empty if the query is refused, which it is not if it has just been read. */
        public Optional<Hold> begin(Traffic traffic) {
            if (!isLetIn && refuses()) {
                return Optional.empty();
            }
            isLetIn = false;
            int busy = pool.busy.incrementAndGet();
            pool.admitted.increment();
            pool.busyAtArrivals.add(busy);
            pool.peak.accumulate(busy);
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
        final LongAdder wasted = new LongAdder();
        final LongAdder busyAtArrivals = new LongAdder();
        final LongAccumulator peak = new LongAccumulator(Math::max, 0);
        volatile int mostBusy = Integer.MAX_VALUE;
        /** What {@link #mostBusy} is to be while it refuses. */
        int allowed = Integer.MAX_VALUE;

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
            long busySum = busyAtArrivals.sumThenReset();
            long refusedLate = wasted.sumThenReset();
            boolean turnsOver = count >= size / 4 && size > Overload.LARGE_KEPT;
            // A busy client takes a while to send the next query, so many connections of a full pool may seem to rest.
            int fullEighths = peak.getThenReset() >= size * 15L / 16 ? 6 : 7;
            boolean isFull = busySum >= count * size * fullEighths / 8 && turnsOver;
            boolean isWasteful = MUCH_WASTED * refusedLate > count && busySum > count * LEAST_BUSY && turnsOver;
            if (isWasteful) {
                allowed = (int) Math.max(LEAST_BUSY, busySum / count * 7 / 8);
            } else if (LITTLE_WASTED * refusedLate <= count && allowed < size) {
                allowed += allowed / LITTLE_WASTED;
            }
            boolean isCalm = !isFull && !isWasteful && credit.get() == granted;
            calmWindows = isCalm ? calmWindows + 1 : 0;
            if (!isCalm) {
                fullWindows++;
            } else {
                fullWindows = 2 * busySum > count * size ? Math.clamp(fullWindows - 1, 0, PATIENCE) : 0;
            }
            windowsToCut = fullWindows >= PATIENCE_WITH_SLOW ? PATIENCE : Math.max(0, windowsToCut - 1);
            if (2 * quick.sumThenReset() > count && windowsToCut > 0) {
                cutSlow(now, Math.max(Overload.LARGE_KEPT / 2, size / 4));
            }
            limit(size, count, isWasteful);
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

        private void limit(int size, long count, boolean isWasteful) {
            if (calmWindows >= PATIENCE) {
                spentWindows = 0;
            } else if (granted > 0 && spentWindows < FUTILE) {
                boolean isSpent = granted - credit.get() >= granted / MOST_REFUSALS * FUTILE_REFUSALS;
                spentWindows = Math.max(0, spentWindows + (isSpent ? 1 : -1));
            }
            long patience = PATIENCE + slowNanos / WINDOW.toNanos();
            boolean refuses = size > Overload.MOST_WAITING
                    && spentWindows < FUTILE
                    && (isWasteful || fullWindows >= patience || (granted > 0 && calmWindows < PATIENCE));
            granted = refuses ? (int) count * MOST_REFUSALS : 0;
            credit.set(granted);
            mostBusy = granted > 0 ? Math.min(allowed, size * 3 / 4) : Integer.MAX_VALUE;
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
