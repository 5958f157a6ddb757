package io.tidewater.scan.index;

import io.tidewater.base.Environment;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.index.KeepPlan.Candidate;
import io.tidewater.table.page.BoundsOfPages;
import io.tidewater.table.page.Directory;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches pages of runs ahead of their queries, and keeps them on the node: of indexes by tenant those that a {@link KeepPlan}
 * wants, and of links and other indexes the smallest runs, whole. No answer depends on it.
 */
public final class PageKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(PageKeeper.class);

    /** Eighths of the disk cache: what it plans with, and what it may take while runs are replaced. */
    private static final int PLANNED_EIGHTHS = 6;

    private static final int MOST_EIGHTHS = 7;
    /** The share of that room for runs that are kept whole. */
    private static final int WHOLE_SHARE = 8;
    /** Less is fetched in about a second, in any order. */
    private static final long FEW_BYTES = 256 << 20;

    /** A plan lasts so many times as long as it took to make, within these bounds. */
    private static final int PLAN_LIFE_FACTOR = 200;

    private static final Duration SHORTEST_PLAN_LIFE = Duration.ofSeconds(5);
    private static final Duration LONGEST_PLAN_LIFE = Duration.ofSeconds(30);
    /** A node that starts does not know its peers at once, and so neither its buckets. */
    private static final Duration SETTLING = Duration.ofSeconds(30);
    /** Nor does it know which tables its queries read. */
    private static final Duration YOUTH = Duration.ofMinutes(20);

    /** What a node could keep of a version. */
    private record Stock(List<Candidate> byTenant, List<StoredPart> whole) {
        List<StoredPart> all() {
            List<StoredPart> all = new ArrayList<>(whole);
            byTenant.forEach(candidate -> all.add(candidate.part()));
            return all;
        }
    }

    /** How much of its own buckets the node lacked under these ranks. */
    private record Progress(BucketRanks ranks, long lackingBytes) {}

    private final Storage storage;
    private final Environment environment;
    private final BiFunction<Integer, IndexRun, StoredRun> runs;
    private final PageShelf shelf;
    private final long startedNanos;
    private volatile @Nullable KeepPlan plan;
    private volatile @Nullable Progress progress;
    private volatile boolean keepsUnusedTables = true;
    private long planEndsNanos;
    /** The version for which nothing was left to do under the plan, and the bytes that it then kept. */
    private @Nullable Map<Integer, TableState> finished;

    private long finishedBytes;

    PageKeeper(Storage storage, BiFunction<Integer, IndexRun, StoredRun> runs) {
        this.storage = storage;
        this.runs = runs;
        environment = storage.environment();
        shelf = new PageShelf(storage);
        startedNanos = environment.nanoTime();
    }

    public long keptBytes() {
        return shelf.bytes();
    }

    /** What it has yet to fetch for the buckets that it owns. Empty until it has made a plan for these ranks. */
    public OptionalLong lackingBytes(BucketRanks ranks) {
        Progress known = progress;
        return known != null && known.ranks.equals(ranks) ? OptionalLong.of(known.lackingBytes) : OptionalLong.empty();
    }

    /**
     * Works towards keeping what it should of the version, for about so long. Returns whether there is more to do at once. For one
     * thread at a time.
     */
    @SuppressWarnings("ReferenceEquality") // A version shares its tables with the one before unless it changes them.
    public boolean step(Map<Integer, TableState> version, BucketRanks ranks, Set<Integer> tablesInUse, Duration limit) {
        KeepPlan current = plan;
        boolean isNew = current == null || !current.ranks().equals(ranks);
        boolean isDue = environment.nanoTime() - planEndsNanos >= 0;
        if (!isNew && !isDue && finished == version && finishedBytes == keptBytes()) {
            return false;
        }
        var filler = new PageFiller(storage, shelf, limit);
        if (current == null || isNew || isDue) {
            current = replan(version, ranks, tablesInUse, filler);
            if (current == null) {
                return filler.hasWorked();
            }
        }
        Stock stock = stockOf(version, tablesInUse, ranks);
        filler.list(concerning(stock, current));
        PageFiller.Needs needs = filler.needs(stock.byTenant, stock.whole, current);
        makeRoom(stock, current, needs.bytes());
        progress = new Progress(ranks, needs.ownBytes());
        boolean fetched = filler.fetch(needs, mostBytes());
        shelf.settle();
        finished = fetched ? null : version;
        finishedBytes = keptBytes();
        return fetched;
    }

    /** Fetches what the plan wants of the runs that a version brings, for at most about so long, before it is served. */
    public void prepare(
            Map<Integer, TableState> before, Map<Integer, TableState> after, Set<Integer> tablesInUse, Duration limit) {
        KeepPlan current = plan;
        if (current == null) {
            return;
        }
        Set<StoredPart> known =
                new HashSet<>(stockOf(before, tablesInUse, current.ranks()).all());
        Stock all = stockOf(after, tablesInUse, current.ranks());
        var added = new Stock(
                all.byTenant.stream()
                        .filter(candidate -> !known.contains(candidate.part()))
                        .toList(),
                all.whole.stream().filter(part -> !known.contains(part)).toList());
        var filler = new PageFiller(storage, shelf, limit);
        filler.list(concerning(added, current));
        var _ = filler.fetch(filler.needs(added.byTenant, added.whole, current), mostBytes());
        shelf.settle();
    }

    void drop(StoredRun run) {
        run.allParts().forEach(shelf::drop);
    }

    void close() {
        shelf.close();
    }

    /** Null if it needs more time for the directories. */
    private @Nullable KeepPlan replan(
            Map<Integer, TableState> version, BucketRanks ranks, Set<Integer> tablesInUse, PageFiller filler) {
        keepsUnusedTables = true;
        Stock stock = stockOf(version, tablesInUse, ranks);
        if (plan == null
                && !filler.adopt(shelf.left(
                        stockOf(version, tablesInUse, BucketRanks.ALL).all()))) {
            return null;
        }
        KeepPlan next = KeepPlan.all(ranks);
        long room = plannedBytes() - bytesOf(stock.whole);
        long most = bytesOf(concerning(stock, next)) - bytesOf(stock.whole);
        if (most > room && !tablesInUse.isEmpty() && isOlderThan(YOUTH)) {
            keepsUnusedTables = false;
            stock = stockOf(version, tablesInUse, ranks);
        }
        long tookNanos = 0;
        if (most > room || most - keptBytes() > FEW_BYTES) {
            List<Candidate> concerned =
                    stock.byTenant.stream().filter(next::concerns).toList();
            filler.list(concerned.stream()
                    .filter(candidate -> !candidate.isOfOneTenant())
                    .map(Candidate::part)
                    .toList());
            if (filler.isOverdue()) {
                return null;
            }
            long begunNanos = environment.nanoTime();
            next = KeepPlan.within(
                    room,
                    ranks,
                    concerned.stream()
                            .filter(candidate -> candidate.isOfOneTenant()
                                    || candidate.part().isListed())
                            .toList());
            tookNanos = environment.nanoTime() - begunNanos;
        }
        planEndsNanos = environment.nanoTime()
                + Math.clamp(PLAN_LIFE_FACTOR * tookNanos, SHORTEST_PLAN_LIFE.toNanos(), LONGEST_PLAN_LIFE.toNanos());
        plan = next;
        return next;
    }

    private Stock stockOf(Map<Integer, TableState> version, Set<Integer> tablesInUse, BucketRanks ranks) {
        List<Candidate> byTenant = new ArrayList<>();
        List<List<StoredPart>> others = new ArrayList<>();
        for (TableState table : version.values()) {
            boolean inUse = tablesInUse.contains(table.id());
            for (TableIndex index : inUse || keepsUnusedTables ? table.indexes().values() : List.<TableIndex>of()) {
                boolean sortedByTenant = index.definition().byTenant();
                for (IndexRun run : index.runs().values()) {
                    if (run.packed() && !run.parts().isEmpty() && (sortedByTenant || inUse)) {
                        StoredRun stored = runs.apply(table.id(), run);
                        if (!sortedByTenant) {
                            others.add(stored.parts());
                        } else if (!ranks.equals(BucketRanks.NONE)) {
                            addCandidates(stored.byLabel(), byTenant);
                            others.add(stored.linkParts());
                        }
                    }
                }
            }
        }
        others.sort(Comparator.comparingLong(PageKeeper::bytesOf));
        List<StoredPart> whole = new ArrayList<>();
        long room = plannedBytes() / WHOLE_SHARE;
        for (List<StoredPart> parts : others) {
            room -= bytesOf(parts);
            if (room >= 0) {
                whole.addAll(parts);
            }
        }
        return new Stock(byTenant, whole);
    }

    private static void addCandidates(SortedParts parts, List<Candidate> candidates) {
        for (int i = 0; i < parts.size(); i++) {
            candidates.add(new Candidate(parts.part(i), parts.least(i), parts.greatest(i)));
        }
    }

    private static List<StoredPart> concerning(Stock stock, KeepPlan plan) {
        return new Stock(stock.byTenant.stream().filter(plan::concerns).toList(), stock.whole).all();
    }

    /** Pages that are no longer wanted stay until their room is, since a node that has dropped out often comes back. */
    private void makeRoom(Stock stock, KeepPlan current, long neededBytes) {
        boolean givesUp = current.ranks().equals(BucketRanks.NONE);
        // Half of the slack is for the runs that the next versions bring.
        long excess = keptBytes() + neededBytes - (givesUp ? 0 : (plannedBytes() + mostBytes()) / 2);
        if (excess <= 0 || !isOlderThan(SETTLING)) {
            return;
        }
        Set<StoredPart> whole = new HashSet<>(stock.whole);
        Set<StoredPart> byTenant = new HashSet<>(stock.all());
        for (StoredPart part : shelf.parts()) {
            KeptPages kept = part.kept();
            if (excess > 0 && kept != null && !whole.contains(part)) {
                IntPredicate stays = byTenant.contains(part) ? wantedOf(kept.directory(), current) : _ -> false;
                long unwanted = bytesOf(kept, stays.negate());
                if (unwanted > 0) {
                    trim(part, stays);
                    excess -= unwanted;
                }
            }
        }
    }

    private void trim(StoredPart part, IntPredicate stays) {
        try {
            shelf.trim(part, stays);
        } catch (IOException e) {
            LOG.debug("Some pages that were to stay will be fetched again", e);
        }
    }

    private static IntPredicate wantedOf(Directory directory, KeepPlan plan) {
        BoundsOfPages.Integers labels = KeepPlan.labelsOf(directory);
        return page -> plan.wants(labels.least(page), labels.greatest(page), directory.length(page));
    }

    private static long bytesOf(KeptPages kept, IntPredicate counts) {
        long bytes = 0;
        for (int page = 0; page < kept.directory().pageCount(); page++) {
            bytes += kept.has(page) && counts.test(page) ? kept.directory().length(page) : 0;
        }
        return bytes;
    }

    private static long bytesOf(Collection<StoredPart> parts) {
        return parts.stream().mapToLong(part -> part.file().indexOffset()).sum();
    }

    private boolean isOlderThan(Duration age) {
        return environment.nanoTime() - startedNanos >= age.toNanos();
    }

    private long plannedBytes() {
        return storage.disk().capacityBytes() / 8 * PLANNED_EIGHTHS;
    }

    private long mostBytes() {
        return storage.disk().capacityBytes() / 8 * MOST_EIGHTHS;
    }
}
