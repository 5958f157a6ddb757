package io.tidewater.bench.dashboard;

import io.tidewater.base.Environment;
import io.tidewater.bench.kestrel.RowClock;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** All analysts of a run, shared out evenly among the machines that drive them. */
public final class Analysts {
    /** Answers kept for the model to check, for each panel and each history query. */
    public static final int SAMPLES = 120;

    /**
     * @param position none if no node answered
     * @param moved whether its analyst lost a connection after it was due
     */
    public record Read(int panel, long due, long ended, OptionalLong position, boolean moved) {}

    public record Answer(Question question, long position, List<List<Object>> rows) {}

    private final List<? extends Crowd> crowds;
    private final Readings readings;
    private int count;

    /** @param readings where the crowds record what they read */
    public Analysts(List<? extends Crowd> crowds, Readings readings) {
        this.crowds = crowds;
        this.readings = readings;
    }

    /** Returns once there are so many connections. The new analysts wait for {@link #begin}. */
    public void growTo(int total) {
        int first = count;
        long added = (long) total - first;
        count = total;
        Environment.SYSTEM.inParallel(IntStream.range(0, crowds.size()).boxed().toList(), index -> {
            crowds.get(index)
                    .connect(
                            first + (int) (added * index / crowds.size()),
                            first + (int) (added * (index + 1) / crowds.size()));
            return index;
        });
    }

    public void begin(long start, RowClock clock) {
        crowds.forEach(crowd -> crowd.begin(start, clock));
    }

    public List<Read> reads() {
        return readings.reads();
    }

    public List<Answer> sampledAnswers() {
        return readings.sampledAnswers();
    }

    public long highestPosition() {
        return readings.highestPosition();
    }

    public void stop() {
        Environment.SYSTEM.inParallel(crowds, crowd -> {
            crowd.stop();
            return crowd;
        });
    }
}
