package io.tidewater.apply.jobs;

import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.ObjectNames;
import io.tidewater.apply.commit.Staging;
import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Workbench;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * The committer's side of one kind of job. A job ends with a report, or when its node falls silent or takes far too long.
 * One thread uses it, but any may ask whether it is empty.
 *
 * @param <T> what the caller knows a job by
 */
public final class PostedJobs<T> {
    /** @param bytes a measure of its work, of which the slowest node does a megabyte a second */
    public record Posting<T>(T job, byte[] description, long bytes) {}

    /**
     * @param staging keeps the job's objects until the caller closes it
     * @param failure empty if there is a result
     * @param took since it was claimed
     */
    public record Ended<T>(T job, Staging staging, byte[] result, String failure, Duration took) {}

    private static final Duration SILENCE = JobRunner.BEAT.multipliedBy(3);
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(30);
    private static final long SLOWEST_BYTES_PER_SECOND = 1 << 20;
    private static final int MOST_LENIENCY = 16;

    private final class Posted {
        private final T job;
        private final Staging staging = committer.staging();
        private final Pace silence = new Pace(bench.environment(), SILENCE.multipliedBy(leniency)).restart();
        private final Pace patience;
        private List<String> keys = List.of();
        private boolean claimed;
        private long claimedNanos;

        Posted(Posting<T> posting) {
            job = posting.job;
            Duration time = LEAST_PATIENCE.plusSeconds(posting.bytes / SLOWEST_BYTES_PER_SECOND);
            patience = new Pace(bench.environment(), time.multipliedBy(leniency)).restart();
        }

        Optional<JobBoard.Report> end(JobBoard.Listing listing, BiPredicate<T, Duration> isOverdue) {
            ObjectNames.Owner name = staging.owner();
            List<String> before = keys;
            keys = listing.keys().get(name);
            if (!claimed) {
                claimedNanos = bench.environment().nanoTime();
            }
            claimed = listing.isClaimed(name);
            boolean waits = listing.unclaimed(kind).contains(name);
            if (waits) {
                patience.restart();
            }
            if (waits || !keys.equals(before)) {
                silence.restart();
            }
            if (listing.isReported(name)) {
                return board.reportOf(name);
            }
            if (claimed && isOverdue.test(job, took())) {
                return Optional.of(JobBoard.Report.failed("its node is much slower than the others"));
            }
            return silence.isDue() || patience.isDue()
                    ? Optional.of(JobBoard.Report.failed("its node has not answered in time"))
                    : Optional.empty();
        }

        Duration took() {
            return Duration.ofNanos(bench.environment().nanoTime() - claimedNanos);
        }
    }

    private final Workbench bench;
    private final Committer committer;
    private final JobKind kind;
    private final JobBoard board;
    private final List<Posted> posted = new CopyOnWriteArrayList<>();

    /** Stretches the waits while jobs fail, so that they end even if every node is slow. */
    private int leniency = 1;

    public PostedJobs(Workbench bench, Committer committer, JobKind kind) {
        this.bench = bench;
        this.committer = committer;
        this.kind = kind;
        board = new JobBoard(bench);
    }

    public boolean isEmpty() {
        return posted.isEmpty();
    }

    public List<T> jobs() {
        return posted.stream().map(it -> it.job).toList();
    }

    /** How many had a node when they were last collected. */
    public int claimed() {
        return (int) posted.stream().filter(it -> it.claimed).count();
    }

    /** They count as posted even if this throws. One that has not reached the board then ends as failed. */
    public void post(List<Posting<T>> postings) {
        Map<ObjectNames.Owner, byte[]> descriptions = new LinkedHashMap<>();
        for (Posting<T> posting : postings) {
            var job = new Posted(posting);
            posted.add(job);
            descriptions.put(job.staging.owner(), posting.description);
        }
        bench.request(List.copyOf(descriptions.entrySet()), job -> {
            board.post(job.getKey(), kind, job.getValue());
            return job;
        });
    }

    /** Takes jobs off the board through no fault of their nodes. The predicate is also told for how long a node has had each. */
    public void withdraw(BiPredicate<T, Duration> isUnwanted, Consumer<T> receiver) {
        List<Posted> unwanted = posted.stream()
                .filter(it -> isUnwanted.test(it.job, it.claimed ? it.took() : Duration.ZERO))
                .toList();
        if (unwanted.isEmpty()) {
            return;
        }
        JobBoard.Listing listing = board.list(committer.state().epoch().value());
        posted.removeAll(unwanted);
        for (Posted it : unwanted.reversed()) {
            it.staging.close();
            receiver.accept(it.job);
        }
        bench.request(unwanted, it -> {
            board.withdraw(it.staging.owner(), kind, listing);
            return it;
        });
    }

    /** Hands over the jobs that have ended, if any have, and takes them off the board. */
    public void collect(Consumer<List<Ended<T>>> receiver) {
        collect((_, _) -> false, receiver);
    }

    /** @param isOverdue whether to give up a job that a node has had for so long. Other threads ask it while this one waits. */
    public void collect(BiPredicate<T, Duration> isOverdue, Consumer<List<Ended<T>>> receiver) {
        if (posted.isEmpty()) {
            return;
        }
        JobBoard.Listing listing = board.list(committer.state().epoch().value());
        List<Ended<T>> ended = bench
                .request(
                        List.copyOf(posted),
                        it -> it.end(listing, isOverdue)
                                .map(report ->
                                        new Ended<>(it.job, it.staging, report.result(), report.failure(), it.took())))
                .stream()
                .flatMap(Optional::stream)
                .toList();
        if (ended.isEmpty()) {
            return;
        }
        List<ObjectNames.Owner> names =
                ended.stream().map(it -> it.staging.owner()).toList();
        posted.removeIf(it -> names.contains(it.staging.owner()));
        boolean anySucceeded = ended.stream().anyMatch(it -> it.failure.isEmpty());
        leniency = Math.clamp(anySucceeded ? leniency / 2 : 2L * leniency, 1, MOST_LENIENCY);
        try {
            receiver.accept(ended);
        } finally {
            bench.request(names, name -> {
                board.withdraw(name, kind, listing);
                return name;
            });
        }
    }
}
