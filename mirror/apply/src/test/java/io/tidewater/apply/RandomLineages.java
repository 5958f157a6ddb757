package io.tidewater.apply;

import static io.tidewater.apply.Family.NOBODY;
import static io.tidewater.apply.Family.NOTES;
import static io.tidewater.apply.Family.PROJECTS;
import static io.tidewater.apply.Family.TASKS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.Lineages.Shape;
import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.work.Limits;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.state.LinkPairs;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** Changes {@link Lineages} at random, and steps its nodes' duties in any order, also in the midst of each other's reads. */
final class RandomLineages {
    private static final int TENANTS = 70;
    private static final int PROJECT_IDS = 80;
    private static final int TASK_IDS = 160;

    /** These hold no turn while they read. */
    private static final List<Duty> OVERTAKEN =
            List.of(Duty.KEEP_STRAYS, Duty.BUILD_INDEXES, Duty.MERGE_INDEXES, Duty.RUN_INDEX_JOBS);

    final Lineages mirror;
    private final Random random;
    private final ApplyWorker standby;
    private final Set<Duty> running = EnumSet.noneOf(Duty.class);
    private int readsUntilOvertaken;

    RandomLineages(Kind kind, Shape shape, long seed) {
        random = new Random(31 * (31 * seed + kind.ordinal()) + shape.ordinal());
        // Room for 26 strays, or for all. Runs are sorted at once, or merged by jobs.
        mirror = new Lineages(
                kind,
                shape,
                new Limits(
                        1,
                        random.nextBoolean() ? 12_000 : 1 << 20,
                        seed % 2 == 0 ? 1_000_000 : 10_000,
                        random.nextBoolean() ? 1500 : 100_000,
                        500,
                        random.nextInt(2, 5),
                        1 << 24,
                        random.nextInt(1, 50),
                        16,
                        512));
        fillGaps();
        mirror.rounds(1);
        mirror.base.duties.remove(Duty.CLEAN);
        standby = mirror.standby();
        mirror.onRead = key -> {
            if (key.startsWith("tables/")
                    && running.size() == 1
                    && OVERTAKEN.containsAll(running)
                    && --readsUntilOvertaken == 0) {
                trade();
                OVERTAKEN.stream()
                        .filter(duty -> duty != Duty.RUN_INDEX_JOBS && random.nextBoolean())
                        .forEach(this::step);
            }
        };
    }

    void step() {
        readsUntilOvertaken = random.nextInt(1 << random.nextInt(1, 7));
        switch (random.nextInt(10)) {
            case 0, 1 -> trade();
            case 2 -> {
                if (random.nextBoolean()) {
                    mirror.worker.step(Duty.LEAD);
                    standby.step(Duty.LEAD);
                }
                standby.step(random.nextBoolean() ? Duty.RUN_JOBS : Duty.RUN_INDEX_JOBS);
            }
            case 3 -> upset();
            case 4, 5 -> OVERTAKEN.forEach(this::step);
            default -> IntStream.range(0, 4).forEach(_ -> step(Duty.values()[random.nextInt(Duty.values().length)]));
        }
    }

    /** With no orphans left, every run must come to be vouched for, and only pairs with a live entry stay listed. */
    void comeToRest() {
        mirror.onRead = _ -> {};
        fillGaps();
        for (int table : List.of(TASKS, NOTES)) {
            mirror.askForIndex(table);
        }
        mirror.base.clock.sleep(Duration.ofMinutes(5));
        mirror.rounds(12);
        // A round ends with jobs, which may replace runs.
        mirror.worker.step(Duty.KEEP_STRAYS);
        for (int table : List.of(TASKS, NOTES)) {
            assertThat(mirror.index(table).strays().doubts()).isEmpty();
            var live = new LinkPairs.Builder();
            mirror.liveEntries(table).forEach(entry -> live.add(entry.link(), entry.label()));
            assertThat(mirror.index(table).strays().listed().minus(live.build()))
                    .isEqualTo(LinkPairs.NONE);
            assertThat(mirror.isAllVouchedFor(table))
                    .as("all of table %d is vouched for", table)
                    .isTrue();
        }
    }

    private void step(Duty duty) {
        // Time passes so fast here that cleanup would overtake most jobs.
        if (duty != Duty.CLEAN && running.add(duty)) {
            mirror.worker.step(duty);
            running.remove(duty);
        }
    }

    private void trade() {
        for (int commits = random.nextInt(1, 4); commits > 0; commits--) {
            IntStream.range(0, random.nextInt(1, 8)).forEach(_ -> change());
            mirror.commit();
            if (random.nextBoolean()) {
                compactChanges();
            }
        }
        compactChanges();
        step(Duty.APPLY);
    }

    private void compactChanges() {
        mirror.base.clock.sleep(mirror.base.options.interval());
        step(Duty.COMPACT_CHANGES);
    }

    private void upset() {
        switch (random.nextInt(16)) {
            case 0 -> mirror.restart(KeyDisk.NONE);
            case 1 -> mirror.truncate(random.nextInt(PROJECTS, NOTES + 1));
            case 2 -> mirror.addColumn(random.nextInt(PROJECTS, NOTES + 1));
            case 3 -> IntStream.range(0, 100).forEach(_ -> change());
            case 4 -> mirror.base.clock.sleep(Duration.ofSeconds(30));
            case 5, 6, 7 -> fillGaps();
            default -> {
                mirror.askForIndex(random.nextInt(TASKS, NOTES + 1));
                step(Duty.CHOOSE_INDEXES);
            }
        }
    }

    private void change() {
        int project = random.nextInt(PROJECT_IDS);
        int task = random.nextInt(TASK_IDS);
        switch (random.nextInt(12)) {
            case 0 -> mirror.put(PROJECTS, project, random.nextInt(8) == 0 ? NOBODY : random.nextInt(TENANTS));
            case 1, 2 -> mirror.put(PROJECTS, project, mirror.rows(PROJECTS).getOrDefault(project, project % TENANTS));
            case 3 -> {
                mirror.delete(PROJECTS, project);
                if (random.nextBoolean()) {
                    owned(TASKS, project).forEach(this::deleteTask);
                }
            }
            case 4 -> mirror.put(TASKS, task, random.nextInt(8) == 0 ? NOBODY : project);
            case 5, 6 -> mirror.put(TASKS, task, mirror.rows(TASKS).getOrDefault(task, project));
            case 7 -> deleteTask(task);
            case 8 -> mirror.delete(NOTES, note(task));
            default -> mirror.put(NOTES, note(mirror.shape == Shape.OWN_ID ? random.nextInt(TASK_IDS) : task), task);
        }
    }

    private void deleteTask(int task) {
        mirror.delete(TASKS, task);
        if (random.nextInt(3) > 0) {
            owned(NOTES, task).forEach(note -> mirror.delete(NOTES, note));
        }
    }

    private List<Integer> owned(int table, int owner) {
        return mirror.rows(table).keySet().stream()
                .filter(id -> mirror.rows(table).get(id) == owner)
                .toList();
    }

    private int note(int task) {
        return mirror.noteOf(task, random.nextInt(Lineages.NOTES_PER_TASK));
    }

    /** Gives each row all its ancestors. */
    private void fillGaps() {
        for (int project = 0; project < PROJECT_IDS; project++) {
            if (mirror.rows(PROJECTS).getOrDefault(project, NOBODY) == NOBODY) {
                mirror.put(PROJECTS, project, project % TENANTS);
            }
        }
        for (int task = 0; task < TASK_IDS; task++) {
            if (mirror.rows(TASKS).getOrDefault(task, NOBODY) == NOBODY) {
                mirror.put(TASKS, task, random.nextInt(PROJECT_IDS));
                mirror.put(NOTES, note(task), task);
            }
        }
        if (mirror.rows(NOTES).isEmpty()) {
            IntStream.range(0, TASK_IDS).forEach(task -> mirror.put(NOTES, note(task), task));
        }
    }
}
