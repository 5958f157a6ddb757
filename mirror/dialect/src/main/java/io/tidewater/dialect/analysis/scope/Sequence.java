package io.tidewater.dialect.analysis.scope;

import com.google.common.collect.Comparators;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.plan.WindowFrame;
import io.tidewater.dialect.type.SqlType;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What is known of the order in which PostgreSQL meets some rows: it lists a set's elements in turn, and joins an
 * ordered subquery's rows in turn. The engine does neither. Sorting costs, so the keys are used only where order shows.
 *
 * @param tables primary keys, which keep each row's elements together. Without other keys they are not used.
 * @param whole whether the keys order all rows, and not only those that came from one row
 */
public record Sequence(List<SortKey> tables, List<SortKey> keys, boolean whole) {
    public static final Sequence NONE = new Sequence(List.of(), List.of(), false);

    /** It is no {@link Aggregate}, since a filter may pass it: gaps in the numbers do no harm. */
    private static final Operation PLACE = Operation.sql("place", "row_number() OVER ()");

    /** First in an ORDER BY, this call keeps all that is known of the rows' order, so that the other keys only break its ties. */
    public static final String USUAL = "#usual";

    /** Stands for the keys that put the arms of a UNION ALL in turn. */
    public static final SortKey ARMS =
            SortKey.ascending(Call.of(Operation.sql("arms", "CAST(NULL AS BIGINT)"), SqlType.INT8));

    private static final Set<AggregateFunction> IGNORING_PEERS = Set.of(
            AggregateFunction.ROW_NUMBER,
            AggregateFunction.NTILE,
            AggregateFunction.LAG,
            AggregateFunction.LEAD,
            AggregateFunction.FIRST_VALUE);
    private static final Set<AggregateFunction> PICKING =
            Set.of(AggregateFunction.LAST_VALUE, AggregateFunction.NTH_VALUE);

    public static Sequence by(List<SortKey> keys) {
        return new Sequence(List.of(), keys, true);
    }

    public static Sequence ofTable(List<Expr> primaryKey) {
        return new Sequence(
                primaryKey.stream()
                        .filter(Slot.class::isInstance)
                        .map(SortKey::ascending)
                        .toList(),
                List.of(),
                false);
    }

    /** Whether it keeps the elements that are made from one of these rows apart from the next one's. */
    boolean tellsApart(Plan rows) {
        return !keys.isEmpty() || hasKey(rows);
    }

    private static boolean hasKey(Plan rows) {
        return switch (rows) {
            case Plan.Scan scan -> !scan.table().primaryKey().isEmpty();
            case Plan.Values values -> values.rows().size() <= 1;
            case Plan.Select select -> select.hasAtMostOneRow() || hasKey(select.from());
            case Plan.Join join -> !join.keepsRight() && hasKey(join.left()) && hasKey(join.right());
            case Plan.Reference(CommonTable table, var _) -> !table.isRecursive() && hasKey(table.plan());
            default -> false;
        };
    }

    /** Numbers rows as they come, for those that nothing else {@linkplain #tellsApart tells apart}. */
    static Expr place() {
        return Call.of(PLACE, SqlType.INT8);
    }

    public static boolean isPlace(Expr value) {
        return value.isCallOf(PLACE);
    }

    /** The same, for rows whose place is in this value. */
    Sequence placed(Expr place) {
        return new Sequence(concat(tables, List.of(SortKey.ascending(place))), keys, whole);
    }

    /** Of the rows that a join makes by meeting, for each of these, the others in turn. */
    Sequence then(Sequence inner) {
        if (inner.keys.isEmpty() && keys.isEmpty()) {
            return new Sequence(concat(tables, inner.tables), List.of(), false);
        }
        return inner.keys.isEmpty() ? this : new Sequence(List.of(), inner.after(concat(tables, keys)), whole);
    }

    Sequence map(UnaryOperator<Expr> change) {
        return new Sequence(SortKey.map(tables, change), SortKey.map(keys, change), whole);
    }

    /** For aggregates and windows. See {@link SortKey#usual}. */
    public Sequence asUsual() {
        return new Sequence(tables, keys.stream().map(SortKey::asUsual).toList(), whole);
    }

    /** Of these rows once the windows among the values have sorted them.  */
    public Sequence afterWindows(Stream<Expr> values) {
        List<SortKey> sorted = sortOfWindows(values);
        boolean repeatable = sorted.stream()
                .map(SortKey::value)
                .noneMatch(key -> Choices.isVolatile(key)
                        || Core.returnsSet(key)
                        || key.contains(Expr.Subquery.class::isInstance));
        return keys.isEmpty() || !repeatable ? NONE : new Sequence(List.of(), after(sorted), whole);
    }

    /**
     * The last sort that the windows among the values need; empty if there is none. PostgreSQL numbers their keys as they
     * are written, and goes from high numbers to low, descending before ascending. One sort serves each order that it extends.
     */
    public static List<SortKey> sortOfWindows(Stream<Expr> values) {
        List<Aggregate.Window> windows = values.flatMap(value -> value.parts().stream())
                .flatMap(part -> Stream.ofNullable(
                        part instanceof Aggregate call ? call.clauses().window() : null))
                .toList();
        List<Expr> written = windows.stream()
                .flatMap(window ->
                        Stream.concat(window.order().stream().map(SortKey::value), window.partition().stream()))
                .toList();
        Comparator<SortKey> later = Comparator.<SortKey>comparingInt(key -> written.indexOf(key.value()))
                .thenComparing(SortKey::descending)
                .thenComparing(SortKey::nullsFirst);
        return windows.stream()
                .map(Aggregate.Window::keys)
                .filter(order -> !order.isEmpty())
                .sorted(Comparators.lexicographical(later))
                .reduce((last, other) -> extendsOrder(other, last) ? other : last)
                .orElse(List.of());
    }

    private static boolean extendsOrder(List<SortKey> longer, List<SortKey> order) {
        return longer.size() > order.size() && longer.subList(0, order.size()).equals(order);
    }

    /** An order whose ties this breaks. */
    public List<SortKey> after(List<SortKey> order) {
        return concat(order, keys);
    }

    private static List<SortKey> concat(List<SortKey> first, List<SortKey> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    /** Gives this order to the aggregates that collect values and have none. */
    public Expr inAggregates(Expr value) {
        if (value instanceof Aggregate call && !call.isWindowed()) {
            boolean unordered =
                    call.function().collects() && call.clauses().order().isEmpty();
            return unordered ? call.ordered(keys) : call;
        }
        return value.map(this::inAggregates);
    }

    /** Breaks the ties of the windows whose frames that does not change. */
    public Expr inWindows(Expr value) {
        if (!(value instanceof Aggregate call && call.isWindowed())) {
            return value.map(this::inWindows);
        }
        Aggregate.Window window = Objects.requireNonNull(call.clauses().window());
        WindowFrame frame = window.frame();
        if (frame.isDefault()
                && window.order().isEmpty()
                && (call.function().collects() || PICKING.contains(call.function()))) {
            frame = WindowFrame.ALL_ROWS;
        } else if (!(frame.isDefault() ? IGNORING_PEERS.contains(call.function()) : frame.ignoresPeers())) {
            return call;
        }
        var ordered = new Aggregate.Window(window.partition(), after(window.order()), frame);
        return call.over(ordered);
    }
}
