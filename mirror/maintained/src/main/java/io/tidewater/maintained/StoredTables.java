package io.tidewater.maintained;

import io.tidewater.base.Position;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.SplitCodec;
import io.tidewater.scan.split.TableAt;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.TableSchema;
import java.util.List;

/** A shape's tables at the position of a checkpoint. They can be read for as long as cleanup leaves their files. */
record StoredTables(Position position, List<Split> whole) implements Tables {
    static void write(ByteOutput out, Snapshot snapshot, List<TableSchema> tables) {
        out.writeVarLong(snapshot.position().value());
        out.writeList(
                tables.stream().map(TableSchema::id).distinct().toList(),
                id -> out.writeSized(SplitCodec.encode(snapshot.plan(ScanRequest.of(id, List.of(), Filter.TRUE)))));
    }

    static StoredTables read(ByteInput in) {
        return new StoredTables(new Position(in.readVarLong()), in.readList(() -> SplitCodec.decode(in.readSized())));
    }

    @Override
    public Split plan(ScanRequest request) {
        Split split = whole.stream()
                .filter(each -> each.table().schema().id() == request.tableId())
                .findFirst()
                .orElseThrow();
        TableAt at = split.table();
        // This node did not follow the logs to there, so its cached masks neither serve nor learn from it.
        var apart = new TableAt(at.schema(), false, at.batch(), false, at.appliedBatch(), at.rewrites());
        return new Split(
                        apart,
                        split.filter(),
                        request.columnIds().stream().map(at::column).toList(),
                        split.slices())
                .narrowed(Predicate.of(request.filter(), at::column));
    }

    @Override
    public boolean isSame(int tableId, Snapshot later) {
        return position.equals(later.position());
    }
}
