package io.tidewater.source.exec;

import com.google.common.primitives.Bytes;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.RowWriter;
import io.tidewater.pgwire.server.Result;
import io.tidewater.source.replica.View;
import io.tidewater.source.schema.RowCodec;
import io.tidewater.source.schema.Table;
import io.tidewater.source.sql.TableRange;
import io.tidewater.source.storage.KeyRange;
import io.tidewater.source.storage.RowSnapshot;
import io.tidewater.source.storage.ValueReader;
import io.tidewater.table.RowDigest;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/** The result of {@code tidewater_digests()}: each table's {@link RowDigest} in one view, computed on several threads. */
final class Digests implements Result.Rows {
    static final List<Field> FIELDS = List.of(
            Field.of("table_id", PgType.INT4),
            Field.of("table_name", PgType.TEXT),
            Field.of("row_count", PgType.INT8),
            Field.of("digest", PgType.INT8));

    private static final int LARGE_ROW_BYTES = 1 << 20;
    /** Parts that have large rows take turns, whichever connection asks. */
    private static final ReentrantLock LARGE_ROWS = new ReentrantLock();

    private record Pending(Table table, List<CompletableFuture<RowDigest>> parts) {}

    private final View view;
    private final Runnable checkRunning;
    private final Queue<Pending> pending = new ArrayDeque<>();
    /** A quarter of the cores, since traffic goes on meanwhile. */
    private final ExecutorService workers = Executors.newFixedThreadPool(
            Math.max(2, Runtime.getRuntime().availableProcessors() / 4),
            Thread.ofPlatform().daemon().name("source-digest-", 0).factory());

    private volatile boolean closed;

    /** The view must stay open until this is closed. */
    Digests(View view, List<TableRange> ranges, Runnable checkRunning) {
        this.view = view;
        this.checkRunning = checkRunning;
        List<byte[]> cuts = view.rows().fileStarts();
        view.state().catalog().tables().values().stream()
                .sorted(Comparator.comparing(Table::name))
                .forEach(table -> pending.add(new Pending(
                        table,
                        keys(table, ranges)
                                .flatMap(range -> range.splitAt(cuts).stream())
                                .map(part -> CompletableFuture.supplyAsync(() -> digest(table, part), workers))
                                .toList())));
    }

    private static Stream<KeyRange> keys(Table table, List<TableRange> ranges) {
        KeyRange all = Table.rangeOf(table.storageId());
        return ranges.isEmpty()
                ? Stream.of(all)
                : ranges.stream()
                        .filter(range -> range.tableId() == table.schema().id())
                        .map(range -> new KeyRange(
                                Bytes.concat(all.from(), range.from()),
                                range.to().length == 0 ? all.to() : Bytes.concat(all.from(), range.to())))
                        .filter(range -> !range.isEmpty());
    }

    private RowDigest digest(Table table, KeyRange range) {
        RowCodec codec = new RowCodec(table);
        RowDigest sum = RowDigest.EMPTY;
        var values = new ValueReader(bytes -> {
            if (bytes >= LARGE_ROW_BYTES && !LARGE_ROWS.isHeldByCurrentThread()) {
                LARGE_ROWS.lock();
            }
        });
        try (RowSnapshot.Cursor cursor = view.rows().scanOnce(range, values)) {
            while (!closed && cursor.next()) {
                byte[] row = view.committed(cursor.value());
                if (row != null) {
                    sum = sum.plus(RowDigest.of(table.schema(), codec.current(row), RowCodec.HEADER_BYTES));
                }
            }
        } finally {
            if (LARGE_ROWS.isHeldByCurrentThread()) {
                LARGE_ROWS.unlock();
            }
        }
        return sum;
    }

    @Override
    public boolean next(RowWriter row) {
        Pending next = pending.poll();
        if (next == null) {
            return false;
        }
        RowDigest sum = RowDigest.EMPTY;
        for (CompletableFuture<RowDigest> part : next.parts()) {
            checkRunning.run();
            try {
                sum = sum.plus(part.join());
            } catch (CompletionException e) {
                throw e.getCause() instanceof RuntimeException cause ? cause : e;
            }
        }
        row.writeLong(next.table().schema().id());
        row.writeText(next.table().name());
        row.writeLong(sum.rows());
        row.writeLong(sum.hash());
        return true;
    }

    @Override
    public void close() {
        closed = true;
        workers.close();
    }
}
