package io.tidewater.postgres.decode;

import static java.util.Objects.requireNonNull;

import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.rows.MirrorWriter;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.slot.Message;
import io.tidewater.postgres.slot.MessageQueue;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The transactions that PostgreSQL is streaming in interleaved blocks, each until it aborts or its commit has been worked through. */
public final class StreamedTransactions implements AutoCloseable {
    /** What was streamed cannot be used, so the transaction must be read again, whole. */
    public static final class ReadAgain extends RuntimeException {
        private final boolean hasBegun;

        private ReadAgain(String reason, boolean hasBegun) {
            super("a large transaction is read again, since " + reason);
            this.hasBegun = hasBegun;
        }

        /** Whether some of it has taken effect, which only a resume undoes. */
        public boolean hasBegun() {
            return hasBegun;
        }
    }

    private final SourceDatabase database;
    private final Path folder;
    private final MirrorCatalog catalog;
    private final MirrorWriter mirrorWriter;
    private final ChangeDecoder changes;
    private final LookAhead lookAhead;
    private final StreamDoubts doubts;
    private final RowEvents.Scratch scratch;
    private final Message spooled = new Message();
    private final Map<Integer, StreamedTransaction> open = new HashMap<>();
    private @Nullable StreamedTransaction inBlock;
    private @Nullable StreamedTransaction committing;

    public StreamedTransactions(
            SourceDatabase database,
            Path folder,
            MirrorCatalog catalog,
            MirrorWriter mirrorWriter,
            ChangeDecoder changes,
            LookAhead lookAhead,
            StreamDoubts doubts) {
        this.doubts = doubts;
        this.database = database;
        this.folder = folder;
        this.catalog = catalog;
        this.mirrorWriter = mirrorWriter;
        this.changes = changes;
        this.lookAhead = lookAhead;
        this.scratch = changes.newScratch();
    }

    /** Returns false if the message is a commit, or not of a streamed transaction. */
    public boolean take(Message message, byte[] bytes, int offset) {
        switch (message.of(bytes, offset).readByte()) {
            case 'S' -> {
                inBlock = open.computeIfAbsent(message.readInt(), this::begin);
                doubts.blockBegins(inBlock);
            }
            case 'E' -> {
                doubts.blockEnded(requireNonNull(inBlock), Message.placeOfStreamed(bytes));
                inBlock = null;
            }
            case 'A' -> abort(message.readInt(), message.readInt());
            case MessageQueue.STREAMS_LOST -> abortAll();
            default -> {
                if (inBlock == null) {
                    return false;
                }
                inBlock.take(bytes, offset);
            }
        }
        return true;
    }

    /** How many an open transaction has brought. */
    public long messagesOf(int id) {
        return requireNonNull(open.get(id)).messages();
    }

    /** They will come again from their start. */
    public void abortAll() {
        List.copyOf(open.keySet()).forEach(id -> abort(id, id));
        inBlock = null;
    }

    private StreamedTransaction begin(int id) {
        MirrorWriter.Early early = mirrorWriter.early(id);
        return new StreamedTransaction(
                id,
                new ExpectedTables(catalog, early, scratch),
                early,
                folder.resolve("transaction-" + Integer.toUnsignedString(id)),
                database.messagePrefix());
    }

    private void abort(int id, int subtransactionId) {
        StreamedTransaction transaction = open.get(id);
        if (transaction != null && id != subtransactionId) {
            transaction.hasRolledBack = true; // The next block or the commit finds out how far.
        } else if (transaction != null) {
            transaction.early.abort();
            end(transaction);
        }
    }

    /**
     * Makes the transaction the decoder's current one, as far as it went early. {@link #replay} does the rest.
     *
     * @param published whether the mirror has it already
     * @return false if nothing in it concerns the mirror
     */
    public boolean commit(int id, long startOfCommit, long endOfCommit, boolean published) {
        StreamedTransaction transaction = requireNonNull(open.get(id));
        doubts.dropAbortedWork(transaction);
        doubts.about(transaction, endOfCommit).ifPresent(reason -> {
            throw new ReadAgain(reason, false);
        });
        committing = transaction;
        changes.begin(id, startOfCommit, published);
        if (transaction.hasOrigin()) {
            changes.noteOrigin();
        }
        if (published) {
            transaction.early.abort();
        } else {
            transaction.early.join();
        }
        for (ExpectedTables.Step step : transaction.expectedTables.steps()) {
            switch (step) {
                case ExpectedTables.Columns columns -> changes.relation(columns.relation());
                case ExpectedTables.Noticed noticed -> changes.notice(noticed.logged());
                case ExpectedTables.Truncated truncated -> changes.noteTruncation(truncated.leaves());
                case ExpectedTables.Assumed assumed -> {
                    if (!transaction.expectedTables.holds(assumed, changes.writing(assumed.leaf()))) {
                        throw new ReadAgain(
                                "its DDL did not leave %s as expected"
                                        .formatted(assumed.table().source()),
                                true);
                    }
                }
            }
        }
        return !transaction.isEmpty();
    }

    /** Decodes about so many bytes of what waited for the commit, and returns whether that was all. */
    public boolean replay(int bytes) {
        StreamedTransaction transaction = requireNonNull(committing);
        lookAhead.replaying(transaction.spool);
        for (int replayed = 0; replayed < bytes; ) {
            byte[] message = transaction.spool.next();
            if (message == null) {
                committing = null;
                lookAhead.replaying(null);
                end(transaction);
                return true;
            }
            char type = spooled.of(message, 0).readByte();
            spooled.readInt(); // The subtransaction.
            changes.take(type, spooled);
            replayed += message.length;
        }
        return false;
    }

    private void end(StreamedTransaction transaction) {
        open.remove(transaction.id);
        transaction.close();
        if (open.isEmpty()) {
            catalog.forgetReservations();
        }
    }

    @Override
    public void close() {
        open.values().forEach(StreamedTransaction::close);
    }
}
