package io.tidewater.bench;

import io.tidewater.base.ClusterStatus;
import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Predicate;

/** The system under test, as its clients and its operator see it. */
public interface Cluster {
    Connection source(Properties options) throws SQLException;

    /** Connects to {@code live} or {@code applied}, trying the query nodes in turn from the one at {@code first}. */
    Connection mirror(String database, int first, Properties options) throws SQLException;

    /** Connects to {@code live} on that node alone. */
    Connection queryNode(int node, Properties options) throws SQLException;

    /** A real PostgreSQL does not tell a client the exact position of its commit. */
    boolean hasBuiltInSource();

    ClusterStatus status();

    void pauseApply(boolean paused);

    void stop(String node);

    void kill(String node);

    void freeze(String node, boolean frozen);

    /** Drops all packets between this node and the other nodes. Clients still reach it. */
    void cutOff(String node, boolean cut);

    void wipe(String node);

    void start(String node);

    /** Compares source and mirror in this share of their key ranges, and returns the differences. */
    List<String> verify(double share);

    /** Puts the rows that the source computes into the mirror, whose tables of shipments must be there and empty. */
    void publishHistory();

    /** Shows a driver that a run is for its cluster. */
    String driverSecret();

    int queryNodes();

    default Connection source() throws SQLException {
        return source(new Properties());
    }

    default Connection mirror(String database) throws SQLException {
        return mirror(database, 0, new Properties());
    }

    default ClusterStatus await(String what, Predicate<ClusterStatus> condition) {
        Instant start = Instant.now();
        Instant shown = start;
        ClusterStatus status = status();
        for (; !condition.test(status); status = status()) {
            if (Instant.now().isAfter(start.plus(Duration.ofMinutes(30)))) {
                throw new UserError("Gave up waiting for %s. %s".formatted(what, String.join(" ", status.problems())));
            }
            if (Instant.now().isAfter(shown.plusSeconds(10))) {
                shown = Instant.now();
                System.out.printf(
                        "Waiting for %s: source at %s, applied at %s. %s%n",
                        what, status.sourcePosition(), status.appliedPosition(), String.join(" ", status.problems()));
            }
            Environment.SYSTEM.sleep(Duration.ofMillis(100));
        }
        return status;
    }

    default void awaitApplied(long position) {
        await("apply", status -> Objects.requireNonNullElse(status.appliedPosition(), -1L) >= position);
    }
}
