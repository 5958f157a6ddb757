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
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.key.Keys;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ColumnChunk;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.Mask;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One table, or its feed, at one position, as this process's caches hold it.
 *
 * <p>A row is hidden if its target file's deletes or its own segment say so, or if a later REWRITES segment has its key.
 * That is worked out only for the rows that pass a scan's filter. A row group in which rows are likely to change remembers the outcome,
 * and the next scan brings it forward by the batches since.
 */
public final class TableView {
    /** How many batches beyond the served one can have their masks kept ready. */
    public static final int MASKS_AHEAD = MaskHistory.KEPT - 3;

    private static final int NO_STEP = -1;
    private static final int MOST_LISTED_PROBES = 256;
    private static final long LONG_KEY_BYTES = 128;

    /** So few rows are looked up one by one. */
    private static final int FEW_ROWS = 64;

    /** A lookup reads one group of a larger file, and would pay for all with its filter. */
    private static final int MAX_FILTERED_ROWS = 16 * ParquetWriter.ROW_GROUP_ROWS;

    private final TableSchema schema;
    private final long batch;
    private final boolean sharesMasks;
    private final boolean masksByRow;
    private final long appliedBatch;
    private final Rewrites rewrites;
    private final Usage usage;
    private final TableCache cache;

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
        this.rewrites = new Rewrites(schema, rewrites, cache);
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
        return groups(part, Predicate.All.TRUE);
    }

    /** At least those in which the filter can hold. May read the file's index. */
    public List<Group> groups(Part part, Predicate filter) {
        FileGroups all = file(part).groups();
        return Lists.transform(sift(all, part, filter), place -> new Group(part, all.get(place)));
    }

    /** A feed may have its key under another column. */
    private static List<Integer> sift(FileGroups all, Part part, Predicate filter) {
        return all.sift(part instanceof Part.Feed ? Predicate.All.TRUE : filter);
    }

    public Group group(Part part, int index) {
        return new Group(part, file(part).groups().get(index));
    }

    /** Like {@link #groups}, but adds nothing to the cache in memory. They are to be read through {@link #stretch}. */
    public List<Group> passingGroups(Part part, Predicate filter, boolean keepsBytes) {
        Mask deleted = cache.deletes().passing(part);
        FileGroups all = file(part).peekGroups(keepsBytes);
        return Lists.transform(sift(all, part, filter), place -> new Group(part, all.peek(place), deleted));
    }

    /**
     * Starts to fetch the columns of some passing groups of one file. Returns them as groups that keep to themselves what
     * they decode, unless all of it is cached already. May read the store.
     *
     * @param masked whether most of the groups will need their masks
     * @param keepsBytes whether the fetched bytes go to the disk cache
     */
    public List<Group> stretch(List<Group> groups, List<Column> columns, boolean masked, boolean keepsBytes) {
        CachedFile file = groups.getFirst().cached().file();
        List<ColumnChunk> chunks = new ArrayList<>();
        List<Function<FileBytes, Group>> makers = new ArrayList<>();
        int readers = 0;
        for (Group group : groups) {
            var isRewritten = new AtomicBoolean();
            if (masked) {
                rewrites.forEach(stepOf(group), appliedBatch, group.keys(), _ -> isRewritten.set(true));
            }
            if (group.isDecoded(columns) && lackingForMask(group).isEmpty()) {
                makers.add(_ -> group);
                continue;
            }
            RowGroup layout = group.cached().layout();
            chunks.addAll(layout.chunks(group.part().resolve(columns)));
            if (isRewritten.get()) {
                chunks.addAll(layout.chunks(schema.keyColumns()));
            }
            readers++;
            makers.add(bytes -> new Group(
                    group.part(),
                    new CachedGroup(file.apart(bytes, cache.environment()), layout, true),
                    group.passingDeletes()));
        }
        if (keepsBytes) {
            file.readAhead(chunks);
        }
        FileBytes bytes = keepsBytes ? file.bytes() : file.bytes().passing(file.covering(chunks), readers);
        return makers.stream().map(maker -> maker.apply(bytes)).toList();
    }

    /** Starts to fetch the columns of some groups of one file, in few requests. */
    public void readAhead(List<Group> groups, List<Column> columns) {
        readAhead(groups, columns, false);
    }

    /** The same, with what their masks lack if they are to be masked. */
    public void readAhead(List<Group> groups, List<Column> columns, boolean masked) {
        List<ColumnChunk> chunks = new ArrayList<>();
        for (Group group : groups) {
            chunks.addAll(group.cached().lacking(group.part().resolve(columns)));
            if (masked) {
                chunks.addAll(group.cached().lacking(lackingForMask(group)));
            }
        }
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
        List<Keys> meeting = new ArrayList<>();
        Keys keys = rows.get();
        List<CachedGroup> undecoded = new ArrayList<>();
        rewrites.forEach(
                NO_STEP, appliedBatch, KeyRange.of(keys), probes -> meeting.add(probes.keys()), undecoded::add);
        undecoded.removeIf(group -> !keys.anyIn(group.layout().keys()));
        undecoded.forEach(group -> group.readKeysAhead(schema));
        undecoded.forEach(group -> meeting.add(group.keys(schema)));
        return meeting;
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
        if (group.part() instanceof Part.Feed) {
            return;
        }
        if (keepsMask(group)) {
            MaskHistory history = group.cached().masks();
            history.noteAsked(batch);
            history.retainVisible(selection, batch, new ChangesTo(group));
        } else {
            new ChangesTo(group).removeAll(selection);
        }
    }

    /** Makes the mask before any query asks, unless none has lately. */
    void maskAhead(Group group) {
        if (keepsMask(group) && group.cached().masks().isWantedAt(batch)) {
            group.cached().masks().retainVisible(Selection.all(group.rows()), batch, new ChangesTo(group));
        }
    }

    private boolean keepsMask(Group group) {
        return sharesMasks && !group.isPassing() && cache.keepsMasksOf(group.part());
    }

    private final class ChangesTo implements MaskHistory.Changes {
        private final Group group;

        ChangesTo(Group group) {
            this.group = group;
        }

        @Override
        public long appliedBatch() {
            return appliedBatch;
        }

        @Override
        public void removeAll(Selection rows) {
            removeDeleted(group, rows);
            removeRewritten(group, rows, appliedBatch);
        }

        @Override
        public void removeSince(long earlier, Selection rows) {
            removeRewritten(group, rows, earlier);
        }
    }

    /** The columns that are not decoded, and that hiding the group's rows will probably take. May read the indexes of files. */
    public List<Column> lackingForMask(Group group) {
        if (group.part() instanceof Part.Pending part
                && part.segment().deadRows() > 0
                && !group.cached().hasDeadRows()) {
            return Stream.concat(schema.keyColumns().stream(), Stream.of(ChangeColumns.OPERATION))
                    .toList();
        } else if (rewrites.isEmpty() || group.cached().hasKeys(schema)) {
            return List.of();
        }
        var isMet = new AtomicBoolean(masksByRow);
        // A segment's range tends to span the table, though its keys meet few of the old groups.
        rewrites.forEach(stepOf(group), appliedBatch, group.keys(), _ -> isMet.set(true), later -> {
            later.readKeysAhead(schema);
            isMet.compareAndSet(false, isRecent(group.part()));
        });
        return isMet.get() ? schema.keyColumns() : List.of();
    }

    private void removeDeleted(Group group, Selection selection) {
        RowGroup layout = group.cached().layout();
        if (group.part() instanceof Part.Pending part && part.segment().deadRows() > 0) {
            if (!group.cached().hasDeadRows()) {
                group.readAhead(lackingForMask(group));
            }
            selection.remove(group.cached().deadRows(schema, file(part)));
        } else if (group.part() instanceof Part.Target target
                && target.deletes().count() > 0) {
            Mask known = group.passingDeletes();
            boolean areFew = selection.count() <= FEW_ROWS;
            for (Mask deleted : List.of(
                    known != null ? known : storedDeletes(target),
                    target.deletes().recent())) {
                if (areFew) {
                    selection.retainIf(row -> !deleted.hides(layout.firstRow() + row));
                } else {
                    selection.remove(deleted.bits(layout.firstRow(), layout.endRow()));
                }
            }
        }
    }

    /** Removes the rows that segments of batches beyond {@code after} replace. */
    private void removeRewritten(Group group, Selection selection, long after) {
        if (!rewrites.anyAfter(stepOf(group), after) || selection.isEmpty()) {
            return;
        }
        CachedGroup cached = group.cached();
        KeyRange range = group.keys();
        if (masksByRow || (selection.count() <= group.rows() / 2 && group.isDecoded(schema.keyColumns()))) {
            // A group of scattered updates spans far more keys than one stripe or one lookup.
            group.readAhead(schema.keyColumns());
            range = KeyRange.of(KeySearch.keysOf(cached, schema, selection.ends()));
        }
        List<KeySearch.Probes> sought = new ArrayList<>();
        rewrites.forEach(stepOf(group), after, range, probes -> {
            sought.add(probes);
            // The cache cannot free what is listed here.
            if (sought.size() == MOST_LISTED_PROBES
                    || probes.keys().retainedBytes()
                            > LONG_KEY_BYTES * probes.keys().size()) {
                KeySearch.removeMatches(cached, schema, sought, selection);
                sought.clear();
            }
        });
        KeySearch.removeMatches(cached, schema, sought, selection);
    }

    private static int stepOf(Group group) {
        return group.part() instanceof Part.Pending pending ? pending.step() : NO_STEP;
    }
}
