package io.tidewater.cluster.postgres;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A feed keeps its entries through new copies, and says so where it cannot. */
class FeedHistoryIT {
    private static final String MISSED = "72000";
    private static final String INEXACT = "22000";

    @TempDir
    static Path dir;

    private static TestPostgres postgres;
    private static TestCluster cluster;

    @BeforeAll
    static void up() throws SQLException {
        postgres = TestPostgres.start(18);
        postgres.client(
                "psql",
                "-X",
                "-c",
                "CREATE TABLE vault (id int, pin text); INSERT INTO vault VALUES (1, 'secret')",
                postgres.url("postgres"));
        cluster = TestCluster.ofPostgres(dir, postgres.url("postgres"));
        cluster.awaitPostgres();
    }

    @AfterAll
    static void down() throws IOException {
        try (TestPostgres _ = postgres) {
            cluster.close();
        }
    }

    @Test
    void entriesOutlastCopiesAndTypesWhetherOrNotTheyAreApplied() throws SQLException {
        change("CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TABLE bag (id int, n text, at timestamp, m mood)");
        cluster.run("pause apply").succeeded();
        change(
                "INSERT INTO bag VALUES (1, '7', '2026-07-01', 'sad'), (2, NULL, NULL, 'glad'); DELETE FROM bag WHERE id = 1",
                "ALTER TABLE bag RENAME n TO amount",
                "ALTER TABLE bag ALTER amount TYPE int USING amount::int, ALTER id TYPE bigint",
                "SET TimeZone = 'Asia/Tokyo'; ALTER TABLE bag ALTER at TYPE timestamptz",
                "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'",
                "ALTER TABLE bag ALTER amount TYPE numeric(6,2), ADD note text");
        String first = """
                SELECT concat_ws(' ', _op, id, amount, at AT TIME ZONE 'UTC', m, note) FROM "bag$changes"
                WHERE _position > 0 ORDER BY _position, _sequence LIMIT 4""";
        List<String> entries = List.of("insert 1 7.00 2026-06-30 15:00:00 sad", "insert 2 glad", "delete", "truncate");
        assertThat(read("live", first)).isEqualTo(entries);

        cluster.run("resume apply").succeeded();
        cluster.awaitPostgres();

        assertThat(read("applied", first)).isEqualTo(entries);
        assertThat(read("live", "SELECT id FROM \"bag$changes\" WHERE amount > 6.5 AND m < 'glad'"))
                .containsExactly("1");
        assertThat(iceberg("bag", "print(feed.scan('amount > 6', ('id', 'm_as_stored')).to_arrow().to_pylist())"))
                .isEqualTo("[{'id': 1, 'm_as_stored': 'sad'}]");
    }

    @Test
    void aValueWithoutAnEqualFailsOnlyTheReadsThatNeedIt() throws SQLException {
        change(
                "CREATE TABLE codes (id int PRIMARY KEY, c text)",
                "INSERT INTO codes VALUES (1, 'abc'); DELETE FROM codes");
        long last = position();
        change("INSERT INTO codes VALUES (2, '12'); ALTER TABLE codes ALTER c TYPE int USING c::int");
        long retyped = position();
        change("ALTER TABLE codes ALTER id TYPE text");
        cluster.awaitPostgres();

        String feed = " FROM \"codes$changes\" WHERE _op = 'insert' ";
        assertThat(read("live", "SELECT c" + feed)).containsExactly(INEXACT);
        assertThat(read("live", "SELECT id" + feed + "AND c > 5")).containsExactly(INEXACT);
        assertThat(read("live", "SELECT id" + feed + "ORDER BY _position")).containsExactly("1", "2", "2");
        assertThat(read("live", "SELECT c" + feed + "AND _position > " + last)).containsExactly("12", "12");
        assertThat(iceberg("codes", """
                print(feed.scan("_position > %d and _op = 'insert'", ("c",)).to_arrow().to_pylist())
                try: feed.scan().to_arrow()
                except Exception: print("refused")""".formatted(retyped))).isEqualTo("[{'c': 12}]\nrefused");
    }

    /** Up to 0.5.0, a column's description did not say whether its type had lost a field. */
    @Test
    void thePastOfAnEarlierReleaseShowsNoFieldThatMayHaveBeenDropped() throws SQLException {
        String rename = """
                DO $$ BEGIN
                  EXECUTE (SELECT replace(pg_get_functiondef(oid), '%s', '%s') FROM pg_proc WHERE proname = 'describe_column');
                END $$""";
        change(rename.formatted("dropped_fields_before", "unknown_then"), """
                CREATE TYPE card AS (holder int); CREATE TYPE tier AS ENUM ('gold');
                CREATE TABLE cards (id int PRIMARY KEY, kept card, retyped card[], t tier); INSERT INTO cards VALUES (1, '(1)', '{(1)}', 'gold')""");
        long earlier = position();
        change(rename.formatted("unknown_then", "dropped_fields_before"), "ALTER TABLE cards ADD note text");
        long later = position();
        change("ALTER TABLE cards ALTER retyped TYPE text, ALTER t TYPE text");

        try (Connection live = cluster.mirror("live")) {
            update(live, "SET tidewater.as_of = " + earlier);
            assertThatThrownBy(() -> rows(live, "SELECT retyped FROM \"cards$changes\""))
                    .hasMessageContaining("may have a dropped field");
            assertThat(rows(live, "SELECT kept, t FROM \"cards$changes\"")).containsOnly("(1)|gold");
            update(live, "SET tidewater.as_of = " + later);
            assertThat(rows(live, "SELECT retyped FROM \"cards$changes\"")).containsOnly("{(1)}");
        }
    }

    @Test
    void thePastOfATypeWithoutFieldsIsServed() throws SQLException {
        change("""
                CREATE DOMAIN mail AS text; CREATE DOMAIN code AS text COLLATE "C"; CREATE TYPE stretch AS RANGE (subtype = float8);
                CREATE TABLE contacts (id int PRIMARY KEY, mails mail[], s stretch, codes code[]); INSERT INTO contacts VALUES (1, '{a}', '[1,2)', '{b}')""");
        try (Connection live = cluster.mirror("live")) {
            Eventually.until(
                    "capture has described the types",
                    () -> isReadable(
                            live,
                            "(SELECT FROM pg_range WHERE rngtypid = 'stretch'::regtype HAVING 1 / count(*) = length('a'::mail)) described"));
            long earlier = position();
            change("ALTER TABLE contacts DROP mails, DROP s, DROP codes");
            update(live, "SET tidewater.as_of = " + earlier);

            assertThat(rows(live, "SELECT mails, s, codes FROM \"contacts$changes\""))
                    .containsOnly("{a}|[1,2)|{b}");
        }
    }

    @Test
    void aBoundTellsNothingOfTheRowsThatAFunctionHides() throws SQLException {
        change("CREATE TABLE zones (region text PRIMARY KEY)", "INSERT INTO zones VALUES ('a')", "DROP TABLE zones");
        change("""
                CREATE TABLE zones (region text PRIMARY KEY); CREATE TABLE states (key text PRIMARY KEY, last bigint);
                INSERT INTO states VALUES ('a', 1e18), ('z', 0);
                CREATE FUNCTION state_of(k text) RETURNS bigint STABLE SECURITY DEFINER LANGUAGE sql AS $$SELECT last FROM states WHERE key = k AND k = 'a'$$""");
        String query = "SELECT count(*) FROM \"zones$changes\" WHERE _position > state_of(region)";
        try (Connection live = cluster.mirror("live")) {
            Eventually.until("capture has described the function", () -> isReadable(live, "state_of('a')"));
        }
        List<String> besideZero = read("live", query);

        change("UPDATE states SET last = 1e18");

        assertThat(read("live", query)).isEqualTo(besideZero).containsExactly("0A000");
    }

    @Test
    void aDeleteByAKeyThatIsGoneFails() throws SQLException {
        change("CREATE TABLE loose (id int)", "INSERT INTO loose VALUES (1), (2)", "DELETE FROM loose WHERE id = 1");
        long last = position();
        change("ALTER TABLE loose ADD PRIMARY KEY (id)");

        assertThat(after("loose", 0)).containsExactly(INEXACT);
        assertThat(after("loose", last)).containsExactly("truncate", "insert 2");
    }

    @Test
    @KnownBug(value = "Entries are checked before a join's bound rules them out", failsWith = "the reader is past it")
    void anEntryThatCannotBeShownDoesNotStopAReaderWhoseJoinIsPastIt() throws SQLException {
        change(
                "CREATE TABLE slips (id int); INSERT INTO slips VALUES (1)",
                "DELETE FROM slips",
                "ALTER TABLE slips ADD PRIMARY KEY (id)");
        change("CREATE TABLE seen (last bigint); INSERT INTO seen VALUES (%d); INSERT INTO slips VALUES (9)"
                .formatted(position()));

        assertThat(read("live", "SELECT id FROM \"slips$changes\" JOIN seen ON _position > last"))
                .as("the reader is past it")
                .containsExactly("9");
    }

    @Test
    void onlyAReaderWhoMissedEntriesOfANamesakeIsStopped() throws SQLException {
        change(
                "CREATE TABLE twin (id int PRIMARY KEY); CREATE TABLE spare (id int PRIMARY KEY); INSERT INTO spare VALUES (9)");
        for (String replacement : List.of(
                "DROP TABLE twin; CREATE TABLE twin (id int PRIMARY KEY); INSERT INTO twin VALUES (9)",
                "ALTER TABLE twin RENAME TO old; ALTER TABLE spare RENAME TO twin")) {
            long behind = position();
            change("INSERT INTO twin VALUES (1)");
            long current = position();
            change(replacement);

            assertThat(after("twin", behind)).as(replacement).containsExactly(MISSED);
            assertThat(after("twin", current)).as(replacement).containsExactly("truncate", "insert 9");
            cluster.awaitPostgres();
            assertThat(after("twin", behind)).as("applied: " + replacement).containsExactly(MISSED);
            assertThat(after("twin", current)).as("applied: " + replacement).containsExactly("truncate", "insert 9");
        }
    }

    @Test
    void aBoundFromASubqueryOrAJoinCountsLikeAConstant() throws SQLException {
        change("CREATE TABLE jobs (id int PRIMARY KEY)");
        long behind = position();
        change("INSERT INTO jobs VALUES (1)");
        long current = position();
        change(
                "CREATE TABLE readers (name text PRIMARY KEY, last bigint, at timestamptz)",
                "INSERT INTO readers VALUES ('late', %d, now() - interval '1 hour'), ('prompt', %d, now())"
                        .formatted(behind, current),
                "DROP TABLE jobs; CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (9)");
        // Autovacuum can add megabytes to the log at any time.
        long span = position() - behind;

        for (String form : List.of(
                "SELECT id FROM FEED WHERE _position > (SELECT last READER)",
                "SELECT id FROM FEED WHERE (SELECT at READER) < _commit_time",
                "SELECT id FROM FEED WHERE _position >= (SELECT max(last) READER) + 1",
                "SELECT id FROM FEED WHERE (_position, _sequence) > ((SELECT last + 1 READER), 0)",
                "SELECT id FROM FEED JOIN readers ON _position > last WHERE name = '%s'",
                "SELECT id FROM FEED WHERE _position - 1 >= (SELECT last READER)",
                "SELECT id FROM FEED JOIN readers ON last - _position < 0 WHERE name = '%s'",
                "SELECT id FROM FEED WHERE now() - _commit_time < (SELECT now() - at READER)",
                "SELECT id FROM FEED WHERE extract(epoch FROM _commit_time) > (SELECT extract(epoch FROM at) READER)",
                "SELECT id FROM FEED WHERE (_position > (SELECT last READER)) IS TRUE",
                "SELECT id FROM (SELECT 2 * _position p, id FROM FEED GROUP BY 1, 2) f WHERE p > (SELECT 2 * last READER)",
                "SELECT id FROM FEED WHERE _position IN (SELECT last + n FROM (SELECT last READER) r, generate_series(1, "
                        + Math.max(900_000, span) + ") n)",
                "SELECT id FROM FEED WHERE _position > ANY (SELECT last READER)",
                "SELECT id FROM FEED WHERE _position > ANY (ARRAY(SELECT last READER))",
                "SELECT id FROM FEED WHERE _position > ALL (SELECT (SELECT last READER) UNION ALL SELECT 1)",
                "SELECT id FROM readers LEFT JOIN FEED ON at < _commit_time WHERE name = '%s'",
                "SELECT id FROM FEED, (SELECT last READER) r WHERE NOT _position <= last",
                "WITH r AS MATERIALIZED (SELECT last READER) SELECT id FROM r, FEED WHERE (_position, _sequence) > (last + 1, 0)",
                "SELECT id FROM readers, LATERAL (SELECT id FROM FEED WHERE _position > last LIMIT 5) f WHERE name = '%s'",
                "SELECT id FROM FEED WHERE _position > (SELECT last READER AND id > 0)",
                "SELECT id FROM FEED WHERE _position > (SELECT max(last) READER AND id > 0)",
                "SELECT id FROM FEED WHERE _position > (SELECT last::float8 READER)",
                "SELECT id FROM FEED WHERE _position >= (SELECT last + 0.5 READER)",
                "SELECT id FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY _position DESC) n FROM FEED) f WHERE n = 1 AND _position > (SELECT last READER)",
                "SELECT id FROM (SELECT DISTINCT ON (id) * FROM FEED ORDER BY id, _position DESC) f WHERE _commit_time > (SELECT at READER)",
                "SELECT id FROM (SELECT * FROM FEED ORDER BY _position DESC LIMIT 5) f WHERE _position > (SELECT last READER)",
                "SELECT id FROM FEED GROUP BY id HAVING max(_position) > (SELECT last READER)",
                "SELECT id FROM (SELECT id, max(_position) p FROM FEED GROUP BY id) f JOIN readers ON p > last WHERE name = '%s'",
                "SELECT id FROM FEED GROUP BY id HAVING count(*) FILTER (WHERE _position > (SELECT last READER)) > 0",
                "WITH r AS (SELECT last READER) SELECT id FROM FEED WHERE _position > (TABLE r)",
                "SELECT id FROM FEED GROUP BY id HAVING sum(CASE WHEN _position > (SELECT last READER) THEN 1 ELSE 0 END) > 0",
                "SELECT id FROM FEED GROUP BY id HAVING max(_position) - (SELECT last READER) > 0",
                "SELECT id FROM FEED GROUP BY id HAVING coalesce(max(_position), 0) > (SELECT last READER)",
                "SELECT id FROM FEED GROUP BY id HAVING NOT bool_and(_position <= (SELECT last READER))",
                "SELECT id FROM (SELECT id, _commit_time > (SELECT at READER) AS fresh FROM FEED LIMIT 5) f WHERE fresh",
                "SELECT id FROM (SELECT id, max(_position) OVER (PARTITION BY id) p FROM FEED) f WHERE p > (SELECT last READER)",
                "SELECT id FROM FEED WHERE NOT EXISTS (SELECT READER AND _position <= last) AND EXISTS (SELECT READER)",
                "SELECT id FROM jobs WHERE (SELECT max(_position) FROM FEED) > (SELECT last READER)",
                "SELECT id FROM FEED, LATERAL (VALUES (_position)) v(p) WHERE p > (SELECT last READER)",
                "WITH f AS (SELECT _position p, id FROM FEED) SELECT id FROM f WHERE p > (SELECT last READER)")) {
            String query =
                    form.replace("FEED", "\"jobs$changes\"").replace("READER", "FROM readers WHERE name = '%1$s'")
                            + " AND id IS NOT NULL";
            assertThat(read("live", query.formatted("late"))).as(form).containsExactly(MISSED);
            assertThat(read("live", query.formatted("prompt"))).as(form).containsExactly("9");
            assertThat(read("live", query.formatted("nobody"))).as(form).isEmpty();
        }
        for (String form : List.of(
                "FEED LEFT JOIN readers ON name = '%s' AND _position <= last WHERE name IS NULL",
                "FEED LEFT JOIN readers ON name = '%s' AND _position - 1 < last WHERE name IS NULL",
                "FEED LEFT JOIN readers ON name = '%s' AND _commit_time <= at WHERE coalesce(name, '') = ''",
                "FEED LEFT JOIN (SELECT last READER) r ON _position <= last WHERE last IS NULL",
                "FEED LEFT JOIN LATERAL (SELECT last READER AND _position <= last) r ON true WHERE last IS NULL",
                "readers RIGHT JOIN FEED ON name = '%s' AND _position <= last WHERE name IS NULL",
                "FEED LEFT JOIN readers ON name = '%s' AND _position <= last JOIN (VALUES (1)) v(n) ON name IS NULL WHERE n = 1",
                "FEED JOIN readers ON _position > last LEFT JOIN (VALUES (1)) v(n) ON name = 'nobody' WHERE name = '%s'",
                "readers LEFT JOIN FEED ON name = '%s' AND _position > last WHERE true",
                "readers LEFT JOIN FEED ON name = '%s' WHERE _position > last",
                "FEED LEFT JOIN readers ON _position > last WHERE name = '%s'",
                "FEED LEFT JOIN readers ON _position > last WHERE name IN (SELECT name READER)",
                "FEED LEFT JOIN readers ON true WHERE nullif(name, '%s') IS NULL AND _position > last")) {
            String query = "SELECT id FROM "
                    + form.replace("FEED", "\"jobs$changes\"").replace("READER", "FROM readers WHERE name = '%s'")
                    + " AND id IS NOT NULL";
            assertThat(read("live", query.formatted("late"))).as(form).containsExactly(MISSED);
            assertThat(read("live", query.formatted("prompt"))).as(form).containsExactly("9");
        }
        for (String form : List.of(
                "FEED LEFT JOIN readers ON name = '%s' WHERE _position > coalesce(last, FIRST)",
                "FEED LEFT JOIN readers ON name = '%s' WHERE _position - 1 >= coalesce(last, FIRST)",
                "readers RIGHT JOIN FEED ON name = '%s' WHERE _position > greatest(last, FIRST)",
                "FEED LEFT JOIN (SELECT last READER) r ON true WHERE _position > coalesce(last, FIRST)",
                "FEED, (VALUES ('%s')) v(n) LEFT JOIN readers ON name = n WHERE _position > coalesce(last, FIRST)",
                "FEED WHERE _position > coalesce((SELECT last READER), FIRST)")) {
            String query = defaultingTo(behind, form);
            assertThat(read("live", query.formatted("nobody"))).as(form).containsExactly(MISSED);
            assertThat(read("live", query.formatted("prompt"))).as(form).containsExactly("9");
        }
        // A missing entry may be one for which there is no reader.
        for (String form : List.of(
                "FEED LEFT JOIN readers ON name = 'prompt' AND id > 0 WHERE _position > coalesce(last, FIRST)",
                "FEED LEFT JOIN LATERAL (SELECT last READER AND id > 0) r ON true WHERE _position > coalesce(last, FIRST)",
                "FEED WHERE _position > coalesce((SELECT last READER AND id > 0), FIRST)",
                "FEED WHERE _position > (SELECT coalesce(max(last), FIRST) READER AND id > 0)")) {
            assertThat(read("live", defaultingTo(behind, form).formatted("prompt")))
                    .as(form)
                    .containsExactly(MISSED);
            assertThat(read("live", defaultingTo(current, form).formatted("prompt")))
                    .as(form)
                    .containsExactly("9");
        }
        assertThat(read("live", "SELECT id FROM \"jobs$changes\" WHERE _position > (SELECT last FROM readers)"))
                .containsExactly("21000");
        String inserts = "SELECT id FROM \"jobs$changes\" f WHERE _op = 'insert' AND _position ";
        assertThat(read("live", inserts + "> %d::float8".formatted(behind))).containsExactly(MISSED);
        assertThat(read("live", inserts + "> %d::float8".formatted(current))).containsExactly("9");
        for (String form : List.of("+ 1 > %d", "+ 1 = %d", "+ 1 IN (%d, 7)", "= ANY (ARRAY(SELECT %d FROM readers))")) {
            assertThat(read("live", inserts + form.formatted(behind))).as(form).containsExactly(MISSED);
        }
        for (String form : List.of(
                "> %d AND _commit_time > '2000-01-01' AND _position <= (SELECT max(_position) FROM \"jobs$changes\")",
                "- " + span + " < %d",
                "NOT IN (SELECT %d FROM readers)",
                "> %d AND extract(year FROM _commit_time) > 2000")) {
            assertThat(read("live", inserts + form.formatted(current))).as(form).containsExactly("9");
        }

        assertThat(read("live", inserts + "= (SELECT max(_position) FROM \"jobs$changes\" WHERE id = f.id)"))
                .containsExactly("9");
    }

    private static String defaultingTo(long first, String form) {
        return "SELECT id FROM "
                + form.replace("FEED", "\"jobs$changes\"")
                        .replace("READER", "FROM readers WHERE name = '%s'")
                        .replace("FIRST", "" + first)
                + " AND id IS NOT NULL";
    }

    @Test
    void aBoundThatCannotBeComputedFirstIsRefusedOnceEntriesAreMissing() throws SQLException {
        change(
                "CREATE TABLE memos (id int PRIMARY KEY); CREATE TABLE desks (name text PRIMARY KEY, start bigint); CREATE TABLE drawers (name text PRIMARY KEY, last text)",
                "INSERT INTO memos VALUES (1); INSERT INTO desks VALUES ('a', 0); INSERT INTO drawers VALUES ('a', '0'), ('theme', 'dark')");
        String failing =
                "SELECT id FROM \"memos$changes\" WHERE _position > (SELECT last::bigint FROM drawers WHERE name = chr(96 + id))";
        String cast =
                "SELECT id FROM desks d, \"memos$changes\" WHERE _position > (SELECT last::bigint FROM drawers WHERE name = d.name)";
        String ownStart =
                "SELECT id FROM desks d, \"memos$changes\" WHERE _position > coalesce((SELECT start FROM desks WHERE name > d.name), d.start)";
        String ofTwoTables =
                "SELECT id FROM \"memos$changes\" CROSS JOIN desks d JOIN desks e USING (name) WHERE _position > greatest(d.start, e.start)";
        // Another test may have made the cluster skip positions, after which the other two are refused.
        for (String query : List.of(cast, ownStart)) {
            assertThat(read("live", query)).as(query).containsExactly("1");
        }

        change("DROP TABLE memos; CREATE TABLE memos (id int PRIMARY KEY); INSERT INTO memos VALUES (9)");

        assertThat(read("live", failing)).containsExactly("0A000");
        assertThat(read("live", cast)).containsExactly(MISSED);
        assertThat(read("live", ownStart)).containsExactly(MISSED);
        assertThat(read("live", ofTwoTables)).containsExactly("0A000");
        assertThat(read("live", """
                SELECT id FROM desks d, "memos$changes"
                WHERE _position > (SELECT start FROM desks WHERE name > d.name AND start > 0 UNION ALL SELECT 1 ORDER BY 1 DESC LIMIT 1)""")).containsExactly(MISSED);
    }

    @Test
    void aDefaultStopsOnlyTheReadersWhoTakeIt() throws SQLException {
        change("CREATE TABLE posts (id int PRIMARY KEY)", "INSERT INTO posts VALUES (1)");
        change(
                """
                CREATE TABLE followers (name text PRIMARY KEY, last bigint); CREATE TABLE fans (name varchar(9) PRIMARY KEY);
                INSERT INTO followers VALUES ('known', %d); INSERT INTO fans VALUES ('known'), ('new')""".formatted(position()),
                "DROP TABLE posts; CREATE TABLE posts (id int PRIMARY KEY); INSERT INTO posts VALUES (9)");

        for (String form : List.of(
                "fans s JOIN FEED ON _position > coalesce((SELECT last OWN), 1)",
                "fans s JOIN FEED ON _position > (SELECT coalesce(max(last), 1) OWN)",
                "fans s JOIN FEED ON _position > coalesce((SELECT max(last) OWN), 1)",
                "fans s JOIN FEED ON _position > coalesce((SELECT last OWN ORDER BY last LIMIT 1), 1)",
                "fans s JOIN FEED ON _position - 1 >= coalesce((SELECT last OWN), 1)",
                "fans s LEFT JOIN FEED ON _position > coalesce((SELECT last OWN), 1)",
                "fans s, LATERAL (SELECT id FROM FEED WHERE _position > coalesce((SELECT last OWN), 1) LIMIT 5) f",
                "fans s CROSS JOIN LATERAL (SELECT coalesce(max(last), 1) AS n OWN) r JOIN FEED ON _position > n",
                "fans s LEFT JOIN LATERAL (SELECT last OWN) r ON true JOIN FEED ON _position > coalesce(last, 1)",
                "fans s LEFT JOIN LATERAL (SELECT last + 0 AS n OWN LIMIT 1) r ON true JOIN FEED ON _position > coalesce(n, 1)",
                "(SELECT * FROM fans) s JOIN FEED ON _position > coalesce((SELECT last OWN), 1)",
                "FEED CROSS JOIN fans s LEFT JOIN followers r ON r.name = s.name JOIN (VALUES (1)) v ON _position > coalesce(last, 1)",
                "FEED JOIN fans s ON id > 0 LEFT JOIN followers r USING (name) JOIN (VALUES (1)) v ON _position > coalesce(last, 1)",
                "followers r RIGHT JOIN (FEED CROSS JOIN fans s) ON r.name = s.name JOIN (VALUES (1)) v ON _position > coalesce(last, 1)")) {
            assertThat(read("live", ofFans(form + " WHERE s.name = 'known'")))
                    .as(form)
                    .containsExactly("9");
            assertThat(read("live", ofFans(form + " WHERE s.name = 'new'")))
                    .as(form)
                    .containsExactly(MISSED);
            assertThat(read("live", ofFans(form + " WHERE true"))).as(form).containsExactly(MISSED);
        }
        // In each, a missing entry may be one that takes the default, though the fan has a row.
        String known = "(SELECT * FROM fans WHERE name = 'known') s";
        for (String form : List.of(
                "FAN, FEED WHERE _position > coalesce((SELECT last OWN AND id > 5), 1)",
                "FAN, FEED WHERE _position > coalesce((SELECT last OWN OFFSET 1), 1)",
                "FAN, FEED WHERE _position > coalesce((SELECT max(last) OWN HAVING count(*) > 1), 1)",
                "FAN, FEED WHERE _position > coalesce((SELECT max(last) FILTER (WHERE last < 0) OWN), 1)",
                "FAN, FEED WHERE _position > coalesce((SELECT (SELECT last FROM followers WHERE name < r.name) OWN), 1)",
                "FAN, FEED WHERE _position > coalesce((SELECT min((SELECT last FROM followers WHERE name < r.name)) OWN), 1)",
                "FAN, FEED WHERE _position > (SELECT min(coalesce((SELECT last FROM followers WHERE name < r.name), 1)) OWN)",
                "FAN LEFT JOIN LATERAL (SELECT max(last) AS n OWN) r ON n < 0, FEED WHERE _position > coalesce(n, 1)",
                "FEED CROSS JOIN FAN LEFT JOIN LATERAL (SELECT last OWN) r ON id > 5 WHERE _position > coalesce(last, 1)",
                "fans LEFT JOIN (FAN CROSS JOIN LATERAL (SELECT last + 0 AS n OWN) r) ON n < 0, FEED WHERE _position > coalesce(n, 1)",
                "FEED LEFT JOIN FAN ON id > 5 WHERE _position > coalesce((SELECT last OWN), 1)",
                "FEED LEFT JOIN FAN ON id > 5 LEFT JOIN followers r ON r.name = s.name WHERE _position > coalesce(last, 1)",
                "FEED CROSS JOIN FAN LEFT JOIN followers r ON r.name = s.name AND id > 5 WHERE _position > coalesce(last, 1)",
                "FEED CROSS JOIN FAN LEFT JOIN followers r ON r.name = s.name AND last < 0 WHERE _position > coalesce(last, 1)",
                "FEED, LATERAL (SELECT CASE WHEN id > 5 THEN 'known' END AS name) s WHERE _position > coalesce((SELECT last OWN), 1)")) {
            assertThat(read("live", ofFans(form.replace("FAN", known))))
                    .as(form)
                    .containsExactly(MISSED);
        }
    }

    @Test
    void aDefaultThatNoReaderTakesStopsNobodyHoweverTheReaderIsFound() throws SQLException {
        change("CREATE TABLE news (id int PRIMARY KEY)", "INSERT INTO news VALUES (1)");
        change(
                "CREATE TABLE marks (name text PRIMARY KEY, last bigint); INSERT INTO marks VALUES ('a', %d)"
                        .formatted(position()),
                "DROP TABLE news; CREATE TABLE news (id int PRIMARY KEY); INSERT INTO news VALUES (9)");

        assertThat(read("live", """
                SELECT id FROM marks m JOIN "news$changes"
                ON _position > coalesce((SELECT last FROM marks WHERE name = lower(m.name)), 1) WHERE id IS NOT NULL""")).as("no reader takes it").containsExactly("9");
    }

    private static String ofFans(String form) {
        return "SELECT id FROM "
                + form.replace("FEED", "\"posts$changes\"").replace("OWN", "FROM followers r WHERE r.name = s.name")
                + " AND id IS NOT NULL";
    }

    @Test
    void theFeedOfATableThatGotItsKeyInItsFirstTransactionStartsAtZero() throws SQLException {
        long before = position();
        change("""
                BEGIN; CREATE TABLE drafts (id int, v int); INSERT INTO drafts VALUES (1, 1);
                ALTER TABLE drafts ADD PRIMARY KEY (id); UPDATE drafts SET v = 2; COMMIT""");

        assertThat(after("drafts", 0)).as("nobody could read it before").doesNotContain(MISSED);
        assertThat(after("drafts", before)).containsExactly(MISSED);
    }

    @Test
    void onceEntriesAreMissingAConditionIsUnderstoodOrRefused() throws SQLException {
        change("CREATE TABLE tasks (id int PRIMARY KEY)");
        long behind = position();
        change("INSERT INTO tasks VALUES (1)");
        long current = position();
        List<String> obscure = Stream.of(
                        "int8range(_position, _position + 1) >> int8range(0, LAST, '[]')",
                        "sign(_position - LAST) = 1",
                        "lpad(_position::text, 20, '0') > lpad('LAST', 20, '0')",
                        "_position > LAST + 0 * id",
                        "_position + _position > 2 * LAST::int8",
                        "ARRAY[_position] > ARRAY[LAST::int8]",
                        "(to_jsonb(f) ->> '_position')::int8 > LAST",
                        "_position % 9000000000000000000 > LAST")
                .map(test -> "SELECT id FROM \"tasks$changes\" f WHERE _op = 'insert' AND "
                        + test.replace("LAST", "" + behind))
                .toList();
        for (String query : obscure) {
            assertThat(read("live", query + " AND _position > 0")).as(query).containsExactly("1");
        }

        change("DROP TABLE tasks; CREATE TABLE tasks (id int PRIMARY KEY); INSERT INTO tasks VALUES (9)");

        for (String query : obscure) {
            assertThat(read("live", query)).as(query).containsExactly("0A000");
            assertThat(read("live", query + " AND _position > " + current))
                    .as(query)
                    .containsExactly("9");
        }
        for (String form : List.of(
                "SELECT count(*) FILTER (WHERE _position > %d), count(*) FILTER (WHERE _position > %d) FROM FEED",
                "SELECT id FROM FEED WHERE _position > %d OR _position - 1 >= %d",
                "SELECT %d, sum(greatest(_position - %d, 0)) FROM FEED",
                "SELECT id FROM FEED GROUP BY id HAVING max(_position) > %d AND sum((_position > %d)::int) > 0",
                "WITH f AS MATERIALIZED (TABLE FEED) SELECT id FROM f WHERE _position > %d UNION SELECT id FROM f WHERE _position > %d")) {
            assertThat(read("live", form.replace("FEED", "\"tasks$changes\"").formatted(current, behind)))
                    .as(form)
                    .containsExactly(MISSED);
        }
        for (String form : List.of(
                "SELECT id FROM FEED EXCEPT SELECT id FROM FEED WHERE _position <= %d",
                "SELECT id FROM FEED EXCEPT SELECT id FROM FEED WHERE _position - 1 < %d",
                "SELECT id FROM FEED WHERE _position < 9e18::int8 EXCEPT SELECT id FROM FEED WHERE _position <= %d",
                "SELECT id FROM FEED WHERE id NOT IN (SELECT id FROM FEED WHERE _position <= %d)",
                "SELECT id FROM FEED f WHERE NOT EXISTS (SELECT FROM FEED WHERE id = f.id AND _position <= %d)",
                "SELECT id FROM FEED LEFT JOIN (VALUES (1)) seen(n) ON _position <= %d WHERE n IS NULL",
                "SELECT f.id FROM FEED f LEFT JOIN FEED s ON s._position = f._position AND s._position <= %d WHERE s._op IS NULL",
                "SELECT id FROM FEED GROUP BY id HAVING count(*) > count(*) FILTER (WHERE _position <= %d)")) {
            String unseen = form.replace("FEED", "\"tasks$changes\"");
            assertThat(read("live", unseen.formatted(behind))).as(form).containsExactly(MISSED);
            assertThat(read("live", unseen.formatted(current))).as(form).contains("9");
        }
        for (String unbounded : List.of(
                "SELECT to_jsonb(f), f::text, _commit_time::date, to_char(_commit_time, 'HH24'), _position + 1 FROM FEED f WHERE id = 9",
                "SELECT date_trunc('year', _commit_time), count(*), avg(_position) FROM FEED GROUP BY 1 HAVING count(DISTINCT _position) > 0 ORDER BY 1",
                "SELECT now() - max(_commit_time), coalesce(max(_position), 0), max(now() - _commit_time), avg(now() - _commit_time) FROM FEED",
                "SELECT json_agg(f ORDER BY _position), array_agg(_position), (array_agg(_op ORDER BY _position))[1] = 'x' FROM FEED f",
                "SELECT round(extract(epoch FROM now() - _commit_time) / 60, 1), _commit_time AT TIME ZONE 'Asia/Tokyo' FROM FEED WHERE id = 9 ORDER BY 1",
                "SELECT id FROM (SELECT *, max(_position) OVER (PARTITION BY id) p FROM FEED) f WHERE p = _position AND id = 9",
                "SELECT id FROM (SELECT id, _commit_time - lag(_commit_time) OVER (ORDER BY _position, _sequence) d FROM FEED) f WHERE d < '1 day'",
                "SELECT id FROM FEED f WHERE id = 9 AND NOT EXISTS (SELECT FROM FEED WHERE id = f.id AND _position > f._position)",
                "SELECT greatest(max(_commit_time), (SELECT max(_commit_time) FROM \"vault$changes\")) FROM FEED",
                "SELECT CASE WHEN _commit_time <= now() + '1 day' THEN 1 END FROM FEED WHERE id = 9 AND _position IS NOT NULL",
                "SELECT id FROM FEED WHERE id = 9 AND _commit_time::date <= current_date + 1 AND date_trunc('hour', _commit_time) < now() + '1 day'",
                "SELECT id FROM FEED WHERE id = 9 AND _position % 1 = 0 AND _position >= (SELECT oldest_position FROM tidewater.tables WHERE name = 'tasks')")) {
            try (Connection live = cluster.mirror("live")) {
                assertThatCode(() -> assertThat(rows(live, unbounded.replace("FEED", "\"tasks$changes\"")))
                                .hasSize(1))
                        .as(unbounded)
                        .doesNotThrowAnyException();
            }
        }
    }

    @Test
    void aBoundThatTheCompanionKeepsToItselfHidesNoGap() throws SQLException {
        change("CREATE TABLE docs (id int PRIMARY KEY)");
        long behind = position();
        change("INSERT INTO docs VALUES (1)");
        long current = position();
        String rare = "SELECT id FROM \"docs$changes\" WHERE to_jsonb(id) @@ '$ > 0'";
        List<String> bounds = List.of(
                " AND (_position, _sequence) > (%d, 0)".formatted(behind),
                " AND _position - %d > 0".formatted(behind),
                " AND extract(year FROM _commit_time) > 2000");
        for (String bound : bounds) {
            assertThat(read("live", rare + bound + " AND _position > 0"))
                    .as(bound)
                    .containsExactly("1");
        }

        change("DROP TABLE docs; CREATE TABLE docs (id int PRIMARY KEY); INSERT INTO docs VALUES (9)");

        for (String bound : bounds) {
            assertThat(read("live", rare + bound)).as(bound).containsExactly("0A000");
        }
        assertThat(read("live", rare + " AND _position > " + behind)).containsExactly(MISSED);
        assertThat(read("live", rare + " AND _position > " + current + " ORDER BY _position"))
                .containsExactly("9");
        assertThat(read("live", rare)).containsExactly("9");
    }

    @Test
    void aStarDoesNotPassOverAColumnThatNamesObjects() throws SQLException {
        change(
                "CREATE TABLE pointers (id int PRIMARY KEY, target regclass)",
                "INSERT INTO pointers VALUES (1, 'vault')");

        assertThat(read("live", "SELECT * FROM \"pointers$changes\"")).containsExactly("0A000");
        assertThat(read("live", "SELECT target FROM \"pointers$changes\"")).containsExactly("0A000");
        assertThat(after("pointers", 0)).containsExactly("insert 1");
    }

    @Test
    void anExcludedColumnDoesNotComeBackWithKeptEntries() throws SQLException {
        cluster.run(
                        "up",
                        "--set",
                        "source.exclude_columns=vault.pin",
                        "--set",
                        "source.allow_tables=*",
                        "--set",
                        "source.allow_columns=*")
                .succeeded();
        change("ALTER TABLE vault RENAME pin TO code; ALTER TABLE vault ALTER id TYPE text");
        cluster.awaitPostgres();

        assertThat(read("live", "SELECT f::text FROM \"vault$changes\" f"))
                .hasSizeGreaterThan(2)
                .noneMatch(entry -> entry.contains("secret"));
        assertThat(iceberg("vault", """
                files = [feed.io.new_input(task.file.file_path).open().read() for task in feed.scan().plan_files()]
                print(len(files) > 2, any(b"secret" in file for file in files))""")).isEqualTo("True False");
    }

    @Test
    void writersReadTheirWritesAcrossARestartOfEverything() throws SQLException {
        change("CREATE TABLE notes (id int PRIMARY KEY)");
        long last = position();
        cluster.run("down").succeeded();
        String lsn = "SELECT pg_current_wal_insert_lsn() - '0/0'";
        long unpublished;
        try (Connection source = cluster.source()) {
            update(source, "INSERT INTO notes VALUES (0)");
            unpublished = Long.parseLong(rows(source, lsn).getFirst());
        }
        postgres.stop();
        postgres.start();
        cluster.run("up").succeeded();

        try (Connection source = cluster.source();
                Connection live = cluster.mirror("live")) {
            update(live, "SET statement_timeout = '60s'; SET tidewater.min_position = " + unpublished);
            assertThat(rows(live, "TABLE notes")).containsExactly("0");
            for (int id = 1; id <= 5; id++) {
                update(source, "INSERT INTO notes VALUES (%d)".formatted(id));
                update(live, "SET tidewater.min_position = " + rows(source, lsn).getFirst());
                assertThat(rows(live, "SELECT max(id) FROM notes")).containsExactly(Integer.toString(id));
            }
            // A number that the log will not reach, as from a lost history, waits only for what has been committed so
            // far.
            update(source, "DELETE FROM notes");
            update(live, "SET tidewater.min_position = " + (unpublished + (1L << 30)));
            assertThat(rows(live, "TABLE notes")).isEmpty();
        }
        assertThat(after("notes", last)).hasSize(12);
        assertThat(read("live", "SET tidewater.as_of = %d; TABLE notes".formatted(unpublished)))
                .containsExactly("55000");
        assertThat(after("notes", unpublished + (1L << 30))).containsExactly(MISSED);
        cluster.run("verify").succeeded();
    }

    private static List<String> after(String table, long position) throws SQLException {
        return read(
                "live",
                "SELECT concat_ws(' ', _op, id) FROM \"%s$changes\" WHERE _position > %d ORDER BY _position, _sequence"
                        .formatted(table, position));
    }

    /** The rows, or the error's code. */
    private static List<String> read(String database, String query) throws SQLException {
        try (Connection mirror = cluster.mirror(database)) {
            try {
                return rows(mirror, query);
            } catch (SQLException e) {
                return List.of(e.getSQLState());
            }
        }
    }

    private static long position() throws SQLException {
        return Long.parseLong(read("live", "SELECT tidewater_position()").getFirst());
    }

    /** Returns once {@code live} has all of them, and every copy that they cause. */
    private static void change(String... transactions) throws SQLException {
        for (String transaction : transactions) {
            try (Connection source = cluster.source();
                    Connection live = cluster.mirror("live")) {
                update(source, transaction);
                update(
                        live,
                        "SET tidewater.min_position = "
                                + rows(source, "SELECT pg_current_wal_insert_lsn() - '0/0' + 1")
                                        .getFirst());
                List<String> tables = rows(live, "SELECT name FROM tidewater.tables");
                Eventually.until(
                        "every table can be read", () -> tables.stream().allMatch(table -> isReadable(live, table)));
            }
        }
    }

    private static boolean isReadable(Connection live, String table) {
        try {
            rows(live, "SELECT 1 FROM " + table);
            return true;
        } catch (SQLException _) {
            return false;
        }
    }

    private static String iceberg(String table, String script) {
        return cluster.client(TestCluster.ROOT.resolve(".tools/lake/bin/python").toString(), "-c", """
                import os
                from pyiceberg.catalog.rest import RestCatalog
                catalog = RestCatalog("m", uri=os.environ["TIDEWATER_CATALOG_URI"], token=os.environ["TIDEWATER_CATALOG_TOKEN"])
                feed = catalog.load_table(("public", "%s$changes"))
                %s""".formatted(
                                table, script))
                .succeeded()
                .out()
                .strip();
    }
}
