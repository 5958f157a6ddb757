package io.tidewater.cluster.sessions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.fuzz.SessionSteps;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the same dialogues with a PostgreSQL and with its mirror. */
class SessionsIT {
    private static final String OWNER = TestPostgres.USER;
    private static final String MIRRORED = "postgres";

    /** A copy of the mirrored database, in which a session can commit views without the mirror's getting them. */
    private static final String TWIN = "twin";

    private static final int STEPS = 50;
    private static final Pattern USES_OLD_PORTAL = Pattern.compile("> (describe P|execute) -.*");
    private static final int VERSION = Integer.getInteger("sessions.postgres", 15);

    /** PostgreSQL's error and the mirror's, where both apply: to a write of a missing table, and to a portal with two faults. */
    private static final Set<List<String>> EITHER_ERROR = Set.of(
            List.of("error 42P01", "error 25006"),
            List.of("error 34000", "error 55000"),
            List.of("error 25P02", "error 34000"),
            List.of("error 08P01", "error 42P03"));

    private static final List<String> REPORTED =
            List.of("TimeZone", "DateStyle", "IntervalStyle", "client_encoding", "application_name");

    @TempDir
    static Path dir;

    private static TestPostgres postgres;
    private static TestCluster cluster;
    private static final Map<String, URI> mirrorUrls = new HashMap<>();

    /** One session on each server. */
    private record Both(WireClient source, WireClient mirror) implements AutoCloseable {
        static Both as(String role, String database) throws IOException {
            return new Both(
                    new WireClient(
                            URI.create("postgresql://%s@127.0.0.1:%d/%s".formatted(role, postgres.port(), database))),
                    new WireClient(mirrorUrls.get(role)));
        }

        /** A connection's end reaches the server a little later, and few sessions may have temporary tables. */
        @Override
        public void close() throws IOException {
            try (source;
                    mirror) {
                for (String step : List.of("ROLLBACK", "DISCARD ALL")) {
                    source.take(step);
                    mirror.take(step);
                }
            }
        }
    }

    @BeforeAll
    static void up() throws SQLException {
        postgres =
                TestPostgres.start(VERSION, "jit = off", "app.stage = 'prod'", "app.key = 'kept out of the database'");
        try (Connection source = postgres.connect(MIRRORED)) {
            for (String statement : lines("schema.sql").toList()) {
                Corpus.execute(source, statement);
            }
            Corpus.execute(source, "CREATE DATABASE %s TEMPLATE %s".formatted(TWIN, MIRRORED));
        }
        cluster = TestCluster.ofPostgres(dir, postgres.url(MIRRORED));
        cluster.awaitPostgres();
        mirrorUrls.put(OWNER, URI.create(cluster.addresses().variables().get("TIDEWATER_LIVE_URL")));
        for (String role : List.of("pool", "heir", "listed", "exporter")) {
            mirrorUrls.put(
                    role,
                    URI.create(cluster.run("user add " + role, "--as-source")
                            .succeeded()
                            .out()
                            .replaceFirst("(?s).*TIDEWATER_LIVE_URL='?([^'\\s]+).*", "$1")));
        }
    }

    @AfterAll
    static void down() throws IOException {
        try (TestPostgres _ = postgres) {
            cluster.close();
        }
    }

    private static Stream<String> lines(String name) {
        return Corpus.resource(SessionsIT.class, name)
                .lines()
                .filter(line -> !line.isEmpty() && !line.startsWith("--"));
    }

    static Stream<String> dialogues() {
        return lines("dialogues.txt");
    }

    @ParameterizedTest
    @MethodSource("dialogues")
    void aDialogueGetsTheSourcesReplies(String dialogue) throws Exception {
        List<String> steps = Splitter.on(" ;; ").splitToList(dialogue);
        boolean namesRole = steps.getFirst().startsWith("as ");
        try (Both both = Both.as(namesRole ? steps.getFirst().substring(3) : OWNER, MIRRORED)) {
            for (String step : steps.subList(namesRole ? 1 : 0, steps.size())) {
                if (step.startsWith("meanwhile ")) {
                    commit(step.substring("meanwhile ".length()));
                } else if (step.startsWith("refused ")) {
                    assertThat(both.mirror.take(step.substring("refused ".length())))
                            .as("%s in %s", step, dialogue)
                            .contains("error 0A000");
                } else {
                    assertThat(both.mirror.take(step))
                            .as("%s in %s", step, dialogue)
                            .isEqualTo(both.source.take(step));
                }
            }
        }
    }

    /** For a longer search, set the properties {@code sessions.seed}, {@code sessions.count} and {@code sessions.postgres}. */
    @Test
    void randomSessionsGetTheSourcesRepliesUntilOneIsRefused() throws Exception {
        long first = Long.getLong("sessions.seed", 1);
        int count = Integer.getInteger("sessions.count", 50);
        List<String> differences = new ArrayList<>();
        long agreed = 0;
        for (long seed = first; seed < first + count; seed++) {
            agreed += converse(seed, differences);
            try (Both both = Both.as(OWNER, TWIN)) {
                both.source.take("DROP SCHEMA IF EXISTS own CASCADE");
                both.mirror.take("DROP SCHEMA IF EXISTS own CASCADE");
            }
        }
        assertThat(String.join("\n", differences)).isEmpty();
        assertThat(agreed).as("steps before a refusal").isGreaterThan(3L * count * STEPS / 4);
    }

    /** Returns how many steps had equal replies. */
    private static int converse(long seed, List<String> differences) throws Exception {
        var steps = new SessionSteps(seed);
        var random = new SplittableRandom(~seed);
        String kind = seed % 2 == 0 ? "owner" : "pool";
        List<String> taken = new ArrayList<>();
        try (Both both = Both.as(kind.equals("owner") ? OWNER : "pool", TWIN)) {
            String step = steps.draw(kind + "_opening");
            boolean failed = false;
            for (int number = 0; number < STEPS; number++) {
                if (VERSION == 18 && failed && USES_OLD_PORTAL.matcher(step).matches()) {
                    return number; // It can crash on the portal of a simple query that failed.
                }
                List<String> expected = withParameters(both.source, step);
                List<String> actual = withParameters(both.mirror, step);
                taken.add(step + "    -- " + expected);
                if (failed && step.contains("AND CHAIN")) {
                    return number; // Against its manual, PostgreSQL then forgets the block's mode.
                } else if (!areAlike(expected, actual)) {
                    if (!actual.contains("error 0A000") && !failsOnlyInPostgres(step, expected)) {
                        differences.add("Seed %d:%n  %s%n  but the mirror replies %s"
                                .formatted(seed, String.join("\n  ", taken), actual));
                    }
                    System.out.printf("Seed %d ends at %s: %s for %s%n", seed, step, actual, expected);
                    return number;
                }
                boolean idle = expected.contains("status I");
                if (random.nextInt(4 * STEPS) == 0) {
                    String change = steps.draw(idle ? "schema_change" : "row_change");
                    taken.add("meanwhile " + change);
                    try (Connection twin = postgres.connect(TWIN)) {
                        TestCluster.update(twin, change);
                    }
                    commit(change);
                }
                failed = expected.contains("status E");
                step = steps.draw(
                        failed && random.nextInt(5) > 0
                                ? "recovery_step"
                                : idle && random.nextInt(3) == 0 ? "block_step" : kind + "_step");
            }
        }
        return STEPS;
    }

    private static List<String> withParameters(WireClient client, String step) throws IOException {
        List<String> replies = client.take(step);
        REPORTED.forEach(name -> replies.add(client.parameter(name)));
        return replies;
    }

    private static boolean areAlike(List<String> expected, List<String> actual) {
        return expected.size() == actual.size()
                && Streams.zip(
                                expected.stream(),
                                actual.stream(),
                                (theirs, ours) -> theirs.equals(ours) || EITHER_ERROR.contains(List.of(theirs, ours)))
                        .allMatch(Boolean::booleanValue);
    }

    /** There an open result keeps its table from being changed, and describing a statement looks up its names again. */
    private static boolean failsOnlyInPostgres(String step, List<String> expected) {
        return expected.contains("error 55006")
                || (step.contains("describe S")
                        && (expected.contains("error 42P01") || expected.contains("error 0A000")));
    }

    private static void commit(String change) throws SQLException {
        try (Connection source = postgres.connect(MIRRORED)) {
            TestCluster.update(source, change);
        }
        cluster.awaitPostgres();
    }

    @Test
    void aPortalCanBeDescribedInItsFailedBlock() throws Exception {
        aDialogueGetsTheSourcesReplies(
                "BEGIN ;; > parse - SET app.tenant = 1 & bind p - ;; SELECT 1 / 0 ;; > describe P p");
    }

    @Test
    void aPoolMaySetALongListOfTenantsButNotAnyAmount() throws IOException {
        try (Both both = Both.as("listed", MIRRORED)) {
            String query = "SET app.closed = '%s3'; TABLE letters".formatted("0,".repeat(100_000));
            assertThat(both.mirror.take(query)).isEqualTo(both.source.take(query));
            assertThat(both.mirror.take("SET app.closed = '%s'".formatted("0".repeat(20_000_000))))
                    .contains("error 54000");
        }
    }

    @Test
    void aTimeOutEndsTheDeferredChecksOfACommit() throws IOException {
        try (Both both = Both.as(OWNER, MIRRORED)) {
            both.mirror.take("""
                    CREATE TEMP TABLE parent (id int PRIMARY KEY); INSERT INTO parent SELECT generate_series(1, 100000);
                    CREATE TEMP TABLE child AS SELECT generate_series(1, 50000) AS id;
                    ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent DEFERRABLE INITIALLY DEFERRED""");
            both.mirror.take("BEGIN; DELETE FROM parent WHERE id > 50000; SET LOCAL statement_timeout = 100");
            assertThat(both.mirror.take("COMMIT")).containsExactly("error 57014", "status I");
            assertThat(both.mirror.take("SELECT count(*) FROM parent")).contains("row [100000]");
        }
    }

    @Test
    void aUserWithoutARoleGetsTheDatabasesSettingOnlyThroughAView() throws SQLException {
        try (Connection stranger = cluster.newUser("stranger", "powers", "hashed_region")) {
            assertThatThrownBy(() -> TestCluster.rows(stranger, "TABLE hashed_region"))
                    .hasMessageContaining("app.region");
            TestCluster.update(stranger, "SET app.region = south; RESET app.region");
            assertThat(TestCluster.rows(
                            stranger, "SELECT region, current_setting('app.region', true) = '' FROM powers"))
                    .containsExactly("north|t");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "> parse - SELECT tidewater_position() FROM numbers & bind p - & execute p 1",
                "> parse - SELECT tidewater_position() FROM numbers & bind p -",
                "> parse - SELECT tidewater_position() FROM numbers WHERE hashint4(n) <> 0 & bind p - & execute p 1",
                "> parse - DECLARE c CURSOR FOR SELECT tidewater_position() FROM numbers & bind - - & execute - & parse - FETCH ALL c & bind p - & execute p 1"
            })
    void rowsOfAResumedPortalComeUnderTheirOwnPosition(String opening) throws Exception {
        try (var mirror = new WireClient(mirrorUrls.get(OWNER))) {
            mirror.take("BEGIN");
            mirror.take(opening);
            String position = mirror.parameter("tidewater.position");
            commit("INSERT INTO ticks DEFAULT VALUES");
            mirror.take("TABLE ticks");
            assertThat(mirror.parameter("tidewater.position")).isNotEqualTo(position);

            assertThat(mirror.take("> execute p 1")).startsWith("row [%s]".formatted(position));
            assertThat(mirror.parameter("tidewater.position")).isEqualTo(position);
            assertThat(mirror.take("SHOW tidewater.position")).contains("row [%s]".formatted(position));
        }
    }
}
