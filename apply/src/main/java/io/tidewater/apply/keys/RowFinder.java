package io.tidewater.apply.keys;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.Limits;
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
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/** Finds rows by key in the files of one table. It reads only the row groups whose key range holds a key that it seeks. */
public final class RowFinder {
    private final KeyCache cache;
    private final Limits limits;
    private final TableSchema table;

    public RowFinder(KeyCache cache, Limits limits, TableSchema table) {
        this.cache = cache;
        this.limits = limits;
        this.table = table;
    }

    /** Hands over the keys in the chosen rows of a file, in parts of bounded size. */
    public void forKeysOf(DataFile file, RoaringBitmap rows, Consumer<KeySpans> action) {
        List<KeyCache.Group> groups = cache.groups(table, List.of(file))
                .filter(group ->
                        rows.intersects(group.rows().firstRow(), group.rows().endRow()))
                .toList();
        List<KeySpans> part = new ArrayList<>();
        long bytes = 0;
        for (Iterator<KeySpans> all = cache.spans(table, groups); all.hasNext(); ) {
            part.add(
                    rows.getCardinality() == file.rows()
                            ? all.next()
                            : all.next().select(rows, true));
            bytes += part.getLast().retainedBytes();
            if (bytes >= limits.taskBytes() / 4 || !all.hasNext()) {
                action.accept(KeySpans.concat(part));
                part.clear();
                bytes = 0;
            }
        }
    }

    /** Adds the rows that have these keys, deleted ones included, to {@code found}, by file id. */
    public void find(KeySpans keys, Collection<TargetFile> files, Map<Long, RoaringBitmap> found) {
        List<TargetFile> candidates = files.stream()
                .filter(file -> keys.mayOverlap(file.file().keys()))
                .toList();
        Map<Extent, Long> ids = new HashMap<>();
        candidates.forEach(file -> ids.put(Inputs.extent(file.file()), file.id()));
        List<KeyCache.Group> groups = cache.groups(table, Lists.transform(candidates, TargetFile::file))
                .filter(group -> keys.mayOverlap(group.rows().keys()))
                .toList();
        Iterator<KeySpans> spans = cache.spans(table, groups);
        for (KeyCache.Group group : groups) {
            Long id = requireNonNull(ids.get(Inputs.extent(group.file())));
            spans.next()
                    .forEachMatch(
                            keys,
                            (_, row, count) -> found.computeIfAbsent(id, _ -> new RoaringBitmap())
                                    .add(row, (long) row + count));
        }
    }
}
