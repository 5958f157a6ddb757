package io.tidewater.scan.run;

import io.tidewater.scan.Batch;
import io.tidewater.scan.RowTest;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.VectorBuffer;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Applies a {@link RowTest} to one scan's row groups, for as long as it drops enough rows to repay its cost. */
final class Sieve {
    /** After so many groups in a row of which it has kept most rows, it is tried on only a few. */
    private static final int PATIENCE = 4;

    private static final int GROUPS_PER_TRY = 32;

    private final RowTest test;
    private final List<Column> columns;
    private final AtomicInteger groupsWithoutGain = new AtomicInteger();
    private final AtomicInteger groupsPassedBy = new AtomicInteger();

    Sieve(RowTest test, IntFunction<Column> table) {
        this.test = test;
        columns = test.columnIds().stream().map(table::apply).toList();
    }

    /** @param selection must hold only rows that the statement may see */
    void narrow(Function<Column, DecodedColumn> group, Selection selection) {
        if (selection.isEmpty()
                || (groupsWithoutGain.get() >= PATIENCE && groupsPassedBy.incrementAndGet() % GROUPS_PER_TRY != 0)) {
            return;
        }

        int[] rows = selection.rows();
        int[] passing = passing(new Batch(
                rows.length,
                columns.stream()
                        .map(group)
                        .map(column -> rows.length == column.size()
                                ? column.vector()
                                : column.take(selection, rows, rows.length, new VectorBuffer()))
                        .toList()));
        long[] kept = Bits.allocate(selection.size());
        for (int place : passing) {
            Bits.set(kept, rows[place]);
        }
        selection.retain(kept);
        if (3 * passing.length <= 2 * rows.length) {
            groupsWithoutGain.set(0);
        } else {
            groupsWithoutGain.incrementAndGet();
        }
    }

    /** Tests one row for each entry of a dictionary. Entries that only hidden rows have must stay untested, since a failure can show. */
    private int[] passing(Batch batch) {
        if (batch.columns().size() != 1
                || !(batch.columns().getFirst() instanceof BytesVector strings)
                || strings.entryCount() >= batch.size()) {
            return test.passing(batch);
        }
        int[] rowOfEntry = new int[strings.entryCount() + 1];
        Arrays.fill(rowOfEntry, -1);
        for (int row = 0; row < batch.size(); row++) {
            rowOfEntry[entryOf(strings, row)] = row;
        }
        int[] examples = Arrays.stream(rowOfEntry).filter(row -> row >= 0).toArray();
        int[] accepted = new int[rowOfEntry.length];
        for (int place : test.passing(new Batch(examples.length, List.of(strings.take(examples))))) {
            accepted[entryOf(strings, examples[place])] = 1;
        }
        int[] passing = new int[batch.size()];
        int count = 0;
        for (int row = 0; row < passing.length; row++) {
            passing[count] = row;
            count += accepted[entryOf(strings, row)];
        }
        return Arrays.copyOf(passing, count);
    }

    /** Null counts as one more entry. */
    private static int entryOf(BytesVector strings, int row) {
        return strings.isNull(row) ? strings.entryCount() : strings.entry(row);
    }
}
