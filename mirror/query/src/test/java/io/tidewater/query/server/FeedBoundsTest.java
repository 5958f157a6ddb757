package io.tidewater.query.server;

import static io.tidewater.query.server.TestServer.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidewater.follow.LapsedFeed;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.testkit.ResultRows;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Collections;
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
    private static final String REFUSED = "ERROR 0A000";
    private static final String NULL_BOUND = "ERROR 0A000 for a null";
    private static final Set<String> REFUSALS = Set.of(MISSED, REFUSED);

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
                // A null bound lets no entry pass, though the other arm of a union may.
                boolean mayBeNull = due.equals("[]") || bound.overEntries().contains(" UNION SELECT f.id");
                boolean mayFail = table.equals("lapsed")
                        && ((got.equals(NULL_BOUND) && (mayBeNull || !isPlain))
                                || (REFUSALS.contains(got) && !isPlain));
                if (!got.equals(due) && !mayFail) {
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
                "FEED WHERE _position > LAST",
                "FEED WHERE LAST < _position AND _position <= 70",
                "FEED WHERE _position > LAST::numeric",
                "FEED WHERE _position BETWEEN LAST + 1 AND 70",
                "FEED WHERE (_position, _sequence) > (LAST + 1, 0)",
                "FEED WHERE _position > (SELECT LAST)",
                "FEED WHERE _position > (SELECT LAST::text)::bigint",
                "FEED WHERE _position > coalesce((SELECT last FROM readers WHERE name = 'stale'), LAST)",
                "FEED WHERE _position > (WITH r AS MATERIALIZED (SELECT LAST) TABLE r)",
                "FEED WHERE _position > (SELECT max(_position) FROM \"whole$changes\" WHERE _position <= LAST)",
                "FEED WHERE _commit_time > (SELECT timestamp 'epoch') + LAST * interval '1 microsecond'",
                "FEED WHERE _position > LAST AND _position % 10 = 0",
                "FEED JOIN keen_readers ON _position > last WHERE _position > LAST",
                "FEED WHERE _position > LAST + 1 OR (_position = LAST + 1 AND _sequence > 0)",
                "FEED WHERE _position > LAST AND _position <= tidewater_position()",
                "FEED WHERE _commit_time > to_timestamp(LAST / 1e6)",
                "FEED WHERE _position > LAST AND _position > ALL (SELECT last FROM readers WHERE name = 'stale')",
                "FEED JOIN \"whole$changes\" USING (_position, id) WHERE _position > LAST",
                "entries e WHERE EXISTS (SELECT FROM FEED WHERE id = e.id AND _position > (SELECT LAST))",
                "(TABLE FEED UNION ALL TABLE \"whole$changes\") f WHERE _position > LAST",
                "views.lapsed WHERE _position > (SELECT LAST)"
            })
    void aPlainBoundStopsOnlyAReaderWhoIsBehind(String rest) {
        assertThat(outcome(ofLapsed(rest, LapsedFeed.LAST_EXPIRED), List.of())).isEqualTo(KEPT);
        assertThat(outcome(ofLapsed(rest, LapsedFeed.BEHIND), List.of())).isEqualTo(MISSED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FEED WHERE NULL IS NULL OR _position > NULL",
                "FEED WHERE _position > LAST OR id = 50",
                "FEED WHERE _position > ALL ('{}')",
                "FEED WHERE (_position, _sequence) > ALL (SELECT last, 0 FROM readers WHERE name = 'stale')",
                "FEED WHERE _position IN (SELECT last FROM readers)",
                "FEED WHERE _position NOT IN (SELECT last FROM readers WHERE name = 'late')",
                "FEED WHERE _position <> LAST",
                "FEED WHERE _position - LAST > 0",
                "FEED WHERE _position > LAST + 0 * id",
                "FEED WHERE _position > LAST + 0 * random()",
                "FEED WHERE _commit_time + '1 day' > '1900-01-01'",
                "FEED WHERE (ARRAY[1])[sign(_position - LAST)::int] IS NOT NULL",
                "FEED WHERE LAST < ANY (ARRAY[_position, 0])",
                "FEED f WHERE (to_jsonb(f) ->> '_position')::int8 > LAST",
                "FEED JOIN readers ON _position > last",
                "FEED JOIN entries USING (id) WHERE _position = pos",
                "FEED LEFT JOIN readers ON name = 'late' AND _position <= last WHERE name IS NULL",
                "subscribers s LEFT JOIN keen_readers r USING (name), FEED WHERE last IS NULL OR _position > last",
                "FEED WHERE NOT EXISTS (SELECT WHERE _position <= LAST)",
                "FEED EXCEPT SELECT id FROM FEED WHERE _position <= LAST",
                "FEED f WHERE NOT EXISTS (SELECT FROM FEED WHERE id = f.id AND _position <= LAST)",
                "(WITH f AS (TABLE FEED) TABLE f EXCEPT SELECT * FROM f WHERE _position <= LAST) f",
                "(SELECT _position AS id FROM FEED EXCEPT SELECT generate_series(0, LAST)) f",
                "(SELECT CASE WHEN _position > LAST THEN id END AS id FROM FEED) f",
                "(SELECT id, row_number() OVER (ORDER BY id), _position AS p FROM FEED) f WHERE p > LAST",
                "(SELECT sum(greatest(_position - LAST, 0)) AS id FROM FEED) f",
                "(SELECT sum(_position / (LAST + 1)) AS id FROM FEED) f",
                "(SELECT count(*) FILTER (WHERE _position > LAST) AS id FROM FEED) f",
                "(SELECT count(*) AS id FROM FEED GROUP BY sign(_position - LAST)) f",
                "(SELECT id, generate_series(LAST + 1, _position) FROM FEED) f",
                "(SELECT id, unnest(array_agg(_position)) AS p FROM FEED GROUP BY id) f WHERE p > LAST",
                "FEED, generate_series(LAST + 1, _position)",
                "FEED, LATERAL (VALUES (_position)) v(p) WHERE p > LAST",
                "FEED GROUP BY id HAVING max(_position) > LAST",
                "FEED ORDER BY abs(_position - LAST) LIMIT 1",
                "entries WHERE (SELECT max(_position) FROM FEED WHERE id = entries.id) > LAST",
                "views.lapsed WHERE _position + 0 > LAST"
            })
    void anyOtherConditionIsRefusedOnceEntriesAreMissing(String rest) {
        String query = ofLapsed(rest, LapsedFeed.BEHIND);

        assertThat(outcome(query.replace("lapsed", "whole"), List.of())).doesNotContain("ERROR");
        assertThatThrownBy(() -> rows(live, query))
                .hasMessageContainingAll("this condition on _position", "write _position > a constant")
                .hasFieldOrPropertyWithValue("SQLState", "0A000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "_position > NULL",
                "_commit_time >= ?::timestamptz",
                "_position > 40 AND _position <= ?::bigint",
                "_position > (SELECT last FROM readers WHERE name = 'stale')"
            })
    void aNullBoundIsRefusedOnceEntriesAreMissing(String bound) {
        List<String> parameters = Collections.nCopies(bound.contains("?") ? 1 : 0, null);

        assertThat(outcome("SELECT id FROM \"whole$changes\" WHERE " + bound, parameters))
                .isEqualTo("[]");
        assertThat(outcome("SELECT id FROM \"lapsed$changes\" WHERE " + bound, parameters))
                .isEqualTo(NULL_BOUND);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM FEED ORDER BY _position DESC, _sequence LIMIT 2",
                "SELECT * FROM FEED WHERE _position <= 60 AND now() > _commit_time",
                "SELECT * FROM FEED WHERE _position <= (SELECT max(_position) FROM FEED)",
                "SELECT DISTINCT ON (id) * FROM FEED ORDER BY id, _position DESC",
                "SELECT id FROM (SELECT id, rank() OVER (PARTITION BY id ORDER BY _position DESC) FROM FEED) f WHERE rank = 1",
                "SELECT e.id FROM entries e LEFT JOIN FEED f USING (id) WHERE _position IS NOT NULL",
                "SELECT to_jsonb(f), f::text, _commit_time::date, to_char(_commit_time, 'HH24'), _position + 1 FROM FEED f",
                "SELECT date_trunc('year', _commit_time), count(*), avg(_position) FROM FEED GROUP BY 1 HAVING count(DISTINCT _position) > 0",
                "SELECT _commit_time::date, count(*) FROM FEED GROUP BY 1 ORDER BY 1 LIMIT 5",
                "SELECT now() - max(_commit_time), coalesce(max(_position), 0), max(_position) - 25 FROM FEED",
                "SELECT json_agg(f ORDER BY _position), array_agg(_position), (array_agg(_op ORDER BY _position))[1] = 'x' FROM FEED f",
                "SELECT round(extract(epoch FROM now() - _commit_time) / 60, 1), _commit_time AT TIME ZONE 'Asia/Tokyo' FROM FEED ORDER BY 1",
                "SELECT _commit_time - lag(_commit_time) OVER (ORDER BY _position, _sequence) FROM FEED",
                "SELECT count(*) FROM FEED WHERE id = NULL"
            })
    void aReadWithoutALowerBoundGetsWhatIsKept(String query) throws SQLException {
        assertThat(rows(live, query.replace("FEED", "\"lapsed$changes\""))).isNotEmpty();
    }

    @Test
    void aPreparedReaderIsCheckedAnewAtEachRun() throws SQLException {
        rows(
                live,
                "PREPARE next(text) AS "
                        + ofLapsed("FEED WHERE _position > (SELECT last FROM readers WHERE name = $1)", 0));

        assertThat(List.of("prompt", "late", "blank", "ahead", "prompt"))
                .map(name -> outcome("EXECUTE next('%s')".formatted(name), List.of()))
                .containsExactly(KEPT, MISSED, NULL_BOUND, "[60, 70]", KEPT);
    }

    @Test
    void aBoundThatFailsGivesItsOwnError() {
        assertThat(outcome(ofLapsed("FEED WHERE _position > (SELECT last FROM readers)", 0), List.of()))
                .isEqualTo("ERROR 21000");
    }

    @Test
    void aRefusalShowsNoValueOfARowThatTheQueryPassesOver() {
        assertThatThrownBy(() -> rows(live, """
                SELECT id FROM "lapsed$changes" WHERE _position > (SELECT name::bigint FROM readers WHERE name = id::text)"""))
                .hasMessageContaining("this condition")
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

    private static String ofLapsed(String rest, long last) {
        return "SELECT id FROM " + rest.replace("FEED", "\"lapsed$changes\"").replace("LAST", Long.toString(last));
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
            return "ERROR " + e.getSQLState() + (e.getMessage().contains("a null bound") ? " for a null" : "");
        }
    }
}
