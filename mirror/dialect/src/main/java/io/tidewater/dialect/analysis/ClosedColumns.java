package io.tidewater.dialect.analysis;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The columns that their reader has no privilege on. To name one is an error, even where its value is never needed. */
final class ClosedColumns {
    private final Map<Slot, Relation> owners = new HashMap<>();

    /** Call this after the relation's own policies and generated columns are analyzed, since those may use any column. */
    void add(Relation relation, List<NamedValue> columns, Set<String> closed) {
        columns.stream()
                .filter(column -> closed.contains(column.name()))
                .flatMap(column -> column.value().slots().stream())
                .forEach(slot -> owners.put(slot, relation));
    }

    /** Gives back the value of a column or a whole row that the query names. */
    Expr checked(Expr value) {
        for (Slot slot : owners.isEmpty() ? List.<Slot>of() : value.slots()) {
            Relation owner = owners.get(slot);
            if (owner != null) {
                throw new PgException(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "permission denied for %s %s"
                                .formatted(owner instanceof Relation.Table ? "table" : "view", owner.name()));
            }
        }
        return value;
    }

    List<NamedValue> checked(List<NamedValue> columns) {
        return columns.stream()
                .map(column -> column.with(checked(column.value())))
                .toList();
    }
}
