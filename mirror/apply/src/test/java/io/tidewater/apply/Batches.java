package io.tidewater.apply;

import static com.google.common.base.Preconditions.checkState;

import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.log.Chain;
import io.tidewater.log.ChainWriter;
import io.tidewater.log.Epoch;
import io.tidewater.log.LogSlot;
import io.tidewater.objects.ObjectStore;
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
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.LongStream;

/** Writes the metalog as capture would. */
final class Batches implements Orders.Encoder {
    static final UUID MIRROR = new UUID(1, 1);

    private final ObjectStore objects;
    private final Environment clock;
    private ChainWriter metalog;
    private MetalogEntry last = MetalogEntry.EMPTY;
    private long uploads;

    Batches(ObjectStore objects, Environment clock) {
        this.objects = objects;
        this.clock = clock;
        metalog = Metalog.chain(objects, clock, MIRROR)
                .takeOver(Optional.empty(), new Epoch(1), last.encode())
                .orElseThrow();
    }

    MetalogEntry last() {
        return last;
    }

    /** Changes of the next commit, in their order, as segments. */
    @Override
    public TableSteps changes(TableSchema table, RowBlock rows, int[] operations) {
        int size = rows.size();
        long position = last.through().value() + 1;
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
                String key = Metalog.objectKey(new Epoch(1), ++uploads);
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
                        .<SchemaChange>map(table -> new SchemaChange.Define(
                                new Position(last.through().value() + 1), table))
                        .toList(),
                List.of());
    }

    void publish(List<SchemaChange> schemaChanges, List<TableSteps> tables) {
        Watermark head = new Watermark(new Position(last.through().value() + 1), micros(), micros());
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

    /** Begins the metalog again at this slot, with a table that awaits its copy. */
    void found(LogSlot slot, TableSchema table) {
        last = new MetalogEntry(
                Position.ZERO,
                last.head(),
                last.head(),
                Optional.empty(),
                last.totalRows(),
                List.of(
                        new SchemaChange.Define(last.through(), table),
                        new SchemaChange.Copying(last.through(), table.id(), true)),
                List.of(),
                List.of());
        Chain chain = Metalog.chain(objects, clock, MIRROR);
        checkState(chain.found(slot, metalog.epoch(), last.encode()));
        metalog = chain.takeOver(
                        chain.head(), metalog.epoch().next(), last.repeated().encode())
                .orElseThrow();
    }

    LogSlot lastSlot() {
        return metalog.last().slot();
    }

    private long micros() {
        return clock.nanoTime() / 1000;
    }
}
