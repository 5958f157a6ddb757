package io.tidewater.cluster.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.cli.cluster.LocalCluster;
import io.tidewater.cli.cluster.PostgresMirror;
import io.tidewater.cluster.TestCluster;
import io.tidewater.log.Epoch;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.TestMinio;
import io.tidewater.testkit.TestPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The path that users take: their own PostgreSQL, mirrored into their own bucket. */
class PostgresIT {
    private static final String BALANCES = """
            SELECT (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(bbalance) FROM pgbench_branches),
              (SELECT sum(tbalance) FROM pgbench_tellers), (SELECT coalesce(sum(delta), 0) FROM pgbench_history)""";

    @Test
    void mirrorsPgbenchIntoMinio(@TempDir Path folder) throws Exception {
        try (var postgres = TestPostgres.start(18);
                var minio = new TestMinio(folder);
                var cluster = new TestCluster(folder.resolve("cluster"))) {
            String url = postgres.url("postgres");
            postgres.client("pgbench", "-i", url);
            var traffic = CompletableFuture.supplyAsync(
                    () -> postgres.client("pgbench", "-n", "-c", "2", "-R", "300", "-t", "3000", url));
            assertThat(run("up", folder, postgres, minio)).contains("REPLICA IDENTITY FULL", "public.pgbench_history");

            try (Connection live = cluster.mirror("live");
                    Connection source = cluster.source()) {
                do {
                    // Each transaction adds one amount in four places, so the sums agree at every position.
                    assertThat(Set.copyOf(Splitter.on('|')
                                    .splitToList(
                                            TestCluster.rows(live, BALANCES).getFirst())))
                            .hasSize(1);
                    cluster.run("verify").succeeded();
                } while (!traffic.isDone());
                traffic.join();
                TestCluster.update(source, "DELETE FROM pgbench_history WHERE aid > 100");
                TestCluster.update(live, "SET tidewater.max_staleness = '30s'");
                TestCluster.update(
                        live,
                        "SET tidewater.min_position = "
                                + TestCluster.rows(source, "SELECT pg_current_wal_lsn() - '0/0'")
                                        .getFirst());
                for (String query : List.of(
                        "SELECT * FROM pgbench_history ORDER BY mtime, aid",
                        "SELECT * FROM pgbench_accounts WHERE aid = 7")) {
                    assertThat(TestCluster.rows(live, query)).isEqualTo(TestCluster.rows(source, query));
                }

                changeBehindTheMirrorsBack(source);
                TestCluster.Output different = cluster.run("verify");
                assertThat(different.exitCode()).isEqualTo(1);
                assertThat(different.out()).contains("pgbench_accounts: DIFFERENT", "pgbench_tellers: 10 rows, equal");
                assertThat(cluster.run("verify", "--sample", "1").exitCode())
                        .as("a verify that compared nothing")
                        .isEqualTo(2);

                assertCharsOrderByTheirBytes(cluster, source);
                assertUpOutwaitsAGapInServing(cluster);
                assertVerifyOutwaitsANewCopy(cluster, source);

                assertARunningCaptureTakesUpAnExclusion(cluster, source, live);
                assertInstallRestartsCaptureForAnExclusion(cluster, source, live);

                assertThat(cluster.run("status", "--json").out())
                        .containsPattern("(?s)(\"highest_position\"\\s*:\\s*[1-9].*){3}");

                assertARefusedUninstallSaysWhatItStopped(cluster, source);
                assertThat(cluster.run("down").succeeded().out()).contains("keeps holding log");
                assertInstallKeepsAPatternThatARestoreLacks(cluster, source);
                assertSlipsAreRefused(cluster, minio, source);
                cluster.run("postgres uninstall").succeeded();
                assertThat(TestCluster.rows(source, "SELECT slot_name FROM pg_replication_slots"))
                        .isEmpty();
            }
        }
    }

    /** The main job would judge times as well. This scenario has its traffic and answer checks, and more queries. */
    @Test
    void mirrorsKestrelIntoMinio(@TempDir Path folder) throws Exception {
        try (var postgres = TestPostgres.start(15);
                var minio = new TestMinio(folder);
                var cluster = new TestCluster(folder.resolve("cluster"))) {
            String out = run(
                    "bench adhoc --keep --rate 100 --analysts 5 --start-rows 50k --tables 8 --warm-up 1s --duration 3s --seed 1",
                    folder,
                    postgres,
                    minio);

            JsonNode report = Json.MAPPER.readTree(out.lines().toList().getLast());
            assertThat(report.get("missed_gates")).isEmpty();
            assertThat(report.findValuesAsText("failed_queries")).containsOnly("0");
            assertThat(report.required("answers_checked").asInt()).isPositive();
            assertThat(report.required("commit_errors")).isEmpty();
            assertThat(cluster.run("verify").succeeded().out())
                    .doesNotContain("DIFFERENT")
                    .contains("rows, equal");
        }
    }

    private static void assertSlipsAreRefused(TestCluster cluster, TestMinio minio, Connection source)
            throws SQLException {
        ClusterConfig right = cluster.local().config();
        assertThat(cluster.run("up", "--set", "source.tables=pgbench_acounts").err())
                .contains("source.tables names 'pgbench_acounts'");
        assertThat(cluster.local().config()).isEqualTo(right);

        String url = "s3://" + TestMinio.BUCKET + "/shops";
        cluster.local().reconfigured(right.withSettings(Map.of("store.url", url)));
        try (S3ObjectStore wrong = minio.open(url)) {
            assertThat(cluster.run("up", "--set", "source.guard=off").err()).contains("The store is empty");
            assertThat(wrong.list("", "", 1)).isEmpty();
            assertThat(TestCluster.rows(
                            source,
                            "SELECT %s.settings() ->> 'guard'"
                                    .formatted(SourceDatabase.of(right).name())))
                    .as("the bound does not wait for the store")
                    .containsExactly("false");

            assertThat(Metalog.chain(wrong, Environment.SYSTEM, UUID.randomUUID())
                            .takeOver(Optional.empty(), Epoch.ZERO.next(), MetalogEntry.EMPTY.encode()))
                    .isPresent();
            assertThat(cluster.run("up").err()).contains("The bucket holds mirror");
            assertThat(cluster.run("user add", "ana").err()).contains("The bucket holds mirror");
            assertThat(wrong.list("", "", 2)).hasSize(1);
        }
        cluster.local().reconfigured(right);
    }

    private static String run(String command, Path folder, TestPostgres postgres, TestMinio minio) {
        List<String> line =
                new ArrayList<>(List.of(TestCluster.ROOT.resolve("tidewater").toString()));
        line.addAll(Splitter.on(' ').splitToList(command + " --apply-nodes 1 --query-nodes 1"));
        line.addAll(List.of("--dir", folder.resolve("cluster").toString()));
        line.addAll(List.of("--source", postgres.url("postgres"), "--store", "s3://" + TestMinio.BUCKET + "/shop"));
        var builder = new ProcessBuilder(line);
        builder.environment().putAll(minio.variables());
        return TestCluster.execute(builder).succeeded().out();
    }

    private static void assertARunningCaptureTakesUpAnExclusion(TestCluster cluster, Connection source, Connection live)
            throws SQLException {
        TestCluster.update(source, "CREATE TABLE later (id int)");
        cluster.run("up", "--set", "source.exclude_columns=pgbench_branches.filler", "--set", "source.tables=*,later")
                .succeeded();
        TestCluster.update(source, "UPDATE pgbench_branches SET bbalance = 4711, filler = 'hidden'");
        String position =
                TestCluster.rows(source, "SELECT pg_current_wal_lsn() - '0/0'").getFirst();
        TestCluster.update(live, "SET tidewater.min_position = " + position);
        assertThat(TestCluster.rows(live, "SELECT * FROM pgbench_branches")).containsExactly("1|4711");
    }

    private static void assertInstallRestartsCaptureForAnExclusion(
            TestCluster cluster, Connection source, Connection live) throws SQLException {
        LocalCluster local = cluster.local();
        ProcessHandle before = local.process("capture-1").orElseThrow();
        local.reconfigured(local.config()
                .withSettings(Map.of("source.exclude_columns", "pgbench_branches.filler,pgbench_tellers.filler")));

        cluster.run("postgres install").succeeded();

        assertThat(before.isAlive()).as("the capture that has the old settings").isFalse();
        cluster.run("up").succeeded();
        TestCluster.update(source, "UPDATE pgbench_tellers SET tbalance = 4711, filler = 'hidden'");
        String position =
                TestCluster.rows(source, "SELECT pg_current_wal_lsn() - '0/0'").getFirst();
        TestCluster.update(live, "SET tidewater.min_position = " + position);
        assertThat(TestCluster.rows(live, "SELECT * FROM pgbench_tellers WHERE tid = 1"))
                .containsExactly("1|1|4711");

        cluster.run("up", "--set", "source.exclude_columns=pgbench_branches.filler")
                .succeeded();
        ProcessHandle beforeLift = local.process("capture-1").orElseThrow();
        cluster.run("postgres install").succeeded();
        assertThat(beforeLift.isAlive())
                .as("the capture that has the lifted exclusion")
                .isFalse();
        ProcessHandle present = local.process("capture-1").orElseThrow();
        cluster.run("up").succeeded();

        assertInstallRefuses(cluster, "source.exclude_columns", "", "may be an old one");
        assertInstallRefuses(cluster, "source.tables", "*,later,pgbench_acounts", "names 'pgbench_acounts'");
        assertInstallRefuses(cluster, "source.exclude_columns", "pgbench_branches.filler,later.di", "names 'later.di'");
        cluster.run("postgres install").succeeded();
        assertThat(present.isAlive())
                .as("the capture that has the present settings")
                .isTrue();
    }

    private static void assertInstallRefuses(TestCluster cluster, String setting, String value, String reason) {
        ClusterConfig right = cluster.local().config();
        cluster.local().reconfigured(right.withSettings(Map.of(setting, value)));
        assertThat(cluster.run("postgres install").err()).contains(reason);
        cluster.local().reconfigured(right);
    }

    private static void assertCharsOrderByTheirBytes(TestCluster cluster, Connection source) throws SQLException {
        TestCluster.update(source, """
                CREATE TABLE chars (k "char" PRIMARY KEY, id int);
                INSERT INTO chars SELECT i::"char", i FROM generate_series(-128, 127) i""");
        String position =
                TestCluster.rows(source, "SELECT pg_current_wal_lsn() - '0/0'").getFirst();
        try (Connection live = cluster.mirror("live")) {
            TestCluster.update(live, "SET tidewater.min_position = " + position);
            for (String query : List.of(
                    "SELECT id FROM chars ORDER BY k",
                    "SELECT id FROM chars ORDER BY k DESC LIMIT 1",
                    "SELECT id FROM chars WHERE k > 'a' ORDER BY id",
                    "SELECT id FROM chars WHERE k BETWEEN 'A' AND 'z' ORDER BY id",
                    "SELECT count(*) FROM chars a JOIN chars b ON a.k < b.k AND b.id < 0",
                    "SELECT greatest(k, 'z'), ARRAY[k] < '{a}', rank() OVER (ORDER BY k) FROM chars ORDER BY id",
                    "SELECT array_agg(DISTINCT k), min(k), max(k) FROM chars")) {
                assertThat(TestCluster.rows(live, query)).as(query).isEqualTo(TestCluster.rows(source, query));
            }
        }
    }

    private static void assertUpOutwaitsAGapInServing(TestCluster cluster) {
        LocalCluster local = cluster.local();
        local.stop("capture-1");
        var lastStepOfUp = CompletableFuture.runAsync(() -> PostgresMirror.awaitFirstCopy(local));
        cluster.run("start", "capture-1").succeeded();
        lastStepOfUp.join();
    }

    private static void assertVerifyOutwaitsANewCopy(TestCluster cluster, Connection source) throws SQLException {
        cluster.local().stop("capture-1");
        Eventually.until(
                "capture's connections have ended",
                () -> isEmpty(source, "pg_stat_activity WHERE application_name = 'tidewater'"));
        TestCluster.rows(source, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
        TestCluster.update(source, "UPDATE pgbench_tellers SET tbalance = tbalance + 1");
        var verify = CompletableFuture.supplyAsync(() -> cluster.run("verify"));
        Eventually.until(
                "it has taken its snapshot",
                () -> verify.isDone()
                        || !isEmpty(
                                source,
                                "pg_stat_activity WHERE state = 'idle in transaction' AND backend_type = 'client backend' AND backend_xmin IS NOT NULL"));
        cluster.run("start", "capture-1").succeeded();
        verify.join().succeeded();
    }

    private static boolean isEmpty(Connection source, String rows) {
        try {
            return TestCluster.rows(source, "SELECT 1 FROM " + rows).isEmpty();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void assertARefusedUninstallSaysWhatItStopped(TestCluster cluster, Connection source)
            throws SQLException {
        // As a capture node on another host does when it takes over.
        TestCluster.rows(source, "SELECT pg_advisory_lock(hashtextextended(pubname, 0)) FROM pg_publication");
        assertThat(cluster.run("postgres uninstall").err()).contains("still runs", "has stopped capture-1");
        TestCluster.rows(source, "SELECT pg_advisory_unlock_all()");
    }

    private static void assertInstallKeepsAPatternThatARestoreLacks(TestCluster cluster, Connection source)
            throws SQLException {
        String mirror = TestCluster.rows(source, "SELECT quote_ident(pubname) FROM pg_publication")
                .getFirst();
        TestCluster.update(source, """
                DROP TABLE later;
                DO $$ BEGIN PERFORM %1$s.keep('settings', %1$s.settings() || '{"include_tables": "^(.*)$"}'); END $$""".formatted(mirror));
        cluster.run("postgres install").succeeded();
    }

    private static void changeBehindTheMirrorsBack(Connection source) throws SQLException {
        String publication = TestCluster.rows(source, "SELECT quote_ident(pubname) FROM pg_publication")
                .getFirst();
        TestCluster.update(source, """
                DO $$ BEGIN PERFORM %1$s.begin_own_ddl(); END $$;
                ALTER PUBLICATION %1$s SET (publish = 'insert');
                UPDATE pgbench_accounts SET abalance = abalance + 1 WHERE aid = 7;
                ALTER PUBLICATION %1$s SET (publish = 'insert, update, delete, truncate');
                DO $$ BEGIN PERFORM %1$s.keep('triggers_as_installed', %1$s.trigger_versions()); END $$""".formatted(publication));
    }
}
