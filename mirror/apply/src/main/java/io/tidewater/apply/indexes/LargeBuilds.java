package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.indexes.RunPlanner.Job;
import io.tidewater.apply.jobs.JobKind;
import io.tidewater.apply.jobs.PostedJobs;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.state.IndexRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has all apply nodes write the runs that are too large for {@link SmallBuilds}. Few tasks wait on the board at a time, so that
 * an urgent one is soon taken.
 */
public final class LargeBuilds {
    private static final Logger LOG = LoggerFactory.getLogger(LargeBuilds.class);

    /** So many may wait, and one more for each that a node is working on. */
    private static final int LEAST_WAITING = 2;

    /** One listing shows all their objects. */
    private static final int MOST_POSTED = 128;

    static final Comparator<Job> BY_URGENCY = Comparator.comparing(Job::urgency)
            .thenComparingLong(job -> job.urgency() == RunPlanner.Urgency.HISTORY
                    ? job.index().table().files().size()
                    : job.bytes());

    private record Task(LargeBuild build, int number) {}

    private final Workbench bench;
    private final Committer committer;
    private final RunJobs jobs;
    private final PostedJobs<Task> posted;
    private final List<LargeBuild> builds = new ArrayList<>();
    private final OnePassBuilds inOnePass;

    public LargeBuilds(Workbench bench, Committer committer, RunJobs jobs) {
        this.bench = bench;
        this.committer = committer;
        this.jobs = jobs;
        posted = new PostedJobs<>(bench, committer, JobKind.INDEX);
        inOnePass = new OnePassBuilds(bench, committer, jobs);
    }

    /** The kinds of its jobs that the committer's own node should look for, the short ones first. Any thread may ask. */
    public List<JobKind> kindsForCommitter() {
        return Stream.concat(
                        Stream.of(JobKind.INDEX).filter(_ -> !posted.isEmpty()),
                        Stream.of(JobKind.BUILD).filter(_ -> inOnePass.needsCommitter()))
                .toList();
    }

    public boolean isIdle() {
        return posted.isEmpty() && inOnePass.isIdle();
    }

    public void step() {
        int before = posted.jobs().size();
        posted.collect(ended -> ended.forEach(this::receive));
        publish();
        int left = posted.jobs().size();
        int working = posted.claimed() + before - left;
        post(Math.min(MOST_POSTED, posted.claimed() + working + LEAST_WAITING) - left);
        inOnePass.step();
    }

    private void receive(PostedJobs.Ended<Task> ended) {
        LargeBuild build = ended.job().build;
        Optional<IndexTask.Result> result =
                Optional.of(ended).filter(it -> it.failure().isEmpty()).map(it -> IndexTask.Result.decode(it.result()));
        if (build.result().isEmpty() && result.orElse(null) instanceof IndexTask.Written(IndexRun run)) {
            build.add(ended.job().number, run, ended.staging());
            return;
        }
        ended.staging().close();
        String failure =
                result.orElse(null) instanceof IndexTask.Unreadable unreadable ? unreadable.message() : ended.failure();
        if (!failure.isEmpty()) {
            LOG.warn(
                    "Work on an index of {} will be done again: {}",
                    build.job().index().table().schema().name(),
                    failure);
        }
        // A node that is far behind in the log takes any task for obsolete.
        IndexTask task = build.task(ended.job().number);
        result.filter(it -> !(it instanceof IndexTask.Obsolete)
                        || task.indexIn(committer.state()).isEmpty())
                .ifPresentOrElse(build::end, () -> build.retry(ended.job().number));
    }

    private void publish() {
        List<LargeBuild> ended =
                builds.stream().filter(build -> build.result().isPresent()).toList();
        if (ended.isEmpty()) {
            return;
        }
        builds.removeAll(ended);
        try {
            committer.commit(now -> ended.stream()
                    .flatMap(build ->
                            jobs.settle(now, build.job(), build.result().orElseThrow()))
                    .toList());
        } finally {
            for (LargeBuild build : ended) {
                build.close();
                jobs.release(build.job());
            }
        }
    }

    private void post(int room) {
        for (Job job : jobs.claim(planners -> mostUrgent(planners, room))) {
            if (job.isInOnePass(bench.limits())) {
                inOnePass.add(job);
            } else {
                builds.add(new LargeBuild(bench, job));
            }
        }
        if (room <= 0) {
            return;
        }
        builds.sort(Comparator.comparing(LargeBuild::job, BY_URGENCY));
        builds.forEach(build -> build.plan(committer.state()));
        List<PostedJobs.Posting<Task>> postings = new ArrayList<>();
        for (LargeBuild build : builds) {
            while (postings.size() < room && build.waitingTasks() > 0) {
                int number = build.take();
                postings.add(new PostedJobs.Posting<>(
                        new Task(build, number), build.task(number).encode(), build.storedBytes(number) / 4));
            }
        }
        posted.post(postings);
    }

    /** The new jobs that would get some of the room, and those that need none. */
    private Stream<Job> mostUrgent(Stream<RunPlanner> planners, int room) {
        Map<Boolean, List<Job>> byKind = planners.flatMap(
                        planner -> Stream.concat(planner.covers().stream(), planner.merges().stream()))
                .filter(job -> !job.isSmall(bench.limits()))
                .sorted(BY_URGENCY)
                .collect(Collectors.partitioningBy(job -> job.isInOnePass(bench.limits())));
        List<Job> due = requireNonNull(byKind.get(false));
        Stream<Job> fitting = IntStream.range(0, due.size())
                .takeWhile(at -> at
                                + builds.stream()
                                        .filter(build -> BY_URGENCY.compare(build.job(), due.get(at)) <= 0)
                                        .mapToInt(LargeBuild::waitingTasks)
                                        .sum()
                        < room)
                .mapToObj(due::get);
        return Stream.concat(fitting, requireNonNull(byKind.get(true)).stream());
    }
}
