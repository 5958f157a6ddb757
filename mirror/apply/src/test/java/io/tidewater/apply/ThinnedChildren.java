package io.tidewater.apply;

import static io.tidewater.apply.Family.PROJECTS;
import static io.tidewater.apply.Family.TASKS;

import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.state.MirrorState;
import io.tidewater.testkit.FaultyStore;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** A child table with one file and an index by tenant, before and after some of its rows are deleted. */
public record ThinnedChildren(Workbench bench, FaultyStore store, int tableId, MirrorState before, MirrorState after) {
    private static final Limits LIMITS = new Limits(2, 1 << 19, 1_000_000, 200_000, 10_000, 4, 64 << 20, 100, 16, 512);

    public static ThinnedChildren create() {
        var mirror = new TestMirror(LIMITS, Duration.ofMinutes(1), 3);
        var family = new Family(Kind.BIGINT);
        Batches batches = mirror.batches;
        mirror.duties.remove(Duty.COMPACT_TABLES);
        batches.define(family.tables());
        batches.publish(
                List.of(),
                List.of(family.write(batches, PROJECTS, Operation.INSERT, IntStream.range(0, 2000), id -> id % 200)));
        batches.publish(
                List.of(), List.of(family.write(batches, TASKS, Operation.INSERT, IntStream.range(0, 2000), id -> id)));
        mirror.round();
        IndexRequests.send(mirror.clock, mirror.objects, Family.byTenant(TASKS).sparing(IndexRequest.AMPLE_SCANS));
        mirror.round();
        mirror.round();
        MirrorState before = mirror.state();
        batches.publish(
                List.of(), List.of(family.write(batches, TASKS, Operation.DELETE, IntStream.range(0, 10), id -> id)));
        mirror.round();
        return new ThinnedChildren(
                new Workbench(mirror.clock, mirror.store, LIMITS), mirror.store, TASKS, before, mirror.state());
    }
}
