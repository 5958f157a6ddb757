package io.tidewater.cluster.operating;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static io.tidewater.cluster.operating.RestoreIT.read;
import static io.tidewater.cluster.operating.RestoreIT.restartWithCopy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.TestNodes;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** A bucket that went back. The tests are the steps of one restore, and share its cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RestoredBucketIT {
    private static final String USERS = "SELECT u::text FROM users u";

    private TestPostgres postgres;
    private TestCluster cluster;
    private Path data;

    @BeforeAll
    void restore(@TempDir Path folder, @TempDir Path copy) throws Exception {
        postgres = TestPostgres.start(18);
        try (Connection source = postgres.connect("postgres")) {
            update(source, """
                    CREATE TABLE users (id int PRIMARY KEY, ssn text); INSERT INTO users VALUES (1, 'secret');
                    CREATE TABLE large (id int PRIMARY KEY); INSERT INTO large SELECT generate_series(1, 100000)""");
        }
        cluster = TestCluster.ofPostgres(folder, postgres.url("postgres"));
        data = folder.resolve("data");
        Path store = data.resolve("store-1");
        restartWithCopy(cluster, store, copy, "--set=source.exclude_columns=users.ssn");
        cluster.awaitPostgres();
        assertThat(read(cluster, "live", USERS)).isEqualTo("[(1)]");
        cluster.run("down").succeeded();
        TestNodes.copyDisk(copy, store);
        cluster.run("start", "store-1").succeeded();
        cluster.run("start", "query-1").succeeded();
    }

    @AfterAll
    void down() throws IOException {
        try (TestPostgres _ = postgres) {
            cluster.close();
        }
    }

    @Test
    @Order(1)
    void isNotServedByAQueryNodeWhoseFolderTells() {
        assertThat(read(cluster, "live", USERS)).isEqualTo("55000");
        assertThat(read(cluster, "applied", USERS)).isEqualTo("55000");
    }

    @Test
    @Order(2)
    void norByOneWithoutItsFolderWhileCaptureIsDown() throws IOException {
        cluster.run("down").succeeded();
        TestNodes.wipe(data.resolve("query-1"));
        cluster.run("start", "store-1").succeeded();
        cluster.run("start", "query-1").succeeded();

        cluster.awaitStatus(status -> status.problems().toString().contains("until capture confirms"));
        assertThat(read(cluster, "live", USERS)).isEqualTo("57P03");
        assertThat(read(cluster, "applied", USERS)).isEqualTo("57P03");
    }

    /** With no folder left, the slot tells. */
    @Test
    @Order(3)
    void isNotServedUntilTheNewCopyIsDone() throws IOException {
        cluster.run("down").succeeded();
        for (String node : List.of("query-1", "apply-1", "capture-1")) {
            TestNodes.wipe(data.resolve(node));
        }
        var up = CompletableFuture.runAsync(
                () -> cluster.run("up", "--set=source.copy_rate=5000").succeeded());
        Eventually.until("reads are refused", () -> read(cluster, "live", USERS).equals("55000"));
        assertThat(read(cluster, "applied", USERS)).doesNotContain("secret");
        up.join();
        Eventually.until(
                "the copy is applied", () -> read(cluster, "applied", USERS).equals("[(1)]"));
        assertThat(read(cluster, "live", USERS)).isEqualTo("[(1)]");
    }

    /** Then the database goes back too, on a host that capture has yet to be given. */
    @Test
    @Order(4)
    void aWriterWaitsUntilCaptureReachesARestoredDatabase() throws Exception {
        try (TestPostgres restored = postgres.baseBackup()) {
            try (Connection source = cluster.source()) {
                update(source, "INSERT INTO users VALUES (2); SELECT pg_switch_wal()");
            }
            cluster.awaitPostgres();
            postgres.stop();
            restored.start();
            try (Connection source = restored.connect("postgres");
                    Connection live = cluster.mirror("live")) {
                update(source, "INSERT INTO users VALUES (3)");
                String written = rows(source, "SELECT pg_current_wal_insert_lsn() - '0/0'")
                        .getFirst();
                update(live, "SET statement_timeout = '30s'; SET tidewater.min_position = " + written);

                assertThat(catchThrowable(() -> rows(live, "SELECT id FROM users WHERE id = 3")))
                        .as("the read of its own write")
                        .isInstanceOf(SQLException.class);
            }
        }
    }
}
