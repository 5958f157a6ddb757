package io.tidewater.query.spread;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpreadCostTest {
    private static final int NODES = 8;
    private static final long LEAST_ROWS = 2_000_000;

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a query that is just large enough takes four nodes, 2e6, 0, 4, true, false",
        "a larger one takes all, 1e8, 1e5, 8, true, false",
        "a huge one has many short parts, 2e9, 1e5, 64, true, true",
        "a large side that every part repeats keeps the parts few, 3e7, 1e7, 5, true, false",
        "a side that is most of the work keeps the query whole, 1e7, 3e7, 2, false, true"
    })
    void partsAreAsManyAsPay(
            String unusedName, double divided, double repeated, int parts, boolean pays, boolean isLong) {
        var cost = new SpreadCost(divided + repeated, divided, repeated);

        assertThat(cost.parts(NODES, LEAST_ROWS)).isEqualTo(parts);
        assertThat(cost.pays(parts, NODES, cost.unspread())).isEqualTo(pays);
        assertThat(cost.isLong(parts, NODES)).isEqualTo(isLong);
    }
}
