package io.tidewater.apply.changes;

import com.google.common.collect.Comparators;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Workbench;
import io.tidewater.base.Environment;
import io.tidewater.objects.StoreException;
import io.tidewater.table.metalog.Watermark;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a round starts, and which batches it takes. A mirror that keeps up has one round in each interval, which
 * makes few and large files. One that is behind <em>hurries</em>: it starts a round for each slice of rows as it arrives,
 * and one for the rest when no more come.
 *
 * <p>It is behind after an outage of the store, when a full round is waiting, when commit times advance faster than this node's clock, or when the source
 * has gone idle after a burst. No two clocks are compared, only their paces.
 */
final class RoundSchedule {
    private static final Duration POLL = Duration.ofSeconds(1);
    private static final Duration HURRIED_POLL = Duration.ofMillis(50);
    /** Somewhat more than the time between batches. */
    private static final Duration LULL = Duration.ofMillis(350);
    /** More than polling and a slow store explain. */
    private static final long CATCH_UP_MICROS = TimeUnit.SECONDS.toMicros(3);

    private static final int BURSTS_IN_SLICE = 10;

    private final Environment environment;
    private final Limits limits;
    private final Backlog backlog;
    private final Pace interval;
    private final Pace calm;
    private final Pace lull;
    /** The most by which batches have trailed this node's clock since the last catch-up, from an arbitrary origin. */
    private long greatestLagMicros = Long.MIN_VALUE;

    private boolean sourceIsIdle;

    RoundSchedule(Workbench bench, Backlog backlog, Duration period) {
        environment = bench.environment();
        limits = bench.limits();
        this.backlog = backlog;
        interval = new Pace(environment, period);
        calm = new Pace(environment, period);
        lull = new Pace(environment, LULL);
    }

    void poll() {
        try {
            backlog.fill(this::arrived);
        } catch (StoreException e) {
            hurry();
            throw e;
        }
        if (backlog.isFull() || (sourceIsIdle && backlog.rows() > limits.sliceRows() / BURSTS_IN_SLICE)) {
            hurry();
        }
    }

    /** For one interval from now. */
    private void hurry() {
        calm.restart();
    }

    /** The batches of the round that is due, or none. In a hurry they are merged while query nodes still load them. */
    List<Backlog.Batch> due() {
        long rows = backlog.rows();
        if (isHurried() && (rows >= limits.sliceRows() || (rows > 0 && (sourceIsIdle || lull.isDue())))) {
            return backlog.oldest(Math.clamp(rows / limits.parallelism(), limits.sliceRows(), limits.roundRows()));
        }
        return interval.isDue() || backlog.isFull()
                ? backlog.oldest(limits.roundRows()).stream()
                        .takeWhile(batch -> backlog.isServed(batch.span()))
                        .toList()
                : List.of();
    }

    void started(List<Backlog.Batch> round) {
        backlog.take(round);
        interval.tick();
    }

    /** How long to wait before the next poll. */
    Duration pause() {
        if (isHurried() && (!sourceIsIdle || backlog.rows() > 0)) {
            return HURRIED_POLL;
        }
        return interval.isDue() ? POLL.dividedBy(5) : Comparators.min(POLL, interval.remaining());
    }

    private boolean isHurried() {
        return !calm.isDue();
    }

    private void arrived(Backlog.Batch batch) {
        Watermark head = batch.span().end().head();
        // After a clock was put right, commits are dated ahead of the heartbeats.
        sourceIsIdle = head.freshAsOfMicros() > head.commitTimeMicros()
                || (batch.rows() == 0 && head.freshAsOfMicros() < head.commitTimeMicros());
        if (batch.rows() == 0) {
            return;
        }
        lull.restart();
        long lagMicros = TimeUnit.NANOSECONDS.toMicros(environment.nanoTime()) - head.commitTimeMicros();
        greatestLagMicros = Math.max(greatestLagMicros, lagMicros);
        if (greatestLagMicros - lagMicros > CATCH_UP_MICROS) {
            greatestLagMicros = lagMicros;
            hurry();
        }
    }
}
