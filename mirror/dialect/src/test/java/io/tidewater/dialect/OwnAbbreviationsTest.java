package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.pgsql.codec.OwnAbbreviations;
import io.tidewater.pgsql.codec.TimeZones;
import io.tidewater.pgsql.codec.ZoneDatabase;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.Probe;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnAbbreviationsTest {
    private static TestPostgres server;
    private static Connection postgres;
    private static DuckDbMirror mirror;

    @BeforeAll
    static void start() throws Exception {
        server = TestPostgres.start(18, "jit = off");
        Corpus.createDatabase(server, "zones");
        postgres = server.connect("zones");
        Corpus.execute(postgres, """
                CREATE TABLE t (at timestamptz PRIMARY KEY, zone text, written text);
                INSERT INTO t VALUES ('2024-01-01 10:00+00', 'IST', '2024-01-01 10:00 IST')""");
        mirror = new DuckDbMirror(postgres);
    }

    @AfterAll
    static void close() throws Exception {
        server.close();
        mirror.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Asia/Kolkata      | at AT TIME ZONE 'ist'
            Asia/Kolkata      | at AT TIME ZONE zone
            Asia/Kolkata      | timestamp '2024-01-01' AT TIME ZONE 'IST'
            Asia/Kolkata      | make_timestamptz(2024, 1, 1, 0, 0, 0, 'IST')
            Asia/Kolkata      | date_trunc('day', at, 'IST')
            Asia/Kolkata      | written::timestamptz
            Asia/Kolkata      | '{"2024-01-01 10:00 IST"}'::timestamptz[]
            Asia/Kolkata      | '[2024-01-01 10:00 IST,)'::tstzrange
            Asia/Shanghai     | at < '2024-01-01 10:00 CST'
            America/Sao_Paulo | at AT TIME ZONE '-03'
            Europe/London     | date_trunc('day', at, 'BST')
            """)
    void oneThatTheZoneReadsOtherwiseIsRefusedFrom18(String zone, String value) {
        var query = Probe.of("SELECT " + value + " FROM t");

        assertThat(mirror.answer(query, ZoneId.of(zone), 17)).isInstanceOf(Answer.Table.class);
        assertThat(mirror.answer(query, ZoneId.of(zone), 18))
                .isInstanceOfSatisfying(
                        Answer.Failure.class,
                        failure -> assertThat(failure.sqlState()).isEqualTo("0A000"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Asia/Kolkata      | at AT TIME ZONE 'UTC', at AT TIME ZONE 'CST', at AT TIME ZONE 'Asia/Kolkata', written::timestamp
            Asia/Kolkata      | at AT TIME ZONE interval '1 hour', at::text::timestamptz, at AT TIME ZONE nullif(zone, 'IST')
            America/Chicago   | at AT TIME ZONE 'CST', written::timestamptz
            America/Sao_Paulo | timestamptz '2024-01-01 10:00 -03', date_trunc('day', at, 'UTC')
            Europe/London     | at AT TIME ZONE 'BST', timestamptz '2024-07-01 10:00 BST'
            """)
    void theOthersAreAnswered(String zone, String values) throws SQLException {
        var query = Probe.of("SELECT " + values + " FROM t");
        setZone(zone);

        assertThat(mirror.answer(query, ZoneId.of(zone), 18))
                .isInstanceOf(Answer.Table.class)
                .isEqualTo(Answer.of(postgres, query));
    }

    @Test
    void everyNameThatAZoneReadsOtherwiseIsListed() throws SQLException {
        String reading = """
                ARRAY(SELECT at AT TIME ZONE name
                  FROM unnest('{1900-01-01 Z, 1940-01-01 Z, 1980-01-01 Z, 2012-01-01 Z, 2024-07-01 Z}'::timestamptz[]) at)""";
        setZone("UTC");
        Corpus.execute(postgres, """
                CREATE TEMP TABLE usual AS SELECT name, %s AS times FROM (SELECT abbrev FROM pg_timezone_abbrevs
                  UNION SELECT to_char(hours, 'SG00') FROM generate_series(-14, 14) hours) names(name)""".formatted(reading));
        Stream<String> regions = firstColumn("SELECT name FROM pg_timezone_names").stream()
                .filter(ZoneId.getAvailableZoneIds()::contains);
        List<String> unlisted = new ArrayList<>();
        for (String zone : Stream.concat(regions, Stream.of("5", "-3", "utc+2", "IST-5:30"))
                .toList()) {
            setZone(zone);
            OwnAbbreviations own = OwnAbbreviations.ofSetting(TimeZones.settingName(zone, ZoneDatabase.BUILT_IN));
            firstColumn("SELECT name FROM usual WHERE times <> " + reading).stream()
                    .filter(name -> !own.names().contains(name))
                    .forEach(name -> unlisted.add(zone + " " + name));
        }

        assertThat(unlisted).isEmpty();
    }

    private static void setZone(String zone) throws SQLException {
        Corpus.execute(postgres, "SET TimeZone = '" + zone + "'");
    }

    private static List<String> firstColumn(String sql) {
        return ((Answer.Table) Answer.of(postgres, Probe.of(sql)))
                .rows().stream().map(List::getFirst).toList();
    }
}
