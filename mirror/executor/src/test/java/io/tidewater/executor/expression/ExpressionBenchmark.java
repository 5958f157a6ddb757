package io.tidewater.executor.expression;

import io.tidewater.base.Work;
import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.executor.vector.RowBatch;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Vector;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;

/** Prints the CPU time of expressions: for a batch of 3 rows, for the same rows by the boxed bodies, and for each row of 30,000. */
public final class ExpressionBenchmark {
    private static final int MANY = 30_000;
    private static final List<String> USUAL = List.of(
            "timestamptz_a >= '2025-01-01'",
            "text_a = 'ab'",
            "text_a IN ('ab', '-')",
            "int8_a IN (1, 5, 9)",
            "text_b LIKE '%12%'",
            "text_b ILIKE '%k12%'",
            "int8_a > 1 AND price_a < 5",
            "int8_a + int8_b",
            "float8_a * float8_b",
            "price_a * int4_a",
            "price_a::float8",
            "round(price_a * 2.20462, 2)",
            "round(price_a / 1000, 3)",
            "round(100 * price_a / nullif(price_b, 0), 1)",
            "price_a / price_b",
            "numeric_a > 2",
            "numeric_a * numeric_b",
            "coalesce(price_a, 0)",
            "CASE WHEN text_a = 'ab' THEN price_a ELSE 0 END",
            "CASE WHEN price_a < 2 THEN 'low' WHEN price_a < 5 THEN 'mid' ELSE 'high' END",
            "date_trunc('day', timestamp_a)",
            "date_trunc('day', timestamptz_a)",
            "date_trunc('month', timestamp_a)",
            "timestamptz_a::date",
            "date_bin('15 min', timestamptz_a, '2001-01-01')",
            "extract(hour FROM timestamp_a)",
            "extract(epoch FROM timestamp_a - timestamp_b)",
            "extract(epoch FROM timestamp_a - timestamp_b) / 3600",
            "floor(extract(epoch FROM timestamp_a) / 300) * 300",
            "timestamp_a + CASE text_a WHEN 'ab' THEN interval '1 hour' ELSE interval '2 days' END",
            "to_char(timestamp_a, 'YYYY-MM')",
            "split_part(text_a, '-', 1)",
            "split_part(text_b, '-', 1)",
            "text_a || ' to ' || text_b",
            "width_bucket(price_a, 0, 100, 10)");

    private ExpressionBenchmark() {}

    /** @param arguments expressions over {@link SampleTable}, in which {@code text_a} has a dictionary and {@code text_b} is unique */
    public static void main(String[] arguments) {
        // The first pass only warms up, so that each expression runs in code that has seen all the others.
        for (int pass = 0; pass < 2; pass++) {
            for (String sql : arguments.length == 0 ? USUAL : List.of(arguments)) {
                String line = measure(sql);
                if (pass > 0) {
                    System.out.println(line);
                }
            }
        }
    }

    private static String measure(String sql) {
        Expr output = SampleTable.expression(sql);
        // A result's numerics are printed, and those that are aggregated or compared are not.
        Expr expression = output instanceof Call call
                        && FunctionTable.nameOf(call.operation()).equals("#print")
                ? call.argument(0)
                : output;
        List<Slot> slots = expression.slots().stream().distinct().toList();
        CompiledExpression compiled = new ExpressionCompiler().compile(expression, slots::indexOf);
        var run = new Evaluation(Evaluator.OF_CONSTANTS);
        Function<Rows, Object> compute =
                rows -> expression.type().is(Kind.BOOL) ? compiled.select(rows, run) : compiled.evaluate(rows, run);
        Rows few = rows(slots, 3, sql);
        Rows many = rows(slots, MANY, sql);
        Evaluator boxed = Evaluator.OF_CONSTANTS.over(
                slot -> few.column(slots.indexOf(slot)).get(0));
        return "%6.0f %6.0f %7.1f ns  %s"
                .formatted(
                        nanos(() -> compute.apply(few), 1000),
                        3 * nanos(() -> boxed.value(expression), 1000),
                        nanos(() -> compute.apply(many), 1) / MANY,
                        sql);
    }

    private static Rows rows(List<Slot> slots, int size, String sql) {
        var random = new Random(1);
        Vector[] columns = new Vector[slots.size()];
        for (int i = 0; i < columns.length; i++) {
            SqlType type = slots.get(i).type();
            List<Object> usual = SampleTable.values(type, false);
            if (type.kind().isDateTime()) {
                columns[i] = Vector.of(
                        type,
                        random.longs(size, 20_060 * Timestamps.DAY, 20_120 * Timestamps.DAY)
                                .boxed()
                                .toList());
            } else if (sql.contains("text_b") && i == columns.length - 1) {
                columns[i] = Vector.of(
                        type,
                        random.ints(size, 0, 1 << 30)
                                .mapToObj(code -> "K" + code + "-X")
                                .toList());
            } else {
                columns[i] = Vector.of(type, usual)
                        .take(random.ints(size, 0, usual.size()).toArray());
            }
        }
        return RowBatch.of(size, columns);
    }

    private static double nanos(Supplier<Object> task, int callsBetweenClocks) {
        var threads = ManagementFactory.getThreadMXBean();
        return Work.run(() -> {}, () -> {
            long start = threads.getCurrentThreadCpuTime();
            long calls = 0;
            long spent = 0;
            while (spent < 80_000_000) {
                for (int i = 0; i < callsBetweenClocks; i++) {
                    var _ = Work.briefly(task);
                }
                calls += callsBetweenClocks;
                spent = threads.getCurrentThreadCpuTime() - start;
            }
            return (double) spent / calls;
        });
    }
}
