package io.tidewater.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Position;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ClockFall;
import io.tidewater.table.schema.Downtime;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class CommitClockTest {
    private static final long SECOND = 1_000_000;
    private static final long START = 1000 * SECOND;

    /** The most that a commit's date may lie after a time that is served without it. */
    private static final long MOST_DELAY = 3 * SECOND;

    private record Dated(long made, long published) {}

    private long now = START;
    private long position;
    private Attributes database = Attributes.NONE;
    private final CommitClock clock = new CommitClock(new Watermark(Position.ZERO, START, START));

    static LongStream seeds() {
        return LongStream.range(0, 50);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void timesRiseThroughStepsStallsAndSubscriptionsAndLongDelaysAreRecorded(long seed) {
        var random = new Random(seed);
        List<Dated> commits = new ArrayList<>();
        long made = START;
        long passed = START;
        long known = START;
        for (int i = 0; i < 400; i++) {
            made += random.nextInt(20) == 0 ? random.nextLong(-20 * SECOND, 60 * SECOND) : random.nextLong(3);
            now = made + (random.nextInt(10) == 0 ? random.nextLong(30 * SECOND) : 0);
            if (random.nextInt(10) == 0) {
                clock.pass(now);
                passed = Math.max(passed, now);
                known = now;
            }
            // Where the source's clock goes back just before one of these, nothing tells of that.
            boolean isReplicated = random.nextInt(5) == 0 && made >= known;
            if (isReplicated) {
                clock.noteReplicatedCommit(now);
            }
            long published = date(isReplicated ? random.nextLong(2 * START) : made);
            assertThat(published).isGreaterThan(passed).isGreaterThanOrEqualTo(made);
            passed = published;
            known = isReplicated ? known : clock.freshAsOfMicros();
            commits.add(new Dated(made, published));
        }

        List<ClockFall> falls = ClockFall.all(database);
        assertThat(ClockFall.amongCommits(database)).isEmpty();
        assertThat(commits)
                .filteredOn(commit -> commit.published - commit.made > MOST_DELAY)
                .isNotEmpty()
                .allMatch(commit -> falls.stream()
                        .anyMatch(fall -> fall.repeats(commit.made) && fall.repeats(commit.published - SECOND - 1)));
    }

    @Test
    void aReplicatedCommitThatCaptureReadsAtOnceLeavesNoRecord() {
        now += SECOND;
        clock.noteReplicatedCommit(now);

        assertThat(date(0)).isEqualTo(now);
        assertThat(database).isEqualTo(Attributes.NONE);
    }

    @Test
    void aReplicatedCommitIsAsFreshAsItsOriginSaysButNoFresherThanNow() {
        now += SECOND;
        assertThat(freshnessOfReplicated(now - 5)).isEqualTo(now - 5);
        assertThat(freshnessOfReplicated(0)).isEqualTo(now - 5);
        assertThat(freshnessOfReplicated(now + 60 * SECOND)).isEqualTo(now);
    }

    @Test
    void aReplicatedCommitIsNotDatedEarlyIfTheSourcesClockIsAhead() {
        long ahead = 30 * SECOND;
        var _ = date(now + ahead);
        now += SECOND;
        clock.noteReplicatedCommit(now + ahead);

        assertThat(date(0)).as("the commit's time").isGreaterThanOrEqualTo(now + ahead);
    }

    @Test
    void anOriginsClockDoesNotNarrowTheTimesInDoubt() {
        now += 60 * SECOND;
        clock.noteReplicatedCommit(now);

        assertThat(date(now)).isEqualTo(now);
        assertThat(ClockFall.all(database)).containsExactly(ClockFall.datedLater(new Position(1), START, now));
    }

    @ParameterizedTest
    @CsvSource({"60, 0", "0, 60"})
    void aNewLeaderDatesCommitsAfterTheLastCommitAndTheLastHeartbeat(long commit, long heartbeat) {
        var published = new Watermark(Position.ZERO, START + commit * SECOND, START + heartbeat * SECOND);

        assertThat(new CommitClock(published).date(new Position(1), START, this::describe))
                .isEqualTo(START + 60 * SECOND + 1);
    }

    @Test
    void noCommitIsDatedInTheTimeThatARestoreMayHaveLost() {
        long restart = START + 60 * SECOND;
        clock.noteRestart(restart);

        assertThat(date(START + SECOND)).isGreaterThan(restart);
        assertThat(date(restart + SECOND)).isEqualTo(restart + SECOND);
        describe(AttributeChange.replacingAll(Attributes.NONE));
        assertThat(Downtime.all(database)).containsExactly(new Downtime(new Position(1), START, restart));
    }

    private long freshnessOfReplicated(long originMicros) {
        clock.noteReplicatedCommit(now);
        var _ = date(originMicros);
        return clock.freshAsOfMicros();
    }

    private long date(long micros) {
        return clock.date(new Position(++position), micros, this::describe);
    }

    private void describe(AttributeChange change) {
        database = change.applyTo(database);
    }
}
