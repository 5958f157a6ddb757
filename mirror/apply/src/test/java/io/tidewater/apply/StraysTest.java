package io.tidewater.apply;

import static io.tidewater.apply.Family.NOTES;
import static io.tidewater.apply.Family.PROJECTS;
import static io.tidewater.apply.Family.TASKS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.Lineages.Shape;
import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.strays.StrayBook;
import io.tidewater.apply.work.Limits;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Strays;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.VersionReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** That strays are few, and runs vouched for. That none is missing is checked at each version by {@link Lineages}. */
class StraysTest {
    /** There is room for 26 strays. */
    private static final Limits LIMITS = new Limits(1, 1 << 22, 10_000, 200_000, 500, 4, 1 << 24, 100, 16, 512);

    private static final int COUNT = 100;

    private Lineages mirror;

    /** Each project is its own tenant's, and has one task with two notes. */
    private void load(Kind kind, Shape shape) {
        mirror = new Lineages(kind, shape, LIMITS);
        for (int id = 0; id < COUNT; id++) {
            mirror.put(PROJECTS, id, id);
            mirror.put(TASKS, id, id);
            mirror.put(NOTES, mirror.noteOf(id, 0), id);
            mirror.put(NOTES, mirror.noteOf(id, 1), id);
        }
        mirror.rounds(1);
        mirror.askForIndex(TASKS);
        mirror.askForIndex(NOTES);
        mirror.rounds(2);
        assertThat(mirror.isAllVouchedFor(TASKS) && mirror.isAllVouchedFor(NOTES))
                .isTrue();
        // These would give the entries new labels.
        mirror.base.duties.removeAll(List.of(Duty.COMPACT_TABLES, Duty.BUILD_INDEXES));
    }

    @ParameterizedTest
    @EnumSource(names = {"BIGINT", "TEXT", "UUID"})
    void aMovedParentsChildrenAndGrandchildrenAreListedUntilTheirLastEntryGoes(Kind kind) {
        load(kind, Shape.OWN_ID);
        mirror.put(PROJECTS, 7, 70);
        mirror.put(PROJECTS, 8, 8);
        mirror.rounds(1);
        for (int table : List.of(TASKS, NOTES)) {
            assertThat(strays(table).labelsOf(mirror.code(7))).containsExactly(mirror.label(7));
            assertThat(strays(table).listed().size()).isOne();
            assertThat(strays(table).doubts()).isEmpty();
            assertThat(mirror.isAllVouchedFor(table)).isTrue();
        }
        assertThat(mirror.base.gauge("index_strays")).isEqualTo(2);

        mirror.delete(NOTES, mirror.noteOf(7, 0));
        mirror.rounds(1);
        assertThat(strays(NOTES).listed().size()).isOne();
        mirror.delete(NOTES, mirror.noteOf(7, 1));
        mirror.rounds(1);
        assertThat(strays(NOTES).isEmpty()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"BIGINT,TASK_AND_NUMBER", "UUID,TASK_AND_NUMBER", "TEXT,TASK_AND_NUMBER", "BIGINT,TASK", "TEXT,TASK"})
    void childrensKeysProveThatADeletedParentLeavesNone(Kind kind, Shape shape) {
        load(kind, shape);
        mirror.base.duties.remove(Duty.KEEP_STRAYS);
        for (int task = 10; task < 60; task++) {
            mirror.delete(TASKS, task);
            if (task != 33) {
                mirror.delete(NOTES, mirror.noteOf(task, 0));
                mirror.delete(NOTES, mirror.noteOf(task, 1));
            }
        }
        mirror.rounds(1);

        assertThat(strays(NOTES).doubted()).isOne();
        assertThat(strays(NOTES).isDoubted(0, mirror.code(33))).isTrue();
    }

    @Test
    void anOrphanIsListedUnderNoLabel() {
        load(Kind.UUID, Shape.OWN_ID);
        mirror.base.duties.add(Duty.BUILD_INDEXES);
        mirror.put(TASKS, COUNT, COUNT);
        mirror.rounds(1);

        assertThat(mirror.isAllVouchedFor(TASKS)).isTrue();
        assertThat(strays(TASKS).labelsOf(mirror.code(COUNT))).containsExactly(Labels.NONE);
    }

    @Test
    void aRunOfOrdinaryChildrenIsVouchedForByTheEntryThatAddsIt() {
        load(Kind.BIGINT, Shape.OWN_ID);
        mirror.base.duties.addAll(List.of(Duty.COMPACT_TABLES, Duty.BUILD_INDEXES));
        mirror.base.duties.remove(Duty.KEEP_STRAYS);
        for (int id = COUNT; id < COUNT + 20; id++) {
            mirror.put(PROJECTS, id, 1);
            mirror.put(PROJECTS, id - COUNT, id - COUNT);
            mirror.put(TASKS, id, id);
            mirror.rounds(1);
            assertThat(mirror.isAllVouchedFor(TASKS) && strays(TASKS).isEmpty()).isTrue();
        }
    }

    @Test
    void aBurstOfDeletesCostsTheRunsTheirTrustOnlyUntilTheyAreSearched() {
        load(Kind.BIGINT, Shape.OWN_ID);
        List<IndexRun> runs = List.copyOf(mirror.index(TASKS).runs().values());
        mirror.base.duties.remove(Duty.KEEP_STRAYS);
        for (int id = 0; id < 40; id++) {
            mirror.delete(PROJECTS, id);
            mirror.delete(TASKS, id == 5 ? 4 : id);
        }
        mirror.rounds(1);
        assertThat(strays(TASKS).vouchesForAny()).isFalse();

        mirror.worker.step(Duty.KEEP_STRAYS);
        assertThat(mirror.isAllVouchedFor(TASKS)).isTrue();
        assertThat(mirror.index(TASKS).runs().values()).containsExactlyElementsOf(runs);
        assertThat(strays(TASKS).listed().size()).isOne();
    }

    @Test
    void runsWithManyMovedParentsGetNewLabelsBeforeTheListIsFull() {
        load(Kind.BIGINT, Shape.OWN_ID);
        for (int id = 0; id < 60; id++) {
            mirror.put(PROJECTS, id, id + 1);
            mirror.rounds(1);
            assertThat(mirror.isAllVouchedFor(TASKS) && mirror.isAllVouchedFor(NOTES))
                    .isTrue();
        }
    }

    @Test
    void runsGetNewLabelsAfterTheParentsAreLoadedAgain() {
        load(Kind.TEXT, Shape.OWN_ID);
        mirror.truncate(PROJECTS);
        IntStream.range(0, COUNT).forEach(id -> mirror.put(PROJECTS, id, id + 1));
        mirror.rounds(1);
        assertThat(strays(NOTES).vouchesForAny()).isFalse();

        mirror.rounds(2);
        assertThat(mirror.isAllVouchedFor(NOTES) && strays(NOTES).isEmpty()).isTrue();
    }

    @Test
    void aRunWithTooManyOrphansIsLeftToLinksAndNotWrittenOverAndOver() {
        load(Kind.BIGINT, Shape.OWN_ID);
        IntStream.range(0, 50).forEach(id -> mirror.delete(PROJECTS, id));
        mirror.rounds(5);
        List<IndexRun> runs = List.copyOf(mirror.index(TASKS).runs().values());
        mirror.rounds(10);

        assertThat(strays(TASKS).vouchesForAny()).isFalse();
        assertThat(mirror.index(TASKS).runs().values()).containsExactlyElementsOf(runs);
        assertThat(mirror.base.gauge("index_unvouched_runs")).isPositive();
    }

    @Test
    void aNewCommitterSettlesTheDoubtsThatItFindsInACheckpoint() {
        load(Kind.UUID, Shape.OWN_ID);
        mirror.base.duties.remove(Duty.KEEP_STRAYS);
        mirror.put(PROJECTS, 7, 70);
        mirror.rounds(40);
        var reader = new VersionReader(mirror.base.clock, mirror.base.objects, Batches.MIRROR);
        assertThat(reader.poll().table(NOTES).indexes().lastEntry().getValue().strays())
                .isEqualTo(strays(NOTES))
                .matches(strays -> strays.isDoubted(1, mirror.code(7)));

        mirror.restart(KeyDisk.NONE);
        mirror.worker.step(Duty.KEEP_STRAYS);
        assertThat(strays(NOTES).labelsOf(mirror.code(7))).containsExactly(mirror.label(7));
    }

    @Test
    void anOldParentsTenantComesFromTheNodesDisk(@TempDir Path folder) {
        load(Kind.BIGINT, Shape.OWN_ID);
        String old = parentsObject();
        mirror.put(PROJECTS, 1, 1);
        mirror.base.clock.sleep(Duration.ofMinutes(3));
        mirror.rounds(1);
        mirror.restart(KeyDisk.in(folder, OptionalLong.of(1 << 20)));
        mirror.worker.stockKeys();
        List<String> read = new ArrayList<>();
        mirror.put(PROJECTS, 7, 70);
        mirror.commit();
        mirror.base.clock.sleep(mirror.base.options.interval());
        mirror.worker.step(Duty.COMPACT_CHANGES);
        mirror.onRead = read::add;
        mirror.worker.step(Duty.APPLY);

        assertThat(strays(TASKS).isDoubted(0, mirror.code(7))).isTrue();
        assertThat(read).doesNotContain(old);
    }

    @Test
    void aTenantThatCannotBeReadHoldsUpNoRound() {
        load(Kind.BIGINT, Shape.OWN_ID);
        mirror.base.duties.retainAll(List.of(Duty.COMPACT_CHANGES, Duty.APPLY));
        // The committer has the file's keys in memory.
        mirror.base.objects.delete(parentsObject());
        mirror.put(PROJECTS, 7, 7);
        mirror.rounds(1);

        assertThat(mirror.base.state().applied().position())
                .isEqualTo(mirror.base.batches.last().through());
        assertThat(strays(TASKS).vouchesForAny()).isFalse();
    }

    /** A standby that lags may label a compaction's files so. The parent may have gone unrecorded before its children came. */
    @Test
    void aRunWhoseLabelsAreOlderThanItsRowsIsNotVouchedFor() {
        load(Kind.BIGINT, Shape.OWN_ID);
        var book = new StrayBook(LIMITS);
        MirrorState earlier = mirror.base.state();
        TableIndex index = mirror.index(TASKS);
        IndexRun any = index.runs().firstEntry().getValue();
        book.amend(earlier, List.of(new Change.IndexRunAdded(TASKS, index.id(), any)));
        mirror.put(TASKS, COUNT, 7);
        mirror.rounds(1);
        MirrorState later = mirror.base.state();
        List<Long> files = List.of(later.table(TASKS).files().lastKey());
        Function<MirrorState, List<Change>> labelledIn = state -> book.amend(
                later,
                List.of(new Change.IndexRunAdded(
                        TASKS,
                        index.id(),
                        new IndexRun(files, any.parts(), any.links(), IndexRun.Labelled.in(state), true, Map.of()))));

        Change vouched = new Change.StraysEdited(TASKS, index.id(), new Strays.Vouched(files.getFirst()));
        assertThat(labelledIn.apply(earlier)).doesNotContain(vouched);
        assertThat(labelledIn.apply(later)).contains(vouched);
    }

    private String parentsObject() {
        return mirror.base
                .state()
                .table(PROJECTS)
                .files()
                .firstEntry()
                .getValue()
                .file()
                .object();
    }

    private Strays strays(int table) {
        return mirror.index(table).strays();
    }
}
