package io.tidewater.dialect.analysis.scope;

import io.tidewater.dialect.plan.Derivation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Quoting;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What names mean at one place in a query.
 *
 * @param commonTables each gives a fresh reference
 * @param arguments inside the definition of a function or view, what {@code $1} and so on mean; otherwise null
 * @param order the order in which the rows of the FROM clause come, if it gives them one
 * @param lifted the aggregates of this SELECT that its subqueries call, by the slots that stand for them there; null in a
 *     place that allows none
 * @param given inside the body of one of the source's functions, its arguments; otherwise null
 */
public record Scope(
        @Nullable Scope parent,
        FromNamespace names,
        Map<String, Supplier<Input>> commonTables,
        Map<String, Node.Window> windows,
        List<SortKey> order,
        @Nullable List<Expr> arguments,
        @Nullable Map<Slot, Expr> lifted,
        @Nullable FunctionArguments given) {
    public static final Scope TOP =
            new Scope(null, FromNamespace.EMPTY, Map.of(), Map.of(), List.of(), null, null, null);

    public static Scope ofDefinition(List<Expr> arguments) {
        return new Scope(null, FromNamespace.EMPTY, Map.of(), Map.of(), List.of(), arguments, null, null);
    }

    public static Scope ofBody(FunctionArguments given) {
        return new Scope(null, FromNamespace.EMPTY, Map.of(), Map.of(), List.of(), null, null, given);
    }

    public Scope inner(FromNamespace innerNames) {
        return new Scope(this, innerNames, commonTables, Map.of(), List.of(), arguments, null, given);
    }

    /** Of the clauses of a SELECT that may hold aggregates. */
    public Scope ofSelect(Input from, Map<String, Node.Window> innerWindows, Map<Slot, Expr> innerLifted) {
        return new Scope(
                this,
                from.names(),
                commonTables,
                innerWindows,
                from.orderOfAggregates(),
                arguments,
                innerLifted,
                given);
    }

    /** An aggregate belongs to the innermost query whose columns it reads, and to its own if it reads none. */
    public Scope ownerOfAggregate(List<Expr> inputs) {
        Set<Slot> read = Plan.slotsReadBy(inputs);
        for (Scope level = this; level != null && arguments == null; level = level.parent) {
            if (level.hasAny(read)) {
                if (level.lifted != null && !Collections.disjoint(level.lifted.keySet(), read)) {
                    throw new PgException(SqlState.GROUPING_ERROR, "aggregate function calls cannot be nested");
                }
                return level;
            }
        }
        return this;
    }

    public boolean hasAny(Set<Slot> slots) {
        return slots.stream()
                .anyMatch(slot -> names.owner(slot).isPresent() || (lifted != null && lifted.containsKey(slot)));
    }

    /** What stands for one of this query's aggregates in a subquery. */
    public Expr lift(Expr aggregate) {
        var slot = new Slot(aggregate.type(), Derivation.of(aggregate));
        lift(slot, aggregate);
        return slot;
    }

    public void lift(Slot slot, Expr aggregate) {
        if (lifted == null) {
            throw new PgException(
                    SqlState.GROUPING_ERROR, "aggregate functions are not allowed in this clause of the outer query");
        }
        lifted.put(slot, aggregate);
    }

    public Scope with(String name, Supplier<Input> table) {
        Map<String, Supplier<Input>> tables = new HashMap<>(commonTables);
        tables.put(name, table);
        return new Scope(parent, names, tables, windows, order, arguments, lifted, given);
    }

    public NamedValue column(Node.Name name) {
        String last = name.parts().getLast();
        List<String> qualifier = name.parts().subList(0, name.parts().size() - 1);
        try {
            Optional<NamedValue> found = qualifier.isEmpty()
                    ? nearest(level -> FromNamespace.find(level.columns(), last))
                            .or(() ->
                                    nearest(level -> level.table(last)).map(table -> new NamedValue(last, table.row())))
                    : findTable(qualifier).flatMap(table -> FromNamespace.find(table.columns(), last));
            if (given != null) {
                found = given.resolve(name.parts(), found);
            }
            if (found.isEmpty() && !qualifier.isEmpty()) {
                var _ = table(qualifier);
            }
            if (found.isEmpty() && last.equals("tableoid")) {
                found = (qualifier.isEmpty()
                                ? names.tables().stream()
                                        .filter(_ -> names.tables().size() == 1)
                                        .findFirst()
                                : findTable(qualifier))
                        .filter(table -> !table.padded())
                        .flatMap(table -> table.oid().get())
                        .map(oid -> new NamedValue(last, oid));
            }
            if (found.isEmpty() && Quoting.isSystemColumn(last)) {
                throw PgException.unsupported("the system column " + last);
            }
            return found.orElseThrow(() -> new PgException(
                    SqlState.UNDEFINED_COLUMN,
                    "column " + (qualifier.isEmpty() ? '"' + last + '"' : String.join(".", name.parts()))
                            + " does not exist"));
        } catch (PgException e) {
            throw e.at(name.offset());
        }
    }

    /** Whether a name that has a meaning stands for a whole row. */
    public boolean isTable(Node.Name name) {
        return name.parts().size() == 1
                && findTable(name.parts()).isPresent()
                && nearest(level ->
                                FromNamespace.find(level.columns(), name.parts().getFirst()))
                        .isEmpty();
    }

    /** The table with a name, which a schema may precede. */
    public FromNamespace.Table table(List<String> qualifier) {
        return findTable(qualifier)
                .orElseThrow(() -> new PgException(
                        SqlState.UNDEFINED_TABLE,
                        "missing FROM-clause entry for table \"" + qualifier.getLast() + "\""));
    }

    public Optional<FromNamespace.Table> findTable(List<String> qualifier) {
        return nearest(level -> level.table(qualifier.getLast())
                .filter(table -> qualifier.size() == 1 || table.schema().equals(qualifier.get(qualifier.size() - 2))));
    }

    private <T> Optional<T> nearest(Function<FromNamespace, Optional<T>> find) {
        return find.apply(names).or(() -> parent == null ? Optional.empty() : parent.nearest(find));
    }
}
