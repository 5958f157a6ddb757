package io.tidewater.scan.split;

import io.tidewater.scan.column.Verdict;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * One scan: some row groups of one table at one position, with all that decides which of their rows count.
 * It names nothing that is cached, so any process can run it. {@link SplitCodec} takes it there.
 *
 * @param columns those to yield, in order; none if only the number of rows matters
 */
public record Split(TableAt table, Predicate filter, List<Column> columns, List<Slice> slices) {
    private static final double SHARE_OF_KEYS = 0.4;

    /** The row groups of a part from {@code firstGroup} up to {@code endGroup}, or as many of those as it has. */
    public record Slice(Part part, int firstGroup, int endGroup) {
        public static Slice whole(Part part) {
            return new Slice(part, 0, Integer.MAX_VALUE);
        }

        /** Exact for a whole part. Otherwise it takes the groups to be full. */
        public long rows() {
            return Math.clamp(
                    part.rows() - (long) firstGroup * ParquetWriter.ROW_GROUP_ROWS,
                    0,
                    (long) (endGroup - firstGroup) * ParquetWriter.ROW_GROUP_ROWS);
        }
    }

    /** Hidden rows included. */
    public long rows() {
        long rows = 0;
        for (Slice slice : slices) {
            rows += slice.rows();
        }
        return rows;
    }

    public Split with(List<Slice> others) {
        return new Split(table, filter, columns, others);
    }

    /** With one more condition, and without the files that it rules out. */
    public Split narrowed(Predicate term) {
        return new Split(
                table,
                withKeyBeforeRanges(Predicate.All.of(Stream.of(filter, term))),
                columns,
                slices.stream()
                        .filter(slice -> term.verdict(slice.part()) != Verdict.NONE)
                        .toList());
    }

    /** Files are sorted by their key, so a join's keys rule out whole blocks, however many they are. */
    private Predicate withKeyBeforeRanges(Predicate.All all) {
        List<Predicate> terms = new ArrayList<>(all.terms());
        int keyId = table.schema().keyColumnIds().getFirst();
        terms.sort(Comparator.comparingDouble(term ->
                term instanceof Predicate.Within within && within.column().id() == keyId
                        ? Math.min(term.selectivity(), SHARE_OF_KEYS)
                        : term.selectivity()));
        return new Predicate.All(terms);
    }
}
