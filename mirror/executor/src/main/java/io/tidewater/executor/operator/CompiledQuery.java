package io.tidewater.executor.operator;

import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.vector.Vector;
import io.tidewater.scan.Scan;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
/** A query that Java can run. It is compiled once and never changes, so any number of runs may share it. */
public final class CompiledQuery {
    /** A whole answer, with a vector for each of the query's slots. */
    public record Result(int size, List<Vector> columns) {}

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

    /**
     * Runs on this thread, and charges its {@link Work}.
     *
     * @param scans by the index of their {@link ScanPlan}
     * @param betweenSteps is called often, and may wait or throw
     * @throws TooLarge if it scans more than {@code maxRows}, a step has more, or all steps together have many times as many
     */
    public Result run(Evaluator evaluator, IntFunction<Scan> scans, long maxRows, Runnable betweenSteps) {
        RowSet rows = root.run(new QueryRun(evaluator, operands, scans, maxRows, betweenSteps, places), RowSet.ONE_ROW, null);
        return new Result(rows.size(), Arrays.asList(rows.columns(outputs)));
    }
}
