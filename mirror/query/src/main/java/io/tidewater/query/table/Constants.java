package io.tidewater.query.table;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.EncodedValues;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@code VALUES} list that has nothing but constants, as dbt's seeds do. They are read like those of a COPY, which takes a
 * small part of the time and memory that translating each of them does.
 */
public final class Constants {
    /** @param type unknown for a bare string and for NULL */
    private record Cell(@Nullable String text, PgType type) {}

    private final List<List<Cell>> rows = new ArrayList<>();

    private Constants() {}

    /** Empty unless the rest of the statement is such a list. It leaves the cursor anywhere. */
    static Optional<Constants> parse(TokenCursor tokens) {
        var constants = new Constants();
        try {
            tokens.expectKeyword("values");
            constants.rows.addAll(tokens.commaSeparated(() -> tokens.parenthesized(() -> cell(tokens))));
            tokens.expectEnd();
            return Optional.of(constants);
        } catch (PgException e) {
            if (e.state() == SqlState.QUERY_CANCELED) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private static Cell cell(TokenCursor tokens) {
        if (tokens.acceptKeyword("null") || tokens.acceptKeyword("default")) {
            return new Cell(null, PgType.UNKNOWN);
        } else if (tokens.peekKeyword("true") || tokens.peekKeyword("false")) {
            return new Cell(tokens.next().text(), PgType.BOOL);
        }
        String sign = tokens.acceptSymbol("-") ? "-" : "";
        if (tokens.peek().kind() == Token.Kind.INTEGER || tokens.peek().kind() == Token.Kind.DECIMAL) {
            return new Cell(sign + tokens.next().text(), PgType.NUMERIC);
        } else if (!sign.isEmpty()) {
            throw tokens.syntaxError();
        }
        String text = tokens.expectString();
        DataType type = tokens.acceptSymbol("::") ? TypeName.parse(tokens).resolve() : DataType.of(PgType.UNKNOWN);
        if (type.hasModifier()) {
            throw tokens.syntaxError();
        }
        return new Cell(text, type.base());
    }

    public int size() {
        return rows.size();
    }

    /** False as soon as one does not plainly fit its column. Only the translator can tell what it then means, or what is wrong with it. */
    public boolean copyTo(CopiedRows target, SessionSettings settings) {
        List<PgType> columns =
                target.fields().stream().map(field -> field.type().base()).toList();
        for (List<Cell> row : rows) {
            if (row.size() != columns.size()) {
                return false;
            }
            List<PgType> types = new ArrayList<>();
            List<@Nullable String> texts = new ArrayList<>();
            for (Cell cell : row) {
                texts.add(cell.text);
                PgType column = columns.get(types.size());
                if (cell.type == PgType.NUMERIC && (column.isInteger() || column.isFloat())) {
                    types.add(cell.type);
                } else if (cell.type == column || cell.type == PgType.UNKNOWN) {
                    types.add(column);
                } else {
                    return false;
                }
            }
            EncodedValues values = EncodedValues.ofTexts(types, texts, settings.zone());
            values.readTextAs(settings.state().inputStyle());
            target.accept(values);
        }
        target.flush();
        return true;
    }
}
