package io.tidewater.postgres.rows;

import io.tidewater.base.Position;
import io.tidewater.capture.ChangeSink;
import io.tidewater.capture.table.PartialUpdate;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Predecessor;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.TableSchema;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Passes changes to capture, and gives the rows of tables without a key their ids. Transactions come here whole
 * and one at a time, and copied rows travel with whichever commits next. Only {@link Early} rows come before that.
 */
public final class MirrorWriter {
    private static final long TRANSACTION = 0;

    /** A shorter row hardly ever has a value that PostgreSQL stores out of line. */
    private static final int LARGE_ROW_BYTES = 200;

    private final ChangeSink sink;
    private final RowIndex index;
    private final OmittedValues omittedValues;
    private final ByteOutput numbered = new ByteOutput();
    private final RowWriter deletion = new RowWriter();

    /** The tables whose changes await the next commit. */
    private final Set<Integer> unsettled = new HashSet<>();

    /** The tables without a key to which {@link Early} rows come with the next commit. */
    private final Set<Integer> joined = new HashSet<>();

    private final Map<Integer, Watcher> watchers = new HashMap<>();

    /** For tables without a key, by id: how many commits came before it last lost rows or was closed or opened. */
    private final Map<Integer, Long> touched = new HashMap<>();

    private long commits;
    private long nextRowId;

    /** Is told of every change to a table with a key. */
    public interface Watcher {
        void changed(MirroredTable table, byte[] row, int offset);

        void truncated();
    }

    public MirrorWriter(ChangeSink sink, RowIndex index, OmittedValues omittedValues, long nextRowId) {
        this.omittedValues = omittedValues;
        this.sink = sink;
        this.index = index;
        this.nextRowId = nextRowId;
    }

    public long nextRowId() {
        return nextRowId;
    }

    /**
     * For a table without a key, the row is whole even in a delete, ends in a zero where its id belongs, and is never
     * an update.
     *
     * @return false if the row to delete is not in the mirror
     */
    public boolean row(MirroredTable table, Operation operation, byte[] row, int offset, int length) {
        TableSchema schema = table.schema();
        if (!schema.hasRowId()) {
            if (operation != Operation.DELETE && omittedValues.tracks(table)) {
                omittedValues.note(schema, row, offset, length);
            }
            Watcher watcher = watchers.isEmpty() ? null : watchers.get(table.id());
            if (watcher != null) {
                watcher.changed(table, row, offset);
            }
            sink.row(changing(schema), schema, operation, row, offset, length);
            return true;
        }
        if (operation == Operation.DELETE) {
            OptionalLong id = index.remove(table, row, offset, length);
            id.ifPresent(found -> delete(schema, found));
            return id.isPresent();
        }
        index.add(table, row, offset, length, nextRowId);
        insertUnderNextId(changing(schema), schema, row, offset, length);
        return true;
    }

    /** Notes that the next commit changes the table, and returns its transaction. */
    private long changing(TableSchema schema) {
        unsettled.add(schema.id());
        return TRANSACTION;
    }

    private void insertUnderNextId(long transaction, TableSchema schema, byte[] row, int offset, int length) {
        numbered.resize(0);
        numbered.write(row, offset, length - 1);
        numbered.writeZigZag(nextRowId++);
        sink.row(transaction, schema, Operation.INSERT, numbered.array(), 0, numbered.size());
    }

    /**
     * Inserts a row under a key that this incarnation of the table has never had. No older row can then be taken for it,
     * so a short one need not be noted for {@link OmittedValues}.
     */
    public void rowUnderNewKey(MirroredTable table, byte[] row, int offset, int length) {
        if (length < LARGE_ROW_BYTES
                && table.lacking().isEmpty()) { // An attached partition's keys may have been here before.
            sink.row(changing(table.schema()), table.schema(), Operation.INSERT, row, offset, length);
        } else {
            row(table, Operation.INSERT, row, offset, length);
        }
    }

    /**
     * Returns false if the mirror lacks the omitted values, or they make the row too large.
     *
     * @param upcoming see {@link OmittedValues#complete}
     */
    public boolean update(MirroredTable table, PartialUpdate update, Supplier<List<byte[]>> upcoming, RowLimit limit) {
        byte[] whole = omittedValues.complete(table, update, upcoming).orElse(null);
        if (whole == null || whole.length > limit.bytes()) {
            return false;
        }
        boolean moves = update.changesKey(table.schema());
        return (!moves || row(table, Operation.DELETE, update.formerKey(), 0, update.formerKey().length))
                && row(table, moves ? Operation.INSERT : Operation.UPDATE, whole, 0, whole.length);
    }

    /**
     * Tracks a table without a resume, which takes a mirror that has all its rows so far. Returns false if the commit in
     * hand has changed it. That commit must have no {@link Early} rows.
     */
    public boolean trackFromHere(MirroredTable table) {
        if (unsettled.contains(table.id()) || table.isPartial()) {
            return false;
        }
        drain();
        omittedValues.trackAfterPublished(table);
        return true;
    }

    public OmittedValues omittedValues() {
        return omittedValues;
    }

    /** For a table without a key whose rows are not {@linkplain #indexesRows indexed}, callers may use it too. */
    public void delete(TableSchema schema, long rowId) {
        touch(schema);
        deleteFound(schema, rowId);
    }

    /** For {@link RowSearch}, which keeps track of its own deletions. */
    void deleteFound(TableSchema schema, long rowId) {
        deletion.begin(schema.columns().size());
        schema.sourceColumns().forEach(_ -> deletion.addNull());
        deletion.addLong(rowId);
        sink.row(changing(schema), schema, Operation.DELETE, deletion.buffer(), 0, deletion.length());
    }

    private void touch(TableSchema schema) {
        if (schema.hasRowId()) {
            touched.put(schema.id(), commits);
        }
    }

    /** How many it has passed on. */
    long commits() {
        return commits;
    }

    /** Whether a table without a key still has the rows that it had after so many commits, but for {@link #deleteFound}. */
    boolean isUntouchedSince(TableSchema schema, long count) {
        return touched.getOrDefault(schema.id(), -1L) < count;
    }

    /** Whether the next commit so far leaves the rows of a table without a key as they are. */
    boolean isSettled(TableSchema schema) {
        return !unsettled.contains(schema.id()) && !joined.contains(schema.id()) && isUntouchedSince(schema, commits);
    }

    public void watch(int tableId, Watcher watcher) {
        watchers.put(tableId, watcher);
    }

    public void unwatch(int tableId) {
        watchers.remove(tableId);
    }

    public void truncate(MirroredTable table) {
        Optional.ofNullable(watchers.get(table.id())).ifPresent(Watcher::truncated);
        index.clear(table);
        touch(table.schema());
        sink.truncate(changing(table.schema()), table.schema());
    }

    public void commit(long position, long timeMicros, Supplier<SourceCursor> cursor) {
        sink.commit(TRANSACTION, new Position(position), timeMicros, cursor);
        index.committed(position);
        omittedValues.committed(position);
        unsettled.clear();
        joined.clear();
        commits++;
    }

    /** See {@link ChangeSink#noteReplicatedCommit}. */
    public void noteReplicatedCommit(long sourceNowMicros) {
        sink.noteReplicatedCommit(sourceNowMicros);
    }

    /** See {@link ChangeSink#noteRestart}. */
    public void noteRestart(long startMicros) {
        sink.noteRestart(startMicros);
    }

    /** See {@link ChangeSink#drain}. */
    public void drain() {
        sink.drain();
    }

    /** The id may be zero: PostgreSQL logs the truncation of a table without partitions under none, and may stream that. */
    public Early early(int transactionId) {
        return new Early(TRANSACTION + 1 + Integer.toUnsignedLong(transactionId));
    }

    /**
     * The rows of a transaction that is still open. Capture stores them in chunks, while other commits pass. They use up
     * row ids, and leave no other trace until they {@link #join} a commit.
     */
    public final class Early {
        private final long transaction;
        private final Map<Integer, TableSchema> truncated = new HashMap<>();
        private final Set<Integer> numberedTables = new HashSet<>();

        private Early(long transaction) {
            this.transaction = transaction;
        }

        /**
         * Whether the table's rows need nothing but their chunks, and no change that must come before them awaits the next
         * commit. That can change at any time, so it must be asked again at the transaction's own commit.
         */
        public boolean accepts(MirroredTable table) {
            return !index.covers(table)
                    && !omittedValues.tracks(table)
                    && !watchers.containsKey(table.id())
                    && !unsettled.contains(table.id())
                    && !table.isPartial();
        }

        /** Only inserts, if the table has no key. */
        public void row(MirroredTable table, Operation operation, byte[] row, int length) {
            if (table.schema().hasRowId()) {
                numberedTables.add(table.id());
                insertUnderNextId(transaction, table.schema(), row, 0, length);
            } else {
                sink.row(transaction, table.schema(), operation, row, 0, length);
            }
        }

        public void truncate(MirroredTable table) {
            truncated.put(table.id(), table.schema());
            sink.truncate(transaction, table.schema());
        }

        public long savepoint() {
            return sink.savepoint(transaction);
        }

        public void rollBack(long savepoint) {
            sink.rollBack(transaction, savepoint);
        }

        public void abort() {
            sink.abort(transaction);
        }

        /** Makes the rows part of the next commit. */
        public void join() {
            truncated.values().forEach(MirrorWriter.this::touch);
            joined.addAll(numberedTables);
            sink.merge(transaction, TRANSACTION);
        }
    }

    /** Indexes the rows of a table without a key from now on. Returns false if it has a key, or they were already. */
    public boolean startIndexing(MirroredTable table) {
        return index.cover(table);
    }

    public boolean indexesRows(MirroredTable table) {
        return index.covers(table);
    }

    /** See {@link RowIndex#follow}. */
    public boolean reindex(MirroredTable before, MirroredTable now) {
        return index.follow(before, now);
    }

    /** See {@link RowIndex#load}. */
    public RowScan loadIndex(Snapshot mirror, MirroredTable table) {
        return index.load(mirror, table, nextRowId);
    }

    public void define(MirroredTable table) {
        sink.defineTable(TRANSACTION, table.schema());
    }

    public void succeed(MirroredTable table, MirroredTable earlier, Predecessor reading) {
        sink.succeedTable(TRANSACTION, table.id(), earlier.id(), reading);
    }

    public void describeDatabase(AttributeChange change) {
        sink.describeDatabase(TRANSACTION, change);
    }

    public void setCopying(MirroredTable table, boolean copying) {
        touch(table.schema());
        sink.setCopying(changing(table.schema()), table.id(), copying);
    }

    /** Tells those who read an earlier feed under this table's name that its rows are void. */
    public void restartFeed(MirroredTable table) {
        touch(table.schema());
        sink.truncate(changing(table.schema()), table.schema());
    }

    public void drop(MirroredTable table) {
        index.clear(table);
        touched.remove(table.id());
        sink.dropTable(TRANSACTION, table.id());
    }
}
