package io.tidewater.executor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.tidewater.base.MemoryAccount;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.executor.vector.Vector;
import io.tidewater.testkit.SmallBudget;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TotalsTest {
    private static final int GROUPS = 3;

    @ParameterizedTest
    @CsvSource({
        "COUNT, int8, int8, 1; 2",
        "SUM, numeric, int8, 1; -7; 9223372036854775807; -9223372036854775808",
        "NUMERIC_SUM, numeric, numeric, 1; 2.50; -0.125; 999999999999999999; 0.0000000000000000000001; 1e30",
        "NUMERIC_SUM, numeric, numeric, 1; 2; 3.0; 4; NaN; Infinity; -Infinity",
        "INTERVAL_SUM, interval, interval, 1 mon; -3 days; 00:00:00.000001; -90000:00:00",
        "FLOAT_SUM, float8, float8, 0.1; -0; 3; 1e-320; 1e40; -1e40; 1e200; -1e200",
        "FLOAT_SUM, float4, float4, 0.1; 16777216; 1; 1e-30; NaN; Infinity",
        "FLOAT_AVG, float8, float8, 0.1; -0; 7; 1e100; -Infinity"
    })
    void mergingAndSubtractingLeaveNoTrace(AggregateFunction function, String result, String argument, String terms) {
        SqlType type = SqlType.parse(argument);
        Aggregate call = call(function, SqlType.parse(result), type);
        List<Object> choices = new ArrayList<>();
        Splitter.on("; ").split(terms).forEach(term -> choices.add(ValueText.parse(term, type, ZoneOffset.UTC)));
        choices.add(null);
        for (int seed = 0; seed < 300; seed++) {
            var random = new Random(seed);
            Totals merged = Totals.of(call, GROUPS);
            List<Object> kept = new ArrayList<>();
            IntStream.Builder keptGroups = IntStream.builder();
            for (int piece = 0; piece < 4; piece++) {
                List<Object> values =
                        random.ints(4, 0, choices.size()).mapToObj(choices::get).toList();
                List<Vector> rows = List.of(Vector.of(type, values));
                int[] groupOfRow = random.ints(values.size(), 0, 2).toArray();
                int[] groupOf = random.ints(2, 0, GROUPS).toArray();
                int[] mergedGroups =
                        IntStream.of(groupOfRow).map(group -> groupOf[group]).toArray();
                Totals part = Totals.of(call, groupOf.length);
                part.add(rows, groupOfRow);
                merged.merge(part, groupOf);
                if (random.nextBoolean()) {
                    merged.subtract(rows, mergedGroups);
                } else {
                    kept.addAll(values);
                    IntStream.of(mergedGroups).forEach(keptGroups);
                }
            }
            Totals direct = Totals.of(call, GROUPS);
            direct.add(List.of(Vector.of(type, kept)), keptGroups.build().toArray());

            assertThat(values(merged)).as("seed %d", seed).isEqualTo(values(direct));
        }
    }

    @Test
    void aSumOfFloatsIsTheExactSumRoundedOnce() {
        var random = new Random(1);
        for (int bits = 1; bits < 900; bits += 7) {
            int range = bits;
            List<Double> terms = random.doubles(50, -1, 1)
                    .mapToObj(term -> Math.scalb(term, random.nextInt(-range, range)))
                    .toList();
            Totals sum = Totals.of(call(AggregateFunction.FLOAT_SUM, SqlType.FLOAT8, SqlType.FLOAT8), 1);
            sum.add(List.of(Vector.of(SqlType.FLOAT8, terms)), new int[terms.size()]);

            assertThat(values(sum))
                    .containsExactly(terms.stream()
                            .map(BigDecimal::new)
                            .reduce(BigDecimal.ZERO, BigDecimal::add)
                            .doubleValue());
        }
    }

    @Test
    void aBlockOfFloatsIsSummedExactlyWhateverTheSpanOfItsTerms() {
        var random = new Random(1);
        for (int round = 0; round < 400; round++) {
            int span = round % 50;
            int least = round % 7 == 0 ? -1070 : random.nextInt(-200, 200);
            int groups = 1 + random.nextInt(12);
            int[] groupOfRow = random.ints(round % 2 == 0 ? 2048 : 100 + random.nextInt(3000), 0, groups)
                    .toArray();
            double lowest = round % 3 == 0 ? -2 : 1.9;
            List<Double> terms = random.doubles(groupOfRow.length, lowest, 2)
                    .mapToObj(term -> Math.scalb(term, least + (random.nextInt(9) == 0 ? 0 : span)) + 0.0)
                    .toList();
            Totals sums = Totals.of(call(AggregateFunction.FLOAT_SUM, SqlType.FLOAT8, SqlType.FLOAT8), groups);
            sums.add(List.of(Vector.of(SqlType.FLOAT8, terms)), groupOfRow);

            // Only an exact sum leaves just each group's first term.
            Double[] firsts = new Double[groups];
            for (int row = 0; row < groupOfRow.length; row++) {
                if (firsts[groupOfRow[row]] == null) {
                    firsts[groupOfRow[row]] = terms.get(row);
                } else {
                    sums.subtract(
                            List.of(Vector.of(SqlType.FLOAT8, List.of(terms.get(row)))), new int[] {groupOfRow[row]});
                }
            }
            assertThat(values(sums)).as("round %d", round).containsExactly((Object[]) firsts);
        }
    }

    @Test
    void statesOfTooManyGroupsAreRefusedByTheAccount() {
        Aggregate sum = call(AggregateFunction.SUM, SqlType.INT8, SqlType.INT4);
        try (var _ = new SmallBudget(1 << 20)) {
            assertThatThrownBy(() -> Work.run(() -> {}, () -> Totals.of(sum, 1 << 20)))
                    .isInstanceOf(MemoryAccount.Exhausted.class);
        }
    }

    private static Aggregate call(AggregateFunction function, SqlType result, SqlType argument) {
        return new Aggregate(function, result, List.of(new Slot(argument)), Aggregate.Clauses.NONE);
    }

    private static List<Object> values(Totals totals) {
        Vector results = totals.results();
        return IntStream.range(0, results.size()).mapToObj(results::get).toList();
    }
}
