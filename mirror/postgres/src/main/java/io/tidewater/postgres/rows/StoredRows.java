package io.tidewater.postgres.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.UserError;
import io.tidewater.postgres.schema.HashBound;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.PartitionFilter;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.Values;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A table's rows as they were before the transaction in hand. The stream waits while they are read. */
public final class StoredRows {
    /** So many rows are passed on before their upload is awaited, which bounds the memory that they take. */
    private static final long ROWS_PER_WAIT = 1 << 20;

    /** Past this, a table is better read from the source, while the stream goes on. */
    private static final long MANY_ROWS = 10_000_000;

    private interface RowTest {
        boolean passes(List<ColumnVector> columns, int row);
    }

    private final MirrorWriter mirrorWriter;
    private final Supplier<Optional<Snapshot>> atLastCommit;
    private final RowWriter writer = new RowWriter();
    private long rowsRead;

    /** @param atLastCommit is asked once that commit has had its chance to be published */
    public StoredRows(MirrorWriter mirrorWriter, Supplier<Optional<Snapshot>> atLastCommit) {
        this.mirrorWriter = mirrorWriter;
        this.atLastCommit = atLastCommit;
    }

    /** Like {@link #insert}, it returns false if it could not pass on every row, which leaves the table wrong. */
    public boolean delete(MirroredTable table, PartitionFilter.Share share) {
        TableSchema schema = table.schema();
        boolean byRowId = isKnownByRowId(table);
        List<Integer> naming = schema.hasRowId() && !byRowId ? idsOf(schema.sourceColumns()) : schema.keyColumnIds();
        List<Integer> read = Stream.concat(
                        naming.stream(), share.hashes().stream().flatMap(it -> it.columnIds().stream()))
                .distinct()
                .toList();
        RowTest deletion = deleting(table, read);
        return all(mirror(), table, read, share.filter(), (columns, row) -> {
            for (HashBound hash : share.hashes()) {
                if (!hash.holds(id -> columns.get(read.indexOf(id)).value(row))) {
                    return true;
                }
            }
            return deletion.passes(columns, row);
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
        RowTest deletion = deleting(table, read);
        RowTest renewal = passingOn(
                table,
                moves ? Operation.INSERT : Operation.UPDATE,
                read,
                (index, value) -> successors.get(index).getOrDefault(value, value));
        return all(
                mirror().filter(it -> rows(it, table) <= MANY_ROWS),
                table,
                read,
                rows,
                (columns, row) -> (!moves || deletion.passes(columns, row)) && renewal.passes(columns, row));
    }

    private static Value text(String text) {
        return new Value.OfBytes(text.getBytes(UTF_8));
    }

    private boolean isKnownByRowId(MirroredTable table) {
        return table.schema().hasRowId() && !mirrorWriter.indexesRows(table);
    }

    private RowTest deleting(MirroredTable table, List<Integer> given) {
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
        return (columns, row) -> {
            mirrorWriter.delete(schema, ((LongVector) columns.get(place)).get(row));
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

    /** Truncates a table and inserts its rows again, unless they are many. */
    public boolean repeat(MirroredTable table) {
        if (mirror().filter(it -> rows(it, table) <= MANY_ROWS).isEmpty()) {
            return false;
        }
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
        return all(
                mirror(),
                from,
                idsOf(read),
                Filter.TRUE,
                passingOn(into, Operation.INSERT, idsOf(wanted), (_, value) -> value));
    }

    /** @param limits by the id of a column of text, its new length in characters, each of which may be one byte */
    public boolean fitWithin(MirroredTable table, Map<Integer, Integer> limits) {
        return limits.entrySet().stream()
                .allMatch(limit -> all(
                        mirror(),
                        table,
                        List.of(limit.getKey()),
                        Filter.TRUE,
                        (columns, row) -> !(columns.getFirst().value(row) instanceof Value.OfBytes(byte[] text)
                                && text.length > limit.getValue())));
    }

    /** @param given the table's columns that the values are for; the others are null */
    private RowTest passingOn(
            MirroredTable table, Operation operation, List<Integer> given, BiFunction<Integer, Value, Value> byIndex) {
        TableSchema schema = table.schema();
        int[] places = schema.sourceColumns().stream()
                .mapToInt(column -> given.indexOf(column.id()))
                .toArray();
        return (columns, row) -> {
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
            return mirrorWriter.row(table, operation, writer.buffer(), 0, writer.length());
        };
    }

    private Optional<Snapshot> mirror() {
        mirrorWriter.drain();
        return atLastCommit.get();
    }

    private boolean all(
            Optional<Snapshot> mirror, MirroredTable table, List<Integer> columns, Filter rows, RowTest test) {
        if (mirror.flatMap(it -> schemaIn(it, table))
                .filter(it -> idsOf(it.columns()).containsAll(columns))
                .isEmpty()) {
            return false;
        }
        try {
            Scan.Cursor cursor = mirror.orElseThrow()
                    .scan(List.of(ScanRequest.of(table.id(), columns, rows)), Cancellation.NONE)
                    .getFirst()
                    .open()
                    .cursor();
            for (Batch batch = cursor.next(); batch != null; batch = cursor.next()) {
                for (int row = 0; row < batch.size(); row++) {
                    if (!test.passes(batch.columns(), row)) {
                        return false;
                    }
                    if (++rowsRead % ROWS_PER_WAIT == 0) {
                        mirrorWriter.drain();
                    }
                }
            }
            return true;
        } catch (ReadException e) {
            if (e.reason() == ReadException.Reason.UNAVAILABLE) {
                throw new UserError("Cannot read %s from the mirror: %s".formatted(table.source(), e.getMessage()), e);
            }
            return false; // Its copy ended after that commit, or its files have been replaced meanwhile.
        }
    }

    private static long rows(Snapshot mirror, MirroredTable table) {
        return schemaIn(mirror, table)
                .map(_ -> mirror.summary(table.id()))
                .map(summary -> summary.targetRows() + summary.pendingRows())
                .orElse(0L);
    }

    private static Optional<TableSchema> schemaIn(Snapshot mirror, MirroredTable table) {
        return mirror.tables().stream().filter(it -> it.id() == table.id()).findFirst();
    }

    private static List<Integer> idsOf(List<Column> columns) {
        return columns.stream().map(Column::id).toList();
    }
}
