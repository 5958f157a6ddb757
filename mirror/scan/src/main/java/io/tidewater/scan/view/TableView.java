package io.tidewater.scan.view;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.scan.cache.BoundedCache.Slot;
import io.tidewater.scan.cache.FileBytes;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.split.KeySieve;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.TableAt;
import io.tidewater.table.key.KeyIntersection;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.key.Keys;
import io.tidewater.table.key.LongKeys;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.SortedChanges;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ColumnChunk;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.Mask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One table, or its feed, at one position, as this process's caches hold it.
 *
 * <p>A row is hidden if its target file's deletes or its own segment say so, or if a later REWRITES segment has its key.
 * That is worked out for a row group when it is first needed, starting from the group's mask at the nearest earlier
 * position. So a group that is in use costs one intersection for each batch, and any other costs nothing.
 */
public final class TableView {
    /** How many batches beyond the served one can have their masks kept ready. */
    public static final int MASKS_AHEAD = MaskHistory.KEPT - 3;

    private static final int FILES_AHEAD = 16;
    private static final int MOST_LISTED_PROBES = 256;

    /** The cache cannot free the keys that a stretch holds. Beyond so many bytes of long ones, it holds none. */
    private static final int MAX_LONG_KEY_BYTES = 1 << 20;

    /** A lookup reads one group of a larger file, and would pay for all with its filter. */
    private static final int MAX_FILTERED_ROWS = 16 * ParquetWriter.ROW_GROUP_ROWS;

    private final TableSchema schema;
    private final long batch;
    private final boolean sharesMasks;
    private final boolean masksByRow;
    private final long appliedBatch;
    private final List<Part.Pending> rewrites;
    private final Usage usage;
    private final TableCache cache;

    /** Those of each of the {@link #rewrites} that a mask has needed. A large scan asks for them for every group. */
    private final AtomicReferenceArray<@Nullable List<CachedGroup>> rewriteGroups;

    TableView(TableAt table, TableCache cache, Usage usage) {
        this(table, table.rewrites(), false, cache, usage);
    }

    /** @param masksByRow if so, {@code rewrites} need only hold those of the keys that the view will be asked about */
    TableView(TableAt table, List<Part.Pending> rewrites, boolean masksByRow, TableCache cache, Usage usage) {
        this.schema = table.schema();
        this.batch = table.batch();
        this.sharesMasks = table.wholeBatch() && !masksByRow;
        this.masksByRow = masksByRow;
        this.appliedBatch = table.appliedBatch();
        this.rewrites = rewrites;
        rewriteGroups = new AtomicReferenceArray<>(rewrites.size());
        this.usage = usage;
        this.cache = cache;
    }

    public TableSchema schema() {
        return schema;
    }

    public boolean isRecent(Part part) {
        return cache.isRecent(part.recency());
    }

    /** See {@link KeySieve#keyTerm}. */
    public Predicate.@Nullable Within keyTerm(Predicate filter) {
        return KeySieve.keyTerm(schema, filter);
    }

    public Usage usage() {
        return usage;
    }

    public CachedFile file(Part part) {
        return cache.file(part, schema);
    }

    /** May read the file's index. */
    public List<Group> groups(Part part) {
        return groups(part, null);
    }

    /** At least those in which the term can hold. May read the file's index. */
    public List<Group> groups(Part part, Predicate.@Nullable Within key) {
        CachedFile file = file(part);
        return file.sieve.sift(Lists.transform(file.groups(), group -> new Group(part, group)), key);
    }

    public Group group(Part part, int index) {
        return new Group(part, file(part).groups().get(index));
    }

    /** Like {@link #groups}, but adds nothing to the cache in memory. They are to be read through {@link #stretch}. */
    public List<Group> passingGroups(Part part, boolean keepsBytes) {
        Mask deleted = cache.deletes().passing(part);
        return Lists.transform(file(part).peekGroups(keepsBytes), group -> new Group(part, group, deleted, null));
    }

    /**
     * Starts to fetch the columns of some passing groups of one file. Returns them as groups that keep to themselves what
     * they decode, unless all of it is cached already.
     *
     * @param masked whether most of the groups will need their masks
     * @param keepsBytes whether the fetched bytes go to the disk cache
     */
    public List<Group> stretch(List<Group> groups, List<Column> columns, boolean masked, boolean keepsBytes) {
        CachedFile file = groups.getFirst().cached().file();
        List<Keys> probes = masked ? rewritesOf(groups) : null;
        List<ColumnChunk> chunks = new ArrayList<>();
        List<Function<FileBytes, Group>> makers = new ArrayList<>();
        int readers = 0;
        for (Group group : groups) {
            if (isReady(group, columns)) {
                makers.add(_ -> group);
                continue;
            }
            RowGroup layout = group.cached().layout();
            List<Keys> own = probes == null ? null : reaching(probes, layout.keys());
            chunks.addAll(layout.chunks(group.part().resolve(columns)));
            if (own != null && !own.isEmpty()) {
                chunks.addAll(layout.chunks(schema.keyColumns()));
            }
            readers++;
            makers.add(bytes -> new Group(
                    group.part(),
                    new CachedGroup(file.apart(bytes, cache.environment()), layout, true),
                    group.passingDeletes(),
                    own));
        }
        if (keepsBytes) {
            file.readAhead(chunks);
        }
        FileBytes bytes = keepsBytes ? file.bytes() : file.bytes().passing(file.covering(chunks), readers);
        return makers.stream().map(maker -> maker.apply(bytes)).toList();
    }

    /**
     * The keys of later segments that can replace rows of some groups of a file, which are in order. Null if they are too
     * long to hold. May read the store.
     */
    private @Nullable List<Keys> rewritesOf(List<Group> groups) {
        Part part = groups.getFirst().part();
        List<Keys> probes = new ArrayList<>();
        KeyRange all = groups.getFirst().keys().span(groups.getLast().keys());
        if (!(part instanceof Part.Feed)) {
            List<CachedGroup> later = new ArrayList<>();
            forEachRewrite(part, all, appliedBatch, later::add);
            long longBytes = 0;
            for (CachedGroup group : later) {
                Keys keys = group.keys(schema);
                longBytes += LongKeys.excessBytes(keys.vectors(), keys.size());
                if (longBytes > MAX_LONG_KEY_BYTES) {
                    return null;
                }
                probes.add(keys);
            }
        }
        return reaching(probes, all);
    }

    private static List<Keys> reaching(List<Keys> probes, KeyRange range) {
        return probes.stream().filter(keys -> keys.anyIn(range)).toList();
    }

    private boolean isReady(Group group, List<Column> columns) {
        return group.isDecoded(columns) && hasMask(group);
    }

    /** Starts to fetch the columns of some groups of one file, in few requests. */
    public void readAhead(List<Group> groups, List<Column> columns) {
        List<ColumnChunk> chunks = new ArrayList<>();
        groups.forEach(
                group -> chunks.addAll(group.cached().lacking(group.part().resolve(columns))));
        if (!chunks.isEmpty()) {
            groups.getFirst().cached().file().readAhead(chunks);
        }
    }

    /** Notes that a lookup lacks these columns of one of the file's groups. See {@link CachedFile#noteMiss}. */
    public void noteMiss(Part part, List<Column> columns) {
        file(part).noteMiss(part.resolve(columns));
    }

    /** The same, but it waits for them. */
    public void fetch(List<Group> groups, List<Column> columns) {
        CachedFile file = groups.getFirst().cached().file();
        List<ColumnChunk> chunks = new ArrayList<>();
        groups.forEach(
                group -> chunks.addAll(group.cached().lacking(group.part().resolve(columns))));
        for (ByteRange range : file.covering(chunks)) {
            if (!file.bytes().holds(range.from(), range.length())) {
                file.bytes().read(range.from(), range.length());
            }
        }
    }

    /** Those of a file's deletes that are kept outside the log. May read the store. */
    public Mask storedDeletes(Part.Target target) {
        return cache.deletes().stored(target);
    }

    public boolean hasDeletesAtHand(Part.Target target) {
        return cache.deletes().vectors().isAtHand(target.deletes());
    }

    public void readIndexAhead(Part part) {
        file(part).readIndexAhead();
    }

    /** The keys of the pending segments that may replace rows of target files with these keys, which are sorted. May read the store. */
    public List<Keys> rewritesOf(Supplier<Keys> rows) {
        if (rewrites.isEmpty()) {
            return List.of();
        }
        Keys keys = rows.get();
        List<CachedGroup> meeting = new ArrayList<>();
        forEachRewrite(-1, KeyRange.of(keys), appliedBatch, later -> {
            if (keys.anyIn(later.layout().keys())) {
                later.readKeysAhead(schema);
                meeting.add(later);
            }
        });
        return meeting.stream().map(group -> group.keys(schema)).toList();
    }

    public void readDeletesAhead(Part part) {
        cache.deletes().readAhead(part);
    }

    @Nullable
    KeyBloom knownKeyBloom(Part part) {
        KeyBloom filter =
                part.rows() > MAX_FILTERED_ROWS ? null : file(part).keyBloom.getIfPresent();
        return filter != null && filter.column.equals(schema.keyColumns().getFirst()) ? filter : null;
    }

    /** Null if the file is large, or if that would mean waiting for the store or for another thread. */
    @CanIgnoreReturnValue
    @Nullable
    KeyBloom makeKeyBloom(Part part) {
        if (part.rows() > MAX_FILTERED_ROWS || !file(part).isHeldWhole()) {
            return null;
        }
        Column column = schema.keyColumns().getFirst();
        Slot<KeyBloom> slot = file(part).keyBloom;
        if (slot.peek() == null && slot.isClaimed()) {
            return null;
        }
        KeyBloom filter = slot.get(() -> new KeyBloom(column, groups(part)));
        if (filter.column.equals(column)) {
            return filter;
        }
        // The column has been changed since.
        slot.clear();
        return null;
    }

    public void removeHidden(Group group, Selection selection) {
        if (masksByRow) {
            removeRewritten(group, selection);
            if (group.part() instanceof Part.Target target) {
                Mask stored = storedDeletes(target);
                Mask recent = target.deletes().recent();
                int first = group.cached().layout().firstRow();
                selection.retainIf(row -> !stored.hides(first + row) && !recent.hides(first + row));
            } else if (!selection.isEmpty()) {
                selection.remove(initiallyHidden(group));
            }
        } else {
            selection.remove(hidden(group));
        }
    }

    /** Compares the keys of the selected rows alone, and so meets only one group of each segment. */
    private void removeRewritten(Group group, Selection selection) {
        if (rewrites.isEmpty()) {
            return;
        }
        int[] rows = selection.rows();
        group.readAhead(schema.keyColumns());
        Keys keys = KeySearch.keysOf(group.cached(), schema, rows);
        var mask = new GrowingMask(null, group.rows());
        forEachRewrite(
                group.part(),
                KeyRange.of(keys),
                appliedBatch,
                later -> KeyIntersection.forEachMatch(
                        keys, later.keys(schema), (row, probe) -> mask.accept(rows[row], probe)));
        selection.remove(mask.bits);
    }

    /** The group's hidden rows as {@link Bits} that must not be changed, or null if there are none. */
    public long @Nullable [] hidden(Group group) {
        if (group.part() instanceof Part.Feed) {
            return null;
        }
        List<Keys> listed = group.rewrites();
        if (listed != null) {
            var mask = new GrowingMask(initiallyHidden(group), group.rows());
            listed.forEach(probes -> KeyIntersection.forEachMatch(group.cached().keys(schema), probes, mask));
            return mask.bits;
        }
        if (!sharesMasks) {
            return hideRewritten(group, initiallyHidden(group), appliedBatch);
        }
        MaskHistory history = group.cached().masks();
        history.noteAsked(batch);
        return advanced(group, history);
    }

    /** Makes the mask before any query asks, unless none has lately. */
    void maskAhead(Group group) {
        MaskHistory history = group.cached().masks();
        if (sharesMasks && history.isWantedAt(batch)) {
            var _ = advanced(group, history);
        }
    }

    private long @Nullable [] advanced(Group group, MaskHistory history) {
        MaskHistory.Resolved known = history.nearest(batch);
        if (known != null && known.through() >= batch) {
            return known.hidden();
        }
        // The segments up to the applied batch are no longer at hand, so an older mask cannot be brought forward.
        if (known == null || known.through() < appliedBatch) {
            if (!group.isDecoded(schema.keyColumns())) {
                readMaskAhead(group);
            }
            long[] hidden = hideRewritten(group, initiallyHidden(group), appliedBatch);
            history.add(new MaskHistory.Resolved(batch, batch, hidden));
            return hidden;
        }
        long[] hidden = hideRewritten(group, known.hidden(), known.through());
        boolean unchanged = Arrays.equals(hidden, known.hidden());
        history.add(new MaskHistory.Resolved(unchanged ? known.from() : batch, batch, hidden));
        return hidden;
    }

    /** Whether {@link #hidden} has a recent mask to start from. */
    public boolean hasMask(Group group) {
        return group.part() instanceof Part.Feed || group.cached().hasMaskThrough(appliedBatch);
    }

    /** Starts to fetch the keys that the group's first mask is made from, so that it waits for them all at once. */
    public void readMaskAhead(Group group) {
        if (group.part() instanceof Part.Pending part && part.segment().deadRows() > 0) {
            group.cached().readKeysAhead(schema);
            group.readAhead(List.of(ChangeColumns.OPERATION));
        }
        KeyRange range = group.keys();
        forEachRewrite(group.part(), range, appliedBatch, later -> {
            // A segment's range tends to span the table, though its keys meet few of the old groups.
            Keys probes = later.keysIfDecoded();
            if (probes == null) {
                later.readKeysAhead(schema);
            }
            if (probes == null ? isRecent(group.part()) : probes.anyIn(range)) {
                group.cached().readKeysAhead(schema);
            }
        });
    }

    private long @Nullable [] initiallyHidden(Group group) {
        RowGroup layout = group.cached().layout();
        return switch (group.part()) {
            case Part.Target target ->
                cache.deletes().bits(target, group.passingDeletes(), layout.firstRow(), layout.endRow());
            case Part.Pending part when part.segment().deadRows() > 0 -> hiddenByOwnSegment(group);
            case Part.Pending _, Part.Feed _ -> null;
        };
    }

    private long @Nullable [] hiddenByOwnSegment(Group group) {
        Keys keys = group.cached().keys(schema);
        var operations = (BytesVector) group.column(ChangeColumns.OPERATION).vector();
        long[] hidden = new SortedChanges(keys, operations).deadRows().bits(0, group.rows());
        List<CachedGroup> groups = file(group.part()).groups();
        int next = group.cached().layout().index() + 1;
        int last = group.rows() - 1;
        if (next < groups.size()
                && keys.compare(last, groups.get(next).layout().keys().min()) >= 0
                && keys.compare(last, groups.get(next).keys(schema), 0) == 0) {
            hidden = hidden == null ? Bits.allocate(group.rows()) : hidden;
            Bits.set(hidden, last);
        }
        return hidden;
    }

    /** Adds the rows that segments of batches beyond {@code after} replace. Returns {@code before} itself if there are none. */
    private long @Nullable [] hideRewritten(Group group, long @Nullable [] before, long after) {
        var mask = new GrowingMask(before, group.rows());
        KeyRange range = group.keys();
        List<KeySearch.Probes> sought = new ArrayList<>();
        List<CachedGroup> unread = new ArrayList<>();
        forEachRewrite(group.part(), range, after, later -> {
            Keys probes = later.keysIfDecoded();
            if (probes == null) {
                later.readKeysAhead(schema);
                unread.add(later);
            } else {
                addWithin(range, probes, sought);
            }
            // The cache cannot free what is listed here.
            if (sought.size() == MOST_LISTED_PROBES) {
                hide(group, sought, mask);
            }
        });
        hide(group, sought, mask);
        for (CachedGroup later : unread) {
            addWithin(range, later.keys(schema), sought);
            hide(group, sought, mask);
        }
        return mask.bits;
    }

    private static void addWithin(KeyRange range, Keys probes, List<KeySearch.Probes> sought) {
        int from = probes.lowerBound(range.min());
        if (from < probes.size() && probes.compare(from, range.max()) <= 0) {
            sought.add(new KeySearch.Probes(probes, from, probes.upperBound(range.max())));
        }
    }

    private void hide(Group group, List<KeySearch.Probes> sought, GrowingMask mask) {
        if (!sought.isEmpty()) {
            KeySearch.forEachRow(group.cached(), schema, sought, row -> mask.accept(row, 0));
            sought.clear();
        }
    }

    /** Visits the row groups, in segments of batches beyond {@code after}, whose keys can replace the part's rows in a range. */
    private void forEachRewrite(Part part, KeyRange range, long after, Consumer<CachedGroup> visitor) {
        forEachRewrite(part instanceof Part.Pending pending ? pending.step() : -1, range, after, visitor);
    }

    private void forEachRewrite(int ownStep, KeyRange range, long after, Consumer<CachedGroup> visitor) {
        for (int i = rewrites.size() - 1; i >= 0; i--) {
            Part.Pending later = rewrites.get(i);
            if (later.step() <= ownStep || later.through() <= after) {
                break;
            }
            if (later.file().keys().overlaps(range)) {
                List<CachedGroup> groups = groupsOfRewrite(i);
                for (int next = firstReaching(groups, range);
                        next < groups.size()
                                && groups.get(next).layout().keys().min().compareTo(range.max()) <= 0;
                        next++) {
                    visitor.accept(groups.get(next));
                }
            }
        }
    }

    private List<CachedGroup> groupsOfRewrite(int index) {
        List<CachedGroup> groups = rewriteGroups.get(index);
        if (groups == null) {
            CachedFile file = file(rewrites.get(index));
            if (!file.isOpen()) {
                rewrites.subList(Math.max(0, index - FILES_AHEAD), index)
                        .forEach(next -> file(next).readIndexAhead());
            }
            groups = file.groups();
            rewriteGroups.set(index, groups);
        }
        return groups;
    }

    /** The first of a file's groups that can hold a key of the range, or a key above it. */
    private static int firstReaching(List<CachedGroup> groups, KeyRange range) {
        int low = 0;
        int high = groups.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (groups.get(middle).layout().keys().max().compareTo(range.min()) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** A shared mask that is copied when it first changes. */
    private static final class GrowingMask implements KeyIntersection.Matches {
        private final int rows;
        private long @Nullable [] bits;
        private boolean copied;

        GrowingMask(long @Nullable [] bits, int rows) {
            this.bits = bits;
            this.rows = rows;
        }

        @Override
        public void accept(int row, int probe) {
            if (bits != null && Bits.get(bits, row)) {
                return;
            }
            if (bits == null || !copied) {
                bits = bits == null ? Bits.allocate(rows) : bits.clone();
                copied = true;
            }
            Bits.set(bits, row);
        }
    }
}
