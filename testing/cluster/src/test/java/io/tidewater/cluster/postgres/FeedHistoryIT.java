package io.tidewater.cluster.postgres;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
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
    void aBoundFromASubqueryCountsLikeAConstantAndOneFromAJoinIsRefused() throws SQLException {
        change("CREATE TABLE jobs (id int PRIMARY KEY)");
        long behind = position();
        change("INSERT INTO jobs VALUES (1)");
        long current = position();
        change(
                "CREATE TABLE readers (name text PRIMARY KEY, last bigint, at timestamptz)",
                "INSERT INTO readers VALUES ('late', %d, now() - interval '1 hour'), ('prompt', %d, now())"
                        .formatted(behind, current),
                "DROP TABLE jobs; CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (9)");
        String inserts = "SELECT id FROM \"jobs$changes\" WHERE _op = 'insert' AND ";

        for (String bound : List.of(
                "_position > (SELECT last READER)",
                "(SELECT at READER) < _commit_time",
                "_position >= (SELECT max(last) READER) + 1",
                "(_position, _sequence) > ((SELECT last + 1 READER), 0)")) {
            String query = inserts + bound.replace("READER", "FROM readers WHERE name = '%s'");
            assertThat(read("live", query.formatted("late"))).as(bound).containsExactly(MISSED);
            assertThat(read("live", query.formatted("prompt"))).as(bound).containsExactly("9");
            assertThat(read("live", query.formatted("nobody"))).as(bound).containsExactly("0A000");
        }
        String joined = inserts + "EXISTS (SELECT FROM readers WHERE name = 'late' AND _position > last)";
        assertThat(read("live", joined)).containsExactly("0A000");
        assertThat(
                        read(
                                "live",
                                joined
                                        + " AND _position >= (SELECT oldest_position FROM tidewater.tables WHERE name = 'jobs')"))
                .containsExactly("9");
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
