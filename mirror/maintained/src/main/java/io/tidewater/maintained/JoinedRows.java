package io.tidewater.maintained;

import com.google.common.base.Suppliers;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.scan.run.TableRows;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a shape's first table with their partners. It takes them in by rising key, and says how those that it has
 * taken in differ between two positions. For the difference, each row that changed or whose partner may have is taken away
 * as it was, and added as it is. So a pair that changed on both sides counts once, and taking too many rows does no harm.
 */
final class JoinedRows {
    final Layout layout;
    private final JoinedTables joined;
    private final List<TableReader> tables;
    private final List<TableReader> partners;
    private final TableReader first;
    private final Allowance allowance;
    private Extent extent = Extent.NOTHING;

    /** Where the steps of the build that are left end, but for the last. Null until they are first needed. */
    private @Nullable List<Value> ends;

    /** The rows taken in are all, or else those whose key begins with less than the bound, if there is one. */
    record Extent(boolean whole, @Nullable Value bound) {
        static final Extent NOTHING = new Extent(false, null);
        static final Extent WHOLE = new Extent(true, null);

        Filter within(int keyId) {
            return whole ? Filter.TRUE : bound == null ? Filter.FALSE : Filter.below(keyId, bound, false);
        }

        Filter beyond(int keyId) {
            return whole ? Filter.FALSE : bound == null ? Filter.TRUE : Filter.above(keyId, bound, true);
        }
    }

    /** Values of a slot that led, at the earlier position, to a key that has changed since. */
    private record Lead(Slot slot, ColumnVector values) {}

    JoinedRows(List<TableReader> tables, Allowance allowance) {
        this.tables = tables;
        this.allowance = allowance;
        first = tables.getFirst();
        partners = tables.subList(1, tables.size());
        joined = new JoinedTables(tables, allowance::open);
        layout = joined.layout;
    }

    Extent extent() {
        return extent;
    }

    void resume(Extent taken) {
        extent = taken;
    }

    /** Several threads may call the reader at once. */
    void takeMore(Tables at, long floor, Consumer<RowBlock> reader) {
        int key = first.columnIds.getFirst();
        TableRows rows = joined.firstRows(at, floor);
        List<Value> left = ends != null
                ? ends
                : rows.boundaries(extent.beyond(key), allowance.builds().groupsPerStep());
        List<Extent> steps = new ArrayList<>(List.of(extent));
        ValueOrder order = ValueOrder.of(first.schema.keyColumns().getFirst().type());
        Value reached = extent.bound;
        left.stream()
                .filter(end -> reached == null || order.compare(end, reached) > 0)
                .forEach(end -> steps.add(new Extent(false, end)));
        steps.add(Extent.WHOLE);
        var begun = new AtomicInteger();
        allowance.share(steps.size() - 1, () -> {
            int step = begun.incrementAndGet();
            if (step < steps.size()) {
                Join join = joined.join(at, floor, reader);
                rows.read(
                        Filter.and(
                                steps.get(step - 1).beyond(key), steps.get(step).within(key)),
                        join);
                join.flush();
            }
            return step + 1 < steps.size();
        });
        ends = left;
        extent = steps.get(Math.min(begun.get(), steps.size() - 1));
    }

    void changes(Tables from, Snapshot to, long floor, Consumer<RowBlock> removed, Consumer<RowBlock> added) {
        Filter taken = extent.within(first.columnIds.getFirst());
        Join before = joined.join(from, floor, removed);
        Join after = joined.join(Tables.of(to), floor, added);
        var changes = new TableChanges(first, taken, from, to, allowance);
        List<Lead> leads = leadsToChanges(from, to, floor).stream()
                .map(lead -> withoutOwnChanges(lead, changes))
                .filter(lead -> lead.values.size() > 0)
                .toList();
        if (changes.rewritten().size() > 0 || !leads.isEmpty()) {
            TableRows old = joined.rows(first, from, floor, taken);
            changes.replaced(old, before);
            List<Lead> earlier = new ArrayList<>();
            for (Lead lead : leads) {
                old.among(first.columnId(lead.slot), lead.values, block -> {
                    RowBlock unchanged = changes.withoutRewritten(block);
                    for (Lead followed : earlier) {
                        unchanged = without(unchanged, layout.column(unchanged, followed.slot), followed.values);
                    }
                    before.accept(unchanged);
                    after.accept(unchanged);
                });
                earlier.add(lead);
            }
        }
        changes.written(first.filter(floor), after);
        before.flush();
        after.flush();
    }

    /** A pair that is written together is the rule, and looking for its row once more may mean reading cold files. */
    private Lead withoutOwnChanges(Lead lead, TableChanges changes) {
        if (!first.schema.keyColumnIds().equals(List.of(first.columnId(lead.slot)))) {
            return lead;
        }
        return new Lead(
                lead.slot,
                without(RowBlock.of(lead.values), lead.values, changes.changedStarts())
                        .column(0));
    }

    /** The rows whose value in the column is none of those. */
    private static RowBlock without(RowBlock rows, ColumnVector column, ColumnVector values) {
        int[] numbers = Layout.find(List.of(values), List.of(column));
        return TableChanges.select(rows, row -> numbers[row] < 0);
    }

    /** Those of the first table's slots. */
    private List<Lead> leadsToChanges(Tables from, Snapshot to, long floor) {
        List<Lead> leads = new ArrayList<>();
        for (TableReader partner : partners.reversed()) {
            Slot pointer = partner.table.keyFrom().getFirst();
            var changes = new TableChanges(partner, Filter.TRUE, from, to, allowance);
            Supplier<TableRows> old = Suppliers.memoize(() -> joined.rows(partner, from, floor, Filter.TRUE));
            // Rows are found by any other column only by a search, which a change to an unused column should not cause.
            List<ColumnVector> starts = new ArrayList<>(List.of(
                    beginsKey(pointer)
                            ? changes.changedStarts()
                            : changes.differingStarts(old, partner.filter(floor))));
            for (Lead further : List.copyOf(leads)) {
                if (partner.table.used().contains(further.slot)) {
                    leads.remove(further);
                    old.get().among(partner.columnId(further.slot), further.values, rows -> starts.add(rows.column(0)));
                }
            }
            ColumnVector values = ColumnVector.concat(starts);
            if (values.size() > 0) {
                leads.add(new Lead(pointer, values));
            }
        }
        return leads;
    }

    private boolean beginsKey(Slot slot) {
        return tables.stream()
                .anyMatch(table ->
                        table.table.used().contains(slot) && table.columnId(slot) == table.columnIds.getFirst());
    }
}
