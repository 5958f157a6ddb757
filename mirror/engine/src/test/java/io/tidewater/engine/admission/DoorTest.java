package io.tidewater.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.engine.Tenant;
import io.tidewater.engine.admission.Door.State;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DoorTest {
    private static final int WIDTH = PoolOverload.MAX_WAITING;

    private final Door door = new Door();

    @Test
    void aFullQueueTurnsArrivalsAwayUntilOneHasLeft() {
        fill();
        assertThat(door.admits(tenant(0))).isFalse();
        door.noteGone(tenant(1));
        assertThat(door.admits(tenant(0))).isTrue();
    }

    @Test
    void aTenantWhoFloodsTheNodeIsTurnedAwayAlone() {
        for (int i = 0; i < WIDTH; i++) {
            enter(tenant(1));
        }
        assertThat(door.admits(tenant(1))).isFalse();
        assertThat(door.admits(tenant(2))).isTrue();

        for (int i = 0; i < WIDTH; i++) {
            door.noteGone(tenant(1));
        }
        fill();
        assertThat(door.admits(tenant(0))).isFalse();
    }

    @Test
    void clientsThatTryAgainAtOnceAreSoonAllLetIn() {
        fill();
        for (int round = 1; round <= Door.FUTILE_ROUNDS; round++) {
            assertThat(admittedOf(10_000)).isBetween(1900L, 2000L);
            assertThat(endRound()).isEqualTo(round < Door.FUTILE_ROUNDS ? State.NARROW : State.FUTILE);
        }
        assertThat(admittedOf(10_000)).isEqualTo(10_000);
    }

    @Test
    void itLastsAsLongAsThereIsAnExcess() {
        for (int round = 0; round < 3 * Door.FUTILE_ROUNDS; round++) {
            burst(100, 100);
            assertThat(endRound()).isEqualTo(State.NARROW);
        }
        burst(100, 15);
        assertThat(endRound()).isEqualTo(State.NEEDLESS);
    }

    @Test
    void anIdleNodeKeepsNone() {
        assertThat(endRound()).isEqualTo(State.NEEDLESS);
    }

    private void burst(int admitted, int refused) {
        assertThat(admittedOf(admitted - WIDTH)).isEqualTo(admitted - WIDTH);
        fill();
        assertThat(admittedOf(refused)).isZero();
        IntStream.rangeClosed(1, WIDTH).forEach(id -> door.noteGone(tenant(id)));
    }

    private long admittedOf(int arrivals) {
        return IntStream.range(0, arrivals).filter(_ -> door.admits(tenant(0))).count();
    }

    private State endRound() {
        for (int i = 1; i < Door.TICKS_PER_ROUND; i++) {
            var _ = door.tick();
        }
        return door.tick();
    }

    private void fill() {
        IntStream.rangeClosed(1, WIDTH).forEach(id -> enter(tenant(id)));
    }

    private void enter(Tenant tenant) {
        assertThat(door.admits(tenant)).isTrue();
        door.noteWaiting(tenant);
    }

    private static Tenant tenant(int id) {
        return new Tenant("portal", Map.of("app.tenant", Integer.toString(id)));
    }
}
