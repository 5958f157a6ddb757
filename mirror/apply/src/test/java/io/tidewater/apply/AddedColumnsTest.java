package io.tidewater.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.work.Limits;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.TargetFile;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each file here is one row group, so what a merge writes shows how much it had open. */
class AddedColumnsTest {
    private static final Limits LIMITS = new Limits(1, 8 << 20, 1_000_000, 16 << 20, 10_000, 8, 64 << 20, 100, 16, 512);
    private static final int BATCHES = 16;
    private static final int ADDED = 200;

    private final Orders orders = new Orders(1, Orders.Keying.ASCENDING, 1, 1);
    private final TestMirror mirror = new TestMirror(LIMITS, Duration.ofDays(7));

    AddedColumnsTest() {
        mirror.duties.remove(Duty.COMPACT_TABLES);
        mirror.batches.define(List.of(orders.table));
        mirror.round();
    }

    @Test
    void aRoundCountsTheColumnsThatItsSegmentsLack() {
        IntStream.range(0, BATCHES).forEach(_ -> book());
        addColumns();
        mirror.round();

        assertMergedWithinTheLimit(targetFiles());
    }

    @Test
    void aCompactionCountsTheColumnsThatItsFilesLack() {
        compactNarrowFiles();

        assertMergedWithinTheLimit(targetFiles());
    }

    @Test
    void aMergeOfTheFeedCountsTheColumnsThatItsSegmentsLack() {
        compactNarrowFiles();

        assertMergedWithinTheLimit(mirror.state()
                .table(1)
                .feed()
                .unpagedSteps()
                .map(step -> ((Segment) step).file())
                .toList());
    }

    private void compactNarrowFiles() {
        for (int batch = 0; batch < BATCHES; batch++) {
            book();
            mirror.round();
        }
        addColumns();
        mirror.round();
        mirror.worker.step(Duty.COMPACT_TABLES);
    }

    private void book() {
        mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 1000, 0, 1, 0)));
    }

    private void addColumns() {
        TableSchema narrow = orders.table;
        Stream<Column> added = IntStream.range(10, 10 + ADDED)
                .mapToObj(id -> new Column(id, "c" + id, ColumnType.of(ColumnType.Kind.BIGINT), true));
        mirror.batches.define(List.of(new TableSchema(
                narrow.id(),
                narrow.version() + 1,
                narrow.namespace(),
                narrow.name(),
                Stream.concat(narrow.columns().stream(), added).toList(),
                narrow.keyColumnIds())));
    }

    private List<DataFile> targetFiles() {
        return mirror.state().table(1).files().values().stream()
                .map(TargetFile::file)
                .toList();
    }

    private void assertMergedWithinTheLimit(List<DataFile> files) {
        assertThat(files.stream().map(file -> (long) file.rows() * ADDED * Long.BYTES))
                .hasSizeBetween(1, BATCHES / 2)
                .allMatch(bytes -> bytes <= LIMITS.taskBytes());
        assertThat(orders.actual(mirror)).isEqualTo(orders.expected());
    }
}
