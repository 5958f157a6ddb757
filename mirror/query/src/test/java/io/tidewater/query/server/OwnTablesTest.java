package io.tidewater.query.server;

import static io.tidewater.query.server.TestServer.failure;
import static io.tidewater.query.server.TestServer.rows;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Environment;
import io.tidewater.query.table.FileSweep;
import io.tidewater.query.view.OwnObjectLog;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.SeededEnvironment;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** The mirror's own tables on one node. {@code OwnTablesIT} compares them with PostgreSQL's, and {@code OwnViewsIT} has their grants. */
class OwnTablesTest {
    private static final Duration RETENTION = Duration.ofMinutes(15);

    @TempDir
    Path dir;

    private TestServer server;
    private Connection writer;
    private Connection other;

    @BeforeEach
    void start() throws SQLException {
        server = new TestServer(dir, Map.of("tables.schema_quota", "1MB"));
        server.commitNumbers(10);
        server.users.refresh();
        writer = server.connect();
        other = server.connect();
        rows(writer, "CREATE SCHEMA m; CREATE TABLE m.t AS SELECT n FROM numbers WHERE n <= 3");
    }

    @AfterEach
    void stop() throws SQLException {
        writer.close();
        other.close();
        server.close();
    }

    private String sum(Connection reader) throws SQLException {
        return rows(reader, "SELECT coalesce(sum(n), 0) FROM m.t").getFirst();
    }

    private int files() {
        return server.store.list("own/", "", 1000).size();
    }

    @Test
    void ofTwoWritersTheLaterFailsUnlessBothChangesFit() throws SQLException {
        String swap = "CREATE TABLE m.u AS TABLE m.t; DROP TABLE m.t; ALTER TABLE m.u RENAME TO t";
        record Race(String later, String earlier, String state, String sum) {}
        for (Race race : List.of(
                new Race("INSERT INTO m.t VALUES (10)", "INSERT INTO m.t VALUES (20)", null, "36"),
                new Race("DELETE FROM m.t WHERE n = 1", "INSERT INTO m.t VALUES (20)", null, "25"),
                new Race("INSERT INTO m.t VALUES (10)", "TRUNCATE m.t", null, "10"),
                new Race("DELETE FROM m.t WHERE n = 1", "DELETE FROM m.t WHERE n = 2", "40001", "4"),
                new Race("TRUNCATE m.t", "INSERT INTO m.t VALUES (20)", "40001", "26"),
                new Race(swap, "INSERT INTO m.t VALUES (20)", "40001", "26"),
                new Race("INSERT INTO m.t VALUES (10)", swap, "40001", "6"),
                new Race("TRUNCATE m.t; CREATE TABLE m.x (n int)", "CREATE VIEW m.x AS SELECT 1", "40001", "6"))) {
            rows(writer, "TRUNCATE m.t; INSERT INTO m.t VALUES (1), (2), (3)");
            rows(writer, "BEGIN; " + race.later);
            rows(other, race.earlier);
            assertThat(failure(writer, "COMMIT")).as("%s", race).isEqualTo(race.state);
            assertThat(sum(other)).as("%s", race).isEqualTo(race.sum);
        }
    }

    @Test
    void aRepeatableReadKeepsItsRowsAndSeesItsOwn() throws SQLException {
        rows(other, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        assertThat(sum(other)).isEqualTo("6");
        rows(writer, "INSERT INTO m.t VALUES (10)");
        rows(other, "INSERT INTO m.t VALUES (100)");
        assertThat(sum(other)).isEqualTo("106");
        rows(other, "COMMIT");
        assertThat(sum(other)).isEqualTo("116");
    }

    @Test
    void aCommitWhoseReplyIsLostCountsOnce() throws SQLException {
        server.wayToStore.once(FaultyStore.Verb.CREATE, "views/", () -> {}, FaultyStore.Fault.REPLY_LOST);
        rows(writer, "INSERT INTO m.t VALUES (10)");
        assertThat(sum(other)).isEqualTo("16");
    }

    @Test
    void aCommitThatSleepsUntilItsEntryIsGoneIsNotMadeAgain() throws SQLException {
        var elsewhere = new OwnObjectLog(server.store, Environment.SYSTEM);
        var once = new AtomicBoolean();
        server.wayToStore.follow(new FaultyStore.Script() {
            @Override
            public FaultyStore.Fault before(FaultyStore.Verb verb, String key) {
                return FaultyStore.Fault.NONE;
            }

            @Override
            public void after(FaultyStore.Verb verb, String key) {
                if (verb == FaultyStore.Verb.CREATE && key.startsWith("views/") && !once.getAndSet(true)) {
                    IntStream.range(0, 100).forEach(_ -> elsewhere.update(same -> same));
                }
            }
        });
        assertThat(failure(writer, "INSERT INTO m.t VALUES (10)")).isEqualTo("40003");
        assertThat(sum(other)).isEqualTo("16");
    }

    @Test
    void otherQueriesKeepTheirPlans() throws SQLException {
        rows(other, "SELECT count(*) FROM numbers");
        rows(other, "SELECT count(*) FROM numbers");
        sum(other);
        sum(other);
        rows(writer, "INSERT INTO m.t VALUES (10)");
        double before = server.metrics.gauge("translations_total").orElseThrow();
        assertThat(sum(other)).isEqualTo("16");
        rows(writer, "DROP TABLE m.t");
        rows(other, "SELECT count(*) FROM numbers");
        assertThat(server.metrics.gauge("translations_total").orElseThrow()).isEqualTo(before);
    }

    @Test
    void smallWritesAreMerged() throws SQLException {
        for (int i = 0; i < 100; i++) {
            rows(writer, "INSERT INTO m.t VALUES (1)");
        }
        assertThat(sum(other)).isEqualTo("106");
        assertThat(server.users.views().state().keys()).hasSizeLessThan(20);
    }

    @Test
    void filesGoOnceNoReadAndNoCommitCanNeedThem() throws SQLException {
        rows(writer, "CREATE TABLE m.dropped AS TABLE numbers; COMMIT; DROP TABLE m.dropped");
        rows(writer, "BEGIN; INSERT INTO m.t VALUES (10)");
        var clock = new SeededEnvironment(1);
        clock.sleep(Duration.between(clock.now(), Instant.now()).plus(RETENTION.multipliedBy(3)));
        var sweep = new FileSweep(server.store, server.users.views(), clock, RETENTION);
        sweep.run();
        clock.sleep(RETENTION);
        sweep.run();
        assertThat(files()).isEqualTo(3);
        assertThat(failure(writer, "COMMIT")).isEqualTo("72000");

        rows(writer, "INSERT INTO m.t VALUES (20)");
        clock.sleep(RETENTION);
        sweep.run();
        assertThat(files()).isEqualTo(2);
        assertThat(sum(other)).isEqualTo("26");
    }

    @Test
    void aSchemaKeepsToItsQuotaAlsoUnderTwoWriters() throws SQLException {
        String fill = "CREATE TABLE m.%s AS SELECT md5(n::text) FROM generate_series(1, %d) n";
        assertThatThrownBy(() -> rows(writer, fill.formatted("large", 100_000))).hasMessageContaining("quota of 1 MB");
        Eventually.until("its files are gone", () -> files() == 1);
        rows(writer, "BEGIN; " + fill.formatted("a", 35_000));
        rows(other, fill.formatted("b", 35_000));
        assertThat(failure(writer, "COMMIT")).isEqualTo("53100");
    }

    @Test
    void copyTakesCsvAsPeopleSaveItOrChangesNothing() throws SQLException, IOException {
        rows(writer, "CREATE TABLE m.c (id int NOT NULL, name text, day date); SET DateStyle = 'ISO, DMY'");
        CopyManager copies = writer.unwrap(PGConnection.class).getCopyAPI();
        String copy = "COPY m.c FROM STDIN (FORMAT csv, HEADER match, DELIMITER ';'%s)";
        copies.copyIn(
                copy.formatted(""),
                new ByteArrayInputStream("\uFEFFid;name;day\r\n1;\"a;\"\"é\r\n\";01.02.2027\r\n2;;".getBytes(UTF_8)));
        byte[] older = "id;name;day\n3;é;\n".getBytes(ISO_8859_1);
        copies.copyIn(copy.formatted(", ENCODING 'windows-1252'"), new ByteArrayInputStream(older));

        assertThatThrownBy(() -> copies.copyIn(copy.formatted(""), new ByteArrayInputStream(older)))
                .hasFieldOrPropertyWithValue("SQLState", "22021");
        Map.of(
                        "4;a;\n5;b;soon",
                        "COPY c, line 3, column day: \"soon\"",
                        "4;a;\n;b;",
                        "not-null",
                        "4;\"a;",
                        "unterminated",
                        "4;a",
                        "missing data")
                .forEach((data, problem) -> assertThatThrownBy(
                                () -> copies.copyIn(copy.formatted(""), new StringReader("id;name;day\n" + data)))
                        .hasMessageContaining(problem));
        assertThat(rows(other, "SELECT id, coalesce(name, '-'), coalesce(day::text, '-') FROM m.c ORDER BY 1"))
                .containsExactly("1|a;\"é\r\n|2027-02-01", "2|-|-", "3|é|-");
    }

    @Test
    void aTemporaryTableGoesToTheCompanionOnlyWhenItMust() throws SQLException {
        rows(writer, "CREATE TEMP TABLE s AS TABLE m.t; ANALYZE s; DELETE FROM s WHERE n = 1; INSERT INTO m.t TABLE s");
        assertThat(sum(other)).isEqualTo("11");
        assertThat(server.metrics.gauge("companion_starts_total").orElseThrow()).isZero();

        rows(writer, "BEGIN; UPDATE s SET n = n * 10");
        assertThat(rows(writer, "SELECT sum(n) FROM s")).containsExactly("50");
        assertThat(failure(writer, "INSERT INTO m.t TABLE s")).isEqualTo("0A000");
        rows(writer, "ROLLBACK; INSERT INTO m.t TABLE s; DISCARD TEMP");
        assertThat(sum(other)).isEqualTo("16");
        Eventually.until(
                "its files are gone",
                () -> server.store.list("temporary/", "", 1).isEmpty());
    }

    @Test
    void whatIsNotEnforcedIsRefusedAndChangesNothing() throws SQLException {
        rows(writer, "CREATE VIEW m.v AS TABLE m.t; CREATE MATERIALIZED VIEW m.later AS TABLE m.t WITH NO DATA");
        for (String line : """
                CREATE TABLE m.u (n int PRIMARY KEY) | 0A000
                CREATE TABLE m.u (n int, UNIQUE (n)) | 0A000
                CREATE TABLE m.u (n int DEFAULT 1) | 0A000
                CREATE TABLE m.u (n int CHECK (n > 0)) | 0A000
                CREATE TABLE m.u (n serial) | 0A000
                CREATE TABLE m.u (LIKE m.t) | 0A000
                CREATE TABLE m.u (n int) PARTITION BY RANGE (n) | 0A000
                CREATE TABLE m.u AS SELECT ROW(1, 2) | 0A000
                CREATE TABLE m.u AS SELECT hashtext('') | 0A000
                CREATE UNIQUE INDEX ON m.t (n) | 0A000
                ALTER TABLE m.t ADD PRIMARY KEY (n) | 0A000
                ALTER TABLE m.t RENAME n TO k | 0A000
                UPDATE m.t SET n = 1 | 0A000
                INSERT INTO m.t VALUES (1) ON CONFLICT DO NOTHING | 0A000
                DELETE FROM m.t RETURNING * | 0A000
                INSERT INTO m.v VALUES (1) | 0A000
                INSERT INTO elsewhere.m.t VALUES (1) | 0A000
                WITH s AS (SELECT 1) INSERT INTO m.t TABLE s | 0A000
                BEGIN ISOLATION LEVEL SERIALIZABLE; TRUNCATE m.t | 0A000
                CREATE TABLE m.u (n int, n int) | 42701
                CREATE TABLE m.v (n int) | 42P07
                CREATE TABLE absent.u (n int) | 3F000
                INSERT INTO m.t (absent) VALUES (1) | 42703
                INSERT INTO m.t VALUES (true) | 42804
                INSERT INTO m.t SELECT 1 / (n - 9) FROM numbers | 22012
                DELETE FROM m.t WHERE n = 1 LIMIT 1 | 42601
                TRUNCATE m.later | 42809
                DROP VIEW m.t | 42809
                DROP TABLE m.t | 2BP01
                TABLE m.later | 55000
                UPDATE numbers SET n = 1 | 25006
                TRUNCATE m.t, numbers | 25006
                ALTER TABLE m.t SET SCHEMA public | 25006
                BEGIN READ ONLY; TRUNCATE m.t | 25006
                """.lines().toList()) {
            int bar = line.lastIndexOf('|');
            assertThat(failure(writer, line.substring(0, bar))).as(line).isEqualTo(line.substring(bar + 2));
            rows(writer, "ROLLBACK");
        }
        assertThat(sum(other)).isEqualTo("6");
    }
}
