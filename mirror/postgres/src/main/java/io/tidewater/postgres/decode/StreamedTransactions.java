package io.tidewater.postgres.decode;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import io.tidewater.capture.disk.Spool;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.rows.MirrorWriter;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.slot.Message;
import io.tidewater.postgres.slot.MessageQueue;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The transactions that PostgreSQL is streaming in interleaved blocks, each until it aborts or its commit has been worked through. */
public final class StreamedTransactions implements AutoCloseable {
    private static final int IDS_PER_QUERY = 50_000;

    /** What was streamed cannot be trusted, so the transaction must be read again after its commit. */
    public static final class ReadAgain extends RuntimeException {
        private ReadAgain(String reason) {
            super("a large transaction is read again, since " + reason);
        }
    }

    private final SourceDatabase database;
    private final Path folder;
    private final MirrorCatalog catalog;
    private final MirrorWriter mirrorWriter;
    private final ChangeDecoder changes;
    private final LookAhead lookAhead;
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
            LookAhead lookAhead) {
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
            case 'S' -> inBlock = open.computeIfAbsent(message.readInt(), this::begin);
            case 'E' -> inBlock = null;
            case 'A' -> abort(message.readInt(), message.readInt());
            case MessageQueue.STREAMS_LOST -> {
                List.copyOf(open.keySet()).forEach(id -> abort(id, id));
                inBlock = null;
            }
            default -> {
                if (inBlock == null) {
                    return false;
                }
                inBlock.take(bytes, offset);
            }
        }
        return true;
    }

    private StreamedTransaction begin(int id) {
        MirrorWriter.Early early = mirrorWriter.early(id);
        return new StreamedTransaction(
                id,
                new ExpectedTables(catalog, early, scratch),
                early,
                new Spool(folder.resolve("transaction-" + Integer.toUnsignedString(id))),
                database.messagePrefix());
    }

    private void abort(int id, int subtransactionId) {
        StreamedTransaction transaction = open.get(id);
        if (transaction != null && id != subtransactionId) {
            transaction.rollBack(subtransactionId);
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
    public boolean commit(int id, long startOfCommit, boolean published) {
        StreamedTransaction transaction = requireNonNull(open.get(id));
        transaction.givenUp().ifPresent(reason -> {
            throw new ReadAgain(reason);
        });
        if (keepsAbortedWork(transaction)) {
            throw new ReadAgain("PostgreSQL did not report a rollback to a savepoint");
        }
        committing = transaction;
        changes.begin(id, startOfCommit, published);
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
                    if (!assumed.table().equals(changes.writing(assumed.leaf()))
                            || (!published && !changes.takesEarlyRows(assumed.table()))) {
                        throw new ReadAgain(assumed.table().source() + " changed while it was open");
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

    /** PostgreSQL sends no abort for a subtransaction whose changes it had all spilled to disk before it streamed them. */
    private boolean keepsAbortedWork(StreamedTransaction transaction) {
        Iterator<List<Integer>> batches =
                Iterators.partition(transaction.subtransactionIds().iterator(), IDS_PER_QUERY);
        if (!batches.hasNext()) {
            return false;
        }
        try (SourceConnection link = database.connect()) {
            long recent = link.number("SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint");
            return Iterators.any(
                    batches,
                    ids -> link.test(
                            "SELECT bool_or(coalesce(pg_xact_status(id::text::xid8), 'aborted') = 'aborted') FROM unnest(?) id",
                            ids.stream().mapToLong(id -> widen(id, recent)).toArray()));
        }
    }

    /** The 64-bit id, given another that is less than 2^31 away. */
    private static long widen(int id, long near) {
        int distance = id - (int) near;
        return near + distance;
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
