package io.tidewater.maintained;

import io.tidewater.follow.ShopHistory;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A random query of a {@link ShopHistory} that has a shape, and a source of values for its parameters. */
final class RandomPanel {
    private record Condition(String sql, List<Supplier<Object>> parameters) {}

    final String sql;
    private final Random random;
    private final ShopHistory history;
    private final List<Condition> conditions = new ArrayList<>();
    private final List<Condition> ofTop = new ArrayList<>();
    private final List<Condition> others = new ArrayList<>();
    private final List<String> groups = new ArrayList<>();
    private final List<String> totals = new ArrayList<>(List.of("count(*)"));

    private boolean sumsAllHistory;

    RandomPanel(Random random, ShopHistory history) {
        this.random = random;
        this.history = history;
        String plain = random.nextInt(5) == 0 ? firstRows() : totals();
        sql = random.nextInt(3) == 0 && !plain.contains("100 /") ? wrapped(plain) : plain;
    }

    List<Object> parameters() {
        return conditions.stream()
                .flatMap(condition -> condition.parameters.stream())
                .map(draw -> random.nextInt(40) == 0 ? null : draw.get())
                .toList();
    }

    boolean sumsAllHistory() {
        return sumsAllHistory;
    }

    /** In a query that has no shape as a whole, or has one only if its WITH is read as a subquery. */
    private String wrapped(String query) {
        return switch (random.nextInt(5)) {
            case 0 -> "WITH q(a) AS (%s) SELECT a FROM q ORDER BY 1".formatted(query);
            case 1 -> "SELECT a, rank() OVER (ORDER BY a), count(*) OVER () FROM (%s) q(a) ORDER BY 1".formatted(query);
            case 2 ->
                "WITH q(a) AS (%s) SELECT (SELECT count(a) FROM q), (SELECT count(DISTINCT a) FROM q)".formatted(query);
            case 3 ->
                "SELECT r.code, q.a FROM regions r FULL JOIN (%s) q(a) ON q.a::text = r.code ORDER BY 1, 2"
                        .formatted(query);
            default ->
                "SELECT a::text FROM (%s) q(a) UNION ALL SELECT sum(tier)::text FROM accounts ORDER BY 1"
                        .formatted(query);
        };
    }

    private String firstRows() {
        orders();
        conditions.addAll(some(ofTop, 2));
        String order = pick("o.at", "o.amount", "o.id", "o.due", "o.status") + pick("", " DESC");
        if (order.startsWith("o.at") && random.nextBoolean()) {
            conditions.add(condition("o.at " + (order.endsWith("DESC") ? ">" : "<=") + " ?::timestamptz", this::since));
        }
        return "SELECT o.id, o.status, o.amount, o.at, o.due, o.rush FROM orders o%s ORDER BY %s%s, o.id LIMIT %d%s"
                .formatted(
                        where(),
                        order,
                        pick("", " NULLS FIRST", " NULLS LAST"),
                        random.nextInt(1, 6),
                        pick("", "", " OFFSET 2"));
    }

    private String totals() {
        orders();
        String from = pick(
                "orders o",
                "orders o",
                "(SELECT * FROM orders WHERE id <> 3) o",
                "(WITH w AS (SELECT * FROM orders WHERE qty < 4) SELECT * FROM w) o");
        String time = "o.at";
        if (random.nextInt(3) == 0) {
            from = "lines l " + join() + "orders o ON o.id = l.order_id";
            time = pick("o.at", "l.at");
            groups.addAll(List.of("l.sku", "l.sku", "l.n"));
            totals.addAll(List.of("sum(l.price)", "max(l.price)", "sum(l.price * o.qty)", "count(l.sku)"));
            others.add(condition("l.n = ?::int", () -> random.nextInt(3)));
            if (random.nextBoolean()) {
                from += " " + join() + "notes t ON t.n = l.n AND t.order_id = o.id";
                totals.addAll(List.of("sum(t.score)", "count(t.order_id)"));
            }
        }
        if (random.nextInt(5) < 2) {
            from += " " + join()
                    + pick(
                            "accounts",
                            "accounts",
                            "(SELECT id, region, coalesce(tier, 7) AS tier FROM accounts WHERE id <> 2)")
                    + " a ON a.id = o.account" + pick("", "", " AND a.tier <> o.qty");
            groups.addAll(List.of("a.region", "a.tier"));
            totals.add("sum(a.tier)");
            others.addAll(List.of(condition("a.region = ?", this::word), condition("coalesce(a.tier, 0) < 2")));
            if (random.nextBoolean()) {
                from += " " + join() + "regions r ON r.code = " + pick("a.region", "a.region", "o.status");
                groups.add("r.rate");
                totals.addAll(List.of("sum(o.amount * r.rate)", "min(r.rate)"));
            }
        }
        others.addAll(ofTop);
        conditions.addAll(some(others, 2));
        switch (random.nextInt(8)) {
            case 0, 1 -> conditions.add(condition(time + pick(" > ", " >= ") + "?::timestamptz", this::since));
            case 2 ->
                conditions.add(
                        condition(time + " BETWEEN ?::timestamptz AND ?::timestamptz", this::since, this::until));
            case 3 -> conditions.add(condition("?::timestamptz - interval '1 hour' < " + time, this::until));
            case 4 -> conditions.add(condition("o.due > ?::date", () -> LocalDate.ofEpochDay(random.nextInt(4))));
            case 5 -> conditions.add(condition(time + " >= date_trunc('hour', ?::timestamptz)", this::since));
            case 6 ->
                conditions.add(condition(
                        "%1$s >= date_trunc('hour', ?::timestamptz) AND %1$s < date_trunc('hour', ?::timestamptz)"
                                .formatted(time),
                        this::since,
                        this::until));
            default -> sumsAllHistory = true;
        }
        return grouped(from, some(groups, 2).stream().distinct().toList());
    }

    private String grouped(String from, List<String> keys) {
        List<String> chosen = new ArrayList<>(some(totals, 3));
        chosen.add(pick("count(*)", "sum(o.amount)", "max(o.qty)"));
        List<String> outputs = new ArrayList<>(keys);
        outputs.addAll(chosen);
        String places =
                IntStream.rangeClosed(1, keys.size()).mapToObj(String::valueOf).collect(Collectors.joining(", "));
        String select = "SELECT " + String.join(", ", outputs) + " FROM " + from + where();
        if (keys.isEmpty()) {
            return select;
        }
        // Under a limit, it depends on PostgreSQL's plan whether it comes to the group of a row that fails.
        String limit = select.contains("100 /") ? "" : pick("", " LIMIT 3", " LIMIT 2 OFFSET 1");
        String order = random.nextBoolean() ? "" : outputs.size() + pick("", " DESC", " DESC NULLS LAST") + ", ";
        return select + " GROUP BY " + places + pick("", "", "", " HAVING count(*) > 1") + " ORDER BY " + order + places
                + limit;
    }

    private void orders() {
        groups.addAll(List.of(
                "o.status",
                "o.account",
                "o.due",
                "o.rush",
                "o.amount",
                "date_trunc('hour', o.at)",
                "date_bin('7 minutes', o.at, '1970-01-01 00:00Z')",
                "o.at::date",
                "date_trunc('day', o.at, 'Asia/Kathmandu')",
                "floor(extract(epoch FROM o.at) / 600) * 600",
                "date_part('hour', o.at)",
                "o.status::char(3)",
                "o.status LIKE '%a_d'",
                "lower(o.status)",
                "CASE WHEN o.amount > 50 THEN 'large' ELSE o.status END"));
        totals.addAll(List.of(
                "count(o.amount)",
                "sum(o.amount)",
                "sum(o.qty)",
                "sum(o.id)",
                "avg(o.amount)",
                "round(avg(o.qty), 2)",
                "min(o.amount)",
                "max(o.at)",
                "min(o.due)",
                "bool_or(o.rush)",
                "count(o.account)",
                "count(o.status) FILTER (WHERE o.rush)",
                "min(o.amount::float8)",
                "max(-o.qty::float4)",
                "sum(o.qty::float8 / 8 - 0.25)",
                "avg(100 / (o.qty % 3)::float8)",
                "sum(round(o.amount)::float4) FILTER (WHERE o.rush)",
                "sum(trim_scale(o.amount))",
                "avg(trim_scale(-o.amount))",
                "sum(100 / o.qty)",
                "sum(coalesce(o.amount, 0))",
                "coalesce(sum(o.amount * o.qty), 0)",
                "count(*) FILTER (WHERE o.rush)",
                "sum(o.amount) FILTER (WHERE o.status = 'paid')",
                "sum(CASE WHEN o.status = 'lost' THEN 1 ELSE 0 END)"));
        ofTop.addAll(List.of(
                condition("o.account = ?::int", () -> random.nextInt(10)),
                condition("o.status = ?", this::word),
                condition("?::bool = o.rush", random::nextBoolean),
                condition("o.status <> 'lost'"),
                condition("o.qty = ANY(?::int[])", () -> pick("{}", "{1,1}", "{2,NULL,3}", "{1,2,3,4}")),
                condition("(?::bool OR o.status = ?)", random::nextBoolean, this::word),
                condition("o.status IN ('new', 'paid', ?)", () -> pick("lost", "é")),
                condition("o.amount > ?::numeric", () -> pick("10", "20.005"))));
        others.addAll(List.of(
                condition("o.qty + 1 = ?::int", () -> random.nextInt(2, 4)),
                condition("o.due IN (?::date, '1970-01-02')", () -> LocalDate.ofEpochDay(random.nextInt(4))),
                condition("(o.amount IS NULL OR o.amount > o.qty)"),
                condition("o.qty::numeric(5,2) = ?::numeric", () -> pick("1", "2.00", "2.5"))));
    }

    private String where() {
        return conditions.isEmpty()
                ? ""
                : conditions.stream().map(Condition::sql).collect(Collectors.joining(" AND ", " WHERE ", ""));
    }

    private String join() {
        return pick("JOIN ", "JOIN ", "LEFT JOIN ");
    }

    private Object word() {
        return ShopHistory.WORDS.get(random.nextInt(ShopHistory.WORDS.size()));
    }

    /** Mostly a sliding window, and now and then a much longer one. */
    private Object since() {
        return minutesAgo(random.nextInt(30) == 0 ? 400 : 40 + random.nextInt(10));
    }

    private Object until() {
        return minutesAgo(random.nextInt(20));
    }

    private Object minutesAgo(int minutes) {
        return Instant.ofEpochSecond(60 * (history.minute() - minutes));
    }

    @SafeVarargs
    @SuppressWarnings("varargs")
    private static Condition condition(String sql, Supplier<Object>... parameters) {
        return new Condition(sql, List.of(parameters));
    }

    private <T> List<T> some(List<T> choices, int most) {
        List<T> shuffled = new ArrayList<>(choices);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, random.nextInt(most + 1));
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
