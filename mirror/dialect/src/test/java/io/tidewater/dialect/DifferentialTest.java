package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.type.SqlTypes;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.corpus.Tpch;
import io.tidewater.testkit.corpus.Verdicts;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares translations, run by DuckDB, with a real PostgreSQL on the same rows. */
@Slow
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DifferentialTest {
    private static TestPostgres server;
    private static Connection postgres;
    private static DuckDbMirror mirror;

    @BeforeAll
    void load() throws SQLException {
        // New statistics would change PostgreSQL's plans in mid-test, and with them its answers to a few idioms.
        server = TestPostgres.start(15, "jit = off", "autovacuum = off");
        Corpus.createDatabase(server, "shop");
        postgres = server.connect("shop");
        Corpus.createShop(postgres);
        Corpus.changeShop(postgres);
        Corpus.createService(postgres);
        mirror = mirrorOf(postgres);
    }

    DuckDbMirror mirrorOf(Connection source) throws SQLException {
        return new DuckDbMirror(source);
    }

    void assertRefusals(Verdicts verdicts, List<String> listed) {
        assertThat(verdicts.refusedQueries()).isEqualTo(listed);
    }

    @AfterAll
    static void close() throws Exception {
        server.close();
        mirror.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTC", "America/New_York"})
    void ordinaryQueriesGetTheSameAnswer(String zone) throws SQLException {
        List<Probe> queries = Corpus.queries("ordinary");
        Verdicts verdicts = compare("ordinary", queries, zone, 0);
        assertThat(queries).hasSizeGreaterThanOrEqualTo(300);
        assertRefusals(verdicts, Corpus.refusedAmong(queries, zone));
        assertThat(verdicts.failedAlike()).isEmpty();
        assertThat(verdicts.refused()).allMatch(refusal -> refusal.contains("0A000"));
    }

    @ParameterizedTest
    @CsvSource({
        "tools, UTC",
        "tools, Europe/London",
        "analysts, UTC",
        "analysts, America/New_York",
        "idioms, UTC",
        "idioms, America/New_York"
    })
    void queriesOfToolsAndAnalystsGetTheSameAnswer(String name, String zone) throws SQLException {
        List<Probe> queries = Corpus.queries(name);
        Verdicts verdicts = compare(name, queries, zone, 0);

        assertRefusals(verdicts, Corpus.refusedAmong(queries, zone));
        assertThat(verdicts.same() + verdicts.refused().size()).isEqualTo(queries.size());
        assertThat(verdicts.refused()).allMatch(refusal -> refusal.contains("0A000"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"idioms", "scalars", "errors", "corners"})
    void parametersInPlaceOfLiteralsChangeNoAnswerAndNoError(String name) {
        var shared = new AtomicInteger();
        List<Probe> queries = Corpus.queries(name);
        Verdicts verdicts = report(
                name + "-parameters",
                Verdicts.of(
                        queries,
                        probe -> mirror.answer(probe, ZoneOffset.UTC),
                        probe -> mirror.answer(probe, ZoneOffset.UTC, 15, request -> {
                            Translated translated = Translated.withParameters(request);
                            shared.addAndGet(translated.literals().isEmpty() ? 0 : 1);
                            return translated;
                        }),
                        0));
        assertThat(verdicts.refused()).isEmpty();
        assertThat(verdicts.otherErrors()).isEmpty();
        assertThat(shared).hasValueGreaterThan(0);
    }

    /** PostgreSQL's own answer depends on the order of the rows, so it is asked in many orders. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(x?)",
                "avg(x?)",
                "sum(x::real?)",
                "stddev(x?)",
                "var_pop(x::real?)",
                "corr(x, y?)",
                "regr_slope(y, x?)",
                "regr_intercept(y, x?)"
            })
    void floatAggregatesLieAmongPostgresOwnAnswers(String aggregate) {
        for (int rows : new int[] {3, 40, 490}) {
            String from =
                    " FROM (SELECT id, weight / 7 + 1000 AS x, id % 17 / 3.0::float8 AS y FROM orders ORDER BY id LIMIT "
                            + rows + ") t";
            String unordered = " FROM (SELECT * " + from + " UNION ALL SELECT 0, NULL, NULL) u";
            var theirs = (Answer.Table) Answer.of(
                    postgres,
                    Probe.of("SELECT "
                            + aggregate.replace(
                                    "?",
                                    " ORDER BY CASE WHEN n = 0 THEN y END, CASE WHEN n < 2 THEN x END, md5(id || '/' || n)")
                            + from + ", generate_series(0, 300) n GROUP BY n"));
            var ours = (Answer.Table)
                    mirror.answer(Probe.of("SELECT " + aggregate.replace("?", "") + unordered), ZoneOffset.UTC);
            DoubleSummaryStatistics range = theirs.rows().stream()
                    .mapToDouble(row -> Double.parseDouble(row.getFirst()))
                    .summaryStatistics();

            assertThat(Double.parseDouble(ours.rows().getFirst().getFirst()))
                    .as("%d rows", rows)
                    .isBetween(range.getMin(), range.getMax());
        }
    }

    @Test
    void answersWhatOnlyLaterVersionsAccept() {
        var ours = (Answer.Table) mirror.answer(
                Probe.of("SELECT encode(min(p), 'hex') FROM (SELECT photo AS p FROM products WHERE photo <> '')"),
                ZoneOffset.UTC);
        var theirs = (Answer.Table) Answer.of(
                postgres,
                Probe.of("SELECT encode(photo, 'hex') FROM products WHERE photo <> '' ORDER BY photo LIMIT 1"));

        assertThat(ours.rows()).isEqualTo(theirs.rows());
    }

    @Test
    void builtInTypesHavePostgresIdsAndNames() {
        var types = (Answer.Table) Answer.of(
                postgres, Probe.of("SELECT concat_ws(' ', oid, typarray, typname, oid::regtype) FROM pg_type"));

        assertThat(types.rows())
                .containsAll(SqlTypes.builtIn().stream()
                        .map(SqlType::identity)
                        .map(type -> List.of(
                                "%d %d %s %s".formatted(type.oid(), type.arrayOid(), type.typeName(), type.sqlName())))
                        .toList());
    }

    @Test
    void floatingPointAnswersAgreeToTwelveDigits() throws SQLException {
        List<Probe> queries = Corpus.queries("approximate");
        assertThat(compare("approximate", queries, "UTC", 1e-12).same()).isEqualTo(queries.size());
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTC", "America/New_York"})
    void whatGeneratedExpressionsFoundStaysMended(String zone) throws SQLException {
        List<Probe> queries = Corpus.queries("scalars");

        Verdicts verdicts = compare("scalars", queries, zone, 0);

        assertThat(verdicts.same()).as("%s", verdicts.refused()).isEqualTo(queries.size());
    }

    @Test
    void whatWasOnceWrongStaysMended() throws SQLException {
        List<Probe> queries = Corpus.queries("mended");

        Verdicts verdicts = compare("mended", queries, "UTC", 0);

        assertThat(verdicts.same()).as("%s", verdicts.refused()).isEqualTo(queries.size());
    }

    @Test
    void everyAbbreviationOfAZoneMeansWhatItDoesInPostgres() throws SQLException {
        var names = (Answer.Table) Answer.of(postgres, Probe.of("SELECT lower(abbrev) FROM pg_timezone_abbrevs"));
        List<Probe> queries = names.rows().stream()
                .map(name -> Probe.of("""
                    SELECT at AT TIME ZONE '%1$s', at::timestamp AT TIME ZONE '%1$s', timestamptz '2008-07-01 12:00 %1$s',
                      date_trunc('day', at, '%1$s')
                    FROM generate_series(timestamptz '1985-01-15', '2025-01-01', '5 months') at""".formatted(name.getFirst())))
                .toList();

        assertThat(compare("abbreviations", queries, "UTC", 0).same())
                .isGreaterThan(190)
                .isEqualTo(queries.size());
    }

    /** An overload that the table lacked would be blamed on the query, or would let its literals be read for another. */
    @Test
    void everyOverloadOfAKnownFunctionIsTypedAlikeOrRefused() {
        var forms = (Answer.Table) Answer.of(postgres, Probe.of("""
            SELECT name, CASE WHEN infix THEN 'SELECT ' || array_to_string(arguments, ' ' || name || ' ')
                ELSE format('SELECT %I(%s)', name, array_to_string(arguments, ', ')) END
            FROM (SELECT proname, proargtypes::oid[], false FROM pg_proc WHERE prokind <> 'w'
                UNION ALL SELECT oprname, ARRAY[oprleft, oprright], true FROM pg_operator WHERE oprleft <> 0) f(name, types, infix),
              generate_series(0, least(2 ^ cardinality(types), 16)::int - 1) untyped,
              LATERAL (SELECT array_agg(CASE WHEN untyped >> n::int - 1 & 1 = 1 THEN 'NULL' ELSE 'NULL::' || quote_ident(typname) END ORDER BY n)
                AS arguments, bool_or(typtype = 'p') AS generic FROM unnest(types) WITH ORDINALITY u(id, n) JOIN pg_type t ON t.oid = id) a
            WHERE NOT generic AND name !~ '_to_record|^(to_regclass|extract|position)$'"""));
        List<String> differences = new ArrayList<>();
        for (List<String> form : forms.rows()) {
            String sql = form.getLast();
            if (!FunctionTable.overloads(form.getFirst()).isEmpty()
                    && Answer.of(postgres, Probe.of(sql)) instanceof Answer.Table theirs) {
                String ours = DuckDbMirror.typeOrState(sql);
                if (!ours.equals("0A000")
                        && !ours.equals(theirs.columns().getFirst().type())) {
                    differences.add(sql + ": " + ours);
                }
            }
        }

        assertThat(forms.rows()).hasSizeGreaterThan(1000);
        assertThat(differences).isEmpty();
    }

    @Test
    void aSetBesideNullMakesAsManyRowsInEveryFunction() throws SQLException {
        var forms = (Answer.Table) Answer.of(postgres, Probe.of("""
            SELECT DISTINCT ON (name, cardinality(types), strict) name, format('SELECT count(*) FROM (SELECT %s) s',
              CASE WHEN infix THEN array_to_string(arguments, ' ' || name || ' ') ELSE format('%I(%s)', name, array_to_string(arguments, ', ')) END)
            FROM (SELECT proname, CASE provariadic WHEN 0 THEN proargtypes::oid[] ELSE '{25, 25}' END, false, proisstrict
                  FROM pg_proc WHERE prokind = 'f' AND NOT proretset
                UNION ALL SELECT oprname, ARRAY[oprleft, oprright], true, proisstrict
                  FROM pg_operator JOIN pg_proc p ON p.oid = oprcode WHERE oprleft <> 0) f(name, types, infix, strict),
              LATERAL (SELECT min(n) FILTER (WHERE id IN (23, 25, 1082, 1184, 1700, 3802)) FROM unnest(types) WITH ORDINALITY u(id, n)) p(place),
              LATERAL (SELECT array_agg(CASE WHEN n = coalesce(place, 1) AND (place IS NOT NULL OR type = 'text[]')
                  THEN format(CASE WHEN place IS NULL THEN 'ARRAY[unnest(ARRAY[''a'', ''b''])]' ELSE 'unnest(ARRAY[NULL, NULL]::%s[])' END, type)
                  ELSE 'NULL::' || type END ORDER BY n) AS arguments
                FROM unnest(types) WITH ORDINALITY u(id, n), regexp_replace(regexp_replace(id::regtype::text, '^any(compatible)?array$', 'text[]'), '^any.*', 'text') type) a
            WHERE cardinality(types) > 1 AND arguments::text ~ 'unnest' AND name !~ '^(extract|position)$' ORDER BY name, cardinality(types), strict, types"""));
        List<Probe> queries = forms.rows().stream()
                .filter(form -> !FunctionTable.overloads(form.getFirst()).isEmpty())
                .map(form -> Probe.of(form.getLast()))
                .filter(query -> Answer.of(postgres, query) instanceof Answer.Table)
                .toList();

        assertThat(compare("sets", queries, "UTC", 0).same()).isGreaterThan(110);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT generate_series(1, 3) + x FROM (SELECT NULL::int AS x) s",
                "SELECT generate_series(1, 3) + x FROM (VALUES (NULL::int)) s(x)",
                "WITH s AS (SELECT NULL::int AS x) SELECT generate_series(1, 3) + x FROM s",
                "SELECT generate_series(1, 3) + (ARRAY[1])[2]",
                "SELECT generate_series(1, 3) + CASE WHEN false AND a > 1 THEN a END FROM pairs",
                "SELECT generate_series(1, 3) || concat_ws(NULL, a) FROM pairs",
                "SELECT generate_series(1, 3) || format(NULL, a) FROM pairs",
                "SELECT generate_series(1, 3) + CASE WHEN x = 1 THEN NULL ELSE a END FROM (SELECT 1 AS x) s, pairs",
                "SELECT generate_series(1, 3) + x FROM (SELECT NULL::int AS x OFFSET 0) s",
                "SELECT generate_series(1, 3) + x FROM pairs LEFT JOIN (SELECT 1 AS x) s ON a = x",
                "WITH s AS MATERIALIZED (SELECT NULL::int AS x) SELECT generate_series(1, 3) + x FROM s"
            })
    void aSetBesideAnIndirectNullMakesAsManyRows(String query) {
        var theirs = (Answer.Table) Answer.of(postgres, Probe.of(query));
        var ours = (Answer.Table) mirror.answer(Probe.of(query), ZoneOffset.UTC);

        assertThat(ours.rows().size())
                .as("the number of rows")
                .isEqualTo(theirs.rows().size());
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "3"})
    void aSetBesideANullThatMayBeAConstantIsRefused(String last) {
        String query =
                "SELECT generate_series(1, %s) + x FROM pairs LEFT JOIN (SELECT b + NULL AS x FROM pairs) s ON a = 1"
                        .formatted(last);

        assertThat(mirror.answer(Probe.of(query), ZoneOffset.UTC))
                .isInstanceOfSatisfying(
                        Answer.Failure.class,
                        failure -> assertThat(failure.sqlState()).isEqualTo("0A000"));
    }

    /** Testing each pair of rows would outlast the test's limit. */
    @Test
    void aRowIsLookedUpInASubqueryEvenWhereUnknownCounts() {
        var ours = (Answer.Table) mirror.answer(Probe.of("""
                    SELECT count(*) FROM generate_series(1, 1000000) a
                    WHERE (a, nullif(a, 7)) NOT IN (SELECT 2 * b, nullif(2 * b, 10) FROM generate_series(1, 1000000) b)"""), ZoneOffset.UTC);

        assertThat(ours.rows()).containsExactly(List.of("500000"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "nullif((SELECT x FROM (VALUES (99), (p.id)) v(x) UNION ALL SELECT 0 LIMIT 1), -7)",
                "nullif((SELECT x FROM unnest(ARRAY[99, p.id]) x UNION ALL SELECT 0 LIMIT 1), -7)",
                "(SELECT unnest(ARRAY[99, p.id]) UNION ALL SELECT 0 LIMIT 1 OFFSET 1)",
                "(WITH w AS (SELECT unnest(ARRAY[9, p.id, 0]) AS e UNION ALL SELECT -1 LIMIT 1) SELECT a.e + b.e FROM w a, w b)",
                "nullif((SELECT x FROM (VALUES (99), (1)) v(x) UNION ALL SELECT p.id LIMIT 1), -7)",
                "nullif((VALUES (99), (1) UNION ALL SELECT p.id LIMIT 1), -7)",
                "nullif((SELECT unnest(ARRAY[99, 1]) UNION ALL SELECT p.id LIMIT 1), -7)",
                "nullif((SELECT x FROM generate_series(9, 1, -1) x UNION ALL SELECT p.id LIMIT 1), -7)",
                "nullif((SELECT generate_series(9, 1, -1) UNION ALL SELECT p.id LIMIT 1), -7)",
                "nullif(((SELECT unnest(ARRAY[99, 1, 0]) LIMIT 2) UNION ALL SELECT p.id LIMIT 1), -7)",
                "nullif(((SELECT unnest(ARRAY[99, p.id, 0]) LIMIT 2) UNION ALL SELECT 0 LIMIT 1), -7)",
                "nullif((SELECT unnest(ARRAY[99, p.id, 0]) LIMIT 1), -7)",
                "nullif((SELECT id FROM (SELECT id FROM pairs ORDER BY id DESC) s UNION ALL SELECT p.id LIMIT 1), -7)",
                "((SELECT id FROM pairs q WHERE q.id > p.id ORDER BY id DESC LIMIT 1) UNION ALL SELECT -5 LIMIT least(p.id, 1))",
                "((SELECT id FROM pairs ORDER BY id DESC LIMIT 1) UNION ALL SELECT -5 LIMIT least(p.id, 1))",
                "(SELECT x FROM (SELECT p.id AS x UNION ALL SELECT -5) s, generate_series(1, 2) g LIMIT least(p.id, 1))",
                "(WITH w AS MATERIALIZED ((SELECT id AS x FROM pairs q WHERE q.id > p.id ORDER BY id DESC LIMIT 1) UNION ALL SELECT -5) SELECT x FROM w LIMIT 1)",
                "(WITH w AS (SELECT p.id AS x UNION ALL SELECT -5) SELECT (SELECT count(*) FROM w) + (SELECT x FROM w LIMIT 1) + x FROM w LIMIT 1)",
                "nullif((WITH w AS MATERIALIZED (VALUES (99), (1) UNION ALL SELECT 0) SELECT x FROM w v(x) WHERE x <> -p.id LIMIT 1), -7)",
                "nullif((WITH w AS (SELECT 99 AS x WHERE random() < 2 UNION ALL SELECT 0) SELECT x FROM w WHERE x <> -p.id LIMIT 1), -7)"
            })
    void aCorrelatedLimitTakesTheFirstRowOfTheFirstArm(String value) {
        var query = Probe.of("SELECT id, %s AS v FROM pairs p ORDER BY id".formatted(value));

        assertThat(mirror.answer(query, ZoneOffset.UTC))
                .as("the first arm's first row")
                .isEqualTo(Answer.of(postgres, query));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT e FROM (SELECT ARRAY[9, p.id] UNION ALL SELECT ARRAY[-5]) u(list), unnest(list) e",
                "SELECT unnest(list) FROM (SELECT ARRAY[9, p.id] UNION ALL SELECT ARRAY[-5]) u(list)",
                "WITH w AS MATERIALIZED (SELECT unnest(list) FROM (SELECT ARRAY[9, 8] UNION ALL SELECT ARRAY[-5]) u(list)) TABLE w",
                "SELECT unnest(list) FROM (SELECT ARRAY[9, p.id] UNION ALL SELECT ARRAY[-5]) u(list) UNION ALL SELECT -6",
                "SELECT x FROM (SELECT ARRAY[9, p.id] UNION ALL SELECT ARRAY[-5]) u(list), unnest(list) e, LATERAL (SELECT e UNION ALL SELECT -e) v(x)",
                "SELECT x FROM pairs q, unnest(ARRAY[9, q.id]) e, LATERAL (SELECT e UNION ALL SELECT -e) v(x) WHERE q.id = p.id",
                "SELECT 100 * row_number() OVER () + x FROM (VALUES (9), (p.id) UNION ALL SELECT -5) u(x)"
            })
    void aCorrelatedLimitTakesArmsAndSetsAsTheyAreNested(String rows) {
        var query = Probe.of("""
                SELECT (%1$s LIMIT 1 OFFSET 1), nullif((%1$s LIMIT 1 OFFSET 1), -7),
                  (%1$s LIMIT 1 OFFSET least(p.id, 1)), nullif((%1$s LIMIT 1 OFFSET least(p.id, 1)), -7)
                FROM pairs p ORDER BY id""".formatted("SELECT e FROM (%s) s(e) WHERE e <> p.id + 1000".formatted(rows)));

        assertThat(mirror.answer(query, ZoneOffset.UTC)).isEqualTo(Answer.of(postgres, query));
    }

    static List<Probe> sequences() {
        return Corpus.queries("sequences");
    }

    @ParameterizedTest
    @MethodSource("sequences")
    void aSetKeepsItsOrderWhereThatShows(Probe query) {
        assertThat(mirror.answer(query, ZoneOffset.UTC))
                .isInstanceOf(Answer.Table.class)
                .isEqualTo(Answer.of(postgres, query));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a, a::text, pg_typeof(a)::text, v::text[], v::numeric(5, 1)[], CASE WHEN id > 1 THEN a END",
                "a[0], a[0:0], array_lower(a, 1), a = v::int2[], a @> '{7}', array_position(a, 7::int2)",
                "array_remove(a, 7::int2), array_replace(v, 7::int2, 1::int2)",
                "'10'::oidvector::oid[] < '9 1'::oidvector::oid[], array_dims(''::oidvector), ''::oidvector::oid[]",
                "array_length(''::oidvector::oid[], 1), array_dims(''::int2vector::int2[]), array_upper(a, 1)",
                "array_length(''::oidvector::text[], 1), array_length(array_remove('7'::int2vector::int2[], 7::int2), 1)",
                "array_length(coalesce(''::int2vector::int2[], v), 1), lag(a, 1, a) OVER (ORDER BY id)",
                "a = array_remove(a, 9::int2), coalesce(a, v), ''::oidvector::oid[]::text",
                "unnest(either), cardinality(either), 7 = ANY (either), either @> '{7}', array_to_string(a || a, ',')"
            })
    void anArrayFromAVectorStartsAtZero(String values) {
        var query = ofVectors(values);

        assertThat(mirror.answer(query, ZoneOffset.UTC))
                .isInstanceOf(Answer.Table.class)
                .isEqualTo(Answer.of(postgres, query));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a = '{1,7}'",
                "a < ARRAY[1::int2]",
                "a IN ('{1,7}', '{2}')",
                "either",
                "either[1]",
                "a || a",
                "lag(a, 1, ARRAY[id::int2]) OVER (ORDER BY id)",
                "lead(ARRAY[id::int2], 1, a) OVER (ORDER BY id)",
                "array_length(coalesce(''::oidvector::oid[], '{}'), 1)",
                "''::oidvector::oid[] = '{}'",
                "array_length(array_remove(''::int2vector::int2[], 1::int2), 1)",
                "array_dims(array_replace(''::int2vector::int2[], 1::int2, 2::int2))"
            })
    void anArrayThatMayStartAtZeroOrOneIsRefusedWhereThatShows(String value) {
        assertThat(mirror.answer(ofVectors(value), ZoneOffset.UTC))
                .isInstanceOfSatisfying(
                        Answer.Failure.class,
                        failure -> assertThat(failure.sqlState()).isEqualTo("0A000"));
    }

    private static Probe ofVectors(String values) {
        return Probe.of("""
                SELECT %s FROM (SELECT id, v, v::int2[] AS a, coalesce(nullif(ARRAY[id::int2], '{1}'), v::int2[]) AS either
                  FROM (SELECT id, (id || ' 7')::int2vector AS v FROM pairs) s) s ORDER BY id, 1""".formatted(values));
    }

    @Test
    void aSetBesideANullParameterIsRefused() {
        assertThat(mirror.answer(
                        new Probe("SELECT generate_series(1, 3) + ?::int", Collections.singletonList(null)),
                        ZoneOffset.UTC))
                .isInstanceOfSatisfying(
                        Answer.Failure.class,
                        failure -> assertThat(failure.sqlState()).isEqualTo("0A000"));
        var given = new Probe("SELECT generate_series(1, 3) + ?::int", List.of("1"));
        assertThat(mirror.answer(given, ZoneOffset.UTC)).isEqualTo(Answer.of(postgres, given));
    }

    @Test
    void aFunctionThatTheCatalogDoesNotListIsNotNamed() {
        var listed = Probe.of("SELECT 1242::regproc, 750::regprocedure, 'pg_catalog.array_in'::regproc::oid");
        assertThat(mirror.answer(listed, ZoneOffset.UTC)).isEqualTo(Answer.of(postgres, listed));
        assertThat(mirror.answer(Probe.of("SELECT 1397::regproc"), ZoneOffset.UTC))
                .isInstanceOfSatisfying(
                        Answer.Failure.class,
                        failure -> assertThat(failure.sqlState()).isEqualTo("0A000"));
    }

    /** Whichever row is chosen, the test is true or unknown. Two choices could make it false. */
    @Test
    void aRowIsComparedWithOneChoiceOfALimitedSubquery() {
        var query = Probe.of(
                "SELECT ((1, 1) IN (SELECT 1, nullif(id % 2, 0) FROM pairs ORDER BY random() LIMIT 1)) IS NOT FALSE");
        for (int i = 0; i < 30; i++) {
            assertThat(mirror.answer(query, ZoneOffset.UTC)).isEqualTo(Answer.of(postgres, query));
        }
    }

    @Test
    void aLaterByteOfANameIsRefused() {
        assertThat(DuckDbMirror.typeOrState("SELECT ('ab'::name)[1]")).isEqualTo("0A000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*), count(DISTINCT k) FROM w o WHERE EXISTS (SELECT FROM (SELECT id, row_number() OVER (PARTITION BY k ORDER BY day) n FROM w) x WHERE x.id = o.id AND n = 1)",
                "SELECT count(*) FROM w o WHERE EXISTS (SELECT FROM (SELECT id FROM w ORDER BY day LIMIT 100) x WHERE x.id = o.id)",
                "SELECT count(*) FROM w o WHERE EXISTS (SELECT FROM pairs p WHERE p.id = 1 AND o.id + p.id - 1 IN (SELECT id FROM w ORDER BY day LIMIT 10))",
                "SELECT count(*) FROM w o WHERE EXISTS (SELECT FROM (SELECT -o.id AS id UNION ALL (SELECT id FROM w ORDER BY day LIMIT 100)) x WHERE x.id = o.id)",
                "SELECT count(DISTINCT n) FROM w o, LATERAL (SELECT n FROM (SELECT id, row_number() OVER (ORDER BY day) n FROM w) x WHERE x.id = o.id) l",
                "SELECT count(DISTINCT (SELECT ids || o.id * 0 FROM (SELECT array_agg(id) ids FROM w) x)) FROM w o",
                ", r(n) AS (SELECT 40 UNION ALL SELECT n - 1 FROM r WHERE n > 0) SELECT id FROM w o WHERE EXISTS (SELECT FROM (SELECT n FROM r LIMIT 3) x WHERE n = o.id) ORDER BY id"
            })
    void aStepOverASharedTableChoosesOnceForAllOuterRows(String body) {
        var query = Probe.of("WITH RECURSIVE w AS (SELECT id, id % 20 AS k, id * id % 7 AS day FROM orders) " + body);
        assertThat(mirror.answer(query, ZoneOffset.UTC))
                .isInstanceOf(Answer.Table.class)
                .isEqualTo(Answer.of(postgres, query));
    }

    @Test
    void theExtremesOfOidvectorsAreThoseOfArrays() {
        var query = Probe.of(
                "SELECT min(x::oidvector)::text, max(x::oidvector)::text FROM unnest(ARRAY['10', '1 2 3', NULL, '9 1']) x");

        assertThat(mirror.answer(query, ZoneOffset.UTC)).isEqualTo(Answer.of(postgres, query));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "MATERIALIZED"})
    void aCorrelatedLimitTakesTheArmsOfASharedUnionInTurn(String materialized) {
        var query = Probe.of("""
                WITH w AS %s (SELECT id AS k, id * 10 AS x FROM pairs UNION ALL SELECT id, 1 FROM pairs), v AS MATERIALIZED (TABLE w)
                SELECT (SELECT x FROM w WHERE k = p.id LIMIT 1), nullif((SELECT x FROM v WHERE k = p.id LIMIT 1), -7), (SELECT count(*) FROM w)
                FROM pairs p ORDER BY id""".formatted(materialized));

        assertThat(mirror.answer(query, ZoneOffset.UTC)).isEqualTo(Answer.of(postgres, query));
    }

    /** PostgreSQL computes {@code (SELECT x.id)} here for the first row only, so it is asked with {@code x.id}. */
    @Test
    void aCorrelatedWithOverASharedOneGivesTheRightRows() {
        String query = """
                WITH ones(id, a, b, arr) AS (VALUES (1, 1, NULL, NULL::int[]), (2, 1, 3, '{1,NULL}'), (3, 1, 2, '{}'),
                    (4, 2, 2, '{1,NULL}'), (5, NULL, 1, '{1,2}'), (6, NULL, NULL, '{NULL}'), (7, 4, 0, '{1}'))
                SELECT id FROM ones x WHERE NOT EXISTS (SELECT FROM (
                    WITH w AS (SELECT * FROM (WITH w AS (SELECT * FROM ones) SELECT * FROM w xx WHERE NOT EXISTS (SELECT FROM w yy WHERE xx.b = yy.a)) xx)
                    SELECT * FROM w xx WHERE xx.id = %s) xx WHERE xx.arr >= x.arr) ORDER BY id""";

        var ours = (Answer.Table) mirror.answer(Probe.of(query.formatted("(SELECT x.id)")), ZoneOffset.UTC);

        assertThat(ours).isEqualTo(Answer.of(postgres, Probe.of(query.formatted("x.id"))));
        assertThat(ours.rows()).map(List::getFirst).containsExactly("1", "3", "4", "5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, b AS v FROM crowd WHERE a = x ORDER BY b LIMIT 50",
                "SELECT id, b AS v FROM crowd WHERE a = x LIMIT x + 50",
                "SELECT DISTINCT ON (id % 1000) id, b AS v FROM crowd WHERE a = x",
                "SELECT id, row_number() OVER (ORDER BY b) AS v FROM crowd WHERE a = x",
                "SELECT id, last_value(id) OVER (ORDER BY b) AS v FROM crowd WHERE a = x",
                "SELECT b AS id, string_agg(id::text, ',') AS v FROM crowd WHERE a = x GROUP BY b",
                "SELECT b AS id, sum(id / 7::float8 * (id % 3 - 1)) AS v FROM crowd WHERE a = x GROUP BY b",
                "SELECT b AS id, stddev(exp(id % 61 / 3::float8)) AS v FROM crowd WHERE a = x GROUP BY b",
                "SELECT id, b AS v FROM crowd WHERE a = x UNION ALL SELECT 0, 0 LIMIT 50",
                "SELECT id, v FROM numbered WHERE a = x"
            })
    void allWhoReadACorrelatedWithSeeTheSameRows(String shared) {
        String query = """
                WITH numbered AS (SELECT id, a, row_number() OVER (PARTITION BY a ORDER BY b) AS v FROM crowd)
                SELECT (WITH w AS (%s) SELECT bool_and(p.v IS NOT DISTINCT FROM q.v) FROM w p LEFT JOIN w q USING (id))
                FROM generate_series(0, 3) x""".formatted(shared);

        holdsOfACrowd(query);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "to_json((SELECT s FROM (SELECT id, id AS again FROM crowd WHERE a = x ORDER BY b LIMIT 1) s))::text ~ ':(\\d+),.*:\\1}'",
                "(SELECT ROW(id, id + 0) FROM crowd WHERE a = x LIMIT 1)::text ~ '^.(\\d+),\\1.$'",
                "(SELECT ROW(id, id + 0) FROM (SELECT id, row_number() OVER (ORDER BY b) AS n FROM crowd) s WHERE n = 70000)::text ~ '^.(\\d+),\\1.$'",
                "(SELECT ROW(array_agg(id), array_agg(id + 0)) FROM crowd WHERE a = x AND id % 100 < 4)::text ~ '^.(\"[^\"]*\"),\\1.$'",
                "CASE (SELECT id / 4 % 5 FROM crowd WHERE a = x LIMIT 1) WHEN 0 THEN true WHEN 1 THEN true WHEN 2 THEN true WHEN 3 THEN true WHEN 4 THEN true END",
                "(SELECT ROW(sum(id / 7::float8 * (id % 3 - 1)), sum(id / 7::float8 * (id % 3 - 1))) FROM crowd WHERE a = x)::text ~ '^.(.+),\\1.$'",
                "(SELECT ROW(avg(exp(id % 61 / 3::float8)), avg(exp(id % 61 / 3::float8))) FROM crowd)::text ~ '^.(.+),\\1.$'"
            })
    void allPartsOfASubquerysValueComeFromOneRow(String test) {
        holdsOfACrowd("SELECT " + test + " FROM generate_series(0, 3) x");
    }

    /** Whether the ones are lost beside the large terms depends on the order of the rows. */
    @Test
    void aSumOfFloatsIsTheSameWhereItIsTestedAndWhereItIsUsed() {
        holdsOfACrowd("""
                SELECT bool_and(nullif((SELECT sum(CASE id / 4 WHEN y THEN 1e17 WHEN y + 1000 THEN 1 WHEN y + 2000 THEN -1e17 END::float8)
                                        FROM crowd WHERE a = x AND b < 7 + y), 0) IS DISTINCT FROM 0)
                FROM generate_series(0, 3) x, generate_series(1, 10) y GROUP BY x""");
    }

    /** The rows are enough for several of the engine's threads, whose order differs from one run to the next. */
    @Test
    void aMaterializedWithGivesTheSameRowsToEachRunOfItsOnlyReader() {
        holdsOfACrowd("""
                SELECT (WITH w AS MATERIALIZED (SELECT id FROM crowd WHERE a = x ORDER BY b LIMIT 1)
                        SELECT count(DISTINCT (SELECT id + y - y FROM w)) = 1 FROM generate_series(1, 8) y)
                FROM generate_series(0, 3) x""");
    }

    /** The first arm takes far longer than the second. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT true FROM crowd WHERE id = 7 UNION ALL SELECT false LIMIT 1",
                "SELECT n > (SELECT min(id) FROM pairs WHERE id <= n) FROM (SELECT count(*) AS n FROM crowd UNION ALL SELECT 1) u LIMIT 1",
                "SELECT n = (SELECT min(id) FROM pairs WHERE id <= n) FROM (SELECT count(*) AS n FROM crowd UNION ALL SELECT 1) u OFFSET 1",
                "SELECT n = 7 FROM (SELECT id AS n FROM crowd WHERE id = 7 UNION ALL SELECT 1 UNION ALL SELECT 2) u WHERE n >= (SELECT min(id) FROM pairs) LIMIT 1",
                "SELECT n = 2 FROM (SELECT id AS n FROM crowd WHERE id < 9 UNION ALL SELECT 2 UNION ALL SELECT 3) u WHERE n IN (VALUES (2), (3), (8)) LIMIT 1 OFFSET 3"
            })
    void anUncorrelatedLimitTakesTheArmsInTurn(String query) throws SQLException {
        Corpus.execute(mirror.duck, "SET preserve_insertion_order = false"); // As in the heavy lane.
        try {
            holdsOfACrowd("SELECT (" + query + ") FROM generate_series(0, 3)");
        } finally {
            Corpus.execute(mirror.duck, "RESET preserve_insertion_order");
        }
    }

    /** The first arm has over 20 billion rows. */
    @Test
    @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aLimitStopsAUnionThatASubqueryFilters() {
        holdsOfACrowd("""
                SELECT n > 0 FROM (SELECT c.id + d.id AS n, c.a FROM crowd, (SELECT * FROM crowd) d UNION ALL SELECT 0, 1) u
                WHERE a IN (SELECT b FROM crowd) LIMIT 4""");
    }

    @Test
    void windowsThatCouldPairAlikeRowsOtherwiseInEachCopyAreRefused() {
        assertThat(mirror.answer(Probe.of("""
        SELECT (WITH w AS (SELECT row_number() OVER (ORDER BY n) AS up, row_number() OVER (ORDER BY n DESC) AS down
                           FROM (SELECT count(*) AS n FROM orders WHERE customer_id = c.id GROUP BY status) s)
                SELECT count(*) FROM w p JOIN w q USING (up, down)) FROM customers c"""), ZoneOffset.UTC))
                .isInstanceOfSatisfying(
                        Answer.Failure.class,
                        failure -> assertThat(failure.sqlState()).isEqualTo("0A000"));
    }

    private static void holdsOfACrowd(String query) {
        String crowd = "(SELECT id, id % 4 AS a, id % 7 AS b FROM generate_series(1, 150000) id GROUP BY id) c";

        var ours = (Answer.Table) mirror.answer(Probe.of(query.replace("crowd", crowd)), ZoneOffset.UTC);

        assertThat(ours.rows()).map(List::getFirst).containsExactly("t", "t", "t", "t");
    }

    @ParameterizedTest
    @ValueSource(strings = {"json", "jsonb"})
    void jsonThatIsTooDeepIsNotCalledInvalid(String type) {
        String query = "SELECT (repeat('[', %1$d) || repeat(']', %1$d))::" + type;
        var deepest = Probe.of(query.formatted(1000));

        assertThat(mirror.answer(deepest, ZoneOffset.UTC)).isEqualTo(Answer.of(postgres, deepest));
        assertThat(mirror.answer(Probe.of(query.formatted(1001)), ZoneOffset.UTC))
                .isInstanceOfSatisfying(
                        Answer.Failure.class,
                        failure -> assertThat(failure.sqlState()).isEqualTo("54001"));
    }

    @Test
    void conditionsAboveOuterJoinsKeepTheirAnswers() throws SQLException {
        List<Probe> queries = OuterJoinQueries.drawn(new Random(1), 400);

        assertThat(compare("outer-joins", queries, "UTC", 0).same()).isEqualTo(queries.size());
    }

    @Test
    void errorsHaveTheSameState() throws SQLException {
        List<Probe> queries = Corpus.queries("errors");
        assertThat(compare("errors", queries, "UTC", 0).failedAlike()).hasSameSizeAs(queries);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTC", "Asia/Kathmandu"})
    void cornersAreAnsweredAlikeOrRefused(String zone) throws SQLException {
        List<Probe> queries = Corpus.queries("corners");
        assertRefusals(compare("corners", queries, zone, 0), Corpus.refusedAmong(queries, zone));
    }

    @Test
    void tpchGetsTheSameAnswers() throws SQLException {
        Corpus.createDatabase(server, "tpch");
        try (Connection tpch = server.connect("tpch")) {
            Tpch.create(tpch);
            try (var copy = mirrorOf(tpch)) {
                Verdicts verdicts = Verdicts.of(
                        Tpch.queries(),
                        probe -> Answer.of(tpch, probe),
                        probe -> copy.answer(probe, ZoneOffset.UTC),
                        0);
                assertThat(report("tpch", verdicts).same()).isEqualTo(22);
            }
        }
    }

    private static Verdicts compare(String name, List<Probe> queries, String zone, double tolerance)
            throws SQLException {
        Corpus.execute(postgres, "SET TimeZone = '" + zone + "'");
        return report(
                name + "-" + zone.replaceFirst(".*/", ""),
                Verdicts.of(
                        queries,
                        probe -> Answer.of(postgres, probe),
                        probe -> mirror.answer(probe, ZoneId.of(zone)),
                        tolerance));
    }

    private static Verdicts report(String name, Verdicts verdicts) {
        verdicts.save(Path.of("target", "differential", name + ".txt"));
        assertThat(verdicts.wrong()).isEmpty();
        return verdicts;
    }
}
