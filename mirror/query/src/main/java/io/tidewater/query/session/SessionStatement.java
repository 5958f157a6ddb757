package io.tidewater.query.session;

import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Result;
import io.tidewater.pgwire.server.Statement;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A {@link Command} as the protocol runs it.
 *
 * @param pin fixes the position of a block that is one read
 */
public record SessionStatement(
        Kind kind,
        PreparedQuery.Parameters parameters,
        Supplier<List<Field>> columns,
        Function<Values, Result> action,
        Runnable pin)
        implements Statement {
    /** PostgreSQL's rules for when a statement reads. */
    public enum Kind {
        /** Reads when it is bound. */
        QUERY,
        /** Runs when it is executed. Preparing or binding it takes its block's snapshot. */
        COMMAND,
        /** Takes no snapshot until it is executed. */
        COPY,
        /** Takes no snapshot at all. Any rows are those of a cursor. */
        CONTROL
    }

    public static Statement withoutQuery(
            Kind kind, List<PgType> declaredTypes, Supplier<List<Field>> columns, Supplier<Result> action) {
        return new SessionStatement(
                kind, new PreparedQuery.Parameters(declaredTypes, Map.of()), columns, _ -> action.get(), () -> {});
    }

    @Override
    public List<PgType> parameterTypes() {
        return parameters.types();
    }

    @Override
    public Map<Integer, Field.Printed> printedParameters() {
        return parameters.printed();
    }

    @Override
    public List<Field> fields() {
        return columns.get();
    }

    @Override
    public Result execute(Values values) {
        return action.apply(values);
    }

    @Override
    public boolean hasOwnColumns() {
        return kind != Kind.CONTROL;
    }

    @Override
    public boolean startsWhenBound() {
        return kind == Kind.QUERY;
    }

    @Override
    public boolean sharesPlan() {
        return true;
    }

    @Override
    public boolean isQuery() {
        return kind != Kind.CONTROL;
    }

    @Override
    public void fixSnapshot() {
        if (kind != Kind.COPY) {
            pin.run();
        }
    }
}
