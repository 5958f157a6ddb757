package io.tidewater.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Position;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.snapshot.AsOf;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ClockFall;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The edges of the past. {@link SnapshotModelTest} checks its rows. */
class PastReadsTest {
    private final SeededEnvironment environment = new SeededEnvironment(1);
    private final WrittenMirror written = new WrittenMirror(environment);
    private final MirrorFollower node = new MirrorFollower(
            environment, written.store, written.id, FollowerOptions.inMemory(1 << 20, Duration.ofMinutes(15)));

    private void create(int id) {
        var key = new Column(1, "n", ColumnType.of(ColumnType.Kind.BIGINT), false);
        written.define(new TableSchema(id, 1, "public", "t" + id, List.of(key), List.of(1)));
    }

    private void commit(String operation, long key) {
        written.begin();
        written.change(1, operation, Map.of(1, new Value.OfLong(key)));
    }

    private void publish() {
        written.publish(0);
        node.step();
    }

    private Snapshot at(long position) {
        return node.asOf(Database.LIVE, new AsOf.AtPosition(new Position(position)), Cancellation.NONE);
    }

    @Test
    void positionsInOneBatchThatEndWithTheSameSegmentShareNoResults() {
        create(1);
        commit("insert", 1);
        publish();
        commit("delete", 1);
        commit("insert", 2);
        commit("insert", 3);
        publish();
        assertThat(List.of(at(3).contents(1), at(4).contents(1), at(5).contents(1)))
                .doesNotHaveDuplicates();
    }

    @Test
    void aTimeBesideAChangeOfSchemaInsideABatchIsRefused() {
        create(1);
        commit("insert", 1);
        create(2);
        commit("insert", 2);
        publish();
        assertThatThrownBy(() -> node.asOf(Database.LIVE, new AsOf.AtTime(2), Cancellation.NONE))
                .hasMessageContaining("cannot be shown exactly");
        assertThat(at(3).tables()).hasSize(2);
        assertThat(at(3).commitTime()).isEmpty();
    }

    @Test
    void aPositionExpiresOneRetentionAfterItsCompaction() {
        create(1);
        commit("insert", 1);
        publish();
        written.clockMillis = Duration.ofHours(1).toMillis();
        commit("insert", 2);
        publish();
        written.compact();
        pass(Duration.ofMinutes(14));
        assertThat(at(2).position().value()).isEqualTo(2);
        pass(Duration.ofMinutes(2));
        assertThatThrownBy(() -> at(2)).hasMessageContaining("further back than tables.retention");
        assertThat(at(3).position().value()).isEqualTo(3);
        assertThatThrownBy(() -> at(4)).hasMessageContaining("future");
    }

    @Test
    void aTimeThatCameTwiceIsRefusedUntilItsFirstComingHasExpired() {
        create(1);
        publish();
        commit("insert", 1);
        publish();
        var fall = new ClockFall(new Position(3), 3, 100, 100);
        written.describe(AttributeChange.between(Attributes.NONE, ClockFall.attributesOf(List.of(fall))));
        written.describe(Attributes.NONE);
        publish();
        written.compact();
        commit("insert", 2);
        commit("insert", 3);
        publish();

        assertThat(atTime(1).position().value()).isOne();
        assertThatThrownBy(() -> atTime(5)).hasMessageContaining("has no one position");

        pass(Duration.ofMinutes(16));
        assertThat(atTime(5).position().value()).isEqualTo(5);
    }

    private Snapshot atTime(long micros) {
        return node.asOf(Database.LIVE, new AsOf.AtTime(micros), Cancellation.NONE);
    }

    private void pass(Duration time) {
        written.clockMillis += time.toMillis();
        written.commit(List.of());
        node.step();
    }
}
