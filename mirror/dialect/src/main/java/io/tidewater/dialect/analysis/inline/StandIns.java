package io.tidewater.dialect.analysis.inline;

import io.tidewater.dialect.FunctionCatalog;
import io.tidewater.dialect.analysis.expression.ExpressionAnalyzer;
import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.pgsql.PgException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Slots that stand for parts of a call's arguments while the function's body is analyzed. The body must not take the
 * caller's aggregates, windows and sets for its own, nor compute a volatile argument twice.
 */
final class StandIns {
    private final ExpressionAnalyzer site;
    private final Invocation invocation;
    private final Map<Expr, Expr> ofCaller = new LinkedHashMap<>();
    private final Map<Expr, Expr> volatiles = new LinkedHashMap<>();

    StandIns(ExpressionAnalyzer site, Invocation call) {
        this.site = site;
        this.invocation = call.with(call.arguments().stream()
                .map(this::hidden)
                .map(argument -> isVolatile(argument) ? standIn(volatiles, argument) : argument)
                .toList());
    }

    Invocation invocation() {
        return invocation;
    }

    static boolean isVolatile(Expr value) {
        return Plan.Select.of(Plan.Values.ONE_ROW, List.of(value), List.of()).isVolatile();
    }

    /** The inlined body, with the arguments themselves. */
    Expr restore(Expr body) {
        if (ofCaller.isEmpty() && volatiles.isEmpty()) {
            return body;
        }
        Set<Slot> inSubqueries = Plan.slotsReadBy(body.parts().stream()
                .filter(Expr.Subquery.class::isInstance)
                .map(part -> part.map(_ -> Core.TRUE))
                .toList());
        if (!Collections.disjoint(inSubqueries, volatiles.keySet())) {
            throw refusal("it uses a volatile argument in a subquery or beside FROM");
        }
        Expr whole = withVolatiles(body);
        Map<Expr, Expr> direct = new LinkedHashMap<>(ofCaller);
        for (Map.Entry<Expr, Expr> each : ofCaller.entrySet()) {
            Slot slot = (Slot) each.getKey();
            if (inSubqueries.contains(slot)) {
                if (!(each.getValue() instanceof Aggregate call) || call.isWindowed()) {
                    throw refusal("it uses a window or a set of its caller in a subquery or beside FROM");
                }
                site.scope.lift(slot, call);
                direct.remove(slot);
            } else if (Core.returnsSet(each.getValue()) && !whole.contains(slot::equals)) {
                // Its rows count at the source unless the planner there inlines the call.
                throw refusal("it ignores an argument that returns a set");
            }
        }
        return replaced(whole, direct);
    }

    private Expr withVolatiles(Expr body) {
        List<Expr> parts = body.parts();
        List<Expr> loops = parts.stream()
                .flatMap(part -> part instanceof Expr.Each each ? each.body().parts().stream() : Stream.empty())
                .toList();
        if (!Collections.disjoint(loops, volatiles.keySet())) {
            throw refusal("it uses a volatile argument for each element of an array");
        } else if (volatiles.keySet().stream().allMatch(slot -> Collections.frequency(parts, slot) <= 1)) {
            return replaced(body, volatiles);
        } else if (body.type().is(Kind.ARRAY)
                || body.contains(Expr.Subquery.class::isInstance)
                || ofCaller.values().stream().anyMatch(Core::returnsSet)) {
            throw refusal("it uses a volatile argument twice");
        }
        // The body is computed for the one element of an array, which holds those arguments.
        List<Expr> slots = List.copyOf(volatiles.keySet());
        Expr row = Core.row(Collections.nCopies(slots.size(), ""), List.copyOf(volatiles.values()));
        Expr results = Expr.Each.of(Core.array(row.type(), List.of(row)), element -> {
            List<Expr> fields = Core.fields(element);
            Map<Expr, Expr> byField = new LinkedHashMap<>();
            IntStream.range(0, slots.size()).forEach(i -> byField.put(slots.get(i), fields.get(i)));
            return Casts.toExactly(
                    site.functions, replaced(body, byField), body.type().plain());
        });
        return site.functions.call("#subscript", results, Expr.integer(1));
    }

    private Expr hidden(Expr value) {
        if (value instanceof Aggregate || value.isCallOf(Core.UNNEST)) {
            return standIn(ofCaller, value);
        }
        return value.children().isEmpty() ? value : value.map(this::hidden);
    }

    private static Expr standIn(Map<Expr, Expr> kind, Expr value) {
        Slot slot = Plan.Projection.of(value).slot();
        kind.put(slot, value);
        return slot;
    }

    private static Expr replaced(Expr value, Map<Expr, Expr> replacements) {
        return value instanceof Slot
                ? replacements.getOrDefault(value, value)
                : value.map(part -> replaced(part, replacements));
    }

    private PgException refusal(String reason) {
        return FunctionCatalog.refusal(invocation.function(), reason);
    }
}
