package io.tidewater.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.engine.Tenant;
import io.tidewater.engine.result.UnsentResults;
import io.tidewater.pgsql.PgException;
import io.tidewater.scan.Cancellation;
import io.tidewater.testkit.Eventually;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class FairnessTest {
    private final Gate gate = new Gate(2);
    private final BlockingQueue<String> admitted = new LinkedBlockingQueue<>();

    @Test
    void eachOtherUserGetsOneGuestPlaceWhileThoseLast() {
        assertThat(List.of("ana", "ana", "ana", "ben", "ben", "cy", "di"))
                .map(name -> gate.enterIfFree(tenant(name)))
                .containsExactly(true, true, false, true, false, true, false);
    }

    @Test
    void aFreePlaceGoesToTheUserWhoHoldsFewestAndThenByTurns() throws InterruptedException {
        List.of("ana", "ana", "ben", "cy").forEach(name -> gate.overdraw(tenant(name)));
        for (String name : List.of("ana 1", "ana 2", "di 1", "di 2", "ed 1")) {
            queue(name);
        }

        List<String> order = new ArrayList<>();
        for (List<String> leaving :
                List.of(List.of("ana"), List.of("di"), List.of("ed"), List.of("ana"), List.of("ben", "cy", "di"))) {
            leaving.forEach(name -> gate.leave(tenant(name)));
            order.add(admitted.take());
        }

        assertThat(order).containsExactly("di 1", "ed 1", "di 2", "ana 1", "ana 2");
    }

    @Test
    void aPoolsOtherTenantsGetHalfOfTheGuestPlaces() {
        assertThat(List.of("pool/a", "pool/a", "pool/a", "pool/b", "pool/c", "ben"))
                .map(name -> gate.enterIfFree(tenant(name)))
                .containsExactly(true, true, false, true, false, true);
    }

    @Test
    void aTenantsBacklogDoesNotKeepOtherTenantsWaiting() throws InterruptedException {
        List.of("pool/a", "pool/a", "pool/b").forEach(name -> gate.overdraw(tenant(name)));
        for (String name : List.of("pool/a 1", "pool/a 2", "pool/c 1", "pool/d 1")) {
            queue(name);
        }

        List<String> order = new ArrayList<>();
        for (List<String> leaving : List.of(List.of("pool/b"), List.of("pool/a"), List.of("pool/c", "pool/d"))) {
            leaving.forEach(name -> gate.leave(tenant(name)));
            order.add(admitted.take());
        }

        assertThat(order).containsExactly("pool/c 1", "pool/d 1", "pool/a 1");
    }

    @Test
    void aCancelledWaiterLeavesNothingBehind() {
        List.of("ana", "ana").forEach(name -> gate.overdraw(tenant(name)));

        assertThatThrownBy(() -> gate.enter(tenant("ana"), () -> {
                    throw new IllegalStateException("cancelled");
                }))
                .hasMessage("cancelled");

        gate.leave(tenant("ana"));
        assertThat(gate.queueLength()).isZero();
        assertThat(gate.enterIfFree(tenant("ana"))).isTrue();
    }

    /** A lost wake-up would leave a thread waiting for good, and a lost place would be missing at the end. */
    @Test
    void tenantsWhoComeGoAndGiveUpAtRandomLeaveEveryPlaceFree() {
        var inside = new AtomicInteger();
        IntStream.range(0, 24)
                .mapToObj(seed -> CompletableFuture.runAsync(
                        () -> visitAtRandom(new Random(seed), inside),
                        Thread.ofPlatform().daemon()::start))
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(gate.queueLength()).isZero();
        assertThat(List.of("u0/0", "u0/0", "u0/0", "u0/1", "u1/0", "u2/0"))
                .map(name -> gate.enterIfFree(tenant(name)))
                .containsExactly(true, true, false, true, true, false);
    }

    private void visitAtRandom(Random random, AtomicInteger inside) {
        for (int visit = 0; visit < 200; visit++) {
            Tenant tenant = tenant("u" + random.nextInt(3) + "/" + random.nextInt(4));
            boolean givesUp = random.nextInt(4) == 0;
            try {
                gate.enter(tenant, () -> {
                    if (givesUp) {
                        // It may be let in meanwhile.
                        LockSupport.parkNanos(random.nextInt(100_000));
                        throw new CancellationException();
                    }
                });
            } catch (CancellationException _) {
                continue;
            }
            try {
                assertThat(inside.incrementAndGet()).isLessThanOrEqualTo(4);
                LockSupport.parkNanos(random.nextInt(100_000));
            } finally {
                inside.decrementAndGet();
                gate.leave(tenant);
            }
        }
    }

    @Test
    void oneUsersUnreadResultsLeaveRoomForAnothers() {
        long megabyte = 1 << 20;
        var unsent = new UnsentResults(100 * megabyte);
        Runnable release = unsent.reserve(tenant("ana"), 75 * megabyte);

        assertThatThrownBy(() -> unsent.reserve(tenant("ana"), megabyte)).isInstanceOf(PgException.class);
        Runnable releaseBens = unsent.reserve(tenant("ben"), 25 * megabyte);
        assertThatThrownBy(() -> unsent.reserve(tenant("cy"), megabyte)).isInstanceOf(PgException.class);
        release.run();
        unsent.reserve(tenant("ana"), 75 * megabyte).run();
        releaseBens.run();
    }

    @Test
    void oneTenantsUnreadResultsLeaveRoomForAnothersAndThoseForOtherUsers() {
        long megabyte = 1 << 20;
        var unsent = new UnsentResults(80 * megabyte);
        Runnable release = unsent.reserve(tenant("pool/a"), 60 * megabyte);

        assertThat(unsent.tryReserve(tenant("pool/a"), megabyte)).isEmpty();
        Runnable releaseOthers = unsent.reserve(tenant("pool/b"), 10 * megabyte);
        assertThat(unsent.tryReserve(tenant("pool/c"), megabyte)).isEmpty();
        unsent.reserve(tenant("ben"), 10 * megabyte).run();
        release.run();
        releaseOthers.run();
    }

    private static Tenant tenant(String name) {
        return new Tenant(name.replaceFirst("/.*", ""), Map.of("app.tenant", name));
    }

    private void queue(String name) {
        int before = gate.queueLength();
        Thread.ofPlatform().daemon().start(() -> {
            gate.enter(tenant(name.substring(0, name.indexOf(' '))), Cancellation.NONE);
            admitted.add(name);
        });
        Eventually.until(name + " waits", () -> gate.queueLength() > before);
    }
}
