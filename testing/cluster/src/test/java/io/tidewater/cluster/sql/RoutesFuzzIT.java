package io.tidewater.cluster.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cluster.MirroredPostgres;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.fuzz.Campaign;
import io.tidewater.testkit.fuzz.Report;
import io.tidewater.testkit.fuzz.Verdict.Outcome;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Generated queries get PostgreSQL's answers with the companion on, and once they are maintained. It takes {@link FuzzIT}'s properties. */
class RoutesFuzzIT {
    private static final String LOCALE = "en_US.UTF-8";
    private static final long SEED = Long.getLong("fuzz.seed", 0);
    private static final int RECURRING = 40;
    private static final int ROUNDS = 8;

    @Test
    void everyRouteGivesPostgresAnswers(@TempDir Path folder) throws Exception {
        try (var postgres = TestPostgres.start(18, "jit = off", "autovacuum = off")) {
            Corpus.createDatabase(postgres, "shop", LOCALE);
            try (Connection source = postgres.connect("shop")) {
                Corpus.execute(source, Corpus.resource(Campaign.class, "people.sql"));
                try (var cluster = TestCluster.ofPostgres(folder, postgres.url("shop"))) {
                    cluster.awaitPostgres();
                    var both = new MirroredPostgres(postgres, cluster, "0");
                    askOnce(both);
                    askAgainAndAgain(both, source);
                }
            }
        }
    }

    private static void askOnce(MirroredPostgres both) throws Exception {
        var campaign = new Campaign("people_query", SEED, Long.getLong("fuzz.queries", 600), 2);
        Report report = both.compare(campaign, LOCALE);
        report.save(Path.of("target", "differential", "routes.txt"));

        assertThat(report.describe(Outcome.DIFFERENT)).as("%s", report).isEmpty();
        assertThat(report.count(Outcome.REFUSED)).as("%s", report).isLessThan(report.count(Outcome.EQUAL) / 10);
        assertThat(both.total("companion_runs_total")).isPositive();
        assertThat(both.total("java_answers_total")).isPositive();
    }

    /** Only rounds in which a good part of the answers were maintained count. */
    private static void askAgainAndAgain(MirroredPostgres both, Connection source) throws Exception {
        var campaign = new Campaign("recurring_query", SEED, RECURRING, 1);
        int counted = 0;
        for (int round = 0; counted < ROUNDS; round++) {
            assertThat(round).as("rounds until the queries are maintained").isLessThan(500);
            Corpus.execute(source, """
                    UPDATE people SET points = nullif((points + id) %% 13, 3), team = nullif((id + %1$d) %% 6, 0) WHERE id %% 7 = %1$d %% 7;
                    UPDATE people SET id = id + 1000 WHERE id %% 1000 = 20 + %1$d %% 70;
                    UPDATE teams SET id = 9 - id WHERE id > 3""".formatted(round));
            both.cluster().awaitPostgres();
            long before = both.total("maintained_answers_total");
            Report report = both.compare(campaign, LOCALE);
            assertThat(report.describe(Outcome.DIFFERENT))
                    .as("round %d: %s", round, report)
                    .isEmpty();
            counted += both.total("maintained_answers_total") - before >= RECURRING / 2 ? 1 : 0;
        }
    }
}
