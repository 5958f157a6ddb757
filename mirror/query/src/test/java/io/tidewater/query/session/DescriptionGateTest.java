package io.tidewater.query.session;

import static io.tidewater.query.server.TestServer.failure;
import static io.tidewater.query.server.TestServer.rows;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.query.server.TestServer;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Description;
import io.tidewater.table.schema.SessionDefaults;
import io.tidewater.table.schema.SourceRole;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads of what an earlier release stored, which has no attributes. */
class DescriptionGateTest {
    private static final String URL = "postgresql://me@db.example/shop";
    private static final String COUNT = "SELECT count(*) FROM numbers";
    private static final Attributes DESCRIBED = Attributes.NONE
            .withTopic(
                    SessionDefaults.TOPIC,
                    new SessionDefaults("me", Map.of("search_path", "sales"), Map.of(), Map.of()).toTopic())
            .withTopic(Description.TOPIC, Description.WHOLE);

    @TempDir
    Path dir;

    @Test
    void aQueryWaitsAndThenHasTheSourcesMeaning() throws SQLException {
        try (var server = start(Map.of("source.url", URL));
                Connection live = server.connect()) {
            rows(live, "SET default_transaction_isolation = 'repeatable read'");
            var looks = new AtomicInteger();
            server.mirror.beforeRead = () -> {
                if (looks.incrementAndGet() == 3) {
                    server.mirror.describe(DESCRIBED);
                }
            };
            assertThat(failure(live, COUNT))
                    .as("public is not on the source's path")
                    .isEqualTo("42P01");
        }
    }

    @Test
    void onlyProbesAndTheStatusAreAnsweredMeanwhile() throws SQLException {
        try (var server = start(Map.of("source.url", URL));
                Connection live = server.connect()) {
            assertThat(rows(live, "SELECT 1")).containsExactly("1");
            assertThat(rows(live, "SELECT count(*) FROM tidewater.nodes")).containsExactly("1");
            rows(live, "SET statement_timeout = 200");
            for (String query : List.of(COUNT, "SELECT 'a' < 'B'", "SELECT generated FROM numbers")) {
                assertThat(failure(live, query)).as(query).isEqualTo("57014");
            }
        }
    }

    @Test
    void theStatusNamesTheWait() throws SQLException {
        try (var server = start(Map.of("source.url", URL));
                Connection live = server.connect()) {
            assertThat(rows(live, "SELECT * FROM tidewater.nodes").toString())
                    .as("the cause of the wait")
                    .contains("describe");
            assertThat(rows(live, "SELECT serving FROM tidewater.nodes")).containsExactly("t");

            server.mirror.describe(DESCRIBED);
            assertThat(rows(live, "SELECT * FROM tidewater.nodes").toString()).doesNotContain("describe");
        }
    }

    @Test
    void aReadThatFallsBeforeTheDescriptionIsRefused() throws SQLException {
        try (var server = start(Map.of("source.url", URL));
                Connection live = server.connect()) {
            live.setAutoCommit(false);
            live.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            server.mirror.describe(DESCRIBED);
            server.mirror.beforeRead = () -> server.mirror.describe(Attributes.NONE);
            assertThat(failure(live, "SELECT count(*) FROM public.numbers")).isEqualTo("55000");
        }
    }

    @Test
    void aTransactionFixedBeforeTheDescriptionIsRefusedAtOnce() throws SQLException {
        try (var server = start(Map.of("source.url", URL));
                Connection live = server.connect()) {
            rows(live, "SET statement_timeout = '20s'");
            live.setAutoCommit(false);
            live.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            rows(live, "SELECT tidewater_position()");
            server.mirror.describe(DESCRIBED);
            assertThat(failure(live, "SELECT count(*) FROM public.numbers")).isEqualTo("55000");

            live.rollback();
            assertThat(rows(live, "SELECT count(*) FROM public.numbers")).containsExactly("1");
        }
    }

    @Test
    void whatTheThirdReleaseDescribedIsServed() throws SQLException {
        try (var server = start(Map.of("source.url", URL));
                Connection live = server.connect()) {
            server.mirror.describe(Attributes.NONE.withTopic(
                    SourceRole.TOPIC, Attributes.of(Map.of("", "{\"acts_as\": \"\", \"schemas\": []}"))));
            assertThat(rows(live, COUNT)).containsExactly("1");
        }
    }

    @Test
    void theBuiltInSourceNeedsNoDescription() throws SQLException {
        try (var server = start(Map.of());
                Connection live = server.connect()) {
            assertThat(rows(live, "SELECT 'a' < 'B' FROM numbers")).containsExactly("f");
        }
    }

    private TestServer start(Map<String, String> settings) {
        var server = new TestServer(dir, settings);
        server.commitNumbers(1);
        return server;
    }
}
