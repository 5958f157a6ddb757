package io.tidewater.executor.key;

import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.StateCodec;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.vector.BulkLoops;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which values each group has had, apart from null. A value of several columns is never null. Integers that begin close together or
 * in order stand for themselves, and all other values are numbered.
 */
public final class DistinctValues {
    private static final long CLOSE = 1 << 24;

    private final DistinctPairs pairs = new DistinctPairs();
    private @Nullable KeyTable numbering;

    /** 0 until a value has come. */
    private int columnCount;

    /** @param groups how many there are so far */
    public void add(List<Vector> added, int[] groupOfRow, int groups) {
        int size = added.getFirst().size();
        int[] rows = Arena.atLeastInts(size);
        int count = added.size() == 1 ? findNews(added.getFirst(), groupOfRow, groups, rows) : size;
        if (count == size && count > 0) {
            pairs.add(integersFor(added), groupOfRow, size, groups);
        } else if (count > 0) {
            long[] integers = integersFor(List.of(added.getFirst().take(rows, count)));
            pairs.add(integers, Selections.compose(groupOfRow, rows, count), count, groups);
        }
    }

    private long[] integersFor(List<Vector> values) {
        if (columnCount == 0) {
            columnCount = values.size();
            numbering = columnCount == 1 && standForThemselves(values.getFirst()) ? null : new KeyTable();
        }
        if (numbering == null) {
            return ((LongValues) values.getFirst()).values();
        }
        int size = values.getFirst().size();
        int[] numbers = numbering.add(values);
        long[] integers = Arena.longs(size);
        for (int row = 0; row < size; row++) {
            integers[row] = numbers[row];
        }
        return integers;
    }

    private static boolean standForThemselves(Vector first) {
        if (first.representation() != Representation.INTEGER) {
            return false;
        }
        long[] values = ((LongValues) first).values();
        int rises = 0;
        int far = 0;
        for (int row = 1; row < first.size(); row++) {
            rises += values[row] > values[row - 1] ? 1 : 0;
            far += values[row] > values[0] + CLOSE || values[row] < values[0] - CLOSE ? 1 : 0;
        }
        return far == 0 || rises >= first.size() - first.size() / 4;
    }

    /** Counts the rows that may be news, and lists them unless they are all. Children repeat their parent's values. */
    private static int findNews(Vector added, int[] groupOfRow, int groups, int[] rows) {
        int size = added.size();
        if (added.nulls() != null) {
            int count = 0;
            for (int row = 0; row < size; row++) {
                rows[count] = row;
                count += added.isNull(row) ? 0 : 1;
            }
            return count;
        }
        if (size <= Long.SIZE
                || !(added instanceof LongValues longs)
                || Long.bitCount(BulkLoops.best().breaks(longs.values(), 1, Long.SIZE, 0)) > Long.SIZE / 2) {
            return size;
        }
        rows[0] = 0;
        int count = 1;
        for (int row = 1; row < size; row += Long.SIZE) {
            int some = Math.min(Long.SIZE, size - row);
            long breaks = BulkLoops.best().breaks(longs.values(), row, some, 0);
            for (int i = 0; groups > 1 && i < some; i++) {
                int change = groupOfRow[row + i] ^ groupOfRow[row + i - 1];
                breaks |= (long) ((change | -change) >>> 31) << i;
            }
            count = BulkLoops.best().rowsOf(breaks, row, rows, count);
        }
        return count;
    }

    /** With a row for each number. None if they are not numbered. */
    private List<Vector> numbered() {
        KeyTable table = numbering;
        return table == null
                ? List.of()
                : IntStream.range(0, columnCount).mapToObj(table::column).toList();
    }

    /**
     * @param other is of no use afterwards
     * @param groupOf for each of its groups, the one here
     */
    public void addAll(DistinctValues other, int[] groupOf, int groups) {
        if (other.columnCount == 0) {
            return;
        } else if (other.numbering == null && numbering == null) {
            columnCount = 1;
            pairs.addAll(other.pairs, groupOf, groups);
            return;
        }
        long[] ofNumbers = other.numbering == null ? null : integersFor(other.numbered());
        other.pairs.forEach((values, groupOfRow, size) -> {
            for (int row = 0; ofNumbers != null && row < size; row++) {
                values[row] = ofNumbers[(int) values[row]];
            }
            pairs.add(
                    ofNumbers != null
                            ? values
                            : integersFor(List.of(new LongValues(Representation.INTEGER, size, values, null))),
                    DistinctPairs.regrouped(groupOfRow, size, groupOf),
                    size,
                    groups);
        });
    }

    public void writeTo(ByteOutput out, int groups) {
        out.writeVarLong(columnCount);
        StateCodec.writeVectors(out, numbered());
        pairs.writeTo(out, groups);
    }

    /** Makes a new one equal to the one that was written. */
    public void readFrom(ByteInput in) {
        columnCount = in.readVarInt();
        List<Vector> known = StateCodec.readVectors(in);
        if (!known.isEmpty()) {
            numbering = new KeyTable();
            var _ = numbering.add(known);
        }
        pairs.readFrom(in);
    }

    /** For each group. */
    public long[] counts(int groups) {
        return pairs.counts(groups);
    }

    public long retainedBytes() {
        return pairs.retainedBytes() + (numbering == null ? 0 : numbering.retainedBytes());
    }
}
