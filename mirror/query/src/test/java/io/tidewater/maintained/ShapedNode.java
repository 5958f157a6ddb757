package io.tidewater.maintained;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterStatus;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.engine.EngineLimits;
import io.tidewater.engine.QueryEngine;
import io.tidewater.follow.Mirror;
import io.tidewater.objects.ObjectStore;
import io.tidewater.pgwire.server.PgServer;
import io.tidewater.pgwire.server.ServerOptions;
import io.tidewater.query.access.Users;
import io.tidewater.query.server.QueryBackend;
import io.tidewater.table.access.AccessStore;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.ResultRows;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.postgresql.PGStatement;

/** A query node that maintains whatever it can at once, and checks as many answers as it has time for. */
public final class ShapedNode implements AutoCloseable {
    /** Every build is long, takes as many rounds as it can, and is stored all the time.  */
    static final Policy.Builds PIECEMEAL = new Policy.Builds(0, 1, 1, Duration.ZERO, Duration.ofMillis(200), 200);

    public static final Policy EAGER = eager(Policy.Builds.USUAL);

    final MaintainedQueries shapes;
    private final QueryEngine engine;
    private final PgServer server;

    static Policy eager(Policy.Builds builds) {

        return new Policy(
                1L << 30,
                1000,
                0,
                1,
                Duration.ZERO,
                Duration.ZERO,
                Integer.MAX_VALUE,
                Duration.ofDays(1),
                Duration.ZERO,
                builds,
                Duration.ofDays(1));
    }

    ShapedNode(Path dir, Mirror mirror, ObjectStore checkpoints, Policy policy, Environment clock) {
        var self = new NodeSpec("query-1", Role.QUERY, "127.0.0.1", 0, dir);
        var context = new NodeContext(ClusterConfig.generate(List.of(self), Map.of()), self, false, Environment.SYSTEM);
        engine = new QueryEngine(EngineLimits.of(context), context.metrics());
        shapes = new MaintainedQueries(mirror, checkpoints, clock, policy);
        server = PgServer.start(
                ServerOptions.on(self.host(), 0).withThreads(QueryBackend.sessionThreads()),
                new QueryBackend(
                        context,
                        mirror,
                        engine,
                        shapes,
                        new Users(
                                "owner",
                                new AccessStore(new MemoryStore(), Environment.SYSTEM),
                                mirror,
                                () -> Duration.ZERO,
                                Environment.SYSTEM,
                                Duration.ofMinutes(1),
                                Duration.ofMinutes(1)),
                        QueryPeers.NONE,
                        () -> ClusterStatus.of(List.of())));
    }

    Connection connect(String database) throws SQLException {
        // Java would answer for so few rows, and ask no shape.
        return QueryExecutor.DUCKDB.chosenIn(DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/%s".formatted(server.port(), database), ClusterConfig.OWNER, "owner"));
    }

    long hits() {
        return shapes.reports().stream().mapToLong(KeptShape.Report::hits).sum();
    }

    /** The rows, or the SQLSTATE of the error. */
    static List<String> outcome(Connection connection, String sql, List<?> parameters) {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            // Otherwise the driver prints a float in one of two ways, by how often it has run the statement since any
            // DDL.
            statement.unwrap(PGStatement.class).setPrepareThreshold(0);
            for (int i = 0; i < parameters.size(); i++) {
                Object value = parameters.get(i);
                statement.setObject(i + 1, value == null ? null : value.toString(), Types.OTHER);
            }
            return statement.execute() ? ResultRows.of(statement.getResultSet()) : List.of();
        } catch (SQLException e) {
            return List.of("ERROR " + e.getSQLState());
        }
    }

    @Override
    public void close() {
        server.close();
        shapes.close();
        engine.close();
    }
}
