package io.tidewater.apply;

import static io.tidewater.apply.Family.BODY;
import static io.tidewater.apply.Family.OWNER;
import static io.tidewater.apply.Family.PROJECTS;
import static io.tidewater.apply.Family.SEEN_AT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.work.Limits;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.ColumnType.Kind;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IndexPricesTest {
    /** A table is large from 6,400 rows on. */
    private static final Limits LIMITS = new Limits(1, 1 << 22, 2400, 200_000, 10_000, 4, 64 << 20, 100, 16, 512);

    private static final Set<Duty> BUILDS = EnumSet.of(Duty.BUILD_INDEXES, Duty.BUILD_LARGE_INDEXES);

    private final TestMirror mirror = new TestMirror(LIMITS, Duration.ofMinutes(1), 30);

    @BeforeEach
    void load() {
        var family = new Family(Kind.BIGINT);
        mirror.batches.define(family.tables());
        mirror.batches.publish(
                List.of(),
                List.of(family.write(
                        mirror.batches, PROJECTS, Operation.INSERT, IntStream.range(0, 8000), id -> id % 900)));
        mirror.round();
    }

    @Test
    void aLargeTableIsIndexedOnceScansHaveCostAsMuchAsTheIndex() {
        assertThat(want(BODY, 0)).isEmpty();
        assertThat(want(BODY, 2.5)).isEmpty();
        assertThat(want(BODY, 2)).as("its bytes have a price too").isEmpty();
        assertThat(want(BODY, 4)).containsExactly(BODY);
    }

    @Test
    void aTrickleOfScansNeverBuysAnIndex() {
        for (int day = 0; day < 20; day++) {
            assertThat(want(BODY, 2)).isEmpty();
            mirror.clock.sleep(Duration.ofDays(1));
        }
    }

    @Test
    void aLargeTableBuildsOneIndexAtATimeAndForgetsTheScansOfThatTime() {
        mirror.duties.removeAll(BUILDS);
        assertThat(want(OWNER, IndexRequest.AMPLE_SCANS)).containsExactly(OWNER);
        assertThat(want(BODY, IndexRequest.AMPLE_SCANS)).containsExactly(OWNER);

        mirror.duties.addAll(BUILDS);
        mirror.round();
        assertThat(want(BODY, 1)).containsExactly(OWNER);
        assertThat(want(BODY, IndexRequest.AMPLE_SCANS)).containsExactly(OWNER, BODY);
    }

    @Test
    void aBuildThatStandsStillKeepsNoOtherIndexWaitingForGood() {
        mirror.duties.removeAll(BUILDS);
        want(OWNER, IndexRequest.AMPLE_SCANS);
        assertThat(want(SEEN_AT, IndexRequest.AMPLE_SCANS)).containsExactly(OWNER);
        mirror.clock.sleep(Duration.ofMinutes(11));
        assertThat(want(SEEN_AT, IndexRequest.AMPLE_SCANS)).containsExactly(OWNER, SEEN_AT);
    }

    @Test
    void searchesOfRangesGetNoIndexThatWouldBeSortedByTenant() {
        assertThat(want(IndexRequest.want(PROJECTS, BODY, List.of()).forRanges(true), IndexRequest.AMPLE_SCANS))
                .isEmpty();
        assertThat(want(IndexRequest.want(PROJECTS, SEEN_AT, List.of()).forRanges(true), IndexRequest.AMPLE_SCANS))
                .containsExactly(SEEN_AT);
    }

    private List<Integer> want(int column, double sparedScans) {
        return want(IndexRequest.want(PROJECTS, column, List.of()), sparedScans);
    }

    /** Returns the columns that are indexed then. */
    private List<Integer> want(IndexRequest request, double sparedScans) {
        IndexRequests.send(mirror.clock, mirror.objects, request.sparing(sparedScans));
        mirror.round();
        return mirror.state().table(PROJECTS).indexes().values().stream()
                .map(index -> index.definition().columnId())
                .toList();
    }
}
