package io.tidewater.scan.cache;

import io.tidewater.base.Environment;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A byte budget shared by slots that live in their owners, so that a hit costs one read and no look-up.
 *
 * <p>Eviction is by second chance. A value starts without one, so a scan larger than the cache displaces its own values
 * rather than those that queries keep using. It is deterministic, as the simulation needs, and admits every value: a
 * frequency filter would turn away the newest files, which are the hottest.
 *
 * <p>Values of recent files wait in a queue of their own. Others may use all the room that these leave, but can push them
 * out of only a share of the cache.
 *
 * <p>So do sheltered values, which nothing else can push out of their own share. They are used too seldom for a second chance to
 * save them from a stream of new files, and are dear to load for their size.
 */
public final class BoundedCache {

    private static final int SLOT_BYTES = 96;

    /** A cached value. */
    public interface Weighed {
        long retainedBytes();

        /** Frees what the garbage collector would not. The value may still be in use. */
        default void evicted() {}
    }

    /** Filled slots, the next to be evicted first. */
    private static final class Queue {
        final SequencedSet<Slot<?>> slots = new LinkedHashSet<>();
        final AtomicLong bytes = new AtomicLong();
    }

    private final long capacityBytes;
    private final long othersBytes;
    private final long shelterBytes;
    private final Environment environment;
    private final Queue recents = new Queue();
    private final Queue others = new Queue();
    private final Queue sheltered = new Queue();
    /** If there is one, it decides in place of the queues. */
    private @Nullable WorthRanking<Slot<?>> ranking;

    private long loads;
    private volatile long lentBytes;

    public BoundedCache(long capacityBytes, Environment environment) {
        this(capacityBytes, capacityBytes / 4, capacityBytes / 2, environment);
    }

    BoundedCache(long capacityBytes, long othersBytes, long shelterBytes, Environment environment) {
        this.shelterBytes = shelterBytes;
        this.othersBytes = othersBytes;
        this.capacityBytes = capacityBytes;
        this.environment = environment;
    }

    /** One that evicts by a {@link WorthRanking}. */
    static BoundedCache byWorth(long capacityBytes, Environment environment) {
        var cache = new BoundedCache(capacityBytes, environment);
        cache.ranking = new WorthRanking<>(environment);
        return cache;
    }

    public <T extends Weighed> Slot<T> newSlot() {
        return newSlot(() -> false);
    }

    /** @param recent whether its value is, just now, part of what dashboards read; it must take no lock */
    public <T extends Weighed> Slot<T> newSlot(BooleanSupplier recent) {
        return new Slot<>(recents, recent);
    }

    /** @param deserving whether its value is to be sheltered just now; it must take no lock */
    public <T extends Weighed> Slot<T> newShelteredSlot(BooleanSupplier deserving) {
        return new Slot<>(sheltered, deserving);
    }

    public long capacityBytes() {
        return capacityBytes;
    }

    /** Its capacity, less what it has {@linkplain #lend lent}. */
    public long roomBytes() {
        return Math.max(capacityBytes - lentBytes, capacityBytes / 8);
    }

    public synchronized long usedBytes() {
        return recents.bytes.get() + others.bytes.get() + sheltered.bytes.get();
    }

    /** How much more of recent files it would keep without evicting any of them. */
    public synchronized long roomForRecents() {
        return roomBytes() - sheltered.bytes.get() - shareOfOthers() - recents.bytes.get();
    }

    private long shareOfOthers() {
        return Math.clamp((roomBytes() - sheltered.bytes.get()) / 2, 0, othersBytes);
    }

    public synchronized long loads() {
        return loads;
    }

    /** Makes do with so much less, down to an eighth of its capacity, until the negative of that is lent. */
    public void lend(long bytes) {
        List<Weighed> victims;
        synchronized (this) {
            long before = lentBytes;
            lentBytes = before + bytes;
            victims = makeRoom();
        }
        victims.forEach(Weighed::evicted);
    }

    private List<Weighed> makeRoom() {
        List<Weighed> victims = new ArrayList<>();
        long room = roomBytes();
        for (int chances = recents.slots.size() + others.slots.size() + sheltered.slots.size(); usedBytes() > room; ) {
            if (ranking != null) {
                ranking.leastWorth().empty(victims);
                continue;
            }
            if (!recents.slots.isEmpty() && !recents.slots.getFirst().favoured.getAsBoolean()) {
                Slot<?> aged = recents.slots.getFirst();
                aged.leaveQueue();
                aged.join(others);
                continue;
            }
            Slot<?> oldest = overItsShare(room).slots.getFirst();
            if (oldest.used && chances-- > 0) {
                oldest.used = false;
                oldest.leaveQueue();
                oldest.join(oldest.properQueue());
            } else {
                oldest.empty(victims);
            }
        }
        return victims;
    }

    private Queue overItsShare(long room) {
        if (sheltered.bytes.get() > Math.min(shelterBytes, room / 4 * 3)) {
            return sheltered;
        }
        return others.bytes.get() > shareOfOthers() || recents.slots.isEmpty() ? others : recents;
    }

    /** The place of one value, which may vanish at any time and is then loaded again. */
    public final class Slot<T extends Weighed> {
        private final Queue favouredQueue;
        private final BooleanSupplier favoured;
        private final WorthRanking<Slot<?>>.@Nullable Entry rank = ranking == null ? null : ranking.newEntry(this);
        private Queue queue = others;
        private volatile @Nullable T value;
        private @Nullable CompletableFuture<T> loading;
        private long weight;

        /** Written without the lock: a lost update only costs a value its second chance. */
        private boolean used;

        private Slot(Queue favouredQueue, BooleanSupplier favoured) {
            this.favouredQueue = favouredQueue;
            this.favoured = favoured;
        }

        /** The value if it is cached. This does not count as a use. */
        public @Nullable T peek() {
            return value;
        }

        public @Nullable T getIfPresent() {
            T cached = value;
            if (cached != null && rank != null) {
                rank.noteUse();
            } else if (cached != null && !used) {
                used = true;
            }
            return cached;
        }

        /** Threads that miss together share one load, and its failure. No lock is held meanwhile. */
        public T get(Supplier<T> loader) {
            T cached = getIfPresent();
            while (cached == null) {
                var mine = new CompletableFuture<T>();
                CompletableFuture<T> earlier = claim(mine);
                cached = earlier == null ? load(loader, mine) : await(earlier);
            }
            return cached;
        }

        /** Whether the value is cached or on its way. */
        public boolean isClaimed() {
            if (value != null) {
                return true;
            }
            synchronized (BoundedCache.this) {
                return loading != null;
            }
        }

        public void put(T replacement) {
            long bytes = SLOT_BYTES + replacement.retainedBytes();
            List<Weighed> victims = new ArrayList<>();
            synchronized (BoundedCache.this) {
                empty(victims);
                value = replacement;
                weight = bytes;
                loads++;
                if (rank != null) {
                    rank.enter(bytes, favoured.getAsBoolean());
                }
                join(properQueue());
                victims.addAll(makeRoom());
            }
            victims.forEach(Weighed::evicted);
        }

        public void clear() {
            if (value != null) {
                List<Weighed> victims = new ArrayList<>();
                synchronized (BoundedCache.this) {
                    empty(victims);
                }
                victims.forEach(Weighed::evicted);
            }
        }

        /** Empties the slot without evicting its value, which becomes the caller's. */
        @Nullable
        T take() {
            synchronized (BoundedCache.this) {
                T taken = value;
                empty(new ArrayList<>());
                return taken;
            }
        }

        private void empty(List<Weighed> victims) {
            T old = value;
            if (old != null) {
                victims.add(old);
                value = null;
                leaveQueue();
                if (rank != null) {
                    rank.leave();
                }
            }
        }

        private Queue properQueue() {
            return favoured.getAsBoolean() ? favouredQueue : others;
        }

        private void join(Queue next) {
            queue = next;
            queue.slots.addLast(this);
            queue.bytes.addAndGet(weight);
        }

        private void leaveQueue() {
            queue.slots.remove(this);
            queue.bytes.addAndGet(-weight);
        }

        /** Null if the load is now this thread's to do. */
        private @Nullable CompletableFuture<T> claim(CompletableFuture<T> mine) {
            synchronized (BoundedCache.this) {
                T cached = value;
                if (cached != null) {
                    return CompletableFuture.completedFuture(cached);
                }
                CompletableFuture<T> earlier = loading;
                if (earlier == null) {
                    loading = mine;
                }
                return earlier;
            }
        }

        private T load(Supplier<T> loader, CompletableFuture<T> mine) {
            try {
                T loaded;
                try {
                    loaded = loader.get();
                    put(loaded);
                } finally {
                    synchronized (BoundedCache.this) {
                        loading = null;
                    }
                }
                mine.complete(loaded);
                return loaded;
            } catch (Waits.Abandoned e) {
                mine.cancel(false);
                throw e;
            } catch (RuntimeException | Error e) {
                mine.completeExceptionally(e);
                throw e;
            }
        }

        /** Null if the loading thread was interrupted or gave up, which is no reason for this one to fail. */
        private @Nullable T await(CompletableFuture<T> load) {
            Waits.until(environment, load);
            return load.isCancelled() ? null : Waits.outcome(load);
        }
    }
}
