package io.tidewater.table.source;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.lexer.Token;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Puts the mirror's names of schemas into a further source's SQL. */
record SqlNames(SourceScope source) {
    /** These would ask the mirror's catalog, which has the first source's roles and other names. */
    private static final Pattern ASKING_FUNCTION =
            Pattern.compile("pg_.*|has_.*_privilege|to_reg.*|current_schemas|current_database|row_security_active");

    private static final Pattern ASKING_WORD = Pattern.compile(
            "reg(class|type|role|namespace|proc|procedure|oper|operator|collation)|current_schema|current_catalog|information_schema|execute");

    /** Within their parentheses, {@code FROM} is followed by a value. */
    private static final Set<String> TAKING_FROM = Set.of("extract", "substring", "trim", "overlay");

    /** Each begins another list, and is reserved, so that no column has its name. */
    private static final Set<String> AFTER_FROM =
            Set.of("select", "order", "group", "into", "limit", "for", "returning");

    /** No relation or type comes right after one of these. */
    private static final Set<String> BEFORE_VALUES = Set.of(
            "select",
            "distinct",
            "where",
            "on",
            "having",
            "by",
            "limit",
            "offset",
            "and",
            "or",
            "not",
            "case",
            "when",
            "then",
            "else",
            "between",
            "like",
            "ilike",
            "if",
            "elsif",
            "return",
            "perform");

    /** A relation can follow each, also within parentheses. */
    private static final Set<String> BEFORE_RELATIONS = Set.of("from", "join", "only", "table", "using", "lateral");

    /** A text in which every qualifier is a schema, such as the name of a type. */
    String inType(String name) {
        return name.contains(".") ? renamed(name, Lexer.tokenize(name), _ -> true, Quoting::identifierIfNeeded) : name;
    }

    /** The same for the name of an attribute, which has both parts in quotes. */
    String inKey(String key) {
        return renamed(key, Lexer.tokenize(key), _ -> true, Quoting::identifier);
    }

    /** Why the text would mean something else in the mirror, if it would. */
    Optional<String> obstacle(String sql) {
        List<Token> tokens;
        try {
            tokens = Lexer.tokenize(sql);
        } catch (PgException e) {
            return Optional.of("its text cannot be read: " + e.getMessage());
        }
        for (int i = 0; i + 1 < tokens.size(); i++) {
            Token token = tokens.get(i);
            boolean asks = token.isIdentifier()
                    && (ASKING_WORD.matcher(token.text()).matches()
                            || (tokens.get(i + 1).isSymbol("(")
                                    && ASKING_FUNCTION.matcher(token.text()).matches()));
            boolean namesConfiguration = token.kind() == Token.Kind.STRING
                    && token.text().contains(".")
                    && tokens.get(i + 1).isSymbol("::")
                    && tokens.get(i + 2).text().startsWith("reg");
            if (asks || namesConfiguration) {
                return Optional.of(asksCatalog(token.text()));
            }
        }
        return Optional.empty();
    }

    String asksCatalog(String what) {
        return "it uses %s, which the mirror cannot answer for %s".formatted(what, source);
    }

    /**
     * A qualifier is a schema unless it names a relation or a variable, and each of those is introduced somewhere without a dot
     * after it. Where a word is both, what surrounds it decides.
     *
     * @param outer the names that the text has from outside, such as those of a function's parameters
     * @param relations those that it is known to read, each as its schema and name
     * @param printed whether the source has printed it, so that those are all
     * @return empty if that leaves a doubt about a word which the mirror would take for another of the source's schemas
     */
    Optional<String> inText(String sql, Set<String> outer, Set<List<String>> relations, boolean printed) {
        List<Token> tokens = Lexer.tokenize(sql);
        Set<String> others = new HashSet<>(outer);
        for (int i = 0; i + 1 < tokens.size(); i++) {
            if (tokens.get(i).isIdentifier() && !tokens.get(i + 1).isSymbol(".")) {
                others.add(tokens.get(i).text());
            }
        }
        IntPredicate isSchema = i -> !others.contains(tokens.get(i).text())
                || relations.contains(
                        List.of(tokens.get(i).text(), tokens.get(i + 2).text()))
                || namesTypeOrRoutine(tokens, i)
                || (!printed && beginsRelation(tokens, i));
        boolean isInDoubt = !printed
                && IntStream.range(0, tokens.size() - 2)
                        .anyMatch(i -> isQualifier(tokens, i)
                                && source.schemaAtSource(tokens.get(i).text()).isPresent()
                                && !isSchema.test(i)
                                && !beginsValue(tokens, i));
        return isInDoubt ? Optional.empty() : Optional.of(renamed(sql, tokens, isSchema, Quoting::identifierIfNeeded));
    }

    /** Whether it is sure to. */
    private static boolean beginsValue(List<Token> tokens, int i) {
        int before = pastParentheses(tokens, i);
        if (tokens.size() > i + 3 && tokens.get(i + 3).kind() == Token.Kind.STRING) {
            return false;
        } else if (before < 0) {
            return true;
        }
        Token token = tokens.get(before);
        if (token.isSymbol(",")) {
            return !isInFromList(tokens, before);
        } else if (token.kind() == Token.Kind.SYMBOL) {
            return !token.isSymbol("::") && !token.isSymbol(")");
        } else if (token.isKeyword("from")) {
            return !beginsFromList(tokens, before);
        }
        return before < i - 1
                ? BEFORE_RELATIONS.stream().noneMatch(token::isKeyword)
                : BEFORE_VALUES.stream().anyMatch(token::isKeyword);
    }

    /** The token before this one, and before any parentheses that open just ahead of it. */
    private static int pastParentheses(List<Token> tokens, int i) {
        int before = i - 1;
        while (before >= 0 && tokens.get(before).isSymbol("(")) {
            before--;
        }
        return before;
    }

    private static boolean isQualifier(List<Token> tokens, int i) {
        return tokens.get(i).isIdentifier() && tokens.get(i + 1).isSymbol(".") && !isField(tokens, i);
    }

    private static boolean isField(List<Token> tokens, int i) {
        return i > 0 && tokens.get(i - 1).isSymbol(".");
    }

    private static boolean namesTypeOrRoutine(List<Token> tokens, int i) {
        boolean goesOn = i + 3 < tokens.size();
        return (goesOn && tokens.get(i + 3).isSymbol("("))
                || (tokens.get(i + 2).kind() == Token.Kind.SYMBOL
                        && i > 1
                        && tokens.get(i - 2).isKeyword("operator"))
                || (i > 0
                        && (tokens.get(i - 1).isSymbol("::")
                                || tokens.get(i - 1).isKeyword("collate")
                                || (tokens.get(i - 1).isKeyword("as")
                                        && goesOn
                                        && tokens.get(i + 3).isSymbol(")"))));
    }

    private static boolean beginsRelation(List<Token> tokens, int i) {
        int before = pastParentheses(tokens, i);
        return before >= 0
                && (Stream.of("join", "only", "table").anyMatch(tokens.get(before)::isKeyword)
                        || beginsFromList(tokens, before)
                        || (tokens.get(before).isSymbol(",") && isInFromList(tokens, before)));
    }

    private static boolean isInFromList(List<Token> tokens, int comma) {
        for (int i = comma, depth = 0; i >= 0 && depth >= 0; i--) {
            Token token = tokens.get(i);
            if (depth == 0 && beginsFromList(tokens, i)) {
                return true;
            } else if (depth == 0
                    && (token.isSymbol(";")
                            || (!isField(tokens, i) && AFTER_FROM.stream().anyMatch(token::isKeyword)))) {
                return false;
            }
            depth += token.isSymbol(")") || token.isSymbol("]")
                    ? 1
                    : token.isSymbol("(") || token.isSymbol("[") ? -1 : 0;
        }
        return false;
    }

    private static boolean beginsFromList(List<Token> tokens, int i) {
        if (i < 1 || !tokens.get(i).isKeyword("from")) {
            return false;
        }
        int opening = i;
        for (int depth = 0; opening > 0 && depth >= 0; opening--) {
            depth += tokens.get(opening).isSymbol(")") ? 1 : tokens.get(opening).isSymbol("(") ? -1 : 0;
        }
        return !tokens.get(i - 1).isKeyword("distinct")
                && !TAKING_FROM.contains(tokens.get(opening).text());
    }

    private String renamed(String sql, List<Token> tokens, IntPredicate isSchema, UnaryOperator<String> quoting) {
        var out = new StringBuilder();
        int copied = 0;
        for (int i = 0; i + 2 < tokens.size(); i++) {
            Token token = tokens.get(i);
            if (isQualifier(tokens, i)
                    && !SourceScope.isCatalog(token.text())
                    && !source.isShard()
                    && isSchema.test(i)) {
                out.append(sql, copied, token.start()).append(quoting.apply(source.schema(token.text())));
                copied = token.end();
            }
        }
        return out.append(sql, copied, sql.length()).toString();
    }
}
