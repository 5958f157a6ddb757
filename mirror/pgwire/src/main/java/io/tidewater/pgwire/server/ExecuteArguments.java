package io.tidewater.pgwire.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.codec.ClientEncoding;
import io.tidewater.pgsql.codec.Codecs;
import io.tidewater.pgsql.codec.EncodedValues;
import io.tidewater.pgsql.codec.EncodedValues.Cell;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.settings.PrintStyles;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the arguments of EXECUTE into parameters. A computed one travels in its binary form, which no setting changes. */
record ExecuteArguments(Session session, SessionSettings settings) {
    EncodedValues compute(List<String> expressions, Prepared target) {
        List<Cell> cells = new ArrayList<>();
        for (int i = 0; i < expressions.size(); i++) {
            cells.add(argument(expressions.get(i), target, i));
        }
        EncodedValues values = EncodedValues.of(cells, settings.zone());
        values.readNumbersBy(session::literalRules);
        values.readTextAs(settings.state().inputStyle());
        return values;
    }

    private Cell argument(String expression, Prepared target, int index) {
        PgType type = target.parameterTypes().get(index);
        List<Token> bare = Lexer.tokenize(expression).stream()
                .filter(token -> !token.isSymbol("(") && !token.isSymbol(")") && token.kind() != Token.Kind.END)
                .toList();
        if (bare.size() == 1 && bare.getFirst().kind() == Token.Kind.STRING) {
            return new Cell(type, false, bare.getFirst().text().getBytes(UTF_8));
        } else if (bare.size() == 1 && bare.getFirst().isKeyword("null")) {
            return new Cell(type, false, null);
        }
        Statement plain = select(expression);
        Field given = plain.fields().getFirst();
        if (!Codecs.isAssignable(given.type().base(), type)) {
            throw new PgException(
                    SqlState.DATATYPE_MISMATCH,
                    "parameter $%d of type %s cannot be coerced to the expected type %s"
                            .formatted(index + 1, given.type().base().sqlName(), type.sqlName()));
        }
        PrintStyles styles = PrintStyles.of(settings);
        if (target.printedParameters().containsKey(index)) {
            if (!styles.printAsUsual(given)) {
                throw PgException.unsupported(
                        "computing parameter $%d of EXECUTE under this session's styles of printing"
                                .formatted(index + 1));
            }
            return new Cell(type, false, onlyValue(plain, false));
        }
        if (given.printed() == null && given.type().base() == type && styles.printAsUsual(given)) {
            return new Cell(type, true, onlyValue(plain, true));
        }
        String assigned = "(%s)::pg_catalog.%s".formatted(expression, Quoting.identifier(type.typeName()));
        // A session may hold its results as they are printed.
        String exact = styles.printAsUsual(Field.of("", type))
                ? assigned
                : "pg_catalog.%s(%s)".formatted(sendFunction(type), assigned);
        return new Cell(type, true, onlyValue(select(exact), true));
    }

    private static String sendFunction(PgType type) {
        return type.isArray() ? "array_send" : type.typeName() + (type.isFloat() ? "send" : "_send");
    }

    private Statement select(String expression) {
        Statement select = session.prepare("SELECT (" + expression + ")", List.of());
        if (!select.parameterTypes().isEmpty()) {
            throw new PgException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $1");
        }
        return select;
    }

    private byte @Nullable [] onlyValue(Statement select, boolean binary) {
        var cells = new Buffer(0);
        try (var rows = (Result.Rows) select.execute(new EncodedValues())) {
            var row = new DataRowWriter(
                    select.fields(), new boolean[] {binary}, settings.zone(), ClientEncoding.UTF8, cells);
            rows.resume();
            boolean any = rows.next(row);
            int length = any ? Buffer.intAt(cells.array(), 0) : -1;
            row.beginRow();
            if (!any || rows.next(row)) {
                throw PgException.unsupported("a set-returning function in a parameter of EXECUTE");
            }
            return length < 0 ? null : Arrays.copyOfRange(cells.array(), Integer.BYTES, Integer.BYTES + length);
        }
    }
}
