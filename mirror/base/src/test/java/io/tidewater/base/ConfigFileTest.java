package io.tidewater.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ConfigFileTest {
    @TempDir
    Path dir;

    private Path file;
    private ClusterConfig config;

    @BeforeEach
    void write() {
        file = dir.resolve("cluster.conf");
        config = ClusterConfig.generate(
                List.of(new NodeSpec("query-1", Role.QUERY, "127.0.0.1", 10_000, dir.resolve("data/with space"))),
                Map.of("apply.interval", "2s", "source.url", "postgresql://me:a=b#c@localhost/shop"));
        ConfigFile.write(file, config);
    }

    @Test
    void readsWhatItWroteAndHidesItFromOthers() throws IOException {
        assertThat(ConfigFile.read(file)).isEqualTo(config);
        assertThat(config.get(Settings.APPLY_INTERVAL)).isEqualTo(Duration.ofSeconds(2));
        assertThat(config.get(Settings.CHANGES_RETENTION)).isEqualTo(Duration.ofDays(7));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
    }

    @Test
    void variablesGiveValuesAndStayInTheFileUntilThoseChange() throws IOException {
        Files.writeString(
                file,
                Files.readString(file)
                        .replace("127.0.0.1:10000", "${HOST}:10000")
                        .replace("a=b#c", "${SECRET}$${SECRET}")
                        .replace("= 2s", "= ${INTERVAL}")
                        .replace(config.secret(Secret.CLUSTER_KEY), "${SECRET}"));
        Map<String, String> variables = Map.of("HOST", "db1", "SECRET", "s$1\\ #${HOST}", "INTERVAL", "3s");
        ClusterConfig read = ConfigFile.read(file, variables);
        assertThat(read.node("query-1").address()).isEqualTo("db1:10000");
        assertThat(read.secret(Secret.CLUSTER_KEY)).isEqualTo(variables.get("SECRET"));
        assertThat(read.get(Settings.SOURCE_URL)).contains(":" + variables.get("SECRET") + "${SECRET}@");
        assertThat(read.get(Settings.APPLY_INTERVAL)).isEqualTo(Duration.ofSeconds(3));

        ClusterConfig changed = read.withSettings(Map.of("apply.interval", "4s"));
        ConfigFile.write(file, changed, variables);
        assertThat(ConfigFile.read(file, variables)).isEqualTo(changed);
        assertThat(Files.readString(file)).contains("${HOST}:10000").doesNotContain("s$1", "INTERVAL");
        assertThatThrownBy(() -> ConfigFile.read(file, Map.of("SECRET", "s")))
                .isInstanceOf(UserError.class)
                .hasMessageContaining("node.query-1 needs the environment variable HOST");
    }

    @Test
    void anEmptyVariableIsRefused() throws IOException {
        Files.writeString(file, Files.readString(file) + "source.billing.url = ${BILLING}\n");
        for (String blank : List.of("", " \n")) {
            assertThatThrownBy(() -> ConfigFile.read(file, Map.of("BILLING", blank)))
                    .isInstanceOf(UserError.class)
                    .hasMessageContaining("source.billing.url needs the environment variable BILLING, which is empty");
        }
    }

    @ParameterizedTest
    @EnumSource(Secret.class)
    void anEmptySecretIsRefused(Secret secret) throws IOException {
        Files.writeString(file, Files.readString(file).replace(config.secret(secret), ""));
        assertThatThrownBy(() -> ConfigFile.read(file))
                .isInstanceOf(UserError.class)
                .hasMessage(secret.key() + " must not be empty.");
    }

    @Test
    void writesNothingThatItWouldNotReadBack() {
        for (String value : List.of("\"Invoices\"", "a #b", "a\nb")) {
            assertThatThrownBy(() -> ConfigFile.write(file, config.withSettings(Map.of("source.allow_tables", value))))
                    .hasMessageContaining("source.allow_tables");
            assertThat(ConfigFile.read(file)).isEqualTo(config);
        }
    }

    @Test
    void readsAFileSavedOnWindows() throws IOException {
        Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", " \r\n"));
        assertThat(ConfigFile.read(file)).isEqualTo(config);
    }

    @Test
    void readsNoBreakSpacesBetweenWords() throws IOException {
        Files.writeString(
                file,
                Files.readString(file)
                        .replace(" = query 127.0.0.1:10000 ", " = query 127.0.0.1:10000 ".replace(' ', '\u00A0')));
        assertThat(ConfigFile.read(file)).isEqualTo(config);
    }

    @Test
    void namesTheEncodingThatItNeeds() throws IOException {
        Files.writeString(file, Files.readString(file), StandardCharsets.UTF_16);
        assertThatThrownBy(() -> ConfigFile.read(file))
                .isInstanceOf(UserError.class)
                .hasMessageContaining("UTF-8");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            apply.intervall = 1s          | Did you mean
            apply.interval = 3s           | is set twice
            tables.retention = soon       | is not a duration
            'tables.retention = 1m # short' | a comment on a line of its own
            tables.retention = "1m"       | without quotes
            tables.retention = 0s         | more than zero
            tables.retention = 400d       | tables.retention = 400d would keep deleted rows past tables.purge_within = 30d
            tables.purge_within = 30m     | tables.retention = 15m would keep deleted rows
            tables.purge_within = 7d      | changes.retention = 7d would keep deleted rows
            source.max_backlog = 99999999999TB | is not a size
            tables.retention              | expected 'key = value'
            node.x = cache host:1 dir     | the role of x is 'cache'
            node.../x = query host:1 dir  | expected 'node.NAME
            node.x = query host:70000 dir | expected 'node.NAME
            """)
    void namesTheCauseOfABadLine(String line, String cause) throws IOException {
        Files.writeString(file, Files.readString(file) + line);
        assertThatThrownBy(() -> ConfigFile.read(file))
                .isInstanceOf(UserError.class)
                .hasMessageContaining(cause);
    }

    @Test
    void aLongFeedConflictsOnlyWithAStatedTimeToPurge() {
        ClusterConfig longFeed = ClusterConfig.generate(List.of(), Map.of("changes.retention", "90d"));

        assertThat(longFeed.withSettings(Map.of("tables.purge_within", "120d")).get(Settings.TABLES_PURGE_WITHIN))
                .hasDays(120);
        assertThatThrownBy(() -> longFeed.withSettings(Map.of("tables.purge_within", "119d")))
                .hasMessageContainingAll("changes.retention", "tables.purge_within");
        assertThatThrownBy(() -> longFeed.withSettings(Map.of("apply.interval", "11d")))
                .hasMessageContainingAll("apply.interval", "tables.purge_within");
    }

    @Test
    void theCachesMustFitTheHeap() {
        ClusterConfig fitting =
                ClusterConfig.generate(List.of(), Map.of("query.heap", "2GB", "query.result_cache", "1GB"));

        assertThatThrownBy(() -> fitting.withSettings(Map.of("query.maintained_memory", "1GB")))
                .hasMessageContainingAll("query.heap = 2GB", "query.maintained_memory = 1GB");
    }
}
