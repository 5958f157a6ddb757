package io.tidewater.apply.indexes;

import io.tidewater.table.codec.Words;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.RowBlock;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the passes over an index's entries share. */
final class Entries {
    private Entries() {}

    /** It has a string from the start, since a NULL row needs some code too. */
    static StringTable newTable() {
        StringTable table = Dictionaries.newTable();
        var _ = table.intern(new byte[0], 0, 0);
        return table;
    }

    /** Some ascending rows. Strings are not copied, and get codes, so that a buffer looks each up once. */
    static ColumnVector asDictionary(ColumnVector column, int[] rows) {
        boolean all = rows.length == column.size();
        if (!(column instanceof BytesVector strings)) {
            return all ? column : column.take(rows);
        }
        if (all && strings.codes() != null) {
            return strings;
        }
        int[] codes = new int[rows.length];
        Arrays.setAll(codes, at -> strings.entry(rows[at]));
        return new BytesVector(strings.data(), strings.offsets(), codes, Bits.take(strings.nulls(), rows));
    }

    static ColumnVector asDictionary(ColumnVector column) {
        return asDictionary(column, IntStream.range(0, column.size()).toArray());
    }

    /** Whether the strings of any row take more bytes together. */
    static boolean anyIsLongerThan(int most, RowBlock rows) {
        List<BytesVector> strings = rows.columns().stream()
                .flatMap(column -> column instanceof BytesVector it ? Stream.of(it) : Stream.empty())
                .toList();
        return strings.stream().mapToLong(Entries::longestEntry).sum() > most
                && IntStream.range(0, rows.size())
                        .anyMatch(row ->
                                strings.stream().mapToLong(it -> it.length(row)).sum() > most);
    }

    private static int longestEntry(BytesVector strings) {
        int longest = 0;
        for (int entry = 0; entry < strings.entryCount(); entry++) {
            longest = Math.max(longest, strings.offsets()[entry + 1] - strings.offsets()[entry]);
        }
        return longest;
    }

    static boolean same(BytesVector left, int leftRow, BytesVector right, int rightRow) {
        int length = left.length(leftRow);
        return length == right.length(rightRow)
                && Words.equal(left.data(), left.start(leftRow), right.data(), right.start(rightRow), length);
    }

    /** Each row that is not NULL counts, even if it shares its value. */
    static long stringBytes(ColumnVector column) {
        if (!(column instanceof BytesVector strings)) {
            return 0;
        }
        return strings.nulls() == null
                ? strings.valueBytes(0, strings.size())
                : IntStream.range(0, strings.size())
                        .filter(row -> !strings.isNull(row))
                        .mapToLong(strings::length)
                        .sum();
    }

    /** Builds run on the virtual threads that the committer's requests need too, and nothing preempts those. */
    @SuppressWarnings("ThreadPriorityCheck")
    static void letOthersRun() {
        // Any other thread would give its turn to other processes.
        if (Thread.currentThread().isVirtual()) {
            Thread.yield();
        }
    }
}
