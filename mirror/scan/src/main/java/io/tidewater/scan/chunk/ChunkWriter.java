package io.tidewater.scan.chunk;

import com.google.common.collect.Lists;
import io.tidewater.base.Work;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.key.KeyOrder;
import io.tidewater.table.key.Keys;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Packs rows into chunks, and charges them to the {@link Work}. Rows that come together stay in one chunk. */
public final class ChunkWriter {
    /** A chunk of long strings ends early. */
    private static final long MAX_CHUNK_BYTES = 4 << 20;
    /** Rows are joined, sorted and packed. */
    private static final int COPIES = 3;

    private final ChunkLayout layout;
    private final List<RowBlock> blocks = new ArrayList<>();
    private final List<ColumnVector> batches = new ArrayList<>();
    private List<Chunk> chunks = new ArrayList<>();
    private int openRows;
    private long openBytes;
    private long rows;
    private long bytes;

    public ChunkWriter(ChunkLayout layout) {
        this.layout = layout;
    }

    /** The same live rows in fewer chunks. Each row is copied a logarithmic number of times as chunks are appended one by one. */
    public static List<Chunk> merged(ChunkLayout layout, List<Chunk> chunks) {
        Deque<Chunk> merged = new ArrayDeque<>();
        for (int end = chunks.size(), start; end > 0; end = start) {
            start = end - 1;
            Chunk last = chunks.get(start);
            long live = last.liveRows();
            long size = last.retainedBytes();
            for (; start > 0 && joins(chunks.get(start - 1), live, size); start--) {
                live += chunks.get(start - 1).liveRows();
                size += chunks.get(start - 1).retainedBytes();
            }
            if (start == end - 1 && 2 * last.liveRows() > last.rows()) {
                merged.addFirst(last);
            } else {
                var writer = new ChunkWriter(layout);
                chunks.subList(start, end).forEach(writer::addLive);
                writer.take().reversed().forEach(merged::addFirst);
            }
        }
        return List.copyOf(merged);
    }

    private static boolean joins(Chunk earlier, long laterRows, long laterBytes) {
        return earlier.liveRows() <= Math.max(Chunk.FEW_ROWS, 2 * laterRows)
                && earlier.liveRows() + laterRows <= Chunk.MAX_ROWS
                && earlier.retainedBytes() + laterBytes <= MAX_CHUNK_BYTES / 2;
    }

    public ChunkLayout layout() {
        return layout;
    }

    /** All that it has been given. */
    public long rows() {
        return rows;
    }

    /** About what those rows take. */
    public long bytes() {
        return bytes + openBytes;
    }

    /** Adds the selected rows, as gathered at the batch. */
    public void add(Predicate.Rows source, int[] selected, long batch) {
        if (selected.length > 0) {
            List<ColumnVector> vectors = new ArrayList<>(layout.columns().size());
            for (Column column : layout.columns()) {
                vectors.add(source.column(column).take(selected));
            }
            add(new RowBlock(vectors), batch);
        }
    }

    /** @param block has the layout's columns */
    public void add(RowBlock block, long batch) {
        for (int from = 0; from < block.size(); from += Chunk.MAX_ROWS) {
            int count = Math.min(Chunk.MAX_ROWS, block.size() - from);
            add(count == block.size() ? block : block.slice(from, from + count), LongVector.repeat(batch, count));
        }
    }

    /** The chunks of the rows that were added since the last call. */
    public List<Chunk> take() {
        closeChunk();
        List<Chunk> taken = chunks;
        chunks = new ArrayList<>();
        return taken;
    }

    private void addLive(Chunk chunk) {
        if (chunk.liveRows() > 0) {
            int[] live = chunk.live().rows();
            add(chunk.take(live), chunk.batchesOf(live));
        }
    }

    private void add(RowBlock block, ColumnVector rowBatches) {
        if (openRows + block.size() > Chunk.MAX_ROWS || openBytes > MAX_CHUNK_BYTES) {
            closeChunk();
        }
        long size = 0;
        for (ColumnVector vector : block.columns()) {
            size += (long) Long.BYTES * vector.size();
            if (vector instanceof BytesVector strings) {
                size += Math.min(strings.data().length, strings.valueBytes(0, strings.size()));
            }
        }
        Work.charge(COPIES * size);
        blocks.add(block);
        batches.add(rowBatches);
        openRows += block.size();
        openBytes += size;
        rows += block.size();
    }

    private void closeChunk() {
        if (openRows == 0) {
            return;
        }
        List<ColumnVector> vectors = new ArrayList<>(layout.columns().size());
        for (int i = 0; i < layout.columns().size(); i++) {
            int place = i;
            List<ColumnVector> parts = Lists.transform(blocks, block -> block.column(place));
            vectors.add(
                    parts.getFirst() instanceof BytesVector
                            ? StringPacker.join(parts, openRows)
                            : ColumnVector.concat(parts));
        }
        ColumnVector rowBatches = ColumnVector.concat(batches);
        Keys keys = layout.keys().keysOfColumns(vectors::get);
        if (!ascends(keys)) {
            int[] order = KeyOrder.sort(keys);
            vectors.replaceAll(vector -> vector.take(order));
            rowBatches = rowBatches.take(order);
        }
        var chunk = new Chunk(layout, vectors, (LongVector) rowBatches);
        Work.release(COPIES * openBytes);
        Work.charge(chunk.retainedBytes());
        chunks.add(chunk);
        bytes += chunk.retainedBytes();
        blocks.clear();
        batches.clear();
        openRows = 0;
        openBytes = 0;
    }

    private static boolean ascends(Keys keys) {
        for (int row = 1; row < keys.size(); row++) {
            if (keys.compare(row - 1, keys, row) > 0) {
                return false;
            }
        }
        return true;
    }
}
