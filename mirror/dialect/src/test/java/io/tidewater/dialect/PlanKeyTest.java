package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dialect.plan.PlanKey;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanKeyTest {
    /** Neighbours differ as little as they can. */
    private static final List<String> QUERIES = List.of(
            "SELECT count(*) FROM a WHERE id > 5",
            "SELECT count(*) FROM a WHERE id < 5",
            "SELECT count(*) FROM a WHERE id < 6",
            "SELECT count(*) FROM b WHERE id < 6",
            "SELECT count(*) FROM b WHERE amount < 6",
            "SELECT count(*) FROM b WHERE amount < $1",
            "SELECT count(DISTINCT owner) FROM b",
            "SELECT count(owner) FROM b",
            "SELECT amount + 1.0 FROM b",
            "SELECT amount + 1.000 FROM b",
            "SELECT x.id FROM a x JOIN a y ON x.id = y.owner",
            "SELECT y.id FROM a x JOIN a y ON x.id = y.owner",
            "SELECT y.id FROM a x LEFT JOIN a y ON x.id = y.owner",
            "SELECT id FROM a ORDER BY note LIMIT 3",
            "SELECT id FROM a ORDER BY note NULLS FIRST LIMIT 3",
            "SELECT date_trunc('day', at), avg(amount), upper(note) FROM a WHERE at > now() - interval '1 day' GROUP BY 1, 3",
            "SELECT date_trunc('hour', at), avg(amount), upper(note) FROM a WHERE at > now() - interval '1 day' GROUP BY 1, 3",
            "SELECT (SELECT max(id) FROM b WHERE b.owner = a.owner) FROM a",
            "SELECT (SELECT max(id) FROM b WHERE b.owner = b.owner) FROM a",
            "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < 3) SELECT n FROM r",
            "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3) SELECT n FROM r");

    @Test
    void twoTranslationsOfOneQueryHaveOneKey() {
        assertThat(QUERIES)
                .allSatisfy(sql ->
                        assertThat(keyOf(sql)).as(sql).isEqualTo(keyOf(sql)).hasSameHashCodeAs(keyOf(sql)));
    }

    @Test
    void queriesThatMayDifferHaveDifferentKeys() {
        assertThat(QUERIES.stream().map(PlanKeyTest::keyOf)).doesNotHaveDuplicates();
    }

    private static PlanKey keyOf(String sql) {
        return PlanKey.of(SmallCatalog.translate(sql));
    }
}
