package io.tidewater.maintained;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.maintained.ShapeBudget.Admitted;
import io.tidewater.maintained.ShapeBudget.Claim;
import io.tidewater.maintained.ShapeBudget.Refused;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShapeBudgetTest {
    private final ShapeBudget budget = new ShapeBudget(1000, 4, 0.005);

    @Test
    void aShapeThatFitsDisplacesNone() {
        assertThat(budget.decide(wanted(400, 0.01), Map.of("a", kept(600, 0.001, 0.01))))
                .isEqualTo(new Admitted<>(List.of()));
    }

    @Test
    void aShapeDisplacesThoseThatSaveLeastForTheirSize() {
        Map<String, Claim> running =
                Map.of("small", kept(100, 0.1, 0.01), "large", kept(600, 0.1, 0.01), "busy", kept(300, 2, 0.01));

        assertThat(budget.decide(wanted(500, 1), running)).isEqualTo(new Admitted<>(List.of("large")));
    }

    @Test
    void aShapeThatSavesLittleMoreThanTheOthersFindsNoRoom() {
        assertThat(budget.decide(wanted(600, 0.15), Map.of("a", kept(600, 0.11, 0.01))))
                .isEqualTo(new Refused<>("query.maintained_memory has no room for it"));
    }

    @Test
    void aShapeThatHasProvedLargerThanAllTheMemoryIsRefused() {
        assertThat(budget.decide(wanted(1001, 100), Map.of())).isInstanceOf(Refused.class);
    }

    @Test
    void aLargeTableAloneRulesOutNoShape() {
        assertThat(budget.decide(wanted(budget.expectedBytes(1_000_000_000), 1), Map.of("a", kept(800, 9, 0.1))))
                .isEqualTo(new Admitted<>(List.of()));
    }

    @Test
    void onceUpkeepAddsUpAShapeMustSaveMoreThanItIsExpectedToCost() {
        Map<String, Claim> running =
                Map.of("a", kept(1, 1, 0.3), "b", kept(1, 1, 0.3), "c", kept(1, 1, 0.3), "d", kept(1, 1, 0.3));

        assertThat(budget.decide(wanted(1, 0.2), running))
                .isEqualTo(new Refused<>("its upkeep would cost more than its scans do"));
        assertThat(budget.decide(wanted(1, 0.4), running)).isInstanceOf(Admitted.class);
    }

    @Test
    void theFewPanelsOfOneDashboardMayAllCostMoreThanTheirScans() {
        Map<String, Claim> running = Map.of("a", kept(1, 0.1, 0.25), "b", kept(1, 0.1, 0.1), "c", kept(1, 0.1, 0.1));

        assertThat(budget.decide(new Claim(1, 0.4, 0.45, true, true), running)).isInstanceOf(Admitted.class);
    }

    @Test
    void aRareShapeMustSaveMoreThanItsUpkeepAndMemoryEvenAsTheOnlyOne() {
        var roomy = new ShapeBudget(1L << 32, 4, 0.005);

        assertThat(roomy.decide(new Claim(1, 0.004, 0, true, false), Map.of())).isInstanceOf(Refused.class);
        assertThat(roomy.decide(new Claim(1, 0.1, 0, true, false), Map.of())).isInstanceOf(Admitted.class);
        assertThat(roomy.decide(new Claim(1 << 30, 0.1, 0, true, false), Map.of()))
                .isInstanceOf(Refused.class);
    }

    @Test
    void fewBuildsStartTogether() {
        var starting = new Claim(1, 1, 0, true, true);

        assertThat(budget.decide(wanted(1, 1), Map.of("a", starting))).isInstanceOf(Admitted.class);
        assertThat(budget.decide(wanted(1, 1), Map.of("a", starting, "b", starting)))
                .isEqualTo(new Refused<>("other shapes are being built"));
    }

    private static Claim wanted(long bytes, double scanCores) {
        return new Claim(bytes, scanCores, 0, true, true);
    }

    private static Claim kept(long bytes, double scanCores, double upkeepCores) {
        return new Claim(bytes, scanCores, upkeepCores, false, true);
    }
}
