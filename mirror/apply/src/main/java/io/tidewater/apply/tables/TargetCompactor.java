package io.tidewater.apply.tables;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.Purge;
import io.tidewater.apply.commit.Staging;
import io.tidewater.apply.indexes.CompactionRuns;
import io.tidewater.apply.jobs.JobKind;
import io.tidewater.apply.jobs.PostedJobs;
import io.tidewater.apply.keys.KeyCache;
import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.Outputs;
import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.history.HistoryColumns;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Refill;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans compactions of target files, does the small ones, posts the large ones, and hands the results to apply. */
public final class TargetCompactor {
    private static final Logger LOG = LoggerFactory.getLogger(TargetCompactor.class);
    private static final int MOST_POSTED = 4;

    private final Workbench bench;
    private final Committer committer;
    private final Applier applier;
    private final KeyCache keys;
    private final DeleteVectors vectors;
    private final RewritePlanner planner;
    private final PostedJobs<Rewrite> posted;
    /** By table, how deep the last round found work that it could not post. */
    private Map<Integer, Integer> unfinished = Map.of();

    private long rounds;

    public TargetCompactor(
            Workbench bench, Committer committer, Applier applier, KeyCache keys, DeleteVectors vectors, Purge purge) {
        this.bench = bench;
        this.committer = committer;
        this.applier = applier;
        this.keys = keys;
        this.vectors = vectors;
        planner = new RewritePlanner(bench.limits(), purge);
        posted = new PostedJobs<>(bench, committer, JobKind.COMPACTION);
    }

    public boolean hasPostedJobs() {
        return !posted.isEmpty();
    }

    /** Adopts the results of posted jobs, and gives up those that failed or whose node seems dead. */
    public void collect() {
        posted.collect(ended -> {
            try {
                for (PostedJobs.Ended<Rewrite> it : ended) {
                    if (it.failure().isEmpty()) {
                        adopt(it.job(), CompactionRuns.decode(it.result()));
                    } else {
                        LOG.warn(
                                "A compaction of {} will be planned again: {}",
                                it.job().table().name(),
                                it.failure());
                    }
                }
            } finally {
                ended.forEach(it -> it.staging().close());
            }
        });
    }

    private void adopt(Rewrite job, CompactionRuns written) {
        List<DataFile> files = written.files();
        TableState table = committer.state().tables().get(job.table().id());
        if (table != null
                && job.inputs().stream().anyMatch(input -> table.files().containsKey(input.id()))) {
            bench.lookUp(
                    files.stream().filter(file -> !keys.knows(file)).toList(),
                    bench.limits().fileBytes(),
                    file -> {
                        keys.fetch(job.table(), file);
                        return file;
                    });
            applier.adopt(List.of(new Rewrite.Result(job, files)), written::changes);
        }
    }

    public void plan() {
        MirrorState state = committer.state();
        Set<Long> busy = posted.jobs().stream()
                .flatMap(job -> job.inputs().stream())
                .map(TargetFile::id)
                .collect(Collectors.toSet());
        long nowMicros = state.applied().head().freshAsOfMicros();
        Map<Integer, Integer> postponed = new HashMap<>();
        List<Rewrite> small = new ArrayList<>();
        for (TableState table : state.tables().values()) {
            boolean hasHistory = state.histories().of(table.schema()).isPresent();
            // Writing them again would give the rows' past values the type that their column is getting.
            if (hasHistory
                    && table.schema().columns().stream()
                            .anyMatch(column -> Refill.since(column).isPresent())) {
                continue;
            }
            TableSchema written = hasHistory ? HistoryColumns.dated(table.schema()) : table.schema();
            int depth = Math.max(depthOfRound(), unfinished.getOrDefault(table.id(), 0));
            List<TargetFile> files = Lists.newArrayList(
                            Iterables.limit(table.files().descendingMap().values(), depth))
                    .reversed();
            if (files.stream().anyMatch(file -> planner.awaitsRewrite(table.schema(), file))) {
                postponed.put(table.id(), depth);
            }
            for (Rewrite job : planner.plan(written, files, busy, nowMicros)) {
                if (job.bytes() < bench.limits().settledBytes()) {
                    small.add(job);
                } else if (posted.jobs().size() < MOST_POSTED) {
                    posted.post(List.of(new PostedJobs.Posting<>(
                            job,
                            job.encode(),
                            job.bytes() * (1 + table.indexes().size()))));
                } else {
                    postponed.put(table.id(), depth);
                }
            }
        }
        unfinished = postponed;
        rounds++;
        Tiers.within(bench.limits().taskBytes() / 2, small, Rewrite::bytes).forEach(this::runHere);
    }

    /**
     * How many of each table's newest files to look at. Older files ripen more slowly, so every fourth round looks four
     * times as deep, and a committer's first looks at all. That is a few dozen files a round for each such step.
     */
    private int depthOfRound() {
        int doublings = Math.min(Integer.SIZE, Long.numberOfTrailingZeros(rounds)) / 2 * 2;
        return Ints.saturatedCast((long) bench.limits().recentFiles() << doublings);
    }

    private void runHere(List<Rewrite> jobs) {
        try (Staging staging = committer.staging()) {
            Inputs inputs = new Inputs(
                    bench, jobs.stream().flatMap(job -> job.inputs().stream()).map(TargetFile::file));
            Outputs outputs = new Outputs(bench, staging::nextKey);
            List<Rewrite.Result> results = jobs.stream()
                    .map(job -> job.run(
                            bench, inputs, vectors, outputs, (file, reader) -> keys.learn(job.table(), file, reader)))
                    .toList();
            outputs.finish();
            List<CompactionRuns> runs = results.stream()
                    .map(result -> CompactionRuns.writeSmall(
                            bench,
                            vectors,
                            committer.state(),
                            result.job().table().id(),
                            result.files(),
                            result.job().lineage(),
                            staging::nextKey))
                    .toList();
            applier.adopt(results, (now, changes) -> runs.stream().flatMap(run -> run.changes(now, changes)));
        }
    }
}
