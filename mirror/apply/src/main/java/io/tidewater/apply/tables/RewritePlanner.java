package io.tidewater.apply.tables;

import com.google.common.collect.Lists;
import io.tidewater.apply.commit.Purge;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Tiers;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.TargetFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses the target files to compact. Only neighbours in commit time merge, and inserted rows stay apart from updated
 * ones, so both time and ascending keys go on pruning. Large files are left alone unless they overlap or are mostly dead.
 */
final class RewritePlanner {
    private static final int SMALLEST_BYTES = 4096;

    private final Limits limits;
    private final Purge purge;

    RewritePlanner(Limits limits, Purge purge) {
        this.purge = purge;
        this.limits = limits;
    }

    /** No two jobs share a file, and none has a busy one. */
    List<Rewrite> plan(TableSchema table, Collection<TargetFile> files, Set<Long> busy, long nowMicros) {
        List<Run> runs = Run.of(files).stream()
                .sorted(Comparator.comparingLong(
                        run -> run.lineage().lastPosition().value()))
                .toList();
        List<List<TargetFile>> jobs = new ArrayList<>();
        for (Segment.Kind kind : Segment.Kind.values()) {
            List<Run> ofKind =
                    runs.stream().filter(run -> run.lineage().kind() == kind).toList();
            for (List<Run> free : Tiers.stretches(
                    ofKind,
                    run -> run.liveBytes() <= limits.largestRunBytes()
                            && run.files().stream().noneMatch(file -> busy.contains(file.id())))) {
                Tiers.ripe(free, Run::liveBytes, SMALLEST_BYTES, limits.fanIn())
                        .forEach(ripe -> choose(table, ripe, nowMicros, jobs));
            }
        }
        Set<Long> taken = new HashSet<>(busy);
        jobs.forEach(job -> job.forEach(file -> taken.add(file.id())));
        for (TargetFile file : files) {
            if (file.liveRows() < file.file().rows() / 4
                    && file.file().length() >= limits.packedBytes()
                    && !taken.contains(file.id())) {
                jobs.add(List.of(file));
            }
        }
        jobs.forEach(job -> job.forEach(file -> taken.add(file.id())));
        if (files.stream().noneMatch(file -> needsLayingOut(file) && taken.contains(file.id()))) {
            runs.reversed().stream()
                    .filter(run -> run.files().stream().anyMatch(this::needsLayingOut)
                            && run.files().stream().noneMatch(file -> taken.contains(file.id())))
                    .findFirst()
                    .ifPresent(run -> jobs.add(run.files()));
        }
        jobs.forEach(job -> job.forEach(file -> taken.add(file.id())));
        if (files.stream().noneMatch(file -> busy.contains(file.id()) && purge.isDue(table, file))) {
            jobs.addAll(purges(table, runs, taken));
        }
        return jobs.stream().map(inputs -> new Rewrite(table, inputs)).toList();
    }

    /** Only neighbours within a run are written together, so that no new file's keys span those of one that stays. */
    private List<List<TargetFile>> purges(TableSchema table, List<Run> runs, Set<Long> taken) {
        List<List<TargetFile>> due = runs.stream()
                .flatMap(run ->
                        Tiers.stretches(run.files(), file -> !taken.contains(file.id()) && purge.isDue(table, file))
                                .stream())
                .flatMap(stretch -> Lists.partition(stretch, 2 * limits.fanIn()).stream())
                .toList();
        // A round takes as many as make one large job, which leaves room for other compactions.
        return due.isEmpty()
                ? due
                : Tiers.within(limits.largestRunBytes(), due, job -> new Rewrite(table, job).bytes())
                        .getFirst();
    }

    /** Whether the file is to be written again whatever its neighbours do. */
    boolean awaitsRewrite(TableSchema table, TargetFile file) {
        return needsLayingOut(file) || purge.isDue(table, file);
    }

    /** Such files move to the layout by column one run of a table at a time. */
    private boolean needsLayingOut(TargetFile file) {
        return file.file().isInterleaved() && file.file().length() >= limits.settledBytes();
    }

    private void choose(TableSchema table, List<Run> ripe, long nowMicros, List<List<TargetFile>> jobs) {
        int start = 0;
        for (int end = limits.fanIn(); end <= ripe.size(); end = Math.max(end + 1, start + limits.fanIn())) {
            List<Run> window = ripe.subList(start, end);
            long bytes = window.stream().mapToLong(Run::liveBytes).sum();
            if (end < ripe.size() && window.size() < limits.fanIn() * limits.fanIn() && bytes < limits.settledBytes()) {
                continue;
            }
            if (bytes < limits.settledBytes()
                    || (hasCooled(window, nowMicros) && (bytes < limits.fileBytes() || overlap(window)))) {
                for (List<Run> part : Tiers.within(limits.taskBytes(), window, run -> run.weight(table.columns()))) {
                    if (part.size() > 1) {
                        jobs.add(part.stream()
                                .flatMap(run -> run.files().stream())
                                .toList());
                    }
                }
                start = end;
            } else {
                start++;
            }
        }
    }

    /** A query for the last few seconds must not have to read minutes, so a merged run is at least as old as it is long. After a jump of the source's clock it may seem to lie ahead. */
    private static boolean hasCooled(List<Run> window, long nowMicros) {
        Lineage all = window.stream().map(Run::lineage).reduce(Lineage::join).orElseThrow();
        return Math.abs(nowMicros - all.lastCommitMicros()) >= all.lastCommitMicros() - all.firstCommitMicros();
    }

    /** Whether some key lies in the ranges of most of the runs. */
    private static boolean overlap(List<Run> window) {
        return window.stream()
                .anyMatch(run -> window.stream()
                                        .filter(other ->
                                                other.keys().contains(run.keys().min()))
                                        .count()
                                * 2
                        > window.size());
    }
}
