package io.tidewater.cluster.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mirrors a real PostgreSQL for each file in {@code src/test/cases}, whose README has the format. {@code -Dcases=PATH}
 * names another folder or one file.
 */
class CasesIT {
    private static final Pattern ALLOWED_ERRORS = Pattern.compile("-- or ([0-9A-Z, ]+)$");
    private static final Pattern SQLSTATE = Pattern.compile("ERROR: +(\\w{5})");

    private record Case(List<String> lines) {
        Optional<String> header(String name) {
            String start = "-- " + name + ": ";
            return lines.stream()
                    .filter(line -> line.startsWith(start))
                    .map(line -> line.substring(start.length()))
                    .findFirst();
        }

        Stream<String> words(String header) {
            return header(header).stream().flatMap(Splitter.on(' ')::splitToStream);
        }

        List<String> section(String name) {
            return lines.stream()
                    .dropWhile(line -> !line.equals("-- " + name))
                    .skip(1)
                    .takeWhile(line -> !line.matches("-- (before|after|check)"))
                    .filter(line -> !line.isBlank() && !line.startsWith("--"))
                    .toList();
        }
    }

    static List<Path> files() throws IOException {
        try (Stream<Path> files =
                Files.walk(TestCluster.ROOT.resolve(System.getProperty("cases", "testing/cluster/src/test/cases")))) {
            return files.filter(file -> file.toString().endsWith(".sql"))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("files")
    void theMirrorAgreesWithTheSource(Path file, @TempDir Path folder) throws IOException, SQLException {
        var script = new Case(Files.readAllLines(file));
        int version = script.header("needs")
                .map(needs -> needs.replaceAll("\\D", ""))
                .map(Integer::parseInt)
                .orElse(Integer.getInteger("postgres", 15));
        try (var postgres = TestPostgres.start(version)) {
            String url = postgres.url(
                    postgres.createDatabase(script.header("database").orElse("")));
            run(url, Files.write(folder.resolve("before.sql"), script.section("before")));
            try (var cluster = TestCluster.ofPostgres(
                            folder.resolve("cluster"), url, script.words("set").toArray(String[]::new));
                    Connection live = cluster.mirror("live")) {
                List<String> feeds = feedsOf(script, live);
                run(url, Files.write(folder.resolve("after.sql"), script.section("after")));
                cluster.awaitPostgres();
                SoftAssertions.assertSoftly(
                        softly -> script.section("check").forEach(query -> check(softly, file, cluster, url, query)));
                assertThat(feedsOf(script, live))
                        .as("%s: the tables that need no copy", file)
                        .isEqualTo(feeds);
            }
        }
    }

    private static List<String> feedsOf(Case script, Connection live) throws SQLException {
        return TestCluster.rows(live, "SELECT name, id FROM tidewater.tables ORDER BY id").stream()
                .filter(row -> script.words("no copy").anyMatch(table -> row.startsWith(table + "|")))
                .toList();
    }

    private static void check(SoftAssertions softly, Path file, TestCluster cluster, String source, String query) {
        TestCluster.Output expected = psql(source, "-c", query);
        Matcher allowed = ALLOWED_ERRORS.matcher(query);
        String allowedStates = allowed.find() ? allowed.group(1) : "";
        for (String database : List.of("TIDEWATER_LIVE_URL", "TIDEWATER_APPLIED_URL")) {
            TestCluster.Output actual = psql(cluster.addresses().variables().get(database), "-c", query);
            if (sqlState(actual).filter(allowedStates::contains).isEmpty()) {
                softly.assertThat(sqlState(actual).orElse(actual.out()))
                        .as("%s, %s: %s%n%s", file.getFileName(), database, query, actual.err())
                        .isEqualTo(sqlState(expected)
                                .orElseGet(() -> expected.succeeded().out()));
            }
        }
    }

    private static Optional<String> sqlState(TestCluster.Output output) {
        return SQLSTATE.matcher(output.err())
                .results()
                .map(match -> match.group(1))
                .findFirst();
    }

    private static void run(String url, Path script) {
        psql(url, "-f", script.toString()).succeeded();
    }

    private static TestCluster.Output psql(String url, String option, String value) {
        var psql = new ProcessBuilder(
                "psql",
                "-XAq",
                "-P",
                "null=NULL",
                "-v",
                "ON_ERROR_STOP=1",
                "-v",
                "VERBOSITY=verbose",
                option,
                value,
                url);
        psql.environment().remove("PGTZ");
        psql.environment().put("PGCLIENTENCODING", "UTF8");
        return TestCluster.execute(psql);
    }
}
