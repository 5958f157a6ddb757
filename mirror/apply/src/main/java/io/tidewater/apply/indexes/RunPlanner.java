package io.tidewater.apply.indexes;

import io.tidewater.apply.commit.Purge;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Tiers;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Chooses the runs that one index needs next. Each run is kept larger than all smaller ones together, so an index has one for
 * each doubling at most, and an entry is written about as often. Runs beyond the size of one merge double three times at once.
 */
final class RunPlanner {
    /**
     * A run to write for these files, in the place of some that exist. It is plain data, and needs nothing of the committer.
     *
     * @param bytes what sorting it in memory would take
     * @param gain about how many rows it saves a lookup from scanning
     */
    record Job(
            int tableId,
            IndexDefinition index,
            List<TargetFile> files,
            List<IndexRun> replaced,
            long bytes,
            long gain) {}

    /** A merge of large runs sends gigabytes through the store, to save a lookup a few requests that run side by side. */
    private static final int LARGE_FAN_IN = 8;

    /** A run below this share of a load is written again with any new file. */
    private static final int TINY_SHARE = 32;

    /** So that two runs of about one size merge. */
    private static final double NEARLY = 1.25;

    private record Sized(IndexRun run, List<TargetFile> files, long bytes) {}

    private final Limits limits;
    private final TableState table;
    private final TableIndex index;
    private final LongPredicate isFree;
    private final Loads loads;

    /** @param isFree whether the file with an id may be part of a job */
    RunPlanner(Limits limits, TableState table, TableIndex index, LongPredicate isFree) {
        this.limits = limits;
        this.table = table;
        this.index = index;
        this.isFree = isFree;
        loads = new Loads(limits, table.schema(), index.definition());
    }

    /** For the files that have no run. Small runs join them at once, which saves writing them twice. */
    List<Job> covers() {
        List<Job> jobs = covers(index.uncovered(table).stream()
                .filter(file -> isFree.test(file.id()))
                .toList());
        if (jobs.size() != 1) {
            return jobs;
        }
        long bytes = jobs.getFirst().bytes;
        List<Sized> joined = new ArrayList<>();
        for (Sized run : freeRuns()) {
            if (run.bytes > Math.max(bytes, limits.sortedBytes() / TINY_SHARE)
                    || bytes + run.bytes > limits.sortedBytes()) {
                break;
            }
            joined.add(run);
            bytes += run.bytes;
        }
        return List.of(job(jobs.getFirst().files, joined));
    }

    List<Job> covers(List<TargetFile> files) {
        return Tiers.within(largeBytes(), files.reversed(), loads::bytes).stream()
                .map(some -> job(some, List.of()))
                .toList();
    }

    List<Job> merges(Purge purge) {
        List<Sized> runs = freeRuns().stream().filter(run -> !isLarge(run)).toList();
        int ripe = 0;
        long smaller = 0;
        for (int i = 0; i < runs.size() && smaller + runs.get(i).bytes <= largeBytes(); i++) {
            ripe = i > 0 && runs.get(i).bytes <= smaller * NEARLY ? i + 1 : ripe;
            smaller += runs.get(i).bytes;
        }
        return Stream.concat(
                        Stream.of(runs.subList(0, ripe))
                                .filter(some -> !some.isEmpty())
                                .map(some -> job(List.of(), some)),
                        renewals(runs.subList(ripe, runs.size()), purge))
                .toList();
    }

    /** Runs stop growing after two such merges, since writing one again would take hours. */
    List<Job> largeMerges(Purge purge) {
        List<Sized> runs = freeRuns().stream().filter(this::isLarge).toList();
        for (int end = LARGE_FAN_IN; end <= runs.size(); end++) {
            List<Sized> alike = runs.subList(end - LARGE_FAN_IN, end);
            long largest = alike.getLast().bytes;
            if (largest <= LARGE_FAN_IN * largeBytes() && largest <= LARGE_FAN_IN / 2 * alike.getFirst().bytes) {
                return Stream.concat(renewals(runs, purge), Stream.of(job(List.of(), alike)))
                        .limit(1)
                        .toList();
            }
        }
        return renewals(runs, purge).limit(1).toList();
    }

    private Stream<Job> renewals(List<Sized> runs, Purge purge) {
        return runs.stream()
                .filter(it -> it.run.liveRows(table) < it.run.entries() / 2 || purge.isDue(table, it.run))
                .map(run -> job(List.of(), List.of(run)));
    }

    /** From the smallest up. */
    private List<Sized> freeRuns() {
        return index.runs().values().stream()
                .filter(run -> run.fileIds().stream().allMatch(isFree::test))
                .map(run -> {
                    List<TargetFile> files = run.fileIds().stream()
                            .filter(table.files()::containsKey)
                            .map(table::file)
                            .toList();
                    return new Sized(
                            run, files, files.stream().mapToLong(loads::bytes).sum());
                })
                .filter(run -> !run.files.isEmpty())
                .sorted(Comparator.comparingLong(Sized::bytes))
                .toList();
    }

    private boolean isLarge(Sized run) {
        return run.bytes > largeBytes() / 2;
    }

    /** What one merge of loads gives, though not all are full. */
    private long largeBytes() {
        return limits.sortedBytes() * limits.mergedAtOnce() * 3 / 4;
    }

    private Job job(List<TargetFile> uncovered, List<Sized> runs) {
        List<TargetFile> files = Stream.concat(uncovered.stream(), runs.stream().flatMap(run -> run.files.stream()))
                .sorted(Comparator.comparingLong(TargetFile::id))
                .toList();
        return new Job(
                table.id(),
                index.definition(),
                files,
                runs.stream()
                        .map(Sized::run)
                        .sorted(Comparator.comparingLong(IndexRun::id))
                        .toList(),
                files.stream().mapToLong(loads::bytes).sum(),
                uncovered.stream().mapToLong(TargetFile::liveRows).sum()
                        + (long) GroupReader.ROWS_PER_FILE * (uncovered.size() + runs.size()));
    }
}
