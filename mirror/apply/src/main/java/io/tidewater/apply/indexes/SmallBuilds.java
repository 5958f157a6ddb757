package io.tidewater.apply.indexes;

import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.Staging;
import io.tidewater.apply.indexes.RunPlanner.Job;
import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/** Writes on the committer the runs that one thread sorts at once, which is quicker than posting them. */
public final class SmallBuilds {
    /** They share an entry of the log. */
    private static final int JOBS_AT_ONCE = 16;

    private record Done(Job job, IndexTask.Result result) {}

    private final Workbench bench;
    private final Committer committer;
    private final DeleteVectors vectors;
    private final KeyDisk disk;
    private final RunJobs jobs;

    public SmallBuilds(Workbench bench, Committer committer, DeleteVectors vectors, KeyDisk disk, RunJobs jobs) {
        this.bench = bench;
        this.committer = committer;
        this.vectors = vectors;
        this.disk = disk;
        this.jobs = jobs;
    }

    /** Writes a few runs for files that have none, and returns how many. */
    public int coverFiles() {
        List<Done> done = runSome(RunPlanner::covers);
        // A file that is refused has spoilt the run of its neighbours.
        boolean anyRefused = done.stream().anyMatch(it -> it.result instanceof IndexTask.Refused);
        return done.size() + (anyRefused ? runSome(RunPlanner::covers).size() : 0);
    }

    /** Does a few merges, and returns how many. */
    public int mergeRuns() {
        committer.commit(
                now -> PlacedIndex.all(now).flatMap(PlacedIndex::removeEmptied).toList());
        return runSome(RunPlanner::merges).size();
    }

    /** What helps queries most comes first. */
    private List<Done> runSome(Function<RunPlanner, List<Job>> jobsOf) {
        List<Job> claimed = jobs.claim(planners -> planners.flatMap(planner -> jobsOf.apply(planner).stream())
                .filter(job -> job.isSmall(bench.limits()))
                .sorted(Comparator.comparingLong(Job::gain).reversed())
                .limit(JOBS_AT_ONCE));
        if (claimed.isEmpty()) {
            return List.of();
        }
        Queue<RuntimeException> failures = new ConcurrentLinkedQueue<>();
        try (Staging staging = committer.staging()) {
            List<Done> done = bench.computeAside(
                    claimed,
                    Math.ceilDiv(bench.limits().parallelism(), 2),
                    job -> new Done(job, attempt(job, staging, failures)));
            committer.commit(now -> done.stream()
                    .flatMap(it -> jobs.settle(now, it.job, it.result))
                    .toList());
            if (!failures.isEmpty()) {
                throw failures.remove();
            }
            return done;
        } finally {
            claimed.forEach(jobs::release);
        }
    }

    /** A file that cannot be read holds up no other job. */
    private IndexTask.Result attempt(Job job, Staging staging, Queue<RuntimeException> failures) {
        MirrorState state = committer.state();
        try {
            return job.sorting(state, job.files())
                    .run(
                            bench,
                            vectors,
                            state,
                            staging::nextKey,
                            new RunSorter.Means(1, bench.limits().sortedBytes(), false, disk),
                            IndexSource.Watch.NONE);
        } catch (MissingFileException | CorruptDataException e) {
            var failure = IndexTask.Unreadable.by(e);
            TableState table = committer.state().tables().get(job.tableId());
            if (job.replaced().isEmpty() && table != null && !RunJobs.wasOvertaken(table, failure)) {
                failures.add(e);
            }
            return failure;
        }
    }
}
