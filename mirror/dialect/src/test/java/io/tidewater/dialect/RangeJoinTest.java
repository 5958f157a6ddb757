package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which joins get cells to hash by. That their answers stay is for {@link DifferentialTest} to show. */
class RangeJoinTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a JOIN b ON a.id BETWEEN b.id AND b.id + 9                          | true
            a, b WHERE b.at >= a.at AND a.at + interval '1 hour' > b.at         | true
            a LEFT JOIN b ON a.amount BETWEEN b.amount AND b.amount             | true
            b LEFT JOIN a ON a.id BETWEEN b.id AND b.id + 9                     | true
            b FULL JOIN a ON a.id BETWEEN b.id AND b.id + 9 AND a.at = b.at     | false
            a JOIN b ON a.id BETWEEN b.id AND b.id + 9 WHERE a.owner = b.owner  | false
            a JOIN b ON a.id >= b.id                                            | false
            """)
    void pointsMeetTheirRangesByCellsUnlessTheJoinHasAnEquality(String from, boolean hasCells) {
        assertThat(SmallCatalog.translate("SELECT count(*) FROM " + from).sql().contains("generate_series"))
                .isEqualTo(hasCells);
    }
}
