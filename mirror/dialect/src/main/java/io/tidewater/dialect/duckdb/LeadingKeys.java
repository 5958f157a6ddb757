package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.List;

/** Spares a select that takes its first rows by a collated text the keys of the others. */
public final class LeadingKeys {
    /** Of a text, a collation, and how many rows are wanted. Its result depends on the other rows of its chunk. */
    public static final String FUNCTION = "pg_leading_key";

    /** The engine must not call it for a dictionary's entries, some of which no row may have. A volatile argument sees to that. */
    private static final String TEMPLATE = FUNCTION
            + "($0, $1, CASE WHEN random() >= 0 THEN %d * coalesce(least($2, 1000000) + least(coalesce($3, 0), 1000000), 0) END)";

    private static final Operation FIRST = Operation.sql("first_keys", TEMPLATE.formatted(1));
    private static final Operation LAST = Operation.sql("last_keys", TEMPLATE.formatted(-1));

    private LeadingKeys() {}

    /** Only for a select that runs once, so that all rows of a chunk compete with each other. */
    static List<SortKey> of(Plan.Select select) {
        Plan.Arrangement cut = select.arrangement();
        if (cut.order().isEmpty()
                || !(cut.order().getFirst().value() instanceof Call key)
                || !FunctionTable.nameOf(key.operation()).equals("#sort_key")
                || key.isKnownEarly()
                || cut.limit().isNull()
                || !cut.limit().isKnownEarly()
                || !cut.offset().isKnownEarly()
                || !cut.distinctOn().isEmpty()
                || select.isCorrelated()
                || select.expressions().stream().anyMatch(Core::returnsSet)) {
            return cut.order();
        }
        SortKey first = cut.order().getFirst();
        List<SortKey> keys = new ArrayList<>(cut.order());
        Expr leading = Call.of(
                first.descending() ? LAST : FIRST,
                SqlType.TEXT,
                key.argument(0),
                key.argument(1),
                cut.limit(),
                cut.offset());
        keys.set(0, first.with(leading));
        return keys;
    }
}
