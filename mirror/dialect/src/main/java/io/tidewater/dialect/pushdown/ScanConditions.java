package io.tidewater.dialect.pushdown;

import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.table.filter.Filter;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What conditions mean for the stored values of a scan, for those who run scans without the engine. */
public final class ScanConditions {
    private ScanConditions() {}

    /** Whether the {@link #filter} of this condition keeps just the rows of which it holds. */
    public static boolean isExact(Plan.Scan scan, Expr condition) {
        var reader = new ConditionReader(scan.slots());
        reader.read(condition);
        return reader.isExact() && condition.slots().stream().allMatch(slot -> isStoredInOrder(scan, slot));
    }

    /** Keeps at least the rows of which all the conditions can hold. */
    public static Filter filter(Plan.Scan scan, List<Expr> conditions, Evaluator evaluator) {
        var reader = new ConditionReader(scan.slots());
        return new FilterBuilder(evaluator)
                .build(new Condition.All(conditions.stream().map(reader::read).toList()), scan::column);
    }

    /** The slot whose very value the expression has. */
    public static Optional<Slot> slotOf(Expr value) {
        return ConditionReader.Origin.exactly(value);
    }

    /** The expression without the operations around it that keep its value. */
    public static Expr unchanged(Expr value) {
        return ConditionReader.Origin.unchanged(value);
    }

    public static boolean isStoredInOrder(Plan.Scan scan, Slot slot) {
        return !slot.type().is(Kind.ENUM)
                && ColumnFilters.canFilter(scan.column(slot).type());
    }

    /** Whether each column of the table's primary key is one of the values. */
    public static boolean coversKey(Plan.Scan scan, List<Expr> values) {
        List<Integer> given = values.stream()
                .flatMap(value -> ConditionReader.Origin.exactly(value).stream())
                .filter(scan.slots()::contains)
                .map(slot -> scan.column(slot).id())
                .toList();
        List<Integer> key = scan.table().primaryKey();
        return !key.isEmpty() && given.containsAll(key);
    }

    /** The slot, of one of all the scans, whose stored value equals the column's just where the condition holds. */
    public static Optional<Slot> equalInStoredForm(Expr condition, Plan.Scan scan, int columnId, List<Plan.Scan> all) {
        if (!Comparison.of(condition).equals(Optional.of(Comparison.EQUAL))) {
            return Optional.empty();
        }
        List<Slot> sides = condition.children().stream()
                .flatMap(side -> ConditionReader.Origin.exactly(side).stream())
                .toList();
        return Stream.of(sides, sides.reversed())
                .filter(pair -> pair.size() == 2
                        && scan.slots().contains(pair.getFirst())
                        && scan.column(pair.getFirst()).id() == columnId
                        && haveOneForm(scan.column(pair.getFirst()).type(), pair.getLast(), all))
                .map(List::getLast)
                .findFirst();
    }

    private static boolean haveOneForm(SqlType type, Slot other, List<Plan.Scan> all) {
        return !type.kind().isFloat()
                && all.stream()
                        .anyMatch(scan -> scan.slots().contains(other)
                                && ColumnFilters.haveOneForm(
                                        type, scan.column(other).type()));
    }

    /** Whether a scan can test the condition exactly, and it leaves the slot one value at most. */
    static boolean fixes(Plan.Scan scan, Slot slot, Expr condition) {
        return Comparison.of(condition).equals(Optional.of(Comparison.EQUAL))
                && condition.slots().equals(List.of(slot))
                && isExact(scan, condition)
                && new ConditionReader(scan.slots()).read(condition) instanceof Condition.Compared compared
                && compared.comparison() == Comparison.EQUAL;
    }
}
