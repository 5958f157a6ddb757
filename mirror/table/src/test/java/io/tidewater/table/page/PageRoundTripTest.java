package io.tidewater.table.page;

import static io.tidewater.table.RandomRows.COLUMNS;
import static io.tidewater.table.RandomRows.valuesOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.table.RandomRows;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.Values;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PageRoundTripTest {
    private static final int[] SIZES = {1, 2, 7, 64, 129, 1023, 1024, 1025, 3000, 9000};
    private static final Column NUMBER = new Column(1, "n", ColumnType.of(Kind.BIGINT), true);
    private static final Column TEXT = new Column(2, "t", ColumnType.of(Kind.TEXT), true);

    private record Written(EncodedFile file, byte[] dictionaries) {
        Directory directory() {
            int from = file.unplaced().indexOffset();
            return new Directory("part", Arrays.copyOfRange(file.bytes(), from, file.bytes().length));
        }

        PartSource source(IntFunction<StringTable> shared) {
            return PartSource.of(directory(), Dictionaries.decode("part", dictionaries, shared), file.bytes(), 0);
        }

        PageReader firstPage() {
            var reader = new PageReader();
            reader.open(source(_ -> null), 0);
            return reader;
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anyRowsOfAnyPagesComeBackThroughOneBuffer(int seed) {
        var random = new Random(seed);
        var rows = new RandomRows(seed);
        List<RowBlock> pages = IntStream.range(0, 4)
                .mapToObj(_ -> rows.block(SIZES[random.nextInt(SIZES.length)]))
                .map(block -> random.nextBoolean() ? block : inStretches(block, random))
                .toList();
        StringTable shared = new StringTable(seed % 2 == 0 ? 40 : Dictionaries.MOST_ENTRIES, Dictionaries.MOST_BYTES);
        PartSource part = write(COLUMNS, pages).source(_ -> seed % 3 == 0 ? null : shared);
        var reader = new PageReader();
        for (int place = 0; place < COLUMNS.size(); place++) {
            Column column = COLUMNS.get(place);
            var buffer = new ColumnBuffer(column.type().isLong());
            List<Value> expected = new ArrayList<>();
            for (int page = 0; page < pages.size(); page++) {
                ColumnVector written = pages.get(page).column(place);
                List<Value> values = valuesOf(written);
                reader.open(part, page);
                assertThat(valuesOf(reader.vector(column))).as("%s", column).isEqualTo(values);
                assertThat(part.directory().stats(page, column)).isEqualTo(ColumnStats.of(column, written));
                if (random.nextInt(4) == 0) {
                    buffer.clear();
                    expected.clear();
                }
                for (int block = 0; block < reader.blocks(); block++) {
                    double share = random.nextDouble() * 1.2;
                    int[] chosen = IntStream.range(0, reader.rows(block))
                            .filter(_ -> random.nextDouble() < share)
                            .toArray();
                    reader.column(column).read(block, chosen, chosen.length, buffer);
                    for (int row : chosen) {
                        expected.add(values.get(block * Blocks.ROWS + row));
                    }
                }
                assertThat(valuesOf(buffer.copy())).as("%s", column).isEqualTo(expected);
                assertThat(valuesOf(buffer.view()).subList(0, buffer.size())).isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void codedRowsAreWrittenAgainWithOnlyTheirOwnStrings(int seed) {
        var random = new Random(seed);
        RowBlock block = inStretches(new RandomRows(seed).block(2000), random);
        PageReader reader = write(COLUMNS, List.of(block)).firstPage();
        var layout = new PageLayout(COLUMNS, List.of());
        int[] kept = random.ints(1 + random.nextInt(3000), 0, block.size() / 2).toArray();
        List<ColumnBuffer> all = layout.newBuffers();
        List<ColumnBuffer> some = layout.newBuffers();
        for (int place = 0; place < COLUMNS.size(); place++) {
            all.get(place).append(reader.vector(COLUMNS.get(place)), new StringTable(seed * 20, 1 << 20));
            some.get(place).append(all.get(place), kept, 0, kept.length);
        }
        var dictionaries = new Dictionaries();
        var part = new PartEncoder(layout);
        part.add(new PageEncoder(layout, dictionaries).encode(some));
        PageReader again = new Written(part.finish(), dictionaries.encode()).firstPage();
        for (int place = 0; place < COLUMNS.size(); place++) {
            List<Value> expected = valuesOf(block.column(place).take(kept));
            assertThat(valuesOf(again.vector(COLUMNS.get(place)))).isEqualTo(expected);
            assertThat(valuesOf(dictionaries.of(COLUMNS.get(place).id()).table().entries()))
                    .isSubsetOf(expected);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void blocksTellTheirBoundsAndStretches(int seed) {
        var random = new Random(seed);
        long[] values = new long[5000];
        int step = seed % 2;
        long mask = -1L >>> (seed * 3 / 2);
        for (int row = 0; row < values.length; row++) {
            values[row] = row == 0 || random.nextInt(20) == 0 ? random.nextLong() & mask : values[row - 1] + step;
        }
        PageReader reader = write(List.of(NUMBER), List.of(RowBlock.of(LongVector.of(values))))
                .firstPage();
        PackedNumbers numbers = reader.column(NUMBER).numbers();
        long[] firsts = new long[Blocks.ROWS];
        int[] ends = new int[Blocks.ROWS];
        for (int block = 0; block < reader.blocks(); block++) {
            assertThat(numbers.hasStretches(block)).isTrue();
            int count = numbers.stretches(block, firsts, ends);
            assertThat(ends[count - 1]).isEqualTo(reader.rows(block));
            for (int stretch = 0, row = 0; stretch < count; stretch++) {
                for (long value = firsts[stretch]; row < ends[stretch]; row++, value += numbers.step(block)) {
                    assertThat(values[block * Blocks.ROWS + row])
                            .isEqualTo(value)
                            .isBetween(numbers.least(block), numbers.ceiling(block));
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void columnsThatFollowACodeAreLookedUpInThePagesThatAgree(int seed) {
        var random = new Random(seed);
        Column price = new Column(3, "price", ColumnType.numeric(10, 2), true);
        Column name = new Column(4, "name", TEXT.type(), true);
        var layout = new PageLayout(List.of(price, TEXT, name, NUMBER), List.of());
        var dictionaries = new Dictionaries();
        var encoder = new PageEncoder(layout, dictionaries);
        var part = new PartEncoder(layout);
        List<StringTable> tables =
                Stream.generate(Dictionaries::newTable).limit(4).toList();
        List<List<ColumnBuffer>> pages = new ArrayList<>();
        for (int page = 0; page < 10; page++) {
            int[] products = random.ints(page == 0 ? 40_000 : SIZES[random.nextInt(SIZES.length)], 0, 3000 + 20 * page)
                    .toArray();
            List<ColumnVector> vectors = List.of(
                    LongVector.of(Arrays.stream(products)
                            .mapToLong(it -> it * 7919L % 5003 - 99)
                            .toArray()),
                    BytesVector.of(
                            Arrays.stream(products).mapToObj(it -> "p" + it).toArray(String[]::new)),
                    BytesVector.of(
                            Arrays.stream(products).mapToObj(it -> "n" + it / 2).toArray(String[]::new)),
                    LongVector.of(random.longs(products.length).toArray()));
            List<ColumnBuffer> buffers = layout.newBuffers();
            for (int place = 0; place < buffers.size(); place++) {
                ColumnBuffer buffer = buffers.get(place);
                if (buffer.isLong()) {
                    buffer.append(vectors.get(place), 0, products.length);
                } else {
                    StringTable table = tables.get(place);
                    for (Value value : valuesOf(vectors.get(place))) {
                        byte[] bytes = ((Value.OfBytes) value).bytes();
                        buffer.appendCode(table, table.intern(bytes, 0, bytes.length));
                    }
                }
                // A last row that repeats the first, or now and then departs from it.
                if (page > 0 && random.nextInt(6) == 0) {
                    buffer.appendNull(buffer.table());
                } else if (page > 0 && buffer.isLong() && random.nextInt(3) == 0) {
                    buffer.appendNumber(new long[] {Integer.MIN_VALUE, 1L << 32, 7}[random.nextInt(3)]);
                } else {
                    int row = page > 0 && random.nextInt(6) == 0 ? products.length - 1 : 0;
                    buffer.append(buffer, row, row + 1);
                }
            }
            encoder.learn(buffers);
            part.add(encoder.encode(buffers));
            pages.add(buffers);
        }
        StringTable shared = new StringTable(seed % 2 == 0 ? 40 : Dictionaries.MOST_ENTRIES, Dictionaries.MOST_BYTES);
        var written = new Written(part.finish(), dictionaries.encode());
        Directory directory = written.directory();
        assertThat(directory.length(0)).isLessThan(40_000 * 10);
        assertThat(directory.ranges(0, List.of(price, name))).isEqualTo(directory.ranges(0, List.of(TEXT)));
        assertThat(directory.needed(name)).containsExactly(name.id(), TEXT.id());
        Column wide = new Column(price.id(), "price", ColumnType.numeric(30, 2), true);
        var reader = new PageReader();
        for (PartSource source : List.of(
                written.source(_ -> seed % 3 == 0 ? null : shared),
                PartSource.of(directory, dictionaries, written.file.bytes(), 0))) {
            for (int page = 0; page < pages.size(); page++) {
                reader.open(source, page);
                for (int place = 0; place < layout.columns().size(); place++) {
                    assertThat(valuesOf(reader.vector(layout.columns().get(place))))
                            .isEqualTo(valuesOf(pages.get(page).get(place).copy()));
                }
                reader.open(source, page);
                assertThat(valuesOf(reader.vector(wide)))
                        .isEqualTo(valuesOf(
                                ((LongVector) pages.get(page).getFirst().copy()).widened()));
            }
        }
    }

    @Test
    void eachKindOfStringGetsItsForm() {
        var random = new Random(1);
        assertPacked(row -> "status " + random.nextInt(5), ChunkForm.CODES, 0.5);
        assertPacked(row -> "KF%012X".formatted(random.nextLong() >>> 16), ChunkForm.STRINGS, 6.2);
        assertPacked(row -> "order %d".formatted(7919L * (row / 20)), ChunkForm.STRINGS, 1);
        assertPacked(row -> "%016x".formatted(31L * (row / 20)), ChunkForm.HALVES, 1);
        assertPacked(row -> row + ": the parcel was left with a neighbour, as the label asks", ChunkForm.STRINGS, 6);
    }

    private static void assertPacked(IntFunction<String> text, ChunkForm form, double mostBytesForARow) {
        BytesVector strings =
                BytesVector.of(IntStream.range(0, 8000).mapToObj(text).toArray(String[]::new));
        Written written = write(List.of(TEXT), List.of(RowBlock.of(strings)));
        PageReader reader = written.firstPage();
        assertThat(reader.column(TEXT).form()).isEqualTo(form);
        assertThat(valuesOf(reader.vector(TEXT))).isEqualTo(valuesOf(strings));
        assertThat(written.file.bytes().length / (double) strings.size()).isLessThan(mostBytesForARow);
    }

    @Test
    void columnsReadUnderALaterSchema() {
        Column narrow = new Column(1, "n", ColumnType.numeric(10, 2), true);
        Column wide = new Column(1, "n", ColumnType.numeric(30, 2), true);
        Value fallback = new Value.OfBytes("none".getBytes(UTF_8));
        Column added = new Column(2, "t", TEXT.type(), true, Optional.of(fallback));
        LongVector stored = LongVector.of(-5, 0, 123_456);
        Written written = write(List.of(narrow), List.of(RowBlock.of(stored)));
        PageReader reader = written.firstPage();
        assertThat(valuesOf(reader.vector(wide)))
                .isEqualTo(valuesOf(stored).stream()
                        .map(value -> Values.widen(value, wide.type()))
                        .toList());
        assertThat(valuesOf(reader.vector(added))).isEqualTo(Collections.nCopies(3, fallback));
        assertThat(written.directory().stats(0, wide).min()).isEqualTo(Values.widen(new Value.OfLong(-5), wide.type()));
    }

    @Test
    void everyDamagedByteIsNoticed() {
        RowBlock block = new RandomRows(3).block(20);
        Written written = write(COLUMNS, List.of(block));
        byte[] bytes = written.file.bytes();
        for (int at = 0; at < bytes.length; at++) {
            bytes[at] ^= 0x10;
            assertThatThrownBy(() -> written.firstPage().read(COLUMNS)).isInstanceOf(CorruptDataException.class);
            bytes[at] ^= 0x10;
        }
    }

    @Test
    void readersThatShareAPageReadItOnceAndEachNoticesItsDamage() {
        RowBlock block = new RandomRows(3).block(20);
        Written written = write(COLUMNS, List.of(block));
        byte[] bytes = written.file.bytes();
        for (int at = 0; at < written.source(_ -> null).directory().length(0); at++) {
            var shared = new SharedRanges();
            bytes[at] ^= 0x10;
            for (int readers = 0; readers < 2; readers++) {
                PageReader reader = written.firstPage();
                reader.shareWith(shared);
                assertThatThrownBy(() -> reader.read(COLUMNS)).isInstanceOf(CorruptDataException.class);
            }
            bytes[at] ^= 0x10;
        }
        var shared = new SharedRanges();
        List<PageReader> readers = List.of(written.firstPage(), written.firstPage());
        for (PageReader reader : readers) {
            reader.shareWith(shared);
            assertThat(reader.read(COLUMNS).columns())
                    .map(vector -> valuesOf(vector))
                    .isEqualTo(block.columns().stream()
                            .map(vector -> valuesOf(vector))
                            .toList());
            Arrays.fill(bytes, (byte) 0);
        }
    }

    private static final class SharedRanges implements PageReader.Shared {
        private final Map<ByteRange, byte[]> ranges = new HashMap<>();

        @Override
        public byte[] get(Directory part, int offset, int length) {
            return ranges.get(new ByteRange(offset, offset + length));
        }

        @Override
        public void put(Directory part, int offset, int length, byte[] bytes) {
            ranges.put(new ByteRange(offset, offset + length), bytes);
        }
    }

    @Test
    void aLargePageIsReadByColumnAndAgainWhereItsCopyIsDamaged() {
        Column other = new Column(3, "m", NUMBER.type(), true);
        LongVector wanted = LongVector.of(
                LongStream.range(0, 40_000).map(row -> row * row % 251).toArray());
        Written written = write(
                List.of(other, NUMBER),
                List.of(RowBlock.of(LongVector.of(new Random(5).longs(40_000).toArray()), wanted)));
        PartSource intact = written.source(_ -> null);
        List<ByteRange> reads = new ArrayList<>();
        var reader = new PageReader();
        reader.open(
                new PartSource() {
                    private boolean damaged = true;

                    @Override
                    public Directory directory() {
                        return intact.directory();
                    }

                    @Override
                    public Dictionaries dictionaries() {
                        return intact.dictionaries();
                    }

                    @Override
                    public void read(int offset, int length, byte[] into) {
                        reads.add(new ByteRange(offset, offset + length));
                        intact.read(offset, length, into);
                        Arrays.fill(into, 0, damaged ? length : 0, (byte) 0);
                    }

                    @Override
                    public boolean distrust(int offset, int length) {
                        damaged = false;
                        return true;
                    }
                },
                0);
        assertThat(valuesOf(reader.vector(NUMBER))).isEqualTo(valuesOf(wanted));
        ByteRange chunk = intact.directory().ranges(0, List.of(NUMBER)).getFirst();
        assertThat(reads).containsExactly(chunk, chunk);
        assertThat(chunk.length()).isLessThan(41_000);
    }

    /** Some of the rows, each repeated or followed by its neighbours. */
    private static RowBlock inStretches(RowBlock block, Random random) {
        int[] rows = new int[block.size()];
        int step = random.nextInt(2);
        int among = 1 + random.nextInt(block.size());
        for (int i = 0; i < rows.length; i++) {
            rows[i] = i == 0 || random.nextInt(12) == 0 ? random.nextInt(among) : (rows[i - 1] + step) % rows.length;
        }
        return block.take(rows);
    }

    private static Written write(List<Column> columns, List<RowBlock> pages) {
        var layout = new PageLayout(columns, columns);
        var dictionaries = new Dictionaries();
        var encoder = new PageEncoder(layout, dictionaries);
        var part = new PartEncoder(layout);
        pages.forEach(page -> part.add(encoder.encode(page)));
        return new Written(part.finish(), dictionaries.encode());
    }
}
