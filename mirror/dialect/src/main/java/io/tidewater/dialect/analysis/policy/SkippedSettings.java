package io.tidewater.dialect.analysis.policy;

import io.tidewater.dialect.analysis.inline.Checks;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Settings are read before a query runs, also those of a helper that PostgreSQL never calls, as in {@code is_service() OR org IN
 * (SELECT my_orgs())}. If such a first test lets every row pass, the helper's settings may be missing.
 */
final class SkippedSettings extends PlanMapper {
    private final Functions functions;
    private final Expr allPass;
    private final Set<Expr> ofHelpers;
    private int subqueryDepth;

    private SkippedSettings(Functions functions, Expr allPass, Set<Expr> ofHelpers) {
        this.functions = functions;
        this.allPass = allPass;
        this.ofHelpers = ofHelpers;
    }

    /**
     * Whether any of the permissive policies holds.
     *
     * @param policies in the order of their names. PostgreSQL tries the last one first.
     * @param ofHelpers the calls of {@code current_setting} in functions' bodies
     */
    static Expr anyOf(Functions functions, List<Expr> policies, Set<Expr> ofHelpers) {
        Expr any = Core.or(policies);
        if (Checks.allParts(any).noneMatch(ofHelpers::contains)) {
            return any;
        }
        List<Expr> first = policies.reversed().stream()
                .flatMap(policy -> alternatives(SkippedCalls.guarded(policy)))
                .takeWhile(Expr::isKnownEarly)
                .toList();
        return first.isEmpty() ? any : new SkippedSettings(functions, Core.or(first), ofHelpers).one(any);
    }

    private static Stream<Expr> alternatives(Expr test) {
        return test.isCallOf(Core.OR)
                ? test.children().stream().flatMap(SkippedSettings::alternatives)
                : Stream.of(test);
    }

    @Override
    protected Plan replace(Plan step) {
        return within(step);
    }

    @Override
    protected Expr one(Expr value) {
        if (value instanceof Expr.Subquery) {
            subqueryDepth++;
            Expr mapped = super.one(value);
            subqueryDepth--;
            return mapped;
        } else if (subqueryDepth > 0 && value instanceof Expr.Hosted read && ofHelpers.contains(read)) {
            return Core.when(allPass, orNull(read), read);
        }
        return value.map(this::one);
    }

    /** A setting that a pooled connection once had is left empty. */
    private Expr orNull(Expr.Hosted read) {
        List<Expr> arguments = Stream.concat(
                        Stream.of(read.arguments().getFirst(), Expr.text("t")),
                        read.arguments().stream().skip(2))
                .toList();
        return functions.inline("nullif($1, '')", List.of(new Expr.Hosted(read.function(), arguments)));
    }
}
