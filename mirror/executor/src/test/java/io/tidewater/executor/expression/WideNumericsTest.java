package io.tidewater.executor.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.NumericSums;
import io.tidewater.dialect.value.Numerics;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.NumericTexts;
import io.tidewater.executor.vector.RowBatch;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.StoredColumns;
import io.tidewater.executor.vector.SumParts;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.BytesVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the loops over numerics with the boxed bodies, on values at the edges of 64 and 128 bits. */
class WideNumericsTest {
    private static final int ROUNDS = Integer.getInteger("rounds", 150);

    private final Random random = new Random(Long.getLong("seed", 1));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "A + B",
                "A - B",
                "A * B",
                "A / nullif(B, 0)",
                "A % nullif(B, 0)",
                "-A",
                "abs(A)",
                "round(A, 2)",
                "round(A, 21)",
                "trunc(A, 1)",
                "floor(A)",
                "ceil(A)",
                "round(A / nullif(B, 0), 2)",
                "A * B * A - B",
                "A::text",
                "(A * B)::text",
                "A::float8",
                "A::float8::numeric",
                "(A % 1e9 + 1)::float4::numeric",
                "A < B",
                "A = B",
                "(A % 1e9)::numeric(12, 2)",
                "(A % 1e19)::numeric(38, 18)",
                "(A % 9e18)::int8",
                "(A % 1e9)::numeric(12, 2) < B",
                "(A % 1e9)::numeric(12, 2) = B",
                "A::text::numeric"
            })
    void anExpressionHasTheDigitsAndScaleOfItsBoxedBodies(String form) {
        Expr expression = SampleTable.expression(form.replace("A", "numeric_a").replace("B", "numeric_b"));
        List<Slot> slots = expression.slots().stream().distinct().toList();
        CompiledExpression compiled = new ExpressionCompiler().compile(expression, slots::indexOf);
        for (int round = 0; round < ROUNDS; round++) {
            int size = 1 + random.nextInt(20);
            List<List<Number>> columns = slots.stream().map(_ -> draw(size)).toList();
            Rows rows = new RowBatch(
                    size, columns.stream().map(WideNumericsTest::stored).toList());
            Vector results = compiled.evaluate(rows, new Evaluation(Evaluator.OF_CONSTANTS));
            IntStream.range(0, size)
                    .forEach(row -> assertThat(results.get(row))
                            .as(() -> columns.stream()
                                    .map(column -> column.get(row))
                                    .toList()
                                    .toString())
                            .isEqualTo(Evaluator.OF_CONSTANTS
                                    .over(slot ->
                                            columns.get(slots.indexOf(slot)).get(row))
                                    .value(expression)));
        }
    }

    @Test
    void aValueHasOneKeyHashAndSumWhicheverVectorHoldsIt() {
        for (int round = 0; round < ROUNDS; round++) {
            List<List<Number>> parts =
                    List.of(draw(9), round % 3 == 0 ? List.<Number>of(Double.NaN, Double.NEGATIVE_INFINITY) : draw(1));
            List<Number> values = parts.stream().flatMap(List::stream).toList();
            Vector vector = Vector.concat(
                    SqlType.NUMERIC,
                    parts.stream().map(WideNumericsTest::stored).toList());
            assertThat(SampleTable.boxed(vector)).isEqualTo(values);
            assertThat(SampleTable.boxed(NumericTexts.keys(vector)))
                    .isEqualTo(values.stream().map(Numerics::key).toList());
            var sums = new SumParts(vector);
            IntStream.range(0, values.size()).forEach(row -> {
                Number value = values.get(row);
                assertThat(hashes(vector)[row])
                        .isEqualTo(hashes(Vector.of(SqlType.NUMERIC, List.of(value)))[0])
                        .isEqualTo(hashes(stored(List.of(value)))[0]);
                assertThat(vector.repeat(row, 2).get(1)).isEqualTo(value);
                long[] split = IntStream.range(0, NumericSums.PARTS)
                        .mapToLong(i -> sums.part(i) == null ? 0 : sums.part(i)[row])
                        .toArray();
                assertThat(NumericSums.join(
                                Arrays.stream(split).mapToObj(Long::toString).toList(),
                                split[NumericSums.LIMBS],
                                split[NumericSums.LIMBS + 1]))
                        .isEqualTo(value);
            });
        }
    }

    @Test
    void trailingZerosTakeNoRoom() {
        assertThat(stored(List.of(
                        new BigDecimal("1234567.25").setScale(30), new BigDecimal("-123456789012.5").setScale(30))))
                .isInstanceOf(LongValues.class);
    }

    private static long[] hashes(Vector vector) {
        long[] hashes = new long[vector.size()];
        vector.hashInto(hashes);
        return hashes;
    }

    private static Vector stored(List<Number> values) {
        return StoredColumns.read(
                BytesVector.of(values.stream().map(Numerics::print).toArray(String[]::new)), SqlType.NUMERIC);
    }

    private List<Number> draw(int size) {
        int mostBits = List.of(8, 24, 34, 65, 130).get(random.nextInt(5));
        int mostScale = List.of(1, 4, 10, 20, 45).get(random.nextInt(5));
        int leastShown = List.of(0, 0, 0, 30, 70).get(random.nextInt(5));
        return Stream.<Number>generate(() -> {
                    int bits = random.nextBoolean() ? mostBits - random.nextInt(4) : random.nextInt(mostBits);
                    BigInteger digits = switch (random.nextInt(4)) {
                        case 0 -> BigInteger.ONE.shiftLeft(bits);
                        case 1 ->
                            BigInteger.TEN
                                    .pow(bits * 3 / 10)
                                    .multiply(BigInteger.valueOf(random.nextBoolean() ? 1 : 5));
                        default -> new BigInteger(bits, random);
                    };
                    var value = new BigDecimal(
                            digits.add(BigInteger.valueOf(random.nextInt(-1, 2))), random.nextInt(mostScale));
                    return (random.nextBoolean() ? value : value.negate())
                            .setScale(Math.max(value.scale(), leastShown));
                })
                .limit(size)
                .toList();
    }
}
