package io.tidewater.cluster.clients;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Role;
import io.tidewater.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The tools that analysts use, against a real cluster whose SQL ports offer TLS. */
class ClientsIT {
    private static final Path SCRIPTS = TestCluster.ROOT.resolve("testing/cluster/src/test/clients");
    private static final Path TOOLS = TestCluster.ROOT.resolve(".tools");
    private static final Path POSTGRES_18 = TOOLS.resolve("postgresql-18/bin");

    @TempDir
    static Path dir;

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        TestCluster.execute(new ProcessBuilder(
                                "openssl",
                                "req",
                                "-x509",
                                "-newkey",
                                "rsa:2048",
                                "-nodes",
                                "-keyout",
                                "key.pem",
                                "-out",
                                "certificate.pem",
                                "-subj",
                                "/CN=mirror",
                                "-addext",
                                "subjectAltName=IP:127.0.0.1")
                        .directory(dir.toFile()))
                .succeeded();
        cluster = TestCluster.small(
                dir.resolve("cluster"),
                "--set",
                "tls.certificate=" + dir.resolve("certificate.pem"),
                "--set",
                "tls.key=" + dir.resolve("key.pem"));
        try (Connection source = cluster.source()) {
            update(source, """
                    CREATE TABLE shipments (id bigint PRIMARY KEY, status varchar(12) NOT NULL, weight numeric(9,2),
                        booked_at timestamptz, ref uuid, fragile boolean, notes json);
                    CREATE TABLE line_items (sku text, line integer, shipment bigint, PRIMARY KEY (shipment, line));
                    INSERT INTO shipments VALUES
                        (1, 'booked', 1.5, '2026-03-01 12:00:00Z', '00000000-0000-0000-0000-000000000001', true, '{"a": 1}'),
                        (2, 'delayed', 20, NULL, NULL, NULL, NULL),
                        (3, 'booked', 0.25, NULL, NULL, false, NULL);
                    INSERT INTO line_items VALUES ('rope', 1, 1), ('chain, long', 2, 1)""");
            try (Connection live = cluster.mirrorAfter("live", source)) {
                assertThat(rows(live, "SELECT count(*) FROM line_items")).containsExactly("2");
            }
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void psqlListsAndDescribes() {
        assertThat(psql("\\dt")).isEqualTo("public|line_items|table|tidewater\npublic|shipments|table|tidewater\n");
        assertThat(psql("\\d line_items"))
                .isEqualTo("sku|text|||\nline|integer||not null|\nshipment|bigint||not null|\n");
        assertThat(psql("\\t off", "\\a", "\\d+ shipments"))
                .contains("character varying(12)", "numeric(9,2)", "\"shipments_pkey\" PRIMARY KEY, btree (id)");
        assertThat(psql("\\d \"shipments$changes\"")).contains("_commit_time|timestamp with time zone");
        assertThat(psql("\\d", "\\dt+", "\\di", "\\dv tidewater.*", "\\dn", "\\l+", "\\du", "\\df"))
                .contains("line_items_pkey", "tidewater|status", "applied|tidewater|UTF8");
    }

    @Test
    void psqlCopiesToAFile() throws IOException {
        Path file = dir.resolve("items.csv");

        psql("\\copy line_items (line, sku) TO '" + file + "' CSV HEADER");

        assertThat(Files.readAllLines(file)).containsExactlyInAnyOrder("line,sku", "1,rope", "2,\"chain, long\"");
    }

    @Test
    void bothSqlPortsProveTheirIdentityOverTls() {
        String verify = "sslmode=verify-full&sslrootcert=" + dir.resolve("certificate.pem");

        for (String url : List.of(url("LIVE") + "?" + verify, url("SOURCE") + "&" + verify)) {
            assertThat(psqlAt(url, "\\conninfo").succeeded().out()).contains("TLSv1.3");
        }
    }

    @Test
    void bothSqlPortsBindTheChannelAndTakeDirectTls() {
        String options = "sslmode=require&channel_binding=require&sslnegotiation=direct";

        for (String url : List.of(url("LIVE") + "?" + options, url("SOURCE") + "&" + options)) {
            assertThat(cluster.client(
                                    POSTGRES_18.resolve("psql").toString(),
                                    "-XAtc",
                                    "SELECT count(*) FROM shipments",
                                    url)
                            .succeeded()
                            .out())
                    .isEqualTo("3\n");
        }
    }

    @Test
    void pgjdbcReadsMetadata() throws SQLException {
        try (Connection live = cluster.mirror("live")) {
            DatabaseMetaData metadata = live.getMetaData();

            assertThat(columns(metadata.getTables(null, "public", "%", new String[] {"TABLE"}), "TABLE_NAME"))
                    .containsExactly("line_items", "shipments");
            assertThat(columns(
                            metadata.getColumns(null, "public", "shipments", "%"),
                            "COLUMN_NAME",
                            "TYPE_NAME",
                            "IS_NULLABLE"))
                    .containsExactly(
                            "id int8 NO",
                            "status varchar NO",
                            "weight numeric YES",
                            "booked_at timestamptz YES",
                            "ref uuid YES",
                            "fragile bool YES",
                            "notes json YES");
            assertThat(columns(metadata.getColumns(null, null, "shipments", "weight"), "COLUMN_SIZE", "DECIMAL_DIGITS"))
                    .containsExactly("9 2");
            assertThat(columns(metadata.getPrimaryKeys(null, "public", "line_items"), "KEY_SEQ", "COLUMN_NAME"))
                    .containsExactly("1 shipment", "2 line");
            assertThat(columns(
                            metadata.getIndexInfo(null, "public", "shipments", false, true),
                            "INDEX_NAME",
                            "COLUMN_NAME"))
                    .containsExactly("shipments_pkey id");
            assertThat(columns(metadata.getImportedKeys(null, "public", "shipments"), "FK_NAME"))
                    .isEmpty();
            assertThat(columns(metadata.getSchemas(), "TABLE_SCHEM")).contains("public", "tidewater");
            assertThat(columns(metadata.getCatalogs(), "TABLE_CAT")).contains("live");
            assertThat(columns(metadata.getTypeInfo(), "TYPE_NAME")).contains("numeric", "uuid");
            assertThat(columns(metadata.getFunctions(null, "public", "%"), "FUNCTION_NAME"))
                    .isEmpty();
            assertThat(live.getSchema()).isEqualTo("public");

            ResultSetMetaData result =
                    live.prepareStatement("SELECT weight, ref FROM shipments").getMetaData();
            assertThat(List.of(result.getColumnTypeName(1), result.getScale(1), result.getColumnTypeName(2)))
                    .containsExactly("numeric", 2, "uuid");
            assertThat(rows(live, """
                            SELECT data_type, character_maximum_length, numeric_precision, numeric_scale FROM information_schema.columns
                            WHERE table_name = 'shipments' AND ordinal_position IN (2, 3) ORDER BY ordinal_position""")).containsExactly("character varying|12|null|null", "numeric|null|9|2");
        }
    }

    @Test
    void psycopgSqlAlchemyAndPandas() {
        String row = "[(1, Decimal('1.50'), UUID('00000000-0000-0000-0000-000000000001'), True)]";

        String out = cluster.client(
                        TOOLS.resolve("python/bin/python").toString(),
                        SCRIPTS.resolve("python_client.py").toString())
                .succeeded()
                .out();

        assertThat(out.lines())
                .containsExactly(
                        row,
                        row,
                        "id [(1,), (2,)] [(3,)]",
                        "[('1', 'rope'), ('2', 'chain, long')]",
                        "True",
                        "['line_items', 'shipments'] ['line_items$changes', 'shipments$changes'] ['information_schema', 'public', 'tidewater']",
                        "True False",
                        "['id BIGINT NOT NULL', 'status VARCHAR(12) NOT NULL', 'weight NUMERIC(9, 2)', 'booked_at TIMESTAMP', 'ref UUID', 'fragile BOOLEAN', 'notes JSON']",
                        "['shipment', 'line']",
                        "status,weight",
                        "booked,1.75",
                        "delayed,20.0",
                        "(3, 7)");
    }

    @Test
    void nodePostgres() {
        String out = cluster.client(
                        "env",
                        "NODE_PATH=" + TOOLS.resolve("node/node_modules"),
                        "node",
                        SCRIPTS.resolve("node_client.js").toString())
                .succeeded()
                .out();

        assertThat(out).isEqualTo("""
                [{"id":"1","weight":"1.50","booked_at":"2026-03-01T12:00:00.000Z","fragile":true,"notes":{"a":1}}]
                [{"id":"3","weight":"0.25","booked_at":null,"fragile":false,"notes":null}]
                25006
                """);
    }

    @Test
    void aReadOnlyUserGetsTheGrantedTablesAndNothingOfTheSource() {
        String exports = cluster.run("user add", "ana", "shipments", "shipments$changes")
                .succeeded()
                .out();
        String ana = exports.lines().findFirst().orElseThrow().replaceAll(".*'(.*)'", "$1");
        String source = ana.replaceAll(
                "@.*",
                "@" + cluster.local().config().nodes(Role.SOURCE).getFirst().address() + "/tidewater");

        assertThat(psqlAt(ana, "SELECT count(*) FROM \"shipments$changes\"", "\\dt")
                        .out())
                .isEqualTo("3\npublic|shipments|table|tidewater\n");
        assertThat(psqlAt(ana, "TABLE \"line_items$changes\"").err())
                .contains("permission denied for table line_items");
        assertThat(psqlAt(source, "SELECT 1").err()).contains("password authentication failed");
        assertThat(cluster.run("user grant", "ana", "parcels").err()).contains("no table 'parcels'");

        cluster.run("user grant", "ana", "public.line_items").succeeded();
        cluster.run("user revoke", "ana", "shipments").succeeded();
        assertThat(cluster.run("user list").out()).isEqualTo("ana: public.line_items\n");
        assertThat(psqlAt(ana, "SELECT count(*) FROM line_items").out()).isEqualTo("2\n");
        assertThat(psqlAt(ana, "TABLE shipments").err()).contains("permission denied");

        cluster.run("user remove", "ana").succeeded();
        assertThat(psqlAt(ana, "SELECT 1").err()).contains("password authentication failed");
    }

    private static String url(String database) {
        return cluster.addresses().variables().get("TIDEWATER_" + database + "_URL");
    }

    private static String psql(String... commands) {
        TestCluster.Output output = psqlAt(url("LIVE"), commands).succeeded();
        assertThat(output.err()).isEmpty();
        return output.out();
    }

    private static TestCluster.Output psqlAt(String url, String... commands) {
        return cluster.client(Stream.concat(
                        Stream.of("/usr/lib/postgresql/15/bin/psql", "-XAtq", url),
                        Stream.of(commands).flatMap(command -> Stream.of("-c", command)))
                .toArray(String[]::new));
    }

    private static List<String> columns(ResultSet result, String... names) throws SQLException {
        List<String> rows = new ArrayList<>();
        while (result.next()) {
            var row = new StringJoiner(" ");
            for (String name : names) {
                row.add(result.getString(name));
            }
            rows.add(row.toString());
        }
        return rows;
    }
}
