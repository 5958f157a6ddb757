package io.tidewater.dialect.rewrite;

import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.pushdown.ScanConditions;
import io.tidewater.dialect.syntax.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * An {@code EXISTS} or an {@code IN} that only looks for a row with the same keys.
 *
 * @param rows what it looks in. They are the same for every outer row, and have no outputs.
 */
record KeyedSubquery(Plan.Select rows, List<Key> keys) {
    /** Both are a slot's very value. */
    record Key(Expr outer, Expr inner) {
        Expr equality() {
            return Comparison.EQUAL.apply(outer, inner);
        }
    }

    static Optional<KeyedSubquery> of(Expr conjunct) {
        if (!(conjunct instanceof Expr.Subquery subquery)
                || subquery.form() == Expr.Subquery.Form.SCALAR
                || subquery.comparison() != Comparison.EQUAL
                || !LiftedBarriers.takesRowsSingly(subquery.query())
                || subquery.query().expressions().stream().anyMatch(Core::returnsSet)
                || !subquery.query().with().isEmpty()) {
            return Optional.empty();
        }
        Plan.Select query = subquery.query();
        Set<Slot> own = Set.copyOf(query.from().slots());
        List<Key> keys = new ArrayList<>();
        List<Expr> rest = new ArrayList<>();
        query.where().forEach(test -> key(test, own).ifPresentOrElse(keys::add, () -> rest.add(test)));
        if (subquery.form() == Expr.Subquery.Form.ANY) {
            Optional<Key> key =
                    key(subquery.operand(), query.outputs().getFirst().value(), own);
            if (key.isEmpty()) {
                return Optional.empty();
            }
            keys.add(key.get());
        }
        Plan.Select rows = Plan.Select.of(query.from(), rest, List.of());
        return keys.isEmpty() || rows.isCorrelated() || rows.isVolatile()
                ? Optional.empty()
                : Optional.of(new KeyedSubquery(rows, keys));
    }

    private static Optional<Key> key(Expr test, Set<Slot> own) {
        return Comparison.of(test)
                .filter(Comparison.EQUAL::equals)
                .flatMap(_ -> key(test.children().getFirst(), test.children().getLast(), own)
                        .or(() -> key(test.children().getLast(), test.children().getFirst(), own)));
    }

    private static Optional<Key> key(Expr outer, Expr inner, Set<Slot> own) {
        return ScanConditions.slotOf(inner).filter(own::contains).isPresent()
                        && ScanConditions.slotOf(outer)
                                .filter(slot -> !own.contains(slot))
                                .isPresent()
                ? Optional.of(new Key(outer, inner))
                : Optional.empty();
    }

    /** With each such condition on one key as an {@code IN}, for which DuckDB need not collect the outer keys first. */
    static Plan.Select asLists(Plan.Select select) {
        return select.filtered(select.where().stream()
                .map(test -> of(test).filter(found -> found.keys.size() == 1)
                        .map(KeyedSubquery::asList)
                        .orElse(test))
                .toList());
    }

    /** The same, and with a join for each that finds its row by a primary key. Lookups and shapes can follow those. */
    static Plan.Select asJoins(Plan.Select select) {
        Plan from = select.from();
        List<Expr> where = new ArrayList<>();
        for (Expr test : select.where()) {
            Optional<KeyedSubquery> parent = of(test).filter(found -> found.findsOneRow(select.from()));
            if (parent.isPresent()) {
                List<Expr> on = parent.get().keys.stream().map(Key::equality).toList();
                from = new Plan.Join(
                        Source.JoinType.INNER, from, parent.get().rows.from(), on);
                where.addAll(parent.get().rows.where());
            } else {
                where.add(test);
            }
        }
        return asLists(select.reading(from).filtered(where));
    }

    private Expr asList() {
        Key key = keys.getFirst();
        return new Expr.Subquery(
                Expr.Subquery.Form.ANY,
                rows.projecting(List.of(Plan.Projection.of(key.inner))),
                key.outer,
                Comparison.EQUAL);
    }

    private boolean findsOneRow(Plan outer) {
        return keys.stream().allMatch(key -> outer.slots().containsAll(key.outer.slots()))
                && rows.where().stream().noneMatch(Expr::isKnownEarly)
                && findsOneRow(rows.from(), keys.stream().map(Key::inner).toList());
    }

    /** Whether at most one row has any given values of these. */
    private static boolean findsOneRow(Plan rows, List<Expr> given) {
        return switch (rows) {
            case Plan.Scan scan -> ScanConditions.coversKey(scan, given);
            case Plan.Join join
            when join.type() == Source.JoinType.INNER -> {
                Set<Slot> right = Set.copyOf(join.right().slots());
                yield findsOneRow(join.left(), given)
                        && findsOneRow(
                                join.right(),
                                join.on().stream()
                                        .flatMap(test -> key(test, right).stream())
                                        .map(Key::inner)
                                        .toList());
            }
            default -> false;
        };
    }
}
