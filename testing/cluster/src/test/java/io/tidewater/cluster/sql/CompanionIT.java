package io.tidewater.cluster.sql;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Equivalence;
import com.google.common.base.Splitter;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.ResultRows;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Corpus;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** What the companion answers on a running cluster, against the source. */
class CompanionIT {
    @TempDir
    static Path dir;

    private static TestPostgres postgres;
    private static TestCluster cluster;
    private static String tenantUrl;

    @BeforeAll
    static void up() throws SQLException {
        postgres = TestPostgres.start(18, "jit = off");
        try (Connection source = postgres.connect("postgres")) {
            for (String statement : lines("companion-schema.sql").toList()) {
                Corpus.execute(source, statement);
            }
        }
        cluster = TestCluster.ofPostgres(dir, postgres.url("postgres"));
        cluster.awaitPostgres();
        URI url = URI.create(cluster.run("user add pool", "--as-source")
                .succeeded()
                .out()
                .replaceFirst("(?s).*TIDEWATER_LIVE_URL='?([^'\\s]+).*", "$1"));
        tenantUrl = "jdbc:postgresql://%s:%d/live?user=%s"
                .formatted(url.getHost(), url.getPort(), url.getUserInfo().replace(":", "&password="));
        try (Connection live = cluster.mirror("live");
                Connection applied = cluster.mirror("applied")) {
            Eventually.until(
                    "capture has described the types",
                    () -> Stream.of(live, applied)
                            .allMatch(mirror ->
                                    outcome(mirror, "SELECT (home).city, rest(1) FROM customers") instanceof List));
        }
    }

    @AfterAll
    static void down() throws IOException {
        try (TestPostgres _ = postgres) {
            cluster.close();
        }
    }

    private static Stream<String> lines(String name) {
        return Corpus.resource(CompanionIT.class, name).lines();
    }

    static Stream<String> scripts() {
        return lines("companion-scripts.sql");
    }

    static Stream<String> tenantScripts() {
        return lines("companion-tenant-scripts.sql");
    }

    @ParameterizedTest
    @MethodSource("scripts")
    void aScriptGetsTheSourcesAnswersInEachProtocol(String script) throws SQLException {
        compare(script, TestPostgres.USER, cluster.addresses().mirrorJdbcUrl("live", 0), "&preferQueryMode=simple");
        compare(script, TestPostgres.USER, cluster.addresses().mirrorJdbcUrl("applied", 0), "");
    }

    @ParameterizedTest
    @MethodSource("tenantScripts")
    void aTenantGetsWhatItsRoleGetsAtTheSource(String script) throws SQLException {
        compare(script, "pool", tenantUrl, "");
    }

    @Test
    @KnownBug(value = "Scans of one view are sorted by each column whose name the statement has", failsWith = "22P02")
    void aSumOverAViewThatIsReadTwiceSkipsAnUnreadColumn() throws SQLException {
        try (Connection live = cluster.mirror("live")) {
            assertThat(
                            outcome(
                                    live,
                                    "SELECT sum(place) AS grade, hashtext('') FROM graded_drifts WHERE place IN (SELECT place FROM graded_drifts)"))
                    .extracting(it -> it instanceof Equivalence.Wrapper<?> error
                            ? ((SQLException) error.get()).getSQLState()
                            : "rows")
                    .isEqualTo("rows");
        }
    }

    private static void compare(String script, String role, String mirrorUrl, String options) throws SQLException {
        try (Connection source = DriverManager.getConnection(sourceUrl(role) + options);
                Connection mirror = DriverManager.getConnection(mirrorUrl + options)) {
            for (String statement : Splitter.on(" ;; ").split(script)) {
                assertThat(outcome(mirror, statement)).as(statement).isEqualTo(outcome(source, statement));
            }
        }
    }

    private static String sourceUrl(String role) {
        return "jdbc:postgresql://127.0.0.1:%d/postgres?user=%s".formatted(postgres.port(), role);
    }

    /** Errors are equal if their SQLSTATEs are. */
    private static Object outcome(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            return statement.execute(sql) ? described(statement.getResultSet()) : statement.getUpdateCount();
        } catch (SQLException e) {
            return BY_STATE.wrap(e);
        }
    }

    private static final Equivalence<SQLException> BY_STATE =
            Equivalence.equals().onResultOf(SQLException::getSQLState);

    private static List<String> described(ResultSet result) throws SQLException {
        List<String> lines = new ArrayList<>();
        for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
            // The driver says serial of a column that it can trace to its table.
            lines.add(result.getMetaData().getColumnLabel(i) + " "
                    + result.getMetaData().getColumnTypeName(i).replace("serial", "int4"));
        }
        lines.addAll(ResultRows.of(result));
        return lines;
    }

    @Test
    void parametersAndResultsTravelInBinary() throws SQLException {
        List<List<String>> answers = new ArrayList<>();
        for (String url :
                List.of(sourceUrl(TestPostgres.USER), cluster.addresses().mirrorJdbcUrl("live", 0))) {
            try (Connection connection = DriverManager.getConnection(url + "&prepareThreshold=-1");
                    PreparedStatement query = connection.prepareStatement(
                            "SELECT id, at, day, total, weight, code, band(total, ?), band(?::mood) FROM orders WHERE id = ANY (?) ORDER BY id")) {
                query.setBigDecimal(1, new BigDecimal("2.5"));
                query.setObject(2, "glad", Types.OTHER);
                query.setObject(3, new long[] {1, 3});
                answers.add(described(query.executeQuery()));
                answers.getLast()
                        .add(
                                HexFormat.of()
                                        .formatHex(
                                                DialectIT.binaryCopy(
                                                        connection,
                                                        "(SELECT at, day, total, took, scan, code, paid, mood, home, attrs, ARRAY[at], 'NaN'::numeric, band(total) FROM orders o JOIN customers c USING (id) ORDER BY id)")));
            }
        }
        assertThat(answers.getLast()).isEqualTo(answers.getFirst());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            count(*) FROM pg_class                      | 0A000 | pg_class
            count(*) FROM information_schema.tables     | 0A000 | information_schema
            count(*) FROM tidewater.tables              | 0A000 | tidewater.tables
            'orders'::regclass::oid                     | 0A000 | regclass
            nextval('invoice')                          | 0A000 | nextval
            pg_current_wal_lsn()                        | 0A000 | pg_current_wal_lsn
            pg_read_file('PG_VERSION')                  | 0A000 | pg_read_file
            query_to_xml('SELECT 1', true, true, '')    | 0A000 | query_to_xml
            set_config('app.tenant', '1', false)        | 0A000 | set_config
            dblink_get_connections()                    | 0A000 | extension dblink
            forgets()                                   | 0A000 | it runs DELETE
            count_any('orders')                         | 0A000 | it runs EXECUTE
            count_tables()                              | 0A000 | pg_class
            count_all_notes()                           | 0A000 | SECURITY DEFINER
            count_first_notes()                         | 0A000 | it sets app.tenant
            login_limit()                               | 0A000 | it sets app.login_timeout
            own_memory()                                | 0A000 | may ask for work_mem
            count_scratch()                             | 42P01 | not mirrored
            max(code) FROM orders WHERE id < 0          | 0A000 | it is an aggregate
            max(code) FROM orders GROUP BY paid         | 0A000 | it is an aggregate
            1 # '2'                                     | 0A000 | its own #
            allowed FROM gauges                         | 0A000 | gauges.allowed
            min((tag).code) FROM labels                 | 0A000 | labels.tag
            ROW(101)::portion FROM labels               | 0A000 | portion
            (tag_of('a')).code < 'B'                    | 0A000 | tag_of
            pg_typeof(part) FROM gauges                 | 0A000 | domain
            xmin FROM orders                            | 0A000 | xmin
            id FROM ONLY events                         | 0A000 | ONLY
            """)
    void whatTheSourceWouldAnswerOtherwiseIsRefused(String rest, String state, String reason) throws SQLException {
        try (Connection live = cluster.mirror("live")) {
            assertFails(live, "SELECT hashtext(''), " + rest, state, reason);
        }
    }

    @Test
    void aTypeThatItLacksStillHidesADomainLaterOnThePath() throws SQLException {
        try (Connection live = cluster.mirror("live")) {
            String query = "SELECT '[1,2)'::span WHERE hashtext('') IS NOT NULL";
            update(live, "SET search_path = namesakes, public");
            assertThat(rows(live, query)).containsExactly("[");
            update(live, "SET search_path = public, namesakes");
            assertFails(live, query, "0A000", "hides namesakes.span");
        }
    }

    @Test
    void twoReadingsOfASumOfFloatsAgree() throws SQLException {
        try (Connection live = cluster.mirror("live")) {
            assertThat(rows(live, """
                    SELECT (SELECT sum(x) FROM waves WHERE n > 0) = (SELECT sum(x) FROM waves WHERE n > -1) WHERE hashtext('') IS NOT NULL""")).as("two sums").containsExactly("t");
        }
    }

    @Test
    void aPartitionHasItsOwnNumbersOfColumns() throws SQLException {
        String numbers =
                "SELECT column_name::text || ordinal_position FROM information_schema.columns WHERE table_name = 'legs_all' ORDER BY 1";
        for (String database : List.of("live", "applied")) {
            try (Connection mirror = cluster.mirror(database)) {
                Eventually.until(
                        "capture has described the partition",
                        () -> outcome(mirror, numbers).toString().contains("a2"));
            }
        }
        aScriptGetsTheSourcesAnswersInEachProtocol(numbers);
    }

    @Test
    void aPolicyCountsEachGrantOfAMembership() throws SQLException {
        aTenantGetsWhatItsRoleGetsAtTheSource("TABLE twice_granted");
    }

    @Test
    void bytesOfAnotherEncodingAreNotCheckedAsUtf8() throws SQLException {
        try (Connection tenant = DriverManager.getConnection(tenantUrl)) {
            assertThat(rows(tenant, "SELECT convert_from(decode('fc', 'hex'), 'LATIN1')"))
                    .containsExactly("ü");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT open_report()                  | cursor
            SELECT is_weight(-1)                  | domain
            SELECT as_weight(-1)                  | domain
            SELECT as_parcel(-1)                  | domain
            SELECT as_shown_weight(-1)            | domain
            SELECT as_loop_weight(-1)             | domain
            SELECT as_renamed_weight(-1)          | domain
            SELECT as_third_end(3)                | domain
            SELECT as_first_pair(3)               | domain
            SELECT relabelled(p) FROM (SELECT ends AS e FROM pairs) p | domain
            SELECT reweighed(p) FROM parcels p    | domain
            SELECT ROW(-1)::parcels, hashtext('') | domain
            SELECT json_populate_record(p, '{}'), hashtext('') FROM parcels p | domain
            SELECT n FROM surnames() n ORDER BY n | collation
            """)
    void aFunctionThatWouldDifferIsRefused(String query, String reason) throws SQLException {
        try (Connection live = cluster.mirror("live")) {
            assertFails(live, query, "0A000", reason);
        }
    }

    @Test
    void theRowOfAClosedTableIsDeclinedWhereATextNamesIt() throws SQLException {
        try (Connection tenant = DriverManager.getConnection(tenantUrl)) {
            assertFails(tenant, "SELECT pg_input_is_valid('(1,Ana)', 'staff'), hashtext('')", "0A000", "staff");
            assertFails(tenant, "SELECT pg_input_is_valid('{}', 'public.staff[]'), hashtext('')", "0A000", "staff");
            assertFails(tenant, "SELECT pg_input_is_valid('()', 'sta' || 'ff'), hashtext('')", "0A000", "plain string");
        }
    }

    @Test
    @KnownBug(value = "The mirror computes a view's columns for each row that it sends", failsWith = "THEN grade")
    void aCaseGuardsAViewsColumn() throws SQLException {
        compare(
                "SELECT max(CASE WHEN place < 0 THEN grade END), hashtext('') FROM graded_drifts",
                TestPostgres.USER,
                cluster.addresses().mirrorJdbcUrl("live", 0),
                "");
    }

    @Test
    @KnownBug(value = "The companion asks for the schema of a name that is already bound", failsWith = "after_one")
    void aBoundCallNeedsNoRightOnItsSchema() throws SQLException {
        compare("SELECT after_one()", "pool", tenantUrl, "");
    }

    @Test
    void aSettingThatNoRowReachesIsNotCast() throws SQLException {
        compare(
                "SET app.rate = '' ;; SELECT unread_after_and()",
                TestPostgres.USER,
                cluster.addresses().mirrorJdbcUrl("live", 0),
                "");
    }

    @Test
    void theRowOfAClosedTableIsNotTakenForEmpty() throws SQLException {
        try (Connection tenant = DriverManager.getConnection(tenantUrl)) {
            assertFails(tenant, "SELECT first_of_staff()", "0A000", "staff");
            assertFails(tenant, "SELECT name FROM all_staff()", "0A000", "staff");
            assertFails(
                    tenant,
                    "SELECT to_jsonb(x), hashtext('') FROM jsonb_to_record('{\"a\": {\"id\": 1}}') x(n numeric(3, 1), a staff)",
                    "0A000",
                    "staff");
            assertThat(rows(tenant, "SELECT count_staff()")).containsExactly("1");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT to_jsonb(staff '(1,Ana)'), hashtext('')",
                "SELECT to_jsonb(x), hashtext('') FROM jsonb_to_record('{\"a\": [{\"id\": 1}]}') x(a _staff)",
                "SELECT JSON_QUERY('{\"id\": 1}'::jsonb, '$' RETURNING staff), hashtext('')",
                "CREATE TEMP TABLE t (n int); ALTER TABLE t ADD c staff",
                "CREATE TEMP TABLE t (n int); ALTER TABLE t ADD COLUMN IF NOT EXISTS c staff",
                "CREATE TEMP TABLE t (n int); ALTER TABLE t ALTER n TYPE staff USING NULL"
            })
    void theRowOfAClosedTableIsDeclinedInRarePlacesToo(String statements) throws SQLException {
        try (Connection tenant = DriverManager.getConnection(tenantUrl)) {
            assertFails(tenant, statements, "0A000", "staff");
        }
    }

    @Test
    void aFunctionsVariablesFollowTheirTypes() throws SQLException {
        String call = "SELECT stock_total()";
        try (Connection source = postgres.connect("postgres");
                Connection live = cluster.mirror("live")) {
            update(source, """
                CREATE SCHEMA rough; CREATE TABLE rough.stock AS SELECT 1 AS n;
                SET search_path = public, rough; CREATE SCHEMA fine; CREATE TABLE fine.stock AS SELECT 1.0 AS n;
                CREATE FUNCTION stock_total() RETURNS text LANGUAGE plpgsql AS 'DECLARE v stock.n%TYPE = 1.25; BEGIN RETURN v; END'""");
            update(live, "SET search_path = rough, public");
            Eventually.until("it is answered", () -> catchThrowable(() -> rows(live, call)) == null);
            assertThat(rows(live, call)).containsExactly("1");

            update(source, "ALTER TABLE rough.stock ALTER n TYPE numeric(5, 1)");
            Eventually.until(
                    "the new type is served",
                    () -> catchThrowable(
                                    () -> assertThat(rows(live, "TABLE stock")).containsExactly("1.0"))
                            == null);
            assertThat(rows(live, call)).containsExactly("1.3");

            update(live, "SET search_path = fine, public");
            Eventually.until("it is answered", () -> catchThrowable(() -> rows(live, call)) == null);
            assertThat(rows(live, call)).containsExactly("1.25");
        }
    }

    @Test
    void aPolicyOrAViewsOwnerThatCannotBeFollowedStillRefuses() throws SQLException {
        try (Connection tenant = DriverManager.getConnection(tenantUrl)) {
            assertThat(rows(tenant, "SELECT tenant_or_none()")).containsExactly("-1");
            assertFails(tenant, "SELECT count_notes()", "42704", "app.tenant");
            assertFails(tenant, "SELECT payroll()", "0A000", "cannot catch");
            update(tenant, "SET app.tenant = 1");
            assertFails(tenant, "SELECT count(*) FROM drafts", "0A000", "procedural");
            assertFails(tenant, "CREATE TEMP TABLE t AS TABLE drafts", "0A000", "procedural");
            assertFails(tenant, "TABLE all_notes", "0A000", "all_notes");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO events TABLE t",
                "UPDATE public.events SET id = n FROM t",
                "DELETE FROM events USING t",
                "TRUNCATE t, events",
                "DROP TABLE IF EXISTS events",
                "DROP VIEW IF EXISTS large",
                "WITH w AS (DELETE FROM events RETURNING id) INSERT INTO t TABLE w",
                "CREATE TABLE lasting AS TABLE t",
                "SELECT * INTO lasting FROM t",
                "CREATE VIEW lasting AS TABLE t",
                "CREATE RULE r AS ON UPDATE TO v DO INSTEAD INSERT INTO t VALUES (1)",
                "INSERT INTO v VALUES (50)"
            })
    void aWriteToAnythingButATemporaryTableIsRefused(String write) throws SQLException {
        try (Connection live = cluster.mirror("live")) {
            update(live, "CREATE TEMP TABLE t AS SELECT 50 AS n; CREATE TEMP VIEW v AS TABLE events");
            assertFails(live, write, "25006", "cannot execute");
        }
    }

    @Test
    void definitionsAreThoseOfTheReadsPosition() throws SQLException {
        String query = "SELECT *, stage(), enum_range(size) FROM parts";
        try (Connection source = postgres.connect("postgres");
                Connection old = cluster.mirror("live");
                Connection live = cluster.mirror("live")) {
            update(source, """
                    CREATE TYPE size AS ENUM ('s'); CREATE TABLE parts (id int PRIMARY KEY, size size); INSERT INTO parts VALUES (1, 's');
                    CREATE FUNCTION stage() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'""");
            cluster.awaitPostgres();
            update(old, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            assertThat(rows(old, query)).containsExactly("1|s|1|{s}");
            try (Connection holder = cluster.mirror("live")) {
                update(holder, "CREATE TEMP TABLE kept AS TABLE parts; CREATE TEMP VIEW seen AS TABLE parts");
                update(source, """
                        ALTER TYPE size ADD VALUE 'm'; ALTER TABLE parts ADD n int DEFAULT 7; UPDATE parts SET id = 2;
                        CREATE OR REPLACE FUNCTION stage() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END'""");
                cluster.awaitPostgres();
                assertThat(rows(holder, query)).containsExactly("2|s|7|2|{s,m}");
                assertThat(rows(holder, "SELECT id, size::text FROM kept")).containsExactly("1|s");
                assertFails(holder, "TABLE seen", "55000", "has changed");
            }
            for (int round = 0; round < 2; round++) {
                assertThat(rows(live, query)).containsExactly("2|s|7|2|{s,m}");
                assertThat(rows(old, query)).containsExactly("1|s|1|{s}");
            }
            update(source, "DROP FUNCTION stage");
            cluster.awaitPostgres();
            assertFails(live, query, "42883", "stage");
        }
    }

    @Test
    void aTemporaryViewKeepsNoFormerDefinitionOrPrivilege() throws SQLException {
        change("CREATE VIEW hashed AS SELECT hashint4(1) AS n; GRANT SELECT ON hashed TO pool");
        try (Connection tenant = DriverManager.getConnection(tenantUrl)) {
            for (String ddl : List.of(
                    "CREATE OR REPLACE VIEW hashed AS SELECT hashint4(2) AS n", "REVOKE SELECT ON hashed FROM pool")) {
                update(tenant, "DISCARD TEMP; CREATE TEMP VIEW mine AS TABLE hashed");
                assertThat(rows(tenant, "TABLE mine")).hasSize(1);
                change(ddl);
                awaitFailure(tenant, "TABLE mine");
                assertFails(tenant, "TABLE mine", "55000", "hashed has changed");
            }
        }
    }

    @Test
    void aTemporaryTableIsNotMadeWithoutWhatItWouldTakeFromTheSource() throws SQLException {
        try (Connection live = cluster.mirror("live");
                Connection tenant = DriverManager.getConnection(tenantUrl)) {
            assertFails(live, "CREATE TEMP TABLE t (LIKE public.orders INCLUDING ALL)", "0A000", "indexes of");
            assertFails(live, "CREATE TEMP TABLE t (id int, part share)", "0A000", "default of the domain share");
            assertFails(tenant, "CREATE TEMP TABLE t (LIKE labels)", "42501", "labels");
        }
    }

    @Test
    void aTimeThatWouldGoByTheCompanionsTransactionIsRefused() throws SQLException {
        try (Connection live = cluster.mirror("live")) {
            update(live, "BEGIN; SELECT pg_sleep(0.01)");
            assertFails(live, "SELECT hashtext(''), 'now'::timestamptz = now()", "0A000", "Use now()");
        }
    }

    @Test
    void textSearchIsRefusedWhileTheSourcesDiffers() throws SQLException {
        String query = "SELECT to_tsvector('dutch', 'de boeken')";
        String mapping = "ALTER TEXT SEARCH CONFIGURATION dutch ALTER MAPPING FOR asciiword WITH ";
        try (Connection live = cluster.mirror("live")) {
            change(mapping + "simple");
            try {
                awaitFailure(live, query);
                assertFails(live, query, "0A000", "has altered");
                assertFails(live, "SELECT bio @@ 'boek'::tsquery FROM customers", "0A000", "text search");
                assertThat(rows(live, "SELECT jsonb '1' @@ '$ > 0'")).containsExactly("t");
            } finally {
                change(mapping + "dutch_stem");
                awaitSourcesAnswer(query);
            }
        }
    }

    @Test
    void anExtensionHasTheSourcesVersionAndDictionary() throws SQLException {
        change("CREATE EXTENSION fuzzystrmatch VERSION '1.1'; CREATE EXTENSION dict_int;"
                + "CREATE FUNCTION daitch_mokotoff(text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'");
        awaitSourcesAnswer("SELECT soundex('Anne'), daitch_mokotoff('Anne')");
        String query = "SELECT ts_lexize('intdict', '12345678')";
        awaitSourcesAnswer(query);
        change("ALTER TEXT SEARCH DICTIONARY intdict (MAXLEN = 2)");
        try (Connection live = cluster.mirror("live")) {
            awaitFailure(live, query);
            assertFails(live, query, "0A000", "dict_int");
        }
    }

    @Test
    void aThresholdOfTheSourcesServerHolds() throws SQLException {
        try (Connection source = postgres.connect("postgres")) {
            update(source, "LOAD 'pg_trgm'");
            update(source, "ALTER SYSTEM SET pg_trgm.strict_word_similarity_threshold = 0.95");
            update(source, "SELECT pg_reload_conf()");
        }
        try (Connection live = cluster.mirror("live")) {
            Eventually.until(
                    "the threshold holds",
                    () -> outcome(live, "SELECT 'boots' OPERATOR(ext.<<%) 'boot'") instanceof List<?> lines
                            && lines.getLast().equals("f"));
        }
    }

    private static void change(String ddl) throws SQLException {
        try (Connection source = postgres.connect("postgres")) {
            update(source, ddl);
        }
        cluster.awaitPostgres();
    }

    private static void awaitFailure(Connection mirror, String query) {
        Eventually.until(query + " fails", () -> !(outcome(mirror, query) instanceof List));
    }

    private static void awaitSourcesAnswer(String query) throws SQLException {
        try (Connection source = postgres.connect("postgres");
                Connection live = cluster.mirror("live")) {
            Object expected = outcome(source, query);
            assertThat(expected).isInstanceOf(List.class);
            Eventually.until(query + " is answered", () -> outcome(live, query).equals(expected));
        }
    }

    private static void assertFails(Connection connection, String sql, String state, String reason) {
        assertThatThrownBy(() -> update(connection, sql), "%s", sql)
                .hasMessageContaining(reason)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(state));
    }

    @Test
    void aRejectedCopyNamesItsLineAndColumn() throws SQLException {
        try (Connection live = cluster.mirror("live")) {
            update(live, "CREATE TEMP TABLE quota (id int, price numeric)");
            CopyManager copy = live.unwrap(PGConnection.class).getCopyAPI();

            assertThatThrownBy(
                            () -> copy.copyIn("COPY quota FROM STDIN (FORMAT csv)", new StringReader("1,2\n2,n/a\n")))
                    .hasMessageContaining("COPY quota, line 2, column price: \"n/a\"");
            assertThatThrownBy(() -> update(live, "SELECT name_of(-1)")).hasMessageNotContaining("name_of");
        }
    }
}
