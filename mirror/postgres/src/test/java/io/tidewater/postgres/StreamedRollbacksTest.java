package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.Slow;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rollbacks to a savepoint after which PostgreSQL's stream lacks rows that the transaction kept. */
@Slow
class StreamedRollbacksTest extends OnEachVersion {
    private static final String NOTES = "INSERT INTO staging.notes SELECT 'note' FROM generate_series(1, 3000)";

    /** The sender puts it on its disk whole, and then reports no rollback of it. */
    private static final String LONG_NOTE = "INSERT INTO staging.notes VALUES (repeat('x', 10000000))";

    @BeforeEach
    void start() {
        rig.set("source.audit_interval", "1h");
        rig.set("source.tables", "public.*");
        rig.sql("""
                CREATE SCHEMA staging; CREATE TABLE staging.arrival (id int PRIMARY KEY);
                CREATE TABLE staging.notes (body text); ALTER TABLE staging.notes ALTER body SET STORAGE EXTERNAL;
                CREATE TABLE split (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE plain (id int PRIMARY KEY)""");
        rig.start();
        rig.settled();
    }

    @ParameterizedTest
    @CsvSource({
        "arrival, ALTER TABLE staging.arrival SET SCHEMA public",
        "split, ALTER TABLE split ATTACH PARTITION staging.arrival DEFAULT"
    })
    void rowsArriveInATableThatWasPublishedAmidUndoneWrites(String table, String arrival) throws SQLException {
        try (var session = new OpenSession(rig);
                var _ = new PausedSender(rig)) {
            session.run("INSERT INTO plain VALUES (0); SAVEPOINT batch; INSERT INTO staging.notes VALUES ('')");
            rig.sql(arrival);
            session.run(NOTES, "ROLLBACK TO batch; INSERT INTO %s VALUES (1), (2); COMMIT".formatted(table));
        }
        assertThat(rig.contents().get(table)).containsExactly("1", "2");
    }

    /** Nor does the sender repeat the table's columns, which it sent among the undone rows. */
    @Test
    void aRollbackThatIsNotReportedNeedsNoSecondReading() throws SQLException {
        rig.sql("CREATE TABLE docs (id int, body text); ALTER TABLE docs ALTER body SET STORAGE EXTERNAL");
        try (var session = new OpenSession(rig)) {
            session.run("INSERT INTO plain VALUES (1); SAVEPOINT kept; INSERT INTO plain VALUES (2)");
            session.stream("SAVEPOINT batch; INSERT INTO docs VALUES (1, repeat('x', 1000000))");
            session.run("ROLLBACK TO batch; INSERT INTO docs VALUES (2, 'kept'); COMMIT");
        }

        assertThat(rig.contents())
                .containsEntry("plain", List.of("1", "2"))
                .containsEntry("docs", rig.query("TABLE docs"));
        assertThat(rig.report().gauge("transactions_read_again_total")).hasValue(0);
    }

    @Test
    void aTableThatARollbackHasUnlockedCanBeAltered() throws SQLException {
        int id = MirrorRig.table(rig.settled(), "plain").id();
        try (var session = new OpenSession(rig)) {
            session.stream("SAVEPOINT batch; INSERT INTO plain SELECT generate_series(1, 3000)");
            session.run("ROLLBACK TO batch");
            rig.sql("ALTER TABLE plain ADD n int", "INSERT INTO plain VALUES (1, 1)");
            session.run("COMMIT");
        }
        rig.sql("INSERT INTO plain VALUES (2, 2)");

        assertThat(rig.contents()).containsEntry("plain", rig.query("TABLE plain"));
        assertThat(MirrorRig.table(rig.settled(), "plain").id()).isEqualTo(id);
        assertThat(rig.report().gauge("transactions_read_again_total")).hasValue(0);
    }

    @Test
    void aLoadThatSkipsItsDuplicatesNeedsNoSecondReading() {
        rig.sql("""
                DO $$ BEGIN FOR i IN 1..20000 LOOP
                  BEGIN INSERT INTO plain VALUES (i / 2); EXCEPTION WHEN unique_violation THEN END;
                END LOOP; END $$""");

        assertThat(rig.contents()).containsEntry("plain", rig.query("TABLE plain"));
        assertThat(rig.report().gauge("streamed_changes_total").orElseThrow()).isPositive();
        assertThat(rig.report().gauge("transactions_read_again_total")).hasValue(0);
    }

    @Test
    void aDescriptionAfterTheLastWriteNeedsNoSecondReading() throws SQLException {
        try (var session = new OpenSession(rig)) {
            session.stream("INSERT INTO plain SELECT generate_series(1, 3000)");
            rig.sql("SELECT %s.announce('split'::regclass)"
                    .formatted(SourceDatabase.of(rig.config()).name()));
            session.run("COMMIT");
        }

        assertThat(rig.contents().get("plain")).hasSize(3000);
        assertThat(rig.report().gauge("transactions_read_again_total")).hasValue(0);
    }

    @Test
    @KnownBug(value = "All tables wait while it is read again", failsWith = "second readings")
    void undoneDdlNeedsNoSecondReading() throws SQLException {
        try (var session = new OpenSession(rig)) {
            session.stream("SAVEPOINT batch; DROP TABLE split; INSERT INTO plain SELECT generate_series(1, 3000)");
            session.run("ROLLBACK TO batch; INSERT INTO plain VALUES (1); COMMIT");
        }

        assertThat(rig.contents().get("plain")).containsExactly("1");
        assertThat(rig.report().gauge("transactions_read_again_total"))
                .as("second readings")
                .hasValue(0);
    }

    @Test
    void aTransactionThatIsWorthACatchUpIsReadAgainByOne() throws Exception {
        rig.stopCapture();
        rig.set("source.catch_up_backlog", "20MB");
        rig.startCapture();
        rig.settled();
        try (var session = new OpenSession(rig)) {
            session.stream("SAVEPOINT batch; DROP TABLE split; INSERT INTO plain SELECT generate_series(1, 30000)");
            session.run("ROLLBACK TO batch; INSERT INTO plain VALUES (1), (2); COMMIT");
        }
        assertThat(rig.contents().get("plain")).containsExactly("1", "2");
        assertThat(rig.report().gauge("catch_ups_total").orElseThrow()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {NOTES, LONG_NOTE})
    void rowsArriveFromBetweenTwoUndoneDrops(String bulk) throws SQLException {
        rig.sql("INSERT INTO plain VALUES (0); DELETE FROM plain"); // A sender that has yet to meet the table only
        // fails.
        try (var session = new OpenSession(rig)) {
            session.run(
                    "SAVEPOINT first; DROP TABLE plain; ROLLBACK TO first; RELEASE first",
                    "CREATE SCHEMA other; CREATE TABLE fresh (id int PRIMARY KEY)");
            rig.settled();
            try (var _ = new PausedSender(rig)) {
                session.run("INSERT INTO plain VALUES (1), (2); SAVEPOINT second", bulk, "DROP TABLE plain");
            }
            rig.caughtUp();
            session.run("ROLLBACK TO second; COMMIT");
        }
        assertThat(rig.contents().get("plain")).containsExactly("1", "2");
    }
}
