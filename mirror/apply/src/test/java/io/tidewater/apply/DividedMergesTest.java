package io.tidewater.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.tidewater.apply.work.Limits;
import io.tidewater.table.RowDigest;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyOrder;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.VectorBuilder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Builds and merges are cut by the bounds of pages, which say least about NaN, the two zeros and long strings. By tenant, they also
 * hold NULL, and large tenants' parts leave early.
 */
class DividedMergesTest {
    private static final int ROWS = 600;
    private static final double[] ODD_NUMBERS = {Double.NaN, 0.0, -0.0, Double.POSITIVE_INFINITY};

    static IntStream seeds() {
        return IntStream.range(0, 32);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyLiveRowHasOneEntryAndTheValuesAreSorted(int seed) {
        var random = new SplittableRandom(seed);
        boolean byTenant = seed >= 16;
        Kind kind = List.of(Kind.BIGINT, byTenant ? Kind.INTEGER : Kind.DOUBLE, Kind.TEXT, Kind.BYTEA)
                .get(seed % 4);
        var indexed = new Column(2, "v", ColumnType.of(kind), true);
        var time = new Column(3, "at", ColumnType.of(Kind.TIMESTAMPTZ), true);
        var table = new TableSchema(
                1,
                1,
                "public",
                "t",
                List.of(new Column(1, "id", ColumnType.of(Kind.BIGINT), false), indexed, time),
                List.of(1));
        var mirror = new TestMirror(
                new Limits(
                        random.nextInt(1, 5),
                        20_000L << random.nextInt(5),
                        1_000_000,
                        4000 << random.nextInt(4),
                        2000,
                        3,
                        64 << 20,
                        100,
                        16,
                        512),
                Duration.ofMinutes(1),
                100);
        mirror.batches.define(List.of(table));
        if (random.nextBoolean()) {
            mirror.duties.remove(Duty.COMPACT_TABLES);
        }
        int firstIndexed = random.nextInt(1, 8);
        for (int round = 0; round < 12; round++) {
            long known = (long) ROWS * round;
            long[] ids = LongStream.range(0, known + ROWS)
                    .filter(id -> id >= known || random.nextInt(20) == 0)
                    .toArray();
            VectorBuilder values = VectorBuilder.of(indexed.type(), ids.length);
            Arrays.stream(ids)
                    .forEach(_ -> values.addValue(byTenant && random.nextInt(9) == 0 ? null : draw(kind, random)));
            int[] operations = Arrays.stream(ids)
                    .mapToInt(id -> (id < known ? Operation.UPDATE : Operation.INSERT).ordinal())
                    .toArray();
            mirror.batches.publish(
                    List.of(),
                    List.of(mirror.batches.changes(
                            table,
                            RowBlock.of(
                                    LongVector.of(ids),
                                    values.build(),
                                    LongVector.of(random.longs(ids.length, 0, seed % 3 == 0 ? 1 : 1000)
                                            .toArray())),
                            operations)));
            if (round == firstIndexed) {
                IndexRequests.send(
                        mirror.clock,
                        mirror.objects,
                        (byTenant
                                        ? IndexRequest.want(1, indexed.id(), List.of())
                                        : IndexRequest.create(1, indexed.id(), List.of()))
                                .orderedBy(time.id()));
            }
            mirror.round();
        }

        TableState state = mirror.state().table(1);
        TableIndex index = state.indexes().firstEntry().getValue();
        assertThat(index.definition().byTenant()).isEqualTo(byTenant);
        Column sorted = index.definition().sortColumn(table);
        assertThat(index.uncovered(state)).isEmpty();
        assertThat(mirror.liveEntries(state, index).stream().map(RowDigest::of).reduce(RowDigest::plus))
                .isEqualTo(mirror.read(table).stream().map(RowDigest::of).reduce(RowDigest::plus));
        for (IndexRun run : index.runs().values()) {
            assertThat(mirror.pages(run, run.parts(), List.of(sorted)).stream()
                            .flatMap(page -> IntStream.range(0, page.size())
                                    .mapToObj(
                                            row -> requireNonNull(page.column(0).value(row))))
                            .toList())
                    .isSortedAccordingTo(ValueOrder.of(sorted.type()));
            var order = new KeyEncoding(List.of(sorted, time), List.of(sorted.id(), time.id()));
            assertThat(mirror.pages(run, run.parts(), List.of(sorted, time)))
                    .allSatisfy(
                            page -> assertThat(KeyOrder.sort(order.keys(page))).isSorted());
        }
    }

    /** Half of all rows have one of four values. */
    private static Value draw(Kind kind, RandomGenerator random) {
        int number = random.nextBoolean() ? random.nextInt(4) : random.nextInt(-500, 500);
        return switch (kind) {
            case DOUBLE ->
                new Value.OfLong(Double.doubleToLongBits(number >= 0 && number < 4 ? ODD_NUMBERS[number] : number));
            case TEXT, BYTEA -> {
                byte[] bytes = new byte[number % 3 == 0 ? 0 : number % 3 == 1 ? 46 : 60];
                Arrays.fill(bytes, (byte) (kind == Kind.TEXT ? 'x' : 0xFF));
                yield new Value.OfBytes(
                        Bytes.concat(bytes, Integer.toString(number).getBytes(UTF_8)));
            }
            default -> new Value.OfLong(number);
        };
    }
}
