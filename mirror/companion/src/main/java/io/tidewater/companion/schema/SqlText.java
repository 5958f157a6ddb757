package io.tidewater.companion.schema;

import static io.tidewater.pgsql.lexer.Quoting.identifier;

import com.google.common.base.Strings;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Token;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A statement or a function's body, as mere tokens. No parser here knows all that PostgreSQL accepts. */
public record SqlText(String sql, List<Token> tokens) {
    private static final Token NONE = new Token(Token.Kind.END, "", 0, 0);

    /** template.sql has a function for each, which tells of the mirror's session. */
    private static final Set<String> SESSION_KEYWORDS = Set.of(
            "current_timestamp", "localtimestamp", "current_date", "current_time", "localtime", "current_catalog");

    /** It has {@code pg_temp} in place of the catalog's name for that schema. */
    public static SqlText of(String sql) {
        var given = new SqlText(sql, Lexer.tokenize(sql));
        return given.overwriting(
                index -> given.at(index).text().equals(ObjectName.TEMPORARY_SCHEMA)
                        && given.at(index + 1).isSymbol("."),
                "pg_temp.");
    }

    /** Beyond either end it is a token that matches nothing. */
    public Token at(int index) {
        return index >= 0 && index < tokens.size() ? tokens.get(index) : NONE;
    }

    public boolean isKeyword(int index, String... anyOf) {
        return at(index).kind() == Token.Kind.WORD
                && Arrays.asList(anyOf).contains(at(index).text());
    }

    /** The places of its names and keywords. */
    public IntStream words() {
        return IntStream.range(0, tokens.size()).filter(index -> at(index).isIdentifier());
    }

    /** The name before the dot before a name. */
    public Optional<String> qualifier(int index) {
        return at(index - 1).isSymbol(".") && at(index - 2).isIdentifier()
                ? Optional.of(at(index - 2).text())
                : Optional.empty();
    }

    public boolean isCall(int index) {
        return at(index + 1).isSymbol("(");
    }

    /** With spaces in place of a database's name before a schema's, since the companion's has another. */
    public SqlText withoutDatabase(String name) {
        return overwriting(
                index -> at(index).text().equals(name)
                        && !at(index - 1).isSymbol(".")
                        && at(index + 1).isSymbol(".")
                        && at(index + 3).isSymbol("."),
                "");
    }

    /** With a shorter text in place of each such word and its dot. Spaces keep all else where errors point to it. */
    private SqlText overwriting(IntPredicate qualifiers, String replacement) {
        var text = new StringBuilder(sql);
        words().filter(qualifiers).forEach(index -> {
            int start = at(index).start();
            int end = at(index + 1).end();
            text.replace(start, end, Strings.padStart(replacement, end - start, ' '));
        });
        return sql.contentEquals(text) ? this : of(text.toString());
    }

    /** With calls in place of keywords such as {@code current_date}, which would tell of the companion's own transaction. */
    public String forCompanion() {
        return replacing(index -> SESSION_KEYWORDS.contains(at(index).text())
                        && !isKeyword(index - 1, "as")
                        && !at(index - 1).isSymbol(".")
                ? Optional.of(identifier(at(index).text()) + "()"
                        + (isCall(index) ? "::" + typeOf(at(index).text()) : ""))
                : Optional.empty());
    }

    private static String typeOf(String keyword) {
        return keyword.replaceFirst("current_(.*)", "$1tz").replace("local", "");
    }

    /** @param replacement is asked about each word without quotes */
    String replacing(IntFunction<Optional<String>> replacement) {
        var text = new StringBuilder();
        int copied = 0;
        for (int index = 0; index < tokens.size(); index++) {
            Optional<String> other = at(index).kind() == Token.Kind.WORD ? replacement.apply(index) : Optional.empty();
            if (other.isPresent()) {
                text.append(sql, copied, at(index).start()).append(other.get());
                copied = at(index).end();
            }
        }
        return text.append(sql, copied, sql.length()).toString();
    }
}
