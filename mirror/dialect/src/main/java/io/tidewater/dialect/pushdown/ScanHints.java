package io.tidewater.dialect.pushdown;

import io.tidewater.dialect.Binding;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one scan may leave out. It does not change once {@link Pushdown} has returned it. */
public final class ScanHints {
    /** If the condition was found for another slot, {@code subject} takes that slot's place. */
    private record Entry(Condition condition, @Nullable Slot subject) {}

    private record Limit(SortKey key, Expr rows, Expr offset) {}

    private final Plan.Scan scan;
    private final Set<Entry> entries = new LinkedHashSet<>();
    private final List<SemiJoin> semiJoins = new ArrayList<>();
    private @Nullable Limit limit;
    private @Nullable Limit list;

    ScanHints(Plan.Scan scan) {
        this.scan = scan;
    }

    /** Nothing else tests these conditions. */
    void addFilter() {
        var reader = new ConditionReader(scan.slots());
        scan.filter().forEach(conjunct -> add(reader.read(conjunct)));
    }

    void add(Condition condition) {
        entries.add(new Entry(condition, null));
    }

    void add(Condition condition, Slot subject) {
        entries.add(new Entry(condition, subject));
    }

    void join(Slot slot, int otherScan, Relation.Attribute other) {
        Relation.Attribute column = scan.column(slot);
        if (ColumnFilters.haveOneForm(column.type(), other.type())) {
            semiJoins.add(new SemiJoin(column.id(), otherScan, other.id()));
        }
    }

    void limit(SortKey key, Plan.Arrangement arrangement) {
        limit = new Limit(key, arrangement.limit(), arrangement.offset());
    }

    void list(SortKey key, Plan.Arrangement arrangement) {
        list = new Limit(key, arrangement.limit(), arrangement.offset());
    }

    public List<SemiJoin> semiJoins() {
        return List.copyOf(semiJoins);
    }

    public Binding.ScanBounds bind(Evaluator evaluator) {
        var builder = new FilterBuilder(evaluator);
        List<Filter> terms = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            terms.add(
                    builder.build(entry.condition, slot -> scan.column(entry.subject != null ? entry.subject : slot)));
        }
        Filter filter = FilterBuilder.all(terms);
        TopN exact = builder.isExact() ? topN(limit, evaluator) : null;
        return new Binding.ScanBounds(filter, exact, exact == null ? listing(evaluator) : null);
    }

    private Binding.@Nullable Listing listing(Evaluator evaluator) {
        TopN order = topN(list, evaluator);
        return list != null && order != null && evaluator.value(list.rows) instanceof Long rows && rows > 0
                ? new Binding.Listing(order, rows)
                : null;
    }

    private @Nullable TopN topN(@Nullable Limit limit, Evaluator evaluator) {
        if (limit == null || !(evaluator.value(limit.rows) instanceof Long rows)) {
            return null;
        }
        Relation.Attribute column = scan.column((Slot) limit.key.value());
        long total = rows + (evaluator.value(limit.offset) instanceof Long skipped ? skipped : 0);
        return total > 0 && ColumnFilters.canFilter(column.type())
                ? new TopN(column.id(), limit.key.descending(), limit.key.nullsFirst(), total)
                : null;
    }
}
