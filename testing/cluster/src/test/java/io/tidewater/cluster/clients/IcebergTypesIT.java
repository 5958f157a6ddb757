package io.tidewater.cluster.clients;

import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import io.tidewater.base.Json;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.TestPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An engine gets a column in a type that computes as the source's does, or an error that names it. */
class IcebergTypesIT {
    @Test
    void numbersAreNumbersAndStandInsHaveAnotherName(@TempDir Path dir) throws Exception {
        try (var postgres = TestPostgres.start(18);
                Connection source = postgres.connect("postgres")) {
            update(source, """
                    CREATE TABLE prices (id int PRIMARY KEY, amount numeric, wide numeric(65,30), code char(4));
                    INSERT INTO prices VALUES (1, 3.5, 1, 'ab'), (2, 997.5, 0.25, 'abcd'), (3, 1050, NULL, NULL);
                    CREATE TABLE many (amount numeric PRIMARY KEY);
                    INSERT INTO many SELECT g / 2.0 FROM generate_series(-5, 99999) g;
                    CREATE TABLE mended (id int PRIMARY KEY, amount numeric, due date);
                    INSERT INTO mended SELECT g, 'NaN', 'infinity' FROM generate_series(1, 2) g;
                    CREATE TABLE fees (id int PRIMARY KEY); INSERT INTO fees VALUES (1);
                    CREATE TYPE urgency AS ENUM ('low', 'high'); CREATE TYPE pair AS (a int, b int); CREATE DOMAIN clock AS time;
                    CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
                    CREATE TABLE unlike AS SELECT time '10:00' AS a, clock '10:00' AS b, urgency 'low' AS c, jsonb '1.0' AS d,
                      int4range(9, 10) AS e, ARRAY[9] AS f, pair '(1,2)' AS g, macaddr '08002b010203' AS h, point '(1,2)' AS i,
                      text 'a' COLLATE caseless AS j, varchar 'a' COLLATE "en-x-icu" AS k, B'10' AS l, timetz '10:00+02' AS m;
                    CREATE TABLE alike AS SELECT true AS a, 1::int2 AS b, 2::int8 AS c, 0.5::real AS d, 0.25::float8 AS e,
                      1.50::numeric(4,2) AS f, text 'a' AS g, varchar 'b' COLLATE "C" AS h, bytea 'c' AS i, date '2027-01-04' AS j,
                      timestamp '2027-01-04 10:00' AS k, json '[1]' AS l;
                    CREATE TABLE odd (id int PRIMARY KEY, amount numeric, due date, wait interval);
                    INSERT INTO odd VALUES (1, 1.5, '2027-01-04', '1 day'), (2, 1e38, '-infinity', '2 hours')""");
            try (var cluster = TestCluster.ofPostgres(dir, postgres.url("postgres"))) {
                update(
                        source,
                        "INSERT INTO prices VALUES (4, -0.125, 0, 'x'); ALTER TABLE prices ADD fee numeric DEFAULT 2.5");
                update(source, "DELETE FROM prices WHERE id = 4; DELETE FROM mended WHERE id = 2");
                update(source, "UPDATE mended SET amount = 7, due = '2027-01-04'");
                update(source, "INSERT INTO prices VALUES (5, 0.001, 0, 'y', 1)");
                update(
                        source,
                        "DROP TABLE fees; CREATE TABLE fees (id int PRIMARY KEY, fee numeric); INSERT INTO fees VALUES (9, 1.5)");
                cluster.awaitPostgres();
                for (String engine : List.of("pyiceberg", "spark")) {
                    assertTypes(Json.MAPPER.readValue(
                            IcebergEngine.run(cluster, engine, "read_iceberg_types.py")
                                    .getFirst(),
                            new TypeReference<>() {}));
                }
            }
        }
    }

    private static void assertTypes(Map<String, List<String>> read) {
        assertThat(read.get("above")).containsExactly("2|997.500|0.25", "3|1050.000|None");
        assertThat(read.get("alike"))
                .containsExactly("True|1|2|0.5|0.25|1.50|a|b|63|2027-01-04|2027-01-04 10:00:00|[1]");
        assertThat(read.get("unlike"))
                .containsExactly(
                        "10:00:00|10:00:00|low|1.0|[9,10)|{9}|(1,2)|08:00:2b:01:02:03|(1,2)|a|a|10|10:00:00+02");
        assertThat(read.get("padded")).containsExactly("1|ab");
        assertThat(read.get("added")).containsExactly("1|2.5", "2|2.5");
        assertThat(read.get("feed")).containsExactly("-0.125|insert", "None|delete");
        assertThat(read.get("past the gap")).containsExactly("9|1.5");
        for (String early : List.of("by position", "by time", "unbounded")) {
            assertThat(read.get(early)).as(early).singleElement().asString().contains("lacks entries");
        }
        assertThat(read.get("large")).containsExactly("49999.0", "49999.5");
        assertThat(read.get("mended")).containsExactly("7|2027-01-04");
        Map.of("amount", "1.5", "due", "2027-01-04", "wait", "1 day").forEach((column, stored) -> {
            assertThat(read.get(column))
                    .singleElement()
                    .asString()
                    .startsWith("error")
                    .contains(column);
            assertThat(read.get(column + "_as_stored")).containsExactly(stored);
        });
    }
}
