package io.tidewater.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Environment;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexDefinition;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;

/**
 * Indexed tables that name the same tenants in different ways, with random commits. Each has the columns {@code id},
 * {@code tenant}, {@code amount} and {@code at}. In {@code lines} the second is {@code order_id} instead. The first eight
 * tenants each have one of the {@code members}, whose id is 100 greater.
 */
public final class TenantHistory {
    public static final int TENANTS = 24;
    public static final long ORDERS_OID = 20_001;

    private static final int ROWS = 300;
    private static final int ORDERS = 1;
    private static final int LINES = 2;
    private static final int ID = 1;
    private static final int TENANT = 2;

    private final WrittenMirror written = new WrittenMirror(Environment.SYSTEM);
    private final List<TableSchema> tables = new ArrayList<>();
    private final Set<List<Object>> keys = new HashSet<>();
    private final Random random;

    public TenantHistory(Random random) {
        this.random = random;
        create("orders", "tenant", Kind.INTEGER, List.of(ID));
        create("lines", "order_id", Kind.BIGINT, List.of(TENANT, ID));
        create("events", "tenant", Kind.BIGINT, List.of(TENANT, ID));
        create("notes", "tenant", Kind.TEXT, List.of(ID));
        create("files", "tenant", Kind.UUID, List.of(ID));
        create("members", "tenant", Kind.SMALLINT, List.of(ID));
        int members = tables.removeLast().id();
        written.begin();
        for (int tenant = 0; tenant < 8; tenant++) {
            written.change(
                    members, "insert", Map.of(ID, new Value.OfLong(100 + tenant), TENANT, new Value.OfLong(tenant)));
        }
        commit(ROWS, 0);
        written.compact();
        written.apply();
        index(LINES, List.of(new Ancestor(ORDERS, ID, TENANT)));
        tables.stream()
                .filter(table -> table.keyColumnIds().size() == 1)
                .forEach(table -> index(table.id(), List.of()));
    }

    public MirrorFollower follower() {
        var follower = new MirrorFollower(
                Environment.SYSTEM,
                written.store,
                written.id,
                new FollowerOptions(
                        64 << 20, 64 << 20, Long.MAX_VALUE, null, Duration.ofDays(1), Duration.ofNanos(100_000)));
        follower.step();
        return follower;
    }

    /** Publishes a batch, in which some rows change their tenant, and perhaps lets apply do a step. */
    public void advance() {
        commit(1 + random.nextInt(20), random.nextInt(2));
        switch (random.nextInt(4)) {
            case 0 -> written.compact();
            case 1 -> written.apply();
            default -> {}
        }
    }

    public void describe(Attributes database) {
        written.describe(database);
        written.publish(0);
    }

    public void addColumnToOrders() {
        TableSchema old = tables.getFirst();
        List<Column> columns = new ArrayList<>(old.columns());
        columns.add(new Column(columns.size() + 1, "extra" + old.version(), ColumnType.of(Kind.TEXT), true));
        tables.set(
                0,
                new TableSchema(
                        ORDERS,
                        old.version() + 1,
                        "public",
                        old.name(),
                        columns,
                        old.keyColumnIds(),
                        old.attributes()));
        written.define(tables.getFirst());
        written.publish(0);
    }

    private void create(String name, String second, Kind kind, List<Integer> key) {
        List<Column> columns = List.of(
                new Column(ID, "id", ColumnType.of(Kind.BIGINT), false),
                new Column(TENANT, second, ColumnType.of(kind), false),
                new Column(3, "amount", ColumnType.numeric(10, 2), true),
                new Column(4, "at", ColumnType.of(Kind.TIMESTAMPTZ), true));
        var oid = Attributes.of(Map.of("oid", Long.toString(ORDERS_OID + tables.size())));
        tables.add(new TableSchema(tables.size() + 1, 1, "public", name, columns, key, oid));
        written.define(tables.getLast());
    }

    private void index(int table, List<Ancestor> ancestors) {
        written.index(
                table,
                id -> new IndexDefinition(
                                id,
                                TENANT,
                                ancestors,
                                OptionalInt.empty(),
                                List.of(1, 2, 3, 4),
                                IndexDefinition.Origin.QUERIES,
                                0)
                        .sortedByTenant());
    }

    private void commit(int rowsOfEach, int trailingBatches) {
        written.begin();
        for (TableSchema table : tables) {
            for (int i = 0; i < rowsOfEach; i++) {
                Map<Integer, Value> row = Map.of(
                        ID,
                        new Value.OfLong(random.nextInt(ROWS)),
                        TENANT,
                        value(table.columns().get(1), random.nextInt(table.id() == LINES ? ROWS : TENANTS)),
                        3,
                        new Value.OfLong(random.nextLong(-500, 9999)),
                        4,
                        new Value.OfLong(random.nextLong(1L << 40)));
                boolean isNew = keys.add(List.of(
                        table.id(), table.keyColumnIds().stream().map(row::get).toList()));
                written.change(table.id(), isNew ? "insert" : "update", row);
            }
        }
        written.publish(trailingBatches);
    }

    private static Value value(Column column, long number) {
        return switch (column.type().kind()) {
            case TEXT -> new Value.OfBytes(Long.toString(number).getBytes(UTF_8));
            case UUID ->
                new Value.OfBytes(
                        ByteBuffer.allocate(16).putLong(0).putLong(number).array());
            default -> new Value.OfLong(number);
        };
    }
}
