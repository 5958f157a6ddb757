package io.tidewater.apply.indexes;

import com.google.common.collect.Streams;
import io.tidewater.apply.commit.Purge;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Tiers;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the runs that one index needs next. Each run is kept larger than all smaller ones together, so an index has one for
 * each doubling at most, and an entry is written about as often. Runs of the size of one full merge double three times at once.
 * A first build leaves a run or two for each node. Those of an index by value are then merged. Those by tenant rest for a day, and
 * never grow beyond what one node builds, since the purge has them built again.
 */
final class RunPlanner {
    /** Most urgent first. */
    enum Urgency {
        /** Files that every query has to scan, although the index covers older ones. */
        NEW_FILES,
        MERGE,
        /** The files that a first build has yet to reach. */
        HISTORY,
        /** It saves little, and may take many minutes. */
        TIDYING
    }

    /**
     * A run to write for these files, in the place of some that exist.
     *
     * @param readsFiles whether it is made from the files, and not from the runs that it replaces
     * @param bytes what sorting it in memory would take
     * @param gain about how many rows it saves a lookup from scanning
     */
    record Job(
            PlacedIndex index,
            List<TargetFile> files,
            List<IndexRun> replaced,
            boolean readsFiles,
            Urgency urgency,
            long bytes,
            long gain) {
        int tableId() {
            return index.table().id();
        }

        long indexId() {
            return index.index().id();
        }

        boolean isSmall(Limits limits) {
            return readsFiles && bytes <= limits.sortedBytes();
        }

        boolean isInOnePass(Limits limits) {
            return readsFiles && bytes > FEW_LOADS * limits.loadBytes();
        }

        IndexTask sorting(MirrorState state, List<TargetFile> some) {
            return task(state, some, List.of(), ValueRange.ALL);
        }

        IndexTask merging(MirrorState state, List<IndexRun> runs, ValueRange range) {
            return task(state, files, runs, range);
        }

        private IndexTask task(MirrorState state, List<TargetFile> some, List<IndexRun> runs, ValueRange range) {
            return new IndexTask(
                    state.version().value(),
                    tableId(),
                    indexId(),
                    some.stream().map(TargetFile::id).sorted().toList(),
                    runs,
                    range);
        }
    }

    /** A merge of large runs sends gigabytes through the store, to save a lookup a few requests that run side by side. */
    private static final int LARGE_FAN_IN = 8;

    /** A run below this share of what one thread sorts is written again with any new file. */
    private static final int TINY_SHARE = 32;

    /** So that two runs of about one size merge. */
    private static final double NEARLY = 1.25;

    /** Up to so many loads, files are soon sorted. */
    private static final int FEW_LOADS = 2;

    /** So many large runs by tenant stay as they are. Each costs a query about a microsecond, and a merge has every node fetch it again. */
    private static final int MOST_LARGE_BY_TENANT = 32;

    /** Query nodes have just fetched a new run by tenant, and would have to fetch what it is merged into. */
    private static final Duration REST = Duration.ofDays(1);

    private record Sized(IndexRun run, List<TargetFile> files, long bytes) {}

    private final Limits limits;
    private final Purge purge;
    private final PlacedIndex index;
    private final TableState table;
    private final LongPredicate isFree;
    private final Loads loads;
    /** Also those for which a run is being written. */
    private final List<TargetFile> uncovered;

    /** The predicates are asked about files' ids. */
    RunPlanner(Limits limits, Purge purge, PlacedIndex index, LongPredicate isBusy, LongPredicate isRefused) {
        this.limits = limits;
        this.purge = purge;
        this.index = index;
        table = index.table();
        isFree = isBusy.or(isRefused).negate();
        loads = index.loads(limits);
        uncovered = index.index().uncovered(table).stream()
                .filter(file -> !isRefused.test(file.id()))
                .toList();
    }

    /** For the files that have no run, newest first. */
    List<Job> covers() {
        List<TargetFile> free =
                uncovered.stream().filter(file -> isFree.test(file.id())).toList();
        if (free.isEmpty()) {
            return List.of();
        }
        if (bytes(free) <= limits.loadBytes()) {
            return List.of(coverWithSmallRuns(free));
        }
        Set<Long> ids = free.stream().map(TargetFile::id).collect(Collectors.toSet());
        List<List<TargetFile>> gaps = Tiers.stretches(
                table.files().values().stream()
                        .sorted(Comparator.comparing(file -> file.lineage().lastPosition()))
                        .toList()
                        .reversed(),
                file -> ids.contains(file.id()));
        List<Job> jobs = new ArrayList<>();
        List<TargetFile> history = new ArrayList<>();
        for (List<TargetFile> gap : gaps) {
            if (isFew(bytes(gap))) {
                loads.group(gap).forEach(files -> jobs.add(job(files, List.of(), Urgency.NEW_FILES)));
            } else if (!index.isSuperseded()) { // An index is dropped as soon as its successor covers as much.
                history.addAll(gap);
            }
        }
        if (!history.isEmpty()) {
            jobs.add(job(history, List.of(), Urgency.HISTORY));
        }
        return jobs;
    }

    /** Small runs join new files at once, which saves writing them twice. */
    private Job coverWithSmallRuns(List<TargetFile> files) {
        long bytes = bytes(files);
        List<Sized> joined = new ArrayList<>();
        for (Sized run : freeRuns(true)) {
            if (run.bytes > Math.max(bytes, limits.sortedBytes() / TINY_SHARE)
                    || bytes + run.bytes > limits.sortedBytes()) {
                break;
            }
            joined.add(run);
            bytes += run.bytes;
        }
        return job(files, joined, Urgency.NEW_FILES);
    }

    List<Job> merges() {
        List<Sized> runs = freeRuns(true);
        return Streams.concat(
                        doublings(runs.stream().filter(run -> !isLarge(run)).toList()),
                        largeMerges(runs.stream().filter(this::isLarge).toList()),
                        repackings())
                .toList();
    }

    /** Runs of earlier formats are built again from their files, and serve until then. An index with a successor mostly goes first. */
    private Stream<Job> repackings() {
        return index.isSuperseded()
                ? renewals(freeRuns(false))
                : freeRuns(false).stream().map(run -> job(List.of(), List.of(run), Urgency.HISTORY));
    }

    private Stream<Job> doublings(List<Sized> runs) {
        int most = limits.mergedAtOnce();
        boolean awaitsMore = runs.size() < most && isCatchingUp(runs);
        int ripe = 0;
        long smaller = 0;
        long stored = 0;
        for (int i = 0;
                i < Math.min(most, runs.size())
                        && smaller + runs.get(i).bytes <= (awaitsMore ? limits.loadBytes() : fullMergeBytes());
                i++) {
            stored += OnePassBuild.storedBytes(runs.get(i).files);
            if (index.definition().byTenant() && stored > limits.shareBytes(false)) {
                break;
            }
            ripe = i > 0 && runs.get(i).bytes <= smaller * NEARLY ? i + 1 : ripe;
            smaller += runs.get(i).bytes;
        }
        return Stream.concat(
                Stream.of(runs.subList(0, ripe))
                        .filter(some -> !some.isEmpty())
                        .map(some -> job(List.of(), some, Urgency.MERGE)),
                renewals(runs.subList(ripe, runs.size())));
    }

    /** Whether more runs are about to come: much is uncovered, or many runs have come and jobs for older files have yet to end. */
    private boolean isCatchingUp(List<Sized> runs) {
        return !isFew(bytes(uncovered))
                || (runs.size() > LARGE_FAN_IN
                        && !uncovered.isEmpty()
                        && runs.stream()
                                .anyMatch(
                                        it -> it.run.id() > uncovered.getFirst().id()));
    }

    /** One at a time, since the store holds its input twice. Runs stop growing after two, since writing one again would take hours. */
    private Stream<Job> largeMerges(List<Sized> runs) {
        if (runs.size()
                < index.index().runs().values().stream()
                        .filter(IndexRun::packed)
                        .map(this::sized)
                        .filter(this::isLarge)
                        .count()) {
            return Stream.empty();
        }
        if (index.definition().byTenant() && (runs.size() <= MOST_LARGE_BY_TENANT || isCatchingUp(runs))) {
            return renewals(runs).limit(1);
        }
        Stream<Job> merges = IntStream.rangeClosed(LARGE_FAN_IN, runs.size())
                .mapToObj(end -> runs.subList(end - LARGE_FAN_IN, end))
                .filter(alike -> alike.getLast().bytes
                        <= Math.min(LARGE_FAN_IN / 2 * fullMergeBytes(), LARGE_FAN_IN / 2 * alike.getFirst().bytes))
                .map(alike -> job(List.of(), alike, Urgency.TIDYING));
        return Stream.concat(renewals(runs), merges).limit(1);
    }

    private Stream<Job> renewals(List<Sized> runs) {
        return runs.stream()
                .filter(it -> it.run.liveRows(table) < it.run.entries() / 2 || purge.isDue(table, it.run))
                .map(run -> job(List.of(), List.of(run), Urgency.TIDYING));
    }

    /** From the smallest up. */
    private List<Sized> freeRuns(boolean packed) {
        return index.index().runs().values().stream()
                .filter(run -> run.packed() == packed)
                .filter(run -> run.fileIds().stream().allMatch(isFree::test))
                .map(this::sized)
                .filter(run -> !run.files.isEmpty())
                .sorted(Comparator.comparingLong(Sized::bytes))
                .toList();
    }

    private Sized sized(IndexRun run) {
        List<TargetFile> files = index.filesAmong(run.fileIds());
        return new Sized(run, files, bytes(files));
    }

    private long bytes(List<TargetFile> files) {
        return files.stream().mapToLong(loads::bytes).sum();
    }

    private boolean isFew(long bytes) {
        return bytes <= FEW_LOADS * limits.loadBytes();
    }

    private boolean isLarge(Sized run) {
        if (!index.definition().byTenant() || isFew(run.bytes)) {
            return run.bytes > fullMergeBytes() / 2;
        }
        return OnePassBuild.storedBytes(run.files) > limits.shareBytes(false) / 2
                || (MOST_LARGE_BY_TENANT * run.run.entries() >= table.liveRows() && purge.isYounger(run.run, REST));
    }

    private long fullMergeBytes() {
        return limits.loadBytes() * limits.mergedAtOnce();
    }

    /**
     * A merge keeps a child's labels, and its links also when their rows have gone. Reading the files gives new ones, which is
     * worth it for a few loads if some children had found no parent.
     */
    private boolean isWorthMerging(IndexRun run, long jobBytes) {
        if (!run.packed()) {
            return false;
        }
        return run.links().isEmpty()
                || !(purge.isDue(table, run)
                        || run.links().stream().mapToLong(DataFile::rows).sum() > 4 * run.entries()
                        || (isFew(jobBytes)
                                && new Value.OfLong(Labels.NONE)
                                        .equals(run.parts()
                                                .getFirst()
                                                .stats(Labels.LABEL)
                                                .min())));
    }

    private Job job(List<TargetFile> added, List<Sized> runs, Urgency urgency) {
        List<TargetFile> files = Stream.concat(added.stream(), runs.stream().flatMap(run -> run.files.stream()))
                .sorted(Comparator.comparingLong(TargetFile::id))
                .toList();
        long bytes = bytes(files);
        return new Job(
                index,
                files,
                runs.stream()
                        .map(Sized::run)
                        .sorted(Comparator.comparingLong(IndexRun::id))
                        .toList(),
                !added.isEmpty()
                        || bytes <= limits.sortedBytes()
                        || !runs.stream().allMatch(it -> isWorthMerging(it.run, bytes)),
                urgency,
                bytes,
                added.stream().mapToLong(TargetFile::liveRows).sum()
                        + (long) GroupReader.ROWS_PER_FILE * (added.size() + runs.size()));
    }
}
