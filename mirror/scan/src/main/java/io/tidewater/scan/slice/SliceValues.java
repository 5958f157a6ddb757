package io.tidewater.scan.slice;

import static java.util.Objects.requireNonNull;

import io.tidewater.base.Work;
import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The values for which a slice holds all rows. */
sealed interface SliceValues {
    /** Marks the groups of a range that may hold any of its values, and returns a test for those, or null if there are none. */
    @Nullable
    Predicate search(Changes changes, Column column, int firstGroup, int endGroup, BitSet groups);

    /** Without nulls. A value may come more than once. */
    List<ColumnVector> vectors();

    static Listed of(ColumnVector values, ValueOrder order) {
        return new Listed(values, DecodedColumn.forOneUse(values, order).hashes());
    }

    private static @Nullable Predicate anyOf(List<ColumnVector> found, Column column) {
        return found.isEmpty()
                ? null
                : new Predicate.Within(column, ValueSet.ofVectors(ValueOrder.of(column.type()), found));
    }

    /** No tenant, as for the rows that all tenants share. */
    record Null() implements SliceValues {
        @Override
        public Predicate search(Changes changes, Column column, int firstGroup, int endGroup, BitSet groups) {
            var isNull = new Predicate.IsNull(column);
            for (int group = firstGroup; group < endGroup; group++) {
                groups.set(group, isNull.verdict(changes.groups().get(group)) != Verdict.NONE);
            }
            return isNull;
        }

        @Override
        public List<ColumnVector> vectors() {
            return List.of();
        }
    }

    /** A tenant, or some parents' values. */
    record Listed(ColumnVector values, int[] hashes) implements SliceValues {
        @Override
        public @Nullable Predicate search(Changes changes, Column column, int firstGroup, int endGroup, BitSet groups) {
            int[] places = requireNonNull(changes.indexOn(column)).search(hashes, firstGroup, endGroup, groups);
            return anyOf(places.length == 0 ? List.of() : List.of(values.take(places)), column);
        }

        @Override
        public List<ColumnVector> vectors() {
            return List.of(values);
        }
    }

    /** Those of a column in the live rows of the parent's slice, whose chunks it shares. Only their hashes need be in memory. */
    record OfParents(List<Chunk> chunks, Column column) implements SliceValues {
        @Override
        public @Nullable Predicate search(
                Changes changes, Column referring, int firstGroup, int endGroup, BitSet groups) {
            GroupIndex index = requireNonNull(changes.indexOn(referring));
            return anyOf(among(hashes -> index.search(hashes, firstGroup, endGroup, groups)), referring);
        }

        @Override
        public List<ColumnVector> vectors() {
            return select(Chunk::live);
        }

        /** Those that have one of the hashes. */
        List<ColumnVector> hashedAsIn(HashSieve sieve) {
            return among(sieve::placesIn);
        }

        long rows() {
            return chunks.stream().mapToLong(Chunk::liveRows).sum();
        }

        /** At least those of the rows that were written after the position. */
        List<ColumnVector> writtenAfter(long position) {
            return select(chunk -> chunk.writtenAfter(position));
        }

        /** At least those that the same parent's slice lacked at an earlier position. */
        @SuppressWarnings("ReferenceEquality") // What has not changed is shared.
        List<ColumnVector> newSince(OfParents earlier, long position) {
            List<ColumnVector> found = new ArrayList<>(0);
            if (chunks != earlier.chunks) {
                var known = new IdentityHashMap<Object, Chunk>(earlier.chunks.size());
                earlier.chunks.forEach(chunk -> known.put(chunk.storage(), chunk));
                for (Chunk chunk : chunks) {
                    Chunk same = known.get(chunk.storage());
                    if (same != chunk) {
                        add(chunk, same == null ? chunk.writtenAfter(position) : chunk.liveUnlikeIn(same), found);
                    }
                }
            }
            return found;
        }

        /** Those of the candidates that are neither null nor among its values, or null if there are none. */
        @Nullable
        ColumnVector lacking(List<ColumnVector> some) {
            if (some.isEmpty()) {
                return null;
            }
            ColumnVector candidates = ColumnVector.concat(some);
            ValueOrder order = ValueOrder.of(column.type());
            DecodedColumn sought = DecodedColumn.forOneUse(candidates, order);
            List<ColumnVector> alike = hashedAsIn(new HashSieve(sought.hashes()));
            Selection selection = Selection.all(candidates.size());
            selection.remove(candidates.nulls());
            if (!alike.isEmpty()) {
                sought.retain(ValueSet.ofVectors(order, alike).complement(), selection);
            }
            return selection.isEmpty() ? null : candidates.take(selection.rows());
        }

        /** @param choice of rows, by their hashes */
        private List<ColumnVector> among(UnaryOperator<int[]> choice) {
            List<ColumnVector> found = new ArrayList<>(0);
            for (Chunk chunk : chunks) {
                int[] rows = choice.apply(chunk.hashes(column));
                if (rows.length > 0) {
                    Selection selection = Selection.of(rows, chunk.rows());
                    selection.retain(chunk.live());
                    add(chunk, selection, found);
                }
            }
            return found;
        }

        private List<ColumnVector> select(Function<Chunk, Selection> rows) {
            List<ColumnVector> found = new ArrayList<>();
            chunks.forEach(chunk -> add(chunk, rows.apply(chunk), found));
            return found;
        }

        private void add(Chunk chunk, Selection selection, List<ColumnVector> found) {
            if (selection.isEmpty()) {
                return;
            }
            DecodedColumn values = chunk.column(column);
            selection.remove(values.nulls());
            if (!selection.isEmpty()) {
                found.add(values.take(selection.rows()));
                Work.charge(2 * found.getLast().retainedBytes());
            }
        }
    }
}
