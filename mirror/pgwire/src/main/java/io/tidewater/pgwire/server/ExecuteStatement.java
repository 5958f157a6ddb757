package io.tidewater.pgwire.server;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.settings.SessionCommand;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import java.util.List;

/** SQL's EXECUTE: computes its arguments, and runs a prepared statement with them. */
final class ExecuteStatement implements Statement {
    private final SessionCommand.Execute command;
    private final StatementNamespace names;
    private final Session session;
    private final Client client;

    ExecuteStatement(SessionCommand.Execute command, StatementNamespace names, Session session, Client client) {
        this.command = command;
        this.names = names;
        this.session = session;
        this.client = client;
    }

    @Override
    public List<PgType> parameterTypes() {
        return List.of();
    }

    /** A missing statement is an error only once this runs. */
    @Override
    public List<Field> fields() {
        return names.hasStatement(command.name()) ? target().fields() : List.of();
    }

    @Override
    public boolean hasOwnColumns() {
        return false;
    }

    @Override
    public Result execute(Values unused) {
        Prepared.OfSession target = target();
        List<PgType> types = target.parameterTypes();
        if (types.size() != command.arguments().size()) {
            throw new PgException(
                    SqlState.SYNTAX_ERROR,
                    "wrong number of parameters for prepared statement \"" + command.name() + "\"");
        }
        return target.execute(
                new ExecuteArguments(session, client.settings()).compute(command.arguments(), target), false);
    }

    private Prepared.OfSession target() {
        if (names.statement(command.name()) instanceof Prepared.OfSession prepared
                && !(prepared.statement() instanceof ExecuteStatement)) {
            return prepared;
        }
        throw PgException.unsupported("EXECUTE of a statement that is not a query");
    }
}
