package io.tidewater.pgsql.lexer;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Walks the tokens of a statement for a recursive-descent parser. {@code peek…} looks, {@code accept…} consumes on a
 * match, and {@code expect…} consumes or throws a syntax error. Keywords are given in lower case.
 */
public final class TokenCursor {
    private final String sql;
    private final List<Token> tokens;
    private int index;

    private TokenCursor(String sql) {
        this.sql = sql;
        this.tokens = Lexer.tokenize(sql);
    }

    public static TokenCursor of(String sql) {
        return new TokenCursor(sql);
    }

    public String sql() {
        return sql;
    }

    public Token peek() {
        return tokens.get(index);
    }

    /** The token {@code ahead} places on, or with -1 the last one consumed. Past the end it is END. */
    public Token peek(int ahead) {
        return tokens.get(Math.clamp((long) index + ahead, 0, tokens.size() - 1));
    }

    @CanIgnoreReturnValue
    public Token next() {
        Token token = peek();
        index = Math.min(index + 1, tokens.size() - 1);
        return token;
    }

    public boolean atEnd() {
        return peek().kind() == Kind.END;
    }

    /** A place to which {@link #reset} returns. */
    public int mark() {
        return index;
    }

    /** A mark past the last token is the end. */
    public void reset(int mark) {
        index = Math.min(mark, tokens.size() - 1);
    }

    public boolean peekKeyword(String keyword) {
        return peek().isKeyword(keyword);
    }

    public boolean peekSymbol(String symbol) {
        return peek().isSymbol(symbol);
    }

    @CanIgnoreReturnValue
    public boolean acceptKeyword(String keyword) {
        return advanceIf(peekKeyword(keyword));
    }

    /** Consumes all of the keywords in order, or nothing. */
    @CanIgnoreReturnValue
    public boolean acceptKeywords(String... keywords) {
        for (int i = 0; i < keywords.length; i++) {
            if (!peek(i).isKeyword(keywords[i])) {
                return false;
            }
        }
        index += keywords.length;
        return true;
    }

    @CanIgnoreReturnValue
    public boolean acceptSymbol(String symbol) {
        return advanceIf(peekSymbol(symbol));
    }

    public void expectKeyword(String keyword) {
        require(acceptKeyword(keyword));
    }

    public void expectKeywords(String... keywords) {
        for (String keyword : keywords) {
            expectKeyword(keyword);
        }
    }

    public void expectSymbol(String symbol) {
        require(acceptSymbol(symbol));
    }

    /** A quoted name or any word, reserved or not. */
    @CanIgnoreReturnValue
    public String expectIdentifier() {
        require(peek().isIdentifier());
        return next().text();
    }

    /** Whether a quoted name or an unreserved word is next. */
    public boolean peekName() {
        return peek().kind() == Kind.QUOTED_IDENTIFIER
                || (peek().kind() == Kind.WORD && !Quoting.isReserved(peek().text()));
    }

    /** A quoted name or an unreserved word. */
    @CanIgnoreReturnValue
    public String expectName() {
        require(peekName());
        return next().text();
    }

    public String expectString() {
        require(peek().kind() == Kind.STRING);
        return next().text();
    }

    /** An integer that fits 32 bits, with an optional minus. */
    public int expectInt() {
        int sign = acceptSymbol("-") ? -1 : 1;
        require(peek().kind() == Kind.INTEGER && Ints.tryParse(peek().text()) != null);
        return sign * Integer.parseInt(next().text());
    }

    public void expectEnd() {
        require(atEnd());
    }

    public <T> List<T> commaSeparated(Supplier<T> item) {
        List<T> items = new ArrayList<>();
        do {
            items.add(item.get());
        } while (acceptSymbol(","));
        return items;
    }

    /** One or more items with commas between them and parentheses around them. */
    public <T> List<T> parenthesized(Supplier<T> item) {
        expectSymbol("(");
        List<T> items = commaSeparated(item);
        expectSymbol(")");
        return items;
    }

    /** PostgreSQL's syntax error for the next token. */
    public PgException syntaxError() {
        Token token = peek();
        String place = atEnd()
                ? "at end of input"
                : "at or near \"" + Ascii.truncate(sql.substring(token.start(), token.end()), 200, "...") + "\"";
        return new PgException(SqlState.SYNTAX_ERROR, "syntax error " + place).at(token.start());
    }

    /** 0A000 for a feature that starts at the next token. */
    public PgException unsupported(String feature) {
        return PgException.unsupported(feature).at(peek().start());
    }

    private boolean advanceIf(boolean matches) {
        index += matches ? 1 : 0;
        return matches;
    }

    private void require(boolean condition) {
        if (!condition) {
            throw syntaxError();
        }
    }
}
