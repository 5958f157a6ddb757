package io.tidewater.dialect.syntax;

import io.tidewater.pgwire.sql.Token;
import io.tidewater.pgwire.sql.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Parses the names of types into those that {@code pg_type} knows them by. */
final class TypeParser {
    private static final int MAX_FLOAT4_BITS = 24;
    private static final List<String> INTERVAL_FIELDS = List.of("year", "month", "day", "hour", "minute", "second");
    private static final Set<String> SEVERAL_WORDS = Set.of("double", "character", "char", "timestamp", "time");

    private final Parser parser;

    TypeParser(Parser parser) {
        this.parser = parser;
    }

    private TokenCursor in() {
        return parser.in;
    }

    Node.TypeName typeName() {
        Node.TypeName type = scalar();
        boolean array = in().acceptKeyword("array");
        while (in().acceptSymbol("[")) {
            array = true;
            if (!in().peekSymbol("]")) {
                in().next();
            }
            in().expectSymbol("]");
        }
        return new Node.TypeName(type.name(), type.modifiers(), type.fields(), array);
    }

    /** Consumes {@code type 'text'}, or nothing. */
    Optional<Node> typedLiteral() {
        Token next = in().peek(1);
        boolean possible = next.kind() == Token.Kind.STRING
                || (SEVERAL_WORDS.contains(in().peek().text()) && next.kind() == Token.Kind.WORD)
                || (next.isSymbol("(")
                        && in().peek(3).isSymbol(")")
                        && (SEVERAL_WORDS.contains(in().peek().text())
                                || in().peek(4).kind() == Token.Kind.STRING));
        if (!possible || !in().peekName()) {
            return Optional.empty();
        }
        int start = in().mark();
        Node.TypeName type = scalar();
        if (in().peek().kind() != Token.Kind.STRING) {
            in().reset(start);
            return Optional.empty();
        }
        var text = new Node.Text(in().expectString());
        if (type.name().equals("interval")) {
            type = new Node.TypeName("interval", type.modifiers(), intervalFields(), false);
        }
        boolean anyLength = type.name().equals("bpchar") && next.kind() == Token.Kind.STRING;
        return Optional.of(
                new Node.Cast(text, anyLength ? new Node.TypeName("bpchar", List.of(), List.of(), false) : type));
    }

    private Node.TypeName scalar() {
        boolean keyword = in().peek().kind() == Token.Kind.WORD && !in().peek(1).isSymbol(".");
        String word = parser.unqualifiedName();
        String name = keyword ? standardName(word) : word;
        List<Integer> modifiers = in().peekSymbol("(") ? in().parenthesized(in()::expectInt) : List.of();
        if (name.equals("timestamp") || name.equals("time")) {
            name += !in().acceptKeywords("without", "time", "zone") && in().acceptKeywords("with", "time", "zone")
                    ? "tz"
                    : "";
        } else if (keyword && word.equals("float")) {
            name = !modifiers.isEmpty() && modifiers.getFirst() <= MAX_FLOAT4_BITS ? "float4" : "float8";
            modifiers = List.of();
        } else if (name.equals("bpchar") && !word.equals(name) && modifiers.isEmpty()) {
            modifiers = List.of(1);
        }
        return new Node.TypeName(name, modifiers, name.equals("interval") ? intervalFields() : List.of(), false);
    }

    private String standardName(String word) {
        return switch (word) {
            case "int", "integer" -> "int4";
            case "smallint" -> "int2";
            case "bigint" -> "int8";
            case "real" -> "float4";
            case "boolean" -> "bool";
            case "dec", "decimal" -> "numeric";
            case "double" -> in().acceptKeyword("precision") ? "float8" : word;
            case "char", "character", "nchar" -> in().acceptKeyword("varying") ? "varchar" : "bpchar";
            default -> word;
        };
    }

    private List<String> intervalFields() {
        List<String> fields = new ArrayList<>();
        while (INTERVAL_FIELDS.stream().anyMatch(in()::peekKeyword)) {
            fields.add(in().next().text());
            if (fields.size() == 2 || !in().acceptKeyword("to")) {
                break;
            }
        }
        return fields;
    }
}
