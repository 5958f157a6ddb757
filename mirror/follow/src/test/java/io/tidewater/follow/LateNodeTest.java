package io.tidewater.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Position;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.snapshot.AsOf;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Superseded;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query node that starts once capture has passed a restore, and before apply has. */
class LateNodeTest {
    private final SeededEnvironment environment = new SeededEnvironment(1);
    private final WrittenMirror written = new WrittenMirror(environment);
    private final MirrorFollower node = new MirrorFollower(
            environment, written.store, written.id, FollowerOptions.inMemory(1 << 20, Duration.ofMinutes(15)));
    private long backup;

    @BeforeEach
    void restore() {
        written.describe(Attributes.NONE);
        written.publish(0);
        written.compact();
        written.apply();
        backup = written.position();
    }

    @Test
    void refusesAppliedBeforeWhatItRemembers() {
        remember(backup + 5);
        skip();
        node.step();

        assertRefusesOnlyApplied();
        assertThat(node.asOf(Database.LIVE, new AsOf.AtPosition(new Position(backup)), Cancellation.NONE)
                        .position()
                        .value())
                .as("the past that was kept")
                .isEqualTo(backup);
        assertOpensWithApply();
    }

    @Test
    void orBeforeWhatAPeerRemembers() {
        skip();
        node.step();
        node.rememberApplied(backup + 5);

        assertRefusesOnlyApplied();
        assertOpensWithApply();
    }

    @Test
    void servesItAfterAMereRestart() {
        remember(backup);
        skip();
        node.step();

        assertThat(position(Database.APPLIED)).isEqualTo(backup);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesABucketThatIsBehindWhatAPeerHasSeen(boolean answersLate) {
        if (answersLate) {
            node.step();
        }
        node.compareWith(() -> backup + 10);
        node.step();

        for (Database database : Database.values()) {
            assertThatThrownBy(() -> position(database)).hasMessageContaining("gone back");
        }
        skip();
        node.step();
        assertThat(position(Database.LIVE)).isEqualTo(written.position());
        assertOpensWithApply();
    }

    @Test
    void servesABucketThoughAPeerSawItsHeadFirst() {
        node.step();
        written.publish(0);
        node.compareWith(written::position);
        node.step();

        assertThat(position(Database.LIVE)).isEqualTo(written.position());
        assertThat(position(Database.APPLIED)).isEqualTo(backup);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewFolderServesNothingUntilCaptureOrAPeerConfirmsTheBucket(boolean byPeer) {
        node.startFrom(
                Position.ZERO,
                Position.ZERO,
                ClusterConfig.generate(List.of(), Map.of("source.url", "postgresql://mirror@127.0.0.1/shop")));
        node.step();
        for (Database database : Database.values()) {
            assertThatThrownBy(() -> position(database)).hasMessageContaining("until capture confirms");
        }
        assertThat(node.report().serving()).isFalse();

        if (byPeer) {
            node.compareWith(() -> backup);
        } else {
            written.publish(0);
        }
        node.step();

        assertThat(position(Database.LIVE)).isEqualTo(backup);
        assertThat(node.report().serving()).isTrue();
    }

    @Test
    @KnownBug(value = "The built-in source's commits do not say whether the bucket went back", failsWith = "the read")
    void aNewFolderServesNothingUntilTheBuiltInSourceConfirmsTheBucket() {
        node.startFrom(Position.ZERO, Position.ZERO, ClusterConfig.generate(List.of(), Map.of()));
        node.step();

        assertThatThrownBy(() -> position(Database.LIVE), "the read").isInstanceOf(ReadException.class);
    }

    enum Closure {
        CAPTURED,
        COMPACTED,
        APPLIED
    }

    @ParameterizedTest
    @EnumSource
    void refusesABucketThatWasClosedThoughItHasNoFolder(Closure closure) {
        written.describe(Superseded.BUCKET.announcement());
        written.publish(0);
        if (closure == Closure.APPLIED) {
            written.compact();
            written.apply();
        }
        written.describe(Attributes.NONE);
        written.publish(0);
        if (closure == Closure.COMPACTED) {
            written.compact();
        }
        node.step();

        assertRefusesOnlyApplied();
        assertOpensWithApply();
    }

    private void remember(long applied) {
        node.startFrom(new Position(backup + 10), new Position(applied), ClusterConfig.generate(List.of(), Map.of()));
    }

    private void skip() {
        written.skip(1000);
        written.describe(Attributes.NONE);
        written.publish(0);
    }

    private void assertRefusesOnlyApplied() {
        assertThat(position(Database.LIVE)).isEqualTo(written.position());
        assertThatThrownBy(() -> position(Database.APPLIED)).hasMessageContaining("gone back");
    }

    private void assertOpensWithApply() {
        written.compact();
        written.apply();
        node.step();
        assertThat(position(Database.APPLIED)).isEqualTo(written.position());
    }

    private long position(Database database) {
        return Scans.read(node, database).position().value();
    }
}
