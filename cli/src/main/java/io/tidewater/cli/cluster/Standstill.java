package io.tidewater.cli.cluster;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;

/** For how long a cluster's problems have stayed the same. Other figures show progress, but time and PostgreSQL's log grow without any. */
final class Standstill {
    /** Commands wait as long as what the nodes report keeps changing, and then for this long. */
    static final Duration LIMIT = Duration.ofMinutes(3);

    private static final Pattern GROWING =
            Pattern.compile("\\d+ s\\b|[\\d.]+ [kMG]B (more )?of log|\\d+% of the bound");

    private List<String> known = List.of();
    private Instant since;

    Standstill(Instant start) {
        since = start;
    }

    Duration observe(List<String> problems, Instant now) {
        List<String> timeless = problems.stream()
                .map(problem -> GROWING.matcher(problem).replaceAll(""))
                .toList();
        if (!timeless.equals(known)) {
            known = timeless;
            since = now;
        }
        return Duration.between(since, now);
    }
}
