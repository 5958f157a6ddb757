package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.corpus.Verdicts;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Aggregates of groups of every size, and windows with every kind of frame, get one answer from PostgreSQL, Java and DuckDB. */
@Slow
class AggregatesDifferentialTest {
    private static final long SEED = Long.getLong("windows.seed", 1);
    private static final int WINDOWS = Integer.getInteger("windows.queries", 600);

    private static final String READINGS = """
            SELECT setseed(0.5);
            CREATE FUNCTION draw(bound int) RETURNS int LANGUAGE sql
                AS 'SELECT CASE WHEN random() > 0.1 THEN floor(random() * bound)::int - bound / 3 END';
            CREATE TABLE readings AS SELECT id, draw(3) AS part, draw(12) AS small,
                draw(9) * 1844674407370955161 AS big, (draw(40) / 4.0)::numeric(8, 2) AS price,
                (draw(30) * 1e19 / 8)::numeric(30, 3) AS wide, round(draw(900) / 7.0, id % 4) + id * 1000 AS loose,
                CASE id % 50 WHEN 1 THEN 'NaN' WHEN 20 THEN 'Infinity' WHEN 22 THEN '-Infinity' ELSE draw(99) / 7.0 END AS wild,
                draw(40) / 7::float8 AS x, draw(1000) / 3::float8 AS y, (draw(1000) / 7.0)::real AS r,
                draw(99) * 10::float8 ^ draw(60) AS spread,
                CASE id % 20 WHEN 1 THEN 'NaN' WHEN 8 THEN 'Infinity' WHEN 10 THEN '-Infinity' ELSE draw(9)::float8 END AS odd,
                draw(5) > 0 AS flag, chr(100 + draw(20)) || id % 3 AS word,
                make_interval(0, draw(4), 0, draw(9), 0, 0, id) AS span,
                CASE id % 25 WHEN 1 THEN 'infinity' WHEN 2 THEN '-infinity' ELSE date '2025-01-01' + draw(15) END AS day,
                timestamp '2025-01-01' + draw(40) * interval '6 hours' AS at
            FROM generate_series(1, 2600) id;
            ALTER TABLE readings ADD PRIMARY KEY (id)""";

    /** These do not depend on the order of the rows. */
    private static final List<String> TOTALS = listOf("""
            count(*); count(word); sum(small); sum(big); sum(price); sum(wide); sum(loose); sum(wild); sum(coalesce(price, 0));
            sum(span); avg(small); avg(big); avg(price); avg(loose); avg(span); stddev(price); var_pop(small); min(small); max(big);
            min(wide); max(loose); min(odd); max(odd); min(word); max(word); min(span); max(day); min(at); bool_and(flag); bool_or(flag);
            bit_and(small); bit_or(big); bit_xor(small); regr_count(x, y)""");

    private static final List<String> IN_ORDER = listOf("""
            sum(x?); sum(r?); sum(odd?); avg(y?); stddev(x?); var_pop(r?); corr(x, y?); regr_slope(y, x?); regr_sxy(y, x?);
            array_agg(price?); array_agg(word?); string_agg(word, ', '?); string_agg(word, small::text?); json_agg(loose?);
            jsonb_object_agg(id, at?)""");

    private static TestPostgres server;
    private static Connection postgres;
    private static DuckDbMirror duckDb;
    private static DuckDbMirror inJava;
    private static JavaMirror inBatches;
    private static JavaMirror inDrawnBatches;

    @BeforeAll
    static void load() throws SQLException {
        server = TestPostgres.start(15, "jit = off");
        Corpus.createDatabase(server, "readings");
        postgres = server.connect("readings");
        Corpus.execute(postgres, READINGS);
        duckDb = new DuckDbMirror(postgres);
        inJava = new JavaMirror(postgres);
        inBatches = new JavaMirror(postgres, Schedule.onThreads(11));
        inDrawnBatches = new JavaMirror(postgres, Schedule.drawn(SEED));
    }

    @AfterAll
    static void close() throws Exception {
        server.close();
        duckDb.close();
        inJava.close();
        inBatches.close();
        inDrawnBatches.close();
    }

    @Test
    void totalsOfGroupsAreThoseOfPostgres() {
        bothAnswerAsPostgres(inGroups(TOTALS.stream()));
    }

    @Test
    void orderedAndDistinctAggregatesAreThoseOfPostgres() {
        bothAnswerAsPostgres(inGroups(Stream.concat(
                IN_ORDER.stream().map(call -> call.replace("?", " ORDER BY word DESC, small NULLS FIRST, id")),
                listOf("""
                        count(DISTINCT word); count(DISTINCT odd); count(DISTINCT wide); sum(DISTINCT big); avg(DISTINCT price);
                        sum(DISTINCT loose); sum(DISTINCT x); avg(DISTINCT r); array_agg(DISTINCT span); json_agg(DISTINCT small);
                        string_agg(DISTINCT word, '' ORDER BY word DESC)""").stream())));
    }

    @Test
    void percentilesAndModesAreThoseOfPostgres() {
        bothAnswerAsPostgres(
                inGroups(listOf("""
                percentile_cont(0.5) y; percentile_cont(0.95) price DESC; percentile_cont(ARRAY[0, 0.33, NULL, 1]) small;
                percentile_cont(0.3) span; percentile_cont(0.7) id; percentile_disc(0.5) big; percentile_disc(0.2) word DESC;
                percentile_disc(ARRAY[0, 0.9, 1]) loose; percentile_disc(0.97) odd; percentile_disc(0.5) flag;
                mode() small; mode() word DESC; mode() odd; mode() span""").stream().map(call -> call.replace(") ", ") WITHIN GROUP (ORDER BY ") + ")")));
    }

    /** PostgreSQL has no one answer for these. */
    @Test
    void floatsInNoOrderGetTheSameBitsFromBothExecutors() {
        List<Probe> queries = inGroups(listOf("""
                sum(x); sum(r); sum(spread); sum(odd); sum(x * -0.0::float8); avg(y); avg(r); avg(spread); avg(odd); stddev(x); var_pop(r);
                stddev(odd); corr(x, y); regr_slope(y, x); covar_samp(x, y); regr_r2(y, x)""").stream());

        assertAlike(queries, query -> duckDb.answer(query, ZoneOffset.UTC), inJava);
        assertAlike(queries, query -> duckDb.answer(query, ZoneOffset.UTC), inBatches);
        assertAlike(queries, query -> duckDb.answer(query, ZoneOffset.UTC), inDrawnBatches);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            true  | SELECT word, wild, odd, span, count(*), max(day) FROM readings GROUP BY 1, 2, 3, 4
            true  | SELECT wide, flag, sum(loose), count(DISTINCT word) FROM readings GROUP BY 1, 2
            true  | SELECT count(*), sum(price), max(word), stddev(x), count(DISTINCT small) FROM readings WHERE id + small < -99
            true  | SELECT part, count(*) FROM readings WHERE id + small < -99 GROUP BY 1
            true  | SELECT k.word, sum(r.price) FROM readings r JOIN readings k ON k.id = r.small AND k.id < 9 GROUP BY 1
            true  | SELECT k.word, count(*) FROM readings r LEFT JOIN readings k ON k.id = r.small AND k.id < 9 GROUP BY 1
            true  | SELECT count(*) FROM readings r WHERE NOT EXISTS (SELECT FROM readings k WHERE k.id = r.small AND k.id < 9)
            true  | WITH t AS (SELECT small, count(*) AS n FROM readings GROUP BY 1) SELECT * FROM t WHERE n = (SELECT max(n) FROM t)
            true  | SELECT k.id, count(*) FROM readings k LEFT JOIN readings r ON k.id = r.small WHERE k.id < 20 GROUP BY 1
            true  | SELECT count(*) FROM readings k WHERE k.id < 20 AND k.id IN (SELECT small + 0 FROM readings) GROUP BY ROLLUP (part)
            false | SELECT k.id, count(*) FROM readings k FULL JOIN readings r ON k.id = r.small GROUP BY 1
            false | SELECT sum(n) FROM (SELECT count(*) OVER (PARTITION BY part) AS n FROM readings) t
            true  | SELECT sum(id) FROM (SELECT id FROM readings ORDER BY x, id LIMIT 150) t
            false | SELECT count(*) FROM (SELECT id FROM readings LIMIT 150) t
            false | SELECT count(*) FROM (SELECT DISTINCT ON (small) id FROM readings) t
            true  | SELECT sum(id) FROM (SELECT DISTINCT ON (small) id FROM readings ORDER BY small, x, id) t
            """)
    void aGroupingTakesItsRowsInBatchesOnlyWhereEachCountsOnce(boolean streams, String query) {
        int before = inBatches.streamedRuns();

        assertAlike(List.of(Probe.of(query)), probe -> Answer.of(postgres, probe), inBatches);
        assertAlike(List.of(Probe.of(query)), probe -> Answer.of(postgres, probe), inDrawnBatches);

        assertThat(inBatches.streamedRuns() > before).isEqualTo(streams);
    }

    @Test
    void drawnWindowsAreThoseOfPostgres() {
        var random = new Random(SEED);

        bothAnswerAsPostgres(
                Stream.generate(() -> Probe.of("SELECT id, " + window(random) + " FROM readings WHERE id <= 70"))
                        .limit(WINDOWS)
                        .toList());
    }

    @Test
    void aFunctionOfAWindowThatIsAlwaysNullIsNull() {
        bothAnswerAsPostgres(List.of(Probe.of("""
                SELECT '{' || string_agg(word, ',') OVER (PARTITION BY part ORDER BY id ROWS BETWEEN 2000 FOLLOWING AND 1 FOLLOWING)
                FROM readings WHERE id <= 70""")));
    }

    private static String window(Random random) {
        String unit = pick(random, "ROWS; RANGE; GROUPS");
        String key = pick(random, "id; small; big; price; wide; x; odd; day; at");
        String offsets = switch (unit.equals("RANGE") ? key : "id") {
            case "big" -> "0; 1844674407370955161; 9223372036854775807";
            case "price", "x", "odd" -> "0; 0.25; 0.251; 2";
            case "wide" -> "1; 2500000000000000000; 30000000000000000000.5";
            case "day", "at" -> "interval '0'; interval '12 hours'; interval '2 days'; interval '3 days -1 hour'";
            default -> "0; 1; 2; 5; 2000";
        };
        List<String> sides = listOf("UNBOUNDED PRECEDING; ? PRECEDING; CURRENT ROW; ? FOLLOWING; UNBOUNDED FOLLOWING");
        int start = random.nextInt(4);
        int end = random.nextInt(Math.max(start, 1), 5);
        String exclusion = pick(random, "NO OTHERS; NO OTHERS; CURRENT ROW; GROUP; TIES");
        // The dialect refuses some of the functions that depend on the order over these frames.
        boolean refusable = (exclusion.equals("TIES") && (start == 3 || end == 1))
                || (unit.equals("RANGE") && start == 0 && end == 1);
        boolean inOneOrder = (unit.equals("ROWS") || key.equals("id")) && !refusable;
        String filter = random.nextInt(4) == 0 ? " FILTER (WHERE flag)" : "";
        String call = switch (random.nextInt(inOneOrder ? 10 : 4)) {
            case 0, 1, 2 -> TOTALS.get(random.nextInt(TOTALS.size())) + filter;
            case 3 -> pick(random, "rank(); dense_rank(); percent_rank(); cume_dist(); count(*); sum(id)");
            case 4, 5, 6 -> IN_ORDER.get(random.nextInt(IN_ORDER.size())).replace("?", "") + filter;
            default -> pick(random, """
                    row_number(); ntile(4); ntile(100); ntile(NULL); lag(word); lead(span, small); lag(price, 2, 0.5); lead(word, small, 'none');
                    first_value(loose); last_value(word); nth_value(day, 3); nth_value(id, abs(small) + 1)""");
        };
        return "%s OVER (%s ORDER BY %s %s%s %s BETWEEN %s AND %s EXCLUDE %s)"
                .formatted(
                        call,
                        random.nextBoolean() ? "PARTITION BY part" : "",
                        key,
                        pick(random, "ASC; DESC; NULLS FIRST; DESC NULLS LAST"),
                        unit.equals("ROWS") ? ", id" : "",
                        unit,
                        sides.get(start).replace("?", pick(random, offsets)),
                        sides.get(end).replace("?", pick(random, offsets)),
                        exclusion);
    }

    /** Groups of thousands, of hundreds and of three rows, some of which the FILTER leaves empty. */
    private static List<Probe> inGroups(Stream<String> calls) {
        return calls.map(call -> Probe.of("""
                SELECT min(id), %1$s, %1$s FILTER (WHERE flag) FROM readings
                GROUP BY CASE WHEN id <= 300 THEN 10 + id / 3 WHEN id %% 4 = 0 THEN part END""".formatted(call))).toList();
    }

    private static void bothAnswerAsPostgres(List<Probe> queries) {
        assertAlike(queries, query -> Answer.of(postgres, query), inJava);
        assertAlike(queries, query -> Answer.of(postgres, query), inBatches);
        assertAlike(queries, query -> Answer.of(postgres, query), inDrawnBatches);
        assertAlike(queries, query -> Answer.of(postgres, query), duckDb);
    }

    private static void assertAlike(List<Probe> queries, Function<Probe, Answer> expected, DuckDbMirror mirror) {
        Verdicts verdicts = Verdicts.of(queries, expected, query -> mirror.answer(query, ZoneOffset.UTC), 0);

        assertThat(verdicts.wrong()).as(mirror.getClass().getSimpleName()).isEmpty();
        assertThat(verdicts.same())
                .as("%s %s", verdicts.refused(), verdicts.failedAlike())
                .isEqualTo(queries.size());
    }

    private static String pick(Random random, String choices) {
        List<String> all = listOf(choices);
        return all.get(random.nextInt(all.size()));
    }

    private static List<String> listOf(String items) {
        return Splitter.on(';').trimResults().splitToList(items);
    }
}
