package io.tidewater.cluster.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.tidewater.cluster.MirroredPostgres;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.corpus.Tpch;
import io.tidewater.testkit.corpus.Verdicts;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** A PostgreSQL and its mirror, with changes pending, give the same answers over the wire. */
class DialectIT {
    private interface Checks {
        void run(Pair pair) throws SQLException;
    }

    private record Pair(Connection source, Connection live) {
        Verdicts compare(String name, List<Probe> queries, String zone, double tolerance) throws SQLException {
            TestCluster.update(source, "SET TimeZone = '" + zone + "'");
            TestCluster.update(live, "SET TimeZone = '" + zone + "'");
            Map<Probe, Answer> expected = Maps.toMap(queries, probe -> Answer.of(source, probe));
            Verdicts inDuckDb = compare(QueryExecutor.DUCKDB, name, queries, expected, zone, tolerance);
            Verdicts inJava = compare(QueryExecutor.JAVA, name, queries, expected, zone, tolerance);
            assertThat(inJava.same()).isGreaterThanOrEqualTo(inDuckDb.same());
            assertThat(inJava.failedAlike())
                    .hasSizeGreaterThanOrEqualTo(inDuckDb.failedAlike().size());
            return inDuckDb;
        }

        private Verdicts compare(
                QueryExecutor executor,
                String name,
                List<Probe> queries,
                Map<Probe, Answer> expected,
                String zone,
                double tolerance) {
            executor.chosenIn(live);
            Verdicts verdicts = Verdicts.of(queries, expected::get, probe -> Answer.of(live, probe), tolerance);
            verdicts.save(Path.of(
                    "target", "differential", "%s-%s-%s.txt".formatted(name, zone.replaceFirst(".*/", ""), executor)));
            assertThat(verdicts.wrong()).isEmpty();
            assertThat(verdicts.refusedQueries()).isSubsetOf(Corpus.refusedAmong(queries, zone));
            // The companion answers what gets 0A000 from the dialect, if the node can split it into tokens.
            assertThat(verdicts.refused())
                    .filteredOn(report -> report.contains("0A000"))
                    .allMatch(report -> report.contains(" UESCAPE "));
            return verdicts;
        }
    }

    @TempDir
    Path folder;

    @Test
    void theShop() throws Exception {
        mirror(
                source -> {
                    Corpus.createShop(source);
                    Corpus.createService(source);
                },
                Corpus::changeShop,
                pair -> {
                    List<Probe> ordinary = Corpus.queries("ordinary");
                    List<Probe> approximate = Corpus.queries("approximate");
                    List<Probe> errors = Corpus.queries("errors");
                    pair.compare("ordinary", ordinary, "UTC", 0);
                    pair.compare("ordinary", ordinary, "America/New_York", 0);
                    pair.compare("approximate", approximate, "UTC", 1e-12);
                    pair.compare("corners", Corpus.queries("corners"), "UTC", 0);
                    Verdicts idioms = pair.compare("idioms", Corpus.queries("idioms"), "America/New_York", 0);
                    assertThat(idioms.same())
                            .as("%s", idioms)
                            .isEqualTo(Corpus.queries("idioms").size());
                    assertThat(pair.compare("errors", errors, "UTC", 0).failedAlike())
                            .hasSameSizeAs(errors);
                    List<Probe> views = asViews(pair, Iterables.concat(ordinary, Corpus.queries("idioms")));
                    assertThat(pair.compare("views", views, "America/New_York", 0)
                                    .same())
                            .isEqualTo(views.size())
                            .isGreaterThan(300);
                });
    }

    /** Makes a view of each query that the mirror answers. PostgreSQL spells many things otherwise when it prints one. */
    private static List<Probe> asViews(Pair pair, Iterable<Probe> queries) throws SQLException {
        List<Probe> views = new ArrayList<>();
        for (Probe query : queries) {
            if (query.parameters().isEmpty()
                    && Answer.of(pair.live(), query) instanceof Answer.Table rows
                    && rows.columns().stream().noneMatch(column -> column.type().endsWith("record"))) {
                String columns = IntStream.range(0, rows.columns().size())
                        .mapToObj(i -> "c" + i)
                        .collect(Collectors.joining(", "));
                Corpus.execute(
                        pair.source(), "CREATE VIEW v%d (%s) AS %s".formatted(views.size(), columns, query.sql()));
                views.add(Probe.of("TABLE v" + views.size()));
            }
        }
        String position =
                TestCluster.rows(pair.source(), TestCluster.WRITTEN_SO_FAR).getFirst();
        TestCluster.update(pair.live(), "SET tidewater.min_position = " + position);
        return views;
    }

    @Test
    void theService() throws Exception {
        mirror(
                source -> {
                    Corpus.createService(source);
                    Corpus.execute(source, """
        CREATE EXTENSION citext;
        CREATE TYPE "A Mood" AS ENUM ('b\\x', 'a''(,)', 'é');
        CREATE TABLE oddities (id int, m "A Mood", ms "A Mood"[], o oid, r regclass, email citext, x xml, booked tstzrange[]);
        INSERT INTO oddities VALUES (1, 'b\\x', '{"a''(,)"}', 5, 'events', 'Ada@example.com', '<a/>', ARRAY[tstzrange('2024-06-01', NULL)]),
            (2, 'é', '{}', 4000000000, 'pg_class', 'ADA@example.com', NULL, NULL)""");
                },
                source -> Corpus.execute(source, """
            ALTER TYPE plan ADD VALUE 'team' BEFORE 'pro'; COMMIT;
            UPDATE accounts SET plan = 'team' WHERE seats % 4 = 0"""),
                pair -> {
                    for (String name : List.of("tools", "analysts", "catalogs")) {
                        pair.compare(name, Corpus.queries(name), "Europe/London", 0);
                    }
                    for (String copied : List.of(
                            "(SELECT id, plan, mrr, settings FROM accounts ORDER BY id)",
                            "(TABLE events ORDER BY id)",
                            "(TABLE readings LIMIT 0)",
                            "(SELECT severity, labels, spent, booked, days, mac, place, shift, flags, ARRAY[days] FROM tickets ORDER BY id)")) {
                        assertThat(binaryCopy(pair.live(), copied))
                                .as(copied)
                                .isEqualTo(binaryCopy(pair.source(), copied));
                    }
                    for (Connection connection : List.of(pair.source(), pair.live())) {
                        Corpus.execute(
                                connection,
                                "PREPARE few(int, date) AS SELECT id, $2, $3::text FROM tickets WHERE id < $1 AND severity > $4 ORDER BY id");
                    }
                    Verdicts executed = pair.compare(
                            "execute",
                            Stream.of(
                                            "few(9.6, '2024-01-31', NULL, 'low')",
                                            "few(2 * (3 + 4), timestamp '2024-01-31 10:00', true, 'medium')",
                                            "few(1)",
                                            "few('1'::text, NULL, NULL, NULL)",
                                            "few(1, NULL, NULL, 'none')",
                                            "missing")
                                    .map(call -> Probe.of("EXECUTE " + call))
                                    .toList(),
                            "UTC",
                            0);
                    assertThat(executed.same()).isEqualTo(2);
                    assertThat(executed.failedAlike()).hasSize(4);
                });
    }

    static byte[] binaryCopy(Connection connection, String query) throws SQLException {
        var bytes = new ByteArrayOutputStream();
        try {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY " + query + " TO STDOUT (FORMAT binary)", bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    @Test
    void tpch() throws Exception {
        mirror(Tpch::create, Tpch::change, pair -> {
            Verdicts verdicts = pair.compare("tpch", Tpch.queries(), "UTC", 0);
            assertThat(verdicts.wrong()).isEmpty();
            assertThat(verdicts.same()).isEqualTo(22);
        });
    }

    private void mirror(MirroredPostgres.Step create, MirroredPostgres.Step change, Checks checks) throws Exception {
        MirroredPostgres.with(folder, create, change, both -> {
            try (Connection source = both.source();
                    Connection live = both.live()) {
                checks.run(new Pair(source, live));
            }
        });
    }
}
