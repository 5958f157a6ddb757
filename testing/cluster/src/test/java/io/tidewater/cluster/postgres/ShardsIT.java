package io.tidewater.cluster.postgres;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the tables, views and policies of shards mean. The shards have the same keys for other rows, and number their columns otherwise. */
class ShardsIT {
    /** Takes a number that differs between the shards, and a column that one of them has dropped. */
    @SuppressWarnings("InlineFormatString") // It would bury the test.
    private static final String SCHEMA = """
            CREATE TYPE state AS ENUM ('new', 'paid');
            CREATE TABLE members (who text, org int, PRIMARY KEY (who, org));
            INSERT INTO members VALUES ('ana', %1$d);
            CREATE TABLE orders (%2$s id int PRIMARY KEY, org int, total numeric(12,2), state state, note text COLLATE "en-x-icu");
            ALTER TABLE orders DROP COLUMN IF EXISTS gone;
            INSERT INTO orders (id, org, total, state, note) SELECT n, (n + %1$d) %% 4, n * %1$d, 'new', 'n' || n FROM generate_series(1, 12) n;
            CREATE TABLE lines (id int REFERENCES orders, no int, amount int, PRIMARY KEY (id, no));
            INSERT INTO lines SELECT id, no, id * 100 + %1$d FROM orders, generate_series(1, %1$d) no;
            CREATE TABLE log (what text); INSERT INTO log VALUES ('same'), ('same');
            CREATE TABLE tickets (id int PRIMARY KEY, org int, secret text); INSERT INTO tickets SELECT id, org, note FROM orders;
            CREATE FUNCTION my_orgs() RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER
              AS 'SELECT org FROM public.members WHERE who = current_setting(''app.who'')';
            CREATE FUNCTION twice(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2 * n';
            CREATE FUNCTION shard_no() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT %1$d';
            CREATE VIEW sums AS SELECT o.org, sum(l.amount) AS amount FROM orders o JOIN lines l ON l.id = o.id GROUP BY o.org;
            CREATE VIEW own AS SELECT o.id FROM orders o, lines l WHERE o.id = %1$d;
            CREATE VIEW mine WITH (security_invoker) AS SELECT o.id, l.amount FROM orders o JOIN lines l ON l.id = o.id;
            GRANT SELECT ON ALL TABLES IN SCHEMA public TO ana;
            ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
            ALTER TABLE lines ENABLE ROW LEVEL SECURITY;
            ALTER TABLE tickets ENABLE ROW LEVEL SECURITY;
            CREATE POLICY own ON orders USING (org IN (SELECT m.org FROM members m WHERE m.who = current_user));
            CREATE POLICY own ON lines USING (EXISTS (SELECT FROM orders o WHERE o.id = lines.id));
            CREATE POLICY own ON tickets USING (org IN (SELECT my_orgs()));
            """;

    private static final String AS_ANA = "SET ROLE ana; SET app.who = 'ana'";

    private static final List<String> OF_EACH_ROW = List.of(
            "SELECT * FROM orders",
            "SELECT _shard, o::text, to_json(o) FROM orders o",
            "SELECT _shard, * FROM lines",
            "SELECT _shard, * FROM log",
            "SELECT _shard, id, twice(org) FROM tickets",
            "SELECT * FROM sums",
            "SELECT * FROM mine");

    @AutoClose
    private final ShardedCluster shards = new ShardedCluster();

    private List<String> names = List.of("a", "b");

    @Test
    void equalTablesAreOneAndEachShardKeepsItsRules(@TempDir Path folder) throws Exception {
        for (String name : ShardedCluster.NAMES) {
            String schema =
                    SCHEMA.formatted(1 + ShardedCluster.NAMES.indexOf(name), name.equals("a") ? "gone int," : "");
            shards.run(name, (name.equals("c") ? "" : "CREATE ROLE ana LOGIN;") + schema);
        }
        TestCluster cluster = shards.up(folder, names);
        try (Connection live = cluster.mirror("live");
                Connection ana = cluster.newUser("ana", "--as-source")) {
            update(ana, "SET app.who = 'ana'");
            assertSameRows(live, ana);
            assertKeysAreNotUnique(live);
            assertDifferencesAreNamed(live);
            assertEachShardsRulesHold(live, ana);

            cluster.run("up", "--shard", "c=" + shards.url("c")).succeeded();
            names = ShardedCluster.NAMES;
            assertSameRows(live, ana);
            assertTruncationSparesTheRest(live);
            assertThat(cluster.run("verify").succeeded().out())
                    .contains("orders in a: 12 rows, equal", "log in c: 2 rows, equal");
            assertThat(rows(live, "SELECT name FROM tidewater.sources")).isEqualTo(names);
            assertThat(cluster.run("status").out()).contains("Source    a is live", "Source    c is live");

            cluster.run("up", "--shard", "b=").succeeded();
            names = List.of("a", "c");
            assertThat(rows(live, "SELECT count(*) FROM orders WHERE _shard = 'b'"))
                    .containsExactly("0");
            assertThat(rows(live, "SELECT name FROM tidewater.sources")).isEqualTo(names);
            assertSameRows(live, ana);
        }
    }

    private void assertSameRows(Connection live, Connection ana) throws SQLException {
        for (String name : names) {
            shards.await(live, name);
        }
        for (String query : OF_EACH_ROW) {
            assertThat(ShardedCluster.onceOpen(live, query))
                    .as(query)
                    .containsExactlyInAnyOrderElementsOf(shards.union(names, "", query));
            assertThat(rows(ana, query))
                    .as("for ana: " + query)
                    .containsExactlyInAnyOrderElementsOf(shards.union(names, AS_ANA, query));
        }
    }

    private static void assertKeysAreNotUnique(Connection live) throws SQLException {
        assertThat(rows(live, "SELECT _shard, total FROM orders WHERE id = 3 ORDER BY 1"))
                .containsExactly("a|3.00", "b|6.00");
        assertThat(rows(live, "SELECT count(*) FROM lines l LEFT JOIN orders o ON o.id = l.id"))
                .containsExactly("72");
        assertThat(rows(live, "SELECT count(*) FROM lines JOIN orders USING (id, _shard)"))
                .containsExactly("36");
        assertThat(rows(live, "SELECT count(*) FROM lines NATURAL JOIN orders")).containsExactly("72");
        assertThat(rows(live, "SELECT * FROM (SELECT _shard FROM log) l GROUP BY 1 ORDER BY 1"))
                .containsExactly("a", "b");
        assertThat(
                        rows(
                                live,
                                "SELECT count(*) FROM pg_constraint WHERE conrelid IN ('orders'::regclass, 'lines'::regclass) AND contype <> 'n'"))
                .containsExactly("0");
        assertFails(live, "SELECT id, total FROM orders GROUP BY id", "42803", "total");
    }

    private void assertDifferencesAreNamed(Connection live) throws SQLException {
        assertFails(live, "SELECT * FROM own", "55000", "view \"own\" is not the same in shard \"a\" and shard \"b\"");
        assertFails(live, "SELECT shard_no()", "55000", "function shard_no is not the same");
        assertFails(live, "SELECT my_orgs()", "0A000", "\"members\"");
        shards.run(
                "a",
                "CREATE TABLE odd (id int PRIMARY KEY, n int, t text, x int); CREATE TABLE lone (id int PRIMARY KEY)");
        shards.run("b", "CREATE TABLE odd (id bigint PRIMARY KEY, n date, t text COLLATE \"en-x-icu\")");
        shards.run("a", "INSERT INTO odd VALUES (1); INSERT INTO lone VALUES (7)");
        shards.run("b", "INSERT INTO odd VALUES (5000000000)");
        shards.await(live, "a");
        shards.await(live, "b");
        assertThat(ShardedCluster.onceOpen(live, "SELECT * FROM odd ORDER BY 1"))
                .containsExactly("1", "5000000000");
        assertFails(live, "SELECT n FROM odd", "55000", "it is integer in shard \"a\", and date in shard \"b\"");
        assertFails(live, "SELECT odd.t FROM odd", "55000", "its collation differs");
        assertFails(
                live,
                "SELECT (SELECT count(*) FROM odd WHERE x = 1) FROM (VALUES (1)) v(x)",
                "55000",
                "shard \"b\" does not");
        assertFails(live, "SELECT count(*) FROM lone", "55000", "shard \"b\"");
        assertThat(rows(live, "SELECT id FROM lone WHERE _shard = 'a'")).containsExactly("7");
    }

    private void assertEachShardsRulesHold(Connection live, Connection ana) throws SQLException {
        shards.run(
                "b",
                "CREATE POLICY wider ON orders USING (total > 20); CREATE POLICY few ON tickets AS RESTRICTIVE USING (id < 6)");
        shards.run("a", "ALTER TABLE lines DISABLE ROW LEVEL SECURITY");
        awaitRules(ana, "SELECT * FROM orders", "SELECT * FROM lines", "SELECT * FROM tickets");
        assertSameRows(live, ana);
        shards.run("b", "REVOKE SELECT ON tickets, log FROM ana; GRANT SELECT (id, org) ON tickets TO ana");
        Eventually.until(
                "the revocation holds", () -> stateOf(ana, "SELECT * FROM log").equals("42501"));
        assertFails(ana, "SELECT secret FROM tickets", "42501", "tickets");
        assertThat(rows(ana, "SELECT id FROM tickets")).isNotEmpty();
        shards.run("b", "GRANT SELECT ON tickets, log TO ana");
        Eventually.until(
                "the grant holds", () -> stateOf(ana, "SELECT * FROM log").isEmpty());
    }

    private void awaitRules(Connection ana, String... queries) throws SQLException {
        for (String query : queries) {
            List<String> expected = shards.union(names, AS_ANA, query);
            Eventually.until("the policies hold for " + query, () -> answers(ana, query, expected));
        }
    }

    private static boolean answers(Connection mirror, String query, List<String> expected) {
        try {
            return HashMultiset.create(rows(mirror, query)).equals(HashMultiset.create(expected));
        } catch (SQLException _) {
            return false;
        }
    }

    private void assertTruncationSparesTheRest(Connection live) throws SQLException {
        String before = rows(live, "SELECT tidewater_position()").getFirst();
        shards.run(
                "b",
                "BEGIN; INSERT INTO tickets VALUES (99); TRUNCATE tickets; INSERT INTO tickets VALUES (1, 2, 'new'); COMMIT");
        shards.await(live, "b");
        assertThat(rows(live, "SELECT _shard, count(*) FROM tickets GROUP BY 1 ORDER BY 1"))
                .containsExactly("a|12", "b|1", "c|12");
        assertThat(rows(
                        live,
                        "SELECT _shard, _op, count(*) FROM \"tickets$changes\" WHERE _position > %s GROUP BY 1, 2 ORDER BY max(_sequence)"
                                .formatted(before)))
                .containsExactly("b|delete|12", "b|insert|1");
    }

    private static void assertFails(Connection mirror, String query, String state, String words) {
        assertThatThrownBy(() -> rows(mirror, query))
                .as(query)
                .hasMessageContaining(words)
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(state));
    }

    private static String stateOf(Connection mirror, String query) {
        try {
            rows(mirror, query);
            return "";
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }
}
