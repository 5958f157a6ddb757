package io.tidewater.cluster.routes;

import static java.util.stream.Collectors.joining;

import io.tidewater.testkit.corpus.Probe;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Tables with keys of many types, changes to them, and queries that read them by key, or nearly so. */
final class LookupQueries {
    /** @param value makes a value of the type from the small integer {@code %s} */
    private record Column(String name, String type, String value, List<String> literals) {
        Column(String name, String type, String value, String... literals) {
            this(name, type, value, List.of(literals));
        }
    }

    private record Table(String name, String first, String second) {
        String key() {
            return second.isEmpty() ? first : first + ", " + second;
        }
    }

    static final String MORE = " AND true ";

    private static final String UUID = "'00000000-0000-0000-0000-00000000000%s'";

    /** Every table has them all. The first letter of a name tells which columns can be compared. */
    private static final List<Column> COLUMNS = List.of(
            new Column("n2", "smallint", "%s", "1", "2", "70000", "'3'", "-1"),
            new Column("n4", "int", "%s", "1", "2", "3.0", "2.5", "5000000000", "'4'", "'x'", "NULL"),
            new Column("n8", "bigint", "%s", "1", "2", "3", "4", "99999999999999999999", "' 5'"),
            new Column("nd", "numeric(8,2)", "%s / 2.0", "1", "1.5", "2.000", "0.501", "'NaN'", "1e0"),
            new Column("nw", "numeric(30,2)", "%s / 2.0", "1", "1.5", "2.50"),
            new Column("nn", "numeric", "round(%s / 2.0, 1 + (random() * 2)::int)", "1", "1.50"),
            new Column(
                    "nf", "float8", "(ARRAY['-0', '1', 'NaN', '1.1', '-Infinity', '2'])[1 + %s]", "0", "1.1", "'NaN'"),
            new Column("nr", "real", "%s * 1.1", "0", "1.1", "'1.1'"),
            new Column(
                    "tt", "text", "(ARRAY['a', 'B', 'b', 'é', 'a ', ''])[1 + %s]", "'a'", "'b'", "'é'", "''", "'a '"),
            new Column("tv", "varchar(4)", "(ARRAY['a', 'B', 'b', 'é', 'a ', ''])[1 + %s]", "'a'", "'B'", "'toolong'"),
            new Column("tc", "char(3)", "(ARRAY['a', 'B', 'b', 'é', 'c', ''])[1 + %s]", "'a'", "'a '", "'b'"),
            new Column(
                    "ii", "text COLLATE \"en-x-icu\"", "(ARRAY['a', 'B', 'b', 'é', 'f', 'A'])[1 + %s]", "'a'", "'B'"),
            new Column(
                    "dd",
                    "date",
                    "date '2026-03-01' + %s",
                    "'2026-03-02'",
                    "'03/04/2026'",
                    "timestamp '2026-03-02 01:00'"),
            new Column("dt", "timestamp", "timestamp '2026-03-01' + %s * interval '12h'", "'2026-03-02'", "'infinity'"),
            new Column(
                    "dz",
                    "timestamptz",
                    "timestamptz '2026-03-01 00:00Z' + %s * interval '3h'",
                    "'2026-03-01 09:00'",
                    "date '2026-03-01'"),
            new Column(
                    "uu",
                    "uuid",
                    "'00000000-0000-0000-0000-00000000000' || %s",
                    UUID.formatted(1),
                    UUID.formatted(2),
                    "'x'"),
            new Column("yy", "bytea", "int4send(%s * 60)", "'\\x0000003c'", "'\\x000000F0'"),
            new Column("bb", "boolean", "%s > 2", "true", "'f'"),
            new Column("ee", "mood", "(enum_range(NULL::mood))[1 + %s]", "'sad'", "'ok'", "'what'"),
            new Column("vv", "interval", "%s * interval '12h'", "'1 day'", "'12:00'"),
            new Column("hh", "time", "time '01:00' + %s * interval '1.5s'", "'01:00'"),
            new Column("jj", "jsonb", "jsonb_build_object('a', %s / 2.0)", "'{}'"),
            new Column("aa", "int[]", "ARRAY[%s, NULL]", "'{1,NULL}'"));

    private static final List<Table> TABLES = List.of(
            new Table("longs", "n8", ""),
            new Table("pairs", "n4", "n2"),
            new Table("words", "tt", ""),
            new Table("names", "tv", "dd"),
            new Table("sums", "nd", "uu"),
            new Table("wide", "nw", ""),
            new Table("ids", "uu", ""),
            new Table("days", "dd", "tt"),
            new Table("moments", "dz", "bb"),
            new Table("blobs", "yy", "ee"),
            new Table("padded", "tc", ""),
            new Table("sorted", "ii", "n4"),
            new Table("floats", "nf", ""),
            new Table("free", "nn", ""));

    private final Random random;
    private final List<String> parameters = new ArrayList<>();

    LookupQueries(Random random) {
        this.random = random;
    }

    String schema() {
        String columns = COLUMNS.stream().map(c -> c.name + " " + c.type).collect(joining(", "));
        return "CREATE TYPE mood AS ENUM ('sad', 'ok', 'glad', 'awed', 'mad', 'bored');"
                + TABLES.stream()
                        .map(table -> "CREATE TABLE %s (%s, PRIMARY KEY (%s)); %s"
                                .formatted(table.name, columns, table.key(), fill(table)))
                        .collect(joining(";"));
    }

    /** Deletes, inserts and updates some rows of every table. */
    String changes() {
        return TABLES.stream()
                .map(table -> {
                    Column changed = any(COLUMNS.stream()
                            .filter(column -> !table.key().contains(column.name))
                            .toList());
                    return "DELETE FROM %1$s WHERE random() < 0.3; UPDATE %1$s SET %2$s = %3$s WHERE random() < 0.5; %4$s"
                            .formatted(table.name, changed.name, value(changed), fill(table));
                })
                .collect(joining(";"));
    }

    private static String fill(Table table) {
        return "INSERT INTO %s SELECT %s FROM generate_series(1, %d) ON CONFLICT DO NOTHING"
                .formatted(
                        table.name,
                        COLUMNS.stream()
                                .map(column -> table.key().contains(column.name)
                                        ? value(column)
                                        : "CASE WHEN random() < 0.85 THEN " + value(column) + " END")
                                .collect(joining(", ")),
                        table.second.isEmpty() ? 6 : 24);
    }

    private static String value(Column column) {
        return "(" + column.value.formatted("floor(random() * 6)::int") + ")::"
                + column.type.split(" ", 2)[0];
    }

    /** A query in which {@link #MORE} stands where a condition can be added. */
    Probe next() {
        parameters.clear();
        List<Table> tables = IntStream.rangeClosed(0, random.nextInt(3))
                .mapToObj(_ -> any(TABLES))
                .toList();
        var sql = new StringBuilder(IntStream.rangeClosed(0, random.nextInt(5))
                .mapToObj(i -> anyColumn(tables.size()) + " AS c" + i)
                .collect(joining(", ", "SELECT ", random.nextInt(8) == 0 ? ", t0.*" : "")));
        sql.append(" FROM ").append(tables.getFirst().name).append(" t0");
        for (int i = 1; i < tables.size(); i++) {
            Table table = tables.get(i);
            sql.append("%s JOIN %s t%d ON ".formatted(random.nextBoolean() ? " LEFT" : "", table.name, i));
            sql.append(joined(i, table.first));
            if (!table.second.isEmpty() && random.nextBoolean()) {
                sql.append(" AND ").append(joined(i, table.second));
            }
            if (random.nextInt(3) == 0) {
                sql.append(" AND ").append(condition(i + 1));
            }
        }
        Table first = tables.getFirst();
        sql.append(" WHERE ").append(compared("t0", first.first, "="));
        if (!first.second.isEmpty() && random.nextBoolean()) {
            sql.append(" AND ").append(compared("t0", first.second, any(List.of("=", "<", ">="))));
        }
        if (random.nextInt(3) == 0) {
            sql.append(" AND ").append(condition(tables.size()));
        }
        sql.append(MORE);
        if (random.nextBoolean()) {
            sql.append(order(tables));
        }
        return new Probe(sql.toString(), List.copyOf(parameters));
    }

    /** It ends with all keys, so that one answer is right. */
    private String order(List<Table> tables) {
        String keys = IntStream.range(0, tables.size())
                .mapToObj(i -> ("t" + i + "." + tables.get(i).key()).replace(", ", ", t" + i + "."))
                .collect(joining(", "));
        return " ORDER BY " + anyColumn(tables.size()) + any(List.of("", " DESC", " NULLS FIRST", " DESC NULLS LAST"))
                + ", " + keys
                + any(List.of("", "", " LIMIT 2", " LIMIT 3 OFFSET 1", " OFFSET 2", " LIMIT 0", " LIMIT NULL"));
    }

    private String joined(int table, String name) {
        List<Column> alike = COLUMNS.stream()
                .filter(column ->
                        random.nextBoolean() ? column.name.equals(name) : column.name.charAt(0) == name.charAt(0))
                .toList();
        return random.nextInt(8) == 0
                ? compared("t" + table, name, "=")
                : "t%d.%s = t%d.%s".formatted(table, name, random.nextInt(table), any(alike).name);
    }

    private String condition(int tables) {
        String table = "t" + random.nextInt(tables);
        Column column = any(COLUMNS);
        return switch (random.nextInt(5)) {
            case 0 -> table + "." + column.name + any(List.of(" IS NULL", " IS NOT NULL"));
            case 1 -> "(" + condition(tables) + " OR NOT " + condition(tables) + ")";
            case 2 -> "%s.%s IN (%s, %s)".formatted(table, column.name, any(column.literals), any(column.literals));
            default -> compared(table, column.name, any(List.of("=", "<>", "<", ">=")));
        };
    }

    private String compared(String table, String name, String comparison) {
        Column column =
                COLUMNS.stream().filter(c -> c.name.equals(name)).findFirst().orElseThrow();
        String literal = any(column.literals);
        if (literal.matches("'.*'|\\d") && random.nextInt(3) == 0) {
            parameters.add(literal.replace("'", ""));
            literal = "?";
        }
        return table + "." + name + " " + comparison + " " + literal;
    }

    private String anyColumn(int tables) {
        return "t" + random.nextInt(tables) + "." + any(COLUMNS).name;
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
