package io.tidewater.apply.indexes;

import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.Purge;
import io.tidewater.apply.indexes.RunPlanner.Job;
import io.tidewater.apply.strays.StrayBook;
import io.tidewater.apply.work.Limits;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each of the committer's threads jobs whose files no other is indexing, and turns their results into changes. They take
 * no turn with apply or compaction: a run is right for the files that it names whatever has happened to them since, and those
 * that replace them have new ids.
 */
public final class RunJobs {
    private static final Logger LOG = LoggerFactory.getLogger(RunJobs.class);

    private record IndexedFile(int tableId, long indexId, long fileId) {
        static Stream<IndexedFile> of(Job job) {
            return job.files().stream().map(file -> new IndexedFile(job.tableId(), job.indexId(), file.id()));
        }
    }

    private final Limits limits;
    private final Committer committer;
    private final Purge purge;
    private final StrayBook strays;
    /** The files that an index leaves out, and that queries scan. A new committer finds them again. */
    private final Set<IndexedFile> refused = ConcurrentHashMap.newKeySet();

    private final Set<IndexedFile> busy = new HashSet<>();

    public RunJobs(Limits limits, Committer committer, Purge purge, StrayBook strays) {
        this.limits = limits;
        this.committer = committer;
        this.purge = purge;
        this.strays = strays;
    }

    /** The caller must release each, once the state has its result or it has given up. */
    synchronized List<Job> claim(Function<Stream<RunPlanner>, Stream<Job>> choose) {
        MirrorState state = committer.state();
        refused.removeIf(it -> !state.tables().containsKey(it.tableId)
                || !state.table(it.tableId).files().containsKey(it.fileId));
        List<Job> jobs = choose.apply(PlacedIndex.all(state)
                        .filter(index -> index.isBuildable(state))
                        .map(index -> new RunPlanner(limits, purge, index, among(busy, index), among(refused, index))))
                .toList();
        jobs.stream().flatMap(IndexedFile::of).forEach(busy::add);
        return jobs;
    }

    private static LongPredicate among(Set<IndexedFile> files, PlacedIndex index) {
        return file ->
                files.contains(new IndexedFile(index.table().id(), index.index().id(), file));
    }

    /** Not while another thread plans from a state that lacks the result. */
    synchronized void release(Job job) {
        IndexedFile.of(job).forEach(busy::remove);
    }

    /** The changes that end a job. Its index may have gone meanwhile, and so may runs that were damaged or emptied. */
    Stream<Change> settle(MirrorState now, Job job, IndexTask.Result result) {
        PlacedIndex index = PlacedIndex.find(now, job.tableId(), job.indexId()).orElse(null);
        if (index == null) {
            return Stream.empty();
        }
        if (!job.readsFiles() && result instanceof IndexTask.Written(IndexRun merged)) {
            strays.noteMerge(merged);
        }
        return switch (result) {
            case IndexTask.Written(IndexRun run) -> publish(now, job, List.of(run));
            case IndexTask.Refused(List<Long> files) -> {
                refuse(job, files);
                yield index.remove(job.replaced().stream()
                        .filter(run -> !Collections.disjoint(run.fileIds(), files))
                        .toList());
            }
            case IndexTask.Unreadable failure -> dropUnreadable(index, job, failure);
            case IndexTask.Obsolete() -> Stream.empty();
        };
    }

    /** The changes that put a job's runs in the place of those that it replaces. */
    Stream<Change> publish(MirrorState now, Job job, List<IndexRun> runs) {
        return PlacedIndex.find(now, job.tableId(), job.indexId()).stream()
                .flatMap(index -> Stream.concat(
                        index.remove(job.replaced()),
                        runs.stream().map(run -> new Change.IndexRunAdded(job.tableId(), job.indexId(), run))));
    }

    void refuse(Job job, List<Long> files) {
        for (long file : files) {
            LOG.info(
                    "An index on {} leaves out file {}, whose values are too long",
                    job.index().table().schema().name(),
                    file);
            refused.add(new IndexedFile(job.tableId(), job.indexId(), file));
        }
    }

    private static Stream<Change> dropUnreadable(PlacedIndex index, Job job, IndexTask.Unreadable failure) {
        if (job.replaced().isEmpty() || wasOvertaken(index.table(), failure)) {
            return Stream.empty();
        }
        LOG.warn(
                "Part of an index on {} will be built again: {}",
                index.table().schema().name(),
                failure.message());
        List<IndexRun> lacking = job.replaced().stream()
                .filter(run -> run.objects().anyMatch(failure.missingObject()::equals))
                .toList();
        return index.remove(lacking.isEmpty() ? job.replaced() : lacking);
    }

    /** Compaction and cleanup may overtake a slow job, which then starts again from the files that there are. */
    static boolean wasOvertaken(TableState table, IndexTask.Unreadable failure) {
        return !failure.missingObject().isEmpty() && table.objects().noneMatch(failure.missingObject()::equals);
    }
}
