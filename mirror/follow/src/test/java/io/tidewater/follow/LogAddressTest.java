package io.tidewater.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Position;
import io.tidewater.scan.Cancellation;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.LostLog;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.table.schema.Superseded;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

/** A writer names a place in PostgreSQL's log that the mirror has passed. It may be one of a restored server. */
class LogAddressTest {
    private static final String POSTGRES = "postgresql://mirror@127.0.0.1/shop";
    private static final long ADDRESS = 8;
    private static final Duration OUTAGE = Duration.ofMinutes(1);

    private final SeededEnvironment environment = new SeededEnvironment(1);
    private final WrittenMirror written = new WrittenMirror(environment);
    private final FaultyStore store = new FaultyStore(written.store);
    private final MirrorFollower node = new MirrorFollower(
            environment, store, written.id, FollowerOptions.inMemory(1 << 20, Duration.ofMinutes(15)));

    @Test
    void aPlainAddressWaitsForCaptureToReachTheSource() {
        start(POSTGRES);
        while (written.position() <= ADDRESS) {
            written.describe(Attributes.NONE);
            heartbeats();
        }
        environment.sleep(OUTAGE);
        ReadOptions.OwnWrite write = named(ADDRESS);
        assertThat(isAnswered(Database.LIVE, write)).as("in the outage").isFalse();

        heartbeats();
        heartbeats();
        assertThat(isAnswered(Database.LIVE, write)).isTrue();
    }

    @Test
    void anOutageStopsNoReadAtAnyOtherNumber() {
        start(POSTGRES);
        environment.sleep(OUTAGE);

        for (Database database : Database.values()) {
            assertThat(isAnswered(database, named(1))).isTrue();
        }
    }

    @Test
    void norOneOfTheBuiltInSource() {
        start("");
        environment.sleep(OUTAGE);
        assertThat(isAnswered(Database.LIVE, named(1))).isTrue();

        assertAppliedAnswersDuringANewCopy(1);
    }

    @Test
    void norOneAtAShiftedPosition() {
        start(POSTGRES);
        written.skip(SkippedPositions.LEAST_SHIFT);
        written.describe(Attributes.NONE);
        heartbeats();
        long shifted = written.position();
        environment.sleep(OUTAGE);
        assertThat(isAnswered(Database.LIVE, named(shifted))).isTrue();

        written.compact();
        written.apply();
        assertAppliedAnswersDuringANewCopy(shifted);
    }

    @Test
    void norOneThatDoesWithoutTheStore() {
        start(POSTGRES);
        store.follow((_, _) -> FaultyStore.Fault.REFUSED);
        environment.sleep(OUTAGE);

        assertThat(isAnswered(Database.LIVE, named(1), true)).isTrue();
    }

    @Test
    void appliedWaitsUntilItHasTheNewCopy() {
        start(POSTGRES);
        announceNewCopy();
        assertThat(isAnswered(Database.APPLIED, named(1))).as("during the copy").isFalse();

        written.describe(Attributes.NONE.withTopic(LostLog.TOPIC, LostLog.mark(7, Commit.NONE)));
        heartbeats();
        assertThat(isAnswered(Database.LIVE, named(1))).isTrue();
        assertThat(isAnswered(Database.APPLIED, named(1))).as("after the copy").isFalse();

        written.compact();
        written.apply();
        assertThat(isAnswered(Database.APPLIED, named(1))).isTrue();
    }

    private void assertAppliedAnswersDuringANewCopy(long position) {
        announceNewCopy();
        assertThat(isAnswered(Database.APPLIED, named(position))).isTrue();
    }

    private void announceNewCopy() {
        written.describe(Superseded.HISTORY.announcement());
        written.backlog = 1000;
        heartbeats();
    }

    private void start(String sourceUrl) {
        node.startFrom(
                Position.ZERO, Position.ZERO, ClusterConfig.generate(List.of(), Map.of("source.url", sourceUrl)));
        written.describe(Attributes.NONE);
        heartbeats();
        written.compact();
        written.apply();
    }

    private void heartbeats() {
        node.step();
        written.publish(0);
        written.publish(0);
        node.step();
    }

    private ReadOptions.OwnWrite named(long position) {
        return new ReadOptions.OwnWrite(position, environment.nanoTime());
    }

    private boolean isAnswered(Database database, ReadOptions.OwnWrite write) {
        return isAnswered(database, write, false);
    }

    private boolean isAnswered(Database database, ReadOptions.OwnWrite write, boolean whenCutOff) {
        long start = environment.nanoTime();
        Cancellation timeout = () -> {
            if (environment.nanoTime() - start > Duration.ofSeconds(3).toNanos()) {
                throw new CancellationException();
            }
        };
        try {
            return node.begin(
                            database,
                            new ReadOptions(
                                    new Position(write.position()), null, whenCutOff, timeout, Optional.of(write)))
                    .confirm();
        } catch (CancellationException _) {
            return false;
        }
    }
}
