package io.tidewater.postgres.rows;

import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.tidewater.base.Environment;
import io.tidewater.capture.ResumeRequest;
import io.tidewater.capture.disk.JournaledMap;
import io.tidewater.capture.table.RowParts;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the id of a row by its content, for tables without a key. It is a cache on local disk, which outlasts a
 * resume; what it lacks is read from the mirror. Most such tables only ever grow, so it covers one only
 * once a row is deleted from it that {@link RowSearch} does not find.
 */
public final class RowIndex {
    /** Why a table is held or copied again. */
    public static final String WHY_NEEDED = "rows are deleted from it, and without a key they must be indexed";

    public static final String WHY_COPIED = "DDL changed it, and its rows are indexed by their content";

    /** A key is the table's id, a 128-bit hash of the row, and the row's id. */
    private static final int CONTENT_BYTES = 20;

    private static final int REMEMBERED_CONTENTS = 100_000;

    private static final byte[] NO_VALUE = {};
    private static final byte[] ALL_SOUND = Longs.toByteArray(0);

    /** Before a table's oid, the key which says that all its rows are here. Its value is the first sound id, and was empty up to version 0.5.0. */
    private static final byte COMPLETE = (byte) 0xFE;

    private final Environment environment;
    private final LongAdder loads;
    private final JournaledMap map;
    private final Set<Long> coveredOids;
    private final Map<Long, Long> resumedAfter;

    /** By a table's id, how many columns it had before it first gained one while it was indexed. */
    private final Map<Integer, OptionalInt> firstWidths = new HashMap<>();

    private long lastCommit;

    /** The ids of the tables that version 0.5.0 indexed, and whose {@link InheritedIds} have yet to be read. */
    private final Set<Integer> inherited = new HashSet<>();
    /** By a table's oid. A lower id counts only if it is among the {@link InheritedIds}. */
    private final Map<Long, Long> firstSoundIds = new HashMap<>();

    /**
     * By content, the least id that may still be here, since ids only rise. A search from zero would step over every
     * equal row that was removed before.
     */
    private final Cache<ByteBuffer, Long> leastIds = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(REMEMBERED_CONTENTS)
            .build();

    /**
     * @param coveredOids the tables to cover, to which it adds those that the next index must
     * @param resumedAfter by the oid of each of those, the last commit before the one that needed it
     */
    public RowIndex(
            Environment environment,
            JournaledMap map,
            Set<Long> coveredOids,
            Map<Long, Long> resumedAfter,
            LongAdder loads) {
        this.resumedAfter = resumedAfter;
        this.environment = environment;
        this.loads = loads;
        this.map = map;
        this.coveredOids = coveredOids;
    }

    /**
     * Makes it match the last published commit. Returns the tables that must be {@linkplain #load loaded} for that.
     *
     * @param tables those that can be read there
     */
    public List<MirroredTable> recover(List<MirroredTable> tables) {
        map.recover();
        Set<Long> complete = new HashSet<>();
        byte[] end = {COMPLETE + 1};
        for (Optional<byte[]> key = map.isInUse() ? map.firstKey(completeKey(0), end) : Optional.empty();
                key.isPresent(); ) {
            long oid = ByteBuffer.wrap(key.get()).getLong(1);
            complete.add(oid);
            map.get(key.get())
                    .filter(value -> value.length > 0)
                    .ifPresent(value -> firstSoundIds.put(oid, Longs.fromByteArray(value)));
            key = map.firstKey(completeKey(oid + 1), end);
        }
        coveredOids.addAll(complete);
        List<MirroredTable> lacking = tables.stream()
                .filter(table -> covers(table)
                        && !firstSoundIds.containsKey(table.source().oid()))
                .toList();
        for (MirroredTable table : lacking) {
            if (!complete.add(table.source().oid())) {
                inherited.add(table.id());
            }
        }
        Sets.difference(coveredOids, complete).forEach(oid -> map.restore(completeKey(oid), ALL_SOUND));
        return lacking;
    }

    public boolean covers(MirroredTable table) {
        return table.schema().hasRowId() && coveredOids.contains(table.source().oid());
    }

    /** For a table of which the mirror has no rows, or that is about to be replaced. Returns whether that is news. */
    boolean cover(MirroredTable table) {
        boolean news =
                table.schema().hasRowId() && coveredOids.add(table.source().oid());
        if (news) {
            map.change(completeKey(table.source().oid()), null, ALL_SOUND);
        }
        return news;
    }

    /** Covers a table from a snapshot that has all its changes so far. None may follow until the scan is done. */
    RowScan load(Snapshot mirror, MirroredTable table, long nextRowId) {
        if (inherited.remove(table.id())) {
            return takeOver(mirror, table, nextRowId);
        }
        firstSoundIds.remove(table.source().oid());
        loads.increment();
        coveredOids.add(table.source().oid());
        deleteRows(table);
        var writer = new RowWriter();
        RowScan.Action add = (now, columns, row) -> {
            writer.begin(columns.size());
            for (ColumnVector column : columns.subList(0, columns.size() - 1)) {
                writer.add(column.value(row));
            }
            long id = ((LongVector) columns.getLast()).get(row);
            map.restore(key(now, writer.addLong(0).buffer(), 0, writer.length(), id), NO_VALUE);
            return true;
        };
        ScanRequest all = ScanRequest.of(
                table.id(), table.schema().columns().stream().map(Column::id).toList(), Filter.TRUE);
        // Undoing this leaves the table to be read again.
        return new RowScan(
                environment,
                mirror,
                List.of(new RowScan.Part(all, add)),
                () -> map.change(completeKey(table.source().oid()), null, ALL_SOUND));
    }

    /** It reads only the ids, which is far quicker than indexing the rows. */
    private RowScan takeOver(Snapshot mirror, MirroredTable table, long nextRowId) {
        var ids = new InheritedIds();
        RowScan.Action add = (_, columns, row) -> {
            ids.add(((LongVector) columns.getFirst()).get(row));
            return true;
        };
        ScanRequest all = ScanRequest.of(table.id(), table.schema().keyColumnIds(), Filter.TRUE);
        return new RowScan(environment, mirror, List.of(new RowScan.Part(all, add)), () -> {
            ids.save(map, table.id());
            map.restore(completeKey(table.source().oid()), Longs.toByteArray(nextRowId));
            firstSoundIds.put(table.source().oid(), nextRowId);
        });
    }

    void add(MirroredTable table, byte[] row, int offset, int length, long id) {
        if (covers(table)) {
            map.change(key(table, row, offset, length, id), null, NO_VALUE);
        }
    }

    /** Takes out one row with this content, and returns its id. */
    OptionalLong remove(MirroredTable table, byte[] row, int offset, int length) {
        if (coveredOids.add(table.source().oid())) {
            resumedAfter.put(table.source().oid(), lastCommit);
            throw new ResumeRequest("rows are deleted from %s, which has no key, so its rows are being indexed"
                    .formatted(table.source()));
        }
        byte[] first = key(table, row, offset, length, 0);
        byte[] end = first.clone();
        end[CONTENT_BYTES] = Byte.MAX_VALUE;
        ByteBuffer content = ByteBuffer.wrap(Arrays.copyOf(first, CONTENT_BYTES));
        ByteBuffer.wrap(first).putLong(CONTENT_BYTES, requireNonNullElse(leastIds.getIfPresent(content), 0L));
        long firstSoundId = firstSoundIds.getOrDefault(table.source().oid(), 0L);
        for (Optional<byte[]> found = map.firstKey(first, end);
                found.isPresent();
                found = map.firstKey(found.get(), end)) {
            map.change(found.get(), NO_VALUE, null);
            long id = ByteBuffer.wrap(found.get()).getLong(CONTENT_BYTES);
            leastIds.put(content, id + 1);
            if (id >= firstSoundId || InheritedIds.contains(map, table.id(), id)) {
                return OptionalLong.of(id);
            }
        }
        return OptionalLong.empty();
    }

    /**
     * Follows DDL on a table's columns. New ones leave the keys as they are. After any other change the table is no
     * longer covered, until a delete needs that again. Returns false if this very transaction has such a delete.
     */
    boolean follow(MirroredTable before, MirroredTable now) {
        if (!covers(before)) {
            return true;
        }
        long oid = before.source().oid();
        List<Column> old = before.schema().sourceColumns();
        List<Column> fresh = now.schema().sourceColumns();
        if (fresh.size() >= old.size()
                && IntStream.range(0, old.size()).allMatch(i -> keepsValues(old.get(i), fresh.get(i)))) {
            if (fresh.size() > old.size() && firstWidth(before).isEmpty()) {
                map.change(widthKey(before), null, Ints.toByteArray(old.size()));
                firstWidths.put(before.id(), OptionalInt.of(old.size()));
            }
            return true;
        }
        if (lastCommit <= resumedAfter.getOrDefault(oid, -1L)) {
            return false;
        }
        map.change(completeKey(oid), null, null); // Undoing this cannot bring the rows back.
        deleteRows(before);
        coveredOids.remove(oid);
        firstSoundIds.remove(oid);
        return true;
    }

    private static boolean keepsValues(Column before, Column now) {
        return before.id() == now.id()
                && before.initialDefault().equals(now.initialDefault())
                && (before.type().equals(now.type())
                        || (before.type().kind() == now.type().kind()
                                && now.type().kind() == ColumnType.Kind.OTHER));
    }

    void clear(MirroredTable table) {
        if (covers(table)) {
            // Undoing this cannot bring the rows back, so it leaves the table to be read again.
            map.change(completeKey(table.source().oid()), null, ALL_SOUND);
            deleteRows(table);
        }
    }

    void committed(long position) {
        lastCommit = position;
        map.committed(position);
    }

    private void deleteRows(MirroredTable table) {
        firstWidths.remove(table.id());
        map.deleteRange(Ints.toByteArray(table.id()), Ints.toByteArray(table.id() + 1));
    }

    private static byte[] completeKey(long oid) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(COMPLETE).putLong(oid).array();
    }

    private static byte[] widthKey(MirroredTable table) {
        return Ints.toByteArray(table.id());
    }

    private OptionalInt firstWidth(MirroredTable table) {
        return firstWidths.computeIfAbsent(
                table.id(),
                _ -> map.get(widthKey(table)).stream()
                        .mapToInt(Ints::fromByteArray)
                        .findFirst());
    }

    /** A row counts without the later columns at its end that still have what older rows show there. */
    private HashCode hash(MirroredTable table, byte[] row, int offset, int length) {
        OptionalInt first = firstWidth(table);
        if (first.isEmpty()) {
            return Hashing.sha256().hashBytes(row, offset, length);
        }
        List<Column> columns = table.schema().sourceColumns();
        List<@Nullable Value> values = RowParts.values(table.schema(), row, offset);
        int width = columns.size();
        while (width > first.getAsInt()
                && columns.get(width - 1).initialDefault().equals(Optional.ofNullable(values.get(width - 1)))) {
            width--;
        }
        RowWriter shorter = new RowWriter().begin(width + 1);
        values.subList(0, width).forEach(shorter::add);
        shorter.addLong(0);
        Hasher hasher = Hashing.sha256().newHasher().putBytes(shorter.buffer(), 0, shorter.length());
        // Rows of two widths may have the same bytes, but those of the first end in a zero.
        return (width > first.getAsInt() ? hasher.putInt(width).putByte((byte) 1) : hasher).hash();
    }

    private byte[] key(MirroredTable table, byte[] row, int offset, int length, long id) {
        return ByteBuffer.allocate(CONTENT_BYTES + Long.BYTES)
                .putInt(table.id())
                .put(hash(table, row, offset, length).asBytes(), 0, CONTENT_BYTES - Integer.BYTES)
                .putLong(id)
                .array();
    }
}
