package io.tidewater.dialect.analysis;

import io.tidewater.dialect.CatalogFunction;
import io.tidewater.dialect.RowSignal;
import io.tidewater.dialect.analysis.scope.Rows;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.pgsql.PgException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * A statement's calls of functions that act. They are computed once, before it runs, so each is allowed only in a place
 * where that comes to what PostgreSQL does.
 */
public final class Effects {
    private final List<Expr.Hosted> calls = new ArrayList<>();
    private final List<Expr.Hosted> settingReads = new ArrayList<>();
    private final List<SignalCall> signals = new ArrayList<>();
    private boolean readsClock;
    private boolean sleeps;

    public void noteClock() {
        readsClock = true;
    }

    public void note(SignalCall call) {
        signals.add(call);
    }

    public void note(Expr.Hosted call) {
        sleeps |= call.sleeps();
        if (call.sleeps() && readsClock) {
            throw PgException.unsupported("pg_sleep after clock_timestamp() in one statement");
        } else if (!call.sleeps() && CatalogFunction.ACTING.contains(call.function())) {
            calls.add(call);
        } else if (call.function().equals("current_setting")
                || CatalogFunction.CURRENT_USER.contains(call.function())) {
            settingReads.add(call);
        }
    }

    /** The server applies {@code set_config} with the result's first row. The others act at once, so a row must be certain. */
    void check(Rows result) {
        Plan.Select select = result.select();
        boolean oneRow = select.from().equals(Plan.Values.ONE_ROW)
                && select.where().isEmpty()
                && !select.arrangement().isCut();
        for (Expr.Hosted call : calls) {
            boolean placed = call.function().equals("set_config")
                    ? select.arrangement().offset().isNull()
                    : oneRow;
            if (!placed || result.values().stream().noneMatch(value -> alwaysComputes(value, call))) {
                throw PgException.unsupported("calling " + call.function() + " in this place")
                        .withHint("Call it in the select list of a statement of its own.");
            }
        }
        for (Expr.Hosted read : settingReads) {
            List<Expr.Hosted> changes =
                    calls.stream().filter(call -> mayChange(call, read)).toList();
            if (!changes.isEmpty() && !(oneRow && isInOrder(read, changes, result.values()))) {
                throw PgException.unsupported("changing a setting that this statement or a policy also reads")
                        .withHint("Call set_config in a statement of its own.");
            }
        }
    }

    /** Its query is bound more than once, so nothing else in that may act. */
    Optional<RowSignal> signal(Rows result) {
        if (signals.isEmpty()) {
            return Optional.empty();
        } else if (signals.size() > 1 || sleeps || !calls.isEmpty()) {
            throw signals.getFirst().refusal();
        }
        return Optional.of(signals.getFirst().in(result));
    }

    private static boolean mayChange(Expr.Hosted call, Expr.Hosted read) {
        Object wanted = read.arguments().isEmpty()
                ? "role"
                : read.arguments().getFirst().constant();
        return call.function().equals("set_config")
                && !(wanted instanceof String name
                        && call.arguments().getFirst().constant() instanceof String changed
                        && !name.equalsIgnoreCase(changed));
    }

    /** Equal reads are computed once, so all must lie in the arguments of the only change, or all in columns after the last. */
    private boolean isInOrder(Expr.Hosted read, List<Expr.Hosted> changes, List<Expr> columns) {
        List<Expr> later = columns.reversed().stream()
                .takeWhile(column -> !column.contains(changes::contains))
                .toList();
        long reads = Math.max(uses(read, columns), Collections.frequency(settingReads, read));
        return columns.stream().noneMatch(column -> column.contains(Expr.Subquery.class::isInstance))
                && (uses(read, later) == reads || (changes.size() == 1 && uses(read, changes) == reads));
    }

    private static long uses(Expr part, List<? extends Expr> values) {
        return values.stream()
                .flatMap(value -> value.parts().stream())
                .mapToLong(each ->
                        each.equals(part) ? 1 : each instanceof Expr.Hosted call ? uses(part, call.arguments()) : 0)
                .sum();
    }

    static boolean alwaysComputes(Expr value, Expr part) {
        boolean chooses = value instanceof Call call && call.operation().has(Operation.Trait.LENIENT);
        return value.equals(part)
                || value.children().stream()
                        .limit(chooses ? 1 : Long.MAX_VALUE)
                        .anyMatch(child -> alwaysComputes(child, part));
    }
}
