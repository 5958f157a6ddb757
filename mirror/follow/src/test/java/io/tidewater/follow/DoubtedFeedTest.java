package io.tidewater.follow;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.Gap;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DoubtedFeedTest {
    @Test
    void theFeedOfATableThatAwaitsItsComparisonIsClosedWithIt() {
        var environment = new SeededEnvironment(1);
        var written = new WrittenMirror(environment);
        var node = new MirrorFollower(
                environment, written.store, written.id, FollowerOptions.inMemory(1 << 20, Duration.ofMinutes(15)));
        var key = new Column(1, "n", ColumnType.of(ColumnType.Kind.BIGINT), false);
        Attributes doubt = Gap.unverifiedIn(Attributes.NONE, Map.of(7L, new Gap(List.of())));
        written.define(new TableSchema(1, 1, "public", "t", List.of(key), List.of(1), doubt));
        written.publish(0);
        node.step();

        Snapshot snapshot = node.latest(Database.LIVE).orElseThrow();

        assertThatThrownBy(() -> snapshot.plan(new ScanRequest(1, true, List.of(), Filter.TRUE, null, List.of())))
                .hasMessageContaining("still being checked");
    }
}
