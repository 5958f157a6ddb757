package io.tidewater.bench.check;

import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Shipment;
import io.tidewater.bench.portal.Request;
import io.tidewater.bench.portal.Visit.Answer;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The shipments that an answer depends on, with their invoices and perhaps their line items. If a query's text misleads
 * this, PostgreSQL lacks rows, and a right answer is called wrong.
 *
 * @param changedSince in microseconds
 */
record Reach(Answer answer, long position, OptionalInt tenant, long changedSince, boolean hasLines) {
    private static final Duration LONGEST = Duration.ofHours(1);
    private static final Duration LONGEST_WITH_LINES = Duration.ofMinutes(1);
    private static final Pattern WINDOW =
            Pattern.compile("'([^']+)'::timestamptz - interval '(\\d+) (minute|hour|day)s?'");

    /** Empty for a query that names other tables, or an analyst's that looks too far back. */
    static Optional<Reach> of(Answer answer) {
        Request request = answer.request();
        String sql = request.sql();
        long position = answer.rows().position().orElseThrow();
        boolean hasLines = sql.contains("line_items");
        if (TenantRows.OTHER_TABLES.stream().anyMatch(sql::contains)) {
            return Optional.empty();
        }
        if (!request.template().ofAnalyst()) {
            return Optional.of(
                    new Reach(answer, position, OptionalInt.of(request.subject()), Long.MIN_VALUE, hasLines));
        }
        Matcher window = WINDOW.matcher(sql);
        if (!window.find()) {
            return Optional.empty();
        }
        Instant now = Instant.parse(window.group(1));
        return window.reset()
                .results()
                .map(each -> ChronoUnit.valueOf(each.group(3).toUpperCase(Locale.ROOT) + "S")
                        .getDuration()
                        .multipliedBy(Long.parseLong(each.group(2))))
                .max(Comparator.naturalOrder())
                .filter(length -> length.compareTo(hasLines ? LONGEST_WITH_LINES : LONGEST) <= 0)
                .map(length -> ChronoUnit.MICROS.between(Instant.EPOCH, now.minus(length)))
                .map(since -> new Reach(answer, position, OptionalInt.empty(), since, hasLines));
    }

    /** For a version that holds from the first position up to, but not at, the second. */
    boolean includes(Facts facts, Shipment version, long from, long to) {
        return from <= position
                && position < to
                && version.updatedAt() >= changedSince
                && (tenant.isEmpty() || tenant.getAsInt() == facts.customer(version.number()));
    }
}
