package io.tidewater.apply.indexes;

import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnChunk;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one row group of a table's largest file says about an index that is yet to be built. */
record IndexSample(TableState table, List<RowGroup> groups, ByteSource source, long mostBytes) {
    /** How many different values some rows of a column have, and how many of those rows are not NULL. */
    record Variety(long values, long rows) {
        /** Whether a value stands for many rows, as a tenant does. */
        boolean repeats() {
            return values < UNIQUE_SHARE * rows;
        }
    }

    private static final int LEAST_VALUES = 32;
    private static final int ENOUGH_VALUES = 512;

    private static final double UNIQUE_SHARE = 0.99;

    /** A column with longer values on average is held only if queries ask for it. */
    private static final int NARROW_BYTES = 256;

    /** A file id and a row number. */
    private static final int POINTER_BYTES = 4;

    /** Sorting by another column spoils the order that makes keys and times small. */
    private static final int DISORDER_BYTES = 2;

    /** Each page has its own dictionaries. */
    private static final double SMALL_PAGES_FACTOR = 1.25;
    /** That factor does for values up to this length. */
    private static final int SHORT_BYTES = 64;

    private static final int SMALL_PAGE_BYTES = 64 << 10;

    /** The table has at least one file. */
    static IndexSample take(Workbench bench, TableState table, Column column) {
        DataFile file = table.files().values().stream()
                .map(TargetFile::file)
                .max(Comparator.comparing((DataFile candidate) -> candidate.has(column))
                        .thenComparingInt(DataFile::rows))
                .orElseThrow();
        ByteSource source = ByteSource.of(bench.environment(), bench.store(), file);
        return new IndexSample(
                table,
                FileIndex.read(file, source).rowGroups(),
                source,
                bench.limits().indexedGroupBytes());
    }

    /** The other groups' bounds count too, since rows that were loaded value by value have few in each. Values that are too long count as none. */
    Variety variety(Column column) {
        if (!isWithin(column, mostBytes)) {
            return new Variety(0, 0);
        }
        ColumnVector values = group().read(source, column);
        return new Variety(
                Stream.concat(
                                IntStream.range(0, values.size()).mapToObj(values::value),
                                groups.stream().map(other -> other.stats(column).min()))
                        .filter(Objects::nonNull)
                        .distinct()
                        .count(),
                (long) values.size() - values.nullCount());
    }

    /**
     * How many values a column of the table needs for an index to pay. With fewer, a scan returns much of what it reads, or a
     * value has so many rows that its queries want totals, and not the rows.
     */
    static int leastValues(Limits limits, long tableRows) {
        return Math.clamp(tableRows / limits.rowsPerValue(), LEAST_VALUES, ENOUGH_VALUES);
    }

    boolean isNarrow(Column column) {
        long most = (long) NARROW_BYTES * group().rows();
        return column.type().isLong()
                || (isWithin(column, most) && Entries.stringBytes(group().read(source, column)) <= most);
    }

    long estimatedBytes(Collection<Integer> heldColumnIds) {
        double stored = table.schema().columns().stream()
                .filter(column -> heldColumnIds.contains(column.id()))
                .mapToDouble(column -> Math.max(sortedBytes(group().chunk(column.id())), repeatedBytes(column)))
                .sum();
        return (long) (table.liveRows() * (stored / group().rows() + POINTER_BYTES));
    }

    /** In any order, numbers take no more bits than their range has, and strings about what they do now. */
    private double sortedBytes(@Nullable ColumnChunk chunk) {
        if (chunk == null) {
            return 0;
        }
        ColumnStats stats = chunk.stats();
        if (stats.min() instanceof Value.OfLong(long min) && stats.max() instanceof Value.OfLong(long max)) {
            double values = (double) group().rows() - stats.nullCount();
            double packed = values * (Long.SIZE - Long.numberOfLeadingZeros(max - min)) / Byte.SIZE;
            return Math.clamp(packed, chunk.length(), chunk.length() + DISORDER_BYTES * values);
        }
        return SMALL_PAGES_FACTOR * chunk.length();
    }

    /** Long values that a file stores once, or has as its default, are stored again in each small page. */
    private double repeatedBytes(Column column) {
        if (column.type().isLong() || !isWithin(column, mostBytes)) {
            return 0;
        }
        var values = (BytesVector) group().read(source, column);
        double flat = Entries.stringBytes(values);
        if (flat <= (double) SHORT_BYTES * values.size()) {
            return 0;
        }
        double distinct = values.offsets()[values.entryCount()];
        ColumnChunk chunk = group().chunk(column.id());
        double compression = chunk == null ? 1 : Math.min(1, chunk.length() / distinct);
        return compression * Math.min(flat, distinct * flat / SMALL_PAGE_BYTES);
    }

    private boolean isWithin(Column column, long bytes) {
        return group().chunks(List.of(column)).stream().allMatch(chunk -> chunk.length() <= bytes)
                && group().decodedBytes(source, column) <= bytes;
    }

    private RowGroup group() {
        return groups.get((groups.size() - 1) / 2);
    }
}
