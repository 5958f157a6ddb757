package io.tidewater.cluster.access;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static io.tidewater.cluster.access.Outcomes.outcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.Environment;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The tables in {@code history.tables} show what PostgreSQL showed, long after the logs have let it go. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TableHistoryIT {
    private static final long SEED = Long.getLong("history.seed", 1);
    private static final int COMMITS = Integer.getInteger("history.commits", 80);
    private static final List<String> QUERIES = List.of(
            "SELECT * FROM orders ORDER BY id",
            "SELECT * FROM events ORDER BY id, day",
            "SELECT * FROM notes ORDER BY 1, 2",
            "SELECT o.id, count(*), sum(e.day) FROM orders o JOIN events e ON e.order_id = o.id WHERE o.id < 9 GROUP BY 1 ORDER BY 1",
            "SELECT * FROM late ORDER BY id",
            "SELECT id FROM orders ORDER BY id DESC LIMIT 3");

    /** What the source answered after one commit. */
    private record Moment(String position, String time, List<String> answers) {}

    @TempDir
    static Path dir;

    private static TestPostgres postgres;
    private static TestCluster cluster;
    private static Connection source;

    @BeforeAll
    static void up() throws SQLException {
        postgres = TestPostgres.start(18);
        source = postgres.connect("postgres");
        update(source, """
                CREATE TABLE orders (id int PRIMARY KEY, amount int, note text);
                INSERT INTO orders SELECT i, i, 'first' FROM generate_series(1, 20) i;
                CREATE TABLE events (id uuid, day int, order_id int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
                CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (0) TO (1);
                CREATE TABLE notes (n int, body text);
                CREATE TABLE plain (id int PRIMARY KEY);
                CREATE TABLE late (id int PRIMARY KEY, n int);
                CREATE TABLE kept_people (id int PRIMARY KEY, tenant int, name text, salary int);
                CREATE TABLE kept_stock (id int PRIMARY KEY, n int, old text, code text);
                CREATE VIEW names AS SELECT name FROM kept_people;
                CREATE ROLE ann LOGIN;
                GRANT SELECT (id, tenant, name) ON kept_people TO ann;
                GRANT SELECT ON names TO ann;
                CREATE TYPE mood AS ENUM ('sad', 'ok');
                CREATE TYPE pair AS (m mood, n int);
                CREATE TABLE kept_moods (id int PRIMARY KEY, m mood);
                CREATE TABLE kept_lists (id int PRIMARY KEY, ms mood[], p pair);
                CREATE TABLE kept_parts (id int PRIMARY KEY) PARTITION BY RANGE (id);
                CREATE TABLE part PARTITION OF kept_parts FOR VALUES FROM (0) TO (9);
                CREATE TABLE kept_owned (id int PRIMARY KEY);
                CREATE TABLE kept_wider (id int PRIMARY KEY);
                CREATE TABLE kept_shared (id int PRIMARY KEY);
                CREATE TABLE kept_open (id int PRIMARY KEY);
                CREATE TABLE kept_lent (id int PRIMARY KEY);
                CREATE ROLE cy LOGIN;
                CREATE ROLE bob LOGIN;
                GRANT SELECT ON kept_owned, kept_wider TO bob""");
        cluster = TestCluster.ofPostgres(
                dir, postgres.url("postgres"), "history.tables=orders,events,notes,kept_*", "tables.retention=3s");
        cluster.awaitPostgres();
    }

    @AfterAll
    static void down() throws IOException, SQLException {
        try (TestPostgres _ = postgres;
                TestCluster _ = cluster) {
            source.close();
        }
    }

    @Test
    void aWaitForAPositionMayOutlastTheRetention() throws SQLException {
        cluster.run("pause apply").succeeded();
        CompletableFuture<Void> resumed = CompletableFuture.runAsync(
                () -> cluster.run("resume apply").succeeded(), CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS));
        try (Connection applied = cluster.mirror("applied")) {
            update(
                    applied,
                    "SET tidewater.min_position = " + positionAfter("INSERT INTO plain SELECT count(*) FROM plain"));
            String count = "SELECT count(*) FROM plain";
            assertThat(outcome(applied, count)).isEqualTo(outcome(source, count));
        } finally {
            resumed.join();
        }
    }

    private static String positionAfter(String write) throws SQLException {
        update(source, write);
        return rows(source, "SELECT pg_current_wal_insert_lsn() - '0/0'").getFirst();
    }

    private static String asOf(Connection mirror, String place, String query) throws SQLException {
        update(mirror, "SET tidewater.as_of = '" + place + "'");
        return outcome(mirror, query);
    }

    /** Returns once only the histories reach anything that has been written so far. */
    private static void outliveLogs() throws SQLException {
        String position = positionAfter("INSERT INTO plain SELECT count(*) FROM plain");
        update(source, "INSERT INTO plain SELECT count(*) FROM plain");
        cluster.awaitPostgres();
        try (Connection live = cluster.mirror("live")) {
            Instant deadline = Instant.now().plusSeconds(120);
            while (!asOf(live, position, "TABLE plain").equals("72000")) {
                assertThat(Instant.now()).isBefore(deadline);
                Environment.SYSTEM.sleep(Duration.ofMillis(200));
            }
        }
    }

    @Test
    @Order(1)
    void everyCommitIsShownThroughTruncationsChangesOfSchemaAndAKill() throws SQLException {
        var random = new SplittableRandom(SEED);
        List<Moment> moments = new ArrayList<>();
        for (int commit = 1; commit <= COMMITS; commit++) {
            String position = positionAfter(draw(random, commit)
                    + "; INSERT INTO late VALUES (%d, 0); UPDATE late SET n = n + 1 WHERE id = %d"
                            .formatted(commit, random.nextInt(commit)));
            moments.add(new Moment(
                    position,
                    rows(source, "SELECT clock_timestamp()::text").getFirst(),
                    QUERIES.stream().map(query -> outcome(source, query)).toList()));
            Environment.SYSTEM.sleep(Duration.ofMillis(random.nextInt(60)));
            if (commit == COMMITS / 2) {
                NodeStatus apply = cluster.reports().stream()
                        .filter(node -> node.name().startsWith("apply"))
                        .findFirst()
                        .orElseThrow();
                ProcessHandle.of(apply.pid()).ifPresent(process -> {
                    process.destroyForcibly();
                    process.onExit().join();
                });
                cluster.run("up", "--set", "history.tables=late").succeeded();
                cluster.awaitPostgres();
            }
        }
        outliveLogs();

        int refused = 0;
        try (Connection live = cluster.mirror("live")) {
            for (Moment moment : moments) {
                for (int i = 0; i < QUERIES.size(); i++) {
                    boolean byTime = random.nextBoolean();
                    String answer = asOf(live, byTime ? moment.time : moment.position, QUERIES.get(i));
                    if (QUERIES.get(i).contains("late")
                            && moments.indexOf(moment) < COMMITS / 2 - 1
                            && answer.equals("72000")) {
                        continue;
                    }
                    // A change of schema has no time, and a table is held while the rows of a partition are looked up.
                    if (answer.equals("72000") || (byTime && answer.equals("55000"))) {
                        refused++;
                    } else {
                        assertThat(answer)
                                .as("%s at %s", QUERIES.get(i), moment)
                                .isEqualTo(moment.answers.get(i));
                    }
                }
                assertThat(asOf(live, "", """
                                SELECT id FROM "orders$history" WHERE _from_position <= %s AND (_to_position > %1$s OR _to_position IS NULL)
                                ORDER BY id DESC LIMIT 3""".formatted(moment.position))).isEqualTo(moment.answers.getLast());
            }
            assertThat(rows(live, "SELECT DISTINCT _ended_by FROM \"orders$history\" ORDER BY 1"))
                    .containsExactly("delete", "truncate", "update", "null");
        }
        assertThat(refused).isLessThan(COMMITS * QUERIES.size() / 20);
    }

    private static String draw(SplittableRandom random, int commit) {
        int id = random.nextInt(1, 30);
        int day = commit / 40;
        return switch (commit % 40) {
            case 0 ->
                "CREATE TABLE events_%d PARTITION OF events FOR VALUES FROM (%1$d) TO (%d)".formatted(day, day + 1);
            case 10 -> "ALTER TABLE orders ADD c%d int DEFAULT %1$d".formatted(commit);
            case 15 -> "ALTER TABLE orders RENAME c%d TO d%1$d".formatted(commit - 5);
            case 20 -> day == 0 ? "ALTER TABLE orders ALTER amount TYPE bigint" : "DROP TABLE events_" + (day - 1);
            case 30 -> "TRUNCATE orders, notes; INSERT INTO orders (id) SELECT generate_series(1, %d)".formatted(id);
            default ->
                String.join(
                        "; ",
                        Stream.generate(() -> change(random, day))
                                .limit(random.nextInt(1, 5))
                                .toList());
        };
    }

    private static String change(SplittableRandom random, int day) {
        int id = random.nextInt(1, 30);
        return switch (random.nextInt(9)) {
            case 0, 1 ->
                "INSERT INTO orders (id, amount) VALUES (%d, 0) ON CONFLICT (id) DO UPDATE SET note = '%d'"
                        .formatted(id, random.nextInt());
            case 2 -> "UPDATE orders SET amount = coalesce(amount, 0) + 1 WHERE id %% %d = 0".formatted(id);
            case 3 -> "DELETE FROM orders WHERE id = " + id;
            case 4 -> "UPDATE orders SET id = (SELECT max(id) + 1 FROM orders) WHERE id = " + id;
            case 5 ->
                "INSERT INTO events VALUES ('%s', %d, %d)"
                        .formatted(new UUID(random.nextLong(), random.nextLong()), day, id % 10);
            case 6 -> "UPDATE events SET order_id = order_id + 1 WHERE order_id = " + id % 10;
            case 7 -> "INSERT INTO notes VALUES (%d, 'a'), (%1$d, 'a')".formatted(id % 5);
            default -> "UPDATE notes SET body = body || 'b' WHERE n = " + id % 5;
        };
    }

    @Test
    void itTakesAGrantObeysThePresentRulesAndCanBeErased() throws SQLException {
        String before =
                positionAfter("INSERT INTO kept_people VALUES (1, 1, 'a', 10), (2, 2, 'b', 20), (3, 1, 'c', 30)");
        update(source, "UPDATE kept_people SET name = name || '2'; DELETE FROM kept_people WHERE id = 3");
        update(
                source,
                "ALTER TABLE kept_people ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON kept_people USING (tenant = 1)");
        outliveLogs();
        String versions = "SELECT name, _ended_by FROM \"kept_people$history\" ORDER BY 1";
        var user = new MirrorUser(cluster, "ann", "--as-source");
        try (Connection ann = user.connect("live");
                Connection owner = cluster.mirror("live")) {
            assertThat(asOf(ann, "", versions)).isEqualTo("42501");
            assertThat(asOf(ann, before, "SELECT name FROM kept_people")).isEqualTo("42501");
            assertThat(asOf(ann, before, "TABLE names")).isEqualTo("42501");

            cluster.run("user grant ann", "kept_people$history").succeeded();
            assertThat(asOf(ann, "", versions)).isEqualTo("[a|update, a2|null, c|delete]");
            assertThat(asOf(ann, "", "SELECT salary FROM \"kept_people$history\""))
                    .isEqualTo("42501");
            assertThat(asOf(ann, "", "SELECT name FROM \"kept_people$history\" WHERE to_jsonb(id) @@ '$ > 1'"))
                    .isEqualTo("[c]");
            assertThat(asOf(ann, before, "SELECT name FROM kept_people ORDER BY 1"))
                    .isEqualTo("[a, c]");
            assertThat(asOf(ann, before, "SELECT name FROM kept_people WHERE to_jsonb(id) @@ '$ > 1'"))
                    .isEqualTo("[c]");
            assertThat(asOf(ann, before, "SELECT salary FROM kept_people")).isEqualTo("42501");
            assertThat(user.loadFromCatalog("kept_people$history")).isEqualTo(403);
            assertThat(asOf(owner, before, "SELECT name FROM names ORDER BY 1")).isEqualTo("[a, b, c]");

            cluster.run("history erase kept_people 3 2").succeeded();
            cluster.awaitPostgres();
            assertThat(asOf(owner, before, "SELECT name FROM names ORDER BY 1")).isEqualTo("[a]");
            assertThat(asOf(owner, "", versions)).isEqualTo("[a|update, a2|null, b2|null]");

            cluster.run("user revoke ann", "kept_people$history").succeeded();
            update(
                    owner,
                    "CREATE VIEW public.ends AS SELECT name FROM \"kept_people$history\" WHERE _ended_by IS NULL");
            cluster.run("user grant ann", "ends", "--unrestricted").succeeded();
            assertThat(asOf(ann, "", "SELECT * FROM ends ORDER BY 1")).isEqualTo("[a2, b2]");
            update(owner, "CREATE VIEW public.fed AS SELECT name FROM \"kept_people$changes\" WHERE name = 'a2'");
            cluster.run("user grant ann", "fed", "--unrestricted").succeeded();
            assertThat(asOf(ann, "", "TABLE fed")).isEqualTo("[a2]");
            assertThat(asOf(owner, "", "TABLE \"plain$history\"")).isEqualTo("55000");
            assertThat(asOf(
                            owner,
                            "",
                            "SELECT relname FROM pg_class WHERE relname IN ('plain$history', 'orders$history')"))
                    .isEqualTo("[orders$history]");
        }
    }

    @Test
    void whatTodaysDefinitionsWouldMisreadIsRefused() throws SQLException {
        update(source, """
                INSERT INTO kept_moods VALUES (1, 'sad');
                INSERT INTO kept_lists VALUES (1, '{sad}', '(sad,1)');
                INSERT INTO kept_parts VALUES (1);
                INSERT INTO kept_owned VALUES (1), (2), (3);
                INSERT INTO kept_wider VALUES (1), (2)""");
        update(source, "ALTER TABLE kept_parts DETACH PARTITION part");
        cluster.awaitPostgres();
        String before = positionAfter("DELETE FROM kept_owned WHERE id = 3");
        update(source, "ALTER TABLE kept_parts ATTACH PARTITION part FOR VALUES FROM (0) TO (9)");
        update(source, "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'");
        update(source, """
                ALTER TABLE kept_owned ADD who text DEFAULT 'bob', ENABLE ROW LEVEL SECURITY;
                UPDATE kept_owned SET who = 'ann' WHERE id = 2;
                CREATE POLICY own ON kept_owned USING (who = current_user);
                ALTER TABLE kept_wider ADD n int DEFAULT 7, ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own ON kept_wider USING (id = 1)""");
        cluster.awaitPostgres();
        String after = positionAfter("INSERT INTO kept_moods VALUES (2, 'ok')");
        outliveLogs();

        var user = new MirrorUser(cluster, "bob", "--as-source");
        cluster.run("user grant bob", "kept_owned$history", "kept_wider$history")
                .succeeded();
        try (Connection bob = user.connect("live");
                Connection owner = cluster.mirror("live")) {
            assertThat(asOf(bob, "", "SELECT id FROM \"kept_owned$history\"")).isEqualTo("0A000");
            assertThat(asOf(bob, "", "SELECT count(*) FROM \"kept_owned$history\""))
                    .isEqualTo("0A000");
            assertThat(asOf(bob, after, "SELECT id FROM kept_owned")).isEqualTo("[1]");
            assertThat(asOf(bob, "", "SELECT id, n FROM \"kept_wider$history\""))
                    .isEqualTo("[1|7]");
            assertThat(asOf(owner, "", "SELECT count(who) FROM \"kept_owned$history\""))
                    .isEqualTo("[4]");

            String blue = "SELECT id FROM kept_moods WHERE m = 'blue'";
            assertThat(asOf(owner, before, blue)).isEqualTo("72000");
            assertThat(asOf(owner, before, "SELECT id FROM kept_moods")).isEqualTo("[1]");
            assertThat(asOf(owner, before, "SELECT ms FROM kept_lists")).isEqualTo("72000");
            assertThat(asOf(owner, before, "SELECT p FROM kept_lists")).isEqualTo("72000");
            assertThat(asOf(owner, after, blue)).isEqualTo("[1]");
            assertThat(asOf(owner, after, "SELECT ms, p FROM kept_lists")).isEqualTo("[{blue}|(blue,1)]");
            String versions = "SELECT id FROM \"kept_moods$history\" WHERE m = 'blue'";
            assertThat(asOf(owner, "", versions)).isEqualTo("72000");
            assertThat(asOf(owner, "", versions + " AND (_to_position IS NULL OR _to_position > " + after + ")"))
                    .isEqualTo("[1]");

            assertThat(asOf(owner, "", "TABLE part")).isEqualTo("[1]");
            assertThat(asOf(owner, before, "TABLE part")).isEqualTo("72000");
            assertThat(asOf(owner, after, "SELECT tableoid FROM kept_parts")).isEqualTo("72000");
            assertThat(asOf(owner, before, "TABLE kept_parts")).isEqualTo("[]");
            assertThat(asOf(owner, "", "TABLE part")).isEqualTo("[1]");
        }
    }

    @Test
    void aTenantColumnDecidesNothingBetweenItsAdditionAndItsPolicy() throws SQLException {
        var user = new MirrorUser(cluster, "cy", "--as-source");
        List<String> tables = List.of("kept_shared", "kept_open", "kept_lent");
        for (String table : tables) {
            update(source, "INSERT INTO %s VALUES (1), (2), (3)".formatted(table));
            update(
                    source,
                    "ALTER TABLE %s ADD who text".formatted(table)
                            + (table.equals("kept_open") ? "" : " DEFAULT 'cy'"));
        }
        cluster.awaitPostgres();
        String between = positionAfter("UPDATE kept_shared SET who = 'ann' WHERE id = 2");
        for (String table : tables) {
            update(source, "UPDATE %s SET who = 'ann' WHERE id > 1".formatted(table));
        }
        update(source, """
                ALTER TABLE kept_shared ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own ON kept_shared USING (who = current_user);
                ALTER TABLE kept_open ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own ON kept_open USING (who IS NULL OR who = current_user);
                CREATE VIEW lent AS SELECT id FROM kept_lent WHERE who = current_user;
                GRANT SELECT ON kept_shared, kept_open, lent TO cy""");
        cluster.awaitPostgres();
        String after = positionAfter("INSERT INTO kept_shared VALUES (4, 'ann')");
        cluster.awaitPostgres();

        try (Connection cy = user.connect("live");
                Connection owner = cluster.mirror("live")) {
            cluster.run("user grant cy", "kept_shared$history", "kept_open$history", "kept_lent$history")
                    .succeeded();
            outliveLogs();
            for (String relation : List.of("kept_shared", "kept_open", "lent")) {
                String query = "SELECT id FROM %s ORDER BY 1".formatted(relation);
                assertThat(asOf(cy, after, query)).as(relation).isEqualTo("[1]");
                assertThat(asOf(cy, between, query)).as(relation).isEqualTo("55000");
            }
            assertThat(asOf(owner, between, "SELECT who FROM kept_shared ORDER BY id"))
                    .isEqualTo("[cy, ann, cy]");
        }
    }

    @Test
    void aNewCopyLeavesAGapAndKeepsWhatCameBefore() throws SQLException {
        String first = positionAfter("INSERT INTO kept_stock VALUES (1, 1, 'was', '7'), (2, 2, 'was', 'x')");
        String second = positionAfter("UPDATE kept_stock SET n = n + 10, code = '8'");
        update(source, "ALTER TABLE kept_stock DROP old");
        update(source, "ALTER TABLE kept_stock ALTER code TYPE int USING code::int");
        cluster.awaitPostgres();
        update(source, "ALTER TABLE kept_stock DROP CONSTRAINT kept_stock_pkey, ADD PRIMARY KEY (code, id)");
        cluster.awaitPostgres();
        String third = positionAfter("UPDATE kept_stock SET n = n + 10");
        cluster.awaitPostgres();
        update(source, "ALTER TABLE kept_stock SET UNLOGGED");
        String unlogged = positionAfter("UPDATE kept_stock SET n = -1");
        update(source, "ALTER TABLE kept_stock SET LOGGED");
        cluster.awaitPostgres();
        String last = positionAfter("DELETE FROM kept_stock WHERE id = 1");
        outliveLogs();

        try (Connection live = cluster.mirror("live")) {
            String query = "SELECT id, n FROM kept_stock ORDER BY 1";
            assertThat(asOf(live, "1", query)).isEqualTo("72000");
            assertThat(asOf(live, first, query)).isEqualTo("[1|1, 2|2]");
            assertThat(asOf(live, first, "SELECT old FROM kept_stock")).isEqualTo("72000");
            assertThat(asOf(live, first, "SELECT code FROM kept_stock")).isEqualTo("22000");
            assertThat(asOf(live, second, "SELECT code FROM kept_stock")).isEqualTo("[8, 8]");
            assertThat(asOf(live, third, query)).isEqualTo("[1|21, 2|22]");
            assertThat(asOf(live, unlogged, query)).isEqualTo("72000");
            assertThat(asOf(live, last, query)).isEqualTo("[2|-1]");
            assertThat(asOf(
                            live,
                            "",
                            "SELECT n, _ended_by FROM \"kept_stock$history\" WHERE id = 1  ORDER BY _from_position"))
                    .isEqualTo("[1|update, 11|gap, 11|gap, 11|update, 21|gap, -1|delete]");
        }
    }
}
