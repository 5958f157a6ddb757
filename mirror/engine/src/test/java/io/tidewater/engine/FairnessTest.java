package io.tidewater.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.pgsql.PgException;
import io.tidewater.scan.Cancellation;
import io.tidewater.testkit.Eventually;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class FairnessTest {
    private final Gate gate = new Gate(2);
    private final BlockingQueue<String> admitted = new LinkedBlockingQueue<>();

    @Test
    void eachOtherUserGetsOneGuestPlaceWhileThoseLast() {
        assertThat(List.of("ana", "ana", "ana", "ben", "ben", "cy", "di"))
                .map(gate::enterIfFree)
                .containsExactly(true, true, false, true, false, true, false);
    }

    @Test
    void aFreePlaceGoesToTheUserWhoHoldsFewestAndThenByTurns() throws InterruptedException {
        List.of("ana", "ana", "ben", "cy").forEach(gate::overdraw);
        for (String name : List.of("ana 1", "ana 2", "di 1", "di 2", "ed 1")) {
            queue(name);
        }

        List<String> order = new ArrayList<>();
        for (List<String> leaving :
                List.of(List.of("ana"), List.of("di"), List.of("ed"), List.of("ana"), List.of("ben", "cy", "di"))) {
            leaving.forEach(gate::leave);
            order.add(admitted.take());
        }

        assertThat(order).containsExactly("di 1", "ed 1", "di 2", "ana 1", "ana 2");
    }

    @Test
    void aCancelledWaiterLeavesNothingBehind() {
        List.of("ana", "ana").forEach(gate::overdraw);

        assertThatThrownBy(() -> gate.enter("ana", () -> {
                    throw new IllegalStateException("cancelled");
                }))
                .hasMessage("cancelled");

        gate.leave("ana");
        assertThat(gate.queueLength()).isZero();
        assertThat(gate.enterIfFree("ana")).isTrue();
    }

    @Test
    void oneUsersUnreadResultsLeaveRoomForAnothers() {
        long megabyte = 1 << 20;
        var unsent = new UnsentResults(100 * megabyte);
        Runnable release = unsent.reserve("ana", 75 * megabyte);

        assertThatThrownBy(() -> unsent.reserve("ana", megabyte)).isInstanceOf(PgException.class);
        Runnable releaseBens = unsent.reserve("ben", 25 * megabyte);
        assertThatThrownBy(() -> unsent.reserve("cy", megabyte)).isInstanceOf(PgException.class);
        release.run();
        unsent.reserve("ana", 75 * megabyte).run();
        releaseBens.run();
    }

    private void queue(String name) {
        int before = gate.queueLength();
        Thread.ofPlatform().daemon().start(() -> {
            gate.enter(name.substring(0, name.indexOf(' ')), Cancellation.NONE);
            admitted.add(name);
        });
        Eventually.until(name + " waits", () -> gate.queueLength() > before);
    }
}
