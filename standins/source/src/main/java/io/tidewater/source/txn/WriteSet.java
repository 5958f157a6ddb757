package io.tidewater.source.txn;

import com.google.common.primitives.Ints;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.source.commitlog.Block;
import io.tidewater.source.commitlog.Change;
import io.tidewater.source.commitlog.ChangeCodec;
import io.tidewater.source.commitlog.LogRecord;
import io.tidewater.source.storage.KeyRange;
import io.tidewater.source.storage.RowBatch.Span;
import io.tidewater.table.row.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A transaction's changes that are not in the log yet, and a summary of those that are. */
final class WriteSet {
    /** What the objects around a changed row take, its lock included. */
    private static final int OVERHEAD_BYTES = 200;

    private final List<Change> changes = new ArrayList<>();
    private final NavigableMap<byte[], Change.Row> latest = new TreeMap<>(Arrays::compareUnsigned);
    private final CRC32C digest = new CRC32C();
    private final Map<Integer, KeyRange> writtenByStorage = new TreeMap<>();
    private final Map<Integer, KeyRange> deletedByStorage = new TreeMap<>();
    private long heapBytes;

    void add(Change change) {
        changes.add(change);
        heapBytes += OVERHEAD_BYTES;
        if (change instanceof Change.Row row) {
            latest.put(row.key(), row);
            heapBytes += row.key().length + row.row().length + (row.committed() == null ? 0 : row.committed().length);
        } else if (change instanceof Change.Ddl ddl) {
            heapBytes += ddl.table().bytes();
        }
    }

    boolean isEmpty() {
        return changes.isEmpty();
    }

    long heapBytes() {
        return heapBytes;
    }

    Change.@Nullable Row latest(byte[] key) {
        return latest.get(key);
    }

    /** The last change to each key in the range, in key order. It is a copy. */
    List<Change.Row> latestIn(KeyRange range) {
        return latest.isEmpty()
                ? List.of()
                : List.copyOf(latest.subMap(range.from(), range.to()).values());
    }

    /** The last change to each key, until they are drained. */
    Collection<Change.Row> latest() {
        return latest.values();
    }

    /** A checksum of everything drained so far. */
    int digest() {
        return (int) digest.getValue();
    }

    /** For each table with changed rows, the range that covers their keys. */
    List<KeyRange> spans() {
        List<KeyRange> spans = new ArrayList<>();
        for (byte[] first = latest.isEmpty() ? null : latest.firstKey(); first != null; ) {
            byte[] nextStorage = Ints.toByteArray(Ints.fromByteArray(first) + 1);
            spans.add(KeyRange.closed(first, latest.lowerKey(nextStorage)));
            first = latest.ceilingKey(nextStorage);
        }
        return spans;
    }

    /** The record for the changes that are about to be drained, and all earlier ones. */
    LogRecord.Chunk chunkRecord(long transaction) {
        spans().forEach(span -> cover(writtenByStorage, span));
        for (Change change : changes) {
            if (change instanceof Change.Row row && row.operation() == Operation.DELETE) {
                cover(deletedByStorage, KeyRange.closed(row.key(), row.key()));
            }
        }
        return new LogRecord.Chunk(
                transaction, List.copyOf(writtenByStorage.values()), List.copyOf(deletedByStorage.values()));
    }

    /** Encodes the changes and forgets them. */
    Span drain(boolean provisional) {
        Span encoded = ChangeCodec.encode(changes, provisional);
        if (encoded.length() > Block.MAX_BYTES) {
            throw new PgException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "the rows that one change touches are together too large");
        }
        digest.update(encoded.array(), encoded.offset(), encoded.length());
        clear();
        return encoded;
    }

    void clear() {
        changes.clear();
        latest.clear();
        heapBytes = 0;
    }

    private static void cover(Map<Integer, KeyRange> ranges, KeyRange range) {
        ranges.merge(Ints.fromByteArray(range.from()), range, KeyRange::span);
    }
}
