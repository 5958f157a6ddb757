package io.tidewater.query.server;

import static io.tidewater.query.server.TestServer.failure;
import static io.tidewater.query.server.TestServer.rows;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.pgwire.server.ScramVerifier;
import io.tidewater.query.access.CaptureSilence;
import io.tidewater.table.access.AccessBulletins;
import io.tidewater.table.access.AccessBulletins.Bulletin;
import io.tidewater.table.access.AccessStore;
import io.tidewater.table.access.Grantees;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.RelationAccess;
import io.tidewater.table.access.Role;
import io.tidewater.table.access.Selection;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.access.SourceAccess.Kind;
import io.tidewater.table.access.User;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node's first answer after a pause goes by what was revoked meanwhile. */
class WokenNodeTest {
    private static final long TABLE = 20_000;
    private static final long ANA = 20_001;
    private static final long OTHER = 20_002;
    private static final User USER = new User(
            UUID.randomUUID(), "ana", ScramVerifier.forPassword("secret").encoded(), "", Grants.AS_SOURCE);

    private TestServer server;

    @BeforeEach
    void start(@TempDir Path dir) {
        server = new TestServer(dir, Map.of());
        server.users.refresh();
        server.mirror.commit(
                new TableSchema(
                        1,
                        1,
                        "public",
                        "numbers",
                        TestServer.NUMBERS.columns(),
                        List.of(1),
                        Attributes.of(Map.of("oid", Long.toString(TABLE)))),
                RowBlock.of(LongVector.of(1)));
        server.mirror.describe(database(1, ANA));
        server.access.update(list -> list.with(USER));
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @ParameterizedTest
    @CsvSource({"applied, SELECT 1", "live, BEGIN ISOLATION LEVEL REPEATABLE READ"})
    void anOldPositionIsReadByThePrivilegesThatAReadOfLiveWouldFind(String database, String opening)
            throws SQLException {
        try (Connection session = server.connect(database, "ana", "secret")) {
            rows(session, opening);
            assertThat(rows(session, "TABLE numbers")).containsExactly("1");

            server.mirror.beforeReadOfLive = () -> server.mirror.describe(database(2, OTHER));

            assertThat(failure(session, "TABLE numbers")).isEqualTo("42501");
        }
    }

    @Test
    void aGrantThatWasRevokedHereIsGone() throws SQLException {
        try (Connection session = server.connect("live", "ana", "secret")) {
            new AccessStore(server.store, Environment.SYSTEM).update(list -> list.with(USER.withGrants(Grants.NONE)));
            pause();

            assertThat(failure(session, "TABLE numbers")).isEqualTo("42501");
        }
    }

    @Test
    void aBulletinHoldsUntilALaterLookIsPublishedAndOnlyInItsOwnHistory() throws SQLException {
        var bulletins = new AccessBulletins(server.store, Environment.SYSTEM);
        try (Connection session = server.connect("live", "ana", "secret")) {
            bulletins.post(new Bulletin(3, 0, record(OTHER)));
            server.mirror.describe(database(2, ANA));
            pause();
            assertThat(failure(session, "TABLE numbers")).isEqualTo("42501");

            server.mirror.describe(database(4, ANA));
            assertThat(rows(session, "TABLE numbers")).containsExactly("1");

            bulletins.post(new Bulletin(5, 0, record(OTHER).with(SourceAccess.IDENTITY, Optional.of("another"))));
            pause();
            assertThat(rows(session, "TABLE numbers")).containsExactly("1");
            assertThat(bulletins.numbers()).containsExactly(5L);
        }
    }

    @Test
    void whoeverReadsByTheSourcesPrivilegesIsRefusedOnceCaptureHasBeenSilentForTheTimeOut() throws SQLException {
        server.access.update(list -> list.with(new User(
                UUID.randomUUID(), "bo", USER.passwordVerifier(), "", new Grants(Selection.ALL, Selection.NONE))));
        try (Connection ana = server.connect("live", "ana", "secret");
                Connection granted = server.connect("live", "bo", "secret");
                Connection owner = server.connect()) {
            server.accessClock.sleep(Duration.ofSeconds(59));
            assertThat(rows(ana, "TABLE numbers")).containsExactly("1");

            server.accessClock.sleep(Duration.ofSeconds(1));
            assertThat(failure(ana, "TABLE numbers")).isEqualTo("55000");
            assertThat(failure(ana, "SELECT count(*) FROM information_schema.tables"))
                    .isEqualTo("55000");
            assertThat(rows(granted, "TABLE numbers")).containsExactly("1");
            assertThat(rows(owner, "TABLE numbers")).containsExactly("1");

            server.mirror.describe(database(1, ANA));
            assertThat(rows(ana, "TABLE numbers")).containsExactly("1");
        }
    }

    @Test
    void aBulletinIsASignOfCaptureOnlyIfItIsNewAndOfTheHistoryThatIsServed() throws SQLException {
        var bulletins = new AccessBulletins(server.store, Environment.SYSTEM);
        try (Connection ana = server.connect("live", "ana", "secret")) {
            bulletins.post(new Bulletin(2, nowMillis(), record(ANA)));
            server.accessClock.sleep(Duration.ofMinutes(5));
            assertThat(failure(ana, "TABLE numbers")).isEqualTo("55000");

            bulletins.post(new Bulletin(3, nowMillis(), record(ANA)));
            pause();
            assertThat(rows(ana, "TABLE numbers")).containsExactly("1");

            server.accessClock.sleep(Duration.ofSeconds(45));
            bulletins.post(
                    new Bulletin(4, nowMillis(), record(ANA).with(SourceAccess.IDENTITY, Optional.of("another"))));
            pause();
            assertThat(failure(ana, "TABLE numbers")).isEqualTo("55000");
        }
    }

    @Test
    void aNodeThatStartsWhileCaptureIsDownGoesByTheAgeOfTheLastCommit() {
        var silence =
                new CaptureSilence(server.mirror, server.access.bulletins(), server.accessClock, Duration.ofMinutes(1));
        assertThat(silence.hasLasted()).isTrue();

        server.mirror.describe(database(1, ANA));
        assertThat(silence.hasLasted()).isFalse();
    }

    private long nowMillis() {
        return server.accessClock.now().toEpochMilli();
    }

    private void pause() {
        server.accessClock.sleep(Duration.ofSeconds(10));
    }

    private static Attributes database(long look, long reader) {
        return Attributes.NONE
                .withTopic(SourceAccess.TOPIC, record(reader))
                .withTopic(AccessBulletins.TOPIC, Attributes.of(Map.of(AccessBulletins.NUMBER, Long.toString(look))));
    }

    private static Attributes record(long reader) {
        return Attributes.of(Map.of(
                SourceAccess.IDENTITY,
                "first",
                Kind.ROLE.entry(ANA),
                Json.text(new Role(ANA, "ana", false, false, true, true, true, false, true, -1, Map.of(), List.of())),
                Kind.RELATION.entry(TABLE),
                Json.text(
                        new RelationAccess(2200, 10, Grantees.of(reader), Map.of(), false, false, false, List.of()))));
    }
}
