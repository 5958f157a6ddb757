package io.tidewater.dialect.analysis;

import io.tidewater.dialect.analysis.expression.ExpressionAnalyzer;
import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.function.Decimals;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.syntax.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The expressions that several grouping sets group by, each computed into a slot of its own. A set makes the keys that it
 * lacks null, so an expression may take a key's value only where it is written as that key. That two translate alike, or
 * that the translation of one holds the other, is not enough.
 */
final class GroupingKeys {
    /** @param form what PostgreSQL sees at the top of it */
    private record Key(Node written, List<Object> form, Expr value, Expr computed) {}

    private final ExpressionAnalyzer plain;
    private final List<Key> keys = new ArrayList<>();
    private final List<Plan.Projection> outputs = new ArrayList<>();

    GroupingKeys(ExpressionAnalyzer plain) {
        this.plain = plain;
    }

    /** Returns what to group by. A column needs no slot of its own, since nothing else translates to it. */
    Expr add(Node written, Expr value) {
        Node bare = withoutIdleCasts(written, value);
        if (value.isKnownEarly()) {
            plain.analysis.literals.pinAll();
        }
        if (bare instanceof Node.Name || value.isKnownEarly()) {
            return value;
        }
        return find(written).orElseGet(() -> {
            Expr computed = Decimals.isRescaled(value) ? value.map(this::output) : output(value);
            keys.add(new Key(written, form(bare), value, computed));
            return computed;
        });
    }

    /** What stands for an expression, if it is a key. */
    Optional<Expr> find(Node node) {
        return keys.stream()
                .filter(key -> key.written.equals(node)
                        || (key.form.equals(form(node)) && isSame(key.value, plain.analyze(node))))
                .map(Key::computed)
                .findFirst();
    }

    /** Two that differ only by parameters may have been the same with their literals. */
    private boolean isSame(Expr key, Expr other) {
        boolean same = key.equals(other);
        if (!same && Set.copyOf(key.slots()).equals(Set.copyOf(other.slots()))) {
            plain.analysis.literals.pinAllIn(key);
            plain.analysis.literals.pinAllIn(other);
        }
        return same;
    }

    /** @param written null for a column of a star */
    List<Object> formOf(@Nullable Node written, Expr value) {
        return written == null ? List.of(Node.Name.class) : form(withoutIdleCasts(written, value));
    }

    boolean isEmpty() {
        return keys.isEmpty();
    }

    /** The rows that meet the conditions, with the keys beside them. */
    Input beside(Input rows, List<Expr> where) {
        return rows.beside(where, outputs);
    }

    private Expr output(Expr value) {
        outputs.add(Plan.Projection.of(value));
        return outputs.getLast().slot();
    }

    /** PostgreSQL drops a cast that changes neither the type nor its modifier. */
    private Node withoutIdleCasts(Node node, Expr value) {
        return node instanceof Node.Cast cast
                        && plain.modifier(cast) == plain.modifier(cast.value())
                        && plain.analyze(cast.value()).equals(value)
                ? withoutIdleCasts(cast.value(), value)
                : node;
    }

    private static List<Object> form(Node node) {
        return switch (node) {
            case Node.Operator operator -> List.of(Node.Operator.class, operator.symbol());
            // A function that is named as a type casts to it.
            case Node.Call call -> List.of(Node.Call.class, call.name());
            case Node.Cast cast -> List.of(Node.Call.class, cast.type().name());

            default -> List.of(node.getClass());
        };
    }
}
