package io.tidewater.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Seeded tables, traffic and filters, drawn from few enough values that they collide, with each type's edges. */
final class RandomTables {
    private static final List<ColumnType> TYPES = List.of(
            ColumnType.of(Kind.BIGINT),
            ColumnType.of(Kind.TEXT),
            ColumnType.of(Kind.UUID),
            ColumnType.numeric(12, 2),
            ColumnType.numeric(30, 2),
            ColumnType.of(Kind.BYTEA),
            ColumnType.of(Kind.DOUBLE),
            ColumnType.of(Kind.BOOLEAN));
    private static final int KEY_TYPES = 6;
    private static final long[] EDGE_LONGS = {Long.MIN_VALUE, Long.MIN_VALUE + 1, Long.MAX_VALUE, 1L << 40};
    private static final double[] EDGE_DOUBLES = {
        Double.NaN, -0.0, 0.0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, Double.MIN_VALUE, -Double.MIN_VALUE
    };

    private final Random random;
    private final WrittenMirror mirror;
    private final int keyValues;
    private final Map<Integer, Set<List<Value>>> keys = new HashMap<>();
    private int nextId = 1;

    RandomTables(Random random, WrittenMirror mirror, int keyValues) {
        this.random = random;
        this.mirror = mirror;
        this.keyValues = keyValues;
    }

    <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    void create() {
        int keyColumns = 1 + random.nextInt(2);
        List<Column> columns = new ArrayList<>();
        for (int id = 1; id <= keyColumns + 4; id++) {
            boolean key = id <= keyColumns;
            columns.add(new Column(id, "c" + id, pick(key ? TYPES.subList(0, KEY_TYPES) : TYPES), !key));
        }
        int id = nextId++;
        List<Integer> key = IntStream.rangeClosed(1, keyColumns).boxed().toList();
        mirror.define(new TableSchema(id, 1, "public", "t" + id, columns, key));
        keys.put(id, new HashSet<>());
    }

    /** Adds a column with a default, drops one, or widens the numerics from longs to bytes. */
    void alter(TableSchema table) {
        List<Column> columns = new ArrayList<>(table.columns());
        switch (random.nextInt(3)) {
            case 0 -> {
                ColumnType type = pick(TYPES);
                int id = 100 + table.version();
                columns.add(new Column(id, "c" + id, type, true, Optional.of(value(type, 9))));
            }
            case 1 -> columns.removeIf(column -> column.id() == 3 + table.version() % 3);
            default ->
                columns.replaceAll(column -> column.type().kind() == Kind.NUMERIC
                        ? new Column(
                                column.id(),
                                column.name(),
                                ColumnType.numeric(30, 2),
                                column.nullable(),
                                column.initialDefault())
                        : column);
        }
        mirror.define(new TableSchema(
                table.id(), table.version() + 1, "public", table.name(), columns, table.keyColumnIds()));
    }

    void commit(TableSchema table, int changes) {
        mirror.begin();
        for (int i = 0; i < changes; i++) {
            change(table);
        }
    }

    /** In the middle of a commit. */
    void truncate(TableSchema table) {
        commit(table, 2);
        mirror.change(table.id(), "truncate", Map.of());
        keys.get(table.id()).clear();
        change(table);
    }

    private void change(TableSchema table) {
        Map<Integer, Value> row = new HashMap<>();
        for (Column column : table.keyColumns()) {
            row.put(column.id(), value(column.type(), column.id() == 1 ? keyValues : 3));
        }
        List<Value> key = table.keyColumns().stream()
                .map(column -> Values.widen(row.get(column.id()), ColumnType.numeric(30, 2)))
                .toList();
        String operation = keys.get(table.id()).add(key) ? "insert" : random.nextInt(4) == 0 ? "delete" : "update";
        if (operation.equals("delete")) {
            keys.get(table.id()).remove(key);
        } else {
            for (Column column : table.columns()) {
                if (column.nullable()) {
                    boolean isNull = column.id() % 2 == 0 && random.nextInt(5) == 0;
                    row.put(column.id(), isNull ? null : value(column.type(), spread(column)));
                }
            }
        }
        mirror.change(table.id(), operation, row);
    }

    private int spread(Column column) {
        return column.id() % 3 == 1 ? keyValues : 12;
    }

    private Value value(ColumnType type, int spread) {
        long number = random.nextLong(spread) - spread / 3;
        boolean edge = random.nextInt(10 * spread) < 8;
        return switch (type.kind()) {
            case BOOLEAN -> new Value.OfLong(number & 1);
            case BIGINT, TIMESTAMPTZ -> new Value.OfLong(edge ? EDGE_LONGS[random.nextInt(EDGE_LONGS.length)] : number);
            case DOUBLE ->
                new Value.OfLong(Double.doubleToLongBits(
                        edge || number == 1 ? EDGE_DOUBLES[random.nextInt(EDGE_DOUBLES.length)] : number / 4.0));
            case NUMERIC, UUID -> Values.widen(new Value.OfLong(number), type);
            case BYTEA ->
                new Value.OfBytes(
                        edge ? new byte[random.nextInt(3)] : new byte[] {(byte) (number >> 8), (byte) number});
            default -> new Value.OfBytes(((edge ? "é".repeat(300) : "") + (number == 0 ? "" : number)).getBytes(UTF_8));
        };
    }

    Filter filter(List<Column> columns, int depth) {
        if (depth > 0 && random.nextBoolean()) {
            List<Filter> terms = Stream.generate(() -> filter(columns, depth - 1))
                    .limit(random.nextInt(4))
                    .toList();
            return random.nextBoolean() ? new Filter.And(terms) : new Filter.Or(terms);
        }
        Column column = pick(columns);
        List<Value> values = Stream.generate(() -> value(column.type(), spread(column)))
                .limit(pick(List.of(2, 2, 3, 80)))
                .toList();
        return switch (random.nextInt(8)) {
            case 0 -> new Filter.IsNull(column.id());
            case 1, 2 -> Filter.equal(column.id(), values.getFirst());
            case 3 -> new Filter.In(column.id(), values);
            case 4 -> new Filter.NotIn(column.id(), values);
            default -> new Filter.Range(column.id(), bound(values.get(0)), bound(values.get(1)));
        };
    }

    private Filter.Bound bound(Value value) {
        return random.nextInt(3) == 0 ? null : new Filter.Bound(value, random.nextBoolean());
    }
}
