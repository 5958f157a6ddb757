package io.tidewater.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.engine.Tenant;
import io.tidewater.scan.Cancellation;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Five places, on a clock that only the work moves. */
class SharedPlacesTest {
    private static final long PANEL = 1;
    private static final long ANALYSIS = 2;
    private static final long NEW = 3;

    private long nanos;
    private final SharedPlaces places = new SharedPlaces(5, () -> nanos);

    @Test
    void whatWasBriefPassesTheLongWorkOfItsOwnUserAndOfOthers() {
        assertThat(List.of(runs("bi", PANEL, 76), runs("bi", ANALYSIS, 5000))).containsOnly(true);

        for (List<String> analysts : List.of(List.of("bi", "bi", "bi"), List.of("ana", "ben", "cy", "di", "ed"))) {
            assertThat(beside(
                            analysts,
                            () -> List.of(runs("bi", ANALYSIS, 5000), runs("bi", NEW, 1), runs("bi", PANEL, 76))))
                    .containsExactly(false, false, true);
        }
    }

    @Test
    void whatHasTurnedLongWaitsAgain() {
        assertThat(runs("bi", PANEL, 76)).isTrue();

        assertThat(beside(List.of("bi", "bi", "bi"), () -> List.of(runs("bi", PANEL, 5000), runs("bi", PANEL, 76))))
                .containsExactly(true, false);
    }

    private <T> T beside(List<String> analysts, Supplier<T> meanwhile) {
        return analysts.isEmpty()
                ? meanwhile.get()
                : places.inTurn(Tenant.of(analysts.getFirst()), ANALYSIS, Cancellation.NONE, () -> {
                    nanos += 5_000_000_000L;
                    return beside(analysts.subList(1, analysts.size()), meanwhile);
                });
    }

    /** False if it would have had to wait. */
    private boolean runs(String user, long kind, long millis) {
        Cancellation impatient = () -> {
            throw new CancellationException();
        };
        try {
            return places.inTurn(Tenant.of(user), kind, impatient, () -> {
                nanos += millis * 1_000_000;
                return true;
            });
        } catch (CancellationException _) {
            return false;
        }
    }
}
