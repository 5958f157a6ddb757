package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.function.CollatedFunctions;
import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Spares a select that takes its first rows by a collated text the keys of the others. */
public final class LeadingKeys {
    private static final long MANY = 1_000_000;

    /** A key computes those before it again. */
    private static final int MAX_EARLIER_KEYS = 3;

    /** The engine must not make keys for a dictionary's entries, some of which no row may have. A volatile argument sees to that. */
    private static final Operation FOR_EACH_ROW = Operation.sql("for_each_row", "CASE WHEN random() >= 0 THEN $0 END");

    private static final Operation FIRST = wanted("first_keys", 1);
    private static final Operation LAST = wanted("last_keys", -1);

    private LeadingKeys() {}

    /** Of a limit and an offset. */
    private static Operation wanted(String name, int sign) {
        return Operation.sql(name, "(%d * (least($0, %2$d) + least(coalesce($1, 0), %2$d)))".formatted(sign, MANY))
                .computedBy(a -> sign
                        * ((a.get(0) instanceof Long limit ? Math.min(limit, MANY) : MANY)
                                + (a.get(1) == null ? 0 : Math.min(a.whole(1), MANY))))
                .with(Operation.Trait.LENIENT);
    }

    /** Its order for Java. Only for a select that runs once, so that all rows whose keys are made together compete with each other. */
    public static List<SortKey> of(Plan.Select select) {
        return of(select, wanted -> wanted);
    }

    static List<SortKey> forEngine(Plan.Select select) {
        return of(select, wanted -> Call.of(FOR_EACH_ROW, SqlType.INT8, wanted));
    }

    private static List<SortKey> of(Plan.Select select, UnaryOperator<Expr> passing) {
        Plan.Arrangement cut = select.arrangement();
        if (cut.order().stream().noneMatch(key -> CollatedFunctions.isKey(key.value()))
                || cut.limit().isNull()
                || !cut.limit().isKnownEarly()
                || !cut.offset().isKnownEarly()
                || !cut.distinctOn().isEmpty()
                || select.isCorrelated()
                || select.expressions().stream().anyMatch(Core::returnsSet)) {
            return cut.order();
        }
        List<SortKey> keys = new ArrayList<>();
        for (SortKey key : cut.order()) {
            if (CollatedFunctions.isKey(key.value())
                    && !key.value().isKnownEarly()
                    && keys.size() <= MAX_EARLIER_KEYS
                    && keys.stream().map(SortKey::value).allMatch(LeadingKeys::canPass)) {
                Expr wanted = Call.of(key.descending() ? LAST : FIRST, SqlType.INT8, cut.limit(), cut.offset());
                keys.add(key.with(leading(key.value(), passing.apply(wanted), keys)));
            } else {
                keys.add(key);
            }
        }
        return keys;
    }

    private static boolean canPass(Expr key) {
        Kind kind = key.type().kind();
        return key.isRepeatable()
                && !key.type().isFree()
                && (kind.isNumber() || kind.isDateTime() || kind.isString() || kind == Kind.BOOL);
    }

    private static Expr leading(Expr key, Expr wanted, List<SortKey> earlier) {
        List<Expr> arguments = new ArrayList<>(key.children());
        arguments.add(wanted);
        for (SortKey each : earlier) {
            arguments.add(each.value());
            arguments.add(new Expr.Constant(each.descending(), SqlType.BOOL));
            arguments.add(new Expr.Constant(each.nullsFirst(), SqlType.BOOL));
        }
        return Call.of(FunctionTable.operation("#leading_key"), SqlType.TEXT, arguments);
    }
}
