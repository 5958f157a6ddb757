package io.tidewater.dialect.syntax;

import com.google.common.base.Ascii;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses operators, by PostgreSQL's precedence. */
final class OperatorParser {
    /** From the loosest binding to the tightest. */
    enum Level {
        NOT,
        IS,
        COMPARISON,
        PATTERN,
        OTHER,
        SUM,
        PRODUCT,
        POWER,
        ZONE,
        COLLATE,
        SIGN;

        Level tighter() {
            return values()[ordinal() + 1];
        }
    }

    private static final Set<String> PATTERN_WORDS = Set.of("between", "in", "like", "ilike", "similar");

    private final Parser parser;

    OperatorParser(Parser parser) {
        this.parser = parser;
    }

    private TokenCursor in() {
        return parser.in;
    }

    Node expression() {
        return junction("or", () -> junction("and", () -> atLeast(Level.NOT), Node.And::new), Node.Or::new);
    }

    private Node junction(String keyword, Supplier<Node> term, Function<List<Node>, Node> combine) {
        List<Node> terms = new ArrayList<>();
        do {
            terms.add(term.get());
        } while (in().acceptKeyword(keyword));
        return terms.size() == 1 ? terms.getFirst() : combine.apply(terms);
    }

    /** An expression whose outer operators bind at least as tightly as {@code least}. */
    Node atLeast(Level least) {
        return parser.nested(() -> {
            Node left = prefixed();
            for (Level level = peekLevel(); level != null && level.compareTo(least) >= 0; level = peekLevel()) {
                parser.deepen();
                left = infix(left, level);
                left = in().peek().isSymbol("::") ? parser.operands.suffixed(left) : left;
                if ((level == Level.COMPARISON
                                || (level == Level.PATTERN && !in().peek(-1).isSymbol(")")))
                        && peekLevel() == level
                        && !(left instanceof Node.Quantified)) {
                    throw in().syntaxError();
                }
            }
            return left;
        });
    }

    private Node prefixed() {
        int offset = parser.offset();
        if (in().acceptKeyword("not")) {
            return new Node.Not(atLeast(Level.NOT));
        }
        Level level = in().peek().kind() == Token.Kind.SYMBOL || in().peekKeyword("operator") ? peekLevel() : null;
        if (level != Level.SUM && level != Level.OTHER) {
            return parser.operands.operand();
        }
        String symbol = symbol();
        Node operand = atLeast(level == Level.SUM ? Level.SIGN : Level.SUM);
        if (level == Level.SUM && symbol.equals("-") && operand instanceof Node.Numeral(String digits)) {
            return new Node.Numeral(digits.startsWith("-") ? digits.substring(1) : "-" + digits);
        }
        return new Node.Operator(symbol, List.of(operand), offset);
    }

    private @Nullable Level peekLevel() {
        Token token = in().peek();
        Token next = in().peek(1);
        if (token.kind() == Token.Kind.SYMBOL) {
            return switch (token.text()) {
                case "(", ")", "[", "]", ",", ";", ".", ":", "::", ":=", "=>" -> null;
                case "=", "<>", "<", "<=", ">", ">=" -> Level.COMPARISON;
                case "+", "-" -> Level.SUM;
                case "*", "/", "%" -> Level.PRODUCT;
                case "^" -> Level.POWER;
                default -> Level.OTHER;
            };
        }
        if (token.kind() != Token.Kind.WORD) {
            return null;
        }
        return switch (token.text()) {
            case "is", "isnull", "notnull" -> Level.IS;
            case "not" -> next.kind() == Token.Kind.WORD && PATTERN_WORDS.contains(next.text()) ? Level.PATTERN : null;
            case "between", "in", "like", "ilike", "overlaps" -> Level.PATTERN;
            case "similar" -> next.isKeyword("to") ? Level.PATTERN : null;
            case "operator" -> next.isSymbol("(") ? Level.OTHER : null;
            case "at" -> next.isKeyword("time") || next.isKeyword("local") ? Level.ZONE : null;
            case "collate" -> Level.COLLATE;
            default -> null;
        };
    }

    private Node infix(Node left, Level level) {
        int offset = parser.offset();
        return switch (level) {
            case IS -> test(left);
            case PATTERN -> pattern(left, in().acceptKeyword("not"), offset);
            case ZONE -> {
                if (in().acceptKeywords("at", "local")) {
                    yield Node.Call.of("timezone", offset, left);
                }
                in().expectKeywords("at", "time", "zone");
                yield Node.Call.of("timezone", offset, atLeast(Level.COLLATE), left);
            }
            case COLLATE -> {
                in().expectKeyword("collate");
                String name = in().expectIdentifier();
                yield in().acceptSymbol(".")
                        ? new Node.Collate(left, name, in().expectIdentifier())
                        : new Node.Collate(left, null, name);
            }
            default -> binary(left, level, offset);
        };
    }

    private String symbol() {
        if (!in().acceptKeyword("operator")) {
            return in().next().text();
        }
        return parser.inParentheses(() -> {
            if (in().peekKeyword("pg_catalog")
                    || (parser.trustsOperators && in().peek(1).isSymbol("."))) {
                in().next();
                in().expectSymbol(".");
            }
            return in().next().text();
        });
    }

    private Node binary(Node left, Level level, int offset) {
        boolean builtIn = in().peekKeyword("operator") && in().peek(2).isKeyword("pg_catalog");
        return binary(left, symbol(), builtIn, level, offset);
    }

    private Node binary(Node left, String symbol, boolean builtIn, Level level, int offset) {
        boolean all = in().acceptKeyword("all");
        if (all || in().acceptKeyword("any") || in().acceptKeyword("some")) {
            return new Node.Quantified(left, symbol, all, parser.inParentheses(this::queryOrExpression), builtIn);
        }
        Node right = atLeast(level.tighter());
        if (level == Level.PATTERN && in().acceptKeyword("escape")) {
            right = Node.Call.of("like_escape", offset, right, atLeast(Level.OTHER));
        }
        return new Node.Operator(symbol, List.of(left, right), offset, builtIn);
    }

    private Node queryOrExpression() {
        return parser.peekQuery() ? new Node.Subquery(parser.queries.query()) : hideSubquery(expression());
    }

    /** {@code ANY((SELECT a)::int[])} compares with an array, which a bare subquery node would not. */
    private static Node hideSubquery(Node node) {
        return node instanceof Node.Subquery ? Node.Call.of("coalesce", 0, node) : node;
    }

    private Node test(Node value) {
        if (!in().acceptKeyword("is")) {
            return new Node.IsNull(value, in().next().isKeyword("notnull"));
        }
        boolean negated = in().acceptKeyword("not");
        if (in().acceptKeyword("null")) {
            return new Node.IsNull(value, negated);
        }
        if (in().acceptKeyword("unknown")) {
            // The negation insists on a boolean.
            return new Node.IsNull(new Node.Not(value), negated);
        }
        if (in().acceptKeywords("distinct", "from")) {
            return negate(negated, new Node.IsDistinct(value, atLeast(Level.COMPARISON)));
        }
        if (in().peekKeyword("true") || in().peekKeyword("false")) {
            return negate(negated, new Node.IsTruth(value, in().next().isKeyword("true")));
        }
        throw in().peekName()
                ? in().unsupported("IS " + Ascii.toUpperCase(in().peek().text()))
                : in().syntaxError();
    }

    private Node pattern(Node value, boolean negated, int offset) {
        String not = negated ? "!" : "";
        return switch (in().next().text()) {
            case "like" -> binary(value, not + "~~", false, Level.PATTERN, offset);
            case "ilike" -> binary(value, not + "~~*", false, Level.PATTERN, offset);
            case "similar" -> new Node.Operator(not + "~", List.of(value, similarTo(offset)), offset);
            case "between" -> negate(negated, between(value, offset));
            case "in" -> negate(negated, parser.inParentheses(() -> membership(value)));
            default -> overlaps(value, offset);
        };
    }

    private Node similarTo(int offset) {
        in().expectKeyword("to");
        Node pattern = atLeast(Level.OTHER);
        Node escape = in().acceptKeyword("escape") ? atLeast(Level.OTHER) : new Node.Text("\\");
        return Node.Call.of("similar_to_escape", offset, pattern, escape);
    }

    private Node membership(Node value) {
        return parser.peekQuery()
                ? new Node.Quantified(value, "=", false, new Node.Subquery(parser.queries.query()), false)
                : new Node.InList(value, parser.expressions());
    }

    private Node between(Node value, int offset) {
        boolean symmetric = !in().acceptKeyword("asymmetric") && in().acceptKeyword("symmetric");
        Node low = atLeast(Level.OTHER);
        in().expectKeyword("and");
        Node high = atLeast(Level.OTHER);
        Node forward = range(value, low, high, offset);
        return symmetric ? new Node.Or(List.of(forward, range(value, high, low, offset))) : forward;
    }

    private static Node range(Node value, Node low, Node high, int offset) {
        return new Node.And(List.of(
                new Node.Operator(">=", List.of(value, low), offset),
                new Node.Operator("<=", List.of(value, high), offset)));
    }

    private Node overlaps(Node left, int offset) {
        if (left instanceof Node.Row(List<Node> first)
                && parser.operands.operand() instanceof Node.Row(List<Node> second)
                && first.size() == 2
                && second.size() == 2) {
            return Node.Call.of("overlaps", offset, first.get(0), first.get(1), second.get(0), second.get(1));
        }
        throw in().syntaxError();
    }

    private static Node negate(boolean negated, Node condition) {
        return negated ? new Node.Not(condition) : condition;
    }
}
