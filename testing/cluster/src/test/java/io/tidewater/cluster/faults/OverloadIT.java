package io.tidewater.cluster.faults;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.Threads;
import io.tidewater.cluster.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The promised limits of time under load. {@code scripts/test} runs it after all else, since a starved machine misses them.
 * To see that, confine the run to one core with {@code taskset}, and set {@code overload.clients} to thousands.
 */
@SuppressWarnings("NullAway.Init")
@Tag("alone")
class OverloadIT {
    private static final int ROWS = 100_000;
    private static final int ROWS_PER_INSERT = 5000;
    private static final int CLIENTS = Integer.getInteger("overload.clients", 60);
    private static final Duration FRESH = Duration.ofSeconds(30);
    private static final Duration LOAD = Duration.ofSeconds(2);
    private static final String LATE = "late under load";

    private static TestCluster cluster;

    @BeforeAll
    static void start(@TempDir Path dir) throws SQLException {
        cluster = TestCluster.small(dir, "--set", "query.memory_cache=1MB", "--set", "query.disk_cache=1MB");
        try (Connection source = cluster.source()) {
            update(
                    source,
                    "CREATE TABLE notes (id bigint PRIMARY KEY, note text); CREATE TABLE marks (name text PRIMARY KEY)");
            for (int first = 0; first < ROWS; first += ROWS_PER_INSERT) {
                update(
                        source,
                        IntStream.range(first, first + ROWS_PER_INSERT)
                                .mapToObj(id -> "(%d, '%0100d')".formatted(id, id))
                                .collect(Collectors.joining(", ", "INSERT INTO notes VALUES ", "")));
            }
            cluster.mirrorAfter("live", source).close();
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void scansLargerThanTheCachesEndInTime() {
        assertThat(scanWith(4)).as(LATE).isEmpty();
    }

    @Test
    void anOverloadedNodeFollowsTheLog() throws SQLException {
        CompletableFuture<Set<String>> load =
                CompletableFuture.supplyAsync(() -> scanWith(CLIENTS), Thread.ofPlatform()::start);
        Set<String> refusals;
        try {
            int marks = 0;
            do {
                assertThat(untilVisible("overloaded " + marks++, Instant.now()))
                        .as(LATE)
                        .isLessThan(FRESH);
            } while (!load.isDone());
        } finally {
            refusals = load.join();
        }

        assertThat(refusals).as(LATE).doesNotContain("57P03");
    }

    @Test
    void liveIsFreshSoonAfterARestartOfAllNodes() throws SQLException {
        cluster.local().killAll();
        Instant restarted = Instant.now();
        cluster.run("up").succeeded();

        assertThat(untilVisible("restarted", restarted)).as(LATE).isLessThan(FRESH);
    }

    /** The states of the statements that were refused for want of time or room. Each text is new, so that no cache answers it. */
    private static Set<String> scanWith(int clients) {
        Set<String> refusals = ConcurrentHashMap.newKeySet();
        Instant end = Instant.now().plus(LOAD);
        Threads.start("analyst", clients, client -> {
                    try (Connection live = cluster.mirror("live")) {
                        update(live, "SET statement_timeout = 15000");
                        int skipped = client;
                        do {
                            assertThat(rows(live, "SELECT sum(length(note)) FROM notes WHERE id <> " + skipped % ROWS))
                                    .containsExactly(Long.toString(100L * (ROWS - 1)));
                            skipped += clients;
                        } while (Instant.now().isBefore(end));
                    } catch (SQLException e) {
                        refusals.add(overloadState(e));
                    }
                })
                .join();
        return refusals;
    }

    private static Duration untilVisible(String mark, Instant since) throws SQLException {
        try (Connection source = cluster.source()) {
            update(source, "INSERT INTO marks VALUES ('%s')".formatted(mark));
            try (Connection live = cluster.mirrorAfter("live", source)) {
                assertThat(rows(live, "SELECT name FROM marks")).contains(mark);
            }
        } catch (SQLException e) {
            throw new AssertionError(LATE + ": " + overloadState(e), e);
        }
        return Duration.between(since, Instant.now());
    }

    /** Overload explains no other error. The driver gives 08001 when a login takes too long. */
    private static String overloadState(SQLException e) {
        assertThat(e.getSQLState()).as("%s", e).matches("57014|57P03|53...|08001");
        return e.getSQLState();
    }
}
