package io.tidewater.apply.indexes;

import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.indexes.OnePassBuild.Share;
import io.tidewater.apply.indexes.RunPlanner.Job;
import io.tidewater.apply.jobs.JobKind;
import io.tidewater.apply.jobs.PostedJobs;
import io.tidewater.apply.jobs.RollCall;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TargetFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has all apply nodes write the runs whose files are more than a few loads, as {@link OnePassBuild}s. */
final class OnePassBuilds {
    private static final Logger LOG = LoggerFactory.getLogger(OnePassBuilds.class);

    /** So many need no help from the committer, which could take only a little of each share, and so leave many small runs. */
    private static final int ENOUGH_STANDBYS = 3;

    private final Workbench bench;
    private final Committer committer;
    private final RunJobs jobs;
    private final PostedJobs<Share> posted;
    private final RollCall roll;

    /** Jobs that await the roll call. */
    private final List<Job> undivided = new ArrayList<>();

    private final List<OnePassBuild> builds = new ArrayList<>();
    private volatile boolean needsCommitter;

    OnePassBuilds(Workbench bench, Committer committer, RunJobs jobs) {
        this.bench = bench;
        this.committer = committer;
        this.jobs = jobs;
        posted = new PostedJobs<>(bench, committer, JobKind.BUILD);
        roll = new RollCall(bench, committer);
    }

    /** Any thread may ask. */
    boolean needsCommitter() {
        return needsCommitter;
    }

    boolean isIdle() {
        return undivided.isEmpty() && builds.isEmpty();
    }

    /** @param job has been claimed, and is released when it ends */
    void add(Job job) {
        if (job.urgency() != RunPlanner.Urgency.HISTORY) {
            // Nobody waits for it, and dividing it would multiply the runs.
            builds.add(new OnePassBuild(bench.limits(), job, 1));
        } else {
            undivided.add(job);
        }
    }

    void step() {
        boolean nodesAreIdle =
                posted.claimed() == posted.jobs().size() && builds.stream().noneMatch(OnePassBuild::hasWaiting);
        posted.collect(
                (share, took) -> share.build().hasEnded()
                        || (nodesAreIdle && share.build().isOverdue(share, took)),
                ended -> ended.forEach(this::receive));
        publish();
        roll.expire();
        if (!undivided.isEmpty()) {
            OptionalInt standbys = roll.standbys();
            if (standbys.isPresent()) {
                int nodes = standbys.getAsInt() + (standbys.getAsInt() < ENOUGH_STANDBYS ? 1 : 0);
                List<OnePassBuild> fresh = undivided.stream()
                        .map(job -> new OnePassBuild(bench.limits(), job, nodes))
                        .toList();
                undivided.clear();
                builds.addAll(fresh);
                builds.sort(Comparator.comparing(OnePassBuild::job, LargeBuilds.BY_URGENCY));
                fresh.forEach(this::makeWayFor);
            }
        }
        post();
        needsCommitter = !posted.isEmpty() && posted.claimed() < ENOUGH_STANDBYS;
    }

    /** A small table's queries should not wait minutes for a large table's shares, if those have only just been handed out. */
    private void makeWayFor(OnePassBuild fresh) {
        posted.withdraw(
                (share, took) -> share.build().givesWayTo(fresh, took),
                share -> share.build().putBack(share));
    }

    private void receive(PostedJobs.Ended<Share> ended) {
        Share share = ended.job();
        OnePassBuild build = share.build();
        IndexTask.Result result = ended.failure().isEmpty() ? IndexTask.Result.decode(ended.result()) : null;
        if (!build.hasEnded() && result instanceof IndexTask.Written(IndexRun run)) {
            build.add(share, run, ended.staging(), ended.took());
            return;
        }
        ended.staging().close();
        if (build.hasEnded()) {
            return;
        }
        MirrorState state = committer.state();
        Job job = build.job();
        PlacedIndex index = PlacedIndex.find(state, job.tableId(), job.indexId())
                .filter(it -> it.fits(state))
                .orElse(null);
        if (index == null) {
            build.fail(new IndexTask.Obsolete());
        } else if (result instanceof IndexTask.Refused(List<Long> files)) {
            jobs.refuse(job, files);
            build.redo(share, files);
        } else if (result instanceof IndexTask.Unreadable cause && !RunJobs.wasOvertaken(index.table(), cause)) {
            warn(job, cause.message());
            if (job.replaced().isEmpty()) {
                // The other shares go on, and these files are planned again after them.
                build.redo(share, share.files().stream().map(TargetFile::id).toList());
            } else {
                build.fail(cause);
            }
        } else {
            warn(job, result instanceof IndexTask.Unreadable cause ? cause.message() : ended.failure());
            build.redo(
                    share,
                    share.files().stream()
                            .map(TargetFile::id)
                            .filter(id -> !index.table().files().containsKey(id))
                            .toList());
        }
    }

    private static void warn(Job job, String failure) {
        if (!failure.isEmpty()) {
            LOG.warn(
                    "Work on an index of {} will be done again: {}",
                    job.index().table().schema().name(),
                    failure);
        }
    }

    private void publish() {
        Map<OnePassBuild, List<IndexRun>> ready = new LinkedHashMap<>();
        for (OnePassBuild build : builds) {
            List<IndexRun> runs = build.takeRuns();
            if (!runs.isEmpty() || build.hasEnded()) {
                ready.put(build, runs);
            }
        }
        if (ready.isEmpty()) {
            return;
        }
        List<OnePassBuild> ended =
                builds.stream().filter(OnePassBuild::hasEnded).toList();
        builds.removeAll(ended);
        try {
            committer.commit(now -> ready.entrySet().stream()
                    .flatMap(it -> changes(now, it.getKey(), it.getValue()))
                    .toList());
        } finally {
            for (OnePassBuild build : ended) {
                build.close();
                jobs.release(build.job());
            }
        }
    }

    private Stream<Change> changes(MirrorState now, OnePassBuild build, List<IndexRun> runs) {
        return build.failure()
                .map(cause -> jobs.settle(now, build.job(), cause))
                .orElseGet(() -> jobs.publish(now, build.job(), runs));
    }

    /** Few shares wait beside those that the nodes can take, so that a more urgent build is soon served. */
    private void post() {
        int called = builds.stream().mapToInt(OnePassBuild::nodes).max().orElse(0);
        // Nodes may have come since the roll call.
        int room = Math.max(called, posted.claimed() + 1) + 1 - posted.jobs().size();
        List<PostedJobs.Posting<Share>> postings = new ArrayList<>();
        for (OnePassBuild build : builds) {
            while (postings.size() < room && build.hasWaiting()) {
                Share share = build.take();
                postings.add(new PostedJobs.Posting<>(
                        share,
                        build.job().sorting(committer.state(), share.files()).encode(),
                        share.storedBytes()));
            }
        }
        posted.post(postings);
    }
}
