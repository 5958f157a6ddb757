package io.tidewater.apply.work;

import io.tidewater.table.key.LongKeys;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnChunk;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.Extent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Files that are about to be read from start to end. Small ones are fetched at once, neighbours in a pack by one request.
 * Large ones are read through a window.
 */
public final class Inputs {
    private static final int WINDOW_BYTES = 4 << 20;
    /** Fetching this much that is not needed costs less than another request. */
    private static final int GAP_BYTES = 64 << 10;

    private final Workbench bench;
    private final Map<Extent, ByteSource> fetched = new ConcurrentHashMap<>();

    public Inputs(Workbench bench, Stream<DataFile> files) {
        this.bench = bench;
        bench.request(neighbours(files.filter(file -> file.length() <= WINDOW_BYTES)), this::fetch);
    }

    /** The heap that a file takes from now until it has been read. */
    public static long fetchedBytes(DataFile file) {
        return file.length() <= WINDOW_BYTES ? file.length() : 0;
    }

    /** The further heap that it takes while these columns are being read and merged. */
    public static long openBytes(DataFile file, List<Column> columns) {
        boolean longKeys =
                Math.max(file.keys().min().bytes().length, file.keys().max().bytes().length) > LongKeys.SHORT_BYTES;
        return file.groupBytesWith(columns)
                + (longKeys ? LongKeys.mergeBytes(file.groupBytes()) : 0)
                + (file.length() <= WINDOW_BYTES ? 0 : (long) WINDOW_BYTES);
    }

    public static Extent extent(DataFile file) {
        return Extent.of(file);
    }

    public ParquetReader open(DataFile file) {
        ByteSource whole = fetched.remove(extent(file));
        if (whole != null) {
            return ParquetReader.open(file, whole);
        }
        ByteSource remote = ByteSource.of(bench.environment(), bench.store(), file);
        FileIndex index = FileIndex.read(file, remote);
        return new ParquetReader(index, new Window(remote, index.rowGroups()));
    }

    private static List<List<DataFile>> neighbours(Stream<DataFile> files) {
        List<List<DataFile>> groups = new ArrayList<>();
        for (DataFile file : files.sorted(Comparator.comparing(DataFile::object).thenComparingLong(DataFile::offset))
                .toList()) {
            DataFile previous = groups.isEmpty() ? file : groups.getLast().getLast();
            if (groups.isEmpty()
                    || !previous.object().equals(file.object())
                    || file.offset() - previous.offset() - previous.length() > GAP_BYTES) {
                groups.add(new ArrayList<>());
            }
            groups.getLast().add(file);
        }
        return groups;
    }

    private Extent fetch(List<DataFile> files) {
        long start = files.getFirst().offset();
        Extent range = new Extent(
                files.getFirst().object(),
                start,
                Math.toIntExact(files.getLast().offset() + files.getLast().length() - start));
        byte[] bytes = range.read(bench.environment(), bench.store());
        for (DataFile file : files) {
            int from = (int) (file.offset() - start);
            // A copy, so that the gaps are not kept.
            fetched.put(
                    extent(file),
                    ByteSource.of(
                            files.size() == 1 ? bytes : Arrays.copyOfRange(bytes, from, from + file.length()), 0));
        }
        return range;
    }

    /** Holds a few row groups, from the one that is being read. Their columns may lie far apart, and are fetched side by side. */
    private final class Window implements ByteSource {
        private final ByteSource remote;
        private final List<RowGroup> groups;
        private ByteSource held;
        private Set<ColumnChunk> heldChunks = Set.of();

        Window(ByteSource remote, List<RowGroup> groups) {
            this.remote = remote;
            this.groups = groups;
            this.held = remote;
        }

        @Override
        public byte[] read(int offset, int length) {
            return remote.read(offset, length);
        }

        @Override
        public ByteSource gathered(List<ColumnChunk> chunks) {
            if (!heldChunks.containsAll(chunks)) {
                held = remote;
                heldChunks = windowFrom(chunks.getFirst());
                List<ByteRange> ranges = ByteRange.covering(heldChunks, GAP_BYTES, Integer.MAX_VALUE);
                held = ByteSource.of(
                        ranges, bench.request(ranges, range -> remote.fetched(range.from(), range.length())));
            }
            return held;
        }

        private Set<ColumnChunk> windowFrom(ColumnChunk first) {
            Set<ColumnChunk> chunks = new HashSet<>();
            long bytes = 0;
            for (RowGroup group : groups) {
                if (bytes > 0 || first.equals(group.chunk(first.stats().columnId()))) {
                    bytes += group.length();
                    if (bytes > WINDOW_BYTES && !chunks.isEmpty()) {
                        break;
                    }
                    chunks.addAll(group.chunks());
                }
            }
            return chunks;
        }
    }
}
