package io.tidewater.dialect.analysis.scope;

import io.tidewater.dialect.plan.Expr;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.Field;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A column that a query can refer to or returns.
 *
 * @param modifier PostgreSQL's {@code atttypmod}, which only a plain column or a cast has; otherwise -1
 * @param folding what PostgreSQL's planner makes of a reference to it
 * @param origin finds the column of a table or view that it shows as it is, if any
 */
public record NamedValue(
        String name, Expr value, int modifier, Supplier<Folding> folding, Supplier<Optional<Field.Origin>> origin) {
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
        return new NamedValue(name, other, modifier, folding, origin);
    }

    public NamedValue from(Supplier<Optional<Field.Origin>> column) {
        return new NamedValue(name, value, modifier, folding, column);
    }

    public NamedValue named(String other) {
        return new NamedValue(other, value, modifier, folding, origin);
    }

    public NamedValue refolded(UnaryOperator<Folding> change) {
        return new NamedValue(name, value, modifier, () -> change.apply(folding.get()), origin);
    }

    public static List<String> names(List<NamedValue> columns) {
        return columns.stream().map(NamedValue::name).toList();
    }

    /** The columns with the first of them renamed. */
    public static List<NamedValue> rename(String table, List<NamedValue> columns, List<String> names) {
        if (names.size() > columns.size()) {
            throw new PgException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "table \"%s\" has %d columns available but %d columns specified"
                            .formatted(table, columns.size(), names.size()));
        }
        return IntStream.range(0, columns.size())
                .mapToObj(i -> i < names.size() ? columns.get(i).named(names.get(i)) : columns.get(i))
                .toList();
    }
}
