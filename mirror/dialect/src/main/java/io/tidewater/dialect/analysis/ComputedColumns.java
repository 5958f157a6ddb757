package io.tidewater.dialect.analysis;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.syntax.Parser;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Adds to a table's scan the columns that are not stored. Only those that a query uses are ever evaluated. */
public final class ComputedColumns {
    private ComputedColumns() {}

    /** They are computed right above the scan, so that an outer join makes them null like the others. */
    static Input add(Analysis analysis, Relation.Table table, Input stored) {
        List<Relation.Computed> computed = analysis.catalog.computedColumns(table);
        if (computed.isEmpty()) {
            return stored;
        }
        SortedMap<Integer, NamedValue> columns = new TreeMap<>();
        for (int i = 0; i < table.columns().size(); i++) {
            columns.put(
                    table.columns().get(i).number(), stored.names().columns().get(i));
        }
        List<Plan.Projection> outputs = new ArrayList<>();
        stored.plan().slots().forEach(slot -> outputs.add(new Plan.Projection(slot, slot)));
        for (Relation.Computed column : computed) {
            analysis.learn(column.type());
            outputs.add(Plan.Projection.of(value(analysis, table, column, stored.names())));
            columns.put(
                    column.id(),
                    new NamedValue(
                            column.name(),
                            outputs.getLast().slot(),
                            column.type().modifier()));
        }
        return new Input(
                Plan.Select.of(stored.plan(), List.of(), List.copyOf(outputs)),
                FromNamespace.of("", List.copyOf(columns.values())),
                stored.order(),
                stored.sequence());
    }

    /** All the columns, with each computed one as an expression over the stored ones. */
    public static List<NamedValue> inline(Analysis analysis, Relation.Table table, Input stored) {
        Input all = add(analysis, table, stored);
        Map<Expr, Expr> values = new HashMap<>();
        if (all.plan() instanceof Plan.Select select) {
            select.outputs().forEach(output -> values.put(output.slot(), output.value()));
        }
        return all.names().columns().stream()
                .map(column -> column.with(values.getOrDefault(column.value(), column.value())))
                .toList();
    }

    private static Expr value(Analysis analysis, Relation.Table table, Relation.Computed column, FromNamespace stored) {
        if (column.standing() == Relation.Computed.Standing.NAMING) {
            return failing(
                    analysis,
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the column \"%s\" of table \"%s\" is not mirrored, since its type %s names the source's objects"
                            .formatted(column.name(), table.name(), column.type()),
                    column);
        }
        String reason =
                "it needs an excluded column, a collation, an operator of the source's own or a function that is not in SQL";
        SqlState state = SqlState.FEATURE_NOT_SUPPORTED;
        if (column.standing() == Relation.Computed.Standing.UNCHECKED) {
            state = SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE;
            reason = "capture has yet to compare its values at the source with its expression";
        } else if (column.standing() == Relation.Computed.Standing.DIFFERING) {
            reason = "the source has stored other values than its expression gives, as after a change of its type";
        } else if (column.expression() != null) {
            try {
                if (!column.calls().isEmpty()) {
                    return Casts.toExactly(
                            analysis.functions,
                            withCalls(analysis, column, column.expression(), stored),
                            column.type());
                }
                Scope scope = Scope.ofDefinition(List.of()).inner(stored);
                Node expression = Parser.expression(column.expression());
                Expr value = analysis.expressions(scope).analyze(expression);
                if (column.stored()) {
                    requireOneValueForAllWriters(analysis, scope, expression);
                } else if (expression instanceof Node.Cast cast && cuts(cast, value)) {
                    value = uncut(analysis, analysis.expressions(scope).analyze(cast.value()), value, column);
                }
                return Casts.toExactly(analysis.functions, value, column.type());
            } catch (PgException e) {
                reason = String.valueOf(e.getMessage());
            }
        }
        String message = "the generated column \"%s\" of table \"%s\" cannot be computed here: %s"
                .formatted(column.name(), table.name(), reason);
        return failing(analysis, state, message, column);
    }

    /**
     * PostgreSQL takes a function's word that it is immutable, and stores what it gave to each row's writer. So two
     * writers with other settings must get the same expression, and that must depend on the row alone.
     */
    private static Expr withCalls(Analysis analysis, Relation.Computed column, String sql, FromNamespace stored) {
        List<Expr> values = Stream.of("UTC", "Asia/Kathmandu")
                .map(zone -> analysis.ofWriterIn(ZoneId.of(zone)))
                .map(writer -> writer.part(
                        true,
                        () -> writer.views.bound(
                                sql,
                                List.of(),
                                column.calls(),
                                () -> writer.expressions(Scope.TOP.inner(stored))
                                        .analyze(Parser.expression(sql)))))
                .toList();
        Expr value = values.getFirst();
        if (!value.isRepeatable()
                || value.contains(part -> part instanceof Expr.Clock || part instanceof Expr.Hosted)
                || (value.contains(part -> part.type().is(Kind.TIMESTAMPTZ)) && !value.equals(values.getLast()))) {
            throw new PgException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a function in it has a subquery, or may depend on more than its arguments");
        }
        return value;
    }

    private static Expr failing(Analysis analysis, SqlState state, String message, Relation.Computed column) {
        Expr failure = analysis.functions.call("#fail", Expr.text(state.code()), Expr.text(message));
        return Core.ifPresent(failure, Expr.nothing(column.type()));
    }

    /** PostgreSQL calls the printing of floats and bytes immutable, though it follows the session's settings. */
    private static void requireOneValueForAllWriters(Analysis analysis, Scope scope, Node expression) {
        try {
            analysis.ofAnyWriter().expressions(scope).analyze(expression);
        } catch (PgException _) {
            throw new PgException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "it prints a float or bytes, and so follows the settings of each row's writer");
        }
    }

    private static boolean cuts(Node.Cast cast, Expr value) {
        SqlType scalar = value.type().scalar();
        return !cast.type().modifiers().isEmpty() && (scalar.is(Kind.VARCHAR) || scalar.is(Kind.BPCHAR));
    }

    /** The outermost cast stands for an assignment, which may cut off nothing but spaces. */
    private static Expr uncut(Analysis analysis, Expr whole, Expr cut, Relation.Computed column) {
        Expr lost = analysis.functions.inline(
                "$1 <> $2", List.of(trimmed(analysis, whole, cut.type()), trimmed(analysis, cut, cut.type())));
        Expr message = Expr.text("value too long for the generated column \"%s\"".formatted(column.name()));
        return analysis.functions.inline(
                "CASE WHEN (CASE WHEN $1 THEN \"#fail\"('22001', $2) END) IS NULL THEN $3 END",
                List.of(lost, message, cut));
    }

    private static Expr trimmed(Analysis analysis, Expr value, SqlType type) {
        return type.is(Kind.ARRAY)
                ? Expr.Each.of(
                        Casts.explicit(analysis.functions, value, SqlType.TEXT.array()),
                        element -> analysis.functions.call("rtrim", element))
                : analysis.functions.inline("rtrim($1::text)", List.of(value));
    }
}
