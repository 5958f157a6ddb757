package io.tidewater.cluster.postgres;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A mirror of the shards {@code a} and {@code c} on PostgreSQL 15, and {@code b} on 18. */
final class ShardedCluster implements AutoCloseable {
    static final List<String> NAMES = List.of("a", "b", "c");

    final TestPostgres older = TestPostgres.start(15);
    final TestPostgres newer = TestPostgres.start(18);
    private final String third = older.createDatabase();
    private @Nullable TestCluster cluster;

    TestCluster up(Path folder, List<String> shards) {
        List<String> options =
                new ArrayList<>(List.of("--store-nodes", "1", "--apply-nodes", "1", "--query-nodes", "1"));
        options.addAll(List.of("--store-latency", "none", "--set", "apply.interval=300ms"));
        shards.forEach(name -> options.addAll(List.of("--shard", name + "=" + url(name))));
        cluster = TestCluster.up(folder, options.toArray(String[]::new));
        return cluster;
    }

    String url(String shard) {
        return serverOf(shard).url(databaseOf(shard));
    }

    Connection connect(String shard) throws SQLException {
        return serverOf(shard).connect(databaseOf(shard));
    }

    private TestPostgres serverOf(String shard) {
        return shard.equals("b") ? newer : older;
    }

    private String databaseOf(String shard) {
        return shard.equals("c") ? third : "postgres";
    }

    void run(String shard, String sql) throws SQLException {
        try (Connection source = connect(shard)) {
            update(source, sql);
        }
    }

    /** Returns once the mirror has all that the shard has committed. */
    void await(Connection mirror, String shard) throws SQLException {
        try (Connection source = connect(shard)) {
            update(
                    mirror,
                    "SET tidewater.min_position = '%s:%s'"
                            .formatted(
                                    shard,
                                    rows(source, TestCluster.WRITTEN_SO_FAR).getFirst()));
            rows(mirror, "SELECT tidewater_position()");
            update(mirror, "RESET tidewater.min_position");
        }
    }

    /** The rows that these shards give, one after another, after some statements. */
    List<String> union(List<String> shards, String before, String query) throws SQLException {
        List<String> all = new ArrayList<>();
        for (String shard : shards) {
            try (Connection source = connect(shard)) {
                update(source, before);
                all.addAll(rows(source, query.replace("_shard", "'" + shard + "'::text")));
            }
        }
        return all;
    }

    /** The answer of a query once nothing that it reads is closed. */
    static List<String> onceOpen(Connection mirror, String query) throws SQLException {
        Eventually.until("the mirror answers " + query, () -> {
            try {
                rows(mirror, query);
                return true;
            } catch (SQLException e) {
                return !e.getSQLState().equals("55000");
            }
        });
        return rows(mirror, query);
    }

    @Override
    public void close() throws IOException {
        try (older;
                newer) {
            if (cluster != null) {
                cluster.close();
            }
        }
    }
}
