package io.tidewater.apply.indexes;

import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.table.schema.SourceView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The equalities in a policy's condition, as PostgreSQL prints it. They only suggest how to store a table, so this reads
 * past casts, and does not ask how the terms are connected.
 *
 * @param pinned the columns that are compared with something of the session's, such as a setting
 * @param joins each in both directions
 */
record PolicyTerms(List<Field> pinned, List<Join> joins) {
    /** A column at the source. */
    record Field(long tableOid, int number) {}

    record Join(Field from, Field to) {}

    private static final Token SESSION = new Token(Token.Kind.WORD, "current_user", 0, 0);
    private static final Set<String> SESSION_WORDS = Set.of(SESSION.text(), "session_user", "current_role", "user");
    private static final Set<String> SKIPPED = Set.of("select", "distinct", "any", "(", ")", "[", "]");

    static PolicyTerms of(long tableOid, String condition, List<SourceView.Input> inputs) {
        List<Token> tokens = essentials(Lexer.tokenize(condition));
        Map<String, SourceView.Input> relations = relations(tableOid, tokens, inputs);
        var terms = new PolicyTerms(new ArrayList<>(), new ArrayList<>());
        for (int at = 1; at + 1 < tokens.size(); at++) {
            if (tokens.get(at).isSymbol("=") || tokens.get(at).isKeyword("in")) {
                Optional<Field> left =
                        field(tokens, at > 2 && tokens.get(at - 2).isSymbol(".") ? at - 3 : at - 1, relations);
                Optional<Field> right = field(tokens, at + 1, relations);
                if (left.isPresent() && right.isPresent()) {
                    terms.joins.add(new Join(left.get(), right.get()));
                    terms.joins.add(new Join(right.get(), left.get()));
                } else if (isOfSession(tokens.get(at - 1)) || isOfSession(tokens.get(at + 1))) {
                    left.or(() -> right).ifPresent(terms.pinned::add);
                }
            }
        }
        return terms;
    }

    /** Without brackets, casts, names of results and picks from JSON. Each call of a function becomes {@link #SESSION}. */
    private static List<Token> essentials(List<Token> all) {
        List<Token> kept = new ArrayList<>();
        for (int at = 0; at < all.size(); at++) {
            Token token = all.get(at);
            int nameEnd = endOfName(all, at);
            if (token.isSymbol("::") || token.isKeyword("as") || token.isSymbol("->") || token.isSymbol("->>")) {
                at = endOfCall(all, endOfName(all, at + 1));
            } else if (token.isKeyword("varying")) {
                at = endOfCall(all, at);
            } else if (token.isIdentifier() && !token.isKeyword("array") && endOfCall(all, nameEnd) > nameEnd) {
                kept.add(SESSION);
                at = endOfCall(all, nameEnd);
            } else if (!token.isKeyword("array")
                    && SKIPPED.stream().noneMatch(text -> token.isKeyword(text) || token.isSymbol(text))) {
                kept.add(token);
            }
        }
        return kept;
    }

    private static int endOfName(List<Token> tokens, int start) {
        return start + 2 < tokens.size() && tokens.get(start + 1).isSymbol(".") ? start + 2 : start;
    }

    /** Where the arguments end that follow a name with no space between, or the name if none do. */
    private static int endOfCall(List<Token> tokens, int name) {
        int at = name;
        if (name + 1 < tokens.size()
                && tokens.get(name + 1).isSymbol("(")
                && tokens.get(name + 1).start() == tokens.get(name).end()) {
            int depth = 0;
            do {
                Token token = tokens.get(++at);
                depth += token.isSymbol("(") ? 1 : token.isSymbol(")") ? -1 : 0;
            } while (depth > 0 && at + 1 < tokens.size());
        }
        return at;
    }

    /** By name and alias. A column with neither in front is of the policy's own table. */
    private static Map<String, SourceView.Input> relations(
            long tableOid, List<Token> tokens, List<SourceView.Input> inputs) {
        Map<String, SourceView.Input> relations = new HashMap<>();
        for (SourceView.Input input : inputs) {
            relations.putIfAbsent(input.name(), input);
            if (input.oid() == tableOid) {
                relations.put("", input);
            }
            for (int at = 0; at + 1 < tokens.size(); at++) {
                if (tokens.get(at).isIdentifier()
                        && tokens.get(at).text().equals(input.name())
                        && tokens.get(at + 1).isIdentifier()) {
                    relations.put(tokens.get(at + 1).text(), input);
                }
            }
        }
        return relations;
    }

    private static Optional<Field> field(List<Token> tokens, int start, Map<String, SourceView.Input> relations) {
        int end = endOfName(tokens, start);
        Token name = tokens.get(end);
        return Optional.ofNullable(
                        relations.get(end == start ? "" : tokens.get(start).text()))
                .flatMap(table -> table.columns().stream()
                        .filter(column -> name.isIdentifier() && column.name().equals(name.text()))
                        .findFirst()
                        .map(column -> new Field(table.oid(), column.number())));
    }

    private static boolean isOfSession(Token token) {
        return SESSION_WORDS.stream().anyMatch(token::isKeyword);
    }
}
