package io.tidewater.cluster.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.tidewater.base.Json;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.Programs;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a read-only user gets and must not get: by SQL, with PostgreSQL's tools and through the Iceberg catalog. */
class GrantsIT {
    @TempDir
    static Path dir;

    private static TestPostgres postgres;
    private static TestCluster cluster;

    @BeforeAll
    static void up() throws SQLException {
        postgres = TestPostgres.start(15);
        postgres.client("psql", "-X", "-c", """
                CREATE ROLE clerk;
                CREATE TABLE open (id int PRIMARY KEY);
                CREATE TABLE by_row (id int PRIMARY KEY);
                CREATE TABLE by_column (id int PRIMARY KEY, pay int);
                CREATE TABLE cards (id int PRIMARY KEY, holder text, pin text);
                CREATE SCHEMA sales;
                CREATE TYPE stage AS ENUM ('open', 'won');
                CREATE SCHEMA crm;
                CREATE TABLE crm.calls (id int PRIMARY KEY, stage stage NOT NULL, note varchar(9), "Tags" text[]);
                CREATE TABLE crm.notes (id int PRIMARY KEY, call int REFERENCES crm.calls);
                CREATE TABLE crm.agents (id int PRIMARY KEY, code text UNIQUE, boss text CONSTRAINT unrestorable_key REFERENCES crm.agents (code));
                CREATE TABLE crm.agents_pkey1 (); CREATE TABLE crm.nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnn (id int PRIMARY KEY);
                ALTER INDEX crm.agents_pkey RENAME TO agents_key; CREATE TABLE crm.agents_pkey ();
                CREATE TYPE crm.état AS ENUM ('a');
                CREATE TABLE crm.tasks (id int CONSTRAINT task_key PRIMARY KEY CONSTRAINT tasks_pkey REFERENCES crm.calls, state crm.état);
                COMMENT ON TABLE crm.calls IS 'who rang';
                CREATE VIEW crm.a_won AS SELECT id, note FROM crm.calls WHERE stage = 'won';
                CREATE VIEW crm.a_first AS SELECT min(id) FROM crm.a_won;
                CREATE VIEW crm.by_key WITH (security_barrier) AS SELECT id, note, count(*) FROM crm.calls GROUP BY id;
                CREATE VIEW crm.over_key WITH (security_invoker) AS SELECT max(note) FROM crm.by_key;
                CREATE TABLE crm.posts (id int PRIMARY KEY, words tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED, body text);
                INSERT INTO crm.posts (id, body) VALUES (1, 'running dogs');
                CREATE TABLE crm.bare (); INSERT INTO crm.bare DEFAULT VALUES;
                CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN $1 * 2;
                CREATE DOMAIN crm.a_stage AS stage NOT NULL; CREATE DOMAIN crm.code AS varchar(4);
                CREATE TABLE crm.sums (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (twice(id)) STORED,
                  stage crm.a_stage, code crm.code, codes crm.code[]);
                INSERT INTO crm.sums (id, stage, code, codes) VALUES (4, 'won', 'ab', '{cd}');
                CREATE DOMAIN crm.z_inner AS timestamp(2) NOT NULL; CREATE DOMAIN crm.a_outer AS crm.z_inner;
                CREATE TYPE crm.z_tone AS ENUM ('low'); CREATE DOMAIN crm.tone AS crm.z_tone;
                CREATE DOMAIN crm.rate AS numeric(4, 1); CREATE DOMAIN crm.a_rates AS crm.rate[];
                CREATE TABLE crm.nested (id int PRIMARY KEY, at crm.a_outer, tones crm.tone[], rates crm.a_rates);
                INSERT INTO crm.nested VALUES (1, '2026-01-02', '{low}', '{1.5}');
                CREATE VIEW crm.coded AS SELECT code, 'x'::crm.code AS other, doubled FROM crm.sums;
                CREATE SCHEMA orders; CREATE COLLATION orders."Of a view" FROM "C"; CREATE COLLATION orders.of_a_column FROM "C";
                CREATE VIEW crm.sorted AS SELECT id FROM crm.calls ORDER BY note COLLATE orders."Of a view";
                CREATE TABLE crm.words (word text, is_early bool GENERATED ALWAYS AS (word < 'm' COLLATE orders.of_a_column) STORED);
                CREATE TABLE crm.locks (id int PRIMARY KEY, unrestorable oid GENERATED ALWAYS AS (tableoid) STORED);
                INSERT INTO crm.locks (id) VALUES (1);
                CREATE VIEW crm.unrestorable_by_column AS SELECT unrestorable FROM crm.locks;
                CREATE TABLE crm.years (id int PRIMARY KEY) PARTITION BY LIST (id);
                CREATE TABLE crm.year_1 PARTITION OF crm.years FOR VALUES IN (1);
                CREATE VIEW crm.unrestorable_part AS TABLE crm.year_1;
                CREATE MATERIALIZED VIEW crm.kept AS TABLE crm.notes WITH NO DATA;
                CREATE VIEW crm.unrestorable AS TABLE crm.kept;
                CREATE VIEW crm.unrestorable_too AS TABLE crm.unrestorable;
                CREATE TYPE crm.unused AS ENUM ('x'); CREATE DOMAIN idle AS int;
                CREATE VIEW crm.unrestorable_by_enum AS SELECT id FROM crm.calls WHERE note::crm.unused = 'x';
                CREATE VIEW crm.unrestorable_by_domain AS SELECT id::idle + 1 AS next FROM crm.calls;
                CREATE VIEW crm.unrestorable_alone AS TABLE open;
                INSERT INTO crm.calls VALUES (1, 'won', E'a\\tb', '{x,"y z"}'), (2, 'open', NULL, NULL);
                CREATE TABLE sales.deals (id int PRIMARY KEY); INSERT INTO sales.deals VALUES (7);
                INSERT INTO open VALUES (1); INSERT INTO by_row VALUES (1); INSERT INTO by_column VALUES (1, 1);
                INSERT INTO cards VALUES (1, 'kept-name', 'secret-pin');
                CREATE TABLE large (id int PRIMARY KEY, hash text, pin text);
                ALTER TABLE by_row ENABLE ROW LEVEL SECURITY""", postgres.url("postgres"));
        cluster = TestCluster.ofPostgres(dir, postgres.url("postgres"));
        postgres.client("psql", "-X", "-c", "GRANT SELECT (id) ON by_column TO clerk", postgres.url("postgres"));
        // One commit becomes one file, where a copy may be cut between two rounds of apply.
        change("INSERT INTO large SELECT i, md5(i::text), 'secret' FROM generate_series(1, 80000) i");
    }

    @AfterAll
    static void down() throws IOException {
        try (TestPostgres _ = postgres) {
            cluster.close();
        }
    }

    @Test
    void aUserWithoutARoleReadsARestrictedTableOnlyIfThatIsLifted() {
        var ana = new Analyst("ana", "--all");

        assertThat(ana.read("open").succeeded().out()).isEqualTo("1\n");
        assertThat(ana.read("by_row").err()).contains("permission denied", "row security");
        assertThat(ana.read("by_row$changes").err()).contains("permission denied");
        assertThat(ana.read("by_column").err()).contains("permission denied", "column privileges");
        assertThat(ana.load(ana.prefix(), "by_row").statusCode()).isEqualTo(403);

        cluster.run("user grant", "ana", "by_row").succeeded();
        assertThat(ana.read("by_row").err()).contains("permission denied", "row security");
        assertThat(ana.load(ana.prefix(), "by_row").statusCode()).isEqualTo(403);

        cluster.run("user grant ana by_row --unrestricted").succeeded();
        assertThat(ana.read("by_row").succeeded().out()).isEqualTo("1\n");
        cluster.run("user grant ana by_row --feeds").succeeded();
        assertThat(ana.load(ana.prefix(), "by_row").statusCode()).isEqualTo(200);
        cluster.run("user revoke ana by_row --unrestricted").succeeded();
        assertThat(ana.read("by_row").err()).contains("permission denied");
    }

    @Test
    void aFeedIsGrantedApartFromItsTable() {
        var ben = new Analyst("ben", "open");
        assertThat(ben.read("open$changes").err()).contains("permission denied");
        assertThat(ben.load(ben.prefix(), "open$changes").statusCode()).isEqualTo(403);

        cluster.run("user grant ben open --feeds").succeeded();
        ben.read("open$changes").succeeded();
        assertThat(ben.load(ben.prefix(), "open$changes").statusCode()).isEqualTo(200);

        cluster.run("user revoke ben open").succeeded();
        assertThat(ben.load(ben.prefix(), "open$changes").statusCode()).isEqualTo(403);

        cluster.run("user grant ben open$changes").succeeded();
        assertThat(ben.read("open").err()).contains("permission denied");
        ben.read("open$changes").succeeded();
    }

    @Test
    void aSchemasGrantCoversItsLaterTables() throws SQLException {
        var cleo = new Analyst("cleo", "--schema", "sales");
        change("CREATE TABLE sales.leads (id int PRIMARY KEY); INSERT INTO sales.leads VALUES (8)");

        assertThat(cleo.read("sales.deals").succeeded().out()).isEqualTo("7\n");
        assertThat(cleo.read("sales.leads").succeeded().out()).isEqualTo("8\n");
        assertThat(cleo.read("open").err()).contains("permission denied");
        assertThat(cluster.run("user revoke cleo sales.deals").err()).contains("Revoke --schema sales");

        cluster.run("user grant cleo sales.deals open").succeeded();
        cluster.run("user revoke cleo --schema sales").succeeded();
        assertThat(cluster.run("user list").out()).contains("cleo: public.open\n");
    }

    @Test
    void aDumpRestoresTheGrantedTablesAndNothingElse() {
        var dora = new Analyst("dora", "--schema", "crm", "crm.calls$changes");
        String look = write(
                "look.sql",
                "\\d crm.calls\nTABLE crm.calls; TABLE crm.a_first; SELECT obj_description('crm.calls'::regclass);"
                        + "TABLE crm.posts; TABLE crm.over_key; SELECT count(*) FROM crm.bare; TABLE crm.sums; TABLE crm.coded;"
                        + "SELECT id FROM crm.locks; TABLE crm.nested;\n\\d crm.nested\n\\d crm.sums\n\\dD crm.*\n"
                        + "SELECT reloptions FROM pg_class WHERE relname IN ('by_key', 'over_key') ORDER BY relname");
        String later = Programs.installed("postgresql-18") + "/pg_dump";
        for (List<String> dump : List.of(
                List.of("pg_dump", "--no-tablespaces"),
                List.of(later, "--no-tablespaces"),
                List.of("pg_dump", "--quote-all-identifiers"))) {
            TestCluster.Output dumped = cluster.client(
                            dump.getFirst(),
                            dump.getLast(),
                            "--no-owner",
                            "--verbose",
                            dora.variables.get("TIDEWATER_LIVE_URL"))
                    .succeeded();
            assertThat(dumped.err())
                    .containsOnlyOnce("leave out the view crm.unrestorable_part,")
                    .containsOnlyOnce("leave out the view crm.unrestorable_by_enum,")
                    .containsOnlyOnce("leave out the generated column crm.locks.unrestorable,")
                    .containsOnlyOnce("leave out the foreign key unrestorable_key of crm.agents,")
                    .doesNotContain("leave out the view crm.by_key");
            // Release 18 writes a setting that a server of release 15 does not know.
            String script = dumped.out().replace("SET transaction_timeout = 0;", "");
            assertThat(script).doesNotContain("tidewater", "$changes", "cards", "unrestorable");

            String copy = postgres.url(postgres.createDatabase());
            postgres.client("psql", "-X", "-c", "CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN $1 * 2", copy);
            postgres.client("psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", write("script.sql", script), copy);
            assertThat(postgres.client("psql", "-XAt", "-f", look, copy))
                    .isEqualTo(postgres.client("psql", "-XAt", "-f", look, postgres.url("postgres")));
        }
    }

    @Test
    @KnownBug(value = "A dump leaves out a view of a single partition", failsWith = "CREATE VIEW crm.unrestorable_part")
    void aDumpHasAViewOfOnePartition() {
        String url = cluster.addresses().variables().get("TIDEWATER_LIVE_URL");

        assertThat(cluster.client("pg_dump", "--schema-only", "--schema=crm", url)
                        .succeeded()
                        .out())
                .contains("CREATE VIEW crm.unrestorable_part");
    }

    @Test
    void postgresFdwPlansByTheMirrorsEstimates() {
        URI mirror = URI.create(new Analyst("fdw", "large", "open").variables.get("TIDEWATER_LIVE_URL"));
        String join = "SELECT id, hash FROM (VALUES (5), (7)) wanted (id) JOIN large USING (id)";
        String script = """
                CREATE EXTENSION postgres_fdw;
                CREATE SERVER mirror FOREIGN DATA WRAPPER postgres_fdw
                  OPTIONS (host '%s', port '%d', dbname 'live', use_remote_estimate 'true');
                CREATE USER MAPPING FOR postgres SERVER mirror OPTIONS (user 'fdw', password '%s');
                IMPORT FOREIGN SCHEMA public FROM SERVER mirror INTO public;
                EXPLAIN VERBOSE %s; %4$s;
                EXPLAIN VERBOSE SELECT count(*) FROM large; SELECT count(*) FROM large""".formatted(
                        mirror.getHost(), mirror.getPort(), mirror.getUserInfo().substring("fdw:".length()), join);

        assertThat(postgres.client(
                        "psql",
                        "-XAt",
                        "-v",
                        "ON_ERROR_STOP=1",
                        "-f",
                        write("script.sql", script),
                        postgres.url(postgres.createDatabase())))
                .contains("FROM public.large WHERE (($1::integer = id))", "5|e4da3b7fbbce2345d7772b0674a318d5")
                .contains("Remote SQL: SELECT count(*) FROM public.large", "\n80000");
    }

    private static String write(String name, String script) {
        try {
            return Files.writeString(dir.resolve(name), script).toString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void aGrantOutlastsNewCopiesButNotTheTable() throws SQLException {
        change("CREATE TABLE rekeyed (id int PRIMARY KEY, other int NOT NULL); INSERT INTO rekeyed VALUES (3, 4)");
        var eve = new Analyst("eve", "rekeyed");
        for (String key : List.of("other", "id")) {
            change("ALTER TABLE rekeyed DROP CONSTRAINT rekeyed_pkey, ADD PRIMARY KEY (%s)".formatted(key));
            Eventually.until(
                    "the copy can be read", () -> eve.read("rekeyed").out().equals("3\n"));
            change("ALTER TABLE rekeyed ADD after_%s int".formatted(key));
        }
        assertThat(eve.read("rekeyed").out()).isEqualTo("3\n");
        assertThat(cluster.run("user list").out()).contains("eve: public.rekeyed\n");

        change("DROP TABLE rekeyed; CREATE TABLE rekeyed (id int PRIMARY KEY)");
        assertThat(eve.read("rekeyed").err()).contains("permission denied");
    }

    @Test
    void keysToFilesEndWithTheGrantTheTokenOrTheUser() {
        for (String ending : List.of("revoke", "password", "remove")) {
            var user = new Analyst(ending, "open", "open$changes");
            JsonNode table = json(user.load(user.prefix(), "open"));
            assertThat(firstFile(table).statusCode()).isEqualTo(200);
            cluster.run("user %s %1$s%s".formatted(ending, ending.equals("revoke") ? " open" : ""))
                    .succeeded();
            Eventually.until("the keys end by " + ending, () -> firstFile(table).statusCode() == 403);
        }
    }

    @Test
    void filesHoldDeletedRowsAndSoNeedTheGrantOfTheFeed() {
        var user = new Analyst("filer", "open");
        assertThat(user.load(user.prefix(), "open").body()).contains("ForbiddenException", "--feeds");

        cluster.run("user grant filer open --feeds").succeeded();
        JsonNode table = json(user.load(user.prefix(), "open"));
        assertThat(firstFile(table).statusCode()).isEqualTo(200);

        cluster.run("user revoke filer open --feeds").succeeded();
        Eventually.until(
                "the keys end with the feed's grant", () -> firstFile(table).statusCode() == 403);
        user.read("open").succeeded();
    }

    @Test
    void aDroppedColumnCannotBeExtracted() throws SQLException {
        var earlier = new Analyst("earlier", "cards", "cards$changes");
        String oldPrefix = earlier.prefix();
        assertThat(firstFile(json(earlier.load(oldPrefix, "cards"))).body()).contains("secret-pin");
        change("ALTER TABLE cards DROP pin");

        var later = new Analyst("later", "cards", "cards$changes");
        for (String name : List.of("cards", "cards$changes")) {
            assertThat(firstFile(json(later.load(later.prefix(), name))).body())
                    .contains("kept-name")
                    .doesNotContain("secret");
        }
        assertThat(later.load(oldPrefix, "cards").statusCode()).isEqualTo(400);
    }

    @Test
    void theBucketIsOpenedOnlyToTheOwnerForAWholeFileWithoutDroppedColumns() throws SQLException {
        var user = new Analyst("direct", "large", "large$changes");
        var owner = new Analyst(cluster.addresses().variables());
        JsonNode granted = json(user.load(user.prefix(), "large"));
        JsonNode large = json(owner.load(owner.prefix(), "large"));
        JsonNode small = json(owner.load(owner.prefix(), "open"));
        String bucket = cluster.addresses().variables().get("AWS_ENDPOINT_URL");

        assertThat(json(sign("GET", large, large)).get("uri").asText()).startsWith(bucket);
        assertThat(json(sign("GET", small, small)).get("uri").asText()).doesNotStartWith(bucket);
        assertThat(json(sign("GET", granted, granted)).get("uri").asText()).doesNotStartWith(bucket);
        assertThat(sign("GET", large, small).statusCode()).isEqualTo(403);
        assertThat(sign("DELETE", large, large).statusCode()).isEqualTo(400);

        change("ALTER TABLE large DROP pin");
        JsonNode without = json(owner.load(owner.prefix(), "large"));
        assertThat(json(sign("GET", without, without)).get("uri").asText()).doesNotStartWith(bucket);

        cluster.run("user revoke direct large").succeeded();
        Eventually.until("signing ends", () -> sign("GET", granted, granted).statusCode() == 403);
    }

    /** Asks where to send a request for a table's first file, with the key that came with another or the same. */
    private static HttpResponse<String> sign(String method, JsonNode table, JsonNode keyOf) {
        String uri = "%s/%s%s"
                .formatted(
                        keyOf.at("/config/s3.endpoint").asText(),
                        keyOf.at("/config/s3.access-key-id").asText(),
                        firstPath(table));
        byte[] request = Json.bytes(Map.of("method", method, "uri", uri, "headers", Map.of()));
        return send(request("/v1/aws/s3/sign").POST(HttpRequest.BodyPublishers.ofByteArray(request)));
    }

    private static String firstPath(JsonNode table) {
        return table.at("/metadata/location").asText().substring("s3:/".length()) + "/data/0.parquet";
    }

    private static void change(String sql) throws SQLException {
        try (Connection source = cluster.source()) {
            TestCluster.update(source, sql);
        }
        cluster.awaitPostgres();
    }

    private static final class Analyst {
        private final Map<String, String> variables;

        Analyst(Map<String, String> variables) {
            this.variables = variables;
        }

        Analyst(String name, String... grants) {
            variables = Splitter.on("export ")
                    .omitEmptyStrings()
                    .trimResults()
                    .withKeyValueSeparator(Splitter.on('=').limit(2))
                    .split(cluster.run("user add " + name, grants)
                            .succeeded()
                            .out()
                            .replace("'", ""));
        }

        TestCluster.Output read(String table) {
            return cluster.client(
                    "psql",
                    "-XAt",
                    "-c",
                    "SELECT id FROM \"%s\"".formatted(table.replace(".", "\".\"")),
                    variables.get("TIDEWATER_LIVE_URL"));
        }

        String prefix() {
            return json(get("/v1/config", bearer())).at("/overrides/prefix").asText();
        }

        HttpResponse<String> load(String prefix, String table) {
            return get("/v1/%s/namespaces/public/tables/%s".formatted(prefix, table), bearer());
        }

        private String bearer() {
            return "Bearer " + variables.get("TIDEWATER_CATALOG_TOKEN");
        }
    }

    private static HttpResponse<String> firstFile(JsonNode table) {
        return get(
                firstPath(table),
                "AWS4-HMAC-SHA256 Credential=%s/x"
                        .formatted(table.at("/config/s3.access-key-id").asText()));
    }

    private static JsonNode json(HttpResponse<String> response) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return Json.parse(response.body().getBytes(ISO_8859_1), JsonNode.class);
    }

    private static HttpResponse<String> get(String path, String authorization) {
        return send(request(path).header("Authorization", authorization));
    }

    private static HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create(cluster.addresses().variables().get("TIDEWATER_CATALOG_URI"))
                .resolve(path));
    }

    private static HttpResponse<String> send(HttpRequest.Builder request) {
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString(ISO_8859_1))
                    .join();
        }
    }
}
