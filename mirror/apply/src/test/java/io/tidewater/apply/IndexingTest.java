package io.tidewater.apply;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.LongMath;
import io.tidewater.apply.work.Limits;
import io.tidewater.base.Position;
import io.tidewater.table.RowDigest;
import io.tidewater.table.access.Grants;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.VersionReader;
import io.tidewater.testkit.Slow;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the committer does with indexes. That they change no answer is tested with the scans and in the simulation. */
@Slow
class IndexingTest {
    private static final Limits SMALL_FILES =
            new Limits(1, 1 << 20, 1_000_000, 100_000, 10_000, 3, 64 << 20, 100, 16, 512);
    private static final int LINE = 2;
    private static final int VALUE = 3;

    private final Orders orders = new Orders(1, Orders.Keying.TEXT, 6, 1);

    private TestMirror mirrorWith(double budget) {
        TestMirror mirror = new TestMirror(SMALL_FILES, Duration.ofMinutes(1), budget);
        mirror.batches.define(List.of(orders.table));
        for (int round = 0; round < 3; round++) {
            trade(mirror);
        }
        return mirror;
    }

    private void trade(TestMirror mirror) {
        mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 1000, 200, 3000, 100)));
        mirror.round();
    }

    private static List<TableIndex> ask(TestMirror mirror, IndexRequest request) {
        IndexRequests.send(mirror.clock, mirror.objects, request);
        mirror.round();
        return indexes(mirror);
    }

    private static List<TableIndex> indexes(TestMirror mirror) {
        return List.copyOf(mirror.state().table(1).indexes().values());
    }

    @Test
    void anIndexFollowsCompactionWithFewRunsAndHoldsEveryRowOnce() {
        TestMirror mirror = mirrorWith(0);
        ask(mirror, IndexRequest.create(1, VALUE, List.of()));
        for (int round = 1; round <= 60; round++) {
            trade(mirror);
            TableState table = mirror.state().table(1);
            TableIndex index = indexes(mirror).getFirst();
            assertThat(index.runs().size()).isLessThanOrEqualTo(12);
            assertThat(index.runs().values().stream()
                            .filter(run -> run.bytes() <= SMALL_FILES.taskBytes())
                            .collect(groupingBy(
                                    run -> LongMath.log2(run.liveRows(table), RoundingMode.FLOOR) / 2, counting())))
                    .as("a fourth small run of about one size is merged at once")
                    .allSatisfy((_, runs) -> assertThat(runs).isLessThan(4));
            assertThat(index.liveRows(table)).isGreaterThan(table.liveRows() * 9 / 10);
            if (round % 20 == 0) {
                assertThat(throughIndex(mirror)).isEqualTo(orders.expected());
                assertThat(new VersionReader(mirror.clock, mirror.objects, Batches.MIRROR)
                                .poll()
                                .table(1)
                                .indexes()
                                .get(index.id())
                                .runs()
                                .keySet())
                        .isEqualTo(index.runs().keySet());
                mirror.restart();
            }
        }
    }

    @Test
    void aLargeCompactionPublishesItsFilesWithTheirEntries() {
        TestMirror mirror = mirrorWith(0);
        ask(mirror, IndexRequest.create(1, VALUE, List.of()));
        mirror.duties.removeAll(List.of(Duty.BUILD_INDEXES, Duty.BUILD_LARGE_INDEXES));
        long firstNewFile = mirror.state().nextFileId();
        IntStream.range(0, 30).forEach(_ -> trade(mirror));
        assertThat(indexes(mirror).getFirst().runs().values())
                .anyMatch(run -> run.fileIds().getLast() >= firstNewFile);
        assertThat(throughIndex(mirror)).isEqualTo(orders.expected());
    }

    @Test
    void aDroppedIndexLeavesNoObject() {
        TestMirror mirror = mirrorWith(0);
        List<String> objects = ask(mirror, IndexRequest.create(1, VALUE, List.of())).getFirst().runs().values().stream()
                .flatMap(IndexRun::objects)
                .toList();
        assertThat(ask(mirror, IndexRequest.drop(1, VALUE))).isEmpty();
        assertThat(mirror.objects.keys()).containsAll(objects);
        IntStream.range(0, 10).forEach(_ -> mirror.round());
        assertThat(mirror.objects.keys())
                .doesNotContainAnyElementsOf(objects)
                .noneMatch(key -> key.startsWith(IndexRequests.PREFIX));
    }

    @Test
    void aLostObjectIsBuiltAgain() {
        TestMirror mirror = mirrorWith(0);
        String lost = ask(mirror, IndexRequest.create(1, VALUE, List.of()))
                .getFirst()
                .runs()
                .firstEntry()
                .getValue()
                .parts()
                .getFirst()
                .object();
        mirror.objects.delete(lost);
        ask(mirror, IndexRequest.repair(1, VALUE, lost));
        assertThat(indexes(mirror).getFirst().runs()).isNotEmpty();
        assertThat(throughIndex(mirror)).isEqualTo(orders.expected());
    }

    @Test
    void aRunThatWasCutShortIsBuiltAgainWhenItsMergeIsDue() {
        TestMirror mirror = mirrorWith(0);
        mirror.duties.removeAll(List.of(Duty.COMPACT_TABLES, Duty.CHECK_FILES));
        IndexRun run = ask(mirror, IndexRequest.create(1, VALUE, List.of()))
                .getFirst()
                .runs()
                .firstEntry()
                .getValue();
        String object = run.parts().getFirst().object();
        mirror.objects.delete(object);
        mirror.objects.create(object, new byte[10]);

        IntStream.range(0, 30).forEach(_ -> trade(mirror));

        assertThat(indexes(mirror).getFirst().runs().values()).doesNotContain(run);
        assertThat(throughIndex(mirror)).isEqualTo(orders.expected());
    }

    @Test
    void aCommandedIndexOutlastsNewCopiesAndNewTypesButNotItsTable() {
        TestMirror mirror = mirrorWith(10);
        ask(mirror, IndexRequest.create(1, LINE, List.of(VALUE)));
        ask(mirror, IndexRequest.create(1, VALUE, List.of()));
        replace(mirror, 1, incarnation(2, Optional.of("1"), VALUE));
        replace(mirror, 2, incarnation(3, Optional.of("1"), VALUE));
        mirror.round();
        assertThat(mirror.state().table(3).indexes().values())
                .extracting(index -> index.definition().columnId())
                .containsExactly(LINE, VALUE);

        int retyped = VALUE + Column.ID_STEP;
        mirror.batches.define(List.of(incarnation(3, Optional.of("1"), retyped)));
        mirror.round();
        mirror.round();
        assertThat(mirror.state().table(3).indexes().values())
                .allMatch(index -> index.definition().heldColumnIds().equals(List.of(1, LINE, retyped)))
                .extracting(index -> index.definition().columnId())
                .containsExactly(LINE, retyped);

        replace(mirror, 3, incarnation(4, Optional.empty(), VALUE));
        mirror.round();
        assertThat(mirror.state().table(4).indexes()).isEmpty();
    }

    private TableSchema incarnation(int id, Optional<String> firstId, int valueId) {
        TableSchema first = orders.table;
        List<Column> columns = first.columns().stream()
                .map(it -> it.id() == VALUE ? new Column(valueId, it.name(), it.type(), true) : it)
                .toList();
        return new TableSchema(
                id,
                valueId,
                first.namespace(),
                first.name(),
                columns,
                first.keyColumnIds(),
                Attributes.NONE.with(Grants.FIRST_ID, firstId));
    }

    private static void replace(TestMirror mirror, int oldId, TableSchema table) {
        Position next = new Position(mirror.batches.last().through().value() + 1);
        mirror.batches.publish(
                List.of(new SchemaChange.Drop(next, oldId), new SchemaChange.Define(next, table)), List.of());
    }

    @Test
    void queriesGetNoIndexOnFewValues() {
        assertThat(ask(mirrorWith(10), IndexRequest.want(1, LINE, List.of()))).isEmpty();
    }

    @Test
    void queriesGetNoIndexBeyondTheBudget() {
        assertThat(ask(mirrorWith(0.01), IndexRequest.want(1, VALUE, List.of())))
                .isEmpty();
    }

    @Test
    void aChosenIndexStaysOnlyWhileQueriesUseIt() {
        TestMirror mirror = mirrorWith(10);
        ask(mirror, IndexRequest.create(1, LINE, List.of()));
        assertThat(ask(mirror, IndexRequest.want(1, VALUE, List.of()))).hasSize(2);
        for (int week = 0; week < 2; week++) {
            mirror.clock.sleep(Duration.ofDays(6));
            assertThat(ask(mirror, IndexRequest.use(1, VALUE))).hasSize(2);
        }
        mirror.clock.sleep(Duration.ofDays(8));
        mirror.round();
        assertThat(indexes(mirror))
                .singleElement()
                .matches(index -> index.definition().commanded());
    }

    /** A top-N by the time of the last change reads the files that reach into that time, however far back their rows' keys lie. */
    @Test
    void longCompactionKeepsRecentChangesApartFromOldOnes() {
        TestMirror mirror = mirrorWith(0);
        int rounds = 300;
        for (int round = 0; round < rounds; round++) {
            mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 100, 20, 300, 30)));
            mirror.round();
        }
        TableState table = mirror.state().table(1);
        long now = mirror.state().applied().head().commitTimeMicros();
        for (int recent = 1; recent <= 64; recent *= 4) {
            long span = recent * mirror.options.interval().toNanos() / 1000;
            assertThat(table.files().values())
                    .filteredOn(file -> file.lineage().lastCommitMicros() >= now - span)
                    .allMatch(file -> file.lineage().firstCommitMicros() >= now - 4 * span);
        }
        assertThat(table.files().size()).isLessThan(rounds / 4);
    }

    /** The table as the index's live entries and the uncovered files give it. */
    private RowDigest throughIndex(TestMirror mirror) {
        TableState table = mirror.state().table(1);
        TableIndex index = indexes(mirror).getFirst();
        return Stream.concat(
                        mirror.liveEntries(table, index).stream(),
                        mirror.read(orders.table, index.uncovered(table)).stream())
                .map(RowDigest::of)
                .reduce(RowDigest.EMPTY, RowDigest::plus);
    }
}
