package io.tidewater.cluster.clients;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.corpus.Verdicts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Tools, and the everyday SQL of their users, get from a mirror of PostgreSQL 15 what they get from its source. */
class ToolsIT {
    private static final Path SCRIPTS = TestCluster.ROOT.resolve("testing/cluster/src/test/clients");
    private static final Path TOOLS = TestCluster.ROOT.resolve(".tools");

    private static TestPostgres postgres;
    private static TestCluster cluster;
    /** By the name of the source's database. */
    private static String owner;

    private static String ana;

    @BeforeAll
    static void start(@TempDir Path dir) throws SQLException {
        postgres = TestPostgres.start(15);
        Corpus.createDatabase(postgres, "shop");
        try (Connection source = postgres.connect("shop")) {
            Corpus.execute(source, Corpus.resource(ToolsIT.class, "tools-schema.sql"));
        }
        cluster = TestCluster.ofPostgres(
                dir,
                postgres.url("shop"),
                "source.exclude_columns=patients.history",
                "source.exclude_tables=reports.drafts",
                "companion.programs=off",
                "source.allow_tables=past.*,monthly");
        cluster.awaitPostgres();
        owner = cluster.addresses().variables().get("TIDEWATER_LIVE_URL").replace("/live", "/shop");
        ana = cluster.run("user add", "ana", "notes", "ledger")
                .succeeded()
                .out()
                .lines()
                .findFirst()
                .orElseThrow()
                .replaceAll(".*'(.*)'", "$1");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
        postgres.close();
    }

    @Test
    void everyCatalogHasTheColumnsAndTypesOfPostgres() throws SQLException {
        // The types that only PostgreSQL's own code can look into.
        Map<String, String> standIns = Map.of(
                "pg_node_tree",
                "text",
                "pg_ndistinct",
                "text",
                "pg_dependencies",
                "text",
                "_aclitem",
                "_text",
                "anyarray",
                "_text");
        int answered = 0;
        try (Connection source = postgres.connect("shop");
                Connection mirror = cluster.mirror("live")) {
            for (String name : rows(
                    source,
                    "SELECT oid::regclass FROM pg_class WHERE oid < 16384 AND relkind IN ('r', 'v') AND relname !~ '^_'")) {
                Answer ours = Answer.of(mirror, Probe.of("TABLE " + name));
                if (ours instanceof Answer.Failure failure) {
                    assertThat(failure.message())
                            .contains("the catalog " + name.replaceFirst(".*\\.", "") + " is not supported");
                    continue;
                }
                List<Answer.Column> expected = new ArrayList<>(
                        ((Answer.Table) Answer.of(source, Probe.of("TABLE " + name + " LIMIT 0"))).columns());
                expected.replaceAll(column ->
                        new Answer.Column(column.name(), standIns.getOrDefault(column.type(), column.type())));
                if (name.equals("pg_stat_activity")) {
                    expected.addAll(List.of(new Answer.Column("lane", "text"), new Answer.Column("node", "text")));
                }
                assertThat(((Answer.Table) ours).columns()).as(name).isEqualTo(expected);
                answered++;
            }
        }
        assertThat(answered).isGreaterThan(120);
    }

    @ParameterizedTest
    @EnumSource
    void statementsGetTheSourcesAnswers(QueryExecutor executor) throws SQLException {
        List<Probe> probes = Corpus.resource(ToolsIT.class, "tools-queries.sql")
                .lines()
                .filter(line -> !line.startsWith("--"))
                .map(Probe::of)
                .toList();
        try (Connection source = postgres.connect("shop");
                Connection mirror = executor.chosenIn(cluster.mirror("shop"))) {
            update(source, "SET TimeZone = 'America/New_York'");
            update(mirror, "SET TimeZone = 'America/New_York'");
            Verdicts verdicts =
                    Verdicts.of(probes, probe -> Answer.of(source, probe), probe -> Answer.of(mirror, probe), 0);
            assertThat(verdicts.wrong()).isEmpty();
            assertThat(verdicts.refused()).isEmpty();
            assertThat(verdicts.otherErrors()).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aFrameWhoseEndMovesBackwardIsRefused(QueryExecutor executor) throws SQLException {
        try (Connection mirror = executor.chosenIn(cluster.mirror("live"))) {
            update(mirror, "SET TimeZone = 'America/New_York'");
            assertThat(
                            Answer.of(
                                    mirror,
                                    Probe.of(
                                            "SELECT count(*) OVER (ORDER BY sent RANGE BETWEEN '1 year' PRECEDING AND '1 month' PRECEDING) FROM parcels")))
                    .isInstanceOfSatisfying(
                            Answer.Failure.class,
                            failure -> assertThat(failure.message()).contains("moves backward"));
        }
    }

    /** PostgreSQL itself fails here if it hashes the join. */
    @ParameterizedTest
    @EnumSource
    void anEarlierTestGuardsACastInTheKeyOfAnOuterJoin(QueryExecutor executor) throws SQLException {
        String join = "SELECT count(p.id), count(*) FROM customers c LEFT JOIN parcels p ON ";
        try (Connection source = postgres.connect("shop");
                Connection mirror = executor.chosenIn(cluster.mirror("live"))) {
            assertThat(rows(mirror, join + "note ~ '^[0-9]+$' AND note::int = p.id"))
                    .isEqualTo(rows(source, join + "CASE WHEN note ~ '^[0-9]+$' THEN note::int END = p.id"));
        }
    }

    @Test
    void adbc() {
        assertSameOutput(
                TOOLS.resolve("adbc/bin/python").toString(),
                SCRIPTS.resolve("adbc_client.py").toString());
    }

    @Test
    void documentsAndMoneyHaveTheirBinaryForms() {
        assertSameOutput(TOOLS.resolve("python/bin/python").toString(), "-c", """
                import psycopg, sys
                link = psycopg.connect(sys.argv[1], autocommit=True)
                rows = link.pgconn.exec_params(b"TABLE articles ORDER BY id", [], result_format=1)
                print([rows.get_value(row, column) for row in range(3) for column in range(rows.nfields)])""");
    }

    @Test
    void odbc() {
        assertSameOutput("/usr/bin/python3", SCRIPTS.resolve("odbc_client.py").toString());
    }

    @Test
    void activeRecord() {
        assertSameOutput("ruby", SCRIPTS.resolve("rails_client.rb").toString());
    }

    @Test
    void sequelizeAndTypeOrm() {
        assertSameOutput(
                "env",
                "NODE_PATH=" + TOOLS.resolve("orms/node_modules"),
                "node",
                SCRIPTS.resolve("orm_client.js").toString());
    }

    @Test
    void psqlDescribesFunctionsPoliciesAndPartitions() {
        assertSameOutput("psql", "-X", "-c", "\\df (net|band|heavy|everyone)");
        assertThat(psql(owner, "\\d+ events_mid").succeeded().out())
                .contains(
                        "Partition of: events FOR VALUES FROM ('-2', 1) TO (3, MAXVALUE)",
                        "Partition key: LIST (kind)",
                        "events_unlisted DEFAULT");
        assertThat(psql(owner, "\\d notes").succeeded().out())
                .contains("POLICY \"audit\" FOR SELECT", "TO auditors", "POLICY \"own\"");
    }

    @Test
    void aClientMayHaveAnEncodingOfOneByte() {
        assertSameOutput(TOOLS.resolve("python/bin/python").toString(), "-c", """
                import psycopg, sys
                link = psycopg.connect(sys.argv[1], autocommit=True, client_encoding="WIN1252")
                text = b"caf\\xe9 \\x80"
                for form in 0, 1:
                    query = b"SELECT body AS \\xe9, body = '" + text + b"', id * 200, to_jsonb(body) FROM notes WHERE body = $1"
                    row = link.pgconn.exec_params(query, [text], [25], [form], form)
                    print(row.fname(0), [row.get_value(0, i) for i in range(4)])
                with link.cursor().copy("COPY (SELECT body FROM notes WHERE id = 1) TO STDOUT") as lines:
                    print([bytes(line) for line in lines])
                for query in b"TABLE notes", b"SELECT '\\x81'":
                    print(link.pgconn.exec_(query).error_field(ord("C")))
                link.execute("SET NAMES 'UTF8'")
                print(link.pgconn.exec_(b"SELECT max(body) FROM notes").get_value(0, 0))""");
    }

    @Test
    void aScriptMayTuneThePlannerAndLiftTimeOuts() {
        assertSameOutput("psql", "-X", "-c", """
                SET maintenance_work_mem = '1GB'; SET enable_partitionwise_join = on; SET parallel_setup_cost = 0;
                SET idle_session_timeout = 0; SHOW maintenance_work_mem""");
        assertThat(psql(owner, "SET idle_session_timeout = '1min'").err()).contains("0A000");
    }

    @Test
    void explainGivesJson() {
        assertThat(psql(owner, "EXPLAIN (ANALYZE, FORMAT JSON) TABLE parcels")
                        .succeeded()
                        .out())
                .contains("[{\"Plan\":{\"Node Type\"", "Scan on public.parcels", "\"Execution Time\":");
    }

    @Test
    void theCatalogEstimatesRows() {
        Eventually.until(
                "the rows are applied",
                () -> psql(owner, "SELECT reltuples FROM pg_class WHERE relname = 'parcels'")
                        .out()
                        .contains("403"));
        assertThat(psql(owner, "SELECT n_live_tup FROM pg_stat_user_tables WHERE relname = 'parcels'")
                        .succeeded()
                        .out())
                .contains("403");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT (proname, prosrc) FROM pg_proc WHERE proname IN ('net', 'everyone', 'headcount', 'private') AND prosrc IS NULL | (headcount,)
            SELECT (proname, prosrc) FROM pg_proc WHERE proname = 'band' | (band,)
            SELECT proname FROM pg_proc WHERE proname IN ('net', 'everyone', 'private') | net
            SELECT polname FROM pg_policy UNION SELECT policyname FROM pg_policies | own
            SELECT count(*) FROM pg_roles WHERE rolname = 'auditors' | 0
            SELECT count(*) FROM pg_class WHERE relispartition OR reltuples IS NOT NULL | 0
            SELECT count(*) FROM pg_inherits | 0
            SELECT num_nonnulls(to_regclass('parcels'), to_regclass('events_low')) | 0""")
    void theCatalogShowsAUserOnlyWhatIsGranted(String query, String expected) {
        assertThat(psql(ana, "COPY (" + query + ") TO STDOUT").succeeded().out())
                .isEqualTo(expected + "\n");
    }

    @Test
    void aPolicyMayCastToADomain() {
        assertThat(psql(ana, "SET app.tenant = 2; COPY (SELECT id FROM notes) TO STDOUT")
                        .succeeded()
                        .out())
                .isEqualTo("2\n");
        assertThat(psql(ana, "SET app.tenant = 0; TABLE notes").err()).contains("23514");
    }

    @Test
    void aMaterializedViewNeverShowsItsOldRowsAfterARefresh() throws SQLException {
        try (Connection source = postgres.connect("shop");
                Connection mirror = cluster.mirror("live")) {
            var read = Probe.of("SELECT max(made) FROM over_monthly");
            for (String how : List.of("monthly WITH NO DATA", "monthly", "CONCURRENTLY monthly")) {
                update(source, "REFRESH MATERIALIZED VIEW " + how);
                update(
                        mirror,
                        "SET tidewater.min_position = "
                                + rows(source, TestCluster.WRITTEN_SO_FAR).getFirst());
                Object expected = rowsOrState(Answer.of(source, read));
                Eventually.until("it is copied", () -> {
                    Object ours = rowsOrState(Answer.of(mirror, read));
                    assertThat(ours).isIn("55000", expected);
                    return ours.equals(expected);
                });
                String listed =
                        "SELECT ispopulated, relkind FROM pg_matviews JOIN pg_class ON relname = matviewname WHERE relname = 'monthly'";
                assertThat(rows(mirror, listed)).isEqualTo(rows(source, listed));
            }
            cluster.run("user grant", "ana", "monthly").succeeded();
            assertThat(psql(ana, "TABLE monthly").err()).contains("42501");
            update(source, "GRANT SELECT ON monthly TO ana");
            Eventually.until(
                    "the grant arrives",
                    () -> psql(ana, "COPY (SELECT id FROM monthly) TO STDOUT")
                            .out()
                            .equals("1\n"));
            update(source, "REVOKE SELECT ON monthly FROM ana");
            Eventually.until(
                    "the revocation arrives",
                    () -> psql(ana, "TABLE monthly").err().contains("42501"));
        }
    }

    @Test
    void whatCannotBeServedSaysWhy() {
        assertThat(psql(owner, "TABLE histories").err())
                .contains("is not mirrored, since it is a materialized view that is withheld");
        assertThat(psql(owner, "TABLE reports.jottings").err())
                .contains("is not mirrored, since it is an unlogged table");
        assertThat(psql(owner, "TABLE reports.events_rest").err()).contains("since it is an unlogged table");
        assertThat(psql(owner, "TABLE reports.tickets").err()).contains("since it is a sequence");
        assertThat(psql(owner, "TABLE parcels_id_seq").err()).contains("since it is a sequence");
        assertThat(psql(owner, "SHOW shared_buffers").err()).contains("42704", "SHOW ALL");
        assertThat(psql(owner, "TABLE spread_0").err()).contains("0A000", "hash");
        assertThat(psql(owner, "SELECT * FROM JSON_TABLE('[]', '$[*]' COLUMNS (n int)) t")
                        .err())
                .contains("0A000", "JSON_TABLE");
        assertThat(psql(owner, "SELECT pg_typeof(1::tenant_id)").err()).contains("0A000");
        assertThat(psql(ana, "TABLE ledger_all").err()).contains("0A000", "privileges");
        assertThat(psql(ana, "TABLE events_low").err()).contains("42501");
        assertThat(psql(ana, "TABLE spread_0").err()).contains("42501");
    }

    @Test
    void aPartitionsNameAndBoundsChangeAtTheCommit() throws SQLException {
        try (Connection source = postgres.connect("shop");
                Connection mirror = cluster.mirror("live")) {
            for (String change : List.of(
                    """
                    CREATE SCHEMA past; CREATE TABLE past.years (n int PRIMARY KEY) PARTITION BY RANGE (n);
                    CREATE TABLE past.a PARTITION OF past.years FOR VALUES FROM (0) TO (3);
                    CREATE TABLE past.b PARTITION OF past.years FOR VALUES FROM (3) TO (9);
                    INSERT INTO past.years SELECT generate_series(0, 8)""",
                    "ALTER TABLE past.a RENAME TO c; ALTER TABLE past.b RENAME TO a",
                    "DROP TABLE past.a; CREATE TABLE past.a PARTITION OF past.years DEFAULT; INSERT INTO past.years VALUES (20)")) {
                update(source, change);
                update(
                        mirror,
                        "SET tidewater.min_position = "
                                + rows(source, TestCluster.WRITTEN_SO_FAR).getFirst());
                assertThat(rows(mirror, "SELECT sum(n) FROM past.a"))
                        .isEqualTo(rows(source, "SELECT sum(n) FROM past.a"));
            }
        }
    }

    @Test
    void aPartitionsKeyMayTellApartWhatItsColumnDoesNot() {
        assertSameOutput("psql", "-X", "-c", "TABLE labels_x_y; TABLE labels_x_rest; TABLE labels_rest");
    }

    @Test
    void anUnmirroredNamesakeHidesAPartition() {
        for (String name : List.of("events_rest", "labels_rest")) {
            assertThat(psql(owner, "SET search_path = reports, public; TABLE " + name)
                            .err())
                    .as(name)
                    .contains("42P01");
        }
    }

    @Test
    void aPartitionsSizeIsUnknown() {
        assertThat(psql(owner, "COPY (SELECT pg_table_size('events_low') IS NULL) TO STDOUT")
                        .succeeded()
                        .out())
                .isEqualTo("t\n");
    }

    @Test
    void anExclusionHidesTheDomainOfAnArrayButNotThatOfAView() {
        assertThat(psql(owner, "SELECT 'flu'::diagnosis").err()).contains("0A000");
        assertSameOutput("psql", "-X", "-c", "TABLE wards");
    }

    @Test
    void noCastGoesByADomainsFormerDefinition() throws SQLException {
        try (Connection source = postgres.connect("shop");
                Connection mirror = cluster.mirror("live")) {
            update(source, "CREATE SCHEMA near; CREATE SCHEMA far; SET search_path = near, far");
            update(mirror, "SET search_path = near, far");
            var cast = Probe.of("SELECT 'abcd'::tag::text");
            for (String change : List.of(
                    "CREATE DOMAIN far.tag AS varchar(1); CREATE DOMAIN far.word AS varchar(2)",
                    "DROP DOMAIN far.tag; CREATE DOMAIN far.tag AS far.word",
                    "ALTER DOMAIN far.word ADD CHECK (VALUE <> 'ab')",
                    "CREATE DOMAIN near.tag AS varchar(3)",
                    "ALTER SCHEMA near RENAME TO gone")) {
                update(source, change);
                update(
                        mirror,
                        "SET tidewater.min_position = "
                                + rows(source, TestCluster.WRITTEN_SO_FAR).getFirst());
                Object expected = rowsOrState(Answer.of(source, cast));
                assertThat(rowsOrState(Answer.of(mirror, cast))).as(change).isIn(expected, "55000");
                Eventually.until(
                        "the domain is described",
                        () -> rowsOrState(Answer.of(mirror, cast)).equals(expected));
            }
        }
    }

    @Test
    void anyTypeHidesADomainOfItsNameLaterOnThePath() throws SQLException {
        try (Connection source = postgres.connect("shop");
                Connection mirror = cluster.mirror("live")) {
            update(source, "CREATE DOMAIN public.mark AS varchar(1)");
            update(mirror, "SET search_path = reports, public");
            var cast = Probe.of("SELECT 'abcd'::mark::text");
            for (String namesake : List.of(
                    "TYPE reports.mark AS ENUM ('abcd')",
                    "TYPE reports.mark AS (n int)",
                    "MATERIALIZED VIEW reports.mark AS SELECT 1")) {
                Eventually.until("the domain is found", () -> !(Answer.of(mirror, cast) instanceof Answer.Failure));
                update(source, "CREATE " + namesake);
                update(
                        mirror,
                        "SET tidewater.min_position = "
                                + rows(source, TestCluster.WRITTEN_SO_FAR).getFirst());
                assertThat(rowsOrState(Answer.of(mirror, cast))).as(namesake).isIn("0A000", "55000");
                Eventually.until(
                        "the namesake is described",
                        () -> rowsOrState(Answer.of(mirror, cast)).equals("0A000"));
                update(source, "DROP " + namesake.replaceFirst(" AS .*", ""));
            }
        }
    }

    @Test
    void aDomainOfAClosedSchemaServesPoliciesButCannotBeNamedOrExplained() {
        assertThat(psql(ana, "SELECT 'x'::sealed.grade").err()).contains("42501", "schema sealed");
        assertThat(psql(ana, "SET search_path = sealed; SELECT 'x'::grade").err())
                .contains("0A000");
        assertThat(psql(ana, "SELECT * FROM json_to_record('{}') r (x sealed.grade)")
                        .err())
                .contains("42501", "schema sealed");
        assertThat(psql(ana, "SET search_path = sealed; SELECT * FROM json_to_record('{}') r (x grade)")
                        .err())
                .contains("42704");
        psql(ana, "SELECT 'x'::public.code").succeeded();
        psql(ana, "SELECT * FROM json_to_record('{\"x\": \"x\"}') r (x public.code)")
                .succeeded();
        assertThat(psql(ana, "SET app.tenant = 2; EXPLAIN VERBOSE TABLE notes")
                        .succeeded()
                        .out())
                .contains("Engine SQL")
                .doesNotContain("classified");
        assertThat(psql(owner, "EXPLAIN VERBOSE SELECT body::sealed.grade FROM notes")
                        .succeeded()
                        .out())
                .contains("classified");
    }

    private static Object rowsOrState(Answer answer) {
        return answer instanceof Answer.Failure failure ? failure.sqlState() : answer;
    }

    /** Runs a program with each server's URL as its last argument. */
    private static void assertSameOutput(String... command) {
        UnaryOperator<String> output = url -> TestCluster.execute(new ProcessBuilder(
                        Stream.concat(Stream.of(command), Stream.of(url)).toList()))
                .succeeded()
                .out();
        assertThat(output.apply(owner)).isNotBlank().isEqualTo(output.apply(postgres.url("shop")));
    }

    private static TestCluster.Output psql(String url, String command) {
        return TestCluster.execute(new ProcessBuilder("psql", "-Xq", "-v", "VERBOSITY=verbose", "-c", command, url));
    }

    @Test
    void aUnionMayHaveThousandsOfArms() throws SQLException {
        try (Connection source = postgres.connect("shop");
                Connection mirror = cluster.mirror("live")) {
            for (String union : List.of(" UNION ALL ", " UNION ")) {
                String query = IntStream.range(0, 2000)
                        .mapToObj(arm -> "SELECT %s FROM notes"
                                .formatted(arm % 100 == 7 ? "NULL" : arm == 900 ? "1.5" : arm % 300))
                        .collect(Collectors.joining(union, "SELECT count(*), sum(n) FROM (", ") arms(n)"));
                assertThat(rows(mirror, query)).isEqualTo(rows(source, query));
            }
        }
    }

    @Test
    void theProbesOfAReplicasLagAnswer() throws SQLException {
        try (Connection source = postgres.connect("shop");
                Connection mirror = cluster.mirror("live")) {
            String written = rows(source, "SELECT pg_current_wal_lsn()").getFirst();
            Eventually.until(
                    "it has replayed that",
                    () -> psql(owner, "SELECT 'reached' WHERE pg_last_wal_replay_lsn() >= '%s'".formatted(written))
                            .succeeded()
                            .out()
                            .contains("reached"));

            String replayed = rows(
                            mirror,
                            "SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_receive_lsn() ELSE pg_current_wal_lsn() END")
                    .getFirst();
            assertThat(rows(source, "SELECT pg_current_wal_insert_lsn() >= '%s'".formatted(replayed)))
                    .containsExactly("t");
            assertThat(
                            rows(
                                    mirror,
                                    "SELECT pg_last_xact_replay_timestamp() = tidewater_commit_time(), pg_is_wal_replay_paused()"))
                    .containsExactly("t|f");
        }
    }

    @Test
    void aChangeOfPasswordPointsToTheMirrorsOwnUsers() {
        assertThat(psql(owner, "ALTER USER ana PASSWORD 'other'").err()).contains("25006", "tidewater user");
    }

    @Test
    void aNodeThatWasAddedToTheFileIsListed() throws IOException {
        Path file = cluster.local().configFile();
        String before = Files.readString(file);
        Files.writeString(file, before + "node.apply-9 = apply 127.0.0.1:1 apply-9\n");
        try {
            Eventually.until(
                    "it is listed",
                    () -> psql(owner, "TABLE tidewater.nodes").succeeded().out().contains("apply-9"));
        } finally {
            Files.writeString(file, before);
        }
    }
}
