package io.tidewater.postgres.rows;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.tidewater.base.Environment;
import io.tidewater.capture.ResumeRequest;
import io.tidewater.capture.disk.RecentValues;
import io.tidewater.capture.table.PartialUpdate;
import io.tidewater.capture.table.RowParts;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.Values;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the large values that an update left out, as they were just before it. The source is ahead and cannot tell, and
 * the mirror is behind. So every row that a tracked table is given also goes to {@link RecentValues}, and a row that is
 * not there is still as the mirror has it. It runs on capture's thread.
 */
public final class OmittedValues implements AutoCloseable {
    /** Why a table is held or copied again. */
    public static final String WHY_NEEDED = "its updates leave out large values, which must be looked up";

    /** A snapshot's files are removed some time after they are replaced. */
    private static final Duration SNAPSHOT_LIFE = Duration.ofMinutes(1);

    private final Environment environment;
    private final Set<Long> trackedOids;
    private final RecentValues recent;
    private final Supplier<Snapshot> newestMirror;
    private final LongAdder lookups;

    /** By table id and version, those under which rows were noted. */
    private final Map<Long, Layout> layouts = new HashMap<>();

    private @Nullable Snapshot mirror;
    private long mirrorNanos;
    private long lastCommit;

    private record Layout(TableSchema schema, KeyEncoding keys) {}

    /**
     * @param trackedOids the tables to track, to which it adds those that the next reading of the log must
     * @param newestMirror with the rows that copies have brought so far
     */
    public OmittedValues(
            Environment environment,
            Set<Long> trackedOids,
            RecentValues recent,
            Supplier<Snapshot> newestMirror,
            LongAdder lookups) {
        this.environment = environment;
        this.trackedOids = trackedOids;
        this.recent = recent;
        this.newestMirror = newestMirror;
        this.lookups = lookups;
    }

    /**
     * The tables that have large values and are updated. Tracking them at once saves a resume or a copy each.
     *
     * @param onlyKnown whether to leave out those whose statistics are too young to tell, having counted few of their rows
     */
    public static List<Long> likelyTables(SourceConnection link, boolean onlyKnown) {
        return link.query("""
                SELECT DISTINCT coalesce(pg_partition_root(c.oid), c.oid)::bigint FROM pg_class c JOIN pg_class toast ON toast.oid = c.reltoastrelid
                WHERE c.oid >= 16384 AND c.relreplident <> 'f' AND (toast.relpages > 0 OR pg_stat_get_tuples_inserted(toast.oid) > 0)
                  AND (pg_stat_get_tuples_updated(c.oid) > 0
                    OR NOT ? AND pg_stat_get_tuples_inserted(c.oid) < greatest(c.reltuples / 2, 1))""", row -> row.getLong(1), onlyKnown);
    }

    public boolean tracks(MirroredTable table) {
        return !trackedOids.isEmpty()
                && !table.schema().hasRowId()
                && trackedOids.contains(table.source().oid());
    }

    /** For a table that is about to be replaced. Returns whether that is news. */
    public boolean startTracking(MirroredTable table) {
        return trackedOids.add(table.source().oid());
    }

    /** For a table whose changes so far are all published. */
    void trackAfterPublished(MirroredTable table) {
        trackedOids.add(table.source().oid());
        mirror = null;
    }

    /** Unless the table is tracked, what has come since the last published commit must be read again. */
    public void requireTracked(MirroredTable table) {
        if (startTracking(table)) {
            throw new ResumeRequest("updates of %s leave out large values, so its rows are noted from now on"
                    .formatted(table.source()));
        }
    }

    /** A deletion needs no note, since no update of its key comes before the next insert. */
    void note(TableSchema table, byte[] row, int offset, int length) {
        recent.put(
                entry(table, RowParts.key(table, row, offset)),
                ByteBuffer.allocate(Integer.BYTES + length)
                        .putInt(table.version())
                        .put(row, offset, length)
                        .array());
    }

    /** Notes a row that waits in a held table's queue, apart from all other notes. One that is not whole counts as empty. */
    public void noteQueued(int series, TableSchema table, byte[] row, boolean isWhole) {
        recent.put(queuedEntry(series, table, row), isWhole ? row : new byte[0]);
    }

    /** The last that {@link #noteQueued} got under this row's key. */
    public Optional<byte[]> queued(int series, TableSchema table, byte[] row) {
        return recent.get(queuedEntry(series, table, row));
    }

    private byte[] queuedEntry(int series, TableSchema table, byte[] row) {
        return Bytes.concat(Ints.toByteArray(-series), entry(table, RowParts.key(table, row, 0)));
    }

    void committed(long position) {
        lastCommit = position;
        recent.committed(position);
    }

    /** Zero before the first since the resume. */
    public long lastCommit() {
        return lastCommit;
    }

    /** A row that has no note has not been written since this position, nor since its table has been tracked. */
    public long completeAfter() {
        return recent.completeAfter();
    }

    /**
     * The whole new row, or nothing if the mirror lacks the old one.
     *
     * @param upcoming the former keys of updates that will soon need the same, to be looked up together; after DDL
     *     that gives the table another key, they may lack this one
     */
    public Optional<byte[]> complete(MirroredTable table, PartialUpdate update, Supplier<List<byte[]>> upcoming) {
        requireTracked(table);
        TableSchema schema = table.schema();
        List<Value> key = RowParts.key(schema, update.formerKey(), 0);
        Optional<byte[]> noted = recent.get(entry(schema, key)).or(() -> {
            fetch(table, unknownKeys(schema, update, upcoming.get()));
            return recent.get(entry(schema, key));
        });
        return noted.map(bytes -> valuesOf(schema, bytes))
                .filter(values -> update.omitted().stream().allMatch(index -> values.get(index) != null))
                .map(values -> update.completedFrom(schema, values));
    }

    /** Whether {@link #complete} needs no look into the mirror. */
    public boolean knows(MirroredTable table, PartialUpdate update) {
        return tracks(table)
                && recent.get(entry(table.schema(), RowParts.key(table.schema(), update.formerKey(), 0)))
                        .isPresent();
    }

    /** What {@link #complete} would look up, for a tracked table. It is good only until the next commit. */
    public RowScan lookUp(MirroredTable table, PartialUpdate update, List<byte[]> upcoming) {
        lookups.increment();
        return noting(table.schema(), unknownKeys(table.schema(), update, upcoming));
    }

    /**
     * The same for a held table, which is tracked from now on.
     *
     * @param exact has all its changes so far
     * @param mayNoteAll whether to note every row if there is room, which spares all later looks
     */
    public RowScan lookUpHeld(
            Snapshot exact, MirroredTable table, PartialUpdate update, List<byte[]> upcoming, boolean mayNoteAll) {
        lookups.increment();
        if (startTracking(table)) {
            mirror = null; // It lacks rows that were not noted.
        }
        boolean all = mayNoteAll && recent.hasRoomFor(exact.summary(table.id()).targetBytes());
        // Beside an attached partition that waits, the others go on, and the newer notes of their rows may expire.
        BooleanSupplier isValid = () -> table.lacking().isEmpty() || exact.sourcePosition() >= recent.completeAfter();
        return noting(exact, table.schema(), all ? List.of() : unknownKeys(table.schema(), update, upcoming), isValid);
    }

    /** The update's former key comes first. */
    public List<List<Value>> unknownKeys(TableSchema schema, PartialUpdate update, List<byte[]> upcoming) {
        Stream<List<Value>> others = upcoming.stream()
                .flatMap(row -> RowParts.keyIfWhole(schema, row, 0).stream())
                .distinct()
                .filter(other -> recent.get(entry(schema, other)).isEmpty());
        return Stream.concat(Stream.of(RowParts.key(schema, update.formerKey(), 0)), others)
                .toList();
    }

    /** Columns may have come and gone since the row was noted. */
    private List<@Nullable Value> valuesOf(TableSchema schema, byte[] noted) {
        TableSchema then = requireNonNull(layouts.get(layoutId(schema.id(), Ints.fromByteArray(noted))))
                .schema();
        List<@Nullable Value> old = RowParts.values(then, noted, Integer.BYTES);
        List<@Nullable Value> values = new ArrayList<>();
        for (Column column : schema.columns()) {
            Optional<Value> value = then.columns().stream().anyMatch(it -> it.id() == column.id())
                    ? Optional.ofNullable(old.get(then.indexOf(column.id())))
                    : column.initialDefault();
            values.add(value.map(it -> Values.widen(it, column.type())).orElse(null));
        }
        return values;
    }

    private void fetch(MirroredTable table, List<List<Value>> keys) {
        lookups.increment();
        for (int attempt = 0;
                attempt < 2
                        && recent.get(entry(table.schema(), keys.getFirst())).isEmpty();
                attempt++) {
            if (attempt > 0) {
                mirror = null; // It has expired, or is older than the piece of a copy that brought the row.
            }
            try (RowScan scan = noting(table.schema(), keys)) {
                var _ = scan.finish(table);
            }
        }
    }

    private RowScan noting(TableSchema now, List<List<Value>> keys) {
        return noting(currentMirror(), now, keys, () -> true);
    }

    /** @param keys none for every row */
    private RowScan noting(Snapshot snapshot, TableSchema now, List<List<Value>> keys, BooleanSupplier isValid) {
        List<RowScan.Part> parts = snapshot.tables().stream()
                .filter(table -> table.id() == now.id())
                .map(schema -> noting(schema, now, keys, isValid))
                .toList();
        return new RowScan(environment, snapshot, parts, () -> {});
    }

    private RowScan.Part noting(TableSchema schema, TableSchema now, List<List<Value>> keys, BooleanSupplier isValid) {
        // A key's type may have been widened since, and then its values have another form.
        boolean sameForm = Streams.zip(
                        schema.keyColumns().stream(),
                        now.keyColumns().stream(),
                        (a, b) -> a.type().isLong() == b.type().isLong())
                .allMatch(it -> it);
        List<Filter> parts = IntStream.range(
                        0, sameForm && !keys.isEmpty() ? schema.keyColumnIds().size() : 0)
                .<Filter>mapToObj(i -> new Filter.In(
                        schema.keyColumnIds().get(i),
                        keys.stream().map(key -> key.get(i)).distinct().toList()))
                .toList();
        ScanRequest request = ScanRequest.of(
                schema.id(), schema.columns().stream().map(Column::id).toList(), new Filter.And(parts));
        var writer = new RowWriter();
        return new RowScan.Part(request, (_, columns, row) -> {
            if (!isValid.getAsBoolean()) {
                return false;
            }
            writer.begin(columns.size());
            columns.forEach(column -> writer.add(column.value(row)));
            noteFormer(schema, writer.toArray());
            return true;
        });
    }

    /** Takes a row as it was at some time since {@link #completeAfter}, unless it has a newer one. */
    public void noteFormer(TableSchema schema, byte[] row) {
        if (recent.get(entry(schema, RowParts.key(schema, row, 0))).isEmpty()) {
            note(schema, row, 0, row.length);
        }
    }

    private Snapshot currentMirror() {
        if (mirror == null
                || mirror.sourcePosition() < recent.completeAfter()
                || environment.nanoTime() - mirrorNanos > SNAPSHOT_LIFE.toNanos()) {
            mirror = newestMirror.get();
            mirrorNanos = environment.nanoTime();
        }
        return mirror;
    }

    /** The same under every version of the table. */
    private byte[] entry(TableSchema table, List<Value> key) {
        Layout layout = layouts.computeIfAbsent(
                layoutId(table.id(), table.version()), _ -> new Layout(table, KeyEncoding.of(table)));
        return Bytes.concat(Ints.toByteArray(table.id()), layout.keys().key(key).bytes());
    }

    private static long layoutId(int tableId, int version) {
        return (long) tableId << Integer.SIZE | version;
    }

    @Override
    public void close() {
        recent.close();
    }
}
