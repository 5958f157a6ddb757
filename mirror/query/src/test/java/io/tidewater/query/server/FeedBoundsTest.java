package io.tidewater.query.server;

import static io.tidewater.query.server.TestServer.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidewater.follow.LapsedFeed;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.ResultRows;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However a reader writes its bound, it gets every entry that it asks for, or is told. */
class FeedBoundsTest {
    private static final long FIRST_SEED = Long.getLong("seed", 0);
    private static final long SEEDS = Long.getLong("seeds", 150);
    private static final String KEPT = "[50, 60, 70]";
    private static final String MISSED = "ERROR 72000";
    private static final Set<String> REFUSALS = Set.of(MISSED, "ERROR 0A000");

    @TempDir
    static Path dir;

    private static MirrorFollower mirror;
    private static TestServer server;
    private static Connection live;

    @BeforeAll
    static void start() throws SQLException {
        mirror = LapsedFeed.follower();
        server = TestServer.over(mirror, dir, Map.of("companion.programs", "off"));
        server.users.refresh();
        live = server.connect();
        rows(live, """
                CREATE SCHEMA views; CREATE VIEW views.entries AS TABLE entries;
                CREATE VIEW views.whole AS TABLE "whole$changes"; CREATE VIEW views.lapsed AS TABLE "lapsed$changes";
                CREATE VIEW views.progress AS SELECT name, coalesce(last, start) AS last, coalesce(at, since) AS at
                FROM subscribers LEFT JOIN readers USING (name)""");
    }

    @AfterAll
    static void stop() throws SQLException {
        live.close();
        server.close();
        mirror.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRandomBoundGetsAllItsEntriesUnlessSomeAreMissing(boolean isPlain) {
        List<String> faults = new ArrayList<>();
        Multiset<String> ofLapsed = HashMultiset.create();
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
            var bound = new RandomBound(seed, isPlain);
            String due = outcome(bound.overEntries(), bound.parameters());
            if (due.startsWith("ERROR")) {
                continue;
            }
            for (String table : List.of("whole", "lapsed")) {
                String got = outcome(bound.overFeedOf(table), bound.parameters());
                if (table.equals("lapsed")) {
                    ofLapsed.add(got);
                }
                if (!got.equals(due) && (isPlain || table.equals("whole") || !REFUSALS.contains(got))) {
                    faults.add("seed %d: %s in place of %s from %s with %s"
                            .formatted(seed, got, due, bound.overFeedOf(table), bound.parameters()));
                }
            }
        }
        assertThat(faults).isEmpty();
        assertThat(ofLapsed).hasSizeGreaterThan((int) SEEDS * 3 / 4).contains(KEPT, isPlain ? KEPT : MISSED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "coalesce((SELECT last FROM readers r WHERE r.name = s.name), s.start)",
                "coalesce((SELECT last FROM readers r WHERE r.name = lower(s.name)), 0)",
                "(SELECT last FROM readers r WHERE r.name = s.name UNION ALL SELECT 0 ORDER BY 1 DESC LIMIT 1)",
                "(SELECT coalesce(m, 0) FROM (SELECT max(last) AS m FROM readers r WHERE r.name = s.name) u)",
                "ALL (SELECT last FROM readers r WHERE r.name = s.name)",
                "(SELECT 40 * count(*) FROM readers r WHERE r.name = s.name)"
            })
    void aBoundThatOwesNothingToTheEntriesStopsOnlyThoseWhoAreBehind(String bound) {
        String query = "SELECT id FROM subscribers s, \"lapsed$changes\" WHERE s.name = ? AND _position > " + bound;

        assertThat(outcome(query, List.of("prompt"))).isEqualTo(KEPT);
        assertThat(outcome(query, List.of("stale"))).isEqualTo(MISSED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE _position > (SELECT 25 * count(*) FROM readers WHERE name = 'prompt' AND id > 0)",
                "WHERE _position > (SELECT DISTINCT coalesce(max(last), 0) FROM readers WHERE name = 'prompt' AND id > 45)",
                "WHERE _position > (SELECT coalesce(last, 0) FROM readers WHERE name = 'prompt' AND id > 0 GROUP BY ROLLUP (last) ORDER BY 1 LIMIT 1)",
                "JOIN readers ON name = 'prompt' GROUP BY id, ROLLUP (last) HAVING max(_position) > coalesce(last, 0)",
                "WHERE _position > ALL (SELECT last FROM readers WHERE name = 'prompt' AND id > 45)",
                "WHERE _commit_time >= ALL (SELECT at FROM readers WHERE name = 'prompt' AND id > 45)",
                "LEFT JOIN LATERAL (SELECT last FROM keen_readers WHERE id > 45) r ON true WHERE _position > CASE WHEN last IS NULL THEN 0 ELSE last END",
                "WHERE _position > (SELECT 2 * min(last) - max(last) FROM keen_readers WHERE id > 0)",
                "CROSS JOIN readers r LEFT JOIN LATERAL (SELECT r.last AS n) l ON id > 45 WHERE _position > coalesce(n, 0) AND name = 'prompt'"
            })
    void aBoundThatTheEntriesHelpToComputeHidesNoGap(String rest) {
        assertThat(outcome("SELECT id FROM \"whole$changes\" " + rest, List.of()))
                .contains("30");
        assertThat(outcome("SELECT id FROM \"lapsed$changes\" " + rest, List.of()))
                .isIn(REFUSALS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "LEFT JOIN LATERAL (OWN) r ON true WHERE _position > CASE WHEN last IS NULL THEN 40 ELSE last END",
                "LEFT JOIN LATERAL (OWN) r ON true WHERE _position > CASE WHEN name IS NULL THEN 40 ELSE last END",
                "WHERE _position > (SELECT CASE WHEN max(last) IS NULL THEN 40 ELSE max(last) END FROM keen_readers WHERE last = id)",
                "WHERE _position > 40 AND _position > ALL (SELECT last FROM readers WHERE name = 'stale')",
                "WHERE _position < ALL (SELECT last FROM readers WHERE name = 'stale')",
                "WHERE _position NOT IN (SELECT last FROM readers WHERE name = 'stale')"
            })
    void aMissingRowStopsNobodyUnlessItAsksForExpiredEntries(String rest) {
        String query = "SELECT id FROM \"lapsed$changes\" "
                + rest.replace("OWN", "SELECT * FROM keen_readers WHERE last = id");

        assertThat(outcome(query, List.of())).isEqualTo(KEPT);
    }

    @Test
    void aRefusalShowsNoValueOfARowThatTheQueryPassesOver() {
        assertThatThrownBy(() -> rows(live, """
                SELECT id FROM "lapsed$changes" WHERE _position > (SELECT name::bigint FROM readers WHERE name = id::text)"""))
                .hasMessageContaining("cannot be computed first")
                .hasMessageNotContaining("invalid input");
    }

    @Test
    void aNamesakeWithAnEarlyGapOfItsOwnStillTellsOfTheFormerTablesEntries() {
        String query = "SELECT id FROM \"swapped$changes\" WHERE ";

        assertThat(outcome(query + "_position > 0", List.of())).isEqualTo(MISSED);
        assertThat(outcome(query + "_commit_time > 'epoch'", List.of())).isEqualTo(MISSED);
        assertThat(outcome(query + "_position > 42", List.of())).isEqualTo(MISSED);
        assertThat(outcome(query + "_position > 43", List.of())).isEqualTo("[]");
        assertThat(outcome(query + "_commit_time > '1970-01-02'", List.of())).isEqualTo("[]");
    }

    @Test
    @KnownBug(value = "The rows that give a bound must be joined without the feed", failsWith = "it is up to date")
    void aReaderMayJoinItsTablesAfterTheFeed() {
        assertThat(outcome("""
                SELECT id FROM "lapsed$changes" CROSS JOIN keen_subscribers s LEFT JOIN keen_readers r USING (name)
                WHERE _position > coalesce(r.last, s.start)""", List.of())).as("it is up to date").isEqualTo(KEPT);
    }

    @Test
    @KnownBug(value = "Such a join is not repeated without the feed", failsWith = "no reader takes it")
    void aDefaultThatNoReaderTakesStopsNobodyIfTheReaderIsJoinedAfterTheFeed() {
        assertThat(outcome("""
                SELECT id FROM "lapsed$changes" CROSS JOIN subscribers s LEFT JOIN readers r ON r.name = lower(s.name)
                WHERE s.name = 'prompt' AND r.name IS DISTINCT FROM 'late' AND _position > coalesce(r.last, 0)""", List.of())).as("no reader takes it").isEqualTo(KEPT);
    }

    @Test
    @KnownBug(value = "A null bound counts as letting no entry pass", failsWith = "it asks for every entry")
    void aReaderWhoseMissingRowWaivesItsBoundIsToldOfExpiredEntries() {
        assertThat(outcome("""
                SELECT id FROM subscribers s LEFT JOIN keen_readers r USING (name), "lapsed$changes"
                WHERE s.name = 'stale' AND (last IS NULL OR _position > last)""", List.of())).as("it asks for every entry").isIn(REFUSALS);
    }

    @Test
    @KnownBug(value = "An expression's bound is only sought from 1970 on", failsWith = "it asks for every entry")
    void aBoundOfAnExpressionCountsHoweverEarlyItIs() {
        assertThat(outcome("SELECT id FROM \"lapsed$changes\" WHERE _commit_time + '1 day' > '1900-01-01'", List.of()))
                .as("it asks for every entry")
                .isIn(REFUSALS);
    }

    /** The ids, each once and in order, or the error. */
    private static String outcome(String query, List<String> parameters) {
        try (PreparedStatement statement = live.prepareStatement(query)) {
            for (int i = 0; i < parameters.size(); i++) {
                statement.setObject(i + 1, parameters.get(i), Types.OTHER);
            }
            return ResultRows.of(statement.executeQuery()).stream()
                    .filter(id -> id.matches("\\d+"))
                    .distinct()
                    .sorted()
                    .toList()
                    .toString();
        } catch (SQLException e) {
            return "ERROR " + e.getSQLState();
        }
    }
}
