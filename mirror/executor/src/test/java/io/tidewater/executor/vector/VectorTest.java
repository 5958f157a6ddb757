package io.tidewater.executor.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Numerics;
import io.tidewater.dialect.value.ValueOrder;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.table.vector.BytesVector;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VectorTest {
    /** Parts differ in their scales, dictionaries and nulls, and numerics in whether they fit a long. */
    @ParameterizedTest
    @CsvSource({
        "numeric, 0 0.00 1 1.0 10 -2.5 999999999999999999 0.000000000000000001 10.00000000000000000000 NaN -Infinity",
        "float8, 0 -0 1.5 -1.5 NaN Infinity -Infinity",
        "text, a ab abcdefgh abcdefghi é 😀 ｚ",
        "date, 2024-02-29 1969-12-31 infinity -infinity",
        "uuid, 00000000-0000-0000-0000-000000000001 f0000000-0000-4000-8000-00000000000a",
        "interval, 1day 24h 1mon 30days 1s"
    })
    void rowsKeepTheirValuesOrderAndHashesInEveryVector(String typeName, String texts) {
        SqlType type = SqlType.parse(typeName);
        List<Object> pool = Splitter.on(' ')
                .splitToStream(texts)
                .map(text -> ValueText.parse(text, type, ZoneOffset.UTC))
                .toList();
        var random = new Random(1);
        for (int round = 0; round < 200; round++) {
            List<Object> expected = new ArrayList<>();
            List<Vector> parts = new ArrayList<>();
            for (int i = 0; i < 3; i++) {
                List<Object> some = random.ints(random.nextInt(4), 0, pool.size())
                        .mapToObj(pool::get)
                        .toList();
                int[] rows = random.ints(random.nextInt(round % 10 == 0 ? 80 : 6), -1, some.size())
                        .toArray();
                boolean whole = random.nextInt(3) == 0;
                parts.add(whole ? Vector.of(type, some) : Vector.of(type, some).takeOrNull(rows));
                expected.addAll(
                        whole
                                ? some
                                : Arrays.stream(rows)
                                        .mapToObj(row -> row < 0 ? null : some.get(row))
                                        .toList());
            }
            Vector all = Vector.concat(type, parts);

            assertThat(IntStream.range(0, all.size()).mapToObj(all::get).toList())
                    .isEqualTo(expected);
            checkOrderAndHashes(parts.getFirst(), all, expected);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0 -0.050 12 1.5", "999999999999999999 0.1", "1.0 NaN -Infinity", "-9999999999999999999"})
    void storedNumericsKeepTheirDigitsAndScales(String printed) {
        List<String> texts = Splitter.on(' ').splitToList(printed);

        Vector read = StoredColumns.read(BytesVector.of(texts.toArray(String[]::new)), SqlType.NUMERIC);

        assertThat(IntStream.range(0, read.size()).mapToObj(row -> Numerics.print((Number) read.get(row))))
                .containsExactlyElementsOf(texts);
    }

    private static void checkOrderAndHashes(Vector first, Vector all, List<Object> values) {
        long[] firstHashes = new long[first.size()];
        long[] hashes = new long[all.size()];
        first.hashInto(firstHashes);
        all.hashInto(hashes);
        for (int row = 0; row < first.size(); row++) {
            for (int other = 0; other < all.size(); other++) {
                int order = Integer.signum(ValueOrder.compare(values.get(row), values.get(other)));
                assertThat(Integer.signum(first.compare(row, all, other, false, false)))
                        .isEqualTo(order);
                assertThat(first.same(row, all, other)).isEqualTo(order == 0);
                assertThat(order != 0 || firstHashes[row] == hashes[other])
                        .as("equal values hash alike")
                        .isTrue();
            }
        }
    }
}
