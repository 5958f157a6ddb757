package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dialect.divide.Divisions;
import io.tidewater.dialect.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** SpreadIT and the executor check the answers. This checks which queries are divided at all. */
class DivisionsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT owner, avg(amount), count(DISTINCT note), stddev(id::float8) FROM a GROUP BY 1           | a
            SELECT count(*) FROM a JOIN b USING (id)                                                        | a b
            SELECT count(*) FROM a LEFT JOIN b USING (id)                                                   | a
            SELECT count(*) FROM a FULL JOIN b USING (id)                                                   | ''
            SELECT count(*) FROM a WHERE id NOT IN (SELECT owner FROM b)                                    | a
            SELECT * FROM a ORDER BY amount + 1 LIMIT 5                                                     | a
            SELECT * FROM a ORDER BY amount                                                                 | ''
            SELECT * FROM a LIMIT 5                                                                         | ''
            SELECT owner, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) FROM a GROUP BY 1             | a
            SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) FROM a                               | a
            SELECT max(n) FROM (SELECT row_number() OVER (PARTITION BY id) AS n FROM a) w                   | a
            SELECT max(n) FROM (SELECT row_number() OVER (PARTITION BY owner) AS n FROM a) w                | ''
            SELECT max(n) FROM (SELECT row_number() OVER () AS n FROM a) w                                  | ''
            SELECT count(*) FROM a JOIN (SELECT * FROM b LIMIT 5) few USING (id)                            | ''
            SELECT count(*) FROM a JOIN (SELECT row_number() OVER () AS id, note FROM b) n USING (id, note) | ''
            """)
    void onlyTablesWhosePartsAddUpAreDivided(String sql, String tables) {
        Translation query = SmallCatalog.translate(sql);

        assertThat(divisionsOf(query).all().stream()
                        .map(division ->
                                query.scans().get(division.scan()).table().name())
                        .distinct()
                        .sorted()
                        .collect(Collectors.joining(" ")))
                .isEqualTo(tables);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT count(*) FROM a LEFT JOIN b USING (id)                            | 2
            SELECT count(*) FROM a WHERE EXISTS (SELECT FROM b WHERE b.owner = a.id) | 2
            SELECT count(*) FROM a LEFT JOIN b USING (owner)                         | 1
            SELECT count(*) FROM a LEFT JOIN b ON b.id = a.id + 1                    | 1
            SELECT count(*) FROM a WHERE id NOT IN (SELECT owner FROM b)             | 1
            """)
    void onlyTablesThatAreJoinedOnTheKeyGetItsRange(String sql, int ranged) {
        assertThat(divisionsOf(SmallCatalog.translate(sql)).all())
                .singleElement()
                .satisfies(division -> assertThat(division.ranged()).hasSize(ranged));
    }

    private static Divisions divisionsOf(Translation query) {
        List<Plan> steps = new ArrayList<>();
        query.narrowed().walk(step -> {
            if (step instanceof Plan.Grouping
                    || (step instanceof Plan.Select select
                            && select.arrangement().isCut()
                            && !select.arrangement().order().isEmpty())) {
                steps.add(step);
            }
        });
        return new Divisions(query, steps, scan -> scan.table().primaryKey().getFirst());
    }
}
