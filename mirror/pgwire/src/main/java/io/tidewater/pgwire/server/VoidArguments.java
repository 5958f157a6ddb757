package io.tidewater.pgwire.server;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.type.PgType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/**
 * PostgreSQL leaves a parameter of type {@code void} out of a function's arguments. JDBC and ODBC drivers rely on that: they send one for
 * each result of a call.
 */
final class VoidArguments {
    /** Words that a list may follow, though they are neither reserved nor a function's name. */
    private static final Set<String> SYNTAX = Set.of(
            "between",
            "by",
            "coalesce",
            "cube",
            "escape",
            "greatest",
            "grouping",
            "json",
            "json_array",
            "json_scalar",
            "least",
            "normalize",
            "nullif",
            "rollup",
            "row",
            "sets",
            "trim",
            "values",
            "xmlconcat",
            "xmlelement",
            "xmlforest",
            "zone");

    private VoidArguments() {}

    static boolean isVoid(List<PgType> declaredTypes, int index) {
        return index >= 0 && index < declaredTypes.size() && declaredTypes.get(index) == PgType.VOID;
    }

    /** The session gets such a parameter as an unused text. */
    static Statement prepare(Session session, String sql, List<PgType> declaredTypes) {
        return declaredTypes.contains(PgType.VOID)
                ? session.prepare(
                        leftOutOf(sql, declaredTypes),
                        declaredTypes.stream()
                                .map(type -> type == PgType.VOID ? PgType.TEXT : type)
                                .toList())
                : session.prepare(sql, declaredTypes);
    }

    /** Spaces take their places, so that errors point at the right one. */
    private static String leftOutOf(String sql, List<PgType> declaredTypes) {
        List<Token> tokens = Lexer.tokenize(sql);
        var text = new StringBuilder(sql);
        List<Token> kept = new ArrayList<>();
        Deque<Boolean> openIsCall = new ArrayDeque<>();
        for (int i = 0; i < tokens.size(); i++) {
            Token token = tokens.get(i);
            if (token.isSymbol("(") || token.isSymbol("[")) {
                openIsCall.push(token.isSymbol("(") && endInFunctionName(kept));
            } else if (token.isSymbol(")") || token.isSymbol("]")) {
                openIsCall.poll();
            }
            if (token.kind() != Token.Kind.PARAMETER || !isVoid(declaredTypes, Integer.parseInt(token.text()) - 1)) {
                kept.add(token);
                continue;
            }
            Token next = tokens.get(Math.min(i + 1, tokens.size() - 1));
            if (openIsCall.isEmpty()
                    || !openIsCall.getFirst()
                    || !(kept.getLast().isSymbol("(") || kept.getLast().isSymbol(","))
                    || !(next.isSymbol(")") || next.isSymbol(","))) {
                throw PgException.unsupported("a parameter of type void other than as a function's argument");
            }
            blank(token, text);
            if (next.isSymbol(",")) {
                blank(tokens.get(++i), text);
            } else if (kept.getLast().isSymbol(",")) {
                blank(kept.removeLast(), text);
            }
        }
        return text.toString();
    }

    private static boolean endInFunctionName(List<Token> tokens) {
        if (tokens.size() < 2 || !tokens.getLast().isIdentifier()) {
            return false;
        }
        String name = tokens.getLast().text();
        return tokens.getLast().kind() == Token.Kind.QUOTED_IDENTIFIER
                || tokens.get(tokens.size() - 2).isSymbol(".")
                || name.equals("left")
                || name.equals("right")
                || !(Quoting.isReserved(name) || SYNTAX.contains(name));
    }

    private static void blank(Token token, StringBuilder text) {
        text.replace(token.start(), token.end(), " ".repeat(token.end() - token.start()));
    }
}
