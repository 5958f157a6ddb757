package io.tidewater.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.RowTest;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.table.codec.Words;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans of many row groups narrow each other, whatever their keys are like and whether or not the cache holds them. */
class JoinNarrowingTest {
    private static final int ID = 1;
    private static final int DENSE = 2;
    private static final int SCATTERED = 3;
    private static final int TEXT = 4;
    private static final int COLOUR = 5;
    private static final int ROWS = 100_000;
    private static final int KEYS = 50_000;
    private static final int COLOURS = 11;
    private static final long LARGE_CACHE = 1 << 28;
    private static final long SMALL_CACHE = 1 << 16;
    private static final SeededEnvironment ENVIRONMENT = new SeededEnvironment(1);
    private static final WrittenMirror WRITTEN = new WrittenMirror(ENVIRONMENT);

    private static final Cancellation ALONE = new Cancellation() {
        @Override
        public void check() {}

        @Override
        public int freeThreads() {
            return 4;
        }
    };

    @BeforeAll
    static void fill() {
        ColumnType bigint = ColumnType.of(ColumnType.Kind.BIGINT);
        ColumnType text = ColumnType.of(ColumnType.Kind.TEXT);
        List<Column> columns = List.of(
                new Column(ID, "id", bigint, false),
                new Column(DENSE, "dense", bigint, false),
                new Column(SCATTERED, "scattered", bigint, false),
                new Column(TEXT, "text", text, false),
                new Column(COLOUR, "colour", text, false));
        WRITTEN.define(new TableSchema(1, 1, "public", "items", columns, List.of(ID)));
        WRITTEN.begin();
        for (long id = 0; id < ROWS; id++) {
            WRITTEN.change(
                    1,
                    "insert",
                    Map.of(
                            ID,
                            new Value.OfLong(id),
                            DENSE,
                            new Value.OfLong(key(id) - 100),
                            SCATTERED,
                            new Value.OfLong(Words.mix(key(id))),
                            TEXT,
                            text(key(id)),
                            COLOUR,
                            text(id % COLOURS)));
        }
        WRITTEN.publish(0);
        WRITTEN.compact();
        WRITTEN.apply();
    }

    @ParameterizedTest
    @CsvSource({"2,true", "3,true", "4,true", "2,false", "3,false", "4,false"})
    void eachSideKeepsAllRowsWithAPartnerAndFewOthers(int column, boolean fitsCache) {
        var first = new ScanRequest(
                1,
                false,
                List.of(ID, column),
                Filter.below(ID, new Value.OfLong(20_000), false),
                null,
                List.of(new SemiJoin(column, 1, column)));
        var second = new ScanRequest(
                1, false, List.of(ID, column, COLOUR), Filter.TRUE, null, List.of(new SemiJoin(column, 0, column)));

        List<Scan> scans =
                scan(fitsCache ? LARGE_CACHE : SMALL_CACHE, readWhole(first), readWhole(second, new OfFirstColour()));

        Set<Long> firstKeys =
                LongStream.range(0, 20_000).mapToObj(JoinNarrowingTest::key).collect(Collectors.toSet());
        Set<Long> partners = idsWhere(id -> id % COLOURS == 0 && firstKeys.contains(key(id)));
        Set<Long> shared = partners.stream().map(JoinNarrowingTest::key).collect(Collectors.toSet());
        assertLittleMoreThan(scans.get(1), partners);
        assertLittleMoreThan(scans.get(0), idsWhere(id -> id < 20_000 && (!fitsCache || shared.contains(key(id)))));
    }

    @Test
    void aConditionIsTestedOnceForEachValueOfADictionaryAndItsRowsAreCounted() {
        var test = new OfFirstColour();
        Scan scan = scan(LARGE_CACHE, readWhole(ScanRequest.of(1, List.of(ID, COLOUR), Filter.TRUE), test))
                .getFirst();

        assertThat(ids(scan)).isEqualTo(idsWhere(id -> id % COLOURS == 0)).hasSize((int) scan.estimatedRows());
        assertThat(test.valuesSeen.get()).isLessThan(200);
    }

    @Test
    void aConditionSeesNoValueOfARowThatTheFilterHides() {
        var test = new OfFirstColour();
        ScanRequest request = ScanRequest.of(1, List.of(ID, COLOUR), Filter.equal(COLOUR, text(0)));

        assertThat(ids(scan(LARGE_CACHE, readWhole(request, test)).getFirst())).isNotEmpty();
        assertThat(test.otherColoursSeen).hasValue(0);
    }

    @Test
    void aStatementThatMayStopEarlyReadsNothingAhead() {
        var test = new OfFirstColour();
        ScanRequest request = ScanRequest.of(1, List.of(ID, COLOUR), Filter.TRUE)
                .with(new ScanRequest.Use(false, () -> List.of(test)));
        Scan scan = scan(LARGE_CACHE, request).getFirst();

        assertThat(test.valuesSeen).hasValue(0);
        assertThat(ids(scan)).isEqualTo(idsWhere(id -> id % COLOURS == 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 500})
    void severalThreadsFindTheFirstRows(int limit) {
        var request = new ScanRequest(
                1, false, List.of(ID), Filter.TRUE, new TopN(SCATTERED, false, false, 2L * limit), List.of());
        long last = LongStream.range(0, KEYS).map(Words::mix).sorted().toArray()[limit - 1];

        assertThat(ids(scan(LARGE_CACHE, request).getFirst())).isEqualTo(idsWhere(id -> Words.mix(key(id)) <= last));
    }

    @ParameterizedTest
    @CsvSource({"20, 300000", "2, 150000"})
    void manyKeysThatFillTheirSpanAreNotListed(int oneLackingIn, int yielded) {
        var written = new WrittenMirror(ENVIRONMENT);
        ColumnType bigint = ColumnType.of(ColumnType.Kind.BIGINT);
        written.define(new TableSchema(
                1,
                1,
                "public",
                "items",
                List.of(new Column(ID, "id", bigint, false), new Column(DENSE, "kept", bigint, false)),
                List.of(ID)));
        written.begin();
        for (long id = 0; id < 400_000; id++) {
            boolean kept = id >= 50_000 && id < 350_000 && id % oneLackingIn != 1;
            written.change(1, "insert", Map.of(ID, new Value.OfLong(id), DENSE, new Value.OfLong(kept ? 1 : 0)));
        }
        written.publish(0);
        var node = new MirrorFollower(
                ENVIRONMENT, written.store, written.id, FollowerOptions.inMemory(LARGE_CACHE, Duration.ofDays(1)));
        node.step();

        List<Scan> scans = Scans.read(node, Database.LIVE)
                .scan(
                        List.of(
                                readWhole(ScanRequest.of(1, List.of(ID), Filter.equal(DENSE, new Value.OfLong(1)))),
                                new ScanRequest(
                                        1, false, List.of(ID), Filter.TRUE, null, List.of(new SemiJoin(ID, 0, ID)))),
                        ALONE);

        Set<Long> partners = ids(scans.get(1));
        assertThat(Sets.difference(ids(scans.get(0)), partners)).isEmpty();
        assertThat(partners.size()).isEqualTo(yielded);
    }

    /** The bounds of a large table's files are too wide for a bitmap, and hashes would rule out no row group. */
    @ParameterizedTest
    @CsvSource({"0, 4", "3, 9"})
    void aWindowOfKeysRulesOutRowGroupsHoweverWideItsFilesAre(int scattered, int mostGroups) {
        var written = new WrittenMirror(ENVIRONMENT);
        ColumnType bigint = ColumnType.of(ColumnType.Kind.BIGINT);
        written.define(new TableSchema(
                1,
                1,
                "public",
                "items",
                List.of(new Column(ID, "id", bigint, false), new Column(DENSE, "kept", bigint, false)),
                List.of(ID)));
        written.begin();
        var random = new Random(scattered);
        Set<Long> wanted = new HashSet<>();
        for (long row = 0; row < 400_000; row++) {
            long id = row < 350_000 ? row * 10_000 : 3_500_000_000L + row;
            boolean kept = row >= 370_000 ? random.nextBoolean() : row % 50_000 == 7 && row / 50_000 < scattered;
            written.change(1, "insert", Map.of(ID, new Value.OfLong(id), DENSE, new Value.OfLong(kept ? 1 : 0)));
            if (kept) {
                wanted.add(id);
            }
        }
        written.publish(0);
        var node = new MirrorFollower(
                ENVIRONMENT, written.store, written.id, FollowerOptions.inMemory(LARGE_CACHE, Duration.ofDays(1)));
        node.step();

        Scan partners = Scans.read(node, Database.LIVE)
                .scan(
                        List.of(
                                readWhole(ScanRequest.of(1, List.of(ID), Filter.equal(DENSE, new Value.OfLong(1)))),
                                new ScanRequest(
                                        1, false, List.of(ID), Filter.TRUE, null, List.of(new SemiJoin(ID, 0, ID)))),
                        ALONE)
                .get(1);

        assertThat(ids(partners)).isEqualTo(wanted);
        assertThat(partners.counts().rows() - partners.counts().rowsSkipped())
                .isLessThanOrEqualTo(mostGroups * 16_384L);
    }

    private static final class OfFirstColour implements RowTest {
        final AtomicInteger valuesSeen = new AtomicInteger();
        final AtomicInteger otherColoursSeen = new AtomicInteger();

        @Override
        public List<Integer> columnIds() {
            return List.of(COLOUR);
        }

        @Override
        public int[] passing(Batch rows) {
            valuesSeen.addAndGet(rows.size());
            int[] passing = IntStream.range(0, rows.size())
                    .filter(row -> text(0).equals(rows.columns().getFirst().value(row)))
                    .toArray();
            otherColoursSeen.addAndGet(rows.size() - passing.length);
            return passing;
        }
    }

    private static void assertLittleMoreThan(Scan scan, Set<Long> needed) {
        Set<Long> ids = ids(scan);
        assertThat(Sets.difference(needed, ids)).isEmpty();
        assertThat(ids.size()).isLessThan(needed.size() * 11 / 10);
    }

    private static List<Scan> scan(long cacheBytes, ScanRequest... requests) {
        var node = new MirrorFollower(
                ENVIRONMENT, WRITTEN.store, WRITTEN.id, FollowerOptions.inMemory(cacheBytes, Duration.ofDays(1)));
        node.step();
        return Scans.read(node, Database.LIVE).scan(List.of(requests), ALONE);
    }

    private static ScanRequest readWhole(ScanRequest request, RowTest... tests) {
        return request.with(new ScanRequest.Use(true, () -> List.of(tests)));
    }

    private static Set<Long> ids(Scan scan) {
        return Scans.rows(scan).stream()
                .map(row -> ValueOrder.number(row.getFirst()))
                .collect(Collectors.toSet());
    }

    private static Set<Long> idsWhere(LongPredicate holds) {
        return LongStream.range(0, ROWS).filter(holds).boxed().collect(Collectors.toSet());
    }

    private static long key(long id) {
        return id * 7919 % KEYS;
    }

    private static Value text(long number) {
        return new Value.OfBytes(("number " + number).getBytes(UTF_8));
    }
}
