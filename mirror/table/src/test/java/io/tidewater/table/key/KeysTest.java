package io.tidewater.table.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.table.RandomRows;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.schema.Values;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks keys of one to three columns of any types against plain comparisons of their values. */
class KeysTest {
    /** Rows of key columns followed by their row number. */
    private record Sample(List<Column> columns, RowBlock block) {
        static Sample of(long seed) {
            Random random = new Random(seed * 7919);
            RandomRows rows = new RandomRows(seed);
            int size = random.nextInt(1, 1500);
            List<Column> columns = new ArrayList<>();
            List<ColumnVector> vectors = new ArrayList<>();
            for (int id = 0; id <= seed % 3; id++) {
                ColumnType type = RandomRows.TYPES.get(random.nextInt(RandomRows.TYPES.size()));
                columns.add(new Column(id, "k" + id, type, false));
                vectors.add(rows.vector(type, size, 0));
            }
            vectors.add(LongVector.of(LongStream.range(0, size).toArray()));
            return new Sample(columns, new RowBlock(vectors));
        }

        KeyEncoding encoding() {
            return new KeyEncoding(columns, columns.stream().map(Column::id).toList());
        }

        List<Value> key(int row) {
            return columns.stream()
                    .map(column -> block.column(column.id()).value(row))
                    .toList();
        }

        Comparator<Integer> order() {
            return (left, right) -> columns.stream()
                    .mapToInt(column -> ValueOrder.of(column.type())
                            .compare(
                                    block.column(column.id()).value(left),
                                    block.column(column.id()).value(right)))
                    .filter(order -> order != 0)
                    .findFirst()
                    .orElse(0);
        }

        int[] sorted(IntStream rows) {
            return rows.boxed().sorted(order()).mapToInt(Integer::intValue).toArray();
        }
    }

    static LongStream seeds() {
        return LongStream.range(0, 200);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void sortsAsTheValuesDoAndKeepsTiesInOrder(long seed) {
        Sample sample = Sample.of(seed);
        Keys keys = sample.encoding().keys(sample.block());
        assertThat(KeyOrder.sort(keys)).isEqualTo(sample.sorted(IntStream.range(0, keys.size())));
        for (int row = 1; row < keys.size(); row++) {
            int expected = Integer.signum(sample.order().compare(row - 1, row));
            assertThat(keys.key(row)).isEqualTo(sample.encoding().key(sample.key(row)));
            assertThat(Integer.signum(keys.key(row - 1).compareTo(keys.key(row))))
                    .isEqualTo(expected);
            assertThat(Integer.signum(keys.compare(row - 1, keys.key(row)))).isEqualTo(expected);
            assertThat(keys.hash(row - 1) == keys.hash(row)).isEqualTo(expected == 0);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void hidesExactlyTheRowsWithAProbesKey(long seed) {
        Sample sample = Sample.of(seed);
        Random random = new Random(seed);
        Keys all = sample.encoding().keys(sample.block());
        double rowShare = Math.pow(random.nextDouble(), 2);
        double probeShare = Math.pow(random.nextDouble(), 2);
        int[] rows = sample.sorted(IntStream.range(0, all.size()).filter(_ -> random.nextDouble() < rowShare));
        int[] probes = sample.sorted(IntStream.range(0, all.size()).filter(_ -> random.nextDouble() < probeShare));
        Set<Integer> wanted = new TreeSet<>(sample.order());
        Arrays.stream(probes).forEach(wanted::add);

        IntStream.Builder hidden = IntStream.builder();
        KeyIntersection.forEachMatch(all.take(rows), all.take(probes), (row, _) -> hidden.add(row));

        int[] hiddenRows = hidden.build().toArray();
        assertThat(hiddenRows)
                .isEqualTo(IntStream.range(0, rows.length)
                        .filter(i -> wanted.contains(rows[i]))
                        .toArray());
        assertThat(KeyOrder.union(List.of(all.take(probes), all.take(probes))).size())
                .isEqualTo(wanted.size());
        assertThat((hiddenRows.length == 0) || all.take(probes).anyIn(KeyRange.of(all.take(rows))))
                .isTrue();
    }

    /** Each key is there six times, so that some straddle the pieces. */
    @ParameterizedTest
    @CsvSource({"59, 3000, 6000", "1000, 1, 400"})
    void mergesLongKeysInPiecesAndShortOnesInWholeBlocks(int padding, int leastLargest, int mostLargest) {
        List<Column> columns = List.of(
                new Column(1, "k", ColumnType.of(Kind.TEXT), false),
                new Column(2, "v", ColumnType.of(Kind.BIGINT), false));
        List<Iterator<RowBlock>> streams = IntStream.range(0, 2)
                .mapToObj(stream -> List.of(RowBlock.of(
                                BytesVector.of(IntStream.range(0, 3000)
                                        .mapToObj(row -> (10_000 + row / 3) + "x".repeat(padding))
                                        .toArray(String[]::new)),
                                LongVector.of(LongStream.range(0, 3000)
                                        .map(row -> row / 3 * 6 + 3L * stream + row % 3)
                                        .toArray())))
                        .iterator())
                .toList();
        List<RowBlock> merged = new ArrayList<>();
        new KeyMerge(new KeyEncoding(columns, List.of(1)), streams)
                .forEachRemaining(next -> merged.add(next.rows().block()));

        assertThat(((LongVector) RowBlock.concat(merged).column(1)).values())
                .isEqualTo(LongStream.range(0, 6000).toArray());
        assertThat(merged.stream().mapToInt(RowBlock::size).max().orElseThrow()).isBetween(leastLargest, mostLargest);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void mergesStreamsWithEqualKeysInStreamOrder(long seed) {
        Sample sample = Sample.of(seed);
        Random random = new Random(seed);
        int size = sample.block().size();
        List<Iterator<RowBlock>> streams = new ArrayList<>();
        for (int from = 0, to; from < size; from = to) {
            to = Math.min(size, from + random.nextInt(400));
            RowBlock stream = sample.block().take(sample.sorted(IntStream.range(from, to)));
            int step = random.nextInt(1, 100);
            streams.add(IntStream.iterate(0, at -> at < stream.size(), at -> at + step)
                    .mapToObj(at -> stream.slice(at, Math.min(stream.size(), at + step)))
                    .iterator());
        }
        List<RowBlock> merged = new ArrayList<>();
        new KeyMerge(sample.encoding()::keys, streams)
                .forEachRemaining(next -> merged.add(next.rows().block()));

        assertThat(((LongVector) RowBlock.concat(merged).columns().getLast()).values())
                .isEqualTo(Arrays.stream(sample.sorted(IntStream.range(0, size)))
                        .asLongStream()
                        .toArray());
    }

    @Test
    void aNumericKeyKeepsItsEncodingWhenItOutgrowsALong() {
        ColumnType wide = ColumnType.numeric(30, 0);
        for (long number : new long[] {-5, 0, 999_999_999_999_999_999L}) {
            Value value = new Value.OfLong(number);
            assertThat(keyOf(wide, Values.widen(value, wide))).isEqualTo(keyOf(ColumnType.numeric(18, 0), value));
        }
    }

    @Test
    void theRangeOfAVeryLongKeyIsShortAndHoldsIt() {
        byte[] text = new byte[100_000];
        Arrays.fill(text, 1, text.length, (byte) 0xFF);
        Key key = keyOf(ColumnType.of(Kind.BYTEA), new Value.OfBytes(text));
        KeyRange range = KeyRange.enclosing(key, key);
        assertThat(range.contains(key)).isTrue();
        assertThat(range.min().bytes().length + range.max().bytes().length).isLessThan(2000);
    }

    private static Key keyOf(ColumnType type, Value value) {
        return new KeyEncoding(List.of(new Column(1, "k", type, false)), List.of(1))
                .keys(List.of(ColumnVector.repeat(type, value, 1)))
                .key(0);
    }
}
