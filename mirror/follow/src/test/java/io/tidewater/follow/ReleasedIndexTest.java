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
import io.tidewater.table.RowDigest;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;

/** Release 0.4.0 wrote this bucket: a table, an index in three runs on its last column, and a request for another that waits. */
class ReleasedIndexTest {
    private static final UUID MIRROR = new UUID(1, 1);
    private static final Duration DAY = Duration.ofDays(1);
    private static final int LINE = 2;
    private static final int VALUE = 3;

    private final SeededEnvironment clock = new SeededEnvironment(2);
    private final MemoryStore store = new MemoryStore();

    @Test
    void itsRunsAnswerQueriesBeforeAndAfterTheyAreBuiltAgain() throws IOException {
        try (var zip = new ZipInputStream(Resources.getResource(ReleasedIndexTest.class, "index-of-format-3.zip")
                .openStream())) {
            for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
                store.create(entry.getName(), zip.readAllBytes());
            }
        }
        assertThat(searchedIndex().runs()).hasSize(3);

        // With so little memory some are built as jobs.
        var limits = new Limits(1, 100_000, 1_000_000, 100_000, 10_000, 8, 1 << 20, 100, 8, 512);
        var apply = new ApplyWorker(
                clock, store, new ApplyOptions("apply", MIRROR, Duration.ofSeconds(10), DAY, DAY, limits));
        for (int step = 0; step < 20; step++) {
            List.of(Duty.LEAD, Duty.CHOOSE_INDEXES, Duty.MERGE_INDEXES, Duty.BUILD_LARGE_INDEXES, Duty.RUN_INDEX_JOBS)
                    .forEach(apply::step);
            clock.sleep(Duration.ofSeconds(1));
        }

        assertThat(searchedIndex().runs().values()).isNotEmpty().allMatch(IndexRun::packed);
        assertThat(searchedIndex().uncovered(apply.state().table(1))).isEmpty();
        assertThat(apply.state().table(1).indexes().values())
                .allMatch(index -> index.definition().commanded())
                .extracting(index -> index.definition().columnId())
                .containsExactly(VALUE, LINE);
    }

    private TableIndex searchedIndex() {
        try (var node = new MirrorFollower(clock, store, MIRROR, FollowerOptions.inMemory(1 << 26, DAY))) {
            node.step();
            Snapshot snapshot = node.latest(Database.APPLIED).orElseThrow();
            RowBlock all = rows(scan(snapshot, Filter.TRUE));
            long[] values = ((LongVector) all.column(VALUE - 1)).values();
            for (int row = 0; row < values.length; row += 50) {
                long value = values[row];
                Scan search = scan(snapshot, Filter.equal(VALUE, new Value.OfLong(value)));
                assertThat(RowDigest.of(rows(search)))
                        .isEqualTo(RowDigest.of(all.take(IntStream.range(0, values.length)
                                .filter(at -> values[at] == value)
                                .toArray())));
                assertThat(search.counts().index()).isPresent();
            }
            return snapshot.target(1).orElseThrow().indexes().firstEntry().getValue();
        }
    }

    private static Scan scan(Snapshot snapshot, Filter filter) {
        return snapshot.scan(List.of(ScanRequest.of(1, List.of(1, LINE, VALUE), filter)), Cancellation.NONE)
                .getFirst();
    }

    private static RowBlock rows(Scan scan) {
        List<RowBlock> blocks = new ArrayList<>();
        Scan.Cursor cursor = scan.open().cursor();
        for (Batch batch; (batch = cursor.next()) != null; ) {
            blocks.add(new RowBlock(batch.columns()));
        }
        return RowBlock.concat(blocks);
    }
}
