package io.tidewater.cluster.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cluster.MirroredPostgres;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.corpus.Verdicts;
import io.tidewater.testkit.fuzz.Campaign;
import io.tidewater.testkit.fuzz.Report;
import io.tidewater.testkit.fuzz.Samples;
import io.tidewater.testkit.fuzz.Verdict.Outcome;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Generated queries get PostgreSQL's answers from a running cluster. {@code scripts/fuzz} runs other seeds. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FuzzIT {
    private static final String LOCALE = System.getProperty("fuzz.locale", "C");
    private static final List<Campaign> CAMPAIGNS = System.getProperty("fuzz.kind") == null
            ? List.of(campaign("query", 10_000), campaign("ledger_query", 500))
            : List.of(campaign(System.getProperty("fuzz.kind"), 10_000));

    /** The companion would answer what the dialect refuses or fails on, and so hide both. */
    private static final List<String> OPTIONS = List.of("--query-nodes=1", "--set=companion.programs=off");

    /** The queries that got no equal rows without the companion. */
    private static final List<Campaign> RESTS = new ArrayList<>();

    private static Campaign campaign(String kind, long queries) {
        return new Campaign(
                kind,
                Long.getLong("fuzz.seed", 0),
                Long.getLong("fuzz.queries", queries),
                Integer.getInteger("fuzz.threads", 4));
    }

    @Test
    @Order(1)
    void noGeneratedQueryGetsAnotherAnswer(@TempDir Path folder) throws Exception {
        MirroredPostgres.with(folder, LOCALE, OPTIONS, Samples::create, Samples::change, both -> {
            for (QueryExecutor executor : QueryExecutor.values()) {
                knownCasesAgree(both, executor);
            }
            for (Campaign campaign : CAMPAIGNS) {
                Report report = assertNoDifference(both, campaign, "fuzz.txt");
                // Single seeds are run to reproduce a finding, and may well be refused.
                assertThat((long) report.count(Outcome.EQUAL))
                        .as("%s", report)
                        .isGreaterThanOrEqualTo(campaign.queries() / 100 * 70 * QueryExecutor.values().length);
                RESTS.add(campaign.restOf(report));
            }
        });
    }

    /** As it ships. Only a statement that has failed can reach the companion. */
    @Test
    @Order(2)
    void norDoesOneThatIsLeftToTheCompanion(@TempDir Path folder) throws Exception {
        MirroredPostgres.with(folder, LOCALE, Samples::create, Samples::change, both -> {
            for (Campaign rest : RESTS) {
                assertNoDifference(both, rest, "fuzz-with-companion.txt");
            }
            if (System.getProperty("fuzz.queries") == null) {
                assertThat(both.total("companion_runs_total")).isPositive();
            }
        });
    }

    private static Report assertNoDifference(MirroredPostgres both, Campaign campaign, String file) throws Exception {
        Report report = both.compare(campaign, LOCALE);
        report.save(Path.of("target", "differential", file));
        assertThat(report.describe(Outcome.DIFFERENT)).as("%s", report).isEmpty();
        return report;
    }

    private static void knownCasesAgree(MirroredPostgres both, QueryExecutor executor) throws SQLException {
        try (Connection source = both.source();
                Connection live = executor.chosenIn(both.live())) {
            List<Probe> cases = Corpus.queries("rewrites");
            Verdicts verdicts =
                    Verdicts.of(cases, probe -> Answer.of(source, probe), probe -> Answer.of(live, probe), 0);

            assertThat(verdicts.wrong()).isEmpty();
            assertThat(verdicts.same()).as("%s", verdicts.refused()).isEqualTo(cases.size());
        }
    }
}
