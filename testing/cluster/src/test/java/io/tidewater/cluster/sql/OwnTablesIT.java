package io.tidewater.cluster.sql;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Tables of the mirror's own on two query nodes, beside a PostgreSQL that runs the same statements. */
class OwnTablesIT {
    private static final long SEED = Long.getLong("tables.seed", 1);
    private static final String SESSION = "SET TimeZone = 'America/New_York'";

    @TempDir
    static Path dir;

    private static TestPostgres postgres;
    private static TestCluster cluster;
    private static List<NodeSpec> nodes;
    private static String twin;

    @BeforeAll
    static void up() throws SQLException {
        postgres = TestPostgres.start(18);
        twin = postgres.createDatabase();
        for (String database : List.of("postgres", twin)) {
            try (Connection source = postgres.connect(database)) {
                update(source, TableWrites.SOURCE);
            }
        }
        cluster = TestCluster.up(
                dir,
                "--store-nodes=1",
                "--apply-nodes=1",
                "--query-nodes=2",
                "--store-latency=none",
                "--source",
                postgres.url("postgres"));
        cluster.awaitPostgres();
        nodes = cluster.local().config().nodes(Role.QUERY);
    }

    @AfterAll
    static void down() throws IOException {
        try (TestPostgres _ = postgres) {
            cluster.close();
        }
    }

    private static Connection node(int number) throws SQLException {
        return inText(cluster.addresses().mirrorJdbcUrl("live", nodes.get(number)));
    }

    private static Connection inPostgres() throws SQLException {
        return inText("jdbc:postgresql://127.0.0.1:%d/%s?user=postgres".formatted(postgres.port(), twin));
    }

    private static Connection inText(String url) throws SQLException {
        Connection connection = DriverManager.getConnection(url + "&prepareThreshold=0");
        update(connection, SESSION);
        return connection;
    }

    @Test
    void randomWritesComeToWhatTheyDoInPostgres() throws SQLException, IOException {
        var writes = new TableWrites(SEED);
        int succeeded = 0;
        int count = Integer.getInteger("tables.count", 100);
        try (Connection expected = inPostgres();
                Connection writer = node(0);
                Connection reader = node(1)) {
            update(expected, "CREATE SCHEMA m");
            update(writer, "CREATE SCHEMA m");
            for (int round = 0; round < count; round++) {
                List<TableWrites.Write> transaction = writes.transaction();
                for (TableWrites.Write write : transaction) {
                    String outcome = outcome(expected, write);
                    assertThat(outcome(writer, write))
                            .as("%s in %s", write, transaction)
                            .isEqualTo(outcome);
                    succeeded += outcome.matches("[1-9]\\d* rows") ? 1 : 0;
                }
                for (String table : List.of("m.a", "m.b", "m.v", "t")) {
                    assertThat(contents(table.equals("t") ? writer : reader, table))
                            .as("%s after %s", table, transaction)
                            .isEqualTo(contents(expected, table));
                }
            }
        }
        assertThat(succeeded).isGreaterThan(count / 4);
    }

    /** Which of several bad values is met first depends on the plan, so all errors of data count as one. */
    private static String outcome(Connection connection, TableWrites.Write write) throws IOException {
        try (Statement statement = connection.createStatement()) {
            return (write.copied().isEmpty()
                            ? statement.executeUpdate(write.sql())
                            : connection
                                    .unwrap(PGConnection.class)
                                    .getCopyAPI()
                                    .copyIn(write.sql(), new StringReader(write.copied())))
                    + " rows";
        } catch (SQLException e) {
            return e.getMessage().contains("invalid or unsupported input")
                    ? "bad value"
                    : e.getSQLState().matches("0A000|XX.*")
                            ? e.getMessage()
                            : e.getSQLState().replaceFirst("2[23]...", "bad value");
        }
    }

    /** The mirror gives a computed column no modifier, unless a cast does. */
    private static List<String> contents(Connection connection, String table) throws SQLException {
        List<String> all = new ArrayList<>(rows(connection, """
                SELECT attname, format_type(atttypid, CASE WHEN attname <> 'more' THEN atttypmod END), attnotnull FROM pg_attribute
                WHERE attrelid = to_regclass('%s') AND attnum > 0 ORDER BY attnum""".formatted(table)));
        if (!all.isEmpty()) {
            rows(connection, "TABLE " + table).stream().sorted().forEach(all::add);
        }
        return all;
    }

    /** Each writer moves money between its own entries in two tables, so the order of the commits does not matter. */
    @Test
    void writersLoseNothingAndCommitWholeWhileNodesAreKilled() throws Exception {
        String tables =
                "CREATE SCHEMA k; CREATE TABLE k.debits (writer int, n int, amount int); CREATE TABLE k.credits (writer int, n int, amount int); CREATE TABLE k.done (writer int, n int)";
        try (Connection expected = inPostgres();
                Connection first = node(0);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            update(expected, tables);
            update(first, tables);
            var commits = new AtomicInteger();
            var stop = new AtomicBoolean();
            List<Future<List<Attempt>>> writers = IntStream.range(0, 4)
                    .mapToObj(writer -> threads.submit(() -> write(writer, commits, stop)))
                    .toList();
            try {
                for (int kill = 0; kill <= nodes.size(); kill++) {
                    int before = commits.get();
                    Eventually.until(
                            "more commit",
                            () -> commits.get() > before + 20
                                    || writers.stream().anyMatch(Future::isDone));
                    if (kill < nodes.size()) {
                        cluster.local().kill(nodes.get(kill).name());
                        cluster.local().start(nodes.get(kill).name(), false);
                    }
                }
                cluster.local().killAll();
            } finally {
                stop.set(true);
            }
            for (NodeSpec node : nodes) {
                MoreFiles.deleteDirectoryContents(node.dataDir(), RecursiveDeleteOption.ALLOW_INSECURE);
            }
            cluster.run("up").succeeded();
            try (Connection after = node(1)) {
                List<String> done = rows(after, "TABLE k.done");
                for (Future<List<Attempt>> writer : writers) {
                    for (Attempt attempt : writer.get()) {
                        attempt.committed.ifPresent(known -> assertThat(done.contains(attempt.key))
                                .as(attempt.sql)
                                .isEqualTo(known));
                        if (done.contains(attempt.key)) {
                            update(expected, attempt.sql);
                        }
                    }
                }
                for (String table : List.of("k.debits", "k.credits", "k.done")) {
                    assertThat(contents(after, table)).isEqualTo(contents(expected, table));
                }
            }
        }
    }

    /** @param committed empty if the client cannot know */
    private record Attempt(String key, String sql, Optional<Boolean> committed) {}

    private static List<Attempt> write(int writer, AtomicInteger commits, AtomicBoolean stop)
            throws InterruptedException {
        var random = new Random(SEED * 10 + writer);
        List<Attempt> attempts = new ArrayList<>();
        while (!stop.get()) {
            int n = attempts.size();
            int at = random.nextInt(nodes.size());
            String both = random.nextInt(4) == 0
                    ? "DELETE FROM k.TABLE WHERE writer = %d AND amount %% 3 = %d;".formatted(writer, random.nextInt(3))
                    : "INSERT INTO k.TABLE SELECT %d, %d, id FROM facts WHERE id < %d;"
                            .formatted(writer, n, random.nextInt(30));
            String sql = both.replace("TABLE", "debits")
                    + both.replace("TABLE", "credits")
                    + "INSERT INTO k.done VALUES (%d, %d)".formatted(writer, n);
            Optional<Boolean> committed = Optional.of(false);
            try (Connection connection = node(at)) {
                update(connection, "BEGIN; " + sql);
                committed = Optional.empty();
                update(connection, "COMMIT");
                committed = Optional.of(true);
                commits.incrementAndGet();
                try (Connection other = node(1 - at)) {
                    assertThat(rows(other, """
                            SELECT (SELECT count(*) FROM k.done WHERE writer = %d AND n = %d),
                                (SELECT coalesce(sum(amount), 0) FROM k.debits) - (SELECT coalesce(sum(amount), 0) FROM k.credits)""".formatted(writer, n))).containsExactly("1|0");
                }
            } catch (SQLException e) {
                assertThat(e.getSQLState()).as(e.getMessage()).matches("4000[13]|08...|57P0.");
                committed = e.getSQLState().equals("40001") ? Optional.of(false) : committed;
                Thread.sleep(20);
            }
            attempts.add(new Attempt(writer + "|" + n, sql, committed));
        }
        return attempts;
    }

    /** What dbt's adapter sends for a seed, a table, a view and an incremental model, in a first run and a second. */
    @Test
    void dbtsModelsAreBuiltAndBuiltAgain() throws SQLException {
        try (Connection dbt = node(0);
                Connection reader = node(1)) {
            update(dbt, "create schema if not exists \"dbt\"");
            for (int run = 1; run <= 2; run++) {
                update(dbt, """
                        BEGIN; %s;
                        insert into "live"."dbt"."rates" (id, rate, since) values (1, %d, '2027-01-01'::date), (2, NULL, NULL); COMMIT""".formatted(
                                run == 1
                                        ? "create table \"live\".\"dbt\".\"rates\" (id integer, rate float8, since date)"
                                        : "truncate table \"live\".\"dbt\".\"rates\"",
                                run));
                swapIn(
                        dbt,
                        "table",
                        "priced",
                        run,
                        "select f.id, f.mood, f.id * r.rate as cost from \"live\".\"public\".\"facts\" f join \"live\".\"dbt\".\"rates\" r on r.id = 1");
                if (run == 2) {
                    assertThat(rows(reader, "TABLE dbt.top")).containsExactly("18000");
                }
                swapIn(dbt, "view", "top", run, "select max(cost) from \"live\".\"dbt\".\"priced\"");
                String model = "select * from \"live\".\"dbt\".\"priced\" where id in (%d, %d)".formatted(run, run + 1);
                if (run == 1) {
                    update(dbt, "BEGIN; create table \"live\".\"dbt\".\"grown\" as (%s); COMMIT".formatted(model));
                    continue;
                }
                update(dbt, "create temporary table \"grown__dbt_tmp1\" as (%s); BEGIN".formatted(model));
                String columns =
                        "select column_name, data_type, character_maximum_length, numeric_precision, numeric_scale from %s.columns where table_name = '%s' order by ordinal_position";
                assertThat(rows(dbt, columns.formatted("INFORMATION_SCHEMA", "grown__dbt_tmp1")))
                        .hasSize(3)
                        .isEqualTo(rows(dbt, columns.formatted("\"live\".INFORMATION_SCHEMA", "grown")));
                update(dbt, """
                        delete from "live"."dbt"."grown" as DBT_INTERNAL_DEST
                        where (id, mood) in (select distinct id, mood from "grown__dbt_tmp1" as DBT_INTERNAL_SOURCE);
                        insert into "live"."dbt"."grown" ("id", "mood", "cost") (select "id", "mood", "cost" from "grown__dbt_tmp1");
                        comment on table "live"."dbt"."grown" is $x$all$x$; COMMIT""");
            }
            assertThat(rows(reader, "SELECT id, cost FROM dbt.grown ORDER BY 1"))
                    .containsExactly("1|1", "2|4", "3|6");
            assertThat(rows(reader, "SELECT tablename FROM pg_tables WHERE schemaname ILIKE 'dbt' ORDER BY 1"))
                    .containsExactly("grown", "priced", "rates");
        }
    }

    private static void swapIn(Connection dbt, String kind, String name, int run, String model) throws SQLException {
        update(dbt, """
                BEGIN; create KIND "live"."dbt"."NAME__dbt_tmp" as (%s);
                %s
                alter table "live"."dbt"."NAME__dbt_tmp" rename to "NAME"; COMMIT;
                drop KIND if exists "live"."dbt"."NAME__dbt_backup" cascade""".formatted(
                        model, run == 1 ? "" : "alter table \"live\".\"dbt\".\"NAME\" rename to \"NAME__dbt_backup\";")
                .replace("KIND", kind)
                .replace("NAME", name));
    }
}
