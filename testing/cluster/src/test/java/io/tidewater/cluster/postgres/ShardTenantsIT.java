package io.tidewater.cluster.postgres;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tenants' queries through indexes, over shards whose keys are equal and whose tenants mostly differ. Seeded changes move, delete and
 * replace parents at two levels. Try other seeds with {@code -Dshards.seed} and {@code -Dshards.rounds}.
 */
class ShardTenantsIT {
    private static final long SEED = Long.getLong("shards.seed", 1);
    private static final int ROUNDS = Integer.getInteger("shards.rounds", 5);
    private static final int ORDERS = 6000;

    /** Of each shard. A few changes give a row a tenant of another. */
    private static final int TENANTS = 60;

    private static final String SCHEMA = """
            CREATE TABLE orders (id int PRIMARY KEY, tenant int);
            CREATE TABLE lines (line uuid PRIMARY KEY, id int, amount int);
            CREATE TABLE notes (note int PRIMARY KEY, line uuid);
            CREATE TABLE invoices (id int PRIMARY KEY, tenant int, due int);
            INSERT INTO orders SELECT n, first + abs(hashint4(n + first)) % tenants FROM generate_series(1, orders) n;
            INSERT INTO lines SELECT md5(n::text)::uuid, 1 + (n + first) % orders, n % 97 FROM generate_series(1, 2 * orders) n;
            INSERT INTO notes SELECT n, md5((n + first)::text)::uuid FROM generate_series(1, 2 * orders - 200) n;
            INSERT INTO invoices SELECT id, tenant, id + first FROM orders;
            GRANT SELECT ON ALL TABLES IN SCHEMA public TO ana;
            ALTER TABLE orders ENABLE ROW LEVEL SECURITY; ALTER TABLE invoices ENABLE ROW LEVEL SECURITY;
            ALTER TABLE lines ENABLE ROW LEVEL SECURITY; ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
            CREATE POLICY own ON orders USING (tenant = current_setting('app.tenant')::int);
            CREATE POLICY own ON invoices USING (tenant = current_setting('app.tenant')::int);
            CREATE POLICY own ON lines USING (EXISTS (SELECT FROM orders o WHERE o.id = lines.id));
            CREATE POLICY own ON notes USING (line IN (SELECT l.line FROM lines l));
            CREATE INDEX ON lines (id); CREATE INDEX ON notes (line);
            """;

    private static final List<String> WITHIN_SHARDS = List.of(
            "SELECT _shard, id, line, amount FROM orders JOIN lines USING (id SHARD) WHERE tenant = ?",
            "SELECT _shard, note FROM orders JOIN lines USING (id SHARD) JOIN notes USING (line SHARD) WHERE tenant = ?",
            "SELECT _shard, id, due FROM orders o JOIN invoices USING (id SHARD) WHERE o.tenant = ?",
            "SELECT _shard, line FROM invoices JOIN lines USING (id SHARD) WHERE tenant = ?");

    private static final List<String> UNDER_POLICIES =
            List.of("SELECT _shard, line FROM lines", "SELECT _shard, note FROM notes");

    @AutoClose
    private final ShardedCluster shards = new ShardedCluster();

    private final Random random = new Random(SEED);

    @Test
    void aTenantsChildrenAreThoseOfItsOwnShard(@TempDir Path folder) throws Exception {
        for (String shard : ShardedCluster.NAMES) {
            shards.run(
                    shard,
                    (shard.equals("c") ? "" : "CREATE ROLE ana LOGIN;")
                            + SCHEMA.replace("first", Integer.toString(firstTenant(shard)))
                                    .replace("tenants", Integer.toString(TENANTS))
                                    .replaceAll("(?<=1, |[*%] )orders", Integer.toString(ORDERS)));
        }
        TestCluster cluster = shards.up(folder, ShardedCluster.NAMES);
        try (Connection live = cluster.mirror("live");
                Connection ana = cluster.newUser("ana", "--as-source")) {
            Eventually.until("the indexes are built", () -> areIndexed(live));
            update(ana, "SET app.tenant = 5");
            assertThat(String.join("\n", rows(ana, "EXPLAIN SELECT note FROM notes")))
                    .contains("_shard = orders._shard", "_shard = lines._shard");
            assertThat(String.join(
                            "\n",
                            rows(
                                    live,
                                    "EXPLAIN ANALYZE "
                                            + WITHIN_SHARDS
                                                    .get(1)
                                                    .replace(" SHARD", ", _shard")
                                                    .replace("?", "5"))))
                    .contains("index on tenant", "index on id", "index on line");
            for (int round = 0; round < ROUNDS; round++) {
                List<Integer> tenants = new ArrayList<>();
                for (String shard : ShardedCluster.NAMES) {
                    tenants.add(firstTenant(random.nextInt(8) == 0 ? "a" : shard) + random.nextInt(4));
                    shards.run(shard, change(tenants.getLast(), firstTenant(shard) + random.nextInt(4)));
                }
                for (String shard : ShardedCluster.NAMES) {
                    shards.await(live, shard);
                }
                for (int tenant : tenants) {
                    check(live, ana, tenant);
                }
            }
        }
    }

    private static int firstTenant(String shard) {
        return TENANTS * ShardedCluster.NAMES.indexOf(shard);
    }

    private static boolean areIndexed(Connection live) {
        try {
            return rows(
                            live,
                            "SELECT count(*) FROM tidewater.indexes WHERE covered_rows = target_rows AND target_rows > 0")
                    .equals(List.of("4"));
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The few ids that it draws from are those that other shards change too. */
    private String change(int to, int from) {
        String some = "id % 50 = " + random.nextInt(3);
        String ofTenant =
                "(SELECT id FROM orders WHERE tenant = %d ORDER BY id LIMIT %d)".formatted(from, 1 + random.nextInt(4));
        return switch (random.nextInt(7)) {
            case 0 -> "UPDATE orders SET tenant = %d WHERE %s AND id < 900".formatted(to, some);
            case 1 -> "UPDATE orders SET tenant = %d WHERE id IN %s".formatted(to, ofTenant);
            case 2 -> "DELETE FROM orders WHERE %s AND id < 500".formatted(some);
            case 3 ->
                "INSERT INTO orders SELECT id, %d FROM generate_series(1, 500) id WHERE %s ON CONFLICT DO NOTHING"
                        .formatted(to, some);
            case 4 ->
                "UPDATE lines SET id = (SELECT min(id) FROM orders WHERE tenant = %d) WHERE id IN %s"
                        .formatted(to, ofTenant);
            case 5 -> "UPDATE invoices SET tenant = %d WHERE id IN %s".formatted(to, ofTenant);
            default ->
                "INSERT INTO lines SELECT md5(id || '-%d')::uuid, id, 1 FROM %s o ON CONFLICT DO NOTHING"
                        .formatted(random.nextInt(), ofTenant);
        };
    }

    private void check(Connection live, Connection ana, int tenant) throws SQLException {
        for (String template : WITHIN_SHARDS) {
            String query = template.replace("?", Integer.toString(tenant));
            assertThat(rows(live, query.replace(" SHARD", ", _shard")))
                    .as("seed %d: %s", SEED, query)
                    .containsExactlyInAnyOrderElementsOf(
                            shards.union(ShardedCluster.NAMES, "", query.replace(" SHARD", "")));
        }
        String setting = "SET app.tenant = " + tenant;
        update(ana, setting);
        for (String query : UNDER_POLICIES) {
            assertThat(rows(ana, query))
                    .as("seed %d, tenant %d: %s", SEED, tenant, query)
                    .containsExactlyInAnyOrderElementsOf(
                            shards.union(ShardedCluster.NAMES, "SET ROLE ana;" + setting, query));
        }
        List<String> ids = shards.union(ShardedCluster.NAMES, "", "SELECT id FROM orders WHERE tenant = " + tenant);
        assertThat(rows(live, "SELECT l._shard, line FROM orders JOIN lines l USING (id) WHERE tenant = " + tenant))
                .as("seed %d: the lines of all shards for tenant %d", SEED, tenant)
                .containsExactlyInAnyOrderElementsOf(shards.union(
                        ShardedCluster.NAMES,
                        "",
                        "SELECT _shard, line FROM lines JOIN unnest('{%s}'::int[]) id USING (id)"
                                .formatted(String.join(",", ids))));
    }
}
