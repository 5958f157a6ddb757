package io.tidewater.apply;

import static io.tidewater.apply.Family.BODY;
import static io.tidewater.apply.Family.ID;
import static io.tidewater.apply.Family.OWNER;
import static io.tidewater.apply.Family.PROJECTS;
import static io.tidewater.apply.Family.TASKS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.work.Limits;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.FaultyStore.Fault;
import io.tidewater.testkit.FaultyStore.Verb;
import io.tidewater.testkit.Measured;
import java.time.Duration;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A committer that only posts the jobs of an index, and standbys that do them. */
class SpreadBuildsTest {
    /** A load has about 6,000 entries, and a merge is divided into jobs of 100 kB. */
    private static final Limits LIMITS = new Limits(2, 350_000, 1_000_000, 100_000, 10_000, 4, 64 << 20, 100, 16, 512);

    private static final int PROJECT_COUNT = 2000;
    private static final int FILES = 24;
    private static final int FILE_ROWS = 2500;
    private static final int TASK_COUNT = FILES * FILE_ROWS;

    private final TestMirror mirror = new TestMirror(LIMITS, Duration.ofMinutes(1), 10);
    private final Family family = new Family(ColumnType.Kind.BIGINT);
    private final Set<IndexRun> published = new LinkedHashSet<>();

    private final class Standby {
        final FaultyStore store = new FaultyStore(mirror.objects);
        final ApplyWorker worker;

        Standby(String name) {
            ApplyOptions others = mirror.options;
            worker = new ApplyWorker(
                    mirror.clock,
                    store,
                    new ApplyOptions(
                            name,
                            others.mirror(),
                            others.interval(),
                            others.changesRetention(),
                            others.tablesRetention(),
                            LIMITS));
        }

        void step() {
            mirror.worker.step(Duty.LEAD);
            worker.step(Duty.LEAD);
            worker.step(Duty.RUN_INDEX_JOBS);
            worker.step(Duty.RUN_JOBS);
        }

        long jobsDone() {
            return (long) Measured.gauge(worker::register, "apply_jobs_total").orElseThrow();
        }
    }

    private static int tenantOf(int project) {
        return project % 2 == 0 ? 0 : project % 200;
    }

    @BeforeEach
    void load() {
        mirror.duties.removeAll(List.of(Duty.COMPACT_TABLES, Duty.RUN_JOBS, Duty.RUN_INDEX_JOBS));
        mirror.batches.define(family.tables());
        write(PROJECTS, Operation.INSERT, IntStream.range(0, PROJECT_COUNT), SpreadBuildsTest::tenantOf);
        IntStream.range(0, FILES).forEach(this::insertTasks);
        IndexRequests.send(mirror.clock, mirror.objects, Family.byTenant(TASKS));
        mirror.round();
    }

    @Test
    void standbysSortTheNewestFilesFirstAndThenMergeAllRunsByRanges() {
        var one = new Standby("one");
        var other = new Standby("other");
        runUntil(this::isBuilt, one, other);

        assertThat(published.iterator().next().fileIds().getLast())
                .isGreaterThan(tasks().files().lastKey() - FILES / 4);
        assertThat(entriesWritten()).isEqualTo(2L * TASK_COUNT);
        assertThat(List.of(one.jobsDone(), other.jobsDone())).allMatch(jobs -> jobs >= 4);
        assertThat(one.jobsDone() + other.jobsDone()).isGreaterThan(published.size() + 1);
        assertEachTaskLiesUnderItsTenant(IntStream.range(0, TASK_COUNT));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPausedNodeCostsOnlyItsJobAndLeavesNoObject(boolean whileMerging) {
        var paused = new Standby("paused");
        var other = new Standby("other");
        runUntil(() -> whileMerging ? index().uncovered(tasks()).isEmpty() : published.size() > 3, other);
        paused.store.once(Verb.CREATE, "tables/", () -> runUntil(this::isBuilt, other), Fault.NONE);
        paused.step();

        assertThat(paused.jobsDone()).isOne();
        assertThat(entriesWritten()).isEqualTo(2L * TASK_COUNT);
        assertNoObjectIsLeftOver();
        assertEachTaskLiesUnderItsTenant(IntStream.range(0, TASK_COUNT));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewCommitterKeepsTheRunsThatWerePublished(boolean whileMerging) {
        var standby = new Standby("standby");
        runUntil(() -> whileMerging ? index().uncovered(tasks()).isEmpty() : published.size() > 3, standby);
        standby.step();
        mirror.restart();
        runUntil(this::isBuilt, standby);

        assertThat(entriesWritten()).isEqualTo(2L * TASK_COUNT);
        assertNoObjectIsLeftOver();
        assertEachTaskLiesUnderItsTenant(IntStream.range(0, TASK_COUNT));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJobIsKeptOnlyWhileItsNodeBeats(boolean beats) {
        var slow = new Standby("slow");
        Runnable dawdle = () -> IntStream.range(0, 25).forEach(_ -> {
            if (beats) {
                slow.worker.step(Duty.BEAT_FOR_JOBS);
            }
            tick();
        });
        slow.store.once(Verb.CREATE, "tables/", dawdle, Fault.NONE);
        slow.step();
        tick();
        assertThat(published).hasSize(beats ? 1 : 0);
    }

    @Test
    void aMergeCopiesALargeTenantsPagesAndRewritesTheOthers() {
        var standby = new Standby("standby");
        runUntil(() -> index().uncovered(tasks()).isEmpty(), standby);
        write(
                TASKS,
                Operation.DELETE,
                IntStream.range(0, TASK_COUNT).filter(task -> task % 11 == 0),
                task -> task % PROJECT_COUNT);
        runUntil(this::isBuilt, standby);

        assertThat(labelsByTask().entrySet())
                .filteredOn(entry -> entry.getKey() % 11 == 0)
                .hasSizeGreaterThan(TASK_COUNT / 11 / 4)
                .allMatch(entry -> entry.getValue() == 0);
    }

    @Test
    void aDroppedColumnLeavesEvenThePagesThatOneTenantFills() {
        var standby = new Standby("standby");
        runUntil(() -> index().uncovered(tasks()).isEmpty(), standby);
        TableSchema old = family.table(TASKS);
        mirror.batches.define(List.of(new TableSchema(
                TASKS,
                2,
                old.namespace(),
                old.name(),
                old.columns().stream().filter(column -> column.id() != BODY).toList(),
                old.keyColumnIds())));
        mirror.round();
        runUntil(this::isBuilt, standby);

        assertThat(mirror.pages(
                        index(), IndexRun::parts, List.of(old.column(BODY).orElseThrow())))
                .isNotEmpty()
                .allMatch(page -> page.column(0).nullCount() == page.size());
    }

    @Test
    void aMergeDoesNotPostponeThePurgeOfADeletedParentsTenant() {
        var standby = new Standby("standby");
        runUntil(() -> index().uncovered(tasks()).isEmpty(), standby);
        write(PROJECTS, Operation.DELETE, IntStream.of(1), _ -> 0);
        letDaysPass(6);
        runUntil(this::isBuilt, standby);
        assertThat(labelsByTask()).containsEntry(1L, 1L);

        letDaysPass(6);
        int before = published.size();
        runUntil(() -> published.size() > before, standby);
        assertThat(index().runs()).hasSize(1);
        assertThat(labelsByTask()).hasSize(TASK_COUNT).containsEntry(1L, Labels.NONE);
    }

    @Test
    void aStandbyIndexesTheFilesThatItCompacts() {
        var standby = new Standby("standby");
        for (int part = 0; part < LIMITS.fanIn(); part++) {
            int rest = part;
            write(
                    TASKS,
                    Operation.UPDATE,
                    IntStream.range(0, TASK_COUNT).filter(task -> task % 40 == rest),
                    task -> task % PROJECT_COUNT);
        }
        runUntil(this::isBuilt, standby);
        IndexRun large = index().runs().firstEntry().getValue();
        long lastFile = tasks().files().lastKey();
        long jobs = standby.jobsDone();
        // With smaller files, any compaction is posted.
        mirror.restart(new Limits(2, 1 << 20, 1_000_000, 20_000, 10_000, 4, 64 << 20, 100, 16, 512));
        // Files are compacted once they are old beside the newest commit.
        mirror.clock.sleep(Duration.ofHours(1));
        write(PROJECTS, Operation.INSERT, IntStream.of(PROJECT_COUNT), _ -> 0);
        mirror.worker.step(Duty.COMPACT_TABLES);
        standby.step();
        mirror.worker.step(Duty.COMPACT_TABLES);

        assertThat(standby.jobsDone()).isGreaterThan(jobs);
        assertThat(tasks().files().lastKey()).isGreaterThan(lastFile);
        assertThat(index().uncovered(tasks())).isEmpty();
        assertThat(index().runs().values()).contains(large);
    }

    private void letDaysPass(int days) {
        mirror.clock.sleep(Duration.ofDays(days));
        IndexRequests.send(mirror.clock, mirror.objects, IndexRequest.use(TASKS, OWNER));
        mirror.round();
    }

    private void insertTasks(int file) {
        write(
                TASKS,
                Operation.INSERT,
                IntStream.range(file * FILE_ROWS, (file + 1) * FILE_ROWS),
                task -> task % PROJECT_COUNT);
    }

    private void write(int table, Operation operation, IntStream ids, IntUnaryOperator owner) {
        mirror.batches.publish(List.of(), List.of(family.write(mirror.batches, table, operation, ids, owner)));
        mirror.round();
    }

    private void runUntil(BooleanSupplier done, Standby... standbys) {
        for (int seconds = 0; !done.getAsBoolean(); seconds++) {
            assertThat(seconds).isLessThan(100);
            Stream.of(standbys).forEach(Standby::step);
            tick();
        }
    }

    private void tick() {
        mirror.clock.sleep(Duration.ofSeconds(1));
        EnumSet.range(Duty.BUILD_INDEXES, Duty.BUILD_LARGE_INDEXES).forEach(mirror.worker::step);
        published.addAll(index().runs().values());
    }

    private boolean isBuilt() {
        return index().uncovered(tasks()).isEmpty() && index().runs().size() == 1;
    }

    private long entriesWritten() {
        return published.stream().mapToLong(IndexRun::entries).sum();
    }

    private TableState tasks() {
        return mirror.state().table(TASKS);
    }

    private TableIndex index() {
        return tasks().indexes().firstEntry().getValue();
    }

    private Map<Long, Long> labelsByTask() {
        return mirror
                .pages(
                        index(),
                        IndexRun::parts,
                        List.of(family.table(TASKS).column(ID).orElseThrow(), Labels.LABEL))
                .stream()
                .flatMap(page -> IntStream.range(0, page.size())
                        .mapToObj(
                                row -> Map.entry(Labels.codes(page.column(0))[row], Labels.codes(page.column(1))[row])))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private void assertEachTaskLiesUnderItsTenant(IntStream tasks) {
        assertThat(labelsByTask()).isEqualTo(tasks.boxed().collect(Collectors.toMap(task -> (long) task, task ->
                (long) tenantOf(task % PROJECT_COUNT))));
    }

    private void assertNoObjectIsLeftOver() {
        IntStream.range(0, 30).forEach(_ -> mirror.round());
        assertThat(mirror.objects.keys()).noneMatch(key -> key.startsWith("jobs/"));
        assertThat(mirror.state()
                        .unusedAmong(mirror.objects.keys().stream()
                                .filter(key -> key.startsWith("tables/"))
                                .toList()))
                .isEmpty();
    }
}
