package io.tidewater.cluster.access;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cli.cluster.LocalCluster;
import io.tidewater.cli.cluster.PostgresMirror;
import io.tidewater.cluster.TestCluster;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.PartingRecord;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code postgres install} keeps out what is excluded. */
class InstallIT {
    @TempDir
    Path folder;

    @Test
    void failsWhileItsExclusionIsNotInForce() throws SQLException, IOException {
        try (var postgres = TestPostgres.start(15);
                Connection source = postgres.connect("postgres");
                TestCluster cluster = awaitingAnExclusion(postgres, source)) {
            update(source, "BEGIN; CREATE TABLE unfinished (id int)");
            TestCluster.Output early = cluster.run("postgres install");
            assertThat(early.exitCode()).isEqualTo(1);
            assertThat(early.err()).contains("not yet in force");

            update(source, "COMMIT");
            cluster.run("postgres install").succeeded();
            assertIsExcluded(cluster, source);
        }
    }

    @Test
    void aSecondUpThatStartsNoNodePutsItsExclusionInForce() throws SQLException, IOException {
        try (var postgres = TestPostgres.start(15);
                Connection source = postgres.connect("postgres");
                var cluster = new TestCluster(folder)) {
            update(source, "CREATE TABLE users (id int PRIMARY KEY, ssn text)");
            cluster.run("up --no-start", "--source", postgres.url("postgres")).succeeded();
            cluster.run("up --no-start --set source.exclude_columns=users.ssn").succeeded();

            update(source, "CREATE TABLE backup AS TABLE users");

            assertThat(PostgresMirror.state(cluster.local().config())).anyMatch(line -> line.contains("public.backup"));
        }
    }

    @Test
    void anotherChangeDoesNotConfirmWhatAnOldFileLacks() throws SQLException, IOException {
        try (var postgres = TestPostgres.start(15);
                Connection source = postgres.connect("postgres");
                var cluster = new TestCluster(folder)) {
            update(source, "CREATE TABLE users (id int PRIMARY KEY, ssn text)");
            cluster.run("up --no-start", "--source", postgres.url("postgres")).succeeded();
            Path file = cluster.local().configFile();
            String old = Files.readString(file);
            Files.writeString(file, old + "source.exclude_columns = users.ssn\n");
            cluster.run("postgres install").succeeded();
            Files.writeString(file, old);

            assertThat(cluster.run("up --no-start --set source.allow_tables=later")
                            .err())
                    .contains("lacks 'users.ssn'");

            cluster.run("up --no-start --set source.revision=2").succeeded();
        }
    }

    @Test
    void startsCaptureAgainWhenItIsInterrupted() throws SQLException, IOException, InterruptedException {
        try (var postgres = TestPostgres.start(15);
                Connection source = postgres.connect("postgres");
                TestCluster cluster = awaitingAnExclusion(postgres, source)) {
            LocalCluster local = cluster.local();
            ProcessHandle before = local.process("capture-1").orElseThrow();
            update(
                    source,
                    "BEGIN; LOCK %s.commit_hook IN SHARE UPDATE EXCLUSIVE MODE"
                            .formatted(SourceDatabase.of(local.config()).name()));
            Process install = new ProcessBuilder(
                            TestCluster.ROOT.resolve("tidewater").toString(),
                            "postgres",
                            "install",
                            "--dir",
                            folder.toString())
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
            try {
                Eventually.until(
                        "it has stopped capture",
                        () -> local.process("capture-1").isEmpty());
            } finally {
                install.destroy();
                install.waitFor();
            }
            update(source, "COMMIT");

            Eventually.until(
                    "capture runs again", () -> local.process("capture-1").isPresent());
            assertThat(local.process("capture-1")).get().isNotEqualTo(before);
            cluster.run("up").succeeded();
            assertIsExcluded(cluster, source);
        }
    }

    @Test
    void whatWasWithheldWhileCaptureWasDownOutlastsAnUninstall() throws SQLException, IOException {
        try (var postgres = TestPostgres.start(15);
                Connection source = postgres.connect("postgres")) {
            update(source, "CREATE TABLE audit (note text) PARTITION BY LIST (note)");
            try (TestCluster cluster = awaitingAnExclusion(postgres, source)) {
                cluster.run("up", "--set", "source.exclude_tables=audit", "--set", "source.allow_tables=*")
                        .succeeded();
                cluster.local().stop("capture-1");
                update(source, """
                        CREATE TABLE detached PARTITION OF audit DEFAULT; ALTER TABLE audit DETACH PARTITION detached;
                        CREATE TABLE rebuilt (LIKE users INCLUDING ALL); DROP TABLE users; ALTER TABLE rebuilt RENAME TO users;
                        ALTER TABLE users RENAME ssn TO legacy""");

                cluster.run("postgres uninstall").succeeded();
                cluster.run("postgres install").succeeded();
                cluster.run("up").succeeded();

                assertIsExcluded(cluster, source);
                try (Connection live = cluster.mirror("live")) {
                    assertThatThrownBy(() -> rows(live, "TABLE detached")).hasMessageContaining("detached");
                }
                assertThat(folder.resolve("withheld.json")).doesNotExist();
            }
        }
    }

    @Test
    void upRefusesAfterAnUninstallThatDidNotEnd() throws SQLException, IOException {
        try (var postgres = TestPostgres.start(15);
                Connection source = postgres.connect("postgres");
                TestCluster cluster = awaitingAnExclusion(postgres, source)) {
            cluster.run("up").succeeded();
            cluster.local().stop("capture-1");
            try (SourceConnection link =
                    SourceDatabase.of(cluster.local().config()).connect()) {
                new PartingRecord(folder).save(link);
            }

            assertThat(cluster.run("up").err()).contains("Run `tidewater postgres install` first");
            cluster.run("postgres install").succeeded();
            cluster.run("up").succeeded();
            assertIsExcluded(cluster, source);
        }
    }

    private TestCluster awaitingAnExclusion(TestPostgres postgres, Connection source) throws SQLException {
        update(source, "CREATE TABLE users (id int PRIMARY KEY, ssn text)");
        TestCluster cluster = TestCluster.ofPostgres(folder, postgres.url("postgres"));
        LocalCluster local = cluster.local();
        local.reconfigured(local.config().withSettings(Map.of("source.exclude_columns", "users.ssn")));
        return cluster;
    }

    private static void assertIsExcluded(TestCluster cluster, Connection source) throws SQLException {
        update(source, "INSERT INTO users VALUES (1, 'hidden')");
        cluster.awaitPostgres();
        try (Connection live = cluster.mirror("live")) {
            assertThat(rows(live, "SELECT * FROM users")).containsExactly("1");
        }
    }
}
