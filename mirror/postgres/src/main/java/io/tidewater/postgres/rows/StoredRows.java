package io.tidewater.postgres.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Environment;
import io.tidewater.postgres.schema.HashBound;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.PartitionFilter;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.Values;
import io.tidewater.table.vector.LongVector;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A table's rows as they were before the transaction in hand. See {@link StreamWaits} for what happens while they are read. */
public final class StoredRows {
    /** So many rows are passed on before their upload is awaited, which bounds the memory that they take. */
    private static final long ROWS_PER_WAIT = 1 << 20;

    /** Past this, a table is better read from the source, while the stream goes on. */
    private static final long MANY_ROWS = 10_000_000;

    private final Environment environment;
    private final StreamWaits waits;
    private final MirrorWriter mirrorWriter;
    private final Supplier<Optional<Snapshot>> atLastCommit;
    private final RowWriter writer = new RowWriter();
    private long rowsRead;

    /** @param atLastCommit is asked once that commit has had its chance to be published */
    public StoredRows(
            Environment environment,
            MirrorWriter mirrorWriter,
            StreamWaits waits,
            Supplier<Optional<Snapshot>> atLastCommit) {
        this.environment = environment;
        this.mirrorWriter = mirrorWriter;
        this.waits = waits;
        this.atLastCommit = atLastCommit;
    }

    /** Like {@link #insert}, it returns false if it could not pass on every row, which leaves the table wrong. */
    public boolean delete(MirroredTable table, List<PartitionFilter.Share> shares) {
        return pass(
                mirror(), table, deletions(table, shares), "the rows of a partition that has gone are being deleted");
    }

    /** For a held table, whose rows may yet change. */
    public void deleteLater(MirroredTable table, List<PartitionFilter.Share> shares) {
        waits.holder().scanLater(table, laterDeletion(shares));
    }

    /** For a table that is being copied. Returns false if that must start over. */
    public boolean deleteFromCopy(MirroredTable table, Set<Long> leaves, List<PartitionFilter.Share> shares) {
        return waits.holder().takeFromCopy(table, leaves, laterDeletion(shares));
    }

    private StreamWaits.LaterScan laterDeletion(List<PartitionFilter.Share> shares) {
        return (mirror, now) -> new RowScan(environment, mirror, deletions(now, shares), () -> {});
    }

    private List<RowScan.Part> deletions(MirroredTable table, List<PartitionFilter.Share> shares) {
        return shares.stream().map(share -> deletion(table, share)).toList();
    }

    private RowScan.Part deletion(MirroredTable table, PartitionFilter.Share share) {
        TableSchema schema = table.schema();
        boolean byRowId = isKnownByRowId(table);
        List<Integer> naming = schema.hasRowId() && !byRowId ? idsOf(schema.sourceColumns()) : schema.keyColumnIds();
        List<Integer> read = Stream.concat(
                        naming.stream(), share.hashes().stream().flatMap(it -> it.columnIds().stream()))
                .distinct()
                .toList();
        RowScan.Action deletion = deleting(table, read);
        return part(table, read, share.filter(), (now, columns, row) -> {
            for (HashBound hash : share.hashes()) {
                if (!hash.holds(id -> columns.get(read.indexOf(id)).value(row))) {
                    return true;
                }
            }
            return deletion.take(now, columns, row);
        });
    }

    /**
     * Passes rows on again under their enums' present labels.
     *
     * @param moves whether that changes what they are known by
     */
    public boolean relabel(MirroredTable table, Filter rows, boolean moves) {
        List<Integer> read = idsOf(table.schema().columns());
        List<Map<Value, Value>> successors = table.source().columns().stream()
                .map(column -> table.labels().successors(column, table.source()).entrySet().stream()
                        .collect(Collectors.toMap(it -> text(it.getKey()), it -> text(it.getValue()))))
                .toList();
        RowScan.Action deletion = deleting(table, read);
        RowScan.Action renewal = passingOn(
                table,
                moves ? Operation.INSERT : Operation.UPDATE,
                read,
                (index, value) -> successors.get(index).getOrDefault(value, value));
        return pass(
                mirror().filter(it -> rows(it, table) <= MANY_ROWS),
                table,
                List.of(part(
                        table,
                        read,
                        rows,
                        (now, columns, row) ->
                                (!moves || deletion.take(now, columns, row)) && renewal.take(now, columns, row))),
                "its rows are getting a renamed label");
    }

    private static Value text(String text) {
        return new Value.OfBytes(text.getBytes(UTF_8));
    }

    private boolean isKnownByRowId(MirroredTable table) {
        return table.schema().hasRowId() && !mirrorWriter.indexesRows(table);
    }

    private RowScan.Action deleting(MirroredTable table, List<Integer> given) {
        TableSchema schema = table.schema();
        if (!isKnownByRowId(table)) {
            List<Integer> naming = schema.hasRowId()
                    ? given
                    : given.stream()
                            .map(id -> schema.keyColumnIds().contains(id) ? id : 0)
                            .toList();
            return passingOn(table, Operation.DELETE, naming, (_, value) -> value);
        }
        int place = given.indexOf(TableSchema.ROW_ID.id());
        return (now, columns, row) -> {
            mirrorWriter.delete(now.schema(), ((LongVector) columns.get(place)).get(row));
            return true;
        };
    }

    /** Whether an attached table is best read from the mirror. Without a key, the other way is to copy both. */
    public boolean isWorthMoving(MirroredTable from, MirroredTable into) {
        return mirror().filter(it ->
                        rows(it, from) <= Math.max(MANY_ROWS, into.schema().hasRowId() ? rows(it, into) : 0))
                .isPresent();
    }

    public void truncate(MirroredTable table) {
        mirrorWriter.truncate(table);
    }

    /** Whether the mirror has all the table's columns, and not too many rows to {@link #repeat}. */
    public boolean mayRepeat(MirroredTable table) {
        return mirror().filter(it -> rows(it, table) <= MANY_ROWS)
                .flatMap(it -> schemaIn(it, table.id()))
                .filter(schema ->
                        idsOf(schema.columns()).containsAll(idsOf(table.schema().columns())))
                .isPresent();
    }

    /** Truncates a table and inserts its rows again. */
    public boolean repeat(MirroredTable table) {
        truncate(table);
        return insert(table, table);
    }

    /** Gives one table all rows of another, whose columns have the same names. */
    public boolean insert(MirroredTable from, MirroredTable into) {
        List<Column> wanted = into.schema().sourceColumns();
        List<Column> read = wanted.stream()
                .flatMap(column ->
                        from
                                .schema()
                                .column(column.name())
                                .filter(it -> it.type().equals(column.type()))
                                .stream())
                .toList();
        if (read.size() < wanted.size()) {
            return false;
        }
        RowScan.Action insertion = passingOn(into, Operation.INSERT, idsOf(wanted), (_, value) -> value);
        return pass(
                mirror(),
                into,
                List.of(part(from, idsOf(read), Filter.TRUE, insertion)),
                "it is being given the rows of " + from.source());
    }

    /**
     * False too if finding out takes longer than the stream waits.
     *
     * @param limits by the id of a column of text, its new length in characters, each of which may be one byte
     */
    public boolean fitWithin(MirroredTable table, Map<Integer, Integer> limits) {
        List<RowScan.Part> parts = limits.entrySet().stream()
                .map(limit -> part(
                        table,
                        List.of(limit.getKey()),
                        Filter.TRUE,
                        (_, columns, row) -> !(columns.getFirst().value(row) instanceof Value.OfBytes(byte[] text)
                                && text.length > limit.getValue())))
                .toList();
        try (RowScan scan = scan(mirror(), parts).orElse(null)) {
            return scan != null && waits.attempt(table, scan) == RowScan.Outcome.DONE;
        }
    }

    /** @param given the table's columns that the values are for; the others are null */
    private RowScan.Action passingOn(
            MirroredTable table, Operation operation, List<Integer> given, BiFunction<Integer, Value, Value> byIndex) {
        TableSchema schema = table.schema();
        int[] places = schema.sourceColumns().stream()
                .mapToInt(column -> given.indexOf(column.id()))
                .toArray();
        return (now, columns, row) -> {
            writer.begin(schema.columns().size());
            for (int i = 0; i < places.length; i++) {
                Value value = places[i] < 0 ? null : columns.get(places[i]).value(row);
                writer.add(
                        value == null
                                ? null
                                : Values.widen(
                                        byIndex.apply(i, value),
                                        schema.columns().get(i).type()));
            }
            if (schema.hasRowId()) {
                writer.addLong(0);
            }
            return mirrorWriter.row(now, operation, writer.buffer(), 0, writer.length());
        };
    }

    Optional<Snapshot> mirror() {
        mirrorWriter.drain();
        return atLastCommit.get();
    }

    private RowScan.Part part(MirroredTable from, List<Integer> columns, Filter rows, RowScan.Action action) {
        return new RowScan.Part(ScanRequest.of(from.id(), columns, rows), (now, values, row) -> {
            if (++rowsRead % ROWS_PER_WAIT == 0) {
                mirrorWriter.drain();
            }
            return action.take(now, values, row);
        });
    }

    private boolean pass(Optional<Snapshot> mirror, MirroredTable into, List<RowScan.Part> parts, String cause) {
        return scan(mirror, parts)
                .filter(scan -> waits.finishOrHold(into, scan, cause))
                .isPresent();
    }

    /** Empty if the mirror lacks a table or a column that it would read. */
    private Optional<RowScan> scan(Optional<Snapshot> mirror, List<RowScan.Part> parts) {
        return mirror.filter(it -> parts.stream()
                        .map(RowScan.Part::request)
                        .allMatch(request -> schemaIn(it, request.tableId())
                                .filter(schema -> idsOf(schema.columns()).containsAll(request.columnIds()))
                                .isPresent()))
                .map(it -> new RowScan(environment, it, parts, () -> {}));
    }

    static long rows(Snapshot mirror, MirroredTable table) {
        return schemaIn(mirror, table.id())
                .map(_ -> mirror.summary(table.id()))
                .map(summary -> summary.targetRows() + summary.pendingRows())
                .orElse(0L);
    }

    private static Optional<TableSchema> schemaIn(Snapshot mirror, int id) {
        return mirror.tables().stream().filter(it -> it.id() == id).findFirst();
    }

    private static List<Integer> idsOf(List<Column> columns) {
        return columns.stream().map(Column::id).toList();
    }
}
