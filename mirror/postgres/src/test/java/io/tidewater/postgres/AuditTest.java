package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import io.tidewater.base.Environment;
import io.tidewater.capture.ResumeRequest;
import io.tidewater.postgres.audit.SourceAuditor;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.history.Bookmark;
import io.tidewater.postgres.history.CatalogStore;
import io.tidewater.postgres.install.Installation;
import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.read.StandbyChoice;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.slot.SlotReader;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.Attributes;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Differences that the log never told of are found and repaired, and traffic is never taken for one. */
@Slow
class AuditTest extends OnEachVersion {
    private static final int LARGE = 10_000;

    @BeforeEach
    void auditOften() {
        rig.set("source.audit_interval", "10ms");
    }

    @Test
    void rowsThatDifferAreRepaired() throws IOException {
        Map<String, String> damage = new TreeMap<>(Map.of(
                "small_changed", "UPDATE %s SET v = 'other' WHERE id = 7",
                "small_deleted", "DELETE FROM %s WHERE id = 7",
                "small_bag", "INSERT INTO %s SELECT * FROM %1$s LIMIT 1",
                "large_changed", "UPDATE %s SET v = 'other' WHERE id %% 20 = 0",
                "large_deleted", "DELETE FROM %s WHERE id %% 3 = 0",
                "large_inserted", "INSERT INTO %s SELECT -id, v FROM %1$s",
                "large_bag", "UPDATE %s SET v = NULL"));
        for (String table : Sets.union(damage.keySet(), Set.of("sound"))) {
            rig.sql(
                    "CREATE TABLE %s (id int %s, v text); INSERT INTO %1$s SELECT i, md5(i::text) FROM generate_series(1, %3$d) i"
                            .formatted(
                                    table,
                                    table.endsWith("bag") ? "" : "PRIMARY KEY",
                                    table.startsWith("large") ? LARGE : 50));
        }
        rig.start();
        int sound = MirrorRig.table(rig.settled(), "sound").id();
        rig.stopCapture();
        damage.forEach((table, sql) -> rig.unpublished(sql.formatted(table)));
        rig.expectRepairs();
        rig.startCapture();
        awaitRepairs(damage.size());

        assertThat(MirrorRig.table(rig.assertMirrored(), "sound").id()).isEqualTo(sound);
    }

    @Test
    void aTableWhoseColumnsDifferIsNotServedUntilItIsRepaired() throws SQLException {
        rig.sql(
                "CREATE TYPE mood AS ENUM ('calm', 'unused'); CREATE TABLE t (id int PRIMARY KEY, m mood); INSERT INTO t VALUES (1, 'calm')",
                "CREATE TABLE named (id int PRIMARY KEY, n int); INSERT INTO named VALUES (1, 1)");
        rig.start();
        int named = MirrorRig.table(rig.settled(), "named").id();
        rig.expectRepairs();
        try (Connection writer = rig.connect()) {
            writer.createStatement().execute("BEGIN; LOCK t IN ROW EXCLUSIVE MODE"); // Keeps the new copy waiting.
            rig.sql(
                    "UPDATE pg_enum SET enumlabel = 'serene' WHERE enumlabel = 'unused'; UPDATE pg_class SET relname = 'renamed' WHERE relname = 'named'");
            rig.awaitProblem("The audit found that public.t differs from the source in its columns");
            Eventually.until("reads fail", () -> {
                Snapshot mirror = rig.published();
                return !MirrorRig.isReadable(mirror, MirrorRig.table(mirror, "t"));
            });
        }
        Eventually.until(
                "all is well",
                () -> rig.report().problems().isEmpty()
                        && rig.published().tables().stream()
                                .anyMatch(table -> table.name().equals("renamed")));

        assertThat(MirrorRig.table(rig.assertMirrored(), "renamed").id()).isEqualTo(named);
    }

    @Test
    void aTableThatTakesTooLongIsNamedAndTheOthersAreStillCompared() {
        rig.sql(
                "CREATE TABLE slow AS SELECT 1 AS n; CREATE TABLE vast AS SELECT 1 AS n",
                "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
        rig.start();
        rig.holdCopy("slow", 0);
        // Only the audit's connections have a time limit.
        rig.unannounced("""
                CREATE OR REPLACE FUNCTION %s.restriction(root oid) RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN
                  IF root = 'public.vast'::regclass AND current_setting('statement_timeout') <> '0' THEN RAISE query_canceled; END IF;
                  RETURN NULL;
                END $$""".formatted(SourceDatabase.of(rig.config()).name()));

        rig.awaitProblem("The audit cannot compare the rows of public.slow");
        double compared = rig.report().gauge("audited_rows_total").orElseThrow();
        Eventually.until(
                "more rows are compared",
                () -> rig.report().gauge("audited_rows_total").orElseThrow() > compared);
    }

    @Test
    void aNewExclusionIsNotTakenForDamage() throws IOException, SQLException {
        rig.sql("CREATE TABLE users (id int PRIMARY KEY, ssn text); INSERT INTO users VALUES (1, 'hidden')");
        rig.start();
        int users = MirrorRig.table(rig.settled(), "users").id();
        rig.stopCapture();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            Installation.endListing(link, _ -> {}); // As a node does that stops soon after its start.
        }
        rig.set("source.exclude_columns", "users.ssn");
        try (Connection other = rig.connect()) {
            // No table is described under the new settings while this is open.
            other.createStatement().execute("BEGIN; CREATE TABLE later (id int)");
            rig.startCapture();
            Eventually.until("the audit has been round twice", () -> {
                rig.tick();
                return rig.report().gauge("audited_rows_total").orElse(0) >= 2;
            });
        }

        Eventually.until("capture serves", () -> rig.report().serving());
        assertThat(rig.contents()).isEqualTo(Map.of("users", List.of("1")));
        assertThat(MirrorRig.table(rig.settled(), "users").id()).isEqualTo(users);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.5.0"})
    void afterAnUpgradeEveryRowIsComparedOnce(String release) throws IOException {
        int sound = hideOneDeleteInTwoOfThreeLargeTables();
        rig.editStoredCatalog(old -> {
            old.withObjectProperty("database").remove("audit.period_start");
            if (release.equals("0.3.0")) {
                old.retain("next_id", "tables", "database", "pending");
            }
        });
        rig.startCapture();

        awaitRepairs(2);
        assertThat(MirrorRig.table(rig.assertMirrored(), "sound").id()).isEqualTo(sound);
        rig.stopCapture();
        assertThat(storedCatalog().unproven()).contains(Set.of());
    }

    @Test
    void everyRowIsComparedOnceInEachPeriodAndNotAtEachRestart() throws IOException {
        int sound = hideOneDeleteInTwoOfThreeLargeTables();
        rig.startCapture();
        rig.settled();
        assertThat(rig.report().gauge("audit_repairs_total").orElse(0)).isZero();
        rig.stopCapture();
        assertThat(storedCatalog().unproven()).contains(Set.of());

        rig.set("source.audit_period", "2s");
        rig.startCapture();

        awaitRepairs(2);
        assertThat(MirrorRig.table(rig.assertMirrored(), "sound").id()).isEqualTo(sound);
    }

    /** Leaves capture stopped, with no samples to come, and returns the id of the third table. */
    private int hideOneDeleteInTwoOfThreeLargeTables() throws IOException {
        rig.set("source.audit_interval", "1h");
        for (String table : List.of("sound", "keyed", "bag")) {
            rig.sql("CREATE TABLE %s (id int %s); INSERT INTO %1$s SELECT generate_series(1, %3$d)"
                    .formatted(table, table.equals("bag") ? "" : "PRIMARY KEY", LARGE));
        }
        rig.start();
        int sound = MirrorRig.table(rig.settled(), "sound").id();
        rig.stopCapture();
        rig.unpublished("DELETE FROM keyed WHERE id = 7; DELETE FROM bag WHERE id = 7");
        rig.expectRepairs();
        return sound;
    }

    @Test
    void aNodeThatWakesAfterAnotherTookOverBlamesNoTable() throws IOException {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.start();
        rig.settled();
        rig.stopCapture();
        var asleep = new MirrorCatalog(Environment.SYSTEM, storedCatalog(), null); // It must write nothing.
        long inHand = rig.endOfLog();
        rig.sql("ALTER TABLE t ADD n int");
        rig.startCapture();
        SourceDatabase database = SourceDatabase.of(rig.config());
        try (var receipts = new Receipts(database);
                var slot = new SlotReader(rig.config(), database, inHand, false);
                var auditor = new SourceAuditor(
                        rig.config(),
                        database,
                        new StandbyChoice(database),
                        receipts,
                        asleep,
                        new Housekeeper(database, Attributes.NONE, () -> {}),
                        slot.queue(),
                        null)) {
            receipts.connect();
            Eventually.until("the other node has outlived the receipts of the DDL", () -> {
                rig.sql("CHECKPOINT");
                rig.caughtUp();
                Receipts.tend(receipts.link());
                return receipts.writers().isEmpty();
            });

            assertThatThrownBy(() -> auditor.excludeUnseenDdl(0, inHand)).isInstanceOf(ResumeRequest.class);
            assertThat(auditor.repairs()).isZero();
        }
    }

    private String catalogKey() {
        return Bookmark.of(Bookmark.newestCursor(rig.config(), rig.store).orElseThrow())
                .catalog();
    }

    private MirrorCatalog.Stored storedCatalog() {
        return new CatalogStore(Environment.SYSTEM, rig.store)
                .load(catalogKey())
                .orElseThrow();
    }

    @Test
    void trafficAndMigrationsRaiseNoAlarm() {
        rig.set("source.audit_period", "1s");
        rig.sql("""
                CREATE TYPE mood AS ENUM ('calm', 'it''s'); CREATE TABLE hot (id int PRIMARY KEY, n int);
                CREATE TABLE bag (id int, n int); CREATE TABLE log (id int, n int, f real DEFAULT 'NaN', j json DEFAULT '[1]');
                CREATE TABLE parted (id int PRIMARY KEY, n int) PARTITION BY HASH (id);
                CREATE TABLE part0 PARTITION OF parted FOR VALUES WITH (MODULUS 2, REMAINDER 0);
                CREATE TABLE part1 PARTITION OF parted FOR VALUES WITH (MODULUS 2, REMAINDER 1);
                CREATE TABLE typed (n int, id int, m mood DEFAULT 'it''s', u uuid DEFAULT gen_random_uuid(), t timestamptz DEFAULT clock_timestamp(),
                  d numeric(30, 4) DEFAULT random(), r real DEFAULT random(), b bytea DEFAULT '\\x005c', c char(4) DEFAULT 'é',
                  PRIMARY KEY (u, id, m, t, d, r, b, c))""");
        Map<String, Integer> sizes =
                new TreeMap<>(Map.of("hot", 20, "bag", 20, "log", LARGE, "parted", LARGE, "typed", LARGE / 2));
        sizes.forEach((table, rows) ->
                rig.sql("INSERT INTO %s (id, n) SELECT generate_series(1, %d), 0".formatted(table, rows)));
        rig.set("capture.interval", "100ms");
        rig.start();
        var random = new Random(version);
        var steps = new AtomicInteger();
        while (steps.get() <= 300 || auditedRows() <= 12_000) {
            double before = auditedRows();
            Eventually.until("more rows have been compared", () -> {
                change(sizes, random, steps.incrementAndGet());
                return auditedRows() > Math.min(before, 12_000);
            });
        }

        rig.assertMirrored();
    }

    private double auditedRows() {
        return rig.report().gauge("audited_rows_total").orElse(0);
    }

    private void change(Map<String, Integer> sizes, Random random, int step) {
        List<String> tables = List.copyOf(sizes.keySet());
        String table = tables.get(random.nextInt(tables.size()));
        int id = random.nextInt(sizes.get(table));
        String some = "id BETWEEN %d AND %d".formatted(id, id + sizes.get(table) / 100);
        rig.sql(
                switch (random.nextInt(30) == 0 ? 4 + random.nextInt(3) : table.equals("log") ? 0 : random.nextInt(4)) {
                    case 0 ->
                        "INSERT INTO %s (id, n) SELECT generate_series(%d, %d), 0 ON CONFLICT DO NOTHING"
                                .formatted(table, id, id + sizes.get(table) / 100);
                    case 1 -> "DELETE FROM %s WHERE %s".formatted(table, some);
                    case 4 -> "ALTER TABLE parted ADD c%d int DEFAULT 7".formatted(step);
                    case 5 -> "TRUNCATE hot; INSERT INTO hot SELECT generate_series(1, 20), 0";
                    case 6 -> "VACUUM FULL " + table;
                    default -> "UPDATE %s SET n = 1 - n WHERE %s".formatted(table, some);
                });
    }

    private void awaitRepairs(int count) {
        Eventually.until(count + " tables are repaired", () -> {
            rig.tick();
            return rig.report().gauge("audit_repairs_total").orElse(0) >= count;
        });
    }
}
