package io.tidewater.query.activity;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Token;

/** A query with a parameter in place of each constant, which is what its costs are counted under. */
public record StatementForm(long id, String text) {
    private static final int MAX_CHARACTERS = 4096;

    public static StatementForm of(String sql) {
        var text = new StringBuilder();
        int parameters = 0;
        int end = Integer.MAX_VALUE;
        for (Token token : Lexer.tokenize(sql)) {
            text.append(token.start() > end && token.kind() != Token.Kind.END ? " " : "");
            switch (token.kind()) {
                case STRING, BIT_STRING, INTEGER, DECIMAL, PARAMETER ->
                    text.append('$').append(++parameters);
                case WORD, QUOTED_IDENTIFIER, SYMBOL, END -> text.append(sql, token.start(), token.end());
            }
            end = token.end();
        }
        return new StatementForm(
                Hashing.murmur3_128().hashString(text, UTF_8).asLong(), Ascii.truncate(text, MAX_CHARACTERS, "…"));
    }
}
