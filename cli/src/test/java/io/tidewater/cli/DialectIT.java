package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.ExpressionGenerator;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.corpus.Tpch;
import io.tidewater.testkit.corpus.Verdicts;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A PostgreSQL and its mirror, with changes pending, give the same answers over the wire. */
class DialectIT {
    private static final long SEED = Long.getLong("tidewater.seed", 2);
    private static final int EXPRESSIONS = Integer.getInteger("tidewater.expressions", 900);

    private interface Step {
        void run(Connection source) throws SQLException;
    }

    private interface Checks {
        void run(Pair pair) throws SQLException;
    }

    private record Pair(Connection source, Connection live) {
        Verdicts compare(String name, List<Probe> queries, String zone, double tolerance) throws SQLException {
            TestCluster.update(source, "SET TimeZone = '" + zone + "'");
            TestCluster.update(live, "SET TimeZone = '" + zone + "'");
            Verdicts verdicts =
                    Verdicts.of(queries, probe -> Answer.of(source, probe), probe -> Answer.of(live, probe), tolerance);
            verdicts.save(Path.of("target", "differential", name + "-" + zone.replaceFirst(".*/", "") + ".txt"));
            return verdicts;
        }
    }

    @TempDir
    Path folder;

    @Test
    void theShop() throws Exception {
        mirror(Corpus::createShop, Corpus::changeShop, pair -> {
            List<Probe> ordinary = Corpus.queries("ordinary");
            List<Probe> approximate = Corpus.queries("approximate");
            List<Probe> errors = Corpus.queries("errors");
            List<Verdicts> mostlyAnswered = List.of(
                    pair.compare("ordinary", ordinary, "UTC", 0),
                    pair.compare("ordinary", ordinary, "America/New_York", 0),
                    pair.compare("approximate", approximate, "UTC", 1e-12),
                    pair.compare("generated", ExpressionGenerator.queries(SEED, EXPRESSIONS), "Europe/Berlin", 0),
                    pair.compare("nested", ExpressionGenerator.nestedQueries(SEED, EXPRESSIONS / 3), "UTC", 0));
            Verdicts corners = pair.compare("corners", Corpus.queries("corners"), "UTC", 0);
            assertThat(pair.compare("errors", errors, "UTC", 0).failedAlike()).hasSameSizeAs(errors);
            assertThat(corners.wrong()).isEmpty();
            assertThat(mostlyAnswered).allSatisfy(verdicts -> {
                assertThat(verdicts.wrong()).isEmpty();
                assertThat(verdicts.refused()).hasSizeLessThanOrEqualTo(verdicts.same() / 20);
            });
        });
    }

    @Test
    void tpch() throws Exception {
        mirror(Tpch::create, Tpch::change, pair -> {
            Verdicts verdicts = pair.compare("tpch", Tpch.queries(), "UTC", 0);
            assertThat(verdicts.wrong()).isEmpty();
            assertThat(verdicts.same()).isEqualTo(22);
        });
    }

    private void mirror(Step create, Step change, Checks checks) throws Exception {
        try (var postgres = TestPostgres.start(15, "jit = off")) {
            Corpus.createDatabase(postgres, "shop");
            try (Connection source = postgres.connect("shop")) {
                create.run(source);
                try (var cluster = TestCluster.small(
                                folder, "--source", postgres.url("shop"), "--set", "apply.interval=1s");
                        Connection live = cluster.mirror("live")) {
                    cluster.awaitStatus(status -> Long.valueOf(0).equals(status.pendingRows()));
                    cluster.run("pause apply").succeeded();
                    change.run(source);
                    String position = TestCluster.rows(source, "SELECT pg_current_wal_lsn() - '0/0'")
                            .getFirst();
                    TestCluster.update(live, "SET tidewater.min_position = " + position);
                    assertThat(TestCluster.rows(live, "SELECT sum(pending_rows) > 0 FROM tidewater.tables"))
                            .containsExactly("t");
                    checks.run(new Pair(source, live));
                }
            }
        }
    }
}
