package io.tidewater.dialect.analysis;

import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.List;
import java.util.Optional;

/**
 * What the parameters of one of the source's functions stand for in its body.
 *
 * @param function the name that may qualify theirs
 */
record FunctionArguments(String function, List<NamedValue> values) {
    /** Counted from 0. */
    Expr at(int index) {
        if (index < 0 || index >= values.size()) {
            throw new PgException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + (index + 1));
        }
        return values.get(index).value();
    }

    /** By a name of the form {@code [function.]parameter[.field]}. */
    Optional<NamedValue> find(List<String> parts) {
        return (parts.size() > 1 && parts.getFirst().equals(function)
                        ? unqualified(parts.subList(1, parts.size()))
                        : Optional.<NamedValue>empty())
                .or(() -> unqualified(parts));
    }

    private Optional<NamedValue> unqualified(List<String> parts) {
        Optional<NamedValue> parameter = FromNamespace.find(values, parts.getFirst());
        return parts.size() == 1
                ? parameter
                : parameter
                        .filter(row -> parts.size() == 2 && row.value().type().is(Kind.RECORD))
                        .flatMap(row -> FromNamespace.find(ExpressionAnalyzer.fields(row.value()), parts.getLast()));
    }
}
