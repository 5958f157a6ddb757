package io.tidewater.cluster.routes;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.corpus.Verdicts;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * No query gets the plan or the answer of another. Long runs of queries that look alike go to one query node over
 * several connections, while settings, rows and schemas change, and each answer must be PostgreSQL's.
 */
class CachesIT {
    private static final long SEED = Long.getLong("tidewater.seed", 1);
    private static final int ROUNDS = Integer.getInteger("tidewater.rounds", 16);
    private static final int QUERIES_PER_ROUND = 75;
    private static final List<String> TABLES = List.of("public.one", "public.two", "other.one");

    private static final List<String> SETTINGS = List.of(
            "SET TimeZone = 'UTC'",
            "SET TimeZone = 'America/Los_Angeles'",
            "SET TimeZone = 'Asia/Tokyo'",
            "SET DateStyle = DMY",
            "SET DateStyle = MDY",
            "SET IntervalStyle = iso_8601",
            "SET IntervalStyle = postgres",
            "SET search_path = other, public",
            "SET search_path = public, other");

    /** Each {@code %1$s} is a table. */
    private static final List<String> CHANGES = List.of(
            "UPDATE %1$s SET a = b, b = a, x = y, y = x WHERE random() < 0.5",
            "UPDATE %1$s SET early = late, late = early + interval '5 hours', c = (random() * 4)::int",
            "DELETE FROM %1$s WHERE id = (SELECT max(id) FROM %1$s)",
            "INSERT INTO %1$s (id, a, c, x, late) SELECT max(id) + 1, 2, 3, 'q', '2026-03-04 03:00Z' FROM %1$s",
            "ALTER TABLE %1$s RENAME a TO t; ALTER TABLE %1$s RENAME b TO a; ALTER TABLE %1$s RENAME t TO b",
            "ALTER TABLE %1$s DROP c; ALTER TABLE %1$s ADD c bigint DEFAULT 2",
            "ALTER TABLE %1$s DROP c; ALTER TABLE %1$s ADD c numeric(5, 1) DEFAULT 3",
            "ALTER TABLE public.one RENAME TO t; ALTER TABLE two RENAME TO one; ALTER TABLE t RENAME TO two");

    /** Two connections that have had the same settings. */
    private record Twins(Connection source, Connection mirror) {}

    private final Random random = new Random(SEED);

    @Test
    void lookalikeQueriesEachGetTheirOwnAnswer(@TempDir Path folder) throws Exception {
        try (var postgres = TestPostgres.start(15, "jit = off")) {
            Corpus.createDatabase(postgres, "alike");
            Connection writer = postgres.connect("alike");
            create(writer);
            try (var cluster =
                    TestCluster.small(folder, "--source", postgres.url("alike"), "--set", "apply.interval=200ms")) {
                List<Twins> sessions = new ArrayList<>();
                for (Connection mirror : List.of(
                        cluster.mirror("live"), cluster.mirror("live"), cluster.mirror("applied"), analyst(cluster))) {
                    // Java computes so few rows anew each time.
                    sessions.add(new Twins(postgres.connect("alike"), QueryExecutor.DUCKDB.chosenIn(mirror)));
                }
                sessions.add(new Twins(postgres.connect("alike"), cluster.mirror("live")));
                var queries = new LookalikeQueries(random);
                for (int round = 0; round < ROUNDS; round++) {
                    change(writer, sessions);
                    compare(queries, sessions);
                }
                assertThat(cluster.reports())
                        .anyMatch(node -> node.gauges()
                                        .getOrDefault("result_cache_hits_total", 0)
                                        .longValue()
                                > ROUNDS);
            }
        }
    }

    private void create(Connection writer) throws SQLException {
        update(writer, "CREATE SCHEMA other; SELECT setseed(" + random.nextDouble() + ")");
        for (String table : TABLES) {
            update(writer, """
                CREATE TABLE %1$s (id int PRIMARY KEY, a int, b int, c int, x text, y text, early timestamptz, late timestamptz);
                INSERT INTO %1$s SELECT id, nullif((random() * 4)::int, 0), random() * 4, random() * 4,
                    chr(112 + (random() * 2)::int), chr(112 + (random() * 2)::int),
                    timestamptz '2026-03-03 12:00Z' + (random() * 24)::int * interval '1 hour',
                    timestamptz '2026-03-03 12:00Z' + (random() * 48)::int * interval '1 hour'
                FROM generate_series(1, 20) id""".formatted(table));
        }
    }

    private static Connection analyst(TestCluster cluster) throws SQLException {
        String exports = cluster.run("user add", "ana", "--all").succeeded().out();
        URI url = URI.create(exports.lines().findFirst().orElseThrow().replaceAll(".*'(.*)'", "$1"));
        return DriverManager.getConnection(
                "jdbc:postgresql://%s:%d/live".formatted(url.getHost(), url.getPort()),
                "ana",
                url.getUserInfo().substring("ana:".length()));
    }

    private void change(Connection writer, List<Twins> sessions) throws SQLException {
        update(writer, any(CHANGES).formatted(any(TABLES)));
        String position = rows(writer, TestCluster.WRITTEN_SO_FAR).getFirst();
        for (Twins session : sessions) {
            update(session.mirror(), "SET tidewater.min_position = " + position);
        }
    }

    private void compare(LookalikeQueries queries, List<Twins> sessions) throws SQLException {
        for (int i = 0; i < QUERIES_PER_ROUND; i++) {
            Probe query = queries.next();
            // Twice, so that one text also meets other settings and users.
            for (Twins session : List.of(any(sessions), any(sessions))) {
                if (random.nextInt(10) == 0) {
                    String setting = any(SETTINGS);
                    update(session.source(), setting);
                    update(session.mirror(), setting);
                }
                Verdicts verdicts = Verdicts.of(
                        List.of(query),
                        probe -> Answer.of(session.source(), probe),
                        probe -> Answer.of(session.mirror(), probe),
                        0);
                assertThat(verdicts.same())
                        .as("seed %d: %s %s%s%s", SEED, query, verdicts, verdicts.wrong(), verdicts.refused())
                        .isOne();
            }
        }
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
