package io.tidewater.postgres.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Environment;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A command or node that freezes keeps no snapshot or lock. */
class AbandonedTransactionTest {
    private static TestPostgres postgres;
    private static SourceDatabase database;

    @BeforeAll
    static void start() {
        postgres = TestPostgres.start(18);
        database = new SourceDatabase(
                SourceUrl.parse(postgres.url("postgres")), "tidewater_test", "", Optional.empty(), Environment.SYSTEM);
    }

    @AfterAll
    static void stop() throws IOException {
        postgres.close();
    }

    @Test
    void theServerMayEndEveryKindOfSession() {
        try (var links = new SourceConnections(database)) {
            assertThat(List.of(
                            links.connect(),
                            links.connect(Duration.ofMinutes(1)),
                            links.connectForDecoding(Map.of()),
                            links.connectForReplication(Map.of())))
                    .allMatch(
                            link -> link.test("SELECT current_setting('idle_in_transaction_session_timeout') = '15s'"));
        }
    }

    @Test
    void aTransactionThatWaitsForOtherWorkKeepsSpeakingEvenAfterAFailure() {
        try (SourceConnection link = database.connect();
                SourceConnection observer = database.connect()) {
            long process = link.number("SELECT pg_backend_pid()");
            link.run("BEGIN; SAVEPOINT start");
            link.keepAlive();
            assertThatThrownBy(() -> link.run("SELECT 1 / 0")).isInstanceOf(DatabaseException.class);
            awaitStatement(observer, process);
            link.run("ROLLBACK TO start");
            awaitStatement(observer, process);
        }
    }

    private static void awaitStatement(SourceConnection observer, long process) {
        String now = observer.one("SELECT clock_timestamp()::text", row -> row.getString(1));
        Eventually.until(
                "it has sent a statement",
                () -> observer.test(
                        "SELECT state_change > ?::timestamptz AND query = 'SELECT' FROM pg_stat_activity WHERE pid = ?",
                        now,
                        process));
    }
}
