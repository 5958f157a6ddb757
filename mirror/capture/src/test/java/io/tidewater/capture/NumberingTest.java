package io.tidewater.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Position;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Downtime;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.table.source.SourceAttributes;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.source.SourceScope;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A mirror of two sources that goes on from a backup's commit. */
class NumberingTest {
    private static final long SECOND = 1_000_000;
    private static final long HOUR = 3600 * SECOND;
    private static final long BACKUP = 1L << 50;
    private static final long BACKUP_TIME = 1000 * HOUR;

    private final Numbering numbering = new Numbering(new Watermark(
            new Position(BACKUP),
            BACKUP_TIME,
            BACKUP_TIME,
            List.of(
                    new SourceMark(SourceScope.FIRST, 100, BACKUP_TIME, 0),
                    new SourceMark(new SourceScope(1, "billing", false), 100, BACKUP_TIME, 0))));
    private Attributes database = Attributes.NONE;

    @Test
    void aRestartOfEverythingSkipsAllThatALostHistoryCouldHaveUsed() {
        long restart = BACKUP_TIME + HOUR;

        Commit first = restartFurther(restart);

        assertThat(first.position().value()).isGreaterThan(BACKUP + 3600 * 1_000_000_000L);
        assertThat(SourceAttributes.skips(database))
                .containsExactly(BACKUP + "-" + (first.position().value() - 1));
        assertThat(Downtime.all(database)).containsExactly(new Downtime(first.position(), BACKUP_TIME, restart));
    }

    @Test
    void aRestartBesideAnotherSourcesCommitsStopsNoReaderByTime() {
        long restart = BACKUP_TIME + HOUR;
        var _ = place(0, 200, restart + 1, OptionalLong.empty());

        assertThat(restartFurther(restart).position().value()).isEqualTo(BACKUP + 100 + (1L << 36));
        assertThat(Downtime.all(database)).isEmpty();
    }

    @Test
    void yearsOfSilenceLeavePositionsThatADoubleHolds() {
        long restart = BACKUP_TIME + Duration.ofDays(1000).toSeconds() * SECOND;

        assertThat(restartFurther(restart).position().value()).isLessThan(SkippedPositions.WIDE);
    }

    private Commit restartFurther(long restart) {
        long time = restart + SECOND;
        long own = SkippedPositions.LEAST_SHIFT + (time - BACKUP_TIME) * SkippedPositions.MOST_PER_MICROSECOND;
        return place(1, own, time, OptionalLong.of(restart));
    }

    @SuppressWarnings("NullAway") // Numbering looks at neither the changes nor the cursor.
    private Commit place(int source, long own, long time, OptionalLong restart) {
        return numbering.place(
                source,
                new WholeCommit(null, new Commit(new Position(own), time), List.of(), restart, time, null),
                change -> database = change.applyTo(database));
    }
}
