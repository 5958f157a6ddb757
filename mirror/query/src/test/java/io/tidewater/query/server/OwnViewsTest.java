package io.tidewater.query.server;

import static io.tidewater.query.server.TestServer.failure;
import static io.tidewater.query.server.TestServer.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Environment;
import io.tidewater.query.view.OwnObjectLog;
import io.tidewater.query.view.OwnObjects;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The mirror's own schemas and views. {@code OwnViewsIT} has their grants, and changes at the source. */
class OwnViewsTest {
    @TempDir
    static Path dir;

    private static TestServer server;
    private Connection writer;
    private Connection other;

    @BeforeAll
    static void start() {
        server = new TestServer(dir, Map.of());
        server.commitNumbers(10);
        server.users.refresh();
    }

    @AfterAll
    static void stop() {
        server.close();
    }

    @BeforeEach
    void createModels() throws SQLException {
        writer = server.connect();
        other = server.connect();
        rows(writer, """
                DROP SCHEMA IF EXISTS m CASCADE; CREATE SCHEMA m; CREATE VIEW m.low AS SELECT * FROM numbers WHERE n <= 3;
                CREATE VIEW live.m.total (t) AS SELECT sum(low.n) FROM "live"."m"."low"
                """);
    }

    @AfterEach
    void disconnect() throws SQLException {
        writer.close();
        other.close();
    }

    @Test
    void aViewThatIsSwappedInTakesOverItsReadersAtTheCommit() throws SQLException {
        rows(writer, """
                BEGIN; CREATE VIEW m.tmp AS SELECT n FROM numbers WHERE n <= 4;
                ALTER TABLE m.low RENAME TO backup; ALTER TABLE m.tmp RENAME TO low""");
        assertThat(rows(writer, "TABLE m.total")).containsExactly("10");
        assertThat(rows(other, "TABLE m.total")).containsExactly("6");
        rows(writer, "COMMIT; DROP VIEW m.backup CASCADE");
        assertThat(rows(other, "TABLE m.total")).containsExactly("10");
    }

    @Test
    void aRefusalSaysWhatToDoInstead() {
        assertThatThrownBy(() -> rows(writer, "CREATE VIEW m.v AS SELECT to_tsvector('a')"))
                .hasMessageContaining("Create it at the source");
        assertThatThrownBy(() -> rows(writer, "GRANT SELECT ON m.low TO ana")).hasMessageContaining("tidewater user");
    }

    @Test
    void readersFollowRenamesAndGoWithACascade() throws SQLException {
        rows(writer, "ALTER VIEW m.low RENAME TO few; ALTER SCHEMA m RENAME TO k");
        assertThat(rows(other, "TABLE k.total")).containsExactly("6");
        rows(writer, "ALTER SCHEMA k RENAME TO m; DROP VIEW m.few CASCADE");
        assertThat(failure(other, "TABLE m.total")).isEqualTo("42P01");
    }

    @Test
    void rollbacksUndoChanges() throws SQLException {
        rows(
                writer,
                "BEGIN; CREATE OR REPLACE VIEW m.low AS SELECT 7 AS n; SAVEPOINT s; DROP SCHEMA m CASCADE; ROLLBACK TO s");
        assertThat(rows(writer, "TABLE m.total")).containsExactly("7");
        rows(writer, "ROLLBACK");
        assertThat(rows(writer, "TABLE m.total")).containsExactly("6");
    }

    @Test
    void concurrentWritersBothCommitUnlessTheyTakeOneName() throws SQLException {
        rows(writer, "BEGIN; CREATE VIEW m.a AS SELECT 1 AS a");
        rows(other, "CREATE VIEW m.b AS SELECT 2 AS b");
        rows(writer, "COMMIT; BEGIN; DROP VIEW m.a; CREATE VIEW m.c AS SELECT 0 AS c");
        rows(other, "CREATE VIEW m.c AS SELECT 3 AS c");
        assertThat(failure(writer, "COMMIT")).isEqualTo("42P07");
        assertThat(rows(writer, "SELECT * FROM m.a, m.b, m.c")).containsExactly("1|2|3");
    }

    @Test
    void aWriterSeesAnotherNodesChangeAtOnceAndOldEntriesAreDeleted() throws SQLException {
        var elsewhere = new OwnObjectLog(server.store, Environment.SYSTEM);
        elsewhere.refresh();
        OwnObjects first = elsewhere.current();
        rows(writer, "CREATE OR REPLACE VIEW m.low AS SELECT 7 AS n");
        assertThat(rows(writer, "TABLE m.total")).containsExactly("7");
        for (int i = 0; i < 200; i++) {
            elsewhere.update(_ -> first);
        }
        assertThat(rows(writer, "TABLE m.total")).containsExactly("6");
        assertThat(server.store.list("views/", "", 1000)).hasSizeLessThan(140);
    }

    @Test
    void namesAndLiteralsKeepTheMeaningOfTheirCreation() throws SQLException {
        rows(writer, """
                SET TimeZone = 'Asia/Tokyo'; SET search_path = m;
                CREATE VIEW dawn AS SELECT t, timestamptz '2027-01-01 09:00' AS at FROM total""");
        rows(other, "SET TimeZone = 'UTC'");
        assertThat(rows(other, "WITH total AS (SELECT 0 AS t) SELECT t, at::text FROM m.dawn"))
                .containsExactly("6|2027-01-01 00:00:00+00");
    }

    @Test
    void theCatalogDescribesThem() throws SQLException {
        rows(
                writer,
                "COMMENT ON VIEW m.total IS $x$all$x$; COMMENT ON COLUMN live.m.total.t IS 'sum'; COMMENT ON SCHEMA m IS 'models'");
        assertThat(
                        rows(
                                other,
                                "SELECT table_name, column_name, data_type FROM information_schema.columns WHERE table_schema = 'm' ORDER BY 1"))
                .containsExactly("low|n|bigint", "total|t|numeric");
        assertThat(
                        rows(
                                other,
                                "SELECT obj_description(oid), col_description(oid, 1), obj_description(relnamespace, 'pg_namespace') FROM pg_class WHERE relname = 'total'"))
                .containsExactly("all|sum|models");
        assertThat(rows(other, "SELECT definition FROM pg_views WHERE viewname = 'low'"))
                .containsExactly(" SELECT * FROM numbers WHERE n <= 3;");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP VIEW m.low | 2BP01
            DROP SCHEMA m | 2BP01
            DROP VIEW m.absent | 42P01
            DROP VIEW numbers | 25006
            DROP SCHEMA public CASCADE | 25006
            ALTER TABLE numbers RENAME TO figures | 25006
            CREATE TABLE kept AS TABLE numbers | 25006
            BEGIN READ ONLY; DROP VIEW m.total | 25006
            CREATE SCHEMA m | 42P06
            CREATE SCHEMA public | 42P06
            CREATE SCHEMA pg_mine | 42939
            CREATE VIEW numbers AS SELECT 1 | 42P07
            CREATE VIEW absent.v AS SELECT 1 | 3F000
            CREATE VIEW elsewhere.m.v AS SELECT 1 | 0A000
            CREATE VIEW m.v AS SELECT n, n FROM numbers | 42701
            CREATE VIEW m.v AS SELECT absent FROM numbers | 42703
            CREATE OR REPLACE VIEW m.low AS SELECT 1 AS other | 42P16
            CREATE OR REPLACE VIEW m.low AS SELECT t AS n FROM m.total; TABLE m.low | 42P17
            CREATE VIEW m.numbers AS SELECT 1; SET search_path = m, public; TABLE numbers | 42P09
            """)
    void aStatementThatDoesNotFitFailsAndChangesNothing(String sql, String state) throws SQLException {
        assertThat(failure(writer, sql)).isEqualTo(state);
        assertThat(rows(other, "TABLE m.total")).containsExactly("6");
    }
}
