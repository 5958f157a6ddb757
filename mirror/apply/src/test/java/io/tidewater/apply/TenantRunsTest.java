package io.tidewater.apply;

import static io.tidewater.apply.Family.BODY;
import static io.tidewater.apply.Family.ID;
import static io.tidewater.apply.Family.MADE_AT;
import static io.tidewater.apply.Family.NOBODY;
import static io.tidewater.apply.Family.NOTES;
import static io.tidewater.apply.Family.OWNER;
import static io.tidewater.apply.Family.PROJECTS;
import static io.tidewater.apply.Family.SEEN_AT;
import static io.tidewater.apply.Family.TASKS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.tidewater.apply.work.Limits;
import io.tidewater.base.Position;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.page.BoundsOfPages;
import io.tidewater.table.page.Directory;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.vector.RowBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Where apply puts each tenant's rows. That runs hold the right rows whatever happens is checked in the simulation. */
class TenantRunsTest {
    /** A load has about 2,000 entries, a page up to 390, and a shared one 3 kB. */
    private static final Limits LIMITS = new Limits(2, 1 << 19, 1_000_000, 200_000, 10_000, 4, 64 << 20, 100, 16, 512);

    private static final int PROJECT_COUNT = 2000;

    private static final int NO_PARENT = -2;

    private final TestMirror mirror = new TestMirror(LIMITS, Duration.ofMinutes(1), 3);
    private Family family = new Family(Kind.BIGINT);

    /** Half of all projects are tenant 0's, and some are nobody's. */
    private static int tenantOf(int project) {
        return project % 2 == 0 ? 0 : project % 99 == 0 ? NOBODY : project % 200;
    }

    private void load() {
        mirror.batches.define(family.tables());
        write(PROJECTS, Operation.INSERT, IntStream.range(0, PROJECT_COUNT), TenantRunsTest::tenantOf);
        write(TASKS, Operation.INSERT, IntStream.range(0, 3 * PROJECT_COUNT), task -> task / 3);
        write(NOTES, Operation.INSERT, IntStream.range(0, PROJECT_COUNT), note -> note * 4);
        mirror.round();
    }

    private void write(int table, Operation operation, IntStream ids, IntUnaryOperator owner) {
        mirror.batches.publish(List.of(), List.of(family.write(mirror.batches, table, operation, ids, owner)));
    }

    private void ask(IndexRequest request) {
        IndexRequests.send(mirror.clock, mirror.objects, request.sparing(IndexRequest.AMPLE_SCANS));
        mirror.round();
        mirror.round();
    }

    @ParameterizedTest
    @EnumSource(names = {"BIGINT", "UUID", "TEXT"})
    void childrenAndGrandchildrenLieUnderTheirTenantAndOrphansUnderNone(Kind kind) {
        family = new Family(kind);
        load();
        ask(Family.byTenant(TASKS));
        ask(Family.byTenant(NOTES));

        assertThat(codes(TASKS, IndexRun::parts, column(ID), Labels.LABEL))
                .isEqualTo(labels(IntStream.range(0, 3 * PROJECT_COUNT), task -> tenantOf(task / 3)));
        assertThat(codes(TASKS, IndexRun::links, Labels.LINK, Labels.LABEL))
                .isEqualTo(labels(IntStream.range(0, PROJECT_COUNT), TenantRunsTest::tenantOf));
        assertThat(codes(NOTES, IndexRun::parts, column(ID), Labels.LABEL))
                .isEqualTo(labels(
                        IntStream.range(0, PROJECT_COUNT),
                        note -> note * 4 < 3 * PROJECT_COUNT ? tenantOf(note * 4 / 3) : NO_PARENT));
    }

    @ParameterizedTest
    @EnumSource(names = {"BIGINT", "UUID", "TEXT"})
    void aSmallTenantHasOneSmallPageAndALargeOneItsOwnInOrderOfTime(Kind kind) {
        family = new Family(kind);
        load();
        ask(Family.byTenant(PROJECTS));

        long large = Labels.code(family.value(0));
        Set<Long> seen = new HashSet<>();
        List<Long> times = new ArrayList<>();
        for (RowBlock all : pages(PROJECTS, IndexRun::parts, List.of(column(OWNER), column(MADE_AT)))) {
            RowBlock page = all.take(IntStream.range(0, all.size())
                    .filter(row -> !all.column(0).isNull(row))
                    .toArray());
            Set<Long> tenants = Set.copyOf(Longs.asList(Labels.codes(page.column(0))));
            if (tenants.contains(large)) {
                assertThat(tenants).hasSize(1);
                times.addAll(Longs.asList(Labels.codes(page.column(1))));
            } else {

                assertThat(tenants).allMatch(seen::add);
            }
        }
        assertThat(seen).hasSize(100);
        // A small tenant's ten rows take under 600 bytes, and the first page's size is a guess.
        assertThat(bytesOfSharedPages(PROJECTS)).hasSizeGreaterThan(1).allMatch(bytes -> bytes < 3125 + 600);
        assertThat(times).hasSize(PROJECT_COUNT / 2).isSorted();
    }

    @Test
    void mergingLabelsTheChildrenOfMovedAndLateParentsAnew() {
        mirror.duties.remove(Duty.COMPACT_TABLES);
        load();
        write(TASKS, Operation.UPDATE, IntStream.of(0), _ -> PROJECT_COUNT);
        ask(Family.byTenant(TASKS));
        write(PROJECTS, Operation.UPDATE, IntStream.of(1), _ -> 77);
        write(PROJECTS, Operation.INSERT, IntStream.of(PROJECT_COUNT), _ -> 78);
        mirror.round();
        assertThat(codes(TASKS, IndexRun::links, Labels.LINK, Labels.LABEL))
                .containsEntry(1L, label(1))
                .containsEntry((long) PROJECT_COUNT, Labels.NONE);

        write(
                TASKS,
                Operation.INSERT,
                IntStream.range(3 * PROJECT_COUNT, 6 * PROJECT_COUNT),
                task -> task % PROJECT_COUNT);
        mirror.round();
        assertThat(index(TASKS).runs()).hasSize(1);
        assertThat(codes(TASKS, IndexRun::links, Labels.LINK, Labels.LABEL))
                .containsEntry(1L, label(77))
                .containsEntry((long) PROJECT_COUNT, label(78));
    }

    @ParameterizedTest
    @EnumSource(names = {"INSERT", "UPDATE"})
    void everyFileIsCoveredInItsRoundByFewRunsThatAreWrittenFewTimes(Operation operation) {
        load();
        ask(Family.byTenant(TASKS));
        int rounds = 64;
        int rows = 300;
        Set<IndexRun> written = new HashSet<>();
        for (int round = 0; round < rounds; round++) {
            int first = operation == Operation.INSERT
                    ? 3 * PROJECT_COUNT + round * rows
                    : round * rows % (3 * PROJECT_COUNT);
            write(TASKS, operation, IntStream.range(first, first + rows), task -> task % PROJECT_COUNT);
            mirror.round();
            TableIndex index = index(TASKS);
            written.addAll(index.runs().values());
            assertThat(index.uncovered(mirror.state().table(TASKS))).isEmpty();
            assertThat(index.runs().size()).isLessThanOrEqualTo(6);
            assertThat(index.runs().values().stream()
                            .mapToLong(IndexRun::entries)
                            .sum())
                    .isLessThanOrEqualTo(2 * mirror.state().table(TASKS).liveRows());
        }
        assertThat(written.stream().mapToLong(IndexRun::entries).sum()).isLessThan(8L * rounds * rows);
    }

    @Test
    void queriesChangeTheOrderButNotBackAndForth() {
        load();
        ask(Family.byTenant(PROJECTS));
        assertThat(index(PROJECTS).definition().orderColumnId()).hasValue(MADE_AT);
        ask(Family.byTenant(PROJECTS).orderedBy(SEEN_AT));
        ask(Family.byTenant(PROJECTS).orderedBy(MADE_AT));
        assertThat(index(PROJECTS).definition().orderColumnId()).hasValue(SEEN_AT);
    }

    @Test
    void anAddedColumnJoinsOnceAQueryAsksForIt() {
        load();
        ask(Family.byTenant(TASKS));
        var added = new Column(9, "added", ColumnType.of(Kind.BIGINT), true, Optional.of(new Value.OfLong(5)));
        alter(
                TASKS,
                column -> column.id() == SEEN_AT
                        ? Stream.of(column, added)
                        : Stream.of(column).filter(_ -> column.id() != BODY));
        ask(IndexRequest.want(TASKS, OWNER, List.of(added.id()))
                .under(Family.byTenant(TASKS).ancestors()));

        assertThat(index(TASKS).definition().heldColumnIds()).containsExactly(ID, OWNER, MADE_AT, SEEN_AT, added.id());
        assertThat(codes(TASKS, IndexRun::parts, column(ID), added).values())
                .hasSize(3 * PROJECT_COUNT)
                .containsOnly(5L);
    }

    @Test
    void childrenLoseTheirRunsWithTheTenantColumn() {
        load();
        ask(Family.byTenant(NOTES));
        assertThat(index(NOTES).runs()).isNotEmpty();
        alter(PROJECTS, column -> Stream.of(column).filter(_ -> column.id() != OWNER));
        assertThat(mirror.state().table(NOTES).indexes()).isEmpty();
    }

    @Test
    void aCommandedIndexOutlastsItsOrderColumn() {
        load();
        ask(IndexRequest.create(PROJECTS, OWNER, List.of()).orderedBy(SEEN_AT));
        assertThat(index(PROJECTS).definition().orderColumnId()).hasValue(SEEN_AT);
        alter(PROJECTS, column -> Stream.of(column).filter(_ -> column.id() != SEEN_AT));
        assertThat(index(PROJECTS).definition().orderColumnId()).isEmpty();
        assertThat(index(PROJECTS).liveRows(mirror.state().table(PROJECTS))).isEqualTo(PROJECT_COUNT);
    }

    @Test
    void childrenAreNotPlacedUnderAColumnWithFewValues() {
        mirror.batches.define(family.tables());
        write(PROJECTS, Operation.INSERT, IntStream.range(0, PROJECT_COUNT), project -> project % 20);
        write(TASKS, Operation.INSERT, IntStream.range(0, PROJECT_COUNT), task -> task);
        mirror.round();
        ask(Family.byTenant(TASKS));
        assertThat(mirror.state().table(TASKS).indexes()).isEmpty();
    }

    @Test
    void anotherColumnOfTheParentDoesNotTakeTheTenantsPlace() {
        load();
        ask(Family.byTenant(TASKS).under(List.of(new Ancestor(PROJECTS, ID, BODY))));
        ask(Family.byTenant(TASKS));
        assertThat(mirror.state().table(TASKS).indexes().values())
                .extracting(index -> index.definition().ancestors().getLast().nextColumnId())
                .containsExactly(BODY, OWNER);
    }

    @Test
    void aDeletedParentsTenantLeavesTheLabelsInTime() {
        mirror.duties.remove(Duty.COMPACT_TABLES);
        load();
        ask(Family.byTenant(TASKS));
        write(PROJECTS, Operation.DELETE, IntStream.of(1), _ -> NOBODY);
        for (int days = 0; days < 20; days += 5) {
            mirror.clock.sleep(Duration.ofDays(5));
            ask(IndexRequest.use(TASKS, OWNER));
        }
        assertThat(codes(TASKS, IndexRun::links, Labels.LINK, Labels.LABEL)).containsEntry(1L, Labels.NONE);
    }

    @ParameterizedTest
    @EnumSource(names = {"BIGINT", "UUID", "TEXT"})
    void lateChildrenAndGrandchildrenFindTheirOldParentsByKey(Kind kind) {
        family = new Family(kind);
        int projects = 150_000;
        int[] late = {0, 3, 70_001, projects - 1};
        mirror.batches.define(family.tables());
        write(PROJECTS, Operation.INSERT, IntStream.range(0, projects), project -> project % 200);
        mirror.round();
        write(PROJECTS, Operation.UPDATE, IntStream.of(3), _ -> 77);
        write(TASKS, Operation.INSERT, IntStream.concat(IntStream.of(late), IntStream.of(projects)), task -> task);
        write(NOTES, Operation.INSERT, IntStream.of(late), note -> note);
        mirror.round();
        ask(Family.byTenant(TASKS));
        ask(Family.byTenant(NOTES));

        IntUnaryOperator tenant = id -> id == projects ? NO_PARENT : id == 3 ? 77 : id % 200;
        assertThat(codes(TASKS, IndexRun::links, Labels.LINK, Labels.LABEL))
                .isEqualTo(labels(IntStream.concat(IntStream.of(late), IntStream.of(projects)), tenant));
        assertThat(codes(NOTES, IndexRun::links, Labels.LINK, Labels.LABEL))
                .isEqualTo(labels(IntStream.of(late), tenant));
    }

    @Test
    void aLargeParentTableThatIsNotJoinedByItsKeyIsReadWholeOnlyForManyChildren() {
        family = new Family(Kind.UUID);
        int projects = 150_000;
        mirror.batches.define(family.tables());
        write(PROJECTS, Operation.INSERT, IntStream.range(0, projects), project -> project);
        write(TASKS, Operation.INSERT, IntStream.of(0, projects - 1), task -> task);
        mirror.round();
        ask(Family.byTenant(TASKS).under(List.of(new Ancestor(PROJECTS, OWNER, BODY))));
        assertThat(codes(TASKS, IndexRun::links, Labels.LINK, Labels.LABEL).values())
                .hasSize(2)
                .containsOnlyOnce(Labels.NONE);

        write(TASKS, Operation.INSERT, IntStream.range(1, 600), task -> task * 250);
        mirror.round();
        assertThat(codes(TASKS, IndexRun::links, Labels.LINK, Labels.LABEL).values())
                .hasSize(601)
                .doesNotContain(Labels.NONE);
    }

    @Test
    void aChildDoesNotTakeTheTenantOfAParentThatOnlyHasItsCode() {
        family = new Family(Kind.UUID);
        mirror.batches.define(family.tables());
        write(PROJECTS, Operation.INSERT, IntStream.range(0, PROJECT_COUNT), TenantRunsTest::tenantOf);
        write(TASKS, Operation.INSERT, IntStream.of(1, 2), task -> task == 1 ? 1 : Family.TWIN_OF_ONE);
        mirror.round();
        ask(Family.byTenant(TASKS));

        assertThat(Labels.code(family.value(Family.TWIN_OF_ONE))).isEqualTo(Labels.code(family.value(1)));
        assertThat(codes(TASKS, IndexRun::parts, column(ID), Labels.LABEL))
                .isEqualTo(labels(IntStream.of(1, 2), task -> task == 1 ? 1 : NO_PARENT));
        assertThat(pages(TASKS, IndexRun::links, List.of(Labels.LABEL)))
                .singleElement()
                .satisfies(links -> assertThat(Labels.codes(links.column(0))).containsExactly(Labels.NONE, label(1)));
    }

    @Test
    void childrenStayCoveredWhileTheirParentIsHeld() {
        load();
        ask(Family.byTenant(TASKS));
        mirror.batches.publish(
                List.of(new SchemaChange.Copying(
                        new Position(mirror.batches.last().through().value() + 1), PROJECTS, true)),
                List.of());
        write(TASKS, Operation.UPDATE, IntStream.range(0, 10), task -> task);
        mirror.round();
        assertThat(index(TASKS).uncovered(mirror.state().table(TASKS))).isEmpty();
    }

    @Test
    void anIndexGoesOnceItsTableHasOutgrownTheColumnsValues() {
        // A value may have 100 rows.
        mirror.restart(new Limits(2, 1 << 19, 24_000, 200_000, 10_000, 4, 64 << 20, 100, 16, 512));
        mirror.batches.define(family.tables());
        write(PROJECTS, Operation.INSERT, IntStream.range(0, 2000), project -> project % 40);
        mirror.round();
        ask(Family.byTenant(PROJECTS));
        write(PROJECTS, Operation.INSERT, IntStream.range(2000, 6000), project -> project % 40);
        mirror.round();
        assertThat(index(PROJECTS).runs()).isNotEmpty();

        write(PROJECTS, Operation.INSERT, IntStream.range(6000, 10_000), project -> project % 40);
        ask(Family.byTenant(PROJECTS));
        ask(Family.byTenant(PROJECTS));
        assertThat(mirror.state().table(PROJECTS).indexes()).isEmpty();
    }

    @Test
    void aLargeTablesIndexGetsAllNarrowColumnsOnceQueriesDiffer() {
        loadLargeTable();
        ask(Family.byTenant(PROJECTS));
        assertThat(index(PROJECTS).definition().heldColumnIds()).containsExactly(ID, OWNER, MADE_AT);
        ask(IndexRequest.want(PROJECTS, OWNER, List.of(BODY)));
        assertThat(index(PROJECTS).definition().heldColumnIds()).containsExactly(ID, OWNER, MADE_AT, BODY, SEEN_AT);
    }

    @Test
    void aNewCommitterWaitsADayBeforeItReordersALargeTablesIndex() {
        loadLargeTable();
        ask(Family.byTenant(PROJECTS).orderedBy(MADE_AT));
        mirror.restart();
        ask(Family.byTenant(PROJECTS).orderedBy(SEEN_AT));
        assertThat(index(PROJECTS).definition().orderColumnId()).hasValue(MADE_AT);
        mirror.clock.sleep(Duration.ofDays(1));
        ask(Family.byTenant(PROJECTS).orderedBy(SEEN_AT));
        assertThat(index(PROJECTS).definition().orderColumnId()).hasValue(SEEN_AT);
    }

    @Test
    void newFilesGetRunsWhileAnotherIndexAwaitsItsFirstBuild() {
        load();
        ask(Family.byTenant(PROJECTS));
        mirror.duties.remove(Duty.BUILD_LARGE_INDEXES);
        write(PROJECTS, Operation.UPDATE, IntStream.range(0, 10), project -> project);
        ask(Family.byTenant(TASKS));
        assertThat(index(TASKS).runs()).isEmpty();
        assertThat(index(PROJECTS).uncovered(mirror.state().table(PROJECTS))).isEmpty();
    }

    /** A table is large from 6,400 rows, and a column needs 512 values. */
    private void loadLargeTable() {
        mirror.restart(new Limits(2, 1 << 19, 2400, 200_000, 10_000, 4, 64 << 20, 100, 16, 512));
        mirror.batches.define(family.tables());
        write(PROJECTS, Operation.INSERT, IntStream.range(0, 10_000), project -> project % 600);
        mirror.round();
    }

    private void alter(int tableId, Function<Column, Stream<Column>> change) {
        TableSchema old = family.table(tableId);
        mirror.batches.define(List.of(new TableSchema(
                tableId,
                2,
                old.namespace(),
                old.name(),
                old.columns().stream().flatMap(change).toList(),
                old.keyColumnIds())));
        mirror.round();
    }

    private Column column(int id) {
        return family.table(PROJECTS).column(id).orElseThrow();
    }

    private TableIndex index(int tableId) {
        return Iterables.getOnlyElement(mirror.state().table(tableId).indexes().values());
    }

    private Map<Long, Long> labels(IntStream ids, IntUnaryOperator tenant) {
        return ids.boxed()
                .collect(Collectors.toMap(id -> Labels.code(family.value(id)), id -> label(tenant.applyAsInt(id))));
    }

    private long label(int tenant) {
        return switch (tenant) {
            case NO_PARENT -> Labels.NONE;
            case NOBODY -> Labels.NULL_TENANT;
            default -> Labels.of(family.value(tenant));
        };
    }

    private Map<Long, Long> codes(int tableId, Function<IndexRun, List<DataFile>> parts, Column key, Column value) {
        Map<Long, Long> codes = new HashMap<>();
        for (RowBlock page : pages(tableId, parts, List.of(key, value))) {
            long[] keys = Labels.codes(page.column(0));
            long[] values = Labels.codes(page.column(1));
            IntStream.range(0, keys.length).forEach(row -> codes.put(keys[row], values[row]));
        }
        return codes;
    }

    private List<Integer> bytesOfSharedPages(int tableId) {
        List<Integer> bytes = new ArrayList<>();
        for (IndexRun run : index(tableId).runs().values()) {
            for (DataFile part : run.parts()) {
                var directory = new Directory(
                        part.object(), IndexPages.directoryOf(part).read(mirror.clock, mirror.objects));
                BoundsOfPages.Integers labels = directory.integerBounds(Labels.LABEL.id());
                IntStream.range(0, directory.pageCount())
                        .filter(page -> labels.least(page) != labels.greatest(page))
                        .forEach(page -> bytes.add(directory.length(page)));
            }
        }
        return bytes;
    }

    private List<RowBlock> pages(int tableId, Function<IndexRun, List<DataFile>> parts, List<Column> columns) {
        return mirror.pages(index(tableId), parts, columns);
    }
}
