package io.tidewater.pgwire.server;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.codec.ClientEncoding;
import io.tidewater.pgsql.codec.Codecs;
import io.tidewater.pgsql.codec.EncodedValues;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.pgsql.settings.SessionCommand;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    @Override
    public List<Field> fields() {
        return target().statement().fields();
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
        List<@Nullable String> texts = new ArrayList<>();
        for (int i = 0; i < types.size(); i++) {
            texts.add(argument(i, types.get(i)));
        }
        EncodedValues values =
                EncodedValues.ofTexts(types, texts, client.settings().zone());
        values.readNumbersBy(session::literalRules);
        values.readTextAs(client.settings().state().inputStyle());

        return target.statement().execute(values);
    }

    private Prepared.OfSession target() {
        if (names.statement(command.name()) instanceof Prepared.OfSession prepared) {
            return prepared;
        }
        throw PgException.unsupported("EXECUTE of a statement that is not a query");
    }

    /** The text of an argument once it is assigned to its parameter's type. */
    private @Nullable String argument(int index, PgType type) {
        String expression = command.arguments().get(index);
        TokenCursor tokens = TokenCursor.of(expression);
        Token first = tokens.next();
        if (tokens.atEnd() && (first.kind() == Token.Kind.STRING || first.isKeyword("null"))) {
            return first.kind() == Token.Kind.STRING ? first.text() : null;
        }
        Statement select = session.prepare("SELECT (" + expression + ")", List.of());
        if (!select.parameterTypes().isEmpty()) {
            throw new PgException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $1");
        }
        PgType given = select.fields().getFirst().type().base();
        if (!Codecs.isAssignable(given, type)) {
            throw new PgException(
                    SqlState.DATATYPE_MISMATCH,
                    "parameter $%d of type %s cannot be coerced to the expected type %s"
                            .formatted(index + 1, given.sqlName(), type.sqlName()));
        }
        String text = onlyValue(select);
        if (text == null) {
            return null;
        }
        var value = new Datum();
        Codecs.cast(text, given, DataType.of(type), client.settings().zone(), value);
        return Codecs.format(DataType.of(type), value, client.settings().zone());
    }

    private @Nullable String onlyValue(Statement select) {
        var cells = new Buffer(0);
        var row = new DataRowWriter(
                select.fields(), new boolean[1], client.settings().zone(), ClientEncoding.UTF8, cells);
        try (var rows = (Result.Rows) select.execute(new EncodedValues())) {
            boolean any = rows.next(row);
            int length = any ? Buffer.intAt(cells.array(), 0) : -1;
            String text = length < 0 ? null : new String(cells.array(), Integer.BYTES, length, StandardCharsets.UTF_8);
            row.beginRow();
            if (!any || rows.next(row)) {
                throw PgException.unsupported("a set-returning function in a parameter of EXECUTE");
            }
            return text;
        }
    }
}
