package io.tidewater.engine.lane;

import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.Translator;
import io.tidewater.dialect.duckdb.DuckDbSetup;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.engine.duckdb.DuckConnection;
import io.tidewater.engine.duckdb.DuckDatabase;
import java.lang.management.ManagementFactory;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Prints the CPU time for each row of queries in which DuckDB calls into Java: {@code CallBenchmark [ROWS [PATTERN]]}. The rows lie
 * in a table of DuckDB's own, so no scan is measured.
 */
final class CallBenchmark {
    private record Sample(String name, SqlType type, String value) {}

    private static final String CENTS = "((hash(i, %d) %% %d)::DECIMAL(15, 0) * 0.01)";

    private static final List<Sample> COLUMNS = List.of(
            new Sample("k", SqlType.INT4, "hash(i) % 8"),
            new Sample("qty", SqlType.INT4, "1 + hash(i, 1) % 50"),
            new Sample("price", SqlType.numeric(15, 2), CENTS.formatted(2, 10_000_000)),
            new Sample("rate", SqlType.numeric(15, 2), CENTS.formatted(3, 10)),
            new Sample(
                    "rails",
                    SqlType.NUMERIC,
                    "regexp_replace(" + CENTS.formatted(2, 10_000_000) + "::VARCHAR, '0$', '')"),
            new Sample("rails_rate", SqlType.NUMERIC, CENTS.formatted(3, 10)),
            new Sample("prisma", SqlType.NUMERIC, CENTS.formatted(2, 10_000_000) + "::DECIMAL(38, 30)"),
            new Sample(
                    "odd",
                    SqlType.NUMERIC,
                    "CASE WHEN i % 1000 = 0 THEN 'NaN' ELSE " + CENTS.formatted(2, 10_000_000) + "::VARCHAR END"),
            new Sample(
                    "url",
                    SqlType.TEXT,
                    "'https://www.shop' || hash(i, 4) % 499 || '.example/' || left(md5(i::VARCHAR), 16)"),
            new Sample("city", SqlType.TEXT, "'the city of number ' || hash(i, 5) % 40"),
            new Sample("doc", SqlType.of(Kind.JSONB), """
                    '{"id": ' || i || ', "geo": {"lat": 52.5, "city": "c' || hash(i, 6) % 40 || '"}, "plan": "p' || hash(i, 7) % 5
                    || '", "amount": ' || hash(i, 8) % 1000 || '.25, "comment": "nothing to say about it"}'"""));

    private static final String QUERIES = """
            SELECT k, sum(price) FROM t GROUP BY k
            SELECT sum(rails) FROM t
            SELECT k, sum(rails) FROM t GROUP BY k
            SELECT k, sum(prisma) FROM t GROUP BY k
            SELECT k, sum(odd * qty) FROM t GROUP BY k
            SELECT k, sum(rails * (1 - rails_rate)) FROM t GROUP BY k
            SELECT k, sum(prisma * qty) FROM t GROUP BY k
            SELECT k, sum(price * (1 - rate) * (1 + rate)) FROM t GROUP BY k
            SELECT k, avg(price / qty) FROM t GROUP BY k
            SELECT k, sum(prisma / qty) FROM t GROUP BY k
            SELECT k, sum(round(price / qty, 2)) FROM t GROUP BY k
            SELECT k, sum(rails::numeric(12, 1)) FROM t GROUP BY k
            SELECT k, max(rails::float8) FROM t GROUP BY k
            SELECT k, sum((price::float8 / 7)::numeric) FROM t GROUP BY k
            SELECT price, sum(rails) FROM t GROUP BY 1 ORDER BY 2 LIMIT 5
            SELECT k, max(rails) FROM t GROUP BY k
            SELECT count(*) FROM t WHERE rails > 500
            SELECT count(*) FROM t WHERE prisma > 500
            SELECT count(*) FROM t WHERE prisma > rails
            SELECT rails_rate, count(*) FROM t GROUP BY 1
            SELECT doc ->> 'plan', count(*) FROM t GROUP BY 1
            SELECT doc -> 'geo' ->> 'city', count(*) FROM t GROUP BY 1
            SELECT doc #>> '{geo,city}', count(*) FROM t GROUP BY 1
            SELECT sum((doc ->> 'amount')::numeric) FROM t
            SELECT sum((doc -> 'amount')::numeric) FROM t
            SELECT sum((doc ->> 'id')::int) FROM t
            SELECT count(*) FROM t WHERE doc ? 'plan'
            SELECT count(*) FROM t WHERE doc @> '{"plan": "p1"}'
            SELECT count(*) FROM t WHERE url ~ 'shop1[0-9]+\\.ex'
            SELECT count(*) FROM t WHERE url ~* '(news|sport|abc)'
            SELECT count(*) FROM t WHERE url || 'ü' ~* '(news|sport|abc)'
            SELECT regexp_replace(url, '^https?://(?:www\\.)?([^/]+)/.*$', '\\1'), count(*) FROM t GROUP BY 1
            SELECT max(length(regexp_replace(url, '\\d+', '', 'g'))) FROM t
            SELECT substring(url FROM 'shop(\\d+)'), count(*) FROM t GROUP BY 1
            SELECT split_part(url, '/', 3), count(*) FROM t GROUP BY 1
            SELECT max(length(replace(url, 'www.', ''))) FROM t
            SELECT max(length(upper(url))) FROM t
            SELECT max(length(lower(url))) FROM t
            SELECT max(length(initcap(url))) FROM t
            SELECT max(length(lpad(url, 50))) FROM t
            SELECT upper(city), count(*) FROM t GROUP BY 1""";

    private CallBenchmark() {}

    public static void main(String[] arguments) {
        int rows = arguments.length > 0 ? Integer.parseInt(arguments[0]) : 500_000;
        Pattern wanted = Pattern.compile(arguments.length > 1 ? arguments[1] : "");
        List<Relation.Attribute> columns = IntStream.range(0, COLUMNS.size())
                .mapToObj(i -> new Relation.Attribute(i + 1, COLUMNS.get(i).name, COLUMNS.get(i).type))
                .toList();
        Catalog catalog = (_, name) -> Optional.of(new Relation.Table("public", name, columns, List.of()));
        try (var database = new DuckDatabase(Map.of("threads", "1"))) {
            JavaCalls.all().forEach(database::register);
            try (DuckConnection duck = database.connect()) {
                DuckDbSetup.setUp().forEach(duck::run);
                duck.run(COLUMNS.stream()
                        .map(column -> "(%s)::%s AS %s".formatted(column.value, column.type.engineName(), column.name))
                        .collect(Collectors.joining(
                                ", ", "CREATE TABLE t AS SELECT ", " FROM range(" + rows + ") r(i)")));
                QUERIES.lines().filter(wanted.asPredicate()).forEach(query -> {
                    duck.run("PREPARE q AS "
                            + overTable(Translator.translate(query, List.of(), ZoneOffset.UTC, catalog)));
                    System.out.printf(
                            "%7.1f ns  %s%n",
                            (double) leastNanos(duck, Math.max(4, 3_000_000 / (rows + 500))) / rows, query);
                });
            }
        }
    }

    private static String overTable(Translation translation) {
        return translation
                .sql()
                .replace(
                        "tidewater_scan(0)",
                        translation.scans().getFirst().outputs().stream()
                                .map(output -> output.column().name() + " AS " + output.name())
                                .collect(Collectors.joining(", ", "(SELECT ", " FROM t)")));
    }

    private static long leastNanos(DuckConnection duck, int runs) {
        long least = Long.MAX_VALUE;
        for (int run = 0; run < runs; run++) {
            long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            duck.run("EXECUTE q");
            least = Math.min(least, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before);
        }
        return least;
    }
}
