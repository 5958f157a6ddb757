package io.tidewater.executor.expression;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.Translator;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.pushdown.ScanUses;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which rows of table t its scan may drop, of (x, y) = (0, 0), (1, 2), (2, 1) and (3, NULL). */
class EarlyConditionTest {
    private static final List<Relation.Attribute> COLUMNS =
            List.of(new Relation.Attribute(1, "x", SqlType.INT4), new Relation.Attribute(2, "y", SqlType.INT4));
    private static final List<ColumnVector> ROWS =
            List.of(LongVector.of(0, 1, 2, 3), new LongVector(new long[] {0, 2, 1, 0}, new long[] {8}));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            t WHERE x < y                                        | [1]
            t WHERE x + y = 3 OR y IS NULL                       | [1, 2, 3]
            t WHERE NOT x < y                                    | [0, 2]
            t WHERE x / y = 2                                    | [0, 1, 2, 3]
            t WHERE CASE WHEN y <> 0 THEN x / y = 2 END          | [2]
            t WHERE x < y + random()                             | [0, 1, 2, 3]
            t, u WHERE t.x < t.y AND t.x < u.y                   | [1]
            u LEFT JOIN t ON t.x < t.y                           | [1]
            t LEFT JOIN u ON t.x < t.y                           | [0, 1, 2, 3]
            t FULL JOIN u ON t.x = u.x AND t.x < t.y             | [0, 1, 2, 3]
            u LEFT JOIN t ON true WHERE coalesce(t.x, 1) < 2     | [0, 1, 2, 3]
            (SELECT * FROM t OFFSET 0) s WHERE x < y             | [0, 1, 2, 3]
            u WHERE NOT EXISTS (SELECT FROM t WHERE t.x < t.y)   | [1]
            """)
    void aScanKeepsEveryRowThatMatters(String from, String kept) {
        Translation translation = translate("SELECT * FROM " + from);
        Plan.Scan scan = translation.scans().stream()
                .map(ScanPlan::step)
                .filter(step -> step.table().name().equals("t"))
                .findFirst()
                .orElseThrow();
        Set<Integer> rows = new TreeSet<>(List.of(0, 1, 2, 3));
        new ScanUses(translation.narrowed())
                .conditions(scan).stream()
                        .filter(EarlyCondition::isCheap)
                        .flatMap(condition ->
                                EarlyCondition.of(scan, condition, Evaluator.OF_CONSTANTS, Cancellation.NONE).stream())
                        .map(test ->
                                test.passing(new Batch(4, Lists.transform(test.columnIds(), id -> ROWS.get(id - 1)))))
                        .forEach(passing ->
                                rows.retainAll(IntStream.of(passing).boxed().toList()));

        assertThat(rows).hasToString(kept);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT * FROM t ORDER BY x LIMIT 1                   | true
            SELECT x, count(*) FROM t GROUP BY x LIMIT 1         | true
            SELECT * FROM t LIMIT 1                              | false
            SELECT EXISTS (SELECT FROM t WHERE x = 1)            | false
            """)
    void aStatementReadsAllRowsUnlessItsFirstOnesMayDo(String sql, boolean readsAll) {
        assertThat(new ScanUses(translate(sql).narrowed()).readsAll()).isEqualTo(readsAll);
    }

    private static Translation translate(String sql) {
        Catalog catalog = (_, name) -> Optional.of(new Relation.Table("public", name, COLUMNS, List.of(1)));
        return Translator.translate(sql, List.of(), ZoneOffset.UTC, catalog);
    }
}
