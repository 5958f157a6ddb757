package io.tidewater.source.storage;

import io.tidewater.source.storage.NativeBatch.Write;
import io.tidewater.source.storage.RowBatch.Span;
import io.tidewater.table.codec.ByteOutput;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Reads {@link Pack}s, changes their rows and writes them back. Threads with rows of the same pack take turns. */
final class PackWriter {
    /** The newest values in RocksDB. */
    interface Values {
        byte @Nullable [] get(byte[] key);

        /** No key with this storage id is greater. */
        byte[] bound(int storageId);

        /** A crash keeps all of these or none. */
        void write(List<Write> writes);
    }

    private final Values values;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition released = lock.newCondition();
    private final Set<ByteBuffer> busyPrefixes = new HashSet<>();
    private final Map<Integer, Frontier> frontiers = new ConcurrentHashMap<>();

    PackWriter(Values values) {
        this.values = values;
    }

    /** Writes the changes of each prefix. Those that are not for a pack are added to {@code loose} instead. */
    void write(Map<ByteBuffer, List<Write>> changesByPrefix, List<Write> loose) {
        Set<ByteBuffer> newPrefixes = claim(changesByPrefix.keySet());
        try {
            List<Write> writes = new ArrayList<>();
            changesByPrefix.forEach((key, changes) -> {
                byte[] prefix = key.array();
                byte[] stored = newPrefixes.contains(key) ? null : values.get(prefix);
                if (stored != null && Pack.isLoose(stored)) {
                    loose.addAll(changes);
                    return;
                }
                Pack old = new Pack(prefix, stored == null ? new byte[0] : stored);
                long addedBytes = bytesOf(changes);
                // Rows that are far too large for a pack are not copied into one to find that out.
                Span merged = addedBytes > 2 * Pack.MAX_BYTES ? null : merge(prefix.length, old, changes, addedBytes);
                if (merged != null && merged.length() <= Pack.MAX_BYTES) {
                    writes.add(new Write(Span.of(prefix), merged.length() == 0 ? List.of() : List.of(merged)));
                } else {
                    unpack(prefix, stored, writes);
                    loose.addAll(changes);
                }
            });
            values.write(writes);
        } finally {
            release(changesByPrefix.keySet());
        }
    }

    void dropped(int storageId) {
        frontiers.remove(storageId);
    }

    private static long bytesOf(List<Write> changes) {
        long bytes = 0;
        for (Write change : changes) {
            bytes += change.key().length() + change.valueBytes();
        }
        return bytes;
    }

    private static Span merge(int prefixBytes, Pack old, List<Write> changes, long addedBytes) {
        // The sort is stable, so the last change of a key stays last.
        changes.sort(Write.BY_KEY);
        ByteOutput out = new ByteOutput((int) addedBytes);
        boolean hasOld = old.next();
        for (int i = 0; i < changes.size(); i++) {
            Write change = changes.get(i);
            for (int order; hasOld && (order = old.compareTo(change.key())) <= 0; hasOld = old.next()) {
                if (order < 0) {
                    old.copyRowTo(out);
                }
            }
            boolean replaced = i + 1 < changes.size() && Write.BY_KEY.compare(change, changes.get(i + 1)) == 0;
            if (!change.deletes() && !replaced) {
                Pack.append(out, prefixBytes, change);
            }
        }
        for (; hasOld; hasOld = old.next()) {
            old.copyRowTo(out);
        }
        return new Span(out.array(), 0, out.size());
    }

    private static void unpack(byte[] prefix, byte @Nullable [] stored, List<Write> writes) {
        writes.add(Write.put(prefix, Span.of(Pack.LOOSE)));
        if (stored != null) {
            for (Pack rows = new Pack(prefix, stored); rows.next(); ) {
                writes.add(Write.put(rows.key(), Span.of(rows.value())));
            }
        }
    }

    /** All at once, so that no two threads wait for each other. Returns those that are certain to be new. */
    private Set<ByteBuffer> claim(Set<ByteBuffer> prefixes) {
        lock.lock();
        try {
            while (!Collections.disjoint(busyPrefixes, prefixes)) {
                released.awaitUninterruptibly();
            }
            Set<ByteBuffer> newPrefixes = new HashSet<>();
            for (ByteBuffer prefix : prefixes) {
                if (frontiers
                        .computeIfAbsent(prefix.getInt(0), id -> new Frontier(values.bound(id)))
                        .add(prefix.array())) {
                    newPrefixes.add(prefix);
                }
            }
            busyPrefixes.addAll(prefixes);
            return newPrefixes;
        } finally {
            lock.unlock();
        }
    }

    private void release(Set<ByteBuffer> prefixes) {
        lock.lock();
        try {
            prefixes.forEach(busyPrefixes::remove);
            released.signalAll();
        } finally {
            lock.unlock();
        }
    }
}
