package io.tidewater.apply.history;

import io.tidewater.apply.ApplyOptions;
import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.Staging;
import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Workbench;
import io.tidewater.base.UserError;
import io.tidewater.pgsql.PgException;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.history.Debt;
import io.tidewater.table.history.EndedRows;
import io.tidewater.table.history.Histories;
import io.tidewater.table.history.HistoryColumns;
import io.tidewater.table.history.HistoryEdit;
import io.tidewater.table.history.HistoryFile;
import io.tidewater.table.history.HistoryGap;
import io.tidewater.table.history.HistoryRequests;
import io.tidewater.table.history.Milestone;
import io.tidewater.table.history.TableHistory;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.vector.Mask;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The only one who changes the histories' files. Neither apply nor any read waits for it. */
public final class Historian {
    private static final Logger LOG = LoggerFactory.getLogger(Historian.class);
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration REQUESTS_PAUSE = Duration.ofSeconds(2);

    /** The past leaves in so many steps of the retention, so it stays that much longer at most. */
    private static final int STEPS = 16;

    /** A payment that has met a lost or damaged file, and how many files it may try at once to find which. */
    private record Trouble(int mostSources, Pace patience) {}

    private final Workbench bench;
    private final Committer committer;
    private final DeleteVectors vectors;
    private final ApplyOptions options;
    private final HistoryRequests requests;
    private final HistoryMerges merges;
    private final Pace requestsDue;
    private final Map<Integer, Trouble> troubles = new HashMap<>();

    /** By table, the history that needed no merge when it was last looked at. */
    private final Map<Integer, TableHistory> tidy = new HashMap<>();

    /** By request, the objects that hold nothing which it erases. */
    private final Map<String, Set<String>> searched = new HashMap<>();

    /** By request, an applied position that has every commit from before it. */
    private final Map<String, Long> reached = new HashMap<>();

    public Historian(Workbench bench, Committer committer, DeleteVectors vectors, ApplyOptions options) {
        this.bench = bench;
        this.committer = committer;
        this.vectors = vectors;
        this.options = options;
        requests = new HistoryRequests(bench.environment(), bench.store());
        merges = new HistoryMerges(bench.limits(), options.historyRetention().dividedBy(STEPS));
        requestsDue = new Pace(bench.environment(), REQUESTS_PAUSE);
    }

    /** Before a round of apply, so that a new table's history begins with the table. */
    public void choose() {
        if (!committer.state().histories().choice().equals(options.historyTables())) {
            commit(_ -> true, new HistoryEdit.Chosen(options.historyTables()));
        }
    }

    /** One table's failure does not hold up the others. */
    public Duration step() {
        Map<Integer, TableHistory> histories = committer.state().histories().tables();
        tidy.keySet().retainAll(histories.keySet());
        troubles.keySet().retainAll(histories.keySet());
        if (histories.isEmpty()) {
            return REQUESTS_PAUSE;
        }
        age();
        List<BooleanSupplier> jobs = new ArrayList<>();
        for (int id : histories.keySet()) {
            jobs.add(() -> history(id)
                    .filter(it -> !it.debts().isEmpty() && pay(id, it))
                    .isPresent());
            jobs.add(() -> history(id).filter(it -> merge(id, it)).isPresent());
        }
        if (requestsDue.tick()) {
            List<String> keys = requests.keys();
            searched.keySet().retainAll(keys);
            reached.keySet().retainAll(keys);
            keys.forEach(key ->
                    jobs.add(() -> requests.get(key).filter(it -> obey(key, it)).isPresent()));
        }
        boolean hasWorked = false;
        RuntimeException failure = null;
        for (BooleanSupplier job : jobs) {
            try {
                hasWorked |= job.getAsBoolean();
            } catch (MissingFileException | CorruptDataException | UserError | PgException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
        return hasWorked ? Duration.ZERO : POLL;
    }

    private boolean pay(int id, TableHistory history) {
        var payer = new DebtPayer(bench, vectors, history);
        Trouble trouble = troubles.get(id);
        List<EndedRows> sources = payer.nextSources(trouble == null ? Integer.MAX_VALUE : trouble.mostSources);
        Debt debt = history.debts().getFirst();
        Predicate<TableHistory> isStillOwed =
                now -> now.debts().stream().limit(1).anyMatch(debt::equals);
        try (Staging staging = committer.staging()) {
            List<HistoryFile> files = payer.write(sources, new HistoryWriter(bench, staging));
            commit(id, isStillOwed, new HistoryEdit.Paid(id, sources.size(), files, Optional.empty()));
        } catch (MissingFileException | CorruptDataException e) {
            Pace patience = trouble == null
                    ? new Pace(bench.environment(), options.tablesRetention()).restart()
                    : trouble.patience;
            troubles.put(id, new Trouble(Math.ceilDiv(sources.size(), 2), patience));
            // Until then the object may be put back.
            if (sources.size() > 1 || !patience.isDue()) {
                throw e;
            }
            long first = HistoryColumns.least(sources.getFirst().file(), HistoryColumns.FROM_POSITION);
            long time = HistoryColumns.least(sources.getFirst().file(), HistoryColumns.FROM_TIME);
            var loss = new HistoryGap(new Milestone(first, time, time), debt.through());
            commit(id, isStillOwed, new HistoryEdit.Paid(id, 1, List.of(), Optional.of(loss)));
            LOG.warn(
                    "The history of {} is lost from position {} to {}: {}",
                    history.table().name(),
                    first,
                    debt.through().position(),
                    e.getMessage());
        }
        if (sources.size() == debt.rows().size()) {
            troubles.remove(id);
        } else {
            troubles.computeIfPresent(id, (_, it) -> new Trouble(2 * sources.size(), it.patience));
        }
        return true;
    }

    private boolean merge(int id, TableHistory history) {
        TableHistory known = tidy.get(id);
        if (known != null
                && known.files().equals(history.files())
                && known.schemas().equals(history.schemas())) {
            return false;
        }
        Optional<List<HistoryFile>> job = merges.next(history);
        job.ifPresentOrElse(files -> rewrite(id, history, files, Mask.NONE), () -> tidy.put(id, history));
        return job.isPresent();
    }

    /** @param erased from the only file */
    private void rewrite(int id, TableHistory history, List<HistoryFile> files, Mask erased) {
        try (Staging staging = committer.staging()) {
            List<HistoryFile> written = new HistoryWriter(bench, staging).merge(history.schemas(), files, erased);
            List<String> objects =
                    files.stream().map(file -> file.file().object()).toList();
            commit(
                    id,
                    now -> now.files().containsAll(files),
                    new HistoryEdit.Rewritten(id, objects, written, !erased.isEmpty()));
        }
    }

    /** An erasure takes effect at once, and is repeated until all commits from before it was asked for are in the files. */
    private boolean obey(String key, HistoryRequests.Request request) {
        int id = request.firstId();
        MirrorState state = committer.state();
        TableHistory history = state.histories().tables().get(id);
        if (history != null && request.drops()) {
            commit(id, _ -> true, new HistoryEdit.Dropped(id));
        } else if (history != null) {
            var erasure = new Erasure(bench, history.schemas(), request);
            Set<String> clean = searched.computeIfAbsent(key, _ -> new HashSet<>());
            List<HistoryFile> unsearched = history.files().stream()
                    .filter(file -> !clean.contains(file.file().object()))
                    .toList();
            Iterator<Mask> found = bench.lookUp(unsearched, bench.limits().fileBytes() / 4, erasure::rowsIn)
                    .iterator();
            for (HistoryFile file : unsearched) {
                Mask rows = found.next();
                if (rows.isEmpty()) {
                    clean.add(file.file().object());
                } else {
                    rewrite(id, history, List.of(file), rows);
                }
            }
            if (!covers(state, history, key, request)) {
                return false;
            }
        }
        bench.delete(List.of(key));
        return true;
    }

    private boolean covers(MirrorState state, TableHistory history, String key, HistoryRequests.Request request) {
        Watermark head = state.applied().head();
        long freshAsOf = SourceMark.among(head.sources(), SourceScope.ofId(request.firstId()))
                .map(SourceMark::freshAsOfMicros)
                .orElse(head.freshAsOfMicros());
        if (freshAsOf >= request.askedMicros()) {
            reached.putIfAbsent(key, head.position().value());
        }
        return reached.containsKey(key) && history.paidThrough() >= reached.get(key);
    }

    /** A jump of one clock alone expires nothing. */
    private void age() {
        MirrorState state = committer.state();
        Watermark head = state.applied().head();
        var mark = new Commit(head.position(), Math.max(head.commitTimeMicros(), head.freshAsOfMicros()));
        long now = Math.min(
                mark.timeMicros(),
                ChronoUnit.MICROS.between(Instant.EPOCH, bench.environment().now()));
        long retention = TimeUnit.MICROSECONDS.convert(options.historyRetention());
        // Such a table may have been excluded, and then its rows must leave the bucket in time.
        state.histories().tables().forEach((id, history) -> {
            if (!state.tables().containsKey(history.table().id())
                    && now - history.gaps().getLast().first().latest()
                            > TimeUnit.MICROSECONDS.convert(options.purgeWithin()) / 3) {
                commit(id, history::equals, new HistoryEdit.Dropped(id));
            }
        });
        List<Commit> marks = new ArrayList<>(state.histories().marks());
        if (now - marks.getLast().timeMicros() >= retention / STEPS) {
            marks.add(mark);
        }
        while (marks.size() > 1 && marks.get(1).timeMicros() <= now - retention) {
            marks.removeFirst();
        }
        if (!marks.equals(state.histories().marks())) {
            commit(_ -> true, new HistoryEdit.Marked(List.copyOf(marks)));
        }
    }

    private Optional<TableHistory> history(int id) {
        return Optional.ofNullable(committer.state().histories().tables().get(id));
    }

    /** Meanwhile apply may have dropped the table. */
    private void commit(int id, Predicate<TableHistory> fits, HistoryEdit edit) {
        commit(now -> Optional.ofNullable(now.tables().get(id)).filter(fits).isPresent(), edit);
    }

    private void commit(Predicate<Histories> fits, HistoryEdit edit) {
        committer.commit(now -> fits.test(now.histories()) ? List.of(new Change.HistoryEdited(edit)) : List.of());
    }
}
