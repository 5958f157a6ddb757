package io.tidewater.base;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One of a mirror's several sources, as the leading capture node reports it. Positions are the source's own. Null means unknown.
 *
 * @param name empty for the first
 * @param state {@code copying} until its first copy is in the store, then {@code live}, or {@code stalled} while it is far behind
 */
public record SourceStatus(
        String name,
        String state,
        @Nullable Long sourcePosition,
        long capturedPosition,
        @Nullable Double lagSeconds,
        @Nullable Long backlogBytes,
        List<String> problems) {
    public static final Metrics.Family POSITION = family("position", "The end of this source's log.");
    public static final Metrics.Family CAPTURED_POSITION =
            family("captured", "This source's newest position in the bucket.");
    public static final Metrics.Family LAG_SECONDS = family("lag_seconds", "How far the bucket is behind this source.");
    public static final Metrics.Family BACKLOG_BYTES =
            family("backlog_bytes", "Log that this source holds for capture.");
    public static final Metrics.Family COPIED = family("copied", "1 once this source's first copy is in the bucket.");

    /** Stands for the empty name, and no source may have it. */
    static final String FIRST = "first";

    private static final Pattern LISTING = Pattern.compile(CAPTURED_POSITION.reportedAs("(.+)"));

    /** A source that works has a commit each second. */
    private static final double STALLED_SECONDS = 10;

    private static Metrics.Family family(String figure, String help) {
        return new Metrics.Family("mirrored_%s_" + figure, "source", help);
    }

    /** Its name among the gauges. */
    public static String label(String source) {
        return source.isEmpty() ? FIRST : source;
    }

    /** Begins each of its problems. */
    public static String prefix(String source) {
        return source.isEmpty() ? "The first source: " : "Source " + source + ": ";
    }

    /** The state of one that has been copied. */
    public static String stateAt(double lagSeconds) {
        return lagSeconds > STALLED_SECONDS ? "stalled" : "live";
    }

    static List<SourceStatus> reportedBy(ClusterStatus.NodeStatus capture) {
        return capture.gauges().keySet().stream()
                .map(LISTING::matcher)
                .filter(Matcher::matches)
                .map(name -> name.group(1).equals(FIRST) ? "" : name.group(1))
                .sorted()
                .map(name -> of(name, capture))
                .toList();
    }

    private static SourceStatus of(String name, ClusterStatus.NodeStatus capture) {
        Function<Metrics.Family, Optional<Number>> figure =
                it -> Optional.ofNullable(capture.gauges().get(it.reportedAs(label(name))));
        Optional<Double> lag = figure.apply(LAG_SECONDS).map(Number::doubleValue);
        long captured = figure.apply(CAPTURED_POSITION).orElse(0).longValue();
        return new SourceStatus(
                name,
                figure.apply(COPIED).orElse(0).intValue() == 0 ? "copying" : stateAt(lag.orElse(0.0)),
                figure.apply(POSITION)
                        .map(end -> Math.max(captured, end.longValue()))
                        .orElse(null),
                captured,
                lag.orElse(null),
                figure.apply(BACKLOG_BYTES).map(Number::longValue).orElse(null),
                capture.problems().stream()
                        .filter(problem -> problem.startsWith(prefix(name)))
                        .map(problem -> problem.substring(prefix(name).length()))
                        .toList());
    }
}
