package io.tidewater.scan.snapshot;

import io.tidewater.base.Position;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.cache.Storage;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.state.Span;
import io.tidewater.table.vector.LongVector;
import java.util.List;

/**
 * Where a read of the past ends within a batch. Times are stored with rows and with the batch's end, so a commit that changed
 * only schemas has none.
 *
 * @param last the last commit with a time that the read includes
 * @param next the first that it does not
 */
record BatchCut(Commit last, Commit next) {
    /** @param before where the batch before it ends */
    static Watermark find(AsOf asOf, Watermark before, Span batch, Storage storage) {
        List<Step> steps =
                batch.tables().stream().flatMap(table -> table.steps().stream()).toList();
        var whole = new BatchCut(commitAt(before), commitAt(batch.end().head()));
        BatchCut cut = whole;
        for (BatchCut ofStep : storage.environment().inParallel(steps, step -> whole.narrowed(asOf, step, storage))) {
            cut = cut.narrowed(asOf, ofStep.last).narrowed(asOf, ofStep.next);
        }
        Watermark end = cut.watermark(asOf, batch);
        return new Watermark(end.position(), end.commitTimeMicros(), 0, before.sources());
    }

    private static Commit commitAt(Watermark end) {
        return new Commit(end.position(), end.commitTimeMicros());
    }

    private Watermark watermark(AsOf asOf, Span batch) {
        List<Position> untimed = batch.schemaChanges().stream()
                .map(SchemaChange::position)
                .filter(position -> position.isAfter(last.position()) && position.isBefore(next.position()))
                .toList();
        if (asOf instanceof AsOf.AtPosition(Position position)) {
            boolean isTimed = untimed.stream().allMatch(position::isBefore);
            return new Watermark(position, isTimed ? last.timeMicros() : MirrorSnapshot.UNKNOWN_TIME, 0);
        } else if (!untimed.isEmpty()) {
            throw new ReadException(
                    ReadException.Reason.NO_SUCH_POSITION,
                    "%s cannot be shown exactly: the mirror does not know whether the change of schema at position %d came before it. Give that position, or %d"
                            .formatted(
                                    asOf,
                                    untimed.getFirst().value(),
                                    last.position().value()));
        }
        return new Watermark(last.position(), last.timeMicros(), 0);
    }

    private BatchCut narrowed(AsOf asOf, Step step, Storage storage) {
        if (!(step instanceof Segment segment) || step.firstPosition().equals(step.lastPosition())) {
            return narrowed(asOf, step.lastCommit());
        }
        DataFile file = segment.file();
        ByteSource bytes = (offset, length) -> storage.fetch(file.object(), file.offset() + offset, length);
        BatchCut cut = this;
        for (RowGroup group : FileIndex.read(file, bytes).rowGroups()) {
            var positions = (LongVector) group.read(bytes, ChangeColumns.POSITION);
            var times = (LongVector) group.read(bytes, ChangeColumns.COMMIT_TIME);
            for (int row = 0; row < positions.size(); row++) {
                cut = cut.narrowed(asOf, new Commit(new Position(positions.get(row)), times.get(row)));
            }
        }
        return cut;
    }

    private BatchCut narrowed(AsOf asOf, Commit commit) {
        if (!asOf.excludes(commit)) {
            return new BatchCut(last.orLater(commit), next);
        }
        return commit.position().isBefore(next.position()) ? new BatchCut(last, commit) : this;
    }
}
