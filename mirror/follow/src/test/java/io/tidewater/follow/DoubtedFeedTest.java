package io.tidewater.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.Gap;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Refill;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DoubtedFeedTest {
    private static final Column KEY = new Column(1, "n", ColumnType.of(ColumnType.Kind.BIGINT), false);
    private static final Column AMOUNT = new Column(2, "amount", KEY.type(), true);

    @Test
    void theFeedOfATableThatAwaitsItsComparisonIsClosedWithIt() {
        Snapshot snapshot = with(AMOUNT, Gap.unverifiedIn(Attributes.NONE, Map.of(7L, new Gap(List.of()))));

        assertThatThrownBy(() -> snapshot.plan(feed())).hasMessageContaining("still being checked");
    }

    @Test
    void soIsThatOfOneWhosePartitionIsBeingCopied() {
        Snapshot snapshot = with(AMOUNT, Gap.listedIn(Attributes.NONE, List.of(new Gap(List.of()))));

        assertThatThrownBy(() -> snapshot.plan(feed())).hasMessageContaining("still being copied");
    }

    @Test
    void aColumnThatIsBeingRefilledIsClosedInTheFeedToo() {
        Snapshot snapshot = with(Refill.marked(AMOUNT, 1), Attributes.NONE);

        assertThat(snapshot.plan(feed(KEY.id())).slices()).isEmpty();
        assertThatThrownBy(() -> snapshot.plan(feed(AMOUNT.id()))).hasMessageContaining("was rewritten");
    }

    @Test
    void aReadOfItsFeedDoesNotOpenAnUnpopulatedView() {
        Snapshot snapshot = with(AMOUNT, Attributes.of(Map.of("materialized", "unpopulated")));

        assertThat(snapshot.plan(feed()).slices()).isEmpty();
        assertThatThrownBy(() -> snapshot.plan(ScanRequest.of(1, List.of(), Filter.TRUE)))
                .hasMessageContaining("has not been populated");
    }

    private static ScanRequest feed(Integer... columnIds) {
        return new ScanRequest(1, true, List.of(columnIds), Filter.TRUE, null, List.of());
    }

    private static Snapshot with(Column column, Attributes attributes) {
        var environment = new SeededEnvironment(1);
        var written = new WrittenMirror(environment);
        var node = new MirrorFollower(
                environment, written.store, written.id, FollowerOptions.inMemory(1 << 20, Duration.ofMinutes(15)));
        written.define(new TableSchema(1, 1, "public", "t", List.of(KEY, column), List.of(1), attributes));
        written.publish(0);
        node.step();
        return node.latest(Database.LIVE).orElseThrow();
    }
}
