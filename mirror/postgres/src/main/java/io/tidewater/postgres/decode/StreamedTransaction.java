package io.tidewater.postgres.decode;

import static com.google.common.base.Preconditions.checkState;

import io.tidewater.capture.disk.Spool;
import io.tidewater.postgres.rows.MirrorWriter;
import io.tidewater.postgres.slot.Message;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A large transaction that PostgreSQL sends while it is open. Its rows go straight to capture through {@link
 * ExpectedTables}. From the first message that cannot, all wait in a {@link Spool}. Where a rollback cannot be followed
 * exactly, the transaction is given up, and read again if it commits.
 */
final class StreamedTransaction implements AutoCloseable {
    /** Of a notice's subtransaction. Each id up to it costs a bit. */
    private static final int MAX_DISTANCE = 1 << 27;

    /** Later notices wait on disk, with all that follows them. */
    private static final int MAX_NOTICE_BYTES = 4 << 20;

    private static final int BYTES_PER_MARK = 4 << 20;
    private static final int MAX_TRAIL_BYTES = 1 << 30;

    private record State(long events, int steps, long savepoint, long spooled) {}

    /**
     * @param message as if no subtransaction had brought it
     * @param within see {@link Savepoints#highest}
     */
    private record SentColumns(ByteBuffer message, int within) {}

    final int id;
    final ExpectedTables expectedTables;
    final MirrorWriter.Early early;
    final Spool spool;

    private final String noticePrefix;
    private final Message message = new Message();
    private final Savepoints<State> savepoints;
    private final Supplier<State> state = this::state;

    /** By relation, the last of them. */
    private final Map<Long, SentColumns> sentColumns = new HashMap<>();

    /** {@link Savepoints#highest} at the last truncation or notice. */
    private int ddlWithin;

    /** Whether a rollback to a savepoint has been reported or found. */
    boolean hasRolledBack;

    /** Whether the sender's view of the catalog may be stale from here on. */
    boolean mayHaveMissedDdl;

    private long messages;
    private long events;
    private long noticeBytes;
    private boolean hasOrigin;

    private Optional<String> givenUp = Optional.empty();

    StreamedTransaction(
            int id, ExpectedTables expectedTables, MirrorWriter.Early early, Path file, String noticePrefix) {
        this.id = id;
        this.expectedTables = expectedTables;
        this.early = early;
        this.spool = new Spool(file);
        this.savepoints = new Savepoints<>(new Spool(Path.of(file + "-trail")), BYTES_PER_MARK, MAX_TRAIL_BYTES);
        this.noticePrefix = noticePrefix;
    }

    boolean hasOrigin() {
        return hasOrigin;
    }

    void take(byte[] bytes, int offset) {
        messages++;
        follow(bytes, offset);
    }

    private void follow(byte[] bytes, int offset) {
        char type = message.of(bytes, offset).readByte();
        hasOrigin |= type == 'O';
        if (givenUp.isPresent() || type == 'Y' || type == 'O') {
            return;
        }
        int writer = message.readInt();
        switch (type) {
            case 'I', 'U', 'D' -> pass(writer, bytes, offset, () -> expectedTables.row(type, message));
            case 'T' -> {
                pass(writer, bytes, offset, () -> expectedTables.truncate(message.readTruncated()));
                ddlWithin = savepoints.highest();
            }
            case 'R' -> {
                var relation = RelationLayout.read(message);
                pass(writer, bytes, offset, () -> expectedTables.add(new ExpectedTables.Columns(relation)));
                var own = ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, bytes.length))
                        .putInt(1, id);
                sentColumns.put(relation.oid(), new SentColumns(own, savepoints.highest()));
            }
            case 'M' -> LoggedNotice.read(message, noticePrefix).ifPresent(logged -> notice(logged, bytes, offset));
            default -> throw ChangeDecoder.unknown(type);
        }
    }

    /** Its receipt shows only at the commit. So whatever is wrong with it, the transaction is merely read again then. */
    private void notice(LoggedNotice logged, byte[] bytes, int offset) {
        if (logged.isTick()) {
            pass(id, bytes, offset, () -> true);
            return;
        }
        try {
            int writer = logged.writer().orElseThrow();
            checkState(Integer.compareUnsigned(writer - id, MAX_DISTANCE) < 0);
            noticeBytes += bytes.length;
            pass(
                    writer,
                    bytes,
                    offset,
                    () -> noticeBytes < MAX_NOTICE_BYTES
                            && expectedTables.add(new ExpectedTables.Noticed(logged, logged.notice())));
            ddlWithin = savepoints.highest();
        } catch (RuntimeException _) {
            giveUp("it holds a notice that the present functions cannot have written");
        }
    }

    private void pass(int writer, byte[] bytes, int offset, BooleanSupplier goesEarly) {
        savepoints.note(writer - id, bytes, offset, state);
        events += bytes[offset] == 'R' ? 0 : 1;
        if (spool.size() > 0 || !goesEarly.getAsBoolean()) {
            spool.add(bytes, offset);
        }
    }

    long messages() {
        return messages;
    }

    /** Whether nothing in it concerns the mirror. */
    boolean isEmpty() {
        return events == 0;
    }

    /** The ids of the subtransactions whose messages were kept, newest first. */
    IntStream subtransactionIds() {
        return givenUp.isPresent() ? IntStream.empty() : savepoints.writers().map(distance -> id + distance);
    }

    /** Undoes all that came since one of the {@link #subtransactionIds} began. */
    void rollBack(int subtransactionId) {
        int first = subtransactionId - id;
        hasRolledBack = true;
        if (ddlWithin >= first) {
            giveUp("it rolled back DDL to a savepoint"); // The sender may go on decoding as if that had stayed.
            return;
        }
        Savepoints.Rewind<State> rewind = savepoints.rollBack(first).orElse(null);
        if (rewind == null) {
            giveUp("it rolled back to one of very many savepoints");
            return;
        }
        // The sender repeats these only once it has reported the rollback, which it may never do.
        List<SentColumns> stillValid =
                sentColumns.values().stream().filter(it -> it.within() >= first).toList();
        events = rewind.state().events();
        expectedTables.rollBack(rewind.state().steps());
        early.rollBack(rewind.state().savepoint());
        spool.truncate(rewind.state().spooled());
        rewind.kept().forEach(kept -> follow(kept, 0));
        stillValid.forEach(columns -> follow(columns.message().array(), 0));
        savepoints.markNext();
    }

    private State state() {
        return new State(events, expectedTables.steps().size(), early.savepoint(), spool.size());
    }

    /** Why it must be read again, if it must. */
    Optional<String> givenUp() {
        return givenUp;
    }

    void giveUp(String reason) {
        if (givenUp.isEmpty()) {
            givenUp = Optional.of(reason);
            early.abort();
            close();
        }
    }

    @Override
    public void close() {
        try (savepoints) {
            spool.close();
        }
    }
}
