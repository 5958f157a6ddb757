package io.tidewater.maintained;

import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.shape.Shape;
import io.tidewater.dialect.shape.TimeBuckets;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.engine.StoredValues;
import io.tidewater.executor.expression.CompiledExpression;
import io.tidewater.executor.expression.Evaluation;
import io.tidewater.executor.expression.ExpressionCompiler;
import io.tidewater.executor.expression.NotCompilable;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.RowBatch;
import io.tidewater.executor.vector.StoredColumns;
import io.tidewater.executor.vector.Vector;
import io.tidewater.pgsql.PgException;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Computes expressions over a block of joined rows, which has the columns of each of a shape's tables in turn. */
final class Layout {
    /** Any time further from 1970 may be an infinity, which shares its second with nothing. */
    private static final long ORDINARY_TIMES = 1L << 62;

    /**
     * An expression's values as longs. A row is null where it has none.
     *
     * @param failed a bit for each row whose computation fails, or null if none does
     */
    record Longs(LongVector values, long @Nullable [] failed) {}

    private record Input(Slot slot, boolean bySecond) {}

    private final Map<Slot, Integer> places = new HashMap<>();
    private final Map<Expr, List<Input>> inputs = new ConcurrentHashMap<>();

    private final Map<Expr, CompiledExpression> compiled = new ConcurrentHashMap<>();

    Layout(List<TableReader> tables) {
        int first = 0;
        for (TableReader reader : tables) {
            for (Slot slot : reader.table.used()) {
                places.put(
                        slot,
                        first
                                + reader.columnIds.indexOf(
                                        reader.table.scan().column(slot).id()));
            }
            first += reader.columnIds.size();
        }
    }

    ColumnVector column(RowBlock block, Slot slot) {
        return block.column(Objects.requireNonNull(places.get(slot)));
    }

    @Nullable
    Object value(RowBlock block, int row, Slot slot) {
        return StoredValues.read(column(block, slot), row, slot.type());
    }

    /** It is computed once for each combination of the columns that it reads. */
    Computed compute(RowBlock block, Expr value) {
        Numbering rows = Numbering.alike(block.size());
        for (Input input : inputs.computeIfAbsent(value, Layout::inputs)) {
            ColumnVector column = column(block, input.slot);
            rows = rows.and(Numbering.of(input.bySecond ? seconds((LongVector) column) : column));
        }
        return value instanceof Slot slot
                ? Computed.of(rows, row -> value(block, row, slot))
                : Computed.of(
                        rows,
                        row -> Evaluator.OF_CONSTANTS
                                .over(slot -> value(block, row, slot))
                                .value(value));
    }

    /** Rows share a number if they have equal values. */
    List<Computed> computeDistinct(RowBlock block, List<Expr> values) {
        return values.stream().map(value -> computeDistinct(block, value)).toList();
    }

    private Computed computeDistinct(RowBlock block, Expr value) {
        Computed computed = compute(block, value);
        if (value.type().kind().isFloat()) {
            // It groups with zero, and which of the two the group shows is up to a scan.
            computed.values().replaceAll(each -> Objects.equals(each, -0.0) ? Computed.FAILED : each);
        }
        return value instanceof Slot ? computed : computed.merged();
    }

    /** The keys of the rows, or null for those that no run can select. */
    Computed keys(RowBlock block, Shape shape, long @Nullable [] failed) {
        List<Computed> parts = computeDistinct(
                block, shape.keys().stream().map(Shape.Key::value).toList());
        return Computed.combined(block.size(), parts, failed, values -> Tuples.toMatch(parts.size(), values));
    }

    /** @param encoding gives a float's rank, and for anything else but a date the form in which a column is stored as a long */
    Longs longs(RowBlock block, Expr value, ToLongFunction<Object> encoding) {
        if (value instanceof Slot slot
                && !slot.type().is(Kind.DATE)
                && !slot.type().kind().isFloat()
                && column(block, slot) instanceof LongVector own) {
            return new Longs(own, null);
        }
        if (value.type().kind().isFloat() && byColumn(block, value) instanceof LongValues floats) {
            long[] ranks = new long[block.size()];
            long[] nulls = Bits.allocate(ranks.length);
            for (int row = 0; row < ranks.length; row++) {
                if (floats.isNull(row)) {
                    Bits.set(nulls, row);
                } else {
                    ranks[row] = ValueOrder.FLOATS.rank(Double.doubleToLongBits(floats.getDouble(row)));
                }
            }
            return new Longs(new LongVector(ranks, nulls), null);
        }
        Computed computed = compute(block, value);
        Computed encoded = Computed.of(computed.rows(), row -> {
            Object each = computed.at(row);
            return each == null || Computed.isFailure(each) ? each : (Object) encoding.applyAsLong(each);
        });
        long[] distinct = encoded.values().stream()
                .mapToLong(each -> each instanceof Long number ? number : 0)
                .toArray();
        return new Longs(
                new LongVector(
                        LongVector.of(distinct).take(encoded.rows().ids).values(),
                        encoded.where(each -> !(each instanceof Long))),
                encoded.where(Computed::isFailure));
    }

    /** Floats seldom repeat, so numbering their inputs would save nothing. Null if a row fails. */
    private @Nullable Vector byColumn(RowBlock block, Expr value) {
        List<Slot> slots = value.slots().stream().distinct().toList();
        var rows = new RowBatch(
                block.size(),
                slots.stream()
                        .map(slot -> StoredColumns.read(column(block, slot), slot.type()))
                        .toList());
        try {
            return compiled.computeIfAbsent(value, _ -> new ExpressionCompiler().compile(value, slots::indexOf))
                    .evaluate(rows, new Evaluation(Evaluator.OF_CONSTANTS));
        } catch (PgException | NotCompilable _) {
            return null;
        }
    }

    private static List<Input> inputs(Expr value) {
        return value.slots().stream()
                .distinct()
                .map(slot -> new Input(slot, TimeBuckets.ignoresFractions(value, slot)))
                .toList();
    }

    private static LongVector seconds(LongVector times) {
        long[] seconds = times.values().clone();
        for (int row = 0; row < seconds.length; row++) {
            if (seconds[row] > -ORDINARY_TIMES && seconds[row] < ORDINARY_TIMES) {
                seconds[row] = Math.floorDiv(seconds[row], Timestamps.SECOND);
            }
        }
        return new LongVector(seconds, times.nulls());
    }
}
