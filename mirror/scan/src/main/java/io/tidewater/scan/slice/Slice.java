package io.tidewater.scan.slice;

import com.google.common.collect.Sets;
import io.tidewater.base.Work;
import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.chunk.ChunkLayout;
import io.tidewater.scan.chunk.ChunkWriter;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * All live rows of a table in which one column has any of some values, as they are after one batch. It names no file, so it outlasts apply, compaction and the merging of runs. It is immutable.
 *
 * <p>A child's slice may also have some live rows of parents that have left.
 *
 * @param valuesEver how many values it has been given since it was loaded
 * @param origin what {@code EXPLAIN} says that it was loaded through
 */
record Slice(
        ChunkLayout layout,
        List<Chunk> chunks,
        SliceValues values,
        long valuesEver,
        long rows,
        long batch,
        long position,
        Optional<String> origin) {
    static Slice loaded(
            ChunkLayout layout,
            List<Chunk> chunks,
            SliceValues values,
            long count,
            TablesAtBatch at,
            Optional<String> origin) {
        return new Slice(
                layout,
                ChunkWriter.merged(layout, chunks),
                values,
                count,
                liveRows(chunks),
                at.batch(),
                at.position().value(),
                origin);
    }

    /** What it has become at a later batch. */
    Slice advanced(List<Chunk> next, SliceValues nextValues, long added, TablesAtBatch at) {
        boolean same = next.equals(chunks);
        return new Slice(
                layout,
                same ? chunks : ChunkWriter.merged(layout, next),
                nextValues,
                valuesEver + added,
                same ? rows : liveRows(next),
                at.batch(),
                at.position().value(),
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
        } else if (slices.getFirst().values instanceof SliceValues.Listed) {
            return slices.stream().flatMap(slice -> slice.chunks.stream()).toList();
        }
        ValueOrder order = ValueOrder.of(column.type());
        List<Slice> rising = slices.stream()
                .sorted(Comparator.comparingLong(Slice::valuesEver))
                .toList();
        List<Chunk> chunks = new ArrayList<>();
        List<ColumnVector> taken = new ArrayList<>();
        for (int i = 0; i < rising.size(); i++) {
            List<Chunk> own = rising.get(i).chunks;
            // What it has of a parent that has left may be incomplete, so that is left to the slice that has the parent
            // now.
            boolean last = i == rising.size() - 1;
            List<ColumnVector> values = last ? List.of() : rising.get(i).values.vectors();
            Work.runBriefly(() -> {
                List<Chunk> unshared = without(own, column, ValueSet.ofVectors(order, taken));
                chunks.addAll(
                        last
                                ? unshared
                                : without(
                                        unshared,
                                        column,
                                        ValueSet.ofVectors(order, values).complement()));
            });
            taken.addAll(values);
        }
        return chunks;
    }

    static List<Chunk> without(List<Chunk> chunks, Column column, ValueSet values) {
        return values.listed() == 0
                ? chunks
                : chunks.stream().map(chunk -> chunk.without(column, values)).toList();
    }

    /** What some versions of one slice take together. */
    static long retainedBytes(List<Slice> versions) {
        Set<Object> counted = Sets.newIdentityHashSet();
        long bytes = 0;
        for (Slice version : versions) {
            for (Chunk chunk : version.chunks) {
                if (counted.add(chunk)) {
                    bytes += counted.add(chunk.storage()) ? chunk.retainedBytes() : chunk.maskBytes();
                }
            }
        }
        return bytes;
    }

    long storedBytes() {
        return chunks.stream().mapToLong(Chunk::storedBytes).sum();
    }

    /** See {@link Chunk#noteKept}. */
    void noteKept() {
        chunks.forEach(Chunk::noteKept);
        if (values instanceof SliceValues.OfParents parents) {
            parents.chunks().forEach(Chunk::noteKept);
        }
    }
}
