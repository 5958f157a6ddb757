package io.tidewater.cli.cluster;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;

/** For how long a cluster's problems have stayed the same. Other figures show progress, but seconds rise without any. */
final class Standstill {
    private static final Pattern SECONDS = Pattern.compile("\\d+ s\\b");

    private List<String> known = List.of();
    private Instant since;

    Standstill(Instant start) {
        since = start;
    }

    Duration observe(List<String> problems, Instant now) {
        List<String> timeless = problems.stream()
                .map(problem -> SECONDS.matcher(problem).replaceAll(""))
                .toList();
        if (!timeless.equals(known)) {
            known = timeless;
            since = now;
        }
        return Duration.between(since, now);
    }
}
