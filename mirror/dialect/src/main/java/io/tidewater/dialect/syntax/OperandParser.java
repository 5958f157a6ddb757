package io.tidewater.dialect.syntax;

import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.pgsql.lexer.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Parses what operators apply to: literals, names, calls and bracketed forms, with their postfixes. */
final class OperandParser {
    private static final Set<String> TYPES_OF_SEVERAL_WORDS =
            Set.of("bit", "double", "character", "char", "nchar", "national", "timestamp", "time");

    /** The functions that are called without parentheses. */
    static final Set<String> BARE_FUNCTIONS = Set.of(
            "current_timestamp",
            "localtimestamp",
            "localtime",
            "current_time",
            "current_date",
            "current_user",
            "current_role",
            "session_user",
            "user",
            "current_catalog",
            "current_schema");

    /** The reserved words that may still name a function. */
    private static final Set<String> RESERVED_FUNCTIONS = Set.of("""
        authorization binary collation concurrently cross current_schema freeze full ilike inner is isnull join left like \
        natural notnull outer overlaps right similar tablesample verbose""".split(" ", -1));

    private final Parser parser;

    OperandParser(Parser parser) {
        this.parser = parser;
    }

    private TokenCursor in() {
        return parser.in;
    }

    Node operand() {
        return suffixed(primary());
    }

    /** With the casts, subscripts and fields that follow it. */
    Node suffixed(Node start) {
        Node value = start;
        while (true) {
            if (in().acceptSymbol("::")) {
                value = new Node.Cast(value, TypeName.parse(in()));
            } else if (in().acceptSymbol("[")) {
                value = subscript(value);
                in().expectSymbol("]");
            } else if (in().acceptSymbol(".")) {
                value = new Node.FieldOf(value, in().acceptSymbol("*") ? "*" : in().expectIdentifier());
            } else {
                return value;
            }
            parser.deepen();
        }
    }

    private Node subscript(Node array) {
        Node from = in().peekSymbol(":") ? null : parser.expression();
        if (!in().acceptSymbol(":") && from != null) {
            return new Node.Subscript(array, from);
        }
        return new Node.Slice(array, from, in().peekSymbol("]") ? null : parser.expression());
    }

    private Node primary() {
        return switch (in().peek().kind()) {
            case STRING -> new Node.Text(in().next().text());
            case INTEGER, DECIMAL -> new Node.Numeral(in().next().text());
            case PARAMETER -> new Node.Parameter(Integer.parseInt(in().next().text()) - 1);
            case BIT_STRING -> throw in().unsupported("a bit string");
            case WORD -> word();
            case QUOTED_IDENTIFIER -> typedLiteral().orElseGet(this::nameOrCall);
            case SYMBOL, END -> parser.inParentheses(this::bracketed);
        };
    }

    private Node bracketed() {
        if (parser.peekQuery()) {
            return new Node.Subquery(parser.queries.query());
        }
        List<Node> fields = parser.expressions();
        return fields.size() == 1 ? fields.getFirst() : new Node.Row(fields);
    }

    private Node word() {
        int start = in().mark();
        int offset = parser.offset();
        String word = in().next().text();
        boolean bracket = in().peekSymbol("(");
        Node special = switch (word) {
            case "null" -> Node.NULL;
            case "true", "false" -> new Node.Truth(word.equals("true"));
            case "case" -> caseExpression();
            case "cast" -> parser.inParentheses(this::cast);
            case "array" -> bracket ? new Node.ArrayQuery(parser.inParentheses(parser.queries::query)) : array();
            case "exists" -> bracket ? new Node.Exists(parser.inParentheses(parser.queries::query)) : null;
            case "row" -> bracket ? new Node.Row(in().parenthesized(parser::expression)) : null;
            case "current_timestamp", "localtimestamp", "localtime", "current_time" ->
                bracket
                        ? Node.Call.of(word, offset, parser.<Node>inParentheses(parser::expression))
                        : Node.Call.of(word, offset);
            case "collation" -> {
                if (in().peekKeyword("for")) {
                    throw in().unsupported("COLLATION FOR");
                }
                yield null;
            }
            default -> BARE_FUNCTIONS.contains(word) && !bracket ? Node.Call.of(word, offset) : null;
        };
        if (special != null) {
            return special;
        }
        in().reset(start);
        return typedLiteral().orElseGet(this::nameOrCall);
    }

    /** Consumes {@code type 'text'}, or nothing. */
    private Optional<Node> typedLiteral() {
        Token next = in().peek(1);
        boolean severalWords = TYPES_OF_SEVERAL_WORDS.contains(in().peek().text());
        int nameEnd = next.isSymbol(".") && in().peek(2).isIdentifier() ? 3 : 1;
        int modifiersEnd = nameEnd + (in().peek(nameEnd + 2).isSymbol(",") ? 4 : 2);
        boolean possible = in().peek(nameEnd).kind() == Token.Kind.STRING
                || (severalWords && next.kind() == Token.Kind.WORD)
                || (in().peek(nameEnd).isSymbol("(")
                        && in().peek(nameEnd + 1).kind() == Token.Kind.INTEGER
                        && in().peek(modifiersEnd).isSymbol(")")
                        && (severalWords || in().peek(modifiersEnd + 1).kind() == Token.Kind.STRING));
        if (!possible || !in().peekName()) {
            return Optional.empty();
        }
        int start = in().mark();
        TypeName type = TypeName.scalar(in());
        if (in().peek().kind() != Token.Kind.STRING) {
            in().reset(start);
            return Optional.empty();
        }
        boolean unsized = type.name().equals("bpchar") && !in().peek(-1).isSymbol(")");
        var text = new Node.Text(in().expectString());
        // Here a bare char has any length, and not 1.
        return Optional.of(new Node.Cast(
                text,
                next.kind() != Token.Kind.STRING && !unsized
                        ? type
                        : TypeName.of(
                                type.name(),
                                type.name().equals("interval") ? TypeName.intervalFields(in()) : List.of())));
    }

    private Node cast() {
        Node value = parser.expression();
        in().expectKeyword("as");
        return new Node.Cast(value, TypeName.parse(in()));
    }

    private Node array() {
        in().expectSymbol("[");
        if (in().peekSymbol("[")) {
            throw in().unsupported("an array of several dimensions");
        }
        List<Node> elements = in().peekSymbol("]") ? List.of() : parser.expressions();
        in().expectSymbol("]");
        return new Node.ArrayOf(elements);
    }

    private Node caseExpression() {
        Node subject = in().peekKeyword("when") ? null : parser.expression();
        List<Node.When> branches = new ArrayList<>();
        do {
            in().expectKeyword("when");
            Node condition = parser.expression();
            in().expectKeyword("then");
            branches.add(new Node.When(condition, parser.expression()));
        } while (in().peekKeyword("when"));
        Node otherwise = in().acceptKeyword("else") ? parser.expression() : Node.NULL;
        in().expectKeyword("end");
        return new Node.Case(subject, branches, otherwise);
    }

    private Node nameOrCall() {
        int offset = parser.offset();
        boolean keyword = in().peek().kind() == Token.Kind.WORD && in().peek(1).isSymbol("(");
        boolean reservedFunction =
                keyword && RESERVED_FUNCTIONS.contains(in().peek().text());
        List<String> parts =
                new ArrayList<>(List.of(reservedFunction ? in().next().text() : in().expectName()));
        while (in().acceptSymbol(".")) {
            if (in().acceptSymbol("*")) {
                return new Node.Star(parts);
            }
            parts.add(in().expectIdentifier());
        }
        if (!in().peekSymbol("(")) {
            return new Node.Name(parts, offset);
        }
        boolean isExtreme = parts.size() == 2 && Set.of("min", "max").contains(parts.getLast());
        String schema = parts.size() == 2 ? parts.getFirst() : null;
        if (parts.size() == 2
                && parts.getFirst().equals(parts.getLast().startsWith("_pg_") ? "information_schema" : "pg_catalog")
                && !Set.of("coalesce", "nullif", "greatest", "least").contains(parts.getLast())) {
            parts.removeFirst();
        } else if (isExtreme && parser.trustsOperators) {
            parts.removeFirst();
        }
        Node node = parser.calls.call(String.join(".", parts), keyword, offset);
        return schema != null && node instanceof Node.Call call ? call.in(schema) : node;
    }
}
