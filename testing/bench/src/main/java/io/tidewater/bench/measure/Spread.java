package io.tidewater.bench.measure;

import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** Waits, in milliseconds. */
public record Spread(double p50, double p90, double p99, double max) {
    public static Spread ofMicros(LongStream waits) {
        var histogram = new Histogram(3);
        waits.forEachOrdered(wait -> histogram.recordValue(Math.max(0, wait)));
        return new Spread(
                millis(histogram.getValueAtPercentile(50)),
                millis(histogram.getValueAtPercentile(90)),
                millis(histogram.getValueAtPercentile(99)),
                millis(histogram.getMaxValue()));
    }

    private static double millis(long micros) {
        return Math.round(micros / 100.0) / 10.0;
    }

    @Override
    public String toString() {
        return "p50 %,.1f, p99 %,.1f, max %,.1f ms".formatted(p50, p99, max);
    }
}
