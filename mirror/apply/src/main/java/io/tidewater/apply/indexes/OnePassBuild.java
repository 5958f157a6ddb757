package io.tidewater.apply.indexes;

import io.tidewater.apply.commit.Staging;
import io.tidewater.apply.indexes.RunPlanner.Job;
import io.tidewater.apply.work.Limits;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.TargetFile;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Runs for many files, which are divided among the nodes. Each share is a stretch of time and becomes a run, with no
 * merge. What a node has no room for is a share of its own, and one that fails is divided among all.
 */
final class OnePassBuild implements AutoCloseable {
    /** Newest first. */
    record Share(OnePassBuild build, List<TargetFile> files) {
        long storedBytes() {
            return OnePassBuild.storedBytes(files);
        }
    }

    /** A share may take so much longer than is usual, beside the time that the others would need to do it again. */
    private static final double SLACK = 1.3;

    private static final Duration GRACE = Duration.ofSeconds(10);

    /** A share gives way only for so long, which bounds the work that is lost. */
    private static final Duration YOUTH = Duration.ofSeconds(30);

    /** And only to a build that is so many times smaller than its own. */
    private static final int MUCH_SMALLER = 4;

    private final Limits limits;
    private final Job job;
    private final int nodes;
    private final Deque<Share> waiting = new ArrayDeque<>();
    private final List<IndexRun> written = new ArrayList<>();
    private final List<Staging> stagings = new ArrayList<>();
    private final List<Double> nanosPerByte = new ArrayList<>();
    private int posted;
    private Optional<IndexTask.Result> failure = Optional.empty();

    OnePassBuild(Limits limits, Job job, int nodes) {
        this.limits = limits;
        this.job = job;
        this.nodes = nodes;
        queue(job.files(), nodes);
    }

    /** Children of about one age have their parents close together, and a query's window passes over most runs. */
    static List<TargetFile> newestFirst(List<TargetFile> files) {
        return files.stream()
                .sorted(Comparator.comparing((TargetFile file) -> file.lineage().lastPosition())
                        .thenComparingLong(TargetFile::id)
                        .reversed())
                .toList();
    }

    static long storedBytes(List<TargetFile> files) {
        return files.stream().mapToLong(OnePassBuild::storedBytes).sum();
    }

    /** Of its live rows. */
    static long storedBytes(TargetFile file) {
        return 1 + (long) file.file().length() * file.liveRows() / file.file().rows();
    }

    Job job() {
        return job;
    }

    int nodes() {
        return nodes;
    }

    boolean hasWaiting() {
        return failure.isEmpty() && !waiting.isEmpty();
    }

    Share take() {
        posted++;
        return waiting.remove();
    }

    boolean hasEnded() {
        return failure.isPresent() || (waiting.isEmpty() && posted == 0);
    }

    Optional<IndexTask.Result> failure() {
        return failure;
    }

    /** @param staging holds the run's objects, and is closed with this build */
    void add(Share share, IndexRun run, Staging staging, Duration took) {
        stagings.add(staging);
        written.add(run);
        Set<Long> covered = Set.copyOf(run.fileIds());
        List<TargetFile> done =
                share.files.stream().filter(file -> covered.contains(file.id())).toList();
        nanosPerByte.add((double) took.toNanos() / (double) storedBytes(done));
        // Only idle nodes get pieces of the rest, since each piece is another run.
        requeue(share, covered, Math.max(1, nodes - (posted - 1) - waiting.size()));
    }

    /** Whether a share that has just begun had better make way for the other build. */
    boolean givesWayTo(OnePassBuild other, Duration took) {
        return took.compareTo(YOUTH) < 0
                && LargeBuilds.BY_URGENCY.compare(other.job, job) < 0
                && MUCH_SMALLER * storedBytes(other.job.files()) < storedBytes(job.files());
    }

    /** Takes back a share that has given way, whole. */
    void putBack(Share share) {
        posted--;
        waiting.addFirst(share);
    }

    /** Divides what is left of a share that has failed. */
    void redo(Share share, Collection<Long> withoutFiles) {
        requeue(share, withoutFiles, nodes);
    }

    private void requeue(Share share, Collection<Long> withoutFiles, int among) {
        posted--;
        queue(
                share.files.stream()
                        .filter(file -> !withoutFiles.contains(file.id()))
                        .toList(),
                among);
    }

    void fail(IndexTask.Result cause) {
        failure = failure.or(() -> Optional.of(cause));
    }

    /** The runs that can be published now, once each. A file is in one run at most, so those that replace others go together. */
    List<IndexRun> takeRuns() {
        if (!job.replaced().isEmpty() && (!hasEnded() || failure.isPresent())) {
            return List.of();
        }
        List<IndexRun> runs = List.copyOf(written);
        written.clear();
        return runs;
    }

    /** Whether idle nodes had better do the share again. */
    boolean isOverdue(Share share, Duration took) {
        long pieces = pieces(share.files, nodes);
        if (pieces < 2 || nanosPerByte.size() <= posted) {
            return false;
        }
        double usual = nanosPerByte.stream()
                .sorted()
                .skip(nanosPerByte.size() / 2)
                .findFirst()
                .orElseThrow();
        return (double) took.minus(GRACE).toNanos()
                > usual * (double) share.storedBytes() * (SLACK + 1.0 / (double) pieces);
    }

    @Override
    public void close() {
        stagings.forEach(Staging::close);
    }

    /** As many for each of so many nodes, unless that makes them smaller than a load. */
    private long pieces(List<TargetFile> files, int among) {
        Loads loads = job.index().loads(limits);
        long forNodes = among * Math.ceilDiv(storedBytes(files), among * limits.shareBytes(false));
        return Math.clamp(files.stream().mapToLong(loads::bytes).sum() / limits.loadBytes(), 1, forNodes);
    }

    private void queue(List<TargetFile> files, int among) {
        if (files.isEmpty()) {
            return;
        }
        long total = storedBytes(files);
        long pieces = pieces(files, among);
        long before = 0;
        long lastPiece = -1;
        List<List<TargetFile>> shares = new ArrayList<>();
        for (TargetFile file : newestFirst(files)) {
            long piece = (before + storedBytes(file) / 2) * pieces / total;
            if (piece != lastPiece) {
                shares.add(new ArrayList<>());
            }
            shares.getLast().add(file);
            lastPiece = piece;
            before += storedBytes(file);
        }
        shares.forEach(share -> waiting.add(new Share(this, List.copyOf(share))));
    }
}
