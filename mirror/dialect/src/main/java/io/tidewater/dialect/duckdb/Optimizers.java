package io.tidewater.dialect.duckdb;

import io.tidewater.pgsql.lexer.Quoting;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The engine's rewrites that may run. Several of the others give wrong answers, and a new release brings new ones, so
 * each is off until it has been shown to pay and has passed the differential tests.
 */
final class Optimizers {
    static final List<String> CLEARED = List.of(
            "build_side_probe_side",
            "column_lifetime",
            "common_aggregate",
            "common_subexpressions",
            "cte_inlining",
            "expression_rewriter",
            "filter_pushdown",
            "join_filter_pushdown",
            "join_order",
            "limit_pushdown",
            "reorder_filter",
            "top_n",
            "unused_columns");

    private Optimizers() {}

    /** The engine has only a list of what is off, and takes no subquery for it. */
    static List<String> disableOthers() {
        String cleared = CLEARED.stream().map(Quoting::literal).collect(Collectors.joining(", "));
        return List.of(
                "SET VARIABLE uncleared = (SELECT string_agg(name, ',') FROM duckdb_optimizers() WHERE name NOT IN (%s))"
                        .formatted(cleared),
                "SET GLOBAL disabled_optimizers = getvariable('uncleared')");
    }
}
