package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.MemoryAccount;
import io.tidewater.base.Work;
import io.tidewater.dialect.collation.Aspect;
import io.tidewater.dialect.collation.Collations;
import io.tidewater.dialect.collation.Examination;
import io.tidewater.dialect.collation.Recipe;
import io.tidewater.dialect.collation.Repertoire;
import io.tidewater.dialect.collation.SourceCollation;
import io.tidewater.executor.expression.NotCompilable;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.executor.operator.TooLarge;
import io.tidewater.scan.Scan;
import io.tidewater.testkit.SmallBudget;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a run in Java may cost. A step that is quadratic, or does not stop early, passes the limit on rows. */
class CompiledQueryTest {
    private static final long MAX_ROWS = 100_000;
    private static final String TABLE = "WITH RECURSIVE t AS (SELECT n, n % 3 AS k FROM generate_series(1, 30000) n) ";
    private static final String LONG_TEXT = "repeat(CASE WHEN k = 0 THEN 'a' ELSE 'b' END, 100000)";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            30000 | SELECT count(*) FROM t a, t b, t c WHERE a.k = b.k AND b.n = c.n AND a.n = c.n
            30000 | SELECT count(*) FROM t a JOIN t b ON nullif(a.n, 1) IS NOT DISTINCT FROM nullif(b.n, 1)
            30001 | SELECT count(*) FROM t a FULL JOIN t b ON a.n = b.n + 1
            30000 | SELECT count(n) FROM generate_series(0, 30000, 10) low LEFT JOIN t ON n >= low AND n < low + 10
            15000 | SELECT count(*) FROM t a WHERE n > (SELECT avg(n) FROM t b WHERE b.k = a.k)
            29999 | SELECT count((SELECT b.n FROM t b WHERE b.n = a.n + 1)) FROM t a
            30000 | SELECT count(*) FROM t a WHERE EXISTS (SELECT FROM t b WHERE b.k = a.k AND b.n <> a.n)
            1     | SELECT count(*) FROM t a WHERE NOT EXISTS (SELECT FROM t b WHERE b.n > a.n)
            1     | SELECT count(*) FROM t WHERE n >= ALL (SELECT n FROM t)
            1     | SELECT count(*) FROM t WHERE n NOT IN (SELECT n + 1 FROM t)
            29998 | SELECT min(l.n) FROM t a, LATERAL (SELECT n FROM t b WHERE b.k = a.k ORDER BY n DESC LIMIT 1) l
            2000  | SELECT g FROM generate_series(1, 1000000000000) g WHERE g % 1000 = 0 LIMIT 1 OFFSET 1
            70    | , r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r) SELECT i FROM r WHERE i % 70 = 0 LIMIT 1
            """)
    void aStepCostsNoMoreThanItsRows(long expected, String query) {
        assertThat(value(TABLE + query, () -> {})).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            10000 | WHERE n = ANY (ARRAY(SELECT n FROM t WHERE k = 0))
            20000 | WHERE n <> ALL (ARRAY(SELECT n FROM t WHERE k = 0))
            10000 | WHERE n::bigint = ANY (ARRAY(SELECT n FROM t WHERE k = 0))
            10000 | WHERE n::text = ANY (ARRAY(SELECT n FROM t WHERE k = 0)::text[])
            29997 | JOIN (SELECT k, array_agg(n) AS ns FROM t GROUP BY k) s USING (k) WHERE n + 3 = ANY (ns)
            1     | JOIN (SELECT k, array_agg(nullif(n, 1)) AS ns FROM t GROUP BY k) s USING (k) WHERE (n + 3 = ANY (ns)) IS NULL
            10000 | LEFT JOIN (SELECT k, array_agg(n) AS ns FROM t WHERE k > 0 GROUP BY k) s USING (k) WHERE (n = ANY (ns)) IS NULL
            10000 | JOIN (SELECT k, array_agg(n) AS ns FROM t GROUP BY k) s USING (k) WHERE 7 = ANY (ns) OR n < 0
            """)
    void anArrayThatRowsShareIsReadOnce(long expected, String rest) {
        // Each pass over such an array is long enough for the work to check whether it is still wanted.
        var passes = new AtomicInteger();
        Runnable check = () -> assertThat(passes.incrementAndGet()).isLessThan(5000);

        Object count = Work.run(check, () -> value(TABLE + "SELECT count(*) FROM t " + rest, () -> {}));

        assertThat(count).isEqualTo(expected);
    }

    @Test
    void aLongKeyThatRowsShareIsNotCopiedForEach() {
        String query = "SELECT count(*) FROM t WHERE %s IN (SELECT %<s FROM t WHERE n = 3)".formatted(LONG_TEXT);

        assertThat(value(TABLE + query, () -> {})).isEqualTo(10_000L);
    }

    @Test
    void copiesOfALongTextAreChargedBeforeTheyAreMade() {
        String query = "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY %s) FROM t GROUP BY n".formatted(LONG_TEXT);

        try (var _ = new SmallBudget(64 << 20)) {
            assertThatThrownBy(() -> Work.run(() -> {}, () -> value(TABLE + query, () -> {})))
                    .isInstanceOf(MemoryAccount.Exhausted.class);
        }
    }

    /** The texts take 12 MB, and their keys would take five times that. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a10000 | SELECT left(w, 6) FROM words ORDER BY w LIMIT 1
            a10002 | SELECT left(w, 6) FROM words ORDER BY w LIMIT 1 OFFSET 1
            B39997 | SELECT left(w, 6) FROM words ORDER BY nullif(k, 1) NULLS FIRST, w DESC LIMIT 1
            B39999 | SELECT left(max(w), 6) FROM words
            16667  | SELECT count(*)::text FROM words WHERE w < concat('b', k)
            """)
    void collatedTextsGetNoKeysThatCannotMatter(String expected, String query) {
        String words =
                ", words AS (SELECT k, rpad(CASE n % 2 WHEN 1 THEN 'a' ELSE 'B' END || n + 9999, 400, 'x') w FROM t) ";

        try (var _ = new SmallBudget(56 << 20)) {
            assertThat(Work.run(() -> {}, () -> value(TABLE + words + query, english(), () -> {})))
                    .isEqualTo(expected);
        }
    }

    private static Catalog english() {
        var recipe = new Recipe(Recipe.Provider.LIBC, "en_US.UTF-8", "en_US.UTF-8", "", true);
        Examination own =
                Examination.of(recipe, "", Aspect.ORDER, Repertoire.BRIEF).orElseThrow();
        List<String> ranks = own.probes().stream()
                .map(probe -> "" + own.probes().indexOf(probe))
                .toList();
        var collations = new Collations(List.of(new SourceCollation(
                Collations.DEFAULT, "pg_catalog", "default", recipe, "", Map.of(Aspect.ORDER, own.judge(ranks)))));
        return new Catalog() {
            @Override
            public Optional<Relation> relation(@Nullable String schema, String name) {
                return Optional.empty();
            }

            @Override
            public Collations collations() {
                return collations;
            }
        };
    }

    @Test
    void aSubquerysColumnIsComputedOnlyForTheRowsThatAreKept() {
        assertThat(value(TABLE + "SELECT max(q) FROM (SELECT 6 / k AS q, k FROM t) s WHERE k > 0 AND q > 0", () -> {}))
                .isEqualTo(6L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM t a JOIN t b USING (k)",
                "SELECT count(*) FROM t a JOIN t b ON a.n + b.n = 0",
                "SELECT count(*) FROM generate_series(-9223372036854775807, 9223372036854775807)",
                "SELECT count(*) FROM t, generate_series(k, 10)",
                ", r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r) SELECT count(*) FROM r"
            })
    void aRunEndsOnceItProvesLarge(String query) {
        assertThatThrownBy(() -> value(TABLE + query, () -> {})).isInstanceOf(TooLarge.class);
    }

    @Test
    void aKeyOfRowsThatAJoinRepeatsIsComputedOnlyForThoseWithPartners() {
        String groups =
                "SELECT 6 / p AS q, count(*) AS c FROM generate_series(0, 2) p JOIN t ON p = nullif(k, 0) GROUP BY 1";

        assertThat(value(TABLE + "SELECT max(q * c) + min(q) FROM (" + groups + ") s", () -> {}))
                .isEqualTo(60_003L);
    }

    @Test
    void aRunCanBeStoppedWithinOneJoin() {
        var calls = new AtomicInteger();
        Runnable check = () -> {
            if (calls.incrementAndGet() == 25) {
                throw new CancellationException();
            }
        };

        assertThatThrownBy(() -> value(
                        "SELECT count(*) FROM generate_series(1, 1000) a, generate_series(1, 1000) b WHERE a + b = 0",
                        check))
                .isInstanceOf(CancellationException.class);
    }

    @Test
    void aDeepPlanIsLeftToDuckDb() {
        String chain = IntStream.range(0, 110)
                .mapToObj(i -> ", t%d AS (SELECT n + 1 AS n FROM t%d)".formatted(i + 1, i))
                .collect(Collectors.joining("", "WITH t0 AS (SELECT generate_series(1, 2) AS n)", " TABLE t110"));

        assertThatThrownBy(() -> value(chain, () -> {})).isInstanceOf(NotCompilable.class);
    }

    private static Object value(String sql, Runnable betweenSteps) {
        return value(sql, (_, _) -> Optional.empty(), betweenSteps);
    }

    private static Object value(String sql, Catalog catalog, Runnable betweenSteps) {
        Translation translation = Translator.translate(sql, List.of(), ZoneOffset.UTC, catalog);
        return CompiledQuery.of(translation)
                .run(
                        translation.bind(new FixedExecution(List.of())).evaluator(),
                        List.<Scan>of()::get,
                        MAX_ROWS,
                        betweenSteps)
                .columns()
                .getFirst()
                .get(0);
    }
}
