package io.tidewater.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.base.Position;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ClockFall;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Downtime;
import io.tidewater.table.schema.Restore;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FeedClockTest {
    private final SeededEnvironment environment = new SeededEnvironment(1);
    private final WrittenMirror written = new WrittenMirror(environment);
    private final MirrorFollower node = new MirrorFollower(
            environment, written.store, written.id, FollowerOptions.inMemory(1 << 20, Duration.ofMinutes(15)));

    @BeforeEach
    void defineTable() {
        var key = new Column(1, "n", ColumnType.of(ColumnType.Kind.BIGINT), false);
        written.define(new TableSchema(1, 1, "public", "t", List.of(key), List.of(1), Attributes.NONE));
    }

    @Test
    void aReaderByTimeCannotGoOnFromATimeThatTheClockPassedTwice() {
        written.describe(AttributeChange.between(
                Attributes.NONE, ClockFall.attributesOf(List.of(new ClockFall(new Position(2), 100, 200, 300)))));
        written.publish(0);
        node.step();

        Snapshot snapshot = node.latest(Database.LIVE).orElseThrow();

        for (long time : List.of(100L, 200L)) {
            assertThatThrownBy(() -> snapshot.plan(feed(after(ChangeColumns.COMMIT_TIME, time))))
                    .hasMessageContaining("clock");
        }
        assertThatThrownBy(() -> snapshot.plan(
                        feed(Filter.and(after(ChangeColumns.COMMIT_TIME, 150), after(ChangeColumns.POSITION, 0)))))
                .hasMessageContaining("clock");
        for (Filter safe : List.of(
                after(ChangeColumns.COMMIT_TIME, 99),
                after(ChangeColumns.COMMIT_TIME, 201),
                Filter.and(after(ChangeColumns.COMMIT_TIME, 150), after(ChangeColumns.POSITION, 1)))) {
            assertThatCode(() -> snapshot.plan(feed(safe))).doesNotThrowAnyException();
        }
    }

    /** Here a commit's time equals its position. */
    @Test
    void norFromTheTimeOfACommitThatARestoreHasLost() {
        written.publish(0);
        long kept = written.position();
        written.skip(1000);
        written.describe(new Restore(new SkippedPositions.Skip(kept, kept + 1000), kept, kept + 1001).added());
        written.publish(0);
        node.step();

        Snapshot snapshot = node.latest(Database.LIVE).orElseThrow();

        assertThatThrownBy(() -> snapshot.plan(feed(after(ChangeColumns.POSITION, 500))))
                .hasMessageContaining("restore");
        assertThat(catchThrowable(() -> snapshot.plan(feed(after(ChangeColumns.COMMIT_TIME, 500)))))
                .as("the read by time")
                .hasMessageContaining("restore");
        for (long time : List.of(kept, kept + 1000)) {
            assertThatCode(() -> snapshot.plan(feed(after(ChangeColumns.COMMIT_TIME, time))))
                    .doesNotThrowAnyException();
        }
    }

    /** With PostgreSQL, nothing may tell the restore from a restart. */
    @Test
    void aReaderByTimeCannotGoOnFromWithinADowntime() {
        written.publish(0);
        long kept = written.position();
        written.skip(1000);
        written.describe(new Downtime(new Position(kept + 1001), kept, kept + 1000).added());
        written.publish(0);
        node.step();

        Snapshot snapshot = node.latest(Database.LIVE).orElseThrow();

        assertThat(catchThrowable(() -> snapshot.plan(feed(after(ChangeColumns.COMMIT_TIME, 500)))))
                .as("the read by time")
                .hasMessageContaining("restore");
        for (long time : List.of(kept, kept + 1000)) {
            assertThatCode(() -> snapshot.plan(feed(after(ChangeColumns.COMMIT_TIME, time))))
                    .doesNotThrowAnyException();
        }
    }

    private static Filter after(Column column, long value) {
        return Filter.above(column.id(), new Value.OfLong(value), false);
    }

    private static ScanRequest feed(Filter filter) {
        return new ScanRequest(1, true, List.of(), filter, null, List.of());
    }
}
