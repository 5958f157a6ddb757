package io.tidewater.dialect.shape;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.type.PgType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A statement without its comments and layout, cut at the literals that its conditions compare with. Tokens only suggest
 * which those are: {@link LiteralOperands} decides whether parameters may take their place.
 *
 * @param pieces the text before each literal, and after the last
 */
public record Template(List<String> pieces, List<Literal> literals) {
    private static final int MAX_CHARACTERS = 32 << 10;
    private static final int MAX_LITERALS = 64;

    private static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");
    private static final Set<String> OTHER_CLAUSES =
            Set.of("select", "from", "group", "having", "window", "order", "limit", "offset", "fetch", "values");
    private static final Set<String> READERS = Set.of("cast", "to_timestamp", "to_date");
    private static final List<List<String>> TYPE_PREFIXES = List.of(
            List.of("timestamp", "with", "time", "zone"),
            List.of("timestamp", "without", "time", "zone"),
            List.of("timestamp"),
            List.of("timestamptz"),
            List.of("date"),
            List.of("uuid"));

    /** As literals they mean something else than as parameters. */
    private static final Set<String> RELATIVE_TIMES = Set.of("now", "today", "tomorrow", "yesterday");

    /**
     * @param source as it was written
     * @param value the same as a parameter's text
     * @param oid the type that it has by itself, or 0
     * @param prefix the name of the type that is written before it, if any
     */
    public record Literal(String source, String value, int oid, String prefix) {}

    /** A statement, and the values and declared types of the parameters that stand for some of its literals. */
    public record Filled(String sql, List<String> values, List<Integer> oids) {}

    /** What is known within one pair of parentheses. */
    private static final class Level {
        boolean inCondition;
        boolean inList;
        boolean inBetween;
    }

    /** Empty for a statement that is too long to be worth it, or whose strings depend on a setting. */
    public static Optional<Template> of(String sql) {
        if (sql.length() > MAX_CHARACTERS || sql.indexOf('\\') >= 0) {
            return Optional.empty();
        }
        List<Token> tokens = Lexer.tokenize(sql);
        BitSet operands = tokens.stream().anyMatch(token -> token.kind() == Token.Kind.PARAMETER)
                ? new BitSet()
                : operandStarts(tokens);
        List<String> pieces = new ArrayList<>();
        List<Literal> literals = new ArrayList<>();
        var piece = new StringBuilder(sql.length());
        for (int i = 0; i < tokens.size() - 1; i++) {
            Token token = tokens.get(i);
            if (i > 0 && token.start() > tokens.get(i - 1).end()) {
                piece.append(' ');
            }
            List<String> prefix = operands.get(i) ? prefixAt(tokens, i) : List.of();
            int last = i + prefix.size();
            if (operands.get(i) && literals.size() < MAX_LITERALS && isPlainLiteral(sql, tokens, last)) {
                Token literal = tokens.get(last);
                String type = String.join(" ", prefix);
                String source = (type.isEmpty() ? "" : type + " ") + sql.substring(literal.start(), literal.end());
                literals.add(new Literal(source, literal.text(), oid(literal), type));
                pieces.add(piece.toString());
                piece.setLength(0);
                i = last;
            } else {
                piece.append(sql, token.start(), token.end());
            }
        }
        pieces.add(piece.toString());
        return Optional.of(new Template(pieces, literals));
    }

    /** @param parameters has the bit of each literal that becomes a parameter */
    public Filled fill(long parameters) {
        var sql = new StringBuilder(pieces.getFirst());
        List<String> values = new ArrayList<>();
        List<Integer> oids = new ArrayList<>();
        for (int i = 0; i < literals.size(); i++) {
            Literal literal = literals.get(i);
            String next = pieces.get(i + 1);
            if ((parameters >>> i & 1) == 0) {
                sql.append(literal.source);
            } else {
                values.add(literal.value);
                oids.add(literal.oid);
                // A quote needs no space between it and a word, but a parameter does.
                sql.append(Character.isLetter(sql.charAt(sql.length() - 1)) ? " " : "");
                String parameter = "$" + values.size();
                sql.append(literal.prefix.isEmpty() ? parameter : "CAST(" + parameter + " AS " + literal.prefix + ")");
                sql.append(!next.isEmpty() && Character.isLetterOrDigit(next.charAt(0)) ? " " : "");
            }
            sql.append(next);
        }
        return new Filled(sql.toString(), values, oids);
    }

    /** Has the bit of each literal that differs from the other's, which must have the same pieces. */
    public long differences(Template other) {
        long bits = 0;
        for (int i = 0; i < literals.size(); i++) {
            bits |= literals.get(i).source.equals(other.literals.get(i).source) ? 0 : 1L << i;
        }
        return bits;
    }

    /** The tokens in WHERE and ON at which the value starts that something is compared with. */
    private static BitSet operandStarts(List<Token> tokens) {
        var starts = new BitSet();
        Deque<Level> outer = new ArrayDeque<>();
        var level = new Level();
        for (int i = 1; i < tokens.size(); i++) {
            Token token = tokens.get(i);
            boolean opens = false;
            if (token.isSymbol("(")) {
                outer.push(level);
                level = new Level();
                level.inCondition = outer.element().inCondition;
                level.inList = tokens.get(i - 1).isKeyword("in");
                opens = level.inList || starts.get(i);
            } else if (token.isSymbol(")")) {
                level = outer.isEmpty() ? new Level() : outer.pop();
            } else if (token.kind() == Token.Kind.SYMBOL) {
                opens = COMPARISONS.contains(token.text())
                        || (token.isSymbol(",") && level.inList)
                        || (token.isSymbol("-") && starts.get(i));
            } else if (token.isKeyword("where") || token.isKeyword("on")) {
                level.inCondition = !tokens.get(i - 1).isKeyword("distinct");
            } else if (token.isKeyword("between") || token.isKeyword("and")) {
                opens = level.inBetween || token.isKeyword("between");
                level.inBetween = token.isKeyword("between");
            } else if (token.kind() == Token.Kind.WORD) {
                level.inCondition &= !OTHER_CLAUSES.contains(token.text());
                opens = starts.get(i) && READERS.contains(token.text());
            }
            starts.set(i + 1, opens && level.inCondition);
        }
        return starts;
    }

    private static List<String> prefixAt(List<Token> tokens, int at) {
        for (List<String> words : TYPE_PREFIXES) {
            int matched = 0;
            while (matched < words.size() && tokens.get(at + matched).isKeyword(words.get(matched))) {
                matched++;
            }
            if (matched == words.size() && tokens.get(at + matched).kind() == Token.Kind.STRING) {
                return words;
            }
        }
        return List.of();
    }

    private static boolean isPlainLiteral(String sql, List<Token> tokens, int at) {
        Token token = tokens.get(at);
        return switch (token.kind()) {
            // A minus makes these literals a size smaller.
            case INTEGER, DECIMAL ->
                !token.text().endsWith("2147483648") && !token.text().endsWith("9223372036854775808");
            // The fields of a cast to interval decide how a literal is read.
            case STRING ->
                sql.charAt(token.start()) == '\''
                        && !RELATIVE_TIMES.contains(
                                Ascii.toLowerCase(token.text().strip()))
                        && !isCastToInterval(tokens, at + 1);
            default -> false;
        };
    }

    private static boolean isCastToInterval(List<Token> tokens, int after) {
        int at = after;
        while (tokens.get(at).isSymbol(")")) {
            at++;
        }
        return (tokens.get(at).isSymbol("::") || tokens.get(at).isKeyword("as"))
                && tokens.get(at + 1).isKeyword("interval");
    }

    private static int oid(Token literal) {
        if (literal.kind() == Token.Kind.STRING) {
            return 0;
        }
        Long whole = literal.kind() == Token.Kind.INTEGER ? Longs.tryParse(literal.text()) : null;
        return (whole == null ? PgType.NUMERIC : whole <= Integer.MAX_VALUE ? PgType.INT4 : PgType.INT8).oid();
    }
}
