package io.tidewater.postgres.decode;

import static com.google.common.base.Preconditions.checkState;

import io.tidewater.capture.disk.Spool;
import io.tidewater.postgres.rows.MirrorWriter;
import io.tidewater.postgres.slot.Message;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A large transaction that PostgreSQL sends while it is open. Its rows go straight to capture through {@link
 * ExpectedTables}. From the first message that cannot, all wait in a {@link Spool}. Nothing is ever taken back in part:
 * the transaction is given up instead, and read again if it commits.
 *
 * <p>The ids of subtransactions are kept as distances from the transaction's own, since they wrap around.
 */
final class StreamedTransaction implements AutoCloseable {
    /** Of a notice's subtransaction. Each id up to it costs a bit. */
    private static final int MAX_DISTANCE = 1 << 27;

    /** Later notices wait on disk, with all that follows them. */
    private static final int MAX_NOTICE_BYTES = 4 << 20;

    final int id;
    final ExpectedTables expectedTables;
    final MirrorWriter.Early early;
    final Spool spool;

    private final String noticePrefix;
    private final Message message = new Message();
    private final BitSet subtransactions = new BitSet();
    private long messages;
    private long events;
    private long noticeBytes;
    private boolean hasOrigin;

    private Optional<String> givenUp = Optional.empty();

    StreamedTransaction(
            int id, ExpectedTables expectedTables, MirrorWriter.Early early, Spool spool, String noticePrefix) {
        this.id = id;
        this.expectedTables = expectedTables;
        this.early = early;
        this.spool = spool;
        this.noticePrefix = noticePrefix;
    }

    boolean hasOrigin() {
        return hasOrigin;
    }

    void take(byte[] bytes, int offset) {
        messages++;
        char type = message.of(bytes, offset).readByte();
        hasOrigin |= type == 'O';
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
        subtransactions.set(writer - id);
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

    /** The ids of the subtransactions whose messages were kept. */
    IntStream subtransactionIds() {
        return subtransactions.stream().filter(distance -> distance > 0).map(distance -> id + distance);
    }

    /** Why it must be read again, if it must. */
    Optional<String> givenUp() {
        return givenUp;
    }

    void giveUp(String reason) {
        if (givenUp.isEmpty()) {
            givenUp = Optional.of(reason);
            early.abort();
            spool.close();
        }
    }

    @Override
    public void close() {
        spool.close();
    }
}
