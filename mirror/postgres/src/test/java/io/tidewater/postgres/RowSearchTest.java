package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidewater.base.Environment;
import io.tidewater.capture.disk.JournaledMap;
import io.tidewater.postgres.history.Bookmark;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.Slow;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletes from a table without a key that is too large to index in passing. Its first rows come in threes. */
@Slow
class RowSearchTest extends OnEachVersion {
    private static final String ONE_OF =
            "DELETE FROM log WHERE (tableoid, ctid) = (SELECT tableoid, ctid FROM log WHERE n = %d LIMIT 1);";
    private static final String ROWS = """
            INSERT INTO log SELECT n, nullif('t' || n % 5, 't0'), n / 4.0, CASE WHEN n = 2 THEN 'NaN' ELSE n / 3.0::float8 END,
              md5(n::text)::uuid, jsonb_build_array(n) FROM generate_series(0, 2999) g, LATERAL (SELECT g / 3 AS n) x;""";
    private static final int SMALL_TABLES = 30;
    private static final String FILLER = "INSERT INTO log (n) SELECT generate_series(1000, 120000);";

    private int start() {
        rig.sql("""
                CREATE TABLE log (n int, word text, amount numeric, share float8, id uuid, tags jsonb) PARTITION BY RANGE (n);
                CREATE TABLE low PARTITION OF log FOR VALUES FROM (0) TO (1000); CREATE TABLE rest PARTITION OF log DEFAULT""", ROWS, FILLER);
        rig.start();
        return MirrorRig.table(rig.settled(), "log").id();
    }

    @Test
    void updatesAndDeletesNeedNoIndex() {
        int id = start();

        rig.sql(
                "UPDATE log SET word = 'new' WHERE n < 3",
                ONE_OF.formatted(5) + "INSERT INTO log (n) VALUES (7);" + ONE_OF.formatted(5),
                ONE_OF.formatted(5),
                "UPDATE log SET n = n + 1 WHERE word = 'new'",
                "ALTER TABLE log ADD later int DEFAULT 1",
                "DELETE FROM log WHERE n BETWEEN 500 AND 12000");
        var random = new Random(version);
        for (int i = 0; i < 20; i++) {
            int n = 10 + random.nextInt(5);
            rig.sql(
                    random.nextBoolean()
                            ? ONE_OF.formatted(n)
                            : "UPDATE log SET n = %d WHERE n = %d".formatted(10 + random.nextInt(5), n));
        }

        assertMirroredAs(id);
        assertThat(rig.report().gauge("row_index_loads_total")).hasValue(0);
    }

    /** The mirror's equal rows are gone by then, or there is none. The earlier delete has looked ahead, and found some. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE log;" + ROWS,
                "TRUNCATE low;" + ROWS,
                "DELETE FROM log WHERE n = 1; INSERT INTO log (n) VALUES (1);"
            })
    void aRowThatCameInTheSameTransactionIsNotMistakenForAnOldOne(String before) {
        int id = start();
        rig.stopCaptureButKeepItsDisk();
        rig.sql(ONE_OF.formatted(0), before + ONE_OF.formatted(1));

        rig.startCapture();

        assertMirroredAs(id);
        assertThat(rig.report().gauge("row_index_loads_total")).hasValue(1);
    }

    @Test
    void anIndexedTableFollowsChangesOfItsColumnsWithoutACopy() {
        rig.sql("CREATE TABLE log AS SELECT n / 3 AS n, n % 2 AS c0 FROM generate_series(0, 299) n");
        rig.start();
        int id = MirrorRig.table(rig.settled(), "log").id();
        var random = new Random(version);
        List<String> kinds =
                List.of("int", "int DEFAULT 7", "text DEFAULT '7'", "numeric(9,2) DEFAULT 7", "float8 DEFAULT 7");
        for (int column = 1; column <= 12; column++) {
            rig.sql(ONE_OF.formatted(random.nextInt(100)));
            rig.sql(
                    "ALTER TABLE log ADD x %s; ALTER TABLE log RENAME x TO c%d; UPDATE log SET c%2$d = '%d' WHERE n %% 9 = %d"
                            .formatted(
                                    kinds.get(random.nextInt(kinds.size())),
                                    column,
                                    6 + random.nextInt(2),
                                    random.nextInt(9)),
                    "UPDATE log SET c%d = NULL WHERE n %% 7 = %d"
                            .formatted(1 + random.nextInt(column), random.nextInt(7)));
            if (column == 6) {
                assertMirroredAs(id);
                rig.stopCaptureButKeepItsDisk();
                rig.startCapture();
            }
        }
        assertMirroredAs(id);
        assertThat(rig.report().gauge("row_index_loads_total")).hasValue(0);

        rig.sql("ALTER TABLE log DROP c0", "DELETE FROM log WHERE n % 5 = 0");
        assertMirroredAs(id);
        assertThat(rig.report().gauge("row_index_loads_total")).hasValue(1);

        // The index is needed both before and after the change, so only a copy can follow.
        rig.sql("ALTER TABLE log DROP c1; DELETE FROM log WHERE n % 5 = 1");
        rig.assertMirrored();
    }

    @Test
    void smallTablesAreIndexedWithoutRestartingTheStream() {
        for (int n = 0; n < 20; n++) {
            rig.sql("CREATE TABLE t%d AS SELECT n / 2 AS n FROM generate_series(1, 9) n".formatted(n));
        }
        rig.start();
        var _ = rig.settled();
        long epoch = rig.epoch();

        rig.sql(IntStream.range(0, 20)
                .mapToObj("UPDATE t%d SET n = n + 1 WHERE n < 3; DELETE FROM t%<d WHERE n = 2;"::formatted)
                .collect(Collectors.joining()));

        rig.assertMirrored();
        assertThat(rig.epoch()).isEqualTo(epoch);
    }

    @Test
    @KnownBug(value = "A table that its transaction has changed is indexed only after a resume", failsWith = "resumes")
    void soAreThoseThatTheTransactionHasInsertedInto() {
        rig.sql("CREATE TABLE a AS SELECT 1 AS n; CREATE TABLE b AS TABLE a");
        rig.start();
        var _ = rig.settled();
        long epoch = rig.epoch();

        rig.sql(
                "INSERT INTO a VALUES (2); DELETE FROM a WHERE n = 1; INSERT INTO b VALUES (2); DELETE FROM b WHERE n = 1");

        rig.assertMirrored();
        assertThat(rig.epoch() - epoch).as("resumes").isLessThan(2);
    }

    @Test
    void theResumesForManyTablesDoNotAddUp() {
        stopBesideSmallTables();
        long epoch = rig.epoch();
        rig.sql(IntStream.range(0, SMALL_TABLES)
                .mapToObj("INSERT INTO t%d VALUES (7); DELETE FROM t%<d WHERE n = 2;"::formatted)
                .collect(Collectors.joining()));

        rig.startCapture();

        rig.assertMirrored();
        assertThat(rig.epoch() - epoch - 1).as("resumes").isLessThan(SMALL_TABLES / 3);
    }

    /** Each lookup waits for all earlier commits to be published. */
    @Test
    void norDoTheWaitsOfManyCommits() {
        stopBesideSmallTables();
        long before = rig.endOfLog();
        IntStream.range(0, SMALL_TABLES).forEach(n -> rig.sql("DELETE FROM t%d WHERE n = 2".formatted(n)));
        long after = rig.endOfLog();

        rig.startCapture();

        rig.assertMirrored();
        long from = positionOf(before);
        long to = positionOf(after);
        var metalog = Metalog.chain(rig.store, Environment.SYSTEM, rig.config().id());
        List<Long> ends = metalog.read(metalog.floor(), 100_000).stream()
                .map(entry -> MetalogEntry.decode(entry.payload()).through().value())
                .distinct()
                .toList();
        assertThat(ends).anyMatch(end -> end <= from).anyMatch(end -> end > to);
        assertThat(ends)
                .filteredOn(end -> end > from && end <= to)
                .as("the commits that ended a batch")
                .hasSizeLessThan(SMALL_TABLES - 1);
    }

    /** From now on, each write to the metalog takes a quarter of the time that the stream may lose. */
    private void stopBesideSmallTables() {
        assumeTrue(version == 18, "The version plays no part.");
        rig.set("source.max_table_wait", "250ms");
        for (int n = 0; n < SMALL_TABLES; n++) {
            rig.sql("CREATE TABLE t%d AS SELECT n / 2 AS n FROM generate_series(1, 9) n".formatted(n));
        }
        rig.start();
        var _ = rig.settled();
        rig.stopCaptureButKeepItsDisk();
        rig.store.follow((verb, key) -> {
            if (verb == FaultyStore.Verb.CREATE && key.startsWith(Metalog.NAME)) {
                Environment.SYSTEM.sleep(Duration.ofMillis(500));
            }
            return FaultyStore.Fault.NONE;
        });
    }

    private long positionOf(long placeInLog) {
        return PostgresCaptureNode.positionOf(placeInLog, rig.config(), rig.store);
    }

    /** The first is streamed, so its rows are stored ahead of its commit. */
    @ParameterizedTest
    @ValueSource(ints = {50_000, 5})
    void aSmallTablesIndexHasTheRowsOfTheTransactionThatNeedsIt(int rows) {
        rig.sql("CREATE TABLE log AS SELECT 1 AS n");
        rig.start();
        int id = MirrorRig.table(rig.settled(), "log").id();

        rig.sql("INSERT INTO log SELECT generate_series(1, %d); DELETE FROM log WHERE n < 3".formatted(rows));
        rig.sql("DELETE FROM log WHERE n = 4");

        assertMirroredAs(id);
    }

    @Test
    void anIndexOfAnEarlierVersionIsKeptWithoutItsUncommittedRows() {
        rig.sql("CREATE TABLE log (n int)");
        rig.start();
        rig.sql("INSERT INTO log VALUES (0)", "DELETE FROM log", "INSERT INTO log SELECT generate_series(1, 5000)");
        int id = MirrorRig.table(rig.settled(), "log").id();
        rig.stopCaptureButKeepItsDisk();
        leaveIndexAsVersion050Could();

        for (int rest = 0; rest < 2; rest++) {
            rig.startCapture();
            rig.sql("UPDATE log SET n = -n WHERE n % 100 = " + rest, "DELETE FROM log WHERE n < -2500");
            assertMirroredAs(id);
            assertThat(rig.report().gauge("row_index_loads_total")).hasValue(0);
            rig.stopCaptureButKeepItsDisk();
        }
    }

    /** Each row gets a twin under an id that the mirror lacks. */
    private void leaveIndexAsVersion050Could() {
        byte[] none = {};
        byte[] tables = {-2};
        byte[] marker = {-1, 0, 1};
        var published = Bookmark.newestCursor(rig.config(), rig.store)
                .map(it -> Bookmark.of(it).point());
        try (var map = new JournaledMap(Environment.SYSTEM, rig.captureDisk().resolve("row-index"), 0, published)) {
            map.recover();
            map.restore(new byte[] {-1, 0}, map.get(marker).orElseThrow());
            map.deleteRange(marker, new byte[] {-1, 0, 2});
            map.restore(map.firstKey(tables, new byte[] {-1}).orElseThrow(), none);
            for (Optional<byte[]> row = map.firstKey(none, tables); row.isPresent(); ) {
                byte[] key = row.get();
                row = map.firstKey(Arrays.copyOf(key, key.length + 1), tables);
                map.restore(
                        ByteBuffer.wrap(key).putLong(key.length - Long.BYTES, 1).array(), none);
            }
        }
    }

    private void assertMirroredAs(int id) {
        assertThat(MirrorRig.table(rig.settled(), "log").id()).as("no new copy").isEqualTo(id);
        rig.assertDigestsMatch();
    }
}
