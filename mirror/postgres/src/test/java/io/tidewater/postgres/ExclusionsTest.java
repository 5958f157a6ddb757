package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.Exclusions;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.SourceNames;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The values of an excluded column must not reach the mirror by any road. */
@Slow
class ExclusionsTest extends OnEachVersion {
    @Test
    void partitionsAndChildrenKeepTheirParentsExclusions() {
        rig.sql(
                "CREATE TABLE users (id int, password text) PARTITION BY LIST (id); CREATE TABLE old PARTITION OF users DEFAULT",
                "CREATE TABLE admins (id int, password text); INSERT INTO users VALUES (1, 'hidden')");
        rig.allowEverythingNew();
        rig.set("source.exclude_columns", "users.password,admins.password");
        rig.start();
        rig.sql(
                "ALTER TABLE users DETACH PARTITION old",
                "CREATE TABLE chiefs () INHERITS (admins); INSERT INTO chiefs VALUES (2, 'hidden')");

        assertThat(rig.contents()).isEqualTo(Map.of("users", List.of(), "old", List.of("1"), "chiefs", List.of("2")));
    }

    @Test
    void whatIsExcludedStaysOutEvenWhenRenamed() throws IOException {
        rig.sql(
                "CREATE TABLE users (id int PRIMARY KEY, password text); INSERT INTO users VALUES (1, 'hidden')",
                "CREATE TABLE tokens (password int PRIMARY KEY, owner int); INSERT INTO tokens VALUES (1, 7), (2, 7)",
                "CREATE TABLE audit_log (id int); INSERT INTO audit_log VALUES (1); CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app");
        rig.set("source.allow_tables", "mine");
        rig.set("source.exclude_columns", "password");
        rig.set("source.exclude_tables", "public.audit_*");
        rig.start();
        rig.sql(
                "ALTER TABLE users RENAME password TO pass; INSERT INTO users VALUES (2, 'hidden'); UPDATE audit_log SET id = 2",
                "DELETE FROM tokens WHERE password = 1",
                "SET ROLE app; CREATE TABLE mine (id int, password text); INSERT INTO mine VALUES (3, 'hidden'); RESET ROLE");
        assertThat(rig.contents())
                .isEqualTo(Map.of("users", List.of("1", "2"), "tokens", List.of("7"), "mine", List.of("3")));

        rig.stopCapture();
        rig.set("source.exclude_columns", "");
        rig.set("source.revision", "2");
        rig.set("source.exclude_tables", "mine,tokens");
        rig.startCapture();
        Eventually.until(
                "the new settings hold",
                () -> rig.contents()
                        .equals(Map.of("users", List.of("1|hidden", "2|hidden"), "audit_log", List.of("2"))));
    }

    @Test
    void aTableLeavesAndJoinsInOneCommitThoughALaterOneIsLocked() throws IOException, SQLException {
        rig.sql("""
                CREATE SCHEMA front; CREATE TABLE front.invoices (); CREATE TABLE invoices (id int PRIMARY KEY);
                CREATE TABLE shipments (id int PRIMARY KEY); CREATE TABLE audit (id int PRIMARY KEY);
                CREATE SCHEMA late; CREATE TABLE late.invoices ()""");
        rig.set("source.exclude_tables", "front.invoices,late.invoices");
        rig.start();
        rig.stopCapture();
        rig.set("source.exclude_tables", "shipments,audit");
        try (Connection report = rig.connect()) {
            report.setAutoCommit(false);
            report.createStatement().execute("TABLE audit");
            rig.startCapture();
            rig.awaitProblem("Waiting for a lock on public.audit");
            rig.sql("INSERT INTO invoices VALUES (1); INSERT INTO shipments VALUES (1)");
            rig.caughtUp();
            Snapshot mirror = rig.published();
            assertThat(mirror.tables())
                    .extracting(table -> table.namespace() + "." + table.name())
                    .containsExactlyInAnyOrder("front.invoices", "public.invoices", "public.audit");
            assertThat(SourceNames.of(mirror.database()).hasRelation("late", "invoices"))
                    .isTrue();
        }
    }

    @Test
    void allTablesThatAreOutOfReachLeaveWithTheFirst() {
        Roles.install(rig, false);
        rig.sql("""
                CREATE SCHEMA far; GRANT USAGE, CREATE ON SCHEMA far TO owner; SET ROLE owner;
                CREATE TABLE far.first (id int PRIMARY KEY); CREATE TABLE far.second (id int PRIMARY KEY); RESET ROLE""");
        rig.start();
        rig.sql("""
                REVOKE USAGE ON SCHEMA far FROM owner; SET ROLE mirror;
                SELECT %s.prepare_table(oid, true) FROM pg_class WHERE relname = 'first'; RESET ROLE""".formatted(SourceDatabase.of(rig.config()).name()));
        long end = rig.endOfLog();
        rig.caughtUp();
        assertThat(rig.at(end).tables()).isEmpty();
    }

    @Test
    void aCopyOfAnExcludedColumnIsWithheldUntilItIsAllowed() throws IOException {
        rig.sql(
                "CREATE TABLE vault (id int PRIMARY KEY, pin int); INSERT INTO vault VALUES (1, 1234)",
                "CREATE TABLE chips (pin int, code int); INSERT INTO chips VALUES (7, 8)");
        rig.allowEverythingNew();
        rig.set("source.exclude_columns", "vault.pin");
        rig.start();
        rig.sql(
                "CREATE TABLE backup AS SELECT * FROM vault; EXPLAIN ANALYZE CREATE TABLE unseen AS SELECT * FROM vault",
                "CREATE TABLE grown (id int); ALTER TABLE grown ADD pin int; INSERT INTO grown SELECT * FROM vault",
                "ALTER TABLE vault RENAME pin TO code; ALTER TABLE chips ADD n int",
                "CREATE TABLE swap (LIKE vault INCLUDING ALL); INSERT INTO swap SELECT * FROM vault",
                "DROP TABLE vault; ALTER TABLE swap RENAME TO vault; ALTER TABLE backup RENAME pin TO old");
        rig.stopCapture();
        rig.startCapture();
        Eventually.until("all tables are there", () -> rig.contents().size() == 5);
        List<String> id = List.of("1");
        assertThat(rig.contents())
                .isEqualTo(Map.of("vault", id, "backup", id, "unseen", id, "grown", id, "chips", List.of("7|8|null")));
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            assertThat(Exclusions.withheld(link).getFirst())
                    .contains("public.backup.old, public.grown.pin, public.unseen.pin, public.vault.code.");
        }

        rig.stopCapture();
        rig.set("source.exclude_columns", "vault.pin,chips.n");
        rig.set("source.allow_columns", "*,grown.pin,chips.n");
        rig.startCapture();
        Map<String, List<String>> allowed =
                Map.of("vault", id, "backup", id, "unseen", id, "grown", List.of("1|1234"), "chips", List.of("7|8"));
        Eventually.until("only the allowed column appears", () -> rig.contents().equals(allowed));
    }

    @Test
    void aColumnThatIsGeneratedFromAnExcludedOneIsWithheld() {
        rig.sql(
                "CREATE TABLE vault (id int PRIMARY KEY, pin int, digits text GENERATED ALWAYS AS (pin::text) STORED)",
                "INSERT INTO vault VALUES (1, 1234)");
        rig.set("source.exclude_columns", "vault.pin");
        rig.start();
        assertThat(rig.contents()).isEqualTo(Map.of("vault", List.of("1")));
    }

    @Test
    void aMistypedExclusionIsRefusedAfterTheFirstStartToo() throws IOException {
        rig.sql("CREATE TABLE vault (id int PRIMARY KEY, pin int); INSERT INTO vault VALUES (1, 1234)");
        rig.set("source.exclude_columns", "vault.pin");
        rig.start();
        for (String pattern : List.of("valut.pin", "vault.pn*", "vault.ctid")) {
            rig.stopCapture();
            rig.set("source.exclude_columns", pattern);
            rig.startCapture();
            rig.awaitProblem("names '%s', which the database does not have".formatted(pattern));
        }
        Snapshot mirror = rig.published();
        assertThat(MirrorRig.rows(mirror, MirrorRig.table(mirror, "vault"))).containsExactly("1");
    }
}
