package io.tidewater.testkit.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Answer.Table;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.fuzz.Phrase.Drawn;
import io.tidewater.testkit.fuzz.Verdict.Outcome;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

class JudgeTest {
    private static final String STALE = """
            WITH t(id, a) AS (VALUES (1, 1), (2, 1), (3, 2))
            SELECT id FROM t x WHERE EXISTS (SELECT FROM (
                WITH w AS (SELECT * FROM (WITH w AS (TABLE t) SELECT * FROM w xx WHERE NOT EXISTS (SELECT FROM w yy WHERE xx.id = -yy.a)) xx)
                SELECT * FROM w xx WHERE xx.id = %s) xx WHERE xx.a >= x.a) ORDER BY id""";

    @Test
    void onlyAStaleOuterColumnExcusesTheAnswerForTheBareColumn() throws Exception {
        try (var server = TestPostgres.start(15, "jit = off");
                Connection postgres = server.connect("postgres")) {
            assertThat(outcome(postgres, STALE, "x.id")).isEqualTo(Outcome.POSTGRES_CONTRADICTS_ITSELF);
            // The subquery rightly keeps the null from being folded, which would leave one row.
            assertThat(outcome(postgres, "SELECT generate_series(1, 3) + %s FROM (SELECT NULL::int AS n) s", "s.n"))
                    .isEqualTo(Outcome.DIFFERENT);
        }
    }

    @Test
    void onlyASumInTheCompanionMayOverflowInTheOrderOfTheKey() throws Exception {
        try (var server = TestPostgres.start(15, "jit = off");
                Connection postgres = server.connect("postgres");
                Connection ordered = server.connect("postgres")) {
            Corpus.execute(postgres, """
                    CREATE TABLE samples (id int, span interval);
                    INSERT INTO samples VALUES (3, '-2000000000 days'), (2, '2000000000 days'), (1, '2000000000 days')""");
            Corpus.execute(ordered, "CREATE TEMP VIEW samples AS TABLE public.samples ORDER BY id");
            var judge = new Judge(postgres, ordered, probe -> Answer.of(postgres, probe));
            BiFunction<String, Boolean, Outcome> outcome = (sql, inCompanion) -> {
                var query = new Drawn(0, "query", null, Map.of(), List.of(), new Phrase.Words(sql));
                return judge.judge(query, judge.expected(query), inCompanion).outcome();
            };

            assertThat(outcome.apply("SELECT sum(span) FROM samples", true)).isEqualTo(Outcome.ONE_SKIPPED_AN_ERROR);
            assertThat(outcome.apply("SELECT sum(span) FROM samples", false)).isEqualTo(Outcome.DIFFERENT);
            assertThat(outcome.apply("SELECT (SELECT span FROM samples LIMIT 1) + '2000000000 days'", true))
                    .isEqualTo(Outcome.DIFFERENT);
        }
    }

    /** Of an answer to the query with a subquery for the column, which is PostgreSQL's for the column alone. */
    private static Outcome outcome(Connection postgres, String query, String column) {
        String sql = query.formatted("(SELECT " + column + ")");
        var theirs = (Table) Answer.of(postgres, Probe.of(sql));
        var ours = (Table) Answer.of(postgres, Probe.of(query.formatted(column)));
        return new Judge(postgres, postgres, _ -> theirs)
                .judgeRows(sql, theirs, ours)
                .outcome();
    }
}
