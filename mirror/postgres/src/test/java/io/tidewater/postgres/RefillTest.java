package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Refill;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A rewritten column or an attached partition is read from the source while its table keeps its id, its feed and the rest. */
@Slow
class RefillTest extends OnEachVersion {
    @Test
    void theOtherColumnsStayReadable() throws SQLException {
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY, v text NOT NULL, w int); INSERT INTO t VALUES (1, '10', 7), (2, '20', 8)");
        rig.start();
        int id = table(rig.settled()).id();
        rig.stopCaptureButKeepItsDisk();
        rig.sql("ALTER TABLE t ALTER v TYPE int USING v::int + 1", "UPDATE t SET w = 9 WHERE id = 2");
        try (Connection writer = rig.connect()) {
            rig.sql("ALTER TABLE t ALTER v TYPE date USING date '2026-01-01' + v");
            // The copy waits for this one, and preparing the table does not.
            writer.createStatement().execute("BEGIN; INSERT INTO t VALUES (3, '2000-01-01', 0)");
            rig.startCapture();
            Eventually.until("the column awaits its values", () -> Refill.isAwaitedIn(table(rig.published())));
            Snapshot mirror = rig.published();
            int v = table(mirror).column("v").orElseThrow().id();
            assertThat(scan(mirror, List.of(1, 3), Filter.TRUE)).isEqualTo(2);
            assertThatThrownBy(() -> scan(mirror, List.of(v), Filter.TRUE)).hasMessageContaining("column \"v\"");
            assertThatThrownBy(() -> scan(mirror, List.of(1), Filter.or(new Filter.IsNull(v))))
                    .hasMessageContaining("column \"v\"");
            writer.createStatement().execute("COMMIT");
        }
        assertKept(id);
        rig.assertDigestsMatch();
    }

    @Test
    void seededRewritesBesideWritesUpkeepAndCrashesMatchTheSource() throws IOException {
        rig.sql("""
                CREATE TABLE t (id int PRIMARY KEY, a int NOT NULL, b text) PARTITION BY RANGE (id);
                CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (1000); CREATE TABLE rest PARTITION OF t DEFAULT;
                INSERT INTO t SELECT g, g, g FROM generate_series(0, 3999) g""");
        rig.set("source.copy_rate", "8000");
        rig.start();
        int id = table(rig.settled()).id();
        var random = new Random(version);
        List<String> rewrites = List.of(
                "ALTER a TYPE int USING a + 1",
                "ALTER b TYPE bigint USING b::bigint * 2",
                "ALTER b TYPE text, ADD r float8 NOT NULL DEFAULT random()");
        for (String rewrite : rewrites) {
            rig.sql("ALTER TABLE t " + rewrite);
            for (int step = 0; step < 150; step++) {
                int key = random.nextInt(4000);
                rig.sql(
                        switch (random.nextInt(40)) {
                            case 0 -> "TRUNCATE low";
                            case 1 -> "ALTER TABLE t ADD c%d int DEFAULT 3".formatted(random.nextInt(1 << 30));
                            case 2 -> "VACUUM FULL rest";
                            case 3, 4, 5, 6 -> "DELETE FROM t WHERE id = " + key;
                            case 7, 8, 9, 10 ->
                                "INSERT INTO t VALUES (%d, 0) ON CONFLICT DO NOTHING".formatted(key / 3);
                            default -> "UPDATE t SET a = a + 1 WHERE id BETWEEN %d AND %1$d + 9".formatted(key);
                        },
                        "SELECT pg_sleep(0.003)");
                if (step == 120) {
                    rig.stopCapture();
                    rig.startCapture();
                }
            }
            assertKept(id);
        }
    }

    @Test
    void anOpenWritersOldLabelsDoNotOutliveASwap() throws SQLException {
        rig.sql("""
                CREATE TYPE mood AS ENUM ('sad', 'glad');
                CREATE TABLE t (id int PRIMARY KEY, m mood, several mood[]); INSERT INTO t VALUES (1, 'sad', '{sad,glad}');
                CREATE TABLE keyed (m mood PRIMARY KEY); INSERT INTO keyed VALUES ('glad')""");
        rig.start();
        int id = table(rig.settled()).id();
        try (Connection open = rig.connect()) {
            open.createStatement()
                    .execute("BEGIN; INSERT INTO t VALUES (2, 'sad', '{sad}'); INSERT INTO keyed VALUES ('sad')");
            rig.sql(
                    "ALTER TYPE mood RENAME VALUE 'sad' TO 'spare'",
                    "ALTER TYPE mood RENAME VALUE 'glad' TO 'sad'",
                    "ALTER TYPE mood RENAME VALUE 'spare' TO 'glad'");
            Eventually.until(
                    "capture has seen the swap",
                    () -> table(rig.published())
                            .columns()
                            .get(1)
                            .type()
                            .toString()
                            .contains("'glad','sad'"));
            open.createStatement().execute("COMMIT");
        }
        assertKept(id);
    }

    @Test
    void aRenamedLabelReachesAColumnThatIsAddedBesideIt() throws SQLException {
        rig.sql(
                "CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
        rig.start();
        int id = table(rig.settled()).id();
        try (Connection open = rig.connect()) {
            open.createStatement().execute("BEGIN; ALTER TABLE t ADD m mood DEFAULT 'sad'; INSERT INTO t VALUES (2)");
            rig.sql("ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'");
            open.createStatement().execute("COMMIT");
            assertKept(id);

            rig.sql("ALTER TABLE t DROP m");
            open.createStatement().execute("BEGIN; ALTER TYPE mood RENAME VALUE 'glad' TO 'merry'");
            rig.sql("ALTER TABLE t ADD n mood; INSERT INTO t VALUES (3, 'glad')");
            open.createStatement().execute("COMMIT");
            assertKept(id);
        }
    }

    @Test
    void aStaleLargeValueIsNeverTakenForOneThatAnUpdateLeftOut() {
        rig.sql("""
                CREATE TABLE t (id int PRIMARY KEY, n int, big text);
                INSERT INTO t SELECT 1, 0, string_agg(md5(g::text), '') FROM generate_series(1, 500) g""");
        rig.start();
        rig.sql("ALTER TABLE t ALTER big TYPE text USING upper(big); UPDATE t SET n = 1");
        rig.assertMirrored();
    }

    @Test
    void whileAnAttachedPartitionIsCopiedOnlyReadsThatCouldTouchItFail() throws SQLException {
        rig.sql("""
                CREATE TABLE t (id int PRIMARY KEY, v text) PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF t DEFAULT;
                CREATE TABLE old PARTITION OF t FOR VALUES FROM (0) TO (5); INSERT INTO t VALUES (1), (9), (20)""");
        rig.start();
        int id = table(rig.settled()).id();
        rig.stopCaptureButKeepItsDisk();
        rig.sql(
                "CREATE TABLE fresh (LIKE t); INSERT INTO fresh VALUES (10), (19); ALTER TABLE t ATTACH PARTITION fresh FOR VALUES FROM (10) TO (20)",
                "DROP TABLE old");
        try (Connection writer = rig.connect()) {
            writer.createStatement().execute("BEGIN; INSERT INTO t VALUES (11)");
            rig.sql("INSERT INTO t VALUES (21), (12)");
            rig.startCapture();
            Filter above = Filter.above(1, new Value.OfLong(20), true);
            Eventually.until("the other partitions are followed", () -> scan(rig.published(), List.of(1), above) == 2);
            Snapshot mirror = rig.published();
            assertThat(scan(mirror, List.of(2), Filter.or(Filter.below(1, new Value.OfLong(10), false), above)))
                    .isEqualTo(3);
            for (Filter touching : List.of(
                    Filter.TRUE,
                    Filter.equal(1, new Value.OfLong(19)),
                    Filter.below(1, new Value.OfLong(10), true),
                    Filter.or(above, new Filter.IsNull(2)))) {
                assertThatThrownBy(() -> scan(mirror, List.of(), touching))
                        .hasMessageContaining("a partition of table");
            }
            writer.createStatement().execute("COMMIT");
        }
        assertKept(id);
    }

    @Test
    void seededAttachesBesideWritesAndACrashMatchTheSource() throws IOException {
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE TABLE p PARTITION OF t FOR VALUES FROM (MINVALUE) TO (0)");
        rig.set("source.copy_rate", "6000");
        rig.start();
        int id = table(rig.settled()).id();
        var random = new Random(version);
        for (int part = 0; part < 3; part++) {
            rig.sql("""
                    CREATE TABLE p%d AS SELECT g AS id, 0 AS n FROM generate_series(%d, %d - 1, 2) g; ALTER TABLE p%1$d ALTER id SET NOT NULL;
                    ALTER TABLE t ATTACH PARTITION p%1$d FOR VALUES FROM (%2$d) TO (%3$d)""".formatted(part, part * 8000, part * 8000 + 8000));
            for (int step = 0; step < 120; step++) {
                int key = random.nextInt(-1000, part * 8000 + 8000);
                rig.sql(
                        switch (random.nextInt(4)) {
                            case 0 -> "DELETE FROM t WHERE id = " + key;
                            case 1 -> "INSERT INTO t VALUES (%d, 1) ON CONFLICT DO NOTHING".formatted(key);
                            case 2 ->
                                "UPDATE t SET id = %d WHERE id = %d AND NOT EXISTS (SELECT FROM t WHERE id = %1$d)"
                                        .formatted(key / 2, key);
                            default -> "UPDATE t SET n = n + 1 WHERE id BETWEEN %d AND %1$d + 9".formatted(key);
                        },
                        "SELECT pg_sleep(0.003)");
            }
            if (part == 1) {
                rig.stopCapture();
                rig.startCapture();
            }
        }
        assertKept(id);
    }

    private void assertKept(int id) {
        Snapshot mirror = rig.assertMirrored();
        assertThat(table(mirror).id()).isEqualTo(id);
        FeedReplay.assertLeadsToTable(mirror, table(mirror));
    }

    private static long scan(Snapshot mirror, List<Integer> columns, Filter filter) {
        var request = ScanRequest.of(table(mirror).id(), columns, filter);
        var cursor = mirror.scan(List.of(request), Cancellation.NONE)
                .getFirst()
                .open()
                .cursor();
        long rows = 0;
        for (var batch = cursor.next(); batch != null; batch = cursor.next()) {
            rows += batch.size();
        }
        return rows;
    }

    private static TableSchema table(Snapshot mirror) {
        return MirrorRig.table(mirror, "t");
    }
}
