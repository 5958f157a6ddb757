package io.tidewater.postgres.facts;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.pgsql.codec.DateTimes;
import io.tidewater.pgsql.codec.TimeZones;
import io.tidewater.pgsql.codec.ZoneDatabase;
import io.tidewater.pgsql.codec.ZoneOffsets;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.connection.SourceUrl;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceZones;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The two servers have different releases of the time zone database, and neither need be the JDK's. */
@ParameterizedClass(name = "PostgreSQL {0}")
@ValueSource(ints = {15, 18})
@Slow
class ZoneWatchTest {
    private static final long YEAR = 31_556_952;

    private static TestPostgres postgres;
    private static SourceConnections links;
    private static SourceConnection link;
    private static Attributes published;

    @Parameter
    int version;

    @BeforeParameterizedClassInvocation
    static void readZones(int version) {
        postgres = TestPostgres.start(version);
        links = new SourceConnections(new SourceDatabase(
                SourceUrl.parse(postgres.url("postgres")), "zones", "zones", Optional.empty(), Environment.SYSTEM));
        link = links.connect();
        published = lookAfter(Attributes.NONE);
    }

    @AfterParameterizedClassInvocation
    static void stopPostgres() throws IOException {
        links.close();
        postgres.close();
    }

    @Test
    void everyZoneConvertsBothWaysAsAtTheSource() {
        ZoneDatabase zones = ZoneDatabase.unpack(SourceZones.of(published).packed());
        assertThat(zones.offsets().keySet()).hasSizeGreaterThan(400).containsAll(ZoneSurvey.names(link));
        var random = new Random(version);
        for (String name : zones.offsets().keySet()) {
            ZoneId zone = TimeZones.ofSetting(name, zones).orElseThrow();
            long[] times = LongStream.concat(
                            LongStream.concat(
                                    random.longs(100, -150 * YEAR, 150 * YEAR),
                                    random.longs(20, -3000 * YEAR, 9000 * YEAR)),
                            ZoneOffsets.changes(zone.getRules(), -200 * YEAR, 600 * YEAR).stream()
                                    .filter(_ -> random.nextInt(30) == 0)
                                    .flatMapToLong(change -> LongStream.of(
                                            change.toEpochSecond() - 1,
                                            change.toEpochSecond(),
                                            change.toEpochSecond()
                                                    + change.getOffsetBefore().getTotalSeconds(),
                                            change.toEpochSecond()
                                                    + change.getOffsetAfter().getTotalSeconds())))
                    .toArray();
            link.update("SELECT set_config('TimeZone', ?, false)", name);
            List<List<Long>> theirs = link.query("""
                    SELECT extract(epoch FROM at::timestamp) * 1e6, extract(epoch FROM (at AT TIME ZONE 'UTC')::timestamptz) * 1e6
                    FROM unnest(?::bigint[]) seconds, to_timestamp(seconds) at""", row -> List.of(row.getLong(1), row.getLong(2)), times);

            assertThat(LongStream.of(times)
                            .map(seconds -> seconds * DateTimes.MICROS_PER_SECOND)
                            .mapToObj(at -> List.of(DateTimes.toLocal(at, zone), DateTimes.toInstant(at, zone))))
                    .as(name)
                    .isEqualTo(theirs);
        }
    }

    @Test
    void aShortSummerIsFoundWithoutAHint() {
        var span = new ZoneSurvey.Span(0, 70 * YEAR, 6 * 86_400);
        String name = "America/Boa_Vista";

        assertThat(ZoneSurvey.of(link, List.of(name), List.of(span), _ -> LongStream.empty())
                        .get(name)
                        .changes())
                .isEqualTo(ZoneOffsets.changes(
                        SourceZones.of(published).rulesOf(name).orElseThrow(), span.from(), span.to()))
                .anyMatch(change -> change.getDateTimeBefore().toString().startsWith("2000-10-15"));
    }

    @Test
    void zonesThatChangeComeOrGoAtTheSourceAreFollowed() {
        Map<String, String> stale = new HashMap<>(SourceZones.of(published).offsets());
        stale.put("America/Vancouver", stale.get("America/New_York"));
        stale.put("Mars/Olympus", stale.remove("Europe/Oslo"));
        String server = SourceZones.server(published).orElseThrow();

        assertThat(lookAfter(Attributes.NONE.withTopic(
                        SourceZones.TOPIC, SourceZones.toTopic(ZoneDatabase.of(stale), server))))
                .isEqualTo(published);
    }

    @Test
    void aStoredZoneCarriesItsRules() {
        ZoneId zone = TimeZones.ofSetting("Europe/Amsterdam", SourceZones.of(published))
                .orElseThrow();

        ZoneId stored = TimeZones.ofId(ZoneDatabase.selfContained(zone).getId());

        assertThat(stored.getId()).matches("r.{100,}~Europe/Amsterdam");
        assertThat(stored.getRules()).isEqualTo(zone.getRules());
    }

    private static Attributes lookAfter(Attributes earlier) {
        return earlier.withTopic(SourceZones.TOPIC, new ZoneWatch(links, earlier).read(link));
    }
}
