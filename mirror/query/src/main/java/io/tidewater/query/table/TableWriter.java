package io.tidewater.query.table;

import com.google.common.base.Throwables;
import io.tidewater.base.MemoryAccount;
import io.tidewater.engine.Failures;
import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.engine.result.Answer;
import io.tidewater.objects.StoreException;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.query.view.StoredFile;
import io.tidewater.query.view.StoredTable;
import io.tidewater.scan.Batch;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Turns one statement's rows into files of a table. Other threads encode and store a few files while the next is filled, so its
 * memory does not grow with the rows. The files mean nothing until a commit names them.
 */
public final class TableWriter implements AutoCloseable {
    /** Of the values that make one file. */
    private static final long FILE_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 128, 4 << 20, 64 << 20);

    private static final int FILE_ROWS = 1 << (StoredFile.ROW_BITS - 1);

    /** A file's values are held beside its encoded form. */
    private static final int COPIES = 2;

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    private final TableFiles files;
    private final StoredTable table;
    private final LongConsumer requireRoom;
    private final Runnable check;
    private final Deque<CompletableFuture<StoredFile>> underWay = new ArrayDeque<>();
    private final List<StoredFile> written = new ArrayList<>();
    private List<Supplier<List<ColumnVector>>> blocks = new ArrayList<>();
    private long blockBytes;
    private int blockRows;
    private long writtenBytes;
    private boolean isFinished;

    /**
     * @param requireRoom throws if the table may not grow by so many bytes
     * @param check throws if the statement should stop
     */
    public TableWriter(TableFiles files, StoredTable table, LongConsumer requireRoom, Runnable check) {
        this.files = files;
        this.table = table;
        this.requireRoom = requireRoom;
        this.check = check;
    }

    /** All of a result that has the table's columns. */
    public void add(Answer rows) {
        List<DuckType> types = rows.types();
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
            batch.cut(FILE_ROWS)
                    .forEachRemaining(part -> add(
                            part.columns(),
                            values -> IntStream.range(0, values.size())
                                    .mapToObj(i -> StoredTypes.converted(
                                            values.get(i),
                                            types.get(i),
                                            table.columns().get(i)))
                                    .toList()));
        }
    }

    /** The rows of one of the table's files, apart from some. */
    public void addRest(StoredFile file, BitSet leftOut) {
        int first = 0;
        for (Iterator<RowBlock> all = files.read(file, table.schema().sourceColumns()); all.hasNext(); ) {
            RowBlock block = all.next();
            BitSet kept = leftOut.get(first, first + block.size());
            kept.flip(0, block.size());
            first += block.size();
            if (!kept.isEmpty()) {
                add(block.take(kept.stream().toArray()).columns(), UnaryOperator.identity());
            }
        }
    }

    /** @param conversion brings the values into the columns' forms, on another thread */
    void add(List<ColumnVector> values, UnaryOperator<List<ColumnVector>> conversion) {
        check.run();
        long bytes = values.stream()
                .mapToLong(vector -> Math.max(
                        vector.retainedBytes(),
                        vector instanceof BytesVector texts ? texts.valueBytes(0, texts.size()) : 0))
                .sum();
        while (!MemoryAccount.STATEMENTS.tryTake(COPIES * bytes)) {
            if (underWay.isEmpty()) {
                if (blocks.isEmpty()) {
                    throw Failures.outOfHeap();
                }
                endFile();
            }
            awaitOldest();
        }
        blocks.add(() -> conversion.apply(values));
        blockBytes += bytes;
        blockRows += values.getFirst().size();
        if (blockBytes >= FILE_BYTES || blockRows >= FILE_ROWS) {
            endFile();
        }
        while (underWay.size() > TableFiles.ENCODERS + 1
                || (!underWay.isEmpty() && underWay.element().isDone())) {
            awaitOldest();
        }
    }

    private void endFile() {
        List<Supplier<List<ColumnVector>>> whole = blocks;
        long held = COPIES * blockBytes;
        long number = files.newNumber();
        underWay.add(files.store(table, () -> encode(whole, number), number)
                .whenComplete((_, _) -> MemoryAccount.STATEMENTS.giveBack(held)));
        blocks = new ArrayList<>();
        blockBytes = 0;
        blockRows = 0;
    }

    private EncodedFile encode(List<Supplier<List<ColumnVector>>> whole, long number) {
        TableSchema schema = table.schema();
        var writer = new ParquetWriter(schema.columns(), schema.keyColumnIds());
        for (Supplier<List<ColumnVector>> block : whole) {
            List<ColumnVector> values = new ArrayList<>(block.get());
            for (int i = 0; i < values.size(); i++) {
                if (table.columns().get(i).notNull() && values.get(i).nullCount() > 0) {
                    throw nullIn(table, i);
                }
            }
            long firstId = (number << StoredFile.ROW_BITS) + writer.rows();
            long[] ids = new long[values.getFirst().size()];
            Arrays.setAll(ids, row -> firstId + row);
            values.add(LongVector.of(ids));
            writer.append(new RowBlock(values));
        }
        whole.clear();
        return writer.finishByColumn();
    }

    static PgException nullIn(StoredTable table, int column) {
        return new PgException(
                SqlState.NOT_NULL_VIOLATION,
                "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                        .formatted(
                                table.columns().get(column).name(), table.name().name()));
    }

    private void awaitOldest() {
        while (!files.environment().await(underWay.element(), CHECK_INTERVAL)) {
            check.run();
        }
        CompletableFuture<StoredFile> oldest = underWay.remove();
        if (oldest.isCompletedExceptionally()) {
            Throwable failure = oldest.exceptionNow();
            if (failure instanceof StoreException) {
                throw new PgException(
                        SqlState.CANNOT_CONNECT_NOW,
                        "cannot write to the object store. " + failure.getMessage(),
                        failure);
            }
            Throwables.throwIfUnchecked(failure);
        }
        written.add(oldest.join());
        writtenBytes += written.getLast().bytes();
        requireRoom.accept(writtenBytes);
    }

    public List<StoredFile> finish() {
        if (!blocks.isEmpty()) {
            endFile();
        }
        while (!underWay.isEmpty()) {
            awaitOldest();
        }
        isFinished = true;
        return List.copyOf(written);
    }

    /** Deletes what it has stored, unless it has finished. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The sweep deletes what this does not.
    public void close() {
        MemoryAccount.STATEMENTS.giveBack(COPIES * blockBytes);
        blockBytes = 0;
        blocks = new ArrayList<>();
        if (!isFinished) {
            underWay.forEach(file -> file.thenAccept(files::discard));
            written.forEach(files::discard);
            underWay.clear();
            written.clear();
        }
    }
}
