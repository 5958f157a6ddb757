package io.tidewater.dialect.rewrite;

import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Writes a choice between a truth and another test as {@code AND} or {@code OR}, by which scans can be narrowed. */
public final class Junctions {
    private Junctions() {}

    /** Empty if it is no such choice, or if the order of its parts decides what fails. */
    public static Optional<Expr> of(Expr test, Expr then, Expr otherwise) {
        if (!then.type().is(Kind.BOOL)
                || then.equals(otherwise)
                || !(then instanceof Expr.Constant || otherwise instanceof Expr.Constant)
                || Stream.of(test, then, otherwise).anyMatch(Junctions::canFail)) {
            return Optional.empty();
        }
        Expr condition = isTrue(test);
        if (then.constant() instanceof Boolean first) {
            return Optional.of(first ? either(condition, otherwise) : Core.and(List.of(negated(condition), otherwise)));
        } else if (otherwise.constant() instanceof Boolean last) {
            return Optional.of(last ? either(negated(condition), then) : Core.and(List.of(condition, then)));
        }
        return Optional.empty();
    }

    /** The condition, with false for unknown. */
    public static Expr isTrue(Expr condition) {
        return isNeverNull(condition)
                ? condition
                : Core.not(Call.of(Core.IS_DISTINCT, SqlType.BOOL, condition, Core.TRUE));
    }

    /** Outside its subqueries, and apart from what is computed up front. */
    public static boolean canFail(Expr value) {
        return !value.isCallOf(Core.UP_FRONT)
                && (value instanceof Expr.Hosted
                        || !(value instanceof Expr.Subquery || Leakproof.holdsAtTop(value))
                        || value.children().stream().anyMatch(Junctions::canFail));
    }

    private static boolean isNeverNull(Expr test) {
        return Stream.of(Core.NOT, Core.AND, Core.OR, Core.UP_FRONT).anyMatch(test::isCallOf)
                ? test.children().stream().allMatch(Junctions::isNeverNull)
                : test.isCallOf(Core.IS_NULL)
                        || test.isCallOf(Core.IS_DISTINCT)
                        || test.constant() != null
                        || (test instanceof Expr.Subquery subquery && subquery.form() == Expr.Subquery.Form.EXISTS);
    }

    private static Expr either(Expr first, Expr second) {
        return second.equals(Core.not(Core.TRUE)) ? first : Core.or(List.of(first, second));
    }

    private static Expr negated(Expr test) {
        return test.isCallOf(Core.NOT) ? test.children().getFirst() : Core.not(test);
    }
}
