package io.tidewater.dialect;

import static io.tidewater.dialect.SmallCatalog.AMOUNT;
import static io.tidewater.dialect.SmallCatalog.AT;
import static io.tidewater.dialect.SmallCatalog.ID;
import static io.tidewater.dialect.SmallCatalog.NOTE;
import static io.tidewater.dialect.SmallCatalog.OWNER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tidewater.dialect.value.Timestamps;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.schema.Value;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What reaches the scans. That it never changes an answer is for {@link DifferentialTest} to show. */
class PushdownTest {
    private static final Filter ID_IS_7 = Filter.equal(ID, number(7));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM b WHERE 7 = id",
                "SELECT * FROM b WHERE id = twice(3) + 1.0",
                "SELECT * FROM b WHERE NOT id <> 7 AND id % 2 = 1",
                "SELECT * FROM a JOIN b USING (id) WHERE a.id = 7",
                "SELECT * FROM a, b WHERE a.owner = b.id AND a.owner = 7",
                "SELECT * FROM a LEFT JOIN b ON b.id = a.id WHERE a.id = 7",
                "SELECT * FROM a LEFT JOIN b ON b.id = 7",
                "SELECT * FROM b LEFT JOIN a ON a.id = b.id WHERE a.id = 7",
                "SELECT * FROM a FULL JOIN b ON a.id = b.id WHERE a.id = 7",
                "SELECT * FROM (SELECT a.id, b.note FROM b LEFT JOIN a ON a.id = b.id) v WHERE id = 7",
                "WITH v AS (SELECT a.id, count(*) FROM b LEFT JOIN a ON a.id = b.id GROUP BY 1) SELECT * FROM v WHERE id = 7",
                "SELECT * FROM b WHERE id = (SELECT max(id) FROM a WHERE id = 7)",
                "SELECT * FROM a WHERE id = 7 AND NOT EXISTS (SELECT FROM b WHERE b.id = a.id)",
                "SELECT * FROM b WHERE id IN (SELECT id FROM a WHERE id = 7)",
                "SELECT (SELECT sum(amount) FROM b WHERE b.id = a.id) FROM a WHERE id = 7",
                "SELECT * FROM (SELECT id, count(*) FROM b GROUP BY id) t WHERE id = 7",
                "SELECT * FROM (SELECT id, rank() OVER (PARTITION BY id ORDER BY at) FROM b) t WHERE id = 7",
                "SELECT sum(amount::float8) OVER (ORDER BY at) FROM b WHERE id = 7",
                "SELECT * FROM (SELECT id FROM a UNION SELECT id FROM b) t WHERE id = 7",
                "WITH one AS (SELECT * FROM a WHERE id = 7 LIMIT 1) SELECT * FROM one JOIN b USING (id)",
                "WITH every AS (SELECT * FROM b) SELECT * FROM every WHERE id = 7"
            })
    void anEqualityReachesTheScan(String sql) {
        assertThat(bounds(sql, "b").filter()).isEqualTo(ID_IS_7);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM b LEFT JOIN a ON a.id = b.id AND b.id = 7",
                "SELECT * FROM a LEFT JOIN b USING (owner) WHERE b.id IS NULL",
                "SELECT * FROM b LEFT JOIN a ON a.id = b.id AND a.id = 7 WHERE a.owner = 1 OR b.owner = 1",
                "SELECT * FROM b LEFT JOIN a ON a.id = b.id AND a.id = 7 WHERE coalesce(a.owner, 1) = 1",
                "SELECT * FROM b LEFT JOIN a ON a.id = b.id AND a.id = 7 WHERE NOT a.owner = ANY('{}')",
                "SELECT * FROM (SELECT a.id FROM b LEFT JOIN a ON a.id = b.id AND a.id = 7 LIMIT 3) v WHERE id > 0",
                "SELECT * FROM (SELECT a.id, count(*) OVER () FROM b LEFT JOIN a ON a.id = b.id AND a.id = 7) v WHERE id > 0",
                "SELECT * FROM (SELECT a.id, count(*) FROM b LEFT JOIN a ON a.id = b.id AND a.id = 7 GROUP BY ROLLUP (1)) v WHERE count > 0",
                "SELECT * FROM b WHERE NOT EXISTS (SELECT FROM a WHERE a.id = b.id AND a.id = 7)",
                "SELECT * FROM (SELECT id FROM b LIMIT 5) t WHERE id = 7",
                "SELECT * FROM b WHERE id IN (SELECT 7 UNION SELECT owner FROM a)",
                "SELECT * FROM b WHERE id IN (VALUES (7) UNION ALL SELECT owner FROM a)",
                "SELECT * FROM b LEFT JOIN (VALUES (7)) v(n) ON id = n",
                "SELECT * FROM b WHERE id NOT IN (SELECT 7)",
                "SELECT * FROM b WHERE (id = 7) IS NOT TRUE",
                "SELECT * FROM b WHERE coalesce(owner = 7, true)",
                "SELECT * FROM b WHERE CASE WHEN now() IS NULL THEN id = now()::text::int ELSE true END",
                "SELECT owner, count(*) FROM b GROUP BY ROLLUP (owner) HAVING owner IS NULL",
                "WITH RECURSIVE r(n) AS (SELECT 7 UNION SELECT n + 1 FROM r WHERE n < 9) SELECT * FROM b JOIN r ON id = n",
                "SELECT * FROM b WHERE at AT TIME ZONE note = '2024-01-01'",
                "SELECT * FROM (SELECT id, rank() OVER (ORDER BY at) FROM b) t WHERE id = 7",
                "SELECT * FROM (SELECT id, sum(amount::float8) OVER (ORDER BY at) FROM b) t WHERE id = 7",
                "SELECT * FROM (SELECT id, sum(sum(amount::float8)) OVER (ORDER BY id) FROM b GROUP BY id) t WHERE id = 7",
                "SELECT * FROM (SELECT id, sum(x) OVER (ORDER BY id) FROM (SELECT id, amount::float8 x FROM b) s) t WHERE id = 7",
                "SELECT * FROM a JOIN (SELECT id, avg(amount::float8) OVER (ORDER BY at) FROM b) t USING (id) WHERE a.id = 7",
                "SELECT * FROM a, LATERAL (SELECT id, sum(amount::float8) OVER (ORDER BY id) FROM b WHERE note > a.note) t WHERE t.id = 7",
                "WITH twice AS (SELECT * FROM b) SELECT * FROM twice x, twice y WHERE x.id = 7"
            })
    void aConditionThatWouldChangeTheAnswerDoesNot(String sql) {
        assertThat(bounds(sql, "b").filter()).isEqualTo(Filter.TRUE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM b LEFT JOIN a ON a.id = b.id WHERE a.owner = 5",
                "SELECT * FROM a RIGHT JOIN b ON a.id = b.id WHERE a.owner IN (5, 6) OR upper(a.note) = 'X'",
                "SELECT * FROM b WHERE id = (SELECT id FROM a WHERE owner = 5 ORDER BY at DESC LIMIT 1 OFFSET 2)",
                "SELECT * FROM b WHERE (SELECT min(id) FROM a WHERE owner = 5) = id",
                "SELECT * FROM a, b WHERE (a.id = b.id AND a.owner = 5) OR (b.owner = 6 AND a.id = b.id)"
            })
    void theRowsOfOneTableNarrowTheScanOfAnother(String sql) {
        assertThat(semiJoinsOfB(sql))
                .extracting(SemiJoin::columnId, SemiJoin::otherColumnId)
                .containsExactly(tuple(ID, ID));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (SELECT id %s LIMIT 1) IN (1, 2)        | true
            coalesce((SELECT id %s) > 1, false)     | true
            (SELECT count(*) %s) > 0                | true
            (SELECT max(id) > 1 %s)                 | true
            (SELECT id %s) IS NULL                  | false
            coalesce((SELECT id %s), 2) > 1         | false
            (SELECT count(*) %s) < 1                | false
            (SELECT coalesce(sum(id), 2) %s) > 1    | false
            ((SELECT id %s) > 1 OR id = 3)          | false
            """)
    void aScalarSubqueryNarrowsTheOuterScanIfItMustMeetARow(String test, boolean narrows) {
        String sql = "SELECT * FROM b WHERE " + test.formatted("FROM a WHERE a.owner = b.id");

        assertThat(semiJoinsOfB(sql)).hasSize(narrows ? 1 : 0);
    }

    @Test
    void anEqualityThatOneAlternativeLacksNarrowsNothing() {
        assertThat(semiJoinsOfB("SELECT * FROM a, b WHERE (a.id = b.id AND a.owner = 5) OR a.id = b.id OR b.owner = 6"))
                .isEmpty();
    }

    @Test
    void aSubqueryNarrowsAScanOnlyIfItCannotFailForASecondRow() {
        assertThat(semiJoinsOfB("SELECT * FROM b WHERE id = (SELECT owner FROM a WHERE id = 5)"))
                .hasSize(1);
        assertThat(semiJoinsOfB("SELECT * FROM b WHERE id = (SELECT id FROM a WHERE owner = 5)"))
                .isEmpty();
    }

    /** Ways in which people and tools ask for one owner's rows. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM a WHERE owner::text = '5'",
                "SELECT * FROM a WHERE owner = (SELECT 5)",
                "SELECT * FROM a WHERE owner IN (SELECT 5)",
                "SELECT * FROM a WHERE owner IN (VALUES (5))",
                "SELECT * FROM a WHERE owner IN (SELECT unnest(ARRAY[5, 6]))",
                "SELECT * FROM a WHERE owner IS NOT DISTINCT FROM 5",
                "SELECT * FROM a WHERE (owner = 5) IS TRUE",
                "SELECT * FROM a WHERE (owner = 5) = TRUE",
                "SELECT * FROM a WHERE coalesce(owner = 5, false)",
                "SELECT * FROM a WHERE (owner, note) = (5, 'x')",
                "SELECT * FROM a WHERE (owner, note) IN ((5, 'x'), (5, 'y'))",
                "SELECT * FROM a WHERE (owner = 5 AND note = 'x') OR (owner = 5 AND amount > 1)",
                "SELECT * FROM a WHERE owner = 5 OR owner = 6",
                "SELECT * FROM a WHERE CASE WHEN now() IS NULL THEN true ELSE owner = 5 END",
                "WITH p AS (SELECT 5 AS t, now() AS n) SELECT * FROM a, p WHERE owner = p.t AND at < p.n",
                "WITH p AS (SELECT 5 AS t) SELECT * FROM a WHERE owner = (SELECT t FROM p) UNION ALL SELECT * FROM b WHERE owner = (SELECT t FROM p)",
                "WITH p(t) AS (VALUES (5)) SELECT * FROM a JOIN p ON owner = t",
                "SELECT * FROM (VALUES (5), (6)) v(t) JOIN a ON owner = t",
                "SELECT * FROM unnest(ARRAY[5, 6]) t LEFT JOIN a ON owner = t",
                "SELECT * FROM b WHERE id = ANY (ARRAY(SELECT id FROM a WHERE owner = 5))",
                "SELECT * FROM b WHERE id = ANY ((SELECT array_agg(id) FROM a WHERE owner = 5)::int8[])",
                "SELECT * FROM b WHERE (id, at) IN (SELECT id, max(at) FROM a WHERE owner = 5 GROUP BY id)",
                "SELECT * FROM a WHERE owner = 5 AND (EXISTS (SELECT FROM b WHERE b.id = a.id) OR note = 'x')",
                "SELECT * FROM a LEFT JOIN (SELECT id, sum(amount) FROM b GROUP BY id) t USING (id) WHERE owner = 5",
                "SELECT * FROM a LEFT JOIN (SELECT DISTINCT ON (note) note, at FROM b ORDER BY note, at) t USING (note) WHERE owner = 5",
                "SELECT * FROM a LEFT JOIN LATERAL (SELECT json_agg(t) FROM (SELECT * FROM b WHERE b.id = a.id ORDER BY at LIMIT 3) t) j ON true WHERE owner = 5",
                "SELECT * FROM a JOIN (SELECT id FROM b UNION ALL SELECT id FROM b) t USING (id) WHERE owner = 5",
                "WITH t AS MATERIALIZED (SELECT * FROM a WHERE owner = 5) SELECT * FROM t JOIN b USING (id), t u",
                "SELECT * FROM a JOIN b ON b.note = a.note::varchar WHERE a.owner = 5",
                "SELECT * FROM a JOIN b ON (b.id, b.note) = (a.id, a.note) WHERE a.owner = 5",
                "SELECT owner, count(*) FROM a GROUP BY owner HAVING owner = 5",
                "SELECT * FROM (SELECT owner, note, count(*) FROM a GROUP BY owner, ROLLUP (note)) t WHERE owner = 5",
                "SELECT * FROM (SELECT DISTINCT owner, note FROM a) t WHERE owner = 5"
            })
    void everyScanIsToldOfSomeValuesOrOfAScanThatIs(String sql) {
        Translation translation = SmallCatalog.translate(sql);
        List<Binding.ScanBounds> bounds =
                translation.bind(new FixedExecution(List.of())).scans();
        Set<Integer> narrow = new HashSet<>();
        for (int round = 0; round < bounds.size(); round++) {
            translation.scans().stream()
                    .filter(scan -> listsValues(bounds.get(scan.index()).filter())
                            || scan.semiJoins().stream().anyMatch(join -> narrow.contains(join.otherScan())))
                    .forEach(scan -> narrow.add(scan.index()));
        }
        assertThat(narrow).as(sql).hasSameSizeAs(bounds);
    }

    private static boolean listsValues(Filter filter) {
        return filter instanceof Filter.And and
                ? and.terms().stream().anyMatch(Filter.In.class::isInstance)
                : filter instanceof Filter.In;
    }

    private static List<SemiJoin> semiJoinsOfB(String sql) {
        return SmallCatalog.translate(sql).scans().stream()
                .filter(scan -> scan.table().name().equals("b"))
                .flatMap(scan -> scan.semiJoins().stream())
                .toList();
    }

    @Test
    void aTableThatIsReadTwiceKeepsWhatEitherReaderNeeds() {
        String sql =
                "WITH twice AS (SELECT id, count(*) FROM b GROUP BY id) SELECT * FROM twice x, twice y WHERE x.id = 7 AND y.id = 8";

        assertThat(bounds(sql, "b").filter()).isEqualTo(new Filter.In(ID, List.of(number(7), number(8))));
    }

    @Test
    void operandsAreComputedForEachRunInTheColumnsForm() {
        assertThat(bounds("SELECT * FROM a WHERE amount > $1", "a", "10.005").filter())
                .isEqualTo(Filter.above(AMOUNT, number(1000), false));
        assertThat(bounds("SELECT * FROM a WHERE owner = ANY($1)", "a", "{1,NULL,2}")
                        .filter())
                .isEqualTo(new Filter.In(OWNER, List.of(number(1), number(2))));
        assertThat(bounds("SELECT * FROM a WHERE at >= now() - $1::interval", "a", "1 second")
                        .filter())
                .isEqualTo(Filter.above(AT, number(FixedExecution.NOW - Timestamps.SECOND), true));
        assertThat(bounds("SELECT * FROM a WHERE note LIKE $1", "a", "ab_c%").filter())
                .isEqualTo(Filter.startsWith(NOTE, "ab".getBytes(UTF_8)));
        assertThat(bounds("SELECT * FROM a WHERE $1 IS NULL OR id = $1", "a", "7")
                        .filter())
                .isEqualTo(ID_IS_7);
        assertThat(bounds("SELECT * FROM a WHERE $1 IS NULL OR id = $1", "a", new String[] {null})
                        .filter())
                .isEqualTo(Filter.TRUE);
        assertThat(bounds("SELECT * FROM a WHERE id = 7.5", "a").filter()).isEqualTo(Filter.FALSE);
    }

    @Test
    void aComputedColumnDoesNotKeepConditionsFromTheScan() {
        assertThat(bounds("SELECT max(next) FROM generated WHERE id = 7", "generated")
                        .filter())
                .isEqualTo(ID_IS_7);
        assertThat(bounds("SELECT 1 FROM a LEFT JOIN generated g USING (owner) WHERE g.id IS NULL", "generated")
                        .filter())
                .isEqualTo(Filter.TRUE);
    }

    @Test
    void aTruncatedColumnIsBoundedMoreWidely() {
        assertThat(bounds("SELECT * FROM a WHERE at::date = current_date", "a").filter())
                .isEqualTo(Filter.and(
                        Filter.above(AT, number(FixedExecution.NOW), true),
                        Filter.below(AT, number(FixedExecution.NOW + Timestamps.DAY), true)));
    }

    @Test
    void aLimitReachesOnlyAScanThatTestsTheWholeCondition() {
        assertThat(bounds("SELECT * FROM a WHERE owner = 1 ORDER BY at DESC, id LIMIT $1 OFFSET 5", "a", "50")
                        .topN())
                .isEqualTo(new TopN(AT, true, true, 55));
        assertThat(bounds("SELECT * FROM a WHERE owner % 2 = 1 ORDER BY at LIMIT 5", "a")
                        .topN())
                .isNull();
        assertThat(bounds("SELECT count(*) OVER () FROM a ORDER BY at LIMIT 5", "a")
                        .topN())
                .isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT * FROM a WHERE owner % 2 = 1 ORDER BY at LIMIT 5                                       | true
            SELECT a.id FROM b JOIN a ON b.owner = a.id ORDER BY a.at, b.id LIMIT 5                        | true
            SELECT a.id FROM a LEFT JOIN b ON b.owner = a.id ORDER BY a.at LIMIT 5                         | true
            SELECT a.id FROM b LEFT JOIN a ON b.owner = a.id ORDER BY a.at LIMIT 5                         | false
            SELECT a.id FROM a FULL JOIN b ON b.owner = a.id ORDER BY a.at LIMIT 5                         | false
            SELECT a.id FROM a JOIN b ON b.owner = a.id ORDER BY b.at, a.at LIMIT 5                        | false
            SELECT DISTINCT a.at FROM a JOIN b ON b.owner = a.id ORDER BY a.at LIMIT 5                     | false
            SELECT count(*) OVER () FROM a JOIN b ON b.owner = a.id ORDER BY a.at LIMIT 5                  | false
            SELECT 1 FROM (SELECT * FROM a ORDER BY id OFFSET 3) a JOIN b USING (id) ORDER BY a.at LIMIT 5 | false
            SELECT * FROM a WHERE random() < owner ORDER BY at LIMIT 5                                    | false
            """)
    void aListMayStopEarlyIfEachOfItsRowsComesFromOneOfTheScans(String sql, boolean may) {
        assertThat(bounds(sql, "a").listing())
                .isEqualTo(may ? new Binding.Listing(new TopN(AT, false, false, 5), 5) : null);
    }

    @Test
    void anOuterJoinReducesOnlyItsOptionalSide() {
        Translation translation = SmallCatalog.translate("SELECT 1 FROM a LEFT JOIN b ON b.owner = a.id");
        assertThat(scan(translation, "a").semiJoins()).isEmpty();
        assertThat(scan(translation, "b").semiJoins())
                .containsExactly(new SemiJoin(OWNER, scan(translation, "a").index(), ID));
    }

    @Test
    void aConditionThatAScanTestsExactlyNeedsNoColumnAndNoParameter() {
        Translation translation =
                SmallCatalog.translate("SELECT sum(amount) FROM a WHERE owner = $1 AND at::date = current_date");

        assertThat(scan(translation, "a").outputs())
                .extracting(output -> output.column().id())
                .containsExactlyInAnyOrder(AMOUNT, AT);
        assertThat(translation.bind(new FixedExecution(List.of("77"))).parameters())
                .doesNotContain(77L);
    }

    @Test
    void aScanDeliversOnlyTheColumnsThatAreUsed() {
        Translation translation = SmallCatalog.translate(
                "WITH every AS (SELECT * FROM (SELECT * FROM a) t) SELECT sum(amount) FROM every WHERE owner > 1");
        assertThat(scan(translation, "a").outputs())
                .extracting(output -> output.column().id())
                .containsExactly(OWNER, AMOUNT);
    }

    private static Binding.ScanBounds bounds(String sql, String table, String... parameters) {
        Translation translation = SmallCatalog.translate(sql);
        return translation
                .bind(new FixedExecution(Arrays.asList(parameters)))
                .scans()
                .get(scan(translation, table).index());
    }

    private static ScanPlan scan(Translation translation, String table) {
        return translation.scans().stream()
                .filter(scan -> scan.table().name().equals(table))
                .findFirst()
                .orElseThrow();
    }

    private static Value number(long value) {
        return new Value.OfLong(value);
    }
}
