package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the queries that must run within the rounds of the recursion that they read. The engine's joins wait for more
 * rows or for all, so a LIMIT behind one would never stop a recursion without an end. One that can drop a row, by a
 * WHERE, a join or an empty set, is left to {@link Prefixes}, since a query in rounds reads its tables again in each.
 */
final class Rounds {
    /** It ends at the most that the engine takes. */
    private static final Operation ENOUGH = Operation.sql(
            "enough", "least(CAST($0 AS HUGEINT) + coalesce($1, 0), %d)::BIGINT".formatted((1L << 62) - 1));

    private Rounds() {}

    /** The recursion, if the query is limited and is the only reader of its rows, which it takes one by one. */
    static Optional<CommonTable> recursionOf(Plan.Select query) {
        Plan.Arrangement cut = query.arrangement();
        if (cut.limit().isNull()) {
            return Optional.empty();
        }
        List<CommonTable> read =
                sources(query.arranged(cut.uncut()), waitsForSubquery(cut)).toList();
        // One reference is the recursion's own.
        return read.stream()
                .filter(table -> Collections.frequency(read, table) == table.references() - 1)
                .findFirst();
    }

    /** Whether the query can run within the rounds of its recursion, and that has no bound. */
    static boolean suit(Plan.Select query, CommonTable recursion) {
        return recursion.references() == 2
                && hasNoBound(recursion)
                && !query.isVolatile()
                && !waitsForSubquery(query.arrangement());
    }

    /**
     * For a query that is written as any other. The engine would compute all of a recursion without an end before it, where
     * PostgreSQL, and so the companion, computes only what the limit needs.
     */
    static void refuseEndless(Plan.Select query, boolean withinCorrelated) {
        Plan.Arrangement cut = query.arrangement();
        if (cut.limit().isNull()) {
            return;
        }
        Plan.Select uncut = query.arranged(cut.uncut());
        if (sources(uncut, true)
                .filter(table -> ((Plan.Combination) table.plan()).all() && hasNoBound(table))
                .anyMatch(table -> withinCorrelated
                        || query.isCorrelated()
                        || table.references() > 2
                        || sources(uncut, waitsForSubquery(cut)).anyMatch(table::equals))) {
            throw PgException.unsupported("stopping a recursive query without an end in this place")
                    .withHint("Give the recursion a bound.");
        }
    }

    /** Whether the step makes its rows from each of the recursion's alone. */
    static boolean streams(Plan step, CommonTable recursion) {
        return sources(step, true).anyMatch(recursion::equals);
    }

    /** How many rows it takes to fill both the offset and the limit. */
    static Expr enough(Plan.Arrangement cut) {
        return Call.of(ENOUGH, SqlType.INT8, cut.limit(), cut.offset());
    }

    private static boolean waitsForSubquery(Plan.Arrangement cut) {
        return Stream.of(cut.limit(), cut.offset()).anyMatch(each -> each.contains(Expr.Subquery.class::isInstance));
    }

    /** The query of an EXISTS, with the limit that this implies if it matters. */
    static Plan.Select forExists(Plan.Select query, boolean withinCorrelated) {
        if (!query.arrangement().equals(Plan.Arrangement.NONE)) {
            return query;
        }
        Plan.Select first = query.arranged(new Plan.Arrangement(
                List.of(), List.of(), new Expr.Constant(1L, SqlType.INT8), Plan.Arrangement.NONE.offset()));
        if (recursionOf(first).isPresent() && !query.isCorrelated()) {
            return first;
        }
        refuseEndless(first, withinCorrelated);
        return query;
    }

    /** @param joined whether the rows go on to a join or a subquery */
    private static Stream<CommonTable> sources(Plan plan, boolean joined) {
        return switch (plan) {
            case Plan.Reference(CommonTable table, var _)
            when table.isRecursive() -> joined ? Stream.of(table) : Stream.empty();
            case Plan.Reference(CommonTable table, var _)
            when table.references() == 1 && !table.plan().isVolatile() -> sources(table.plan(), joined);
            case Plan.Select select
            when select.arrangement().equals(Plan.Arrangement.NONE) && !has(select, Aggregate.class::isInstance) ->
                sources(select.from(), joined || has(select, Expr.Subquery.class::isInstance));
            case Plan.Join join ->
                Stream.concat(
                        join.keepsRight() ? Stream.empty() : sources(join.left(), true),
                        join.keepsLeft() ? Stream.empty() : sources(join.right(), true));
            default -> Stream.empty();
        };
    }

    private static boolean hasNoBound(CommonTable recursion) {
        List<Plan> steps = new ArrayList<>();
        ((Plan.Combination) recursion.plan()).right().walk(steps::add);
        return steps.stream().noneMatch(Rounds::canDropRows);
    }

    private static boolean canDropRows(Plan step) {
        return step instanceof Plan.Join
                || (step instanceof Plan.Scan scan && !scan.filter().isEmpty())
                || (step instanceof Plan.Select select && (!select.where().isEmpty() || has(select, Core::returnsSet)));
    }

    private static boolean has(Plan.Select select, Predicate<Expr> test) {
        return select.expressions().stream().anyMatch(each -> each.contains(test));
    }
}
