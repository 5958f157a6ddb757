package io.tidewater.apply.strays;

import com.google.common.collect.Sets;
import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.keys.ColumnCache;
import io.tidewater.apply.strays.RunSearch.Pair;
import io.tidewater.apply.strays.RunSearch.Witness;
import io.tidewater.apply.work.Masks;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.LinkPairs;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Strays;
import io.tidewater.table.state.Strays.Doubts;
import io.tidewater.table.state.TableState;
import io.tidewater.table.vector.Mask;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one index's strays: it unlists those whose entries have gone, turns doubts into listed pairs, and pays the debts of runs.
 * Each works on one version and publishes later. That is safe since entries only die, and whatever departs meanwhile is doubted
 * anew. Only this class lists and unlists.
 */
final class IndexKeeper {
    /** Doubts and dead pairs cost readers little, so it rests so many times as long as it has searched for them. */
    private static final int REST_FACTOR = 20;

    private static final long LONGEST_REST_MILLIS = 300_000;

    /** A run is labelled anew, or searched again, after this and a millisecond for so many entries: about ten times its build. */
    private static final long LEAST_PATIENCE_MILLIS = 10_000;

    private static final long ENTRIES_PER_MILLI = 1000;

    /** Links outlast their entries, so more of them than may be listed are still worth a look. */
    private static final int LINKS_PER_STRAY = 4;

    private final Workbench bench;
    private final Committer committer;
    private final StrayBook book;
    private final ColumnCache columns;
    private final DeleteVectors vectors;
    private final ChildIndex.Name name;
    private final int mostStrays;

    /** While its witness lives, a listed pair needs no search. */
    private final Map<Pair, Witness> witnesses = new HashMap<>();

    private @Nullable TableState pruned;

    /** The runs that had too many strays, each with the time for another try. */
    private final IdentityHashMap<IndexRun, Long> refused = new IdentityHashMap<>();

    /** Those of them that new labels would help, and the lost runs. */
    private final Set<IndexRun> stale = Sets.newIdentityHashSet();

    private volatile List<IndexRun> due = List.of();
    private long restUntilMillis;

    IndexKeeper(
            Workbench bench,
            Committer committer,
            StrayBook book,
            ColumnCache columns,
            DeleteVectors vectors,
            ChildIndex.Name name) {
        this.bench = bench;
        this.committer = committer;
        this.book = book;
        this.columns = columns;
        this.vectors = vectors;
        this.name = name;
        mostStrays = bench.limits().strays();
    }

    boolean needsNewLabels(IndexRun run) {
        return due.contains(run);
    }

    void step() {
        inNewest((_, child) -> {
            long start = committer.clockMillis();
            if (start >= restUntilMillis || child.strays().doubted() > mostStrays / 4) {
                prune(child);
                inNewest(this::settle);
                long end = committer.clockMillis();
                restUntilMillis = end + Math.min(LONGEST_REST_MILLIS, REST_FACTOR * (end - start));
            }
        });
        inNewest((_, child) -> {
            refused.keySet().removeIf(run -> !has(child, run));
            stale.removeIf(run -> !has(child, run));
            child.index().runs().values().stream()
                    .filter(run ->
                            !child.strays().vouchesFor(run) && committer.clockMillis() >= refused.getOrDefault(run, 0L))
                    .forEach(run -> inNewest((state, newest) -> pay(state, newest, run)));
        });
        inNewest((_, child) -> due = Stream.concat(stale.stream(), crowded(child))
                .filter(run -> committer.clockMillis() >= run.labelled().millis() + patienceMillis(run))
                .toList());
    }

    private void prune(ChildIndex child) {
        LinkPairs listed = child.strays().listed();
        if (isPruned(child)) {
            return;
        }
        Map<Long, Mask> masks = Masks.of(
                bench,
                vectors,
                witnesses.values().stream()
                        .map(Witness::fileId)
                        .distinct()
                        .flatMap(id -> Stream.ofNullable(child.table().files().get(id)))
                        .toList());
        witnesses.entrySet().removeIf(entry -> {
            Witness witness = entry.getValue();
            Mask mask = masks.get(witness.fileId());
            return mask == null
                    || mask.hides(witness.row())
                    || !has(child, witness.run())
                    || !listed.contains(entry.getKey().link(), entry.getKey().label());
        });
        for (IndexRun run : child.index().runs().values()) {
            LinkPairs open = withoutWitness(listed);
            if (!open.isEmpty() && run.packed()) {
                var search = new RunSearch(bench, vectors, child, run);
                witnesses.putAll(search.witnesses(search.links(open, open::contains)));
            }
        }
        LinkPairs dead = withoutWitness(listed);
        if (!dead.isEmpty()) {
            commit((_, now) -> List.of(now.change(new Strays.Unlisted(dead))));
        }
        pruned = child.table();
    }

    @SuppressWarnings("ReferenceEquality") // A version keeps the instance of what it leaves alone.
    private boolean isPruned(ChildIndex child) {
        return child.table() == pruned;
    }

    private LinkPairs withoutWitness(LinkPairs pairs) {
        return pairs.filter((link, label) -> !witnesses.containsKey(new Pair(link, label)));
    }

    private void settle(MirrorState state, ChildIndex child) {
        List<Doubts> doubts = child.strays().doubts();
        if (doubts.isEmpty()) {
            return;
        }
        Map<Pair, Witness> found = new HashMap<>();
        LinkPairs parents = new Descent(bench, columns, vectors, state)
                .parents(child, doubts)
                .orElse(null);
        LinkPairs listed = child.strays().listed();
        for (IndexRun run : child.index().runs().values()) {
            if (parents != null && child.strays().vouchesFor(run) && found.size() <= mostStrays) {
                var search = new RunSearch(bench, vectors, child, run);
                found.putAll(search.witnesses(elsewhere(search, parents).minus(listed)));
            }
        }
        LinkPairs strays = pairsOf(found.keySet());
        commit((now, newest) -> {
            if (!startsWith(newest.strays().doubts(), doubts)) {
                return List.of();
            } else if (parents == null || listed.size() + strays.size() > mostStrays) {
                return book.overflow(now, newest);
            }
            witnesses.putAll(found);
            return Stream.of(new Strays.Listed(strays), new Strays.Settled(doubts.size()))
                    .map(newest::change)
                    .toList();
        });
    }

    /** Equal doubts that were raised after these were dropped may be about other runs. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean startsWith(List<Doubts> all, List<Doubts> first) {
        return all.size() >= first.size() && IntStream.range(0, first.size()).allMatch(i -> all.get(i) == first.get(i));
    }

    /** The parents' links to other labels than their own. Parents that share a code may have several. */
    private static LinkPairs elsewhere(RunSearch search, LinkPairs parents) {
        return parents.isEmpty()
                ? parents
                : search.links(
                        parents,
                        (link, label) -> Arrays.stream(parents.labelsOf(link))
                                .anyMatch(own -> own == Labels.NONE || own != label));
    }

    private void pay(MirrorState state, ChildIndex child, IndexRun run) {
        if (!has(child, run) || child.strays().vouchesFor(run)) {
            return;
        }
        StrayBook.Debt debt = book.debtOf(state, child, run).orElse(null);
        LinkPairs parents = debt == null
                ? null
                : new Descent(bench, columns, vectors, state)
                        .parents(child, debt.doubts())
                        .orElse(null);
        if (debt == null || parents == null) {
            refuse(run, true);
            return;
        }
        var search = new RunSearch(bench, vectors, child, run);
        LinkPairs orphans = search.orphans(LINKS_PER_STRAY * mostStrays);
        if (orphans.size() > LINKS_PER_STRAY * mostStrays) {
            refuse(run, false);
            return;
        }
        Map<Pair, Witness> found = search.witnesses(elsewhere(search, parents).plus(orphans));
        LinkPairs strays = pairsOf(found.keySet());
        if (child.strays().listed().plus(strays).size() > mostStrays) {
            refuse(run, found.keySet().stream().anyMatch(pair -> pair.label() != Labels.NONE));
            return;
        }
        commit((now, newest) -> has(newest, run) ? book.vouch(now, newest, run, debt, strays) : List.of());
        witnesses.putAll(found);
    }

    private void refuse(IndexRun run, boolean newLabelsHelp) {
        refused.put(run, committer.clockMillis() + patienceMillis(run));
        if (newLabelsHelp) {
            stale.add(run);
        }
    }

    /** Once the list is half full, the runs with more than their share of moved parents. They stay vouched for meanwhile. */
    private Stream<IndexRun> crowded(ChildIndex child) {
        if (child.strays().listed().size() <= mostStrays / 2) {
            return Stream.empty();
        }
        Map<Long, Long> moved = witnesses.entrySet().stream()
                .filter(entry -> entry.getKey().label() != Labels.NONE)
                .collect(Collectors.groupingBy(entry -> entry.getValue().run().id(), Collectors.counting()));
        Collection<IndexRun> runs = child.index().runs().values();
        return runs.stream().filter(run -> moved.getOrDefault(run.id(), 0L) > mostStrays / 4 / runs.size());
    }

    private static long patienceMillis(IndexRun run) {
        return LEAST_PATIENCE_MILLIS + run.entries() / ENTRIES_PER_MILLI;
    }

    private static boolean has(ChildIndex child, IndexRun run) {
        return run.equals(child.index().runs().get(run.id()));
    }

    private static LinkPairs pairsOf(Set<Pair> pairs) {
        var all = new LinkPairs.Builder();
        pairs.forEach(pair -> all.add(pair.link(), pair.label()));
        return all.build();
    }

    private void inNewest(BiConsumer<MirrorState, ChildIndex> work) {
        MirrorState state = committer.state();
        ChildIndex.find(state, name).ifPresent(child -> work.accept(state, child));
    }

    private void commit(BiFunction<MirrorState, ChildIndex, List<Change>> decide) {
        committer.commit(now -> ChildIndex.find(now, name)
                .map(child -> decide.apply(now, child))
                .orElse(List.of()));
    }
}
