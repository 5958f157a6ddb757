package io.tidewater.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tidewater.base.Environment;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.TableState;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Random commits to a shop's four tables, written both as a mirror and as SQL for PostgreSQL to replay. */
public final class ShopHistory {
    public static final List<String> WORDS = List.of("new", "paid", "Paid", "lost", "é");

    /** @param draw gives null, a Long in the stored form, or a String */
    private record Field(String name, ColumnType type, String declaration, Supplier<Object> draw) {}

    private final class Table {
        final int id = tables.size() + 1;
        final String name;
        final int keyWidth;
        final List<Field> fields;
        final Map<List<Object>, List<Object>> rows = new LinkedHashMap<>();
        int version;

        Table(String name, int keyWidth, Field... fields) {
            this.name = name;
            this.keyWidth = keyWidth;
            this.fields = new ArrayList<>(List.of(fields));
            tables.add(this);
            define();
            log("CREATE TABLE %s (%s, PRIMARY KEY (%s))"
                    .formatted(
                            name,
                            this.fields.stream()
                                    .map(field -> field.name + " " + field.declaration)
                                    .collect(joining(", ")),
                            keyNames()));
        }

        void define() {
            List<Column> columns = new ArrayList<>();
            for (Field field : fields) {
                columns.add(new Column(
                        columns.size() + 1, field.name, field.type, !field.declaration.contains("NOT NULL")));
            }
            List<Integer> key = List.of(1, 2).subList(0, keyWidth);
            written.define(new TableSchema(id, ++version, "public", name, columns, key));
        }

        String keyNames() {
            return fields.stream().limit(keyWidth).map(Field::name).collect(joining(", "));
        }

        List<Object> draw() {
            return new ArrayList<>(
                    fields.stream().map(field -> field.draw.get()).toList());
        }

        void change() {
            List<Object> drawn = draw();
            List<Object> old = rows.get(drawn.subList(0, keyWidth));
            if (old == null) {
                put("insert", drawn);
            } else if (random.nextInt(5) == 0) {
                delete(old);
            } else {
                List<Object> row = new ArrayList<>(old);
                int column = random.nextInt(fields.size());
                row.set(column, fields.get(column).draw.get());
                if (column >= keyWidth) {
                    put("update", random.nextInt(4) == 0 ? drawn : row);
                } else if (!rows.containsKey(row.subList(0, keyWidth))) {
                    delete(old);
                    put("insert", row);
                }
            }
        }

        void put(String operation, List<Object> row) {
            if (rows.put(List.copyOf(row.subList(0, keyWidth)), row) != null) {
                logDelete(row);
            }
            written.change(id, operation, stored(row));
            log("INSERT INTO %s VALUES (%s)".formatted(name, literals(row)));
        }

        void delete(List<Object> row) {
            rows.remove(row.subList(0, keyWidth));
            written.change(id, "delete", stored(row.subList(0, keyWidth)));
            logDelete(row);
        }

        void logDelete(List<Object> row) {
            log("DELETE FROM %s WHERE (%s) = (%s)".formatted(name, keyNames(), literals(row.subList(0, keyWidth))));
        }

        Map<Integer, Value> stored(List<Object> row) {
            Map<Integer, Value> values = new HashMap<>();
            for (int i = 0; i < row.size(); i++) {
                boolean narrow = fields.get(i).type.isLong();
                values.put(
                        i + 1,
                        switch (row.get(i)) {
                            case null -> null;
                            case Long number when narrow -> new Value.OfLong(number);
                            case Long number ->
                                new Value.OfBytes(ByteBuffer.allocate(16)
                                        .putLong(number >> 63)
                                        .putLong(number)
                                        .array());
                            case Object text ->
                                new Value.OfBytes(text.toString().getBytes(UTF_8));
                        });
            }
            return values;
        }

        String literals(List<Object> row) {
            List<String> texts = new ArrayList<>();
            for (int i = 0; i < row.size(); i++) {
                texts.add(row.get(i) == null ? "NULL" : "'" + text(row.get(i), fields.get(i).type) + "'");
            }
            return String.join(", ", texts);
        }
    }

    private final Random random;
    private final int size;
    private final WrittenMirror written = new WrittenMirror(Environment.SYSTEM);
    private final List<Table> tables = new ArrayList<>();
    private final NavigableMap<Long, List<String>> statements = new TreeMap<>();
    private long minute = 1000;

    /** @param size how many orders there can be */
    public ShopHistory(Random random, int size) {
        this.random = random;
        this.size = size;
        // So that all but the newest files count as history.
        written.commitMicros = Duration.ofMinutes(10).toNanos() / 1000;
        Supplier<Object> word = () -> WORDS.get(random.nextInt(WORDS.size()));
        // Times crowd near the present, and often tie.
        Supplier<Object> time = () -> 60_000_000L * (minute - random.nextInt(1 + random.nextInt(200)));
        new Table(
                "regions",
                1,
                required("code", Kind.TEXT, "text", word),
                optional("rate", Kind.INTEGER, "int", below(3)));
        new Table(
                "accounts",
                1,
                required("id", Kind.INTEGER, "int", below(8)),
                optional("region", Kind.TEXT, "text", word),
                required("tier", Kind.SMALLINT, "smallint", below(3)));
        new Table(
                "orders",
                1,
                required("id", Kind.BIGINT, "bigint", below(size)),
                optional("account", Kind.INTEGER, "int", below(9)),
                optional("status", Kind.TEXT, "text", word),
                new Field(
                        "amount",
                        ColumnType.numeric(10, 2),
                        "numeric(10,2)",
                        orNull(() -> random.nextLong(-500, 9999))),
                required("qty", Kind.INTEGER, "int", () -> random.nextInt(size) < 3 ? 0L : random.nextLong(1, 5)),
                optional("at", Kind.TIMESTAMPTZ, "timestamptz", time),
                required("due", Kind.DATE, "date", below(6)),
                optional("rush", Kind.BOOLEAN, "bool", below(2)));
        new Table(
                "lines",
                2,
                required("order_id", Kind.BIGINT, "bigint", below(size)),
                required("n", Kind.INTEGER, "int", below(3)),
                required("sku", Kind.TEXT, "text", this::sku),
                new Field("price", ColumnType.numeric(24, 3), "numeric(24,3)", orNull(below(5000))),
                required("at", Kind.TIMESTAMPTZ, "timestamptz", time));
        new Table(
                "notes",
                2,
                required("order_id", Kind.BIGINT, "bigint", below(size)),
                required("n", Kind.INTEGER, "int", below(3)),
                optional("score", Kind.INTEGER, "int", below(5)));
        written.begin();
        tables.forEach(table -> IntStream.range(0, 12).forEach(_ -> table.change()));
        commit(3 * size);
        written.publish(0);
    }

    public MirrorFollower follower() {
        return follower(64 << 20);
    }

    public MirrorFollower follower(long memoryBytes) {
        var follower = new MirrorFollower(
                Environment.SYSTEM,
                written.store,
                written.id,
                new FollowerOptions(
                        memoryBytes, 64 << 20, Long.MAX_VALUE, null, Duration.ofDays(1), Duration.ofNanos(100_000)));
        follower.step();
        return follower;
    }

    /** The present, in minutes since 1970. */
    public long minute() {
        return minute;
    }

    public long position(Database database) {
        return database == Database.LIVE
                ? written.served()
                : written.state().applied().position().value();
    }

    public List<String> statements(long after, long through) {
        return statements.subMap(after, false, through, true).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Publishes a batch, and perhaps lets apply do a step. */
    public void advance() {
        minute += random.nextInt(8);
        for (int commits = random.nextInt(4); commits > 0; commits--) {
            Table table = tables.get(random.nextInt(tables.size()));
            switch (random.nextInt(120)) {
                case 0, 1 -> truncate(table);
                case 2 -> addColumn(table);
                case 3, 4 -> commit(2 * size);
                default -> commit(1 + random.nextInt(size / 4));
            }
        }
        written.publish(random.nextInt(3));
        letApplyStep();
    }

    /** The same with no DDL and no truncation, and with the batch served at once. */
    public void advanceRows() {
        commit(1 + random.nextInt(size));
        written.publish(0);
        letApplyStep();
    }

    /** Writes an order that has only these values, and serves it. */
    public void putOrder(long id, long account, long qty) {
        Table orders = tables.get(2);
        written.begin();
        orders.put(
                orders.rows.containsKey(List.<Object>of(id)) ? "update" : "insert",
                new ArrayList<>(Arrays.asList(id, account, null, null, qty, null, 0L, null)));
        written.publish(0);
    }

    /** Writes orders of one account, each with another status of about this length, and serves them. */
    public void putLongOrders(long firstId, int count, long account, int length) {
        written.begin();
        for (long id = firstId; id < firstId + count; id++) {
            tables.get(2)
                    .put(
                            "insert",
                            new ArrayList<>(
                                    Arrays.asList(id, account, id + "x".repeat(length), null, 1L, null, 0L, null)));
        }
        written.publish(0);
    }

    /** Creates the table {@code documents}, which never changes, with one row. */
    public void putDocument(int owner, String jsonb) {
        int table = tables.size() + 100;
        List<Column> columns = List.of(
                new Column(1, "id", ColumnType.of(Kind.INTEGER), false),
                new Column(2, "owner", ColumnType.of(Kind.INTEGER), false),
                new Column(3, "body", ColumnType.other("jsonb"), false));
        written.define(new TableSchema(table, 1, "public", "documents", columns, List.of(1)));
        written.begin();
        written.change(
                table,
                "insert",
                Map.of(
                        1,
                        new Value.OfLong(1),
                        2,
                        new Value.OfLong(owner),
                        3,
                        new Value.OfBytes(jsonb.getBytes(UTF_8))));
        written.publish(0);
    }

    public void beginCopyOfOrders() {
        written.beginCopy(tables.get(2).id);
        written.publish(0);
    }

    public void addColumnToOrders() {
        addColumn(tables.get(2));
        written.publish(0);
    }

    public void renameColumnOfOrders(String from, String to) {
        Table orders = tables.get(2);
        orders.fields.replaceAll(
                field -> field.name.equals(from) ? new Field(to, field.type, field.declaration, field.draw) : field);
        orders.define();
        log("ALTER TABLE orders RENAME %s TO %s".formatted(from, to));
        written.publish(0);
    }

    public void dropLastColumnOfOrders() {
        Table orders = tables.get(2);
        Field dropped = orders.fields.removeLast();
        orders.rows.values().forEach(List::removeLast);
        orders.define();
        log("ALTER TABLE orders DROP " + dropped.name);
        written.publish(0);
    }

    public void deleteOrder(long id) {
        written.begin();
        tables.get(2).delete(List.of(id));
        written.publish(0);
    }

    public void truncateOrders() {
        truncate(tables.get(2));
    }

    private void letApplyStep() {
        List<TableState> targets = List.copyOf(written.state().tables().values());
        switch (random.nextInt(8)) {
            case 0, 1, 2 -> written.compact();
            case 3, 4, 5 -> written.apply();
            case 6 -> targets.stream().skip(random.nextInt(5)).findFirst().ifPresent(written::rewrite);
            default -> {}
        }
    }

    /** Changes rows alone, and serves the result. */
    public void commitAndPublish() {
        commit(size);
        written.publish(0);
    }

    private void commit(int changes) {
        written.begin();
        // Some commits leave the small tables alone, and some change little else.
        int first = random.nextBoolean() ? 0 : 2;
        for (int i = 0; i < changes; i++) {
            tables.get(random.nextInt(i < 3 ? first : 2, tables.size())).change();
        }
    }

    private void truncate(Table table) {
        written.begin();
        written.change(table.id, "truncate", Map.of());
        table.rows.clear();
        log("TRUNCATE " + table.name);
        table.change();
    }

    private void addColumn(Table table) {
        Field added = optional("extra" + table.version, Kind.INTEGER, "int", below(2));
        table.fields.add(added);
        table.rows.values().forEach(row -> row.add(null));
        table.define();
        log("ALTER TABLE %s ADD %s int".formatted(table.name, added.name));
    }

    private void log(String sql) {
        statements.computeIfAbsent(written.position(), _ -> new ArrayList<>()).add(sql);
    }

    /** Short and long, and some that are soon out of use. */
    private Object sku() {
        String prefix = List.of("s", "0123456789", "1123456789", "€").get(random.nextInt(4));
        return prefix + (random.nextBoolean() ? random.nextInt(12) : minute);
    }

    private static Object text(Object value, ColumnType type) {
        return switch (type.kind()) {
            case NUMERIC -> BigDecimal.valueOf((Long) value, type.scale());
            case DATE -> LocalDate.ofEpochDay((Long) value);
            case TIMESTAMPTZ -> Instant.ofEpochMilli((Long) value / 1000);
            default -> value;
        };
    }

    private static Field required(String name, Kind kind, String type, Supplier<Object> draw) {
        return new Field(name, ColumnType.of(kind), type + " NOT NULL", draw);
    }

    private Field optional(String name, Kind kind, String type, Supplier<Object> draw) {
        return new Field(name, ColumnType.of(kind), type, orNull(draw));
    }

    private Supplier<Object> orNull(Supplier<Object> draw) {
        return () -> random.nextInt(8) == 0 ? null : draw.get();
    }

    private Supplier<Object> below(int bound) {
        return () -> random.nextLong(bound);
    }
}
