package io.tidewater.pgwire.server;

import io.tidewater.pgsql.settings.SessionCommand;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    /** The columns, which stay fixed from now on because the client may rely on them. */
    default List<Field> describe() {
        return fields();
    }

    final class OfSession implements Prepared {
        private final String sql;
        private final Statement statement;
        private final List<PgType> parameterTypes;
        private @Nullable List<Field> described;

        OfSession(String sql, Statement statement, List<PgType> declaredTypes) {
            this.sql = sql;
            this.statement = statement;
            List<PgType> used = statement.parameterTypes();
            // A client may declare parameters that the statement does not use.
            parameterTypes = declaredTypes.size() <= used.size()
                    ? used
                    : Stream.concat(used.stream(), declaredTypes.stream().skip(used.size()))
                            .toList();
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
            return described != null ? described : statement.fields();
        }

        @Override
        public List<Field> describe() {
            described = fields();
            return described;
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
                || (this instanceof Command it
                        && (it.command() instanceof SessionCommand.End
                                || it.command() instanceof SessionCommand.RollbackTo));
    }
}
