package io.tidewater.dialect.duckdb;

import com.google.common.collect.Iterables;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.shape.Harmless;
import io.tidewater.dialect.syntax.Source;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The engine hashes an outer join only if each of its conditions compares the two sides, and otherwise tests every pair
 * of rows. So beside an equality the other conditions are made part of that, or are tested after the join.
 *
 * @param joining what the engine joins by
 * @param later what the pairs that it finds must meet too
 */
record OuterJoin(Plan.Join join, List<Expr> joining, List<Expr> later) {
    static OuterJoin of(Plan.Join join) {
        List<Expr> on = Stream.concat(join.on().stream(), join.on().stream().flatMap(OuterJoin::sharedByAlternatives))
                .toList();
        Optional<Expr> equality = on.stream()
                .filter(test -> isEquality(test) && compares(test, join))
                .min(Comparator.comparing(test -> test.isCallOf(Core.NOT)));
        if (join.type() == Source.JoinType.INNER || equality.isEmpty() || join.isLateral()) {
            return new OuterJoin(join, join.on(), List.of());
        }
        List<Expr> joining = new ArrayList<>();
        List<Expr> later = new ArrayList<>();
        Expr key = equality.get();
        for (Expr test : Iterables.filter(on, each -> !each.equals(equality.get()))) {
            boolean filtersPadded = (!join.keepsRight() && readsOnly(test, join.right()))
                    || (!join.keepsLeft() && readsOnly(test, join.left()));
            boolean oneSided = readsOnly(test, join.left()) || readsOnly(test, join.right());
            if (compares(test, join) || filtersPadded) {
                joining.add(test);
            } else if (oneSided && !key.isCallOf(Core.NOT) && Harmless.cannotFail(test) && test.isRepeatable()) {
                key = guarded(key, test, readsOnly(test, join.left()) ? join.left() : join.right());
            } else {
                later.add(test);
            }
        }
        joining.addFirst(key);
        return new OuterJoin(join, joining, later);
    }

    /**
     * The join with its later conditions, as an item of a FROM clause. The rows of a side that is kept are numbered. Of
     * one that has no pair left, the first stands alone.
     *
     * @param columns by side, those that are read of it
     */
    String write(
            String name,
            String left,
            String right,
            String joiningSql,
            String laterSql,
            Function<Plan, List<String>> columns) {
        String shown = Stream.concat(
                        columns.apply(join.left()).stream().map(column -> shown(name, "right", column)),
                        columns.apply(join.right()).stream().map(column -> shown(name, "left", column)))
                .collect(Collectors.joining(", "));
        return """
            (SELECT %2$s FROM (SELECT *, unnest([CASE WHEN %1$s_pair THEN 'both' WHEN %1$s_lone_left THEN 'left' END, \
            CASE WHEN %1$s_lone_right THEN 'right' END]) AS %1$s_shows FROM (SELECT *, %3$s AS %1$s_lone_left, %4$s AS %1$s_lone_right \
            FROM (SELECT *, CASE WHEN %1$s_left IS NULL OR %1$s_right IS NULL THEN false WHEN %5$s THEN true ELSE false END AS %1$s_pair \
            FROM (SELECT *, %6$s AS %1$s_left FROM %7$s) %8$s JOIN (SELECT *, %9$s AS %1$s_right FROM %10$s) ON %11$s))) \
            WHERE %1$s_shows IS NOT NULL)""".formatted(
                        name,
                        shown.isEmpty() ? "1" : shown,
                        join.keepsLeft() ? lone(name, "left") : "false",
                        join.keepsRight() ? lone(name, "right") : "false",
                        laterSql,
                        join.keepsLeft() ? "row_number() OVER ()" : "0",
                        left,
                        join.type(),
                        join.keepsRight() ? "row_number() OVER ()" : "0",
                        right,
                        joiningSql);
    }

    private static String shown(String name, String otherSide, String column) {
        return "CASE WHEN %s_shows <> '%s' THEN %3$s END AS %3$s".formatted(name, otherSide, column);
    }

    private static String lone(String name, String side) {
        return "(%1$s_%2$s IS NOT NULL AND NOT %1$s_pair AND row_number() OVER (PARTITION BY %1$s_%2$s ORDER BY %1$s_pair DESC) = 1)"
                .formatted(name, side);
    }

    /** A key that is null where its row fails the test finds no pair. */
    private static Expr guarded(Expr equality, Expr test, Plan side) {
        return equality.map(
                operand -> readsOnly(operand, side) ? Core.when(test, operand, Expr.nothing(operand.type())) : operand);
    }

    /** The equalities that each term of an OR demands. */
    private static Stream<Expr> sharedByAlternatives(Expr test) {
        return !test.isCallOf(Core.OR)
                ? Stream.empty()
                : Core.conjuncts(test.children().getFirst()).stream()
                        .filter(part -> isEquality(part)
                                && part.isRepeatable()
                                && test.children().stream()
                                        .allMatch(term -> Core.conjuncts(term).contains(part)));
    }

    private static boolean isEquality(Expr test) {
        return Comparison.of(test).equals(Optional.of(Comparison.EQUAL))
                || (test.isCallOf(Core.NOT) && test.children().getFirst().isCallOf(Core.IS_DISTINCT));
    }

    private static boolean compares(Expr test, Plan.Join join) {
        Expr bare =
                test.isCallOf(Core.NOT) && isEquality(test) ? test.children().getFirst() : test;
        return (Comparison.of(bare).isPresent() || bare.isCallOf(Core.IS_DISTINCT))
                && Stream.of(join.left(), join.right())
                        .allMatch(side -> bare.children().stream().anyMatch(operand -> readsOnly(operand, side)));
    }

    private static boolean readsOnly(Expr value, Plan side) {
        Set<Slot> read = Plan.slotsReadBy(List.of(value));
        return !read.isEmpty() && side.slots().containsAll(read);
    }
}
