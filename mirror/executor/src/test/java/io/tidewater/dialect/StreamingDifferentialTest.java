package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.corpus.Verdicts;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drawn groupings and top-Ns, which take their largest table in dozens of blocks on several threads or nodes, get PostgreSQL's answers. */
@Slow
class StreamingDifferentialTest {
    private static final long SEED = Long.getLong("streaming.seed", 1);
    private static final int QUERIES = Integer.getInteger("streaming.queries", 150);
    private static final int SCHEDULES = Integer.getInteger("streaming.schedules", 4);
    private static final Schedule ON_THREADS = Schedule.onThreads(23);
    private static final String ZONE = "America/New_York";

    /**
     * Some children have no parent, and the last are out of their parents' order. The days cross a change of the clocks.
     * {@code loose} has both 0 and 0.00, of which a maximum may show either, and {@code uneven} has only the first.
     */
    private static final String TABLES = """
            SELECT setseed(0.25);
            CREATE FUNCTION draw(bound int) RETURNS int LANGUAGE sql AS 'SELECT CASE WHEN random() > 0.05 THEN floor(random() * bound)::int END';
            CREATE TABLE parents AS SELECT id, id * 1000003::int8 AS far, md5(id::text)::uuid AS token, 'P-' || id AS code, draw(12) AS kind,
                'region ' || draw(5) AS region, (draw(9000) / 100.0)::numeric(8, 2) AS weight, (id / 2.0)::numeric(6, 1) AS half,
                timestamptz '2025-11-01 12:00+00' + id * interval '7 minutes' AS at FROM generate_series(1, 300) id;
            CREATE TABLE kinds AS SELECT id, id % 10 AS kind, 'a long name of a kind, number ' || id % 7 AS name, id % 4 AS divisor,
                id * 7 AS low FROM generate_series(0, 14) id;
            CREATE TABLE children AS SELECT id, parent, parent * 1000003::int8 AS far, md5(parent::text)::uuid AS token, 'P-' || parent AS code,
                (parent / 2.0)::numeric(9, 3) AS half, id % 20 AS quantity, draw(9) * 922337203685477580 AS big, (draw(100000) / 100.0)::numeric(10, 2) AS amount,
                (draw(30) * 1e19 / 8)::numeric(30, 3) AS wide, CASE WHEN id > 2000 THEN draw(5) * 1e20 ELSE draw(40) * 0.25 END::numeric AS loose,
                draw(4000) / 8::float8 AS x, 'sku-' || draw(900) AS sku, (ARRAY['cold-fish', 'Cold-meat', 'dry-goods', '', 'über-größe'])[1 + draw(5)] AS category,
                draw(3) > 0 AS flag, make_interval(0, 0, 0, draw(4)) AS span,
                CASE WHEN id % 1500 = 0 THEN 'infinity' ELSE timestamptz '2025-11-01 12:00+00' + id * interval '41 seconds' END AS at
                FROM (SELECT id, CASE WHEN id > 2600 THEN draw(330) ELSE id / 8 END AS parent FROM generate_series(1, 3000) id) c;
            ALTER TABLE children ADD uneven numeric;
            UPDATE children SET uneven = CASE WHEN loose = 0 THEN 0 ELSE loose END;
            ALTER TABLE parents ADD PRIMARY KEY (id);
            ALTER TABLE kinds ADD PRIMARY KEY (id);
            ALTER TABLE children ADD PRIMARY KEY (id);
            ANALYZE""";

    private static final String PARENT_KEYS = """
            p.id = c.parent; p.far = c.far; p.token = c.token; p.code = c.code; p.half = c.half; p.id = c.parent AND p.code = c.code;
            p.id = c.parent AND p.weight > c.quantity; p.id = c.parent AND p.region <> 'region 1'""";

    private static final String PLAIN_KIND_JOINS = """
            JOIN kinds k ON k.id = p.kind; LEFT JOIN kinds k ON k.id = p.kind; JOIN kinds k ON k.kind = p.kind; LEFT JOIN kinds k ON k.kind = c.quantity;
            JOIN kinds k ON c.amount >= k.low AND c.amount < k.low + 30; JOIN kinds k ON k.id = 3;
            JOIN (SELECT kind, min(name) AS name, min(id) AS id FROM kinds GROUP BY 1) k ON k.kind = c.quantity""";

    private static final String KIND_JOINS = PLAIN_KIND_JOINS
            + "; LEFT JOIN LATERAL (SELECT * FROM kinds WHERE kind = p.kind ORDER BY id DESC LIMIT 1) k ON true";

    private static final String CONDITIONS = """
            true; true; c.quantity > 4; c.category LIKE '%o%'; c.amount > p.weight OR c.flag; c.id + 0 > 2900; c.id + 0 < 0; upper(c.sku) < 'SKU-5' AND NOT c.flag;
            c.parent IN (SELECT id * 2 FROM parents); c.quantity NOT IN (SELECT kind FROM kinds); c.quantity > ALL (SELECT kind FROM kinds);
            EXISTS (SELECT FROM parents o WHERE o.id = c.parent + 1 AND o.weight > c.amount / 20); NOT EXISTS (SELECT FROM kinds o WHERE o.id = c.quantity);
            c.parent + 0 IN (1, 2, 3, 5, 8, 13, 21, 34, 55, 89, 144, 233); c.amount + 0 <> ALL ('{1, 2.5, 3.25, 4.125, 5, 6, 7, 8, 9, 10}'); c.quantity + 0 <> ALL ('{1, NULL}');
            c.amount > (SELECT avg(weight) FROM parents); c.amount < (SELECT sum(o.weight) / 2 FROM parents o WHERE o.kind = c.quantity)""";

    private static final String VALUES = """
            c.parent; c.far; c.token; c.code; c.quantity; c.quantity / 5; c.big; c.amount; c.wide; c.x; c.sku; c.category; c.flag; c.span; c.id;
            split_part(c.category, '-', 1); lower(c.category) || '!'; length(c.sku); coalesce(c.category, 'none'); c.category IN ('', 'dry-goods');
            CASE WHEN c.amount > 500 THEN 'dear' WHEN c.flag THEN c.category END; date_trunc('hour', c.at); date_trunc('day', c.at); c.at::date;
            date_trunc('minute', p.at); extract(hour FROM p.at); (p.at AT TIME ZONE 'Asia/Kolkata')::date; date_bin('25 minutes', c.at, '2001-01-01');
            p.region; p.id; p.token; p.weight; right(p.code, 1); k.name; k.id; p.region || c.category; round(c.amount, -2); width_bucket(c.quantity * 1.25, 2.5, 20.125, 7); width_bucket(c.quantity::numeric(4, 1), 3, 17.5, 29); c.amount > p.weight""";

    private static final String AGGREGATES = """
            count(*); count(c.sku); count(p.id); sum(c.quantity); sum(c.big); sum(c.amount); sum(c.wide); sum(c.loose); sum(c.x); avg(c.amount); avg(c.x);
            sum(c.amount * c.quantity - p.weight); sum(c.amount::float8 * 0 + c.x * k.id); sum(c.span); min(c.amount); max(c.big); max(c.x); min(c.at); max(p.at);
            max(c.uneven); min(c.wide); max(c.sku); min(k.name); bool_and(c.flag); max(CASE WHEN c.id > 1500 THEN c.amount ELSE 0.005 END);
            sum(CASE WHEN c.flag THEN c.amount ELSE 0 END); count(DISTINCT ?); count(DISTINCT ?); count(DISTINCT c.loose); count(DISTINCT (c.category, c.quantity)); count(DISTINCT (c.loose, c.flag, c.token)); sum(DISTINCT c.quantity);
            percentile_cont(0.5) WITHIN GROUP (ORDER BY c.x); percentile_disc(0.9) WITHIN GROUP (ORDER BY c.far DESC);
            percentile_disc(0.3) WITHIN GROUP (ORDER BY c.amount); percentile_cont(0.6) WITHIN GROUP (ORDER BY c.span); mode() WITHIN GROUP (ORDER BY c.sku)""";

    private static TestPostgres server;
    private static Connection postgres;
    private static JavaMirror mirror;

    @BeforeAll
    static void load() throws SQLException {
        server = TestPostgres.start(15, "jit = off");
        Corpus.createDatabase(server, "family");
        postgres = server.connect("family");
        Corpus.execute(postgres, TABLES);
        mirror = new JavaMirror(postgres, ON_THREADS);
        Corpus.execute(postgres, "SET TimeZone = '" + ZONE + "'");
    }

    @AfterAll
    static void close() throws Exception {
        server.close();
        mirror.close();
    }

    @Test
    void drawnGroupingsAreThoseOfPostgres() {
        assertStreamedAlike(drawn(QUERIES, StreamingDifferentialTest::grouping));
    }

    @Test
    void drawnTopRowsAreThoseOfPostgres() {
        assertStreamedAlike(drawn(QUERIES / 2, StreamingDifferentialTest::topRows));
    }

    @Test
    void columnsThatAPrimaryKeyDecidesAreShownForEachGroup() {
        assertStreamedAlike(
                drawn(
                        QUERIES / 5,
                        random -> "SELECT p.region, c.flag, p.id, k.name, p.weight, k.id, %s %s GROUP BY %s"
                                .formatted(
                                        aggregate(random),
                                        from(random),
                                        pick(
                                                random,
                                                "1, 2, 3, 4, 5, 6; ROLLUP (1, 2, 3, 4, 5, 6); GROUPING SETS ((1, 3), (4, 5, 6), (2, 5, 3))"))));
    }

    @Test
    void theFirstRowOfEachGroupIsThatOfPostgres() {
        assertStreamedAlike(drawn(
                QUERIES / 3,
                random -> "SELECT DISTINCT ON (1) %s, %s, c.id, k.id %s ORDER BY 1, 2 %s, 3, 4 %s"
                        .formatted(
                                pick(random, VALUES),
                                pick(random, VALUES),
                                from(random),
                                pick(random, "ASC; DESC"),
                                pick(random, "; LIMIT 9"))));
    }

    @Test
    void aPageOfAListCountsAllItsRows() {
        assertStreamedAlike(drawn(
                QUERIES / 5,
                random -> topRows(random).replaceFirst("c.id,", "c.id, count(*) OVER (), count(*) OVER () - c.id,")));
    }

    @Test
    void childrenAreStreamedFromThePaddedSideOfAJoin() {
        assertChildrenStreamedAlike(
                drawn(
                        QUERIES / 2,
                        random -> grouping(
                                random,
                                "FROM %s %s WHERE %s"
                                        .formatted(
                                                pick(
                                                                random,
                                                                "parents p LEFT JOIN children c ON ?; children c RIGHT JOIN parents p ON ?; parents p LEFT JOIN children c ON c.id % 7 = 0 AND c.parent < 200 AND ?")
                                                        .replace("?", pick(random, PARENT_KEYS)),
                                                pick(random, PLAIN_KIND_JOINS),
                                                pick(
                                                        random,
                                                        "true; true; c.id IS NULL; coalesce(c.quantity, 9) > 4; p.kind < 6")))));
    }

    @Test
    void theArmsOfAUnionAreStreamedInTurn() {
        assertChildrenStreamedAlike(drawn(
                QUERIES / 3,
                random -> grouping(
                        random, from(random, PLAIN_KIND_JOINS).replace("FROM children c", pick(random, """
                        FROM (SELECT * FROM children WHERE flag UNION ALL SELECT * FROM children WHERE id % 3 = 0) c;
                        FROM (TABLE children UNION ALL SELECT * FROM children WHERE id + 0 < 0 UNION ALL SELECT * FROM children WHERE id > 2900) c""")))));
    }

    @Test
    void aCorrelatedGroupingStreamsItsScanForAllOuterRows() {
        assertChildrenStreamedAlike(drawn(
                QUERIES / 2,
                random -> pick(random, """
                        SELECT p.id, (SELECT %s FROM children c, kinds k WHERE k.id = c.quantity AND %s) FROM parents p;
                        SELECT p.id, (SELECT %s FROM children c, kinds k WHERE k.id = c.quantity AND %s) FROM parents p ORDER BY 1 LIMIT 250;
                        SELECT p.id, l.* FROM parents p, LATERAL (SELECT c.flag, k.name, %s FROM children c, kinds k WHERE k.id = c.quantity AND %s GROUP BY 1, 2) l ORDER BY 1, 2, 3 LIMIT 5000;
                        SELECT p.kind, count(l.v), count(*) FROM parents p LEFT JOIN LATERAL (SELECT %s AS v FROM children c, kinds k WHERE k.id = 1 AND %s) l ON true GROUP BY 1""")
                        .formatted(
                                Stream.generate(() -> pick(random, AGGREGATES))
                                        .filter(call -> call.contains("c.") && !call.contains("?"))
                                        .findFirst()
                                        .orElseThrow(),
                                pick(random, PARENT_KEYS))));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "half IN (SELECT half",
                "id NOT IN (SELECT parent",
                "code NOT IN (SELECT coalesce(code, '')",
                "id > ALL (SELECT quantity"
            })
    void theValuesOfAnInAreStreamedIntoASet(String test) {
        assertChildrenStreamedAlike(
                List.of(Probe.of("SELECT id FROM parents WHERE " + test + " FROM children WHERE id % 11 = 0)")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT k.q, count(*) FROM children c JOIN (SELECT id, 6 / divisor AS q FROM kinds) k ON k.id = c.quantity / 4 * 4 + 1 GROUP BY 1",
                "SELECT sum(CASE WHEN c.quantity % 4 > 0 THEN k.q END) FROM children c JOIN (SELECT id, 6 / divisor AS q FROM kinds) k ON k.id = c.quantity",
                "SELECT sum(CASE WHEN category = '' THEN 0 WHEN id > 0 THEN 60 / length(category) END) FROM children"
            })
    void aValueThatNoRowComesToRaisesNoError(String query) {
        assertStreamedAlike(List.of(Probe.of(query)));
    }

    @Test
    void percentilesShareTheirValuesOnlyWithOthersOfTheSameOrder() {
        assertStreamedAlike(List.of(Probe.of("""
                SELECT flag, count(*), sum(x), percentile_cont(0.1) WITHIN GROUP (ORDER BY x), percentile_disc(0.3) WITHIN GROUP (ORDER BY x DESC),
                    percentile_cont(0.9) WITHIN GROUP (ORDER BY x), percentile_disc(0.5) WITHIN GROUP (ORDER BY far) FROM children GROUP BY 1""")));
    }

    @Test
    void statisticsOfSmallAndLargeGroupsAreThoseOfPostgres() {
        assertStreamedAlike(Stream.of("true", "flag", "id > 1200", "quantity")
                .map(key -> Probe.of(
                        "SELECT %s, round(stddev(x)::numeric, 4), round(covar_pop(x, id)::numeric, 2) FROM children GROUP BY 1"
                                .formatted(key)))
                .toList());
    }

    @Test
    void anExtremeAmongEqualNumericsIsOneOfThem() {
        Set<Answer> shown = new HashSet<>();
        for (int seed = 0; seed < 32; seed++) {
            mirror.follow(Schedule.drawn(seed));
            shown.add(mirror.answer(Probe.of("SELECT min(loose) FROM children"), ZoneId.of(ZONE)));
        }

        assertThat(shown)
                .containsExactlyInAnyOrder(
                        Answer.of(postgres, Probe.of("SELECT min(loose) FROM children WHERE id <= 2000")),
                        Answer.of(postgres, Probe.of("SELECT min(loose) FROM children WHERE id > 2000")));
    }

    @Test
    void anErrorInALateBlockEndsTheRun() {
        mirror.follow(ON_THREADS);

        assertThat(mirror.answer(Probe.of("SELECT sum(1 / (id - 2950)) FROM children"), ZoneId.of(ZONE)))
                .isInstanceOfSatisfying(
                        Answer.Failure.class,
                        failure -> assertThat(failure.sqlState()).isEqualTo("22012"));
    }

    private static String grouping(Random random) {
        return grouping(random, from(random));
    }

    private static String grouping(Random random, String from) {
        int keys = random.nextInt(4);
        String by = IntStream.rangeClosed(1, keys).mapToObj(String::valueOf).collect(Collectors.joining(", "));
        return "SELECT %s %s %s"
                .formatted(
                        Stream.concat(
                                        Stream.generate(() -> pick(random, VALUES))
                                                .distinct()
                                                .limit(keys),
                                        Stream.generate(() -> aggregate(random)).limit(1 + random.nextInt(4)))
                                .collect(Collectors.joining(", ")),
                        from,
                        keys == 0 ? "" : random.nextInt(8) == 0 ? "GROUP BY ROLLUP (" + by + ")" : "GROUP BY " + by);
    }

    private static String aggregate(Random random) {
        return pick(random, AGGREGATES).replace("?", pick(random, VALUES))
                + (random.nextInt(5) == 0 ? " FILTER (WHERE " + pick(random, CONDITIONS) + ")" : "");
    }

    private static String topRows(Random random) {
        return "SELECT c.id, %s, %s %s ORDER BY %s, c.id %s, k.id LIMIT %s OFFSET %s"
                .formatted(
                        pick(random, VALUES),
                        pick(random, VALUES),
                        from(random),
                        Stream.generate(() -> pick(random, VALUES) + " " + pick(random, "ASC; DESC; NULLS FIRST"))
                                .limit(1 + random.nextInt(2))
                                .collect(Collectors.joining(", ")),
                        pick(random, "ASC; DESC"),
                        pick(random, "1; 3; 20; 150; 5000"),
                        pick(random, "0; 0; 7"));
    }

    private static String from(Random random) {
        return from(random, KIND_JOINS);
    }

    private static String from(Random random, String kindJoins) {
        return "FROM children c %s parents p ON %s %s WHERE %s"
                .formatted(
                        pick(random, "JOIN; LEFT JOIN"),
                        pick(random, PARENT_KEYS),
                        pick(random, kindJoins),
                        pick(random, CONDITIONS));
    }

    private static List<Probe> drawn(int count, Function<Random, String> query) {
        var random = new Random(SEED);
        return Stream.generate(() -> Probe.of(query.apply(random))).limit(count).toList();
    }

    /** The other tables have 300 rows at most, and some filters of the children are their scans' own. */
    private static void assertChildrenStreamedAlike(List<Probe> queries) {
        long before = mirror.streamedRows();
        assertStreamedAlike(queries);
        assertThat(mirror.streamedRows() - before).isGreaterThan(1000L * (SCHEDULES + 1) * queries.size());
    }

    private static void assertStreamedAlike(List<Probe> queries) {
        Map<Probe, Answer> expected = Maps.toMap(queries, query -> Answer.of(postgres, query));
        for (int i = 0; i < SCHEDULES; i++) {
            assertStreamedAlike(queries, expected, Schedule.drawn(SEED + i));
        }
        assertStreamedAlike(queries, expected, ON_THREADS);
        assertSpreadAlike(queries, expected, 3);
        assertSpreadAlike(queries, expected, 8);
    }

    private static void assertSpreadAlike(List<Probe> queries, Map<Probe, Answer> expected, int nodes) {
        mirror.follow(Schedule.drawn(SEED));
        mirror.spreadOver(nodes);
        int before = mirror.spreadRuns();
        Verdicts verdicts = Verdicts.of(queries, expected::get, query -> mirror.answer(query, ZoneId.of(ZONE)), 0);
        mirror.spreadOver(0);

        assertThat(verdicts.wrong()).isEmpty();
        assertThat(verdicts.same()).as("%s", verdicts.failedAlike()).isEqualTo(queries.size());
        assertThat(mirror.spreadRuns() - before).isGreaterThan(queries.size() / 2);
        assertThat(mirror.runsLeftToDuckDb()).isZero();
    }

    private static void assertStreamedAlike(List<Probe> queries, Map<Probe, Answer> expected, Schedule schedule) {
        mirror.follow(schedule);
        Verdicts verdicts = Verdicts.of(queries, expected::get, StreamingDifferentialTest::streamedAnswer, 0);

        assertThat(verdicts.wrong()).isEmpty();
        assertThat(verdicts.same())
                .as("%s %s", verdicts.refused(), verdicts.failedAlike())
                .isEqualTo(queries.size());
        assertThat(mirror.runsLeftToDuckDb()).isZero();
    }

    private static Answer streamedAnswer(Probe query) {
        int before = mirror.streamedRuns();
        Answer answer = mirror.answer(query, ZoneId.of(ZONE));
        assertThat(mirror.streamedRuns()).as(query.sql()).isEqualTo(before + 1);
        return answer;
    }

    private static String pick(Random random, String choices) {
        List<String> all = Splitter.on(';').trimResults().splitToList(choices);
        return all.get(random.nextInt(all.size()));
    }
}
