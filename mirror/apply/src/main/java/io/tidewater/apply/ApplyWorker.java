package io.tidewater.apply;

import com.google.common.collect.Collections2;
import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.Refounder;
import io.tidewater.apply.keys.ColumnCache;
import io.tidewater.apply.keys.KeyCache;
import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.keys.KeyStocker;
import io.tidewater.apply.strays.RoundWatch;
import io.tidewater.apply.strays.StrayKeeper;
import io.tidewater.apply.work.MeteredStore;
import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Workbench;
import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.Metrics;
import io.tidewater.base.NodeReport;
import io.tidewater.log.BelowFloorException;
import io.tidewater.log.DamagedLogException;
import io.tidewater.log.FencedException;
import io.tidewater.log.LogSlot;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Progress;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.VersionReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that an apply node does, as steps that its caller schedules. One thread at a time steps each {@link Duty}.
 *
 * <p>It starts as a standby. It becomes the committer when the log is empty, when it finds its own name on the last
 * entry after a restart, or when the log has stood still for a few seconds. It is a standby again once an entry of its
 * own loses its slot. A wrong guess about who lives costs time and nothing else.
 */
public final class ApplyWorker {
    private static final Logger LOG = LoggerFactory.getLogger(ApplyWorker.class);
    private static final Duration POLL = Duration.ofMillis(500);
    private static final Duration SILENCE = Duration.ofSeconds(3);

    /** Long enough for any standby to come first. */
    private static final Duration HEAD_START = SILENCE.multipliedBy(3);

    private static final List<Duty> MAIN_DUTIES = List.of(Duty.COMPACT_CHANGES, Duty.APPLY);

    private record Problem(String text, boolean ofStore) {}

    /** It stands until some node has got further. */
    private record Resignation(Progress applied, Progress compacted, String reason, Pace headStart) {
        boolean stands(MirrorState state) {
            return state.applied().batch().isAtOrBefore(applied.batch())
                    && state.compacted().batch().isAtOrBefore(compacted.batch());
        }
    }

    private final MeteredStore metered;
    private final Workbench bench;
    private final ApplyOptions options;
    private final VersionReader versions;
    private final KeyDisk keyDisk;
    private final KeyStocker stocker;
    private final KeyCache keys;
    private final ColumnCache columns;
    private final DeleteVectors vectors;
    private final JobDuties jobs;
    private final Refounder refounder;
    private final Pace silence;
    private final Map<Duty, Problem> problems = new ConcurrentSkipListMap<>();
    private final AtomicBoolean failedSinceBeat = new AtomicBoolean();
    private volatile Optional<CommitterDuties> duties = Optional.empty();
    private volatile Optional<Resignation> resignation = Optional.empty();
    private volatile boolean loaded;

    public ApplyWorker(Environment environment, ObjectStore store, ApplyOptions options) {
        this(environment, store, options, KeyDisk.NONE);
    }

    ApplyWorker(Environment environment, ObjectStore store, ApplyOptions options, KeyDisk keyDisk) {
        this.keyDisk = keyDisk;
        this.options = options;
        metered = new MeteredStore(store);
        bench = new Workbench(environment, metered, options.limits());
        versions = new VersionReader(environment, store, options.mirror());
        keys = new KeyCache(bench, keyDisk);
        columns = new ColumnCache(bench, keyDisk);
        stocker = new KeyStocker(bench, keyDisk);
        vectors = new DeleteVectors(environment, metered, options.limits().keyCacheBytes() / 4);
        jobs = new JobDuties(bench, options.name(), keys, keyDisk, vectors, this::state);
        refounder = new Refounder(bench, options.name(), options.mirror(), () -> ApplyControl.beforeKept(bench));
        silence = new Pace(environment, SILENCE);
    }

    /** Returns how long to wait before this duty's next step. After an exception it may be stepped again. */
    public Duration step(Duty duty) {
        Optional<CommitterDuties> current = leading();
        try {
            Duration pause = stepOrRefound(duty, current);
            problems.remove(duty);
            if (duty == Duty.LEAD) {
                current.ifPresent(this::checkHeadway);
            }
            return pause;
        } catch (FencedException e) {
            LOG.info("Another node has become the committer: {}", e.getMessage());
            return Duration.ZERO;
        } catch (RuntimeException e) {
            bench.report(e);
            problems.put(
                    duty,
                    new Problem(
                            "Cannot %s: %s".formatted(duty.purpose(), e.getMessage()), e instanceof StoreException));
            if (e instanceof StoreException && MAIN_DUTIES.contains(duty)) {
                failedSinceBeat.set(true);
            }
            throw e;
        }
    }

    private Duration stepOrRefound(Duty duty, Optional<CommitterDuties> current) {
        try {
            return current.isPresent() ? current.get().step(duty, jobs) : standBy(duty);
        } catch (BelowFloorException | DamagedLogException | MissingFileException | CorruptDataException e) {
            boolean readsLogs = duty == Duty.LEAD || duty == Duty.COMPACT_CHANGES;
            if (!readsLogs || !refounder.follow(state())) {
                throw e;
            }
            current.ifPresent(leader -> leader.committer().resign());
            return Duration.ZERO;
        }
    }

    private void checkHeadway(CommitterDuties leader) {
        MirrorState state = leader.committer().state();
        Optional<Problem> failure = MAIN_DUTIES.stream()
                .flatMap(duty -> Stream.ofNullable(problems.get(duty)))
                .filter(Problem::ofStore)
                .findFirst();
        leader.headway().beat(state, metered, leader.isBusy(), failure.isPresent());
        // A failure stays on record throughout the next try, which may be long and yet succeed.
        if (failedSinceBeat.getAndSet(false) && leader.headway().shouldGiveWay()) {
            giveWay(leader, state, failure.orElseThrow().text());
        } else {
            leader.headway().lastingFailure().ifPresent(cause -> giveWay(leader, state, cause));
        }
    }

    private void giveWay(CommitterDuties leader, MirrorState state, String cause) {
        String reason = "It gave up the lead, and no node has got further since. " + cause;
        LOG.warn("Giving up the lead. {}", cause);
        resignation = Optional.of(new Resignation(
                state.applied(), state.compacted(), reason, new Pace(bench.environment(), HEAD_START).restart()));
        leader.committer().resign();
    }

    /** Like a duty, but nothing depends on it, so its failure is no problem of the mirror's. */
    Duration stockKeys() {
        MirrorState state = state();
        return stocker.step(state, RoundWatch.ancestorsIn(state));
    }

    public MirrorState state() {
        return leading().map(current -> current.committer().state()).orElseGet(versions::state);
    }

    public NodeReport report() {
        Optional<CommitterDuties> current = leading();
        List<String> causes = new ArrayList<>(Collections2.transform(problems.values(), Problem::text));
        current.map(CommitterDuties::problems).ifPresent(causes::addAll);
        resignation.filter(it -> it.stands(state())).map(Resignation::reason).ifPresent(causes::add);

        return new NodeReport(loaded, current.isPresent(), causes);
    }

    public void register(Metrics metrics) {
        metrics.watch(
                Gauges.APPLIED_POSITION,
                "The newest position known to be in the target tables.",
                () -> loaded ? state().applied().position().value() : Double.NaN);
        metrics.watch("apply_jobs_total", "Jobs that this apply node has done.", jobs::jobsDone);
        metrics.watch("apply_key_groups_read_total", "Groups of keys read to find replaced rows.", keys::groupsRead);
        metrics.watch("apply_key_disk_bytes", "Keys cached on disk.", keyDisk::usedBytes);
        metrics.watch("apply_key_cache_bytes", "Keys cached in memory.", keys::cachedBytes);
        metrics.watch(
                Gauges.CAPTURED_POSITION,
                "The newest position known to be in the bucket.",
                this::leading,
                leader -> leader.captured().position().value());
        metrics.watch(Gauges.PENDING_ROWS, "Captured rows that apply has not reached.", this::leading, leader -> {
            MirrorState state = state();
            return Math.max(leader.captured().totalRows(), state.compacted().totalRows())
                    - state.applied().totalRows();
        });
        metrics.watch(Gauges.APPLY_PAUSED, "1 while apply is paused.", this::leading, _ -> state().paused() ? 1 : 0);
        metrics.watch(
                "applied_rows_total",
                "Changes applied to the target tables.",
                this::leading,
                _ -> state().applied().totalRows());
        metrics.watch(
                "index_written_bytes_total",
                "Bytes written to indexes.",
                this::leading,
                leader -> leader.committer().indexedBytes());
        metrics.watch(
                "index_written_rows_total",
                "Rows written to indexes.",
                this::leading,
                leader -> leader.committer().indexedRows());
        metrics.watch(
                "index_strays",
                "Rows listed as lying under another tenant than their parent.",
                this::leading,
                _ -> StrayKeeper.listed(state()));
        metrics.watch(
                "index_unvouched_runs",
                "Runs of indexes that have yet to be checked for strays.",
                this::leading,
                _ -> StrayKeeper.unvouchedRuns(state()));
        metrics.watch(
                "target_files",
                "Files of the target tables.",
                this::leading,
                _ -> sum(table -> table.files().size()));
        metrics.watch(
                "feed_files",
                "Files of the change feeds.",
                this::leading,
                _ -> sum(table -> table.feed().size()));
    }

    private long sum(ToLongFunction<TableState> figure) {
        return state().tables().values().stream().mapToLong(figure).sum();
    }

    private Optional<CommitterDuties> leading() {
        return duties.filter(current -> current.committer().leads());
    }

    private Duration standBy(Duty duty) {
        return switch (duty) {
            case LEAD -> watch();
            case RUN_JOBS -> loaded ? jobs.compact(false) : POLL;
            case RUN_INDEX_JOBS -> jobs.index();
            case RUN_MORE_INDEX_JOBS -> jobs.indexBeside();
            case BEAT_FOR_JOBS -> jobs.beat();
            default -> POLL;
        };
    }

    private Duration watch() {
        if (duties.isPresent()) {
            duties = Optional.empty();
            versions.reload();
        }
        LogSlot known = versions.state().version();
        // Silence counts only while the store answers, and only up to the moment at which the poll began.
        boolean silent = silence.isDue()
                && !problems.containsKey(Duty.LEAD)
                && resignation.map(it -> it.headStart().isDue()).orElse(true);
        MirrorState state = versions.poll();
        if (!state.version().equals(known) || problems.containsKey(Duty.LEAD)) {
            silence.restart();
            silent = false;
        }
        if (silent
                || state.version().value() == 0
                || (!loaded && state.committer().equals(options.name()))) {
            duties = Committer.takeOver(bench, options.name(), versions)
                    .map(committer -> new CommitterDuties(
                            bench, options, committer, versions.chain(), keys, keyDisk, columns, vectors));
            duties.ifPresent(_ -> LOG.info(
                    "Committing as epoch {}, from position {}",
                    state.epoch().value() + 1,
                    state.applied().position().value()));
        }
        loaded = true;
        return POLL;
    }
}
