package io.tidewater.apply.strays;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.tidewater.apply.work.Limits;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.LinkPairs;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Span;
import io.tidewater.table.state.Strays;
import io.tidewater.table.state.Strays.Doubts;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, in the committer's turn and without the store, what each entry must say about strays so that they hold at its version.
 * A run is in one of three states:
 *
 * <ul>
 *   <li><b>Vouched for:</b> all that it {@link Ledger owes} is listed or doubted in the state. A new run is so at once if it owes
 *       little and found all its parents, and a merged one if its inputs were.
 *   <li><b>Owing:</b> the {@link StrayKeeper} has yet to look. All runs go back to this when there are too many doubts.
 *   <li><b>Lost:</b> nobody knows what it owes, as after a truncation of its parents. It is written again.
 * </ul>
 */
public final class StrayBook {
    private static final Logger LOG = LoggerFactory.getLogger(StrayBook.class);

    /** What the keeper found a run to owe, up to an entry of the ledger. */
    record Debt(List<Doubts> doubts, long end) {}

    private final Limits limits;
    private final Map<ChildIndex.Name, Ledger> ledgers = new HashMap<>();
    private final Set<IndexRun> merges = Sets.newIdentityHashSet();

    public StrayBook(Limits limits) {
        this.limits = limits;
    }

    /** The entry that is being decided adds this run, which keeps the labels of those that it replaces. */
    public synchronized void noteMerge(IndexRun run) {
        merges.add(run);
    }

    /** What must follow the changes of a round that applies these spans. */
    public synchronized List<Change> afterRound(MirrorState before, List<Span> spans, RoundWatch watch) {
        List<ChildIndex> children = ChildIndex.all(before).toList();
        ledgers.keySet().retainAll(children.stream().map(ChildIndex::name).collect(Collectors.toSet()));
        Map<Integer, TableState> tables = children.isEmpty()
                        || spans.stream().allMatch(span -> span.schemaChanges().isEmpty())
                ? before.tables()
                : before.tablesAfter(spans);
        long position = spans.getLast().end().position().value();
        List<Change> changes = new ArrayList<>();
        for (ChildIndex child : children) {
            if (tables.containsKey(child.table().id())) {
                boolean fits = Edge.of(tables, child.table().id(), child.index().definition())
                        .equals(child.edges());
                follow(before, child, position, fits ? departed(child, watch) : Optional.empty())
                        .map(child::change)
                        .forEach(changes::add);
            }
        }
        return changes;
    }

    private static Optional<List<Doubts>> departed(ChildIndex child, RoundWatch watch) {
        List<Doubts> doubts = new ArrayList<>();
        for (int level = 0; level < child.edges().size(); level++) {
            LinkPairs pairs = watch.departed(child.edges().get(level)).orElse(null);
            if (pairs == null) {
                return Optional.empty();
            } else if (!pairs.isEmpty()) {
                doubts.add(new Doubts(level, level == child.edges().size() - 1 ? pairs : withoutLabels(pairs)));
            }
        }
        return Optional.of(doubts);
    }

    /** Only the last ancestor's value is a tenant. */
    private static LinkPairs withoutLabels(LinkPairs pairs) {
        var unlabelled = new LinkPairs.Builder();
        for (int i = 0; i < pairs.size(); i++) {
            unlabelled.add(pairs.link(i), Labels.NONE);
        }
        return unlabelled.build();
    }

    private Stream<Strays.Edit> follow(
            MirrorState before, ChildIndex child, long position, Optional<List<Doubts>> departed) {
        Ledger ledger = ledger(before, child);
        Strays strays = child.strays();
        if (departed.isEmpty()) {
            ledger.forget(position);
            return distrust(child, "it is unknown which parents have gone");
        }
        List<Doubts> doubts = departed.get();
        boolean fit = strays.doubted() + size(doubts) <= limits.strays();
        if (!fit) {
            long debt = reopen(before, child, ledger);
            child.index().runs().values().stream()
                    .filter(strays::vouchesFor)
                    .forEach(run -> ledger.setDebt(run.id(), debt));
        }
        doubts.forEach(some -> ledger.add(position, some));
        if (!fit) {
            return distrust(child, "too many parents have moved or gone at once");
        }
        return strays.vouchesForAny() ? doubts.stream().map(StrayBook::raise) : Stream.empty();
    }

    /** What a run owes that is vouched for no longer: the state's doubts, which may be older than the ledger, and all that follow. */
    private static long reopen(MirrorState state, ChildIndex child, Ledger ledger) {
        long debt = ledger.end();
        child.strays().doubts().forEach(some -> ledger.add(position(state), some));
        return debt;
    }

    private static Stream<Strays.Edit> distrust(ChildIndex child, String reason) {
        if (child.strays().vouchesForAny()) {
            LOG.info(
                    "Queries find the rows of {} by links for now, since {}",
                    child.table().schema().name(),
                    reason);
        }
        return child.strays().vouchesForAny() || !child.strays().doubts().isEmpty()
                ? Stream.of(new Strays.Distrusted())
                : Stream.empty();
    }

    /** Any entry's changes, followed by what must be said of the runs that they add. */
    public synchronized List<Change> amend(MirrorState before, List<Change> changes) {
        Map<ChildIndex.Name, List<IndexRun>> added = new LinkedHashMap<>();
        Map<ChildIndex.Name, List<Long>> removed = new HashMap<>();
        Map<Long, TargetFile> newFiles = new HashMap<>();
        for (Change change : changes) {
            if (change instanceof Change.IndexRunAdded(int table, long index, IndexRun run)) {
                added.computeIfAbsent(new ChildIndex.Name(table, index), _ -> new ArrayList<>())
                        .add(run);
            } else if (change instanceof Change.IndexRunRemoved(int table, long index, long run)) {
                removed.computeIfAbsent(new ChildIndex.Name(table, index), _ -> new ArrayList<>())
                        .add(run);
            } else if (change instanceof Change.FileAdded file) {
                newFiles.put(file.file().id(), file.file());
            }
        }
        List<Change> all = new ArrayList<>(changes);
        Map<Ledger, Map<Long, Long>> debts = new HashMap<>();
        added.forEach((name, runs) -> ChildIndex.find(before, name).ifPresent(child -> {
            Map<Long, Long> owing = debts.computeIfAbsent(ledger(before, child), _ -> new HashMap<>());
            admit(before, child, runs, newFiles, owing).forEach(edit -> all.add(child.change(edit)));
        }));
        // A merged run has the id of one of its inputs.
        removed.forEach((name, ids) ->
                Optional.ofNullable(ledgers.get(name)).ifPresent(ledger -> ids.forEach(ledger::dropDebt)));
        debts.forEach((ledger, owing) -> owing.forEach(ledger::setDebt));
        merges.clear();
        return all;
    }

    /** @param owing takes the debts of the runs that it does not vouch for */
    private List<Strays.Edit> admit(
            MirrorState before,
            ChildIndex child,
            List<IndexRun> runs,
            Map<Long, TargetFile> newFiles,
            Map<Long, Long> owing) {
        Ledger ledger = ledger(before, child);
        List<Strays.Edit> edits = new ArrayList<>();
        for (IndexRun run : Iterables.filter(runs, merges::contains)) {
            inheritedDebt(before, child, run)
                    .ifPresentOrElse(debt -> owing.put(run.id(), debt), () -> edits.add(new Strays.Vouched(run.id())));
        }
        long doubtedFrom = ledger.end();
        for (IndexRun run : Iterables.filter(runs, run -> !merges.contains(run))) {
            long debt = run.entries() == 0
                    ? ledger.end()
                    : isOlderThanItsRows(run, child.table(), newFiles)
                            ? Ledger.UNKNOWN
                            : ledger.after(run.labelled().position());
            // Half of the room stays free for the next round's.
            if (run.packed()
                    && !RunSearch.mayHaveOrphans(run)
                    && ledger.from(debt)
                            .filter(doubts ->
                                    doubts.isEmpty() || child.strays().doubted() + size(doubts) <= limits.strays() / 2)
                            .isPresent()) {
                doubtedFrom = Math.min(doubtedFrom, debt);
                edits.add(new Strays.Vouched(run.id()));
            } else {
                owing.put(run.id(), debt);
            }
        }
        ledger.from(doubtedFrom).orElseThrow().forEach(doubts -> edits.add(raise(doubts)));
        return edits;
    }

    /** Empty if all its inputs are vouched for. An input that has gone meanwhile may have taken its strays along. */
    private Optional<Long> inheritedDebt(MirrorState before, ChildIndex child, IndexRun merged) {
        Ledger ledger = ledger(before, child);
        Set<Long> files = Set.copyOf(merged.fileIds());
        List<IndexRun> inputs = child.index().runs().values().stream()
                .filter(run -> !Collections.disjoint(files, run.fileIds()))
                .toList();
        Set<Long> covered =
                inputs.stream().flatMap(run -> run.fileIds().stream()).collect(Collectors.toSet());
        if (files.stream().filter(child.table().files()::containsKey).anyMatch(Predicate.not(covered::contains))) {
            return Optional.of(Ledger.UNKNOWN);
        }
        return inputs.stream()
                .filter(run -> !child.strays().vouchesFor(run))
                .map(ledger::debtOf)
                .min(Long::compare)
                .map(debt -> Math.min(debt, reopen(before, child, ledger)));
    }

    /** The ledger leaves out parents that had no children when they went, so labels must be as new as the children. */
    private static boolean isOlderThanItsRows(IndexRun run, TableState table, Map<Long, TargetFile> newFiles) {
        return run.fileIds().stream()
                .flatMap(id -> Stream.ofNullable(table.files().getOrDefault(id, newFiles.get(id))))
                .anyMatch(file ->
                        file.lineage().lastPosition().value() > run.labelled().position());
    }

    /** What a run of this state owes that is not vouched for. Empty if it is lost. */
    synchronized Optional<Debt> debtOf(MirrorState state, ChildIndex child, IndexRun run) {
        Ledger ledger = ledger(state, child);
        long end = Math.max(ledger.debtOf(run), ledger.after(position(state)));
        return ledger.from(ledger.debtOf(run))
                .filter(_ -> run.packed())
                .map(doubts -> new Debt(doubts.subList(0, Math.toIntExact(end - ledger.debtOf(run))), end));
    }

    /** Lists the strays that the keeper found for a debt, doubts what has departed since, and vouches for the run, if all that fits. */
    synchronized List<Change> vouch(MirrorState now, ChildIndex child, IndexRun run, Debt paid, LinkPairs found) {
        Ledger ledger = ledger(now, child);
        List<Doubts> since = ledger.from(paid.end).orElse(null);
        if (since == null || child.strays().listed().plus(found).size() > limits.strays()) {
            return List.of();
        }
        List<Strays.Edit> edits = new ArrayList<>();
        if (!found.isEmpty()) {
            edits.add(new Strays.Listed(found));
        }
        if (child.strays().doubted() + size(since) <= limits.strays()) {
            since.forEach(some -> edits.add(raise(some)));
            edits.add(new Strays.Vouched(run.id()));
            ledger.dropDebt(run.id());
        } else {
            ledger.setDebt(run.id(), paid.end);
        }
        return edits.stream().map(child::change).toList();
    }

    /** There are more strays than may be listed. Each run then owes all that has departed since it got its labels. */
    synchronized List<Change> overflow(MirrorState now, ChildIndex child) {
        Ledger ledger = ledger(now, child);
        ledger.dropPayments();
        return Stream.concat(
                        distrust(child, "too many lie under another tenant than their parents"),
                        Stream.of(new Strays.Unlisted(child.strays().listed())))
                .map(child::change)
                .toList();
    }

    /** Each round makes the ledgers of the state that it follows, so one that is made here has missed none. */
    private Ledger ledger(MirrorState state, ChildIndex child) {
        return ledgers.computeIfAbsent(child.name(), _ -> new Ledger(limits.departures(), position(state)));
    }

    /** Each time as a new instance, by which the keeper tells the doubts that it has settled. */
    private static Strays.Edit raise(Doubts doubts) {
        return new Strays.Doubted(new Doubts(doubts.level(), doubts.ancestors()));
    }

    private static long position(MirrorState state) {
        return state.applied().position().value();
    }

    private static long size(List<Doubts> doubts) {
        return doubts.stream().mapToLong(some -> some.ancestors().size()).sum();
    }
}
