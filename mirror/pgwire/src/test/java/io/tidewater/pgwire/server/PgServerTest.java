package io.tidewater.pgwire.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.MemoryAccount;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Programs;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

@Timeout(60)
class PgServerTest {
    private final ScratchBackend backend = new ScratchBackend();
    private PgServer server = PgServer.start(ServerOptions.on("127.0.0.1", 0).withMaxConnections(3), backend);

    @AfterEach
    void everythingIsClosed() {
        server.close();
        assertThat(backend.openSessions).hasValue(0);
        assertThat(backend.openResults).hasValue(0);
    }

    @Test
    void aWrongPasswordAndAnUnknownUserFailAlike() {
        assertFails("28P01", () -> DriverManager.getConnection(url(""), "ann", "guess"));
        assertFails("28P01", () -> DriverManager.getConnection(url(""), "bob", ScratchBackend.PASSWORD));
    }

    @Test
    void refusesAConnectionThatGetsNoThreadAndServesTheNext() throws Exception {
        var threadsLeft = new AtomicBoolean();
        server.close();
        server = PgServer.start(
                ServerOptions.on("127.0.0.1", 0).withThreads(task -> {
                    if (!threadsLeft.getAndSet(true)) {
                        throw new OutOfMemoryError("unable to create native thread");
                    }
                    return new Thread(task);
                }),
                backend);

        try (var refused = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
            refused.setSoTimeout(30_000);
            assertThat(refused.getInputStream().readAllBytes()).asString(UTF_8).contains("53300");
        }
        try (Connection served = connect("")) {
            assertThat(served.isClosed()).isFalse();
        }
    }

    @Test
    void aLargeRowIsCountedUntilItHasLeft() throws SQLException {
        long usual = MemoryAccount.CLIENTS.limitBytes();
        try (Connection client = connect("")) {
            MemoryAccount.CLIENTS.limitTo(MemoryAccount.CLIENTS.usedBytes() + (8 << 20));
            backend.notes.addAll(Collections.nCopies(10, List.of("1", "x".repeat(1 << 20))));
            run(client, "table");

            backend.notes.add(List.of("2", "x".repeat(9 << 20)));
            assertFails("53200", () -> run(client, "table"));
        } finally {
            MemoryAccount.CLIENTS.limitTo(usual);
        }
    }

    @Test
    void aCancelThatPreparingOverlooksStillEndsThatStatementAlone() throws SQLException {
        for (String mode : List.of("simple", "extended")) {
            try (Connection client = connect("preferQueryMode=" + mode)) {
                assertFails("57014", () -> run(client, "overlook"));
                run(client, "table");
            }
        }
    }

    @Test
    void twoServersGiveTheirSessionsDifferentIds() throws SQLException {
        int first;
        try (Connection client = connect("")) {
            first = client.unwrap(PGConnection.class).getBackendPID();
        }
        server.close();
        server = PgServer.start(ServerOptions.on("127.0.0.1", 0), backend);

        try (Connection client = connect("")) {
            assertThat(client.unwrap(PGConnection.class).getBackendPID())
                    .isPositive()
                    .isNotEqualTo(first);
        }
    }

    @Test
    void dismissesClientsBetweenTheirTransactionsUntilItAdmitsThemAgain() throws SQLException {
        try (Connection idle = connect("");
                Connection busy = connect("")) {
            busy.setAutoCommit(false);
            run(busy, "table");

            server.dismissClients(new PgException(SqlState.CANNOT_CONNECT_NOW, "go elsewhere"));

            Eventually.until(
                    "the idle session has ended", () -> server.clients().size() == 1);
            assertThat(idle.isValid(30)).isFalse();
            assertFails("57P03", () -> connect(""));
            run(busy, "table");
            busy.commit();
            assertThat(busy.isValid(30)).isFalse();
        }
        server.admitClients();
        try (Connection later = connect("")) {
            assertThat(later.isValid(30)).isTrue();
        }
    }

    @Test
    void endsOnlyTheTransactionsThatBeganAfterAMoment() throws SQLException {
        try (Connection earlier = connect("");
                Connection later = connect("")) {
            run(earlier, "BEGIN");
            long moment = System.nanoTime();
            run(later, "BEGIN");
            run(earlier, "table");

            server.endTransactionsSince(moment);

            assertThat(earlier.isValid(30)).isTrue();
            assertThat(later.isValid(30)).isFalse();
        }
    }

    @Test
    void aDrainWaitsForOpenTransactionsAndNotForIdleSessions() throws SQLException {
        try (var _ = connect("");
                Connection busy = connect("")) {
            run(busy, "BEGIN");

            var drained =
                    CompletableFuture.runAsync(() -> server.drain(Duration.ofDays(1)), Thread::startVirtualThread);

            Eventually.until(
                    "the idle session has ended", () -> server.clients().size() == 1);
            run(busy, "table");
            assertThat(drained).isNotDone();
            run(busy, "COMMIT");
            drained.join();
        }
    }

    @Test
    void refusesConnectionsPastTheLimit() throws SQLException {
        try (var _ = connect("");
                var _ = connect("");
                var _ = connect("")) {
            assertFails("53300", () -> connect(""));
        }
    }

    @Test
    void commitsPipelinedBatchesWholeOrNotAtAll() throws SQLException {
        try (Connection connection = connect("");
                PreparedStatement insert = connection.prepareStatement("insert ?, ?")) {
            connection.setAutoCommit(false);
            for (int id = 0; id < 5000; id++) {
                insert.setInt(1, id);
                insert.setString(2, id % 2 == 0 ? null : "note " + id);
                insert.addBatch();
            }
            assertThat(insert.executeBatch()).hasSize(5000).containsOnly(1);
            assertThat(backend.notes).isEmpty();
            connection.commit();
            assertThat(backend.notes).hasSize(5000).endsWith(List.of("4999", "note 4999"));

            insert.execute();
            assertFails("42601", () -> run(connection, "nonsense"));
            assertFails("25P02", insert::execute);
            connection.rollback();
            assertThat(backend.notes).hasSize(5000);

            connection.setAutoCommit(true);
            insert.setInt(1, -1);
            assertFails("53000", insert::execute);
            assertThat(connection.isValid(5)).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"prepareThreshold=0", "prepareThreshold=-1"})
    void carriesValuesInTextAndBinary(String option) throws SQLException {
        try (Connection connection = connect(option)) {
            assertEchoes(connection, "bigint", Long.MIN_VALUE);
            assertEchoes(connection, "numeric(12,2)", new BigDecimal("-1234.50"));
            assertEchoes(connection, "numeric(38,10)", new BigDecimal("1234567890123456789012.0000000001"));
            assertEchoes(connection, "float8", 1e-300);
            assertEchoes(connection, "uuid", new UUID(-1, 7));
            assertEchoes(connection, "date", LocalDate.of(-43, 3, 15));
            assertEchoes(connection, "timestamp", Timestamp.valueOf("1969-12-31 23:59:59.000001"));
            assertEchoes(connection, "timestamptz", OffsetDateTime.parse("2024-03-09T01:02:03.456Z"));
            assertEchoes(connection, "text", "é".repeat(100_000));
        }
    }

    @Test
    void carriesAValueOf64Megabytes() throws SQLException {
        byte[] large = new byte[64 << 20];
        new SplittableRandom(1).nextBytes(large);
        try (Connection connection = connect("");
                PreparedStatement echo = connection.prepareStatement("echo bytea ?")) {
            echo.setBytes(1, large);
            ResultSet rows = echo.executeQuery();
            assertThat(rows.next() && Arrays.equals(rows.getBytes(1), large)).isTrue();
        }
    }

    @Test
    void suspendsPortalsAndClosesThemWithTheTransaction() throws SQLException {
        try (Connection connection = connect("")) {
            connection.setAutoCommit(false);
            Statement statement = connection.createStatement();
            statement.setFetchSize(7);
            ResultSet rows = statement.executeQuery("count");
            for (int expected = 1; expected <= 100; expected++) {
                assertThat(rows.next() ? rows.getLong(1) : -1).isEqualTo(expected);
                assertThat(value(connection, "select 1")).isEqualTo("1");
            }
            assertThat(backend.openResults).hasValue(1);
            connection.commit();
            assertThat(backend.openResults).hasValue(0);
        }
    }

    @Test
    void aDriverPreparesAnewWhenTheColumnsChange() throws SQLException {
        try (Connection connection = connect("prepareThreshold=1");
                PreparedStatement select = connection.prepareStatement("table notes")) {
            assertThat(select.executeQuery().getMetaData().getColumnCount()).isEqualTo(2);
            backend.noteFields = ScratchBackend.NOTE_FIELDS.subList(0, 1);
            assertThat(select.executeQuery().getMetaData().getColumnCount()).isEqualTo(1);
        }
    }

    @Test
    void cancelsOnRequestAndOnTimeout() throws Exception {
        try (Connection connection = connect("");
                ExecutorService other = Executors.newSingleThreadExecutor()) {
            Future<?> cancel = other.submit(() -> {
                backend.waiting.acquire();
                connection.unwrap(PGConnection.class).cancelQuery();
                return null;
            });
            assertFails("57014", () -> run(connection, "wait"));
            cancel.get();
            run(connection, "SET statement_timeout = '50ms'");
            assertFails("57014", () -> run(connection, "wait"));
            assertThat(value(connection, "SHOW statement_timeout")).isEqualTo("50ms");
        }
    }

    @Test
    void dropsAClientThatIdlesInATransaction() throws SQLException {
        try (Connection connection = connect("options=-c%20idle_in_transaction_session_timeout=50")) {
            run(connection, "BEGIN");
            Eventually.until("the session ends", () -> backend.openSessions.get() == 0);
        }
    }

    @Test
    void settingsFollowTransactions() throws SQLException {
        backend.neverWrites = true;
        try (Connection connection = connect("")) {
            run(connection, "SET TIME ZONE 'europe/paris'; BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT a");
            run(connection, "SET application_name = lost");
            assertFails("42704", () -> run(connection, "SET tidewater.typo = 1"));
            run(connection, "ROLLBACK TO a; SET LOCAL search_path = elsewhere");
            assertThat(value(connection, "SHOW TRANSACTION ISOLATION LEVEL")).isEqualTo("repeatable read");
            assertThat(value(connection, "SHOW search_path")).isEqualTo("elsewhere");
            run(connection, "COMMIT");
            assertThat(value(connection, "SHOW search_path")).isEqualTo("\"$user\", public");
            assertThat(connection.unwrap(PGConnection.class).getParameterStatuses())
                    .containsEntry("TimeZone", "Europe/Paris")
                    .doesNotContainValue("lost");
            assertFails("0A000", () -> run(connection, "SET IntervalStyle = iso_8601"));
            assertFails("22023", () -> run(connection, "SET TimeZone = 'Mars/Olympus'"));
        }
    }

    @Test
    void aFailedCopyLeavesNothingAndTheConnectionUsable() throws Exception {
        try (Connection connection = connect("")) {
            CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
            assertFails(
                    "22P02",
                    () -> copy.copyIn(
                            "copy notes from stdin", new StringReader("1\ta\nx\tb\n" + "2\tc\n".repeat(100_000))));
            assertThat(copy.copyIn(
                            "copy notes from stdin csv header",
                            new StringReader("\ufeffid,body\r\n1,\"a\nb\"\r\n2,\r\n")))
                    .isEqualTo(2);
            var out = new StringWriter();
            copy.copyOut("copy notes to stdout", out);
            assertThat(out).hasToString("1\ta\\nb\n2\t\\N\n");
        }
    }

    @Test
    void servesPsqlOverTls(@TempDir Path folder) throws Exception {
        server.close();
        server = PgServer.start(ServerOptions.on("127.0.0.1", 0).withTls(selfSigned(folder)), backend);
        Path file = Files.writeString(folder.resolve("notes.csv"), "1,one\n2,\"t,wo\"\n");
        String url = "postgresql://ann:p%C3%A4ssword@127.0.0.1:" + server.port()
                + "/db?sslmode=require&channel_binding=require&target_session_attrs=read-write";
        assertThat(Programs.run(List.of(
                        "psql",
                        "-XAt",
                        url,
                        "-c",
                        "\\copy notes from '" + file + "' csv",
                        "-c",
                        "select current_user; table notes")))
                .isEqualTo("COPY 2\nann\n1|one\n2|t,wo\n");
    }

    private static SSLContext selfSigned(Path folder) throws Exception {
        Path store = folder.resolve("keys.p12");
        String keytool =
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
        Programs.run(List.of(
                keytool,
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=localhost",
                "-storepass",
                "secret",
                "-keystore",
                store.toString()));
        var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(KeyStore.getInstance(store.toFile(), "secret".toCharArray()), "secret".toCharArray());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), null, null);
        return context;
    }

    private static void assertEchoes(Connection connection, String type, Object value) throws SQLException {
        try (PreparedStatement echo = connection.prepareStatement("echo " + type + " ?")) {
            echo.setObject(1, value);
            ResultSet rows = echo.executeQuery();
            assertThat(rows.next()).isTrue();
            assertThat((Object) rows.getObject(1, value.getClass())).isEqualTo(value);
        }
    }

    private static void assertFails(String state, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(state));
    }

    private static void run(Connection connection, String sql) throws SQLException {
        connection.createStatement().execute(sql);
    }

    private static String value(Connection connection, String sql) throws SQLException {
        ResultSet rows = connection.createStatement().executeQuery(sql);
        return rows.next() ? rows.getString(1) : null;
    }

    private Connection connect(String options) throws SQLException {
        return DriverManager.getConnection(url(options), "ann", ScratchBackend.PASSWORD);
    }

    private String url(String options) {
        return "jdbc:postgresql://127.0.0.1:" + server.port() + "/db?" + options;
    }
}
