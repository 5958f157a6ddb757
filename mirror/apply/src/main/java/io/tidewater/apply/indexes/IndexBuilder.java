package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.Purge;
import io.tidewater.apply.commit.Staging;
import io.tidewater.apply.indexes.RunPlanner.Job;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps every index covering its table's files with few runs. It takes no turn with apply or compaction: a run is right
 * for the files that it names whatever has happened to them since, and those that replace them have new ids.
 */
public final class IndexBuilder {
    /** Gives the changes that add runs, from the state and the changes that add their files. */
    public interface Prepared extends BiFunction<MirrorState, List<Change>, Stream<Change>> {}

    private static final Logger LOG = LoggerFactory.getLogger(IndexBuilder.class);

    /** They share an entry of the log. */
    private static final int SMALL_JOBS_AT_ONCE = 16;

    private record IndexedFile(int tableId, long indexId, long fileId) {
        static Stream<IndexedFile> of(Job job) {
            return job.files().stream()
                    .map(file -> new IndexedFile(job.tableId(), job.index().id(), file.id()));
        }
    }

    /** The job's runs go, and this takes their place. */
    private record Done(Job job, Optional<IndexRun> run) {}

    private record Plan(MirrorState state, List<Job> small, List<Job> large) {
        Stream<IndexedFile> files() {
            return Stream.concat(small.stream(), large.stream()).flatMap(IndexedFile::of);
        }
    }

    private final Workbench bench;
    private final Committer committer;
    private final DeleteVectors vectors;
    private final Purge purge;
    /** The files that an index leaves out, and that queries scan. A new committer finds them again. */
    private final Set<IndexedFile> refused = ConcurrentHashMap.newKeySet();

    private final Set<IndexedFile> busy = ConcurrentHashMap.newKeySet();

    public IndexBuilder(Workbench bench, Committer committer, DeleteVectors vectors, Purge purge) {
        this.purge = purge;
        this.bench = bench;
        this.committer = committer;
        this.vectors = vectors;
    }

    /** Writes a few runs for files that have none, and returns how many. */
    public int coverFiles() {
        MirrorState state = committer.state();
        refused.removeIf(it -> !state.tables().containsKey(it.tableId())
                || !state.table(it.tableId()).files().containsKey(it.fileId()));
        return cover(threads(0.5), false);
    }

    /** The same for files that one thread cannot sort at once, which {@link #coverFiles} leaves alone. */
    public int coverLargeFiles() {
        return cover(threads(1.25), true);
    }

    private int cover(int threads, boolean large) {
        Function<RunPlanner, List<Job>> jobs = planner ->
                planner.covers().stream().filter(job -> isLarge(job) == large).toList();
        int known = refused.size();
        int runs = runSome(threads, jobs);
        // A file that is refused has spoilt the run of its neighbours.
        return refused.size() <= known ? runs : runs + runSome(threads, RunPlanner::covers);
    }

    /** Does a few merges, and returns how many. */
    public int mergeRuns() {
        committer.commit(IndexBuilder::removeEmptied);
        return runSome(threads(0.5), planner -> planner.merges(purge));
    }

    /** The same for the runs that {@link #mergeRuns} leaves alone. */
    public int mergeLargeRuns() {
        return runSome(threads(0.25), planner -> planner.largeMerges(purge));
    }

    /** Indexes the files of a compaction before they are published, so that queries never have to scan them. */
    public Prepared coverAhead(int tableId, List<DataFile> files, Lineage lineage, Staging staging) {
        MirrorState state = committer.state();
        List<TargetFile> numbered = new ArrayList<>();
        files.forEach(file -> numbered.add(new TargetFile(numbered.size(), file, Deletes.NONE, lineage)));
        List<Job> jobs = Stream.ofNullable(state.tables().get(tableId))
                .flatMap(table ->
                        buildable(state, table).map(index -> new RunPlanner(bench.limits(), table, index, _ -> true)))
                .flatMap(planner -> planner.covers(numbered).stream())
                .toList();
        List<Done> written = share(
                jobs,
                threads(0.5),
                (job, threads) ->
                        new Done(job, write(state, job, staging, threads).run()));
        return (now, changes) -> {
            Map<Long, Long> ids = new HashMap<>();
            for (Change change : changes) {
                if (change instanceof Change.FileAdded added) {
                    ids.put(
                            (long) files.indexOf(added.file().file()),
                            added.file().id());
                }
            }
            // A file whose rows have all been deleted meanwhile gets no id.
            return written.stream()
                    .flatMap(done -> publish(
                            now,
                            new Done(
                                    done.job,
                                    done.run
                                            .filter(run -> ids.keySet().containsAll(run.fileIds()))
                                            .map(run -> new IndexRun(
                                                    Lists.transform(
                                                            run.fileIds(), place -> requireNonNull(ids.get(place))),
                                                    run.parts(),
                                                    run.links(),
                                                    run.labelled())))));
        };
    }

    /** One has half the memory of a task of apply's, and waits for the store half of its time. */
    private int threads(double share) {
        return (int) Math.ceil(share * bench.limits().parallelism());
    }

    private int runSome(int threads, Function<RunPlanner, List<Job>> jobsOf) {
        Plan plan = claim(threads, jobsOf);
        Queue<RuntimeException> failures = new ConcurrentLinkedQueue<>();
        try {
            for (List<Job> jobs : List.of(plan.small, plan.large)) {
                if (!jobs.isEmpty()) {
                    try (Staging staging = committer.staging()) {
                        List<Optional<Done>> results =
                                share(jobs, threads, (job, own) -> attempt(plan.state, job, staging, own, failures));
                        committer.commit(now -> results.stream()
                                .flatMap(Optional::stream)
                                .flatMap(done -> publish(now, done))
                                .toList());
                    }
                }
            }
        } finally {
            release(plan);
        }
        if (!failures.isEmpty()) {
            throw failures.remove();
        }
        return plan.small.size() + plan.large.size();
    }

    /** Among small jobs, what helps queries most comes first. Among large ones, what ends soonest. */
    private synchronized Plan claim(int threads, Function<RunPlanner, List<Job>> jobsOf) {
        MirrorState state = committer.state();
        List<Job> due = state.tables().values().stream()
                .flatMap(table -> buildable(state, table)
                        .map(index -> new RunPlanner(
                                bench.limits(),
                                table,
                                index,
                                file -> isFree(new IndexedFile(table.id(), index.id(), file)))))
                .flatMap(planner -> jobsOf.apply(planner).stream())
                .toList();
        var plan = new Plan(
                state,
                due.stream()
                        .filter(job -> !isLarge(job))
                        .sorted(Comparator.comparingLong(Job::gain).reversed())
                        .limit(SMALL_JOBS_AT_ONCE)
                        .toList(),
                due.stream()
                        .filter(this::isLarge)
                        .sorted(Comparator.comparingLong(Job::bytes))
                        .limit(Math.ceilDiv(threads, 2))
                        .toList());
        plan.files().forEach(busy::add);
        return plan;
    }

    /** Not while another thread plans from a state that lacks the result. */
    private synchronized void release(Plan plan) {
        plan.files().forEach(busy::remove);
    }

    private boolean isLarge(Job job) {
        return job.bytes() > bench.limits().sortedBytes();
    }

    private boolean isFree(IndexedFile file) {
        return !busy.contains(file) && !refused.contains(file);
    }

    /** A child's first run waits for the copies of its ancestors, without which its rows would find no tenant. */
    private static Stream<TableIndex> buildable(MirrorState state, TableState table) {
        return table.indexes().values().stream()
                .filter(index -> Ancestry.of(state, table, index.definition())
                        .filter(ancestry ->
                                !ancestry.isBeingCopied() || !index.runs().isEmpty())
                        .isPresent());
    }

    /** Runs the jobs side by side, each with its share of the threads. */
    private <R> List<R> share(List<Job> jobs, int threads, BiFunction<Job, Integer, R> work) {
        long spare = Math.max(0, threads - jobs.size());
        double bytes = Math.max(1, jobs.stream().mapToLong(Job::bytes).sum());
        return bench.computeAside(
                jobs, threads, job -> work.apply(job, 1 + (int) Math.round(spare * job.bytes() / bytes)));
    }

    private IndexRunWriter.Outcome write(MirrorState state, Job job, Staging staging, int threads) {
        return new IndexRunWriter(bench, staging::nextKey, vectors, state, job.tableId(), job.index())
                .write(job.files(), job.replaced(), threads);
    }

    /** A file that cannot be read holds up no other job. */
    private Optional<Done> attempt(
            MirrorState state, Job job, Staging staging, int threads, Queue<RuntimeException> failures) {
        String table = state.table(job.tableId()).schema().name();
        try {
            IndexRunWriter.Outcome outcome = write(state, job, staging, threads);
            for (long file : outcome.refused()) {
                LOG.info("An index on {} leaves out file {}, whose values are too long", table, file);
                refused.add(new IndexedFile(job.tableId(), job.index().id(), file));
            }
            boolean isStuck =
                    job.replaced().stream().anyMatch(run -> !Collections.disjoint(run.fileIds(), outcome.refused()));
            return Optional.of(new Done(job, outcome.run())).filter(done -> done.run.isPresent() || isStuck);
        } catch (MissingFileException | CorruptDataException e) {
            // Compaction and cleanup may overtake a slow build, which then starts again from the files that there are.
            if (e instanceof MissingFileException missing && !isInUse(job, missing.object())) {
                return Optional.empty();
            }
            if (job.replaced().isEmpty()) {
                failures.add(e);
                return Optional.empty();
            }
            LOG.warn("Part of an index on {} will be built again: {}", table, e.getMessage());
            return Optional.of(new Done(job, Optional.empty()));
        }
    }

    private boolean isInUse(Job job, String object) {
        TableState table = committer.state().tables().get(job.tableId());
        return table != null && table.objects().anyMatch(object::equals);
    }

    /** The index may have gone meanwhile, and so may runs that were damaged or emptied. */
    private static Stream<Change> publish(MirrorState now, Done done) {
        Job job = done.job;
        TableState table = now.tables().get(job.tableId());
        TableIndex index =
                table == null ? null : table.indexes().get(job.index().id());
        return index == null
                ? Stream.empty()
                : Stream.concat(
                        job.replaced().stream()
                                .filter(run -> run.equals(index.runs().get(run.id())))
                                .map(run -> new Change.IndexRunRemoved(job.tableId(), index.id(), run.id())),
                        done.run.stream().map(run -> new Change.IndexRunAdded(job.tableId(), index.id(), run)));
    }

    private static List<Change> removeEmptied(MirrorState state) {
        List<Change> changes = new ArrayList<>();
        for (TableState table : state.tables().values()) {
            for (TableIndex index : table.indexes().values()) {
                index.runs().values().stream()
                        .filter(run -> run.fileIds().stream().noneMatch(table.files()::containsKey))
                        .forEach(run -> changes.add(new Change.IndexRunRemoved(table.id(), index.id(), run.id())));
            }
        }
        return changes;
    }
}
