package io.tidewater.scan.run;

import static java.util.Objects.requireNonNull;

import io.tidewater.base.Work;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.chunk.ChunkLayout;
import io.tidewater.scan.chunk.ChunkWriter;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.index.Coverage;
import io.tidewater.scan.index.IndexReader;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.SplitPlanner;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableCache;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Gathers into chunks the live rows that pass a condition on one column: from the runs of its index, and from all other files. */
public final class Gathering {
    /** What a gathering may take before it gives up. */
    public record Limit(long rows, long bytes) {}

    private static final class OverLimit extends RuntimeException {
        private static final long serialVersionUID = 1;

        OverLimit() {
            super(null, null, false, false);
        }
    }

    private final TableParts parts;
    private final TableCaches caches;
    private final Reading reading;
    private final @Nullable TableIndex index;
    private final Predicate.Within condition;
    private final Predicate filter;
    private final ChunkWriter writer;
    private final Coverage coverage;
    private final TableView view;
    private final Split rest;
    private boolean damaged;

    /**
     * @param index on the condition's column; a child table's only if the condition lists its values
     * @param filter implies the condition
     * @param position files that hold only later changes are left out. The rows of keys that have changed since then may so be
     *     outdated or missing, and the caller must replace them.
     */
    public Gathering(
            TableParts parts,
            TableCaches caches,
            Reading reading,
            @Nullable TableIndex index,
            Predicate.Within condition,
            Predicate filter,
            ChunkLayout layout,
            long position) {
        this.parts = parts;
        this.caches = caches;
        this.reading = reading;
        this.index = index;
        this.condition = condition;
        this.filter = filter;
        writer = new ChunkWriter(layout);
        TableAt table = parts.table();
        TableCache cache = caches.of(table.schema().id());
        coverage = cache.coverage(parts, index, position);
        List<Part.Pending> pending = new ArrayList<>();
        boolean rewrites = false;
        long lastBatch = Long.MAX_VALUE;
        for (Part part : parts.pending()) {
            var step = (Part.Pending) part;
            if (step.through() > lastBatch) {
                break;
            }
            if (step.segment().firstPosition().value() > position) {
                lastBatch = step.through();
            } else {
                pending.add(step);
                rewrites |= step.segment().kind() == Segment.Kind.REWRITES;
            }
        }
        view = rewrites ? caches.view(table) : cache.viewOfKeys(table, List.of());
        rest = SplitPlanner.plan(
                new TableParts(table, coverage.uncovered(), pending, Optional.empty()), layout.columns(), filter);
    }

    /** What no run covers, and its statistics cannot rule out. */
    public Split rest() {
        return rest;
    }

    public boolean foundIndexDamaged() {
        return damaged;
    }

    long coveredRows() {
        return coverage.coveredRows();
    }

    boolean isCovering() {
        return index != null
                && index.definition()
                        .heldColumnIds()
                        .containsAll(writer.layout().ids().asList());
    }

    /** What {@code EXPLAIN} says of it, if it reads an index. */
    public Optional<String> describe() {
        return coverage.runs().isEmpty()
                ? Optional.empty()
                : Optional.of((isCovering() ? "covering index on " : "index on ")
                        + condition.column().name() + ", in " + coverage.runs().size() + " runs, for "
                        + coverage.covered().size() + " files");
    }

    /** For one call. Null if the rows are too many, or if the index is damaged, whose repair it then asks for. */
    public @Nullable List<Chunk> read(Limit limit) {
        try {
            List<Split.Slice> slices = new ArrayList<>(rest.slices());
            if (index != null && !coverage.runs().isEmpty()) {
                readRuns(index.definition(), limit, slices);
            }
            List<Chunk> chunks = writer.take();
            chunks.replaceAll(chunk -> chunk.without(view.rewritesOf(chunk::keys)));
            if (!slices.isEmpty()) {
                readFiles(rest.with(slices), limit);
                chunks.addAll(writer.take());
            }
            return chunks;
        } catch (OverLimit _) {
            return null;
        } catch (IndexReader.Damaged e) {
            damaged = true;
            caches.indexDemand()
                    .insist(IndexRequest.repair(
                            parts.table().schema().id(), condition.column().id(), e.object()));
            return null;
        }
    }

    /** An index that lacks some of the columns adds the row groups of its entries to the slices instead. */
    private void readRuns(IndexDefinition definition, Limit limit, List<Split.Slice> slices) {
        IndexReader reader = caches.indexReader();
        List<IndexReader.Page> pages = new ArrayList<>(
                definition.isChild()
                        ? reader.pagesOfChildren(coverage.runs(), condition.values())
                        : reader.pages(coverage.runs(), condition));
        pages.removeIf(page -> filter.verdict(page.bounds()) == Verdict.NONE);
        if (pages.isEmpty()) {
            return;
        }
        requireFew(pages, limit);
        boolean covering = isCovering();
        Map<Long, RoaringBitmap> pointers = new TreeMap<>();
        long[] found = {0};
        reader.read(pages, covering ? writer.layout().columns() : List.of(condition.column()), (run, entries) -> {
            reading.check();
            int[] rows = liveEntries(run, entries, covering ? filter : condition);
            found[0] += rows.length;
            if (covering) {
                writer.add(entries, rows, parts.table().batch());
            } else if (rows.length > 0) {
                addPointers(run, entries, rows, pointers);
            }
            if (found[0] > limit.rows || writer.bytes() > limit.bytes) {
                throw new OverLimit();
            }
        });
        pointers.keySet()
                .forEach(id ->
                        view.readIndexAhead(requireNonNull(coverage.covered().get(id))));
        pointers.forEach((id, rows) ->
                slices.addAll(groupsOf(requireNonNull(coverage.covered().get(id)), rows)));
    }

    private void requireFew(List<IndexReader.Page> pages, Limit limit) {
        long certain = 0;
        long all = 0;
        int largest = 0;
        for (IndexReader.Page page : pages) {
            certain +=
                    filter.verdict(page.bounds()) == Verdict.ALL ? page.bounds().rows() : 0;
            all += page.bounds().rows();
            largest = Math.max(largest, page.bounds().rows());
        }
        // The pages at both ends of a run's matches may hold any number of other values.
        if (certain > limit.rows || all > 2L * coverage.runs().size() * largest + 4 * limit.rows) {
            throw new OverLimit();
        }
    }

    /** Without the entries of other files, and of rows that the version has deleted. */
    private int[] liveEntries(IndexRun run, Predicate.Rows entries, Predicate test) {
        Verdict verdict = test.verdict(entries);
        Selection selection = verdict == Verdict.NONE ? Selection.none(entries.rows()) : Selection.all(entries.rows());
        if (verdict == Verdict.SOME) {
            test.retain(entries, selection);
        }
        int[] passing = selection.rows();
        if (passing.length == 0) {
            return passing;
        }
        long[] places = numbers(entries, IndexPages.FILE, passing);
        long[] rows = numbers(entries, IndexPages.ROW, passing);
        var files = new Part.@Nullable Target[run.fileIds().size()];
        for (long place : places) {
            Part.Target file = files[(int) place] != null
                    ? null
                    : coverage.covered().get(run.fileIds().get((int) place));
            if (file != null) {
                view.readDeletesAhead(file);
                files[(int) place] = file;
            }
        }
        var stored = new @Nullable Mask[files.length];
        int count = 0;
        for (int i = 0; i < passing.length; i++) {
            int place = (int) places[i];
            Part.Target file = files[place];
            if (file != null) {
                Mask deleted = stored[place];
                if (deleted == null) {
                    deleted = view.storedDeletes(file);
                    stored[place] = deleted;
                }
                if (!deleted.hides((int) rows[i]) && !file.deletes().recent().hides((int) rows[i])) {
                    passing[count++] = passing[i];
                }
            }
        }
        return Arrays.copyOf(passing, count);
    }

    private static void addPointers(IndexRun run, Predicate.Rows entries, int[] live, Map<Long, RoaringBitmap> byFile) {
        Work.charge((long) Integer.BYTES * live.length);
        long[] places = numbers(entries, IndexPages.FILE, live);
        long[] rows = numbers(entries, IndexPages.ROW, live);
        for (int i = 0; i < live.length; i++) {
            byFile.computeIfAbsent(run.fileIds().get((int) places[i]), _ -> new RoaringBitmap())
                    .add((int) rows[i]);
        }
    }

    private static long[] numbers(Predicate.Rows entries, Column column, int[] taken) {
        return ((LongVector) entries.column(column).take(taken)).values();
    }

    private List<Split.Slice> groupsOf(Part.Target file, RoaringBitmap rows) {
        List<Split.Slice> slices = new ArrayList<>();
        long start = 0;
        for (Group group : view.groups(file)) {
            if (rows.intersects(start, start + group.rows())) {
                boolean follows = !slices.isEmpty() && slices.getLast().endGroup() == group.index();
                int first = follows ? slices.removeLast().firstGroup() : group.index();
                slices.add(new Split.Slice(file, first, group.index() + 1));
            }
            start += group.rows();
        }
        return slices;
    }

    private void readFiles(Split split, Limit limit) {
        var scan = new SplitScan(split, view, reading, ScanCounts.NONE);
        IndexChoice.takeTurnIfIndexIsAwaited(scan, parts, caches);
        Scan.Cursor cursor = scan.open().cursor();
        for (Batch batch; (batch = cursor.next()) != null; ) {
            writer.add(new RowBlock(batch.columns()), parts.table().batch());
            if (writer.rows() > limit.rows || writer.bytes() > limit.bytes) {
                throw new OverLimit();
            }
        }
    }
}
