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
                    CREATE TABLE odd (id int PRIMARY KEY, amount numeric, due date, wait interval);
                    INSERT INTO odd VALUES (1, 1.5, '2027-01-04', '1 day'), (2, 1e38, '-infinity', '2 hours')""");
            try (var cluster = TestCluster.ofPostgres(dir, postgres.url("postgres"))) {
                update(
                        source,
                        "INSERT INTO prices VALUES (4, -0.125, 0, 'x'); ALTER TABLE prices ADD fee numeric DEFAULT 2.5");
                update(source, "DELETE FROM prices WHERE id = 4; DELETE FROM mended WHERE id = 2");
                update(source, "UPDATE mended SET amount = 7, due = '2027-01-04'");
                update(source, "INSERT INTO prices VALUES (5, 0.001, 0, 'y', 1)");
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
        assertThat(read.get("padded")).containsExactly("1|ab");
        assertThat(read.get("added")).containsExactly("1|2.5", "2|2.5");
        assertThat(read.get("feed")).containsExactly("-0.125|insert", "None|delete");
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
