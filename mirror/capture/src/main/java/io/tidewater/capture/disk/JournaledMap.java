package io.tidewater.capture.disk;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A sorted map on capture's disk that follows the stream, and that a resume takes back to the last published commit. So
 * it notes how to undo each change until that change is published. If it cannot be shown to have passed through that
 * commit, as after a power cut, damage or another node's turn, it starts empty. Keys must not start with 0xFF.
 */
public final class JournaledMap implements AutoCloseable {
    private static final byte OWN = (byte) 0xFF;
    private static final byte[] TALLY = {OWN};

    private static final byte[] MARKER = {OWN, 0, 1};
    /** Up to version 0.5.0. It is deleted, so that such a version never goes on with what a later one has written. */
    private static final byte[] FORMER_MARKER = {OWN, 0};

    private static final byte JOURNAL = 1;
    private static final int ABSENT = -1;
    private static final int UNDOS_PER_WRITE = 10_000;
    private static final Duration TRIM_INTERVAL = Duration.ofSeconds(10);

    /** @param run drawn anew at each resume, since two readings of one log number their rows differently */
    public record Point(long run, long position) {}

    /** The map can go back to {@code start}, and to any published point of {@code reached}'s run up to that. */
    private record Marker(Optional<Point> start, Point reached) {
        boolean allows(Point point) {
            return start.equals(Optional.of(point))
                    || (point.run() == reached.run() && point.position() <= reached.position());
        }
    }

    private interface Edit {
        void addTo(WriteBatch batch) throws RocksDBException;
    }

    private final Environment environment;
    private final LocalStore store;
    private final Tally tally = new Tally(TALLY);
    private final long run;
    private final Optional<Point> start;
    private volatile boolean inUse;
    private long position;
    private long changes;
    private long trimmedNanos;

    /**
     * Where the next trim starts, since RocksDB's cost for ranges that overlap is quadratic. A run's first one also takes
     * what earlier runs have left.
     */
    private long trimmedTo;

    /** @param published the commit to go back to; empty if the mirror starts over */
    public JournaledMap(Environment environment, Path folder, long run, Optional<Point> published) {
        this.environment = environment;
        this.trimmedNanos = environment.nanoTime();
        this.store = LocalStore.lasting(folder);
        this.run = run;
        this.start = published;
        this.position = published.map(Point::position).orElse(0L);
    }

    /** Called once, first. */
    public void recover() {
        if (!store.exists()) {
            return;
        }
        store.use((map, writes) -> {
            Optional<byte[]> former = Optional.ofNullable(map.get(FORMER_MARKER));
            Optional<Marker> marker =
                    Optional.ofNullable(map.get(MARKER)).or(() -> former).map(json -> Json.parse(json, Marker.class));
            if (!tally.load(map)
                    || start.isEmpty()
                    || marker.filter(it -> it.allows(start.get())).isEmpty()) {
                tally.clear(map, writes, new byte[] {OWN, OWN});
            }
            // First, since a crash in the middle of undoing leaves a map that is good for no later point.
            mark(new Point(run, 0));
            write(batch -> batch.delete(FORMER_MARKER));
            undo(map, writes);
            map.flushWal(false);
            return marker;
        });
        inUse = true;
    }

    private void undo(RocksDB map, WriteOptions writes) throws RocksDBException {
        try (var from = new Slice(journalKey(position, 0));
                var options = new ReadOptions();
                RocksIterator journal = map.newIterator(options.setIterateLowerBound(from));
                var batch = new WriteBatch()) {
            for (journal.seekToLast(); journal.isValid(); journal.prev()) {
                ByteBuffer note = ByteBuffer.wrap(journal.value());
                int valueBytes = note.getInt();
                int keyEnd = note.limit() - Math.max(0, valueBytes);
                byte[] key = Arrays.copyOfRange(note.array(), Integer.BYTES, keyEnd);
                if (valueBytes == ABSENT) {
                    batch.delete(key);
                } else {
                    batch.put(key, Arrays.copyOfRange(note.array(), keyEnd, note.limit()));
                }
                batch.delete(journal.key());
                if (batch.count() >= UNDOS_PER_WRITE) {
                    tally.write(map, writes, batch);
                    batch.clear();
                }
            }
            journal.status();
            tally.write(map, writes, batch);
        }
    }

    /** If not, it is empty, and looking into it would only create its files. */
    public boolean isInUse() {
        return inUse;
    }

    public Optional<byte[]> get(byte[] key) {
        return store.use((map, _) -> Optional.ofNullable(map.get(key)));
    }

    /** The first key from one up to another. */
    public Optional<byte[]> firstKey(byte[] from, byte[] end) {
        return store.use((map, _) -> {
            try (var bound = new Slice(end);
                    var options = new ReadOptions();
                    RocksIterator entries = map.newIterator(options.setIterateUpperBound(bound))) {
                entries.seek(from);
                entries.status();
                return entries.isValid() ? Optional.of(entries.key()) : Optional.empty();
            }
        });
    }

    /** Changes a key's value from one to another, where null is none. */
    public void change(byte[] key, byte @Nullable [] from, byte @Nullable [] to) {
        inUse = true;
        write(batch -> {
            if (to == null) {
                batch.delete(key);
            } else {
                batch.put(key, to);
            }
            batch.put(
                    journalKey(position, changes++),
                    Bytes.concat(
                            Ints.toByteArray(from == null ? ABSENT : from.length),
                            key,
                            from == null ? new byte[0] : from));
        });
    }

    /** Adds an entry that no resume takes back. */
    public void restore(byte[] key, byte[] value) {
        inUse = true;
        write(batch -> batch.put(key, value));
    }

    /** This cannot be undone. */
    public void deleteRange(byte[] from, byte[] end) {
        write(batch -> batch.deleteRange(from, end));
    }

    private void write(Edit edit) {
        store.use((map, writes) -> {
            try (var batch = new WriteBatch()) {
                edit.addTo(batch);
                tally.write(map, writes, batch);
            }
            return edit;
        });
    }

    private void mark(Point reached) {
        write(batch -> batch.put(MARKER, Json.bytes(new Marker(start, reached))));
    }

    /** The changes so far belong to this commit or earlier ones. */
    public void committed(long newPosition) {
        position = newPosition;
    }

    /** Called before a commit is published, and in their order. Any thread may call it. */
    public void publishing(Point point) {
        if (inUse && point.run() == run) {
            mark(point);
            store.use((map, _) -> {
                map.flushWal(false);
                return point;
            });
        }
    }

    /** Any thread may call it. */
    public synchronized void published(Point point) {
        if (inUse
                && point.run() == run
                && point.position() > trimmedTo
                && environment.nanoTime() - trimmedNanos > TRIM_INTERVAL.toNanos()) {
            trimmedNanos = environment.nanoTime();
            deleteRange(journalKey(trimmedTo, 0), journalKey(point.position(), 0));
            trimmedTo = point.position();
        }
    }

    /** @param after the position of the commit before the change */
    private static byte[] journalKey(long after, long number) {
        return ByteBuffer.allocate(2 + 2 * Long.BYTES)
                .put(OWN)
                .put(JOURNAL)
                .putLong(after)
                .putLong(number)
                .array();
    }

    @Override
    public void close() {
        store.close();
    }
}
