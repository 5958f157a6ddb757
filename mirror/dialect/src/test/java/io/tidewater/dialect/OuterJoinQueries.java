package io.tidewater.dialect;

import io.tidewater.testkit.corpus.Probe;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Chains of joins of every type over the shop's tables, under conditions that may or may not drop their padded rows. */
final class OuterJoinQueries {

    private static final String COLUMNS = "c.id AS x, o.customer_id AS y, i.qty AS z";

    private final Random random;

    private OuterJoinQueries(Random random) {
        this.random = random;
    }

    static List<Probe> drawn(Random random, int count) {
        return Stream.generate(new OuterJoinQueries(random)::query)
                .limit(count)
                .map(Probe::of)
                .toList();
    }

    private String query() {
        String from =
                " FROM (SELECT * FROM customers WHERE id < 12) c %s JOIN orders o ON o.customer_id = c.id AND o.id %% 3 = 0 %s JOIN items i ON i.order_id = o.id AND i.qty > 6"
                        .formatted(joinType(), joinType());
        String rows = "SELECT " + COLUMNS + from;
        String inner = pick(
                rows,
                rows + " GROUP BY 1, 2, 3",
                rows + " GROUP BY ROLLUP (1, 2, 3)",
                rows + " ORDER BY 1, 2, 3 LIMIT 40",
                rows + " UNION ALL SELECT 7, NULL, 7",
                rows + " EXCEPT SELECT 7, 7, 7",
                "SELECT DISTINCT ON (1) " + COLUMNS + from + " ORDER BY 1, 2, 3 DESC",
                "SELECT c.id AS x, coalesce(o.customer_id, 7) AS y, count(*) OVER (PARTITION BY c.id) AS z" + from);
        return pick(
                        "SELECT x, y, z, count(*) FROM (%s) v WHERE %s GROUP BY 1, 2, 3",
                        "WITH v AS (%s) SELECT x, y, z, count(*) FROM v WHERE %s GROUP BY 1, 2, 3",
                        "WITH v AS (%s) SELECT count(*), (SELECT count(*) FROM v) FROM v WHERE %s",
                        "SELECT count(*), count(x) FROM (VALUES (7), (8)) n (n) LEFT JOIN (%s) v ON %s AND y = n")
                .formatted(inner, condition(2));
    }

    private String condition(int depth) {
        if (depth > 0 && random.nextInt(3) > 0) {
            return pick("(%s AND %s)", "(%s OR %s)", "NOT (%s OR %s)")
                    .formatted(condition(depth - 1), condition(depth - 1));
        }
        return pick(
                        "? = 7",
                        "? + 1 > 3",
                        "? IS NULL",
                        "? IS NOT NULL",
                        "? IN (3, 7)",
                        "7 IN (?, 7)",
                        "? <> ALL ('{}')",
                        "? = ANY ('{7,8}')",
                        "coalesce(?, 7) = 7",
                        "greatest(?, 7) = 7",
                        "concat(?) = ''",
                        "? IS DISTINCT FROM 7",
                        "(? = 7) IS NOT TRUE",
                        "? IN (SELECT id FROM customers WHERE tier = 1)",
                        "? NOT IN (SELECT id FROM customers WHERE id < 0)",
                        "? = (SELECT max(id) FROM customers WHERE id < 8)",
                        "? = (SELECT id FROM customers ORDER BY id LIMIT 1 OFFSET 6)")
                .replace("?", pick("x", "y", "z"));
    }

    private String joinType() {
        return pick("LEFT", "LEFT", "RIGHT", "FULL", "INNER");
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
