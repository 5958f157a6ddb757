package io.tidewater.maintained;

import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.shape.Shape;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.executor.key.Groups;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.RowBlock;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/** Keeps the totals of a shape's groups, for each key. */
final class TotalsKeeper implements Keeper {
    /** Each flush visits most keys, so a build should need few. */
    private static final int MAX_WAITING_ROWS = 1 << 22;

    /** Keys that get no changes lose their old rows within so many steps. */
    private static final int STEPS_PER_SWEEP = 128;

    private record Draft(Partition before, boolean isNew, Entries entries) {}

    private final Shape shape;
    private final Shape.Totals content;
    private final JoinedRows rows;
    private final Cells cells;
    private final boolean keepsRows;

    /** Whether all rows of a group that come together can be filed as one. */
    private final boolean sumsRows;

    private final Allowance allowance;
    private final Map<Object, Draft> drafts = new HashMap<>();
    private PMap<Object, Partition> partitions = HashTreePMap.empty();
    private Iterator<Object> sweep = Collections.emptyIterator();
    private long floor = Long.MIN_VALUE;
    private long bytes;
    private long waitingRows;
    private long waitingBytes;

    TotalsKeeper(Shape shape, Shape.Totals content, List<TableReader> tables, Allowance allowance) {
        this.shape = shape;
        this.content = content;
        this.allowance = allowance;
        rows = new JoinedRows(tables, allowance);
        cells = new Cells(content.totals(), value -> isNeverNull(value, tables), allowance.grain());
        keepsRows = shape.window().isPresent() || cells.form.minima() > 0;
        sumsRows = cells.form.minima() == 0 && (shape.window().isEmpty() || cells.form.grain() > 1);
    }

    private static boolean isNeverNull(Expr value, List<TableReader> tables) {
        for (TableReader reader : tables) {
            if (value instanceof Slot slot && reader.table.used().contains(slot)) {
                TableSchema schema = reader.schema;
                return reader.table.outer().isEmpty()
                        && !schema.columns()
                                .get(schema.indexOf(reader.columnId(slot)))
                                .nullable();
            }
        }
        return value.constant() != null;
    }

    @Override
    public void build(Snapshot at, long from) {
        floor = from;
        rows.takeMore(Tables.of(at), floor, block -> add(block, 1));
        flush();
    }

    @Override
    public boolean isBuilt() {
        return rows.extent().whole();
    }

    @Override
    public void advance(Tables from, Snapshot to, long newFloor) {

        floor = newFloor;
        rows.changes(from, to, floor, block -> add(block, -1), block -> add(block, 1));
        flush();
        if (shape.window().isPresent()) {
            sweepSome();
        }
    }

    @Override
    public TotalsState state() {
        return new TotalsState(shape, content, cells, partitions, floor, rows.extent());
    }

    /** Starts from what another keeper of a shape without a window had. */
    void resume(ByteInput in) {
        rows.resume(TotalsCodec.read(in, cells.form, (key, tuple, totals) -> {
            Draft draft = draft(key);
            draft.entries.add(place(tuple, totals[totals.length - 1]), totals[0], number(draft, tuple), totals, 1);
        }));
        flush();
    }

    /** The threads of a build compute their rows apart, and meet only to file them. */
    private void add(RowBlock block, int sign) {
        file(Contributions.of(block, shape, content, rows.layout, cells), sign);
    }

    private synchronized void file(Contributions added, int sign) {
        Groups groups = added.groups();
        int[] keyIds = added.keys().rows().ofRows();
        long[] times = added.times();
        int[] counts = new int[added.keys().rows().count()];
        for (int row = 0; row < times.length; row++) {
            counts[keyIds[row]] += times[row] >= floor ? 1 : 0;
        }
        @Nullable Draft[] ofKeys = new Draft[counts.length];
        for (int id = 0; id < counts.length; id++) {
            Object key = added.keys().values().get(id);
            if (key != null && counts[id] > 0) {
                Draft draft = draft(key);
                draft.entries.reserve(sumsRows ? 0 : counts[id]);
                ofKeys[id] = draft;
            }
        }
        @Nullable Entries[] targets = new Entries[groups.count()];
        int[] numbers = new int[groups.count()];
        for (int id = 0; id < numbers.length; id++) {
            Draft draft = ofKeys[keyIds[groups.firstRows()[id]]];
            if (draft != null) {
                targets[id] = draft.entries;
                numbers[id] = number(draft, added.tuples().get(id));
            }
        }
        if (sumsRows) {
            fileSums(added, sign, targets, numbers);
        } else {
            fileRows(added, sign, targets, numbers);
        }
        allowance.hold(bytes + waitingBytes + waitingRows * cells.form.stride() * Long.BYTES);
        if (waitingRows >= Math.min(MAX_WAITING_ROWS, allowance.maxChangedKeys())) {
            flush();
        }
    }

    private void fileRows(Contributions added, int sign, @Nullable Entries[] targets, int[] numbers) {
        int[] ids = added.groups().ofRows();
        long[] times = added.times();
        long[][] columns = added.cells();
        boolean timed = shape.window().isPresent();
        for (int row = 0; row < ids.length; row++) {
            Entries target = targets[ids[row]];
            if (target != null && times[row] >= floor) {
                long place = timed ? times[row] : place(added.tuples().get(ids[row]), columns[columns.length - 1][row]);
                target.addRow(place, sign, numbers[ids[row]], columns, row);
            }
        }
        waitingRows += ids.length;
    }

    private void fileSums(Contributions added, int sign, @Nullable Entries[] targets, int[] numbers) {
        int[] ids = added.groups().ofRows();
        int width = cells.form.width();
        long[] sums = cells.form.noTotals(numbers.length);
        for (int id : ids) {
            sums[id * width] += sign;
        }
        for (int cell = 1; cell < width; cell++) {
            long[] column = added.cells()[cell - 1];
            for (int row = 0; row < ids.length; row++) {
                int at = ids[row] * width + cell;
                sums[at] = Math.addExact(sums[at], Math.multiplyExact(column[row], sign));
            }
        }
        for (int id = 0; id < numbers.length; id++) {
            Entries target = targets[id];
            long time = added.times()[added.groups().firstRows()[id]];
            if (target != null && time >= floor) {
                target.add(time, sums[id * width], numbers[id], sums, id * width + 1);
            }
        }
        waitingRows += numbers.length;
    }

    /** Without a window, rows with minima are spread over buckets by what their removal must find. */
    private long place(@Nullable Object tuple, long lastCell) {
        return keepsRows ? lastCell * 31 + Objects.hashCode(tuple) : 0;
    }

    private int number(Draft draft, @Nullable Object tuple) {
        GroupNumbers groups = draft.before.groups;
        long before = groups.bytes();
        int number = groups.number(tuple);
        waitingBytes += groups.bytes() - before;
        return number;
    }

    private Draft draft(Object key) {
        Draft draft = drafts.get(key);
        if (draft == null) {
            Partition before = partitions.get(key);
            draft = new Draft(
                    before != null ? before : new Partition(cells.form, new GroupNumbers()),
                    before == null,
                    new Entries(cells.form));
            waitingBytes += before != null ? 0 : draft.before.bytes + Footprint.of(key);
            drafts.put(key, draft);
        }
        return draft;
    }

    private void flush() {
        drafts.forEach((key, draft) -> put(
                key,
                draft.isNew ? null : draft.before,
                keepsRows ? draft.before.plus(draft.entries, floor) : draft.before.summedWith(draft.entries)));
        drafts.clear();
        waitingRows = 0;
        waitingBytes = 0;
        allowance.hold(bytes);
    }

    private void put(Object key, @Nullable Partition before, Partition partition) {

        bytes -= before == null ? 0 : before.bytes + Footprint.of(key);
        bytes += partition.isEmpty() ? 0 : partition.bytes + Footprint.of(key);
        partitions = partition.isEmpty() ? partitions.minus(key) : partitions.plus(key, partition);
    }

    private void sweepSome() {
        if (!sweep.hasNext()) {
            // A copy, since an iterator would keep this version of every partition alive.
            sweep = List.copyOf(partitions.keySet()).iterator();
        }
        for (int left = partitions.size() / STEPS_PER_SWEEP + 1; left > 0 && sweep.hasNext(); left--) {
            Object key = sweep.next();
            Partition before = partitions.get(key);
            Partition after = before == null ? null : before.above(floor);
            if (after != null && !after.equals(before)) {
                put(key, before, after);
            }
        }
    }
}
