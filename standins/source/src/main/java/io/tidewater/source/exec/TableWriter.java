package io.tidewater.source.exec;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Codecs;
import io.tidewater.source.schema.RowCodec;
import io.tidewater.source.storage.RowStore;
import io.tidewater.source.txn.Transaction;
import io.tidewater.source.txn.Version;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.PgTypes;
import io.tidewater.table.schema.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** One statement's changes to one table, with the table's constraints enforced. */
final class TableWriter {
    private static final int MAX_VALUE_BYTES = 64 << 20;
    private static final int MAX_ROW_BYTES = 80 << 20;
    private static final int COPIES_OF_A_ROW = 4;
    private static final int MAX_KEY_BYTES = 8 << 10;
    /** Inserts are checked for duplicates this many at a time. */
    private static final int BATCH_ROWS = 1024;

    private static final int BATCH_BYTES = 64 << 10;
    /** Fewer keys are cheaper to look up one by one than with a seek. */
    private static final int MIN_KEYS_FOR_SEEK = 4;

    private final TableCodec table;
    private final Execution run;
    private final Transaction transaction;
    private final int birth;
    private final List<byte[]> batchKeys = new ArrayList<>();
    private final List<byte[]> batchRows = new ArrayList<>();
    private final RowWriter scratch = new RowWriter();
    private int batchBytes;

    TableWriter(TableCodec table, Execution run) {
        this.table = table;
        this.run = run;
        transaction = run.transaction;
        birth = transaction.beginWrite();
    }

    /** Inserts a row, now or by {@link #finishInserts} at the latest. */
    void insert(@Nullable Value[] values) {
        byte[] row = encode(values, birth);
        batchKeys.add(keyOf(values));
        batchRows.add(row);
        batchBytes += row.length;
        if (batchRows.size() == BATCH_ROWS || batchBytes >= BATCH_BYTES) {
            finishInserts();
        }
    }

    void finishInserts() {
        if (!insertIfAllAbsent(0, batchKeys.size())) {
            // Scattered keys may still come in runs, such as the lines of one order.
            for (int from = 0, to = 0; from < batchKeys.size(); from = to) {
                while (to < batchKeys.size() && RowStore.samePrefix(batchKeys.get(from), batchKeys.get(to))) {
                    to++;
                }
                if (!insertIfAllAbsent(from, to)) {
                    for (int i = from; i < to; i++) {
                        insertAt(transaction.lock(batchKeys.get(i)), batchRows.get(i));
                    }
                }
            }
        }
        batchKeys.clear();
        batchRows.clear();
        batchBytes = 0;
        transaction.spillIfLarge();
    }

    private boolean insertIfAllAbsent(int from, int to) {
        if (to - from < MIN_KEYS_FOR_SEEK || !transaction.lockIfAllAbsent(batchKeys.subList(from, to))) {
            return false;
        }
        for (int i = from; i < to; i++) {
            insertAt(Version.absent(batchKeys.get(i)), batchRows.get(i));
        }
        return true;
    }

    /** Locks the row's key, and inserts the row if the key is free. Returns what was there. */
    Version insertIfAbsent(@Nullable Value[] values) {
        byte[] row = encode(values, birth);
        Version found = transaction.lock(keyOf(values));
        if (found.row() == null) {
            insertAt(found, row);
            transaction.spillIfLarge();
        }
        return found;
    }

    /** Returns the row's key from now on. */
    byte[] update(Version locked, @Nullable Value[] before, @Nullable Value[] after) {
        int oldBirth = RowCodec.birth(Objects.requireNonNull(locked.row()));
        byte[] key = locked.key();
        if (table.keys().sameKey(before, after)) {
            transaction.write(Operation.UPDATE, locked, encode(after, oldBirth));
        } else {
            byte[] row = encode(after, birth);
            key = keyOf(after);
            transaction.write(Operation.DELETE, locked, keyColumnsOf(before));
            insertAt(transaction.lock(key), row);
            transaction.moved(locked.key(), oldBirth, key, birth);
        }
        transaction.spillIfLarge();
        return key;
    }

    void delete(Version locked, @Nullable Value[] values) {
        transaction.write(Operation.DELETE, locked, keyColumnsOf(values));
        transaction.spillIfLarge();
    }

    private void insertAt(Version locked, byte[] row) {
        if (locked.row() != null) {
            throw duplicate(table.rows().decode(row));
        }
        transaction.write(Operation.INSERT, locked, row);
    }

    private byte[] keyColumnsOf(@Nullable Value[] values) {
        return table.rows().encode(table.keys().keyOnly(values), 0, scratch);
    }

    private byte[] keyOf(@Nullable Value[] values) {
        byte[] key = table.keys().encode(values);
        requireAtMost(key.length, MAX_KEY_BYTES, "a primary key");
        return key;
    }

    private byte[] encode(@Nullable Value[] values, int rowBirth) {
        long bytes = 0;
        for (int i = 0; i < values.length; i++) {
            if (values[i] instanceof Value.OfBytes(byte[] value)) {
                requireAtMost(value.length, MAX_VALUE_BYTES, "a value");
                bytes += value.length;
            } else if (values[i] == null && !table.columns().get(i).nullable()) {
                throw new PgException(
                        SqlState.NOT_NULL_VIOLATION,
                        "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                                .formatted(
                                        table.columns().get(i).name(),
                                        table.table().name()));
            }
        }
        requireAtMost(bytes, MAX_ROW_BYTES, "a row");
        if (bytes > run.maxRowBytes) {
            throw new PgException(
                            SqlState.OUT_OF_MEMORY,
                            "a row of %d bytes is more than this cluster's heaps can carry, which is %d"
                                    .formatted(bytes, run.maxRowBytes))
                    .withHint("Raise source.heap and apply.heap. With 1 GB each, a row may have 64 MB.");
        }
        if (bytes <= Execution.KEPT_BYTES) {
            return table.rows().encode(values, rowBirth, scratch);
        }
        run.client.needMemory(COPIES_OF_A_ROW * bytes);
        return table.rows().encode(values, rowBirth, new RowWriter());
    }

    private static void requireAtMost(long bytes, int limit, String what) {
        if (bytes > limit) {
            throw new PgException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "%s of %d bytes is over the limit of %d".formatted(what, bytes, limit));
        }
    }

    private PgException duplicate(@Nullable Value[] values) {
        transaction.confirmReads(); // A successor may have deleted the row.
        StringJoiner names = new StringJoiner(", ");
        StringJoiner texts = new StringJoiner(", ");
        for (int i = 0; i < table.keys().columnCount(); i++) {
            Column column = table.columns().get(table.keys().position(i));
            run.load(Objects.requireNonNull(values[table.keys().position(i)]));
            names.add(column.name());
            texts.add(Codecs.format(PgTypes.of(column.type()), run.datum, run.zone));
        }
        return new PgException(
                        SqlState.UNIQUE_VIOLATION,
                        "duplicate key value violates unique constraint \""
                                + table.table().name() + "_pkey\"")
                .withDetail("Key (" + names + ")=(" + texts + ") already exists.");
    }
}
