package io.tidewater.cluster.routes;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shapes on a running cluster, fed by a real capture of every way in which PostgreSQL changes rows. */
class MaintainedIT {
    private static final List<String> PANELS = List.of("""
            SELECT w.name, date_trunc('day', v.at), count(*), sum(v.fee), max(length(v.report)), max(v.at)
            FROM visits v LEFT JOIN wards w ON w.id = v.ward WHERE v.at > now() - interval '3 days' GROUP BY 1, 2 ORDER BY 1, 2""", """
            SELECT id, fee, mood FROM visits WHERE ward = 2 ORDER BY fee DESC, id LIMIT 5""", """
            SELECT mood, badge, count(*), avg(pulse) FROM readings GROUP BY 1, 2 ORDER BY 1, 2""");

    private static final List<String> CHANGES = List.of(
            "UPDATE visits SET fee = fee + 1, ward = ward % 4 + 1 WHERE id % 7 = 0; UPDATE wards SET name = 'east' WHERE id = 2",
            "UPDATE visits SET id = id + 5000 WHERE id % 5 = 0; UPDATE wards SET id = 4 WHERE id = 1",
            "UPDATE readings SET mood = 'calm' WHERE pulse < 70; DELETE FROM readings WHERE pulse = 75",
            "DELETE FROM visits WHERE fee > 900; UPDATE visits SET at = at - interval '5 days' WHERE id % 3 = 0",
            "TRUNCATE wards; INSERT INTO wards VALUES (2, 'west')",
            "TRUNCATE moved_visits",
            "ALTER TYPE mood RENAME VALUE 'calm' TO 'still'",
            "ALTER TABLE visits DETACH PARTITION late_visits",
            "ALTER TABLE visits ATTACH PARTITION late_visits FOR VALUES FROM (500) TO (5000)",
            "DROP TABLE early_visits");

    @Test
    void maintainedAnswersFollowTheSource(@TempDir Path dir) throws IOException, SQLException {
        try (var postgres = TestPostgres.start(15)) {
            String database = postgres.createDatabase();
            try (Connection source = postgres.connect(database)) {
                update(source, """
                        CREATE TYPE mood AS ENUM ('tense', 'calm');
                        CREATE TABLE wards (id int PRIMARY KEY, name text);
                        CREATE TABLE visits (id int PRIMARY KEY, ward int, at timestamptz, fee numeric(8,2), mood mood, report text)
                          PARTITION BY RANGE (id);
                        CREATE TABLE early_visits PARTITION OF visits FOR VALUES FROM (0) TO (500);
                        CREATE TABLE late_visits PARTITION OF visits FOR VALUES FROM (500) TO (5000);
                        CREATE TABLE moved_visits PARTITION OF visits FOR VALUES FROM (5000) TO (9000);
                        CREATE TABLE readings (mood mood, badge uuid, pulse int);
                        INSERT INTO wards VALUES (1, 'north'), (2, 'South'), (3, NULL);
                        INSERT INTO visits SELECT n, n % 4, now() - n % 2 * interval '1 day', n, 'calm',
                          (SELECT string_agg(md5(i || 'x' || n), '') FROM generate_series(1, 400) i WHERE n % 50 = 0)
                          FROM generate_series(1, 1000) n;
                        INSERT INTO readings SELECT 'tense', md5((n % 3)::text)::uuid, 60 + n % 20 FROM generate_series(1, 200) n""");
                try (var cluster = TestCluster.ofPostgres(
                                dir, postgres.url(database), "query.result_cache=0", QueryExecutor.WITHOUT_JAVA);
                        Connection live = cluster.mirror("live")) {
                    compareUntilMaintained(source, live, "nothing");
                    for (String change : CHANGES) {
                        update(source, change);
                        cluster.awaitPostgres();
                        compareUntilMaintained(source, live, change);
                    }
                    assertThat(rows(live, "SELECT query FROM tidewater.shapes WHERE reason ~ 'another answer'"))
                            .isEmpty();
                }
            }
        }
    }

    private static void compareUntilMaintained(Connection source, Connection live, String change) throws SQLException {
        for (String panel : PANELS) {
            List<String> expected = rows(source, panel);
            long before = hits(live);
            Eventually.until("after %s, a shape answers %s".formatted(change, panel), () -> {
                try {
                    for (int run = 0; run < 20; run++) {
                        assertThat(rows(live, panel)).as("after %s", change).isEqualTo(expected);
                    }
                    return hits(live) > before;
                } catch (SQLException e) {
                    throw new IllegalStateException(e);
                }
            });
        }
    }

    private static long hits(Connection live) throws SQLException {
        return Long.parseLong(rows(live, "SELECT coalesce(sum(hits), 0) FROM tidewater.shapes")
                .getFirst());
    }
}
