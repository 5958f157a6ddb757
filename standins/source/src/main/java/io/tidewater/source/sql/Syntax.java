package io.tidewater.source.sql;

import com.google.common.base.Ascii;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TokenCursor;
import java.util.List;

/** The small pieces of grammar that all statements share. */
final class Syntax {

    private Syntax() {}

    /**
     * The error for a token that this grammar has no place for. PostgreSQL's grammar is far larger, so a word or an
     * operator is most likely a feature, and gets 0A000 with its name.
     */
    static PgException unexpected(TokenCursor tokens, String where) {
        Token token = tokens.peek();
        if (token.kind() == Token.Kind.WORD) {
            String second = tokens.peek(1).isKeyword("by") || tokens.peek(1).isKeyword("join") || token.isKeyword("for")
                    ? " " + tokens.peek(1).text()
                    : "";
            return tokens.unsupported(Ascii.toUpperCase(token.text() + second) + " " + where);
        }
        if (token.kind() == Token.Kind.SYMBOL && !List.of(",", ")", ";", "]").contains(token.text())) {
            return tokens.unsupported("\"" + token.text() + "\" " + where);
        }
        return tokens.syntaxError();
    }

    static void expectSymbol(TokenCursor tokens, String symbol, String where) {
        if (!tokens.acceptSymbol(symbol)) {
            throw unexpected(tokens, where);
        }
    }

    static List<String> optionalColumnList(TokenCursor tokens) {
        return tokens.peekSymbol("(") ? tokens.parenthesized(tokens::expectName) : List.of();
    }
}
