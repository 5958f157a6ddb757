package io.tidewater.apply.keys;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.Limits;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.TargetFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds rows by key in the files of one table. It reads only the row groups whose key range holds a key that it seeks,
 * and each of them once for as many keys as fit in memory.
 */
public final class RowFinder {
    /** The keys in some rows of a file, to be found in the files whose ids are below {@code beforeId}. */
    public record Sought(DataFile file, RoaringBitmap rows, long beforeId) {}

    private record Probes(KeySpans keys, long beforeId) {
        boolean mayMatch(long fileId, KeyRange range) {
            return fileId < beforeId && keys.mayOverlap(range);
        }
    }

    private final KeyCache cache;
    private final Limits limits;
    private final TableSchema table;

    public RowFinder(KeyCache cache, Limits limits, TableSchema table) {
        this.cache = cache;
        this.limits = limits;
        this.table = table;
    }

    /** Adds the rows that have these keys, deleted ones included, to {@code found}, by file id. */
    public void find(List<Sought> sought, Collection<TargetFile> files, Map<Long, RoaringBitmap> found) {
        List<Probes> batch = new ArrayList<>();
        long bytes = 0;
        for (Sought source : sought) {
            boolean whole = source.rows().getCardinality() == source.file().rows();
            List<KeyCache.Group> groups = cache.groups(table, List.of(source.file()))
                    .filter(group -> source.rows()
                            .intersects(group.rows().firstRow(), group.rows().endRow()))
                    .toList();
            List<KeySpans> parts = new ArrayList<>();
            for (Iterator<KeySpans> all = cache.spans(table, groups); all.hasNext(); ) {
                parts.add(whole ? all.next() : all.next().select(source.rows(), true));
                bytes += parts.getLast().retainedBytes();
                if (bytes >= limits.taskBytes() / 2 || !all.hasNext()) {
                    batch.add(new Probes(KeySpans.concat(parts), source.beforeId()));
                    parts.clear();
                }
                if (bytes >= limits.taskBytes() / 2) {
                    search(batch, files, found);
                    batch.clear();
                    bytes = 0;
                }
            }
        }
        if (!batch.isEmpty()) {
            search(batch, files, found);
        }
    }

    private void search(List<Probes> batch, Collection<TargetFile> files, Map<Long, RoaringBitmap> found) {
        List<TargetFile> candidates = files.stream()
                .filter(file -> anyMayMatch(batch, file.id(), file.file().keys()))
                .toList();
        Map<Extent, Long> ids = new HashMap<>();
        candidates.forEach(file -> ids.put(Inputs.extent(file.file()), file.id()));
        ToLongFunction<KeyCache.Group> fileId = group -> requireNonNull(ids.get(Inputs.extent(group.file())));
        List<KeyCache.Group> groups = cache.groups(table, Lists.transform(candidates, TargetFile::file))
                .filter(group -> anyMayMatch(
                        batch, fileId.applyAsLong(group), group.rows().keys()))
                .toList();
        Iterator<KeySpans> all = cache.spans(table, groups);
        for (KeyCache.Group group : groups) {
            long id = fileId.applyAsLong(group);
            KeySpans spans = all.next();
            for (Probes probes : batch) {
                if (id < probes.beforeId()) {
                    spans.forEachMatch(
                            probes.keys(),
                            (_, row, count) -> found.computeIfAbsent(id, _ -> new RoaringBitmap())
                                    .add(row, (long) row + count));
                }
            }
        }
    }

    private static boolean anyMayMatch(List<Probes> batch, long fileId, KeyRange range) {
        return batch.stream().anyMatch(probes -> probes.mayMatch(fileId, range));
    }
}
