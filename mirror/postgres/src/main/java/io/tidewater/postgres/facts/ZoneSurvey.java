package io.tidewater.postgres.facts;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.tidewater.pgsql.codec.ZoneOffsets;
import io.tidewater.postgres.connection.SourceConnection;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Finds when zones change their offsets at the source, which has no function that lists that. It asks for the offsets
 * at even steps, and halves each stretch whose ends differ until it is one second long. Times are seconds since 1970.
 */
final class ZoneSurvey {
    /** A zone's offset at the start of a span, and its changes within it. */
    record Found(ZoneOffset first, List<ZoneOffsetTransition> changes) {}

    /** @param step a change that is undone sooner is found only by a hint */
    record Span(long from, long to, long step) {}

    private static final int ZONES_PER_STATEMENT = 50;

    /** As a session's zone a name is never an abbreviation. Each row's zone is set before its subquery runs. */
    private static final String IN_EACH_ZONE =
            "(SELECT name, times, set_config('TimeZone', name, true) FROM unnest(?::text[], ?::text[]) given(name, times)) zones";

    private static final String AT_TIMES = """
            SELECT name, ARRAY(SELECT date_part('timezone', to_timestamp(unnest(times::bigint[])))::int) FROM %s""".formatted(IN_EACH_ZONE);

    private static final String AT_STEPS = """
            SELECT name, ARRAY(SELECT at FROM (
              SELECT at, seconds <> lag(seconds) OVER () AS differs FROM (
                SELECT at, date_part('timezone', to_timestamp(at)) AS seconds
                FROM (SELECT generate_series(span[1], span[2], span[3]) AS at FROM CAST(times AS bigint[]) span) steps OFFSET 0) asked) compared
              WHERE differs) FROM %s""".formatted(IN_EACH_ZONE);

    private final SourceConnection link;
    private final Map<String, NavigableMap<Long, Integer>> offsets = new HashMap<>();

    private ZoneSurvey(SourceConnection link) {
        this.link = link;
    }

    /** Copies of zones under {@code posix/} and {@code right/} are left out. */
    static List<String> names(SourceConnection link) {
        return link.query("""
                SELECT name FROM pg_timezone_names WHERE name ~ '^[A-Za-z][A-Za-z0-9/._+-]*$' AND name !~ '^(posix|right)/'
                ORDER BY name COLLATE "C\"""", row -> row.getString(1));
    }

    /**
     * @param spans in order, and with no gap between them
     * @param hints when a zone may change, which saves the search if it does
     */
    static Map<String, Found> of(
            SourceConnection link, Collection<String> zones, List<Span> spans, Function<String, LongStream> hints) {
        Map<String, Found> found = new HashMap<>();
        for (List<String> some : Iterables.partition(zones, ZONES_PER_STATEMENT)) {
            found.putAll(new ZoneSurvey(link).find(some, spans, hints));
        }
        return found;
    }

    private Map<String, Found> find(List<String> zones, List<Span> spans, Function<String, LongStream> hints) {
        long from = spans.getFirst().from;
        long to = spans.getLast().to;
        ask(Maps.toMap(
                zones,
                zone -> LongStream.concat(
                                LongStream.of(from, to),
                                hints.apply(zone)
                                        .filter(at -> at > from && at <= to)
                                        .flatMap(at -> LongStream.of(at - 1, at)))
                        .toArray()));
        spans.forEach(span -> askAroundChanges(zones, span));
        while (ask(Maps.toMap(zones, zone -> middles(offsetsOf(zone))))) {
            // Each round halves every stretch that holds a change.
        }
        return Maps.toMap(zones, zone -> found(offsetsOf(zone)));
    }

    private void askAroundChanges(List<String> zones, Span span) {
        Map<String, long[]> around = new HashMap<>();
        query(AT_STEPS, Maps.toMap(zones, _ -> new long[] {span.from, span.to, span.step}))
                .forEach((zone, ends) -> around.put(
                        zone,
                        LongStream.of(ends)
                                .flatMap(end -> LongStream.of(end - span.step, end))
                                .toArray()));
        ask(around);
    }

    /** Returns whether there was anything to ask. */
    private boolean ask(Map<String, long[]> times) {
        Map<String, long[]> wanted = Maps.filterValues(times, each -> each.length > 0);
        if (wanted.isEmpty()) {
            return false;
        }
        query(AT_TIMES, wanted).forEach((zone, answers) -> {
            for (int i = 0; i < answers.length; i++) {
                offsetsOf(zone).put(requireNonNull(wanted.get(zone))[i], (int) answers[i]);
            }
        });
        return true;
    }

    private Map<String, long[]> query(String sql, Map<String, long[]> times) {
        return link
                .query(
                        sql,
                        row -> Map.entry(
                                row.getString(1),
                                Arrays.stream((Number[]) row.getArray(2).getArray())
                                        .mapToLong(Number::longValue)
                                        .toArray()),
                        times.keySet().toArray(String[]::new),
                        times.values().stream()
                                .map(each -> LongStream.of(each)
                                        .mapToObj(Long::toString)
                                        .collect(Collectors.joining(",", "{", "}")))
                                .toArray(String[]::new))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private NavigableMap<Long, Integer> offsetsOf(String zone) {
        return offsets.computeIfAbsent(zone, _ -> new TreeMap<>());
    }

    private static long[] middles(NavigableMap<Long, Integer> known) {
        LongStream.Builder middles = LongStream.builder();
        Map.Entry<Long, Integer> last = known.firstEntry();
        for (Map.Entry<Long, Integer> next : known.entrySet()) {
            if (!next.getValue().equals(last.getValue()) && next.getKey() - last.getKey() > 1) {
                middles.add(Math.floorDiv(last.getKey() + next.getKey(), 2));
            }
            last = next;
        }
        return middles.build().toArray();
    }

    private static Found found(NavigableMap<Long, Integer> known) {
        ZoneOffset first = ZoneOffset.ofTotalSeconds(known.firstEntry().getValue());
        List<ZoneOffsetTransition> changes = new ArrayList<>();
        known.forEach((at, seconds) -> {
            ZoneOffset before = changes.isEmpty() ? first : changes.getLast().getOffsetAfter();
            if (before.getTotalSeconds() != seconds) {
                changes.add(ZoneOffsets.change(at, before, ZoneOffset.ofTotalSeconds(seconds)));
            }
        });
        return new Found(first, changes);
    }
}
