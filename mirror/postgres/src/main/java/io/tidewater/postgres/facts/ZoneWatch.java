package io.tidewater.postgres.facts;

import io.tidewater.base.Environment;
import io.tidewater.pgsql.codec.ZoneDatabase;
import io.tidewater.pgsql.codec.ZoneOffsets;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.facts.ZoneSurvey.Found;
import io.tidewater.postgres.facts.ZoneSurvey.Span;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceZones;
import java.time.Duration;
import java.time.Instant;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the {@link SourceZones}. All are read from a server that is new to the mirror. Its files of zones can be
 * replaced without a sign, so from then on each look compares the years around the present in all zones, and the whole
 * history of a few in turn.
 */
final class ZoneWatch implements Fact {
    private static final Logger LOG = LoggerFactory.getLogger(ZoneWatch.class);
    private static final Duration INTERVAL = Duration.ofMinutes(2);
    private static final int WHOLE_PER_LOOK = 20;

    private static final long DAY = 86_400;
    private static final long YEAR = 365 * DAY;

    /** No zone has gone back to an offset sooner than after a week less an hour. */
    private static final long FINE_STEP = 6 * DAY;

    /** The few summer times that were shorter are hinted at by the JDK, or else found by a later look. */
    private static final long COARSE_STEP = 24 * DAY;

    /** No zone changed before 1844, and none went back to an offset before 1900. */
    private static final Span EARLY = new Span(-200 * YEAR, -70 * YEAR, YEAR);

    private final SourceConnections links;
    private final Environment environment;
    private ZoneDatabase zones;
    private String server;
    private int turn;
    private long dueNanos;

    ZoneWatch(SourceConnections links, Attributes published) {
        this.links = links;
        environment = links.database().environment();
        turn = environment.random().nextInt(1 << 16);
        dueNanos = environment.nanoTime();
        zones = SourceZones.of(published);
        server = SourceZones.server(published).orElse("");
    }

    @Override
    public String topic() {
        return SourceZones.TOPIC;
    }

    @Override
    public Attributes read(SourceConnection link) {
        if (environment.nanoTime() - dueNanos >= 0) {
            // A backend keeps every zone that it has opened, so this work has connections of its own.
            try (SourceConnection own = links.connect()) {
                look(own);
            }
            dueNanos = environment.nanoTime() + INTERVAL.toNanos();
        }
        return SourceZones.toTopic(zones, server);
    }

    private void look(SourceConnection link) {
        List<String> names = ZoneSurvey.names(link);
        String version = link.one("SELECT version()", row -> row.getString(1));
        Map<String, String> offsets = new HashMap<>();
        if (version.equals(server)) {
            names.stream()
                    .filter(zones.offsets()::containsKey)
                    .forEach(name -> offsets.put(name, zones.offsets().get(name)));
            readWhole(
                    link,
                    Stream.concat(changedLately(link, names), nextInTurn(names))
                            .distinct()
                            .toList(),
                    FINE_STEP,
                    offsets);
        } else {
            readWhole(link, names, COARSE_STEP, offsets);
        }
        zones = offsets.equals(new HashMap<>(zones.offsets())) ? zones : ZoneDatabase.of(offsets);
        server = version;
    }

    private Stream<String> changedLately(SourceConnection link, List<String> names) {
        long now = environment.now().getEpochSecond();
        var span = new Span(now - YEAR, now + 2 * YEAR, FINE_STEP);
        Map<String, Found> found = ZoneSurvey.of(link, names, List.of(span), this::hints);
        return names.stream()
                .filter(name -> !zones.rulesOf(name)
                        .map(rules -> new Found(
                                rules.getOffset(Instant.ofEpochSecond(span.from())),
                                ZoneOffsets.changes(rules, span.from(), span.to())))
                        .equals(Optional.ofNullable(found.get(name))));
    }

    private Stream<String> nextInTurn(List<String> names) {
        turn += WHOLE_PER_LOOK;
        return IntStream.range(0, Math.min(WHOLE_PER_LOOK, names.size()))
                .mapToObj(i -> names.get(Math.floorMod(turn + i, names.size())));
    }

    private void readWhole(SourceConnection link, List<String> names, long step, Map<String, String> into) {
        List<Span> spans = List.of(EARLY, new Span(EARLY.to(), ZoneOffsets.HORIZON, step));
        ZoneSurvey.of(link, names, spans, this::hints).forEach((name, found) -> {
            into.remove(name);
            ZoneOffsets.describe(found.first(), found.changes())
                    .ifPresentOrElse(
                            line -> into.put(name, line),
                            () -> LOG.warn("The time zone {} follows no yearly rule, so queries cannot use it.", name));
        });
    }

    private LongStream hints(String name) {
        Optional<ZoneRules> likely = zones.rulesOf(name).or(() -> ZoneDatabase.BUILT_IN.rulesOf(name));
        return likely.stream()
                .flatMap(rules -> ZoneOffsets.changes(rules, EARLY.from(), ZoneOffsets.HORIZON).stream())
                .mapToLong(ZoneOffsetTransition::toEpochSecond);
    }
}
