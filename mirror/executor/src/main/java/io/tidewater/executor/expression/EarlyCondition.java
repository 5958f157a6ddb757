package io.tidewater.executor.expression;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PrimitiveBody;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.vector.RowBatch;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.StoredColumns;
import io.tidewater.executor.vector.Vector;
import io.tidewater.pgsql.PgException;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.RowTest;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A statement's condition as a scan's {@link RowTest}. Where it fails, all rows pass, and the statement meets the error itself. */
public final class EarlyCondition implements RowTest {
    private static final int MAX_TERMS = 256;
    private static final Set<Operation> LOGIC = Set.of(
            Core.AND,
            Core.OR,
            Core.NOT,
            Core.IS_NULL,
            Core.IS_DISTINCT,
            Core.IN,
            Core.IN_ARRAY,
            Core.CASE,
            Core.COALESCE);

    private final List<Slot> slots;
    private final List<Integer> columnIds;
    private final CompiledExpression condition;
    private final Cancellation cancellation;

    private EarlyCondition(Function<Slot, Integer> columnOf, Expr condition, Cancellation cancellation) {
        slots = condition.slots().stream().distinct().toList();
        columnIds = slots.stream().map(columnOf).toList();
        this.condition = new ExpressionCompiler().compile(condition, slots::indexOf);
        this.cancellation = cancellation;
    }

    /** Whether each of its steps has a loop over whole columns, so that it costs a few nanoseconds a row. */
    public static boolean isCheap(Expr condition) {
        return Call.size(condition) <= MAX_TERMS && hasLoops(condition);
    }

    private static boolean hasLoops(Expr part) {
        if (part.isKnownEarly()) {
            // Some of the server's functions act.
            return !part.contains(Expr.Hosted.class::isInstance);
        }
        return part instanceof Slot
                || (part instanceof Call call
                        && call.operation().hasBody()
                        && (call.operation().body() instanceof PrimitiveBody
                                || LOGIC.contains(call.operation())
                                || Comparison.of(call).isPresent())
                        && call.children().stream().allMatch(EarlyCondition::hasLoops));
    }

    /** Empty if one of its operands fails. Those are computed now, since an evaluator serves one thread. */
    public static Optional<RowTest> of(Plan.Scan scan, Expr condition, Evaluator evaluator, Cancellation cancellation) {
        try {
            return Optional.of(new EarlyCondition(
                    slot -> scan.column(slot).id(), withConstants(condition, evaluator), cancellation));
        } catch (PgException | NotCompilable _) {
            return Optional.empty();
        }
    }

    private static Expr withConstants(Expr part, Evaluator evaluator) {
        return part.isKnownEarly()
                ? new Expr.Constant(evaluator.value(part), part.type())
                : part.map(child -> withConstants(child, evaluator));
    }

    @Override
    public List<Integer> columnIds() {
        return columnIds;
    }

    @Override
    public int[] passing(Batch rows) {
        try {
            return Work.run(cancellation::check, () -> Work.ifAffordable(() -> select(rows)))
                    .orElseGet(() -> Selections.all(rows.size()));
        } catch (PgException _) {
            cancellation.check();
            return Selections.all(rows.size());
        }
    }

    private int[] select(Batch rows) {
        List<Vector> columns = IntStream.range(0, slots.size())
                .mapToObj(i -> StoredColumns.readTransient(
                        rows.columns().get(i), rows.size(), slots.get(i).type()))
                .toList();
        return condition.select(new RowBatch(rows.size(), columns), new Evaluation(Evaluator.OF_CONSTANTS));
    }
}
