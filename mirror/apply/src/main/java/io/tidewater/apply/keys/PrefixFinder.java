package io.tidewater.apply.keys;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.Masks;
import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.key.Key;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.key.Keys;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.KeyRun;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds which of some values of a table's first key column have live rows. It reads the keys that a {@link RowFinder} reads to
 * delete those rows, so after a round that did they are in the caches.
 */
public final class PrefixFinder {
    /** A live row whose key starts with the prefix. */
    public record LiveRow(Value prefix, long fileId, int row) {}

    /** Consecutive rows of a file whose keys start with the prefix at this place. */
    private record Hit(int prefix, long fileId, int row, int count) {}

    private final Workbench bench;
    private final KeyCache cache;
    private final TableSchema table;
    private final NavigableMap<Long, TargetFile> files;
    private final Key[] prefixes;
    private final List<Value> values;

    /** The prefixes, if the key has no other column. */
    private final @Nullable KeySpans wholeKeys;

    public PrefixFinder(
            Workbench bench,
            KeyCache cache,
            TableSchema table,
            NavigableMap<Long, TargetFile> files,
            Collection<Value> sought) {
        this.bench = bench;
        this.cache = cache;
        this.table = table;
        this.files = files;
        KeyEncoding encoding = KeyEncoding.of(table);
        Map<Key, Value> sorted = new TreeMap<>();
        sought.forEach(value -> sorted.put(encoding.key(List.of(value)), value));
        prefixes = sorted.keySet().toArray(Key[]::new);
        values = List.copyOf(sorted.values());
        VectorBuilder column = VectorBuilder.of(table.keyColumns().getFirst().type(), values.size());
        values.forEach(column::addValue);
        wholeKeys = table.keyColumnIds().size() == 1 ? KeySpans.of(encoding.keys(List.of(column.build())), 0) : null;
    }

    public Set<Value> live(FileDirectory directory, DeleteVectors vectors) {
        return liveRows(directory, vectors).stream().map(LiveRow::prefix).collect(Collectors.toSet());
    }

    /** At least one for each prefix that has any. */
    public List<LiveRow> liveRows(FileDirectory directory, DeleteVectors vectors) {
        List<LiveRow> live = new ArrayList<>();
        List<TargetFile> candidates = directory
                .candidates(files, this::mayOverlap)
                .filter(file -> mayOverlap(file.file().keys()))
                .toList();
        Map<Extent, Long> ids = new HashMap<>();
        candidates.forEach(file -> ids.put(Inputs.extent(file.file()), file.id()));
        for (List<DataFile> some : Tiers.within(
                bench.limits().taskBytes(), Lists.transform(candidates, TargetFile::file), KeyCache::indexBytes)) {
            List<KeyCache.Group> groups =
                    cache.groups(table, some, group -> mayOverlap(group.rows().keys()));
            addLive(
                    cache.withSpans(table, groups, (group, spans) -> {
                        long id = requireNonNull(ids.get(Inputs.extent(group.file())));
                        return match(spans, group.rows().keys(), _ -> id);
                    }),
                    vectors,
                    live);
        }
        for (KeyRun run : directory.keyRuns()) {
            List<KeyPage.Place> places = cache.places(run.parts().stream()
                            .filter(part -> mayOverlap(part.keys()))
                            .toList())
                    .filter(place -> mayOverlap(place.keys()))
                    .toList();
            addLive(
                    cache.withPages(places, page -> match(page.spans(), page.range(), span -> page.fileIds()[span])),
                    vectors,
                    live);
        }
        return live;
    }

    private void addLive(List<List<Hit>> found, DeleteVectors vectors, List<LiveRow> live) {
        // A key run outlives some of its files.
        List<Hit> hits = found.stream()
                .flatMap(List::stream)
                .filter(hit -> files.containsKey(hit.fileId))
                .toList();
        Map<Long, Mask> masks = Masks.of(
                bench,
                vectors,
                hits.stream()
                        .map(Hit::fileId)
                        .distinct()
                        .map(id -> requireNonNull(files.get(id)))
                        .toList());
        for (Hit hit : hits) {
            long first = requireNonNull(masks.get(hit.fileId)).bitmap().nextAbsentValue(hit.row);
            if (first < (long) hit.row + hit.count) {
                live.add(new LiveRow(values.get(hit.prefix), hit.fileId, (int) first));
            }
        }
    }

    private List<Hit> match(KeySpans spans, KeyRange range, IntToLongFunction fileOfSpan) {
        List<Hit> hits = new ArrayList<>();
        if (wholeKeys != null) {
            spans.forEachMatch(wholeKeys, (span, row, first, count) -> {
                for (int i = 0; i < count; i++) {
                    hits.add(new Hit(first + i, fileOfSpan.applyAsLong(span), row + i, 1));
                }
            });
            return hits;
        }
        // A span counts up in the last column, so all its keys have one prefix.
        Keys starts = spans.starts();
        for (int at = firstReaching(range.min()); isAtMost(at, range.max()); at++) {
            for (int span = starts.lowerBound(prefixes[at]);
                    span < spans.size() && startsWith(starts.key(span), prefixes[at]);
                    span++) {
                hits.add(new Hit(at, fileOfSpan.applyAsLong(span), spans.firstRows()[span], spans.lengths()[span]));
            }
        }
        return hits;
    }

    private boolean mayOverlap(KeyRange range) {
        return isAtMost(firstReaching(range.min()), range.max());
    }

    /** The place of the first prefix that a key from this one on may have. */
    private int firstReaching(Key least) {
        int found = Arrays.binarySearch(prefixes, least);
        int at = found >= 0 ? found : ~found;
        return at > 0 && startsWith(least, prefixes[at - 1]) ? at - 1 : at;
    }

    private boolean isAtMost(int at, Key most) {
        return at < prefixes.length && prefixes[at].compareTo(most) <= 0;
    }

    private static boolean startsWith(Key key, Key prefix) {
        int length = prefix.bytes().length;
        return key.bytes().length >= length && Arrays.equals(key.bytes(), 0, length, prefix.bytes(), 0, length);
    }
}
