package io.tidewater.scan.slice;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.base.Work;
import io.tidewater.scan.cache.BoundedCache;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.chunk.ChunkLayout;
import io.tidewater.scan.index.IndexReader;
import io.tidewater.scan.index.Parents;
import io.tidewater.scan.run.Gathering;
import io.tidewater.scan.run.Reading;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's place in the caches for one table: its slice at the last few batches that were read. A child table's place hangs
 * below its parent's, and goes when that does.
 *
 * <p>A large slice is not worth loading for one query, which can read just what it needs. So it is loaded for the second, if
 * runs hold it. Otherwise each refusal doubles the rows that the next attempt may take.
 *
 * <p>As the caches fill, it is the largest tenants that are read from their runs: see {@link SliceRoom}.
 */
final class KeptSlice {
    private static final int FIRST_ALLOWANCE = 1 << 14;
    /** A slice takes at most this share of the memory cache. */
    private static final int CACHE_SHARE = 6;
    /** A minute. Rows, runs and room all come and go. */
    private static final int REFUSED_ROUNDS = 12;
    /** Twenty minutes, for one that would have to come from the store again. */
    private static final int MOST_IDLE_ROUNDS_IF_DEAR = 240;

    private static final int OWN_BYTES = 400;
    private static final int MOST_VERSIONS = 6;
    private static final int REFUSED = -1;

    /** @param column the parent's column that the child's refers to */
    record Parent(KeptSlice slice, Column column) {}

    private final class Weight implements BoundedCache.Weighed {
        private final long bytes;
        private final long storedBytes;

        Weight(long bytes, long storedBytes) {
            this.storedBytes = storedBytes;
            this.bytes = bytes;
        }

        @Override
        public long retainedBytes() {
            return bytes;
        }

        @Override
        public void evicted() {
            if (slot.peek() == null) {
                drop();
            }
        }
    }

    private record Proof(KeptSlice outer, Containment containment) {}

    private final SearchedColumn searched;
    /** Empty for the rows that have none, and their children. */
    private final Optional<Value> tenant;

    private final @Nullable Parent parent;
    private final BoundedCache.Slot<Weight> slot;
    private final Turn turn = new Turn();
    /** The newest first. */
    private volatile List<Slice> versions = List.of();

    private volatile List<KeptSlice> children = List.of();

    /** One that is lost to another thread's is made again. */
    private volatile List<Proof> proofs = List.of();

    private volatile boolean dropped;
    private volatile long allowance = FIRST_ALLOWANCE;
    // These guide upkeep. A lost update only shifts when something is dropped.
    private int idleRounds;
    private int refusedRounds;
    private int roundsSinceOlderRead = 1;
    private boolean readAgain;

    KeptSlice(SearchedColumn searched, Optional<Value> tenant, @Nullable Parent parent) {
        this.searched = searched;
        this.tenant = tenant;
        this.parent = parent;
        slot = searched.table().caches().storage().memory().newShelteredSlot(() -> true);
    }

    Descent descent() {
        return parent == null
                ? Descent.from(searched)
                : new Descent(searched, parent.slice.descent(), parent.column.id());
    }

    boolean hasTenant() {
        return tenant.isPresent();
    }

    Value tenant() {
        return tenant.orElseThrow();
    }

    void noteWanted() {
        var _ = slot.getIfPresent();
        if (idleRounds != 0) {
            idleRounds = 0;
        }
    }

    /** For a tenant that is known to recur. */
    void allowAnySize() {
        if (allowance != REFUSED) {
            allowance = Long.MAX_VALUE;
        }
    }

    /** Whether it has a slice, or has lately been found too large for one. */
    boolean isSettled() {
        return !versions.isEmpty() || allowance == REFUSED;
    }

    /** Those of its newest version, or -1 if it has none. */
    long rows() {
        List<Slice> known = versions;
        return known.isEmpty() ? -1 : known.getFirst().rows();
    }

    @Nullable
    KeptSlice childIfKept(SearchedColumn childColumn, Column column) {
        for (KeptSlice child : children) {
            if (child.searched.equals(childColumn)
                    && requireNonNull(child.parent).column.id() == column.id()) {
                return child;
            }
        }
        return null;
    }

    KeptSlice child(SearchedColumn childColumn, Column column) {
        KeptSlice child = childIfKept(childColumn, column);
        return child != null ? child : addChild(childColumn, column);
    }

    private synchronized KeptSlice addChild(SearchedColumn childColumn, Column column) {
        KeptSlice child = childIfKept(childColumn, column);
        if (child == null) {
            child = new KeptSlice(childColumn, tenant, new Parent(this, column));
            child.dropped = dropped;
            children = List.copyOf(Lists.asList(child, children.toArray(KeptSlice[]::new)));
        }
        return child;
    }

    private synchronized void removeChild(KeptSlice child) {
        children = children.stream().filter(other -> !other.equals(child)).toList();
    }

    /**
     * Its slice at the tables' batch, or null if the query had better read the files.
     *
     * @param above the parent's slice at that batch
     * @param expectedRows a guess, or zero, or the largest number if only a small one is to be loaded
     */
    @Nullable
    Slice read(
            TablesAtBatch tables,
            ImmutableIntArray needed,
            @Nullable Slice above,
            LongSupplier expectedRows,
            Reading reading) {
        if (allowance == REFUSED) {
            return null;
        }
        noteWanted();
        List<Slice> known = versions;
        if (!known.isEmpty()
                && tables.batch() <= known.getLast().batch()
                && tables.batch() < known.getFirst().batch()) {
            roundsSinceOlderRead = 0;
        }
        if (!readAgain && !known.isEmpty()) {
            readAgain = true;
        }
        Slice found = at(tables.batch(), needed);
        return found != null
                ? found
                : inTurn(() -> {
                    Slice made = advanced(tables, needed, above, reading);
                    return made != null || allowance == REFUSED
                            ? made
                            : loaded(tables, needed, above, expectedRows.getAsLong(), reading);
                });
    }

    /**
     * One round of upkeep, for it and all below it. Whatever stands before the batch is brought forward or dropped.
     *
     */
    void keepUp(TablesAtBatch tables, long batch, Reading reading) {
        if (++idleRounds > mostIdleRounds() || !searched.table().isOf(tables)) {
            drop();
            return;
        }
        if (allowance == REFUSED && ++refusedRounds % REFUSED_ROUNDS == 0) {
            allowance = FIRST_ALLOWANCE;
        }
        searched.table().noteInUse();
        List<Slice> known = versions;
        if (!known.isEmpty() && known.getFirst().batch() < batch && current(tables, reading) == null) {
            drop();
            return;
        }
        if (roundsSinceOlderRead++ > 0 && versions.size() > 1) {
            // Reads that began a moment ago still need theirs.
            var _ = inTurn(() -> {
                long recent = versions.stream()
                        .filter(version -> idleRounds <= 1 && version.batch() > tables.batch() - MOST_VERSIONS)
                        .count();
                keep(versions.stream().limit(Math.max(1, recent)).toList());
                return null;
            });
        }
        known = versions;
        if (!known.isEmpty()
                && caches().chunkStore().relieveMemoryOf(known.getFirst().chunks())) {
            var _ = inTurn(() -> {
                keep(versions);
                return null;
            });
        }
        known.forEach(Slice::noteKept);
        if (idleRounds > 1 && !proofs.isEmpty()) {
            // They keep old chunks alive.
            proofs = List.of();
        }
        for (Proof proof : proofs) {
            proof.containment.inner().chunks().forEach(Chunk::noteKept);
            proof.containment.outer().chunks().forEach(Chunk::noteKept);
        }
        for (KeptSlice child : children) {
            child.keepUp(tables, batch, reading);
        }
    }

    private int mostIdleRounds() {
        if (!readAgain && parent == null && searched.findsSingleRows()) {
            // Most lookups of a single row never come again.
            return 1;
        }
        List<Slice> known = versions;
        if (known.isEmpty()
                || known.getFirst().origin().isEmpty()
                || !searched.isInUse()
                || searched.findsSingleRows()) {
            return Slices.MOST_IDLE_ROUNDS;
        }
        // Few of a tenant's pages may need a child, so it stays as long as its parent.
        return parent == null ? MOST_IDLE_ROUNDS_IF_DEAR : Integer.MAX_VALUE;
    }

    /** It, and all below it. */
    Stream<KeptSlice> family() {
        return Stream.concat(Stream.of(this), children.stream().flatMap(KeptSlice::family));
    }

    long heapBytes() {
        Weight weight = slot.peek();
        return weight == null ? 0 : weight.bytes;
    }

    long storedBytes() {
        Weight weight = slot.peek();
        return weight == null ? 0 : weight.storedBytes;
    }

    /** Whether another place of its tenant has all the values that this one has. It remembers that, so as to compare only changes the next time. */
    @SuppressWarnings("ReferenceEquality") // A slice that has not changed shares its list.
    boolean liesWithin(KeptSlice outer, Containment claim) {
        Containment earlier = null;
        List<Proof> others = new ArrayList<>(0);
        for (Proof proof : proofs) {
            Containment known = proof.containment;
            if (proof.outer.searched.equals(outer.searched)
                    && known.inner().column().id() == claim.inner().column().id()
                    && known.outer().column().id() == claim.outer().column().id()) {
                earlier = proof.outer.equals(outer) ? known : null;
            } else {
                others.add(proof);
            }
        }
        if (earlier != null
                && earlier.inner().chunks() == claim.inner().chunks()
                && earlier.outer().chunks() == claim.outer().chunks()) {
            return true;
        }
        Containment start = earlier;
        boolean holds =
                Work.briefly(() -> Work.ifAffordable(() -> claim.holds(start))).orElse(false);
        if (holds) {
            others.add(new Proof(outer, claim));
        }
        proofs = List.copyOf(others);
        return holds;
    }

    void drop() {
        synchronized (this) {
            if (dropped) {
                return;
            }
            dropped = true;
        }
        if (parent == null) {
            searched.forget(tenant, this);
        } else {
            parent.slice.removeChild(this);
        }
        slot.clear();
        versions.forEach(version -> version.chunks().forEach(Chunk::release));
        children.forEach(KeptSlice::drop);
    }

    /** Its newest version, brought to the tables' batch. */
    private @Nullable Slice current(TablesAtBatch tables, Reading reading) {
        List<Slice> known = versions;
        Slice above = parent == null ? null : parent.slice.current(tables, reading);
        if (known.isEmpty()
                || (parent != null && (above == null || !above.layout().holds(parent.column.id())))) {
            return null;
        }
        return inTurn(() -> advanced(tables, known.getFirst().layout().ids(), above, reading));
    }

    private @Nullable Slice inTurn(Supplier<@Nullable Slice> work) {
        // Once it is kept, the cache counts it in place of the statement.
        return turn.<@Nullable Slice>take(
                caches().storage().environment(),
                () -> Work.briefly(() -> Work.ifAffordable(work)).orElse(null));
    }

    private @Nullable Slice at(long batch, ImmutableIntArray needed) {
        for (Slice version : versions) {
            if (version.batch() == batch && version.layout().holdsAll(needed)) {
                return version;
            }
        }
        return null;
    }

    private @Nullable Slice advanced(
            TablesAtBatch tables, ImmutableIntArray needed, @Nullable Slice above, Reading reading) {
        Slice found = at(tables.batch(), needed);
        if (found != null || versions.isEmpty()) {
            return found;
        }
        SliceMaker maker = maker(tables, reading, Integer.MAX_VALUE);
        for (Slice earlier : versions) {
            if (maker.canAdvance(earlier) && earlier.layout().holdsAll(needed)) {
                // A child keeps the rows of parents that have left, until those may be most.
                if (above != null && earlier.valuesEver() > 2 * above.rows() + Long.SIZE) {
                    return null;
                }
                return add(maker.advance(earlier, above == null ? earlier.values() : valuesOf(above)));
            }
        }
        return null;
    }

    private @Nullable Slice loaded(
            TablesAtBatch tables, ImmutableIntArray needed, @Nullable Slice above, long expectedRows, Reading reading) {
        TableParts parts = tables.parts(searched.table().schema().id());
        // A tenant that has most of a table gains little from a slice.
        long most = Math.max(FIRST_ALLOWANCE, searched.table().rows(parts) / 2);
        ChunkLayout layout = searched.layoutFor(parts, needed);
        if (!layout.holdsAll(needed)) {
            return null;
        }
        boolean inRuns = searched.isInRuns(parts, layout);
        boolean onlySmall = expectedRows == Long.MAX_VALUE;
        long rows = onlySmall ? FIRST_ALLOWANCE : inRuns && parent != null ? most : Math.min(allowance, most);
        if (slot.peek() == null) {
            keep(versions);
        }
        Slice slice = !onlySmall
                        && ((expectedRows > rows && rows < most)
                                || (inRuns && above != null && !mayFit(parts, layout, limit(rows))))
                ? null
                : load(maker(tables, reading, rows), layout, above);
        if (slice != null) {
            allowance = FIRST_ALLOWANCE;
            caches().slices().noteLoaded();
            if (above == null && hasTenant()) {
                searched.noteLoaded(slice.rows());
            }
        } else if (!onlySmall) {
            allowance = rows == most || rows > mostBytes() / Long.BYTES ? REFUSED : inRuns ? Long.MAX_VALUE : 2 * rows;
        }
        return add(slice);
    }

    /** For a child, by the pages that are all its own, which spares listing its parents. */
    private boolean mayFit(TableParts parts, ChunkLayout layout, Gathering.Limit limit) {
        TableIndex index = requireNonNull(searched.index(parts, layout.ids()));
        try {
            return !index.definition().isChild()
                    || !hasTenant()
                    || limit.admits(searched.pagesFilledBy(parts, index, tenant()), layout);
        } catch (IndexReader.Damaged _) {
            // The load will meet that too, and ask for the repair.
            return true;
        }
    }

    private @Nullable Slice load(SliceMaker maker, ChunkLayout layout, @Nullable Slice above) {
        if (parent == null) {
            ColumnType type = searched.column().type();
            return hasTenant()
                    ? maker.load(
                            layout, SliceValues.of(ColumnVector.repeat(type, tenant(), 1), ValueOrder.of(type)), null)
                    : maker.loadNulls(layout);
        }
        SliceValues.OfParents values = valuesOf(requireNonNull(above));
        SearchedColumn top = parent.slice.searched;
        return maker.load(
                layout,
                values,
                parent.slice.parent != null || !hasTenant()
                        ? null
                        : Parents.of(
                                top.table().schema(), parent.column, top.column(), tenant(), values::writtenAfter));
    }

    private SliceValues.OfParents valuesOf(Slice above) {
        return new SliceValues.OfParents(above.chunks(), requireNonNull(parent).column);
    }

    private SliceMaker maker(TablesAtBatch tables, Reading reading, long rows) {
        return new SliceMaker(searched, tables, reading, limit(rows));
    }

    private Gathering.Limit limit(long rows) {
        Storage storage = caches().storage();
        long bytes = Math.min(
                mostBytes(),
                Math.max(SliceRoom.SMALL_BYTES, caches().slices().heapRoom().allowedBytes()));
        // A query holds the columns that it reads, which take about twice as much decoded.
        long storedBytes =
                Math.min(mostBytes() / 2, caches().slices().diskRoom().allowedBytes());
        // What is too large for a larger disk would only move there later, and push smaller slices out.
        boolean diskDecides = storage.disk().capacityBytes() > storage.memory().capacityBytes();
        return new Gathering.Limit(
                rows, bytes, storedBytes, diskDecides ? Math.min(bytes, SliceRoom.SMALL_BYTES) : bytes);
    }

    private TableCaches caches() {
        return searched.table().caches();
    }

    private long mostBytes() {
        return caches().storage().memory().capacityBytes() / CACHE_SHARE;
    }

    @SuppressWarnings("ReferenceEquality") // A slice that has not changed shares its list.
    private @Nullable Slice add(@Nullable Slice slice) {
        if (slice == null) {
            return null;
        }
        List<Slice> known = versions;
        List<Slice> next = new ArrayList<>(known.size() + 1);
        boolean unchanged = true;
        for (Slice old : known) {
            unchanged &= old.chunks() == slice.chunks();
            if (old.batch() != slice.batch()) {
                next.add(old);
            }
        }
        if (next.size() == MOST_VERSIONS) {
            // The oldest may be serving a long transaction.
            next.remove(roundsSinceOlderRead == 0 ? MOST_VERSIONS - 2 : MOST_VERSIONS - 1);
        }
        next.addFirst(slice);
        next.sort((left, right) -> Long.compare(right.batch(), left.batch()));
        if (unchanged && !known.isEmpty()) {
            versions = List.copyOf(next);
            return slice;
        }
        var _ = caches().chunkStore().relieveMemoryOf(slice.chunks());
        if (Slice.retainedBytes(List.of(slice)) > mostBytes()) {
            allowance = REFUSED;
            keep(List.of());
        } else {
            keep(List.copyOf(next));
        }
        return slice;
    }

    private void keep(List<Slice> next) {
        versions = next;
        slot.put(new Weight(
                OWN_BYTES + Slice.retainedBytes(next),
                next.isEmpty() ? 0 : next.getFirst().storedBytes()));
        if (dropped) {
            slot.clear();
        }
    }
}
