package io.tidewater.cluster.routes;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Corpus;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Lists that stop early, through joins and conditions that no scan tests, have PostgreSQL's rows. */
class ListsIT {
    private static final int QUERIES = 300;

    private final Random random = new Random(Long.getLong("tidewater.seed", 1));

    @Test
    @Timeout(600)
    void drawnListsEqualPostgresOnes(@TempDir Path folder) throws Exception {
        try (var postgres = TestPostgres.start(18, "jit = off")) {
            Corpus.createDatabase(postgres, "lists");
            Connection source = postgres.connect("lists");
            update(source, """
                    SELECT setseed(0.5);
                    CREATE TABLE orders (id int PRIMARY KEY, shop int, buyer int, placed timestamptz, weight float8, code text COLLATE "C");
                    CREATE TABLE buyers (id int PRIMARY KEY, name text);
                    CREATE TABLE parts (id int, line int, amount int, PRIMARY KEY (id, line));
                    INSERT INTO orders SELECT id, id % 3, random() * 500, timestamptz '2026-01-01Z' + id / 7 * interval '1 minute',
                      nullif(round(random() * 3000), 7), nullif(md5(id::text), md5('9')) FROM generate_series(1, 40000) id;
                    INSERT INTO buyers SELECT id, 'buyer ' || id FROM generate_series(1, 400) id;
                    INSERT INTO parts SELECT id, line, random() * 1000 FROM generate_series(1, 40000, 2) id, generate_series(1, id % 3) line;
                    ANALYZE""");
            try (var cluster = TestCluster.small(
                    folder,
                    "--source",
                    postgres.url("lists"),
                    "--set",
                    "apply.interval=200ms",
                    "--set",
                    "query.maintained_memory=0")) {
                cluster.awaitPostgres();
                cluster.run("index create", "orders", "code").succeeded();
                cluster.run("index create", "orders", "shop", "--include", "buyer,placed,weight,code")
                        .succeeded();
                Connection mirror = cluster.mirror("live");
                while (!rows(mirror, "SELECT count(*) FROM tidewater.indexes WHERE covered_rows = target_rows")
                        .equals(List.of("2"))) {
                    Environment.SYSTEM.sleep(Duration.ofMillis(100));
                }
                for (int asked = 0; asked < QUERIES; asked++) {
                    if (asked % 50 == 49) {
                        update(source, """
                                DELETE FROM orders WHERE id IN (SELECT id FROM orders ORDER BY code LIMIT 40);
                                UPDATE orders SET weight = weight + 1, buyer = buyer + 1 WHERE random() < 0.02""");
                        cluster.awaitPostgres();
                    }
                    String list = list();
                    assertThat(rows(mirror, list)).as(list).isEqualTo(rows(source, list));
                }
                assertThat(cluster.reports())
                        .anyMatch(node -> node.gauges()
                                        .getOrDefault("lists_stopped_early_total", 0)
                                        .longValue()
                                > QUERIES / 4);
            }
        }
    }

    private String list() {
        boolean hasParts = random.nextBoolean();
        return "SELECT o.id, o.code, b.name%s FROM %s o %s buyers b ON b.id = o.buyer %s WHERE %s AND %s ORDER BY %s%s%s, o.id, b.id%s LIMIT %s OFFSET %s"
                .formatted(
                        hasParts ? ", p.amount" : pick("", "", ", count(*) OVER ()"),
                        pick("orders", "orders", "(SELECT * FROM orders WHERE id % 5 > 0)"),
                        pick("JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"),
                        hasParts ? pick("JOIN", "LEFT JOIN") + " parts p ON p.id = o.id" : "",
                        pick(
                                "true",
                                "true",
                                "o.shop = 1",
                                "o.code LIKE '0%'",
                                "o.code >= '4' AND o.code < 'c'",
                                "o.weight > 100"),
                        pick(
                                "true",
                                "true",
                                "o.code LIKE '%ab%'",
                                "o.code LIKE '%abc%'",
                                "b.name LIKE '%7'",
                                "o.id % 4000 = 1",
                                "EXISTS (SELECT FROM parts x WHERE x.id = o.id AND x.amount > 900)",
                                "o.weight > (SELECT avg(weight) FROM orders)"),
                        pick(
                                "o.placed",
                                "o.weight",
                                "o.code",
                                "o.code",
                                "o.id",
                                "o.shop",
                                hasParts ? "p.amount" : "b.id"),
                        pick("", " DESC"),
                        pick("", "", " NULLS FIRST", " NULLS LAST"),
                        hasParts ? ", p.line" : "",
                        pick("1", "10", "50", "300"),
                        pick("0", "0", "25", "400"));
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
