package io.tidewater.apply.keys;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.key.Key;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.Keys;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.KeyRun;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.Mask;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** The keys of files by row group, as far as they fit in memory. What the {@link KeyDisk} lacks too costs one request for each group. */
public final class KeyCache {
    private static final int CACHED_PER_TASK = 8;

    /** The collector gives whole regions of this size to an array that fills half of one. */
    private static final int REGION_BYTES = 8 << 20;

    private sealed interface Name {
        Extent extent();
    }

    private record GroupsOf(Extent extent) implements Name {}

    private record SpansOf(Extent extent, int group) implements Name {}

    private record OutlineOf(Extent extent) implements Name {}

    private record PagesOf(Extent extent) implements Name {}

    private record PageAt(Extent extent) implements Name {}

    private record Directory(List<KeyPage.Place> pages) {}

    /**
     * What a REWRITES segment's operations say about its rows.
     *
     * @param dead deletes, and all but the last row of each key
     * @param fresh the rows of keys whose first change is an insert, and which so replace nothing
     */
    public record Outline(Mask dead, Mask fresh) {}

    private record Held(Object value, long bytes) {}

    /** One row group of a file. */
    public record Group(DataFile file, RowGroup rows) {}

    private final Workbench bench;
    private final KeyReader decoder;
    private final KeyDisk disk;
    private final Cache<Name, Held> cache;
    private final LongAdder groupsRead = new LongAdder();

    public KeyCache(Workbench bench, KeyDisk disk) {
        this(bench, disk, bench.limits().keyCacheBytes());
    }

    public KeyCache(Workbench bench, KeyDisk disk, long bytes) {
        this.disk = disk;
        this.bench = bench;
        this.decoder = new KeyReader(bench);
        this.cache = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(bytes)
                .weigher((Name _, Held held) -> (int) Math.min(Integer.MAX_VALUE, 200 + inRegions(held.bytes())))
                .build();
    }

    private static long inRegions(long bytes) {
        return bytes < REGION_BYTES / 2 ? bytes : Math.ceilDiv(bytes, REGION_BYTES) * REGION_BYTES;
    }

    /** How many row groups and pages of key runs had to be read from the store. */
    public long groupsRead() {
        return groupsRead.sum();
    }

    public long cachedBytes() {
        return cache.policy().eviction().orElseThrow().weightedSize().orElseThrow();
    }

    /** Drops what it knows of other files and pages than these. */
    public void retain(Predicate<Extent> wanted) {
        cache.asMap().keySet().removeIf(name -> !wanted.test(name.extent()));
    }

    /** Takes the keys of a file that was just written. */
    public void learn(TableSchema table, DataFile file, ParquetReader reader) {
        remember(table, file, reader.index());
        for (RowGroup group : reader.index().rowGroups()) {
            read(table, new Group(file, group), reader.source());
        }
    }

    /** The same for one that another node wrote, in two requests where lookups would make one for each row group. */
    public void fetch(TableSchema table, DataFile file) {
        FileIndex index = FileIndex.read(file, source(file));
        learn(table, file, new ParquetReader(index, keysIn(table, index.rowGroups(), source(file))));
    }

    static ByteSource keysIn(TableSchema table, List<RowGroup> groups, ByteSource file) {
        return file.gathered(groups.stream()
                .flatMap(group -> group.chunks(table.keyColumns()).stream())
                .toList());
    }

    public boolean knows(DataFile file) {
        return cache.asMap().containsKey(new GroupsOf(Inputs.extent(file)));
    }

    /** Like {@link #learn}, for a REWRITES segment. */
    public Outline learnRewrites(TableSchema table, DataFile file, ParquetReader reader) {
        remember(table, file, reader.index());
        RoaringBitmap dead = new RoaringBitmap();
        RoaringBitmap fresh = new RoaringBitmap();
        Optional<Key> lastKey = Optional.empty();
        for (RowGroup group : reader.index().rowGroups()) {
            Keys keys = decoder.read(table, group, reader.source(), decoded -> {
                remember(new Group(file, group), decoded);
                return decoded;
            });
            BytesVector operations = (BytesVector) group.read(reader.source(), ChangeColumns.OPERATION);
            for (int index = 0; index < keys.size(); index++) {
                int row = group.firstRow() + index;
                Operation operation = ChangeColumns.operation(operations, index);
                boolean repeats = index > 0
                        ? keys.compare(index - 1, keys, index) == 0
                        : lastKey.isPresent() && keys.compare(0, lastKey.get()) == 0;
                if (repeats) {
                    dead.add(row - 1);
                }
                if (repeats ? fresh.contains(row - 1) : operation == Operation.INSERT) {
                    fresh.add(row);
                }
                if (operation == Operation.DELETE) {
                    dead.add(row);
                }
            }
            lastKey = Optional.of(keys.key(keys.size() - 1));
        }
        Outline outline = new Outline(Mask.wrap(dead), Mask.wrap(fresh));
        cache.put(
                new OutlineOf(Inputs.extent(file)),
                new Held(
                        outline,
                        outline.dead().retainedBytes() + outline.fresh().retainedBytes()));
        return outline;
    }

    public Outline outline(TableSchema table, Segment segment) {
        DataFile file = segment.file();
        if (segment.deadRows() == 0) {
            return new Outline(Mask.NONE, Mask.NONE);
        }
        Held held = cache.getIfPresent(new OutlineOf(Inputs.extent(file)));
        return held != null
                ? (Outline) held.value()
                : learnRewrites(table, file, new Inputs(bench, Stream.of(file)).open(file));
    }

    /** The pages of these parts of a key run, in order. */
    Stream<KeyPage.Place> places(List<KeyRun.Part> parts) {
        return load(parts, part -> new PagesOf(part.directory()), Directory.class, part -> {
                    Directory directory = new Directory(KeyPage.decodeDirectory(
                            part.directory().object(),
                            fromDisk(part.directory())
                                    .orElseGet(() -> part.directory().read(bench.environment(), bench.store()))));
                    cache.put(
                            new PagesOf(part.directory()),
                            new Held(
                                    directory,
                                    part.directory().length()
                                            + 200L * directory.pages().size()));
                    return directory;
                })
                .stream()
                .flatMap(directory -> directory.pages().stream());
    }

    /** Gives what the function makes of each page, in no order. */
    <R> List<R> withPages(List<KeyPage.Place> places, Function<KeyPage, R> use) {
        return visit(
                places,
                place -> new PageAt(place.extent()),
                place -> place.extent().length(),
                place -> use.apply(page(place)));
    }

    /** The row groups of the file, in order. */
    public List<Group> groups(TableSchema table, DataFile file) {
        FileIndex index = held(new GroupsOf(Inputs.extent(file)), FileIndex.class)
                .orElseGet(() -> remember(
                        table,
                        file,
                        FileIndex.read(
                                file,
                                (offset, length) -> disk.read(KeyDisk.Owner.of(file), KeyStocker.INDEX)
                                        .orElseGet(() -> source(file).read(offset, length)))));
        return index.rowGroups().stream().map(rows -> new Group(file, rows)).toList();
    }

    /** The row groups of the files that pass the test, in no order. Nothing is kept of the others but in the cache. */
    List<Group> groups(TableSchema table, List<DataFile> files, Predicate<Group> test) {
        return visit(
                        files,
                        file -> new GroupsOf(Inputs.extent(file)),
                        KeyCache::indexBytes,
                        file -> groups(table, file).stream().filter(test).toList())
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Gives what the function makes of each group's keys, in no order. */
    <R> List<R> withSpans(TableSchema table, List<Group> groups, BiFunction<Group, KeySpans, R> use) {
        return visit(groups, KeyCache::name, keyBytes(table), group -> use.apply(group, spans(table, group)));
    }

    /** The keys of each group. They are fetched a wave at a time, as the iterator is read. */
    public Iterator<KeySpans> spans(TableSchema table, List<Group> groups) {
        return Iterators.concat(Iterators.transform(
                Tiers.within(bench.limits().taskBytes(), groups, keyBytes(table))
                        .iterator(),
                wave -> load(wave, KeyCache::name, KeySpans.class, group -> spans(table, group))
                        .iterator()));
    }

    private KeySpans spans(TableSchema table, Group group) {
        return held(name(group), KeySpans.class)
                .or(() -> disk.read(KeyDisk.Owner.of(group.file()), group.rows().index())
                        .map(bytes -> decoder.page(bytes).spans()))
                .orElseGet(() -> {
                    groupsRead.increment();
                    return read(table, group, source(group.file()));
                });
    }

    private KeySpans read(TableSchema table, Group group, ByteSource file) {
        return decoder.read(table, group.rows(), file, keys -> remember(group, keys));
    }

    private KeyPage page(KeyPage.Place place) {
        return held(new PageAt(place.extent()), KeyPage.class)
                .or(() -> fromDisk(place.extent()).map(decoder::page))
                .orElseGet(() -> {
                    groupsRead.increment();
                    KeyPage page = decoder.page(place.extent().read(bench.environment(), bench.store()));
                    cache.put(new PageAt(place.extent()), new Held(page, page.retainedBytes()));
                    return page;
                });
    }

    private Optional<byte[]> fromDisk(Extent ofKeyRun) {
        return disk.read(KeyDisk.Owner.ofKeyRun(ofKeyRun), ofKeyRun.offset());
    }

    /** Roughly the heap that the file's index takes once decoded. */
    static long indexBytes(DataFile file) {
        return 4L * file.indexLength();
    }

    /** The most heap that a group's keys take once decoded. Those with strings may be all of their rows. */
    static ToLongFunction<Group> keyBytes(TableSchema table) {
        return KeyEncoding.of(table).isFixedWidth()
                ? group -> group.file().groupBytes() / 2
                : group -> keyBytes(group.file());
    }

    /** The same for any group of a file whose key has strings. */
    public static long keyBytes(DataFile file) {
        return inRegions(file.groupBytes());
    }

    /**
     * Runs a task that loads what it needs for each item. Those whose needs are cached go first, before the others' reads
     * can evict them. No read waits for another, and what it has loaded is free once its task ends.
     */
    private <T, R> List<R> visit(List<T> items, Function<T, Name> name, ToLongFunction<T> bytes, Function<T, R> task) {
        List<T> cached = new ArrayList<>();
        List<T> missing = new ArrayList<>();
        items.forEach(item -> (cache.asMap().containsKey(name.apply(item)) ? cached : missing).add(item));
        List<R> results = new ArrayList<>();
        bench.compute(
                        Lists.partition(cached, CACHED_PER_TASK),
                        some -> some.stream().map(task).toList())
                .forEach(results::addAll);
        results.addAll(
                bench.lookUp(missing, missing.stream().mapToLong(bytes).max().orElse(0), task));
        return results;
    }

    /** No lock is held while the store is asked, and threads are used only for what is missing. */
    private <T, V> List<V> load(List<T> wanted, Function<T, Name> name, Class<V> type, Function<T, V> read) {
        List<Optional<V>> held =
                wanted.stream().map(item -> held(name.apply(item), type)).toList();
        Iterator<V> missing = bench.request(
                        IntStream.range(0, held.size())
                                .filter(i -> held.get(i).isEmpty())
                                .mapToObj(wanted::get)
                                .toList(),
                        read)
                .iterator();
        return held.stream().map(value -> value.orElseGet(missing::next)).toList();
    }

    private <V> Optional<V> held(Name name, Class<V> type) {
        return Optional.ofNullable(cache.getIfPresent(name)).map(found -> type.cast(found.value()));
    }

    private FileIndex remember(TableSchema table, DataFile file, FileIndex index) {
        FileIndex keysOnly = new FileIndex(index.rowGroups().stream()
                .map(group -> new RowGroup(
                        group.object(),
                        group.index(),
                        group.firstRow(),
                        group.rows(),
                        group.keys(),
                        group.chunks().stream()
                                .filter(chunk -> table.keyColumnIds()
                                        .contains(chunk.stats().columnId()))
                                .toList()))
                .toList());
        cache.put(new GroupsOf(Inputs.extent(file)), new Held(keysOnly, keysOnly.retainedBytes()));
        return keysOnly;
    }

    private KeySpans remember(Group group, Keys keys) {
        KeySpans spans = KeySpans.of(keys, group.rows().firstRow());
        cache.put(name(group), new Held(spans, spans.retainedBytes()));
        return spans;
    }

    private static Name name(Group group) {
        return new SpansOf(Inputs.extent(group.file()), group.rows().index());
    }

    private ByteSource source(DataFile file) {
        return ByteSource.of(bench.environment(), bench.store(), file);
    }
}
