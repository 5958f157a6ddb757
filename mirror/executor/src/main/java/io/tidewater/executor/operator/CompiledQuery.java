package io.tidewater.executor.operator;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.tidewater.base.Work;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.shape.LastSteps;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Vector;
import io.tidewater.scan.Scan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A query that Java can run. It is compiled once and never changes, so any number of runs may share it. */
public final class CompiledQuery {
    /**
     * A whole answer, with a vector for each of the query's slots.
     *
     * @param arbitrary whether an uncorrelated limit or offset chose among rows that tie, so that other answers are right too
     */
    public record Result(int size, List<Vector> columns, boolean arbitrary) {
        /** Each as its Java values. */
        public List<@Nullable Object[]> rows() {
            return IntStream.range(0, size)
                    .<@Nullable Object[]>mapToObj(this::row)
                    .toList();
        }

        private @Nullable Object[] row(int row) {
            @Nullable Object[] values = new Object[columns.size()];
            for (int i = 0; i < values.length; i++) {
                values[i] = columns.get(i).get(row);
            }
            return values;
        }
    }

    private final Operator root;
    private final Slot[] inputs;
    private final Slot[] outputs;
    private final List<Operand> operands;
    private final int places;
    private final BitSet stoppingEarly;
    private final List<Streams.Site> sites;
    private final Supplier<List<Streams.Candidate>> streamable;

    /** @param given stands in the query for the rows that each run is given, if it is given any */
    private CompiledQuery(Plan.Select query, List<ScanPlan> scans, @Nullable Plan given, @Nullable StepCounts counts) {
        var compiler = new PlanCompiler(query, scans, counts);
        if (given != null) {
            compiler.replace(given, Operator.OUTER_ROWS);
        }
        root = compiler.step(query);
        inputs = given == null ? new Slot[0] : given.slots().toArray(Slot[]::new);
        outputs = query.slots().toArray(Slot[]::new);
        operands = compiler.operands();
        places = compiler.places();
        stoppingEarly = compiler.stoppingEarly();
        List<Streams.Site> all = compiler.sites();
        sites = all.stream().filter(site -> !site.correlated()).toList();
        streamable = Suppliers.memoize(() -> Streams.candidates(query, scans, all));
    }

    /** @throws NotCompilable if it has a part that only DuckDB can run */
    public static CompiledQuery of(Translation translation) {
        return of(translation, null);
    }

    /** The same, whose steps count what they do. */
    public static CompiledQuery of(Translation translation, @Nullable StepCounts counts) {
        return of(translation.narrowed(), translation.scans(), null, counts);
    }

    /**
     * For {@link #finish}.
     *
     * @throws NotCompilable if they have a part that only DuckDB can run
     */
    public static CompiledQuery of(LastSteps steps) {
        Plan given = new Plan.Values(steps.input(), List.of());
        Plan query = given;
        for (Plan.Select select : steps.selects()) {
            query = select.reading(query);
        }
        return of((Plan.Select) query, List.of(), given, null);
    }

    private static CompiledQuery of(
            Plan.Select query, List<ScanPlan> scans, @Nullable Plan given, @Nullable StepCounts counts) {
        try {
            return new CompiledQuery(query, scans, given, counts);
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
     * @throws TooLarge if it scans more than {@code maxRows}, a step has more, or all steps together have many times as many.
     *     Also if it takes a quarter of the memory for statements.
     */
    public Result run(Evaluator evaluator, IntFunction<Scan> scans, long maxRows, Runnable betweenSteps) {
        return run(new QueryRun(evaluator, operands, scans, maxRows, betweenSteps, places), RowSet.ONE_ROW);
    }

    /** Whether it reads a scan only until a limit or EXISTS has its rows. */
    public boolean stopsEarly(int scan) {
        return stoppingEarly.get(scan);
    }

    /** Chooses the scans that it could take block by block, among those that are worth it. */
    public Streams streams(IntFunction<Scan> scans, Predicate<Scan> isWorthIt) {
        return new Streams(streamable.get(), scans, isWorthIt);
    }

    /**
     * The same with those scans streamed, on several threads while there are free ones. Their rows are never all held, and do not
     * count against {@code maxRows}.
     */
    public Result run(Evaluator evaluator, Streams streams, Helpers helpers, long maxRows, Runnable betweenSteps) {
        return share(evaluator, streams, helpers, maxRows, betweenSteps).result();
    }

    /** The groupings and top-Ns that a {@link SharedRun} can stop at, or go on from. Each comes after those that it reads. */
    public List<Plan> foldingSteps() {
        return Lists.transform(sites, Streams.Site::step);
    }

    public SharedRun share(Evaluator evaluator, Streams streams, Helpers helpers, long maxRows, Runnable betweenSteps) {
        var run = new QueryRun(evaluator, operands, streams.scans(), maxRows, betweenSteps, places);
        streams.arrange(run, helpers);
        return new SharedRun(this, sites, run);
    }

    Result run(QueryRun run, RowSet given) {
        RowSet rows = root.run(run, given, null);
        return new Result(rows.size(), Arrays.asList(rows.columns(outputs)), run.hasPartedTies());
    }

    /** Runs {@link LastSteps} on rows of Java values. */
    public Result finish(List<@Nullable Object[]> rows, Evaluator evaluator) {
        Vector[] columns = new Vector[inputs.length];
        for (int i = 0; i < columns.length; i++) {
            var values = Appender.of(inputs[i].type(), rows.size());
            for (@Nullable Object[] row : rows) {
                values.add(row[i]);
            }
            columns[i] = values.vector();
            Work.charge(columns[i].retainedBytes());
        }
        var run = new QueryRun(evaluator, operands, List.<Scan>of()::get, Long.MAX_VALUE, () -> {}, places);
        return run(run, RowSet.of(rows.size(), inputs, columns));
    }
}
