package io.tidewater.postgres.copy;

import com.google.common.primitives.Longs;
import io.tidewater.capture.disk.LocalStore;
import io.tidewater.capture.table.PartialUpdate;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.WriteBatch;

/**
 * The keys that the mirror has of a table under copy, on capture's disk. Readers record the keys of a piece ahead of its
 * turn, in runs that share all but their last byte, so ascending keys take about a byte each. Only {@link Recorder}s
 * may be used off capture's thread.
 */
final class GivenKeys implements AutoCloseable {
    /** The number under which keys from before a resume are recorded. */
    static final int EARLIER = 0;

    private static final byte COPIED = 0;
    private static final byte CHANGED = 1;
    private static final int OWED_HEADER_BYTES = 2 + Integer.BYTES;
    private static final int MAX_RUN = 256;
    private static final int RUNS_PER_WRITE = 1 << 16;

    /** What the mirror has under a key. */
    enum State {
        UNSEEN,
        PRESENT,
        DELETED,
        /** Nothing, though the row has had updates: they left out values that only a piece can bring. */
        OWED
    }

    /** @param movedBy the transaction that last gave the row its key, if that happened while it was owed */
    record Owed(OptionalInt movedBy, PartialUpdate updates) {}

    private record Run(byte[] entry, byte[] lastBytes) {}

    private static final AtomicLong ATTEMPTS = new AtomicLong();

    private final LocalStore store;

    /** Begins every entry. Each attempt numbers its pieces from one, and its readers may outlast it. */
    private final long attempt = ATTEMPTS.incrementAndGet();

    private final BitSet givenPieces = new BitSet();
    private volatile boolean used;

    GivenKeys(LocalStore store) {
        this.store = store;
    }

    /** From now on the keys that were recorded for the piece count. */
    void gave(int piece) {
        givenPieces.set(piece);
    }

    State stateOf(ByteOutput key) {
        byte[] changed = store.use((map, _) -> Optional.ofNullable(map.get(entry(CHANGED, key.array(), key.size()))))
                .orElse(null);
        if (changed != null) {
            return State.values()[changed[0]];
        }
        byte[] runs = store.use((map, _) -> Optional.ofNullable(map.get(entry(COPIED, key.array(), key.size() - 1))))
                .orElse(new byte[0]);
        byte last = key.array()[key.size() - 1];
        for (int at = 0; at < runs.length; ) {
            boolean given = givenPieces.get(Words.littleInt(runs, at));
            int start = at + Integer.BYTES + 1;
            at = start + Byte.toUnsignedInt(runs[start - 1]) + 1;
            for (int i = start; given && i < at; i++) {
                if (runs[i] == last) {
                    return State.PRESENT;
                }
            }
        }
        return State.UNSEEN;
    }

    void set(ByteOutput key, State state) {
        put(key, new byte[] {(byte) state.ordinal()});
    }

    /** For a key in that state. */
    Owed owed(ByteOutput key) {
        ByteBuffer stored = ByteBuffer.wrap(store.use((map, _) -> map.get(entry(CHANGED, key.array(), key.size()))));
        return new Owed(
                stored.get(1) == 0 ? OptionalInt.empty() : OptionalInt.of(stored.getInt(2)),
                PartialUpdate.fromBytes(stored.array(), OWED_HEADER_BYTES));
    }

    void owe(ByteOutput key, Owed owed) {
        byte[] updates = owed.updates().toBytes();
        put(
                key,
                ByteBuffer.allocate(OWED_HEADER_BYTES + updates.length)
                        .put((byte) State.OWED.ordinal())
                        .put((byte) (owed.movedBy().isPresent() ? 1 : 0))
                        .putInt(owed.movedBy().orElse(0))
                        .put(updates)
                        .array());
    }

    private void put(ByteOutput key, byte[] value) {
        used = true;
        store.use((map, writes) -> {
            map.put(writes, entry(CHANGED, key.array(), key.size()), value);
            return value;
        });
    }

    private byte[] entry(byte kind, byte[] key, int length) {
        return ByteBuffer.allocate(Long.BYTES + 1 + length)
                .putLong(attempt)
                .put(kind)
                .put(key, 0, length)
                .array();
    }

    /** Records the keys of one piece, on one thread. */
    final class Recorder {
        private final int piece;
        private final List<Run> runs = new ArrayList<>();
        private final ByteOutput prefix = new ByteOutput();
        private final ByteOutput lasts = new ByteOutput();

        Recorder(int piece) {
            this.piece = piece;
        }

        void add(ByteOutput key) {
            int length = key.size() - 1;
            if (lasts.size() == MAX_RUN || !Arrays.equals(prefix.array(), 0, prefix.size(), key.array(), 0, length)) {
                endRun();
                prefix.resize(0);
                prefix.write(key.array(), 0, length);
                if (runs.size() >= RUNS_PER_WRITE) {
                    flush();
                }
            }
            lasts.write(key.array()[length]);
        }

        private void endRun() {
            if (lasts.size() > 0) {
                var run = new ByteOutput(Integer.BYTES + 1 + lasts.size());
                run.writeInt(piece);
                run.write(lasts.size() - 1);
                run.write(lasts.array(), 0, lasts.size());
                runs.add(new Run(entry(COPIED, prefix.array(), prefix.size()), run.toByteArray()));
                lasts.resize(0);
            }
        }

        void flush() {
            used = true;
            endRun();
            runs.sort(Comparator.comparing(Run::entry, Arrays::compareUnsigned)); // The store takes them faster so.
            store.use((map, writes) -> {
                try (var batch = new WriteBatch()) {
                    for (Run run : runs) {
                        batch.merge(run.entry(), run.lastBytes());
                    }
                    map.write(writes, batch);
                }
                return piece;
            });
            runs.clear();
        }
    }

    @Override
    public void close() {
        if (used) {
            store.use((map, writes) -> {
                map.deleteRange(writes, Longs.toByteArray(attempt), Longs.toByteArray(attempt + 1));
                return attempt;
            });
        }
    }
}
