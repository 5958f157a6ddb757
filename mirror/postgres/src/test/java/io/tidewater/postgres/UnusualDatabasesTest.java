package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Position;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.scan.snapshot.ExactReader;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.SourceNames;
import io.tidewater.table.schema.SourceView;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Settings, encodings and kinds of DDL that few databases have. */
@Slow
class UnusualDatabasesTest extends OnEachVersion {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE t ADD a int DEFAULT 1                     | ALTER TABLE t ADD b int DEFAULT 2
            ALTER TABLE t RENAME v TO w                           | ALTER TABLE t ADD b int DEFAULT 2
            ALTER TABLE t RENAME TO u                             | ALTER TABLE u RENAME v TO w
            ALTER TABLE p RENAME v TO w                           | CREATE TABLE p2 PARTITION OF p DEFAULT; INSERT INTO p VALUES (2, 2)
            CREATE TABLE p2 PARTITION OF p DEFAULT                | ALTER TABLE p ADD b int DEFAULT 2; INSERT INTO p VALUES (2, 2)
            CREATE TABLE n (v int); INSERT INTO n VALUES (1)      | ALTER TABLE n RENAME v TO w
            """)
    void ddlUnderAnOldSnapshotKeepsWhatOthersDidSince(String others, String own) throws SQLException {
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)",
                "CREATE TABLE p (id int PRIMARY KEY, v int) PARTITION BY LIST (id); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1)");
        rig.start();
        try (Connection old = rig.connect()) {
            old.createStatement().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            rig.sql(others);
            old.createStatement().execute(own + "; COMMIT");
        }
        rig.assertMirrored();
    }

    @Test
    void serializableDdlThatMeetsNoOtherNeedsNoCopy() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
        rig.start();
        int id = rig.settled().tables().getFirst().id();
        rig.sql(
                "BEGIN; ALTER TABLE t RENAME id TO undone; ROLLBACK",
                "BEGIN ISOLATION LEVEL SERIALIZABLE; ALTER TABLE t ADD a int DEFAULT 1; ALTER TABLE t RENAME a TO b; COMMIT");
        assertThat(rig.assertMirrored().tables().getFirst().id()).isEqualTo(id);
    }

    @Test
    void aViewHidesItsNamesakeFromTheCommitThatCreatesIt() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE SCHEMA front");
        rig.start();
        rig.settled();
        ExactReader reader = rig.reader();
        rig.sql("CREATE VIEW front.t AS SELECT 1; CREATE SCHEMA side; CREATE UNLOGGED TABLE side.t AS SELECT 1");
        var created = new Position(Long.parseLong(
                rig.query("SELECT pg_current_wal_insert_lsn() - '0/0'").getFirst()));
        rig.settled();
        Snapshot then = reader.at(created, Duration.ofMinutes(1)).orElseThrow();
        assertThat(SourceView.all(then.database()))
                .extracting(view ->
                        view.heading().namespace() + "." + view.heading().name())
                .containsExactly("front.t");
        assertThat(SourceNames.of(then.database()).hasRelation("side", "t")).isTrue();
    }

    @Test
    void anOlderLookAtTheNamesDoesNotUndoThat() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE SCHEMA side");
        rig.start();
        rig.settled();
        // Each look at the names now waits for a lock, after it has taken its snapshot.
        rig.sql("SELECT pg_advisory_lock(1)", """
                CREATE OR REPLACE FUNCTION %s.is_convertible(value text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN
                  IF current_query() ~ 'holds_rows' THEN PERFORM pg_advisory_xact_lock_shared(1); END IF;
                  RETURN true;
                END $$""".formatted(
                        SourceDatabase.of(rig.config()).name()));
        awaitHeldLook();
        // A new namesake spares the next look its rest.
        rig.sql("CREATE SCHEMA news CREATE SEQUENCE t", "SELECT pg_advisory_unlock(1), pg_advisory_lock(1)");
        awaitHeldLook();

        rig.sql("CREATE UNLOGGED TABLE side.t AS SELECT 1");
        rig.caughtUp();
        rig.sql("SELECT pg_advisory_unlock(1), pg_advisory_lock(1)");
        Eventually.until(
                "that look is published",
                () -> SourceNames.of(rig.settled().database()).hasSchema("news"));

        assertThat(SourceNames.of(rig.settled().database()).hasRelation("side", "t"))
                .isTrue();
        rig.sql("DROP TABLE side.t; CREATE SCHEMA last CREATE SEQUENCE t", "SELECT pg_advisory_unlock(1)");
        Eventually.until(
                "the name is free again",
                () -> !SourceNames.of(rig.settled().database()).hasRelation("side", "t"));
    }

    private void awaitHeldLook() {
        Eventually.until("a look waits", () -> !rig.query("""
                SELECT pid FROM pg_locks JOIN pg_database d ON d.oid = database
                WHERE locktype = 'advisory' AND objid = 1 AND NOT granted AND datname = current_database()""").isEmpty());
    }

    @Test
    void aTypedTableFollowsItsType() {
        rig.sql("CREATE TYPE pair AS (a int, b int); CREATE TABLE t OF pair; INSERT INTO t VALUES (1, 2)");
        rig.start();
        rig.sql("ALTER TYPE pair RENAME ATTRIBUTE a TO z CASCADE", "ALTER TYPE pair ADD ATTRIBUTE c int CASCADE");
        rig.assertMirrored();
    }

    @Test
    void aPrimaryKeyCountsOnlyOnceEveryPartitionHasIt() {
        rig.sql(
                "CREATE TABLE t (id int NOT NULL, v int) PARTITION BY LIST (id); CREATE TABLE t1 PARTITION OF t DEFAULT");
        rig.start();
        rig.sql("ALTER TABLE ONLY t ADD PRIMARY KEY (id)", "INSERT INTO t VALUES (1, 1), (1, 2)");
        rig.assertMirrored();
        rig.sql(
                "UPDATE t SET id = v",
                "ALTER TABLE t1 ADD PRIMARY KEY (id)",
                "ALTER INDEX t_pkey ATTACH PARTITION t1_pkey");
        assertThat(rig.assertMirrored().tables().getFirst().hasRowId()).isFalse();
    }

    @Test
    void aTableWhoseCreationFiredNoEventTriggerIsFound() {
        rig.start();
        rig.sql("EXPLAIN ANALYZE CREATE TABLE t AS SELECT 1 AS id");
        Eventually.until("the table is there", () -> !rig.published().tables().isEmpty());
        rig.assertMirrored();
    }

    @Test
    void aTypeThatPostgresCannotSendInBinaryDoesNotStopTheStream() {
        rig.start();
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, a gtsvector[]); INSERT INTO t VALUES (1, '{}')");
        rig.assertMirrored();
    }

    @Test
    void settingsThatChangeHowValuesPrintDoNotReachTheMirror() {
        String database = rig.query("SELECT current_database()").getFirst();
        for (String setting : new String[] {
            "quote_all_identifiers = on", "IntervalStyle = sql_standard", "extra_float_digits = -5", "array_nulls = off"
        }) {
            rig.sql("ALTER DATABASE %s SET %s".formatted(database, setting));
        }
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY, j jsonb, i interval, f float8[])",
                "INSERT INTO t VALUES (1, '1', '1 year', ARRAY[0.1::float8 + 0.2])");
        rig.start();
        rig.sql(
                "INSERT INTO t SELECT 2, j, i, f FROM t",
                "BEGIN; SET LOCAL quote_all_identifiers = on; ALTER TABLE t ADD d interval DEFAULT '1 day'; COMMIT");
        assertThat(rig.assertMirrored().tables().getFirst().columns().get(1).type())
                .isEqualTo(ColumnType.other("jsonb"));
    }

    @Test
    void aCommentOrViewWithoutAFormInUtf8IsLeftOut(@TempDir Path folder) throws Exception {
        try (var legacy = new MirrorRig(postgres, folder, "ENCODING SQL_ASCII TEMPLATE template0")) {
            String ddl = "DO $$ BEGIN EXECUTE format('%s', E'\\xe9'); END $$";
            legacy.sql("CREATE TABLE t AS SELECT 1 AS id", ddl.formatted("COMMENT ON TABLE t IS %L"));
            legacy.start();
            legacy.sql(
                    ddl.formatted("CREATE VIEW literal AS SELECT %L"),
                    ddl.formatted("CREATE VIEW named AS SELECT 1 AS %I"));
            legacy.assertMirrored();
        }
    }

    @ParameterizedTest
    @CsvSource({"SQL_ASCII, e9", "WIN1252, 81"})
    void textWithoutAFormInUtf8ClosesOnlyItsTableUntilItIsCorrected(String encoding, String hex, @TempDir Path folder)
            throws Exception {
        try (var legacy = new MirrorRig(postgres, folder, "ENCODING " + encoding + " TEMPLATE template0")) {
            legacy.sql("CREATE TABLE t (id int PRIMARY KEY, s text); INSERT INTO t VALUES (1, 'é')");
            legacy.sql("CREATE TABLE other (id int PRIMARY KEY)");
            legacy.start();
            legacy.sql("INSERT INTO t VALUES (2, E'\\x" + hex + "')");
            legacy.awaitProblem("public.t holds text that cannot be converted to UTF-8");
            legacy.sql("INSERT INTO other VALUES (1)");
            legacy.caughtUp();
            Snapshot mirror = legacy.published();
            assertThat(MirrorRig.rows(mirror, MirrorRig.table(mirror, "other"))).containsExactly("1");
            assertThat(MirrorRig.isReadable(mirror, MirrorRig.table(mirror, "t")))
                    .isFalse();
            legacy.sql("UPDATE t SET s = 'corrected' WHERE id = 2");
            legacy.assertMirrored();
        }
    }
}
