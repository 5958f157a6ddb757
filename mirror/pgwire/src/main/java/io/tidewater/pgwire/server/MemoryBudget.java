package io.tidewater.pgwire.server;

import static com.google.common.util.concurrent.Uninterruptibles.tryAcquireUninterruptibly;

import io.tidewater.base.MemoryAccount;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that a server's connections may take for large messages, statements and rows.
 *
 * <p>A need grows while it is met, as a line of COPY does, so connections that each held part of a pool could wait for
 * one another for ever. Hence beside the pool there are turns: those who have one share much of the heap, and never wait
 * for memory again. One may still wait for its client or for a lock, so the others give up once nothing has moved for long.
 */
final class MemoryBudget {
    /** Needs up to this size are bounded by the number of connections, and never wait. */
    static final long FREE_BYTES = 256 << 10;

    /** What a connection takes with its buffers, and with the first grain of what it keeps. */
    private static final long CONNECTION_BYTES = 32 << 10;

    private static final long KEPT_GRAIN_BYTES = 8 << 10;
    private static final long HEAP_FOR_EACH_TURN = 2L << 30;
    private static final Duration POLL = Duration.ofMillis(100);

    private final MemoryAccount inTurns;
    private final long mostPooledBytes;
    private final Duration patience;
    private final MemoryAccount pool;
    private final Semaphore turns;
    private final MemoryAccount kept;
    private final MemoryAccount sessions;
    private final AtomicLong turnsEnded = new AtomicLong();

    MemoryBudget(long heapBytes, Duration patience) {
        this.patience = patience;
        int turnCount = Math.clamp(heapBytes / HEAP_FOR_EACH_TURN, 1, 8);
        inTurns = MemoryAccount.TURNS.part(Math.min(heapBytes * 55 / 100, MemoryAccount.TURNS.limitBytes()));
        mostPooledBytes = heapBytes / 32;
        pool = MemoryAccount.CLIENTS.part(heapBytes / 8);
        sessions = MemoryAccount.CLIENTS.part(heapBytes / 4);
        kept = MemoryAccount.STATEMENTS.part(heapBytes / 8);
        turns = new Semaphore(turnCount, true);
    }

    static MemoryBudget ofHeap() {
        return new MemoryBudget(Runtime.getRuntime().maxMemory(), Duration.ofSeconds(30));
    }

    /** How many connections the heap has room for. */
    int mostConnections() {
        return Math.toIntExact(sessions.limitBytes() / CONNECTION_BYTES);
    }

    static PgException noRoomToKeep(String what) {
        return new PgException(SqlState.OUT_OF_MEMORY, "this node has no memory to keep " + what)
                .withHint("Close prepared statements, cursors or savepoints, or give the node a larger heap.");
    }

    /** One connection's part. Only its thread uses it. */
    final class Account implements AutoCloseable {

        private long statementBytes;
        private long outputBytes;
        private long pooledBytes;
        private long turnBytes;
        private boolean hasTurn;
        private long keptBytes;
        /** What {@link #keptBytes} has been charged to each of two accounts. */
        private long amongSessions;

        private long amongKept;

        Account() {
            sessions.take(CONNECTION_BYTES);
        }

        /**
         * Waits until the connection's statement may use so much in all, up to the next {@link #release}.
         *
         * @throws PgException 53200 if that can never be, or the wait is hopeless
         */
        void need(long bytes, Runnable checkCancelled) {
            if (bytes > statementBytes) {
                growTo(bytes + outputBytes, checkCancelled);
                statementBytes = bytes;
            }
        }

        /** The same for what is on its way to the client, up to the next {@link #releaseOutput}. */
        void needForOutput(long bytes, Runnable checkCancelled) {
            if (bytes > outputBytes) {
                growTo(statementBytes + bytes, checkCancelled);
                outputBytes = bytes;
            }
        }

        private void growTo(long bytes, Runnable checkCancelled) {
            if (bytes > inTurns.limitBytes()) {
                throw new PgException(
                                SqlState.OUT_OF_MEMORY,
                                "this needs about %d MB of memory, and this node can give a connection %d MB"
                                        .formatted(bytes >> 20, inTurns.limitBytes() >> 20))
                        .withHint("Send or read less at once, or give the node a larger heap.");
            }
            if (bytes > FREE_BYTES && !hasTurn && bytes > pooledBytes) {
                await(bytes, checkCancelled);
            }
            long more = bytes - turnBytes;
            if (hasTurn && more > 0) {
                if (!inTurns.tryTake(more)) {
                    shrink();
                    throw new PgException(SqlState.OUT_OF_MEMORY, "other connections hold the memory that this needs")
                            .withHint("Try again.");
                }
                turnBytes += more;
            }
        }

        private void await(long wanted, Runnable checkCancelled) {
            long seen = turnsEnded.get();
            long movedAt = System.nanoTime();
            while (wanted > mostPooledBytes || !pool.tryTake(wanted - pooledBytes)) {
                if (tryAcquireUninterruptibly(turns, POLL)) {
                    pool.giveBack(pooledBytes);
                    pooledBytes = 0;
                    hasTurn = true;
                    return;
                }
                checkCancelled.run();
                if (turnsEnded.get() != seen) {
                    seen = turnsEnded.get();
                    movedAt = System.nanoTime();
                } else if (System.nanoTime() - movedAt > patience.toNanos()) {
                    throw new PgException(
                                    SqlState.OUT_OF_MEMORY,
                                    "other connections' large statements have held this node's memory for %d s"
                                            .formatted(patience.toSeconds()))
                            .withHint("Try again.");
                }
            }
            pooledBytes = wanted;
        }

        void release() {
            statementBytes = 0;
            shrink();
        }

        void releaseOutput() {
            outputBytes = 0;
            shrink();
        }

        private void shrink() {
            long needed = statementBytes + outputBytes > FREE_BYTES ? statementBytes + outputBytes : 0;
            if (pooledBytes > needed) {
                pool.giveBack(pooledBytes - needed);
                pooledBytes = needed;
            }
            if (turnBytes > needed) {
                inTurns.giveBack(turnBytes - needed);
                turnBytes = needed;
            }
            if (hasTurn && needed == 0) {
                hasTurn = false;
                turnsEnded.incrementAndGet();
                turns.release();
            }
        }

        /** For a shortcut. Returns what gives the bytes back, unless they cannot be spared. */
        Optional<Runnable> trySpare(long bytes) {
            return pool.tryTakeLeaving(bytes, pool.limitBytes() / 2)
                    ? Optional.of(() -> pool.giveBack(bytes))
                    : Optional.empty();
        }

        /**
         * For what stays until the client closes it. Nobody waits for that. The first {@link #FREE_BYTES} of each connection
         * have an account of their own, which those who keep much cannot use up.
         */
        boolean tryKeep(long bytes) {
            long more = counted(keptBytes + bytes) - amongSessions - amongKept;
            if (more > 0) {
                long little = Math.min(more, FREE_BYTES - amongSessions);
                little = sessions.tryTake(little) ? little : 0;
                if (more > little && !kept.tryTake(more - little)) {
                    sessions.giveBack(little);
                    return false;
                }
                amongSessions += little;
                amongKept += more - little;
            }
            keptBytes += bytes;
            return true;
        }

        void keep(long bytes, String what) {
            if (!tryKeep(bytes)) {
                throw noRoomToKeep(what);
            }
        }

        void letGo(long bytes) {
            keptBytes -= bytes;
            long freed = amongSessions + amongKept - counted(keptBytes);
            long ofKept = Math.min(freed, amongKept);
            kept.giveBack(ofKept);
            amongKept -= ofKept;
            sessions.giveBack(freed - ofKept);
            amongSessions -= freed - ofKept;
        }

        private static long counted(long bytes) {
            return bytes / KEPT_GRAIN_BYTES * KEPT_GRAIN_BYTES;
        }

        @Override
        public void close() {
            release();
            releaseOutput();
            letGo(keptBytes);
            sessions.giveBack(CONNECTION_BYTES);
        }
    }
}
