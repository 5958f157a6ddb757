package io.tidewater.scan.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.Cancellation;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexDemandTest {
    @Test
    void aLargeTableIsIndexedForFewValuesOnlyIfTheirSearchesLast() {
        var time = new SeededEnvironment(1);
        var wants = new IndexDemand(time);
        IndexRequest small = IndexRequest.want(1, 2, List.of());
        IndexRequest large = IndexRequest.want(2, 2, List.of());
        wants.noteForFewValues(small, 1_000_000, true);
        wants.noteForFewValues(large, 1_000_000_000, true);
        assertThat(wants.takeDue()).containsExactly(small);
        time.sleep(Duration.ofMinutes(1));
        assertThat(wants.takeDue()).isEmpty();
        wants.noteForFewValues(large, 1_000_000_000, false);
        assertThat(wants.takeDue()).containsExactly(large);
    }

    @Test
    void aWantSaysWhatItsScansHaveCostSinceTheFirstMinuteAndSinceItWasLastSent() {
        var time = new SeededEnvironment(1);
        var wants = new IndexDemand(time);
        IndexRequest want = IndexRequest.want(1, 2, List.of());
        long rows = 1_000_000_000;
        for (int scan = 0; scan < 20; scan++) {
            wants.note(want, rows, rows);
        }
        time.sleep(Duration.ofMinutes(1));
        wants.note(want, rows, rows);
        wants.note(want, rows / 2, rows);
        assertThat(wants.takeDue()).containsExactly(want.sparing(1.5));
        wants.note(want, rows / 4, rows);
        time.sleep(Duration.ofMinutes(1));
        assertThat(wants.takeDue()).containsExactly(want.sparing(0.25));
    }

    @Test
    void scansThatAnIndexWillReplaceWaitForOneTurnAtMost() {
        var clock = new SeededEnvironment(1);
        var demand = new IndexDemand(clock);
        long start = clock.nanoTime();
        long turn = start + Duration.ofSeconds(8).toNanos();

        assertThat(demand.turnOfScan(100_000_000)).isEqualTo(start);
        assertThat(demand.turnOfScan(100_000_000)).isEqualTo(turn);
        assertThat(demand.turnOfScan(900_000_000)).isEqualTo(turn);
        clock.sleep(Duration.ofSeconds(9));
        assertThat(demand.turnOfScan(100_000_000)).isEqualTo(clock.nanoTime());
    }

    @Test
    void scansThatRunWhileAStatementIsPlannedEachWaitForATurnAndACrowdIsRefused() {
        var clock = new SeededEnvironment(1);
        var demand = new IndexDemand(clock);
        long start = clock.nanoTime();
        List<Boolean> admitted = new ArrayList<>(List.of(demand.awaitTurn(100_000_000, Cancellation.NONE)));
        Cancellation joinedByAnother = new Cancellation() {
            @Override
            public void check() {}

            @Override
            public void waitFor(Runnable wait) {
                admitted.add(demand.awaitTurn(100_000_000, this));
                wait.run();
            }
        };

        admitted.add(demand.awaitTurn(100_000_000, joinedByAnother));

        assertThat(admitted).hasSize(10).startsWith(true, false).containsOnlyOnce(false);
        assertThat(Duration.ofNanos(clock.nanoTime() - start)).hasSeconds(8 * 8);
    }
}
