package io.tidewater.pgwire.server;

import static com.google.common.util.concurrent.Uninterruptibles.tryAcquireUninterruptibly;

import io.tidewater.base.MemoryAccount;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that a server's connections may take for large messages, statements and rows.
 *
 * <p>A need grows while it is met, as a line of COPY does, so connections that each held part of a pool could wait for
 * one another for ever. Hence beside the pool there are turns: whoever has one may take most of the heap, and never waits
 * for memory again. It may still wait for its client or for a lock, so the others give up once nothing has moved for long.
 */
final class MemoryBudget {
    /** Needs up to this size are bounded by the number of connections, and never wait. */
    static final long FREE_BYTES = 256 << 10;

    private static final long HEAP_FOR_EACH_TURN = 2L << 30;
    private static final Duration POLL = Duration.ofMillis(100);

    private final long mostBytes;
    private final long mostPooledBytes;
    private final Duration patience;
    private final MemoryAccount pool;
    private final Semaphore turns;
    private final MemoryAccount kept;
    private final AtomicLong turnsEnded = new AtomicLong();

    MemoryBudget(long heapBytes, Duration patience) {
        this.patience = patience;
        int turnCount = Math.clamp(heapBytes / HEAP_FOR_EACH_TURN, 1, 8);
        mostBytes = heapBytes * 55 / 100;
        mostPooledBytes = heapBytes / 32;
        pool = new MemoryAccount(heapBytes / 8);
        kept = MemoryAccount.STATEMENTS.part(heapBytes / 8);
        turns = new Semaphore(turnCount, true);
    }

    static MemoryBudget ofHeap() {
        return new MemoryBudget(Runtime.getRuntime().maxMemory(), Duration.ofSeconds(30));
    }

    /** One connection's part. Only its thread uses it. */
    final class Account implements AutoCloseable {
        private long pooledBytes;
        private boolean hasTurn;
        private long keptBytes;

        /**
         * Waits until the connection may use so much in all, up to the next {@link #release}.
         *
         * @throws PgException 53200 if that can never be, or the wait is hopeless
         */
        void need(long bytes, Runnable checkCancelled) {
            if (bytes > mostBytes) {
                throw new PgException(
                                SqlState.OUT_OF_MEMORY,
                                "this needs about %d MB of memory, and this node can give a connection %d MB"
                                        .formatted(bytes >> 20, mostBytes >> 20))
                        .withHint("Send less at once, or give the node a larger heap.");
            }
            if (bytes > FREE_BYTES && !hasTurn && bytes > pooledBytes) {
                await(bytes, checkCancelled);
            }
        }

        private void await(long wanted, Runnable checkCancelled) {
            long seen = turnsEnded.get();
            long movedAt = System.nanoTime();
            while (wanted > mostPooledBytes || !pool.tryTake(wanted - pooledBytes)) {
                if (tryAcquireUninterruptibly(turns, POLL)) {
                    release();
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
            if (pooledBytes > 0) {
                pool.giveBack(pooledBytes);
                pooledBytes = 0;
            }
            if (hasTurn) {
                hasTurn = false;
                turnsEnded.incrementAndGet();
                turns.release();
            }
        }

        /**
         * For what stays until the client closes it. Nobody waits for that. All that a connection keeps beyond
         * {@link #FREE_BYTES} counts, against a share of the process's budget.
         */
        boolean tryKeep(long bytes) {
            long more = counted(keptBytes + bytes) - counted(keptBytes);
            if (more > 0 && !kept.tryTake(more)) {
                return false;
            }

            keptBytes += bytes;
            return true;
        }

        void letGo(long bytes) {
            long freed = counted(keptBytes) - counted(keptBytes - bytes);
            keptBytes -= bytes;
            if (freed > 0) {
                kept.giveBack(freed);
            }
        }

        private static long counted(long bytes) {
            return Math.max(0, bytes - FREE_BYTES);
        }

        @Override
        public void close() {
            release();
            letGo(keptBytes);
        }
    }
}
