package io.tidewater.cluster.sql;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Probe;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The source's views, comments and foreign keys on a running cluster. {@code -Dpostgres=18} tries that version. */
class ViewsIT {
    @TempDir
    static Path dir;

    private static TestPostgres postgres;
    private static TestCluster cluster;
    private static Connection source;
    private static Connection live;

    @BeforeAll
    static void up() throws SQLException {
        postgres = TestPostgres.start(Integer.getInteger("postgres", 15));
        source = postgres.connect("postgres");
        update(source, """
                CREATE ROLE clerk;
                CREATE EXTENSION citext;
                CREATE TABLE people (id int PRIMARY KEY, pin text, name varchar(20), mail citext, boss int REFERENCES people);
                CREATE TABLE sales (id int PRIMARY KEY, person int REFERENCES people ON DELETE CASCADE, amount numeric(9, 2), note text);
                CREATE TABLE hidden (id int PRIMARY KEY REFERENCES people);
                INSERT INTO people SELECT i, 'secret', 'p' || i, 'P' || i % 2 || '@x' FROM generate_series(1, 4) i;
                INSERT INTO sales SELECT i, i % 4 + 1, i * 1.25, CASE WHEN i > 1 THEN i::text ELSE 'private' END FROM generate_series(1, 2000) i;
                CREATE VIEW named_sales AS SELECT s.id, person, name, amount FROM sales s JOIN people p ON p.id = person;
                COMMENT ON TABLE people IS 'Who''s who';
                COMMENT ON COLUMN people.name IS 'In full';
                COMMENT ON COLUMN people.pin IS 'secret';
                COMMENT ON VIEW named_sales IS 'With names';
                COMMENT ON COLUMN named_sales.amount IS 'Net'""");
        cluster = TestCluster.ofPostgres(
                dir,
                postgres.url("postgres"),
                "source.exclude_columns=people.pin",
                "source.exclude_tables=hidden*",
                "source.allow_tables=*",
                "source.allow_columns=*");
        cluster.awaitPostgres();
        live = cluster.mirror("live");
    }

    @AfterAll
    static void down() throws IOException, SQLException {
        try (TestPostgres _ = postgres;
                TestCluster _ = cluster;
                Connection _ = source) {
            live.close();
        }
    }

    @Test
    void aViewChangesInTheCommitOfItsDdl() throws Exception {
        change("CREATE TABLE counter AS SELECT 0 AS n; CREATE VIEW counted AS SELECT n, 0 AS version FROM counter");
        cluster.awaitPostgres();
        try (var pool = Executors.newSingleThreadExecutor();
                Connection writer = postgres.connect("postgres")) {
            Future<?> writing = pool.submit(() -> {
                for (int n = 1; n <= 100; n++) {
                    update(
                            writer,
                            "UPDATE counter SET n = %d; CREATE OR REPLACE VIEW counted AS SELECT n, %1$d AS version FROM counter; SELECT pg_sleep(0.02)"
                                    .formatted(n));
                }
                return null;
            });
            Eventually.until("the last commit shows", () -> {
                List<String> row =
                        ((Answer.Table) ask(live, "TABLE counted")).rows().getFirst();
                assertThat(row.getLast()).isEqualTo(row.getFirst());
                return row.getFirst().equals("100");
            });
            writing.get();
        }
    }

    @Test
    void aViewFollowsTheNamesOfItsTypes() throws SQLException {
        change("""
                CREATE SCHEMA kinds; CREATE SCHEMA moved; CREATE TYPE kinds.mood AS ENUM ('sad', 'glad');
                CREATE DOMAIN kinds.temper AS kinds.mood;
                CREATE TABLE moods (id int PRIMARY KEY, one kinds.mood, many kinds.mood[], under kinds.temper);
                INSERT INTO moods VALUES (1, 'glad', '{sad}', 'sad'), (2, 'sad', '{glad}', 'glad');
                CREATE VIEW one_mood AS SELECT one FROM moods; CREATE VIEW above_mood AS SELECT * FROM one_mood ORDER BY one;
                CREATE VIEW many_moods AS SELECT many FROM moods ORDER BY id; CREATE VIEW tempers AS SELECT under FROM moods ORDER BY id;
                CREATE VIEW kinds.sad AS SELECT id FROM moods WHERE one = 'sad'""");
        for (String ddl : List.of(
                "ALTER TYPE kinds.mood RENAME TO feeling",
                "ALTER SCHEMA kinds RENAME TO sorts",
                "ALTER TYPE sorts.feeling SET SCHEMA moved")) {
            change(ddl);
            assertSameSoon(ddl.contains("sorts") ? "TABLE sorts.sad" : "TABLE kinds.sad");
            // As text, since the driver remembers a type's first name.
            assertSameSoon("SELECT one::text FROM above_mood ORDER BY above_mood.one");
            assertSameSoon("SELECT many::text FROM many_moods ORDER BY 1");
            assertSameSoon("SELECT under::text FROM tempers ORDER BY 1");
        }
        change("ALTER TABLE moods DROP many CASCADE, DROP under CASCADE"); // A label in an array would need a refill.
        change("ALTER TYPE moved.feeling RENAME VALUE 'glad' TO 'merry'");
        assertSame("SELECT one::text FROM above_mood ORDER BY above_mood.one");
        change("DROP TABLE moods CASCADE; DROP SCHEMA sorts, moved CASCADE");
    }

    @Test
    void aViewFollowsWhatItReadsThroughDdl() throws SQLException {
        change("""
                CREATE SCHEMA s; CREATE TYPE s.size AS ENUM ('small', 'large');
                CREATE TABLE s.a (id int PRIMARY KEY, spare int, x int, y int, size s.size); CREATE TABLE s.b (LIKE s.a INCLUDING ALL);
                INSERT INTO s.a VALUES (1, 0, 10, 20, 'small'), (2, 0, 11, 21, 'large'); INSERT INTO s.b VALUES (1, 0, 30, 40, 'small');
                CREATE VIEW s.low AS SELECT i, p, b.y FROM s.a t(i, j, p) LEFT JOIN s.b ON b.id = i;
                CREATE VIEW high AS SELECT i, p - y AS d FROM s.low ORDER BY i DESC;
                CREATE VIEW whole AS SELECT to_json(a)::text FROM s.a ORDER BY id;
                CREATE VIEW small AS SELECT id FROM s.a WHERE size = 'small'""");
        for (String ddl : List.of(
                "ALTER TABLE s.a RENAME x TO z; ALTER TABLE s.a RENAME y TO x; ALTER TABLE s.a RENAME z TO y",
                "ALTER TABLE s.a RENAME TO c; ALTER TABLE s.b RENAME TO a; ALTER TABLE s.c RENAME TO b",
                "ALTER TABLE s.b DROP spare, ADD i int DEFAULT 7",
                "ALTER VIEW s.low RENAME p TO q; ALTER VIEW s.low RENAME TO lower; ALTER SCHEMA s RENAME TO t",
                "CREATE OR REPLACE VIEW t.lower AS SELECT id AS i, x AS q, y, 1 AS more FROM t.b")) {
            change(ddl);
            assertSame("TABLE high");
            assertSameSoon("TABLE whole");
        }
        change("ALTER TYPE t.size RENAME VALUE 'small' TO 'x'; ALTER TYPE t.size RENAME VALUE 'large' TO 'small'");
        assertSameSoon("TABLE small");
        change(
                "BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE OR REPLACE VIEW small AS SELECT id + 5 AS id FROM t.a; COMMIT");
        assertSameSoon("TABLE small");
        change("DROP SCHEMA t CASCADE");
        assertThat(failure(live, "TABLE high")).startsWith("42P01");
    }

    @Test
    void aViewReadsAColumnWhoseTypeWasChanged() throws SQLException {
        change("CREATE TABLE retyped (id int PRIMARY KEY, n text); INSERT INTO retyped VALUES (1, '7')");
        assertSameSoon("TABLE retyped");
        change("""
                ALTER TABLE retyped ALTER n TYPE int USING n::int;
                CREATE VIEW of_retyped AS SELECT n FROM retyped; CREATE VIEW retyped_row AS SELECT to_jsonb(r) FROM retyped r""");
        assertSameSoon("TABLE of_retyped");
        assertSameSoon("TABLE retyped_row");
    }

    @Test
    void theWholeRowOfAJoinIsRefusedInAView() throws SQLException {
        change("""
                CREATE TABLE wages (id int PRIMARY KEY, wage int); INSERT INTO wages VALUES (1, 2); GRANT SELECT (id) ON wages TO clerk;
                CREATE VIEW join_row AS SELECT to_jsonb(j) FROM (wages CROSS JOIN (SELECT 1 AS n) o) j; ALTER VIEW join_row OWNER TO clerk;
                CREATE VIEW join_row_inside AS SELECT (SELECT j::text) FROM (wages a JOIN wages b USING (id)) j;
                CREATE VIEW join_columns AS SELECT j.*, ROW(j.*)::text AS fields FROM (wages CROSS JOIN (SELECT 1 AS n) o) j;
                ALTER TABLE wages ADD bonus int DEFAULT 9""");
        assertSameSoon("TABLE join_columns");
        assertSame("SELECT to_jsonb(j) FROM (wages CROSS JOIN (SELECT 1 AS n) o) j");
        for (String view : List.of("join_row", "join_row_inside")) {
            assertThat(failure(live, "TABLE " + view)).startsWith("0A000").contains("whole-row reference");
        }
    }

    @Test
    void viewsThatMultiplyAreRefusedAndKeepNobodyFromRevoking() throws SQLException {
        var ddl = new StringBuilder("CREATE SCHEMA deep; CREATE VIEW deep.v0 AS SELECT id FROM people;");
        for (int n = 1; n <= 24; n++) {
            ddl.append("CREATE VIEW deep.v%d AS SELECT id FROM deep.v%d a JOIN deep.v%2$d b USING (id);"
                    .formatted(n, n - 1));
        }
        change(ddl.toString());
        try {
            assertSame("SELECT count(*) FROM deep.v3");
            assertThat(failure(live, "TABLE deep.v24")).startsWith("54001").contains("views");
            String cleo = user("cleo", "deep.v1", "deep.v2");
            cluster.run("user revoke cleo deep.v1").succeeded();
            assertThat(psql(cleo, "TABLE deep.v1")).contains("permission denied");
        } finally {
            change("DROP SCHEMA deep CASCADE");
        }
    }

    @Test
    void ddlOnATableDoesNotWaitForTheOtherTablesOfAView() throws SQLException {
        change("CREATE TABLE l (id int); CREATE TABLE r (id int); CREATE VIEW lr AS SELECT l.id FROM l, r");
        try (Connection other = postgres.connect("postgres");
                Connection impatient = postgres.connect("postgres")) {
            update(other, "BEGIN; ALTER TABLE r RENAME id TO n");
            update(impatient, "SET lock_timeout = '20s'; ALTER TABLE l RENAME id TO n; ALTER VIEW lr RENAME TO rl");
            update(other, "COMMIT");
        }
        cluster.awaitPostgres();
        assertSame("TABLE rl");
    }

    @Test
    void namesMeanWhatTheyMeanAtTheSource() throws SQLException {
        change("""
                CREATE SCHEMA first; CREATE SCHEMA second;
                CREATE VIEW first.twin AS SELECT 1 AS n; CREATE TABLE second.twin (n int);
                CREATE VIEW second.shaded AS SELECT 1 AS n; CREATE UNLOGGED TABLE first.shaded AS SELECT 2 AS n;
                CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF parted DEFAULT;
                INSERT INTO parted VALUES (1); CREATE VIEW only_root AS SELECT count(*) FROM ONLY parted;
                CREATE VIEW mails AS SELECT count(DISTINCT mail) AS kinds, count(*) FILTER (WHERE mail = 'p1@X') AS odd FROM people""");
        assertSame("TABLE only_root");
        assertSame("TABLE mails");
        assertSame("SELECT count(p.id), count(q.id) FROM parted p LEFT JOIN ONLY parted q ON true");
        try (Connection reader = cluster.mirror("live")) {
            update(reader, "SET search_path = first, second");
            assertThat(rows(reader, "TABLE twin")).containsExactly("1");
            assertThat(failure(reader, "TABLE shaded")).startsWith("42P01");
        }
    }

    @Test
    void whatCannotBeAnsweredExactlyIsRefused() throws SQLException {
        change("""
                CREATE TABLE by_row (id int PRIMARY KEY); ALTER TABLE by_row ENABLE ROW LEVEL SECURITY; INSERT INTO by_row VALUES (1);
                CREATE FUNCTION lower(int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'x'; END $$;
                CREATE VIEW of_hidden AS TABLE hidden; CREATE VIEW above AS TABLE of_hidden; CREATE VIEW hidden_view AS SELECT 1;
                CREATE VIEW of_pin AS SELECT id FROM people WHERE pin > 's'; CREATE VIEW of_row AS SELECT people::text FROM people;
                CREATE VIEW of_policy AS TABLE by_row; CREATE VIEW of_function AS SELECT lower(id) FROM sales;
                CREATE VIEW of_server AS SELECT id FROM people WHERE name = version();
                CREATE VIEW of_catalog AS SELECT count(*) FROM pg_class;
                CREATE VIEW stolen AS TABLE sales; ALTER VIEW stolen OWNER TO clerk;
                CREATE VIEW loop AS SELECT 1 AS n; CREATE VIEW pool AS TABLE loop; CREATE OR REPLACE VIEW loop AS TABLE pool""");

        assertThat(failure(live, "TABLE above")).startsWith("0A000").contains("public.hidden, which is not mirrored");
        assertThat(failure(live, "TABLE of_pin")).startsWith("0A000").contains("people.pin");
        assertThat(failure(live, "TABLE of_row")).startsWith("0A000").contains("people.pin");
        assertSame("TABLE of_policy");
        assertThat(failure(live, "TABLE of_function")).startsWith("0A000").contains("it uses lower");
        assertThat(failure(live, "TABLE of_server")).startsWith("0A000").contains("version");
        assertThat(failure(live, "TABLE of_catalog")).startsWith("0A000").contains("pg_class");
        assertThat(failure(live, "TABLE hidden_view")).startsWith("42P01");
        assertThat(failure(live, "TABLE stolen")).startsWith("42501");
        assertThat(failure(live, "TABLE loop")).startsWith("42P17");
        assertThat(
                        rows(
                                live,
                                "SELECT name, problem ~ 'pin' FROM tidewater.views WHERE name IN ('named_sales', 'of_pin') ORDER BY 1"))
                .containsExactly("named_sales|null", "of_pin|t");
    }

    @Test
    void citextIsSortedByTheOperatorThatUsingFinds() throws SQLException {
        change("""
                CREATE TABLE words (id int PRIMARY KEY, w citext); INSERT INTO words VALUES (1, 'Ab'), (2, 'B'), (3, 'a');
                SET search_path = pg_catalog; CREATE VIEW public.as_text AS SELECT id FROM public.words ORDER BY w USING <; RESET search_path""");
        for (String path : List.of("pg_catalog", "DEFAULT")) {
            update(source, "SET search_path = " + path);
            update(live, "SET search_path = " + path);
            assertSameSoon("SELECT array_agg(id ORDER BY w USING >) FROM public.words");
            assertSame("SELECT rank() OVER (ORDER BY w USING <) FROM public.words ORDER BY id");
            assertSame("SELECT w FROM public.words ORDER BY 1 USING < LIMIT 1");
        }
        assertSame("TABLE as_text");
    }

    @Test
    void citextIsNotComparedWhileItIsApartFromItsOperators() throws SQLException {
        String query = "SELECT count(*) FROM people WHERE mail = 'p1@x'";
        change("CREATE SCHEMA elsewhere; ALTER TYPE citext SET SCHEMA elsewhere");
        try {
            assertThat(failure(live, query)).startsWith("0A000");
            assertSame("SELECT mail::text, mail::text = 'P1@x' FROM people ORDER BY id");
        } finally {
            change("ALTER TYPE elsewhere.citext SET SCHEMA public");
        }
        assertSame(query);
    }

    @Test
    void aViewHasGrantsOfItsOwn() throws SQLException {
        change("""
                CREATE VIEW shown WITH (security_barrier) AS SELECT id, note FROM sales WHERE length(note) < 7;
                CREATE VIEW as_reader WITH (security_invoker) AS SELECT id FROM sales; CREATE VIEW wrapped AS TABLE as_reader;
                CREATE TABLE pay (id int, amount int); GRANT SELECT (id) ON pay TO clerk; CREATE VIEW of_pay AS TABLE pay;
                CREATE VIEW partly AS SELECT 1 AS a, 2 AS b; GRANT SELECT (a) ON partly TO clerk""");
        String ana = user("ana", "shown", "wrapped");
        String ben = user("ben", "--all");

        assertThat(psql(ana, "SELECT count(*) FROM shown WHERE note::int > 1000"))
                .isEqualTo("1000\n");
        for (String denied : List.of("sales", "shown, sales", "named_sales", "wrapped")) {
            assertThat(psql(ana, "SELECT 1 FROM " + denied)).as(denied).contains("permission denied");
        }
        assertThat(
                        psql(
                                ana,
                                "SELECT relname FROM pg_class WHERE relnamespace = 2200 UNION ALL SELECT description FROM pg_description ORDER BY 1"))
                .isEqualTo("shown\nwrapped\n");
        assertThat(psql(ben, "SELECT count(*) FROM wrapped")).isEqualTo("2000\n");
        assertThat(psql(ben, "TABLE of_pay")).contains("permission denied", "column privileges");
        assertThat(psql(ben, "TABLE partly")).contains("permission denied", "column privileges");

        change("ALTER VIEW shown RENAME TO listed");
        assertThat(psql(ana, "SELECT count(*) FROM listed")).isEqualTo("1999\n");
        change("DROP VIEW listed; CREATE VIEW listed AS TABLE sales");
        assertThat(psql(ana, "TABLE listed")).contains("permission denied");
    }

    @Test
    void aQueryOfAViewIsMaintained() throws SQLException {
        String query = "SELECT name, count(*), sum(amount) FROM named_sales GROUP BY 1 ORDER BY 1";
        String hits = "SELECT coalesce(sum(hits), 0) > 0 FROM tidewater.shapes WHERE query ~ 'named_sales'";
        for (int round = 0; rows(live, hits).equals(List.of("f")); round++) {
            assertThat(round).as("rounds without a maintained answer").isLessThan(200);
            change("UPDATE sales SET amount = amount + 1 WHERE id % 100 = " + round % 100);
            for (int run = 0; run < 20; run++) {
                assertSame(query);
            }
        }
    }

    @Test
    void toolsSeeViewsCommentsAndForeignKeys() throws SQLException {
        assertThat(metadata(live)).isEqualTo(metadata(source)).hasSizeGreaterThan(6);
        assertSame(
                "SELECT obj_description('people'::regclass, 'pg_class'), col_description('named_sales'::regclass, 4)");
        assertSame(
                "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'sales'::regclass AND contype IN ('p', 'f') ORDER BY 1");
        assertSame("""
                SELECT k.table_name::text, k.column_name::text, u.table_name::text, u.column_name::text, r.delete_rule::text
                FROM information_schema.referential_constraints r JOIN information_schema.key_column_usage k USING (constraint_name)
                  JOIN information_schema.constraint_column_usage u USING (constraint_name) WHERE k.table_name <> 'hidden' ORDER BY 1""");
        assertThat(rows(live, "SELECT description FROM pg_description")).doesNotContain("secret");
        String owner = cluster.addresses().variables().get("TIDEWATER_LIVE_URL");
        assertThat(psql(owner, "\\d+ named_sales")).contains("numeric(9,2)", "Net");
        assertThat(psql(owner, "SELECT definition FROM pg_views WHERE viewname = 'named_sales'"))
                .contains("JOIN public.people");
        assertThat(cluster.client("psql", "-X", "-c", "\\d people", owner).out())
                .contains("Referenced by", "sales_person_fkey");
    }

    private static List<String> metadata(Connection connection) throws SQLException {
        DatabaseMetaData data = connection.getMetaData();
        List<String> found = new ArrayList<>();
        add(found, data.getTables(null, "public", "named_sales", null), "TABLE_TYPE", "REMARKS");
        add(
                found,
                data.getColumns(null, "public", "named_sales", null),
                "COLUMN_NAME",
                "TYPE_NAME",
                "COLUMN_SIZE",
                "REMARKS");
        add(found, data.getColumns(null, "public", "people", "name"), "REMARKS");
        for (String table : List.of("sales", "people")) {
            add(
                    found,
                    data.getImportedKeys(null, "public", table),
                    "FK_NAME",
                    "FKCOLUMN_NAME",
                    "PKTABLE_NAME",
                    "PKCOLUMN_NAME",
                    "DELETE_RULE");
        }
        return found;
    }

    private static void add(List<String> found, ResultSet rows, String... columns) throws SQLException {
        while (rows.next()) {
            for (String column : columns) {
                found.add(column + "=" + rows.getString(column));
            }
        }
    }

    /** Later reads of {@link #live} include it. */
    private static void change(String sql) throws SQLException {
        update(source, sql);
        update(
                live,
                "SET tidewater.min_position = "
                        + rows(source, TestCluster.WRITTEN_SO_FAR).getFirst());
        rows(live, "SELECT tidewater_position()");
    }

    private static void assertSame(String query) {
        Answer expected = ask(source, query);
        for (QueryExecutor executor : QueryExecutor.values()) {
            assertThat(ask(executor.chosenIn(live), query))
                    .as("%s in %s", query, executor)
                    .isEqualTo(expected)
                    .isInstanceOf(Answer.Table.class);
        }
    }

    /** Until then it may be unavailable, and never wrong. */
    private static void assertSameSoon(String query) {
        Eventually.until(query, () -> {
            Answer ours = ask(live, query);
            boolean waiting =
                    ours instanceof Answer.Failure failure && failure.sqlState().equals("55000");
            assertThat(waiting || ours.equals(ask(source, query)))
                    .as("%s: %s", query, ours)
                    .isTrue();
            return !waiting;
        });
    }

    private static Answer ask(Connection connection, String query) {
        return Answer.of(connection, Probe.of(query));
    }

    private static String failure(Connection connection, String query) {
        return ask(connection, query) instanceof Answer.Failure(String state, String message)
                ? state + " " + message
                : "an answer";
    }

    private static String user(String name, String... grants) {
        return cluster.run("user add " + name, grants)
                .succeeded()
                .out()
                .lines()
                .findFirst()
                .orElseThrow()
                .replaceFirst(".*?=", "")
                .replace("'", "");
    }

    private static String psql(String url, String command) {
        TestCluster.Output output = cluster.client("psql", "-XAt", "-c", command, url);
        return output.out() + output.err();
    }
}
