package io.tidewater.dialect.analysis.scope;

import io.tidewater.dialect.plan.Expr;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.Field;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * A column that a query can refer to or returns.
 *
 * @param modifier PostgreSQL's {@code atttypmod}, which only a plain column or a cast has; otherwise -1
 * @param folding what PostgreSQL's planner makes of a reference to it
 * @param origin finds the column of a table or view that it shows as it is, if any
 * @param hidden whether it is a system column, which neither {@code *} nor a whole row has
 */
public record NamedValue(
        String name,
        Expr value,
        int modifier,
        Supplier<Folding> folding,
        Supplier<Optional<Field.Origin>> origin,
        boolean hidden) {
    public NamedValue(
            String name, Expr value, int modifier, Supplier<Folding> folding, Supplier<Optional<Field.Origin>> origin) {
        this(name, value, modifier, folding, origin, false);
    }

    public NamedValue(String name, Expr value, int modifier, Supplier<Folding> folding) {
        this(name, value, modifier, folding, Optional::empty);
    }

    public NamedValue(String name, Expr value, int modifier) {
        this(name, value, modifier, () -> Folding.NEVER);
    }

    public NamedValue(String name, Expr value) {
        this(name, value, -1);
    }

    public NamedValue with(Expr other) {
        return new NamedValue(name, other, modifier, folding, origin, hidden);
    }

    public NamedValue from(Supplier<Optional<Field.Origin>> column) {
        return new NamedValue(name, value, modifier, folding, column, hidden);
    }

    public NamedValue named(String other) {
        return new NamedValue(other, value, modifier, folding, origin, hidden);
    }

    public NamedValue refolded(UnaryOperator<Folding> change) {
        return new NamedValue(name, value, modifier, () -> change.apply(folding.get()), origin, hidden);
    }

    public NamedValue hiddenIf(boolean isHidden) {
        return new NamedValue(name, value, modifier, folding, origin, isHidden);
    }

    public static List<NamedValue> shown(List<NamedValue> columns) {
        return columns.stream().filter(column -> !column.hidden).toList();
    }

    public static List<String> names(List<NamedValue> columns) {
        return columns.stream().map(NamedValue::name).toList();
    }

    /** The columns with the first of them renamed. */
    public static List<NamedValue> rename(String table, List<NamedValue> columns, List<String> names) {
        List<NamedValue> shown = shown(columns);
        if (names.size() > shown.size()) {
            throw new PgException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "table \"%s\" has %d columns available but %d columns specified"
                            .formatted(table, shown.size(), names.size()));
        }
        Iterator<String> next = names.iterator();
        return columns.stream()
                .map(column -> !column.hidden && next.hasNext() ? column.named(next.next()) : column)
                .toList();
    }
}
