package io.tidewater.cluster.clients;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.cli.cluster.LocalCluster;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.TestPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The defaults that a case file cannot set up: the server's own, those of other users, and changes under a session. */
class SessionDefaultsIT {
    private static final String SHOW = "SHOW TimeZone; SHOW DateStyle; SHOW IntervalStyle; SHOW search_path";

    @Test
    void eachUserStartsAsAtTheSource(@TempDir Path dir) throws Exception {
        try (var postgres = TestPostgres.start(15, "timezone = 'Asia/Tokyo'", "datestyle = 'SQL, DMY'");
                Connection source = postgres.connect("postgres")) {
            update(source, """
                    CREATE TABLE t (id int PRIMARY KEY);
                    CREATE ROLE ana LOGIN; ALTER ROLE ana SET DateStyle = ISO; ALTER ROLE ana SET search_path = own""");
            try (var cluster = TestCluster.ofPostgres(dir, postgres.url("postgres"));
                    Connection early = cluster.mirror("live")) {
                String exports =
                        cluster.run("user add", "ana", "--all").succeeded().out();
                String ana = exports.lines().findFirst().orElseThrow().replaceAll(".*'(.*)'", "$1");
                String anaAtSource = postgres.url("postgres").replaceFirst("//[^@]*@", "//ana@");
                String owner = cluster.addresses().variables().get("TIDEWATER_APPLIED_URL");
                assertThat(show(owner))
                        .isEqualTo(show(postgres.url("postgres")))
                        .contains("Asia/Tokyo", "SQL, DMY");
                assertThat(show(ana)).isEqualTo(show(anaAtSource)).contains("ISO, DMY", "own");
                assertThat(rows(early, "SELECT '04/03/2026'::date")).containsExactly("2026-03-04");

                update(source, "ALTER ROLE postgres SET TimeZone = 'Europe/Oslo'");
                update(source, "ALTER DATABASE postgres SET search_path = later");
                update(source, "ALTER SYSTEM SET timezone = 'America/Lima'");
                update(source, "ALTER SYSTEM SET intervalstyle = iso_8601");
                update(source, "SELECT pg_reload_conf()");
                Eventually.until("the reload shows", () -> show(anaAtSource).contains("Lima"));
                cluster.awaitPostgres();
                assertThat(show(owner))
                        .isEqualTo(show(postgres.url("postgres")))
                        .contains("Oslo", "later");
                assertThat(show(ana)).isEqualTo(show(anaAtSource)).contains("Lima", "iso_8601");
                assertThat(rows(early, "SELECT interval '1 day'::text, count(*) FROM t"))
                        .containsExactly("P1D|0");

                assertUpVouchesForNoExclusionWithoutTheDatabase(cluster, postgres);
            }
        }
    }

    @Test
    void aSettingOfFilesThatCaptureCannotReadIsNotTakenForMissing(@TempDir Path dir) throws Exception {
        try (var postgres =
                        TestPostgres.start(15, "app.closed = 'on'", "app.ruled = '2'", "app.asked = 'a longer one'");
                Connection source = postgres.connect("postgres")) {
            update(
                    source,
                    "CREATE TABLE t (id int PRIMARY KEY); CREATE VIEW closed AS SELECT current_setting('app.closed', true)");
            // A superuser then sees as much of them as another role does.
            update(
                    source,
                    "SET allow_system_table_mods = on; CREATE OR REPLACE VIEW pg_catalog.pg_file_settings AS SELECT * FROM pg_show_all_file_settings() WHERE false");
            try (var cluster = TestCluster.ofPostgres(dir, postgres.url("postgres"));
                    Connection live = cluster.mirror("live")) {
                assertThat(rows(live, "TABLE closed")).as("app.closed").containsExactly("on");

                update(source, """
                        CREATE POLICY p ON t USING (id::text IS DISTINCT FROM current_setting('App.Ruled', true));
                        CREATE FUNCTION asked() RETURNS text LANGUAGE sql AS $$ SELECT current_setting('app.asked', true) $$""");
                cluster.awaitPostgres();
                Eventually.until(
                        "the names have been asked for",
                        () -> catchThrowable(() -> rows(live, "SELECT asked()")) != null);
                assertThatThrownBy(() -> rows(live, "SELECT asked()")).hasMessageContaining("app.asked");
                assertThat(rows(live, "SELECT current_setting('app.ruled', true)"))
                        .containsExactly("2");
            }
        }
    }

    /** Capture keeps its connections, while the command cannot connect. */
    private static void assertUpVouchesForNoExclusionWithoutTheDatabase(TestCluster cluster, TestPostgres postgres) {
        LocalCluster local = cluster.local();
        local.reconfigured(local.config().withSettings(Map.of("source.url", postgres.url("absent"))));
        cluster.run("up").succeeded();

        TestCluster.Output stricter = cluster.run("up", "--set", "source.exclude_tables=t");

        assertThat(stricter.exitCode()).isEqualTo(1);
        assertThat(stricter.err()).contains("may still publish");
    }

    private static String show(String url) {
        var psql = new ProcessBuilder("psql", "-XAt", "-c", SHOW, url);
        psql.environment().remove("PGTZ");
        return TestCluster.execute(psql).succeeded().out();
    }
}
