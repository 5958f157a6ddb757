package io.tidewater.dialect.analysis.scope;

import io.tidewater.dialect.analysis.expression.ExpressionAnalyzer;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.syntax.Procedure;
import io.tidewater.dialect.type.Kind;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.List;
import java.util.Optional;

/**
 * What the parameters of one of the source's functions stand for in its body.
 *
 * @param function the name that may qualify theirs
 * @param variables of a body in PL/pgSQL, which hide parameters
 */
public record FunctionArguments(
        String function, List<NamedValue> values, List<NamedValue> variables, Procedure.Precedence precedence) {
    /** Counted from 0. */
    public Expr at(int index) {
        if (index < 0 || index >= values.size()) {
            throw new PgException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + (index + 1));
        }
        return values.get(index).value();
    }

    /** What a name means, given the column that has it, if any does. */
    Optional<NamedValue> resolve(List<String> parts, Optional<NamedValue> column) {
        if (column.isPresent() && precedence == Procedure.Precedence.USE_COLUMN) {
            return column;
        }
        Optional<NamedValue> own = find(parts);
        if (column.isPresent() && own.isPresent() && precedence == Procedure.Precedence.ERROR) {
            throw new PgException(
                    SqlState.AMBIGUOUS_COLUMN, "column reference \"" + String.join(".", parts) + "\" is ambiguous");
        }
        return own.or(() -> column);
    }

    /** By a name of the form {@code variable[.field]} or {@code [function.]parameter[.field]}. */
    private Optional<NamedValue> find(List<String> parts) {
        return among(variables, parts)
                .or(() -> parts.size() > 1 && parts.getFirst().equals(function)
                        ? among(values, parts.subList(1, parts.size()))
                        : Optional.empty())
                .or(() -> among(values, parts));
    }

    private static Optional<NamedValue> among(List<NamedValue> named, List<String> parts) {
        Optional<NamedValue> whole = FromNamespace.find(named, parts.getFirst());
        return parts.size() == 1
                ? whole
                : whole.filter(row -> parts.size() == 2 && row.value().type().is(Kind.RECORD))
                        .flatMap(row -> FromNamespace.find(ExpressionAnalyzer.fields(row.value()), parts.getLast()));
    }
}
