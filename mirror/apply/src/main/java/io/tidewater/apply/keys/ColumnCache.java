package io.tidewater.apply.keys;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterators;
import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnChunk;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.Extent;
import io.tidewater.table.vector.ColumnVector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Single columns of files, as they are stored: those by which children find their tenants. They come from a little memory, then
 * from the {@link KeyDisk}, and then from the store.
 */
public final class ColumnCache {
    private static final int WINDOW_BYTES = 2 << 20;

    /** Of the memory for keys. It is for the files that are too young for the disk. */
    private static final int MEMORY_SHARE = 16;

    /** So the values of replaced files soon go. */
    private static final Duration KEPT = Duration.ofMinutes(10);

    /** @param group a row group's number, or {@link KeyStocker#INDEX} */
    private record Name(Extent file, int columnId, long group) {}

    private final Workbench bench;
    private final KeyDisk disk;
    private final Cache<Name, FileIndex> indexes;
    private final Cache<Name, byte[]> chunks;

    public ColumnCache(Workbench bench, KeyDisk disk) {
        this.bench = bench;
        this.disk = disk;
        indexes = builder(bench)
                .weigher((Name _, FileIndex index) -> (int) index.retainedBytes())
                .build();
        chunks = builder(bench)
                .weigher((Name _, byte[] bytes) -> 200 + bytes.length)
                .build();
    }

    private static Caffeine<Object, Object> builder(Workbench bench) {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .ticker(bench.environment()::nanoTime)
                .expireAfterAccess(KEPT)
                .maximumWeight(bench.limits().keyCacheBytes() / MEMORY_SHARE / 2);
    }

    /** About the most heap that a read of one of these files holds at a time. */
    public static long readBytes(List<DataFile> files, Column column) {
        return 2L * WINDOW_BYTES
                + files.stream()
                        .filter(_ -> !column.type().isLong())
                        .mapToLong(DataFile::groupBytes)
                        .max()
                        .orElse(0);
    }

    /** Gives the column's values in the row groups that pass the test, in no order. */
    public void read(DataFile file, Column column, Predicate<RowGroup> test, BiConsumer<RowGroup, ColumnVector> use) {
        KeyDisk.Owner owner = KeyDisk.Owner.of(file, column);
        List<RowGroup> missing = new ArrayList<>();
        for (RowGroup group : index(file, column).rowGroups()) {
            if (test.test(group)) {
                Optional.ofNullable(chunks.getIfPresent(name(file, column, group.index())))
                        .or(() -> disk.read(owner, group.index()))
                        .ifPresentOrElse(
                                bytes -> use.accept(group, decode(group, column, bytes)), () -> missing.add(group));
            }
        }
        for (List<RowGroup> window : Tiers.within(WINDOW_BYTES, missing, RowGroup::length)) {
            ByteSource fetched = chunksIn(window, column, source(bench, file));
            for (RowGroup group : window) {
                byte[] bytes = bytesOf(group, column, fetched);
                use.accept(group, decode(group, column, bytes));
                chunks.put(name(file, column, group.index()), bytes);
            }
        }
    }

    /** Takes two requests, since a file is laid out by column. */
    static void stock(Workbench bench, KeyDisk disk, DataFile file, Column column) {
        ByteSource source = source(bench, file);
        byte[] index = source.read(file.indexOffset(), file.indexLength());
        List<RowGroup> groups = FileIndex.read(file, (_, _) -> index).rowGroups();
        ByteSource fetched = chunksIn(groups, column, source);
        disk.write(
                KeyDisk.Owner.of(file, column),
                LongStream.range(KeyStocker.INDEX, groups.size()).toArray(),
                Iterators.concat(Iterators.singletonIterator(index), Iterators.transform(groups.iterator(), group -> {
                    // Damage on the way here must not be kept.
                    byte[] bytes = bytesOf(group, column, fetched);
                    decode(group, column, bytes);
                    return bytes;
                })));
    }

    /** Its groups have only this column's chunk. */
    private FileIndex index(DataFile file, Column column) {
        Name name = name(file, column, KeyStocker.INDEX);
        FileIndex held = indexes.getIfPresent(name);
        if (held != null) {
            return held;
        }
        FileIndex whole = FileIndex.read(
                file,
                (offset, length) -> disk.read(KeyDisk.Owner.of(file, column), KeyStocker.INDEX)
                        .orElseGet(() -> source(bench, file).read(offset, length)));
        var narrow = new FileIndex(whole.rowGroups().stream()
                .map(group -> new RowGroup(
                        group.object(),
                        group.index(),
                        group.firstRow(),
                        group.rows(),
                        group.keys(),
                        group.chunks(List.of(column))))
                .toList());
        indexes.put(name, narrow);
        return narrow;
    }

    private static ByteSource chunksIn(List<RowGroup> groups, Column column, ByteSource file) {
        return file.gathered(groups.stream()
                .flatMap(group -> group.chunks(List.of(column)).stream())
                .toList());
    }

    /** None if the file is older than the column. */
    private static byte[] bytesOf(RowGroup group, Column column, ByteSource file) {
        List<ColumnChunk> own = group.chunks(List.of(column));
        return own.isEmpty()
                ? new byte[0]
                : file.read(own.getFirst().offset(), own.getFirst().length());
    }

    private static ColumnVector decode(RowGroup group, Column column, byte[] chunk) {
        List<ColumnChunk> own = group.chunks(List.of(column));
        return group.read(
                ByteSource.of(chunk, own.isEmpty() ? 0 : -own.getFirst().offset()), column);
    }

    private static Name name(DataFile file, Column column, long group) {
        return new Name(Inputs.extent(file), column.id(), group);
    }

    private static ByteSource source(Workbench bench, DataFile file) {
        return ByteSource.of(bench.environment(), bench.store(), file);
    }
}
