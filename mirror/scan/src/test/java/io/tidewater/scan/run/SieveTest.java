package io.tidewater.scan.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.Batch;
import io.tidewater.scan.RowTest;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.LongVector;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SieveTest {
    private static final Column COLUMN = new Column(1, "n", ColumnType.of(ColumnType.Kind.BIGINT), false);
    private static final DecodedColumn VALUES = DecodedColumn.unpacked(LongVector.of(1, 2, 3, 4), ValueOrder.INTEGERS);

    private final AtomicInteger calls = new AtomicInteger();
    private Supplier<int[]> outcome = () -> new int[] {0, 1, 2};

    private final Sieve sieve = new Sieve(
            new RowTest() {
                @Override
                public List<Integer> columnIds() {
                    return List.of(1);
                }

                @Override
                public int[] passing(Batch rows) {
                    calls.incrementAndGet();
                    return outcome.get();
                }
            },
            _ -> COLUMN);

    @Test
    void aTestThatKeepsMostRowsIsTriedSeldomUntilItDropsThemAgain() {
        IntStream.range(0, 100).forEach(_ -> narrowGroup());
        assertThat(calls.get()).isBetween(5, 10);

        outcome = () -> new int[] {2};
        IntStream.range(0, 100).forEach(_ -> narrowGroup());
        assertThat(calls.get()).isGreaterThan(70);
    }

    @Test
    void groupsThatAreStillBeingTestedDoNotCountAgainstIt() {
        outcome = () -> {
            if (calls.get() < 20) {
                narrowGroup();
            }
            return new int[] {2};
        };
        narrowGroup();

        assertThat(calls).hasValue(20);
    }

    private void narrowGroup() {
        sieve.narrow(_ -> VALUES, Selection.all(VALUES.size()));
    }
}
