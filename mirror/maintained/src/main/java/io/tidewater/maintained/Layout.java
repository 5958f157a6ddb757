package io.tidewater.maintained;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.shape.Shape;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.engine.StoredValues;
import io.tidewater.executor.expression.CompiledExpression;
import io.tidewater.executor.expression.Evaluation;
import io.tidewater.executor.expression.ExpressionCompiler;
import io.tidewater.executor.key.Groups;
import io.tidewater.executor.key.KeyTable;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.RowBatch;
import io.tidewater.executor.vector.StoredColumns;
import io.tidewater.executor.vector.Vector;
import io.tidewater.pgsql.PgException;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Has the executor compute expressions over a block of joined rows, which has the columns of each of a shape's tables in turn. A row
 * for which one fails ends the shape: only a scan can tell whether a run comes to that row.
 */
final class Layout {
    /** Such an error's message may show the row's values, which may be another user's. */
    private static final String DATA_EXCEPTION = "22";

    private record Compiled(List<Slot> slots, CompiledExpression value) {}

    /**
     * The keys of a block's rows.
     *
     * @param values for each of those groups its key, or null if no run can select that
     */
    record Keys(Groups rows, List<@Nullable Object> values) {}

    private final Map<Slot, Integer> places = new HashMap<>();
    private final Map<Expr, Compiled> compiled = new ConcurrentHashMap<>();

    Layout(List<TableReader> tables) {
        int first = 0;
        for (TableReader reader : tables) {
            for (Slot slot : reader.table.used()) {
                places.put(slot, first + reader.columnIds.indexOf(reader.columnId(slot)));
            }
            first += reader.columnIds.size();
        }
    }

    static RuntimeException cannotKeepRow() {
        return new IllegalStateException("it has met a row that it cannot compute or add up");
    }

    /** For comparing stored values of any type. */
    static List<Vector> asStored(List<ColumnVector> columns) {
        return columns.stream()
                .map(column -> StoredColumns.read(
                        column, column instanceof LongVector ? SqlType.INT8 : SqlType.of(Kind.BYTEA)))
                .toList();
    }

    /** For each probing row, the number of the distinct key that it has, or -1. They are numbered in the order of their rows. */
    static int[] find(List<ColumnVector> keys, List<ColumnVector> probing) {
        var table = new KeyTable();
        var _ = table.add(asStored(keys));
        return table.finder().find(asStored(probing));
    }

    ColumnVector column(RowBlock block, Slot slot) {
        return block.column(Objects.requireNonNull(places.get(slot)));
    }

    @Nullable
    Object value(RowBlock block, int row, Slot slot) {
        return StoredValues.read(column(block, slot), row, slot.type());
    }

    Vector compute(RowBlock block, Expr value) {
        Compiled known = compiled.computeIfAbsent(value, _ -> {
            List<Slot> slots = value.slots().stream().distinct().toList();
            return new Compiled(slots, new ExpressionCompiler().compile(value, slots::indexOf));
        });
        List<Vector> inputs = known.slots.stream()
                .map(slot -> StoredColumns.read(column(block, slot), slot.type()))
                .toList();
        try {
            return known.value.evaluate(new RowBatch(block.size(), inputs), new Evaluation(Evaluator.OF_CONSTANTS));
        } catch (ArithmeticException _) {
            throw cannotKeepRow();
        } catch (PgException e) {
            throw e.state().code().startsWith(DATA_EXCEPTION) ? cannotKeepRow() : e;
        }
    }

    IntPredicate holds(RowBlock block, Expr condition) {
        return ((LongValues) compute(block, condition))::isTrue;
    }

    Keys keys(RowBlock block, Shape shape) {
        List<Vector> parts =
                shape.keys().stream().map(key -> compute(block, key.value())).toList();
        Groups rows = Groups.of(parts, block.size());
        List<@Nullable Object> values = new ArrayList<>(rows.count());
        for (int row : rows.firstRows()) {
            values.add(Tuples.toMatch(parts.size(), i -> parts.get(i).get(row)));
            Work.charge(Footprint.of(values.getLast()));
        }
        return new Keys(rows, values);
    }
}
