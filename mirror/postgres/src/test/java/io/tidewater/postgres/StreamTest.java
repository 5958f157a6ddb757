package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Position;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.Readiness;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The kinds of change that other mirrors have got wrong. Unless a test says otherwise, none may need a new copy. */
@Slow
class StreamTest extends OnEachVersion {
    private static final String LARGE = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 1000) i)";

    /** Beside many tables a look at the catalog outlasts the pause between two commits. All of them are under 2 MB. */
    @Test
    void steadySmallCommitsArePublishedWhileTheyGoOn() throws InterruptedException {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)", """
                DO $$ BEGIN FOR i IN 1..300 LOOP EXECUTE format('CREATE TABLE idle_%s (id serial PRIMARY KEY, v text)', i); END LOOP; END $$""");
        rig.start();
        rig.settled();
        int next = 0;
        while (next < 300) {
            insertAndPause(next++);
        }
        long mark = PostgresCaptureNode.positionOf(rig.endOfLog(), rig.config(), rig.store);
        while (next % 100 != 0 || rig.published().position().value() < mark) {
            assertThat(next).as("commits with none published").isLessThan(10_000);
            insertAndPause(next++);
        }
    }

    private void insertAndPause(int id) throws InterruptedException {
        rig.sql("INSERT INTO t VALUES (%d)".formatted(id));
        Thread.sleep(1);
    }

    @Test
    void keysChangeChainAndSwap() {
        rig.sql(
                "CREATE TABLE t (a int, b text, v int, PRIMARY KEY (b, a))",
                "INSERT INTO t SELECT i, 'k' || i % 2, i FROM generate_series(1, 8) i");
        rig.start();
        assertStreamed(
                "UPDATE t SET a = 100 WHERE a = 1; UPDATE t SET a = 101 WHERE a = 100; UPDATE t SET b = 'z' WHERE a = 101",
                "UPDATE t SET a = 0 WHERE a = 2; UPDATE t SET a = 2 WHERE a = 4; UPDATE t SET a = 4 WHERE a = 0",
                "DELETE FROM t WHERE a = 3; INSERT INTO t VALUES (3, 'k1', -3), (3, 'k0', NULL)",
                "INSERT INTO t VALUES (5, 'k1', 0) ON CONFLICT (b, a) DO UPDATE SET v = t.v + 50");
    }

    @Test
    void tablesWithoutAUsableKeyKeepEveryDuplicate() throws IOException {
        rig.sql(
                "CREATE TABLE bag (v int, note text); INSERT INTO bag VALUES (1, 'a'), (1, 'a'), (1, 'a'), (NULL, NULL), (2, "
                        + LARGE + ")",
                "CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE, v text); INSERT INTO deferred VALUES (1, 'one'), (2, 'two')");
        rig.start();
        assertStreamed(
                "INSERT INTO bag VALUES (1, 'a'); DELETE FROM bag WHERE ctid = '(0,1)'",
                "UPDATE bag SET v = 3 WHERE v = 2 OR v IS NULL",
                "UPDATE deferred SET id = 3 - id");
        rig.stopCapture();
        rig.startCapture();
        assertStreamed(
                "DELETE FROM bag WHERE ctid = '(0,2)'",
                "TRUNCATE deferred; INSERT INTO deferred VALUES (1, 'two'); DELETE FROM deferred");
        rig.sql("ALTER TABLE bag ADD extra int DEFAULT 7; DELETE FROM bag WHERE v = 3");
        rig.assertMirrored();
        rig.assertDigestsMatch();
    }

    @Test
    void largeValuesSurviveUpdatesThatOmitThem() {
        rig.sql("CREATE TABLE docs (id int PRIMARY KEY, n int, body text); INSERT INTO docs SELECT i, 0, i || " + LARGE
                + " FROM generate_series(1, 4) i");
        rig.start();
        assertStreamed(
                "UPDATE docs SET n = 1; UPDATE docs SET body = reverse(body) WHERE id = 2; UPDATE docs SET id = 9 WHERE id = 3",
                "ALTER TABLE docs REPLICA IDENTITY DEFAULT; UPDATE docs SET n = 2",
                "CREATE TABLE later (id int PRIMARY KEY, n int); ALTER TABLE later ADD body text; INSERT INTO later SELECT * FROM docs; UPDATE later SET n = 3");
    }

    @Test
    void aSavepointInALargeTransactionUndoesOnlyItsOwnWork() throws SQLException {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, v text)");
        rig.start();
        try (Connection early = rig.connect()) {
            early.createStatement().execute("BEGIN; INSERT INTO t VALUES (-1, 'written first, committed last')");
            assertStreamed("""
                    BEGIN; INSERT INTO t SELECT i, 'kept' FROM generate_series(1, 5000) i;
                    SAVEPOINT s; CREATE TABLE undone (id int); INSERT INTO t SELECT i, 'undone' FROM generate_series(5001, 9000) i;
                    DELETE FROM t WHERE id < 100; ROLLBACK TO s; INSERT INTO t VALUES (5001, 'after'); COMMIT""");
            early.createStatement().execute("COMMIT");
        }
        assertStreamed();
    }

    @Test
    void truncateTakesItsPlaceAmongRows() {
        rig.sql(
                "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int REFERENCES a); INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)");
        rig.start();
        assertStreamed(
                "INSERT INTO a VALUES (2); TRUNCATE a CASCADE; INSERT INTO a VALUES (1), (3); INSERT INTO b VALUES (3)");
    }

    @Test
    void ddlAppearsTogetherWithTheRowsOfItsTransaction() {
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY, a varchar(5), b numeric(9,2), gone int); INSERT INTO t VALUES (1, 'x', 1.5, 0)");
        rig.start();
        assertStreamed(
                """
                INSERT INTO t VALUES (2, 'y', 2, 0); SET LOCAL TimeZone = 'Asia/Tokyo';
                ALTER TABLE t ADD c text DEFAULT 'a "b"', ADD d timestamptz DEFAULT '2024-03-09 10:00', ADD e int[] DEFAULT '{1,2}', DROP gone;
                ALTER TABLE t RENAME a TO renamed; ALTER TABLE t ALTER renamed TYPE text, ALTER b TYPE numeric(30,2), ALTER c SET DEFAULT 'new';
                INSERT INTO t (id, renamed, b) VALUES (3, 'longer than five', 1e25); ALTER TABLE t ADD gone int""",
                "CREATE SCHEMA \"Odd 'schema'?\"; ALTER TABLE t SET SCHEMA \"Odd 'schema'?\"; CREATE TABLE t (\"a\"\"?\" int); INSERT INTO t VALUES (1)",
                "ALTER SCHEMA \"Odd 'schema'?\" RENAME TO other; ALTER TABLE other.t RENAME TO u; UPDATE other.u SET c = NULL WHERE id = 1",
                "VACUUM FULL other.u",
                "CREATE TABLE brief (id int); INSERT INTO brief VALUES (1); DROP TABLE brief; CREATE TEMP TABLE scratch AS SELECT 1");
        rig.sql("DROP SCHEMA other CASCADE");
        rig.assertMirrored();
    }

    @Test
    void tablesAreCopiedAgainWhenRowsChangeWithoutEvents() {
        rig.sql(
                "CREATE TYPE mood AS ENUM ('sad', 'fine'); CREATE DOMAIN moods AS mood[]",
                "CREATE TABLE t (id int PRIMARY KEY, v int, m moods); INSERT INTO t VALUES (1, 1, '{sad}'), (2, 2, '{fine}')");
        rig.start();
        assertStreamed("ALTER TYPE mood ADD VALUE 'glad'", "UPDATE t SET m = '{glad}' WHERE id = 2");
        for (String change : List.of(
                "ALTER TABLE t ALTER v TYPE int USING v * 10",
                "ALTER TABLE t ADD r float8 DEFAULT random(); UPDATE t SET v = v + 1",
                "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'",
                "CREATE TABLE \"Copy?\" AS SELECT id, v AS \"v?\" FROM t",
                "ALTER PUBLICATION %s DROP TABLE t; UPDATE t SET v = 0"
                        .formatted(SourceDatabase.of(rig.config()).name()),
                "CREATE TABLE part (a int); CREATE TABLE whole (p part[]); INSERT INTO whole VALUES ('{(1)}'); ALTER TABLE part ADD b int",
                "ALTER TABLE t DROP CONSTRAINT t_pkey; UPDATE t SET id = 1",
                "DROP TYPE mood CASCADE",
                "CREATE UNLOGGED TABLE late AS SELECT 1 AS id; ALTER TABLE late SET LOGGED")) {
            rig.sql(change);
            rig.assertMirrored();
        }
    }

    @Test
    void partitionsAreMirroredAsTheirParent() {
        rig.sql(
                "CREATE TABLE p (id int PRIMARY KEY, v text) PARTITION BY RANGE (id); CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (10)",
                "CREATE TABLE p2 (junk int, v text, id int NOT NULL); ALTER TABLE p2 DROP junk; INSERT INTO p2 VALUES ('attached', 11)",
                "INSERT INTO p VALUES (1, 'a'), (2, 'b')");
        rig.start();
        assertStreamed(
                "CREATE TABLE p3 PARTITION OF p FOR VALUES FROM (20) TO (30); UPDATE p SET id = 21 WHERE id = 1",
                "ALTER TABLE p ADD n int DEFAULT 5; ALTER TABLE p2 ADD n int",
                "TRUNCATE p; INSERT INTO p VALUES (3, 'c'), (23, 'd')");
        for (String change : List.of(
                "ALTER TABLE p ATTACH PARTITION p2 FOR VALUES FROM (10) TO (20)",
                "INSERT INTO p VALUES (12, 'in other column order', 1)",
                "TRUNCATE p1",
                "ALTER TABLE p DETACH PARTITION p2; UPDATE p2 SET n = 9",
                "DROP TABLE p3",
                "INSERT INTO p VALUES (4, 'e')",
                "ALTER TABLE p DETACH PARTITION p1 CONCURRENTLY")) {
            rig.sql(change);
            rig.assertMirrored();
        }
    }

    @Test
    void aConcurrentDetachThatNeverFinishesStillTakesItsRows() throws SQLException {
        rig.sql(
                "CREATE TABLE p (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); INSERT INTO p VALUES (1)");
        rig.start();
        try (Connection reader = rig.connect()) {
            reader.createStatement().execute("BEGIN; SELECT FROM p");
            assertThatThrownBy(
                            () -> rig.sql("SET lock_timeout = '1s'", "ALTER TABLE p DETACH PARTITION p1 CONCURRENTLY"))
                    .hasMessageContaining("lock timeout");
        }
        Eventually.until("the partition's rows are gone", () -> rig.contents().equals(Map.of("p", List.of())));
        rig.assertMirrored();
    }

    @Test
    void aConcurrentDetachTakesItsRowsInTheCommitThatHidesThem() throws SQLException, IOException {
        rig.sql(
                "CREATE TABLE p (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1)",
                "CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2); INSERT INTO p VALUES (1), (2)");
        rig.start();
        int before = MirrorRig.table(rig.settled(), "p").id();
        rig.stopCapture(); // So that only the command itself can tell the log.
        try (Connection reader = rig.connect()) {
            reader.createStatement().execute("BEGIN; SELECT FROM p");
            assertThatThrownBy(
                            () -> rig.sql("SET lock_timeout = '1s'", "ALTER TABLE p DETACH PARTITION p1 CONCURRENTLY"))
                    .hasMessageContaining("lock timeout");
        }
        rig.sql("RESET lock_timeout", "CREATE TABLE marker (id int)");
        long hidden = Long.parseLong(
                rig.query("SELECT pg_current_wal_insert_lsn() - '0/0'").getFirst());
        rig.startCapture();
        rig.assertMirrored();
        Snapshot then =
                rig.reader().at(new Position(hidden), Duration.ofMinutes(1)).orElseThrow();
        assertThat(then.tables()).extracting(TableSchema::name).containsExactlyInAnyOrder("p", "marker");
        assertThat(MirrorRig.table(then, "p").id()).isEqualTo(before);
        assertThat(MirrorRig.rows(then, MirrorRig.table(then, "p"))).containsExactly("2");
        rig.sql("ALTER TABLE p DETACH PARTITION p1 FINALIZE");
        rig.assertMirrored();
    }

    @Test
    void aTableIsLeftOutWhileOthersInheritFromIt() throws SQLException {
        rig.sql("CREATE TABLE parent (id int, v text); INSERT INTO parent VALUES (1, 'a')");
        rig.start();
        try (Connection connection = rig.connect();
                var statement = connection.createStatement()) {
            statement.execute("CREATE TABLE child () INHERITS (parent)");
            assertThat(statement.getWarnings().getMessage())
                    .contains("no longer mirrors public.parent: it is inherited from");
        }
        assertThat(String.join(" ", Readiness.check(rig.config()))).contains("public.parent (inherited from");
        rig.sql("INSERT INTO child VALUES (2, 'b'); UPDATE parent SET v = 'c'; ALTER TABLE parent ADD n int");
        Snapshot mirror = rig.settled();
        assertThat(mirror.tables()).extracting(TableSchema::name).containsExactly("child");
        assertThat(MirrorRig.rows(mirror, mirror.tables().getFirst())).containsExactly("2|c|null");

        rig.sql("ALTER TABLE child NO INHERIT parent");
        rig.assertMirrored();
        rig.sql("ALTER TABLE child INHERIT parent");
        assertThat(rig.settled().tables()).extracting(TableSchema::name).containsExactly("child");
        rig.sql("DROP TABLE child");
        Eventually.until("the parent is back", () -> rig.contents().containsKey("parent"));
        rig.assertMirrored();
    }

    @Test
    void edgeValuesAreTheSameInTheCopyAndInBothFormsOfTheStream() {
        String edges = """
                INSERT INTO native SELECT coalesce((SELECT max(id) FROM native), 0) + n, b::bool, f::float4, f::float8, x::numeric, w::numeric, w::numeric,
                  d::date, d::timestamp, d::timestamptz, j::json, j::jsonb, s, s, convert_to(s, 'UTF8'), gen_random_uuid(), 'fine', 7
                FROM (VALUES (1, 't', 'NaN', 'NaN', '-99999999.99', 'infinity', '{"b": 1,  "a": 1e2}', ''),
                  (2, 'f', '-inf', '-Infinity', '0', '-infinity', 'null', 'é\\'),
                  (3, NULL, '-0', '1e60', '0.005', '0044-03-15 01:02:03.000001 BC', NULL, NULL),
                  (4, 't', '1e-40', '0.00000000000000000000000000000000000000010', NULL, '1582-10-10 23:59:59.999999', '[]', 'ab')) e(n, b, f, x, w, d, j, s)""";
        rig.sql(
                "CREATE TYPE mood AS ENUM ('fine'); CREATE DOMAIN cents AS numeric(6,2); CREATE TYPE pair AS (a int, b text)",
                """
                CREATE TABLE native (id int PRIMARY KEY, b bool, r real, f float8, x numeric, narrow numeric(10,2), wide numeric(38,9),
                  d date, ts timestamp, tz timestamptz, j json, jb jsonb, s text, c char(3), y bytea, u uuid, m mood, price cents)""",
                edges);
        rig.start();
        assertStreamed(edges);
        assertStreamed("""
                CREATE TABLE other (id int PRIMARY KEY, a int[], i interval, t timetz, n inet, p pair, r tstzrange, bits varbit, g box, o oid);
                INSERT INTO other VALUES (1, '[0:1][-1:-1]={{1},{NULL}}', '-1 mon 2 days 00:00:00.000003', '01:02+03', '10.0.0.1', (NULL, NULL),
                  '[2024-01-01,infinity)', B'101', '(1,1),(0,0)', 4000000000)""", edges);
        rig.assertDigestsMatch();
        rig.sql(
                "ALTER TABLE other ALTER o TYPE bigint",
                "UPDATE native SET narrow = 'NaN', ts = '294276-12-31' WHERE id = 1");
        rig.assertMirrored();
        rig.assertDigestsMatch();
    }

    @Test
    void generatedColumnsNeverBreakTheUsersUpdates() {
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY, s text, n int GENERATED ALWAYS AS (id * 2) STORED); INSERT INTO t VALUES (1, 'a')");
        rig.start();
        rig.sql("UPDATE t SET s = 'b'");
        if (version >= 18) {
            rig.sql("ALTER TABLE t ADD computed int GENERATED ALWAYS AS (id * 3) VIRTUAL; UPDATE t SET id = 1");
        }
        Snapshot mirror = rig.settled();
        assertThat(MirrorRig.rows(mirror, MirrorRig.table(mirror, "t")))
                .containsExactly(version >= 18 ? "1|b|2" : "1|b");
    }

    @Test
    void aForgedNoticeIsIgnored() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
        rig.start();
        assertStreamed(
                "SELECT pg_logical_emit_message(true, '%s', json_build_object('kind', 'dropped', 'oid', 't'::regclass::bigint)::text)"
                        .formatted(SourceDatabase.of(rig.config()).name()));
    }

    private void assertStreamed(String... transactions) {
        List<Integer> before =
                rig.settled().tables().stream().map(TableSchema::id).toList();
        rig.sql(transactions);
        assertThat(rig.assertMirrored().tables().stream().map(TableSchema::id))
                .as("ids of the tables")
                .containsAll(before);
    }
}
