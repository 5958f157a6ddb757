package io.tidewater.source.txn;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Where rows went whose key was updated lately. A statement that waited for such a row must follow it, as in PostgreSQL.
 * Memory is bounded, so a statement that would need a forgotten move fails rather than miss the row.
 */
final class KeyMoves {
    private static final int MAX_MOVES = 100_000;
    private static final int MAX_MOVES_PER_TRANSACTION = 20_000;
    /** What the objects around a move take, or those around a transaction's moves. */
    private static final int OVERHEAD_BYTES = 150;

    /** One row, for as long as it keeps its key. */
    record RowId(byte[] key, int birth) {
        private ByteBuffer comparable() {
            return ByteBuffer.wrap(Bytes.concat(key, Ints.toByteArray(birth)));
        }
    }

    /** The moves of one transaction. */
    final class Moves {
        private final Map<ByteBuffer, RowId> targets = new HashMap<>();
        private long bytes;
        private boolean incomplete;
        private volatile long position = Long.MAX_VALUE;

        void add(RowId from, RowId to) {
            long size = (long) OVERHEAD_BYTES + from.key().length + to.key().length;
            if (targets.size() < MAX_MOVES_PER_TRANSACTION && openBytes.get() + size <= maxBytes) {
                openBytes.addAndGet(size);
                bytes += size;
                targets.put(from.comparable(), to);
            } else {
                incomplete = true;
            }
        }

        /** Call it once, when the transaction has ended. */
        void release() {
            openBytes.addAndGet(-bytes);
        }

        void committedAt(long commitPosition) {
            position = commitPosition;
        }
    }

    private final Deque<Moves> recent = new ArrayDeque<>();
    private final long maxBytes;
    private final AtomicLong openBytes = new AtomicLong();
    private int count;
    private long recentBytes;
    private long forgottenThrough;

    /** @param maxBytes for the moves of all open transactions, and again for those of recent ones */
    KeyMoves(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Called before the transaction commits, so that whoever gets its locks next finds its moves. */
    synchronized void add(Moves moves) {
        recent.add(moves);
        count += moves.targets.size();
        recentBytes += OVERHEAD_BYTES + moves.bytes;
        while ((count > MAX_MOVES || recentBytes > maxBytes) && recent.getFirst().position != Long.MAX_VALUE) {
            Moves oldest = recent.removeFirst();
            count -= oldest.targets.size();
            recentBytes -= OVERHEAD_BYTES + oldest.bytes;
            forgottenThrough = Math.max(forgottenThrough, oldest.position);
        }
    }

    /** Where a row went that existed at the given position and is gone now. Empty if it was deleted. */
    synchronized Optional<RowId> follow(RowId row, long seenAtPosition) {
        boolean unsure = forgottenThrough > seenAtPosition;
        ByteBuffer wanted = row.comparable();
        for (Iterator<Moves> newestFirst = recent.descendingIterator(); newestFirst.hasNext(); ) {
            Moves moves = newestFirst.next();
            if (moves.position > seenAtPosition) {
                RowId target = moves.targets.get(wanted);
                if (target != null) {
                    return Optional.of(target);
                }
                unsure |= moves.incomplete;
            }
        }
        if (unsure) {
            throw new PgException(
                            SqlState.SERIALIZATION_FAILURE,
                            "a row may have been moved by a concurrent update of many keys")
                    .withHint("Run the transaction again.");
        }
        return Optional.empty();
    }
}
