package io.tidewater.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.table.codec.Words;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;

/**
 * Seeded traffic on tables that belong to tenants. Orders name their tenant. Lines refer to an order by its key, and events by a
 * code that several orders may have. Marks refer to lines. Items refer to a box, and that to an order, by their keys. Values are drawn freely, so rows move, and children lack parents.
 */
final class TenantTables {
    static final int ORDERS = 1;
    static final int LINES = 2;
    static final int EVENTS = 3;
    static final int MARKS = 4;
    static final int BOXES = 5;
    static final int ITEMS = 6;

    static final int ID = 1;
    /** In an order its tenant, and elsewhere what refers to the parent. */
    static final int OWNER = 2;
    /** What events and marks refer to. */
    static final int CODE = 3;

    static final int TIME = 4;
    static final int NOTE = 5;
    static final int TIMES = 1000;

    private static final List<ColumnType.Kind> ID_KINDS =
            List.of(ColumnType.Kind.BIGINT, ColumnType.Kind.TEXT, ColumnType.Kind.UUID);

    private final Random random;
    private final WrittenMirror mirror;
    private final int orders;
    private final int tenants;
    private final Map<Integer, Set<List<Value>>> keys = new HashMap<>();

    TenantTables(Random random, WrittenMirror mirror, int orders, int tenants) {
        this.random = random;
        this.mirror = mirror;
        this.orders = orders;
        this.tenants = tenants;
        ColumnType orderId = idType();
        create(ORDERS, orderId, idType(), random.nextInt(4) == 0 ? List.of(OWNER, ID) : List.of(ID));
        create(LINES, ColumnType.of(ColumnType.Kind.BIGINT), orderId, List.of(OWNER, ID));
        create(EVENTS, idType(), ColumnType.of(ColumnType.Kind.TEXT), List.of(ID));
        create(MARKS, idType(), ColumnType.of(ColumnType.Kind.TEXT), List.of(ID));
        ColumnType boxId = idType();
        create(BOXES, boxId, orderId, List.of(ID));
        create(ITEMS, idType(), boxId, List.of(ID));
    }

    static List<Ancestor> ancestorsOf(int tableId) {
        return switch (tableId) {
            case LINES, BOXES -> List.of(new Ancestor(ORDERS, ID, OWNER));
            case EVENTS -> List.of(new Ancestor(ORDERS, CODE, OWNER));
            case MARKS -> List.of(new Ancestor(LINES, CODE, OWNER), new Ancestor(ORDERS, ID, OWNER));
            case ITEMS -> List.of(new Ancestor(BOXES, ID, OWNER), new Ancestor(ORDERS, ID, OWNER));
            default -> List.of();
        };
    }

    /** The first is drawn for about a third of all. */
    Value tenant() {
        return value(
                table(ORDERS).column(OWNER).orElseThrow().type(), random.nextInt(3) == 0 ? 0 : random.nextInt(tenants));
    }

    void commit(int changes) {
        mirror.begin();
        for (int i = 0; i < changes; i++) {
            change(anyTable());
        }
    }

    void truncate() {
        TableSchema table = anyTable();
        commit(2);
        mirror.change(table.id(), "truncate", Map.of());
        keys.get(table.id()).clear();
        change(table);
    }

    /** Renames a table, adds a column with a default, or drops that again. */
    void alter() {
        TableSchema table = anyTable();
        List<Column> columns = new ArrayList<>(table.columns());
        int id = 100 + table.version();
        switch (random.nextInt(3)) {
            case 0 ->
                columns.add(new Column(
                        id, "c" + id, ColumnType.of(ColumnType.Kind.BIGINT), true, Optional.of(new Value.OfLong(id))));
            case 1 -> columns.removeIf(column -> column.id() > NOTE);
            default -> {}
        }
        mirror.define(new TableSchema(
                table.id(), table.version() + 1, "public", table.name() + "x", columns, table.keyColumnIds()));
    }

    Value draw(TableSchema table, Column column) {
        if (table.id() == ORDERS && column.id() == OWNER) {
            return tenant();
        }
        return value(
                column.type(),
                random.nextInt(
                        switch (column.id()) {
                            case ID -> table.id() == LINES ? 3 : orders;
                            case OWNER, CODE -> orders;
                            case TIME -> TIMES;
                            default -> 4;
                        }));
    }

    private void create(int id, ColumnType idType, ColumnType ownerType, List<Integer> key) {
        mirror.define(new TableSchema(
                id,
                1,
                "public",
                "t" + id,
                List.of(
                        new Column(ID, "id", idType, false),
                        new Column(OWNER, "owner", ownerType, !key.contains(OWNER)),
                        new Column(CODE, "code", ColumnType.of(ColumnType.Kind.TEXT), true),
                        new Column(TIME, "time", ColumnType.of(ColumnType.Kind.TIMESTAMPTZ), true),
                        new Column(NOTE, "note", ColumnType.of(ColumnType.Kind.TEXT), true)),
                key));
        keys.put(id, new HashSet<>());
    }

    private void change(TableSchema table) {
        Map<Integer, Value> row = new HashMap<>();
        table.keyColumns().forEach(column -> row.put(column.id(), draw(table, column)));
        List<Value> key = table.keyColumnIds().stream().map(row::get).toList();
        String operation = keys.get(table.id()).add(key) ? "insert" : random.nextInt(4) == 0 ? "delete" : "update";
        if (operation.equals("delete")) {
            keys.get(table.id()).remove(key);
        } else {
            table.columns().stream()
                    .filter(Column::nullable)
                    .forEach(column -> row.put(column.id(), random.nextInt(12) == 0 ? null : draw(table, column)));
        }
        mirror.change(table.id(), operation, row);
    }

    private ColumnType idType() {
        return ColumnType.of(ID_KINDS.get(random.nextInt(ID_KINDS.size())));
    }

    private TableSchema anyTable() {
        return table(random.nextInt(ORDERS, ITEMS + 1));
    }

    private TableSchema table(int id) {
        return mirror.model.table(id, mirror.position());
    }

    /** Zero and the empty string are what a null row holds. Some strings agree for longer than their bounds are kept. */
    private static Value value(ColumnType type, long number) {
        return switch (type.kind()) {
            case TEXT ->
                new Value.OfBytes((number == 0 ? "" : "p".repeat(number % 7 == 0 ? 60 : 0) + number).getBytes(UTF_8));
            case UUID ->
                new Value.OfBytes(ByteBuffer.allocate(16)
                        .putLong(Words.mix(number))
                        .putLong(number)
                        .array());
            default -> new Value.OfLong(number);
        };
    }
}
