package io.tidewater.source;

import com.google.common.collect.Maps;
import io.tidewater.base.Position;
import io.tidewater.capture.ChangeSink;
import io.tidewater.source.commitlog.LogState.Head;
import io.tidewater.source.exec.Types;
import io.tidewater.source.replica.View;
import io.tidewater.source.schema.RowCodec;
import io.tidewater.source.schema.Table;
import io.tidewater.source.storage.RowSnapshot;
import io.tidewater.source.storage.ValueReader;
import io.tidewater.table.access.Grants;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Predecessor;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** Replaces tables in the mirror by their rows in one view, as part of that view's last commit. Any thread may close it. */
final class NewCopy implements AutoCloseable {
    private static final int STEP_BYTES = 1 << 20;

    private final View view;
    private final List<TableSchema> replaced;
    private final MirrorIds ids;
    private final Queue<Table> waiting;
    private RowSnapshot.@Nullable Cursor rows;
    private boolean begun;
    private boolean closed;

    /**
     * @param view is closed with this
     * @param replaced the mirror's tables that go
     * @param ids those that hold after it
     */
    NewCopy(View view, Collection<Table> tables, List<TableSchema> replaced, MirrorIds ids) {
        this.view = view;
        this.replaced = replaced;
        this.ids = ids;
        waiting = new ArrayDeque<>(tables);
    }

    /** Passes a megabyte or so on, and returns whether that ended the transaction with its commit. */
    synchronized boolean step(ChangeSink sink, long transaction) {
        if (closed) {
            throw new CancellationException("Capture was stopped");
        }
        if (!begun) {
            replaceTables(sink, transaction);
            begun = true;
        }
        if (!waiting.isEmpty()) {
            passRows(waiting.element(), sink, transaction);
            return false;
        }
        Head head = view.state().head();
        sink.commit(transaction, new Position(head.position()), head.commitTimeMicros(), () -> ids.cursorAt(head));
        return true;
    }

    private void replaceTables(ChangeSink sink, long transaction) {
        replaced.forEach(old -> sink.dropTable(transaction, old.id()));
        Map<Integer, TableSchema> byFirstId = Maps.uniqueIndex(replaced, Grants::firstId);
        for (Table table : waiting) {
            TableSchema copy = ids.inMirror(table.schema());
            sink.defineTable(transaction, copy);
            TableSchema old = byFirstId.get(table.schema().id());
            if (old != null && mayBecome(old, copy)) {
                List<Column> kept = old.columns().stream()
                        .filter(column -> copy.column(column.id()).isPresent())
                        .toList();
                sink.succeedTable(
                        transaction,
                        copy.id(),
                        old.id(),
                        new Predecessor(Maps.uniqueIndex(kept, Column::id), old.keyColumnIds()));
            }
            sink.truncate(transaction, copy);
        }
    }

    /** A bucket from another history may have given the id to another table. */
    private static boolean mayBecome(TableSchema old, TableSchema copy) {
        return old.keyColumnIds().equals(copy.keyColumnIds())
                && old.columns().stream()
                        .allMatch(column -> copy.column(column.id()).stream()
                                .allMatch(now -> Types.widens(column.type(), now.type())));
    }

    private void passRows(Table table, ChangeSink sink, long transaction) {
        if (rows == null) {
            rows = view.rows().scanOnce(Table.rangeOf(table.storageId()), ValueReader.unbounded());
        }
        TableSchema copy = ids.inMirror(table.schema());
        var codec = new RowCodec(table);
        for (long bytes = 0; bytes < STEP_BYTES; ) {
            if (!rows.next()) {
                rows.close();
                rows = null;
                waiting.remove();
                return;
            }
            byte[] stored = rows.value();
            byte[] committed = view.committed(stored);
            byte[] row = committed == null ? stored : codec.current(committed);
            if (committed != null) {
                sink.row(
                        transaction,
                        copy,
                        Operation.INSERT,
                        row,
                        RowCodec.HEADER_BYTES,
                        row.length - RowCodec.HEADER_BYTES);
            }
            bytes += row.length;
        }
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            Optional.ofNullable(rows).ifPresent(RowSnapshot.Cursor::close);
            view.close();
        }
    }
}
