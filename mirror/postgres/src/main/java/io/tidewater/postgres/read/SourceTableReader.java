package io.tidewater.postgres.read;

import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.rows.RowLimit;
import io.tidewater.postgres.rows.ValueDecoder;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.SourceColumn;
import io.tidewater.postgres.schema.SourceTable;
import io.tidewater.table.row.RowWriter;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.copy.CopyOut;

/** Reads rows of one table with a binary {@code COPY}, in the mirror's form. Not thread-safe. */
public final class SourceTableReader {
    private static final int COPY_HEADER_BYTES = 19;

    private final ValueDecoder[] decoders;
    private final int columnCount;
    private final boolean keyless;
    private final List<OwnerSession.Output> outputs;
    private final RowWriter row = new RowWriter();

    public SourceTableReader(MirroredTable table) {
        this.decoders = table.decoders();
        this.columnCount = table.schema().columns().size();
        this.keyless = table.schema().hasRowId();
        this.outputs = decoders.length == 0
                ? List.of(new OwnerSession.Output("true", PgType.BOOL))
                : IntStream.range(0, decoders.length)
                        .mapToObj(i -> output(table.source().columns().get(i), decoders[i]))
                        .toList();
    }

    private static OwnerSession.Output output(SourceColumn column, ValueDecoder decoder) {
        String name = Quoting.identifier(column.name());
        return PgType.byOid((int) column.type())
                .filter(_ -> decoder.readsBinary())
                .map(type -> new OwnerSession.Output(
                        "%s::pg_catalog.%s".formatted(name, Quoting.identifier(type.typeName())), type))
                // concat prints as logical decoding does, which a cast to text does not for every type.
                .orElseGet(() -> new OwnerSession.Output(
                        "CASE WHEN num_nulls(%s) = 0 THEN concat(%1$s) END".formatted(name), PgType.TEXT));
    }

    /** Passes on the rows that meet the condition, each valid during the call. A row id is left at zero. */
    public void read(OwnerSession.Visit visit, String condition, Consumer<RowWriter> consumer) {
        forEachTuple(visit, outputs, condition, (message, start) -> consumer.accept(decode(message, start)));
    }

    /** The same, each with the low half of the id of the transaction or subtransaction that wrote it. */
    public void readWithWriters(OwnerSession.Visit visit, String condition, ObjIntConsumer<RowWriter> consumer) {
        var writer = new OwnerSession.Output("xmin::text::bigint", PgType.INT8);
        forEachTuple(
                visit,
                Stream.concat(outputs.stream(), Stream.of(writer)).toList(),
                condition,
                (message, start) ->
                        consumer.accept(decode(message, start), Buffer.intAt(message, message.length - Integer.BYTES)));
    }

    /** Has PostgreSQL measure the rows, so that one that is too large is never fetched. */
    public static void requireFit(
            OwnerSession.Visit visit, SourceTable table, Leaf leaf, String condition, RowLimit limit) {
        List<SourceColumn> columns = table.columns().stream()
                .filter(column -> PgType.byOid((int) column.type())
                        .filter(type -> type.size() > 0)
                        .isEmpty())
                .toList();
        if (leaf.toastPages() == 0 || columns.isEmpty()) {
            return;
        }
        List<OwnerSession.Output> sizes = columns.stream()
                .map(column -> new OwnerSession.Output(sizeOf(column, limit), PgType.INT8))
                .toList();
        String total = sizes.stream().map(OwnerSession.Output::expression).collect(Collectors.joining(" + "));
        forEachTuple(visit, sizes, "(%s) AND %s > %d".formatted(condition, total, limit.bytes()), (message, start) -> {
            List<Long> bytes = IntStream.range(0, columns.size())
                    .mapToObj(i -> Buffer.longAt(message, start + i * (Integer.BYTES + Long.BYTES) + Integer.BYTES))
                    .toList();
            long largest = Collections.max(bytes);
            throw new OwnerSession.Refused(
                    "A row has a value of %d MB in the column %s, and a row may have %d MB. Exclude the column, shorten the value, or raise capture.heap and apply.heap past %d MB."
                            .formatted(
                                    largest >> 20,
                                    columns.get(bytes.indexOf(largest)).name(),
                                    limit.bytes() >> 20,
                                    RowLimit.heapFor(bytes.stream()
                                                    .mapToLong(Long::longValue)
                                                    .sum())
                                            >> 20));
        });
    }

    /** Only the stored size is free to ask for, and no value is compressed a thousandfold. */
    private static String sizeOf(SourceColumn column, RowLimit limit) {
        String name = Quoting.identifier(column.name());
        boolean knowsLength = PgType.byOid((int) column.type())
                .filter(type -> type == PgType.BYTEA || type.isString())
                .isPresent();
        return "(CASE WHEN pg_column_size(%s) > %d THEN octet_length(%s) ELSE 0 END)::bigint"
                .formatted(name, limit.bytes() >> 10, knowsLength ? name : "concat(%s)".formatted(name));
    }

    public static long count(OwnerSession.Visit visit, String condition) {
        long[] count = {0};
        forEachTuple(
                visit,
                List.of(new OwnerSession.Output("count(*)", PgType.INT8)),
                condition,
                (message, start) -> count[0] = Buffer.longAt(message, start + Integer.BYTES));
        return count[0];
    }

    /** See {@link OwnerSession.Visit#copyUsersCount}. */
    public static long countAsUser(OwnerSession.Visit visit) {
        long[] count = {0};
        forEachTuple(
                visit::copyUsersCount, (message, start) -> count[0] = Buffer.longAt(message, start + Integer.BYTES));
        return count[0];
    }

    private interface Query {
        CopyOut start() throws SQLException;
    }

    private static void forEachTuple(
            OwnerSession.Visit visit,
            List<OwnerSession.Output> outputs,
            String condition,
            ObjIntConsumer<byte[]> consumer) {
        forEachTuple(() -> visit.copy(outputs, condition), consumer);
    }

    private static void forEachTuple(Query query, ObjIntConsumer<byte[]> consumer) {
        try {
            CopyOut copy = query.start();
            try {
                int start = COPY_HEADER_BYTES;
                for (byte[] message = copy.readFromCopy(); message != null; message = copy.readFromCopy()) {
                    if (Buffer.shortAt(message, start) >= 0) {
                        consumer.accept(message, start + Short.BYTES);
                    }
                    start = 0;
                }
            } catch (RuntimeException e) {
                while (copy.readFromCopy() != null) {
                    // The connection takes no other statement until this one has ended.
                }
                throw e;
            }
        } catch (SQLException e) {
            throw new DatabaseException(e);
        }
    }

    private RowWriter decode(byte[] message, int start) {
        row.begin(columnCount);
        int at = start;
        for (ValueDecoder decoder : decoders) {
            int length = Buffer.intAt(message, at);
            at += Integer.BYTES;
            if (length < 0) {
                row.addNull();
            } else {
                decoder.write(decoder.readsBinary(), message, at, length, row);
                at += length;
            }
        }
        return keyless ? row.addLong(0) : row;
    }
}
