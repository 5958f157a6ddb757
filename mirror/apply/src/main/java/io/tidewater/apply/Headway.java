package io.tidewater.apply;

import com.google.common.collect.Comparators;
import io.tidewater.apply.work.MeteredStore;
import io.tidewater.base.Environment;
import io.tidewater.table.state.MirrorState;
import java.time.Duration;
import java.util.Optional;

/**
 * Whether the committer's work advances, which its heartbeats do not show. It counts only the time in which they
 * succeed, so neither a pause of the process nor an outage of the store is taken for a stall.
 */
final class Headway {
    private static final Duration STALL = Duration.ofSeconds(30);
    private static final Duration FAILURE = Duration.ofSeconds(60);
    private static final Duration LONGEST_BEAT = Duration.ofSeconds(2);

    private final Environment environment;
    private long lastBeatNanos;
    private long lastBatches;
    private long lastTransfers;
    private volatile Duration still = Duration.ZERO;
    private Duration failing = Duration.ZERO;
    private Duration callsFailing = Duration.ZERO;
    private Optional<MeteredStore.Failure> lastFailedCall = Optional.empty();
    private boolean callFailedAgain;

    Headway(Environment environment) {
        this.environment = environment;
        lastBeatNanos = environment.nanoTime();
    }

    /**
     * Follows each heartbeat.
     *
     * @param busy whether there are changes to merge or to apply
     * @param storeFails whether the store has failed the last try at either
     */
    void beat(MirrorState state, MeteredStore store, boolean busy, boolean storeFails) {
        long transfers = store.transfers();
        Optional<MeteredStore.Failure> failedCall = store.failure();
        long now = environment.nanoTime();
        Duration passed = Comparators.min(LONGEST_BEAT, Duration.ofNanos(now - lastBeatNanos));
        long batches =
                state.applied().batch().value() + state.compacted().batch().value();
        boolean advanced = batches != lastBatches;
        still = busy && !advanced && transfers == lastTransfers ? still.plus(passed) : Duration.ZERO;
        failing = storeFails && !advanced ? failing.plus(passed) : Duration.ZERO;
        callsFailing = busy && !advanced && failedCall.isPresent() ? callsFailing.plus(passed) : Duration.ZERO;
        callFailedAgain = !failedCall.equals(lastFailedCall);
        lastFailedCall = failedCall;
        lastBeatNanos = now;
        lastBatches = batches;
        lastTransfers = transfers;
    }

    Optional<String> problem() {
        return Optional.of(still)
                .filter(time -> time.compareTo(STALL) >= 0)
                .map(time ->
                        "Apply stands still: changes are waiting, and for %d s no read or write of their files has ended. Check its connection to the store."
                                .formatted(time.toSeconds()));
    }

    /** Whether another node should try, since its way to the store may be better. */
    boolean shouldGiveWay() {
        return failing.compareTo(FAILURE) >= 0;
    }

    /** The same by single calls, as a reason. A try whose calls time out fails only after minutes. */
    Optional<String> lastingFailure() {
        return lastFailedCall
                .filter(_ -> callFailedAgain && callsFailing.compareTo(FAILURE) >= 0)
                .map(call -> "Its reads or uploads keep failing: " + call.message());
    }
}
