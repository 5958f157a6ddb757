package io.tidewater.apply;

import io.tidewater.apply.indexes.IndexLane;
import io.tidewater.apply.jobs.JobKind;
import io.tidewater.apply.jobs.JobRunner;
import io.tidewater.apply.keys.KeyCache;
import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.tables.RewriteRunner;
import io.tidewater.apply.work.ThrottledStore;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.MirrorState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The duties in which any node, committer or standby, does the jobs that the committer posts. */
final class JobDuties {
    private static final Duration POLL = Duration.ofSeconds(1);

    private final Workbench bench;
    private final KeyCache keys;
    private final DeleteVectors vectors;
    private final Supplier<MirrorState> state;
    private final JobRunner runner;
    private final IndexLane firstLane;
    private final IndexLane secondLane;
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
        return runner.step(List.of(JobKind.COMPACTION), state.get().epoch(), onCommitter, work)
                ? Duration.ZERO
                : POLL.multipliedBy(onCommitter ? 4 : 2);
    }

    /** A standby has a second lane for the short jobs. */
    Duration index() {
        return index(List.of(JobKind.BUILD, JobKind.INDEX), false);
    }

    Duration index(List<JobKind> kinds, boolean onCommitter) {
        MirrorState now = state.get();
        // The committer looks only while it has jobs, and those may outlast the last index.
        boolean tried = (onCommitter
                        || now.tables().values().stream()
                                .anyMatch(table -> !table.indexes().isEmpty()))
                && runner.step(kinds, now.epoch(), onCommitter, job -> {
                    isIndexing = true;
                    return firstLane.run(job, onCommitter);
                });
        isIndexing = tried;
        return tried ? Duration.ZERO : POLL;
    }

    /** One job waits for the store while the other computes. The board is listed for a second only beside a first. */
    Duration indexBeside() {
        return isIndexing
                        && runner.step(
                                List.of(JobKind.INDEX), state.get().epoch(), false, job -> secondLane.run(job, false))
                ? Duration.ZERO
                : POLL.dividedBy(2);
    }

    Duration beat() {
        return runner.beat(state.get().epoch());
    }
}
