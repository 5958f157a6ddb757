package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.AwaitedNames;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** DDL that fires no event trigger, and whose trace in the catalog is faint or overwritten before capture looks. */
@Slow
class HiddenDdlTest extends OnEachVersion {
    private static final String TABLE =
            "CREATE TABLE # (id int PRIMARY KEY, b int NOT NULL, c int); INSERT INTO # VALUES (1, 2, 3)";
    private static final String PARTED = """
            CREATE TABLE # (id int PRIMARY KEY, c int) PARTITION BY LIST (id); CREATE TABLE #_1 PARTITION OF # DEFAULT;
            INSERT INTO # VALUES (1, 1)""";
    private static final String UPDATE_WHILE_UNLOGGED =
            "ALTER TABLE #_1 SET UNLOGGED; UPDATE # SET c = 2; ALTER TABLE #_1 SET LOGGED";
    private static final String SWAP =
            "ALTER TABLE # RENAME c TO x; ALTER TABLE # RENAME b TO c; ALTER TABLE # RENAME x TO b";
    private static final String REKEY = "ALTER TABLE # DROP CONSTRAINT #_pkey, ADD PRIMARY KEY (%s)";

    private record Pair(String first, String second) {}

    @BeforeEach
    void sampleNoRows() {
        rig.set("source.audit_interval", "1h");
        rig.sql("CREATE TABLE marks (id int)");
    }

    @Test
    void ddlThatWaitedForTheLockHidesNothing() throws Exception {
        Map<String, Pair> cases = Map.of(
                "rewritten", new Pair("ALTER TABLE # ALTER c TYPE int USING c * 100", "DROP TABLE #"),
                "grown", new Pair("ALTER TABLE # ADD d int", "DROP TABLE #"),
                "widened", new Pair("ALTER TABLE # ADD d int", "ALTER TABLE # DROP d"),
                "renamed", new Pair("ALTER TABLE # RENAME c TO x", "ALTER TABLE # RENAME x TO c"),
                "swapped", new Pair(SWAP, "ALTER TABLE # DROP b, DROP c"),
                "rekeyed", new Pair(REKEY.formatted("b"), REKEY.formatted("id")),
                "parted", new Pair("LOCK #; " + UPDATE_WHILE_UNLOGGED, "DROP TABLE #_1"),
                "shown", new Pair("CREATE OR REPLACE VIEW # AS SELECT 2 n", "CREATE OR REPLACE VIEW # AS SELECT 3 n"));
        Map<String, String> unusual = Map.of("parted", PARTED, "shown", "CREATE VIEW # AS SELECT 1 n");
        cases.keySet().forEach(name -> rig.sql(unusual.getOrDefault(name, TABLE).replace("#", name)));
        rig.expectRepairs();
        startAndFallBehind();
        Map<String, Long> between = new HashMap<>();
        for (var each : cases.entrySet()) {
            Pair pair = each.getValue();
            between.put(each.getKey(), queue(each.getKey(), rig.asUnannounced(pair.first()), pair.second()));
        }
        catchUp();

        assertThat(cases.keySet())
                .filteredOn(name -> servedAt(between.get(name)).contains(name))
                .isEmpty();
    }

    @Test
    void ordinaryStatementsInTheQueueOfALockCopyNothingAndCloseNothingAfterwards() throws Exception {
        Map<String, Pair> cases = Map.of(
                "reloaded", new Pair("TRUNCATE #", "ALTER TABLE # ADD d int"),
                "clustered", new Pair("CLUSTER # USING #_pkey", "ALTER TABLE # RENAME TO moved"),
                "widened", new Pair("ALTER TABLE # ADD d int", "ALTER TABLE # ADD e int"),
                "renamed", new Pair("ALTER TABLE # RENAME b TO x", "ALTER TABLE # RENAME c TO y"),
                "same", new Pair("ALTER TABLE # RENAME c TO x", "ALTER TABLE # RENAME x TO y"));
        cases.keySet().forEach(name -> rig.sql(TABLE.replace("c int", "c text").replace("#", name)));
        Snapshot before = startAndFallBehind();
        List<Long> outside = new ArrayList<>(List.of(mark()));
        Map<String, Long> between = new HashMap<>();
        for (var each : cases.entrySet()) {
            Pair pair = each.getValue();
            between.put(each.getKey(), queue(each.getKey(), pair.first(), pair.second()));
            outside.add(rig.endOfLog());
        }

        assertThat(ids(catchUp())).isEqualTo(ids(before));
        assertThat(outside).allSatisfy(place -> assertThat(servedAt(place)).hasSize(cases.size() + 1));
        between.remove("same");
        between.forEach((name, place) -> assertThat(servedAt(place)).contains(name));
    }

    @Test
    void ddlOnAMaterializedViewHidesNoRefreshLaterInItsTransaction() {
        String grant = "GRANT SELECT ON # TO PUBLIC";
        Map<String, Pair> cases = Map.of(
                "granted", new Pair(grant, ""),
                "immediate", new Pair("SET CONSTRAINTS ALL IMMEDIATE; " + grant, ""),
                "renamed", new Pair("ALTER TABLE # RENAME b TO x", ""),
                "between", new Pair(grant, "ALTER TABLE # RENAME TO aside; ALTER TABLE aside RENAME TO #"),
                "tuned", new Pair("ALTER TABLE # SET (fillfactor = 90)", grant));
        rig.sql(TABLE.replace("#", "t"));
        cases.keySet()
                .forEach(name -> rig.sql("CREATE MATERIALIZED VIEW # AS TABLE t; CREATE UNIQUE INDEX ON # (id)"
                        .replace("#", "m_" + name)));
        rig.expectRepairs();
        startAndFallBehind();
        rig.sql("UPDATE t SET c = 4");
        String refresh = rig.asUnannounced("REFRESH MATERIALIZED VIEW CONCURRENTLY #");
        Map<String, Long> after = new HashMap<>();
        cases.forEach((name, it) -> {
            rig.sql(String.join(";", "BEGIN", it.first(), refresh, it.second(), "COMMIT")
                    .replace("#", "m_" + name));
            after.put("m_" + name, rig.endOfLog());
        });
        rig.startCapture();
        rig.settled();

        assertThat(after.keySet())
                .filteredOn(name -> servedAt(after.get(name)).contains(name))
                .isEmpty();
        rig.assertMirrored();
    }

    @Test
    void aTableIsNotServedUnderNamesThatItHasGivenUpAndIsNotCopiedForThat() {
        String tune = "ALTER TABLE # SET (fillfactor = 90)";
        Map<String, Pair> cases = Map.of(
                "renamed", new Pair("ALTER TABLE # RENAME TO #_2", ""),
                "moved", new Pair("ALTER TABLE # SET SCHEMA aside", ""),
                "relabelled", new Pair("ALTER TABLE # RENAME c TO x", ""),
                "widened", new Pair("ALTER TABLE # RENAME c TO x", "ALTER TABLE # ADD d int"),
                "required", new Pair("ALTER TABLE # RENAME c TO x", "ALTER TABLE # ALTER x SET NOT NULL"),
                "tuned", new Pair("ALTER TABLE # RENAME TO #_2", tune.replace("#", "#_2")));
        rig.sql("CREATE SCHEMA aside");
        cases.keySet().forEach(name -> rig.sql(TABLE.replace("#", name)));
        Snapshot before = startAndFallBehind();
        cases.forEach((name, it) -> rig.unannounced(it.first().replace("#", name)));
        long between = mark();
        cases.forEach((name, it) -> rig.sql(it.second().replace("#", name)));
        rig.startCapture();
        rig.settled();

        assertThat(servedAt(between)).containsExactly("marks");
        assertThat(ids(rig.assertMirrored())).isEqualTo(ids(before));
    }

    @Test
    void theNewNameOfATableHidesItsNamesakesAtOnce() {
        rig.sql("CREATE SCHEMA first; CREATE TABLE first.t (id int); CREATE VIEW v AS SELECT 1");
        startAndFallBehind();
        rig.unannounced("ALTER TABLE first.t RENAME TO marks; ALTER VIEW v SET SCHEMA first");
        long renamed = mark();
        catchUp();

        assertThat(AwaitedNames.of(rig.at(renamed).database()).contains("first", "marks"))
                .as("its new name is awaited")
                .isTrue();
        assertThat(AwaitedNames.of(rig.at(renamed).database()).contains("first", "v"))
                .isTrue();

        rig.unannounced("ALTER TABLE first.marks RENAME TO t; ALTER VIEW first.v RENAME TO w");
        mark();
        rig.settled();
        Eventually.until(
                "no name is awaited",
                () -> !AwaitedNames.of(rig.settled().database()).hasSchema("first"));
    }

    @Test
    void theRemovalOfAPartitionDoesNotHideThatItWasUnlogged() {
        assertUnloggedIsNotHiddenBy(
                Map.of("dropped", "DROP TABLE #_1", "detached", "ALTER TABLE # DETACH PARTITION #_1"));
    }

    @Test
    void theTruncationOfAPartitionDoesNotHideThatItWasUnlogged() {
        assertUnloggedIsNotHiddenBy(Map.of(
                "emptied",
                "TRUNCATE #_1",
                "whole",
                "TRUNCATE #",
                "replicated",
                "SET LOCAL session_replication_role = replica; TRUNCATE #_1",
                "dropped",
                "TRUNCATE #_1; DROP TABLE #_1"));
    }

    @Test
    void withoutTheGuardATruncationDoesNotHideThatAPartitionWasUnlogged() {
        rig.set("source.guard", "off");
        assertUnloggedIsNotHiddenBy(Map.of("emptied", "TRUNCATE #_1"));
    }

    @Test
    void withoutTheGuardATruncationDoesNotExplainALoadThatWasNotLogged() {
        rig.set("source.guard", "off");
        rig.sql(PARTED.replace("#", "t"));
        rig.expectRepairs();
        rig.start();
        rig.settled();
        rig.unannounced(
                "TRUNCATE t; ALTER TABLE t_1 SET UNLOGGED; INSERT INTO t VALUES (2, 2); ALTER TABLE t_1 SET LOGGED");
        assertLoadedOrClosed("t");
    }

    @Test
    void aTruncationThatNoTriggerRecordedExplainsNothing() {
        rig.sql(PARTED.replace("#", "t"));
        rig.expectRepairs();
        rig.start();
        rig.settled();
        rig.unannounced("""
                ALTER TABLE t_1 DISABLE TRIGGER USER; TRUNCATE t;
                ALTER TABLE t_1 SET UNLOGGED; INSERT INTO t VALUES (2, 2); ALTER TABLE t_1 SET LOGGED""");
        assertLoadedOrClosed("t");
    }

    @Test
    void aTruncationDoesNotExplainALoadThatWasNotLogged() {
        rig.sql(PARTED.replace("#", "t"), PARTED.replace("#", "altered"));
        rig.expectRepairs();
        rig.start();
        rig.settled();
        String load = rig.asUnannounced(
                "TRUNCATE #; ALTER TABLE #_1 SET UNLOGGED; INSERT INTO # VALUES (2, 2); ALTER TABLE #_1 SET LOGGED");
        rig.sql((load + "; ALTER TABLE #_1 SET (fillfactor = 90)").replace("#", "altered"));
        assertLoadedOrClosed("altered");
        rig.sql(load.replace("#", "t"));
        assertLoadedOrClosed("t");
    }

    private void assertLoadedOrClosed(String table) {
        long loaded = rig.endOfLog();
        rig.settled();
        if (servedAt(loaded).contains(table)) {
            Snapshot then = rig.at(loaded);
            assertThat(MirrorRig.rows(then, MirrorRig.table(then, table))).containsExactly("2|2");
        }
        rig.assertMirrored();
    }

    @Test
    void ordinaryTruncationsAndRemovalsOfPartitionsCloseNothing() throws Exception {
        Map<String, Pair> cases = Map.of(
                "twice", new Pair("TRUNCATE #_1; INSERT INTO # VALUES (2, 2); TRUNCATE #_1", "TRUNCATE #_1"),
                "tuned", new Pair("ALTER TABLE #_1 SET (fillfactor = 90)", "TRUNCATE #"));
        List<String> tables = List.of("twice", "tuned", "dropped", "detached", "emptied");
        tables.forEach(name -> rig.sql(PARTED.replace("#", name)));
        startAndFallBehind();
        List<Long> places = new ArrayList<>(List.of(mark()));
        for (var each : cases.entrySet()) {
            places.add(queue(
                    each.getKey(), each.getValue().first(), each.getValue().second()));
        }
        for (String statement : List.of(
                "DROP TABLE dropped_1",
                "ALTER TABLE detached DETACH PARTITION detached_1",
                "TRUNCATE emptied_1",
                "DROP TABLE emptied_1")) {
            rig.sql(statement);
            places.add(mark());
        }
        catchUp();

        assertThat(places).allSatisfy(place -> assertThat(servedAt(place)).containsAll(tables));
    }

    @Test
    void upkeepOfPartitionsClosesNothingWhileCaptureIsBehind() {
        String detach = "ALTER TABLE # DETACH PARTITION #_1";
        String attach = "ALTER TABLE # ATTACH PARTITION #_1 FOR VALUES IN (1)";
        String drop = "DROP TABLE #_1";
        Map<String, List<String>> cases = Map.of(
                "concurrent", List.of(detach + " CONCURRENTLY", drop),
                "plain", List.of(detach, drop),
                "dropped", List.of("TRUNCATE #_1", drop),
                "grown", List.of("CREATE TABLE #_2 PARTITION OF # FOR VALUES IN (2)", "ALTER TABLE # ADD d int"),
                "altered", List.of(detach + " CONCURRENTLY", "ALTER TABLE #_1 ADD d int; " + drop));
        cases.keySet().forEach(name -> rig.sql("""
                CREATE TABLE # (id int PRIMARY KEY, c text) PARTITION BY LIST (id);
                CREATE TABLE #_1 (LIKE # INCLUDING ALL)""".replace("#", name)));
        rig.start();
        rig.settled();
        for (String statement : List.of(attach, detach, "BEGIN; SAVEPOINT s; " + attach + "; COMMIT")) {
            cases.keySet().forEach(name -> rig.sql(statement.replace("#", name)));
            rig.settled();
        }
        rig.stopCaptureButKeepItsDisk();
        List<Long> places = new ArrayList<>(List.of(mark()));
        cases.forEach((name, statements) -> statements.forEach(statement -> {
            rig.sql(statement.replace("#", name));
            places.add(mark());
        }));
        catchUp();

        assertThat(places).allSatisfy(place -> assertThat(servedAt(place)).containsAll(cases.keySet()));
    }

    /** No statement can stop a process between its commit and the release of its locks, so the snapshot runs ahead instead. */
    @Test
    void ddlCountsAsEndingOnceItIsVisibleAndUntilItHasGivenUpItsLocks() throws Exception {
        rig.sql(TABLE.replace("#", "t"));
        rig.install();
        String ending = "SELECT " + SourceDatabase.of(rig.config()).name() + ".ending_ddl(%s)";
        try (var ddl = new OpenSession(rig);
                var writer = new OpenSession(rig)) {
            ddl.run("SAVEPOINT s", rig.asUnannounced("ALTER TABLE t RENAME c TO x"));
            writer.run("INSERT INTO marks VALUES (1)");
            String ahead = "'%s:%1$s:'"
                    .formatted(rig.query("SELECT pg_current_xact_id()").getFirst());

            List<String> ids = rig.query("""
                    SELECT query ~ 'INSERT', backend_xid FROM pg_stat_activity
                    WHERE datname = current_database() AND state = 'idle in transaction'""").stream()
                    .map(row -> row.substring("f|".length()))
                    .toList();

            assertThat(rig.query(ending.formatted("pg_current_snapshot()"))).doesNotContainAnyElementsOf(ids);
            assertThat(rig.query(ending.formatted(ahead)))
                    .contains(ids.getFirst())
                    .doesNotContain(ids.getLast());
            ddl.run("COMMIT");
            assertThat(rig.query(ending.formatted(ahead))).doesNotContainAnyElementsOf(ids);
        }
    }

    @Test
    void laterDdlOnAViewDoesNotHideThatItWasChanged() {
        String replace = "CREATE OR REPLACE VIEW # AS SELECT %d AS n";
        Map<String, Pair> cases = Map.of(
                "replaced", new Pair(replace.formatted(2), replace.formatted(3)),
                "dropped", new Pair(replace.formatted(2), "DROP VIEW #"),
                "renamed", new Pair("ALTER VIEW # RENAME TO aside", "ALTER VIEW aside RENAME TO #"),
                "sound", new Pair("", replace.formatted(2) + "; ALTER VIEW # RENAME n TO m; DROP VIEW #"));
        cases.keySet().forEach(name -> rig.sql(replace.formatted(1).replace("#", name)));
        startAndFallBehind();
        cases.forEach((name, it) -> rig.unannounced(it.first().replace("#", name)));
        long between = mark();
        cases.forEach((name, it) -> rig.sql(it.second().replace("#", name)));
        catchUp();

        assertThat(servedAt(between)).as("what is served").containsExactlyInAnyOrder("marks", "sound");
    }

    @Test
    void theCreationOfAViewDoesNotHideThatItWasReplaced() {
        startAndFallBehind();
        rig.sql(
                "CREATE VIEW v AS SELECT 1 n",
                "CREATE VIEW w AS SELECT 1 n",
                "CREATE VIEW x AS SELECT 1 n",
                "CREATE VIEW sound AS SELECT 1 n");
        Stream.of("v", "w", "x")
                .forEach(it -> rig.unannounced("CREATE OR REPLACE VIEW %s AS SELECT 2 n".formatted(it)));
        long between = mark();
        rig.sql("CREATE OR REPLACE VIEW x AS SELECT 3 n", "CREATE OR REPLACE VIEW sound AS SELECT 3 n");
        catchUp();

        assertThat(servedAt(between)).containsExactlyInAnyOrder("marks", "sound");
    }

    @Test
    void alteringATableDoesNotHideThatAPartitionWasAway() {
        assertAbsenceIsNotHiddenBy("ALTER TABLE t ADD d int");
    }

    @Test
    void droppingAPartitionDoesNotHideThatItWasAway() {
        assertAbsenceIsNotHiddenBy("DROP TABLE t_1");
    }

    @Test
    void norDoesAnyOtherWayOfLosingIt() {
        Map<String, String> statements = Map.of(
                "detached", "ALTER TABLE # DETACH PARTITION #_1",
                "whole", "DROP TABLE #",
                "stray", "DROP TABLE #_1",
                "sound", "ALTER TABLE # DETACH PARTITION #_1; DROP TABLE #_1; DROP TABLE #");
        statements.keySet().forEach(name -> rig.sql(PARTED.replace("#", name)));
        rig.expectRepairs();
        startAndFallBehind();
        Stream.of("detached", "whole", "stray")
                .forEach(name -> rig.unannounced("ALTER TABLE # DETACH PARTITION #_1".replace("#", name)));
        long between = mark();
        Stream.of("detached", "whole")
                .forEach(name -> rig.unannounced("ALTER TABLE # ATTACH PARTITION #_1 DEFAULT".replace("#", name)));
        statements.forEach((name, statement) -> rig.sql(statement.replace("#", name)));
        catchUp();

        assertThat(servedAt(between)).as("what is served").containsExactlyInAnyOrder("marks", "sound");
    }

    @Test
    void aConcurrentDetachmentHidesNoEarlierAbsence() {
        rig.sql(PARTED.replace("DEFAULT", "FOR VALUES IN (1)").replace("#", "t"));
        rig.expectRepairs();
        startAndFallBehind();
        rig.unannounced("ALTER TABLE t DETACH PARTITION t_1");
        long between = mark();
        rig.unannounced("ALTER TABLE t ATTACH PARTITION t_1 FOR VALUES IN (1)");
        rig.sql("ALTER TABLE t DETACH PARTITION t_1 CONCURRENTLY");
        catchUp();

        assertThat(servedAt(between)).as("what is served").containsExactly("marks");
    }

    private void assertAbsenceIsNotHiddenBy(String statement) {
        rig.sql(PARTED.replace("#", "t"));
        rig.expectRepairs();
        startAndFallBehind();
        rig.unannounced("ALTER TABLE t DETACH PARTITION t_1");
        long between = mark();
        rig.unannounced("ALTER TABLE t ATTACH PARTITION t_1 DEFAULT");
        rig.sql(statement);
        catchUp();

        assertThat(servedAt(between)).as("what is served").containsExactly("marks");
    }

    @Test
    void aNoticeVouchesOnlyForTheQueryThatItTellsOf() {
        rig.sql("CREATE VIEW v AS SELECT 1 n; CREATE VIEW w AS SELECT 1 n");
        startAndFallBehind();
        rig.sql("CREATE OR REPLACE VIEW v AS SELECT 2 n; "
                + rig.asUnannounced("CREATE OR REPLACE VIEW v AS SELECT 3 n; CREATE OR REPLACE VIEW w AS SELECT 3 n"));
        long replaced = rig.endOfLog();
        catchUp();

        assertThat(servedAt(replaced)).containsExactly("marks");
    }

    private void assertUnloggedIsNotHiddenBy(Map<String, String> statements) {
        statements.keySet().forEach(name -> rig.sql(PARTED.replace("#", name)));
        rig.expectRepairs();
        startAndFallBehind();
        statements.keySet().forEach(name -> rig.unannounced(UPDATE_WHILE_UNLOGGED.replace("#", name)));
        long between = mark();
        statements.forEach((name, statement) -> rig.sql(statement.replace("#", name)));
        catchUp();

        assertThat(servedAt(between)).as("what is served").containsExactly("marks");
    }

    /** Commits the first while the second waits for its lock. Returns a place in the log between their commits. */
    private long queue(String table, String first, String second) throws Exception {
        try (var waiter = new OpenSession(rig);
                var holder = new OpenSession(rig)) {
            holder.run(first.replace("#", table));
            var waiting = new FutureTask<>(() -> {
                waiter.run(second.replace("#", table));
                return true;
            });
            Thread.startVirtualThread(waiting);
            Eventually.until(
                    "the second waits",
                    () -> !rig.query(
                                    "SELECT 1 FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'relation'")
                            .isEmpty());
            holder.run("COMMIT");
            waiting.get();
            long between = mark();
            waiter.run("COMMIT");
            return between;
        }
    }

    private Snapshot startAndFallBehind() {
        rig.start();
        Snapshot mirror = rig.settled();
        rig.stopCaptureButKeepItsDisk();
        return mirror;
    }

    private Snapshot catchUp() {
        rig.startCapture();
        return rig.assertMirrored();
    }

    private long mark() {
        rig.sql("INSERT INTO marks VALUES (1)");
        return rig.endOfLog();
    }

    private static List<Integer> ids(Snapshot mirror) {
        return mirror.tables().stream().map(TableSchema::id).sorted().toList();
    }

    private List<String> servedAt(long placeInLog) {
        Snapshot then = rig.at(placeInLog);
        return Stream.concat(
                        then.tables().stream()
                                .filter(table -> MirrorRig.isReadable(then, table))
                                .map(TableSchema::name),
                        SourceView.all(then.database()).stream()
                                .filter(view -> view.definition().isPresent())
                                .map(view -> view.heading().name()))
                .toList();
    }
}
