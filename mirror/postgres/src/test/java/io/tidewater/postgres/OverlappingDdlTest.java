package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidewater.base.Environment;
import io.tidewater.log.Chain;
import io.tidewater.log.LogSlot;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test looks at the very position of the later commit, before any fresh description can have mended it. */
@Slow
class OverlappingDdlTest extends OnEachVersion {
    private static final String WEAK_DDL = "ALTER TABLE s.t ALTER note SET STATISTICS 500";

    @Test
    void aDescriptionThatCommitsLastUndoesNothingEvenAcrossAResume() throws Exception {
        rig.sql("""
                CREATE TYPE level AS ENUM ('low', 'it''s)'); CREATE SCHEMA stage; CREATE TABLE stage.t (id int PRIMARY KEY);
                CREATE SCHEMA s; CREATE TABLE s.t (id int PRIMARY KEY, l level, note text); INSERT INTO s.t VALUES (1, 'low')""");
        rig.start();
        int id = table(rig.settled(), "s.t").id();
        Snapshot mirror;
        try (Connection slow = begin(WEAK_DDL + "; CREATE TABLE s.late (l level[]); CREATE VIEW s.v AS SELECT 1")) {
            rig.sql(
                    "SET lock_timeout = '20s'; GRANT SELECT (id) ON s.t TO PUBLIC",
                    "ALTER TYPE level ADD VALUE 'mid' AFTER 'low'",
                    "ALTER SCHEMA s RENAME TO old; ALTER SCHEMA stage RENAME TO s");
            rig.caughtUp();
            mirror = commitWhileCaptureIsDown(slow);
        }
        assertThat(names(mirror)).containsExactlyInAnyOrder("s.t", "old.t", "old.late", "old.v");
        TableSchema table = table(mirror, "old.t");
        assertThat(table.id()).isEqualTo(id);
        assertThat(table.attributes().get("restricted")).contains("column privileges");
        assertThat(table.sourceColumns().get(1).type().sourceName())
                .isEqualTo("enum('low','mid','it''s)') public.level");
        assertThat(table(mirror, "old.late").sourceColumns().getFirst().type().sourceName())
                .isEqualTo("enum('low','mid','it''s)') public.level[]");
        rig.assertMirrored();
    }

    @Test
    void takingAwayASubpartitionBesideOpenDdlCopiesNothing() throws Exception {
        rig.sql("""
                CREATE SCHEMA s; CREATE TABLE s.t (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
                CREATE TABLE s.low PARTITION OF s.t FOR VALUES FROM (0) TO (10);
                CREATE TABLE s.high PARTITION OF s.t FOR VALUES FROM (10) TO (40) PARTITION BY RANGE (id);
                CREATE TABLE s.leaf PARTITION OF s.high FOR VALUES FROM (10) TO (20);
                CREATE TABLE s.last PARTITION OF s.high FOR VALUES FROM (20) TO (30); INSERT INTO s.t VALUES (1), (11), (21)""");
        rig.start();
        int id = table(rig.settled(), "s.t").id();
        for (String removal : List.of("DROP TABLE s.leaf", "ALTER TABLE s.high DETACH PARTITION s.last")) {
            try (Connection slow = begin("ALTER TABLE ONLY s.t ALTER note SET STATISTICS 500")) {
                rig.sql("SET lock_timeout = '20s'; " + removal);
                rig.caughtUp();
                Snapshot mirror = commitWhileCaptureIsDown(slow);
                assertThat(MirrorRig.rows(mirror, table(mirror, "s.t"))).isEqualTo(rig.query("TABLE s.t"));
            }
            assertThat(table(rig.assertMirrored(), "s.t").id()).isEqualTo(id);
        }
    }

    @Test
    void anEnumHasItsNameAndLabelsWhateverAnOldSnapshotSaw() throws Exception {
        record Overlap(String old, String meanwhile, String result) {}
        List<Overlap> overlaps = List.of(
                new Overlap("ALTER TABLE t# ADD n int", "ALTER TYPE s#.e RENAME TO f", "enum('a') s#.f"),
                new Overlap("ALTER TABLE t# ADD n int", "ALTER SCHEMA s# RENAME TO r#", "enum('a') r#.e"),
                new Overlap("ALTER TYPE s#.e ADD VALUE 'c'", "ALTER TYPE s#.e ADD VALUE 'b'", "enum('a','b','c') s#.e"),
                new Overlap("ALTER TYPE s#.f ADD VALUE 'c'", "ALTER TYPE s#.e RENAME TO f", "enum('a','c') s#.f"),
                new Overlap("ALTER TYPE s#.e RENAME TO f", "ALTER TYPE s#.e ADD VALUE 'b'", "enum('a','b') s#.f"),
                new Overlap("ALTER SCHEMA s# RENAME TO r#", "ALTER TYPE s#.e RENAME TO f", "enum('a') r#.f"),
                new Overlap(
                        "ALTER TYPE s#.e RENAME VALUE 'b' TO 'c'",
                        "ALTER TYPE s#.e RENAME VALUE 'a' TO 'b'",
                        "enum('c') s#.e"),
                new Overlap("ALTER TYPE s#.f RENAME TO g", "ALTER TYPE s#.e RENAME TO f", "enum('a') s#.g"),
                new Overlap(
                        "ALTER TABLE t# ADD n int",
                        "BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TYPE s#.e ADD VALUE 'b'; COMMIT",
                        "enum('a','b') s#.e"));
        rig.start();
        for (Overlap overlap : overlaps) {
            UnaryOperator<String> own = text -> text.replace("#", Integer.toString(overlaps.indexOf(overlap)));
            rig.sql(own.apply(
                    "CREATE SCHEMA s#; CREATE TYPE s#.e AS ENUM ('a'); CREATE TABLE t# (l s#.e PRIMARY KEY)"));
            try (Connection slow = begin("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT")) {
                rig.sql(own.apply(overlap.meanwhile()));
                rig.caughtUp();
                slow.createStatement().execute(own.apply(overlap.old()));
                TableSchema table = table(commitWhileCaptureIsDown(slow), own.apply("public.t#"));
                assertThat(table.sourceColumns().getFirst().type().sourceName())
                        .as("%s", overlap)
                        .isEqualTo(own.apply(overlap.result()));
            }
        }
        rig.assertMirrored();
    }

    @Test
    @KnownBug(value = "Renaming a schema keeps its tables locked until the commit", failsWith = "lock timeout")
    void anOpenRenameOfASchemaDoesNotHoldUpDdlOnItsTables() throws Exception {
        rig.sql("""
                CREATE SCHEMA s; CREATE TABLE s.t (id int PRIMARY KEY) PARTITION BY LIST (id);
                CREATE TABLE s.part (id int PRIMARY KEY)""");
        rig.start();
        try (Connection slow = begin("ALTER SCHEMA s RENAME TO moved")) {
            rig.sql("SET lock_timeout = '500ms'; ALTER TABLE s.t ATTACH PARTITION s.part DEFAULT");
            slow.commit();
        }
        rig.assertMirrored();
    }

    @Test
    void aChangeThatCommitsLastReachesWhatItDidNotSee() throws Exception {
        rig.sql("""
                CREATE TYPE level AS ENUM ('low'); CREATE SCHEMA s; CREATE TABLE s.t (id int PRIMARY KEY);
                CREATE VIEW s.v AS SELECT 1""");
        rig.start();
        Snapshot mirror;
        try (Connection slow = begin("ALTER SCHEMA s RENAME TO moved; ALTER TYPE level ADD VALUE 'top'")) {
            rig.sql(
                    "SET lock_timeout = '20s'; GRANT SELECT (id) ON s.t TO PUBLIC; ALTER VIEW s.v RENAME TO renamed",
                    "CREATE TABLE s.late (l level); CREATE VIEW s.v AS SELECT 2");
            mirror = commitWhileCaptureIsDown(slow);
        }
        assertThat(names(mirror)).containsExactlyInAnyOrder("moved.t", "moved.late", "moved.v", "moved.renamed");
        assertThat(table(mirror, "moved.t").attributes().get("restricted")).isPresent();
        assertThat(table(mirror, "moved.late").sourceColumns().getFirst().type().sourceName())
                .isEqualTo("enum('low','top') public.level");
        rig.assertMirrored();
    }

    @Test
    void aTableThatARenameOfItsSchemaExcludesUnseenGetsNoMoreRows() throws Exception {
        rig.sql("""
                CREATE SCHEMA hidden; CREATE TABLE hidden.t (); CREATE SCHEMA a; CREATE SCHEMA b; CREATE SCHEMA c;
                CREATE TABLE moved (id int PRIMARY KEY)""");
        rig.allowEverythingNew();
        rig.set("source.exclude_tables", "hidden*.*");
        rig.start();
        rig.stopCapture();
        try (Connection slow = begin(
                "CREATE TABLE a.t (id int PRIMARY KEY); ALTER TABLE a.t ADD n int; ALTER TABLE moved SET SCHEMA c")) {
            rig.sql("ALTER SCHEMA a RENAME TO hidden_a; ALTER SCHEMA c RENAME TO hidden_c");
            slow.commit();
        }
        try (Connection slow = begin("ALTER SCHEMA b RENAME TO hidden_b")) {
            rig.sql("CREATE TABLE b.t (id int PRIMARY KEY)");
            slow.commit();
        }
        rig.sql(
                "INSERT INTO hidden_a.t VALUES (1); INSERT INTO hidden_b.t VALUES (1); INSERT INTO hidden_c.moved VALUES (1)");
        long end = rig.endOfLog();
        rig.startCapture();
        rig.caughtUp();

        Snapshot mirror = rig.at(end);
        assertThat(mirror.tables().stream()
                        .filter(table -> MirrorRig.isReadable(mirror, table))
                        .map(TableSchema::namespace))
                .isEmpty();
        assertThat(rig.settled().tables()).isEmpty();
    }

    @Test
    void aGrantClosesATableThatIsTooFirmlyLockedToBeDescribed() throws Exception {
        assumeTrue(version < 18, "the grant waits for the lock");
        rig.sql("CREATE TABLE locked (id int PRIMARY KEY)");
        rig.start();
        try (Connection slow = begin("ALTER TABLE locked ADD n int")) {
            rig.sql("GRANT SELECT (id) ON locked TO PUBLIC");
            rig.caughtUp();
            assertThat(table(rig.published(), "public.locked").attributes().get("restricted"))
                    .isPresent();
            assertThat(table(commitWhileCaptureIsDown(slow), "public.locked")
                            .attributes()
                            .get("restricted"))
                    .isPresent();
        }
        rig.assertMirrored();
    }

    @Test
    void aTruncationDoesNotOpenATableThatAwaitsItsDescription() throws Exception {
        rig.sql("CREATE TABLE locked (id int PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY, a int, b int)");
        rig.start();
        rig.settled();
        try (Connection old = begin("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT");
                Connection holder = begin("LOCK locked")) {
            rig.sql("ALTER TABLE t ALTER a SET DEFAULT 0");
            // Capture describes this one first, and waits for it.
            rig.sql("SELECT %s.emit(json_build_object('kind', 'doubted', 'oid', 'locked'::regclass::bigint))"
                    .formatted(SourceDatabase.of(rig.config()).name()));
            rig.awaitProblem("Waiting for a lock");
            old.createStatement()
                    .execute("ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME x TO b");
            old.createStatement().execute("COMMIT AND CHAIN; LOCK t IN ROW EXCLUSIVE MODE");
            rig.awaitProblem("Copying public.t: waiting");
            old.createStatement().execute("TRUNCATE t");
            old.commit();
            long truncated = rig.endOfLog();
            rig.caughtUp();

            // Capture may come to the description between two of its waits.
            for (Snapshot mirror : List.of(rig.at(truncated), rig.published())) {
                TableSchema t = table(mirror, "public.t");
                boolean isDescribed =
                        t.sourceColumns().stream().map(Column::name).toList().equals(List.of("id", "b", "a"));
                assertThat(MirrorRig.isReadable(mirror, t) && !isDescribed)
                        .as("open with %s", t.sourceColumns())
                        .isFalse();
            }
            holder.commit();
        }
        rig.assertMirrored();
    }

    @Test
    void aTableThatIsAlwaysLockedByItsNextReloadBecomesReadable() throws Exception {
        String reload = "TRUNCATE t; INSERT INTO t VALUES (1), (2)";
        String waiting = "SELECT mode FROM pg_locks WHERE relation = 't'::regclass AND NOT granted"
                + " AND database = (SELECT oid FROM pg_database WHERE datname = current_database())";
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (0)");
        rig.start();
        rig.settled();
        var job = new AtomicReference<>(begin(reload));
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                rig.sql("SELECT %s.emit(json_build_object('kind', 'rewritten', 'oid', 't'::regclass::bigint))"
                        .formatted(SourceDatabase.of(rig.config()).name()));
                rig.awaitProblem("Copying public.t: waiting");
                rig.caughtUp();
                Eventually.until("the table is copied", () -> {
                    Future<Connection> next = threads.submit(() -> begin(reload));
                    Eventually.until(
                            "the next reload alone waits for the lock",
                            () -> rig.query(waiting).equals(List.of("AccessExclusiveLock")));
                    try (Connection last = job.get()) {
                        last.commit();
                        job.set(next.get());
                    } catch (SQLException | InterruptedException | ExecutionException e) {
                        throw new IllegalStateException(e);
                    }
                    Snapshot now = rig.published();
                    return MirrorRig.isReadable(now, table(now, "public.t"));
                });
                Snapshot mirror = rig.settled();
                assertThat(MirrorRig.rows(mirror, table(mirror, "public.t"))).hasSize(2);
            } finally {
                job.get().close();
            }
        }
        rig.assertMirrored();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableIsDescribedWhileAnotherIsLocked(boolean acrossAResume) throws Exception {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE idle (id int PRIMARY KEY)");
        rig.start();
        rig.settled();
        try (Connection _ = begin("LOCK t")) {
            if (acrossAResume) {
                rig.stopCapture();
                rig.startCapture();
            } else {
                doubt("t");
            }
            rig.awaitProblem("Waiting for a lock on public.t");
            rig.expectRepairs();
            rig.unannounced("ALTER TABLE idle ADD b int");
            doubt("idle");

            Eventually.until("the idle table is readable", () -> isReadableWithTwoColumns("public.idle"));
        }
        rig.assertMirrored();
    }

    /** Whoever asks for the lock has two reloads ahead of it in the queue. */
    @Test
    void aTableThatIsAlwaysLockedByItsNextReloadIsDescribed() throws Exception {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.start();
        rig.settled();
        rig.stopCapture();
        rig.expectRepairs();
        rig.unannounced("ALTER TABLE t ADD b int");
        doubt("t");
        String reload = "TRUNCATE t; INSERT INTO t VALUES (1, 2); SELECT pg_sleep(0.6)";
        var done = new AtomicBoolean();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (int job = 0; job < 3; job++) {
                    var _ = threads.submit(() -> {
                        try (Connection connection = rig.connect();
                                var statement = connection.createStatement()) {
                            while (!done.get()) {
                                statement.execute(reload);
                            }
                        }
                        return true;
                    });
                }
                Eventually.until(
                        "two reloads wait",
                        () -> rig.query(
                                                "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'relation'")
                                        .size()
                                == 2);
                rig.startCapture();

                Eventually.until("the table is readable", () -> isReadableWithTwoColumns("public.t"));
            } finally {
                done.set(true);
            }
        }
        rig.assertMirrored();
    }

    @Test
    void aDescriptionOutwaitsALongReload() throws Exception {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY)");
        rig.start();
        rig.settled();
        rig.expectRepairs();
        try (Connection _ = begin("LOCK t")) {
            doubt("t");
            Eventually.until("it waits", () -> isWaitingFor("t", 1));
            rig.unannounced("ALTER TABLE other ADD b int");
            Eventually.until("other tables are described", () -> isReadableWithTwoColumns("public.other"));
            Eventually.until(
                    "it gives up, or has waited for long", () -> !isWaitingFor("t", 1) || isWaitingFor("t", 7));

            assertThat(isWaitingFor("t", 7)).as("its place in the queue").isTrue();
        }
        Eventually.until("status is clear", () -> rig.problems().stream().noneMatch(it -> it.contains("lock")));
    }

    @Test
    void aNewTableQueuesForThePublicationAndIsNotCopiedMeanwhile() throws Exception {
        String lock = SourceDatabase.of(rig.config()).name() + ".publication_lock";
        rig.start();
        rig.settled();
        try (Connection first = begin("CREATE TABLE slow ()")) {
            rig.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
            Eventually.until("capture is in the queue", () -> isWaitingFor(lock, 0));
            rig.caughtUp();
            int id = table(rig.published(), "public.t").id();
            Eventually.until("it has kept its place", () -> isWaitingFor(lock, 2));
            // A periodic look at all tables may have been under way.
            assertThat(table(rig.published(), "public.t").id()).isLessThanOrEqualTo(id + 1);
            rig.awaitProblem("Waiting for a lock on the publication");

            first.createStatement().execute("COMMIT; BEGIN; LOCK %s IN SHARE UPDATE EXCLUSIVE MODE".formatted(lock));

            rig.assertMirrored();
        }
    }

    @Test
    @KnownBug(value = "Creating a table locks the publication until the commit", failsWith = "is published")
    void aNewTableIsPublishedBesideAnOpenTransactionThatCreatedAnother() throws Exception {
        rig.start();
        try (Connection _ = begin("CREATE TABLE slow ()")) {
            rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
            rig.caughtUp();

            assertThat(rig.query("SELECT tablename FROM pg_publication_tables"))
                    .as("what is published")
                    .contains("t");
        }
    }

    @Test
    @KnownBug(value = "Nothing tells which DDL ran meanwhile", failsWith = "the history")
    void anEventTriggerThatWasDisabledForAMomentCopiesNothing() {
        rig.start();
        long history = rig.history();

        rig.query("SELECT min(evtname) FROM pg_event_trigger")
                .forEach(trigger -> rig.sql(
                        "ALTER EVENT TRIGGER %s DISABLE; ALTER EVENT TRIGGER %1$s ENABLE ALWAYS".formatted(trigger)));
        Eventually.until(
                "capture has dealt with it",
                () -> !rig.query("SELECT 1 WHERE %s.is_intact()"
                                .formatted(SourceDatabase.of(rig.config()).name()))
                        .isEmpty());
        rig.settled();

        assertThat(rig.history()).as("the history").isEqualTo(history);
    }

    @Test
    void aTableThatIsWrittenAndThenTakesAnothersNameStaysOpen() {
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE next (id int PRIMARY KEY); INSERT INTO next VALUES (1)");
        rig.start();
        rig.settled();
        Chain metalog =
                Metalog.chain(rig.store, Environment.SYSTEM, rig.config().id());
        LogSlot first = metalog.head().orElseThrow().slot().next();

        rig.sql("BEGIN; INSERT INTO next VALUES (2); DROP TABLE t; ALTER TABLE next RENAME TO t; COMMIT");
        rig.settled();

        assertThat(metalog.read(first, 10_000))
                .flatMap(entry -> MetalogEntry.decode(entry.payload()).schemaChanges())
                .withFailMessage("t is copied")
                .noneMatch(SchemaChange.Copying.class::isInstance);
    }

    /** Without a snapshot, for which the application's concurrent builds of indexes would wait. */
    private boolean isWaitingFor(String table, int seconds) {
        return !rig.query("""
                SELECT pid FROM pg_locks JOIN pg_stat_activity USING (pid)
                WHERE datname = current_database() AND relation = '%s'::regclass AND backend_xmin IS NULL
                  AND clock_timestamp() > waitstart + interval '%d s'""".formatted(table, seconds)).isEmpty();
    }

    private void doubt(String table) {
        rig.sql("SELECT %s.emit(json_build_object('kind', 'doubted', 'oid', '%s'::regclass::bigint))"
                .formatted(SourceDatabase.of(rig.config()).name(), table));
    }

    private boolean isReadableWithTwoColumns(String name) {
        Snapshot now = rig.published();
        TableSchema table = table(now, name);
        return table.sourceColumns().size() == 2 && MirrorRig.isReadable(now, table);
    }

    private Connection begin(String ddl) throws SQLException {
        Connection connection = rig.connect();
        connection.setAutoCommit(false);
        connection.createStatement().execute(ddl);
        return connection;
    }

    private Snapshot commitWhileCaptureIsDown(Connection slow) throws IOException, SQLException {
        rig.stopCapture();
        slow.commit();
        long end = rig.endOfLog();
        rig.startCapture();
        rig.caughtUp();
        return rig.at(end);
    }

    private static List<String> names(Snapshot mirror) {
        return Stream.concat(
                        mirror.tables().stream().map(table -> table.namespace() + "." + table.name()),
                        SourceView.all(mirror.database()).stream()
                                .map(view -> view.heading().namespace() + "."
                                        + view.heading().name()))
                .toList();
    }

    private static TableSchema table(Snapshot mirror, String name) {
        return mirror.tables().stream()
                .filter(table -> name.equals(table.namespace() + "." + table.name()))
                .findFirst()
                .orElseThrow();
    }
}
