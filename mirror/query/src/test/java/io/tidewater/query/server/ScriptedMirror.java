package io.tidewater.query.server;

import com.google.common.collect.Lists;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeReport;
import io.tidewater.base.Position;
import io.tidewater.follow.Database;
import io.tidewater.follow.Mirror;
import io.tidewater.follow.Model;
import io.tidewater.follow.Read;
import io.tidewater.follow.ReadOptions;
import io.tidewater.objects.ObjectStore;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.AsOf;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.TableParts;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.RowBlock;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A mirror whose tables, position and head checks a test sets. Its scans ignore filters. */
public final class ScriptedMirror implements Mirror {
    final AtomicInteger scansPlanned = new AtomicInteger();
    final AtomicInteger searchesOfPast = new AtomicInteger();
    public volatile Runnable beforeRead = () -> {};
    volatile Runnable onScan = () -> {};
    volatile Runnable beforeReadOfLive = () -> {};
    volatile BooleanSupplier confirmation = () -> true;
    volatile boolean cutOff;
    /** It has no snapshot at hand until a read has waited for one. */
    volatile boolean starting;
    /** Until this time on its clock it has no snapshot at hand. */
    volatile long loadedNanos;

    volatile List<String> problems = List.of();

    private volatile State state = new State(0, List.of(), Map.of(), Attributes.NONE);
    private final Environment clock;
    private final ObjectStore store;
    private volatile long committedNanos;

    ScriptedMirror(Environment clock, ObjectStore store) {
        this.store = store;
        this.clock = clock;
        committedNanos = clock.nanoTime();
    }

    /** Commits a table's new schema and rows at the next position. */
    synchronized void commit(TableSchema table, RowBlock rows) {
        committedNanos = clock.nanoTime();
        Map<Integer, Contents> contents = new HashMap<>(state.contents);
        contents.put(table.id(), new Contents(table, rows));
        List<TableSchema> tables =
                contents.values().stream().map(Contents::schema).toList();
        state = new State(
                state.position + 1, tables.equals(state.tables) ? state.tables : tables, contents, state.database);
    }

    public synchronized void describe(Attributes database) {
        state = new State(state.position + 1, state.tables, state.contents, database);
    }

    long position() {
        return state.position;
    }

    @Override
    public Read begin(Database database, ReadOptions options) {
        beforeRead.run();
        if (database == Database.LIVE) {
            beforeReadOfLive.run();
        }
        if (cutOff && !options.whenCutOff()) {
            throw new ReadException(ReadException.Reason.UNAVAILABLE, "the store cannot be reached");
        }
        while (state.position < options.minPosition().value()) {
            options.cancellation().check();
            LockSupport.parkNanos(1_000_000);
        }
        starting = false;
        State chosen = state;
        return new Read() {
            @Override
            public Snapshot snapshot() {
                return chosen;
            }

            @Override
            public boolean confirm() {
                return confirmation.getAsBoolean();
            }
        };
    }

    @Override
    public Optional<Snapshot> latest(Database database) {
        return starting || clock.nanoTime() < loadedNanos ? Optional.empty() : Optional.of(state);
    }

    @Override
    public Duration sinceNewEntry() {
        return Duration.ofNanos(clock.nanoTime() - committedNanos);
    }

    @Override
    public NodeReport report() {
        return new NodeReport(!cutOff, false, problems, Map.of());
    }

    @Override
    public Snapshot asOf(Database database, AsOf asOf, Cancellation cancellation) {
        searchesOfPast.incrementAndGet();
        return Mirror.super.asOf(database, asOf, cancellation);
    }

    private record Contents(TableSchema schema, RowBlock rows) {}

    private final class State implements Snapshot {
        private final long position;
        private final List<TableSchema> tables;
        private final Map<Integer, Contents> contents;
        private final Attributes database;

        State(long position, List<TableSchema> tables, Map<Integer, Contents> contents, Attributes database) {
            this.database = database;
            this.position = position;
            this.tables = tables;
            this.contents = contents;
        }

        @Override
        public Position position() {
            return new Position(position);
        }

        @Override
        public Optional<Instant> commitTime() {
            return Optional.of(Instant.ofEpochSecond(position));
        }

        @Override
        public List<TableSchema> tables() {
            return tables;
        }

        @Override
        public Attributes database() {
            return database;
        }

        @Override
        public TableSummary summary(int tableId) {
            return new TableSummary(1, contents.get(tableId).rows().size(), 0, 0, Position.ZERO);
        }

        @Override
        public Snapshot beside(List<TableParts> others) {
            Map<Integer, Contents> all = new HashMap<>(contents);
            for (TableParts other : others) {
                TableSchema table = other.table().schema();
                var none =
                        new RowBlock(Lists.transform(table.columns(), it -> ColumnVector.repeat(it.type(), null, 0)));
                Stream<RowBlock> files = other.all().stream()
                        .map(part -> ParquetReader.open(
                                        part.file(), ByteSource.of(Environment.SYSTEM, store, part.file()))
                                .readAll(table.columns()));
                all.put(
                        table.id(),
                        new Contents(
                                table,
                                RowBlock.concat(
                                        Stream.concat(Stream.of(none), files).toList())));
            }
            return new State(position, tables, all, database);
        }

        @Override
        public Object contents(int tableId) {
            return tableId < 0 ? new Object() : position;
        }

        @Override
        public Split plan(ScanRequest request) {
            throw new UnsupportedOperationException("A scripted table has no files");
        }

        @Override
        public List<Scan> scan(List<ScanRequest> requests, Cancellation cancellation) {
            scansPlanned.incrementAndGet();
            onScan.run();
            return requests.stream()
                    .<Scan>map(request -> new WholeTable(filtered(contents.get(request.tableId()), request), request))
                    .toList();
        }
    }

    private static Contents filtered(Contents table, ScanRequest request) {
        TableSchema schema = table.schema();
        int[] passing = IntStream.range(0, table.rows().size())
                .filter(row -> Model.passes(
                        request.filter(),
                        column ->
                                table.rows().column(schema.indexOf(column.id())).value(row),
                        id -> schema.columns().get(schema.indexOf(id))))
                .toArray();
        return new Contents(schema, table.rows().take(passing));
    }

    private record WholeTable(Contents table, ScanRequest request) implements Scan {
        /** Of these, some batches are joined into a chunk of DuckDB's, some are split, and some are a chunk alone. */
        private static final int[] BATCHES = {700, 2048, 700, 1500};

        @Override
        public Pass open() {
            var next = new AtomicInteger();
            return new Pass() {
                @Override
                public int parallelism() {
                    return 4;
                }

                @Override
                public Cursor cursor() {
                    return () -> batch(next.getAndIncrement());
                }
            };
        }

        private Batch batch(int index) {
            int from = IntStream.range(0, index)
                    .map(i -> BATCHES[i % BATCHES.length])
                    .sum();
            int to = Math.min(
                    from + BATCHES[index % BATCHES.length], table.rows().size());
            if (from >= to) {
                return null;
            }
            return new Batch(
                    to - from,
                    request.columnIds().stream()
                            .map(id -> table.rows()
                                    .column(table.schema().indexOf(id))
                                    .slice(from, to))
                            .toList());
        }

        @Override
        public long estimatedRows() {
            return table.rows().size();
        }

        @Override
        public ScanCounts counts() {
            return new ScanCounts(3, 1, 2, estimatedRows(), 0, 0, estimatedRows());
        }
    }
}
