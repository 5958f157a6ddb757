package io.tidewater.postgres.stream;

import io.tidewater.pgwire.codec.Buffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Carries pgoutput messages from the thread that receives them to capture's, bounded in bytes. What comes twice,
 * where one way of reading the slot hands over to the next, is passed on once.
 */
public final class MessageQueue {
    private static final int RUN_BYTES = 256 << 10;
    private static final int CAPACITY_BYTES = 64 << 20;
    private static final Duration STALL_INTERVAL = Duration.ofMillis(500);

    /** Messages that each start at the same offset of their array. */
    public record Run(List<byte[]> messages, int offset, int weight) {}

    /** What the receiving thread must go on doing while the queue is full. */
    interface Stalled {
        void keepAlive() throws SQLException;
    }

    private final BlockingQueue<Run> runs = new LinkedBlockingQueue<>();
    private final Semaphore room = new Semaphore(CAPACITY_BYTES);
    private volatile @Nullable RuntimeException failure;

    // Of the receiving thread.
    private List<byte[]> gathered = new ArrayList<>();
    private long gatheredBytes;
    private int gatheredOffset;
    private long lastCommit;
    private boolean repeated;

    /** Of the open transaction: how many messages this reading has brought, and how many any has. */
    private long received;

    private long passed;

    MessageQueue(long from) {
        lastCommit = from;
    }

    /** The next messages, or null if none come in time. */
    public @Nullable Run poll(Duration patience) {
        RuntimeException failed = failure;
        if (failed != null) {
            throw failed;
        }
        try {
            Run run = runs.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
            if (run != null) {
                room.release(run.weight());
            }
            return run;
        } catch (InterruptedException _) {
            throw new CancellationException();
        }
    }

    /** Decoding a transaction again gives the same messages, so a reading may end anywhere and the next start it over. */
    void add(byte[] message, int offset, Stalled stalled) throws InterruptedException, SQLException {
        byte type = message[offset];
        if (type == 'B') {
            repeated = Buffer.longAt(message, offset + 1) < lastCommit;
            received = 0;
        }
        // Each reading sends a relation's columns where it first needs them, and only there.
        boolean describes = type == 'R' || type == 'Y';
        if (!describes && (repeated || ++received <= passed)) {
            return;
        }
        if (offset != gatheredOffset) {
            flush(stalled);
            gatheredOffset = offset;
        }
        gathered.add(message);
        gatheredBytes += message.length;
        if (type == 'C') {
            lastCommit = Buffer.longAt(message, offset + 2 + Long.BYTES);
            passed = 0;
        } else if (!describes) {
            passed = received;
        }
        if (gatheredBytes >= RUN_BYTES || type == 'C') {
            flush(stalled);
        }
    }

    private void flush(Stalled stalled) throws InterruptedException, SQLException {
        var run = new Run(gathered, gatheredOffset, Math.clamp(gatheredBytes, 1, CAPACITY_BYTES));
        while (!room.tryAcquire(run.weight(), STALL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
            stalled.keepAlive();
        }
        runs.add(run);
        gathered = new ArrayList<>();
        gatheredBytes = 0;
    }

    /** The end of the last commit that was added, or where reading began. */
    long lastCommit() {
        return lastCommit;
    }

    /** How many messages of a transaction that has not ended were added. */
    long openMessages() {
        return passed;
    }

    void fail(RuntimeException cause) {
        failure = cause;
    }
}
