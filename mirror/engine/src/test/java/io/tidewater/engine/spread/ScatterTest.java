package io.tidewater.engine.spread;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.Environment;
import io.tidewater.scan.Cancellation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScatterTest {
    private static final Duration PAUSE = Duration.ofMillis(1);

    private final CountDownLatch stalled = new CountDownLatch(1);
    private final CountDownLatch stopped = new CountDownLatch(1);

    @Test
    void eachNodeBeginsWithItsOwnStretchOfTheParts() {
        Map<Integer, Integer> firstParts = new ConcurrentHashMap<>();
        var allBegun = new CountDownLatch(3);
        List<PartRunner<Integer, String>> nodes = IntStream.range(0, 3)
                .<PartRunner<Integer, String>>mapToObj(node -> (part, _) -> {
                    firstParts.putIfAbsent(node, part);
                    allBegun.countDown();
                    Uninterruptibles.awaitUninterruptibly(allBegun);
                    return "part " + part;
                })
                .toList();

        assertThat(run(6, nodes, Cancellation.NONE))
                .containsExactly("part 0", "part 1", "part 2", "part 3", "part 4", "part 5");
        assertThat(firstParts).isEqualTo(Map.of(0, 0, 1, 2, 2, 4));
    }

    @Test
    void aPeerThatFailsLosesItsPartsToTheOthers() {
        var calls = new AtomicInteger();
        PartRunner<Integer, String> failing = (_, _) -> {
            calls.incrementAndGet();
            throw new IllegalStateException("gone");
        };

        assertThat(run(4, List.of(ScatterTest::here, failing), Cancellation.NONE))
                .containsExactly("here 0", "here 1", "here 2", "here 3");
        assertThat(calls).hasValueLessThanOrEqualTo(1);
    }

    @Test
    void theOverduePartOfAPeerRunsHereAndThePeerIsStopped() throws InterruptedException {
        PartRunner<Integer, String> afterPeer = (part, unwanted) -> {
            Uninterruptibles.awaitUninterruptibly(stalled);
            return here(part, unwanted);
        };

        assertThat(run(4, List.of(afterPeer, this::stall), Cancellation.NONE))
                .containsExactly("here 0", "here 1", "here 2", "here 3");
        stopped.await();
    }

    @Test
    void aFailureHereEndsTheWholeAndStopsThePeers() throws InterruptedException {
        PartRunner<Integer, String> failing = (_, _) -> {
            Uninterruptibles.awaitUninterruptibly(stalled);
            throw new ArithmeticException();
        };

        assertThatThrownBy(() -> run(2, List.of(failing, this::stall), Cancellation.NONE))
                .isInstanceOf(ArithmeticException.class);
        stopped.await();
    }

    @Test
    void aPeersOversizedResultEndsTheWhole() {
        PartRunner<Integer, String> oversized = (_, _) -> {
            throw new PartsTooLarge();
        };

        assertThatThrownBy(() -> run(2, List.of(this::stall, oversized), Cancellation.NONE))
                .isInstanceOf(PartsTooLarge.class);
    }

    @Test
    void cancellingTheQueryStopsItsParts() throws InterruptedException {
        Cancellation onceStalled = () -> {
            if (stalled.getCount() == 0) {
                throw new ArithmeticException();
            }
        };

        assertThatThrownBy(() -> run(2, List.of(this::stall, this::stall), onceStalled))
                .isInstanceOf(ArithmeticException.class);
        stopped.await();
    }

    private static String here(int part, Cancellation unwanted) {
        unwanted.check();
        return "here " + part;
    }

    private String stall(int unusedPart, Cancellation unwanted) {
        stalled.countDown();
        try {
            while (true) {
                unwanted.check();
                Environment.SYSTEM.sleep(PAUSE);
            }
        } finally {
            stopped.countDown();
        }
    }

    /** The first node is the one that asks. */
    private static List<String> run(int parts, List<PartRunner<Integer, String>> nodes, Cancellation cancellation) {
        List<String> arrived = new ArrayList<>();
        List<String> results = new Scatter<>(
                        IntStream.range(0, parts).boxed().toList(),
                        new Crew<>(nodes, 0),
                        0,
                        Scatter.Takeover.ONCE_OVERDUE,
                        Environment.SYSTEM)
                .run(1, cancellation, arrived::add);
        assertThat(arrived).containsExactlyInAnyOrderElementsOf(results);
        return results;
    }
}
