package io.tidewater.dialect.value;

import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.lexer.Token;
import java.util.List;
import java.util.regex.Pattern;

/** What {@code quote_all_identifiers} makes of SQL that PostgreSQL printed without it. */
public final class QuotedNames {
    private static final String FIELD = "(year|month|day|hour|minute|second)";

    /** The keywords that are printed in lower case, and would need no quotes as names. Each stands between its neighbours. */
    private static final Pattern KEYWORD = Pattern.compile(String.join(
            "|",
            ".* double precision",
            "(character|bit) varying .*",
            ".* without time",
            "time zone .*",
            "(interval|to) " + FIELD + " .*"));

    private QuotedNames() {}

    public static String in(String sql) {
        List<Token> tokens = Lexer.tokenize(sql);
        var out = new StringBuilder();
        int copied = 0;
        for (int i = 0; i < tokens.size(); i++) {
            Token token = tokens.get(i);
            String word = spelling(sql, tokens, i);
            if (token.kind() == Token.Kind.WORD
                    && Texts.quoteIdentifier(word, false).equals(word)
                    && !isKeyword(sql, tokens, i)) {
                out.append(sql, copied, token.start()).append(Quoting.identifier(word));
                copied = token.end();
            }
        }
        return out.append(sql, copied, sql.length()).toString();
    }

    private static boolean isKeyword(String sql, List<Token> tokens, int at) {
        return KEYWORD.matcher(spelling(sql, tokens, at - 1) + " " + spelling(sql, tokens, at) + " "
                        + spelling(sql, tokens, at + 1))
                .matches();
    }

    /** Of a word. Empty for anything else. */
    private static String spelling(String sql, List<Token> tokens, int at) {
        if (at < 0 || at >= tokens.size()) {
            return "";
        }
        Token token = tokens.get(at);
        return token.kind() == Token.Kind.WORD ? sql.substring(token.start(), token.end()) : "";
    }
}
