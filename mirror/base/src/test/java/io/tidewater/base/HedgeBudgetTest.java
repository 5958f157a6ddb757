package io.tidewater.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HedgeBudgetTest {
    @Test
    void afterItsBurstOneRequestInTenIsHedged() {
        var budget = new HedgeBudget(20);
        int hedges = 0;

        for (int request = 0; request <= 1000; request++) {
            budget.noteRequest();
            hedges += budget.tryHedge() ? 1 : 0;
        }

        assertThat(hedges).isEqualTo(20 + 100);
    }
}
