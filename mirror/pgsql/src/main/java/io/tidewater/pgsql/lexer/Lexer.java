package io.tidewater.pgsql.lexer;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.tidewater.base.Work;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits SQL into tokens as PostgreSQL does with {@code standard_conforming_strings} on. */
public final class Lexer {
    private static final Pattern OWN_ESCAPE = Pattern.compile("\\s*+uescape\\s*+'", Pattern.CASE_INSENSITIVE);
    /** Parsed, a token takes over a hundred bytes, so a statement that fits a message could exhaust the heap. */
    private static final int MAX_TOKENS = 2_000_000;

    private static final int BYTES_PER_TOKEN = 96;

    private static final int MAX_STATEMENTS = 1_000_000;
    /** For text from {@link #split} or from the source, whose names have been cut and folded already. */
    private static final LiteralRules RESPELLED =
            new LiteralRules(LiteralRules.USUAL.version(), Optional.empty(), new NameRules(NameLength.ONE_BYTE, false));

    private static final NameRules STRICTEST = new NameRules(NameLength.UTF8, true);

    private static final String OPERATOR_CHARS = "+-*/<>=~!@#%^&|`?";

    private final String sql;
    private final Supplier<LiteralRules> rules;
    private int at;
    private int skippedStart;

    /** The last token as the usual rules spell it, if that differs. */
    private @Nullable String respelled;

    public Lexer(String sql) {
        this(sql, () -> RESPELLED);
    }

    private Lexer(String sql, Supplier<LiteralRules> rules) {
        this.sql = sql;
        this.rules = rules;
    }

    /** All tokens, the last of them of kind END. */
    public static List<Token> tokenize(String sql) {
        // Functions read names with it too, which may be any text.
        return Work.briefly(() -> tokensOf(sql));
    }

    private static List<Token> tokensOf(String sql) {
        var lexer = new Lexer(sql);
        List<Token> tokens = new ArrayList<>();
        do {
            if (tokens.size() == MAX_TOKENS) {
                throw new PgException(SqlState.STATEMENT_TOO_COMPLEX, "a statement may have " + MAX_TOKENS + " tokens")
                        .withHint("Split it, or use COPY.");
            }
            Work.charge(BYTES_PER_TOKEN);
            tokens.add(lexer.next());
        } while (tokens.getLast().kind() != Kind.END);
        return tokens;
    }

    /** A statement within a string of several, and the offset at which it starts. */
    public record Span(String sql, int offset, int tokens) {}

    /** The statements between semicolons, without empty ones or the comments around them. */
    public static List<Span> split(String sql) {
        return split(sql, () -> LiteralRules.USUAL);
    }

    /**
     * The same under other rules. The statements come respelled for the usual ones, so no later reader needs to know them.
     *
     * @param rules asked only for a literal or a name that depends on them
     */
    public static List<Span> split(String sql, Supplier<LiteralRules> rules) {
        var lexer = new Lexer(sql, rules);
        var head = new StringBuilder();
        int copied = 0;
        List<Span> statements = new ArrayList<>(1);
        int start = -1;
        int end = 0;
        int tokens = 0;
        while (true) {
            Kind kind = lexer.skip();
            if (kind != Kind.END && sql.charAt(lexer.start()) != ';') {
                if (start < 0) {
                    start = lexer.start();
                    copied = start;
                }
                end = lexer.end();
                if (lexer.respelled != null) {
                    // Blanks keep the positions of later errors.
                    head.append(sql, copied, lexer.start())
                            .append(Strings.padEnd(lexer.respelled, end - lexer.start(), ' '));
                    copied = end;
                }
                tokens++;
            } else if (start >= 0) {
                statements.add(new Span(
                        head.isEmpty() ? sql.substring(start, end) : head + sql.substring(copied, end), start, tokens));
                head.setLength(0);
                if (statements.size() > MAX_STATEMENTS) {
                    throw new PgException(
                            SqlState.STATEMENT_TOO_COMPLEX, "a message may have " + MAX_STATEMENTS + " statements");
                }
                tokens = 0;
                start = -1;
            }
            if (kind == Kind.END) {
                return statements;
            }
        }
    }

    /** Like {@link #next}, but most tokens are never built. It lies between {@link #start} and {@link #end}. */
    public Kind skip() {
        skipBlanks();
        respelled = null;
        skippedStart = at;
        char c = peek(0);
        if (c == ',' || c == '(' || c == ')' || (c == '.' && !isDigit(peek(1)))) {
            at++;
            return Kind.SYMBOL;
        }
        int close = c == '\'' ? sql.indexOf(c, at + 1) : -1;
        if (close > 0) {
            at = close + 1;
            if (peek(0) != c && !continuesOnNextLine()) {
                return Kind.STRING;
            }
            at = skippedStart;
        } else if (startsWord(c)) {
            int length = 0;
            while (c <= Ascii.MAX && continuesWord(c)) {
                c = peek(++length);
            }
            if (c <= Ascii.MAX && c != '\'' && c != '&') {
                at += length;
                return Kind.WORD;
            }
        }
        return next().kind();
    }

    public int start() {
        return skippedStart;
    }

    public int end() {
        return at;
    }

    /** @throws PgException 42601 for text that is no token */
    public Token next() {
        skipBlanks();
        respelled = null;
        int start = at;
        if (at == sql.length()) {
            return new Token(Kind.END, "", at, at);
        }
        char c = sql.charAt(at);
        if (c == '\'' || c == '"') {
            return withNameCut(quoted(start, false));
        }
        if (isDigit(c) || (c == '.' && isDigit(peek(1)))) {
            return number(start);
        }
        if (c == '$') {
            return dollar(start);
        }
        return startsWord(c) ? word(start) : symbol(start);
    }

    private void skipBlanks() {
        while (at < sql.length()) {
            char c = sql.charAt(at);
            if (isSpace(c)) {
                at++;
            } else if (c == '-' && peek(1) == '-') {
                skipLineComment();
            } else if (c == '/' && peek(1) == '*') {
                skipBlockComment();
            } else {
                return;
            }
        }
    }

    private void skipLineComment() {
        while (at < sql.length() && peek(0) != '\n' && peek(0) != '\r') {
            at++;
        }
    }

    private void skipBlockComment() {
        int start = at;
        int depth = 0;
        do {
            if (at >= sql.length()) {
                throw error("unterminated /* comment", start);
            }
            int change = sql.startsWith("/*", at) ? 1 : sql.startsWith("*/", at) ? -1 : 0;
            depth += change;
            at += change == 0 ? 1 : 2;
        } while (depth > 0);
    }

    private Token word(int start) {
        char prefix = Ascii.toLowerCase(peek(0));
        if (peek(1) == '\'' && prefix == 'n') {
            at++;
            return token(Kind.WORD, "nchar", start);
        }
        if (peek(1) == '\'' && "ebx".indexOf(prefix) >= 0) {
            at++;
            Token string = quoted(start, prefix == 'e');
            return prefix == 'b' || prefix == 'x' ? token(Kind.BIT_STRING, prefix + string.text(), start) : string;
        }
        if (prefix == 'u' && peek(1) == '&' && (peek(2) == '\'' || peek(2) == '"')) {
            at += 2;
            Token raw = quoted(start, false);
            if (OWN_ESCAPE.matcher(sql).region(at, sql.length()).lookingAt()) {
                throw PgException.unsupported("UESCAPE").at(at);
            }
            return withNameCut(token(raw.kind(), Escapes.unicode(raw.text(), start), start));
        }
        while (continuesWord(peek(0))) {
            at++;
        }
        return name(Kind.WORD, sql.substring(start, at), start);
    }

    private Token quoted(int start, boolean backslashes) {
        char quote = sql.charAt(at++);
        var text = new StringBuilder();
        while (true) {
            if (at >= sql.length()) {
                throw error(quote == '"' ? "unterminated quoted identifier" : "unterminated quoted string", start);
            }
            char c = sql.charAt(at++);
            if (backslashes && c == '\\' && at < sql.length()) {
                text.append(c).append(sql.charAt(at++));
            } else if (c != quote) {
                text.append(c);
            } else if (peek(0) == quote) {
                text.append(sql.charAt(at++));
            } else if (quote == '"' || !continuesOnNextLine()) {
                break;
            }
        }
        if (backslashes) {
            String decoded = Escapes.decoded(text.toString(), rules);
            if (!decoded.contentEquals(text)) {
                respelled = Escapes.decoded(sql.substring(start, at), rules);
            }
            return token(Kind.STRING, Escapes.backslash(decoded, start), start);
        } else if (quote == '\'') {
            return token(Kind.STRING, text.toString(), start);
        }
        if (text.isEmpty()) {
            throw error("zero-length delimited identifier", start);
        }
        return token(Kind.QUOTED_IDENTIFIER, text.toString(), start);
    }

    /** Two strings with a line break between them are one. */
    private boolean continuesOnNextLine() {
        int end = at;
        boolean lineBreak = false;
        while (isSpace(peek(0)) || sql.startsWith("--", at)) {
            if (peek(0) == '-') {
                skipLineComment();
            } else {
                lineBreak |= peek(0) == '\n' || peek(0) == '\r';
                at++;
            }
        }
        boolean continues = lineBreak && peek(0) == '\'';
        at = continues ? at + 1 : end;
        return continues;
    }

    private Token number(int start) {
        Kind kind = Kind.INTEGER;
        skipDigits();
        if (peek(0) == '.' && peek(1) != '.') {
            kind = Kind.DECIMAL;
            at++;
            skipDigits();
        }
        int sign = peek(1) == '+' || peek(1) == '-' ? 1 : 0;
        if (Ascii.toLowerCase(peek(0)) == 'e' && isDigit(peek(1 + sign))) {
            kind = Kind.DECIMAL;
            at += 1 + sign;
            skipDigits();
        }
        return startsWord(peek(0)) ? laterNumber(start) : token(kind, sql.substring(start, at), start);
    }

    private Token laterNumber(int start) {
        Matcher number = Numerals.FORM.matcher(sql).region(start, sql.length());
        at = number.lookingAt() ? number.end() : at;
        if (!startsWord(peek(0)) && !isDigit(peek(0)) && rules.get().version() >= Numerals.SINCE) {
            // Respelled, a hexadecimal number must not run into a point that follows it.
            respelled =
                    Numerals.plain(number.group()).map(digits -> digits + " ").orElse(null);
        }
        if (respelled == null) {
            throw error("trailing junk after numeric literal", start);
        }
        Token plain = new Lexer(respelled).next();
        return token(plain.kind(), plain.text(), start);
    }

    private Token dollar(int start) {
        at++;
        if (isDigit(peek(0))) {
            skipDigits();
            if (at - start > 6 || startsWord(peek(0))) {
                throw error("invalid parameter number", start);
            }
            return token(Kind.PARAMETER, sql.substring(start + 1, at), start);
        }
        while (startsWord(peek(0)) || isDigit(peek(0))) {
            at++;
        }
        if (peek(0) != '$') {
            throw error("syntax error at or near \"$\"", start);
        }
        String tag = sql.substring(start, ++at);
        int close = sql.indexOf(tag, at);
        if (close < 0) {
            throw error("unterminated dollar-quoted string", start);
        }
        String text = sql.substring(at, close);
        at = close + tag.length();
        return token(Kind.STRING, text, start);
    }

    private Token symbol(int start) {
        char c = sql.charAt(at++);
        if (c == ':' && (peek(0) == ':' || peek(0) == '=')) {
            at++;
        } else if (OPERATOR_CHARS.indexOf(c) >= 0) {
            while (OPERATOR_CHARS.indexOf(peek(0)) >= 0 && !sql.startsWith("--", at) && !sql.startsWith("/*", at)) {
                if (++at - start > NameLength.MAX_BYTES) {
                    throw error("operator too long", start);
                }
            }
            // "a<-1" compares with minus one: only an operator with an unusual character may end in a sign.
            if (at - start > 1
                    && (peek(-1) == '+' || peek(-1) == '-')
                    && sql.substring(start, at).chars().allMatch(part -> "+-*/<>=".indexOf(part) >= 0)) {
                while (at - start > 1 && (peek(-1) == '+' || peek(-1) == '-')) {
                    at--;
                }
            }
        } else if ("(),;.[]:".indexOf(c) < 0) {
            throw error("syntax error at or near \"" + c + "\"", start);
        }
        String text = sql.substring(start, at);
        return token(Kind.SYMBOL, text.equals("!=") ? "<>" : text, start);
    }

    private Token withNameCut(Token quoted) {
        return quoted.kind() == Kind.STRING ? quoted : name(quoted.kind(), quoted.text(), quoted.start());
    }

    private Token name(Kind kind, String written, int start) {
        boolean quoted = kind != Kind.WORD;
        String name = RESPELLED.names().read(written, quoted);
        if (!CharMatcher.ascii().matchesAllOf(written)
                && !STRICTEST.read(written, quoted).equals(name)) {
            name = rules.get().names().read(written, quoted);
            respelled = name.equals(written) ? null : quoted ? Quoting.identifier(name) : name;
        }
        return token(kind, name, start);
    }

    private void skipDigits() {
        while (isDigit(peek(0))) {
            at++;
        }
    }

    private char peek(int ahead) {
        return at + ahead < sql.length() ? sql.charAt(at + ahead) : '\0';
    }

    private Token token(Kind kind, String text, int start) {
        return new Token(kind, text, start, at);
    }

    private static boolean isSpace(char c) {
        return c == ' ' || (c >= '\t' && c <= '\r');
    }

    private static boolean isDigit(char c) {
        return c >= '0' && c <= '9';
    }

    private static boolean startsWord(char c) {
        return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || c >= 0x80;
    }

    private static boolean continuesWord(char c) {
        return startsWord(c) || isDigit(c) || c == '$';
    }

    private static PgException error(String message, int offset) {
        return new PgException(SqlState.SYNTAX_ERROR, message).at(offset);
    }
}
