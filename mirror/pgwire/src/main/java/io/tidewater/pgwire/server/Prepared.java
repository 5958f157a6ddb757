package io.tidewater.pgwire.server;

import io.tidewater.pgsql.settings.SessionCommand;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** A parsed statement: the session's, a {@link SessionCommand}, or the empty one. */
sealed interface Prepared {
    /** As the client sent it, with its comments, but cut short if it is very long. */
    String sql();

    List<PgType> parameterTypes();

    /** See {@link Statement#printedParameters}. */
    default Map<Integer, Field.Printed> printedParameters() {
        return Map.of();
    }

    /** The types that the client is told. */
    default List<Integer> parameterOids() {
        return IntStream.range(0, parameterTypes().size())
                .mapToObj(i -> Optional.ofNullable(printedParameters().get(i))
                        .map(Field.Printed::oid)
                        .orElse(parameterTypes().get(i).oid()))
                .toList();
    }

    List<Field> fields();

    final class OfSession implements Prepared {
        private final String sql;
        private final Statement statement;
        private final List<PgType> parameterTypes;
        private List<Field> fields;

        OfSession(String sql, Statement statement, List<PgType> declaredTypes) {
            this.sql = sql;
            this.statement = statement;
            List<PgType> used = statement.parameterTypes();
            // A client may declare parameters that the statement does not use.
            parameterTypes = declaredTypes.isEmpty()
                    ? used
                    : IntStream.range(0, Math.max(used.size(), declaredTypes.size()))
                            .mapToObj(i -> i >= used.size() || VoidArguments.isVoid(declaredTypes, i)
                                    ? declaredTypes.get(i)
                                    : used.get(i))
                            .toList();
            fields = statement.fields();
        }

        @Override
        public String sql() {
            return sql;
        }

        Statement statement() {
            return statement;
        }

        @Override
        public List<PgType> parameterTypes() {
            return parameterTypes;
        }

        @Override
        public Map<Integer, Field.Printed> printedParameters() {
            return statement.printedParameters();
        }

        @Override
        public List<Field> fields() {
            return statement.hasOwnColumns() ? fields : statement.fields();
        }

        /**
         * Every run has the columns that the statement had when it was prepared, since a client may know those without asking.
         *
         * @param completesPreparing whether nothing has happened since, so that it counts as prepared at the position of this run
         */
        Result execute(Values parameters, boolean completesPreparing) {
            Result result = statement.execute(parameters);
            if (completesPreparing) {
                fields = statement.fields();
            } else if (result instanceof Result.Rows rows && !Field.readAlike(statement.fields(), fields())) {
                rows.close();
                throw Portal.resultTypeChanged();
            }
            return result;
        }
    }

    record Command(String sql, SessionCommand command, List<PgType> parameterTypes, List<Field> fields)
            implements Prepared {}

    record Empty(List<PgType> parameterTypes, List<Field> fields) implements Prepared {
        @Override
        public String sql() {
            return "";
        }
    }

    default boolean runsInFailedTransaction() {
        return this instanceof Empty
                || (this instanceof Command it && it.command().endsFailure());
    }
}
