package io.tidewater.dialect.analysis.plpgsql;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.rewrite.Junctions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A place in a body in PL/pgSQL.
 *
 * @param reached the conditions that lead there. Each may be computed only where those before it hold.
 * @param computed values that have not failed on the way
 * @param caught the SQLSTATEs, or their first characters, of the handlers around it
 */
record Place(Variables variables, List<Expr> reached, Set<Expr> computed, Set<String> caught) {
    static final Place START = new Place(Variables.NONE, List.of(), Set.of(), Set.of());

    Place with(Variables others) {
        List<Expr> values = others.all().stream()
                .map(NamedValue::value)
                .flatMap(value -> value.isCallOf(Core.ROW) ? value.children().stream() : Stream.of(value))
                .toList();
        return new Place(others, reached, computed, caught).after(values);
    }

    Place after(List<Expr> values) {
        return new Place(variables, reached, ImmutableSet.copyOf(Iterables.concat(computed, values)), caught);
    }

    Place where(Expr condition) {
        return condition.equals(Core.TRUE)
                ? this
                : new Place(
                        variables,
                        Stream.concat(reached.stream(), Stream.of(condition)).toList(),
                        computed,
                        caught);
    }

    Place catching(Set<String> codes) {
        return new Place(variables, reached, computed, codes);
    }

    /** Whether every call comes here, and ends with any error that it meets here. */
    boolean isPlain() {
        return reached.isEmpty() && caught.isEmpty();
    }

    Expr isReached() {
        Expr rest = Core.TRUE;
        for (Expr condition : reached.reversed()) {
            rest = Junctions.canFail(rest)
                    ? Core.when(condition, rest, Expr.bool(false))
                    : Core.and(List.of(condition, rest));
        }
        return rest;
    }
}
