package io.tidewater.cluster.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.Probe;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.jdbc.PgResultSetMetaData;

/** What queries learn of a PostgreSQL 18 in the locale en_US: its names, types and collations, and only as far as they are granted. */
class SourceDescriptionIT {
    private static final String SCHEMA = """
            CREATE SCHEMA sales;
            CREATE TYPE stage AS ENUM ('old', 'new');
            CREATE TYPE sales.stage AS ENUM ('new', 'old');
            CREATE TYPE finding AS ENUM ('flu', 'gout');
            CREATE DOMAIN quantity AS int;
            CREATE DOMAIN sales.code AS varchar(4) NOT NULL;
            CREATE TABLE parcels (id int PRIMARY KEY, gone int, code sales.code, note text, pieces quantity);
            ALTER TABLE parcels DROP gone;
            CREATE DOMAIN moment AS timestamp(2) NOT NULL; CREATE DOMAIN due AS moment; CREATE DOMAIN rate AS numeric(4, 1);
            CREATE DOMAIN rates AS rate[]; CREATE DOMAIN scale AS rates; CREATE DOMAIN initial AS char(1);
            CREATE TABLE nested (id int PRIMARY KEY, due due, scale scale, initials initial[]);
            CREATE VIEW coded AS SELECT code, id FROM parcels;
            CREATE TABLE leads (id int PRIMARY KEY, stage stage, pieces quantity, note text);
            CREATE TABLE sales.leads (id int PRIMARY KEY, stage sales.stage, stages sales.stage[], about regclass);
            CREATE TABLE sizes (id int PRIMARY KEY, a timestamp(0), b timestamptz(3), c time(2), d timetz(1), e interval(3), f interval day to second(1),
              g interval year, h bit(8), i varbit(5), j varchar(9)[], k numeric(50, 2), l numeric(6, 1)[], m text COLLATE "C", n text COLLATE "en-x-icu");
            CREATE TABLE patients (id int PRIMARY KEY, diagnosis finding, stage stage);
            CREATE VIEW admitted AS SELECT id, stage FROM patients WHERE diagnosis <> 'flu';
            CREATE VIEW diagnosed AS SELECT id, diagnosis FROM patients;
            CREATE VIEW invoked WITH (security_invoker) AS SELECT id FROM patients;
            CREATE TYPE grade AS ENUM ('a'); CREATE TYPE place AS (street text, house int8, grade grade); CREATE TYPE span AS RANGE (subtype = float8);
            CREATE TABLE facts (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY CHECK (id > 0), gone int, n int8 DEFAULT 1, tags text[][], place place, places place[],
              span span, slots int4multirange, at point, who name, twice int GENERATED ALWAYS AS (id * 2) STORED) PARTITION BY LIST (id);
            ALTER TABLE facts DROP gone, ALTER tags SET STORAGE MAIN; CREATE TABLE facts_1 PARTITION OF facts DEFAULT;
            INSERT INTO facts (slots) VALUES ('{[1,3),[5,)}'); ANALYZE facts;
            CREATE TYPE words AS RANGE (subtype = text); CREATE DOMAIN floor AS int;
            CREATE TYPE visit AS (place place, at timestamptz, fee numeric(6, 2), days int[], words words, kind "char", took interval, doc jsonb, ip inet);
            CREATE TABLE visits (id int PRIMARY KEY, visit visit, places place[], span span, phrases words_multirange, floors floor[]);
            INSERT INTO visits VALUES
              (1, ROW(ROW('a "b", \\ (c)', 1, 'a'), '2020-01-01 12:00Z', 1.5, '{1,NULL}', words('a b', 'c"d'), 'x', '-1 day 2 h', '{"a": "b"}', '::1'),
                ARRAY[ROW('', NULL, NULL)::place, NULL], '[1.5,)', words_multirange(words('a)', 'b]'), words('x,', NULL)), '{1,2}'),
              (2, '(,,NaN,,,,,,)', '{}', 'empty', '{}', NULL);
            INSERT INTO leads VALUES (1, 'old', 1, 'x'), (2, 'new', 2, 'z');
            INSERT INTO sales.leads VALUES (1, 'new', '{old}', 'sales.leads'), (2, 'old', NULL, 'leads'), (3, 'old', NULL, 'sizes')""";

    private static TestPostgres postgres;
    private static TestCluster cluster;
    private static String ana;

    @BeforeAll
    static void start(@TempDir Path dir) throws SQLException {
        postgres = TestPostgres.start(18);
        Corpus.createDatabase(postgres, "shop", "en_US.UTF-8");
        try (Connection source = postgres.connect("shop")) {
            Corpus.execute(source, SCHEMA);
        }
        cluster = TestCluster.ofPostgres(dir, postgres.url("shop"));
        cluster.awaitPostgres();
        ana = cluster.run("user add", "ana", "admitted", "invoked")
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET search_path = sales, public; SELECT 'sales.leads'::regclass, 'public.leads'::regclass, pg_typeof(stage), pg_typeof(stages) FROM leads ORDER BY id",
                "SET search_path = sales, public; SELECT to_regtype('stage'), to_regtype('public.stage'), 'stage[]'::regtype, to_regtype('finding'), enum_range(NULL::stage) FROM leads, public.leads p",
                "SET search_path = sales; SELECT to_regtype('finding'), 'public.finding'::regtype FROM leads ORDER BY id",
                "SELECT to_regtype('stage'), pg_typeof(stage) FROM sales.leads ORDER BY id",
                "SET search_path = sales, public; SELECT nspname, pg_type_is_visible(t.oid) FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE typname = 'stage' ORDER BY 1",
                "SELECT greatest(NULL, note, 'Y'), least(NULL, note, 'Y'), note::name < 'Y', greatest(note::name, 'Y') FROM leads ORDER BY id",
                "SELECT format_type(atttypid, atttypmod), collname FROM pg_attribute LEFT JOIN pg_collation c ON c.oid = attcollation WHERE attrelid = 'sizes'::regclass AND attnum > 0 ORDER BY attnum",
                "SELECT datetime_precision, character_maximum_length, numeric_precision, collation_name FROM information_schema.columns WHERE table_name = 'sizes' ORDER BY ordinal_position",
                "SELECT datcollate, datctype, datlocprovider FROM pg_database WHERE datname = current_database()",
                "SELECT pg_typeof(id) FROM leads",
                "SELECT any_value(nullif(note, 'x')), any_value(id ORDER BY id DESC), any_value(id * 1.5) FILTER (WHERE id = 1), any_value(ARRAY[1]) FROM leads",
                "SELECT any_value(nullif(note, 'x')) OVER (ORDER BY id) FROM leads ORDER BY id",
                "SET TimeZone = 'Asia/Tokyo'; SELECT timestamp '2024-01-01' AT LOCAL, timestamptz '2024-01-01Z' AT LOCAL",
                "SELECT j::int FROM unnest(ARRAY['null', '1']::jsonb[]) j",
                "SELECT power(b, e) FROM unnest('{10, 7.2, -0.003, 123456789.123456789123, 0.9999, 10000, 0}'::numeric[]) b, unnest('{-20, 5, 0, 1.000, 31}'::numeric[]) e WHERE b <> 0 OR e > 0 ORDER BY b, e"
            })
    void theAnswerIsThatOfTheSource(String query) {
        assertThat(psql(live(), query).succeeded().out())
                .isEqualTo(psql(postgres.url("shop"), query).succeeded().out());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                """
        SELECT attnum, attname, attisdropped, attndims, atthasdef, attidentity, attgenerated FROM pg_attribute
        WHERE attrelid = 'facts'::regclass AND attnum > 0 ORDER BY 1""",
                """
        SELECT attname, attlen, attbyval, attalign, attstorage, attcollation FROM pg_attribute
        WHERE attrelid IN ('facts'::regclass, 'place'::regclass) AND attnum > 0 AND NOT attisdropped ORDER BY 1""",
                "SELECT column_name, ordinal_position, is_identity, identity_generation FROM information_schema.columns WHERE table_name IN ('facts', 'place') ORDER BY 2",
                "SELECT relname, relkind, relchecks, relnatts, relrowsecurity FROM pg_class WHERE relname IN ('facts', 'place', 'coded') ORDER BY 1",
                """
        SELECT typname, typtype, typcategory, typlen, typbyval, typalign, typstorage, typispreferred, typinput::text, typsend::text, typrelid <> 0, typelem::regtype
        FROM pg_type WHERE typname ~ '^_?(place|span|span_multirange|grade|int4multirange|point|name|text|int8|varbit|money|timetz|oidvector|due)$' ORDER BY 1""",
                "SELECT rngtypid::regtype::text, rngsubtype::regtype, rngmultitypid::regtype FROM pg_range ORDER BY 1",
                "SELECT conkey, current_schemas(true) FROM pg_constraint WHERE conname = 'facts_pkey'",
                "SELECT '_place'::regtype, 'sales._stage'::regtype"
            })
    void theCatalogStatesTheSourcesFacts(String query) {
        assertThat(psql(live(), query).succeeded().out())
                .isEqualTo(psql(postgres.url("shop"), query).succeeded().out());
    }

    @Test
    void whatTheMirrorDoesNotKnowIsNull() {
        assertThat(psql(live(), """
                SELECT num_nonnulls(seq_scan, n_dead_tup, relallvisible, relpages, relhastriggers, reltype)
                FROM pg_stat_user_tables JOIN pg_class c ON c.oid = relid WHERE c.relname = 'facts'""").succeeded().out()).isEqualTo("0\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id AS number, n + 1, tags, who FROM facts WHERE id = ?",
                "SELECT x, count(*) FROM (SELECT stage AS x FROM leads) l WHERE x = ANY (?) AND x <> ? GROUP BY 1",
                "WITH w AS (TABLE coded) SELECT * FROM w JOIN parcels USING (id)",
                "SELECT * FROM leads a FULL JOIN patients b USING (id) WHERE ?::inet << '10.0.0.0/8'",
                "SELECT id FROM leads UNION SELECT id FROM leads",
                "SELECT a, c, h, i FROM sizes"
            })
    void fieldsAndParametersAreDescribedAsAtTheSource(String query) throws SQLException {
        try (Connection source = postgres.connect("shop");
                Connection live = cluster.mirror("live")) {
            assertThat(description(live, query)).isEqualTo(description(source, query));
        }
    }

    private static List<String> description(Connection connection, String query) throws SQLException {
        List<String> facts = new ArrayList<>();
        try (PreparedStatement statement = connection.prepareStatement(query)) {
            ParameterMetaData parameters = statement.getParameterMetaData();
            for (int i = 1; i <= parameters.getParameterCount(); i++) {
                facts.add(parameters.getParameterTypeName(i));
            }
            var fields = (PgResultSetMetaData) statement.getMetaData();
            for (int i = 1; i <= fields.getColumnCount(); i++) {
                facts.add("%s.%s null=%d (%d, %d)"
                        .formatted(
                                fields.getBaseTableName(i),
                                fields.getBaseColumnName(i),
                                fields.isNullable(i),
                                fields.getPrecision(i),
                                fields.getScale(i)));
            }
        }
        return facts;
    }

    @Test
    void aDriverSendsTheSourcesOwnTypesInBinary() {
        String script = """
                import psycopg, struct, sys
                link = psycopg.connect(sys.argv[1], autocommit=True)
                stage, stages = link.execute("SELECT oid, typarray FROM pg_type WHERE oid = 'stage'::regtype").fetchone()
                link.pgconn.prepare(b"q", b'''
                    SELECT count(*)::text, $3::inet::text, $4::int4range::text, (SELECT slots FROM facts)
                    FROM leads WHERE stage = ANY ($1) AND stage <> $2''', [stages])
                row = link.pgconn.exec_prepared(b"q", [
                    struct.pack("!6i3si", 1, 1, stage, 2, 1, 3, b"old", -1), b"new",
                    bytes([2, 8, 0, 4, 10, 1, 2, 3]), struct.pack("!b4i", 2, 4, 1, 4, 5)], [1] * 4, 1)
                print(row.error_message or [row.get_value(0, i) for i in range(4)])""";

        assertThat(python(script, live()))
                .isEqualTo(python(script, postgres.url("shop")))
                .startsWith("[b'1', b'10.1.2.3/8', b'[1,5)'");
    }

    @Test
    void aDriverReadsInBinaryTheTypesThatTheCatalogTakesApart() {
        String script = """
                import psycopg, struct, sys
                link = psycopg.connect(sys.argv[1], autocommit=True)
                names = link.execute("SELECT oid, typname FROM pg_type WHERE typname IN ('place', 'grade', 'words', 'floor')").fetchall()
                rows = link.pgconn.exec_params(b"SELECT visit, places, span, phrases, floors FROM visits ORDER BY id", [], result_format=1)
                for value in (rows.get_value(row, column) or b"" for row in range(rows.ntuples) for column in range(5)):
                    for oid, name in names:
                        value = value.replace(struct.pack("!I", oid), name[:4].encode())
                    print(value)
                print(rows.error_message)""";

        assertThat(python(script, live()))
                .isEqualTo(python(script, postgres.url("shop")))
                .contains("plac");
    }

    @Test
    void psqlDescribesAPartitionedTable() {
        assertThat(psql(live(), "\\d+ facts").succeeded().out()).contains("slots");
        String query =
                "SELECT relid FROM pg_partition_ancestors('facts') UNION ALL SELECT pg_partition_ancestors('leads')";
        assertThat(psql(live(), query).succeeded().out()).isEqualTo("facts\n");
    }

    @Test
    void theInformationSchemaFollowsAColumnsDomain() {
        String query = """
                SELECT table_name, column_name, domain_schema, domain_name, is_nullable, data_type, character_maximum_length
                FROM information_schema.columns WHERE table_name IN ('parcels', 'coded') ORDER BY table_name, ordinal_position""";
        for (String change :
                List.of("SELECT", "ALTER DOMAIN sales.code DROP NOT NULL; ALTER DOMAIN sales.code RENAME TO mark")) {
            psql(postgres.url("shop"), change).succeeded();
            String expected = psql(postgres.url("shop"), query).succeeded().out();

            Eventually.until(
                    "the columns are " + expected,
                    () -> psql(live(), query).out().equals(expected));
        }
    }

    @Test
    void theCatalogsListDomainsUnderDomainsAndInArrays() {
        String query = """
                SELECT typname, typtype, typcategory, format_type(typbasetype, typtypmod), typnotnull, typndims, typlen FROM pg_type
                WHERE typname IN ('moment', 'due', 'rate', 'rates', 'scale', 'initial') ORDER BY 1;
                SELECT column_name, data_type, udt_name, domain_name, is_nullable, datetime_precision
                FROM information_schema.columns WHERE table_name = 'nested' ORDER BY ordinal_position""";
        String expected = psql(postgres.url("shop"), query).succeeded().out();

        Eventually.until(
                "the domains are " + expected, () -> psql(live(), query).out().equals(expected));
    }

    @Test
    void everyCatalogOfTheSourceIsAnsweredOrRefused() throws SQLException {
        try (Connection source = postgres.connect("shop");
                Connection live = cluster.mirror("live")) {
            List<String> catalogs = TestCluster.rows(source, """
                    SELECT oid::regclass FROM pg_class WHERE oid < 16384 AND relkind IN ('r', 'v') AND relname !~ '^_'""");

            assertThat(catalogs)
                    .hasSizeGreaterThan(200)
                    .allMatch(name -> !(Answer.of(live, Probe.of("SELECT FROM " + name + " LIMIT 0"))
                                    instanceof Answer.Failure failure)
                            || failure.sqlState().equals("0A000"));
        }
        assertThat(psql(live(), "TABLE pg_missing").err()).contains("42P01");
        assertThat(psql(live(), "TABLE public.pg_timezone_names").err()).contains("42P01");
    }

    @Test
    void theCatalogsNameAColumnsDomain() {
        String query = """
                SELECT attname, format_type(atttypid, atttypmod), typtype, typcategory, format_type(typbasetype, typtypmod), typnotnull,
                  pg_type_is_visible(t.oid), t.oid = to_regtype('quantity')
                FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
                WHERE attrelid IN ('leads'::regclass, 'parcels'::regclass, 'coded'::regclass) AND attnum > 0 ORDER BY 1, 2""";
        String expected = psql(postgres.url("shop"), query).succeeded().out();

        Eventually.until(
                "the columns are " + expected, () -> psql(live(), query).out().equals(expected));
        assertThat(psql(ana, "SELECT count(*) FROM pg_type WHERE typtype = 'd'")
                        .succeeded()
                        .out())
                .isEqualTo("0\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT pg_typeof(pieces) FROM leads",
                "SELECT pg_typeof(p) FROM (SELECT pieces AS p FROM leads) s",
                "SELECT pg_typeof(l) FROM leads l"
            })
    void aTypeWithoutANameHereIsNotCalledAnother(String query) {
        assertThat(psql(live(), query).err()).contains("0A000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PREPARE p AS TABLE patients",
                "PREPARE p AS TABLE diagnosed",
                "PREPARE p AS TABLE invoked",
                "PREPARE p AS TABLE \"patients$changes\"",
                "WITH unused AS (TABLE patients) SELECT enum_range(NULL::finding)",
                "SELECT missing FROM patients",
                "SELECT diagnosis + 1 FROM diagnosed",
                "SELECT FROM patients WHERE diagnosis = 'cold'",
                "SELECT missing FROM invoked",
                "BEGIN; LOCK patients IN ACCESS SHARE MODE"
            })
    void nothingIsToldOfARelationWithoutAGrant(String statement) {
        assertThat(psql(ana, statement).err()).contains("42501");
    }

    @Test
    void aViewOpensOnlyTheTypesOfItsOwnColumns() {
        assertThat(psql(ana, "SELECT count(*), enum_range(NULL::stage) FROM admitted")
                        .succeeded()
                        .out())
                .isEqualTo("0|{old,new}\n");
        assertThat(psql(ana, "SELECT count(*), enum_range(NULL::finding) FROM admitted")
                        .err())
                .contains("0A000");
    }

    private static String python(String script, String url) {
        return TestCluster.execute(new ProcessBuilder(
                        TestCluster.ROOT.resolve(".tools/python/bin/python").toString(), "-c", script, url))
                .succeeded()
                .out();
    }

    private static String live() {
        return cluster.addresses().variables().get("TIDEWATER_LIVE_URL");
    }

    private static TestCluster.Output psql(String url, String command) {
        return TestCluster.execute(new ProcessBuilder("psql", "-XAtq", "-v", "VERBOSITY=verbose", "-c", command, url));
    }
}
