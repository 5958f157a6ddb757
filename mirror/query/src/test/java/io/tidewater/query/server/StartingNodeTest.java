package io.tidewater.query.server;

import static io.tidewater.query.server.TestServer.rows;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.pgsql.codec.ZoneDatabase;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgwire.server.ScramVerifier;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.Selection;
import io.tidewater.table.access.User;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Description;
import io.tidewater.table.schema.SessionDefaults;
import io.tidewater.testkit.KnownBug;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** A session that opens before its node has loaded the source's defaults gets them all the same. */
class StartingNodeTest {
    private static final String COUNT = "SELECT count(*) FROM numbers";

    private TestServer server;
    private Connection live;

    @BeforeEach
    void start(@TempDir Path dir) throws SQLException {
        server = TestServer.onSeededClock(dir, Map.of("source.url", "postgresql://me@db.example/shop"));
        server.commitNumbers(1);
        describe("repeatable read");
        server.mirror.starting = true;
        live = server.connect();
    }

    @AfterEach
    void stop() throws SQLException {
        live.close();
        server.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN",
                "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY; COMMIT; BEGIN",
                "BEGIN; SET default_transaction_isolation = 'read committed'",
                "BEGIN; SELECT count(*) FROM tidewater.nodes"
            })
    void aBlockIsOneReadIfItWouldBeAtTheSource(String begin) throws SQLException {
        rows(live, begin);
        assertThat(rows(live, COUNT)).containsExactly("1");
        server.commitNumbers(2);
        assertThat(rows(live, COUNT)).containsExactly("1");
    }

    @Test
    void aBlockMovesOnIfItWouldAtTheSource() throws SQLException {
        describe("read committed");
        rows(live, "BEGIN; SELECT 1");
        server.commitNumbers(2);
        assertThat(rows(live, COUNT)).containsExactly("2");
    }

    @Test
    void noStandInIsReportedForAPoolToKeep() throws SQLException {
        var connection = live.unwrap(PGConnection.class);
        assertThat(connection.getParameterStatus("DateStyle")).isEqualTo("ISO, (inherited)");
        assertThat(connection.getParameterStatus("IntervalStyle")).isEqualTo("(inherited)");
        rows(live, COUNT);
        assertThat(connection.getParameterStatus("DateStyle")).isEqualTo("ISO, DMY");
        assertThat(connection.getParameterStatus("IntervalStyle")).isEqualTo("iso_8601");
    }

    /** PgBouncer undoes one client's SET for the next by setting what its first connection reported. */
    @ParameterizedTest
    @CsvSource({
        "TimeZone, Asia/Tokyo, America/Los_Angeles",
        "DateStyle, 'ISO, MDY', 'ISO, DMY'",
        "IntervalStyle, sql_standard, iso_8601"
    })
    void settingWhatWasReportedBringsTheSourcesDefaultBack(String name, String other, String ofSource) {
        // The JDBC driver always sends a zone of its own.
        var settings = new SessionSettings(Convention.DEFINITIONS, Map.of());
        Map<String, String> reported = new HashMap<>();
        settings.markProvisional(true);
        settings.reportChanges(reported::put);
        assertThat(reported).containsKey(name);

        settings.inherit(Map.of(name, ofSource), Map.of(), ZoneDatabase.BUILT_IN);
        settings.markProvisional(false);
        settings.set(name, other, false);
        settings.set(name, reported.get(name), false);
        assertThat(settings.get(name)).isEqualTo(ofSource);
    }

    @Test
    void aPoolCanUndoAClientsIntervalStyle() throws SQLException {
        assertThat(live.unwrap(PGConnection.class).getParameterStatus("IntervalStyle"))
                .as("a value for a pool to set")
                .isNotNull();
    }

    @Test
    void aLoginWaitsForANodeThatIsAboutToBeReady() throws SQLException {
        server.mirror.starting = false;
        server.mirror.loadedNanos =
                server.accessClock.nanoTime() + Duration.ofSeconds(2).toNanos();
        try (Connection early = server.connect()) {
            assertThat(early.unwrap(PGConnection.class).getParameterStatus("IntervalStyle"))
                    .isEqualTo("iso_8601");
        }
    }

    @Test
    void aUsersPoolIsToldTheSourcesDefaultsHoweverLongTheStartTakes() throws SQLException {
        String verifier = ScramVerifier.forPassword("secret").encoded();
        server.access.update(list -> list.with(
                new User(UUID.randomUUID(), "portal", verifier, "", new Grants(Selection.ALL, Selection.NONE))));
        try (Connection early = server.connect("live", "portal", "secret")) {
            assertThat(early.unwrap(PGConnection.class).getParameterStatus("IntervalStyle"))
                    .isEqualTo("iso_8601");
        }
    }

    @Test
    @KnownBug(
            value = "A node that cannot load the mirror reports placeholders to the owner",
            failsWith = "what a pool keeps")
    void aPoolIsToldTheSourcesDefaults() throws SQLException {
        assertThat(live.unwrap(PGConnection.class).getParameterStatus("IntervalStyle"))
                .as("what a pool keeps")
                .isEqualTo("iso_8601");
    }

    @Test
    void showWaitsForTheDefaults() throws SQLException {
        assertThat(rows(live, "SHOW IntervalStyle")).containsExactly("iso_8601");
    }

    @Test
    void halfADateStyleKeepsTheSourcesOtherHalf() throws SQLException {
        rows(live, "SET DateStyle = ISO");
        assertThat(rows(live, "SELECT '1/2/2024'::date")).containsExactly("2024-02-01");
    }

    private void describe(String isolation) {
        Map<String, String> defaults = Map.of(
                "default_transaction_isolation", isolation, "DateStyle", "ISO, DMY", "IntervalStyle", "iso_8601");
        server.mirror.describe(Attributes.NONE
                .withTopic(SessionDefaults.TOPIC, new SessionDefaults("me", defaults, Map.of(), Map.of()).toTopic())
                .withTopic(Description.TOPIC, Description.WHOLE));
    }
}
