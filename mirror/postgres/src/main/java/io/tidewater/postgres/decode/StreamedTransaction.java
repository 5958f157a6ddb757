package io.tidewater.postgres.decode;

import static com.google.common.base.Preconditions.checkState;

import io.tidewater.capture.disk.Spool;
import io.tidewater.postgres.rows.MirrorWriter;
import io.tidewater.postgres.slot.Message;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A large transaction that PostgreSQL sends while it is open. Its rows go straight to capture through {@link
 * ExpectedTables}. From the first message that cannot, all wait in a {@link Spool}. Where a rollback cannot be followed
 * exactly, the transaction is given up, and read again if it commits.
 *
 * <p>A subtransaction's id is above those of all that began before it. So rolling one back undoes everything from the
 * first message with an id at least as high. Ids are kept as distances from the transaction's own, since they wrap around.
 */
final class StreamedTransaction implements AutoCloseable {
    private static final int MAX_MARKS = 100_000;

    /** Past the limit, marks are forgotten from this one on: the outermost and the newest are what gets rolled back. */
    private static final int LASTING_MARKS = 1000;

    /** Of a notice's subtransaction. Each id up to it costs a bit. */
    private static final int MAX_DISTANCE = 1 << 27;

    /** Later notices wait on disk, with all that follows them. */
    private static final int MAX_NOTICE_BYTES = 4 << 20;

    /** The state just before the first message of an id that is higher than all before it. */
    private record Mark(int highest, long events, long ddl, int steps, long savepoint, long spooled) {}

    final int id;
    final ExpectedTables expectedTables;
    final MirrorWriter.Early early;
    final Spool spool;

    private final String noticePrefix;
    private final Message message = new Message();
    private final NavigableMap<Integer, Mark> marks = new TreeMap<>();
    private final BitSet subtransactions = new BitSet();
    private int lastLastingMark;
    private int highest;
    private long events;
    private long noticeBytes;

    /** The truncations and notices among the events. */
    private long ddl;

    private Optional<String> givenUp = Optional.empty();

    StreamedTransaction(
            int id, ExpectedTables expectedTables, MirrorWriter.Early early, Spool spool, String noticePrefix) {
        this.id = id;
        this.expectedTables = expectedTables;
        this.early = early;
        this.spool = spool;
        this.noticePrefix = noticePrefix;
    }

    void take(byte[] bytes, int offset) {
        char type = message.of(bytes, offset).readByte();
        if (givenUp.isPresent() || type == 'Y' || type == 'O') {
            return;
        }
        int writer = message.readInt();
        switch (type) {
            case 'I', 'U', 'D' -> pass(writer, bytes, offset, () -> expectedTables.row(type, message));
            case 'T' -> pass(writer, bytes, offset, () -> expectedTables.truncate(message.readTruncated()));
            case 'R' ->
                pass(
                        writer,
                        bytes,
                        offset,
                        () -> expectedTables.add(new ExpectedTables.Columns(RelationLayout.read(message))));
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
        } catch (RuntimeException _) {
            giveUp("it holds a notice that the present functions cannot have written");
        }
    }

    private void pass(int writer, byte[] bytes, int offset, BooleanSupplier goesEarly) {
        enter(writer - id);
        events += bytes[offset] == 'R' ? 0 : 1;
        ddl += bytes[offset] == 'T' || bytes[offset] == 'M' ? 1 : 0;
        if (spool.size() > 0 || !goesEarly.getAsBoolean()) {
            spool.add(bytes, offset);
        }
    }

    private void enter(int subtransaction) {
        subtransactions.set(subtransaction);
        if (subtransaction > highest) {
            marks.put(
                    subtransaction,
                    new Mark(highest, events, ddl, expectedTables.steps().size(), early.savepoint(), spool.size()));
            highest = subtransaction;
            if (marks.size() == LASTING_MARKS) {
                lastLastingMark = subtransaction;
            } else if (marks.size() > MAX_MARKS) {
                marks.remove(marks.higherKey(lastLastingMark));
            }
        }
    }

    void rollBack(int subtransactionId) {
        int first = subtransactionId - id;
        Map.Entry<Integer, Mark> entry = marks.ceilingEntry(first);
        if (givenUp.isPresent() || first > highest) {
            return;
        }
        if (entry == null || entry.getValue().highest() >= first) {
            giveUp("it rolled back to one of very many savepoints");
        } else if (entry.getValue().ddl() != ddl) {
            // PostgreSQL's sender may go on decoding as if the DDL had stayed.
            giveUp("it rolled back DDL to a savepoint");
        } else if (!early.rollBack(entry.getValue().savepoint())) {
            giveUp("it rolled back to a savepoint in the middle of a stored chunk");
        } else {
            Mark mark = entry.getValue();
            subtransactions.clear(mark.highest() + 1, highest + 1);
            marks.tailMap(first).clear();
            highest = mark.highest();
            events = mark.events();
            expectedTables.rollBack(mark.steps());
            spool.truncate(mark.spooled());
        }
    }

    /** Whether nothing in it concerns the mirror. */
    boolean isEmpty() {
        return events == 0;
    }

    /** The ids of the subtransactions whose messages were kept. */
    IntStream subtransactionIds() {
        return subtransactions.stream().filter(distance -> distance > 0).map(distance -> id + distance);
    }

    /** Why it must be read again, if it must. */
    Optional<String> givenUp() {
        return givenUp;
    }

    private void giveUp(String reason) {
        givenUp = Optional.of(reason);
        early.abort();
        spool.truncate(0);
    }

    @Override
    public void close() {
        spool.close();
    }
}
