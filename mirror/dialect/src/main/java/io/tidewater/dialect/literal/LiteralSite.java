package io.tidewater.dialect.literal;

import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Token;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/**
 * What the tokens around a literal say of it.
 *
 * @param isOpenEnded whether it is a time, or a value that a condition compares with. Those have many values, and a plan gains
 *     nothing by knowing them.
 * @param typeLength how many characters before it name its type
 * @param isSyntax whether a parameter in its place would be parsed as something else
 */
record LiteralSite(boolean isOpenEnded, int typeLength, boolean isSyntax) {
    private static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");
    private static final Set<String> OTHER_CLAUSES =
            Set.of("select", "from", "group", "having", "window", "order", "limit", "offset", "fetch", "values");
    private static final Set<String> READERS = Set.of("cast", "to_timestamp", "to_date");
    private static final Set<String> INTERVAL_FIELDS = Set.of("year", "month", "day", "hour", "minute", "second");
    private static final List<String> INTERVAL = List.of("interval");
    private static final List<List<String>> TYPES = List.of(
            List.of("timestamp", "with", "time", "zone"),
            List.of("timestamp", "without", "time", "zone"),
            List.of("timestamp"),
            List.of("timestamptz"),
            List.of("date"),
            List.of("time"),
            List.of("uuid"),
            INTERVAL);

    /** What is known within one pair of parentheses. */
    private static final class Level {
        boolean inCondition;
        boolean inList;
        boolean inBetween;
    }

    /** One for each literal. */
    static List<LiteralSite> of(Template template) {
        List<Token> tokens = Lexer.tokenize(template.sql());
        BitSet operands = operandStarts(tokens);
        List<LiteralSite> sites = new ArrayList<>();
        int at = 0;
        int shift = 0;
        for (Template.Literal literal : template.literals()) {
            while (tokens.get(at).start() < literal.gap() + shift) {
                at++;
            }
            shift += literal.source().length() - Template.GAP_LENGTH;
            List<String> type = literal.kind() == Token.Kind.STRING ? typeBefore(tokens, at) : List.of();
            boolean isInterval = type.equals(INTERVAL);
            sites.add(new LiteralSite(
                    type.isEmpty() ? operands.get(at) : !isInterval,
                    tokens.get(at).start() - tokens.get(at - type.size()).start(),
                    isInterval && INTERVAL_FIELDS.contains(tokens.get(at + 1).text())));
        }
        return sites;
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

    private static List<String> typeBefore(List<Token> tokens, int literal) {
        for (List<String> words : TYPES) {
            int start = literal - words.size();
            int matched = 0;
            while (start >= 0
                    && matched < words.size()
                    && tokens.get(start + matched).isKeyword(words.get(matched))) {
                matched++;
            }
            if (matched == words.size()) {
                return words;
            }
        }
        return List.of();
    }
}
