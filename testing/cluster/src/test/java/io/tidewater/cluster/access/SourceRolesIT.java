package io.tidewater.cluster.access;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static io.tidewater.cluster.access.Outcomes.outcome;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The source's roles and privileges hold in the mirror, on every route and at every position. */
class SourceRolesIT {
    private static final String DENIED = "42501";

    @TempDir
    static Path dir;

    private static TestPostgres postgres;
    private static TestCluster cluster;
    private static Connection admin;

    @BeforeAll
    static void up() throws SQLException {
        postgres = TestPostgres.start(18);
        admin = postgres.connect("postgres");
        update(admin, """
                CREATE TABLE tickets (id int PRIMARY KEY, tenant text);
                INSERT INTO tickets SELECT g, 't' || g % 3 FROM generate_series(1, 9) g;
                ALTER TABLE tickets ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own ON tickets USING (tenant IN (current_user, current_setting('app.tenant', true)));
                GRANT SELECT ON tickets TO PUBLIC;
                CREATE TABLE staff (id int PRIMARY KEY, name text, pay int); INSERT INTO staff VALUES (1, 'a', 100);
                CREATE TABLE plain (id int PRIMARY KEY); INSERT INTO plain VALUES (1);
                CREATE ROLE t0; CREATE ROLE t2""");
        cluster = TestCluster.ofPostgres(dir, postgres.url("postgres"), "source.max_pending_rows=50000");
        cluster.awaitPostgres();
    }

    @AfterAll
    static void down() throws IOException, SQLException {
        try (TestPostgres _ = postgres;
                Connection _ = admin) {
            cluster.close();
        }
    }

    @Test
    void drawnPrivilegesAndMembershipsGiveTheSourcesAnswers() throws SQLException {
        change("""
                CREATE ROLE g0; CREATE ROLE g1; CREATE ROLE g2; CREATE ROLE drawn LOGIN;
                CREATE SCHEMA d; CREATE TABLE d.t (a int PRIMARY KEY, b int); INSERT INTO d.t VALUES (1, 2), (3, 4);
                CREATE VIEW d.definer AS SELECT a FROM d.t; CREATE VIEW invoker WITH (security_invoker) AS SELECT b FROM d.t;
                CREATE POLICY first ON d.t TO g0 USING (a = 1); CREATE POLICY second ON d.t TO g2 USING (a = 3)""");
        var user = new MirrorUser(cluster, "drawn", "--as-source");
        var random = new Random(Long.getLong("tidewater.seed", 1));
        List<String> history = new ArrayList<>();
        var outcomes = new TreeSet<String>();
        try (Connection source = sourceAs("drawn");
                Connection mirror = user.connect("live")) {
            for (int round = 0; round < Integer.getInteger("tidewater.rounds", 15); round++) {
                IntStream.range(0, 4).forEach(_ -> history.add(drawChange(random)));
                update(mirror, "SET tidewater.min_position = " + commit(history.subList(4 * round, history.size())));
                for (String role : List.of("NONE", "g0", "g1", "g2")) {
                    for (String sql : List.of(
                            "SELECT 1",
                            "SET ROLE " + role,
                            "SELECT current_user, session_user, pg_has_role('g1', 'USAGE'), pg_has_role('g2', 'SET')",
                            "SELECT has_schema_privilege('d', 'USAGE')",
                            "SELECT a FROM d.t ORDER BY 1",
                            "SELECT * FROM d.t ORDER BY 1",
                            "SELECT count(*) FROM d.t",
                            "SELECT has_table_privilege('invoker', 'SELECT'), has_any_column_privilege('public.invoker', 'SELECT')",
                            "SELECT * FROM d.definer ORDER BY 1",
                            "SELECT * FROM invoker ORDER BY 1",
                            "RESET ROLE")) {
                        String expected = outcome(source, sql);
                        outcomes.add(expected);
                        assertThat(outcome(mirror, sql))
                                .as("%s as %s after %s", sql, role, history)
                                .isEqualTo(expected);
                    }
                }
            }
        }
        assertThat(outcomes).contains(DENIED, "[1, 3]", "[1|2, 3|4]");
    }

    private static String drawChange(Random random) {
        String role = pick(random, "g0", "g1", "g2", "drawn");
        String grantee = pick(random, role, role, role, "PUBLIC");
        String privilege = pick(
                random,
                "SELECT ON d.t",
                "SELECT (a) ON d.t",
                "SELECT (b) ON d.t",
                "SELECT (b) ON invoker",
                "USAGE ON SCHEMA d",
                "USAGE ON SCHEMA d",
                "SELECT ON d.definer",
                "SELECT ON invoker");
        String[] membership = pick(random, "g0 drawn", "g1 drawn", "g1 g0", "g2 g1", "pg_read_all_data g2")
                .split(" ", -1);
        return switch (random.nextInt(12)) {
            case 0, 1, 2 -> "GRANT %s TO %s".formatted(privilege, grantee);
            case 3, 4 -> "REVOKE %s FROM %s".formatted(privilege, grantee);
            case 5, 6, 7 ->
                "GRANT %s TO %s WITH INHERIT %s, SET %s"
                        .formatted(membership[0], membership[1], random.nextBoolean(), random.nextInt(4) > 0);
            case 8 -> "REVOKE %s FROM %s".formatted(membership[0], membership[1]);
            case 9 -> "ALTER ROLE %s %s".formatted(role, pick(random, "BYPASSRLS", "NOBYPASSRLS", "NOBYPASSRLS"));
            case 10 ->
                "ALTER TABLE d.t %s ROW LEVEL SECURITY"
                        .formatted(pick(random, "ENABLE", "DISABLE", "FORCE", "NO FORCE"));
            default ->
                "ALTER TABLE %s OWNER TO %s"
                        .formatted(pick(random, "d.t", "d.definer"), pick(random, role, "postgres"));
        };
    }

    @Test
    void drawnSettingsRolesAndRollbacksActAsAtTheSource() throws SQLException {
        change("CREATE ROLE pool LOGIN; GRANT t0 TO pool; ALTER ROLE pool SET app.region = 'north'");
        var user = new MirrorUser(cluster, "pool", "--as-source");
        var random = new Random(Long.getLong("tidewater.seed", 1));
        for (int session = 0; session < 10; session++) {
            List<String> history = new ArrayList<>();
            try (Connection source = sourceAs("pool");
                    Connection mirror = user.connect("live")) {
                for (int step = 0; step < 80; step++) {
                    String sql = drawSessionStep(random);
                    history.add(sql);
                    assertThat(outcome(mirror, sql)).as("%s", history).isEqualTo(outcome(source, sql));
                }
            }
        }
    }

    private static String drawSessionStep(Random random) {
        String name = pick(random, "app.tenant", "app.tenant", "App.Region");
        String tenant = pick(random, "t1", "t2");
        String role = pick(random, "t0", "t0", "none", "pool", "t2", "absent");
        return pick(
                random,
                "BEGIN",
                "BEGIN",
                "COMMIT",
                "ROLLBACK",
                "ROLLBACK",
                "SAVEPOINT s",
                "ROLLBACK TO s",
                pick(random, "RESET ALL", "DISCARD ALL", "RESET ROLE", "RESET " + name, "SET role TO DEFAULT"),
                "SET %s %s = '%s'".formatted(pick(random, "LOCAL", "SESSION"), name, tenant),
                "SET %s ROLE %s".formatted(pick(random, "LOCAL", ""), role),
                "SELECT set_config('%s', %s, %s)"
                        .formatted(name, pick(random, "'" + tenant + "'", "NULL"), random.nextBoolean()),
                "SELECT set_config('%s', lower('%s'), %s)".formatted(name, tenant, random.nextBoolean()),
                "SELECT pg_catalog.set_config('role', '%s', true), set_config('%s', '%s'::text, %s) AS b"
                        .formatted(role, name, tenant, random.nextBoolean()),
                "SELECT current_setting('%s'%s), current_setting('role'), current_user"
                        .formatted(name, pick(random, "", ", true")),
                "SELECT current_setting('%s'%s) AS a, current_setting('role')"
                        .formatted(name, pick(random, "", ", true")),
                "SHOW " + pick(random, "role", name),
                "SELECT id FROM tickets ORDER BY 1",
                "SELECT id FROM tickets ORDER BY 1",
                "SELECT id FROM tickets ORDER BY 1");
    }

    @Test
    void onePreparedStatementServesEachTenantOfAPoolItsOwnRows() throws SQLException {
        change("CREATE ROLE web LOGIN; GRANT t0 TO web");
        try (Connection mirror = new MirrorUser(cluster, "web", "tickets").connect("live");
                PreparedStatement enter = mirror.prepareStatement(
                        "SELECT set_config('role', ?, true), set_config('app.tenant', 't' || ?, ?)");
                PreparedStatement enterFast =
                        mirror.prepareStatement("SELECT set_config('role', ?, true), set_config('app.tenant', ?, ?)");
                PreparedStatement sum = mirror.prepareStatement("SELECT sum(id) FROM tickets")) {
            mirror.setAutoCommit(false);
            for (int i = 0; i < 60; i++) {
                PreparedStatement either = i % 5 == 0 ? enter : enterFast;
                either.setString(1, i % 4 < 2 ? "none" : "t0");
                either.setString(2, (i % 5 == 0 ? "" : "t") + (1 + i % 2));
                either.setBoolean(3, true);
                either.executeQuery().close();
                try (ResultSet total = sum.executeQuery()) {
                    total.next();
                    assertThat(total.getInt(1)).isEqualTo((i % 2 == 0 ? 12 : 15) + (i % 4 < 2 ? 0 : 18));
                }
                mirror.commit();
            }
        }
    }

    @Test
    void aRevocationReachesPausedAppliedOldSnapshotsCursorsAndTakenRoles() throws SQLException {
        change("""
                CREATE ROLE viewers; CREATE ROLE leaver LOGIN IN ROLE viewers;
                CREATE TABLE plans (id int PRIMARY KEY); INSERT INTO plans SELECT generate_series(1, 1000); GRANT SELECT ON plans TO viewers""");
        var user = new MirrorUser(cluster, "leaver", "--as-source");
        cluster.run("pause apply").succeeded();
        try (Connection applied = user.connect("applied");
                Connection block = user.connect("live");
                Connection holder = user.connect("live");
                Connection taker = user.connect("live")) {
            update(block, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            update(taker, "SET ROLE viewers");
            update(holder, "DECLARE held CURSOR WITH HOLD FOR SELECT id FROM plans");
            for (Connection each : List.of(applied, block, taker)) {
                assertThat(outcome(each, "SELECT count(*) FROM plans")).isEqualTo("[1000]");
            }

            update(admin, "REVOKE viewers FROM leaver");

            for (Connection each : List.of(applied, block, taker)) {
                Eventually.until(
                        "it is closed",
                        () -> outcome(each, "SELECT count(*) FROM plans").equals(DENIED));
            }
            Eventually.until(
                    "the cursor ends",
                    () -> outcome(holder, "FETCH 1 FROM held").equals(DENIED));
            assertThat(outcome(taker, "RESET ROLE")).isEqualTo("done");
        } finally {
            cluster.run("resume apply").succeeded();
        }
    }

    @Test
    void changesOfPrivilegesArriveWhileCaptureWaitsForApply() throws SQLException {
        change("CREATE ROLE waiter LOGIN; CREATE TABLE flood (id int PRIMARY KEY); GRANT SELECT ON plain TO waiter");
        try (Connection mirror = new MirrorUser(cluster, "waiter", "--as-source").connect("live")) {
            cluster.run("pause apply").succeeded();
            try {
                update(admin, "INSERT INTO flood SELECT generate_series(1, 60000)");
                cluster.awaitStatus(status -> status.toString().contains("source.max_pending_rows"));

                update(admin, "REVOKE SELECT ON plain FROM waiter");
                Eventually.until(
                        "it is closed", () -> outcome(mirror, "TABLE plain").equals(DENIED));
                update(admin, "GRANT SELECT ON plain TO waiter");
                Eventually.until(
                        "it is open again", () -> outcome(mirror, "TABLE plain").equals("[1]"));
            } finally {
                cluster.run("resume apply").succeeded();
            }
            update(mirror, "SET tidewater.min_position = " + commit(List.of("REVOKE SELECT ON plain FROM waiter")));
            assertThat(outcome(mirror, "TABLE plain"))
                    .as("a later commit's rule")
                    .isEqualTo(DENIED);
        }
    }

    @Test
    void aRoleThatTheSourceLocksOutIsLockedOutHereAndSoIsAGroup() throws SQLException {
        change(
                "CREATE ROLE shut LOGIN; CREATE ROLE named LOGIN; CREATE ROLE crowd; GRANT SELECT ON plain TO shut, crowd");
        var group = new MirrorUser(cluster, "crowd", "--as-source");
        assertThatThrownBy(() -> group.connect("live").close()).hasMessageContaining("not permitted to log in");
        var user = new MirrorUser(cluster, "shut", "--as-source");
        try (Connection open = user.connect("live");
                Connection granted = new MirrorUser(cluster, "named", "plain", "tickets").connect("live");
                Connection owner = cluster.mirror("live")) {
            for (List<String> lockAndUnlock : List.of(
                    List.of("ALTER ROLE shut NOLOGIN", "ALTER ROLE shut LOGIN"),
                    List.of("ALTER ROLE shut VALID UNTIL '2001-01-01'", "ALTER ROLE shut VALID UNTIL 'infinity'"),
                    List.of(
                            "REVOKE CONNECT ON DATABASE postgres FROM PUBLIC",
                            "GRANT CONNECT ON DATABASE postgres TO PUBLIC"))) {
                String lock = lockAndUnlock.getFirst();
                String unlock = lockAndUnlock.getLast();
                try {
                    update(
                            owner,
                            "SET tidewater.min_position = " + commit(List.of(lock, lock.replace("shut", "named"))));
                    assertThat(outcome(owner, "TABLE plain")).as(lock).isEqualTo("[1]");
                    assertThat(outcome(open, "TABLE plain")).as(lock).isEqualTo("28000");
                    assertThatThrownBy(() -> user.connect("live").close())
                            .hasMessageContaining("not permitted to log in");
                    assertThat(outcome(granted, "TABLE tickets")).as(lock).isEqualTo(DENIED);
                    assertThat(outcome(granted, "TABLE plain")).as(lock).isEqualTo("[1]");
                } finally {
                    update(
                            owner,
                            "SET tidewater.min_position = " + commit(List.of(unlock, unlock.replace("shut", "named"))));
                }
                assertThat(outcome(owner, "TABLE plain")).as(unlock).isEqualTo("[1]");
                assertThat(outcome(open, "TABLE plain")).as(unlock).isEqualTo("[1]");
            }
        }
    }

    @Test
    void aUserWhoseRoleIsDroppedReadsNothing() throws SQLException {
        change(
                "CREATE ROLE gone LOGIN; CREATE FUNCTION lent_pay() RETURNS int SECURITY DEFINER RETURN (SELECT pay FROM staff)");
        var user = new MirrorUser(cluster, "gone", "--as-source");
        cluster.run("user grant gone plain --unrestricted --feeds").succeeded();
        try (Connection open = user.connect("live")) {
            assertThat(outcome(open, "SELECT lent_pay()")).isEqualTo("[100]");
            assertThat(user.loadFromCatalog("plain")).isEqualTo(200);

            change("DROP ROLE gone");

            assertThat(outcome(open, "SELECT lent_pay()")).isEqualTo("28000");
            assertThatThrownBy(() -> user.connect("live").close()).hasMessageContaining("does not exist");
            assertThat(user.loadFromCatalog("plain")).isEqualTo(403);
        }
    }

    @Test
    void aTakenRoleDoesNotPassWithItsName() throws SQLException {
        change("""
                CREATE ROLE north; CREATE ROLE south; CREATE ROLE porter LOGIN NOINHERIT IN ROLE north, south;
                ALTER ROLE porter SET role = north;
                CREATE TABLE regions AS VALUES (1), (2); GRANT SELECT ON regions TO north, south;
                ALTER TABLE regions ENABLE ROW LEVEL SECURITY;
                CREATE POLICY n ON regions TO north USING (column1 = 1); CREATE POLICY s ON regions TO south USING (column1 = 2)""");
        var user = new MirrorUser(cluster, "porter", "--as-source");
        try (Connection taker = user.connect("live");
                Connection idle = user.connect("live?options=-c%20role=north");
                Connection starter = user.connect("live")) {
            update(taker, "SET ROLE north");
            assertThat(outcome(starter, "TABLE regions")).isEqualTo("[1]");

            change("ALTER ROLE north RENAME TO west; ALTER ROLE south RENAME TO north");
            update(taker, "BEGIN; SET LOCAL ROLE north");
            assertThat(outcome(taker, "TABLE regions")).isEqualTo("[2]");
            update(taker, "COMMIT");

            for (Connection each : List.of(taker, starter, idle)) {
                assertThat(outcome(each, "TABLE regions")).isEqualTo(DENIED);
                update(each, "SET ROLE west");
                assertThat(outcome(each, "TABLE regions")).isEqualTo("[1]");
            }
        }
    }

    @Test
    void aRevokedMembershipEndsTheCursorsThatAskedForItEvenIfTheyOnlyMove() throws SQLException {
        change("""
                CREATE ROLE crew; CREATE ROLE sailor LOGIN IN ROLE crew;
                CREATE TABLE berths AS SELECT generate_series(1, 100000) AS id; GRANT SELECT ON berths TO crew;
                CREATE VIEW by_call AS SELECT * FROM berths WHERE pg_has_role('crew', 'member');
                CREATE TABLE by_catalog AS TABLE berths; ALTER TABLE by_catalog ENABLE ROW LEVEL SECURITY;
                CREATE POLICY p ON by_catalog USING (EXISTS (
                  SELECT FROM pg_auth_members m JOIN pg_roles r ON r.oid = m.member WHERE r.rolname = current_user));
                GRANT SELECT ON by_call, by_catalog TO sailor""");
        List<String> relations = List.of("berths", "by_call", "by_catalog");
        try (Connection mirror = new MirrorUser(cluster, "sailor", "--as-source").connect("live")) {
            for (String name : relations) {
                update(mirror, "DECLARE %s CURSOR WITH HOLD FOR TABLE %1$s ORDER BY 1 LIMIT 10000".formatted(name));
                assertThat(outcome(mirror, "FETCH 1 FROM " + name)).isEqualTo("[1]");
            }

            update(admin, "REVOKE crew FROM sailor");

            relations.forEach(name -> Eventually.until(
                    "the cursor on %s ends".formatted(name),
                    () -> outcome(mirror, "MOVE 1 IN " + name).equals(DENIED)));
        }
    }

    @Test
    @KnownBug(value = "Any change of a policy ends the results that are open", failsWith = "the next row")
    void aResultOutlastsAChangeOfPolicyThatTakesNoRowAway() throws SQLException {
        change("""
                CREATE ROLE miner LOGIN; CREATE TABLE seams AS SELECT generate_series(1, 9) AS id;
                ALTER TABLE seams ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON seams USING (id < 10);
                CREATE TABLE witness AS SELECT generate_series(1, 10000) AS id; GRANT SELECT ON seams, witness TO miner""");
        try (Connection mirror = new MirrorUser(cluster, "miner", "--as-source").connect("live")) {
            for (String name : List.of("seams", "witness")) {
                update(mirror, "DECLARE %s CURSOR WITH HOLD FOR TABLE %1$s ORDER BY 1".formatted(name));
                assertThat(rows(mirror, "FETCH 1 FROM " + name)).containsExactly("1");
            }

            update(admin, "ALTER POLICY p ON seams USING (id < 20); REVOKE SELECT ON witness FROM miner");
            Eventually.until(
                    "the new rules hold",
                    () -> outcome(mirror, "MOVE 1 IN witness").equals(DENIED));

            assertThat(outcome(mirror, "FETCH 1 FROM seams")).as("the next row").isEqualTo("[2]");
        }
    }

    /** Either policy shows one row of each table, and the statement rests between its two scans. */
    @Test
    void aStatementOfTheCompanionReadsUnderOneVersionOfThePolicies() throws SQLException {
        change("""
                CREATE ROLE mixer LOGIN; CREATE TABLE heads AS SELECT generate_series(1, 2) AS id; CREATE TABLE tails AS TABLE heads;
                ALTER TABLE heads ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON heads USING (id = 1);
                ALTER TABLE tails ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON tails USING (id IN (TABLE heads));
                GRANT SELECT ON heads, tails TO mixer""");
        try (Connection mirror = new MirrorUser(cluster, "mixer", "--as-source").connect("live")) {
            update(mirror, "CREATE TEMP TABLE seen (head int, rest text, tail int); INSERT INTO seen TABLE heads");
            var altered = CompletableFuture.runAsync(
                    () -> assertThatCode(() -> update(admin, "ALTER POLICY p ON heads USING (id = 2)"))
                            .doesNotThrowAnyException(),
                    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));

            String inserted =
                    outcome(mirror, "INSERT INTO seen SELECT (TABLE heads), pg_sleep(4)::text, (TABLE tails)");

            altered.join();
            assertThat(inserted).isIn("done", DENIED);
            assertThat(rows(mirror, "SELECT head FROM seen WHERE head <> tail")).isEmpty();
        }
    }

    @Test
    void aQueryPreparedOnATableOfNodesObeysTheRulesOfTheTableThatItComesToRead() throws SQLException {
        String position = commit(List.of("""
                CREATE ROLE planner LOGIN; CREATE TABLE nodes AS SELECT 'secret' AS role; GRANT SELECT ON nodes, plain TO planner;
                ALTER TABLE nodes ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON nodes USING (EXISTS (TABLE plain))"""));
        cluster.awaitPostgres();
        try (Connection mirror = new MirrorUser(cluster, "planner", "--as-source").connect("live")) {
            update(mirror, "SET search_path = tidewater; PREPARE p AS SELECT role::text FROM nodes");
            update(mirror, "SET search_path = public; SET tidewater.as_of = " + position);

            assertThatThrownBy(() -> rows(mirror, "EXECUTE p")).hasMessageContaining("policy reads other tables");
        }
    }

    @Test
    void aStricterFunctionOrViewOptionReachesPausedAppliedAndOldSnapshots() throws SQLException {
        change("""
                CREATE ROLE late LOGIN; CREATE SCHEMA lax; GRANT USAGE ON SCHEMA lax TO late;
                CREATE FUNCTION lax.bound() RETURNS int LANGUAGE sql AS 'SELECT 3';
                CREATE FUNCTION lax.shown(n int) RETURNS bool LANGUAGE sql AS 'SELECT n <= lax.bound()';
                CREATE TABLE lax.numbers AS SELECT generate_series(1, 3) n; CREATE VIEW lax.allowed AS TABLE lax.numbers;
                CREATE TABLE lax.by_function AS TABLE lax.numbers; CREATE POLICY p ON lax.by_function USING (lax.shown(n));
                CREATE TABLE lax.by_view AS TABLE lax.numbers; CREATE POLICY p ON lax.by_view USING (n IN (TABLE lax.allowed));
                CREATE TABLE lax.by_new AS TABLE lax.numbers; CREATE POLICY p ON lax.by_new USING (true);
                ALTER TABLE lax.by_function ENABLE ROW LEVEL SECURITY; ALTER TABLE lax.by_view ENABLE ROW LEVEL SECURITY;
                ALTER TABLE lax.by_new ENABLE ROW LEVEL SECURITY;
                CREATE VIEW lax.as_owner AS SELECT id FROM tickets WHERE id <= 3;
                CREATE FUNCTION lax.lent() RETURNS SETOF int SECURITY DEFINER LANGUAGE sql AS 'TABLE lax.as_owner';
                CREATE FUNCTION lax.checked() RETURNS SETOF int SECURITY DEFINER LANGUAGE sql AS 'SELECT id FROM tickets WHERE lax.shown(id)';
                GRANT SELECT ON ALL TABLES IN SCHEMA lax TO late; ALTER ROLE late SET app.tenant = 't1'""");
        List<String> guarded = List.of("by_function", "by_view", "by_new", "as_owner", "lent()", "checked()");
        var user = new MirrorUser(cluster, "late", "--as-source");
        cluster.run("pause apply").succeeded();
        try (Connection applied = user.connect("applied");
                Connection block = user.connect("live")) {
            update(block, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            for (Connection each : List.of(applied, block)) {
                guarded.forEach(name -> assertThat(outcome(each, "SELECT count(*) FROM lax." + name))
                        .as(name)
                        .isEqualTo("[3]"));
            }

            update(admin, """
                    CREATE OR REPLACE FUNCTION lax.bound() RETURNS int LANGUAGE sql AS 'SELECT 1';
                    CREATE OR REPLACE VIEW lax.allowed AS SELECT n FROM lax.numbers WHERE n = 1;
                    CREATE FUNCTION lax.is_first(int) RETURNS bool RETURN $1 = 1; ALTER POLICY p ON lax.by_new USING (lax.is_first(n));
                    ALTER VIEW lax.as_owner SET (security_invoker); ALTER FUNCTION lax.lent SECURITY INVOKER""");

            Eventually.until(
                    "the new rules hold",
                    () -> outcome(applied, "TABLE lax.by_function").equals("[1]"));
            for (Connection each : List.of(applied, block)) {
                Eventually.until(
                        "each shows one row",
                        () -> guarded.stream()
                                .allMatch(name -> outcome(each, "SELECT count(*) FROM lax." + name)
                                        .equals("[1]")));
                assertThat(outcome(each, "SELECT lax.bound()"))
                        .as("a call that guards nothing")
                        .isEqualTo("[3]");
            }
        } finally {
            cluster.run("resume apply").succeeded();
        }
    }

    @Test
    void anArgumentThatAPolicyPassesToADefinerFailsWhateverRowsItsBodyMeets() throws SQLException {
        change("""
                CREATE ROLE prober LOGIN; CREATE SCHEMA a; GRANT USAGE ON SCHEMA a TO prober;
                CREATE TABLE a.hidden AS SELECT 'ann' AS name; CREATE TABLE a.t AS SELECT generate_series(1, 2) n;
                CREATE FUNCTION a.one(x int) RETURNS int STABLE LANGUAGE sql SECURITY DEFINER
                  AS $$ SELECT CASE WHEN name = current_setting('app.who') THEN x ELSE 1 END FROM a.hidden $$;
                CREATE FUNCTION a.many(x int) RETURNS SETOF int STABLE LANGUAGE sql SECURITY DEFINER
                  AS $$ SELECT CASE WHEN name = current_setting('app.who') THEN x ELSE 1 END FROM a.hidden $$;
                ALTER TABLE a.t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON a.t USING (true); GRANT SELECT ON a.t TO prober""");
        try (Connection source = sourceAs("prober");
                Connection mirror = new MirrorUser(cluster, "prober", "--as-source").connect("live")) {
            for (String policy : List.of(
                    "n = a.one(n / #)",
                    "n = a.one(2 / #)",
                    "n IN (SELECT a.many(n / #))",
                    "n IN (SELECT * FROM a.many(n / #))",
                    "n IN (SELECT * FROM a.many(2 / #))")) {
                String alter = "ALTER POLICY p ON a.t USING (%s)"
                        .formatted(policy.replace("#", "current_setting('app.by')::int"));
                update(mirror, "SET tidewater.min_position = " + commit(List.of(alter)));
                for (String who : List.of("ann", "bob")) {
                    for (int by = 0; by < 2; by++) {
                        String settings = "SET app.who = %s; SET app.by = %d".formatted(who, by);
                        update(source, settings);
                        update(mirror, settings);
                        assertThat(outcome(mirror, "TABLE a.t ORDER BY 1"))
                                .as("%s after %s", policy, settings)
                                .isEqualTo(outcome(source, "TABLE a.t ORDER BY 1"));
                    }
                }
            }
        }
    }

    @Test
    void anArgumentIsNotComputedWhereAPolicySkipsItsCall() throws SQLException {
        change("""
                CREATE ROLE skipper LOGIN; CREATE SCHEMA k; GRANT USAGE ON SCHEMA k TO skipper;
                CREATE TABLE k.allowed AS SELECT 6 AS m; CREATE TABLE k.t AS SELECT n, translate(n::text, '0', 'x') AS s FROM generate_series(0, 3) n;
                CREATE FUNCTION k.may(x numeric) RETURNS bool STABLE LANGUAGE sql SECURITY DEFINER
                  AS 'SELECT EXISTS (SELECT FROM k.allowed WHERE m = x)';
                CREATE FUNCTION k.many(x int) RETURNS SETOF int STABLE STRICT LANGUAGE sql SECURITY DEFINER AS 'SELECT m - x + 1 FROM k.allowed';
                ALTER TABLE k.t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON k.t USING (true); GRANT SELECT ON k.t, k.allowed TO skipper""");
        try (Connection source = sourceAs("skipper");
                Connection mirror = new MirrorUser(cluster, "skipper", "--as-source").connect("live")) {
            for (String policy : List.of(
                    "CASE WHEN n > 0 THEN k.may(6 / n) END",
                    "CASE WHEN n = 0 THEN false WHEN n = 3 THEN true ELSE k.may(s::int * 3) END",
                    "n = 0 OR k.may(6 / n)",
                    "NOT (n <> 0 AND k.may(6.0 / n))",
                    "coalesce(nullif(n > 0, true), k.may(6 / n))",
                    "k.may(n + 6) OR k.may(6 / n)",
                    "CASE WHEN n = 1 THEN k.may(6 / n) WHEN n = 2 THEN NOT k.may(6 / n) END",
                    "CASE WHEN n > 0 THEN n IN (SELECT k.many(6 / n)) END",
                    "EXISTS (SELECT FROM k.allowed WHERE n = m - 6 OR k.may(m / n))")) {
                update(
                        mirror,
                        "SET tidewater.min_position = "
                                + commit(List.of("ALTER POLICY p ON k.t USING (%s)".formatted(policy))));
                assertThat(outcome(mirror, "TABLE k.t ORDER BY 1"))
                        .as(policy)
                        .startsWith("[")
                        .isEqualTo(outcome(source, "TABLE k.t ORDER BY 1"));
            }
        }
    }

    @Test
    void aClosedSchemaHidesItsFunctionsFromEveryKindOfUser() throws SQLException {
        change("""
                CREATE ROLE passerby LOGIN; CREATE ROLE insider LOGIN; CREATE SCHEMA shut; GRANT USAGE ON SCHEMA shut TO insider;
                CREATE FUNCTION shut.salt() RETURNS int RETURN 1; CREATE FUNCTION public.salt() RETURNS int RETURN 2""");
        for (String name : List.of("passerby", "roleless", "insider")) {
            try (Connection source = sourceAs(name.replace("roleless", "passerby"));
                    Connection mirror = new MirrorUser(cluster, name, "plain").connect("live")) {
                for (String sql : List.of("SELECT shut.salt()", "SET search_path = shut, public", "SELECT salt()")) {
                    assertThat(outcome(mirror, sql)).as("%s as %s", sql, name).isEqualTo(outcome(source, sql));
                }
                assertThat(outcome(mirror, "SELECT shut.salt(), hashtext('')"))
                        .isEqualTo(outcome(source, "SELECT shut.salt(), hashtext('')"));
            }
        }
    }

    @Test
    void aClosedSchemaHidesTheNamesOfItsTypes() throws SQLException {
        change("""
                CREATE ROLE typist LOGIN; CREATE SCHEMA kinds; CREATE TYPE kinds.hue AS ENUM ('red');
                CREATE TABLE paints AS SELECT 'red'::kinds.hue; GRANT SELECT ON paints TO typist""");
        try (Connection source = sourceAs("typist");
                Connection mirror = new MirrorUser(cluster, "typist", "--as-source").connect("live")) {
            for (String sql : List.of(
                    "SELECT 'kinds.hue'::regtype",
                    "SELECT to_regtype('kinds.hue[]')",
                    "SELECT to_regtype('kinds.absent')",
                    "SELECT to_regtype('public.absent'), 'pg_catalog.int4'::regtype",
                    "SET search_path = kinds, public",
                    "SELECT 'hue'::regtype",
                    "SELECT to_regtype('_hue'), pg_typeof(hue) FROM paints")) {
                assertThat(outcome(mirror, sql)).as(sql).isEqualTo(outcome(source, sql));
            }
        }
    }

    @Test
    void aRevokedBuiltInFunctionIsClosedOnEveryRoute() throws SQLException {
        change("""
                CREATE ROLE barred LOGIN; CREATE ROLE trusted; GRANT trusted TO barred WITH INHERIT false;
                CREATE VIEW capitals AS SELECT initcap(name) FROM staff; GRANT SELECT ON capitals TO PUBLIC;
                CREATE FUNCTION lent_capital(t text) RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT initcap(t)';
                CREATE FUNCTION hashed(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN hashint4(n); END'""");
        String functions =
                "EXECUTE ON FUNCTION initcap, hashint4, jsonb_path_exists_opr, jsonb_delete_path, set_config";
        try (Connection source = sourceAs("barred");
                Connection mirror = new MirrorUser(cluster, "barred", "--as-source").connect("live")) {
            for (String change : List.of("GRANT %s TO trusted", "REVOKE %s FROM PUBLIC", "GRANT %s TO PUBLIC")) {
                update(mirror, "SET tidewater.min_position = " + commit(List.of(change.formatted(functions))));
                for (String sql : List.of(
                        "SELECT initcap('a')",
                        "TABLE capitals",
                        "SELECT lent_capital('a')",
                        "SELECT pg_catalog.hashint4(1)",
                        "SELECT hashed(1)",
                        "SELECT set_config('a.b', 'c', false)",
                        "SELECT jsonb '1' @? '$'",
                        "SELECT jsonb '[1]' #- '{0}'",
                        "SET ROLE trusted",
                        "SELECT initcap('a'), hashint4(1)",
                        "RESET ROLE")) {
                    assertThat(outcome(mirror, sql))
                            .as("%s after %s", sql, change)
                            .isEqualTo(outcome(source, sql));
                }
            }
        }
    }

    @Test
    void aPolicysCurrentDatabaseIsTheSources() throws SQLException {
        change("""
                CREATE ROLE sited LOGIN; CREATE TABLE sites AS VALUES ('postgres'), ('live'); GRANT SELECT ON sites TO sited;
                ALTER TABLE sites ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON sites USING (column1 IN (current_database(), current_catalog))""");
        try (Connection mirror = new MirrorUser(cluster, "sited", "--as-source").connect("live")) {
            assertThat(outcome(mirror, "SELECT column1, current_database() FROM sites"))
                    .isEqualTo("[postgres|live]");
        }
    }

    @Test
    void helpersOfPoliciesMayNameAnyEnumAndTurnRowSecurityOff() throws SQLException {
        change("""
                CREATE ROLE ranked LOGIN; CREATE SCHEMA e; GRANT USAGE ON SCHEMA e TO ranked;
                CREATE TYPE e.rank AS ENUM ('low', 'high'); CREATE TYPE e.action AS ENUM ('read', 'write');
                CREATE TABLE e.ranks AS VALUES (1, 'low'::e.rank), (2, 'high'); ALTER TABLE e.ranks ENABLE ROW LEVEL SECURITY;
                CREATE FUNCTION e.has(n int, wanted e.rank = 'high') RETURNS bool LANGUAGE sql SECURITY DEFINER SET row_security = off
                  AS 'SELECT EXISTS (SELECT FROM e.ranks WHERE column1 = n AND column2 >= wanted)';
                CREATE FUNCTION e.may(e.action) RETURNS bool LANGUAGE sql AS $$ SELECT $1 = 'read' AND 'low'::e.rank < 'high' $$;
                CREATE FUNCTION e.unfiltered() RETURNS bigint LANGUAGE sql SET row_security = off AS 'SELECT count(*) FROM e.ranks';
                CREATE TABLE e.t AS SELECT generate_series(1, 3) n; ALTER TABLE e.t ENABLE ROW LEVEL SECURITY;
                CREATE POLICY p ON e.t USING (e.may('read') AND e.has(n)); GRANT SELECT ON e.t, e.ranks TO ranked""");
        try (Connection mirror = new MirrorUser(cluster, "ranked", "--as-source").connect("live")) {
            assertThat(outcome(mirror, "TABLE e.t")).isEqualTo("[2]");
            assertThat(outcome(mirror, "SELECT e.has(1), e.has(1, 'low')")).isEqualTo("[f|t]");
            assertThat(outcome(mirror, "SELECT e.unfiltered()")).isEqualTo(DENIED);
        }
    }

    @Test
    void aStricterPolicyEndsACursorAndAnUnrelatedChangeDoesNot() throws SQLException, InterruptedException {
        change("""
                CREATE ROLE pager LOGIN; CREATE TABLE pages (id int PRIMARY KEY); INSERT INTO pages SELECT generate_series(1, 1000);
                GRANT SELECT ON pages TO pager; ALTER TABLE pages ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON pages USING (id > 0)""");
        try (Connection mirror = new MirrorUser(cluster, "pager", "--as-source").connect("live")) {
            update(mirror, "DECLARE held CURSOR WITH HOLD FOR SELECT id FROM pages ORDER BY 1");
            change("GRANT SELECT ON plain TO pager");
            Thread.sleep(1500);
            assertThat(outcome(mirror, "FETCH 1 FROM held")).isEqualTo("[1]");

            update(admin, "ALTER POLICY p ON pages USING (id > 5)");
            Eventually.until(
                    "the cursor ends",
                    () -> outcome(mirror, "FETCH 1 FROM held").equals(DENIED));
        }
    }

    @Test
    void rowsThatCommitWithAStricterRuleAreNeverReadUnderTheOlder() throws SQLException {
        change(
                "CREATE ROLE racer LOGIN; CREATE TABLE race (id int PRIMARY KEY); CREATE POLICY p ON race USING (id < 0)");
        try (Connection mirror = new MirrorUser(cluster, "racer", "--as-source").connect("live")) {
            for (String stricter : List.of(
                    "REVOKE SELECT ON race FROM racer",
                    "ALTER TABLE race ENABLE ROW LEVEL SECURITY",
                    "ALTER POLICY p ON race USING (id < 0)",
                    "DROP POLICY p ON race")) {
                update(
                        mirror,
                        "SET tidewater.min_position = "
                                + commit(List.of(
                                        "DELETE FROM race; GRANT SELECT ON race TO racer; ALTER POLICY p ON race USING (true)",
                                        "ALTER TABLE race %s ROW LEVEL SECURITY"
                                                .formatted(stricter.contains("POLICY") ? "ENABLE" : "DISABLE"))));
                assertThat(outcome(mirror, "TABLE race")).isEqualTo("[]");
                if (stricter.contains("ENABLE")) {
                    update(admin, "ALTER POLICY p ON race USING (id < 0)");
                }
                update(admin, "BEGIN; INSERT INTO race VALUES (1); %s; COMMIT".formatted(stricter));
                try (Connection owner = cluster.mirror("live")) {
                    for (boolean arrived = false; !arrived; ) {
                        arrived = !rows(owner, "TABLE race").isEmpty();
                        assertThat(outcome(mirror, "TABLE race")).as(stricter).isIn("[]", DENIED);
                    }
                }
            }
        }
    }

    @Test
    void aSwappedModelStaysReadableInLiveAndInPausedApplied() throws SQLException {
        change("CREATE ROLE bi LOGIN; CREATE TABLE model AS SELECT 1 AS n; GRANT SELECT ON model TO bi");
        var user = new MirrorUser(cluster, "bi", "--as-source");
        cluster.run("pause apply").succeeded();
        try (Connection live = user.connect("live");
                Connection applied = user.connect("applied")) {
            update(admin, """
                    BEGIN; CREATE TABLE model_new AS SELECT 2 AS n; ALTER TABLE model RENAME TO model_old;
                    ALTER TABLE model_new RENAME TO model; GRANT SELECT ON model TO bi; COMMIT; DROP TABLE model_old""");
            Eventually.until(
                    "the new model is read", () -> outcome(live, "TABLE model").equals("[2]"));
            update(live, "SET tidewater.min_position = " + commit(List.of()));

            assertThat(outcome(live, "TABLE plain")).isEqualTo(DENIED);
            assertThat(outcome(applied, "TABLE model")).isEqualTo("[1]");
        } finally {
            cluster.run("resume apply").succeeded();
        }
    }

    @Test
    void aViewOrFunctionThatIsMadeAgainAsItWasStaysReadableInAnOpenBlock() throws SQLException {
        String create = """
                CREATE VIEW remade AS SELECT pay FROM staff; GRANT SELECT ON remade TO analyst;
                CREATE FUNCTION remade() RETURNS int SECURITY DEFINER RETURN (SELECT pay FROM staff)""";
        change("CREATE ROLE analyst LOGIN; " + create);
        try (Connection block = new MirrorUser(cluster, "analyst", "--as-source").connect("live")) {
            update(block, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE remade");

            change("DROP FUNCTION remade; DROP VIEW remade; " + create);

            assertThat(outcome(block, "SELECT pay, remade() FROM remade")).isEqualTo("[100|100]");
        }
    }

    @Test
    void aColumnThatWasDroppedBeforeAGrantStaysClosed() throws SQLException {
        change("""
                CREATE ROLE early LOGIN; CREATE ROLE later LOGIN;
                CREATE TABLE people AS SELECT 1 AS id, 'secret' AS ssn; GRANT SELECT ON people TO early""");
        try (Connection early = new MirrorUser(cluster, "early", "--as-source").connect("live");
                Connection later = new MirrorUser(cluster, "later", "--as-source").connect("live")) {
            for (Connection block : List.of(early, later)) {
                update(block, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE tickets");
            }

            change("ALTER TABLE people DROP ssn; GRANT SELECT ON people TO later");

            assertThat(outcome(early, "TABLE people")).isEqualTo("[1|secret]");
            assertThat(outcome(later, "SELECT id FROM people")).isEqualTo("[1]");
            assertThat(outcome(later, "SELECT id FROM people WHERE ssn = 'secret'"))
                    .isEqualTo("55000");
        }
    }

    @Test
    void aPlainUserReadsWhatBothItsGrantsAndItsRoleAllow() throws SQLException {
        change("CREATE ROLE t1 LOGIN; GRANT SELECT (id, name) ON staff TO t1; CREATE VIEW everyone AS TABLE tickets");
        var user = new MirrorUser(cluster, "t1", "plain", "staff", "everyone");
        try (Connection mirror = user.connect("live")) {
            assertThat(outcome(mirror, "TABLE plain")).isEqualTo("[1]");
            assertThat(outcome(mirror, "TABLE tickets")).isEqualTo(DENIED);
            assertThat(outcome(mirror, "TABLE everyone")).isEqualTo(DENIED);
            cluster.run("user grant t1 tickets").succeeded();
            assertThat(outcome(mirror, "SELECT id FROM tickets ORDER BY 1")).isEqualTo("[1, 4, 7]");
            assertThat(outcome(mirror, "SELECT name FROM staff")).isEqualTo("[a]");
            assertThat(outcome(mirror, "SELECT 1 FROM staff WHERE pay > 0")).isEqualTo(DENIED);
            assertThat(outcome(mirror, """
                    SELECT has_table_privilege('staff', 'SELECT'), has_any_column_privilege('staff', 'SELECT'),
                      has_column_privilege('staff', 'name', 'SELECT'), has_column_privilege('staff', 'pay', 'SELECT'),
                      has_column_privilege('staff'::regclass::oid, 3::int2, 'SELECT'), has_table_privilege('plain'::regclass, 'SELECT'),
                      has_table_privilege('tickets', 'SELECT'), row_security_active('tickets'), row_security_active('staff')""")).isEqualTo("[f|t|t|f|f|t|t|t|f]");
            assertThat(outcome(
                            mirror,
                            "SELECT column_name FROM information_schema.columns WHERE table_name = 'staff' ORDER BY 1"))
                    .isEqualTo("[id, name]");

            change("REVOKE SELECT (id, name) ON staff FROM t1");
            assertThat(outcome(mirror, "SELECT pay FROM staff")).isEqualTo(DENIED);
        }
    }

    @Test
    void theCatalogNamesNoColumnThatTheRoleMayNotRead() throws SQLException {
        change("""
                CREATE ROLE browser LOGIN;
                CREATE TABLE wages (id int, pay int PRIMARY KEY, base_pay int REFERENCES wages, net int GENERATED ALWAYS AS (pay - 1) STORED);
                CREATE VIEW wage_list AS TABLE wages; GRANT SELECT (id) ON wages, wage_list TO browser;
                COMMENT ON COLUMN wages.id IS 'open'; COMMENT ON COLUMN wages.pay IS 'pay'; COMMENT ON COLUMN wage_list.pay IS 'pay'""");
        try (Connection mirror = new MirrorUser(cluster, "browser", "--as-source").connect("live")) {
            assertThat(rows(mirror, """
                    WITH own AS (SELECT oid FROM pg_class WHERE relname LIKE 'wage%')
                    SELECT attname::text FROM pg_attribute WHERE attrelid IN (TABLE own) AND attnum > 0 AND NOT attisdropped
                    UNION ALL SELECT description FROM pg_description WHERE objoid IN (TABLE own)
                    UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid IN (TABLE own)
                    UNION ALL SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid IN (TABLE own)
                    UNION ALL SELECT column_name FROM information_schema.key_column_usage WHERE table_name = 'wages'""")).containsExactlyInAnyOrder("id", "id", "open");
            assertThat(
                            rows(
                                    mirror,
                                    "SELECT has_column_privilege('wages', 'id', 'SELECT'), has_column_privilege('wages', 'pay', 'SELECT')"))
                    .containsExactly("t|f");
        }
    }

    @Test
    void aDumpWithoutClosedColumnsRestores() throws SQLException {
        change("""
                CREATE ROLE teller LOGIN; CREATE SCHEMA till; GRANT USAGE ON SCHEMA till TO teller;
                CREATE TABLE till.cards (id int PRIMARY KEY, kind text NOT NULL, number text); INSERT INTO till.cards VALUES (1, 'a', '12345678');
                ALTER TABLE till.cards ADD tail text GENERATED ALWAYS AS (right(number, 2)) VIRTUAL;
                CREATE VIEW till.masked AS SELECT id, right(number, 4) FROM till.cards;
                CREATE VIEW till.above AS SELECT id FROM till.masked; CREATE VIEW till.kinds AS SELECT id, kind FROM till.cards;
                CREATE VIEW till.grouped AS SELECT id, kind FROM till.cards GROUP BY id; CREATE VIEW till.part AS TABLE till.kinds;
                GRANT SELECT (id, kind, tail) ON till.cards TO teller; GRANT SELECT (id) ON till.grouped, till.part TO teller;
                GRANT SELECT ON till.masked, till.above, till.kinds TO teller""");
        String url = new MirrorUser(cluster, "teller", "--as-source").liveUrl();
        String script = dir.resolve("till.sql").toString();
        postgres.client("pg_dump", "-Ox", "--schema=till", "-f", script, url);

        String copy = postgres.url(postgres.createDatabase());
        postgres.client("psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", script, copy);
        assertThat(postgres.client("psql", "-X", "-c", "\\d till.cards", copy)).containsPattern("kind .* not null");
        assertThat(postgres.client("psql", "-XAt", "-c", "TABLE till.kinds", copy))
                .isEqualToIgnoringNewLines("1|a");
        assertThat(postgres.client("psql", "-XAt", "-c", "TABLE till.cards", copy))
                .isEqualToIgnoringNewLines("1|a|78");
    }

    @Test
    void norDoesTheTextOfADefinition() throws SQLException {
        change("""
                CREATE ROLE skimmer LOGIN; CREATE TABLE perks (bonus int);
                CREATE TABLE awards (id int PRIMARY KEY, bonus serial, is_large bool GENERATED ALWAYS AS (bonus > 9) STORED,
                  twice int GENERATED ALWAYS AS (id * 2) STORED);
                ALTER TABLE awards ENABLE ROW LEVEL SECURITY;
                CREATE POLICY p ON awards USING (bonus > 0); CREATE POLICY q ON awards USING (id > 0);
                CREATE VIEW awarded AS SELECT id FROM awards WHERE bonus > 0; CREATE VIEW awarded_ids AS SELECT id FROM awards;
                CREATE VIEW awarded_perks AS SELECT count(bonus) FROM perks; CREATE VIEW awarded_part AS SELECT 1 AS id, 2 AS bonus;
                CREATE FUNCTION awarded() RETURNS bigint LANGUAGE sql SECURITY DEFINER RETURN (SELECT sum(bonus) FROM awards);
                GRANT SELECT (id, is_large, twice) ON awards TO skimmer; GRANT SELECT (id) ON awarded_part TO skimmer;
                CREATE VIEW awarded_alias AS SELECT a FROM awards x(a);
                GRANT SELECT ON awarded, awarded_ids, awarded_perks, awarded_alias TO skimmer""");
        String texts = """
                SELECT * FROM (SELECT qual FROM pg_policies WHERE tablename = 'awards'
                UNION ALL SELECT definition FROM pg_views WHERE viewname LIKE 'awarded%'
                UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'awards'::regclass
                UNION ALL SELECT generation_expression FROM information_schema.columns WHERE table_name = 'awards'
                UNION ALL SELECT sequencename FROM pg_sequences WHERE sequencename LIKE 'awards%'
                UNION ALL SELECT pg_get_function_sqlbody(oid) FROM pg_proc WHERE proname = 'awarded') texts
                WHERE qual IS NOT NULL""";
        try (Connection owner = cluster.mirror("live");
                Connection mirror = new MirrorUser(cluster, "skimmer", "--as-source").connect("live")) {
            update(owner, "CREATE VIEW awarded_here AS SELECT id FROM awards WHERE bonus > 0");
            cluster.run("user grant skimmer awarded_here").succeeded();
            Eventually.until(
                    "the view is granted",
                    () -> outcome(mirror, "SELECT count(*) FROM pg_views WHERE viewname = 'awarded_here'")
                            .equals("[1]"));
            Eventually.until(
                    "the owner sees every text",
                    () -> outcome(owner, "SELECT count(*) FROM (%s) found WHERE qual ~ 'bonus'".formatted(texts))
                            .equals("[10]"));

            assertThat(rows(mirror, texts))
                    .as("the texts of definitions")
                    .hasSize(4)
                    .noneMatch(text -> text.contains("bonus"));
        }
    }

    @Test
    void aMissingColumnHasNoPrivilege() throws SQLException {
        change("CREATE TABLE gaps (gone int, id int); ALTER TABLE gaps DROP gone");
        try (Connection mirror = cluster.mirror("live")) {
            for (String column :
                    List.of("'id'", "'gone'", "'ctid'", "NULL::text", "1::int2", "2::int2", "9::int2", "(-1)::int2")) {
                String sql = "SELECT has_column_privilege('gaps', %s, 'SELECT')".formatted(column);
                assertThat(outcome(mirror, sql)).as(sql).isEqualTo(outcome(admin, sql));
            }
        }
    }

    @Test
    void aPolicyMayHaveASubqueryWithoutColumnsOrTables() throws SQLException {
        change("""
                CREATE ROLE terse LOGIN; CREATE TABLE slips AS VALUES ('terse'), ('other'); GRANT SELECT ON slips TO terse;
                ALTER TABLE slips ENABLE ROW LEVEL SECURITY;
                CREATE POLICY p ON slips USING (EXISTS (SELECT WHERE column1 = current_user))""");
        try (Connection mirror = new MirrorUser(cluster, "terse", "--as-source").connect("live")) {
            assertThat(rows(mirror, "TABLE slips")).containsExactly("terse");
        }
    }

    @Test
    @KnownBug(value = "A row type is known only with its table", failsWith = "0A000")
    void aColumnSortsThoughItsTypeIsTheRowOfAClosedTable() throws SQLException {
        change("""
                CREATE ROLE sorter LOGIN; CREATE TABLE spots (x int, y int); CREATE TABLE visits (id int PRIMARY KEY, spot spots);
                INSERT INTO visits VALUES (1, '(10,1)'), (2, '(9,1)'); GRANT SELECT ON visits TO sorter""");
        try (Connection mirror = new MirrorUser(cluster, "sorter", "--as-source").connect("live")) {
            assertThat(outcome(mirror, "SELECT id FROM visits ORDER BY spot")).isEqualTo("[2, 1]");
        }
    }

    @Test
    void whatNoPolicyCanNarrowIsRefused() throws SQLException {
        change("CREATE ROLE bulk LOGIN; GRANT SELECT ON plain TO bulk");
        var user = new MirrorUser(cluster, "bulk", "--as-source", "--all", "--feeds");
        try (Connection mirror = user.connect("live")) {
            assertThat(outcome(mirror, "SELECT count(*) >= 0 FROM \"plain$changes\""))
                    .isEqualTo("[t]");
            assertThat(outcome(mirror, "TABLE \"tickets$changes\"")).isEqualTo(DENIED);
            assertThat(outcome(mirror, "TABLE \"staff$changes\"")).isEqualTo(DENIED);
            assertThat(outcome(mirror, """
                    SELECT name, target_rows, pending_rows, pg_table_size(name::regclass) IS NULL FROM tidewater.tables
                    WHERE name IN ('plain', 'staff', 'tickets') ORDER BY 1""")).isEqualTo("[plain|1|0|f, tickets|null|null|t]");
            assertThat(outcome(mirror, "SET row_security = off; TABLE tickets")).isEqualTo(DENIED);
        }
        assertThat(user.loadFromCatalog("plain")).isEqualTo(200);
        for (String table : List.of("tickets", "tickets$changes", "staff")) {
            assertThat(user.loadFromCatalog(table)).as(table).isEqualTo(403);
        }
        assertThat(cluster.run("user grant bulk staff").err()).contains("grant tables there");
    }

    @Test
    void theSizeOfAShapeTellsNoTenantOfTheOthersRows() throws SQLException {
        change("CREATE ROLE sizer LOGIN");
        try (Connection mirror = new MirrorUser(cluster, "sizer", "--as-source").connect("live")) {
            QueryExecutor.DUCKDB.chosenIn(mirror);
            var run = new AtomicInteger();
            Eventually.until("the query has a shape", () -> {
                outcome(mirror, "SET app.tenant = 'other%d'".formatted(run.incrementAndGet()));
                outcome(mirror, "SELECT id % 7, count(*) FROM tickets GROUP BY 1");
                return outcome(mirror, "SELECT count(*) > 0 FROM tidewater.shapes")
                        .equals("[t]");
            });
            assertThat(outcome(mirror, "SELECT count(bytes) FROM tidewater.shapes"))
                    .isEqualTo("[0]");
        }
    }

    @Test
    void aPoolsSetConfigFixesThePositionOfARepeatableReadBlock() throws SQLException {
        change("CREATE TABLE arrivals (id int PRIMARY KEY)");
        try (Connection mirror = cluster.mirror("live")) {
            update(mirror, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            assertThat(outcome(mirror, "SELECT set_config('app.tenant', 't1', true)"))
                    .isEqualTo("[t1]");
            change("INSERT INTO arrivals VALUES (1)");

            assertThat(outcome(mirror, "TABLE arrivals")).isEqualTo("[]");
        }
    }

    @Test
    void aDefinerFunctionTakesNoUserPastItsGrantsOrRowSecurity() throws SQLException {
        change("""
                CREATE FUNCTION all_tickets() RETURNS bigint SECURITY DEFINER RETURN (SELECT count(*) FROM tickets);
                CREATE FUNCTION all_staff() RETURNS bigint SECURITY DEFINER RETURN (SELECT count(*) FROM staff);
                CREATE VIEW ticket_count AS SELECT all_tickets()""");
        try (Connection mirror = new MirrorUser(cluster, "outsider", "ticket_count", "tickets").connect("live")) {
            for (String sql : List.of("SELECT all_tickets()", "SELECT all_staff()", "TABLE ticket_count")) {
                assertThat(outcome(mirror, sql)).as(sql).isEqualTo(DENIED);
            }
            cluster.run("user grant outsider ticket_count --unrestricted").succeeded();
            assertThat(outcome(mirror, "TABLE ticket_count")).isEqualTo("[9]");
        }
    }

    @Test
    void theOwnerCanTakeAnyRoleAndThenHasItsLimits() throws SQLException {
        try (Connection owner = cluster.mirror("live")) {
            update(owner, "SET ROLE t2");
            assertThat(outcome(owner, "SELECT id FROM tickets ORDER BY 1")).isEqualTo("[2, 5, 8]");
            assertThat(outcome(owner, "TABLE plain")).isEqualTo(DENIED);
            update(owner, "RESET ROLE");
            assertThat(outcome(owner, "SELECT count(*) FROM tickets")).isEqualTo("[9]");
        }
    }

    private static String pick(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    /** Returns a position that includes the statements. One grant makes capture look, and one passes the position. */
    private static String commit(List<String> statements) throws SQLException {
        for (String statement : statements) {
            update(admin, statement);
        }
        update(admin, "GRANT SELECT ON tickets TO PUBLIC");
        String position = rows(admin, TestCluster.WRITTEN_SO_FAR).getFirst();
        update(admin, "GRANT SELECT ON tickets TO PUBLIC");
        return position;
    }

    private static void change(String sql) throws SQLException {
        String position = commit(List.of(sql));
        try (Connection applied = cluster.mirror("applied")) {
            update(applied, "SET tidewater.min_position = %s; SELECT tidewater_position()".formatted(position));
        }
    }

    private static Connection sourceAs(String role) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/postgres?user=%s".formatted(postgres.port(), role));
    }
}
