package io.tidewater.apply;

import static io.tidewater.apply.Family.BODY;
import static io.tidewater.apply.Family.ID;
import static io.tidewater.apply.Family.MADE_AT;
import static io.tidewater.apply.Family.OWNER;
import static io.tidewater.apply.Family.PROJECTS;
import static io.tidewater.apply.Family.TASKS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.work.Limits;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.FaultyStore.Fault;
import io.tidewater.testkit.FaultyStore.Verb;
import io.tidewater.testkit.Measured;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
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
            this(name, LIMITS);
        }

        Standby(String name, Limits limits) {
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
                            limits));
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
    void standbysEachWriteAStretchOfTimeAndNothingIsMerged() {
        var one = new Standby("one");
        var other = new Standby("other");
        runUntil(this::isCovered, one, other);
        IntStream.range(0, 5).forEach(_ -> second(one, other));

        assertThat(index().runs().values())
                .hasSize(3)
                .allSatisfy(run -> assertThat(run.fileIds())
                        .hasSizeBetween(FILES / 3 - 1, FILES / 3 + 1)
                        .hasSize((int) (run.fileIds().getLast() - run.id() + 1)));
        assertThat(entriesWritten()).isEqualTo(TASK_COUNT);
        assertThat(List.of(one.jobsDone(), other.jobsDone())).allMatch(jobs -> jobs >= 1);
        assertEachTaskLiesUnderItsTenant(IntStream.range(0, TASK_COUNT));
    }

    @Test
    void aNodeThatCannotTakeItsWholeShareTakesItsNewestFiles() {
        var small = new Standby("small", new Limits(1, 20_000, 1_000_000, 100_000, 10_000, 4, 10_000, 100, 16, 512));
        runUntil(() -> !published.isEmpty(), small);

        List<Long> files = List.copyOf(tasks().files().keySet());
        List<Long> covered = published.iterator().next().fileIds();
        assertThat(covered).hasSizeLessThan(FILES / 4);
        assertThat(files.indexOf(covered.getLast()) % (FILES / 2)).isGreaterThan(FILES / 4);
    }

    @Test
    void aNewCommitterFinishesAMergeByRangesThatTheLastOneBegan() {
        var one = new Standby("one");
        var other = new Standby("other");
        runUntil(this::isCovered, one, other);
        IndexRequests.send(mirror.clock, mirror.objects, IndexRequest.create(TASKS, MADE_AT, List.of()));
        mirror.worker.step(Duty.CHOOSE_INDEXES);
        Supplier<TableIndex> byValue = () -> tasks().indexes().lastEntry().getValue();
        runUntil(() -> byValue.get().uncovered(tasks()).isEmpty(), one, other);
        long jobs = one.jobsDone();
        runUntil(() -> one.jobsDone() > jobs, one);
        assertThat(byValue.get().runs()).hasSizeGreaterThan(1);

        mirror.restart();
        runUntil(
                () -> {
                    assertThat(byValue.get().uncovered(tasks())).isEmpty();
                    return byValue.get().runs().size() == 1;
                },
                one,
                other);

        List<Column> id = List.of(family.table(TASKS).column(ID).orElseThrow());
        assertThat(mirror.pages(byValue.get(), IndexRun::parts, id).stream()
                        .flatMapToLong(page -> Arrays.stream(Labels.codes(page.column(0))))
                        .toArray())
                .doesNotHaveDuplicates()
                .hasSize(TASK_COUNT - TASK_COUNT / 50);
        assertNoObjectIsLeftOver();
    }

    @Test
    void childrenOfAParentThatMovesDuringAPausedMergeLieUnderItsTenantOrAreStrays() {
        var paused = new Standby("paused");
        var other = new Standby("other");
        runUntil(this::isCovered, paused, other);
        var hasPaused = new AtomicBoolean();
        BooleanSupplier isMerged = () -> index().runs().size() == 1;
        paused.store.once(
                Verb.CREATE,
                "tables/",
                () -> {
                    hasPaused.set(true);
                    write(PROJECTS, Operation.UPDATE, IntStream.of(1), _ -> tenantOf(3));
                    runUntil(isMerged, other);
                },
                Fault.NONE);

        letDaysPass(2);
        runUntil(isMerged, paused, other);

        assertThat(hasPaused).isTrue();
        assertNoObjectIsLeftOver();
        IndexRun merged = index().runs().firstEntry().getValue();
        assertThat(index().strays().vouchesFor(merged)).isTrue();
        assertThat(labelsByTask()).hasSize(TASK_COUNT).allSatisfy((task, label) -> {
            int project = (int) (task % PROJECT_COUNT);
            if (label != labelOf(project == 1 ? 3 : project)) {
                assertThat(project).isOne();
                assertThat(index().strays().labelsOf(1)).contains(label);
            }
        });
    }

    @Test
    void theRunsOfAFirstBuildAreMergedAfterADay() {
        var one = new Standby("one");
        var other = new Standby("other");
        runUntil(this::isCovered, one, other);
        letDaysPass(2);
        runUntil(() -> index().runs().size() == 1, one, other);

        assertEachTaskLiesUnderItsTenant(IntStream.range(0, TASK_COUNT));
    }

    @Test
    void threeStandbysNeedNoHelpFromTheCommitter() {
        Standby[] standbys = Stream.of("one", "two", "three").map(Standby::new).toArray(Standby[]::new);
        runUntil(this::isCovered, standbys);

        assertThat(index().runs()).hasSize(3);
        assertThat(standbys).allMatch(standby -> standby.jobsDone() == 1);
    }

    @Test
    void aNodeReadsItsNextShareOnlyOnceItHasReadTheLast() {
        // No part leaves early, and there is room for two shares.
        var standby = new Standby(
                "standby", new Limits(2, 3_500_000, 1_000_000, 1_000_000, 10_000, 4, 64 << 20, 100, 16, 512));
        List<Long> doneBeside = new ArrayList<>();
        Runnable beside = () -> {
            standby.worker.step(Duty.RUN_MORE_INDEX_JOBS);
            doneBeside.add(standby.jobsDone());
        };
        standby.store.once(
                Verb.GET,
                "tables/",
                () -> {
                    beside.run();
                    standby.store.once(Verb.CREATE, "tables/", beside, Fault.NONE);
                },
                Fault.NONE);
        runUntil(this::isCovered, standby);

        assertThat(doneBeside).containsExactly(0L, 1L);
        assertEachTaskLiesUnderItsTenant(IntStream.range(0, TASK_COUNT));
    }

    @Test
    void aShareThatHasJustBegunMakesWayForAMuchSmallerTable() {
        mirror.duties.remove(Duty.BUILD_LARGE_INDEXES);
        write(PROJECTS, Operation.INSERT, IntStream.range(PROJECT_COUNT, 14_000), SpreadBuildsTest::tenantOf);
        mirror.duties.add(Duty.BUILD_LARGE_INDEXES);
        var standby = new Standby("standby");
        standby.store.once(
                Verb.GET,
                "tables/",
                () -> {
                    IndexRequests.send(
                            mirror.clock, mirror.objects, IndexRequest.create(PROJECTS, MADE_AT, List.of(OWNER, BODY)));
                    mirror.worker.step(Duty.CHOOSE_INDEXES);
                    IntStream.range(0, 6).forEach(_ -> {
                        tick();
                        standby.worker.step(Duty.BEAT_FOR_JOBS);
                    });
                },
                Fault.NONE);
        runUntil(() -> standby.jobsDone() > 0, standby);
        assertThat(published).isEmpty();
        runUntil(this::isCovered, standby);

        assertThat(mirror.state()
                        .table(PROJECTS)
                        .indexes()
                        .lastEntry()
                        .getValue()
                        .runs())
                .isNotEmpty();
        assertThat(index().runs()).hasSize(2);
        assertThat(entriesWritten()).isEqualTo(TASK_COUNT);
        assertNoObjectIsLeftOver();
    }

    @Test
    void filesThatGoDuringABuildAreLeftOut() {
        var standby = new Standby("standby");
        standby.store.once(
                Verb.GET,
                "tables/",
                () -> {
                    write(TASKS, Operation.DELETE, IntStream.range(FILE_ROWS, TASK_COUNT - FILE_ROWS), _ -> 0);
                    standby.worker.step(Duty.LEAD);
                },
                Fault.NONE);
        runUntil(this::isCovered, standby);

        assertThat(entriesWritten()).isLessThanOrEqualTo(2L * 2 * FILE_ROWS);
        assertEachTaskLiesUnderItsTenant(
                IntStream.concat(IntStream.range(0, FILE_ROWS), IntStream.range(TASK_COUNT - FILE_ROWS, TASK_COUNT)));
    }

    @Test
    void aLargeTenantsPartsLeaveEarlyAndTakeTheirPlacesAmongTheOthers() {
        var standby = new Standby("standby");
        runUntil(this::isCovered, standby);

        var large = new Value.OfLong(labelOf(0));
        for (IndexRun run : index().runs().values()) {
            assertThat(run.parts())
                    .filteredOn(part -> large.equals(part.stats(Labels.LABEL).min()))
                    .isNotEmpty()
                    .anyMatch(part -> large.equals(part.stats(Labels.LABEL).max()));
            assertThat(mirror.pages(run, run.parts(), List.of(Labels.LABEL)).stream()
                            .flatMapToLong(page -> Arrays.stream(Labels.codes(page.column(0))))
                            .toArray())
                    .isSorted();
        }
    }

    @Test
    void aNodeWithLittleMemoryCoversWhatFitsAndTheRestIsPostedAgain() {
        var small = new Standby("small", new Limits(1, 100_000, 1_000_000, 100_000, 10_000, 4, 60_000, 100, 16, 512));
        runUntil(this::isCovered, small);

        assertThat(published.size()).isGreaterThan(3);
        assertEachTaskLiesUnderItsTenant(IntStream.range(0, TASK_COUNT));
    }

    @Test
    void aPausedNodeCostsOnlyItsShareAndLeavesNoObject() {
        var paused = new Standby("paused");
        var other = new Standby("other");
        paused.store.once(Verb.CREATE, "tables/", () -> runUntil(this::isCovered, other), Fault.NONE);
        runUntil(this::isCovered, paused, other);

        assertThat(paused.jobsDone()).isOne();
        assertThat(entriesWritten()).isEqualTo(TASK_COUNT);
        assertNoObjectIsLeftOver();
        assertEachTaskLiesUnderItsTenant(IntStream.range(0, TASK_COUNT));
    }

    @Test
    void aSlowNodesShareIsDoneByTheOthersAndItStops() {
        var slow = new Standby("slow");
        var other = new Standby("other");
        var uploads = new AtomicInteger();
        slow.store.once(
                Verb.GET,
                "tables/",
                () -> {
                    runUntil(
                            () -> {
                                slow.worker.step(Duty.BEAT_FOR_JOBS);
                                return isCovered();
                            },
                            other);
                    mirror.clock.sleep(Duration.ofSeconds(5));
                    slow.worker.step(Duty.BEAT_FOR_JOBS);
                    slow.store.once(Verb.CREATE, "tables/", uploads::incrementAndGet, Fault.NONE);
                },
                Fault.NONE);
        long start = mirror.clock.nanoTime();
        runUntil(this::isCovered, slow, other);

        assertThat(Duration.ofNanos(mirror.clock.nanoTime() - start)).isLessThan(Duration.ofSeconds(30));
        assertThat(uploads).hasValue(0);
        assertThat(entriesWritten()).isEqualTo(TASK_COUNT);
        assertEachTaskLiesUnderItsTenant(IntStream.range(0, TASK_COUNT));
    }

    @Test
    void aNewCommitterKeepsTheRunsThatWerePublished() {
        var standby = new Standby("standby");
        runUntil(() -> !published.isEmpty(), standby);
        standby.step();
        mirror.restart();
        runUntil(this::isCovered, standby);

        assertThat(entriesWritten()).isEqualTo(TASK_COUNT);
        assertNoObjectIsLeftOver();
        assertEachTaskLiesUnderItsTenant(IntStream.range(0, TASK_COUNT));
    }

    @Test
    void runsOfAnEarlierFormatStayUntilAllTheirFilesAreInNewOnes() {
        var one = new Standby("one");
        var other = new Standby("other");
        runUntil(this::isCovered, one);
        var old = new IndexRun(List.copyOf(tasks().files().keySet()), List.of(), List.of());
        long id = index().id();
        mirror.takeOver()
                .commit(_ -> Stream.<Change>concat(
                                index().runs().keySet().stream().map(run -> new Change.IndexRunRemoved(TASKS, id, run)),
                                Stream.of(new Change.IndexRunAdded(TASKS, id, old)))
                        .toList());
        mirror.restart();
        runUntil(
                () -> {
                    assertThat(isCovered()).isTrue();
                    return !index().runs().containsValue(old);
                },
                one,
                other);

        assertThat(index().runs().values()).hasSize(3).allMatch(IndexRun::packed);
        assertEachTaskLiesUnderItsTenant(IntStream.range(0, TASK_COUNT));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIndexByValueIsThenMergedByRangesWhateverNodePauses(boolean pauses) {
        var one = new Standby("one");
        var other = new Standby("other");
        runUntil(this::isCovered, one, other);
        IndexRequests.send(mirror.clock, mirror.objects, IndexRequest.create(TASKS, MADE_AT, List.of()));
        mirror.worker.step(Duty.CHOOSE_INDEXES);
        Supplier<TableIndex> byValue = () -> tasks().indexes().lastEntry().getValue();
        runUntil(() -> byValue.get().uncovered(tasks()).isEmpty(), one, other);
        BooleanSupplier isMerged = () -> byValue.get().runs().size() == 1;
        if (pauses) {
            one.store.once(Verb.CREATE, "tables/", () -> runUntil(isMerged, other), Fault.NONE);
        }
        long jobs = one.jobsDone() + other.jobsDone();
        runUntil(isMerged, one, other);

        assertThat(one.jobsDone() + other.jobsDone()).isGreaterThan(jobs + 1);
        assertThat(byValue.get().runs().firstEntry().getValue().entries()).isEqualTo(TASK_COUNT - TASK_COUNT / 50);
        assertNoObjectIsLeftOver();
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
        runUntil(() -> slow.jobsDone() > 0, slow);
        assertThat(published).hasSize(beats ? 1 : 0);
    }

    @Test
    void aMergeLeavesOutDeletedRowsAndDroppedColumns() {
        var standby = new Standby("standby");
        runUntil(this::isCovered, standby);
        TableSchema old = family.table(TASKS);
        mirror.duties.remove(Duty.BUILD_LARGE_INDEXES);
        write(
                TASKS,
                Operation.DELETE,
                IntStream.range(0, TASK_COUNT).filter(task -> task % 3 != 0),
                task -> task % PROJECT_COUNT);
        mirror.batches.define(List.of(new TableSchema(
                TASKS,
                2,
                old.namespace(),
                old.name(),
                old.columns().stream().filter(column -> column.id() != BODY).toList(),
                old.keyColumnIds())));
        mirror.round();
        runUntil(() -> labelsByTask().size() == TASK_COUNT / 3, standby);

        assertEachTaskLiesUnderItsTenant(IntStream.range(0, TASK_COUNT).filter(task -> task % 3 == 0));
        assertThat(mirror.pages(
                        index(), IndexRun::parts, List.of(old.column(BODY).orElseThrow())))
                .isNotEmpty()
                .allMatch(page -> page.column(0).nullCount() == page.size());
    }

    @Test
    void aMergeDoesNotPostponeThePurgeOfADeletedParentsTenant() {
        var standby = new Standby("standby");
        runUntil(this::isCovered, standby);
        write(PROJECTS, Operation.DELETE, IntStream.of(1), _ -> 0);
        letDaysPass(6);
        IntPredicate stays = task -> task % PROJECT_COUNT % 3 == 1;
        write(TASKS, Operation.DELETE, IntStream.range(0, TASK_COUNT).filter(stays.negate()), _ -> 0);
        long left = IntStream.range(0, TASK_COUNT).filter(stays).count();
        runUntil(() -> labelsByTask().size() == left, standby);
        assertThat(labelsByTask()).containsEntry(1L, labelOf(1));

        letDaysPass(6);
        runUntil(() -> labelsByTask().getOrDefault(1L, 0L) == Labels.NONE, standby);
        assertThat(labelsByTask()).hasSize((int) left).containsEntry(1L, Labels.NONE);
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
        runUntil(this::isCovered, standby);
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
            second(standbys);
        }
    }

    private void second(Standby... standbys) {
        Stream.of(standbys).forEach(Standby::step);
        tick();
    }

    private void tick() {
        mirror.clock.sleep(Duration.ofSeconds(1));
        EnumSet.range(Duty.BUILD_INDEXES, Duty.BUILD_LARGE_INDEXES).forEach(mirror.worker::step);
        published.addAll(index().runs().values());
    }

    private boolean isCovered() {
        return index().uncovered(tasks()).isEmpty();
    }

    private long labelOf(int project) {
        return Labels.of(family.value(tenantOf(project)));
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
        assertThat(labelsByTask())
                .isEqualTo(tasks.boxed()
                        .collect(Collectors.toMap(task -> (long) task, task -> labelOf(task % PROJECT_COUNT))));
    }

    private void assertNoObjectIsLeftOver() {
        mirror.duties.add(Duty.RUN_INDEX_JOBS);
        IntStream.range(0, 30).forEach(_ -> mirror.round());
        assertThat(mirror.objects.keys()).noneMatch(key -> key.startsWith("jobs/"));
        assertThat(mirror.state()
                        .unusedAmong(mirror.objects.keys().stream()
                                .filter(key -> key.startsWith("tables/"))
                                .toList()))
                .isEmpty();
    }
}
