package io.tidewater.apply;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import io.tidewater.apply.changes.ChangeCompactor;
import io.tidewater.apply.changes.FeedCompactor;
import io.tidewater.apply.changes.FeedPager;
import io.tidewater.apply.changes.SegmentMerger;
import io.tidewater.apply.cleanup.CacheSweeper;
import io.tidewater.apply.cleanup.Cleaner;
import io.tidewater.apply.cleanup.Inventory;
import io.tidewater.apply.cleanup.OrphanSweeper;
import io.tidewater.apply.cleanup.ShapeSweeper;
import io.tidewater.apply.commit.Checkpointer;
import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.Purge;
import io.tidewater.apply.history.Historian;
import io.tidewater.apply.indexes.IndexChooser;
import io.tidewater.apply.indexes.LargeBuilds;
import io.tidewater.apply.indexes.RunJobs;
import io.tidewater.apply.indexes.SmallBuilds;
import io.tidewater.apply.jobs.JobKind;
import io.tidewater.apply.keys.ColumnCache;
import io.tidewater.apply.keys.KeyCache;
import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.strays.StrayBook;
import io.tidewater.apply.strays.StrayKeeper;
import io.tidewater.apply.tables.Applier;
import io.tidewater.apply.tables.KeyIndexer;
import io.tidewater.apply.tables.TargetCompactor;
import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Workbench;
import io.tidewater.log.Chain;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.Control;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Progress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;

/** One node's time as the committer, and the duties that go with it. */
final class CommitterDuties {
    private static final Duration POLL = Duration.ofSeconds(1);
    private static final Duration INVENTORY_PAUSE = Duration.ofSeconds(10);
    private static final int RUNS_PER_ROUND = 16;

    private final Committer committer;
    private final Workbench bench;
    private final ApplyControl control;
    private final ChangeCompactor changes;
    private final Applier applier;
    private final TargetCompactor tables;
    private final FeedCompactor feeds;
    private final FeedPager pager;
    private final KeyIndexer indexer;
    private final IndexChooser chooser;
    private final SmallBuilds smallBuilds;
    private final LargeBuilds largeBuilds;
    private final StrayKeeper strayKeeper;
    private final Historian historian;
    private final Duration requestsPause;
    private final Duration timePerRun;
    private final Checkpointer checkpointer;
    private final Cleaner cleaner;
    private final OrphanSweeper sweeper;
    private final ShapeSweeper shapes;
    private final CacheSweeper caches;
    private final Inventory inventory;
    private final Headway headway;
    private final Pace compactions;
    private final Duration cleanupPause;

    CommitterDuties(
            Workbench bench,
            ApplyOptions options,
            Committer committer,
            Chain versions,
            KeyCache keys,
            KeyDisk keyDisk,
            ColumnCache columns,
            DeleteVectors vectors) {
        this.committer = committer;
        headway = new Headway(bench.environment());
        Chain metalog = Metalog.chain(bench.store(), bench.environment(), options.mirror());
        SegmentMerger merger = new SegmentMerger(bench, keys);
        this.bench = bench;
        control = new ApplyControl(bench.environment(), bench.store(), options.mirror());
        changes = new ChangeCompactor(bench, committer, merger, metalog, options.interval());
        var strays = new StrayBook(options.limits());
        committer.amendWith(strays::amend);
        strayKeeper = new StrayKeeper(bench, committer, strays, columns, vectors);
        applier = new Applier(bench, committer, keys, columns, vectors, strays);
        var purge = new Purge(committer, options.limits(), options.purgeWithin(), strayKeeper::needsNewLabels);
        tables = new TargetCompactor(bench, committer, applier, keys, vectors, purge);
        feeds = new FeedCompactor(bench, committer, merger, options.changesRetention());
        pager = new FeedPager(bench, committer, options.changesRetention());
        indexer = new KeyIndexer(bench, committer, keys, vectors, purge, options.interval());
        chooser = new IndexChooser(bench, committer, options.indexBudget());
        var runJobs = new RunJobs(options.limits(), committer, purge, strays);
        smallBuilds = new SmallBuilds(bench, committer, vectors, keyDisk, runJobs);
        largeBuilds = new LargeBuilds(bench, committer, runJobs);
        requestsPause = Comparators.min(Duration.ofSeconds(2), Comparators.max(POLL, options.interval()));
        timePerRun = Comparators.min(POLL, options.interval().dividedBy(RUNS_PER_ROUND));
        historian = new Historian(bench, committer, vectors, options);
        checkpointer = new Checkpointer(bench, committer);
        cleaner =
                new Cleaner(bench, committer, metalog, versions, options.tablesRetention(), options.changesRetention());
        sweeper = new OrphanSweeper(bench, committer, options.tablesRetention());
        shapes = new ShapeSweeper(bench, options.tablesRetention());
        caches = new CacheSweeper(committer, keys, vectors);
        inventory = new Inventory(bench, committer);
        compactions = new Pace(bench.environment(), options.interval());
        cleanupPause = Comparators.min(
                Duration.ofSeconds(10), options.tablesRetention().dividedBy(4));
    }

    Committer committer() {
        return committer;
    }

    List<String> problems() {
        return Streams.concat(committer.trouble().stream(), headway.problem().stream(), inventory.problems().stream())
                .toList();
    }

    Headway headway() {
        return headway;
    }

    /** Whether there are changes to merge or to apply. */
    boolean isBusy() {
        MirrorState state = committer.state();
        return changes.isMerging() || (!state.paused() && !state.pending().isEmpty());
    }

    Progress captured() {
        return changes.captured();
    }

    Duration step(Duty duty, JobDuties jobs) {
        return switch (duty) {
            case LEAD -> committer.heartbeat();
            case COMPACT_CHANGES -> changes.step();
            case APPLY -> {
                historian.choose();
                yield applier.step();
            }
            case COMPACT_TABLES -> compactTables();
            case RUN_JOBS -> tables.hasPostedJobs() ? jobs.compact(true) : POLL;
            case INDEX_KEYS -> indexer.step();
            case CHOOSE_INDEXES -> {
                chooser.step();
                yield requestsPause;
            }
            case BUILD_INDEXES -> pauseAfter(smallBuilds::coverFiles);
            case MERGE_INDEXES -> pauseAfter(smallBuilds::mergeRuns);
            case BUILD_LARGE_INDEXES -> {
                largeBuilds.step();
                yield largeBuilds.isIdle() ? POLL : POLL.dividedBy(3);
            }
            case RUN_INDEX_JOBS -> {
                List<JobKind> kinds = largeBuilds.kindsForCommitter();
                yield kinds.isEmpty() ? POLL.dividedBy(3) : jobs.indexOnCommitter(kinds);
            }
            case RUN_MORE_INDEX_JOBS -> POLL;
            case KEEP_STRAYS -> strayKeeper.step();
            case KEEP_HISTORY -> historian.step();
            case BEAT_FOR_JOBS -> jobs.beat();
            case CHECKPOINT -> checkpointer.step();
            case OBEY -> obey();
            case CLEAN -> clean();
            case CHECK_FILES -> {
                inventory.step();
                yield INVENTORY_PAUSE;
            }
        };
    }

    /** Each run is an object at least, so however many indexes there are, only so many are written in a round of apply. */
    private Duration pauseAfter(IntSupplier writeRuns) {
        long start = bench.environment().nanoTime();
        int runs = writeRuns.getAsInt();
        return runs == 0
                ? POLL
                : Comparators.max(
                        Duration.ZERO,
                        timePerRun
                                .multipliedBy(runs)
                                .minusNanos(bench.environment().nanoTime() - start));
    }

    private Duration compactTables() {
        tables.collect();
        if (compactions.tick()) {
            tables.plan();
            feeds.step();
            pager.step();
        }
        return Comparators.min(POLL, compactions.remaining());
    }

    private Duration obey() {
        Optional<Control> request = control.next(committer.state().control());
        request.ifPresent(next -> {
            committer.commit(_ -> List.of(new Change.Controlled(next)));
            ApplyControl.deleteExpired(bench, committer.state().control());
        });
        return request.isPresent() ? Duration.ZERO : POLL;
    }

    private Duration clean() {
        caches.step();
        shapes.step();
        boolean moreToDelete = cleaner.step();
        boolean moreToSweep = sweeper.step();
        return moreToDelete || moreToSweep ? Duration.ZERO : cleanupPause;
    }
}
