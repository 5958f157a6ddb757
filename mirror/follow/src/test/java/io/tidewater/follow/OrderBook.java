package io.tidewater.follow;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import io.tidewater.objects.ObjectStore;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.codec.Words;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.TableIndex;
import io.tidewater.testkit.SeededEnvironment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Orders and invoices that name their tenant, and lines that name their order, with runs whose pages have their usual sizes. */
final class OrderBook {
    static final int ORDERS = 1;
    static final int INVOICES = 2;
    static final int LINES = 3;
    static final int ID = 1;
    /** A tenant, or a line's order. */
    static final int OWNER = 2;

    static final int TIME = 3;
    static final List<Integer> COLUMNS = List.of(ID, OWNER, TIME);
    /** It has a third of all orders. */
    static final long LARGE = 0;

    static final int TENANTS = 60;
    static final int FIRST_ORDERS = 12_000;
    static final int LINES_EACH = 3;

    record Row(long id, long owner, long time) {
        List<Value> values() {
            return List.of(new Value.OfLong(id), new Value.OfLong(owner), new Value.OfLong(time));
        }
    }

    final SeededEnvironment environment = new SeededEnvironment(1);
    final WrittenMirror written = new WrittenMirror(environment);
    /** The ranges that its nodes have read. */
    final Queue<Extent> fetched = new ConcurrentLinkedQueue<>();

    private final Map<Integer, Map<Long, Row>> tables = new HashMap<>();

    OrderBook() {
        for (int table = ORDERS; table <= LINES; table++) {
            tables.put(table, new HashMap<>());
            written.define(new TableSchema(
                    table,
                    1,
                    "public",
                    "t" + table,
                    List.of(
                            new Column(ID, "id", ColumnType.of(ColumnType.Kind.BIGINT), false),
                            new Column(
                                    OWNER,
                                    table == LINES ? "order_id" : "tenant",
                                    ColumnType.of(ColumnType.Kind.BIGINT),
                                    false),
                            new Column(TIME, "time", ColumnType.of(ColumnType.Kind.TIMESTAMPTZ), false)),
                    List.of(ID)));
        }
        written.begin();
        for (long id = 0; id < FIRST_ORDERS; id++) {
            var order = new Row(id, id % 3 == 0 ? LARGE : id % TENANTS, id);
            put(ORDERS, order);
            put(INVOICES, order);
            for (int line = 0; line < LINES_EACH; line++) {
                put(LINES, new Row(Words.mix(LINES_EACH * id + line), id, id));
            }
        }
        written.publish(0);
        apply();
        for (int table = ORDERS; table <= LINES; table++) {
            boolean child = table == LINES;
            written.index(
                    table,
                    id -> new IndexDefinition(
                                    id,
                                    OWNER,
                                    child ? List.of(new Ancestor(ORDERS, ID, OWNER)) : List.of(),
                                    OptionalInt.of(child ? OWNER : TIME),
                                    COLUMNS,
                                    IndexDefinition.Origin.QUERIES,
                                    0)
                            .sortedByTenant());
        }
    }

    /** From now on. */
    void keepStrays() {
        written.amendments = new NaiveStrays(new Random(1), environment, written, 1);
        written.commit(List.of());
    }

    static ScanRequest rowsOf(int table, long tenant, long since) {
        return ScanRequest.of(
                table,
                COLUMNS,
                Filter.and(
                        Filter.equal(OWNER, new Value.OfLong(tenant)),
                        Filter.above(TIME, new Value.OfLong(since), true)));
    }

    /** Those of the statement's first request. */
    static ScanRequest lines(Filter filter) {
        return new ScanRequest(LINES, false, COLUMNS, filter, null, List.of(new SemiJoin(OWNER, 0, ID)));
    }

    static List<Scan> scans(MirrorFollower node, ScanRequest... requests) {
        return node.latest(Database.LIVE).orElseThrow().scan(List.of(requests), Cancellation.NONE);
    }

    static TableCaches caches(MirrorFollower node) {
        return node.caches().orElseThrow();
    }

    MirrorFollower node(long memoryBytes, long diskBytes, @Nullable Path directory) {
        ObjectStore watched = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            if (method.getName().equals("get") && arguments.length == 3) {
                fetched.add(new Extent((String) arguments[0], (Long) arguments[1], (Integer) arguments[2]));
            }
            return method.invoke(written.store, arguments);
        });
        var node = new MirrorFollower(
                environment,
                watched,
                written.id,
                new FollowerOptions(
                        memoryBytes, diskBytes, Long.MAX_VALUE, directory, Duration.ofDays(1), Duration.ofMillis(10)));
        node.step();
        return node;
    }

    Collection<Row> rows(int table) {
        return tables.get(table).values();
    }

    void put(int table, Row row) {
        List<Value> values = row.values();
        written.change(
                table,
                tables.get(table).put(row.id, row) == null ? "insert" : "update",
                Map.of(ID, values.get(0), OWNER, values.get(1), TIME, values.get(2)));
    }

    void delete(int table, long id) {
        if (tables.get(table).remove(id) != null) {
            written.change(table, "delete", Map.of(ID, new Value.OfLong(id)));
        }
    }

    void truncate(int table) {
        tables.get(table).clear();
        written.change(table, "truncate", Map.of());
    }

    void apply() {
        written.compact();
        written.apply();
    }

    TableIndex index(int table) {
        return Iterables.getOnlyElement(written.state().table(table).indexes().values());
    }
}
