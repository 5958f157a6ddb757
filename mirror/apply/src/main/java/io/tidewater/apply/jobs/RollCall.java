package io.tidewater.apply.jobs;

import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.Staging;
import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Workbench;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;

/** Tells the committer among how many nodes to divide a large piece of work. A node answers when it next looks for a job. */
public final class RollCall {
    /** An idle node follows the log twice a second, and looks for jobs once. */
    private static final Duration WAIT = Duration.ofMillis(1800);

    /** An answer outlasts its node, so a call is used only for so long. */
    private static final Duration LIFE = Duration.ofSeconds(30);

    private record Call(Staging staging, Pace answered, Pace stale) {}

    private final Workbench bench;
    private final Committer committer;
    private final JobBoard board;
    private Optional<Call> call = Optional.empty();

    public RollCall(Workbench bench, Committer committer) {
        this.bench = bench;
        this.committer = committer;
        board = new JobBoard(bench);
    }

    /** Empty until they have had time to answer. */
    public OptionalInt standbys() {
        if (call.isEmpty()) {
            Staging staging = committer.staging();
            call = Optional.of(new Call(
                    staging,
                    new Pace(bench.environment(), WAIT).restart(),
                    new Pace(bench.environment(), LIFE).restart()));
            board.callRoll(staging.owner());
        }
        Call current = call.orElseThrow();
        return current.answered.isDue()
                ? OptionalInt.of(board.answers(current.staging.owner()).size())
                : OptionalInt.empty();
    }

    /** Takes the call off the board once it is stale. */
    public void expire() {
        call.filter(it -> it.stale.isDue()).ifPresent(stale -> {
            board.endRoll(stale.staging.owner());
            stale.staging.close();
            call = Optional.empty();
        });
    }
}
