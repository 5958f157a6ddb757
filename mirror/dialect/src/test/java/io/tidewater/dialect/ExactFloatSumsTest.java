package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dialect.value.Moments;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Probe;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("NullAway.Init")
@Slow
class ExactFloatSumsTest {
    private static final int GROUPS = 400;
    private static final List<List<Double>> TERMS = new ArrayList<>();

    private static DuckDbMirror mirror;

    /** Each group's terms lie around one power of two, within a narrow or a wide spread, and some cancel. */
    @BeforeAll
    static void fill() throws Exception {
        var random = new Random(1);
        try (var server = TestPostgres.start(15);
                Connection postgres = server.connect("postgres");
                var statement = postgres.createStatement()) {
            statement.execute("CREATE TABLE terms (id serial PRIMARY KEY, g int, x float8)");
            try (PreparedStatement insert = postgres.prepareStatement("INSERT INTO terms (g, x) SELECT ?, unnest(?)")) {
                for (int group = 0; group < GROUPS; group++) {
                    int middle = group % 2 == 0 ? random.nextInt(-130, 70) : random.nextInt(-1100, 1000);
                    int spread = List.of(1, 60, 2000).get(group % 3);
                    List<Double> terms = new ArrayList<>(List.of(-0x1p63, 0x1p63));
                    for (int i = random.nextInt(1, 30); i > 0; i--) {
                        double term = Math.scalb(
                                random.nextDouble(-1, 1), Math.min(1010, middle + random.nextInt(-spread, spread)));
                        terms.addAll(random.nextBoolean() ? List.of(term) : List.of(term, -term));
                    }
                    TERMS.add(terms);
                    insert.setInt(1, group);
                    insert.setObject(2, terms.toArray(Double[]::new));
                    insert.execute();
                }
            }
            mirror = new DuckDbMirror(postgres);
        }
    }

    @AfterAll
    static void close() throws Exception {
        mirror.close();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT sum(x) FROM terms GROUP BY g ORDER BY g",
                "SELECT DISTINCT ON (g) sum(x) OVER (PARTITION BY g) FROM terms ORDER BY g",
                "SELECT (SELECT sum(x) FILTER (WHERE g = n) FROM terms WHERE g - n IN (0, 1)) FROM generate_series(0, 399) n ORDER BY n"
            })
    void aSumIsTheExactOneRoundedOnce(String query) {
        assertThat(column(query).stream().map(Double::valueOf))
                .containsExactlyElementsOf(IntStream.range(0, GROUPS)
                        .mapToObj(group -> TERMS.get(group).stream()
                                .map(BigDecimal::new)
                                .reduce(BigDecimal.ZERO, BigDecimal::add)
                                .doubleValue())
                        .toList());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "float8 | 9007199254740992,1 | 9.007199254740992e+15",
                "float8 | 9007199254740992,1,1e-300 | 9.007199254740994e+15",
                "float8 | 9007199254740994,1 | 9.007199254740996e+15",
                "float8 | 5e-324,5e-324 | 1e-323",
                "float8 | -0,-0 | -0",
                "float8 | -0,0 | 0",
                "float8 | 1,Infinity | Infinity",
                "float8 | -Infinity,1e308 | -Infinity",
                "float8 | -Infinity,Infinity | NaN",
                "float8 | NaN,1 | NaN",
                "float8 | NULL | ",
                "real | 16777216,1,1 | 1.6777218e+07",
                "real | 16777216,1,1e-30 | 1.6777218e+07",
                "real | 1e-45,1e-45 | 3e-45"
            })
    void theEdgesAreThoseOfOneAddition(String type, String terms, String sum) {
        assertThat(column(unorderedSum("'{%s}'::%s[]".formatted(terms, type)))).containsExactly(sum);
    }

    @Test
    void aSumBeyondItsTypeFails() {
        for (String terms : List.of("'{1e308,1e308}'::float8[]", "'{3e38,3e38}'::real[]")) {
            assertThat(answer(unorderedSum(terms))).asString().contains("22003");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"stddev(f)", "corr(f, f * f)", "regr_avgx(1, f)", "regr_intercept(f * f, f)"})
    void aStatisticEqualsItselfWhateverTheOrderOfItsRows(String statistic) {
        String query =
                "SELECT %s FROM (SELECT n %% 7 AS g, (n %% 9973 - 4000) ^ 3 / 7::float8 AS f FROM generate_series(%s) n"
                        + " UNION ALL SELECT 0, 0) s GROUP BY g ORDER BY g";

        assertThat(column(query.formatted(statistic, "1, 100000")))
                .isEqualTo(column(query.formatted(statistic, "100000, 1, -1")));
    }

    @Test
    void aSumEqualsItselfWhateverTheOrderOfItsRows() {
        assertThat(column("""
                        SELECT (SELECT sum(f) FROM (SELECT n / 7::float8 AS f FROM generate_series(1, 300000) n UNION ALL SELECT 0) up)
                             = (SELECT sum(f) FROM (SELECT n / 7::float8 AS f FROM generate_series(300000, 1, -1) n UNION ALL SELECT 0) down)""")).containsExactly("t");
    }

    @Test
    void aConstantIsAddedOnceForEachRow() {
        var random = new Random(2);
        for (int round = 0; round < 2000; round++) {
            boolean real = round % 2 == 0;
            // Few bits make ties.
            float term =
                    Math.scalb((float) random.nextInt(-1 << (round % 24), 1 << (round % 24)), random.nextInt(-149, 60));
            int count = random.nextInt(1, 1 << random.nextInt(1, 19));
            double each = real ? term : term / 3.0;
            double sum = each;
            for (int i = 1; i < count; i++) {
                sum = real ? (float) sum + term : sum + each;
            }
            assertThat(Moments.repeatedSum(each, count, real))
                    .as("%s %d times", each, count)
                    .isEqualTo(sum);
        }
    }

    private static String unorderedSum(String array) {
        return "SELECT sum(x) FROM (SELECT * FROM unnest(%s) x UNION ALL SELECT NULL) terms".formatted(array);
    }

    private static List<String> column(String query) {
        Answer answer = answer(query);
        assertThat(answer).isInstanceOf(Answer.Table.class);
        return ((Answer.Table) answer).rows().stream().map(List::getFirst).toList();
    }

    private static Answer answer(String query) {
        return mirror.answer(Probe.of(query), ZoneOffset.UTC);
    }
}
