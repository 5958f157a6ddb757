package io.tidewater.apply.keys;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.Masks;
import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.KeyRun;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.Mask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds rows by key in the files of one table.
 *
 * <p>It looks first in the files that no key run covers, which are the recent ones and those with tight ranges. It reads
 * only the row groups whose range holds a key that it seeks, and each once for as many keys as fit in memory. A key has
 * one live row at most, so only the keys that are still missing go on to the key runs, largest first.
 */
public final class RowFinder {
    /** Each wave of files waits for the store twice. Only the keys of a large index are kept, so a few always fit. */
    private static final int LEAST_FILES_AT_ONCE = 8;

    /** The keys in some rows of a file, to be found in the files whose ids are below {@code beforeId}. */
    public record Sought(DataFile file, RoaringBitmap rows, long beforeId) {}

    /** Consecutive rows of a target file that have the keys of consecutive rows of a sought one. They may be deleted. */
    public record Match(long fileId, int row, DataFile sought, int soughtRow, int count) {}

    private record Probes(DataFile file, KeySpans keys, long beforeId) {}

    /** Consecutive rows of a file that have the keys in consecutive rows of the probes with this index. */
    private record Hit(long fileId, int row, int probes, int probeRow, int count) {}

    /** The rows that a search has found, by file id. Only one that goes on to key runs, or is watched, needs each hit. */
    private final class Findings {
        final Map<Long, RoaringBitmap> rows;
        final List<Hit> hits = new ArrayList<>();

        Findings(Map<Long, RoaringBitmap> rows) {
            this.rows = rows;
        }

        void add(Hit hit) {
            rowsOf(hit.fileId()).add(hit.row(), (long) hit.row() + hit.count());
            if (watcher.isPresent() || !directory.keyRuns().isEmpty()) {
                hits.add(hit);
            }
        }

        void addAll(Findings other) {
            other.rows.forEach((fileId, found) -> rowsOf(fileId).or(found));
            hits.addAll(other.hits);
        }

        private RoaringBitmap rowsOf(long fileId) {
            return rows.computeIfAbsent(fileId, _ -> new RoaringBitmap());
        }
    }

    private final Workbench bench;
    private final KeyCache cache;
    private final DeleteVectors vectors;
    private final TableSchema table;
    private final NavigableMap<Long, TargetFile> files;
    private final FileDirectory directory;
    private Optional<Consumer<List<Match>>> watcher = Optional.empty();

    public RowFinder(
            Workbench bench,
            KeyCache cache,
            DeleteVectors vectors,
            TableSchema table,
            NavigableMap<Long, TargetFile> files,
            FileDirectory directory) {
        this.bench = bench;
        this.cache = cache;
        this.vectors = vectors;
        this.table = table;
        this.files = files;
        this.directory = directory;
    }

    /** The watcher, if there is one, is given all that it finds, a part at a time. */
    public RowFinder watchedBy(Optional<Consumer<List<Match>>> newWatcher) {
        watcher = newWatcher;
        return this;
    }

    /** Adds the live rows that have these keys, and perhaps deleted ones, to {@code found}, by file id. */
    public void find(List<Sought> sought, Map<Long, RoaringBitmap> found) {
        long budget = bench.limits().taskBytes() / 2;
        List<Probes> batch = new ArrayList<>();
        long bytes = 0;
        for (Sought source : sought) {
            List<KeyCache.Group> groups = cache.groups(table, source.file()).stream()
                    .filter(group -> source.rows()
                            .intersects(group.rows().firstRow(), group.rows().endRow()))
                    .toList();
            List<KeySpans> parts = new ArrayList<>();
            for (Iterator<KeySpans> all = cache.spans(table, groups); all.hasNext(); ) {
                parts.add(all.next().select(source.rows(), true));
                bytes += parts.getLast().retainedBytes();
                if (bytes >= budget || !all.hasNext()) {
                    batch.add(new Probes(source.file(), KeySpans.concat(parts), source.beforeId()));
                    parts.clear();
                }
                if (bytes >= budget) {
                    search(batch, found);
                    batch.clear();
                    bytes = 0;
                }
            }
        }
        if (!batch.isEmpty()) {
            search(batch, found);
        }
    }

    private void search(List<Probes> batch, Map<Long, RoaringBitmap> found) {
        Findings findings = new Findings(found);
        searchFiles(batch, findings);
        report(batch, findings.hits);
        List<Probes> missing = batch;
        for (KeyRun run : directory.keyRuns()) {
            missing = withoutLive(missing, findings.hits);
            findings.hits.clear();
            try {
                searchRun(run, missing, findings);
            } catch (MissingFileException | CorruptDataException e) {
                throw new UnreadableRunException(table.id(), run.id(), e);
            }
            report(batch, findings.hits);
        }
    }

    private void report(List<Probes> batch, List<Hit> hits) {
        watcher.ifPresent(it -> it.accept(Lists.transform(
                hits,
                hit -> new Match(
                        hit.fileId(), hit.row(), batch.get(hit.probes()).file(), hit.probeRow(), hit.count()))));
    }

    private void searchFiles(List<Probes> batch, Findings findings) {
        List<TargetFile> candidates = directory
                .candidates(files, range -> mayMatch(batch, 0, range))
                .filter(file -> mayMatch(batch, file.id(), file.file().keys()))
                .toList();
        Map<Extent, Long> ids = new HashMap<>();
        candidates.forEach(file -> ids.put(Inputs.extent(file.file()), file.id()));
        ToLongFunction<KeyCache.Group> fileId = group -> requireNonNull(ids.get(Inputs.extent(group.file())));
        // At worst every row group of these files is listed before any is read.
        long budget = bench.limits().taskBytes();
        for (List<DataFile> some : Tiers.within(
                budget,
                Lists.transform(candidates, TargetFile::file),
                file -> Math.min(KeyCache.indexBytes(file), budget / LEAST_FILES_AT_ONCE))) {
            List<KeyCache.Group> groups = cache.groups(
                    table,
                    some,
                    group -> mayMatch(
                            batch, fileId.applyAsLong(group), group.rows().keys()));
            cache.withSpans(table, groups, (group, spans) -> {
                        long id = fileId.applyAsLong(group);
                        return match(spans, _ -> id, batch);
                    })
                    .forEach(findings::addAll);
        }
    }

    private void searchRun(KeyRun run, List<Probes> batch, Findings findings) {
        List<KeyRun.Part> parts = run.parts().stream()
                .filter(part -> mayMatch(batch, 0, part.keys()))
                .toList();
        List<KeyPage.Place> places = cache.places(parts)
                .filter(place -> mayMatch(batch, 0, place.keys()))
                .toList();
        cache.withPages(places, page -> match(page.spans(), span -> page.fileIds()[span], batch))
                .forEach(findings::addAll);
    }

    private Findings match(KeySpans spans, IntToLongFunction fileOfSpan, List<Probes> batch) {
        Findings findings = new Findings(new TreeMap<>());
        for (int i = 0; i < batch.size(); i++) {
            int index = i;
            spans.forEachMatch(batch.get(index).keys(), (span, row, probeRow, count) -> {
                long id = fileOfSpan.applyAsLong(span);
                // A key run outlives some of its files.
                if (id < batch.get(index).beforeId() && (findings.rows.containsKey(id) || files.containsKey(id))) {
                    findings.add(new Hit(id, row, index, probeRow, count));
                }
            });
        }
        return findings;
    }

    private List<Probes> withoutLive(List<Probes> batch, List<Hit> hits) {
        List<Long> ids = hits.stream().map(Hit::fileId).distinct().toList();
        Map<Long, Mask> deleted = Masks.of(bench, vectors, Lists.transform(ids, id -> requireNonNull(files.get(id))));
        List<RoaringBitmap> settled =
                batch.stream().map(_ -> new RoaringBitmap()).toList();
        for (Hit hit : hits) {
            RoaringBitmap dead = requireNonNull(deleted.get(hit.fileId())).bitmap();
            for (int i = 0; i < hit.count(); i++) {
                if (!dead.contains(hit.row() + i)) {
                    settled.get(hit.probes()).add(hit.probeRow() + i);
                }
            }
        }
        return IntStream.range(0, batch.size())
                .mapToObj(i -> new Probes(
                        batch.get(i).file(),
                        batch.get(i).keys().select(settled.get(i), false),
                        batch.get(i).beforeId()))
                .toList();
    }

    private static boolean mayMatch(List<Probes> batch, long fileId, KeyRange range) {
        return batch.stream()
                .anyMatch(probes -> fileId < probes.beforeId() && probes.keys().mayOverlap(range));
    }
}
