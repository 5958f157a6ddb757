package io.tidewater.query.spread;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.query.spread.Rounds.Round;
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
            200e6, 1e5,  10e6, 1, true
            200e6, 2e8,  2e7,  1, false
            """)
    void aRoundPaysIfItSavesTimeOrBoundsAJoinAndWastesLittle(
            double divided, double repeated, double held, int nodes, boolean pays) {
        assertThat(new Round(0, divided, repeated, held).pays(nodes, 1_000_000)).isEqualTo(pays);
    }
}
