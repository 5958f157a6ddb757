package io.tidewater.cluster.sql;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Programs;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Rare types, settings and schema changes give the source's answer, or are refused. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RareFormsIT {
    @TempDir
    static Path dir;

    private static TestPostgres postgres;
    private static TestCluster cluster;

    private Connection source;
    private Connection live;

    @BeforeAll
    static void up() throws SQLException {
        postgres = TestPostgres.start(18, "lc_monetary = 'de_DE.utf8'");
        postgres.client("psql", "-X", "-c", """
                CREATE SCHEMA ext; CREATE EXTENSION citext SCHEMA ext;
                CREATE TABLE nicknames (w ext.citext); INSERT INTO nicknames VALUES ('anna'), ('Bob'), ('carl');
                CREATE TYPE span AS (i interval, n int);
                CREATE TABLE t (id int PRIMARY KEY, e ext.citext, es ext.citext[], boxes box[], tables regclass[], span span,
                  x xml, m money, ms money[], i interval, days daterange);
                INSERT INTO t VALUES (1, 'Ab', '{aB}', '{(1,2),(3,4);NULL;(5,6),(7,8)}', '{{t,NULL},{pg_class,t}}', '("1 day",1)',
                  '<?xml version="1.0" encoding="UTF-8"?><a/>', 1234.5::numeric, ARRAY[(-0.05)::money], '-11 months', 'empty');
                INSERT INTO t (id, e, es, tables, m, i) VALUES (2, 'aB', '{ab}', '{t}', (-7)::money, '-1 year');
                CREATE VIEW pairs AS SELECT count(*) FROM t a JOIN t b USING (e);
                CREATE VIEW cases AS SELECT CASE a.e WHEN b.e THEN 1 END FROM t a, t b;
                CREATE VIEW exact AS SELECT count(*) FROM t WHERE e = 'Ab';
                CREATE VIEW blind AS SELECT count(*) FROM t WHERE e OPERATOR(ext.=) 'ab';
                CREATE VIEW extremes AS SELECT ext.min(w), ext.max(w), max(w) AS of_text FROM (SELECT e FROM t WHERE id = 1 UNION ALL VALUES ('a'::ext.citext), ('AC')) words(w);
                CREATE TABLE rates (r real); INSERT INTO rates VALUES (0.1);
                CREATE TABLE edges (id int, c "char", cs "char"[], i interval, spans interval[]);
                INSERT INTO edges VALUES (1, '', '{"",a}', 'infinity', '{-infinity,1 day}'), (2, (-56)::"char", ARRAY[(-1)::"char"], '-infinity', NULL);
                CREATE TYPE state AS ENUM ('a', 'b'); CREATE TABLE states (id int PRIMARY KEY, s state);
                CREATE TABLE bare (); INSERT INTO bare SELECT FROM generate_series(1, 3);
                CREATE TABLE derived (a int PRIMARY KEY, b int GENERATED ALWAYS AS (a + 1) STORED, c int GENERATED ALWAYS AS (a * 2), d text);
                CREATE TABLE grids (id int PRIMARY KEY, cells int[]); INSERT INTO grids VALUES (1, '{{1,2},{3,4}}');
                CREATE TABLE constant (c int GENERATED ALWAYS AS (7) STORED);
                INSERT INTO derived (a, d) VALUES (1, 'x'); INSERT INTO constant DEFAULT VALUES;
                CREATE DOMAIN frame AS box; CREATE TYPE tag;
                CREATE FUNCTION tag_in(cstring) RETURNS tag LANGUAGE internal IMMUTABLE STRICT AS 'textin';
                CREATE FUNCTION tag_out(tag) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT AS 'textout';
                CREATE TYPE tag (INPUT = tag_in, OUTPUT = tag_out, LIKE = text, DELIMITER = ':');
                CREATE TABLE shapes (id int PRIMARY KEY, frames frame[], tag tag, tags tag[]);
                INSERT INTO shapes VALUES (1, '{(1,2),(3,4);NULL;(5,6),(7,8)}', 'a,b', '{a,b:"c:d":NULL}'), (2, '{}', 'c:d', '{a:b}');
                CREATE VIEW tagged AS SELECT id, tags, ARRAY[tag, tag] AS twice FROM shapes;
                CREATE TABLE orders (id int PRIMARY KEY)""", postgres.url("postgres"));
        cluster = TestCluster.ofPostgres(dir, postgres.url("postgres"));
        cluster.awaitPostgres();
    }

    @AfterAll
    static void down() throws IOException {
        try (TestPostgres _ = postgres) {
            cluster.close();
        }
    }

    @BeforeEach
    void connect() throws SQLException {
        source = cluster.source();
        live = cluster.mirror("live");
    }

    @AfterEach
    void disconnect() throws SQLException {
        source.close();
        live.close();
    }

    @Test
    void citextIgnoresCaseOnlyWhereItsOperatorsAreOnThePath() throws SQLException {
        assertSame("SELECT min(e), max(e) FROM t");
        for (String path : List.of("public", "public, ext")) {
            onBoth("SET search_path = " + path);
            assertSame(
                    "SELECT e = 'ab', e < 'aa', e IN ('ab', 'c'), e IS DISTINCT FROM 'ab', (e, id) = ('ab', 1) FROM t ORDER BY id",
                    "SELECT e = ANY (es), e = ANY ('{ab}'), e <> ALL (es), es = '{AB}', array_position(es, e) FROM t ORDER BY id",
                    "SELECT nullif(e, 'ab'), CASE e WHEN 'ab' THEN 1 END, (e, 1) IS DISTINCT FROM ('ab', 1) FROM t ORDER BY id",
                    "SELECT id FROM t WHERE e IN (SELECT e FROM t WHERE id = 1) ORDER BY id",
                    "SELECT count(*) FROM t a JOIN t b USING (e)",
                    "SELECT count(DISTINCT e) FROM t",
                    "TABLE exact",
                    "TABLE blind");
            assertSame("TABLE pairs", "TABLE cases");
        }
    }

    @Test
    void stringAggSortsCitextByCaseOnlyIfItsKeyIsTheArgumentItself() throws SQLException {
        assertSame(
                "SELECT string_agg(w, ',' ORDER BY w) FROM nicknames",
                "SELECT string_agg(w, ',' ORDER BY lower(w)) FROM nicknames");
    }

    @Test
    void aViewKeepsTheMinAndMaxOfCitextThatItsAuthorFound() throws SQLException {
        assertSame("TABLE extremes");
        onBoth("SET search_path = public, ext");
        assertSame("""
                SELECT min(w) OVER (ORDER BY n), max(w) OVER ()
                FROM t, unnest(es || '{B,a,NULL,c,D}') WITH ORDINALITY u(w, n) WHERE id = 1 ORDER BY n""");
    }

    @Test
    void theMinAndMaxOfPgCatalogTakeCitextAsText() throws SQLException {
        onBoth("SET search_path = public, ext");
        String words = " FROM t, unnest(es || '{B,a,c,D}') w WHERE id = 1";
        assertSame(
                "SELECT pg_catalog.min(w), pg_catalog.max(w), min(w), max(w)" + words,
                "SELECT DISTINCT pg_catalog.max(w) OVER () = 'C'" + words);
    }

    @Test
    void anArrayOfCitextGivesWayToOneOfText() throws SQLException {
        assertSame(
                "SELECT coalesce(es, ARRAY[id::text]) = '{ab}', pg_typeof(coalesce(es, '{}'::varchar[])) FROM t ORDER BY id",
                "SELECT es FROM t UNION SELECT ARRAY['AB'::text] ORDER BY 1");
    }

    @Test
    void anOperatorOfPgCatalogTakesCitextAsText() throws SQLException {
        onBoth("SET search_path = public, ext");
        assertSame(
                "SELECT e OPERATOR(pg_catalog.=) 'ab', e OPERATOR(=) 'ab', (e = 'ab') OPERATOR(pg_catalog.=) true FROM t ORDER BY id",
                "SELECT e OPERATOR(pg_catalog.=) ANY (es), (e, id) OPERATOR(pg_catalog.=) ('ab', 1) FROM t ORDER BY id",
                "SELECT e OPERATOR(pg_catalog.=) ANY (SELECT e FROM t WHERE id = 1) FROM t ORDER BY id");
    }

    @Test
    void aPreparedTextStillComparesWithAColumnThatBecameCitext() throws SQLException {
        change("CREATE TABLE people (id int PRIMARY KEY, email text); INSERT INTO people VALUES (1, 'Ab')");
        onBoth("SET search_path = public, ext");
        onBoth("PREPARE named AS SELECT count(*) FROM people WHERE email = $1");
        assertSame("EXECUTE named('Ab')");
        onBoth("PREPARE filled AS SELECT coalesce(email, $1), coalesce(email, $1) = 'ab' FROM people");
        assertSame("EXECUTE filled('x')");
        change("ALTER TABLE people ALTER email TYPE citext");
        awaitReadable("people");

        assertSame("EXECUTE named('Ab')", "EXECUTE named('ab')", "SELECT 'ab'::varchar = email FROM people");
        assertSame(
                "EXECUTE filled('x')",
                "SELECT pg_typeof(coalesce(email, ''::varchar)), greatest(email, 'aa'::text), ARRAY[email, id::text] FROM people",
                "SELECT email FROM people UNION SELECT 'ab'::text ORDER BY 1");
    }

    /** Last, since the views that name the type cannot be read for some seconds afterwards. */
    @Test
    @Order(Integer.MAX_VALUE)
    void citextMovesToAnotherSchemaAtTheCommit() throws SQLException {
        change("CREATE TABLE logins (id int PRIMARY KEY, e ext.citext); INSERT INTO logins VALUES (1, 'Ab')");
        String count = "SELECT count(*) FROM logins WHERE e = 'ab'";
        onBoth("SET search_path = public, renamed");
        changeAndStayThere("ALTER SCHEMA ext RENAME TO renamed", 2);
        assertSame(count);
        changeAndStayThere("ALTER EXTENSION citext SET SCHEMA public", 3);
        onBoth("SET search_path = public");
        assertSame(count);
    }

    /** At the commit's own position, which lacks what capture finds by its next look. */
    private void changeAndStayThere(String ddl, int mark) throws SQLException {
        change("BEGIN; %s; INSERT INTO logins VALUES (%d); COMMIT".formatted(ddl, mark));
        update(live, "RESET tidewater.as_of");
        List<String> position = rows(live, "SELECT _position FROM \"logins$changes\" WHERE id = " + mark);
        update(live, "SET tidewater.as_of = " + position.getFirst());
    }

    @Test
    void anArrayOfBoxesIsSplitAtSemicolons() throws SQLException {
        assertSame(
                "SELECT boxes, cardinality(boxes), boxes[1], boxes[2:3], to_json(boxes), boxes::text FROM t ORDER BY id",
                "SELECT typname, typdelim FROM pg_type WHERE typname IN ('box', '_box', 'point') ORDER BY oid");
    }

    @Test
    void aColumnThatNamesObjectsIsListedAndRefusedWhileTheOthersAreRead() throws SQLException {
        change("""
                CREATE TYPE target AS (r regclass); CREATE DOMAIN language AS regconfig;
                CREATE TABLE hooks (p regprocedure PRIMARY KEY, n int, who regrole NOT NULL, t target, l language[], acl aclitem[], m int);
                INSERT INTO hooks VALUES ('abs(int)', 1, 'postgres', ROW('t'), '{english}', '{postgres=r/postgres}', 2);
                CREATE VIEW hooked AS SELECT n, who FROM hooks""");
        awaitRow("SELECT n FROM hooks, hooked h(k)");

        assertSame(
                "SELECT count(*), sum(n), sum(m) FROM (TABLE hooks) h",
                "SELECT n FROM hooked",
                "SELECT attnum, attname, attnotnull FROM pg_attribute WHERE attrelid = 'hooks'::regclass AND attnum > 0 ORDER BY 1");
        assertRefused(
                "TABLE hooks",
                "SELECT h FROM hooks h",
                "SELECT n FROM hooks WHERE p IS NULL",
                "SELECT who FROM hooked",
                "SELECT tables[1] FROM t");
        for (String column : List.of("p", "who", "t", "l", "acl")) {
            assertRefused("SELECT %s::text FROM hooks".formatted(column));
        }
    }

    @Test
    void aCastToTextIsRefusedWhereTheStoredTextMayDiffer() throws SQLException {
        assertSame("SELECT span::text, concat(x) FROM t ORDER BY id");
        onBoth("SET IntervalStyle = iso_8601");
        assertRefused("SELECT span::text FROM t");
    }

    @Test
    void xmlHasLostTheDeclarationThatItsCastKeeps() {
        assertRefused("SELECT x::text FROM t");
    }

    @Test
    void moneyOfAnotherLocaleIsShownInTheSessions() throws SQLException {
        assertRefused("SELECT m FROM t", "SELECT m::text FROM t");
        onBoth("SET lc_monetary = 'C'");
        assertSame("SELECT m::text, ms::text, m::numeric, m = 1234.5::money FROM t ORDER BY id");
    }

    @Test
    void theQuarterOfANegativeIntervalIsThatOfTheSourcesRelease() throws SQLException {
        assertSame(
                "SELECT extract(quarter FROM i), date_part('quarter', i), extract(quarter FROM -i) FROM t ORDER BY id");
    }

    @Test
    void aPreparedParameterKeepsItsType() throws SQLException {
        onBoth("PREPARE ran AS SELECT count(*) FROM rates WHERE r = $1");
        onBoth("PREPARE waits AS SELECT count(*) FROM rates WHERE r = $1");
        assertSame("EXECUTE ran('0.1')");
        change("ALTER TABLE rates ALTER r TYPE float8");

        assertSame("EXECUTE ran('0.1')");
        assertRefused("EXECUTE waits('0.1')");
    }

    @Test
    void inIcebergsFeedAnOldDeleteLacksALaterColumnsDefault() throws SQLException {
        change("INSERT INTO orders VALUES (1), (2)");
        change("DELETE FROM orders WHERE id = 1; INSERT INTO orders VALUES (3)");
        change("ALTER TABLE orders ADD fee int DEFAULT 9");

        assertThat(withIcebergFeed("orders", """
                for test in "fee IS NULL", "fee = 9":
                    print(sorted((row["id"], row["_op"]) for row in feed.scan(test).to_arrow().to_pylist() if row["id"]))"""))
                .isEqualTo("[(1, 'delete')]\n[(1, 'insert'), (2, 'insert'), (3, 'insert')]\n");
    }

    @Test
    void oldEntriesOfTheFeedFollowATimestampThatGainsOrLosesItsZone() throws SQLException {
        // In Berlin, 02:30 was skipped in March and repeated in October.
        change("""
                CREATE TABLE zoned (id int PRIMARY KEY, a timestamp, "B c" timestamp(3), d timestamp, e timestamptz, f timestamp);
                INSERT INTO zoned SELECT id, t, t, t, t AT TIME ZONE 'UTC', t FROM unnest(
                  '{2026-03-29 02:30, 2026-03-29 03:10}'::timestamp[]) WITH ORDINALITY u(t, id);
                ALTER TABLE zoned ADD g timestamp DEFAULT '2026-07-01'""");
        change("""
                INSERT INTO zoned SELECT id + 2, t, t, t, t AT TIME ZONE 'UTC', t FROM unnest(
                  '{2026-10-25 02:30, 1800-01-01, infinity, NULL}'::timestamp[]) WITH ORDINALITY u(t, id)""");
        change("SET TimeZone = 'UTC'; ALTER TABLE zoned ALTER f TYPE timestamptz");
        change("""
                SET TimeZone = 'Europe/Berlin';
                ALTER TABLE zoned ALTER a TYPE timestamptz, ALTER g TYPE timestamptz,
                  ALTER COLUMN "B c" SET DATA TYPE timestamp with time zone USING "B c"::timestamp with time zone,
                  ALTER d TYPE timestamptz USING (d AT TIME ZONE 'Asia/Tokyo'), ALTER e TYPE timestamp USING e at time zone 'utc'""");
        awaitReadable("zoned");

        onBoth("SET TimeZone = 'UTC'");
        for (String test : List.of("true", "a < '2026-03-29 01:20'", "a > '2026-03-29 01:20'", "a IS NULL")) {
            String query = "SELECT concat_ws('|', id, a, \"B c\", d, e, f, g) FROM %s AND " + test + " ORDER BY id";
            assertThat(rows(live, query.formatted("\"zoned$changes\" WHERE _op = 'insert'")))
                    .as(test)
                    .isEqualTo(rows(source, query.formatted("zoned WHERE true")));
        }
    }

    @Test
    void andDoSoUnderOtherSpellingsOfTheCastButNoOtherExpression() throws SQLException {
        change("""
                CREATE TABLE spelled (id int PRIMARY KEY, a timestamp, b timestamp, c timestamp, d timestamp, e timestamp, f timestamp);
                INSERT INTO spelled SELECT 1, t, t, t, t, t, t FROM CAST('2026-07-01' AS timestamp) t""");
        change("""
                SET TimeZone = 'Europe/Berlin';
                ALTER TABLE spelled ALTER a TYPE timestamptz USING CAST(a AS timestamptz), ALTER b TYPE pg_catalog.timestamptz /* why */,
                  ALTER e TYPE timestamptz -- later, by a day
                    USING e + interval '1 day',
                  ALTER f TYPE timestamptz USING CAST(f AS timestamptz) + interval '1 day',
                  ALTER c TYPE timestamptz -- why
                  , ALTER d TYPE timestamptz -- why""");
        awaitReadable("spelled");

        onBoth("SET TimeZone = 'UTC'");
        String inserted = "SELECT %s FROM \"spelled$changes\" WHERE _op = 'insert'";
        assertThat(rows(live, inserted.formatted("a, b, c, d")))
                .isEqualTo(rows(source, "SELECT a, b, c, d FROM spelled"));
        assertThat(rowsOrState(inserted.formatted("e"))).containsExactly("22000");
        assertThat(rowsOrState(inserted.formatted("f"))).containsExactly("22000");
    }

    @Test
    void noExpressionPassesForAPlainCast() throws SQLException {
        String plain = "ALTER TABLE #_other ALTER c TYPE timestamptz; ";
        String tokyo = " TYPE timestamptz USING c AT TIME ZONE 'Asia/Tokyo'";
        List<String> known = List.of(
                "ALTER TABLE # ALTER c TYPE timestamptz USING \"c\"\nAT TIME ZONE 'Asia/Tokyo'",
                "DO $$ BEGIN ALTER TABLE # ALTER \"c\" TYPE timestamptz USING \"c\"\n AT TIME ZONE 'Asia/Tokyo'; END $$",
                "DO $$ BEGIN ALTER TABLE # ALTER \"c\" TYPE timestamptz USING \"c\"; END $$",
                "DO $$ BEGIN EXECUTE 'ALTER TABLE # ALTER c TYPE timestamptz'; END $$",
                "ALTER TABLE # ALTER c TYPE timestamptz USING (c), ADD d int",
                plain + "ALTER TABLE # ALTER c TYPE timestamptz USING (c::timestamptz)");
        List<String> doubtful = List.of(
                "ALTER TABLE # ALTER c TYPE timestamptz USING \"c\"\nAT TIME ZONE 'Etc/GMT-9'",
                "ALTER TABLE # ALTER c TYPE timestamptz USING \"c\"\n + interval '1 day', ADD d int",
                "DO $$ BEGIN ALTER TABLE # ALTER c TYPE timestamptz USING \"c\"\n + interval '1 day'; END $$",
                "ALTER TABLE # ALTER c TYPE timestamptz USING \"c\"\n -- ;\n AT TIME ZONE 'Asia/Tokyo'",
                "ALTER TABLE # ALTER c TYPE timestamptz USING (c, c + interval '1 day')::two_times #>> 1",
                "ALTER TABLE # ADD \"C\" timestamp DEFAULT '2020-01-01'; ALTER TABLE # ALTER c TYPE timestamptz USING \"C\"",
                plain + "ALTER TABLE # ALTER /* a /* b */ */ c" + tokyo,
                plain + "ALTER TABLE # ALTER c -- why\n SET /**/ DATA" + tokyo,
                plain + "ALTER TABLE # ALTER COLUMN\"c\"" + tokyo.strip(),
                plain + "ALTER TABLE # ALTER U&\"\\0063\"" + tokyo,
                "-- ALTER c TYPE timestamptz;\nALTER TABLE # ALTER c /**/" + tokyo);
        List<String> all = Stream.concat(known.stream(), doubtful.stream()).toList();
        change("""
                CREATE TYPE two_times AS (a timestamp, b timestamp);
                CREATE FUNCTION second_time(t two_times, int) RETURNS timestamp RETURN t.b;
                CREATE OPERATOR #>> (LEFTARG = two_times, RIGHTARG = int, FUNCTION = second_time)""");
        for (int i = 0; i < all.size(); i++) {
            update(source, """
                    CREATE TABLE cast% (id int PRIMARY KEY, c timestamp); CREATE TABLE cast%_other (c timestamp);
                    INSERT INTO cast% VALUES (1, '2026-07-01')""".replace("%", Integer.toString(i)));
        }
        cluster.awaitPostgres();
        onBoth("SET TimeZone = 'Europe/Berlin'");
        for (int i = 0; i < all.size(); i++) {
            update(source, all.get(i).replace("TABLE #", "TABLE cast" + i));
        }
        cluster.awaitPostgres();

        Map<String, List<String>> shown = new HashMap<>();
        Map<String, List<String>> right = new HashMap<>();
        for (int i = 0; i < all.size(); i++) {
            awaitReadable("cast" + i);
            shown.put(all.get(i), rowsOrState("SELECT c FROM \"cast%d$changes\" WHERE _op = 'insert'".formatted(i)));
            right.put(all.get(i), i < known.size() ? rows(source, "SELECT c FROM cast" + i) : List.of("22000"));
        }
        assertThat(shown).containsExactlyInAnyOrderEntriesOf(right);
    }

    @Test
    void norDoesTheCastOfAColumnWhoseNameDiffersInCase() throws SQLException {
        change("CREATE TABLE twins (id int PRIMARY KEY, n int, \"N\" int); INSERT INTO twins VALUES (1, 2, 3)");
        change("ALTER TABLE twins ALTER \"n\" TYPE bigint USING \"N\"::bigint");
        awaitReadable("twins");

        assertSame("TABLE twins");
    }

    @Test
    void theSourcesIdOfAnObjectIsNeverLookedUpInTheMirrorsCatalog() throws SQLException {
        change(
                "CREATE TABLE audit AS SELECT 1 AS id, 'orders'::regclass::oid AS relid, ARRAY['state'::regtype::oid] AS types");
        awaitReadable("audit");

        assertSame("TABLE audit", "SELECT id, 'audit'::regclass FROM audit");
        assertRefused(
                "SELECT relid::regclass FROM audit",
                "SELECT id FROM audit WHERE relid = 'orders'::regclass",
                "SELECT relname FROM audit JOIN pg_class ON oid = relid",
                "SELECT format_type(types[1], NULL) FROM audit");
    }

    @Test
    void anOldEntryIsConvertedByTheSourcesHistoryOfAZone() throws SQLException {
        change("CREATE TABLE births (id int PRIMARY KEY, born timestamp); INSERT INTO births VALUES (1, '1935-07-01')");
        change("SET TimeZone = 'Europe/Amsterdam'; ALTER TABLE births ALTER born TYPE timestamptz");
        awaitReadable("births");

        assertThat(rows(live, "SELECT extract(epoch FROM born) FROM \"births$changes\" WHERE _op = 'insert'"))
                .isEqualTo(rows(source, "SELECT extract(epoch FROM born) FROM births"));
    }

    @Test
    void everyUseOfAZoneFollowsTheSourcesRules() throws SQLException {
        String times =
                " FROM unnest('{1935-07-01 12:00Z,1960-07-01 23:30Z,2026-12-01 07:30Z,2500-01-01 07:30Z}'::timestamptz[]) at";
        for (String zone : List.of("America/Vancouver", "europe/amsterdam", "EET", "Africa/Casablanca")) {
            onBoth("SET TimeZone = 'GMT'");
            assertSame(
                    "SELECT to_char(at, 'TZ'), at AT TIME ZONE '%1$s', date_trunc('day', at, '%1$s')".formatted(zone)
                            + times,
                    "SELECT at AT TIME ZONE z, (at::timestamp || ' ' || z)::timestamptz" + times
                            + ", unnest(ARRAY['%s', 'UTC']) z ORDER BY at, z = 'UTC'".formatted(zone),
                    "SELECT timestamptz '2026-12-01 %1$s', make_timestamptz(1935, 7, 1, 0, 0, 0, '%1$s')"
                            .formatted(zone));
            onBoth("SET TimeZone = '%s'".formatted(zone));
            assertSame(
                    "SELECT at, at::date, at + interval '5 months', date_trunc('month', at), to_char(at, 'HH24 OF')"
                            + times,
                    "SELECT timestamptz '2026-12-01', current_setting('TimeZone')");
        }
    }

    @Test
    void anOldEntryOfTheFeedFailsIfAnUnrelatedTypeLacksItsValue() throws SQLException {
        change("CREATE TABLE unrelated (id int PRIMARY KEY, n text); INSERT INTO unrelated VALUES (1, 'abc')");
        change("ALTER TABLE unrelated ALTER n TYPE int USING length(n)");
        awaitReadable("unrelated");

        assertThat(rowsOrState("SELECT n FROM \"unrelated$changes\" WHERE _op = 'insert'"))
                .containsExactly("22000");
        assertThat(rows(live, "SELECT n FROM \"unrelated$changes\" WHERE _op = 'update'"))
                .isEqualTo(rows(source, "SELECT n FROM unrelated"));
    }

    @Test
    void theFeedOfAnEmptyTableOutlastsAChangeOfType() throws SQLException {
        change("""
                CREATE TABLE outbox (id int PRIMARY KEY, v numeric(10,2) NOT NULL, t text NOT NULL);
                INSERT INTO outbox VALUES (1, 12.34, 'a'); DELETE FROM outbox""");
        change("""
                ALTER TABLE outbox ALTER v TYPE numeric(12,4), ALTER t TYPE int USING length(t);
                INSERT INTO outbox VALUES (2, 1, 1)""");
        awaitReadable("outbox");

        assertSame("TABLE outbox");
        assertThat(rows(
                        live,
                        "SELECT concat_ws(' ', _op, id, v) FROM \"outbox$changes\" ORDER BY _position, _sequence"))
                .containsExactly("insert 1 12.3400", "delete 1", "insert 2 1.0000");
    }

    @Test
    void aRoutineThatFiredNoEventTriggerCountsFromItsCommit() throws SQLException {
        change("CREATE SCHEMA quiet; CREATE TABLE quiet.marks (id int PRIMARY KEY, a text, b varchar)");
        onBoth("SET search_path = quiet");
        List<Map.Entry<String, String>> steps = List.of(
                Map.entry("strpos(a, b)", "CREATE FUNCTION strpos(text, varchar) RETURNS int RETURN 7"),
                Map.entry("strpos(a, b)", "CREATE OR REPLACE FUNCTION strpos(text, varchar) RETURNS int RETURN 8"),
                Map.entry("a || b", "CREATE OPERATOR || (LEFTARG = text, RIGHTARG = varchar, FUNCTION = strpos)"),
                Map.entry("strpos(a, b)", "DROP FUNCTION strpos(text, varchar) CASCADE"));
        for (int id = 0; id < steps.size(); id++) {
            update(
                    source,
                    "SET event_triggers = off; %s; RESET event_triggers; INSERT INTO marks VALUES (%d, 'a', 'b')"
                            .formatted(steps.get(id).getValue(), id));
            awaitRow("SELECT id FROM quiet.marks WHERE id = " + id);
            String query =
                    "SELECT %s FROM marks WHERE id = 0".formatted(steps.get(id).getKey());
            if (query.contains("||")) {
                assertRefused(query);
                continue;
            }
            List<String> expected = rows(source, query);
            Eventually.until(query, () -> {
                SQLException failure = catchThrowableOfType(
                        SQLException.class, () -> assertThat(rows(live, query)).isEqualTo(expected));
                assertThat(failure == null || failure.getSQLState().equals("55000"))
                        .as("%s", failure)
                        .isTrue();
                return failure == null;
            });
        }
    }

    @Test
    void aRoutineOfTheSourcesOwnCountsFromItsCommit() throws SQLException {
        change("""
                CREATE SCHEMA late; CREATE SCHEMA aside; CREATE TYPE late.size AS ENUM ('s');
                CREATE TABLE late.marks (id int PRIMARY KEY, a text, b varchar, s late.size);
                CREATE FUNCTION late.own(text, varchar) RETURNS text RETURN 'own'; CREATE FUNCTION late.own(late.size) RETURNS text RETURN 'own';
                CREATE FUNCTION aside.upper(varchar) RETURNS text RETURN 'own'""");
        onBoth("SET search_path = late, moved");
        List<Map.Entry<String, String>> rivals = List.of(
                Map.entry("concat(a, b)", "CREATE FUNCTION concat(text, varchar) RETURNS text RETURN 'own'"),
                Map.entry("a || b", "CREATE OPERATOR || (LEFTARG = text, RIGHTARG = varchar, FUNCTION = own)"),
                Map.entry("s::text", "CREATE CAST (size AS text) WITH FUNCTION own(size)"),
                Map.entry("s::text", "ALTER TYPE size RENAME TO bulk"),
                Map.entry("upper(b)", "ALTER SCHEMA aside RENAME TO moved"),
                Map.entry("ltrim(a, b)", "ALTER FUNCTION own(text, varchar) RENAME TO ltrim"));
        for (int id = 0; id < rivals.size(); id++) {
            String row = "FROM late.marks WHERE id = " + id;
            update(source, rivals.get(id).getValue() + "; INSERT INTO marks VALUES (%d, 'a', 'b', 's')".formatted(id));
            awaitRow("SELECT id " + row);
            String query = "SELECT " + rivals.get(id).getKey() + " " + row;
            if (rivals.get(id).getKey().endsWith(")")) {
                assertSame(query);
            } else {
                assertRefused(query);
            }
        }

        update(source, "DROP FUNCTION concat(text, varchar), ltrim(text, varchar), own(bulk) CASCADE");
        Eventually.until(
                "the built-in ones answer again",
                () -> catchThrowableOfType(
                                SQLException.class, () -> rows(live, "SELECT concat(a, b), a || b, s::text FROM marks"))
                        == null);
    }

    @Test
    void oldEntriesOfTheFeedKeepTheirValuesInAWiderType() throws SQLException {
        // Each has its type, a value, and the types that it then takes.
        List<List<String>> columns = List.of(
                List.of("numeric(10,2)", "-12.34", "numeric(12,4)", "numeric"),
                List.of("numeric(10,2)", "-12.34", "numeric(30,4)", "numeric(32,4)"),
                List.of("numeric(30,2)", "-0.01", "numeric(50,3)", "numeric(60,5)"),
                List.of("int", "7", "bigint", "numeric(20,0)"),
                List.of("smallint", "9", "numeric(7,2)", "text"),
                List.of("char(2)", "é", "char(3)", "char(5)"),
                List.of("varchar(2)", "a", "char(4)", "text"),
                List.of("varchar(3)[]", "{a}", "varchar(9)[]", "text[]"),
                List.of("int[]", "{1,NULL}", "bigint[]", "numeric[]"),
                List.of("time(0)", "10:00", "time(3)", "time"),
                List.of("interval(0)", "1 day", "interval(3)", "interval"),
                List.of("date", "1969-07-20", "timestamp(0)", "timestamp"),
                List.of("date", "-infinity", "timestamp", "timestamp(6)"),
                List.of("time", "10:00:00.123456", "time(6)", "time"),
                List.of("interval", "1 day", "interval(6)", "interval"));
        IntFunction<String> each = step -> IntStream.range(0, columns.size())
                .mapToObj(i -> List.of("c%d %s", "'%2$s'", "ALTER c%d TYPE %s", "ALTER c%d TYPE %s")
                        .get(step)
                        .formatted(i, columns.get(i).get(step)))
                .collect(Collectors.joining(", "));
        change("CREATE TABLE widened (id int PRIMARY KEY, %s); INSERT INTO widened VALUES (1, %s)"
                .formatted(each.apply(0), each.apply(1)));
        change("ALTER TABLE widened ADD fee int DEFAULT 9; INSERT INTO widened (id, fee) VALUES (2, NULL)");
        for (int step = 2; step <= 3; step++) {
            change(
                    "INSERT INTO widened VALUES (%d, %s, 10); ALTER TABLE widened %s, ALTER fee TYPE numeric(2%1$d, %1$d)"
                            .formatted(step + 1, each.apply(1), each.apply(step)));
            awaitReadable("widened");
            String values = IntStream.range(0, columns.size())
                    .mapToObj(i -> ", c" + i)
                    .collect(Collectors.joining("", "format('%s', ROW(id, fee", "))"));
            for (String test : List.of(
                    "true",
                    "c0 = -12.34",
                    "c1 < 0",
                    "c3 = 7",
                    "c5 = 'é'",
                    "c11 < '1970-01-01'",
                    "c6 IS NULL",
                    "fee = 9")) {
                assertThat(rows(
                                live,
                                "SELECT %s FROM \"widened$changes\" WHERE _op = 'insert' AND %s ORDER BY id"
                                        .formatted(values, test)))
                        .as(test)
                        .isEqualTo(rows(source, "SELECT %s FROM widened WHERE %s ORDER BY id".formatted(values, test)));
            }
        }

        cluster.awaitPostgres();
        assertThat(withIcebergFeed("widened", """
                for row in sorted(feed.scan("c4 = '9.00'", ("id", "_op", "c0", "c1", "fee")).to_arrow().to_pylist(), key=lambda row: row["id"]):
                    if row["_op"] == "insert": print(row["id"], row["c0"], row["c1"], row["fee"])"""))
                .isEqualTo("1 -12.34 -12.3400 9.0000\n3 -12.34 -12.3400 10.0000\n4 -12.34 -12.3400 10.0000\n");
    }

    @Test
    void anOldNullOfTheFeedStaysOneInAWiderType() throws SQLException {
        change("CREATE TABLE nulled (id int PRIMARY KEY); INSERT INTO nulled VALUES (1), (2)");
        change("ALTER TABLE nulled ADD n numeric(10,2) DEFAULT 5, ADD c char(2) DEFAULT 'x'");
        change("UPDATE nulled SET n = NULL, c = NULL WHERE id = 1; DELETE FROM nulled WHERE id = 2");
        change("ALTER TABLE nulled ALTER n TYPE numeric(12,4), ALTER c TYPE text");
        awaitReadable("nulled");

        assertThat(rows(live, "SELECT DISTINCT format('%L %L', n, c) FROM \"nulled$changes\" WHERE _op <> 'insert'"))
                .containsExactly("NULL NULL");
    }

    @Test
    void aColumnThatIsHeldAsTextKeepsItsType() throws SQLException {
        change("""
                CREATE TABLE held (id int PRIMARY KEY, t timestamp, z timestamptz, f numeric(10,2), n numeric(10,2));
                INSERT INTO held VALUES (1, '2020-01-01', '2020-01-01', 9.5, 9), (2, 'infinity', '0044-03-15 BC', 10, 10), (3, NULL, NULL, NULL, NULL),
                  (4, '294276-12-31', '294276-12-30', 'NaN', 'NaN');
                CREATE VIEW held_late AS SELECT id, t FROM held WHERE t > '2025-01-01'""");
        assertSame("SELECT t, z FROM held WHERE id < 4 ORDER BY id", "SELECT t, z FROM held WHERE id = 1");
        for (String column : List.of("t", "z")) {
            assertThatThrownBy(() -> rows(live, "SELECT " + column + " FROM held"))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("22008"));
        }

        change("DELETE FROM held WHERE id = 4; ALTER TABLE held ALTER f TYPE float8, ALTER n TYPE bigint");
        awaitReadable("held");
        onBoth("SET TimeZone = 'Asia/Tokyo'");
        assertSame(
                "SELECT * FROM held ORDER BY n",
                "SELECT max(t), min(z), sum(f), max(n), pg_typeof(max(t)) FROM held",
                "SELECT id FROM held WHERE t > '2025-01-01' AND z < '2000-01-01' AND n = 10 AND f > 9.5",
                "SELECT z::date, count(*) FROM held GROUP BY 1 ORDER BY 1",
                "TABLE held_late");
    }

    @Test
    void theFeedOfAColumnThatWasHeldAsTextOutlastsWidenings() throws SQLException {
        change("""
                CREATE TABLE once (id int PRIMARY KEY, d timestamp, f numeric(10,2), s numeric(10,2), t timestamp, z timestamptz);
                INSERT INTO once VALUES (1, '294276-01-01', 'NaN', 'NaN', '294276-01-01', '294276-01-01')""");
        assertSame("SELECT id, f, s FROM once");
        change("""
                UPDATE once SET d = NULL, t = NULL, z = NULL;
                ALTER TABLE once ALTER d TYPE date, ALTER f TYPE real, ALTER s TYPE text""");
        awaitReadable("once");
        change("""
                INSERT INTO once VALUES (2, '2020-01-02', 1.5, '1.50', '2026-03-29 02:30:00.25', '2026-10-25 01:30+00'),
                  (3, 'infinity', 'NaN', 'x', '-infinity', '0044-03-15 BC')""");
        change("""
                SET TimeZone = 'Europe/Berlin';
                ALTER TABLE once ALTER d TYPE timestamp, ALTER f TYPE float8, ALTER s TYPE varchar(40),
                  ALTER t TYPE timestamptz, ALTER z TYPE timestamp""");
        awaitReadable("once");

        onBoth("SET TimeZone = 'UTC'");
        String query = "SELECT concat_ws('|', id, d, f, s, t, z) FROM %s AND id > 1 ORDER BY id";
        assertThat(rows(live, query.formatted("\"once$changes\" WHERE _op = 'insert'")))
                .isEqualTo(rows(source, query.formatted("once WHERE true")));
        assertSame("SELECT * FROM once ORDER BY id");
    }

    private static String withIcebergFeed(String table, String script) {
        return cluster.client(TestCluster.ROOT.resolve(".tools/lake/bin/python").toString(), "-c", """
                import os
                from pyiceberg.catalog.rest import RestCatalog
                catalog = RestCatalog("m", uri=os.environ["TIDEWATER_CATALOG_URI"], token=os.environ["TIDEWATER_CATALOG_TOKEN"])
                feed = catalog.load_table(("public", "%s$changes"))
                %s""".formatted(
                                table, script))
                .succeeded()
                .out();
    }

    @Test
    void theEdgesOfCharsAndIntervalsHaveTheirBinaryForms() throws SQLException {
        for (String columns : List.of("c, cs", "i, spans")) {
            String query = "(SELECT %s FROM edges ORDER BY id)".formatted(columns);
            assertThat(DialectIT.binaryCopy(live, query)).as(query).isEqualTo(DialectIT.binaryCopy(source, query));
        }
    }

    @Test
    void theStatementsOfOneMessageFormABlock() {
        String url = cluster.addresses().variables().get("TIDEWATER_LIVE_URL");
        assertThat(cluster.client(
                                "psql",
                                "-XAtq",
                                "-c",
                                "LOCK t IN ACCESS SHARE MODE; DECLARE c CURSOR FOR SELECT 7; FETCH c",
                                url)
                        .succeeded()
                        .out())
                .isEqualTo("7\n");
        assertThat(cluster.client("psql", "-X", "-c", "SELECT 1; SELECT 2", "-c", "DECLARE c CURSOR FOR SELECT 7", url)
                        .err())
                .contains("can only be used in transaction blocks");
    }

    @Test
    void aLockLeavesTheIsolationLevelOpen() throws SQLException {
        onBoth("BEGIN");
        onBoth("LOCK t IN ACCESS SHARE MODE");
        onBoth("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
        assertSame("SHOW transaction_isolation", "SELECT count(*) FROM t");
    }

    @Test
    void aZoneMayBeGivenAsAnInterval() throws SQLException {
        for (String zone : List.of(
                "'+05:30' HOUR TO MINUTE",
                "'-00:20' HOUR TO MINUTE",
                "'+00:00' HOUR TO MINUTE",
                "'-3' HOUR",
                "'2 hours'")) {
            onBoth("SET TIME ZONE INTERVAL " + zone);
            assertSame("SHOW TimeZone", "SELECT timestamptz '2024-01-01Z'::text");
        }
        assertRefused("SET TIME ZONE INTERVAL '1 second'");
    }

    @Test
    void aFeedCanBeOrderedByARenamedLabel() throws SQLException {
        change("INSERT INTO states VALUES (1, 'a'), (2, 'b')");
        change("ALTER TYPE state RENAME VALUE 'a' TO 'c'");
        assertThat(rows(live, "SELECT max(s) FROM \"states$changes\"")).containsExactly("b");

        change("ALTER TYPE state RENAME VALUE 'c' TO 'z'");
        change("ALTER TYPE state ADD VALUE 'first' BEFORE 'z'");
        change("ALTER TABLE states ADD note text; INSERT INTO states VALUES (3, 'first')");
        assertThat(rows(live, "SELECT s FROM \"states$changes\" WHERE s IS NOT NULL GROUP BY s ORDER BY s"))
                .containsExactly("first", "a", "c", "z", "b");
    }

    @Test
    void noAliasHidesGeneratedColumns() throws SQLException {
        assertSame("SELECT * FROM derived AS \"#copied\"");
    }

    @Test
    void aFunctionOfAnArrayTakesCitextBesideText() throws SQLException {
        assertSame(
                "SELECT array_append(ARRAY['a'::text], e) FROM t ORDER BY id",
                "SELECT array_position(es, 'ab'::text), array_position(ARRAY['ab'::text], e), array_remove(es, 'ab'::varchar) FROM t ORDER BY id",
                "SELECT pg_typeof(es || 'x'::text), pg_typeof(e || ARRAY['x'::varchar]), pg_typeof(e || es)::text, e || 'x', es || ARRAY['x'], array_replace(es, e, 'x'::text) FROM t ORDER BY id",
                "SELECT lag(e, 1, 'x'::text) OVER w, pg_typeof(lead('x'::text, 1, e) OVER w) FROM t WINDOW w AS (ORDER BY id) ORDER BY id");
        assertFailAlike("SELECT es @> ARRAY['ab'::text] FROM t", "SELECT ARRAY['ab'::text] && es FROM t");
    }

    @Test
    void anArrayOfSeveralDimensionsIsSelectedThroughASubquery() throws SQLException {
        assertSame("SELECT cells FROM (SELECT * FROM grids) g");
    }

    @Test
    void aDumpLeavesOutACollationWithRules() throws SQLException {
        change("""
                CREATE SCHEMA sorted;
                CREATE COLLATION sorted.ruled (provider = icu, locale = 'und', rules = '&b < a');
                CREATE COLLATION sorted.plain FROM "C";
                CREATE TABLE sorted.words (a text COLLATE sorted.ruled, b text COLLATE sorted.plain);
                INSERT INTO sorted.words VALUES ('a', 'a')""");
        awaitRow("SELECT a FROM sorted.words ORDER BY a, b");

        String url = cluster.addresses().variables().get("TIDEWATER_LIVE_URL");
        var dump = cluster.client(
                Programs.installed("postgresql-18") + "/pg_dump", "--verbose", "--schema-only", "--schema=sorted", url);

        assertThat(dump.out())
                .contains("CREATE COLLATION sorted.plain", "COLLATE sorted.ruled")
                .doesNotContain("CREATE COLLATION sorted.ruled");
        assertThat(dump.err()).contains("dumps leave out the collation sorted.ruled");
    }

    @Test
    void anOidvectorAsAnArrayStartsAtZero() throws SQLException {
        assertSame("SELECT '10 2'::oidvector::oid[], ('10 2'::oidvector::oid[])[0]");
        assertSame("SELECT '10'::oidvector::oid[] = '{10}'");
    }

    @Test
    void aShorterOidvectorComesFirst() throws SQLException {
        assertSame(
                "SELECT '10'::oidvector < '9 1'::oidvector, '10'::int2vector < '9 1'::int2vector",
                "SELECT v::text, v < '9 1', v = '10', greatest(v, '11')::text FROM (SELECT x::oidvector AS v FROM unnest(ARRAY['9 1', '10', '', NULL, '2 3']) x) s ORDER BY v");
    }

    @Test
    void anInt2vectorHasNoUnderscores() throws SQLException {
        assertFailAlike(
                "SELECT '1_0'::int2vector", "SELECT '0x1'::int2vector", "SELECT (id || '_0')::int2vector FROM t");
        assertSame("SELECT '1 010'::int2vector, (id || ' 2')::int2vector, '{1_0}'::int2[] FROM t ORDER BY id");
    }

    @Test
    void aCopyOfATableHasAllColumnsButTheGeneratedOnesEvenIfThatIsNone() {
        String url = cluster.addresses().variables().get("TIDEWATER_LIVE_URL");
        for (String table : List.of("derived", "bare", "constant")) {
            for (String options : List.of("", "(FORMAT csv, HEADER)")) {
                String copy = "COPY %s TO STDOUT %s".formatted(table, options);
                assertThat(postgres.client("psql", "-X", "-c", copy, url))
                        .as(copy)
                        .isEqualTo(postgres.client("psql", "-X", "-c", copy, postgres.url("postgres")));
            }
        }
    }

    @Test
    void theInformationSchemaNamesGeneratedColumns() throws SQLException {
        assertSame("""
                SELECT column_name, is_generated, generation_expression FROM information_schema.columns
                WHERE table_name = 'derived' ORDER BY ordinal_position""");
    }

    @Test
    void arraysOfTheSourcesOwnTypesHaveTheirDelimiters() throws SQLException {
        assertSame(
                "SELECT cardinality(frames), frames[1], frames[2:3], cardinality(tags), tags[1], tags[2], tags || tag FROM shapes ORDER BY id",
                "SELECT array_agg(tag ORDER BY id) FROM shapes",
                "SELECT cardinality(tags), twice, twice[1] FROM tagged ORDER BY id",
                "SELECT typname, typdelim FROM pg_type WHERE typname IN ('tag', '_tag', 'frame', '_frame') ORDER BY 1");
    }

    @Test
    void theTextOfANumberMayHaveUnderscores() throws SQLException {
        assertSame(
                "SELECT '1_000'::text::int",
                "SELECT ' -0x8000 '::int2, '0o1_7'::int8, '+0B_11'::int, '1_0.2_5e1_0'::numeric, '0xFFFFFFFFFFFFFFFFF'::numeric",
                "SELECT '{1_0,0x1e}'::int[], (id || '_0')::numeric(5, 1), ('0x' || id)::int8, '010'::oid, ('0x1' || id)::oid FROM t ORDER BY id",
                "SELECT 1_000, -0x8000_0000, pg_typeof(0x80000000), 0o17 + 0b1, 1_0.5e0_1, .5_5 FROM t WHERE id = '0b1' LIMIT 1_0");
        onBoth("PREPARE spelled(int, numeric) AS SELECT $1, $2");
        assertSame("EXECUTE spelled('1_000', '0xff')");
        for (String bad : List.of("_1", "1_", "1__0", "0x", "0x1_", "0b2", "1_.5", "1._5", "1e_1")) {
            assertThatThrownBy(() -> rows(live, "SELECT '%s'::numeric".formatted(bad)), bad)
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("22P02"));
        }
    }

    @Test
    void rangesAndParametersSpellNumbersAsTheSourceDoes() throws SQLException {
        assertSame(
                "SELECT '[1_000,0x1000]'::int4range, '(,1_0.5)'::numrange, '{empty,\"[0b1,1_0)\"}'::int8range[]",
                "SELECT ('[' || id || '_0,)')::int8range, '010'::regclass::oid FROM t ORDER BY id");
        onBoth("PREPARE within(int[], numeric[], text, oid, oid, oid[]) AS SELECT $1, $2, $3::int4range, $4, $5, $6");
        assertSame("EXECUTE within('{1_0,NULL}', '{0xff,NaN}', '[1_0,2_0)', '010', '0x10', '{010,10}')");
    }

    @Test
    void aTypeIsReadFromItsNumber() throws SQLException {
        assertSame("SELECT '23'::oid::regtype");
        assertSame(
                "SELECT '23'::regtype, '-'::regtype::oid, '1'::regtype, '{23,text}'::regtype[]",
                "SELECT x::regtype FROM (VALUES (1, '25'), (2, 'int'), (3, '-'), (4, NULL)) v(id, x) ORDER BY id",
                "SELECT '11'::regnamespace, '-'::regnamespace, '1'::regnamespace, '-'::regclass::oid");
        assertFailAlike("SELECT '4294967296'::regtype", "SELECT '4294967296'::regclass");
    }

    @Test
    void allNamesAreQuotedIfTheSessionAsks() throws SQLException {
        change("""
                CREATE VIEW spelt AS SELECT id AS zone, id::float8 AS double, e::varchar(3) AS varying, EXTRACT(year FROM i) AS year,
                  'a b'::text, i::interval day to second, now()::timestamp(2), substring(e FROM 2), true AS "Yes" FROM t WHERE id > 1""");
        onBoth("SET quote_all_identifiers = on");

        assertSame(
                "SELECT quote_ident('a'), format('%I %s', 'b', 'c'), 't'::regclass, 'ext'::regnamespace, 'state[]'::regtype, pg_typeof(e) FROM t",
                "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'spelt'::regclass AND attnum > 0 ORDER BY attnum");
        onBoth("SET search_path = ''");
        assertSame(
                "SELECT pg_get_viewdef('public.spelt'::regclass)",
                "SELECT pg_get_constraintdef(oid), pg_get_indexdef(conindid) FROM pg_constraint WHERE conname = 'states_pkey'");
    }

    @Test
    void aRoutineOfTheSourcesOwnIsNeverTakenForABuiltInOne() throws SQLException {
        change("""
                CREATE SCHEMA own; CREATE EXTENSION hstore SCHEMA own; CREATE EXTENSION intarray SCHEMA own;
                CREATE TYPE prio AS ENUM ('lo', 'hi'); CREATE DOMAIN own.day AS date;
                CREATE TABLE jobs (id int PRIMARY KEY, a text, b varchar(9), d date, p prio, x numeric, ns int[]);
                INSERT INTO jobs VALUES (1, 'a', NULL, '2026-01-05', 'lo', 2.5, '{1}');
                CREATE FUNCTION own.concat(text, varchar) RETURNS text RETURN $1 || $2;
                CREATE FUNCTION own.date_trunc(text, own.day, int = 0) RETURNS date RETURN $2;
                CREATE FUNCTION own.round(float8, int) RETURNS int RETURN 0;
                CREATE FUNCTION own.btrim(varchar) RETURNS text RETURN 'own';
                CREATE FUNCTION own.substring(varchar, int) RETURNS text RETURN 'own';
                CREATE FUNCTION own.upper(text) RETURNS text RETURN 'own';
                CREATE FUNCTION own.concat_ws(text, VARIADIC int[]) RETURNS text RETURN 'own';
                CREATE FUNCTION own.alike(varchar, varchar) RETURNS bool RETURN true;
                CREATE OPERATOR own.|| (LEFTARG = text, RIGHTARG = varchar, FUNCTION = own.concat);
                CREATE OPERATOR own.= (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = own.alike);
                CREATE FUNCTION own.caption(prio) RETURNS text RETURN 'own'; CREATE CAST (prio AS text) WITH FUNCTION own.caption;
                CREATE FUNCTION own.as_json(prio) RETURNS json RETURN '1'::json; CREATE CAST (prio AS json) WITH FUNCTION own.as_json""");
        Eventually.until(
                "the routines are known",
                () -> catchThrowableOfType(SQLException.class, () -> rows(live, "SELECT p::text FROM jobs")) != null);
        String[] overloaded = Stream.of("concat(a, b)", "round(id, 1)", "concat_ws('-', id, 2)")
                .map("SELECT %s FROM jobs"::formatted)
                .toArray(String[]::new);
        String[] rivalled = Stream.of(
                        "date_trunc('month', d)",
                        "a || b",
                        "b = 'x'",
                        "b IN ('x', 'y')",
                        "b IN (SELECT b FROM jobs)",
                        "b = ANY (ARRAY[b])",
                        "nullif(b, b)",
                        "CASE b WHEN b THEN 1 END",
                        "b IS DISTINCT FROM b",
                        "(SELECT count(*) FROM jobs JOIN jobs j USING (b))")
                .map("SELECT %s FROM jobs"::formatted)
                .toArray(String[]::new);

        assertSame(rivalled);
        assertSame(overloaded);
        assertRefused(
                "SELECT p::text FROM jobs",
                "SELECT ARRAY[p]::text[] FROM jobs",
                "SELECT a || p FROM jobs",
                "SELECT to_json(jobs) FROM jobs");
        onBoth("SET search_path = public, own");
        assertRefused(rivalled);
        assertSame(overloaded);
        assertSame(
                "SELECT b IS DISTINCT FROM NULL, trim(a::varchar), substring(a::varchar FROM 1) FROM jobs",
                "SELECT concat(id, a), concat(p), pg_catalog.concat(a, b), a OPERATOR(pg_catalog.||) b, a || 'x', 'x' || 'y', upper(a) FROM jobs",
                "SELECT round(x, 1), date_trunc('day', d::timestamp), concat_ws('-', a), a = 'a', 'x' = 'y', ns @> '{1}', id::text FROM jobs ORDER BY p");
        onBoth("SET search_path = own, pg_catalog, public");
        assertSame("SELECT upper(a) FROM jobs");
    }

    private void change(String sql) throws SQLException {
        update(source, sql);
        cluster.awaitPostgres();
    }

    private List<String> rowsOrState(String query) {
        try {
            return rows(live, query);
        } catch (SQLException e) {
            return List.of(e.getSQLState());
        }
    }

    private void awaitReadable(String table) {
        awaitRow("TABLE " + table);
    }

    private void awaitRow(String query) {
        String url = cluster.addresses().variables().get("TIDEWATER_LIVE_URL");
        Eventually.until(
                query + " gives a row",
                () -> !cluster.client("psql", "-XAt", "-c", query, url).out().isEmpty());
    }

    private void onBoth(String sql) throws SQLException {
        update(source, sql);
        update(live, sql);
    }

    private void assertSame(String... queries) throws SQLException {
        for (String query : queries) {
            assertThat(rows(live, query)).as(query).isEqualTo(rows(source, query));
        }
    }

    private void assertFailAlike(String... queries) {
        for (String query : queries) {
            SQLException theirs = catchThrowableOfType(SQLException.class, () -> rows(source, query));
            assertThatThrownBy(() -> rows(live, query), query)
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            e -> assertThat(e.getSQLState()).as(query).isEqualTo(theirs.getSQLState()));
        }
    }

    private void assertRefused(String... queries) {
        for (String query : queries) {
            assertThatThrownBy(() -> rows(live, query), query)
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("0A000"));
        }
    }
}
