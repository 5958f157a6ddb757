package io.tidewater.executor.key;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Longs;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Loans;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.StoredColumns;
import io.tidewater.executor.vector.Vector;
import io.tidewater.scan.page.JoinKeys;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.LongVector;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whichever forms its tables go through, keys get the numbers that a map would give them. */
class KeyTableTest {
    private static final List<SqlType> TYPES = List.of(SqlType.INT8, SqlType.INT8, SqlType.TEXT, SqlType.NUMERIC);
    private static final long[] SPREADS = {1, 3, 70, 2000, 300_000, Long.MAX_VALUE};

    static LongStream seeds() {
        return LongStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void keysAreNumberedInTheOrderOfTheirFirstRows(long seed) {
        var random = new Random(seed);
        List<Source> sources =
                Stream.generate(() -> new Source(random)).limit(1 + seed % 3).toList();
        var table = new KeyTable();
        Map<List<Object>, Integer> model = new HashMap<>();
        for (int block = 0; block < (seed % 4 == 0 ? 80 : 12); block++) {
            List<Vector> keys = next(sources, 1 + random.nextInt(1500));
            assertThat(table.add(keys))
                    .isEqualTo(rows(keys)
                            .mapToInt(key -> model.computeIfAbsent(key, _ -> model.size()))
                            .toArray());
        }

        List<Vector> sought = next(sources, 1000);
        assertThat(table.finder().find(sought))
                .isEqualTo(rows(sought)
                        .mapToInt(key -> model.getOrDefault(key, -1))
                        .toArray());
        List<Vector> kept =
                IntStream.range(0, sources.size()).mapToObj(table::column).toList();
        assertThat(rows(kept).mapToInt(model::get).toArray())
                .isEqualTo(IntStream.range(0, model.size()).toArray());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachGroupCountsEachValueOnce(long seed) {
        var random = new Random(seed);
        var source = new Source(random);
        int groups = 1 << random.nextInt(13);
        List<DistinctValues> halves =
                Stream.generate(DistinctValues::new).limit(2).toList();
        Set<List<Object>> model = new HashSet<>();
        long[] counts = new long[groups];
        int blocks = seed % 5 == 0 ? 300 : 10;
        for (int block = 1; block <= blocks; block++) {
            Vector values = source.next(1 + random.nextInt(1500));
            int soFar = Math.ceilDiv(groups * block, blocks);
            int[] groupOfRow = random.ints(values.size(), 0, soFar).toArray();
            halves.get(block % 2).add(List.of(values), groupOfRow, soFar);
            for (int row = 0; row < groupOfRow.length; row++) {
                if (!values.isNull(row) && model.add(List.of(groupOfRow[row], plain(values.get(row))))) {
                    counts[groupOfRow[row]]++;
                }
            }
        }
        halves.getFirst().addAll(halves.getLast(), IntStream.range(0, groups).toArray(), groups);

        assertThat(halves.getFirst().counts(groups)).isEqualTo(counts);
    }

    /** The codebook grows meanwhile. For odd seeds, blocks come at last that have another or none. */
    @ParameterizedTest
    @MethodSource("seeds")
    void codesStandForTheirStrings(long seed) {
        var random = new Random(seed);
        var codebook = new StringTable(1 << 16, 1 << 20);
        int spread = 1 << random.nextInt(14);
        List<Vector> blocks = new ArrayList<>();
        for (int block = 0; block < 12; block++) {
            boolean strays = seed % 2 == 1 && block > seed % 11 && random.nextBoolean();
            StringTable own = strays ? new StringTable(1 << 16, 1 << 20) : codebook;
            int[] codes = random.ints(1 + random.nextInt(1500), 0, spread + block)
                    .mapToObj(value -> "x"
                            .repeat(value % 20)
                            .concat(Integer.toString(value))
                            .getBytes(UTF_8))
                    .mapToInt(text -> own.intern(text, 0, text.length))
                    .toArray();
            long[] nulls = random.nextInt(4) == 0 ? Bits.allocate(codes.length) : null;
            for (int i = 0; nulls != null && i < 5; i++) {
                Bits.set(nulls, random.nextInt(codes.length));
            }
            BytesVector stored = own.entries().withCodes(codes, nulls);
            blocks.add(StoredColumns.read(strays && random.nextBoolean() ? stored.flatten() : stored, SqlType.TEXT));
        }
        Map<List<Object>, Integer> model = new HashMap<>();
        var table = new KeyTable();
        var copy = Appender.sharingStrings(Representation.TEXT, 0);
        try (var loans = new Loans()) {
            for (Vector block : blocks) {
                int[] numbers = loans.during(() -> {
                    copy.addAll(block);
                    return table.add(List.of(block));
                });
                assertThat(Arrays.copyOf(numbers, block.size()))
                        .isEqualTo(rows(List.of(block))
                                .mapToInt(key -> model.computeIfAbsent(key, _ -> model.size()))
                                .toArray());
            }

            assertThat(rows(List.of(table.column(0))).mapToInt(model::get).toArray())
                    .isEqualTo(IntStream.range(0, model.size()).toArray());
            assertThat(table.finder().find(List.of(blocks.getFirst())))
                    .isEqualTo(rows(List.of(blocks.getFirst()))
                            .mapToInt(model::get)
                            .toArray());
            assertThat(rows(List.of(copy.vector())).toList())
                    .isEqualTo(blocks.stream()
                            .flatMap(block -> rows(List.of(block)))
                            .toList());
        }
    }

    /** As when a thread gets some of a table's row groups. The last ones are too sparse for pages, or too far away. */
    @ParameterizedTest
    @MethodSource("seeds")
    void stretchesOfCloseKeysAreNumberedAndJoined(long seed) {
        var random = new Random(seed);
        var table = new KeyTable();
        Map<Long, Integer> model = new HashMap<>();
        List<Long> all = new ArrayList<>();
        long origin = random.nextLong();
        for (int block = 0; block < 30; block++) {
            long first = origin + random.nextLong(block > 25 && seed % 3 == 0 ? 1L << 40 : 100_000L * (block + 10));
            int gap = block > 20 && seed % 3 == 1 ? 900 : 1 + random.nextInt(4);
            List<Long> keys = LongStream.range(0, 2000)
                    .mapToObj(i -> first + i / (1 + seed % 2 * 7) * gap)
                    .toList();
            all.addAll(keys);
            assertThat(table.add(List.of(Vector.of(SqlType.INT8, keys))))
                    .isEqualTo(keys.stream()
                            .mapToInt(key -> model.computeIfAbsent(key, _ -> model.size()))
                            .toArray());
        }
        List<Long> sought = random.ints(500, 0, all.size())
                .mapToObj(row -> all.get(row) + row % 2)
                .flatMap(key -> Stream.of(key, key, key, key, key))
                .toList();
        List<Vector> probes = List.of(Vector.of(SqlType.INT8, sought));
        Partners found =
                new JoinIndex(List.of(Vector.of(SqlType.INT8, all)), 0).prober().apply(probes);
        var rowsOfKeys = Multimaps.index(IntStream.range(0, all.size()).boxed().toList(), all::get);

        assertThat(table.finder().find(probes))
                .isEqualTo(sought.stream()
                        .mapToInt(key -> model.getOrDefault(key, -1))
                        .toArray());
        Vector listed = table.column(0);
        assertThat(IntStream.range(0, model.size()).allMatch(number -> model.get((Long) listed.get(number)) == number))
                .isTrue();
        assertThat(IntStream.range(0, sought.size())
                        .mapToObj(row -> IntStream.range(0, found.count(row))
                                .mapToObj(i -> found.partner(row, i))
                                .toList())
                        .toList())
                .isEqualTo(sought.stream().map(rowsOfKeys::get).toList());
    }

    /** Keys that are spread evenly keep their order in a hash table, and any others must not crowd in it. */
    @ParameterizedTest
    @MethodSource("seeds")
    void sparseKeysAreFoundHoweverTheyCluster(long seed) {
        var random = new Random(seed);
        Set<Long> keys = new LinkedHashSet<>();
        for (long key = random.nextLong(), cluster = 0;
                cluster <= seed % 4;
                cluster++, key += 1L << random.nextInt(60)) {
            long gap = 1L << random.nextInt(24);
            for (int i = random.nextInt(5000); i >= 0; i--) {
                key += seed % 3 == 0 ? gap : 1 + random.nextLong(gap);
                keys.add(key);
            }
        }
        List<Long> held = List.copyOf(keys);
        List<Long> sought =
                held.stream().flatMap(key -> Stream.of(key, key + 1)).toList();
        Vector heldKeys = Vector.of(SqlType.INT8, held);
        Vector soughtKeys = Vector.of(SqlType.INT8, sought);

        Partners found = new JoinIndex(List.of(heldKeys), 0).prober().apply(List.of(soughtKeys));
        var ofScans = JoinKeys.of(
                true,
                random.nextBoolean() ? held.size() : 0,
                add -> Lists.partition(held, 700)
                        .forEach(some -> add.accept(LongVector.of(Longs.toArray(some)), some.size())));
        var marked = new BitSet();
        int ofSuccessors = ofScans.mark(
                LongVector.of(held.stream().mapToLong(key -> key + 1).toArray()), held.size(), marked);

        assertThat(IntStream.range(0, sought.size())
                        .mapToObj(row -> found.count(row) == 0 ? null : held.get(found.partner(row, 0)))
                        .toList())
                .isEqualTo(sought.stream()
                        .map(key -> keys.contains(key) ? key : null)
                        .toList());
        assertThat(ofSuccessors)
                .isEqualTo(held.stream().filter(key -> keys.contains(key + 1)).count());
        assertThat(ofSuccessors + ofScans.mark(LongVector.of(Longs.toArray(held)), held.size(), marked))
                .isEqualTo(held.size());
    }

    private static List<Vector> next(List<Source> sources, int size) {
        return sources.stream().map(source -> source.next(size)).toList();
    }

    private static Stream<List<Object>> rows(List<Vector> columns) {
        return IntStream.range(0, columns.getFirst().size())
                .mapToObj(row ->
                        columns.stream().map(column -> plain(column.get(row))).toList());
    }

    private static Object plain(Object value) {
        return value instanceof BigDecimal exact ? exact.stripTrailingZeros() : value;
    }

    /** Values that lie close or far apart, drift, and now and then change their ways. */
    private static final class Source {
        final SqlType type;
        private final Random random;
        private long least;
        private long spread;
        private Vector dictionary;

        Source(Random random) {
            this.random = random;
            type = TYPES.get(random.nextInt(TYPES.size()));
            least = random.nextBoolean() ? 0 : Long.MAX_VALUE - 1000;
        }

        Vector next(int size) {
            if (dictionary == null || random.nextInt(5) == 0) {
                spread = SPREADS[random.nextInt(SPREADS.length)];
                dictionary = drawn(3000);
            }
            least += random.nextInt(400) - 100;
            return random.nextBoolean()
                    ? drawn(size)
                    : dictionary.take(random.ints(size, 0, dictionary.size()).toArray());
        }

        private Vector drawn(int size) {
            boolean hasNulls = random.nextInt(3) == 0;
            int scale = random.nextInt(3);
            boolean inStretches = random.nextInt(3) == 0;
            long last = 0;
            List<Object> values = new ArrayList<>();
            while (values.size() < size) {
                long value = inStretches && !values.isEmpty() && random.nextInt(9) > 0
                        ? last
                        : least + random.nextLong(spread);
                last = value;
                values.add(
                        hasNulls && random.nextInt(20) == 0
                                ? null
                                : type.equals(SqlType.TEXT)
                                        ? "0".repeat((int) (value & 7)) + value
                                        : type.equals(SqlType.NUMERIC)
                                                ? BigDecimal.valueOf(value, scale)
                                                : (Object) value);
            }
            return Vector.of(type, values);
        }
    }
}
