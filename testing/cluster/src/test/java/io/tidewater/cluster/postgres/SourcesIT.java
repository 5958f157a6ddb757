package io.tidewater.cluster.postgres;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.ClusterStatus;
import io.tidewater.cluster.MetricsPages;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.TestPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two databases on servers of different versions, whose objects have the same names and other contents, in one mirror. */
class SourcesIT {
    /** Takes an amount and a label, which differ between the two. */
    private static final String SCHEMA = """
            CREATE SCHEMA sales; CREATE EXTENSION citext;
            CREATE TYPE level AS ENUM ('%2$s', 'low', 'high');
            CREATE DOMAIN sales.cents AS int CHECK (VALUE < 100 * %1$d);
            CREATE TABLE accounts (id int PRIMARY KEY, owner text, balance int, level level DEFAULT 'low');
            INSERT INTO accounts SELECT n, (ARRAY['ana', 'bob'])[1 + n %% 2], %1$d FROM generate_series(1, 20) n;
            CREATE TABLE sales.sales (id int PRIMARY KEY, account int REFERENCES accounts, amount sales.cents, levels level[]);
            INSERT INTO sales.sales SELECT n, n, n * %1$d, '{high,%2$s}' FROM generate_series(1, 9) n;
            CREATE TABLE notes (body text COLLATE "en-x-icu", tag citext DEFAULT 'Tag');
            INSERT INTO notes VALUES ('a'), ('B'), ('%2$s');
            CREATE FUNCTION total() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(balance) FROM accounts';
            CREATE FUNCTION sales.sold(who int) RETURNS bigint LANGUAGE sql STABLE
              AS 'SELECT sum(sales.amount) FROM sales.sales JOIN public.accounts a ON a.id = sales.account WHERE a.id <= who';
            CREATE FUNCTION everything() RETURNS bigint LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT count(*) FROM accounts';
            CREATE VIEW sales.report AS SELECT sales.id, amount, level > '%2$s' AS above, sales.sold(sales.id), total()
              FROM sales.sales JOIN accounts ON accounts.id = sales.account;
            CREATE VIEW asks AS SELECT pg_has_role('clerks', 'member');
            CREATE ROLE ana LOGIN; CREATE ROLE clerks; GRANT USAGE ON SCHEMA sales TO PUBLIC;
            CREATE VIEW sales.ids AS SELECT id FROM sales.sales;
            GRANT SELECT ON accounts, sales.ids TO PUBLIC; GRANT SELECT ON sales.sales TO clerks;
            ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
            CREATE POLICY of_clerks ON accounts TO clerks USING (true);
            CREATE POLICY own ON accounts USING (owner = current_user AND id <= %1$d);
            """;

    private static final String[] QUERIES = {
        "SELECT * FROM %1$s.accounts ORDER BY level, id",
        "SELECT * FROM %2$s.sales ORDER BY id",
        "SELECT * FROM %2$s.report ORDER BY id",
        "SELECT body FROM %1$s.notes WHERE tag = 'TAG' ORDER BY body",
        "SELECT %1$s.total(), %2$s.sold(3), %1$s.everything(), 5::%2$s.cents, 'low'::%1$s.level"
    };

    @Test
    void eachSourceKeepsItsMeaningAndFailsAlone(@TempDir Path folder) throws Exception {
        try (var shopServer = TestPostgres.start(15);
                var billingServer = TestPostgres.start(18);
                Connection shop = shopServer.connect("postgres")) {
            update(shop, SCHEMA.formatted(10, "shop") + "GRANT clerks TO ana; CREATE ROLE root LOGIN SUPERUSER");
            try (Connection billing = billingServer.connect("postgres")) {
                update(billing, SCHEMA.formatted(7, "billing"));
            }
            try (var cluster = TestCluster.ofPostgres(folder, shopServer.url("postgres"));
                    Connection live = cluster.mirror("live")) {
                update(shop, "UPDATE accounts SET level = 'high' WHERE id = 1");
                awaitWrites(live, "", shop);
                List<String> feed =
                        rows(live, "SELECT _position, _op, id FROM \"accounts$changes\" ORDER BY 1, _sequence");
                assertUnfitSourcesAreRefused(cluster, billingServer);

                cluster.run("up", "--source", "billing=" + billingServer.url("postgres"))
                        .succeeded();

                assertThat(rows(live, "SELECT _position, _op, id FROM \"accounts$changes\" ORDER BY 1, _sequence"))
                        .as("the first source is not copied again, and keeps its positions")
                        .isEqualTo(feed);
                try (Connection billing = billingServer.connect("postgres")) {
                    update(billing, "UPDATE accounts SET balance = balance + id, level = 'billing' WHERE id < 4");
                    update(billing, "DELETE FROM notes WHERE body = 'a'; INSERT INTO notes VALUES ('c')");
                    awaitWrites(live, "billing:", billing);
                    assertSameAnswers(live, shop, billing);
                }
                assertRolesOpenOnlyTheirOwnSource(cluster);
                assertThat(MetricsPages.checked(cluster)).contains("tidewater_mirrored_copied{source=\"billing\"} 1.0");
                assertThat(cluster.run("verify").succeeded().out())
                        .contains("billing_sales.sales: 9 rows, equal", "sales.sales: 9 rows, equal");
                assertThat(cluster.run("env").out()).contains("TIDEWATER_SOURCE_BILLING_URL");

                billingServer.crash();
                assertOnlyBillingStalls(cluster, live, shop);
                billingServer.start();
                try (Connection billing = billingServer.connect("postgres")) {
                    update(billing, "UPDATE sales.sales SET amount = 1 WHERE id = 2");
                    awaitWrites(live, "billing:", billing);
                    assertSameAnswers(live, shop, billing);

                    update(live, "RESET tidewater.min_position");
                    cluster.run("up", "--source", "billing=").succeeded();
                    assertThat(rows(billing, "SELECT slot_name FROM pg_replication_slots"))
                            .isEmpty();
                }
                update(shop, "DELETE FROM notes");
                awaitWrites(live, "", shop);
                assertThat(rows(live, "SELECT DISTINCT schema FROM tidewater.tables"))
                        .containsExactlyInAnyOrder("public", "sales");
                assertThat(rows(live, "SELECT count(*) FROM notes")).containsExactly("0");
            }
        }
    }

    private static void assertUnfitSourcesAreRefused(TestCluster cluster, TestPostgres server) {
        String latin = server.createDatabase("TEMPLATE template0 ENCODING 'LATIN1' LOCALE 'C'");
        assertThat(cluster.run("up", "--source", "old=" + server.url(latin)).err())
                .contains("has the encoding LATIN1");
        assertThat(cluster.run("up", "--source", "sales=" + server.url("postgres"))
                        .err())
                .contains("The first source has a schema sales");
        assertThat(cluster.local().config().furtherSources()).isEmpty();
    }

    private static void assertSameAnswers(Connection live, Connection shop, Connection billing) throws SQLException {
        for (String query : QUERIES) {
            String own = query.formatted("public", "sales");
            assertThat(rows(live, own)).as(own).isEqualTo(rows(shop, own));
            assertThat(rows(live, query.formatted("billing", "billing_sales")))
                    .as("billing: " + own)
                    .isEqualTo(rows(billing, own));
        }
        assertThat(
                        rows(
                                live,
                                "SELECT count(*), sum(a.balance) FROM accounts a JOIN billing.accounts b USING (id) WHERE b.level = 'billing'"))
                .containsExactly("3|30");
        assertThat(rows(live, "SELECT count(*) FROM billing.\"accounts$changes\" WHERE _op = 'update'"))
                .containsExactly("3");
        assertThatThrownBy(() -> rows(live, "SELECT * FROM billing.asks")).hasMessageContaining("pg_has_role");
    }

    /** Ana is a clerk, and root a superuser, only in the shop. */
    private static void assertRolesOpenOnlyTheirOwnSource(TestCluster cluster) throws SQLException {
        try (Connection ana = cluster.newUser("ana", "--as-source");
                Connection root = cluster.newUser("root", "--as-source")) {
            assertThat(rows(ana, "SELECT count(*) FROM accounts")).containsExactly("20");
            assertThat(rows(ana, "SELECT id FROM billing.accounts ORDER BY id")).containsExactly("2", "4", "6");
            assertThat(rows(ana, "SELECT billing.everything(), count(*) FROM billing_sales.ids"))
                    .containsExactly("20|9");
            assertDenied(ana, "SELECT * FROM billing_sales.sales");
            update(ana, "SET search_path = billing");
            assertThatThrownBy(() -> rows(ana, "SELECT public.everything()"))
                    .hasMessageContaining("relation \"accounts\" does not exist");
            update(ana, "RESET search_path; SET ROLE clerks");
            assertThat(rows(ana, "SELECT count(*) FROM sales.sales")).containsExactly("9");
            for (Connection stranger : List.of(ana, root)) {
                assertDenied(stranger, "SELECT * FROM billing.accounts");
                assertDenied(stranger, "SELECT * FROM billing_sales.ids");
                assertDenied(stranger, "SELECT billing.everything()");
            }
        }
    }

    private static void assertDenied(Connection user, String query) {
        assertThatThrownBy(() -> rows(user, query)).as(query).hasMessageContaining("permission denied");
    }

    private static void assertOnlyBillingStalls(TestCluster cluster, Connection live, Connection shop)
            throws SQLException {
        ClusterStatus status = cluster.awaitStatus(now -> now.sources().stream()
                .anyMatch(source ->
                        source.name().equals("billing") && source.state().equals("stalled")));
        assertThat(status.problems()).anyMatch(problem -> problem.contains("Source billing: "));
        update(shop, "UPDATE sales.sales SET amount = 3 WHERE id = 1");
        awaitWrites(live, "", shop);
        assertThat(rows(live, "SELECT amount FROM sales.sales WHERE id = 1")).containsExactly("3");
        assertThat(rows(live, "SELECT state FROM tidewater.sources WHERE name = 'billing'"))
                .containsExactly("stalled");
        update(live, "SET tidewater.max_staleness = '9s'");
        assertThatThrownBy(() -> rows(live, "SELECT count(*) FROM billing.accounts"))
                .hasMessageContaining("source \"billing\"");
        Eventually.until("the first source is proven fresh", () -> answers(live, "SELECT count(*) FROM accounts"));
        update(live, "RESET tidewater.max_staleness");
    }

    private static void awaitWrites(Connection live, String name, Connection source) throws SQLException {
        update(
                live,
                "SET tidewater.min_position = '%s%s'"
                        .formatted(
                                name, rows(source, TestCluster.WRITTEN_SO_FAR).getFirst()));
        assertThat(rows(live, "SELECT tidewater_position()")).hasSize(1);
    }

    private static boolean answers(Connection live, String query) {
        try {
            return !rows(live, query).isEmpty();
        } catch (SQLException _) {
            return false;
        }
    }
}
