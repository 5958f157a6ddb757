package io.tidewater.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.UUID;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends the same SQL to the source and to a real PostgreSQL, and compares the source with what it captured. */
@Slow
class PostgresDifferentialTest {
    private static TestPostgres postgres;
    private static TestSource source;
    private static Sql theirs;
    private static Sql ours;

    @BeforeAll
    static void start(@TempDir Path directory) throws SQLException {
        postgres = TestPostgres.start(15);

        theirs = new Sql(postgres.connect("postgres"));
        source = new TestSource(directory);
        ours = source.connect();
    }

    @AfterAll
    static void stop() throws SQLException, IOException {
        ours.close();
        theirs.close();
        source.close();
        postgres.close();
    }

    private static void assertSame(String sql, Object... parameters) {
        assertThat(ours.outcome(sql, parameters)).as(sql).isEqualTo(theirs.outcome(sql, parameters));
    }

    @Test
    void edgeCasesAgree() throws IOException, SQLException {
        SoftAssertions all = new SoftAssertions();
        for (String sql : Resources.readLines(Resources.getResource("same-as-postgres.sql"), UTF_8)) {
            all.check(() -> assertSame(sql));
        }
        all.assertAll();
        Captured.assertEqualsSource(source);
    }

    /** The driver would send each statement on its own, were it not for the simple protocol. */
    @ParameterizedTest
    @ValueSource(strings = {"SELEC", "INSERT INTO late VALUS (2)"})
    void nothingIsCommittedAheadOfASyntaxError(String mistake) throws SQLException {
        assertSame("ROLLBACK; DROP TABLE IF EXISTS late; CREATE TABLE late (id int PRIMARY KEY)");
        try (Sql simple = source.connect(source.nodes().getFirst().address(), "preferQueryMode=simple");
                var statement = simple.connection().createStatement()) {
            assertThatThrownBy(() -> statement.execute("INSERT INTO late VALUES (1); COMMIT; " + mistake))
                    .isInstanceOf(SQLException.class);
        }
        assertThat(ours.number("SELECT count(*) FROM late")).isZero();
    }

    @Test
    void nowIsWhenTheTransactionBegan() throws SQLException {
        assertSame("ROLLBACK; CREATE TABLE stamped (id int PRIMARY KEY, at timestamptz)");
        OffsetDateTime before = OffsetDateTime.now(ZoneOffset.UTC).minusNanos(1000);
        ours.run("BEGIN");
        OffsetDateTime after = OffsetDateTime.now(ZoneOffset.UTC);
        ours.run("INSERT INTO stamped VALUES (1, now()); COMMIT");

        assertThat(ours.run("SELECT id FROM stamped WHERE at BETWEEN ? AND ?", before, after))
                .containsExactly("1");
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void randomStatementsAgree(long seed) throws SQLException {
        assertSame("ROLLBACK; DROP TABLE IF EXISTS p, q; CREATE TABLE p %1$s; CREATE TABLE q %1$s"
                .formatted(RandomSql.COLUMNS));
        RandomSql statements = new RandomSql(seed);
        for (int i = 0; i < 700; i++) {
            // A statement that the driver has prepared fails, in both, when its columns change. This makes each one
            // new.
            assertSame(statements.next() + " -- " + i);
        }
        assertSame("COMMIT");
        Captured.assertEqualsSource(source);
    }

    @Test
    void parametersAgreeInTextAndBinaryAndAcrossDdl() {
        assertSame(
                "CREATE TABLE bound (id bigint PRIMARY KEY, n numeric(8,2), r real, t varchar(9), d date, z timestamptz, u uuid, y bytea)");
        for (int i = 0; i < 12; i++) {
            assertSame(
                    "INSERT INTO bound VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
                    i,
                    new BigDecimal("-1.005").multiply(BigDecimal.valueOf(i)),
                    0.1 * i,
                    "x".repeat(i),
                    LocalDate.of(1969, 12, 20 + i),
                    OffsetDateTime.parse("2024-03-10T01:30:00.000001+05:30").plusHours(i),
                    new UUID(-i, i),
                    new byte[] {0, (byte) i});
            assertSame("UPDATE bound SET n = n + ?, t = ? WHERE id <= ? AND n < ?", 0.5f, i, new BigDecimal("4.5"), 3L);
            if (i == 7) {
                assertSame("ALTER TABLE bound ALTER n TYPE numeric(28,2), ADD late int DEFAULT 3");
            }
        }
        assertSame("SELECT * FROM bound ORDER BY id");
    }

    @Test
    void aNameThatLeadsToPublicWorksUnderAnySearchPath() throws SQLException {
        assertSame(
                "BEGIN; SET search_path = ''; CREATE TABLE public.found (id int PRIMARY KEY); INSERT INTO public.found VALUES (1)");
        assertSame("SET search_path = staging, pg_catalog, PUBLIC");
        assertSame("SELECT * FROM found");
        assertSame("ROLLBACK");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(FORMAT csv, HEADER)", "(FORMAT csv, DELIMITER ';', NULL 'none')", "(FORMAT text)"})
    void copyReadsWhatPostgresWritesAndWritesTheSame(String options) throws SQLException, IOException {
        assertSame(
                "DROP TABLE IF EXISTS copied; CREATE TABLE copied (id int PRIMARY KEY, t text, y bytea, n int DEFAULT 4)");
        theirs.run(
                "INSERT INTO copied (id, t, y) VALUES (1, E'a,\"b\";\\n\\t\\\\', '\\x005c'), (2, '', NULL), (3, '\\.', ''), (4, 'none', NULL)");
        String data = theirs.copyOut("COPY copied (t, id, y) TO STDOUT " + options);

        assertThat(ours.copyIn("COPY copied (t, id, y) FROM STDIN " + options, new StringReader(data)))
                .isEqualTo(4);

        for (String what : List.of("copied", "(SELECT t FROM copied WHERE id > 1)")) {
            String copy = "COPY " + what + " TO STDOUT " + options;
            assertThat(ours.copyOut(copy)).isEqualTo(theirs.copyOut(copy));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT * FROM u WHERE id = 1 OR id = 2 | OR
            SELECT * FROM u WHERE id IN (1) | IN
            SELECT * FROM u JOIN u w ON true | JOIN
            SELECT sum(id) FROM u | sum
            SELECT id FROM u GROUP BY id | GROUP BY
            SELECT DISTINCT id FROM u | DISTINCT
            SELECT id FROM u ORDER BY v | ORDER BY
            SELECT id FROM u ORDER BY id DESC | DESC
            SELECT id FROM u FOR UPDATE | FOR UPDATE
            UPDATE u SET v = v / 2 | /
            UPDATE u SET v = (SELECT 1) | subquery
            DELETE FROM u WHERE v = id | column "id"
            DELETE FROM u RETURNING id | RETURNING
            INSERT INTO u SELECT * FROM u | SELECT
            INSERT INTO u VALUES (1, 1, 'NaN') | NaN
            CREATE INDEX ON u (v) | INDEX
            CREATE TABLE w (id int) | primary key
            CREATE TABLE w (id serial PRIMARY KEY) | serial
            CREATE TABLE w (id int PRIMARY KEY, v int UNIQUE) | UNIQUE
            CREATE TABLE w (id int PRIMARY KEY, v numeric) | numeric
            CREATE TABLE w (id int PRIMARY KEY, v jsonb) | jsonb
            CREATE TABLE w (id int PRIMARY KEY, _op text) | _op
            ALTER TABLE u ADD at timestamptz DEFAULT now() | constant
            ALTER TABLE u ALTER v TYPE smallint | smallint
            ALTER TABLE u DROP id | primary key
            BEGIN ISOLATION LEVEL SERIALIZABLE; DELETE FROM u | serializable
            VACUUM | VACUUM
            BEGIN; SET search_path = staging; SELECT current_schema() | search_path
            BEGIN; SET search_path = staging; DROP TABLE IF EXISTS u | search_path
            BEGIN; SET search_path = staging; TRUNCATE public.u, u | search_path
            BEGIN; PREPARE d AS DELETE FROM u; SET search_path = "Public"; EXECUTE d | search_path
            BEGIN; SET search_path = pg_temp, public; CREATE TABLE w (id int PRIMARY KEY) | search_path
            CREATE TABLE w (id int PRIMARY KEY, at timestamptz DEFAULT date '2025-01-01') | time zone
            ALTER TABLE u ADD day date DEFAULT timestamptz '2025-01-01 00:00+00'::date | time zone
            UPDATE u SET v = '12'::"char"::text::int | "char"
            UPDATE u SET v = '1'::name::int | name
            """)
    void whatOnlyPostgresHasIsRefusedByName(String sql, String name) throws SQLException {
        ours.run("CREATE TABLE IF NOT EXISTS u (id int PRIMARY KEY, v int, n numeric(4))");
        assertThatExceptionOfType(SQLException.class)
                .isThrownBy(() -> ours.run(sql))
                .withMessageContaining(name)
                .satisfies(e -> assertThat(e.getSQLState()).isEqualTo("0A000"));
        ours.run("ROLLBACK");
    }
}
