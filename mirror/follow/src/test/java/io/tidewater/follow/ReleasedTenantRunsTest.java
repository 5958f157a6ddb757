package io.tidewater.follow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.tidewater.apply.ApplyOptions;
import io.tidewater.apply.ApplyWorker;
import io.tidewater.apply.Duty;
import io.tidewater.apply.work.Limits;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.IndexRun;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Release 0.5.1 wrote these buckets: projects with an index on their owner, who may be NULL, and tasks with one under their
 * projects. After the runs were written, three projects moved, one came late, and two tasks were deleted.
 */
class ReleasedTenantRunsTest {
    private static final UUID MIRROR = new UUID(1, 1);
    private static final Duration INTERVAL = Duration.ofSeconds(10);
    private static final Duration DAY = Duration.ofDays(1);
    private static final int PROJECTS = 1;
    private static final int TASKS = 2;
    private static final int ID = 1;
    private static final int OWNER = 2;
    private static final List<Integer> COLUMNS = List.of(ID, OWNER, 3, 4, 5);

    private final SeededEnvironment clock = new SeededEnvironment(2);
    private final MemoryStore store = new MemoryStore();

    @ParameterizedTest
    @ValueSource(strings = {"bigint", "uuid"})
    void tenantsAreServedFromRunsWhileThoseAreBuiltAgain(String keys) throws IOException {
        try (var zip = new ZipInputStream(
                Resources.getResource(ReleasedTenantRunsTest.class, "tenants-of-format-4-%s.zip".formatted(keys))
                        .openStream())) {
            for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
                store.create(entry.getName(), zip.readAllBytes());
            }
        }
        try (var node = new MirrorFollower(clock, store, MIRROR, FollowerOptions.inMemory(1 << 26, DAY))) {
            assertThat(checked(node)).hasSize(3).noneMatch(IndexRun::packed);
            var limits = new Limits(2, 1 << 19, 1_000_000, 200_000, 10_000, 4, 64 << 20, 100, 16, 512);
            var apply = new ApplyWorker(
                    clock, store, new ApplyOptions("apply", MIRROR, INTERVAL, DAY, DAY, limits, 3, DAY));
            for (int round = 0; round < 12; round++) {
                for (Duty duty : Duty.values()) {
                    var _ = apply.step(duty);
                }
                var _ = checked(node);
                clock.sleep(INTERVAL);
            }
            assertThat(checked(node)).isNotEmpty().allMatch(IndexRun::packed);
            assertThat(apply.state().tables().values())
                    .flatMap(table -> table.indexes().values())
                    .hasSize(2)
                    .allMatch(index -> index.definition().byTenant());
        }
    }

    /** Compares some tenants' projects and tasks with those of whole scans, and returns all runs. */
    private static List<IndexRun> checked(MirrorFollower node) {
        node.step();
        Snapshot snapshot = node.latest(Database.LIVE).orElseThrow();
        List<List<Optional<Value>>> projects = all(snapshot, PROJECTS);
        List<List<Optional<Value>>> tasks = all(snapshot, TASKS);
        List<Optional<Value>> owners = projects.stream()
                .collect(Collectors.groupingBy(row -> row.get(OWNER - 1), Collectors.counting()))
                .entrySet()
                .stream()
                .filter(owner -> owner.getValue() != 5 || owner.getKey().hashCode() % 8 == 0)
                .map(owner -> owner.getKey())
                .toList();
        assertThat(owners).contains(Optional.empty()).hasSizeGreaterThan(6);
        for (Optional<Value> owner : owners) {
            List<Scan> scans = snapshot.scan(
                    List.of(
                            ScanRequest.of(
                                    PROJECTS,
                                    COLUMNS,
                                    owner.map(value -> Filter.equal(OWNER, value))
                                            .orElseGet(() -> new Filter.IsNull(OWNER))),
                            new ScanRequest(
                                    TASKS, false, COLUMNS, Filter.TRUE, null, List.of(new SemiJoin(OWNER, 0, ID)))),
                    Cancellation.NONE);
            List<List<Optional<Value>>> own = projects.stream()
                    .filter(row -> row.get(OWNER - 1).equals(owner))
                    .toList();
            Set<Optional<Value>> ids = own.stream().map(List::getFirst).collect(Collectors.toSet());
            assertThat(Set.copyOf(rows(scans.getFirst()))).isEqualTo(Set.copyOf(own));
            assertThat(rows(scans.getLast()).stream().filter(row -> ids.contains(row.get(OWNER - 1))))
                    .containsExactlyInAnyOrderElementsOf(tasks.stream()
                            .filter(row -> ids.contains(row.get(OWNER - 1)))
                            .toList());
            if (owner.isPresent() && own.size() < projects.size() / 4) {
                assertThat(scans).allMatch(scan -> scan.counts().index().isPresent());
            }
        }
        return List.of(PROJECTS, TASKS).stream()
                .flatMap(table -> snapshot.target(table).orElseThrow().indexes().values().stream())
                .flatMap(index -> index.runs().values().stream())
                .toList();
    }

    private static List<List<Optional<Value>>> all(Snapshot snapshot, int table) {
        return rows(snapshot.scan(List.of(ScanRequest.of(table, COLUMNS, Filter.TRUE)), Cancellation.NONE)
                .getFirst());
    }

    private static List<List<Optional<Value>>> rows(Scan scan) {
        List<List<Optional<Value>>> rows = new ArrayList<>();
        Scan.Cursor cursor = scan.open().cursor();
        for (Batch batch; (batch = cursor.next()) != null; ) {
            for (int row = 0; row < batch.size(); row++) {
                int at = row;
                rows.add(batch.columns().stream()
                        .map(column -> Optional.ofNullable(column.value(at)))
                        .toList());
            }
        }
        return rows;
    }
}
