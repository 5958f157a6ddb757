package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.shape.Harmless;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Terms of {@code AND} and {@code OR} that keep a later one from failing, as in {@code b > 0 AND a / b > 1}. Where the
 * result is a value and no filter, the engine computes every term for every row, and PostgreSQL stops at the deciding one.
 */
final class Guards {
    /** A guard is written twice. */
    private static final int MAX_SIZE = 24;

    private Guards() {}

    /** Empty unless the call is a junction. They are only the leading terms, so that none runs ahead of its own guard. */
    static List<Expr> of(Call call) {
        if (!(call.isCallOf(Core.AND) || call.isCallOf(Core.OR)) || Core.returnsSet(call)) {
            return List.of();
        }
        List<Expr> terms = call.children();
        List<Expr> leading = terms.stream()
                .limit(terms.size() - 1L)
                .takeWhile(term -> term.isRepeatable() && Call.size(term) <= MAX_SIZE)
                .toList();
        int count = IntStream.range(0, leading.size())
                .filter(i -> terms.stream().skip(i + 1L).anyMatch(later -> mayFailOn(later, leading.get(i))))
                .map(i -> i + 1)
                .max()
                .orElse(0);
        return leading.subList(0, count);
    }

    private static boolean mayFailOn(Expr term, Expr guard) {
        return !Harmless.cannotFail(term) && !Collections.disjoint(term.slots(), guard.slots());
    }
}
