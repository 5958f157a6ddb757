package io.tidewater.cluster.postgres;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.TestPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Nights of partition upkeep and migrations beside writers and readers: no read fails or is torn, and no table is copied
 * again. {@code -Dnights}, {@code -Dnight.rows} for each partition and {@code -Dpostgres} make a longer run, which also
 * prints the slowest insert.
 */
class NightIT {
    private static final int NIGHTS = Integer.getInteger("nights", 1);
    private static final int ROWS = Integer.getInteger("night.rows", 2000);
    private static final int TODAY = 1_000_000;

    private static final String SCHEMA = """
            CREATE TYPE state AS ENUM ('new', 'done_0');
            CREATE TABLE events (day int, id bigserial, amount int, note text, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
            CREATE TABLE today PARTITION OF events FOR VALUES FROM (%d) TO (MAXVALUE);
            CREATE TABLE orders (id bigserial PRIMARY KEY, state state, amount int, code text DEFAULT '7');
            CREATE TABLE visits (id int PRIMARY KEY) PARTITION BY HASH (id);
            CREATE TABLE visits_0 PARTITION OF visits FOR VALUES WITH (MODULUS 2, REMAINDER 0);
            CREATE TABLE visits_1 PARTITION OF visits FOR VALUES WITH (MODULUS 2, REMAINDER 1);
            INSERT INTO orders (state, amount) SELECT 'done_0', 0 FROM generate_series(1, 1000)""".formatted(TODAY);

    private static final String INSERT = """
            WITH ordered AS (INSERT INTO orders (state, amount) VALUES ('new', 5)) INSERT INTO events (day, amount) VALUES (%d, 5)""".formatted(TODAY);

    /** Only the writers' rows have an amount, and each commit has the same in both tables. */
    private static final String BALANCE =
            "SELECT (SELECT coalesce(sum(amount), 0) FROM events WHERE day >= %d) - (SELECT sum(amount) FROM orders), (SELECT count(*) >= 0 FROM visits)"
                    .formatted(TODAY);

    /** DDL that changes a table in the middle of a copy would cost a new one. */
    private static final String AWAIT_COPIES = "SELECT";

    /** In each statement # is the night's number, and @ that of the night before. */
    private static final List<String> NIGHT = List.of(
            "CREATE TABLE a_# PARTITION OF events FOR VALUES FROM (#0) TO (#1)",
            "INSERT INTO events (day, note) SELECT #0, g FROM generate_series(1, %d) g".formatted(ROWS),
            "CREATE TABLE b_# (LIKE events INCLUDING ALL)",
            "INSERT INTO b_# (day, note) SELECT #1, g FROM generate_series(1, %d) g".formatted(ROWS),
            "ALTER TABLE events ATTACH PARTITION b_# FOR VALUES FROM (#1) TO (#2)",
            "CREATE TABLE d_# (LIKE events INCLUDING ALL); INSERT INTO d_# (day) SELECT #3 FROM generate_series(1, %d);"
                            .formatted(ROWS)
                    + "ALTER TABLE events ATTACH PARTITION d_# FOR VALUES FROM (#3) TO (#4)",
            AWAIT_COPIES,
            "CREATE TABLE c_# PARTITION OF events FOR VALUES FROM (#2) TO (#3)",
            "INSERT INTO events (day) SELECT #2 FROM generate_series(1, 100)",
            "TRUNCATE c_#",
            "DROP TABLE c_#",
            "DROP TABLE a_#, d_#",
            "ALTER TABLE events DETACH PARTITION b_# CONCURRENTLY",
            "DROP TABLE b_#",
            "INSERT INTO visits SELECT generate_series(#000, #999)",
            "TRUNCATE visits_0",
            "ALTER TABLE events ADD extra int DEFAULT 1",
            "ALTER TABLE orders ADD size int DEFAULT 1",
            "ALTER TABLE orders ALTER size TYPE bigint",
            "ALTER TABLE events ALTER note TYPE varchar",
            "ALTER TABLE events ALTER note TYPE text",
            "ALTER TYPE state RENAME VALUE 'done_@' TO 'done_#'",
            "CREATE UNIQUE INDEX CONCURRENTLY orders_key ON orders (id)",
            "ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD CONSTRAINT orders_pkey PRIMARY KEY USING INDEX orders_key",
            "ALTER TABLE orders ALTER code DROP DEFAULT, ALTER code TYPE int USING code::int + 1",
            "ALTER TABLE orders ALTER code TYPE text",
            "ALTER TABLE orders DROP size",
            "ALTER TABLE events DROP extra");

    private volatile boolean over;

    private interface Step {
        void run(Connection connection) throws SQLException;
    }

    @Test
    void upkeepFailsNoReadAndCopiesNoTable(@TempDir Path folder) throws Exception {
        try (var postgres = TestPostgres.start(Integer.getInteger("postgres", 18))) {
            String database = postgres.createDatabase();
            try (Connection source = postgres.connect(database)) {
                update(source, SCHEMA);
                try (var cluster = TestCluster.ofPostgres(folder, postgres.url(database));
                        Connection live = cluster.mirror("live")) {
                    String tables = "SELECT name, id FROM tidewater.tables ORDER BY id";
                    List<String> before = rows(live, tables);
                    runNights(cluster, source);
                    cluster.awaitPostgres();
                    String orders = "SELECT * FROM orders ORDER BY id";
                    assertThat(rows(live, tables)).isEqualTo(before);
                    assertThat(rows(live, orders)).isEqualTo(rows(source, orders));
                    cluster.run("verify").succeeded();
                }
            }
        }
    }

    private void runNights(TestCluster cluster, Connection source) throws Exception {
        var slowest = new LongAccumulator(Math::max, 0);
        var inserts = new AtomicLong();
        var reads = new AtomicLong();
        List<Future<?>> load = new ArrayList<>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (String database : List.of("live", "applied")) {
                    Connection writer = cluster.source();
                    Connection reader = cluster.mirror(database);
                    load.add(threads.submit(() -> repeat(writer, Duration.ofMillis(4), inserts, connection -> {
                        long start = System.nanoTime();
                        update(connection, INSERT);
                        slowest.accumulate(System.nanoTime() - start);
                    })));
                    load.add(threads.submit(() -> repeat(
                            reader,
                            Duration.ofMillis(50),
                            reads,
                            connection -> assertThat(rows(connection, BALANCE)).containsExactly("0|t"))));
                }
                for (int night = 1; night <= NIGHTS; night++) {
                    for (String statement : NIGHT) {
                        update(source, statement.replace("#", "" + night).replace("@", "" + (night - 1)));
                        Thread.sleep(100);
                        if (statement.equals(AWAIT_COPIES)) {
                            cluster.awaitPostgres();
                        }
                    }
                    cluster.awaitPostgres();
                }
            } finally {
                over = true;
            }
        }
        for (Future<?> client : load) {
            client.get();
        }
        assertThat(reads).hasPositiveValue();
        System.out.printf(
                "%d nights: %s reads, %s inserts, the slowest %d ms%n",
                NIGHTS, reads, inserts, slowest.get() / 1_000_000);
    }

    private long repeat(Connection connection, Duration pause, AtomicLong count, Step step) throws Exception {
        try (connection) {
            while (!over) {
                step.run(connection);
                count.incrementAndGet();
                Thread.sleep(pause);
            }
            return count.get();
        }
    }
}
