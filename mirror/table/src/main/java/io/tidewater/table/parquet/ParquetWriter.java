package io.tidewater.table.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.key.Key;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.key.Keys;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.RowPicks;
import io.tidewater.table.vector.Scratch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Builds one file in memory from blocks of any size or from single rows, which together must be sorted by key. Only the key's columns are
 * required, because a delete is NULL in the others.
 */
public final class ParquetWriter {
    /** Small, so that a lookup by key decodes little. */
    public static final int ROW_GROUP_ROWS = Scratch.ROWS;
    /** A row group ends with the row that takes its strings past this size. */
    public static final long ROW_GROUP_STRING_BYTES = 16 << 20;

    static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

    private final List<Column> columns;
    private final List<Integer> keyColumnIds;
    private final Optional<KeyEncoding> keyEncoding;
    private final StandardFooter footer;
    private final ByteOutput file = new ByteOutput(4096);
    private final List<RowGroup> groups = new ArrayList<>();
    private final List<List<ChunkEncoder.Written>> written = new ArrayList<>();
    private final ChunkBuffer[] buffers;
    private int bufferedRows;
    private long bufferedStringBytes;
    private int writtenRows;
    private long largestGroupBytes;
    private Key lastKey = new Key(new byte[0]);

    /** @param keyColumnIds none for a file that only Iceberg clients read, whose rows may be in any order */
    public ParquetWriter(List<Column> columns, List<Integer> keyColumnIds) {
        this.columns = List.copyOf(columns);
        this.keyColumnIds = List.copyOf(keyColumnIds);
        this.keyEncoding =
                keyColumnIds.isEmpty() ? Optional.empty() : Optional.of(new KeyEncoding(columns, keyColumnIds));
        this.footer = new StandardFooter(columns, keyColumnIds);
        this.buffers = columns.stream().map(ChunkBuffer::of).toArray(ChunkBuffer[]::new);
        file.write(MAGIC);
    }

    public int rows() {
        return writtenRows + bufferedRows;
    }

    /** About the size that the file would have if it were finished now, for deciding when to start another. */
    public long estimatedBytes() {
        return file.size() + bufferedStringBytes;
    }

    /** The block holds the writer's columns, in their order. */
    public ParquetWriter append(RowBlock block) {
        return append(RowPicks.of(block));
    }

    public ParquetWriter append(RowPicks picks) {
        picks.blocks().forEach(this::checkShape);
        for (int from = 0; from < picks.size(); ) {
            int to = Math.min(picks.size(), from + ROW_GROUP_ROWS - bufferedRows);
            int[] stretches = picks.stretches(from, to);
            long bytes = stringBytes(picks, stretches);
            while (to - from > 1 && bufferedStringBytes + bytes > ROW_GROUP_STRING_BYTES) {
                to = (from + to) >>> 1;
                stretches = picks.stretches(from, to);
                bytes = stringBytes(picks, stretches);
            }
            for (int column = 0; column < buffers.length; column++) {
                buffers[column].add(picks, column, stretches);
            }
            bufferedStringBytes += bytes;
            endRows(to - from);
            from = to;
        }
        return this;
    }

    /** A single row takes one {@code add} for each column, and then {@link #endRow}. */
    public void add(int column, long value) {
        ((LongChunkBuffer) buffers[column]).add(value);
    }

    public void add(int column, byte[] source, int start, int length) {
        ((BytesChunkBuffer) buffers[column]).add(source, start, length);
        bufferedStringBytes += length;
    }

    public void addNull(int column) {
        buffers[column].addNull();
    }

    public void endRow() {
        endRows(1);
    }

    /** Lays the file out one row group after another, which suits one that is read whole and soon replaced. */
    public EncodedFile finish() {
        endLastGroup();
        return laidOut(ChunkOrder.byGroup(groups.size(), columns.size()), false);
    }

    /** Lays the file out one column after another, so that a column's chunks can be fetched together. */
    public EncodedFile finishByColumn() {
        endLastGroup();
        List<Integer> keyColumns = IntStream.range(0, columns.size())
                .filter(column -> keyColumnIds.contains(columns.get(column).id()))
                .boxed()
                .toList();
        return laidOut(ChunkOrder.byColumn(groups.size(), columns.size(), keyColumns), true);
    }

    private void endLastGroup() {
        if (rows() == 0) {
            throw new IllegalStateException("A file needs at least one row");
        }
        if (bufferedRows > 0) {
            writeRowGroup();
        }
    }

    private EncodedFile laidOut(List<ChunkOrder.Cell> order, boolean byColumn) {
        int indexOffset = MAGIC.length;
        for (ChunkOrder.Cell cell : order) {
            List<ChunkEncoder.Written> chunks = written.get(cell.group());
            indexOffset += chunks.set(cell.column(), chunks.get(cell.column()).at(indexOffset))
                    .chunk()
                    .length();
        }
        List<RowGroup> moved = new ArrayList<>();
        for (RowGroup group : groups) {
            List<ChunkEncoder.Written> chunks = written.get(group.index());
            moved.add(new RowGroup("", group.index(), group.firstRow(), group.rows(), group.keys(), chunksOf(chunks)));
        }
        byte[] index = new FileIndex(moved).encode();
        var tail = new ByteOutput();
        tail.write(index);
        groups.forEach(group -> footer.addRowGroup(group.rows(), written.get(group.index())));
        footer.writeTo(tail, writtenRows);
        tail.write(MAGIC);

        byte[] bytes = Arrays.copyOf(MAGIC, indexOffset + tail.size());
        for (ChunkOrder.Cell cell : order) {
            ColumnChunk from = groups.get(cell.group()).chunks().get(cell.column());
            ColumnChunk to = moved.get(cell.group()).chunks().get(cell.column());
            System.arraycopy(file.array(), from.offset(), bytes, to.offset(), from.length());
        }
        System.arraycopy(tail.array(), 0, bytes, indexOffset, tail.size());
        return new EncodedFile(
                bytes,
                new DataFile(
                        "",
                        0,
                        bytes.length,
                        byColumn && groups.size() > 1,
                        indexOffset,
                        index.length,
                        writtenRows,
                        Math.toIntExact(largestGroupBytes),
                        groups.getFirst().keys().span(groups.getLast().keys()),
                        fileStats()));
    }

    private static List<ColumnChunk> chunksOf(List<ChunkEncoder.Written> written) {
        return written.stream().map(ChunkEncoder.Written::chunk).toList();
    }

    private void endRows(int count) {
        bufferedRows += count;
        if (bufferedRows == ROW_GROUP_ROWS || bufferedStringBytes >= ROW_GROUP_STRING_BYTES) {
            writeRowGroup();
        }
    }

    private void writeRowGroup() {
        KeyRange keys = checkedKeys();
        List<ChunkEncoder.Written> chunks = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            Column column = columns.get(i);
            checkState(buffers[i].rows() == bufferedRows, "A row lacks the column %s", column.name());
            chunks.add(ChunkEncoder.write(column, !keyColumnIds.contains(column.id()), buffers[i], file));
        }
        written.add(chunks);
        groups.add(new RowGroup("", groups.size(), writtenRows, bufferedRows, keys, chunksOf(chunks)));
        writtenRows += bufferedRows;
        largestGroupBytes =
                Math.max(largestGroupBytes, bufferedStringBytes + (long) Long.BYTES * bufferedRows * columns.size());
        bufferedRows = 0;
        bufferedStringBytes = 0;
    }

    private List<ColumnStats> fileStats() {
        List<ColumnStats> all = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            ColumnStats stats = groups.getFirst().chunks().get(i).stats();
            for (RowGroup group : groups.subList(1, groups.size())) {
                stats = stats.merge(
                        group.chunks().get(i).stats(), columns.get(i).type());
            }
            all.add(stats);
        }
        return all;
    }

    /** Rows out of order would escape their masks without a sign, so they never reach a file. */
    private KeyRange checkedKeys() {
        if (keyEncoding.isEmpty()) {
            return new KeyRange(lastKey, lastKey);
        }
        Keys keys = keyEncoding.get().keysOfColumns(column -> {
            checkArgument(buffers[column].nullCount() == 0, "A key column holds NULL");
            return buffers[column].values();
        });
        boolean sorted = keys.compare(0, lastKey) >= 0;
        for (int row = 1; row < keys.size(); row++) {
            sorted &= keys.compare(row - 1, keys, row) <= 0;
        }
        if (!sorted) {
            throw new IllegalArgumentException("The rows of a file must be sorted by key");
        }
        lastKey = keys.key(keys.size() - 1);
        return KeyRange.of(keys);
    }

    private void checkShape(RowBlock block) {
        boolean fits = block.columns().size() == columns.size();
        for (int i = 0; fits && i < columns.size(); i++) {
            fits = columns.get(i).type().isLong() == block.column(i) instanceof LongVector;
        }
        if (!fits) {
            throw new IllegalArgumentException("A block does not hold the columns " + columns);
        }
    }

    private long stringBytes(RowPicks picks, int[] stretches) {
        long total = 0;
        for (int column = 0; column < buffers.length; column++) {
            if (buffers[column] instanceof BytesChunkBuffer) {
                total += picks.valueBytes(column, stretches);
            }
        }
        return total;
    }
}
