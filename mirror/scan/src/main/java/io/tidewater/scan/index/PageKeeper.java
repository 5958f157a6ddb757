package io.tidewater.scan.index;

import com.google.common.collect.Lists;
import io.tidewater.base.Environment;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.index.KeepPlan.Candidate;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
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
    /** The share of that room for runs that are kept whole, and that share while tenants lack room. */
    private static final int WHOLE_SHARE = 8;

    private static final int SCARCE_WHOLE_SHARE = 32;
    /** Less is fetched in about a second, in any order. */
    private static final long FEW_BYTES = 256 << 20;

    /** So often it looks whether its plan still fits. */
    private static final Duration REVIEW = Duration.ofSeconds(5);

    /** A plan lasts at least so many times as long as it took to make, unless the buckets change or the indexes grow much. */
    private static final int PLAN_LIFE_FACTOR = 30;

    private static final Duration LONGEST_PLAN_LIFE = Duration.ofMinutes(5);
    /** The indexes may grow or shrink by this share under one plan. */
    private static final int DRIFT_SHARE = 32;
    /** A node that starts does not know its peers at once, and so neither its buckets. */
    private static final Duration SETTLING = Duration.ofSeconds(30);

    /** What a node could keep of a version, of the buckets that concern it. */
    private record Stock(List<Candidate> byTenant, List<StoredPart> whole) {
        List<StoredPart> all() {
            List<StoredPart> all = new ArrayList<>(whole);
            byTenant.forEach(candidate -> all.add(candidate.part()));
            return all;
        }

        long tenantBytes() {
            return bytesOf(Lists.transform(byTenant, Candidate::part));
        }
    }

    /** @param isNeeded by every search of its index, as links are until strays vouch for their run */
    private record Whole(List<StoredPart> parts, long bytes, boolean isNeeded) {}

    /** What the plan was made from, and from when to when it may be made again. */
    private record Basis(Map<IndexUse, Rarity> rarities, long tenantBytes, long earliestNanos, long latestNanos) {}

    /** How much of its own buckets the node lacked under these ranks. */
    private record Progress(BucketRanks ranks, long lackingBytes) {}

    private final Storage storage;
    private final Environment environment;
    private final BiFunction<Integer, IndexRun, StoredRun> runs;
    private final IndexUses uses;
    private final PageShelf shelf;
    private final long startedNanos;
    private volatile @Nullable KeepPlan plan;
    private volatile @Nullable Progress progress;
    private volatile int wholeShare = WHOLE_SHARE;
    private @Nullable Basis basis;
    private long reviewNanos;
    /** The version for which nothing was left to do under the plan, and the bytes that it then kept. */
    private @Nullable Map<Integer, TableState> finished;

    private long finishedBytes;

    PageKeeper(Storage storage, IndexUses uses, BiFunction<Integer, IndexRun, StoredRun> runs) {
        this.storage = storage;
        this.uses = uses;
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
        boolean isDue = environment.nanoTime() - reviewNanos >= 0;
        if (!isNew && !isDue && finished == version && finishedBytes == keptBytes()) {
            return false;
        }
        var filler = new PageFiller(storage, shelf, limit);
        if (current == null || isNew || isDue) {
            current = review(version, ranks, tablesInUse, filler);
            if (current == null) {
                return filler.hasWorked();
            }
        }
        Stock stock = stockOf(version, tablesInUse, ranks);
        filler.list(toList(stock, current));
        PageFiller.Needs needs = filler.needs(stock.byTenant, stock.whole, current);
        makeRoom(stock, current, needs.bytes());
        progress = new Progress(ranks, needs.ownBytes());
        boolean fetched = filler.fetch(needs, mostBytes());
        shelf.settle();
        finished = fetched || filler.isOverdue() ? null : version;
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
        filler.list(added.all());
        var _ = filler.fetch(filler.needs(added.byTenant, added.whole, current), mostBytes());
        shelf.settle();
    }

    void drop(StoredRun run) {
        run.allParts().forEach(shelf::drop);
    }

    void close() {
        shelf.close();
    }

    /** The plan for now. Null if it needs more time for the directories. */
    private @Nullable KeepPlan review(
            Map<Integer, TableState> version, BucketRanks ranks, Set<Integer> tablesInUse, PageFiller filler) {
        KeepPlan current = plan;
        if (current == null
                && !filler.adopt(shelf.left(
                        stockOf(version, tablesInUse, BucketRanks.ALL).all()))) {
            return null;
        }
        uses.tidy(version.keySet());
        Stock stock = stockOf(version, tablesInUse, ranks);
        long tenantBytes = stock.tenantBytes();
        boolean isScarce = tenantBytes > plannedBytes() - plannedBytes() / WHOLE_SHARE;
        Basis former = basis;
        Map<IndexUse, Rarity> rarities = rarities(version, former == null ? Map.of() : former.rarities);
        long now = environment.nanoTime();
        if (current == null
                || former == null
                || !current.ranks().equals(ranks)
                || Math.abs(tenantBytes - former.tenantBytes) > former.tenantBytes / DRIFT_SHARE
                || now - (rarities.equals(former.rarities) ? former.latestNanos : former.earliestNanos) >= 0) {
            wholeShare = isScarce ? SCARCE_WHOLE_SHARE : WHOLE_SHARE;
            boolean weighs = isScarce || tenantBytes - keptBytes() > FEW_BYTES;
            if (weighs) {
                filler.list(stock.all());
                if (filler.isOverdue()) {
                    return null;
                }
            }
            long begun = environment.nanoTime();
            current = weighs
                    ? new KeepPlan(
                            ranks,
                            plannedBytes() - bytesOf(stockOf(version, tablesInUse, ranks).whole),
                            stock.byTenant.stream()
                                    .filter(candidate -> candidate.part().isListed())
                                    .toList(),
                            rarities)
                    : new KeepPlan(ranks);
            now = environment.nanoTime();
            basis = new Basis(
                    rarities, tenantBytes, now + PLAN_LIFE_FACTOR * (now - begun), now + LONGEST_PLAN_LIFE.toNanos());
            plan = current;
            if (isScarce) {
                uses.save();
            }
        }
        reviewNanos = now + REVIEW.toNanos();
        return current;
    }

    /** It also moves the indexes' scales of ages to the version. */
    private Map<IndexUse, Rarity> rarities(Map<Integer, TableState> version, Map<IndexUse, Rarity> former) {
        Map<IndexUse, Rarity> rarities = new HashMap<>();
        long passes = uses.passes();
        for (TableState table : version.values()) {
            for (TableIndex index : table.indexes().values()) {
                if (index.definition().byTenant()) {
                    IndexUse use = uses.of(table.id(), index.definition());
                    use.rescale(IndexUse.Scale.of(table.schema(), index));
                    List<Column> columns = new ArrayList<>(
                            IndexPages.entryColumns(index.definition().heldColumns(table.schema())));
                    columns.add(Labels.LABEL);
                    rarities.put(use, Rarity.of(use, columns, passes, former.get(use)));
                }
            }
        }
        return rarities;
    }

    private Stock stockOf(Map<Integer, TableState> version, Set<Integer> tablesInUse, BucketRanks ranks) {
        List<Candidate> byTenant = new ArrayList<>();
        List<Whole> others = new ArrayList<>();
        boolean hasBuckets = !ranks.equals(BucketRanks.NONE);
        for (TableState table : version.values()) {
            for (TableIndex index : table.indexes().values()) {
                boolean sortedByTenant = index.definition().byTenant();
                boolean isWanted = sortedByTenant ? hasBuckets : tablesInUse.contains(table.id()) && mayFit(index);
                for (IndexRun run : index.runs().values()) {
                    if (isWanted && run.packed() && !run.parts().isEmpty()) {
                        StoredRun stored = runs.apply(table.id(), run);
                        List<StoredPart> parts = sortedByTenant ? stored.linkParts() : stored.parts();
                        others.add(new Whole(
                                parts,
                                bytesOf(parts),
                                sortedByTenant && !index.strays().vouchesFor(run)));
                        if (sortedByTenant) {
                            addCandidates(stored.byLabel(), uses.of(table.id(), index.definition()), ranks, byTenant);
                        }
                    }
                }
            }
        }
        others.sort(Comparator.comparingLong(Whole::bytes));
        List<StoredPart> whole = new ArrayList<>();
        long bytes = 0;
        for (Whole run : others) {
            if (bytes + run.bytes <= plannedBytes() / (run.isNeeded ? WHOLE_SHARE : wholeShare)) {
                bytes += run.bytes;
                whole.addAll(run.parts);
            }
        }
        return new Stock(byTenant, whole);
    }

    /** Otherwise each search waits for its large runs anyway, and every node would fetch all new ones for nothing. */
    private boolean mayFit(TableIndex index) {
        return index.runs().values().stream().mapToLong(IndexRun::bytes).sum() <= plannedBytes();
    }

    private static void addCandidates(SortedParts parts, IndexUse use, BucketRanks ranks, List<Candidate> candidates) {
        for (int i = 0; i < parts.size(); i++) {
            if (ranks.of(parts.least(i), parts.greatest(i)) != BucketRanks.OTHER) {
                candidates.add(new Candidate(parts.part(i), use));
            }
        }
    }

    /** The parts whose directories it has a use for. */
    private static List<StoredPart> toList(Stock stock, KeepPlan plan) {
        return new Stock(
                        stock.byTenant.stream()
                                .filter(candidate -> !plan.hasChosen(candidate.part())
                                        || plan.wants(candidate).all().bytes() > 0)
                                .toList(),
                        stock.whole)
                .all();
    }

    /** Pages that are no longer wanted stay until their room is, since a node that has dropped out often comes back. */
    private void makeRoom(Stock stock, KeepPlan current, long neededBytes) {
        boolean givesUp = current.ranks().equals(BucketRanks.NONE);
        // Half of the slack is for the runs that the next versions bring.
        long excess = keptBytes() + neededBytes - (givesUp ? 0 : (plannedBytes() + mostBytes()) / 2);
        if (excess <= 0 || !isOlderThan(SETTLING)) {
            return;
        }
        Map<StoredPart, ByteSet> staying = new HashMap<>();
        stock.whole.forEach(part -> staying.put(part, part.present()));
        for (Candidate candidate : stock.byTenant) {
            if (candidate.part().kept() != null) {
                staying.put(candidate.part(), current.wants(candidate).all());
            }
        }
        record Trim(StoredPart part, ByteSet stays, double share, long freed) {}
        List<Trim> trims = new ArrayList<>();
        for (StoredPart part : shelf.parts()) {
            ByteSet present = part.present();
            ByteSet stays = staying.getOrDefault(part, ByteSet.NONE);
            int freed = present.without(stays).bytes();
            if (freed > 0) {
                trims.add(new Trim(part, stays, (double) freed / present.bytes(), freed));
            }
        }
        // What stays of a part is copied.
        trims.sort(Comparator.comparingDouble(Trim::share).reversed());
        for (int i = 0; i < trims.size() && excess > 0; i++) {
            trim(trims.get(i).part, trims.get(i).stays);
            excess -= trims.get(i).freed;
        }
    }

    private void trim(StoredPart part, ByteSet stays) {
        try {
            shelf.trim(part, stays);
        } catch (IOException e) {
            LOG.debug("Some pages that were to stay will be fetched again", e);
        }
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
