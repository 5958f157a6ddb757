package io.tidewater.source.lock;

import io.tidewater.source.storage.RowStore;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Exclusive locks on keys, handed over in order of arrival. Only held locks take memory. */
public final class RowLocks {
    /** A prime, so that the choice of a shard says nothing about the place in it. */
    private static final int SHARDS = 1021;

    /** Keys with one prefix share a shard. A single map's count would pass from core to core with every row. */
    private final List<ConcurrentHashMap<Held, Held>> shards = Stream.generate(
                    () -> new ConcurrentHashMap<Held, Held>(32))
            .limit(SHARDS)
            .toList();

    /**
     * Waits for the lock on a key.
     *
     * @return the lock to release later, or null if this locker had it already
     */
    public @Nullable Held acquire(byte[] key, Locker locker) throws DeadlockException {
        Held fresh = new Held(key, locker);
        while (true) {
            Held existing = fresh.shard().putIfAbsent(fresh, fresh);
            if (existing == null) {
                return fresh;
            }
            if (locker.equals(existing.owner)) {
                return null;
            }
            if (existing.enqueue(locker)) {
                existing.awaitTurn(locker);
                return existing;
            }
        }
    }

    /** A held lock and its queue. It is its own map key, which saves an object for each row written. */
    public final class Held implements Comparable<Held> {
        private final byte[] key;
        private final int prefixHash;
        private final int hash;
        private volatile @Nullable Locker owner;
        private volatile @Nullable Deque<Locker> queue;

        private Held(byte[] key, Locker owner) {
            this.key = key;
            int prefixBytes = Math.min(key.length, RowStore.PREFIX_BYTES);
            this.prefixHash = spread(0, key, 0, prefixBytes);
            this.hash = spread(prefixHash, key, prefixBytes, key.length);
            this.owner = owner;
        }

        private ConcurrentHashMap<Held, Held> shard() {
            return shards.get(Integer.remainderUnsigned(prefixHash, SHARDS));
        }

        public boolean isOn(byte[] other) {
            return Arrays.equals(key, other);
        }

        /** A hint that others wait for it, or soon will. */
        public boolean wasContended() {
            return queue != null;
        }

        public synchronized void release() {
            Locker next = queue == null ? null : queue.poll();
            owner = next;
            if (next == null) {
                shard().remove(this);
            } else {
                next.wake();
            }
        }

        /** False if the lock was released meanwhile. */
        private synchronized boolean enqueue(Locker locker) {
            if (owner == null) {
                return false;
            }
            if (queue == null) {
                queue = new ArrayDeque<>();
            }
            return queue.add(locker);
        }

        private void awaitTurn(Locker locker) throws DeadlockException {
            try {
                locker.await(new Locker.Wait() {
                    @Override
                    public boolean tryAcquire() {
                        return locker.equals(owner);
                    }

                    @Override
                    public Collection<Locker> holders() {
                        Locker holder = owner;
                        return holder == null ? List.of() : List.of(holder);
                    }
                });
            } catch (DeadlockException | RuntimeException e) {
                giveUp(locker);
                throw e;
            }
        }

        private synchronized void giveUp(Locker locker) {
            if (locker.equals(owner)) {
                release();
            } else if (queue != null) {
                queue.remove(locker);
            }
        }

        @Override
        public int compareTo(Held other) {
            return Arrays.compare(key, other.key);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Held held && Arrays.equals(key, held.key);
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    /** {@link Arrays#hashCode} multiplies by 31, so composite keys of small numbers collide all the time. */
    private static int spread(int seed, byte[] key, int from, int to) {
        int hash = seed;
        for (int at = from; at < to; at++) {
            hash = hash * 0x01000193 + key[at];
        }
        return hash;
    }
}
