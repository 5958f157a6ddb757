package io.tidewater.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.work.Limits;
import io.tidewater.table.RowDigest;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Keys of up to 8 kB, which are nearly all of their rows. */
class LongPrimaryKeysTest {
    private static final Limits LIMITS = new Limits(1, 8 << 20, 1_000_000, 400_000, 10_000, 3, 8 << 20, 100, 16, 512);
    private static final TableSchema PAGES = TestMirror.table(1, ColumnType.Kind.TEXT);
    private static final int ROUNDS = 8;
    private static final int ROWS_IN_ROUND = 1200;

    private final TestMirror mirror = new TestMirror(LIMITS, Duration.ofMinutes(1));
    private final long[] values = new long[ROUNDS * ROWS_IN_ROUND];

    @Test
    void theirKeyRunsHaveSmallPagesAndFindEveryRow() {
        mirror.batches.define(List.of(PAGES));
        Random random = new Random(1);
        for (int round = 1; round <= ROUNDS; round++) {
            int rows = round * ROWS_IN_ROUND;
            write(Operation.INSERT, IntStream.range(rows - ROWS_IN_ROUND, rows));
            write(Operation.UPDATE, random.ints(300, 0, rows).distinct());
            mirror.round();
            mirror.restart();
        }

        assertThat(mirror.read(PAGES).stream().map(RowDigest::of).reduce(RowDigest::plus))
                .contains(RowDigest.of(rows(IntStream.range(0, values.length).toArray())));
        // With files so small, each part is one page.
        assertThat(mirror.state().table(1).keyRuns().values().stream().flatMap(run -> run.parts().stream()))
                .isNotEmpty()
                .allSatisfy(part -> assertThat(part.directory().offset()).isLessThan(3 << 20));
    }

    private void write(Operation operation, IntStream chosen) {
        int[] ids = chosen.toArray();
        Arrays.stream(ids).forEach(id -> values[id]++);
        int[] operations = new int[ids.length];
        Arrays.fill(operations, operation.ordinal());
        mirror.batches.publish(List.of(), List.of(mirror.batches.changes(PAGES, rows(ids), operations)));
    }

    private RowBlock rows(int[] ids) {
        return RowBlock.of(
                BytesVector.of(
                        Arrays.stream(ids).mapToObj(LongPrimaryKeysTest::key).toArray(String[]::new)),
                LongVector.of(Arrays.stream(ids).mapToLong(id -> values[id]).toArray()));
    }

    private static String key(int id) {
        byte[] bytes = new byte[8 + id * 7919 % 3992];
        new Random(id).nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
