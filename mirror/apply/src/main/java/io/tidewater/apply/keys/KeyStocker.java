package io.tidewater.apply.keys;

import com.google.common.collect.Iterators;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.KeyRun;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Brings the keys of old files to the node's disk ahead of need, and the tenants of those rows that have children, so that an
 * update of an old row costs no request. A standby does it too, and so takes over warm.
 */
public final class KeyStocker {
    /** The number of a file's index among its pieces. Each row group's is its own. */
    static final long INDEX = -1;

    private static final Duration REST = Duration.ofSeconds(5);
    private static final int AT_ONCE = 32;

    /** Compaction soon replaces a younger file, whose keys the committer still has in memory. */
    private static final long YOUNG_MICROS = TimeUnit.MINUTES.toMicros(2);

    private final Workbench bench;
    private final KeyDisk disk;

    public KeyStocker(Workbench bench, KeyDisk disk) {
        this.bench = bench;
        this.disk = disk;
    }

    /**
     * Returns how long to wait before the next step.
     *
     * @param ancestors those whose replaced rows apply compares with their successors
     */
    public Duration step(MirrorState state, List<Ancestor> ancestors) {
        Map<KeyDisk.Owner, Runnable> wanted = new LinkedHashMap<>();
        long oldEnough = state.applied().head().commitTimeMicros() - YOUNG_MICROS;
        for (TableState table : state.tables().values()) {
            if (isSearched(table)) {
                list(table, oldEnough, wanted);
            }
        }
        for (Ancestor ancestor : ancestors) {
            TableState table = state.table(ancestor.tableId());
            Column next = table.schema().column(ancestor.nextColumnId()).orElseThrow();
            for (TargetFile target : isSearched(table) ? table.files().values() : List.<TargetFile>of()) {
                if (target.lineage().firstCommitMicros() <= oldEnough) {
                    wanted.put(
                            KeyDisk.Owner.of(target.file(), next),
                            () -> ColumnCache.stock(bench, disk, target.file(), next));
                }
            }
        }
        disk.retain(wanted.keySet());
        if (!disk.hasRoom()) {
            return REST;
        }
        List<Runnable> missing = wanted.entrySet().stream()
                .filter(entry -> !disk.has(entry.getKey()))
                .limit(AT_ONCE)
                .map(Map.Entry::getValue)
                .toList();
        bench.lookUp(missing, bench.limits().fileBytes(), stock -> {
            try {
                if (disk.hasRoom()) {
                    stock.run();
                }
            } catch (MissingFileException _) {
                // Replaced since this state.
            }
            return stock;
        });
        return missing.size() == AT_ONCE ? Duration.ZERO : REST;
    }

    /** A table that is only inserted into is never searched. */
    private static boolean isSearched(TableState table) {
        return table.files().values().stream().anyMatch(file -> file.deletes().count() > 0);
    }

    private void list(TableState table, long oldEnough, Map<KeyDisk.Owner, Runnable> wanted) {
        Set<Long> inRuns = new HashSet<>();
        for (KeyRun run : table.keyRuns().values()) {
            inRuns.addAll(run.fileIds());
            run.parts().forEach(part -> wanted.put(KeyDisk.Owner.ofKeyRun(part.directory()), () -> stock(part)));
        }
        for (TargetFile target : table.files().values()) {
            if (!inRuns.contains(target.id()) && target.lineage().firstCommitMicros() <= oldEnough) {
                wanted.put(KeyDisk.Owner.of(target.file()), () -> stock(table.schema(), target.file()));
            }
        }
    }

    private void stock(TableSchema table, DataFile file) {
        ByteSource source = ByteSource.of(bench.environment(), bench.store(), file);
        byte[] index = source.read(file.indexOffset(), file.indexLength());
        List<RowGroup> groups = FileIndex.read(file, (_, _) -> index).rowGroups();
        ByteSource keys = KeyCache.keysIn(table, groups, source);
        disk.write(
                KeyDisk.Owner.of(file),
                LongStream.range(INDEX, groups.size()).toArray(),
                Iterators.concat(
                        Iterators.singletonIterator(index),
                        Iterators.transform(
                                groups.iterator(),
                                group -> new KeyReader(bench)
                                        .read(
                                                table,
                                                group,
                                                keys,
                                                decoded -> KeyPage.of(KeySpans.of(decoded, group.firstRow()), 0)
                                                        .encode()))));
    }

    private void stock(KeyRun.Part part) {
        Extent directory = part.directory();
        byte[] object = new Extent(directory.object(), 0, Math.toIntExact(directory.offset() + directory.length()))
                .read(bench.environment(), bench.store());
        Function<Extent, byte[]> slice =
                extent -> ByteSource.of(object, extent.offset()).read(0, extent.length());
        List<Extent> pieces = Stream.concat(
                        KeyPage.decodeDirectory(directory.object(), slice.apply(directory)).stream()
                                .map(KeyPage.Place::extent),
                        Stream.of(directory))
                .toList();
        disk.write(
                KeyDisk.Owner.ofKeyRun(directory),
                pieces.stream().mapToLong(Extent::offset).toArray(),
                pieces.stream().map(slice).iterator());
    }
}
