package io.tidewater.pgsql.lexer;

/**
 * One token and its place in the statement, as chars from {@code start} to before {@code end}.
 *
 * @param text its meaning: words in lower case, and strings and quoted names without quotes or escapes
 */
public record Token(Kind kind, String text, int start, int end) {
    public enum Kind {
        /** A keyword or an unquoted name. */
        WORD,
        QUOTED_IDENTIFIER,
        STRING,
        /** {@code B'01'} or {@code X'1f'}; the text starts with {@code b} or {@code x}. */
        BIT_STRING,
        /** Digits alone, however many. */
        INTEGER,
        /** A number with a point or an exponent. */
        DECIMAL,
        /** {@code $1}; the text is the number. */
        PARAMETER,
        /** Punctuation or an operator. {@code !=} reads as {@code <>}. */
        SYMBOL,
        END
    }

    public boolean isKeyword(String lowerCase) {
        return kind == Kind.WORD && text.equals(lowerCase);
    }

    public boolean isSymbol(String symbol) {
        return kind == Kind.SYMBOL && text.equals(symbol);
    }

    public boolean isIdentifier() {
        return kind == Kind.WORD || kind == Kind.QUOTED_IDENTIFIER;
    }
}
