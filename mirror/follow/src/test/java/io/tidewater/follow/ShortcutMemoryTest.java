package io.tidewater.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Work;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.testkit.SeededEnvironment;
import io.tidewater.testkit.SmallBudget;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A scan's shortcuts hold values on the heap. They are charged for that, and skipped if the node cannot spare it. */
class ShortcutMemoryTest {
    private static final int ID = 1;
    private static final int KIND = 2;
    private static final int BODY = 3;
    private static final int ROWS = 3000;
    private static final int BODY_BYTES = 2000;

    private enum Way {
        SCANNED,
        STREAMED,
        GATHERED
    }

    private record Outcome(int rows, long heldBytes, Way way) {}

    private final SeededEnvironment environment = new SeededEnvironment(1);
    private final WrittenMirror written = new WrittenMirror(environment);
    private final MirrorFollower node = new MirrorFollower(
            environment, written.store, written.id, FollowerOptions.inMemory(1 << 28, Duration.ofDays(1)));

    @BeforeEach
    void fill() {
        ColumnType bigint = ColumnType.of(ColumnType.Kind.BIGINT);
        List<Column> columns = List.of(
                new Column(ID, "id", bigint, false),
                new Column(KIND, "kind", bigint, false),
                new Column(BODY, "body", ColumnType.of(ColumnType.Kind.TEXT), false));
        written.define(new TableSchema(1, 1, "public", "documents", columns, List.of(ID)));
        written.begin();
        for (long id = 0; id < ROWS; id++) {
            byte[] body = ("%0" + BODY_BYTES + "d").formatted(id).getBytes(UTF_8);
            written.change(
                    1,
                    "insert",
                    Map.of(ID, new Value.OfLong(id), KIND, new Value.OfLong(id % 3), BODY, new Value.OfBytes(body)));
        }
        written.publish(0);
        written.compact();
        written.apply();
        node.step();
    }

    @Test
    void aJoinIsNarrowedOnlyIfThereIsRoomForItsValues() {
        ScanRequest few = ScanRequest.of(1, List.of(BODY), Filter.below(ID, new Value.OfLong(1000), false));
        var all = new ScanRequest(1, false, List.of(ID), Filter.TRUE, null, List.of(new SemiJoin(BODY, 0, BODY)));

        Outcome narrowed = last(100 << 20, few, all);

        assertThat(narrowed.rows).isEqualTo(1000);
        assertThat(narrowed.heldBytes).isGreaterThan(2L * 1000 * BODY_BYTES);
        assertThat(last(1 << 20, few, all).rows).isEqualTo(ROWS);
    }

    @Test
    void theFirstRowsAreFoundOnlyIfThereIsRoomForTheirValues() {
        var first = new ScanRequest(1, false, List.of(ID), Filter.TRUE, new TopN(BODY, false, false, 2000), List.of());

        assertThat(last(100 << 20, first).rows).isEqualTo(2000);
        assertThat(last(1 << 20, first).rows).isEqualTo(ROWS);
    }

    private void indexKinds() {
        written.index(1, id -> new IndexDefinition(id, KIND, List.of(ID, KIND, BODY), true, 0));
        node.step();
    }

    @Test
    void aCoveringIndexIsStreamedWhateverRoomThereIs() {
        indexKinds();
        for (Filter filter :
                List.of(Filter.equal(KIND, new Value.OfLong(1)), Filter.below(KIND, new Value.OfLong(1), false))) {
            ScanRequest ofKind = ScanRequest.of(1, List.of(BODY), filter);

            assertThat(last(1 << 20, ofKind)).isEqualTo(new Outcome(1000, 0, Way.STREAMED));
            assertThat(last(100 << 20, ofKind)).isEqualTo(new Outcome(1000, 0, Way.STREAMED));
        }
    }

    @Test
    void theFirstRowsOfACoveringIndexAreHeldOnlyIfThereIsRoomForThem() {
        indexKinds();
        var first = new ScanRequest(
                1,
                false,
                List.of(BODY),
                Filter.equal(KIND, new Value.OfLong(1)),
                new TopN(ID, false, false, 900),
                List.of());

        Outcome held = last(100 << 20, first);

        assertThat(held.way).isEqualTo(Way.GATHERED);
        assertThat(held.heldBytes).isGreaterThan(900L * BODY_BYTES);
        assertThat(last(1 << 20, first)).isEqualTo(new Outcome(900, 0, Way.STREAMED));
    }

    @Test
    void aPassSaysWhatItHoldsUntilItsEnd() {
        Scan.Pass pass = Scans.read(node, Database.LIVE)
                .scan(List.of(ScanRequest.of(1, List.of(BODY), Filter.TRUE)), Cancellation.NONE)
                .getFirst()
                .open();
        Scan.Cursor cursor = pass.cursor();

        for (int rows = 0; rows < ROWS; ) {
            rows += cursor.next().size();
            assertThat(pass.heldBytes()).isGreaterThan((long) ROWS * BODY_BYTES);
        }
        assertThat(cursor.next()).isNull();
        assertThat(pass.heldBytes()).isZero();
    }

    /** Of the last of a statement's scans. */
    private Outcome last(long budgetBytes, ScanRequest... requests) {
        try (var _ = new SmallBudget(budgetBytes)) {
            return Work.run(() -> {}, () -> {
                Scan scan = Scans.read(node, Database.LIVE)
                        .scan(List.of(requests), Cancellation.NONE)
                        .getLast();
                return new Outcome(
                        Scans.rows(scan).size(),
                        Work.heldBytes(),
                        scan.counts()
                                .index()
                                .map(_ -> scan.isExact() ? Way.GATHERED : Way.STREAMED)
                                .orElse(Way.SCANNED));
            });
        }
    }
}
