package io.tidewater.query.server;

import static io.tidewater.query.server.TestServer.failure;
import static io.tidewater.query.server.TestServer.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.pgwire.server.ScramVerifier;
import io.tidewater.query.access.Users;
import io.tidewater.table.access.AccessStore;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.Selection;
import io.tidewater.table.access.User;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.SeededEnvironment;
import io.tidewater.testkit.Slow;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several people on one node: runaway queries, limits and grants. */
@Timeout(300)
@Slow
class SharingTest {
    /** It differs from session to session, so that none waits for the answer of another. */
    private static final String RUNAWAY =
            "SELECT max(a.n + b.n + c.n), pg_backend_pid() FROM numbers a, numbers b, numbers c";

    private static final Grants ALL_TABLES = new Grants(Selection.ALL, Selection.NONE);

    private TestServer server;
    private Connection owner;

    @BeforeEach
    void start(@TempDir Path dir) throws SQLException {
        server = new TestServer(
                dir,
                Map.of(
                        "query.java_rows",
                        "0",
                        "query.heavy_queries",
                        "1",
                        "query.heavy_threads",
                        "2",
                        "query.heavy_time",
                        "2s",
                        "query.memory",
                        "200MB",
                        "query.spill",
                        "100MB"));
        server.commitNumbers(100_000);
        owner = server.connect();
    }

    @AfterEach
    void stop() throws SQLException {
        owner.close();
        server.close();
    }

    @Test
    void runawayQueriesWaitOnlyForEachOtherAndCanBeListedAndCancelled() throws Exception {
        List<CompletableFuture<String>> runaways = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            runaways.add(runAway(server.connect()));
        }
        awaitLanes("long", "queued", "queued");

        assertThat(rows(owner, "SELECT count(*) FROM numbers WHERE n <= 7")).containsExactly("7");
        // Too large a result for the quick lane, and yet it need not wait for the long queries.
        assertThat(rows(owner, "SELECT n, n, n FROM numbers")).hasSize(100_000);

        for (String pid : rows(owner, "SELECT pid FROM tidewater.queries WHERE pid <> pg_backend_pid()")) {
            assertThat(rows(owner, "SELECT pg_cancel_backend(" + Integer.parseInt(pid) + ")"))
                    .containsExactly("t");
        }
        assertThat(runaways).map(CompletableFuture::join).containsOnly("57014");
    }

    @Test
    void oneUsersRunawaysLeaveAnotherUserAPlaceInEveryLane() throws Exception {
        addUser("ana", ALL_TABLES);
        List<CompletableFuture<String>> runaways = new ArrayList<>();
        for (int i = 0; i < 2; i++) {
            runaways.add(runAway(server.connect("live", "ana", "ana's password")));
        }
        awaitLanes("long", "queued");

        runaways.add(runAway(server.connect()));
        runaways.add(runAway(server.connect()));

        awaitLanes("long", "long", "queued", "queued");
        assertThat(rows(owner, "SELECT user_name FROM tidewater.queries WHERE lane = 'long'"))
                .containsExactlyInAnyOrder("ana", ClusterConfig.OWNER);
        for (String pid : rows(owner, "SELECT pid FROM tidewater.queries WHERE pid <> pg_backend_pid()")) {
            rows(owner, "SELECT pg_cancel_backend(" + Integer.parseInt(pid) + ")");
        }
        assertThat(runaways).map(CompletableFuture::join).containsOnly("57014");
    }

    @Test
    void sessionsOfTheTwoDatabasesShareNoTranslationThatNamesOne() throws SQLException {
        String sql = "SELECT count(*) FROM live.public.numbers WHERE n <= 7";
        rows(owner, "SET enable_seqscan = off");
        assertThat(rows(owner, sql)).containsExactly("7");

        try (Connection applied = server.connect("applied", ClusterConfig.OWNER, "owner")) {
            assertThat(failure(applied, sql)).isEqualTo("0A000");
        }
    }

    @Test
    void aQueryStopsWhenItsClientHasGone() throws Exception {
        Connection leaving = server.connect();
        CompletableFuture<String> runaway = runAway(leaving);
        awaitLanes("long");

        leaving.abort(Runnable::run);

        assertThat(runaway.join()).isEqualTo("08006");
        awaitLanes();
    }

    @Test
    void aTimeoutStopsAQueryAndLeavesTheSessionUsable() throws SQLException {
        rows(owner, "SET statement_timeout = 300");
        assertThat(failure(owner, RUNAWAY)).isEqualTo("57014");
        assertThat(failure(owner, "SELECT pg_sleep(3600)")).isEqualTo("57014");

        rows(owner, "RESET statement_timeout");
        assertThat(rows(owner, "SELECT count(*) FROM numbers")).containsExactly("100000");
    }

    @Test
    void aQueryLargerThanMemorySpillsAndOneLargerThanTheSpillLimitFails(@TempDir Path dir) throws SQLException {
        String pairs =
                "SELECT count(*) FROM (SELECT DISTINCT a.n, b.n AS m FROM numbers a, numbers b WHERE b.n <= %d) pairs";

        assertThat(rows(owner, pairs.formatted(70))).containsExactly("7000000");
        assertThat(failure(owner, pairs.formatted(2000))).isEqualTo("53200");
        assertThat(rows(owner, pairs.formatted(2))).containsExactly("200000");

        try (var diskless = new TestServer(
                        dir,
                        Map.of(
                                "query.java_rows",
                                "0",
                                "query.heavy_threads",
                                "2",
                                "query.memory",
                                "200MB",
                                "query.spill",
                                "0"));
                Connection connection = diskless.connect()) {
            diskless.commitNumbers(100_000);
            assertThat(failure(connection, pairs.formatted(70)))
                    .as("the first did need the disk")
                    .isEqualTo("53200");
        }
    }

    @Test
    void aFunctionThatMakesHugeStringsForEveryRowIsStopped() throws SQLException {
        assertThat(failure(owner, "SELECT max(length(repeat('x', 5000000 + n::int))) FROM numbers WHERE n <= 200"))
                .isEqualTo("53200");
        assertThat(rows(owner, "SELECT max(length(repeat('x', 5000000 + n::int))) FROM numbers WHERE n <= 20"))
                .containsExactly("5000020");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(length(body || n)) FROM documents, numbers",
                "SELECT count(DISTINCT upper(body || n)) FROM documents, numbers",
                "SELECT count(*) FROM (SELECT n, max(body) AS m FROM documents, numbers GROUP BY n) g WHERE length(m) > n",
                "SELECT body, n FROM documents, numbers",
                "SELECT length(string_agg(body, '')) FROM documents, numbers",
                "SELECT max(length(rpad(body, 17000000 + n::int))) FROM documents, numbers"
            })
    void copiesOfALargeValueFailTheirQueryAlone(String sql) throws SQLException {
        commitDocument(16 << 20);

        assertThat(failure(owner, sql)).isEqualTo("53200");

        assertThat(rows(owner, "SELECT length(body || n) FROM documents, numbers WHERE n = 1"))
                .containsExactly("16777217");
        Eventually.until(
                "the memory is given back",
                () -> server.metrics.gauges().get("engine_memory_bytes").longValue() < 64 << 20);
    }

    /** Each of these once ended the process, since they pass the quick lane's memory while Java fills a chunk. */
    @Test
    void stringsLargerThanALanesMemoryAreRead() throws SQLException {
        commitDocument(64 << 20);

        assertThat(rows(owner, "SELECT length(body) FROM documents")).containsExactly("67108864");
        assertThat(rows(owner, "SELECT length(repeat('x', 60000000 + n::int)) FROM numbers WHERE n = 1"))
                .containsExactly("60000001");
    }

    @Test
    void aUserSeesOnlyGrantedTablesAndOnlyWhileGranted() throws SQLException {
        server.mirror.commit(TestServer.numbers(2, "secrets"), RowBlock.of(LongVector.of(42)));
        User ana = addUser("ana", new Grants(Selection.ofTables(Set.of(1)), Selection.NONE));
        assertThat(rows(owner, "SELECT * FROM secrets")).containsExactly("42");

        assertThatThrownBy(() -> server.connect("live", "ana", "owner")).hasMessageContaining("password");
        try (Connection connection = server.connect("live", "ana", "ana's password")) {
            assertThat(rows(connection, "SELECT count(*) FROM numbers")).containsExactly("100000");
            for (String sql : List.of(
                    "SELECT * FROM secrets",
                    "SELECT * FROM \"numbers$changes\"",
                    "SELECT * FROM \"secrets$changes\"",
                    "SELECT (SELECT max(n) FROM secrets)",
                    "EXPLAIN SELECT * FROM secrets",
                    "COPY secrets TO STDOUT")) {
                assertThat(failure(connection, sql)).as(sql).isEqualTo("42501");
            }
            assertThat(rows(connection, "SELECT name FROM tidewater.tables")).containsExactly("numbers");
            assertThat(rows(connection, "SELECT tablename FROM pg_tables")).containsExactly("numbers");

            server.access.update(
                    list -> list.with(ana.withGrants(new Grants(Selection.ofTables(Set.of(2)), Selection.NONE))));
            assertThat(rows(connection, "SELECT * FROM secrets")).containsExactly("42");
            assertThat(failure(connection, "SELECT count(*) FROM numbers")).isEqualTo("42501");

            addUser("ana", ALL_TABLES);
            server.users.refresh();
            assertThat(failure(connection, "SELECT 1"))
                    .as("a new user of the same name")
                    .isEqualTo("28000");
        }
    }

    @Test
    void aUserNeitherSeesNorStopsTheQueriesOfOthers() throws SQLException {
        addUser("ana", ALL_TABLES);
        int ownersSession =
                Integer.parseInt(rows(owner, "SELECT pg_backend_pid()").getFirst());

        try (Connection ana = server.connect("live", "ana", "ana's password")) {
            assertThat(rows(ana, "SELECT usename FROM pg_stat_activity")).containsExactly("ana");
            assertThat(failure(ana, "SELECT pg_terminate_backend(" + ownersSession + ")"))
                    .isEqualTo("42501");
            assertThat(failure(
                            ana,
                            "SELECT pg_terminate_backend(pid - pid + " + ownersSession + ") FROM pg_stat_activity"))
                    .isEqualTo("42501");
        }
    }

    @Test
    void onlyTheOwnerReadsWhatAProblemIs() throws SQLException {
        addUser("ana", ALL_TABLES);
        server.mirror.problems = List.of("salaries has the value 12");

        try (Connection ana = server.connect("live", "ana", "ana's password")) {
            for (String sql :
                    List.of("SELECT problems FROM tidewater.status", "SELECT problems FROM pg_tidewater.nodes")) {
                assertThat(rows(owner, sql).getFirst()).contains("salaries");
                assertThat(rows(ana, sql).getFirst()).contains("only the owner").doesNotContain("salaries");
            }
        }
    }

    private void commitDocument(int bytes) {
        var column = new Column(1, "body", ColumnType.of(ColumnType.Kind.TEXT), false);
        server.mirror.commit(
                new TableSchema(2, 1, "public", "documents", List.of(column), List.of(1)),
                RowBlock.of(BytesVector.of("x".repeat(bytes))));
    }

    private User addUser(String name, Grants grants) {
        var user = new User(
                UUID.randomUUID(),
                name,
                ScramVerifier.forPassword(name + "'s password").encoded(),
                "",
                grants);
        server.access.update(list -> list.with(user));
        return user;
    }

    @Test
    void aNodeThatCannotConfirmGrantsServesOnlyTheOwner() throws SQLException {
        String count = "SELECT count(*) FROM numbers";
        User ana = addUser("ana", ALL_TABLES);
        try (Connection session = server.connect("live", "ana", "ana's password")) {
            rows(session, "SET tidewater.read_when_cut_off = on");
            rows(owner, "SET tidewater.read_when_cut_off = on");
            server.mirror.cutOff = true;
            server.wayToStore.follow((_, _) -> FaultyStore.Fault.REFUSED);
            new AccessStore(server.store, Environment.SYSTEM).update(list -> list.with(ana.withGrants(Grants.NONE)));

            server.accessClock.sleep(Duration.ofSeconds(59));
            server.users.refresh();
            assertThat(rows(session, count)).containsExactly("100000");

            server.accessClock.sleep(Duration.ofSeconds(1));
            assertThat(failure(session, count)).isEqualTo("57P03");
            assertThatThrownBy(() -> server.connect("live", "ana", "ana's password"))
                    .hasMessageContaining("cannot confirm your grants");
            assertThat(rows(owner, count)).containsExactly("100000");

            server.wayToStore.follow((_, _) -> FaultyStore.Fault.NONE);
            assertThat(failure(session, count)).isEqualTo("42501");
            assertThat(rows(session, "SELECT 1")).containsExactly("1");
        }
    }

    @Test
    void aLookAtTheUsersThatWasLeftOutIsMadeUpForBeforeTheNextQuery() throws SQLException {
        String count = "SELECT count(*) FROM numbers";
        User ana = addUser("ana", ALL_TABLES);
        try (Connection session = server.connect("live", "ana", "ana's password")) {
            assertThat(rows(session, count)).containsExactly("100000");
            new AccessStore(server.store, Environment.SYSTEM).update(list -> list.with(ana.withGrants(Grants.NONE)));

            server.users.refreshSeldom();

            assertThat(server.access.current().user("ana")).contains(ana);
            assertThat(failure(session, count)).isEqualTo("42501");
        }
    }

    @Test
    void aLoginDoesNotWaitOutASilentStore() {
        addUser("ana", ALL_TABLES);
        var users = new Users(
                "owner",
                server.access,
                server.mirror,
                () -> Duration.ZERO,
                Environment.SYSTEM,
                Duration.ofHours(1),
                Duration.ofHours(1));
        users.refresh();
        var back = new CompletableFuture<FaultyStore.Fault>();
        server.wayToStore.follow((_, _) -> back.join());
        try {
            assertThat(CompletableFuture.supplyAsync(() -> users.verifier("ana").isPresent(), Environment.SYSTEM.io()))
                    .succeedsWithin(Duration.ofMinutes(1))
                    .isEqualTo(true);
        } finally {
            back.complete(FaultyStore.Fault.NONE);
        }
    }

    @Test
    void aNodeThatKeepsFailingToReadTheUsersSaysSo() {
        var clock = new SeededEnvironment(1);
        var way = new FaultyStore(server.store);
        var users = new Users(
                "owner",
                new AccessStore(way, clock),
                server.mirror,
                () -> Duration.ZERO,
                clock,
                Duration.ofMinutes(1),
                Duration.ofMinutes(1));
        way.follow((_, _) -> FaultyStore.Fault.REFUSED);
        users.refresh();
        assertThat(users.reading().problem()).isEmpty();

        clock.sleep(Duration.ofSeconds(30));
        users.refresh();
        assertThat(users.reading().problem()).get().asString().startsWith("Cannot read the users");
        assertThat(users.reading().secondsSinceSuccess()).isGreaterThanOrEqualTo(30);

        way.follow((_, _) -> FaultyStore.Fault.NONE);
        users.refresh();
        assertThat(users.reading().problem()).isEmpty();
    }

    @Test
    void aNodeThatHasNeverReadTheUsersBlamesNoPassword() {
        var users = new Users(
                "owner",
                new AccessStore(server.wayToStore, Environment.SYSTEM),
                server.mirror,
                () -> Duration.ZERO,
                server.accessClock,
                Duration.ofMinutes(1),
                Duration.ofMinutes(1));
        addUser("ana", ALL_TABLES);
        server.wayToStore.follow((_, _) -> FaultyStore.Fault.REFUSED);
        assertThatThrownBy(() -> users.verifier("ana")).hasMessageContaining("cannot confirm your grants");
    }

    @Test
    void grantsOutlastAnOutageOfTheWholeStoreUntilTheLogMoves() throws SQLException {
        String count = "SELECT count(*) FROM numbers";
        addUser("ana", ALL_TABLES);
        try (Connection session = server.connect("live", "ana", "ana's password")) {
            server.wayToStore.follow((_, _) -> FaultyStore.Fault.REFUSED);
            server.silenceAtWriters.set(Duration.ofHours(1));
            for (int look = 0; look < 60; look++) {
                server.accessClock.sleep(Duration.ofSeconds(10));
                server.users.refresh();
                assertThat(rows(session, count)).containsExactly("100000");
            }
            for (int look = 0; look < 6; look++) {
                server.commitNumbers(1);
                server.accessClock.sleep(Duration.ofSeconds(10));
                server.users.refresh();
            }
            assertThat(failure(session, count)).isEqualTo("57P03");
        }
    }

    @Test
    void anOutageDoesNotRenewGrantsOnANodeThatLostTheStoreFirst() throws SQLException {
        addUser("ana", ALL_TABLES);
        try (Connection session = server.connect("live", "ana", "ana's password")) {
            server.wayToStore.follow((_, _) -> FaultyStore.Fault.REFUSED);
            server.accessClock.sleep(Duration.ofSeconds(10));
            server.commitNumbers(1);
            server.silenceAtWriters.set(Duration.ofHours(1));
            for (int look = 0; look < 5; look++) {
                server.users.refresh();
                server.accessClock.sleep(Duration.ofSeconds(10));
            }

            assertThat(failure(session, "SELECT count(*) FROM numbers")).isEqualTo("57P03");
        }
    }

    @Test
    void aLoneNodeThatIsCutOffFromAWorkingStoreServesOnlyTheOwner() throws SQLException {
        addUser("ana", ALL_TABLES);
        try (Connection session = server.connect("live", "ana", "ana's password")) {
            server.wayToStore.follow((_, _) -> FaultyStore.Fault.REFUSED);
            for (int look = 0; look < 6; look++) {
                server.accessClock.sleep(Duration.ofSeconds(10));
                server.users.refresh();
            }
            assertThat(failure(session, "SELECT count(*) FROM numbers")).isEqualTo("57P03");

            server.accessClock.sleep(Duration.ofMinutes(1));
            server.silenceAtWriters.set(Duration.ofMinutes(1));
            server.users.refresh();
            assertThat(failure(session, "SELECT count(*) FROM numbers"))
                    .as("in a later outage")
                    .isEqualTo("57P03");
        }
    }

    private static CompletableFuture<String> runAway(Connection connection) {
        return CompletableFuture.supplyAsync(() -> failure(connection, RUNAWAY), Environment.SYSTEM.io());
    }

    private void awaitLanes(String... lanes) throws Exception {
        String sql = "SELECT lane FROM tidewater.queries WHERE pid <> pg_backend_pid() ORDER BY 1";
        while (server.metrics.gauges().get("heavy_queries_total").intValue() < lanes.length
                || !rows(owner, sql).equals(List.of(lanes))) {
            Thread.sleep(20);
        }
    }
}
