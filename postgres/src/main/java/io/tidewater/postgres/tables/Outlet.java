package io.tidewater.postgres.tables;

import io.tidewater.capture.ChangeSink;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.TableSchema;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Passes changes to capture, and gives the rows of tables without a key their ids. PostgreSQL sends transactions whole
 * and one at a time, so there is only ever one open here, and copied rows travel with whichever commits next.
 */
public final class Outlet {
    private static final long TRANSACTION = 0;

    private final ChangeSink sink;
    private final RowIndex index;
    private final ByteOutput numbered = new ByteOutput();
    private final RowWriter deletion = new RowWriter();
    private long nextRowId;

    public Outlet(ChangeSink sink, RowIndex index, long nextRowId) {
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
            sink.row(TRANSACTION, schema, operation, row, offset, length);
            return true;
        }
        if (operation == Operation.DELETE) {
            OptionalLong id = index.remove(table, row, offset, length);
            id.ifPresent(found -> delete(schema, found));
            return id.isPresent();
        }
        index.add(table, row, offset, length, nextRowId);
        numbered.resize(0);
        numbered.write(row, offset, length - 1);
        numbered.writeZigZag(nextRowId++);
        sink.row(TRANSACTION, schema, Operation.INSERT, numbered.array(), 0, numbered.size());
        return true;
    }

    private void delete(TableSchema schema, long rowId) {
        deletion.begin(schema.columns().size());
        schema.sourceColumns().forEach(_ -> deletion.addNull());
        deletion.addLong(rowId);
        sink.row(TRANSACTION, schema, Operation.DELETE, deletion.buffer(), 0, deletion.length());
    }

    public void truncate(MirroredTable table) {
        index.clear(table);
        sink.truncate(TRANSACTION, table.schema());
    }

    public void commit(long position, long timeMicros, Supplier<SourceCursor> cursor) {
        sink.commit(TRANSACTION, position, timeMicros, cursor);
    }

    boolean indexesRows(MirroredTable table) {
        return index.covers(table);
    }

    void define(MirroredTable table) {
        sink.defineTable(TRANSACTION, table.schema());
    }

    void setCopying(MirroredTable table, boolean copying) {
        sink.setCopying(TRANSACTION, table.id(), copying);
    }

    void drop(MirroredTable table) {
        index.clear(table);
        sink.dropTable(TRANSACTION, table.id());
    }
}
