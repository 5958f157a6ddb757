package io.tidewater.executor.operator;

import io.tidewater.base.Work;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Vector;
import io.tidewater.scan.Scan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A query that Java can run. It is compiled once and never changes, so any number of runs may share it. */
public final class CompiledQuery {
    /** A whole answer, with a vector for each of the query's slots. */
    public record Result(int size, List<Vector> columns) {
        /** @param rows each has the Java values of the slots */
        public static Result of(List<Slot> slots, List<@Nullable Object[]> rows) {
            List<Vector> columns = new ArrayList<>(slots.size());
            for (Slot slot : slots) {
                var values = Appender.of(slot.type(), rows.size());
                for (@Nullable Object[] row : rows) {
                    Work.charge(Footprint.of(row[columns.size()]));
                    values.add(row[columns.size()]);
                }
                columns.add(values.vector());
            }
            return new Result(rows.size(), columns);
        }
    }

    private final Operator root;
    private final Slot[] outputs;
    private final List<Operand> operands;
    private final int places;

    private CompiledQuery(Plan.Select query, List<ScanPlan> scans) {
        var compiler = new PlanCompiler(query, scans);
        root = compiler.step(query);
        outputs = query.slots().toArray(Slot[]::new);
        operands = compiler.operands();
        places = compiler.places();
    }

    /** @throws NotCompilable if it has a part that only DuckDB can run */
    public static CompiledQuery of(Translation translation) {
        try {
            return new CompiledQuery(translation.narrowed(), translation.scans());
        } catch (StackOverflowError _) {
            throw PlanCompiler.tooDeep();
        }
    }

    public List<Slot> outputs() {
        return Arrays.asList(outputs);
    }

    /**
     * Runs on this thread, and charges its {@link Work}.
     *
     * @param scans by the index of their {@link ScanPlan}
     * @param betweenSteps is called often, and may wait or throw
     * @throws TooLarge if it scans more than {@code maxRows}, a step has more, or all steps together have many times as many. Also if
     *     it takes a quarter of the memory for statements.
     */
    public Result run(Evaluator evaluator, IntFunction<Scan> scans, long maxRows, Runnable betweenSteps) {
        RowSet rows =
                root.run(new QueryRun(evaluator, operands, scans, maxRows, betweenSteps, places), RowSet.ONE_ROW, null);
        return new Result(rows.size(), Arrays.asList(rows.columns(outputs)));
    }
}
