package io.tidewater.apply;

import io.tidewater.apply.indexes.IndexLane;
import io.tidewater.apply.jobs.JobKind;
import io.tidewater.apply.jobs.JobRunner;
import io.tidewater.apply.keys.KeyCache;
import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.tables.RewriteRunner;
import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.ThrottledStore;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.MirrorState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The duties in which any node, committer or standby, does the jobs that the committer posts. */
final class JobDuties {
    private static final Duration POLL = Duration.ofSeconds(1);

    /** Nearly every job follows a change of the tables. One that is posted without is found later, or done by the committer. */
    private static final Duration STILLNESS = Duration.ofMinutes(1);

    private static final Duration POLL_WHILE_STILL = Duration.ofSeconds(10);

    private final Workbench bench;
    private final KeyCache keys;
    private final DeleteVectors vectors;
    private final Supplier<MirrorState> state;
    private final JobRunner runner;
    private final IndexLane firstLane;
    private final IndexLane secondLane;
    private final AtomicReference<@Nullable Object> firstLaneUser = new AtomicReference<>();
    private final Pace stillness;
    private final Pace compactionLooks;
    private final Pace indexLooks;
    private volatile @Nullable Object knownTables;
    private volatile boolean isIndexing;

    JobDuties(
            Workbench bench,
            String nodeName,
            KeyCache keys,
            KeyDisk disk,
            DeleteVectors vectors,
            Supplier<MirrorState> state) {
        this.bench = bench;
        this.keys = keys;
        this.vectors = vectors;
        this.state = state;
        runner = new JobRunner(bench, nodeName);
        stillness = new Pace(bench.environment(), STILLNESS);
        compactionLooks = new Pace(bench.environment(), POLL_WHILE_STILL);
        indexLooks = new Pace(bench.environment(), POLL_WHILE_STILL);
        var throttled = new Workbench(bench, new ThrottledStore(bench));
        firstLane = new IndexLane(throttled, vectors, disk, state);
        secondLane = new IndexLane(throttled, vectors, disk, state);
    }

    long jobsDone() {
        return runner.jobsDone();
    }

    Duration compact(boolean onCommitter) {
        var work = new RewriteRunner(
                bench,
                vectors,
                onCommitter ? firstLane : secondLane,
                Optional.of(keys).filter(_ -> onCommitter));
        return (onCommitter || isDue(compactionLooks))
                        && noted(runner.step(
                                List.of(JobKind.COMPACTION), state.get().epoch(), onCommitter, work))
                ? Duration.ZERO
                : POLL.multipliedBy(onCommitter ? 4 : 2);
    }

    /** A standby has a second lane for the short jobs. */
    Duration index() {
        boolean tried = state.get().tables().values().stream()
                        .anyMatch(table -> !table.indexes().isEmpty())
                && isDue(indexLooks)
                && noted(indexOnStandby(true));
        isIndexing = tried;
        return tried ? Duration.ZERO : POLL;
    }

    @SuppressWarnings("ReferenceEquality") // A version shares with the one before it whatever it leaves alone.
    private boolean isDue(Pace looks) {
        Object tables = state.get().tables();
        if (tables != knownTables) {
            knownTables = tables;
            stillness.restart();
        }
        return !stillness.isDue() || looks.tick();
    }

    private boolean noted(boolean foundJob) {
        if (foundJob) {
            stillness.restart();
        }
        return foundJob;
    }

    /** The committer looks only while it has jobs, and those may outlast the last index. */
    Duration indexOnCommitter(List<JobKind> kinds) {
        return runner.step(kinds, state.get().epoch(), true, job -> firstLane.run(job, true)) ? Duration.ZERO : POLL;
    }

    /** One job waits for the store while the other computes. The board is listed for a second only beside a first. */
    Duration indexBeside() {
        return isIndexing && indexOnStandby(false) ? Duration.ZERO : POLL.dividedBy(2);
    }

    /** Whichever thread has the first lane may take a share. It gives the lane up once that is read. */
    private boolean indexOnStandby(boolean isFirst) {
        Object claim = new Object();
        boolean hasLane = firstLaneUser.compareAndSet(null, claim);
        Runnable giveUp = () -> firstLaneUser.compareAndSet(claim, null);
        try {
            return runner.step(
                    hasLane ? List.of(JobKind.BUILD, JobKind.INDEX) : List.of(JobKind.INDEX),
                    state.get().epoch(),
                    false,
                    job -> {
                        if (isFirst) {
                            isIndexing = true;
                        }
                        if (job.kind() == JobKind.BUILD || (hasLane && isFirst)) {
                            return firstLane.run(job, false, giveUp);
                        }
                        giveUp.run();
                        return secondLane.run(job, false);
                    });
        } finally {
            giveUp.run();
        }
    }

    Duration beat() {
        return runner.beat(state.get().epoch());
    }
}
