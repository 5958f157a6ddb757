package io.tidewater.apply;

import io.tidewater.apply.work.Limits;
import io.tidewater.log.ChainWriter;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyOrder;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.SortedChanges;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;

/** Writes batches as capture would, and steps one apply node on the calling thread. */
final class TestMirror {
    static final UUID ID = new UUID(1, 1);

    final SeededEnvironment clock = new SeededEnvironment(1);
    final MemoryStore objects = new MemoryStore();
    final FaultyStore store = new FaultyStore(objects);
    final Set<Duty> duties = EnumSet.allOf(Duty.class);
    final ApplyOptions options;
    ApplyWorker worker;
    private final ChainWriter metalog;
    private MetalogEntry last = MetalogEntry.EMPTY;
    private long uploads;

    TestMirror(Limits limits, Duration changesRetention) {
        options =
                new ApplyOptions("apply", ID, Duration.ofSeconds(10), changesRetention, Duration.ofMinutes(1), limits);
        metalog = Metalog.chain(objects, clock, ID)
                .takeOver(Optional.empty(), 1, last.encode())
                .orElseThrow();
        restart();
    }

    /** Its last column is a value, and the others are the key. */
    static TableSchema table(int id, ColumnType.Kind... key) {
        List<Column> columns = new ArrayList<>();
        for (ColumnType.Kind kind : key) {
            columns.add(new Column(columns.size() + 1, "k" + columns.size(), ColumnType.of(kind), false));
        }
        List<Integer> keyIds = columns.stream().map(Column::id).toList();
        columns.add(new Column(columns.size() + 1, "v", ColumnType.of(ColumnType.Kind.BIGINT), true));
        return new TableSchema(id, 1, "public", "t" + id, columns, keyIds);
    }

    /** The node loses its caches. */
    void restart() {
        worker = new ApplyWorker(clock, store, options);
        worker.step(Duty.LEAD);
    }

    MirrorState state() {
        return worker.state();
    }

    long gauge(String name) {
        return (long) worker.report().gauge(name).orElseThrow();
    }

    /** Changes of the next commit, in their order, as segments. */
    TableSteps changes(TableSchema table, RowBlock rows, int[] operations) {
        int size = rows.size();
        long position = last.through() + 1;
        List<ColumnVector> columns = new ArrayList<>(rows.columns());
        columns.addAll(List.of(
                LongVector.repeat(position, size),
                LongVector.of(LongStream.range(0, size).toArray()),
                LongVector.repeat(micros(), size),
                ChangeColumns.operations(operations)));
        KeyEncoding encoding = KeyEncoding.of(table);
        RowBlock sorted = new RowBlock(columns).take(KeyOrder.sort(encoding.keys(rows)));
        SortedChanges changes = new SortedChanges(
                encoding.keys(sorted), (BytesVector) sorted.columns().getLast());
        List<Step> steps = new ArrayList<>();
        for (Segment.Kind kind : Segment.Kind.values()) {
            int[] chosen = changes.rowsOf(kind);
            if (chosen.length > 0) {
                EncodedFile file = new ParquetWriter(ChangeColumns.of(table), table.keyColumnIds())
                        .append(sorted.take(chosen))
                        .finish();
                String key = Metalog.objectKey(1, ++uploads);
                objects.create(key, file.bytes());
                steps.add(new Segment(
                        kind,
                        file.storedAs(key),
                        kind == Segment.Kind.INSERTS ? 0 : changes.deadRows().count(),
                        Optional.empty()));
            }
        }
        return new TableSteps(table.id(), steps);
    }

    void define(List<TableSchema> tables) {
        publish(
                tables.stream()
                        .<SchemaChange>map(table -> new SchemaChange.Define(last.through() + 1, table))
                        .toList(),
                List.of());
    }

    void publish(List<SchemaChange> schemaChanges, List<TableSteps> tables) {
        Watermark head = new Watermark(last.through() + 1, micros(), 0);
        last = new MetalogEntry(
                last.through(),
                head,
                head,
                Optional.empty(),
                last.totalRows() + tables.stream().mapToLong(TableSteps::rows).sum(),
                schemaChanges,
                tables,
                List.of());
        metalog.append(last.encode());
    }

    /** Lets one interval pass, in which the node does all that it has to do. */
    void round() {
        clock.sleep(options.interval());
        for (Duty duty : duties) {
            while (worker.step(duty).isZero() && duty != Duty.COMPACT_TABLES) {
                // More is due at once.
            }
        }
    }

    /** The live rows of the target table. */
    List<RowBlock> read(TableSchema table) {
        DeleteVectors vectors = new DeleteVectors(clock, objects, 1 << 20);
        return state().table(table.id()).files().values().stream()
                .map(file -> ParquetReader.open(file.file(), ByteSource.of(clock, objects, file.file()))
                        .readAll(table.columns())
                        .take(vectors.mask(file.deletes())
                                .visibleRows(0, file.file().rows())))
                .toList();
    }

    private long micros() {
        return clock.nanoTime() / 1000;
    }
}
