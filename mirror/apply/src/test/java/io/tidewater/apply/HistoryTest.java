package io.tidewater.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.apply.history.HistoryControl;
import io.tidewater.apply.work.Limits;
import io.tidewater.table.history.HistoryColumns;
import io.tidewater.table.history.HistoryFile;
import io.tidewater.table.history.HistoryRequests;
import io.tidewater.table.history.TableHistory;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What becomes of the files of a history. The simulation checks what reads of them give. */
class HistoryTest {
    private static final Limits LIMITS = new Limits(1, 1 << 22, 100_000, 1 << 18, 2000, 4, 1 << 22, 100, 8, 64);
    private static final Duration RETENTION = Duration.ofMinutes(32);
    private static final TableSchema TABLE = TestMirror.table(1, ColumnType.Kind.BIGINT);
    private static final int ROWS = 50;

    private final TestMirror mirror = new TestMirror(LIMITS, Duration.ofMinutes(1));
    private final HistoryControl control = new HistoryControl(mirror.clock, mirror.objects, Batches.MIRROR);

    HistoryTest() {
        keep("t1");
        mirror.batches.define(List.of(TABLE));
        write(Operation.INSERT, 0, LongStream.range(0, ROWS).toArray());
        mirror.round();
    }

    private void keep(String tables) {
        mirror.options = mirror.options.withHistory(tables, RETENTION);
        mirror.restart();
    }

    private void write(Operation operation, long value, long... keys) {
        int[] operations = new int[keys.length];
        Arrays.fill(operations, operation.ordinal());
        RowBlock rows = RowBlock.of(LongVector.of(keys), LongVector.repeat(value, keys.length));
        mirror.batches.publish(List.of(), List.of(mirror.batches.changes(TABLE, rows, operations)));
    }

    /** Each round updates one row. */
    private void rounds(int count) {
        for (int round = 0; round < count; round++) {
            write(Operation.UPDATE, round + 1, round % ROWS);
            mirror.round();
        }
    }

    private TableHistory history() {
        return mirror.state().histories().of(mirror.state().table(1).schema()).orElseThrow();
    }

    private long[] stored(Column column) {
        return history().files().stream()
                .map(HistoryFile::file)
                .map(file -> ParquetReader.open(file, ByteSource.of(mirror.clock, mirror.objects, file))
                        .readAll(List.of(column)))
                .flatMapToLong(rows -> Arrays.stream(((LongVector) rows.column(0)).values()))
                .sorted()
                .toArray();
    }

    private long[] endedKeys() {
        return stored(TABLE.columns().getFirst());
    }

    @Test
    void filesStayFewAndGoOnceTheRetentionHasPassed() {
        rounds(100);
        List<String> early = history().objects().toList();
        assertThat(endedKeys()).hasSize(100);

        rounds(320);

        long kept = RETENTION.dividedBy(mirror.options.interval());
        assertThat(endedKeys().length).isBetween((int) kept, (int) kept * 19 / 16);
        assertThat(Arrays.stream(stored(HistoryColumns.TO_POSITION))
                        .filter(end -> end
                                > mirror.state()
                                        .histories()
                                        .horizon()
                                        .position()
                                        .value())
                        .count())
                .isEqualTo(mirror.state().applied().position().value()
                        - mirror.state().histories().horizon().position().value());
        assertThat(history().files()).hasSizeLessThan(60);
        assertThat(early).noneMatch(object -> mirror.objects.get(object).isPresent());
    }

    @Test
    void aBacklogIsTwoDebtsAndOutlastsCompactionAndARestart() {
        mirror.duties.remove(Duty.KEEP_HISTORY);
        rounds(60);
        assertThat(history().debts()).hasSize(2);

        mirror.restart();
        mirror.duties.add(Duty.KEEP_HISTORY);
        mirror.round();

        assertThat(history().debts()).isEmpty();
        assertThat(endedKeys())
                .containsExactly(LongStream.range(0, 60)
                        .map(round -> round % ROWS)
                        .sorted()
                        .toArray());
    }

    @Test
    void anErasureTakesWhatIsStoredAndWhatIsStillOwed() {
        write(Operation.UPDATE, 1, 3, 4);
        mirror.round();
        List<String> held = history().objects().toList();
        write(Operation.DELETE, 0, 3);
        var requests = new HistoryRequests(mirror.clock, mirror.objects);
        requests.add(new HistoryRequests.Request(
                1, mirror.clock.nanoTime() / 1000 + 1, List.of("k0"), List.of(List.of("3"))));

        mirror.round();
        assertThat(endedKeys()).containsExactly(4);
        assertThat(requests.keys())
                .as("commits from before it may be on their way")
                .hasSize(1);

        rounds(20);
        assertThat(requests.keys()).isEmpty();
        assertThat(held).noneMatch(object -> mirror.objects.get(object).isPresent());
    }

    @Test
    void aDroppedColumnLeavesTheFiles() {
        rounds(3);
        mirror.batches.define(List.of(new TableSchema(1, 2, "public", "t1", TABLE.keyColumns(), TABLE.keyColumnIds())));
        mirror.round();

        assertThat(endedKeys()).containsExactly(0, 1, 2);
        assertThat(history().files())
                .noneMatch(file -> file.file().has(TABLE.columns().getLast()));
    }

    @Test
    void onlyACommandEndsAHistory() {
        rounds(2);
        keep("");
        rounds(1);
        assertThat(endedKeys()).hasSize(3);

        var _ = control.drop("t1");
        mirror.round();

        assertThat(mirror.state().histories().isOff()).isTrue();
    }

    @Test
    void aLostFileClosesThePositionsOfItsVersionsOnceItHasHadTimeToComeBack() {
        mirror.duties.removeAll(List.of(Duty.KEEP_HISTORY, Duty.COMPACT_TABLES, Duty.CHECK_FILES));
        rounds(1);
        mirror.objects.delete(
                history().debts().getFirst().rows().getFirst().file().object());

        assertThatThrownBy(() -> mirror.worker.step(Duty.KEEP_HISTORY)).isInstanceOf(MissingFileException.class);
        assertThat(history().losses()).isEmpty();
        mirror.clock.sleep(mirror.options.tablesRetention());
        var _ = mirror.worker.step(Duty.KEEP_HISTORY);

        assertThat(history().debts()).isEmpty();
        assertThat(history().losses()).singleElement().matches(loss -> loss.contains(2) && !loss.contains(3));
    }
}
