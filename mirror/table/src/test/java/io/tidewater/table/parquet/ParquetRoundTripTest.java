package io.tidewater.table.parquet;

import static io.tidewater.table.RandomRows.COLUMNS;
import static io.tidewater.table.RandomRows.valuesOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.table.RandomRows;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyMerge;
import io.tidewater.table.row.RowReader;
import io.tidewater.table.row.RowWriter;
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
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ParquetRoundTripTest {
    private static final Column KEY = COLUMNS.getFirst();
    private static final int[] SIZES = {1, 2, 15, 16, 33, 129, 505, 3000, 16_384, 16_385, 40_000};

    static IntStream seeds() {
        return IntStream.range(0, 66);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyValueComesBackAndLiesWithinItsBounds(int seed) {
        RowBlock block = new RandomRows(seed).block(SIZES[seed % SIZES.length]);
        ParquetWriter writer = new ParquetWriter(COLUMNS, List.of(1));
        Random cuts = new Random(seed);
        for (int from = 0, to; from < block.size(); from = to) {
            to = Math.min(block.size(), from + cuts.nextInt(9000));
            writer.append(block.slice(from, to));
        }
        // Writing again what was read covers input that comes with dictionaries.
        EncodedFile file = write(COLUMNS, open(writer.finish()).readAll(COLUMNS));
        ParquetReader reader = open(file);
        RowBlock read = reader.readAll(COLUMNS);
        for (int i = 0; i < COLUMNS.size(); i++) {
            Column column = COLUMNS.get(i);
            assertThat(valuesOf(read.column(i))).as("%s", column).isEqualTo(valuesOf(block.column(i)));
            assertDescribes(file.unplaced().stats(column), column.type(), block.column(i));
            for (RowGroup group : reader.index().rowGroups()) {
                assertDescribes(
                        group.stats(column), column.type(), block.column(i).slice(group.firstRow(), group.endRow()));
            }
        }
    }

    @Test
    void lackingColumnsShareAVectorOnlyIfTheyReadAlike() {
        ColumnType bigint = ColumnType.of(ColumnType.Kind.BIGINT);
        Value seven = new Value.OfLong(7);
        RowBlock read = open(write(COLUMNS, new RandomRows(1).block(10)))
                .readAll(List.of(
                        new Column(901, "a", bigint, true),
                        new Column(902, "b", bigint, true),
                        new Column(903, "c", bigint, true, Optional.of(seven)),
                        new Column(904, "d", ColumnType.of(ColumnType.Kind.TEXT), true)));

        assertThat(read.column(1)).isSameAs(read.column(0));
        assertThat(read.columns().stream().map(ColumnVector::nullCount)).containsExactly(10, 10, 0, 10);
        assertThat(read.column(2).value(9)).isEqualTo(seven);
        assertThat(read.column(3)).isNotInstanceOf(LongVector.class);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void singleRowsAndPicksFromSeveralBlocksGiveTheSameFileAsOneBlock(int seed) {
        RowBlock block = new RandomRows(seed).block(SIZES[seed % SIZES.length]);
        ParquetWriter byRow = new ParquetWriter(COLUMNS, List.of(1));
        RowWriter encoded = new RowWriter();
        for (int row = 0; row < block.size(); row++) {
            encoded.begin(COLUMNS.size());
            for (ColumnVector column : block.columns()) {
                encoded.add(column.value(row));
            }
            RowReader reader = new RowReader().begin(encoded.toArray(), 0, COLUMNS.size());
            for (int column = 0; column < COLUMNS.size(); column++) {
                switch (reader.next(COLUMNS.get(column).type())) {
                    case null -> byRow.addNull(column);
                    case Value.OfLong(long number) -> byRow.add(column, number);
                    case Value.OfBytes(byte[] bytes) -> byRow.add(column, bytes, 0, bytes.length);
                }
            }
            byRow.endRow();
        }
        int stretch = 1 + seed % 7 * 13;
        List<Iterator<RowBlock>> dealt = IntStream.range(0, 3)
                .mapToObj(hand -> IntStream.range(0, block.size())
                        .filter(row -> row / stretch % 3 == hand)
                        .toArray())
                .filter(rows -> rows.length > 0)
                .map(rows -> open(write(COLUMNS, block.take(rows))).blocks(COLUMNS))
                .toList();
        ParquetWriter byPicks = new ParquetWriter(COLUMNS, List.of(1));
        new KeyMerge(new KeyEncoding(COLUMNS, List.of(1))::keys, dealt)
                .forEachRemaining(merged -> byPicks.append(merged.rows()));

        EncodedFile whole = write(COLUMNS, block);
        assertThat(byRow.finish().bytes()).isEqualTo(whole.bytes());
        assertThat(byPicks.finish().bytes()).isEqualTo(whole.bytes());
    }

    @Test
    void aColumnOfNumbersChangesItsEncodingWhenItsValuesChangeTheirPattern() {
        int rows = ParquetWriter.ROW_GROUP_ROWS;
        Random random = new Random(1);
        long[] few = random.longs(4).toArray();
        Supplier<LongStream> repeated = () -> random.ints(rows, 0, few.length).mapToLong(i -> few[i]);
        long[] values = Stream.of(LongStream.range(0, rows), repeated.get(), repeated.get(), LongStream.range(0, rows))
                .flatMapToLong(group -> group)
                .toArray();
        List<Column> columns = List.of(KEY, new Column(2, "v", ColumnType.of(Kind.BIGINT), true));
        LongVector keys = LongVector.of(LongStream.range(0, values.length).toArray());

        ParquetReader reader = open(write(columns, RowBlock.of(keys, LongVector.of(values))));

        assertThat(reader.index().rowGroups())
                .allMatch(group -> group.chunks().getLast().length() < rows / 3);
        assertThat(((LongVector) reader.readAll(columns).column(1)).values()).isEqualTo(values);
    }

    @Test
    void readsOldFilesUnderANewerSchema() {
        List<Column> old = List.of(
                KEY,
                new Column(2, "count", ColumnType.of(Kind.INTEGER), true),
                new Column(3, "price", ColumnType.numeric(9, 2), true));
        EncodedFile file = write(
                old,
                RowBlock.of(
                        LongVector.of(1, 2), LongVector.of(-7, 7), new LongVector(new long[] {-150, 0}, new long[] {2
                        })));
        Value unit = new Value.OfBytes(new byte[] {'k', 'g'});
        List<Column> current = List.of(
                new Column(3, "renamed", ColumnType.numeric(30, 2), true),
                new Column(2, "count", ColumnType.of(Kind.BIGINT), true),
                new Column(4, "unit", ColumnType.of(Kind.TEXT), false, Optional.of(unit)),
                new Column(5, "price", ColumnType.of(Kind.DATE), true));

        RowBlock read = open(file).readAll(current);

        assertThat(new BigInteger(((BytesVector) read.column(0)).get(0))).isEqualTo(-150);
        assertThat(read.column(0).isNull(1)).isTrue();
        assertThat(((LongVector) read.column(1)).values()).containsExactly(-7, 7);
        assertThat(valuesOf(read.column(2))).containsExactly(unit, unit);
        assertThat(valuesOf(read.column(3))).containsExactly(null, null);
        for (int i = 0; i < current.size(); i++) {
            assertDescribes(
                    file.unplaced().stats(current.get(i)), current.get(i).type(), read.column(i));
        }
    }

    @Test
    void keepsValuesOfSixtyFourMegabytesInRowGroupsOfTheirOwn() {
        byte[] huge = new byte[64 << 20];
        new Random(1).nextBytes(huge);
        List<Column> columns = List.of(KEY, new Column(2, "blob", ColumnType.of(Kind.BYTEA), true));
        EncodedFile file = write(columns, RowBlock.of(LongVector.of(1, 2), BytesVector.repeat(huge, 2)));

        assertThat(file.unplaced().indexLength()).isLessThan(1000);
        assertThat(open(file).blocks(columns))
                .toIterable()
                .hasSize(2)
                .allMatch(block -> Arrays.equals(((BytesVector) block.column(1)).get(0), huge));
    }

    @Test
    void noticesAFlippedBitInAnyByteThatItReads() {
        EncodedFile file = write(COLUMNS, new RandomRows(5).block(40));
        for (int at = 4; at < file.unplaced().indexOffset() + file.unplaced().indexLength(); at++) {
            byte[] damaged = file.bytes().clone();
            damaged[at] ^= (byte) (1 << (at % 8));
            assertThatThrownBy(() ->
                            open(new EncodedFile(damaged, file.unplaced())).readAll(COLUMNS))
                    .isInstanceOf(CorruptDataException.class);
        }
    }

    @Test
    void refusesRowsOutOfOrderAndValuesThatItWouldCut() {
        assertThatThrownBy(() -> write(List.of(KEY), RowBlock.of(LongVector.of(2, 1))))
                .hasMessageContaining("sorted");
        List<Column> narrow = List.of(new Column(1, "day", ColumnType.of(Kind.DATE), false));
        assertThatThrownBy(() -> write(narrow, RowBlock.of(LongVector.of(1L << 31))))
                .hasMessageContaining("too large");
    }

    private static void assertDescribes(ColumnStats stats, ColumnType type, ColumnVector vector) {
        List<Value> ordinary = valuesOf(vector).stream()
                .filter(Objects::nonNull)
                .filter(value -> !Values.isFloating(type)
                        || !Double.isNaN(Double.longBitsToDouble(((Value.OfLong) value).number())))
                .toList();
        assertThat(stats.nullCount()).isEqualTo(vector.nullCount());
        assertThat(stats.nanCount()).isEqualTo(vector.size() - vector.nullCount() - ordinary.size());
        assertThat(stats.min() == null).isEqualTo(ordinary.isEmpty());
        assertThat(ordinary)
                .allMatch(value -> ValueOrder.of(type).compare(stats.min(), value) <= 0
                        && (stats.max() == null || ValueOrder.of(type).compare(value, stats.max()) <= 0));
    }

    private static EncodedFile write(List<Column> columns, RowBlock block) {
        return new ParquetWriter(columns, List.of(1)).append(block).finish();
    }

    private static ParquetReader open(EncodedFile file) {
        return ParquetReader.open(file.unplaced(), ByteSource.of(file.bytes(), 0));
    }
}
