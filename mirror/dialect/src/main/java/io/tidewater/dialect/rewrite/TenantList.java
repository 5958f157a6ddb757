package io.tidewater.dialect.rewrite;

import io.tidewater.dialect.Execution;
import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.pushdown.ScanConditions;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A subquery that lists a column's values under an {@code OR} of tests on single columns, as in {@code org IS NULL OR org IN (SELECT …)}. A
 * scan can test that condition once the values are known.
 *
 * @param term the alternative that has the subquery
 * @param rows whose one column has the values
 */
public record TenantList(Plan.Select plan, Expr term, Expr column, Plan.Select rows) {
    public static final int MOST_VALUES = 64;

    private static final String FUNCTION = "tenant_list";

    /** They are equal just if their texts are. */
    private static final Set<Kind> KINDS = Set.of(Kind.INT2, Kind.INT4, Kind.INT8, Kind.UUID, Kind.TEXT, Kind.VARCHAR);

    /** A run that knows one more list. */
    private record Knowing(Execution rest, List<String> place, String array) implements Execution {
        @Override
        public @Nullable String parameter(int index) {
            return rest.parameter(index);
        }

        @Override
        public long transactionTime() {
            return rest.transactionTime();
        }

        @Override
        public long statementTime() {
            return rest.statementTime();
        }

        @Override
        public @Nullable String call(String function, List<String> arguments) {
            return function.equals(FUNCTION) && arguments.equals(place) ? array : rest.call(function, arguments);
        }
    }

    public static Optional<TenantList> firstIn(Plan.Select plan) {
        return Conjuncts.withSubqueries(plan).stream()
                .filter(test -> test.isCallOf(Core.OR)
                        && alternatives(test)
                                .allMatch(
                                        term -> Plan.slotsReadBy(List.of(term)).size() == 1))
                .flatMap(TenantList::alternatives)
                .flatMap(term -> of(plan, term).stream())
                .filter(list -> KINDS.contains(list.column.type().kind())
                        && list.column
                                .type()
                                .equals(list.rows.slots().getFirst().type())
                        && list.rows.commonTables().isEmpty())
                .findFirst();
    }

    private static Stream<Expr> alternatives(Expr test) {
        return test.isCallOf(Core.OR) ? test.children().stream().flatMap(TenantList::alternatives) : Stream.of(test);
    }

    private static Optional<TenantList> of(Plan.Select plan, Expr term) {
        List<Expr> sides = term.children();
        if (term.isCallOf(Core.IN_ARRAY)) {
            return compared(plan, term, sides.getFirst(), sides.getLast());
        } else if (Comparison.of(term).equals(Optional.of(Comparison.EQUAL))) {
            return compared(plan, term, sides.getFirst(), sides.getLast())
                    .or(() -> compared(plan, term, sides.getLast(), sides.getFirst()));
        }
        return KeyedSubquery.of(term).filter(found -> found.keys().size() == 1).map(found -> {
            KeyedSubquery.Key key = found.keys().getFirst();
            return new TenantList(plan, term, key.outer(), found.rows().projecting(outputs(key.inner())));
        });
    }

    private static Optional<TenantList> compared(Plan.Select plan, Expr term, Expr column, Expr other) {
        return ScanConditions.slotOf(column)
                .filter(_ -> other.contains(Expr.Subquery.class::isInstance) && Conjuncts.isUniform(other))
                .map(_ -> term.isCallOf(Core.IN_ARRAY) ? Core.unnest(other) : other)
                .map(value -> new TenantList(
                        plan, term, column, Plan.Select.of(Plan.Values.ONE_ROW, List.of(), outputs(value))));
    }

    /** The values as texts, without nulls. If they are too many, it has one more than the most. */
    public Plan.Select query() {
        Expr value = rows.slots().getFirst();
        return Plan.Select.of(rows, List.of(Core.not(Core.isNull(value))), outputs(cast(value, SqlType.TEXT)))
                .arranged(new Plan.Arrangement(
                        List.of(),
                        List.of(),
                        new Expr.Constant(MOST_VALUES + 1L, SqlType.INT8),
                        Plan.Arrangement.NONE.offset()));
    }

    /** The plan for a run that is {@link #knowing} the values. Each list of one run has its own place. */
    public Plan.Select given(int place) {
        Expr array = cast(
                new Expr.Hosted(FUNCTION, List.of(Expr.text(Integer.toString(place)))),
                column.type().plain().array());
        Expr listed = Call.of(Core.IN_ARRAY, SqlType.BOOL, column, array);
        return Conjuncts.replaced(
                plan,
                test -> test.isCallOf(Core.OR)
                        ? Core.or(alternatives(test)
                                .map(each -> each.equals(term) ? listed : each)
                                .toList())
                        : test);
    }

    public static Execution knowing(Execution run, int place, List<String> values) {
        return new Knowing(
                run,
                List.of(Integer.toString(place)),
                values.stream()
                        .map(value -> '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
                        .collect(Collectors.joining(",", "{", "}")));
    }

    private static Expr cast(Expr value, SqlType type) {
        return Casts.explicit(Analysis.builtInFunctions(), value, type);
    }

    private static List<Plan.Projection> outputs(Expr value) {
        return List.of(Plan.Projection.of(value));
    }
}
