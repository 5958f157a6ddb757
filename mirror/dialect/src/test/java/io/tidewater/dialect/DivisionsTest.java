package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dialect.divide.Basis;
import io.tidewater.dialect.divide.Division;
import io.tidewater.dialect.divide.Divisions;
import io.tidewater.dialect.plan.Plan;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** SpreadIT checks the answers. This checks which queries are divided at all. */
class DivisionsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT owner, avg(amount), count(DISTINCT note), stddev(id::float8) FROM a GROUP BY 1           | a   | a
            SELECT count(*) FROM a JOIN b USING (id)                                                        | a b | ''
            SELECT count(*) FROM a LEFT JOIN b USING (id)                                                   | a   | ''
            SELECT count(*) FROM a FULL JOIN b USING (id)                                                   | ''  | ''
            SELECT count(*) FROM a WHERE id NOT IN (SELECT owner FROM b)                                    | a b | ''
            SELECT * FROM a ORDER BY amount + 1 LIMIT 5                                                     | a   | ''
            SELECT * FROM a ORDER BY amount                                                                 | ''  | ''
            SELECT * FROM a LIMIT 5                                                                         | ''  | ''
            SELECT owner, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) FROM a GROUP BY 1             | ''  | a
            SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) FROM a                               | ''  | ''
            SELECT sum(amount::float8 ORDER BY id) FROM a                                                   | ''  | ''
            SELECT max(n) FROM (SELECT row_number() OVER (PARTITION BY owner) AS n FROM a) w                | ''  | a
            SELECT max(n) FROM (SELECT row_number() OVER () AS n FROM a) w                                  | ''  | ''
            SELECT count(*) FROM a JOIN (SELECT * FROM b LIMIT 5) few USING (id)                            | ''  | ''
            SELECT count(*) FROM a JOIN (SELECT row_number() OVER () AS id, note FROM b) n USING (id, note) | ''  | ''
            """)
    void onlyTablesWhosePartsAddUpAreDivided(String sql, String byRanges, String byHashes) {
        Plan.Select plan = SmallCatalog.translate(sql).plan();

        assertThat(tables(Divisions.byRanges(plan, "parts"))).isEqualTo(byRanges);
        assertThat(tables(Divisions.byHashes(plan, "parts"))).isEqualTo(byHashes);
    }

    private static String tables(List<Division> divisions) {
        return divisions.stream()
                .map(division -> division.basis() instanceof Basis.Hashes hashes
                        ? hashes.table()
                        : division.basis().step())
                .map(step -> ((Plan.Scan) step).table().name())
                .distinct()
                .sorted()
                .collect(Collectors.joining(" "));
    }
}
