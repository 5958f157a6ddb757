package io.tidewater.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Work;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FeedPagesTest {
    private static final int PAGES = 20;

    private final SeededEnvironment environment = new SeededEnvironment(1);
    private final WrittenMirror written = new WrittenMirror(environment);
    private final MirrorFollower node = new MirrorFollower(
            environment, written.store, written.id, FollowerOptions.inMemory(1 << 20, Duration.ofMinutes(15)));
    private Snapshot snapshot;

    @BeforeEach
    void writeALongFeed() {
        var key = new Column(1, "n", ColumnType.of(ColumnType.Kind.BIGINT), false);
        written.define(new TableSchema(1, 1, "public", "t", List.of(key), List.of(1), Attributes.NONE));
        for (int n = 0; n < PAGES; n++) {
            written.begin();
            written.change(1, "insert", Map.of(1, new Value.OfLong(n)));
            written.publish(0);
            written.compact();
            written.apply();
            written.page(written.state().tables().get(1), 1);
        }
        node.step();
        snapshot = node.latest(Database.LIVE).orElseThrow();
    }

    @Test
    void aStatementIsChargedForThePagesThatItHoldsEvenIfTheyWereCached() {
        long stored = written.state().tables().get(1).feed().pages().stream()
                .mapToLong(page -> page.extent().length())
                .sum();
        assertThat(Scans.rows(snapshot, after(0))).hasSize(PAGES);

        assertThat(chargeFor(after(0))).isGreaterThan(stored);
        assertThat(chargeFor(after(written.position()))).isZero();
    }

    private long chargeFor(ScanRequest request) {
        return Work.run(() -> {}, () -> {
            var _ = snapshot.scan(List.of(request), Cancellation.NONE);
            return Work.heldBytes();
        });
    }

    private static ScanRequest after(long position) {
        Filter later = Filter.above(ChangeColumns.POSITION.id(), new Value.OfLong(position), false);
        return new ScanRequest(1, true, List.of(1), later, null, List.of());
    }
}
