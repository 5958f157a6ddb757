package io.tidewater.source.exec;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.RowWriter;
import io.tidewater.pgwire.server.Result;
import io.tidewater.source.sql.Command;
import io.tidewater.source.sql.Comparison;
import io.tidewater.source.sql.Expression;
import io.tidewater.table.schema.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** SELECT of columns or of count(*). */
final class SelectPlan implements StatementPlan {
    /** Its text may be twice as long, in a buffer that is copied as it grows. */
    private static final int COPIES_OF_A_SENT_ROW = 3;

    private static final int MAX_OUTPUTS = 1664;

    private final TableCodec table;
    private final List<Condition> where;
    private final List<Field> fields = new ArrayList<>();
    /** Empty for count(*). */
    private final List<Operand> outputs = new ArrayList<>();

    private final @Nullable Operand limit;

    SelectPlan(Command.Select select, TableCodec table, Binder binder) {
        this.table = table;
        where = StatementPlan.where(select.where(), binder);
        Command.Item first = select.items().getFirst();
        if (select.items().size() == 1
                && first.value() instanceof Expression.CountAll
                && select.orderBy().isEmpty()) {
            fields.add(Field.of(first.label(), PgType.INT8));
        } else {
            select.items().stream().flatMap(this::expand).forEach(item -> {
                if (outputs.size() == MAX_OUTPUTS) {
                    throw new PgException(
                            SqlState.TOO_MANY_COLUMNS, "target lists can have at most " + MAX_OUTPUTS + " entries");
                }
                outputs.add(binder.bind(item.value(), PgType.TEXT, Binder.Scope.ROW));
                binder.usedForEachRow(item.value(), outputs.getLast());
                fields.add(new Field(item.label(), outputs.getLast().type()));
            });
        }
        requireKeyOrder(select, binder);
        limit = select.limit() == null ? null : bindLimit(select.limit(), binder);
    }

    private Stream<Command.Item> expand(Command.Item item) {
        return item.value() instanceof Expression.AllColumns
                ? table.columns().stream()
                        .map(column -> new Command.Item(new Expression.ColumnName(null, column.name()), column.name()))
                : Stream.of(item);
    }

    /** Rows come in key order, and there is no sort. Columns that WHERE fixes make no difference to the order. */
    private void requireKeyOrder(Command.Select select, Binder binder) {
        List<Integer> fixed = where.stream()
                .filter(condition -> condition.operator() == Comparison.Operator.EQUAL && condition.inColumnTerms())
                .map(Condition::position)
                .toList();
        List<Integer> key = IntStream.range(0, table.keys().columnCount())
                .mapToObj(table.keys()::position)
                .filter(position -> !fixed.contains(position))
                .toList();
        boolean namesAnOutput = select.items().stream()
                .filter(item -> !(item.value() instanceof Expression.ColumnName column
                        && column.name().equals(item.label())))
                .anyMatch(item -> select.orderBy().contains(new Expression.ColumnName(null, item.label())));
        List<Integer> wanted = namesAnOutput
                ? List.of()
                : select.orderBy().stream()
                        .map(binder::position)
                        .filter(position -> !fixed.contains(position))
                        .limit(key.size())
                        .toList();
        if (namesAnOutput || !wanted.equals(key.subList(0, wanted.size()))) {
            throw PgException.unsupported("ORDER BY anything but the primary key's columns");
        }
    }

    private static Operand bindLimit(Expression limit, Binder binder) {
        Operand operand = binder.bind(limit, PgType.INT8, Binder.Scope.NO_ROW);
        if (!operand.type().base().isNumber()) {
            throw new PgException(SqlState.DATATYPE_MISMATCH, "argument of LIMIT must be type bigint");
        }
        return operand.as(DataType.of(PgType.INT8));
    }

    @Override
    public List<Field> fields() {
        return fields;
    }

    @Override
    public Result.Rows run(Execution run) {
        long most = limit != null && limit.value(run) instanceof Value.OfLong(long number) ? number : Long.MAX_VALUE;
        if (most < 0) {
            throw new PgException(SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative");
        }
        run.transaction.confirmReads();
        Matches matches = new Matches(table, where, run);
        return new Result.Rows() {
            private long left = outputs.isEmpty() ? Math.min(1, most) : most;

            @Override
            public boolean next(RowWriter out) {
                if (left-- <= 0) {
                    return false;
                }
                if (outputs.isEmpty()) {
                    out.writeLong(matches.count());
                    return true;
                }
                if (matches.next() == null) {
                    return false;
                }
                long bytes = 0;
                for (Operand output : outputs) {
                    Value value = output.value(run);
                    if (value instanceof Value.OfBytes(byte[] text)) {
                        bytes += text.length;
                        run.client.needMemory(COPIES_OF_A_SENT_ROW * bytes);
                    }
                    write(value, out);
                }
                return true;
            }

            @Override
            public void close() {
                matches.close();
            }
        };
    }

    private static void write(@Nullable Value value, RowWriter out) {
        switch (value) {
            case null -> out.writeNull();
            case Value.OfLong(long number) -> out.writeLong(number);
            case Value.OfBytes(byte[] bytes) -> out.writeBytes(bytes);
        }
    }
}
