package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.Readiness;
import io.tidewater.postgres.slot.SlotState;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.access.Grants;
import io.tidewater.table.schema.SourceView;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

@Slow
class MaterializedViewTest extends OnEachVersion {
    private static final String SCHEMA = """
            CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a'), (2, 'b');
            CREATE MATERIALIZED VIEW m AS TABLE t; CREATE UNIQUE INDEX ON m (id)""";
    private static final String CHANGE = "UPDATE t SET v = v || 'x'";
    private static final String REFRESH = "REFRESH MATERIALIZED VIEW m";
    private static final String CONCURRENTLY = "REFRESH MATERIALIZED VIEW CONCURRENTLY m";

    @Test
    void everyRefreshClosesTheViewAtItsCommitAndHasItCopied() {
        Roles.install(rig, false);
        Roles.as(rig, "owner", SCHEMA);
        rig.startCapture();
        Eventually.until("the first copy is done", () -> rig.report().serving());
        rig.assertMirrored();
        for (String refresh : List.of(
                REFRESH,
                CONCURRENTLY,
                "BEGIN ISOLATION LEVEL REPEATABLE READ; %s; COMMIT".formatted(CONCURRENTLY),
                "DO $$ BEGIN %s; EXCEPTION WHEN division_by_zero THEN END $$".formatted(CONCURRENTLY),
                "GRANT SELECT ON m TO stranger; %s; %s; %1$s".formatted(CONCURRENTLY, CHANGE),
                rig.asUnannounced(REFRESH),
                rig.asUnannounced(CONCURRENTLY))) {
            rig.sql(CHANGE, refresh + "; " + CHANGE);
            assertNoOldRowsAt(rig.endOfLog());
        }
        rig.assertDigestsMatch();
    }

    @Test
    void aRefreshIsFollowedThoughCaptureIsDownOrRestartsDuringItsCopy() throws IOException {
        rig.sql(SCHEMA);
        rig.start();
        for (String refresh : List.of(REFRESH, rig.asUnannounced(CONCURRENTLY))) {
            rig.stopCapture();
            rig.sql(CHANGE, refresh, CHANGE);
            long place = rig.endOfLog();
            rig.startCapture();
            assertNoOldRowsAt(place);
        }
        rig.sql("INSERT INTO t SELECT g, repeat('x', 1900) FROM generate_series(3, 10000) g");
        CopyGate gate = rig.holdCopy("m", 1000);
        rig.sql(REFRESH);
        rig.awaitCopiedRows(1);
        rig.stopCapture();
        rig.sql("UPDATE t SET v = 'new' WHERE id % 1000 = 5; DELETE FROM t WHERE id = 6", CONCURRENTLY);
        gate.open();
        long place = rig.endOfLog();
        rig.startCapture();
        assertNoOldRowsAt(place);
    }

    @Test
    void aViewWithNoDataCannotBeReadAndPassesVerify() {
        rig.sql("CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE former ()");
        rig.sql("CREATE MATERIALIZED VIEW m AS SELECT 'sad'::mood WITH NO DATA");
        rig.start();
        assertUnpopulated("m");
        rig.sql(REFRESH);
        rig.assertMirrored();
        rig.sql(REFRESH + " WITH NO DATA");
        assertUnpopulated("m");
        rig.sql("ALTER TYPE mood RENAME VALUE 'sad' TO 'glum'", "DROP TABLE former; ALTER TABLE m RENAME TO former");
        assertUnpopulated("former");
    }

    @Test
    void grantsRenamesAndRefreshesThatDoNotCommitCostNoCopy() throws SQLException {
        rig.sql(SCHEMA);
        rig.start();
        int id = MirrorRig.table(rig.settled(), "m").id();
        try (Connection other = rig.connect();
                var statement = other.createStatement()) {
            statement.execute("BEGIN; " + REFRESH);
            rig.sql(CHANGE);
            assertThat(rig.contents()).containsEntry("m", List.of("1|a", "2|b"));
        }
        rig.sql(
                "ANALYZE m",
                "GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC",
                "REVOKE ALL ON m FROM PUBLIC",
                "GRANT SELECT ON m TO PUBLIC; REVOKE ALL ON m FROM PUBLIC",
                "ALTER TABLE m RENAME id TO key; GRANT SELECT ON m TO PUBLIC",
                "CREATE INDEX ON m (v)",
                "ALTER MATERIALIZED VIEW m RENAME v TO w",
                "CREATE SCHEMA s; ALTER MATERIALIZED VIEW m SET SCHEMA s",
                "ALTER SCHEMA s RENAME TO reports");
        assertThat(MirrorRig.table(rig.assertMirrored(), "m").id()).isEqualTo(id);
        rig.sql("VACUUM FULL reports.m");
        assertThat(Grants.firstId(MirrorRig.table(rig.assertMirrored(), "m"))).isEqualTo(id);
        rig.sql("DROP TABLE t CASCADE");
        assertThat(rig.contents()).isEmpty();
    }

    @Test
    void aGrantDoesNotHideAnUnseenRefreshForGood() throws IOException {
        rig.sql(SCHEMA);
        rig.set("source.audit_interval", "1h");
        rig.expectRepairs();
        rig.start();
        rig.stopCapture();
        rig.sql(CHANGE, "GRANT SELECT ON m TO PUBLIC; " + rig.asUnannounced(CONCURRENTLY));
        rig.startCapture();
        Eventually.until(
                "it is copied", () -> rig.query("TABLE m").equals(rig.contents().get("m")));
    }

    @Test
    void laterDdlDoesNotHideAnUnseenRefreshAtAnyPosition() throws IOException {
        rig.sql(SCHEMA);
        rig.set("source.audit_interval", "1h");
        rig.start();
        for (String ddl : List.of(
                "GRANT SELECT ON m TO PUBLIC",
                "ALTER MATERIALIZED VIEW m RENAME TO n; ALTER TABLE n RENAME TO m",
                CONCURRENTLY)) {
            rig.stopCapture();
            rig.sql(CHANGE, rig.asUnannounced(CONCURRENTLY), CHANGE);
            long between = rig.endOfLog();
            rig.sql(ddl, CHANGE);
            long after = rig.endOfLog();
            rig.startCapture();
            assertNoOldRowsAt(after);
            assertNoOldRowsAt(between);

            rig.sql(rig.asUnannounced(CONCURRENTLY) + "; " + ddl + "; " + CHANGE);
            assertNoOldRowsAt(rig.endOfLog());
        }
    }

    @Test
    void anyExclusionWithholdsAViewUntilItsNameIsSpelledOut() throws IOException {
        rig.sql(SCHEMA, "CREATE VIEW above AS SELECT id FROM m WHERE id <> 4711");
        rig.start();
        assertThat(Grants.restriction(MirrorRig.table(rig.settled(), "m"))).isPresent();
        rig.allowEverythingNew();
        restartWith("source.exclude_columns", "t.v", Set.of("t"));
        rig.sql("CREATE MATERIALIZED VIEW later AS SELECT v AS copy FROM t", REFRESH);
        assertThat(rig.contents()).containsOnlyKeys("t");
        Eventually.until("the view above it has no text", () -> !viewsQuote("4711"));

        restartWith("source.allow_tables", "*, public.m", Set.of("t", "m"));
        rig.sql("ALTER MATERIALIZED VIEW m RENAME v TO harmless", CONCURRENTLY);
        assertThat(rig.contents()).isEqualTo(Map.of("t", List.of("1", "2"), "m", List.of("1", "2")));
        Eventually.until("the view above it has its text", () -> viewsQuote("4711"));
        rig.assertDigestsMatch();
    }

    @Test
    void aChoiceOfTablesWithholdsTheViewsThatItDoesNotSpellOut() {
        rig.sql(SCHEMA, "CREATE MATERIALIZED VIEW more AS TABLE t");
        rig.set("source.tables", "m*,m");
        rig.start();
        assertThat(rig.contents()).containsOnlyKeys("m");
    }

    @Test
    void aViewThatIsRefreshedDuringItsCopyHoldsUpNeitherTheStartNorANewCopyOfEverything() throws IOException {
        rig.sql(SCHEMA);
        CopyGate gate = rig.holdCopy("m", 0);
        rig.install();
        rig.startCapture();
        refreshUntil("the mirror serves", () -> rig.report().serving());

        long history = rig.history();
        rig.stopCapture();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            SlotState.drop(link);
        }
        rig.startCapture();
        refreshUntil("the new copy is published", () -> rig.history() != history);

        gate.open();
        rig.assertMirrored();
    }

    @Test
    void slowPiecesOfCopiesThatWereGivenUpKeepNoOtherTableWaiting() {
        rig.sql(SCHEMA, "CREATE TABLE u AS SELECT 1 AS n");
        rig.start();
        rig.settled();
        CopyGate gate = rig.holdCopy("m", 0);
        Set<String> pieces = new HashSet<>();
        for (int reader = 0; reader < 2; reader++) {
            rig.sql(CHANGE, CONCURRENTLY);
            Eventually.until(
                    "another piece is held",
                    () -> pieces.addAll(
                            rig.query(
                                    "SELECT pid || ' ' || xact_start FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep' AND query ~ 'ctid >='")));
        }

        rig.sql("ALTER TABLE u ALTER n TYPE text");
        rig.caughtUp();

        Eventually.until("the other table is copied", () -> {
            Snapshot now = rig.published();
            return MirrorRig.isReadable(now, MirrorRig.table(now, "u"));
        });
        gate.open();
        rig.assertMirrored();
    }

    @Test
    void aViewOutOfReachIsLeftOutWithoutComplaintUntilItIsGranted() {
        Roles.install(rig, false);
        Roles.as(rig, "owner", SCHEMA);
        rig.sql("CREATE SCHEMA closed; ALTER MATERIALIZED VIEW m SET SCHEMA closed");
        assertThat(String.join(" ", Readiness.checkAgain(rig.config()))).contains("closed.m (out of reach");
        rig.startCapture();
        Eventually.until(
                "all is well", () -> rig.report().serving() && rig.problems().isEmpty());
        assertThat(rig.contents()).containsOnlyKeys("t");

        rig.sql("GRANT USAGE ON SCHEMA closed TO mirror");
        Eventually.until("it is mirrored", () -> rig.contents().containsKey("m"));
        assertThat(Readiness.checkAgain(rig.config()))
                .noneMatch(line -> line.contains("REPLICA IDENTITY") && line.contains("closed.m"));
    }

    @Test
    void aViewThatIsLockedWhenCaptureStartsIsMirroredOnceItIsFree() throws IOException, SQLException {
        rig.sql(SCHEMA);
        rig.start();
        rig.stopCapture();
        try (Connection other = rig.connect();
                var statement = other.createStatement()) {
            statement.execute("BEGIN; " + REFRESH);
            rig.startCapture();
            rig.awaitProblem("Waiting for a lock on public.m");
        }
        Eventually.until("it is described", () -> rig.problems().stream().noneMatch(it -> it.contains("a lock")));
        rig.assertMirrored();
    }

    private void refreshUntil(String goal, BooleanSupplier reached) {
        Eventually.until(goal, () -> {
            rig.sql(CHANGE.replace("v || 'x'", "random()"), CONCURRENTLY);
            return reached.getAsBoolean();
        });
    }

    private boolean viewsQuote(String literal) {
        return SourceView.all(rig.settled().database()).stream()
                .flatMap(view -> view.definition().flatMap(SourceView.Definition::query).stream())
                .anyMatch(query -> query.contains(literal));
    }

    private void restartWith(String setting, String value, Set<String> tables) throws IOException {
        rig.stopCapture();
        rig.set(setting, value);
        rig.startCapture();
        Eventually.until(
                "the mirror has " + tables, () -> rig.contents().keySet().equals(tables));
    }

    private void assertNoOldRowsAt(long placeInLog) {
        rig.assertMirrored();
        Snapshot then = rig.at(placeInLog);
        if (MirrorRig.isReadable(then, MirrorRig.table(then, "m"))) {
            assertThat(MirrorRig.rows(then, MirrorRig.table(then, "m"))).isEqualTo(rig.query("TABLE m"));
        }
    }

    private void assertUnpopulated(String name) {
        Snapshot mirror = rig.settled();
        assertThatThrownBy(() -> MirrorRig.rows(mirror, MirrorRig.table(mirror, name)))
                .hasMessageContaining("has not been populated");
        rig.assertDigestsMatch();
    }
}
