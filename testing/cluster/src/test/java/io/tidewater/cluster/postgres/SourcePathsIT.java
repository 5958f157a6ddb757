package io.tidewater.cluster.postgres;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.TestPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A bare name in a function means what it does at the function's source, whatever another source calls so. */
class SourcePathsIT {
    /** Takes a number that differs between the two. */
    private static final String SCHEMA = """
            CREATE SCHEMA sales; CREATE SCHEMA app AUTHORIZATION app;
            CREATE TABLE accounts AS SELECT %1$d AS balance;
            CREATE TABLE app.accounts AS SELECT 10 * %1$d AS balance; ALTER TABLE app.accounts OWNER TO app;
            CREATE TABLE sales.accounts AS SELECT 100 * %1$d AS balance;
            CREATE TABLE members AS SELECT %1$d AS org;
            CREATE TABLE docs AS SELECT generate_series(1, 9) AS org;
            GRANT SELECT ON accounts, members, docs TO PUBLIC;
            CREATE FUNCTION total() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(balance) FROM accounts';
            CREATE FUNCTION looped() RETURNS bigint LANGUAGE plpgsql STABLE
              AS 'BEGIN FOR i IN 1..2 LOOP RETURN (SELECT sum(balance) FROM accounts); END LOOP; END';
            CREATE FUNCTION sold() RETURNS bigint LANGUAGE sql STABLE SET search_path = sales, public AS 'SELECT total()';
            CREATE FUNCTION sold_looped() RETURNS bigint LANGUAGE sql STABLE SET search_path = sales, public AS 'SELECT looped()';
            CREATE FUNCTION lent() RETURNS bigint LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT sum(balance) FROM accounts';
            CREATE FUNCTION listed() RETURNS int LANGUAGE sql STABLE AS 'SELECT sales.balance FROM members, sales.accounts sales';
            CREATE FUNCTION alone() RETURNS int LANGUAGE sql STABLE AS 'SELECT sales.balance FROM ONLY sales.accounts sales';
            ALTER FUNCTION lent OWNER TO app;
            CREATE FUNCTION member(o int) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT EXISTS (SELECT FROM members WHERE org = o)';
            ALTER TABLE docs ENABLE ROW LEVEL SECURITY; CREATE POLICY members ON docs USING (member(org));
            """;

    @Test
    void eachFunctionFindsItsOwnSourcesNames(@TempDir Path folder) throws Exception {
        try (var server = TestPostgres.start(15);
                Connection shop = server.connect("postgres")) {
            String second = server.createDatabase();
            update(shop, "CREATE ROLE app LOGIN; CREATE ROLE billing LOGIN;" + SCHEMA.formatted(3));
            try (Connection billing = server.connect(second)) {
                update(billing, SCHEMA.formatted(7));
            }
            try (var cluster = TestCluster.ofPostgres(folder, server.url("postgres"))) {
                cluster.run("up", "--source", "billing=" + server.url(second)).succeeded();
                try (Connection owner = cluster.mirror("live");
                        Connection app = cluster.newUser("app", "--as-source");
                        Connection namesake = cluster.newUser("billing", "--as-source")) {
                    var all = new SoftAssertions();
                    expect(all, owner, "SELECT sold(), billing.sold(), lent(), billing.lent()", "300|700|30|70");
                    expect(all, app, "SELECT total(), billing.total(), looped(), billing.looped()", "30|70|30|70");
                    expect(all, owner, "SELECT sold_looped()", "300");
                    expect(all, owner, "SELECT billing.sold_looped()", "0A000");
                    expect(all, owner, "SELECT listed(), billing.listed()", "300|700");
                    expect(all, owner, "SELECT alone(), billing.alone()", "300|700");

                    expect(all, namesake, "SELECT balance, total() FROM accounts", "3|3");
                    expect(all, namesake, "SELECT org FROM public.docs", "3");
                    update(namesake, "SET search_path = billing, public");
                    expect(all, namesake, "SELECT a.org, b.org FROM public.docs a, docs b", "3|7");
                    expect(all, namesake, "SELECT balance, public.total(), public.looped() FROM accounts", "7|3|3");
                    all.assertAll();

                    update(shop, """
                            CREATE SCHEMA billing;
                            CREATE FUNCTION billing.member(o int) RETURNS boolean LANGUAGE sql AS 'SELECT true'""");
                    update(
                            owner,
                            "SET tidewater.min_position = "
                                    + rows(shop, TestCluster.WRITTEN_SO_FAR).getFirst());
                    assertThatThrownBy(() -> rows(owner, "SELECT billing.total()"))
                            .hasMessageContaining("the first source has a schema \"billing\"");
                }
            }
        }
    }

    private static void expect(SoftAssertions all, Connection user, String query, String rowOrState) {
        List<String> answer;
        try {
            answer = rows(user, query);
        } catch (SQLException e) {
            answer = List.of(e.getSQLState());
        }
        all.assertThat(answer).as(query).containsExactly(rowOrState);
    }
}
