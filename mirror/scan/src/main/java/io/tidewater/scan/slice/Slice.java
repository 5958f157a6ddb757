package io.tidewater.scan.slice;

import com.google.common.collect.Sets;
import io.tidewater.base.Work;
import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.chunk.ChunkLayout;
import io.tidewater.scan.chunk.ChunkWriter;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All live rows of a table in which one column has any of some values, as they are after one batch. It names no file, so it outlasts apply, compaction and the merging of runs. It is immutable.
 *
 * @param parentLine that of the parent's slice whose values it has
 * @param origin what {@code EXPLAIN} says that it was loaded through
 */
record Slice(
        ChunkLayout layout,
        List<Chunk> chunks,
        SliceValues values,
        long rows,
        long batch,
        SliceLine line,
        @Nullable SliceLine parentLine,
        Optional<String> origin) {
    static Slice loaded(
            ChunkLayout layout,
            List<Chunk> chunks,
            SliceValues values,
            long batch,
            @Nullable Slice parent,
            Optional<String> origin) {
        return new Slice(
                layout,
                ChunkWriter.merged(layout, chunks),
                values,
                liveRows(chunks),
                batch,
                new SliceLine(batch),
                parent == null ? null : parent.line,
                origin);
    }

    /** What it has become at a later batch. */
    Slice advanced(List<Chunk> next, SliceValues nextValues, long later, @Nullable Slice parent) {
        boolean same = next.equals(chunks);
        return new Slice(
                layout,
                same ? chunks : ChunkWriter.merged(layout, next),
                nextValues,
                same ? rows : liveRows(next),
                later,
                line.advance(batch, later),
                parent == null ? null : parent.line,
                origin);
    }

    private static long liveRows(List<Chunk> chunks) {
        long rows = 0;
        for (Chunk chunk : chunks) {
            rows += chunk.liveRows();
        }
        return rows;
    }

    /** The rows of several slices by one column, each once, although a child may have parents under several tenants. */
    static List<Chunk> union(List<Slice> slices, Column column) {
        if (slices.size() == 1) {
            return slices.getFirst().chunks;
        }
        List<Chunk> chunks = new ArrayList<>();
        List<ColumnVector> taken = new ArrayList<>();
        for (Slice slice : slices.stream()
                .sorted(Comparator.comparingLong(it -> it.values.size()))
                .toList()) {
            Work.runBriefly(() -> {
                ValueSet shared = slice.values.among(taken, ValueOrder.of(column.type()));
                slice.chunks.forEach(chunk -> chunks.add(shared.listed() == 0 ? chunk : chunk.without(column, shared)));
            });
            taken.addAll(slice.values.vectors());
        }
        return chunks;
    }

    /** At least those values of a column that an earlier slice of a child table lacks, without nulls. Null if there are none. */
    @Nullable
    ColumnVector valuesNewTo(@Nullable Slice child, Column column) {
        long earlier = child != null && line.equals(child.parentLine) ? child.batch : -1;
        List<ColumnVector> vectors = new ArrayList<>(0);
        for (Chunk chunk : chunks) {
            if (chunk.recency() > earlier) {
                Selection selection = chunk.newerThan(earlier);
                selection.remove(chunk.column(column).nulls());
                if (!selection.isEmpty()) {
                    vectors.add(chunk.column(column).take(selection.rows()));
                    Work.charge(2 * vectors.getLast().retainedBytes());
                }
            }
        }
        return vectors.isEmpty() ? null : ColumnVector.concat(vectors);
    }

    /** What some versions of one slice take together. */
    static long retainedBytes(List<Slice> versions) {
        Set<Object> counted = Sets.newIdentityHashSet();
        long bytes = 0;
        for (Slice version : versions) {
            for (Chunk chunk : version.chunks) {
                bytes += counted.add(chunk.storage()) ? chunk.retainedBytes() : chunk.rows() / Byte.SIZE;
            }
            for (SliceValues.Run run : version.values.runs()) {
                bytes += counted.add(run) ? run.retainedBytes() : 0;
            }
        }
        return bytes;
    }
}
