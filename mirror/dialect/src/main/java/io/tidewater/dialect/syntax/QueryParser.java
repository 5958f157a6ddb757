package io.tidewater.dialect.syntax;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.tidewater.dialect.syntax.Query.SetOperator;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Parses queries and the clauses of SELECT. */
final class QueryParser {
    private static final int MAX_GROUPING_SETS = 4096;

    private static final Set<String> LABELS_THAT_NEED_AS = Set.copyOf(
            Splitter.on(' ')
                    .splitToList(
                            "array as char character create day except fetch filter for from grant group having hour intersect into isnull limit minute"
                                    + " month notnull offset on order over overlaps precision returning second to union varying where window with within without year"));

    private final Parser parser;

    QueryParser(Parser parser) {
        this.parser = parser;
    }

    private TokenCursor in() {
        return parser.in;
    }

    Query query() {
        return parser.nested(() -> {
            int readBefore = parser.tablesRead.size();
            boolean hasWith = in().acceptKeyword("with");
            boolean recursive = hasWith && in().acceptKeyword("recursive");
            List<Query.CommonTable> with = hasWith ? in().commaSeparated(this::commonTable) : List.of();
            Query query = clauses(with, recursive, unions());
            List<String> read = parser.tablesRead.subList(readBefore, parser.tablesRead.size());
            return with.isEmpty()
                    ? query
                    : new Query(
                            with.stream().map(table -> settled(table, read)).toList(),
                            recursive,
                            query.body(),
                            query.order(),
                            query.limit(),
                            query.offset(),
                            query.withTies());
        });
    }

    /** A name that is read more often may still stand for other tables. */
    private static Query.CommonTable settled(Query.CommonTable table, List<String> read) {
        return table.inlining() == Query.Inlining.IF_READ_ONCE && Collections.frequency(read, table.name()) == 1
                ? new Query.CommonTable(table.name(), table.columns(), table.query(), Query.Inlining.ALWAYS)
                : table;
    }

    private Query.CommonTable commonTable() {
        String name = in().expectName();
        List<String> columns = in().peekSymbol("(") ? in().parenthesized(in()::expectName) : List.of();
        in().expectKeyword("as");
        Query.Inlining inlining = in().acceptKeywords("not", "materialized")
                ? Query.Inlining.ALWAYS
                : in().acceptKeyword("materialized") ? Query.Inlining.NEVER : Query.Inlining.IF_READ_ONCE;
        Query query = parser.inParentheses(this::query);
        if (in().peekKeyword("search") || in().peekKeyword("cycle")) {
            throw in().unsupported("SEARCH or CYCLE in a recursive query");
        }
        return new Query.CommonTable(name, columns, query, inlining);
    }

    private Query clauses(List<Query.CommonTable> with, boolean recursive, Query inner) {
        List<Query.SortItem> order = orderBy();
        Node limit = null;
        Node offset = null;
        boolean withTies = false;
        while (true) {
            if (limit == null && in().acceptKeyword("limit")) {
                limit = in().acceptKeyword("all") ? Node.NULL : parser.expression();
            } else if (offset == null && in().acceptKeyword("offset")) {
                offset = parser.expression();
                acceptRows();
            } else if (limit == null
                    && (in().acceptKeywords("fetch", "first") || in().acceptKeywords("fetch", "next"))) {
                limit = in().peekKeyword("row") || in().peekKeyword("rows")
                        ? new Node.Numeral("1")
                        : parser.expression();
                acceptRows();
                withTies = in().acceptKeywords("with", "ties");
                if (!withTies) {
                    in().expectKeyword("only");
                }
            } else if (in().peekKeyword("for") && !in().acceptKeywords("for", "read", "only")) {
                throw in().unsupported("row locking with FOR UPDATE or FOR SHARE");
            } else {
                break;
            }
        }
        if (with.isEmpty() && order.isEmpty() && limit == null && offset == null) {
            return inner;
        }
        if ((!order.isEmpty() && !inner.order().isEmpty())
                || (limit != null && inner.limit() != null)
                || (offset != null && inner.offset() != null)) {
            throw new PgException(SqlState.SYNTAX_ERROR, "multiple ORDER BY, LIMIT or OFFSET clauses not allowed");
        }
        boolean bare =
                inner.with().isEmpty() && inner.order().isEmpty() && inner.limit() == null && inner.offset() == null;
        return new Query(
                with, recursive, bare ? inner.body() : new Query.Nested(inner), order, limit, offset, withTies);
    }

    private void acceptRows() {
        if (!in().acceptKeyword("rows")) {
            in().acceptKeyword("row");
        }
    }

    List<Query.SortItem> orderBy() {
        return in().acceptKeywords("order", "by") ? in().commaSeparated(this::sortItem) : List.of();
    }

    private Query.SortItem sortItem() {
        Node value = parser.expression();
        boolean byOperator = in().acceptKeyword("using");
        boolean descending;
        if (byOperator) {
            descending = in().acceptSymbol(">");
            if (!descending && !in().acceptSymbol("<")) {
                throw in().unsupported("ORDER BY with this operator");
            }
        } else {
            descending = !in().acceptKeyword("asc") && in().acceptKeyword("desc");
        }
        boolean nullsFirst =
                in().acceptKeywords("nulls", "first") || (!in().acceptKeywords("nulls", "last") && descending);
        return new Query.SortItem(value, descending, nullsFirst, byOperator);
    }

    private Query unions() {
        return combinations(this::intersections, SetOperator.UNION, SetOperator.EXCEPT);
    }

    private Query intersections() {
        return combinations(this::primary, SetOperator.INTERSECT);
    }

    private Query combinations(Supplier<Query> operand, SetOperator... operators) {
        Query left = operand.get();
        for (var operator = parser.accept(operators); operator.isPresent(); operator = parser.accept(operators)) {
            parser.deepen();
            boolean all = !in().acceptKeyword("distinct") && in().acceptKeyword("all");
            List<Query> arms = new ArrayList<>(List.of(left));
            do {
                arms.add(parser.nested(operand));
            } while (operator.get() == SetOperator.UNION && acceptUnion(all));
            left = Query.of(new Query.Combination(operator.get(), all, List.copyOf(arms)));
        }
        return left;
    }

    private boolean acceptUnion(boolean all) {
        return all
                ? in().acceptKeywords("union", "all")
                : in().acceptKeywords("union", "distinct")
                        || (!in().peek(1).isKeyword("all") && in().acceptKeyword("union"));
    }

    private Query primary() {
        if (in().peekSymbol("(")) {
            return parser.inParentheses(this::query);
        }
        if (in().acceptKeyword("values")) {
            return Query.of(new Query.Values(in().commaSeparated(() -> in().parenthesized(parser::expression))));
        }
        if (in().acceptKeyword("table")) {
            List<Query.Target> all = List.of(new Query.Target(new Node.Star(List.of()), null));
            return Query.of(new Query.Select(
                    false, List.of(), all, List.of(parser.sources.source()), null, List.of(), null, Map.of()));
        }
        if (Stream.of("insert", "update", "delete", "merge").anyMatch(in()::peekKeyword)) {
            String command = Ascii.toUpperCase(in().peek().text());
            throw new PgException(
                    SqlState.READ_ONLY_SQL_TRANSACTION, "cannot execute " + command + " in a read-only transaction");
        }
        in().expectKeyword("select");
        return Query.of(select());
    }

    private Query.Select select() {
        boolean distinct = !in().acceptKeyword("all") && in().acceptKeyword("distinct");
        List<Node> distinctOn =
                distinct && in().acceptKeyword("on") ? in().parenthesized(parser::expression) : List.of();
        boolean noTargets =
                in().peekKeyword("from") || in().peekKeyword("where") || in().peekSymbol(")") || in().atEnd();
        List<Query.Target> targets = noTargets ? List.of() : in().commaSeparated(this::target);
        if (in().peekKeyword("into")) {
            throw in().unsupported("SELECT INTO");
        }
        List<Source> from = in().acceptKeyword("from") ? parser.sources.list() : List.of();
        Node where = in().acceptKeyword("where") ? parser.expression() : null;
        List<List<Node>> groupingSets = in().acceptKeywords("group", "by") ? groupBy() : List.of();
        Node having = in().acceptKeyword("having") ? parser.expression() : null;
        return new Query.Select(
                distinct && distinctOn.isEmpty(), distinctOn, targets, from, where, groupingSets, having, windows());
    }

    private Query.Target target() {
        if (in().acceptSymbol("*")) {
            return new Query.Target(new Node.Star(List.of()), null);
        }
        Node value = parser.expression();
        boolean bare = in().peek().kind() == Token.Kind.QUOTED_IDENTIFIER
                || (in().peek().kind() == Token.Kind.WORD
                        && !LABELS_THAT_NEED_AS.contains(in().peek().text()));
        return new Query.Target(value, bare || in().acceptKeyword("as") ? in().expectIdentifier() : null);
    }

    private Map<String, Node.Window> windows() {
        Map<String, Node.Window> windows = new LinkedHashMap<>();
        if (in().acceptKeyword("window")) {
            do {
                String name = in().expectName();
                in().expectKeyword("as");
                if (windows.put(name, parser.calls.window()) != null) {
                    throw new PgException(SqlState.WINDOWING_ERROR, "window \"" + name + "\" is already defined");
                }
            } while (in().acceptSymbol(","));
        }
        return windows;
    }

    /** Multiplies ROLLUP, CUBE and GROUPING SETS out into the sets that they stand for. */
    private List<List<Node>> groupBy() {
        boolean distinct = !in().acceptKeyword("all") && in().acceptKeyword("distinct");
        List<List<Node>> sets = product(in().commaSeparated(this::groupingItem));
        if (distinct && sets.size() > 1) {
            throw PgException.unsupported("GROUP BY DISTINCT with several grouping sets");
        }
        return sets;
    }

    private List<List<Node>> groupingItem() {
        if (in().acceptKeywords("grouping", "sets")) {
            return concat(parser.nested(() -> in().parenthesized(this::groupingItem)));
        }
        if (in().peek(1).isSymbol("(") && in().acceptKeyword("rollup")) {
            List<List<Node>> parts = in().parenthesized(this::groupingSet);
            return IntStream.rangeClosed(0, parts.size())
                    .mapToObj(dropped -> concat(parts.subList(0, parts.size() - dropped)))
                    .toList();
        }
        if (in().peek(1).isSymbol("(") && in().acceptKeyword("cube")) {
            return product(in().parenthesized(() -> List.of(groupingSet(), List.<Node>of())));
        }
        return List.of(groupingSet());
    }

    private List<Node> groupingSet() {
        if (in().peek(1).isSymbol(")") && in().acceptSymbol("(")) {
            in().expectSymbol(")");
            return List.of();
        }
        Node value = parser.expression();
        return value instanceof Node.Row row ? row.fields() : List.of(value);
    }

    private static List<List<Node>> product(List<List<List<Node>>> factors) {
        if (factors.stream().mapToDouble(List::size).reduce(1, (a, b) -> a * b) > MAX_GROUPING_SETS) {
            throw new PgException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "too many grouping sets present (maximum " + MAX_GROUPING_SETS + ")");
        }
        return Lists.cartesianProduct(factors).stream().map(QueryParser::concat).toList();
    }

    private static <T> List<T> concat(List<List<T>> lists) {
        return lists.stream().flatMap(List::stream).toList();
    }
}
