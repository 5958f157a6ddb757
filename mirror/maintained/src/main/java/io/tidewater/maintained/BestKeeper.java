package io.tidewater.maintained;

import com.google.common.collect.Sets;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.shape.Shape;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.split.Split;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/**
 * Keeps the first rows of each key, with as many again in reserve. It knows their primary keys, so it never reads an old
 * row. A key that it lacks, or whose reserve has run out, is scanned for when it is next asked for.
 */
final class BestKeeper implements Keeper {
    static final int MAX_LIMIT = 2000;
    private static final int MIN_RESERVE = 16;
    private static final int MAX_TIES = 2000;
    private static final int MAX_WANTED = 4096;
    private static final int ROW_BYTES = 160;
    private static final int MAX_WANTED_KEY_BYTES = 2048;
    private static final int UNREPORTED_BYTES = 1 << 20;

    /** A build keeps about so many rows of keys that nobody has asked for yet. */
    private static final int MAX_UNASKED_ROWS = 100_000;

    private record Row(Object primaryKey, @Nullable Object[] values, long bytes) {}

    /**
     * @param rows in order: all of the key's rows that come no later than {@code last}
     * @param last null if the key has no others
     */
    private record Buffer(List<Row> rows, @Nullable Row last) {
        static final Buffer EMPTY = new Buffer(List.of(), null);
    }

    private final Shape shape;
    private final SortKey order;
    private final TableReader table;
    private final Layout layout;
    private final Allowance allowance;
    private final int orderPlace;
    private final Comparator<Row> byOrder;
    private final int needed;
    private final int capacity;

    /** Readers add to it. */
    private final Set<Object> wanted = ConcurrentHashMap.newKeySet();

    private final Map<Object, Object> keysByPrimaryKey = new HashMap<>();
    private PMap<Object, Buffer> buffers = HashTreePMap.empty();
    private boolean built;
    private long bytes;

    /** Of the rows that drafts have taken since the last state, and still hold. */
    private long draftedBytes;

    private long reportedBytes;

    BestKeeper(Shape shape, SortKey order, TableReader table, Allowance allowance) {
        this.shape = shape;
        this.order = order;
        this.table = table;
        this.allowance = allowance;
        layout = new Layout(List.of(table));
        orderPlace = table.table.used().indexOf((Slot) order.value());
        byOrder = (left, right) -> order.compare(left.values[orderPlace], right.values[orderPlace]);
        needed = Math.toIntExact(Math.max(1, shape.lastSteps().rowsNeeded(Evaluator.OF_CONSTANTS)));
        capacity = needed + Math.max(needed, MIN_RESERVE);
    }

    @Override
    public void build(Snapshot at, long floor) {
        if (shape.keys().isEmpty()) {
            wanted.add(List.of());
            fill(at);
        } else {
            readBestFiles(at, floor);
        }
        built = true;
    }

    /** One pass serves most keys, where each would otherwise cost its first reader a scan. */
    private void readBestFiles(Snapshot at, long floor) {
        Optional<Filter> best = inBestFiles(at.plan(table.request(table.filter(floor))));
        Map<Object, Draft> drafts = new HashMap<>();
        allowance
                .open(at.plan(table.request(Filter.and(table.filter(floor), best.orElse(Filter.TRUE)))))
                .read(
                        Filter.TRUE,
                        block -> offer(
                                block,
                                key -> drafts.size() < MAX_UNASKED_ROWS / capacity
                                        ? drafts.computeIfAbsent(key, _ -> new Draft(Buffer.EMPTY))
                                        : drafts.get(key)));
        drafts.forEach((key, draft) -> {
            draft.trim();
            draft.last = best.isEmpty() || draft.rows.isEmpty() ? draft.last : draft.rows.getLast();
            keep(key, draft);
        });
    }

    /** Passes the rows that come before all those of the other files. Empty if a build may read every file. */
    private Optional<Filter> inBestFiles(Split split) {
        Column column = split.table().column(table.columnId((Slot) order.value()));
        Comparator<Value> rising = ValueOrder.of(column.type());
        Function<Split.Slice, @Nullable Value> first = slice -> order.descending()
                ? slice.part().stats(column).max()
                : slice.part().stats(column).min();
        long rows = 0;
        for (Split.Slice slice : split.slices().stream()
                .sorted(Comparator.comparing(
                        first, Comparator.nullsFirst(order.descending() ? rising.reversed() : rising)))
                .toList()) {
            rows += slice.rows();
            Value bound = first.apply(slice);
            if (rows > allowance.builds().firstRowsRead() && bound != null) {
                Filter before = order.descending()
                        ? Filter.above(column.id(), bound, false)
                        : Filter.below(column.id(), bound, false);
                return Optional.of(order.nullsFirst() ? Filter.or(new Filter.IsNull(column.id()), before) : before);
            }
        }
        return Optional.empty();
    }

    @Override
    public boolean isBuilt() {
        return built;
    }

    @Override
    public void advance(Tables from, Snapshot to, long floor) {
        var changes = new TableChanges(table, Filter.TRUE, from, to, allowance);
        Map<Object, Draft> drafts = new HashMap<>();
        Function<Object, @Nullable Draft> draftOf = key -> {
            Buffer buffer = buffers.get(key);
            return buffer == null ? null : drafts.computeIfAbsent(key, _ -> new Draft(buffer));
        };
        for (int i = 0; i < changes.rewritten().size(); i++) {
            Object primaryKey = primaryKey(changes.rewritten(), i);
            Object key = keysByPrimaryKey.get(primaryKey);
            if (key != null) {
                Objects.requireNonNull(draftOf.apply(key)).rows.removeIf(row -> row.primaryKey.equals(primaryKey));
            }
        }
        changes.written(table.filter(floor), block -> offer(block, draftOf));
        // A row may have moved from one key to another, so all that have left are struck off first.
        drafts.values().forEach(Draft::trim);
        drafts.forEach((key, draft) -> forget(key, draft));
        drafts.forEach(this::keep);
    }

    @Override
    public boolean fill(Snapshot at) {
        wanted.removeIf(buffers::containsKey);
        Object key = wanted.stream().findAny().orElse(null);
        if (key == null) {
            return false;
        }
        List<Expr> equalities = IntStream.range(0, shape.keys().size())
                .mapToObj(i -> {
                    Expr value = shape.keys().get(i).value();
                    Object given = Tuples.get(key, shape.keys().size(), i);
                    return Comparison.EQUAL.apply(value, new Expr.Constant(given, value.type()));
                })
                .toList();
        // One more than fits shows whether there are others.
        var top = new TopN(table.columnId((Slot) order.value()), order.descending(), order.nullsFirst(), capacity + 1L);
        Filter filter = Filter.and(table.filter(Long.MIN_VALUE), table.filterOf(equalities));
        var request = new ScanRequest(table.schema.id(), false, table.columnIds, filter, top, List.of());
        var draft = new Draft(Buffer.EMPTY);
        Scan.Cursor cursor =
                at.scan(List.of(request), allowance).getFirst().open().cursor();
        for (Batch batch; !draft.tied && (batch = cursor.next()) != null; ) {
            offer(new RowBlock(batch.columns()), _ -> draft);
        }
        draft.trim();
        if (draft.tied) {
            throw new IllegalStateException("too many rows tie in its order");
        }
        keep(key, draft);
        wanted.remove(key);
        return true;
    }

    /** @param drafts gives null for a key that is not kept */
    private void offer(RowBlock block, Function<Object, @Nullable Draft> drafts) {
        Work.runBriefly(() -> offerRows(block, drafts));
    }

    private void offerRows(RowBlock block, Function<Object, @Nullable Draft> drafts) {
        Layout.Keys keys = layout.keys(block, shape);
        List<@Nullable Draft> ofKeys = new ArrayList<>();
        for (Object key : keys.values()) {

            ofKeys.add(key == null ? null : drafts.apply(key));
        }
        List<Slot> slots = table.table.used();
        for (int i = 0; i < block.size(); i++) {
            int row = i;
            Draft draft = ofKeys.get(keys.rows().ofRows()[row]);
            if (draft != null && draft.takes(layout.value(block, row, slots.get(orderPlace)))) {
                @Nullable Object[] values = new Object[slots.size()];
                Arrays.setAll(values, column -> layout.value(block, row, slots.get(column)));
                draft.add(new Row(primaryKey(block, row), values, ROW_BYTES + Footprint.of(Arrays.asList(values))));
            }
        }
    }

    private Object primaryKey(RowBlock block, int row) {
        return Objects.requireNonNull(
                Tuples.of(table.keyWidth(), i -> block.column(i).value(row)));
    }

    /** How many rows come no later than the last of the first {@code count}. */
    private int endOfTies(List<Row> rows, int count) {
        int end = Math.min(count, rows.size());
        while (end < rows.size() && byOrder.compare(rows.get(end - 1), rows.get(end)) == 0) {
            end++;
        }
        return end;
    }

    /** Strikes off the rows that the key is about to lose. */
    private void forget(Object key, Draft draft) {
        Set<Row> staying = Sets.newIdentityHashSet();
        staying.addAll(draft.suffices() ? draft.rows : List.of());
        for (Row row : Objects.requireNonNull(buffers.get(key)).rows) {
            if (!staying.contains(row)) {
                keysByPrimaryKey.remove(row.primaryKey);
                bytes -= row.bytes;
            }
        }
        bytes -= ROW_BYTES + Footprint.of(key);
        buffers = buffers.minus(key);
    }

    /** @param draft trimmed */
    private void keep(Object key, Draft draft) {
        if (draft.suffices()) {
            for (Row row : draft.rows) {
                bytes += keysByPrimaryKey.putIfAbsent(row.primaryKey, key) == null ? row.bytes : 0;
            }
            bytes += ROW_BYTES + Footprint.of(key);
            buffers = buffers.plus(key, new Buffer(List.copyOf(draft.rows), draft.last));
        }
    }

    @Override
    public State state() {
        allowance.hold(bytes);
        draftedBytes = 0;
        reportedBytes = 0;
        Map<Object, Buffer> now = buffers;
        return (question, _) -> {
            List<@Nullable Object[]> rows = new ArrayList<>();
            for (Object key : question.keys()) {
                Buffer buffer = now.get(key);
                if (buffer == null) {
                    if (wanted.size() < MAX_WANTED) {
                        question.keys().stream()
                                .filter(each -> Footprint.of(each) <= MAX_WANTED_KEY_BYTES)
                                .limit(MAX_WANTED)
                                .forEach(wanted::add);
                    }
                    return null;
                }
                for (Row row : buffer.rows.subList(0, endOfTies(buffer.rows, needed))) {
                    Work.charge(Long.BYTES);
                    rows.add(row.values);
                }
            }
            return rows;
        };
    }

    /** A buffer that is being changed. */
    private final class Draft {
        final List<Row> rows;

        @Nullable
        Row last;

        /** So many rows tie that it has given up. */
        boolean tied;

        private int room = 2 * capacity;

        Draft(Buffer before) {
            rows = new ArrayList<>(before.rows);
            last = before.last;
        }

        boolean takes(@Nullable Object place) {
            return !tied && (last == null || order.compare(place, last.values[orderPlace]) <= 0);
        }

        void add(Row row) {
            rows.add(row);
            draftedBytes += row.bytes;
            if (draftedBytes > reportedBytes + UNREPORTED_BYTES) {
                reportedBytes = draftedBytes;
                allowance.hold(bytes + draftedBytes);
            }
            if (rows.size() > room) {
                trim();
                room = 2 * Math.max(capacity, rows.size());
            }
        }

        void trim() {
            rows.sort(byOrder);
            if (rows.size() > capacity) {
                List<Row> beyond = rows.subList(endOfTies(rows, capacity), rows.size());
                draftedBytes -= beyond.stream().mapToLong(Row::bytes).sum();
                beyond.clear();
                last = rows.getLast();
                tied |= rows.size() > capacity + MAX_TIES;
            }
        }

        boolean suffices() {
            return !tied && (last == null || rows.size() >= needed);
        }
    }
}
