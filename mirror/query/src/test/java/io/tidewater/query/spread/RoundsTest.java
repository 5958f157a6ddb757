package io.tidewater.query.spread;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dialect.divide.Division;
import io.tidewater.query.spread.Rounds.Round;
import io.tidewater.scan.split.ScanSize;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundsTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # divided, repeated, held, nodes, pays
            20e6,  1e5,  0,    8, true
            5e5,   0,    0,    8, false
            20e6,  20e6, 0,    8, false
            2e6,   20e6, 0,    2, false
            20e6,  0,    1e6,  1, false
            20e6,  1e5,  3e6,  1, false
            20e6,  1e5,  5e6,  1, true
            200e6, 1e5,  10e6, 1, true
            200e6, 2e8,  2e7,  1, false
            """)
    void aRoundPaysIfItSavesTimeOrBoundsAJoinAndWastesLittle(
            double divided, double repeated, double held, int nodes, boolean pays) {
        assertThat(new Round(0, divided, repeated, held).pays(nodes, 1_000_000)).isEqualTo(pays);
    }

    /** Parents are joined to their children and to a subquery. That is step 0, which groups scan 2 alone or with scan 3. */
    @ParameterizedTest
    @CsvSource({"true, 6e6, 1.5e6", "true, 40e6, 10e6", "false, 6e6, 7.5e6"})
    void ofATableThatASubqueryGroupsByItselfOnlyTheGroupsAreHeld(boolean isAlone, double grouped, double held) {
        var inner = new Division(0, 2, isAlone ? Map.of(2, 1) : Map.of(2, 1, 3, 1), Set.of());
        var outer = new Division(1, 0, Map.of(0, 1, 1, 1, 2, 1), Set.of());
        var parents = new ScanSize(1.5e6, 1.5e6);
        var children = new ScanSize(6e6, 6e6);

        assertThat(Rounds.heldRows(
                        outer,
                        List.of(inner, outer),
                        List.of(parents, children, new ScanSize(grouped, grouped), parents)))
                .isEqualTo(held);
    }
}
