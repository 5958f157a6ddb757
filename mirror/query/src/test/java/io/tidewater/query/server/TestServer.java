package io.tidewater.query.server;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterStatus;
import io.tidewater.base.Environment;
import io.tidewater.base.Metrics;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.engine.EngineLimits;
import io.tidewater.engine.QueryEngine;
import io.tidewater.follow.Mirror;
import io.tidewater.maintained.MaintainedQueries;
import io.tidewater.maintained.Policy;
import io.tidewater.pgwire.server.PgServer;
import io.tidewater.pgwire.server.ServerOptions;
import io.tidewater.query.access.Users;
import io.tidewater.table.access.AccessStore;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.ResultRows;
import io.tidewater.testkit.SeededEnvironment;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;

/** A query node's sessions and engine over a {@link ScriptedMirror}. */
public final class TestServer implements AutoCloseable {
    static final TableSchema NUMBERS = numbers(1, "numbers");

    private static final String PASSWORD = "owner";

    final MemoryStore store = new MemoryStore();
    final FaultyStore wayToStore = new FaultyStore(store);
    final AccessStore access = new AccessStore(wayToStore, Environment.SYSTEM);
    /** Stands still unless a test sleeps on it. */
    final SeededEnvironment accessClock = new SeededEnvironment(1);

    public final ScriptedMirror mirror = new ScriptedMirror(accessClock, store);
    final AtomicReference<Duration> silenceAtWriters = new AtomicReference<>(Duration.ZERO);
    final Users users = new Users(
            PASSWORD, access, mirror, silenceAtWriters::get, accessClock, Duration.ofMinutes(1), Duration.ofMinutes(1));
    final QueryEngine engine;
    public final Metrics metrics;

    private final QueryBackend backend;
    private final PgServer server;

    public TestServer(Path dir, Map<String, String> settings) {
        this(dir, settings, false, Optional.empty());
    }

    /** Its sessions wait on {@link #accessClock}, so their patience costs no time. */
    public static TestServer onSeededClock(Path dir, Map<String, String> settings) {
        return new TestServer(dir, settings, true, Optional.empty());
    }

    /** Its queries read this mirror in place of the scripted one. */
    static TestServer over(Mirror served, Path dir, Map<String, String> settings) {
        return new TestServer(dir, settings, false, Optional.of(served));
    }

    private TestServer(Path dir, Map<String, String> settings, boolean seededClock, Optional<Mirror> other) {
        Mirror served = other.orElse(mirror);
        Environment environment = seededClock ? accessClock : Environment.SYSTEM;
        var self = new NodeSpec("query-1", Role.QUERY, "127.0.0.1", 0, dir);
        var context = new NodeContext(ClusterConfig.generate(List.of(self), settings), self, false, environment);
        metrics = context.metrics();
        engine = new QueryEngine(EngineLimits.of(context), context.metrics());
        backend = new QueryBackend(
                context,
                served,
                engine,
                new MaintainedQueries(served, new MemoryStore(), Environment.SYSTEM, Policy.of(context)),
                users,
                QueryPeers.NONE,
                () -> ClusterStatus.of(
                        List.of(ClusterStatus.NodeStatus.of(self, DescriptionWait.report(context.config(), mirror)))));
        server = PgServer.start(ServerOptions.on(self.host(), 0).withThreads(QueryBackend.sessionThreads()), backend);
    }

    static TableSchema numbers(int id, String name) {
        var column = new Column(1, "n", ColumnType.of(ColumnType.Kind.BIGINT), false);
        return new TableSchema(id, 1, "public", name, List.of(column), List.of(1));
    }

    /** Makes the table {@code numbers} hold 1 to {@code count}. */
    public void commitNumbers(int count) {
        mirror.commit(
                NUMBERS,
                RowBlock.of(LongVector.of(LongStream.rangeClosed(1, count).toArray())));
    }

    public Connection connect() throws SQLException {
        return connect("live", ClusterConfig.OWNER, PASSWORD);
    }

    Connection connectWith(String options) throws SQLException {
        return connect("live?" + options, ClusterConfig.OWNER, PASSWORD);
    }

    Connection connect(String database, String user, String password) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + server.port() + "/" + database, user, password);
    }

    /** Each row as its columns' text, joined by {@code |}. */
    public static List<String> rows(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.execute(sql) ? ResultRows.of(statement.getResultSet()) : List.of();
        }
    }

    /** The SQLSTATE with which a statement fails, or null if it does not. */
    public static String failure(Connection connection, String sql) {
        SQLException error = catchThrowableOfType(SQLException.class, () -> rows(connection, sql));
        return error == null ? null : error.getSQLState();
    }

    @Override
    public void close() {
        server.close();
        backend.close();
        engine.close();
    }
}
