package io.tidewater.executor.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Splitter;
import io.tidewater.base.Work;
import io.tidewater.dialect.function.Formal;
import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.function.Overload;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.RowBatch;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.pgsql.PgException;
import io.tidewater.testkit.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares compiled expressions with the boxed bodies, row by row. Values must have the same scale, and errors the same text. */
@Slow
class CompiledExpressionTest {
    private static final long SEED = Long.getLong("seed", 1);

    /** They have no loop of their own, and take seconds for the largest arguments. */
    private static final Set<String> COSTLY = Set.of("repeat", "lpad", "rpad");

    @Test
    void everyFunctionAndOperatorCompilesAndEqualsItsBoxedBody() {
        var random = new Random(SEED);
        int checked = 0;
        for (String name : new TreeSet<>(FunctionTable.names())) {
            for (Overload overload : FunctionTable.overloads(name)) {
                if (overload.role() == Overload.Role.SCALAR && !name.matches("#\\w+") && !COSTLY.contains(name)) {
                    for (int form = 0; form < 4; form++) {
                        checked += checkIfValid(call(name, overload, form > 1, random), random) ? 1 : 0;
                    }
                }
            }
        }
        assertThat(checked).isGreaterThan(1200);
    }

    /** Only the aggregates that are composed for DuckDB call these. */
    @Test
    void everyOtherOperationHasABody() {
        assertThat(FunctionTable.operations())
                .filteredOn(operation -> !operation.hasBody())
                .map(FunctionTable::nameOf)
                .isSubsetOf(Splitter.on(' ')
                        .splitToList(
                                "#firsts #whole_months #interval_of #in_each_row #list_text #times #minus #doubles #limb0 #limb1 #limb2"
                                        + " #above_limbs #below_limbs #traits #high_word #low_word #digits"));
    }

    @Test
    void everyCastAndComparisonEqualsItsBoxedBody() {
        var random = new Random(SEED);
        int checked = 0;
        List<String> types = List.of(
                "bool",
                "int2",
                "int4",
                "int8",
                "float4",
                "float8",
                "numeric",
                "price",
                "wide",
                "text",
                "bytea",
                "uuid",
                "date",
                "time",
                "timestamp",
                "timestamptz",
                "interval");
        for (String from : types) {
            for (String to : types) {
                String type = to.replace("price", "numeric(6, 1)").replace("wide", "numeric(25, 5)");
                checked += checkIfValid(from + "_a::" + type, random) ? 1 : 0;
                for (String form : List.of(
                        "%s_a = %s_b",
                        "%s_a < %s_b",
                        "%s_a >= %s_b",
                        "%s_a IS DISTINCT FROM %s_b",
                        "coalesce(%s_a, %s_b)",
                        "nullif(%s_a, %s_b)",
                        "greatest(%s_a, %s_b)",
                        "least(%s_a, %s_b)")) {
                    checked += checkIfValid(form.formatted(from, to), random) ? 1 : 0;
                }
            }
        }
        assertThat(checked).isGreaterThan(700);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "second", "minute", "hour", "day", "week", "month", "quarter", "year", "century", "dow", "isodow",
                "doy", "epoch"
            })
    void aFieldOfTimeEqualsItsBoxedBody(String field) {
        for (String time : List.of("timestamp_a", "timestamptz_a", "timestamptz_a - timestamptz_b")) {
            check("extract(%s FROM %s)".formatted(field, time), new Random(SEED), 12);
            check("date_trunc('%s', %s)".formatted(field, time), new Random(SEED), 12);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "round(price_a / price_b, 2)",
                "round(100 * numeric_a / nullif(numeric_b, 0), 1)",
                "floor(wide_a / price_a)",
                "ceil(int8_a / 7.0)",
                "trunc(int8_a::numeric / int4_a, 3)",
                "round(price_a / 1000, 3)",
                "price_a / 100",
                "round(wide_a * 2.20462, 2)",
                "(price_a / price_b)::float8",
                "coalesce(price_a, 0) * coalesce(wide_a, 1.5) + numeric_a",
                "numeric_a > 2.5",
                "-0.125 >= numeric_a",
                "numeric_a = 'NaN'",
                "numeric_a <> 0",
                "numeric_a < 1000",
                "numeric_a IN (3, 2.50)",
                "CASE WHEN bool_a THEN price_a WHEN bool_b THEN 0 ELSE wide_a END",
                "CASE WHEN bool_a THEN numeric_a ELSE 1.50 END",
                "CASE text_a WHEN 'ab' THEN 'x' WHEN '-' THEN text_b END || '!'",
                "timestamptz_a + CASE WHEN bool_a THEN interval '1 day' WHEN bool_b THEN interval '3 hours' END",
                "CASE WHEN int4_a <> 0 THEN 10 / int4_a END",
                "coalesce(int4_a, 1 / int4_b)",
                "int4_a = 0 OR 10 / int4_a > 1",
                "NOT (bool_a AND bool_b) OR int4_a > 2",
                "(bool_a OR bool_b) AND int4_a IS NOT NULL",
                "int4_a IN (1, 2, NULL)",
                "int8_a NOT IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 1000)",
                "text_a IN ('ab', '', '-')",
                "float8_a IN (0, 'NaN')",
                "1 IN (int4_a, int4_b)",
                "int4_a = ANY (ARRAY[int4_b, 1])",
                "int4_a < ALL (ARRAY[int4_b, 5])",
                "text_a LIKE ANY (ARRAY['a%', text_b])",
                "ARRAY[int4_a, 1] && ARRAY[int4_b]",
                "(ARRAY[text_a, text_b])[int4_a]",
                "(ARRAY[1, 2, int4_b])[int4_a:2]",
                "array_remove(ARRAY[int4_a, int4_b], 1)",
                "ROW(int4_a, text_a, price_a)",
                "json_build_object('a', ARRAY[numeric_a], 'b', date_a)",
                "concat(text_a, NULL, int4_a)",
                "upper(left(split_part(text_a, '-', 2), 1))",
                "text_a ILIKE '%B_'",
                "text_a < 'b'",
                "'b' <= text_a",
                "to_char(timestamptz_a, 'YYYY-MM')",
                "timestamp_a - timestamp_b > interval '1 day'",
                "date_bin('15 min', timestamptz_a, '2001-01-01')"
            })
    void aCompoundExpressionEqualsItsBoxedBodies(String sql) {
        check(sql, new Random(SEED), 40);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "text_a <> 'secret' AND text_a::int > 0",
                "nullif(text_a, 'secret') > '' AND text_a::int > 0",
                "CASE WHEN text_a <> 'secret' THEN text_a::int > 0 END"
            })
    void aDroppedRowRaisesNoErrorThoughItsTextIsInTheDictionary(String sql) {
        int[] codes = new int[100];
        codes[7] = 1;
        Rows rows =
                RowBatch.of(100, Vector.of(SqlType.TEXT, List.of("1", "secret")).take(codes));

        int[] selected = new ExpressionCompiler()
                .compile(SampleTable.expression(sql), _ -> 0)
                .select(rows, run());

        assertThat(selected).hasSize(99).doesNotContain(7);
    }

    @Test
    void aStrictFunctionOfADictionaryWithOnlyNullRowsIsNull() {
        Rows rows = RowBatch.of(50, Vector.repeat(SqlType.TEXT, null, 50));

        Vector values = new ExpressionCompiler()
                .compile(SampleTable.expression("'a' || text_a"), _ -> 0)
                .evaluate(rows, run());

        assertThat(SampleTable.boxed(values)).hasSize(50).containsOnlyNulls();
    }

    /** Row security lets these be computed for hidden rows. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "date_a > '2020-01-01'",
                "date_a IS DISTINCT FROM '2020-01-01'",
                "coalesce(date_a, '2020-01-01') IS NOT NULL",
                "date_a NOT IN ('2020-01-01', '2020-01-02')"
            })
    void aDateThatCannotBeBoxedIsStillCompared(String sql) {
        Rows rows = RowBatch.of(1, new LongValues(Representation.DATE, 1, new long[] {Timestamps.LAST_DAY}, null));

        assertThat(new ExpressionCompiler()
                        .compile(SampleTable.expression(sql), _ -> 0)
                        .select(rows, run()))
                .containsExactly(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"random()", "gen_random_uuid()"})
    void aVolatileFunctionIsCalledForEachRow(String sql) {
        Vector values = new ExpressionCompiler()
                .compile(SampleTable.expression(sql), _ -> 0)
                .evaluate(RowBatch.of(50), run());

        assertThat(SampleTable.boxed(values)).hasSize(50).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(strings = {"int8_a + 1", "int8_a > 1", "md5(int8_a::text)"})
    void aLargeBatchCanBeCancelledAndLeavesNothingCharged(String sql) {
        CompiledExpression compiled = new ExpressionCompiler().compile(SampleTable.expression(sql), _ -> 0);
        Rows rows = RowBatch.of(
                20_000,
                Vector.of(SqlType.INT8, LongStream.range(0, 20_000).boxed().toList()));
        var cancelled = new IllegalStateException("cancelled");

        assertThatThrownBy(() -> Work.run(
                        () -> {
                            throw cancelled;
                        },
                        () -> compiled.evaluate(rows, run())))
                .isSameAs(cancelled);
        long held = Work.run(() -> {}, () -> {
            var _ = compiled.evaluate(rows, run());
            return Work.heldBytes();
        });
        assertThat(held).isZero();
    }

    private static String call(String name, Overload overload, boolean withLiterals, Random random) {
        List<String> arguments = new ArrayList<>();
        int varying = random.nextInt(Math.max(1, overload.parameters().size())) * random.nextInt(2);
        for (Formal parameter : overload.parameters()) {
            String suffix = arguments.size() % 2 == 0 ? "_a" : "_b";
            if (!(parameter instanceof Formal.Of(SqlType type))) {
                arguments.add((parameter == Formal.Wildcard.ARRAY ? "ARRAY[2, int4%s]" : "int4%s").formatted(suffix));
            } else if (SampleTable.column(type) == null) {
                arguments.add("text%s::%s".formatted(suffix, type));
            } else if (withLiterals && arguments.size() != varying) {
                arguments.add(SampleTable.literal(type, random));
            } else {
                arguments.add((type.is(Kind.NUMERIC)
                                ? List.of("numeric", "price", "wide").get(random.nextInt(3))
                                : SampleTable.column(type))
                        + suffix);
            }
        }
        if (name.matches("\\w+")) {
            return "\"%s\"(%s)".formatted(name, String.join(", ", arguments));
        }
        return (arguments.size() == 1 ? "" : arguments.getFirst()) + " " + name + " " + arguments.getLast();
    }

    /** False if the dialect refuses it, or only an operator can compute it. */
    private static boolean checkIfValid(String sql, Random random) {
        Expr expression;
        try {
            expression = SampleTable.expression(sql);
        } catch (PgException _) {
            return false;
        }
        if (!expression.isRepeatable()
                || Core.returnsSet(expression)
                || expression.contains(Expr.Clock.class::isInstance)) {
            return false;
        }
        check(sql, expression, random, 6);
        return true;
    }

    private static void check(String sql, Random random, int rounds) {
        check(sql, SampleTable.expression(sql), random, rounds);
    }

    private static void check(String sql, Expr expression, Random random, int rounds) {
        List<Slot> slots = expression.slots().stream().distinct().toList();
        CompiledExpression compiled = new ExpressionCompiler().compile(expression, slots::indexOf);
        for (int round = 0; round < rounds; round++) {
            int size = round == 10 ? 300 : round % 3 == 0 ? 24 : 1 + random.nextInt(3);
            boolean withEdges = round % 2 == 1;
            Rows rows = RowBatch.of(
                    size,
                    slots.stream()
                            .map(slot -> SampleTable.draw(slot.type(), size, withEdges, random))
                            .toArray(Vector[]::new));
            List<Object> expected = new ArrayList<>();
            List<String> errors = new ArrayList<>();
            int[] sound = Selections.where(
                    row -> {
                        try {
                            return expected.add(Evaluator.OF_CONSTANTS
                                    .over(slot ->
                                            rows.column(slots.indexOf(slot)).get(row))
                                    .value(expression));
                        } catch (PgException e) {
                            return !errors.add(e.getMessage());
                        }
                    },
                    size);
            Supplier<String> what = () -> sql + " of "
                    + IntStream.range(0, slots.size())
                            .mapToObj(i -> SampleTable.boxed(rows.column(i)))
                            .toList();
            assertThat(SampleTable.boxed(compiled.evaluate(rows.take(sound), run())))
                    .as(what)
                    .isEqualTo(expected);
            if (expression.type().is(Kind.BOOL)) {
                assertThat(compiled.select(rows.take(sound), run()))
                        .as(what)
                        .isEqualTo(Selections.where(row -> Objects.equals(expected.get(row), true), sound.length));
            }
            if (!errors.isEmpty()) {
                assertThat(catchThrowable(() -> compiled.evaluate(rows, run())))
                        .as(what)
                        .isInstanceOf(PgException.class)
                        .message()
                        .isIn(errors);
            }
        }
    }

    private static Evaluation run() {
        return new Evaluation(Evaluator.OF_CONSTANTS);
    }
}
