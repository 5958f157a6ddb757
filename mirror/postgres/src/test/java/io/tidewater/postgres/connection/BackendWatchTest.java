package io.tidewater.postgres.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tidewater.base.Environment;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackendWatchTest {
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
    void aFrozenBackendIsGivenUpAndNeverRunsWhatItWasSent() throws Exception {
        try (SourceConnection link = watched(new AtomicInteger(Integer.MAX_VALUE));
                SourceConnection other = database.connect()) {
            long pid = link.number("SELECT pg_backend_pid()");
            Eventually.until(
                    "it rests",
                    () -> other.test("SELECT wait_event = 'ClientRead' FROM pg_stat_activity WHERE pid = ?", pid));
            signal("STOP", pid);
            try {
                assertThatExceptionOfType(DatabaseException.class)
                        .isThrownBy(() -> link.run("CREATE TABLE public.late ()"))
                        .matches(DatabaseException::isOfCircumstances);
            } finally {
                signal("CONT", pid);
            }

            Eventually.until(
                    "it has ended", () -> other.test("SELECT count(*) = 0 FROM pg_stat_activity WHERE pid = ?", pid));
            assertThat(other.test("SELECT to_regclass('public.late') IS NULL")).isTrue();
        }
    }

    @Test
    void oneThatLooksBusyIsGivenUpLaterAndTheNextGetsLonger() throws SQLException {
        var looks = new AtomicInteger(5);
        try (SourceConnection link = watched(looks)) {
            assertThatExceptionOfType(DatabaseException.class).isThrownBy(() -> link.run("SELECT pg_sleep(1000)"));
            assertThat(looks).hasValue(10);
        }
    }

    @Test
    void aWaitForALockGoesOn() throws SQLException {
        try (SourceConnection link = watched(new AtomicInteger(5));
                SourceConnection holder = database.connect()) {
            holder.run("SELECT pg_advisory_lock(1)");
            String sessions = "SELECT sum(sessions) FROM pg_stat_database";
            long before = holder.number(sessions);

            var waiter = CompletableFuture.supplyAsync(() -> link.number("SELECT 1 FROM pg_advisory_lock(1)"));
            Eventually.until(
                    "it has been looked at often", () -> waiter.isDone() || holder.number(sessions) > before + 9);
            holder.run("SELECT pg_advisory_unlock(1)");

            assertThat(waiter.join()).isOne();
        }
    }

    private static SourceConnection watched(AtomicInteger mostBusyLooks) throws SQLException {
        SourceConnection link = database.connect();
        BackendWatch.start(database, link, Duration.ofMillis(250), mostBusyLooks);
        return link;
    }

    private static void signal(String name, long pid) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(name, pid))
                        .start()
                        .waitFor())
                .isZero();
    }
}
