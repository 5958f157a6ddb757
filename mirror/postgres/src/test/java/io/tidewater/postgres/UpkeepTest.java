package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Routine DDL needs no new copy, and what only looks like it still gets one. */
@Slow
class UpkeepTest extends OnEachVersion {
    @ParameterizedTest
    @ValueSource(strings = {", PRIMARY KEY (at, id)", ""})
    void partitionsGoWithoutACopy(String key) throws IOException {
        rig.sql("""
                CREATE TABLE t (id int, at timestamptz, v text%s) PARTITION BY RANGE (at);
                CREATE TABLE old PARTITION OF t FOR VALUES FROM (MINVALUE) TO ('2026-01-02 00:00+05');
                CREATE TABLE mid PARTITION OF t FOR VALUES FROM ('2026-01-02 00:00+05') TO ('2026-01-03') PARTITION BY HASH (id);
                CREATE TABLE mid0 PARTITION OF mid FOR VALUES WITH (MODULUS 2, REMAINDER 0);
                CREATE TABLE mid1 PARTITION OF mid FOR VALUES WITH (MODULUS 2, REMAINDER 1);
                CREATE TABLE new PARTITION OF t FOR VALUES FROM ('2026-01-03') TO ('2026-01-04');
                CREATE TABLE next PARTITION OF t FOR VALUES FROM ('2026-01-04') TO ('2026-01-05');
                CREATE TABLE last PARTITION OF t FOR VALUES FROM ('2026-01-05') TO ('2026-01-06');
                INSERT INTO t SELECT i, timestamptz '2026-01-01' + i * interval '1 h', i FROM generate_series(0, 95) i
                """.formatted(key));
        rig.start();
        assertKept(
                "DROP TABLE last",
                "SET TimeZone = 'Asia/Kolkata'; INSERT INTO t VALUES (-1, '-infinity'); SET TimeZone = 'UTC'",
                "DROP TABLE old");
        assertKept(
                "TRUNCATE next; INSERT INTO t VALUES (72, '2026-01-04', 'again'); ALTER TABLE t ADD n int DEFAULT 1");
        rig.sql("DELETE FROM t WHERE id = 50");
        rig.settled();
        rig.stopCapture();
        rig.sql("INSERT INTO t VALUES (1, '2026-01-03 12:00')", "ALTER TABLE t DETACH PARTITION new CONCURRENTLY");
        int id = id(rig.published());
        rig.startCapture();
        assertThat(id(rig.assertMirrored())).isEqualTo(id);
        assertKept("DROP TABLE mid");
    }

    @ParameterizedTest
    @ValueSource(strings = {", PRIMARY KEY (id)", ""})
    void aMirroredTableIsAttachedWithoutACopy(String key) {
        rig.sql("""
                CREATE TABLE t (id int, v text, n int%s) PARTITION BY RANGE (id);
                CREATE TABLE t0 PARTITION OF t FOR VALUES FROM (0) TO (10); INSERT INTO t VALUES (1, 'a', 1)
                """.formatted(key));
        rig.start();
        assertKept(
                "CREATE TABLE t1 (gone int, v text, id int NOT NULL); INSERT INTO t1 VALUES (0, 'b', 11), (0, NULL, 12)",
                "ALTER TABLE t1 DROP gone, ADD n int DEFAULT 5",
                "ALTER TABLE t ATTACH PARTITION t1 FOR VALUES FROM (10) TO (20); UPDATE t SET n = 6 WHERE id = 11",
                "CREATE TABLE t2 (LIKE t) PARTITION BY LIST (id); CREATE TABLE t21 PARTITION OF t2 DEFAULT",
                "INSERT INTO t2 VALUES (21, 'c', 7)",
                "ALTER TABLE t ATTACH PARTITION t2 FOR VALUES FROM (20) TO (30)",
                "TRUNCATE t1");
        rig.sql(
                "CREATE TABLE t3 (LIKE t); INSERT INTO t3 VALUES (31)",
                "INSERT INTO t3 VALUES (32); ALTER TABLE t ATTACH PARTITION t3 DEFAULT");
        rig.assertMirrored();
        rig.sql("ALTER TABLE t DETACH PARTITION t2; ALTER TABLE t ATTACH PARTITION t2 FOR VALUES FROM (20) TO (30)");
        rig.assertMirrored();
    }

    /** Seeded upkeep of lists within ranges, with defaults and nulls, against what PostgreSQL has after each step. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void randomUpkeepMatchesTheSource(int seed) {
        var random = new Random(seed);
        List<String> ranges = List.of(
                "FOR VALUES FROM (-5) TO (0)",
                "FOR VALUES FROM (0) TO (2.5)",
                "FOR VALUES FROM (4) TO (MAXVALUE)",
                "DEFAULT");
        List<String> lists = List.of(
                "FOR VALUES IN ('it''s', 'a, b)')",
                "FOR VALUES IN (NULL, 'NULL')",
                "FOR VALUES IN ('\\', '')",
                "DEFAULT");
        rig.sql("CREATE TABLE t (n numeric(%d, 1), s text) PARTITION BY RANGE (n)".formatted(seed * 15));
        for (int r = 0; r < ranges.size(); r++) {
            rig.sql("CREATE TABLE r%d PARTITION OF t %s PARTITION BY LIST (s)".formatted(r, ranges.get(r)));
        }
        rig.sql("""
                CREATE FUNCTION fill() RETURNS void LANGUAGE plpgsql AS $$ DECLARE r t; BEGIN
                  FOR r IN SELECT * FROM unnest('{-6,-5,-0.1,0,2.4,2.5,4,99,NULL}'::numeric[]) n,
                    unnest(ARRAY['it''s', 'a, b)', 'NULL', NULL, '\\', '', 'other']) s
                  LOOP BEGIN INSERT INTO t SELECT r.*; EXCEPTION WHEN check_violation THEN END; END LOOP;
                END $$""");
        rig.start();
        for (int round = 0; round < 10; round++) {
            List<String> present = new ArrayList<>();
            for (int r = 0; r < ranges.size(); r++) {
                for (int l = 0; l < lists.size(); l++) {
                    if (random.nextInt(4) > 0) {
                        present.add("r%dl%d".formatted(r, l));
                        rig.sql("CREATE TABLE r%1$dl%2$d PARTITION OF r%1$d %3$s".formatted(r, l, lists.get(l)));
                    }
                }
            }
            rig.sql("SELECT fill()");
            List<String> dropped =
                    present.stream().filter(_ -> random.nextBoolean()).toList();
            assertKept(present.stream()
                    .map(name -> dropped.contains(name)
                            ? List.of(
                                            "DROP TABLE #",
                                            "TRUNCATE #; DROP TABLE #",
                                            "ALTER TABLE @ DETACH PARTITION #; DROP TABLE #")
                                    .get(random.nextInt(3))
                                    .replace("#", name)
                                    .replace("@", name.substring(0, 2))
                            : random.nextInt(4) == 0 ? "TRUNCATE " + name : "SELECT")
                    .collect(Collectors.joining("; ")));
            rig.sql("DROP TABLE IF EXISTS " + String.join(", ", present));
        }
        assertKept();
    }

    @ParameterizedTest
    @ValueSource(strings = {", PRIMARY KEY (n, s, u, i)", ""})
    void hashPartitionsAndRangesOfSeveralColumnsGoWithoutACopy(String key) {
        rig.sql("""
                CREATE TABLE t (n bigint, s text, u uuid, i smallint%s) PARTITION BY HASH (n, s);
                CREATE TABLE h0 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 0) PARTITION BY RANGE (i, n);
                CREATE TABLE h1 PARTITION OF t FOR VALUES WITH (MODULUS 4, REMAINDER 1);
                CREATE TABLE h3 PARTITION OF t FOR VALUES WITH (MODULUS 4, REMAINDER 3) PARTITION BY HASH (u, i);
                CREATE TABLE r1 PARTITION OF h0 FOR VALUES FROM (-2, MINVALUE) TO (0, 5);
                CREATE TABLE r2 PARTITION OF h0 FOR VALUES FROM (1, -5) TO (2, MAXVALUE);
                CREATE TABLE r3 PARTITION OF h0 DEFAULT;
                CREATE TABLE u0 PARTITION OF h3 FOR VALUES WITH (MODULUS 3, REMAINDER 0);
                CREATE TABLE u1 PARTITION OF h3 FOR VALUES WITH (MODULUS 3, REMAINDER 1);
                CREATE TABLE u2 PARTITION OF h3 FOR VALUES WITH (MODULUS 3, REMAINDER 2);
                INSERT INTO t SELECT (g %% 21 - 10) * CASE WHEN g %% 2 = 0 THEN 1 ELSE 12345678901 END,
                  left(md5(g::text), g %% 31) || left('é', g %% 2), md5(g::text)::uuid, g %% 8 - 4 FROM generate_series(1, 2000) g
                """.formatted(key));
        if (key.isEmpty()) {
            rig.sql("INSERT INTO t SELECT nullif(n, 0), nullif(s, ''), NULL, nullif(i, 1) FROM t");
        }
        rig.start();
        assertKept("TRUNCATE r3, u1");
        assertKept("DROP TABLE r1", "ALTER TABLE t DETACH PARTITION h1");
        assertKept("DROP TABLE u0, r2");
    }

    @ParameterizedTest
    @ValueSource(strings = {", PRIMARY KEY (id)", ", PRIMARY KEY (id, m)", ""})
    void aRenamedLabelNeedsNoCopyEvenBesideAnOpenWriter(String key) throws SQLException {
        rig.sql("""
                CREATE TYPE mood AS ENUM ('sad', 'ok', 'glad'); CREATE TYPE other AS ENUM ('sad');
                CREATE TABLE t (id int, m mood, was mood, o other DEFAULT 'sad'%s);
                INSERT INTO t VALUES (1, 'sad', 'ok'), (2, 'ok', 'sad'), (3, 'glad', NULL), (4, 'sad', 'sad')
                """.formatted(key));
        rig.start();
        try (Connection open = rig.connect()) {
            open.createStatement()
                    .execute("BEGIN; INSERT INTO t VALUES (5, 'sad', 'ok'); UPDATE t SET was = 'glad' WHERE id = 1");
            assertKept("ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'");
            open.createStatement().execute("COMMIT");
        }
        assertKept("DELETE FROM t WHERE id = 4");
        assertKept("ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'");
        if (key.endsWith("(id)")) {
            assertKept("ALTER TYPE mood RENAME VALUE 'blue' TO 'low'; ALTER TYPE mood RENAME VALUE 'fine' TO 'so-so'");
        }
        Snapshot mirror = rig.settled();
        FeedReplay.assertLeadsToTable(mirror, MirrorRig.table(mirror, "t"));
    }

    @Test
    void whatTheMirrorCannotTellApartIsCopiedAgain() {
        rig.sql("""
                CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
                CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (10); CREATE TABLE t2 PARTITION OF t DEFAULT;
                CREATE TABLE h (id numeric PRIMARY KEY) PARTITION BY HASH (id);
                CREATE TABLE h0 PARTITION OF h FOR VALUES WITH (MODULUS 2, REMAINDER 0);
                CREATE TABLE h1 PARTITION OF h FOR VALUES WITH (MODULUS 2, REMAINDER 1);
                CREATE TABLE e (id int) PARTITION BY LIST ((id % 2));
                CREATE TABLE e0 PARTITION OF e FOR VALUES IN (0); CREATE TABLE e1 PARTITION OF e DEFAULT;
                INSERT INTO t SELECT generate_series(1, 20); INSERT INTO h TABLE t; INSERT INTO e TABLE t""");
        rig.start();
        rig.sql("DROP TABLE h0; TRUNCATE e1", "INSERT INTO t VALUES (0); DROP TABLE t1");
        rig.assertMirrored();
    }

    @Test
    void aLargeTransactionMayDropAndRefillPartitions() {
        rig.sql("""
                CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF t DEFAULT;
                CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (5000); INSERT INTO t SELECT generate_series(0, 9999)""");
        rig.start();
        assertKept(
                "INSERT INTO t SELECT generate_series(10000, 19999); DROP TABLE t1; INSERT INTO t SELECT generate_series(0, 2999)");
        rig.sql("CREATE TABLE t2 PARTITION OF t FOR VALUES FROM (-9999) TO (0)");
        rig.sql("INSERT INTO t SELECT generate_series(-9999, -1); DROP TABLE t2");
        rig.assertMirrored();
    }

    @Test
    void anOlderDescriptionIsNotTakenForADetach() throws SQLException {
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY LIST (id); CREATE TABLE t1 (LIKE t INCLUDING ALL)");
        rig.start();
        try (Connection slow = rig.connect()) {
            slow.createStatement().execute("BEGIN; SET CONSTRAINTS ALL IMMEDIATE; GRANT SELECT (n) ON t TO PUBLIC");
            rig.sql(
                    "SET lock_timeout = '20s'",
                    "ALTER TABLE t ATTACH PARTITION t1 FOR VALUES IN (1)",
                    "INSERT INTO t VALUES (1, 2)");
            slow.createStatement().execute("COMMIT");
        }
        rig.assertMirrored();
    }

    @Test
    void widerTypesAndARebuiltKeyNeedNoCopy() {
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY, s smallint, r real, v text)",
                "INSERT INTO t VALUES (1, -2, 0.1, 'né '), (2, NULL, NULL, NULL); ALTER TABLE t ADD d int DEFAULT 7");
        rig.start();
        assertKept(
                "ALTER TABLE t ALTER id TYPE bigint, ALTER r TYPE float8; INSERT INTO t (id) VALUES (1e10)",
                "ALTER TABLE \"t\" ALTER COLUMN \"s\" TYPE integer USING \"s\"::integer;",
                "DO $$ BEGIN ALTER TABLE t ALTER d TYPE int8; END $$",
                "ALTER TABLE t ALTER v TYPE varchar",
                "ALTER TABLE t ALTER v TYPE varchar(9)",
                "CREATE UNIQUE INDEX fresh ON t (id)",
                "ALTER TABLE t DROP CONSTRAINT t_pkey; ALTER TABLE t ADD PRIMARY KEY USING INDEX fresh",
                "UPDATE t SET s = 100000 WHERE id = 1",
                "REINDEX TABLE CONCURRENTLY t");
    }

    @Test
    void aChangeOfTypeThatChangesValuesIsNotMistakenForWidening() {
        rig.sql("""
                CREATE TABLE t (id int PRIMARY KEY, a int, b int, c int, d int, v text, at timestamp, n numeric(50, 2));
                INSERT INTO t VALUES (1, 2, 3, 4, 5, 'ab   ', '2026-01-01 00:00:00.7', 1.55);
                CREATE FUNCTION f() RETURNS void LANGUAGE sql AS 'ALTER TABLE t ALTER d TYPE bigint USING 0'""");
        rig.start();
        for (String change : List.of(
                "ALTER TABLE t ALTER a TYPE bigint USING a::bigint + 1",
                "ALTER TABLE t ALTER b TYPE bigint -- ALTER a TYPE bigint\n USING a::bigint",
                "ALTER TABLE t ALTER c TYPE bigint, ADD e int DEFAULT 6",
                "SELECT f() /* ALTER TABLE */",
                "ALTER TABLE t ALTER v TYPE varchar(3)",
                "ALTER TABLE t ALTER at TYPE timestamp(0)",
                "ALTER TABLE t ALTER n TYPE numeric(60, 1)")) {
            rig.sql(change);
            rig.assertMirrored();
        }
    }

    private void assertKept(String... transactions) {
        int before = id(rig.settled());
        rig.sql(transactions);
        assertThat(id(rig.assertMirrored()))
                .as("the table's id after %s", List.of(transactions))
                .isEqualTo(before);
    }

    private static int id(Snapshot mirror) {
        TableSchema table = MirrorRig.table(mirror, "t");
        return table.id();
    }
}
