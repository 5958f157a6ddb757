package io.tidewater.scan.run;

import static java.util.Objects.requireNonNull;

import io.tidewater.base.Work;
import io.tidewater.scan.index.IndexReader;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyOrder;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Replaces the files of a split that an index covers. If the index holds every column that the split reads, its entries
 * become small files in memory. Otherwise they pick row groups. Either way the scan then filters and masks as always.
 */
final class IndexLookup {
    private static final long MOST_POINTERS = 500_000;
    private static final long FEW_ENTRIES = 4096;

    /** An entry costs about as much as scanning this many rows. */
    private static final int ROWS_PER_ENTRY = 32;

    private final Split split;
    private final Predicate.Within condition;
    private final boolean covering;
    private final List<Column> held;
    private final List<IndexRun> runs = new ArrayList<>();
    private final Map<Long, Part.Target> covered = new HashMap<>();
    private final List<Split.Slice> uncovered;
    private long coveredRows;

    /** @param needed the columns that the split yields and filters by, and its table's key. Its slices are whole. */
    IndexLookup(Split split, TableState table, TableIndex index, Predicate.Within condition, List<Integer> needed) {
        this.split = split;
        this.condition = condition;
        covering = index.definition().heldColumnIds().containsAll(needed);
        held = covering ? needed.stream().map(split.table()::column).toList() : List.of(condition.column());
        Map<Part.Identity, Part.Target> targets = new HashMap<>();
        for (Split.Slice slice : split.slices()) {
            if (slice.part() instanceof Part.Target target) {
                targets.put(target.identity(), target);
            }
        }
        for (IndexRun run : index.runs().values()) {
            int before = covered.size();
            for (long id : run.fileIds()) {
                TargetFile file = table.files().get(id);
                Part.Target target = file == null
                        ? null
                        : targets.remove(new Part.Target(file.file(), file.deletes(), 0).identity());
                if (target != null) {
                    covered.put(id, target);
                    coveredRows += target.rows();
                }
            }
            if (covered.size() > before) {
                runs.add(run);
            }
        }
        uncovered = split.slices().stream()
                .filter(slice ->
                        !(slice.part() instanceof Part.Target target) || targets.containsKey(target.identity()))
                .toList();
    }

    Column column() {
        return condition.column();
    }

    boolean isCovering() {
        return covering;
    }

    long coveredRows() {
        return coveredRows;
    }

    /** Higher for the lookup that is likely to leave less to read. */
    double promise() {
        return coveredRows * (covering ? 1.25 : 1) * (1 - condition.selectivity());
    }

    String describe() {
        return "%s on %s, in %d runs, for %d files"
                .formatted(covering ? "covering index" : "index", column().name(), runs.size(), covered.size());
    }

    /** Empty if too many rows match for the index to pay. */
    Optional<Split> run(IndexReader reader, TableView view) {
        long most = covering ? Math.max(MOST_POINTERS, reader.affordableEntries()) : MOST_POINTERS;
        long limit = Math.clamp(coveredRows / ROWS_PER_ENTRY, FEW_ENTRIES, most);
        List<Split.Slice> slices = new ArrayList<>();
        Map<Long, RoaringBitmap> pointers = new TreeMap<>();
        boolean whole = reader.find(runs, condition, IndexPages.entryColumns(held), limit, entries -> {
            RowBlock live = live(entries, reader, view);
            if (!covering) {
                addPointers(live, pointers);
            } else if (live.size() > 0) {
                slices.add(gather(live));
            }
        });
        if (!whole) {
            return Optional.empty();
        }
        reader.each(List.copyOf(pointers.entrySet()), file -> groupsOf(target(file.getKey()), file.getValue(), view))
                .forEach(slices::addAll);
        slices.addAll(uncovered);
        return Optional.of(split.with(slices));
    }

    /** Without the entries of other files, and of rows that the version has deleted. */
    private RowBlock live(RowBlock entries, IndexReader reader, TableView view) {
        long[] files = files(entries);
        long[] rows = rows(entries);
        List<Long> fileIds = Arrays.stream(files)
                .distinct()
                .boxed()
                .filter(covered::containsKey)
                .toList();
        var masks = reader.each(fileIds, id -> view.storedDeletes(target(id)).bitmap());
        Map<Long, RoaringBitmap> stored = new HashMap<>();
        IntStream.range(0, fileIds.size()).forEach(i -> stored.put(fileIds.get(i), masks.get(i)));
        return entries.take(IntStream.range(0, entries.size())
                .filter(i -> {
                    RoaringBitmap deleted = stored.get(files[i]);
                    return deleted != null
                            && !deleted.contains((int) rows[i])
                            && !target(files[i]).deletes().recent().bitmap().contains((int) rows[i]);
                })
                .toArray());
    }

    private Split.Slice gather(RowBlock entries) {
        List<Integer> key = split.table().schema().keyColumnIds();
        RowBlock rows = new RowBlock(entries.columns().subList(0, held.size()));
        RowBlock byKey = rows.take(KeyOrder.sort(new KeyEncoding(held, key).keys(rows)));
        EncodedFile file = new ParquetWriter(held, key).append(byKey).finish();
        // It is decoded again as it is read.
        Work.charge(file.bytes().length + byKey.retainedBytes());
        return Split.Slice.whole(new Part.Gathered(file));
    }

    private void addPointers(RowBlock entries, Map<Long, RoaringBitmap> byFile) {
        long[] files = files(entries);
        long[] rows = rows(entries);
        Work.charge((long) Integer.BYTES * files.length);
        for (int i = 0; i < files.length; i++) {
            byFile.computeIfAbsent(files[i], _ -> new RoaringBitmap()).add((int) rows[i]);
        }
    }

    private static List<Split.Slice> groupsOf(Part.Target file, RoaringBitmap rows, TableView view) {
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

    private Part.Target target(long fileId) {
        return requireNonNull(covered.get(fileId));
    }

    private long[] files(RowBlock entries) {
        return ((LongVector) entries.column(held.size())).values();
    }

    private long[] rows(RowBlock entries) {
        return ((LongVector) entries.column(held.size() + 1)).values();
    }
}
