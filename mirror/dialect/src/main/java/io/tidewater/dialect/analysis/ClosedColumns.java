package io.tidewater.dialect.analysis;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** The columns that their reader has no privilege on, or that have gone. To name one is an error, even where its value is never needed. */
public final class ClosedColumns {
    private final Map<Slot, Supplier<PgException>> errors = new HashMap<>();

    /** Call this after the relation's own policies and generated columns are analyzed, since those may use any column. */
    void add(Relation relation, List<NamedValue> columns, Set<String> closed) {
        columns.stream()
                .filter(column -> closed.contains(column.name()))
                .flatMap(column -> column.value().slots().stream())
                .forEach(slot -> errors.put(
                        slot,
                        () -> new PgException(
                                SqlState.INSUFFICIENT_PRIVILEGE,
                                "permission denied for %s %s"
                                        .formatted(
                                                relation instanceof Relation.Table ? "table" : "view",
                                                relation.name()))));
    }

    /** Keeps the place of a column that a relation no longer has. */
    NamedValue gone(Relation relation, String column) {
        var slot = new Slot(SqlType.TEXT);
        errors.put(
                slot,
                () -> new PgException(
                        SqlState.UNDEFINED_COLUMN,
                        "column \"%s\" of %s.%s has been dropped, renamed or excluded"
                                .formatted(column, relation.schema(), relation.name())));
        return new NamedValue(column, slot);
    }

    /** Gives back the value of a column or a whole row that the query names. */
    public Expr checked(Expr value) {
        for (Slot slot : errors.isEmpty() ? List.<Slot>of() : value.slots()) {
            Supplier<PgException> error = errors.get(slot);
            if (error != null) {
                throw error.get();
            }
        }
        return value;
    }

    public List<NamedValue> checked(List<NamedValue> columns) {
        return columns.stream()
                .map(column -> column.with(checked(column.value())))
                .toList();
    }
}
