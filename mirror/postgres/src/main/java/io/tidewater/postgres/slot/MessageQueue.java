package io.tidewater.postgres.slot;

import com.google.common.collect.Iterators;
import io.tidewater.pgsql.codec.Buffer;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries pgoutput messages from the thread that receives them to capture's, bounded in bytes. What comes twice,
 * where one way of reading the slot hands over to the next, is passed on once.
 */
public final class MessageQueue {
    /** A message type of our own: the transactions that were being streamed will come again from their start. */
    public static final char STREAMS_LOST = '!';

    private static final int RUN_BYTES = 256 << 10;
    private static final int CAPACITY_BYTES = 64 << 20;
    private static final Duration STALL_INTERVAL = Duration.ofMillis(500);

    /** Messages that each start at the same offset of their array. A commit is the last of its run. */
    private record Run(List<byte[]> messages, int offset, int weight) {}

    private static final Run NO_RUN = new Run(List.of(), 0, 0);

    /** What the receiving thread must go on doing while the queue is full. */
    interface Stalled {
        void keepAlive() throws SQLException;
    }

    private final BlockingQueue<Run> runs = new LinkedBlockingQueue<>();
    private final Semaphore room = new Semaphore(CAPACITY_BYTES);
    private final QueuedTruncations truncations = new QueuedTruncations();
    private volatile @Nullable RuntimeException failure;

    // Of the polling thread.
    private Run current = NO_RUN;
    private int taken;

    // Of the receiving thread.
    private List<byte[]> gathered = new ArrayList<>();
    private long gatheredBytes;
    private int gatheredOffset;
    private volatile long lastCommit;
    private boolean repeated;

    /** Of the open transaction: how many messages this reading has brought, and how many any has. */
    private long received;

    private long passed;

    /** The bytes that each open streamed transaction has brought. */
    private final Map<Integer, Long> openStreams = new HashMap<>();

    private @Nullable Integer inBlock;
    private long streamedLead;

    private final LongAdder streamedMessages = new LongAdder();

    MessageQueue(long from) {
        lastCommit = from;
    }

    /** Hands the next run of messages to a consumer, and returns its weight, or zero if none comes in time. */
    public int poll(Duration patience, ObjIntConsumer<byte[]> consumer) {
        RuntimeException failed = failure;
        if (failed != null) {
            throw failed;
        }
        Run run;
        try {
            run = runs.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            throw new CancellationException();
        }
        if (run == null) {
            return 0;
        }
        room.release(run.weight());
        current = run;
        for (taken = 0; taken < run.messages().size(); ) {
            consumer.accept(run.messages().get(taken++), run.offset());
        }
        current = NO_RUN;
        return run.weight();
    }

    /** Points a cursor at each message that has not been handed on. Only for the thread that polls. */
    public Iterator<Message> ahead(Message cursor) {
        List<byte[]> rest = current.messages()
                .subList(
                        Math.min(taken, current.messages().size()),
                        current.messages().size());
        Iterator<Run> all =
                Iterators.concat(Iterators.singletonIterator(new Run(rest, current.offset(), 0)), runs.iterator());
        return Iterators.concat(Iterators.transform(
                all, run -> Iterators.transform(run.messages().iterator(), bytes -> cursor.of(bytes, run.offset()))));
    }

    /** Decoding a transaction again gives the same messages, so a reading may end anywhere and the next start it over. */
    void add(byte[] message, int offset, Stalled stalled) throws InterruptedException, SQLException {
        byte type = message[offset];
        if (type == 'M' && message[offset + 1 + (inBlock == null ? 0 : Integer.BYTES)] == 0) {
            return; // Anyone may write a message outside a transaction. It must not count as part of the next.
        }
        if (type == 'c' && Buffer.longAt(message, offset + 2 + Integer.BYTES) < lastCommit) {
            add(abortInPlaceOf(message, offset), offset, stalled);
            return;
        }
        if (inBlock != null || type == 'S' || type == 'A' || type == 'c') {
            addStreamed(type, message, offset, stalled);
            return;
        }
        streamedLead = Math.max(0, streamedLead - message.length);
        if (type == 'B') {
            repeated = Buffer.longAt(message, offset + 1) < lastCommit;
            received = 0;
        }
        // Each reading sends a relation's columns where it first needs them, and only there.
        boolean describes = type == 'R' || type == 'Y';
        if (!describes && (repeated || ++received <= passed)) {
            return;
        }
        if (type == 'T') {
            truncations.add(
                    QueuedTruncations.UNSTREAMED,
                    new Message().of(message, offset + 1).readTruncated());
        }
        if (type == 'C') {
            commit(QueuedTruncations.UNSTREAMED, Buffer.longAt(message, offset + 2 + Long.BYTES));
            passed = 0;
        } else if (!describes) {
            passed = received;
        }
        gather(message, offset, type == 'C', stalled);
    }

    /** Only its commit shows that a streamed transaction has come before. */
    private static byte[] abortInPlaceOf(byte[] commit, int offset) {
        return ByteBuffer.wrap(commit)
                .put(offset, (byte) 'A')
                .putInt(offset + 1 + Integer.BYTES, Buffer.intAt(commit, offset + 1))
                .array();
    }

    private void addStreamed(byte type, byte[] message, int offset, Stalled stalled)
            throws InterruptedException, SQLException {
        switch (type) {
            case 'S' -> inBlock = Buffer.intAt(message, offset + 1);
            case 'E' -> inBlock = null;
            // It names the transaction, and then the part of it that is undone.
            case 'A' -> {
                truncations.forget(Buffer.intAt(message, offset + 1));
                endStream(Buffer.intAt(message, offset + 1 + Integer.BYTES));
            }
            case 'c' -> {
                int id = Buffer.intAt(message, offset + 1);
                endStream(id);
                commit(id, Buffer.longAt(message, offset + 2 + Integer.BYTES + Long.BYTES));
            }
            default -> streamedMessages.increment();
        }
        if (inBlock != null) {
            if (type == 'T') {
                truncations.add(
                        inBlock,
                        new Message().of(message, offset + 1 + Integer.BYTES).readTruncated());
            }
            openStreams.merge(inBlock, (long) message.length, Long::sum);
            streamedLead += message.length;
        }
        gather(message, offset, inBlock == null, stalled);
    }

    private void commit(int transaction, long end) {
        truncations.commit(transaction, end);
        lastCommit = end;
    }

    public QueuedTruncations truncations() {
        return truncations;
    }

    /** Whether nothing more comes until it is polled. */
    public boolean isStuck() {
        return failure != null || room.hasQueuedThreads();
    }

    private void endStream(int id) {
        streamedLead = Math.max(0, streamedLead - openStreams.getOrDefault(id, 0L));
        openStreams.remove(id);
    }

    /** Whether the next message belongs to a block of an open transaction. */
    boolean isInBlock() {
        return inBlock != null;
    }

    /** Called when a reading of the live stream has ended. */
    void loseStreams() throws InterruptedException, SQLException {
        if (!openStreams.isEmpty()) {
            openStreams.keySet().forEach(truncations::forget);
            openStreams.clear();
            inBlock = null;
            streamedLead = 0;
            gather(new byte[] {STREAMS_LOST}, 0, true, () -> {});
        }
    }

    /** Forgets all that follows the end of a commit that was handed on. No thread may be receiving. */
    void rewind(long endOfCommit) {
        runs.forEach(run -> room.release(run.weight()));
        runs.clear();
        gathered = new ArrayList<>();
        gatheredBytes = 0;
        lastCommit = endOfCommit;
        passed = 0;
        truncations.forgetOpen();
        openStreams.clear();
        inBlock = null;
        streamedLead = 0;
        failure = null;
    }

    /** The bytes of open transactions that ending this reading would waste, less those of others that came since. */
    long streamedLead() {
        return streamedLead;
    }

    /** How many messages have come before their transaction ended. Any thread may ask. */
    public long streamedMessages() {
        return streamedMessages.sum();
    }

    private void gather(byte[] message, int offset, boolean endsRun, Stalled stalled)
            throws InterruptedException, SQLException {
        if (offset != gatheredOffset) {
            flush(stalled);
            gatheredOffset = offset;
        }
        gathered.add(message);
        gatheredBytes += message.length;
        if (gatheredBytes >= RUN_BYTES || endsRun) {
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

    /** The end of the last commit that was added, or where reading began. Any thread may ask. */
    public long lastCommit() {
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
