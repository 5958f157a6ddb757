package io.tidewater.scan.share;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.column.Verdict;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class KeyGridTest {
    static LongStream seeds() {
        return LongStream.range(0, 200);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyValueIsInOneStintOfOneNode(long seed) {
        var random = new Random(seed * 7919);
        boolean numbers = seed % 2 == 0;
        ValueOrder order = ValueOrder.of(ColumnType.of(numbers ? ColumnType.Kind.BIGINT : ColumnType.Kind.TEXT));
        List<Value> values = Stream.generate(drawing(random, numbers))
                .limit(300)
                .sorted(order)
                .toList();
        // Another node's statistics may have narrower bounds than this one's rows.
        var out = new ByteOutput();
        KeyGrid.of(values.get(random.nextInt(5)), values.get(295 + random.nextInt(5)), Math.pow(10, random.nextInt(11)))
                .writeTo(out);
        KeyGrid grid = KeyGrid.readFrom(new ByteInput("A grid", out.toByteArray()));
        long slots = random.nextLong();
        List<Filter.Ranges> shares = List.of(
                grid.filter(1, slots, 0, 1),
                grid.filter(1, ~slots, 0, 3),
                grid.filter(1, ~slots, 1, 3),
                grid.filter(1, ~slots, 2, 3));
        List<ValueSet> sets = shares.stream()
                .map(share -> ValueSet.ranges(order, share.edges(), share.startsInside()))
                .toList();

        assertThat(Stream.concat(values.stream(), shares.getFirst().edges().stream()))
                .allMatch(value -> sets.stream()
                                .filter(set -> set.covers(value, value) == Verdict.ALL)
                                .count()
                        == 1);
    }

    private static Supplier<Value> drawing(Random random, boolean numbers) {
        int narrowing = random.nextInt(3) == 0 ? 0 : random.nextInt(Long.SIZE);
        long base = random.nextBoolean() ? 0 : random.nextLong();
        String prefix = "key-".substring(random.nextInt(5));
        return () -> {
            long number = base + (random.nextLong() >> narrowing);
            return numbers ? new Value.OfLong(number) : new Value.OfBytes((prefix + number).getBytes(UTF_8));
        };
    }

    @Test
    void aTableKeepsItsPiecesAsItGrowsAndItsChildrenHaveTheSame() {
        KeyGrid before = KeyGrid.of(new Value.OfLong(1), new Value.OfLong(900_000_000), 880_000_000);
        KeyGrid after = KeyGrid.of(new Value.OfLong(1), new Value.OfLong(1_500_000_000), 1_500_000_000);
        KeyGrid children = KeyGrid.of(new Value.OfLong(1), new Value.OfLong(900_000_000), 18e9);
        List<Value> edges = before.filter(1, 0xf0f0, 0, 1).edges();

        assertThat(after.filter(1, 0xf0f0, 0, 1).edges()).startsWith(edges.toArray(Value[]::new));
        assertThat(children.filter(1, 0xf0f0, 0, 1).edges()).isEqualTo(edges);
        assertThat(1L << before.shift()).isEqualTo(4 * ParquetWriter.ROW_GROUP_ROWS);
    }

    @Test
    void aTenantsPiecesAreAsManyOfItsOwnRowsWide() {
        KeyGrid grid = KeyGrid.of(new Value.OfLong(1), new Value.OfLong(900_000_000), 30_000_000);

        assertThat((1L << grid.shift()) / 30).isBetween(32_768L, 65_536L);
    }

    @Test
    void randomKeysHaveOnePieceForEachSlot() {
        byte[] greatest = new byte[16];
        Arrays.fill(greatest, (byte) -1);
        KeyGrid grid = KeyGrid.of(new Value.OfBytes(new byte[16]), new Value.OfBytes(greatest), 1e9);

        assertThat(grid.last() - grid.first() + 1).isEqualTo(KeyGrid.SLOTS);
    }
}
