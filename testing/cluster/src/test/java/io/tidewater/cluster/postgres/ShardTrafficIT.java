package io.tidewater.cluster.postgres;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.tidewater.base.Role;
import io.tidewater.cluster.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Seeded writes, truncations and migrations that roll through three shards, while capture and a server are killed. Each transaction leaves
 * its shard's count and sum in a ledger, so that any one read can be checked. Try other seeds with {@code -Dshards.seed} and {@code -Dshards.steps}.
 */
class ShardTrafficIT {
    private static final long SEED = Long.getLong("shards.seed", 1);
    private static final int STEPS = Integer.getInteger("shards.steps", 150);

    private static final String SCHEMA = """
            CREATE TABLE items (id int PRIMARY KEY, n int NOT NULL);
            CREATE TABLE events (n int);
            CREATE TABLE ledger (id int PRIMARY KEY, items bigint, total numeric, events bigint);
            INSERT INTO ledger VALUES (1, 0, 0, 0);
            """;

    private static final String TALLY =
            "UPDATE ledger SET (items, total) = (SELECT count(*), coalesce(sum(n), 0) FROM items), events = (SELECT count(*) FROM events)";

    private static final String UNEQUAL_SHARDS = """
            SELECT _shard, l.items, i.items, l.total, i.total, l.events, e.events FROM ledger l
              FULL JOIN (SELECT _shard, count(*) AS items, sum(n) AS total FROM items GROUP BY 1) i USING (_shard)
              FULL JOIN (SELECT _shard, count(*) AS events FROM events GROUP BY 1) e USING (_shard)
             WHERE (l.items, l.total, l.events) IS DISTINCT FROM (coalesce(i.items, 0), coalesce(i.total, 0), coalesce(e.events, 0))
                OR (SELECT count(*) FROM ledger) <> 3""";

    /** @param closes whether it has a shard's table copied or moved, so that reads may fail for a while */
    private record Migration(String sql, boolean closes) {}

    @AutoClose
    private final ShardedCluster shards = new ShardedCluster();

    private final Random random = new Random(SEED);
    private final List<String> columns = new ArrayList<>();
    private final Deque<String> unmigrated = new ArrayDeque<>();
    private Migration migration = new Migration("", false);
    private boolean mayBeClosed;
    private int names;
    private int answers;

    @Test
    void everyReadIsAnExactPrefixOfEachShard(@TempDir Path folder) throws Exception {
        for (String shard : ShardedCluster.NAMES) {
            shards.run(shard, SCHEMA);
        }
        TestCluster cluster = shards.up(folder, ShardedCluster.NAMES);
        try (Connection live = cluster.mirror("live");
                Connection applied = cluster.mirror("applied")) {
            ShardedCluster.onceOpen(applied, UNEQUAL_SHARDS);
            for (int step = 1; step <= STEPS; step++) {
                String shard = pick(ShardedCluster.NAMES);
                shards.run(shard, "BEGIN; %s; %s; COMMIT".formatted(writes(), TALLY));
                if (random.nextInt(4) == 0) {
                    migrate(live, applied);
                }
                if (step % 70 == 0) {
                    strike(cluster, step / 70);
                }
                check(random.nextInt(4) == 0 ? applied : live);
                Thread.sleep(random.nextInt(100));
            }
            while (!unmigrated.isEmpty()) {
                migrate(live, applied);
            }
            settle(live, applied);
            assertThat(cluster.run("verify").succeeded().out()).doesNotContain("DIFFERENT");
        }
        assertThat(answers).isGreaterThan(STEPS / 4);
    }

    private String writes() {
        List<String> statements = new ArrayList<>();
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            int from = random.nextInt(300);
            int to = from + (random.nextInt(40) == 0 ? 60_000 : random.nextInt(30));
            statements.add(
                    switch (random.nextInt(20)) {
                        case 0 -> "TRUNCATE " + pick(List.of("items", "events"));
                        case 1 -> "SAVEPOINT s; TRUNCATE items; ROLLBACK TO s";
                        case 2, 3 -> "INSERT INTO events SELECT generate_series(1, 3)";
                        case 4 -> "DELETE FROM events WHERE n = " + random.nextInt(4);
                        case 5, 6, 7 -> "DELETE FROM items WHERE id BETWEEN %d AND %d".formatted(from, to);
                        case 8, 9, 10 -> "UPDATE items SET n = n + 1 WHERE id BETWEEN %d AND %d".formatted(from, to);
                        default ->
                            "INSERT INTO items (id, n) SELECT g, g %% %d FROM generate_series(%d, %d) g ON CONFLICT DO NOTHING"
                                    .formatted(random.nextInt(2, 99), from, to);
                    });
        }
        return String.join("; ", statements);
    }

    private void migrate(Connection live, Connection applied) throws SQLException {
        if (unmigrated.isEmpty()) {
            if (mayBeClosed || random.nextInt(3) == 0) {
                settle(live, applied);
            }
            migration = nextMigration();
            List<String> order = new ArrayList<>(ShardedCluster.NAMES);
            Collections.shuffle(order, random);
            unmigrated.addAll(order);
        }
        mayBeClosed |= migration.closes;
        shards.run(unmigrated.remove(), migration.sql);
    }

    private Migration nextMigration() {
        String fresh = "c" + ++names;
        String old = columns.isEmpty() ? "" : pick(columns);
        int choice = random.nextInt(columns.isEmpty() ? 7 : 12);
        if (choice < 4 || choice == 8) {
            columns.add(fresh);
        }
        if (choice == 7 || choice == 8) {
            columns.remove(old);
        }
        String alter = "ALTER TABLE items ";
        return switch (choice) {
            case 0 -> new Migration(alter + "ADD %s int".formatted(fresh), false);
            case 1 -> new Migration(alter + "ADD %s int DEFAULT 7".formatted(fresh), false);
            case 2 -> new Migration(alter + "ADD %s int DEFAULT pg_backend_pid()".formatted(fresh), false);
            case 3 -> new Migration(alter + "ADD %s int DEFAULT (random() * 9)".formatted(fresh), false);
            case 4 -> new Migration(alter + "ALTER n TYPE bigint, ALTER id TYPE bigint", false);
            case 5 -> new Migration(alter + "ALTER id TYPE bigint USING id + 1000000", true);
            case 6 ->
                new Migration(
                        "CREATE TABLE next (LIKE items INCLUDING ALL); INSERT INTO next TABLE items;"
                                + "ALTER TABLE items RENAME TO past; ALTER TABLE next RENAME TO items; DROP TABLE past",
                        true);
            case 7 -> new Migration(alter + "DROP " + old, false);
            case 8 -> new Migration(alter + "RENAME %s TO %s".formatted(old, fresh), false);
            case 9 -> new Migration(alter + "DROP %1$s, ADD %1$s int DEFAULT 3".formatted(old), false);
            case 10 -> new Migration(alter + "ALTER %1$s TYPE numeric(20,1) USING %1$s / 2.0".formatted(old), false);
            default -> new Migration(alter + "ALTER %1$s TYPE int USING %1$s %% 100".formatted(old), false);
        };
    }

    private void strike(TestCluster cluster, int round) {
        mayBeClosed = true;
        if (round % 2 == 0) {
            shards.newer.crash();
            shards.newer.start();
        } else {
            cluster.reports().stream()
                    .filter(node -> node.role() == Role.CAPTURE)
                    .forEach(node -> {
                        ProcessHandle process =
                                ProcessHandle.of(requireNonNull(node.pid())).orElseThrow();
                        process.destroyForcibly();
                        process.onExit().join();
                    });
            cluster.run("up").succeeded();
        }
    }

    private void check(Connection mirror) throws SQLException {
        try {
            assertThat(rows(mirror, UNEQUAL_SHARDS))
                    .as("seed %d, in %s", SEED, migration)
                    .isEmpty();
            answers++;
        } catch (SQLException e) {
            if (!mayBeClosed || !e.getSQLState().equals("55000")) {
                throw new SQLException("seed %d, in %s".formatted(SEED, migration), e);
            }
        }
    }

    /** Between migrations, every column opens, with each shard's values. */
    private void settle(Connection live, Connection applied) throws SQLException {
        String query = Stream.concat(Stream.of("_shard", "id", "n"), columns.stream())
                .collect(Collectors.joining(", ", "SELECT ", " FROM items"));
        for (String shard : ShardedCluster.NAMES) {
            shards.await(live, shard);
        }
        Set<String> expected = Set.copyOf(shards.union(ShardedCluster.NAMES, "", query));
        Set<String> found = Set.copyOf(ShardedCluster.onceOpen(live, query));
        assertThat(Sets.symmetricDifference(found, expected).stream().limit(9))
                .as("seed %d, after %s", SEED, migration)
                .isEmpty();
        ShardedCluster.onceOpen(live, UNEQUAL_SHARDS);
        update(
                applied,
                "SET tidewater.min_position = "
                        + rows(live, "SELECT tidewater_position()").getFirst());
        rows(applied, UNEQUAL_SHARDS);
        mayBeClosed = false;
    }

    private <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
