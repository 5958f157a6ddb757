package io.tidewater.cluster.sql;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws statements that create, write, swap and drop tables, for PostgreSQL and the mirror alike. */
final class TableWrites {
    static final String SOURCE = """
            CREATE TYPE mood AS ENUM ('sad', 'ok');
            CREATE TABLE facts (id int PRIMARY KEY, price numeric(12, 2), wide numeric(30, 4), at timestamptz(3), note text COLLATE "C",
                code char(3), mood mood, tags text[], took interval, doc jsonb, address inet, key uuid, ratio real);
            INSERT INTO facts SELECT n, n / 7.0, n * 1e18 / 3, timestamptz '2027-01-01Z' + n * interval '1.2345 hours',
                nullif('n' || n % 9, 'n0'), n % 50, (enum_range(NULL::mood))[1 + n % 2], ARRAY['a b', n::text], n * interval '95 min',
                jsonb_build_object('n', n), '10.0.0.0'::inet + n, md5(n::text)::uuid, n / 3.0 FROM generate_series(1, 9000) n""";

    static final List<String> TABLES = List.of("m.a", "m.b", "t");

    /** @param texts as in a CSV file, and the last one is no value of the type */
    private record Sort(String type, List<String> texts, List<String> computed) {
        Sort(String type, String texts, String computed) {
            this(type, List.of(texts.split("\\|")), List.of(computed.split("\\|")));
        }
    }

    private static final List<Sort> SORTS = List.of(
            new Sort("smallint", "1|-32768| 7 |40000", "id|price|id * 9"),
            new Sort("bigint NOT NULL", "0|9223372036854775807|1.5", "id|ratio|sum(id) OVER ()|nullif(id, 3)"),
            new Sort("numeric(6, 1)", "1.25|-0.04|99999.9|123456", "price|id|ratio|id / 3.0"),
            new Sort("numeric(25, 3)", "1.0005|-1e20|1e30", "price|wide / 1000|id"),
            new Sort("numeric", "1.500|NaN|1e-30|x", "price|wide|id|avg(price) OVER ()|price * 1.5"),
            new Sort("real", "0.1|-0|Infinity|1e50", "ratio|price|id"),
            new Sort("double precision", "0.1|NaN|1e300|e", "ratio|price|id / 7.0"),
            new Sort("boolean", "t|no|maybe", "id > 9|note = 'n1'"),
            new Sort("varchar(4)", "ab|é,€|abcd  |a\"b|abcde", "note|code|mood|id|key"),
            new Sort("char(3)", "a|abc|abcd", "code|note"),
            new Sort("text", "a\nb|, ;|\\N|x", "note|code|price|at|tags|doc|took|address"),
            new Sort("date", "2027-01-31|infinity|0044-03-15 BC|2027-02-30", "at|at::date + id"),
            new Sort("timestamp(1)", "2027-01-31 10:00:00.25|-infinity|noon", "at|at::date"),
            new Sort("timestamptz", "2027-07-01 10:00|2027-01-01 00:00+03|x", "at|at::date|at::timestamp"),
            new Sort("time", "10:00:01.5|24:00|25:00", "at::time|at"),
            new Sort("interval", "1 day 02:00|-1 year|x", "took|took * 2"),
            new Sort("uuid", "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11|1", "key|id"),
            new Sort("bytea", "\\x00ff|abc|\\xg", "convert_to(note, 'UTF8')"),
            new Sort("jsonb", "{\"b\": 1.0, \"a\": [ ]}|null|{", "doc|to_json(price)"),
            new Sort("int[]", "{1, 2,NULL}|{}|{a}", "ARRAY[id, NULL]|ARRAY[price]"),
            new Sort("timestamptz[]", "{2027-07-01 10:00}|{x}", "ARRAY[at]"));

    /** @param copied the data of a COPY, or empty */
    record Write(String sql, String copied) {
        Write(String sql) {
            this(sql, "");
        }
    }

    private final Random random;

    /** What each table last got. A rollback makes it wrong, which gives errors to compare. */
    private final Map<String, List<Sort>> columns = new HashMap<>();

    TableWrites(long seed) {
        random = new Random(seed);
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** With its end, if it is a block. */
    List<Write> transaction() {
        if (random.nextInt(3) > 0) {
            return next();
        }
        List<Write> block = new ArrayList<>(List.of(new Write("BEGIN")));
        block.addAll(next());
        block.add(new Write("SAVEPOINT s"));
        block.addAll(next());
        block.add(new Write(any(List.of("ROLLBACK TO s", "ROLLBACK TO s", "RELEASE s"))));
        block.addAll(next());
        block.add(new Write(random.nextInt(5) == 0 ? "ROLLBACK" : "COMMIT"));
        return block;
    }

    private List<Write> next() {
        String table = any(TABLES);
        List<Sort> sorts = columns.getOrDefault(table, List.of());
        String create = "CREATE %s TABLE %s".formatted(table.equals("t") ? "TEMP" : "", table);
        var drop = new Write("DROP TABLE IF EXISTS " + table + " CASCADE");
        int choice = random.nextInt(sorts.isEmpty() ? 2 : 20);
        if (choice == 0 || choice == 1) {
            List<Sort> drawn = Stream.generate(() -> any(SORTS)).limit(3).toList();
            columns.put(table, drawn);
            return List.of(
                    drop,
                    new Write(create + " (id int, %s)".formatted(each(drawn, (sort, i) -> "c" + i + " " + sort.type))));
        }
        return switch (choice) {
            case 2 -> {
                columns.remove(table);
                yield List.of(
                        drop,
                        new Write(create
                                + " AS SELECT *, %s AS more FROM facts WHERE %s"
                                        .formatted(any(any(SORTS).computed), condition())));
            }
            case 3, 4, 5 ->
                List.of(new Write("INSERT INTO %s VALUES %s"
                        .formatted(
                                table,
                                rows(
                                        ", ",
                                        () -> "(%d, %s)"
                                                .formatted(
                                                        random.nextInt(50),
                                                        each(sorts, (sort, _) -> literal(sort)))))));
            case 6, 7, 8 ->
                List.of(new Write("INSERT INTO %s SELECT id, %s FROM facts WHERE %s"
                        .formatted(table, each(sorts, (sort, _) -> any(sort.computed)), condition())));
            case 9, 10 -> {
                String end = any(List.of("\n", "\r\n"));
                yield List.of(new Write(
                        "COPY %s (id, c0, c1, c2) FROM STDIN (FORMAT csv, HEADER)".formatted(table),
                        "head" + end + rows(end, () -> random.nextInt(50) + "," + each(sorts, (sort, _) -> cell(sort)))
                                + end));
            }
            case 11, 12 -> List.of(new Write("DELETE FROM %s WHERE %s".formatted(table, condition())));
            case 13 ->
                List.of(new Write(
                        "DELETE FROM %s x USING facts f WHERE f.id = x.id + 1 AND f.mood = 'ok' AND x.c0 IS NOT NULL"
                                .formatted(table)));
            case 14 ->
                List.of(new Write("DELETE FROM %s WHERE id IN (SELECT id + 1 FROM %s)".formatted(table, any(TABLES))));
            case 15 ->
                List.of(new Write("INSERT INTO %s (c1, id, c0, c2) SELECT c1, id + 1, c0, c2 FROM %<s WHERE id < 9"
                        .formatted(table)));
            case 16 -> List.of(new Write("TRUNCATE " + table));
            case 17 -> {
                List<Sort> first = columns.getOrDefault("m.a", List.of());
                columns.put("m.a", columns.getOrDefault("m.b", List.of()));
                columns.put("m.b", first);
                yield Stream.of(
                                "DROP MATERIALIZED VIEW IF EXISTS m.v",
                                "ALTER TABLE m.a RENAME TO c",
                                "ALTER TABLE m.b RENAME TO a",
                                "ALTER TABLE m.c RENAME TO b")
                        .map(Write::new)
                        .toList();
            }
            case 18 ->
                List.of(
                        new Write(
                                "CREATE MATERIALIZED VIEW IF NOT EXISTS m.v AS SELECT id % 5 AS k, count(*), sum(price) FROM m.a JOIN (SELECT id, price FROM facts) f USING (id) GROUP BY 1"));
            default -> List.of(new Write("REFRESH MATERIALIZED VIEW m.v"));
        };
    }

    private String condition() {
        return any(List.of("id < %d", "id %% 50 = %d", "id > 2 * %d", "id = %d"))
                .formatted(random.nextInt(50));
    }

    private String rows(String separator, Supplier<String> row) {
        return Stream.generate(row).limit(1 + random.nextInt(4)).collect(Collectors.joining(separator));
    }

    private static String each(List<Sort> sorts, BiFunction<Sort, Integer, String> part) {
        return IntStream.range(0, sorts.size())
                .mapToObj(i -> part.apply(sorts.get(i), i))
                .collect(Collectors.joining(","));
    }

    private String text(Sort sort) {
        return random.nextInt(40) == 0 ? sort.texts.getLast() : any(sort.texts.subList(0, sort.texts.size() - 1));
    }

    private String literal(Sort sort) {
        return random.nextInt(15) == 0
                ? any(List.of("NULL", "DEFAULT", "2.5"))
                : "'" + text(sort)
                        + (random.nextInt(15) == 0 ? "'::" + sort.type.replaceFirst("\\(.*| NOT NULL", "") : "'");
    }

    private String cell(Sort sort) {
        return random.nextInt(15) == 0 ? "" : '"' + text(sort).replace("\"", "\"\"") + '"';
    }
}
