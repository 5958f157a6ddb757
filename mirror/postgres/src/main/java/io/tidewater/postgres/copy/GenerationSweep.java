package io.tidewater.postgres.copy;

import io.tidewater.postgres.read.GenerationCheck;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.SourceTable;
import io.tidewater.postgres.schema.StoredGenerations;
import io.tidewater.table.schema.GeneratedColumn;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The first sweep of a copy, which finds the stored generated columns that differ from their expressions. It reads each
 * leaf at one snapshot, since an update of another column keeps the stored value and may move it to any page of the leaf.
 */
final class GenerationSweep {
    private final TableCopy copy;

    /** Always between two leaves. */
    private PageSweep.Place next = PageSweep.Place.START;

    private @Nullable SourceTable described;

    GenerationSweep(TableCopy copy) {
        this.copy = copy;
    }

    TableCopy.Outcome step(
            MirroredTable table, long streamedThrough, int piecesAhead, Consumer<GeneratedColumn> onDiffering) {
        SourceTable source = table.source();
        if (!source.equals(described)) {
            described = source;
            copy.pause();
        }
        if (StoredGenerations.of(source).isEmpty()) {
            return TableCopy.Outcome.DONE;
        }
        if (copy.sweep == null) {
            copy.sweep = new PageSweep(
                    copy.resources, source, TableCopy.groupOf(table), next, copy.resources.pagesPerPiece, true);
        }
        PageSweep sweep = copy.sweep;
        if (sweep.surveyed().isEmpty()) {
            return TableCopy.Outcome.IDLE;
        }
        sweep.readAhead(piecesAhead, () -> 0, (visit, piece, _) -> {
            piece.differing = GenerationCheck.differing(visit, source, piece.range);
            if (!piece.differing.isEmpty()) { // DDL since the snapshot may have made the comparison fail.
                piece.due = visit.snapshot().endOfLog();
            }
        });
        boolean worked = false;
        try (Piece piece = sweep.poll(streamedThrough)) {
            if (piece != null) {
                worked = true;
                piece.differing.forEach(onDiffering);
                if (piece.range.end() == piece.range.leaf().pages()) {
                    next = PageSweep.Place.after(piece.range);
                }
            }
        }
        if (sweep.isOver(streamedThrough)) {
            copy.pause();
            return TableCopy.Outcome.DONE;
        }
        return worked ? TableCopy.Outcome.WORKED : TableCopy.Outcome.IDLE;
    }
}
