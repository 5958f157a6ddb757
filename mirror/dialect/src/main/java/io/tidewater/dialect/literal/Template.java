package io.tidewater.dialect.literal;

import com.google.common.base.Ascii;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A statement, taken apart into its literals and the rest.
 *
 * @param skeleton its text without comments and layout, and with a gap of two characters for each literal
 */
public record Template(String skeleton, List<Literal> literals) {
    static final int GAP_LENGTH = 2;
    private static final char GAP = '\0';
    private static final int MAX_CHARACTERS = 32 << 10;

    /** As literals they mean something else than as parameters. */
    private static final Set<String> RELATIVE_TIMES = Set.of("now", "today", "tomorrow", "yesterday");

    /**
     * @param source as it was written
     * @param gap where it stands in the skeleton
     */
    public record Literal(Kind kind, String source, int gap) {
        /** As a parameter's text. */
        String value() {
            if (kind != Kind.STRING) {
                return source;
            }
            int last = source.length() - 1;
            return source.indexOf('\'', 1) == last
                    ? source.substring(1, last)
                    : new Lexer(source).next().text();
        }

        private boolean canBeParameter() {
            if (kind != Kind.STRING) {
                // A minus makes these a size smaller.
                return !source.endsWith("2147483648") && !source.endsWith("9223372036854775808");
            }
            // What a backslash means depends on a setting.
            return source.charAt(0) == '\''
                    && source.indexOf('\\') < 0
                    && !RELATIVE_TIMES.contains(Ascii.toLowerCase(value().strip()));
        }
    }

    /** Empty for a statement that is too long to be worth it. */
    public static Optional<Template> of(String sql) {
        if (sql.length() > MAX_CHARACTERS || sql.indexOf(GAP) >= 0) {
            return Optional.empty();
        }
        var lexer = new Lexer(sql);
        var skeleton = new StringBuilder(sql.length());
        List<Literal> literals = new ArrayList<>();
        Kind kind = lexer.skip();
        int copied = lexer.start();
        int end = copied;
        for (; kind != Kind.END; kind = lexer.skip()) {
            int start = lexer.start();
            if (start > end && (start > end + 1 || sql.charAt(end) != ' ')) {
                skeleton.append(sql, copied, end).append(' ');
                copied = start;
            }
            end = lexer.end();
            if (kind == Kind.STRING || kind == Kind.INTEGER || kind == Kind.DECIMAL) {
                var literal = new Literal(kind, sql.substring(start, end), skeleton.length() + start - copied);
                if (literal.canBeParameter()) {
                    literals.add(literal);
                    skeleton.append(sql, copied, start)
                            .append(GAP)
                            .append(kind.name().charAt(0));
                    copied = end;
                }
            }
        }
        return Optional.of(new Template(skeleton.append(sql, copied, end).toString(), literals));
    }

    /** The skeleton with all its literals. */
    public String sql() {
        var sql = new StringBuilder();
        int copied = 0;
        for (Literal literal : literals) {
            sql.append(skeleton, copied, literal.gap).append(literal.source);
            copied = literal.gap + GAP_LENGTH;
        }
        return sql.append(skeleton, copied, skeleton.length()).toString();
    }

    String source(int literal) {
        return literals.get(literal).source;
    }
}
