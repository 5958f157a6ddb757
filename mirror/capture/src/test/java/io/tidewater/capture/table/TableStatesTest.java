package io.tidewater.capture.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableStatesTest {
    private final SeededEnvironment environment = new SeededEnvironment(1);
    private final TableStates states = new TableStates(environment);

    @ParameterizedTest
    @CsvSource({
        "LIVE, COPYING",
        "MENDING, COPYING",
        "HELD, COPYING",
        "COPYING, MENDING",
        "COPYING, HELD",
        "MENDING, HELD",
        "HELD, MENDING"
    })
    void anIllegalTransitionThrowsAndChangesNothing(Phase from, Phase to) {
        states.add(1, from);

        assertThatIllegalStateException()
                .isThrownBy(() -> states.move(1, to))
                .withMessageContaining(from + " to " + to);
        assertThat(states.is(1, from)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"COPYING, true", "HELD, true", "MENDING, false"})
    void aTableThatBecomesLiveKeepsNothingOfItsTroubles(Phase phase, boolean closed) {
        states.add(1, phase);
        states.explain(1, "cause");
        states.refuse(1, "reason");
        assertThat(states.isClosed(1)).isEqualTo(closed);
        assertThat(states.unfinished()).containsExactly(1);

        states.move(1, Phase.LIVE);

        assertThat(states.unfinished()).isEmpty();
        assertThat(states.isClosed(1) || states.isResting(1)).isFalse();
        assertThat(states.cause(1).or(() -> states.refusal(1))).isEmpty();
    }

    @Test
    void aRefusedTableIsTriedAgainAndStaysRefusedMeanwhile() {
        states.add(1, Phase.COPYING);
        states.refuse(1, "reason");

        environment.sleep(Duration.ofSeconds(4));
        assertThat(states.isResting(1)).isTrue();
        environment.sleep(Duration.ofSeconds(2));
        assertThat(states.isResting(1)).isFalse();
        assertThat(states.refusal(1)).contains("reason");
    }

    @Test
    void aCopyThatStartsOverKeepsItsFirstCauseAndItsRefusal() {
        states.add(1, Phase.COPYING);
        states.explain(1, "first");
        states.refuse(1, "reason");

        states.add(2, Phase.COPYING);
        states.passOn(1, 2);
        states.explain(2, "second");

        assertThat(states.unfinished()).containsExactly(2);
        assertThat(states.cause(2)).contains("first");
        assertThat(states.refusal(2)).contains("reason");
        assertThat(states.isResting(2)).isTrue();
    }
}
