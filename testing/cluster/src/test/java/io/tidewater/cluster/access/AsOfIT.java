package io.tidewater.cluster.access;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code tidewater.as_of} shows a PostgreSQL source's past, under the rights of the present. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AsOfIT {
    @TempDir
    static Path dir;

    private static TestPostgres postgres;
    private static TestCluster cluster;
    private static Connection source;

    @BeforeAll
    static void up() throws SQLException {
        postgres = TestPostgres.start(18);
        source = postgres.connect("postgres");
        update(source, """
                CREATE ROLE ann LOGIN;
                CREATE TABLE stock (id int PRIMARY KEY, n int, old text); INSERT INTO stock VALUES (1, 0, 'was');
                CREATE TABLE notes (id int PRIMARY KEY, secret text); INSERT INTO notes VALUES (1, 'a'), (2, 'b');
                CREATE TABLE doors (id int PRIMARY KEY, pin text, code text); INSERT INTO doors VALUES (1, '1234');
                CREATE TABLE keys (id int PRIMARY KEY); CREATE TABLE cards (id int PRIMARY KEY);
                CREATE TABLE safes AS SELECT 1 AS id, 2 AS pin; CREATE TABLE vaults AS TABLE safes;
                CREATE ROLE bob LOGIN;
                CREATE TABLE files (id int PRIMARY KEY); INSERT INTO files VALUES (1), (2);
                CREATE TABLE members (id int PRIMARY KEY);
                CREATE VIEW my_files AS SELECT id FROM files WHERE id IN (SELECT id FROM members);
                CREATE FUNCTION lent_files() RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public
                    AS 'SELECT id FROM files JOIN members USING (id)';
                CREATE VIEW first_file AS SELECT id FROM files WHERE id = 1;
                CREATE VIEW narrowed AS SELECT id FROM files;
                CREATE FUNCTION is_open(id int) RETURNS boolean LANGUAGE sql STABLE RETURN id > 0;
                CREATE VIEW open_files AS SELECT id FROM files WHERE is_open(id);
                GRANT SELECT ON my_files, open_files, first_file, narrowed TO bob;
                CREATE TABLE counter (n int PRIMARY KEY); INSERT INTO counter VALUES (0);
                GRANT SELECT ON notes, stock TO ann""");
        cluster = TestCluster.ofPostgres(dir, postgres.url("postgres"));
        cluster.awaitPostgres();
    }

    @AfterAll
    static void down() throws IOException, SQLException {
        try (TestPostgres _ = postgres;
                TestCluster _ = cluster) {
            source.close();
        }
    }

    private static String positionAfter(String write) throws SQLException {
        update(source, write);
        return rows(source, "SELECT pg_current_wal_insert_lsn() - '0/0'").getFirst();
    }

    private static List<String> asOf(Connection mirror, String place, String query) throws SQLException {
        update(mirror, "SET tidewater.as_of = '" + place + "'");
        return rows(mirror, query);
    }

    @Test
    void eachCommitIsShownByItsPositionAndByItsTimeWithItsColumns() throws SQLException {
        List<String> positions = new ArrayList<>();
        List<String> times = new ArrayList<>();
        for (int n = 0; n < 8; n++) {
            positions.add(positionAfter("UPDATE stock SET n = " + n));
            times.add(rows(source, "SELECT clock_timestamp()::text").getFirst());
        }
        update(source, "UPDATE stock SET n = 8");
        update(source, "ALTER TABLE stock DROP old");
        cluster.awaitPostgres();
        try (Connection live = cluster.mirror("live")) {
            assertThat(rows(live, "TABLE stock")).containsExactly("1|8");
            for (int n = 7; n >= 0; n--) {
                assertThat(asOf(live, times.get(n), "TABLE stock")).containsExactly("1|" + n + "|was");
                assertThat(asOf(live, positions.get(n), "SELECT n, old, tidewater_position() FROM stock"))
                        .containsExactly(n + "|was|" + positions.get(n));
                assertThat(rows(live, "SELECT max(n) FROM \"stock$changes\"")).containsExactly("" + n);
            }
            assertThat(rows(live, "SELECT n, old FROM stock WHERE to_jsonb(n) @@ '$ < 3'"))
                    .containsExactly("0|was");
            update(live, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            assertThat(rows(live, "SELECT n FROM stock")).containsExactly("0");
            assertThatThrownBy(() -> asOf(live, "", "TABLE stock")).hasMessageContaining("before its first query");
            update(live, "ROLLBACK");
            assertThat(asOf(live, "", "TABLE stock")).containsExactly("1|8");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "999999999999, future",
        "2999-01-01, future",
        "1, too old",
        "2001-01-01 10:00+02, too old",
        "soon, invalid value",
        "-1, invalid value"
    })
    void aPlaceThatCannotBeShownGetsAnErrorAndCanBeTakenBack(String place, String error) throws SQLException {
        try (Connection live = cluster.mirror("live")) {
            assertThatThrownBy(() -> asOf(live, place, "TABLE stock")).hasMessageContaining(error);
            update(live, "RESET tidewater.as_of");
            assertThat(rows(live, "SELECT id FROM stock")).containsExactly("1");
        }
    }

    @Test
    void theNewestPoliciesAndPrivilegesHold() throws SQLException {
        try (Connection ann = cluster.newUser("ann", "--as-source")) {
            String before = positionAfter("UPDATE notes SET secret = 'old'");
            update(
                    source,
                    "UPDATE notes SET secret = 'new'; ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (id = 2)");
            cluster.awaitPostgres();
            assertThat(asOf(ann, before, "TABLE notes")).containsExactly("2|old");
            update(source, "ALTER POLICY own ON notes USING (id IN (SELECT id FROM stock))");
            cluster.awaitPostgres();
            assertThatThrownBy(() -> rows(ann, "TABLE notes")).hasMessageContaining("policy reads other tables");
            update(source, "REVOKE SELECT ON notes FROM ann");
            cluster.awaitPostgres();
            assertThatThrownBy(() -> rows(ann, "TABLE notes")).hasMessageContaining("permission denied");
        }
    }

    @Test
    void aViewOrFunctionLendsNoRowsThatItHasStoppedLending() throws SQLException {
        try (Connection bob = cluster.newUser("bob", "--as-source");
                Connection owner = cluster.mirror("live")) {
            update(owner, "CREATE VIEW own_files AS SELECT id FROM files JOIN members USING (id)");
            cluster.run("user grant bob", "own_files", "--unrestricted").succeeded();
            String before = positionAfter("INSERT INTO members VALUES (2)");
            update(source, "DELETE FROM members; CREATE OR REPLACE VIEW narrowed AS SELECT id FROM files WHERE id < 0");
            cluster.awaitPostgres();
            for (String query : List.of(
                    "TABLE my_files",
                    "SELECT * FROM lent_files()",
                    "TABLE own_files",
                    "SELECT max(id) FROM narrowed",
                    "SELECT id FROM my_files WHERE to_jsonb(id) @@ '$ < 3'")) {
                assertThatThrownBy(() -> asOf(bob, before, query))
                        .as(query)
                        .hasMessageContaining(
                                query.contains("narrowed")
                                        ? "view \"narrowed\" has been changed"
                                        : "as_of cannot be used where");
                assertThat(asOf(owner, before, query)).as(query).containsExactly("2");
            }
            assertThat(rows(bob, "SELECT * FROM first_file a, first_file b")).containsExactly("1|1");

            assertThat(rows(bob, "SELECT max(id) FROM open_files")).containsExactly("2");
            update(
                    source,
                    "CREATE OR REPLACE FUNCTION is_open(id int) RETURNS boolean LANGUAGE sql STABLE RETURN id < 0");
            cluster.awaitPostgres();
            assertThatThrownBy(() -> rows(bob, "SELECT max(id) FROM open_files"))
                    .hasMessageContaining("function \"is_open\" has been changed");
        }
    }

    @Test
    void aGrantHereOpensNothingThatWasDroppedBeforeIt() throws SQLException {
        update(source, """
                CREATE SCHEMA hr; CREATE TYPE hr.card AS (holder int, pin int); CREATE VIEW hr.top AS SELECT 9 AS pay;
                CREATE TABLE hr.staff (id int PRIMARY KEY, pay int, card hr.card); CREATE TABLE hr.raises AS SELECT 9 AS pay""");
        cluster.awaitPostgres();
        try (Connection early = cluster.newUser("early", "--schema", "hr");
                Connection late = cluster.newUser("late", "stock")) {
            assertThat(rows(early, "SELECT count(*) FROM hr.staff, hr.raises, hr.top"))
                    .containsExactly("0");
            String before = positionAfter("INSERT INTO hr.staff VALUES (1, 9, (1, 9))");
            cluster.awaitPostgres();
            update(source, """
                    ALTER TABLE hr.staff DROP pay; DROP TABLE hr.raises; ALTER TYPE hr.card DROP ATTRIBUTE pin;
                    CREATE OR REPLACE VIEW hr.top AS SELECT 0 AS pay""");
            cluster.awaitPostgres();
            cluster.run("user grant late --schema hr").succeeded();

            assertThat(asOf(late, before, "SELECT id FROM hr.staff")).containsExactly("1");
            for (String query : List.of(
                    "SELECT pay FROM hr.staff",
                    "SELECT 9 FROM hr.staff WHERE pay = 9",
                    "SELECT pay FROM hr.staff WHERE to_jsonb(id) @@ '$ < 3'",
                    "SELECT substr(card::text, 4, 1) FROM hr.staff",
                    "TABLE hr.raises",
                    "TABLE hr.top")) {
                assertThat(asOf(early, before, query)).as(query).containsExactly("9");
                assertThatThrownBy(() -> rows(late, query), query).hasMessageContaining("has been changed");
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            op | n + 0::numeric | (int, numeric) RETURNS numeric | OPERATOR + (FUNCTION = zero, LEFTARG = int, RIGHTARG = numeric)
            ca | n::text | (int) RETURNS text | CAST (int AS text) WITH FUNCTION zero(int)
            """)
    void aGrantOpensNoQuotedBodyFromBeforeAnOperatorOrCast(String name, String body, String signature, String routine)
            throws SQLException {
        update(source, """
                CREATE ROLE %1$s LOGIN; CREATE FUNCTION %1$s(n int) RETURNS int LANGUAGE sql AS 'SELECT (%2$s)::int';
                CREATE VIEW %1$s AS SELECT %1$s(9)""".formatted(name, body));
        cluster.awaitPostgres();
        try (Connection user = cluster.newUser(name, "--as-source")) {
            String before = positionAfter("UPDATE notes SET secret = secret");
            // Capture's check for unseen DDL may list a cast at an earlier commit that it is still decoding.
            cluster.awaitPostgres();
            update(
                    source,
                    "CREATE FUNCTION zero%s RETURN 0::bigint; CREATE %s; GRANT SELECT ON %3$s TO %3$s"
                            .formatted(signature, routine, name));
            cluster.awaitPostgres();

            assertThatThrownBy(() -> asOf(user, before, "TABLE " + name)).hasMessageContaining("has been changed");
        } finally {
            update(source, "DROP FUNCTION IF EXISTS zero CASCADE");
        }
    }

    @Test
    @Order(1) // Once another test has excluded anything, new tables are withheld.
    void aLaterViewInAGrantedSchemaLendsNothingThatWasReplacedBeforeIt() throws SQLException {
        update(source, """
                CREATE SCHEMA shelf; CREATE TABLE shelf.empty (); CREATE VIEW rate AS SELECT 9 AS pay;
                CREATE TABLE rates (id int PRIMARY KEY, pay int)""");
        cluster.awaitPostgres();
        try (Connection owner = cluster.mirror("live");
                Connection reader = cluster.newUser("shelver", "--schema", "shelf")) {
            String before = positionAfter("INSERT INTO rates VALUES (1, 9)");
            cluster.awaitPostgres();
            update(source, "CREATE OR REPLACE VIEW rate AS SELECT 0 AS pay; ALTER TABLE rates DROP pay, ADD pay int");
            cluster.awaitPostgres();
            update(owner, "CREATE VIEW shelf.rate AS TABLE rate; CREATE VIEW shelf.rates AS TABLE rates");

            assertThat(asOf(reader, before, "SELECT id FROM shelf.rates")).containsExactly("1");
            for (String query : List.of("TABLE shelf.rate", "SELECT pay FROM shelf.rates")) {
                assertThatThrownBy(() -> rows(reader, query), query).hasMessageContaining("has been changed");
            }
        }
    }

    @Test
    void aTableThatLeavesAGrantedSchemaTakesItsPastAlong() throws SQLException {
        update(source, "CREATE SCHEMA lobby; CREATE SCHEMA attic; CREATE TABLE lobby.pay (n int PRIMARY KEY)");
        cluster.awaitPostgres();
        try (Connection guest = cluster.newUser("guest", "--schema", "lobby")) {
            assertThat(rows(guest, "TABLE lobby.pay")).isEmpty();
            String before = positionAfter("INSERT INTO lobby.pay VALUES (9)");
            cluster.awaitPostgres();
            assertThat(asOf(guest, before, "TABLE lobby.pay")).containsExactly("9");
            update(source, "ALTER TABLE lobby.pay SET SCHEMA attic");
            cluster.awaitPostgres();

            assertThat(Outcomes.outcome(guest, "TABLE lobby.pay")).isEqualTo("55000");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            joiner | joiner_team | joiner_team | ALTER TABLE joiner DROP c; GRANT joiner_team TO joiner
            heir | heir | NONE | ALTER TABLE heir DROP c; DROP OWNED BY heir; DROP ROLE heir; CREATE ROLE heir LOGIN
            recast | recast_team | NONE | ALTER TYPE recast_card DROP ATTRIBUTE pin; ALTER TABLE recast ALTER c TYPE jsonb USING to_jsonb(c)
            """)
    void aLaterRightOpensNothingThatWasDroppedBeforeIt(String name, String reader, String role, String migration)
            throws SQLException {
        update(source, """
                CREATE ROLE %1$s LOGIN; CREATE ROLE %1$s_team; CREATE TYPE %1$s_card AS (holder int, pin int);
                CREATE TABLE %1$s (id int PRIMARY KEY, c %1$s_card); GRANT SELECT ON %1$s TO %2$s""".formatted(name, reader));
        cluster.awaitPostgres();
        String before = positionAfter("INSERT INTO %s VALUES (1, (1, 9))".formatted(name));
        cluster.awaitPostgres();
        update(source, "%s; GRANT SELECT ON %2$s TO %2$s".formatted(migration, name));
        cluster.awaitPostgres();
        try (Connection user = cluster.newUser(name, "--as-source")) {
            update(user, "SET ROLE " + role);

            assertThat(asOf(user, before, "SELECT id FROM " + name)).containsExactly("1");
            assertThatThrownBy(() -> rows(user, "TABLE " + name)).hasMessageContaining("has been changed");
        }
    }

    /** Comes last, since it has everything copied and described again. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aPlaceInLogThatWasLostIsRefused() throws SQLException {
        String before = positionAfter("UPDATE counter SET n = 1");
        cluster.awaitPostgres();
        cluster.local().stop("capture-1");
        String lost = positionAfter("UPDATE counter SET n = 2");
        String lostTime = rows(source, "SELECT clock_timestamp()::text").getFirst();
        update(source, """
                DO $$ BEGIN
                    WHILE EXISTS (SELECT FROM pg_replication_slots WHERE active) LOOP PERFORM pg_sleep(0.05); END LOOP;
                    PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots;
                END $$""");
        cluster.run("start", "capture-1").succeeded();
        cluster.awaitPostgres();
        String after = positionAfter("UPDATE counter SET n = 3");
        update(source, "UPDATE counter SET n = 4");
        cluster.awaitPostgres();
        try (Connection live = cluster.mirror("live")) {
            assertThat(asOf(live, before, "TABLE counter")).containsExactly("1");
            assertThat(asOf(live, after, "TABLE counter")).containsExactly("3");
            for (String place : List.of(lost, lostTime)) {
                assertThatThrownBy(() -> asOf(live, place, "TABLE counter"))
                        .as(place)
                        .hasMessageContaining("never reached it");
            }
        }
    }

    @Test
    void whatHasSinceBeenExcludedStaysClosed() throws SQLException {
        String before = positionAfter("INSERT INTO keys VALUES (1)");
        cluster.awaitPostgres();
        try (Connection applied = cluster.mirror("applied")) {
            assertThat(rows(applied, "SELECT pin FROM doors")).containsExactly("1234");
        }
        cluster.run("pause apply").succeeded();
        cluster.run("up", "--set", "source.exclude_columns=doors.pin*", "--set", "source.exclude_tables=keys*")
                .succeeded();
        try (Connection applied = cluster.mirror("applied")) {
            assertThat(rows(applied, "SELECT id FROM doors")).containsExactly("1");
            assertLeftOut(applied, "TABLE keys", "SELECT pin FROM doors");
            var reader = new MirrorUser(cluster, "files", "--all");
            cluster.run("user grant files --all --feeds").succeeded();
            assertThat(List.of("counter", "doors", "keys"))
                    .map(reader::loadFromCatalog)
                    .containsExactly(200, 403, 403);
        } finally {
            cluster.run("resume apply").succeeded();
        }
        cluster.awaitPostgres();
        try (Connection live = cluster.mirror("live")) {
            assertThat(asOf(live, before, "SELECT id FROM doors")).containsExactly("1");
            assertLeftOut(
                    live,
                    "TABLE keys",
                    "SELECT pin FROM doors",
                    "SELECT id FROM doors WHERE pin = '1234'",
                    "SELECT pin FROM \"doors$changes\"");

            String unmigrated = positionAfter("INSERT INTO cards VALUES (2)");
            try (Connection open = cluster.mirror("live")) {
                update(open, "DECLARE codes CURSOR WITH HOLD FOR SELECT code FROM doors, generate_series(1, 100000)");
                update(open, "DECLARE ids CURSOR WITH HOLD FOR SELECT id FROM doors");
                update(source, "ALTER TABLE doors RENAME code TO pin2; ALTER TABLE cards RENAME TO keys2");
                cluster.awaitPostgres();
                Eventually.until(
                        "the cursor has ended",
                        () -> String.valueOf(catchThrowable(() -> rows(open, "FETCH codes")))
                                .contains("no longer mirrored"));
                assertThat(rows(open, "FETCH ids")).containsExactly("1");
            }
            assertThat(asOf(live, unmigrated, "SELECT id FROM doors")).containsExactly("1");
            assertLeftOut(live, "TABLE cards", "SELECT code FROM doors");

            update(source, "ALTER TABLE doors DROP pin2; DROP TABLE keys2");
            cluster.awaitPostgres();
            assertLeftOut(live, "TABLE cards", "SELECT code FROM doors");
        }
    }

    @Test
    @Order(Integer.MAX_VALUE - 1)
    void noOpenTransactionKeepsANewlyExcludedValueReadable() throws SQLException {
        cluster.awaitPostgres();
        try (Connection holder = postgres.connect("postgres");
                Connection live = cluster.mirror("live")) {
            update(holder, "BEGIN; ALTER TABLE safes ADD n int; LOCK vaults");
            var up = CompletableFuture.supplyAsync(() -> cluster.run(
                    "up",
                    "--set",
                    "source.exclude_columns=doors.pin*,safes.pin",
                    "--set",
                    "source.exclude_tables=keys*,vaults"));
            try {
                for (String query : List.of("TABLE vaults", "SELECT pin FROM safes")) {
                    Eventually.until(query + " is refused", () -> catchThrowable(() -> rows(live, query)) != null);
                }
                assertThat(rows(live, "SELECT id FROM safes")).containsExactly("1");
            } finally {
                update(holder, "ROLLBACK");
                up.join().succeeded();
            }
            assertThat(rows(live, "TABLE safes")).containsExactly("1");
        }
    }

    private static void assertLeftOut(Connection mirror, String... queries) {
        for (String query : queries) {
            assertThatThrownBy(() -> rows(mirror, query)).as(query).hasMessageContaining("no longer mirrored");
        }
    }
}
