package io.tidewater.dialect.analysis;

import io.tidewater.dialect.analysis.expression.ExpressionAnalyzer;
import io.tidewater.dialect.analysis.scope.Folding;
import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Rows;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.function.Coercion;
import io.tidewater.dialect.function.Comparisons;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.syntax.SameWording;
import io.tidewater.dialect.syntax.Source;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Analyzes one SELECT, in the stages in which it runs: FROM, WHERE, grouping, the select list, DISTINCT and order. */
final class SelectAnalyzer {
    private final Analysis analysis;
    private final Functions functions;
    private final Query query;
    private final Scope outer;
    private final Map<Slot, Expr> lifted = new LinkedHashMap<>();
    /** By its place, how each column was written that no star stands for. */
    private final Map<Integer, Node> written = new HashMap<>();

    /** The keys that hold a subquery, by how they are written. No two analyses of a subquery are equal, so each gets only one. */
    private final Map<Node, Expr> subqueryKeys = new LinkedHashMap<>();

    /** Whether it groups or removes duplicates, so that some of its expressions must be the same as others. */
    private boolean matchesKeys;

    // The stage reached so far, and the expressions that later stages need, in terms of its slots.
    private Input from = Input.ONE_ROW;
    private List<Expr> where = List.of();
    private List<NamedValue> columns = List.of();
    private List<SortKey> order = List.of();
    private List<Expr> distinctOn = List.of();
    private Sequence afterWindows = Sequence.NONE;

    /** Whether it has windows, and all of them leave the rows in the order in which they come. */
    private boolean windowsKeepOrder;

    /** Whether PostgreSQL plans this query by itself. Otherwise it pulls its constants up into the query that reads it. */
    private boolean staysApart;

    SelectAnalyzer(Analysis analysis, Query query, Scope outer) {
        this.analysis = analysis;
        this.functions = analysis.functions;
        this.query = query;
        this.outer = outer;
    }

    Rows analyze(Query.Select select) {
        boolean around = analysis.matchesGroupingKeys;
        analysis.matchesGroupingKeys = !select.groupingSets().isEmpty();
        matchesKeys = analysis.matchesGroupingKeys
                || select.distinct()
                || !select.distinctOn().isEmpty();
        try {
            return inStages(select);
        } catch (PgException e) {
            boolean isMismatch = e.state() == SqlState.GROUPING_ERROR || e.state() == SqlState.INVALID_COLUMN_REFERENCE;
            throw isMismatch && !subqueryKeys.isEmpty()
                    ? PgException.unsupported("matching this expression with a key that holds a subquery")
                            .withDetail(e.getMessage())
                    : e;
        } finally {
            analysis.matchesGroupingKeys = around;
        }
    }

    private Rows inStages(Query.Select select) {
        from = new FromAnalyzer(analysis, outer).analyze(select.from());
        List<Expr> conditions = new ArrayList<>();
        from = new Input(analysis.shards.lifted(from.plan(), conditions), from.names(), from.order(), from.sequence());
        if (select.groupingSets().size() > 1) {
            from = from.refolded(Folding::padded);
        }
        Scope scope = outer.ofSelect(from, select.windows(), lifted);
        ExpressionAnalyzer expressions = analysis.expressions(scope);
        ExpressionAnalyzer perRow = analysis.expressions(outer.inner(from.names()));
        list(select, expressions);
        if (select.where() != null) {
            conditions.addAll(Core.conjuncts(perRow.condition(perRow.perRow(select.where(), "WHERE"), "WHERE")));
        }
        where = List.copyOf(conditions);
        var computed = new GroupingKeys(expressions);
        List<List<Expr>> sets = groupingSets(select, expressions, computed);
        if (!computed.isEmpty()) {
            from = computed.beside(from, where);
            where = List.of();
            expressions = expressions.withKeys(computed::find);
            list(select, expressions);
        }
        Expr having = select.having() == null
                ? Core.TRUE
                : expressions.condition(expressions.analyze(select.having()), "HAVING");
        ExpressionAnalyzer.refuseWindows(having, "HAVING");
        sortBy(expressions.again());
        distinctOn = distinctOn(select, expressions);
        checkDistinctOn();
        if (sets.size() > 1
                && !subqueryKeys.isEmpty()
                && Stream.concat(needed(), Stream.of(having)).anyMatch(this::isSubqueryKey)) {
            // If it repeats a key, it must be null wherever a set lacks that.
            throw PgException.unsupported("a subquery beside grouping sets whose key holds one");
        }

        if (!sets.isEmpty()
                || select.having() != null
                || !lifted.isEmpty()
                || aggregatesInWindows(select, expressions)
                || needed().anyMatch(Aggregation::isNeededBy)) {
            if (!from.sequence().keys().isEmpty()) {
                Sequence usual = from.sequence().asUsual();
                rewrite(usual::inAggregates);
                having = usual.inAggregates(having);
                lifted.replaceAll((_, aggregate) -> usual.inAggregates(aggregate));
            }
            group(sets, having);
            staysApart = true;
        } else if (isWindowed()) {
            Sequence known = from.knownOrder();
            windowsKeepOrder = Sequence.sortOfWindows(needed()).isEmpty();
            afterWindows = windowsKeepOrder ? Sequence.NONE : known.afterWindows(needed());
            if (!known.keys().isEmpty()) {
                rewrite(known.asUsual()::inWindows);
            }
        }

        staysApart |= select.distinct() || expressions.folder.sawSetOrWindow() || !distinctOn.isEmpty();
        if (select.distinct()) {
            removeDuplicates();
        }
        return finish();
    }

    /** Applies the query's ORDER BY and LIMIT to rows that are complete. */
    Rows arrange(Input rows) {
        from = rows;
        columns = rows.names().columns();
        sortBy(analysis.expressions(outer.inner(rows.names())));
        if (query.body() instanceof Query.Combination
                && !order.stream()
                        .allMatch(key -> columns.stream()
                                .anyMatch(column -> column.value().equals(key.value())))) {
            throw new PgException(SqlState.FEATURE_NOT_SUPPORTED, "invalid UNION/INTERSECT/EXCEPT ORDER BY clause")
                    .withDetail("Only result column names can be used, not expressions or functions.");
        }
        return finish();
    }

    private void list(Query.Select select, ExpressionAnalyzer expressions) {
        List<NamedValue> listed = new ArrayList<>();
        for (Query.Target target : select.targets()) {
            List<NamedValue> values = expressions.target(target);
            boolean starred = target.value() instanceof Node.Star
                    || (target.value() instanceof Node.FieldOf field
                            && field.field().equals("*"));
            if (!starred) {
                written.put(listed.size(), target.value());
            }
            listed.addAll(values);
        }
        columns = listed;
    }

    /** Those of a named window count even if nothing uses it. */
    private static boolean aggregatesInWindows(Query.Select select, ExpressionAnalyzer expressions) {
        return select.windows().values().stream()
                .flatMap(window -> Stream.concat(
                        window.partition().stream(), window.order().stream().map(Query.SortItem::value)))
                .map(expressions::analyze)
                .anyMatch(Aggregation::isNeededBy);
    }

    private List<Expr> distinctOn(Query.Select select, ExpressionAnalyzer expressions) {
        return select.distinctOn().stream()
                .map(node -> output(node, "DISTINCT ON").orElseGet(() -> key(expressions, node)))
                .toList();
    }

    private void sortBy(ExpressionAnalyzer expressions) {

        order = query.order().stream()
                .skip(followsUsualOrder() ? 1 : 0)
                .map(item -> expressions.sortKey(
                        item, output(item.value(), "ORDER BY").orElseGet(() -> key(expressions, item.value()))))
                .toList();
    }

    /** See {@link Sequence#USUAL}. */
    private boolean followsUsualOrder() {
        return !query.order().isEmpty()
                && query.order().getFirst().value() instanceof Node.Call call
                && call.name().equals(Sequence.USUAL);
    }

    private Optional<Expr> output(Node node, String clause) {
        return place(node, clause).map(index -> columns.get(index).value());
    }

    /** The place of the output column that a bare name or a position stands for. */
    private Optional<Integer> place(Node node, String clause) {
        pinPosition(node);

        if (node instanceof Node.Numeral(String digits) && digits.matches("-?\\d{1,9}")) {
            int position = Integer.parseInt(digits);
            if (position < 1 || position > columns.size()) {
                throw new PgException(
                        SqlState.INVALID_COLUMN_REFERENCE, clause + " position " + position + " is not in select list");
            }
            return Optional.of(position - 1);
        } else if (node instanceof Node.Numeral || node instanceof Node.Text || node instanceof Node.Truth) {
            throw new PgException(SqlState.SYNTAX_ERROR, "non-integer constant in " + clause);
        } else if (node instanceof Node.Name(List<String> parts, int _) && parts.size() == 1) {
            List<NamedValue> distinct = columns.stream()
                    .map(column -> new NamedValue(column.name(), column.value()))
                    .distinct()
                    .toList();
            return FromNamespace.find(distinct, parts.getFirst())
                    .map(found -> NamedValue.names(columns).indexOf(found.name()));
        }
        return written.entrySet().stream()
                .filter(column -> isSubqueryKey(columns.get(column.getKey()).value())
                        && SameWording.test(column.getValue(), node))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    private boolean isSubqueryKey(Expr value) {
        return matchesKeys && value.contains(Expr.Subquery.class::isInstance);
    }

    private void pinPosition(Node node) {
        if (node instanceof Node.Parameter(int index)) {
            analysis.literals.pin(index);
        } else if (node instanceof Node.Operator sign && sign.operands().size() == 1) {
            pinPosition(sign.operands().getFirst());
        }
    }

    /** A key that equals an output is computed once for both, which shows if it is volatile or a set. */
    private Expr key(ExpressionAnalyzer expressions, Node node) {
        Expr key = expressions.analyze(node);
        if (isSubqueryKey(key)) {
            subqueryKeys.put(node, key);
            key = subqueryKeys.entrySet().stream()
                    .filter(earlier -> SameWording.test(earlier.getKey(), node))
                    .findFirst()
                    .orElseThrow()
                    .getValue();
        }
        if (Core.returnsSet(key) || Choices.isVolatile(key)) {
            analysis.literals.pinAllIn(key);
            columns.forEach(column -> analysis.literals.pinAllIn(column.value()));
        }
        return key;
    }

    private List<List<Expr>> groupingSets(Query.Select select, ExpressionAnalyzer expressions, GroupingKeys computed) {
        return select.groupingSets().stream()
                .map(set -> set.stream()
                        .map(node -> {
                            Optional<Integer> place = groupedOutput(node);
                            Expr key = place.map(index -> columns.get(index).value())
                                    .orElseGet(() -> key(expressions, node));
                            ExpressionAnalyzer.refuseAggregates(key, "GROUP BY");
                            if (select.groupingSets().size() > 1
                                    && place.filter(index -> repeatsColumn(index, computed))
                                            .isPresent()) {
                                throw PgException.unsupported("a grouping set with a column that repeats another");
                            }
                            if (!lifted.isEmpty()
                                    && !Collections.disjoint(Plan.slotsReadBy(List.of(key)), lifted.keySet())) {
                                throw new PgException(
                                        SqlState.GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY");
                            }
                            if (isSubqueryKey(key)) {
                                subqueryKeys.putIfAbsent(node, key);
                            }
                            Node source = place.isPresent() ? written.get(place.get()) : node;
                            return source == null
                                            || (select.groupingSets().size() == 1
                                                    && !analysis.inliner.passesToSubquery(expressions.scope, key))
                                    ? key
                                    : computed.add(source, key);
                        })
                        .toList())
                .toList();
    }

    /** PostgreSQL tells such keys apart by their places, and here equal values are one key. */
    private boolean repeatsColumn(int place, GroupingKeys keys) {
        Expr value = columns.get(place).value();
        return IntStream.range(0, place)
                .anyMatch(other -> columns.get(other).value().equals(value)
                        && keys.formOf(written.get(other), value).equals(keys.formOf(written.get(place), value)));
    }

    /** In GROUP BY, unlike ORDER BY, an input column comes before an output column of the same name. */
    private Optional<Integer> groupedOutput(Node node) {
        boolean isInput = node instanceof Node.Name name
                && name.parts().size() == 1
                && (analysis.excluded.has(name.parts().getFirst())
                        || FromNamespace.find(
                                        from.names().columns(), name.parts().getFirst())
                                .isPresent());
        return isInput ? Optional.empty() : place(node, "GROUP BY");
    }

    private void checkDistinctOn() {
        Set<Expr> unmatched = new HashSet<>(distinctOn);
        for (SortKey key : order) {
            if (!unmatched.remove(key.value()) && !unmatched.isEmpty() && !distinctOn.contains(key.value())) {
                throw new PgException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
            }
        }
    }

    private void group(List<List<Expr>> sets, Expr having) {
        List<List<Expr>> keys = sets.isEmpty() ? List.of(List.of()) : sets;
        // The engine cannot group by a set-returning function, so those keys are computed beside the input first.
        if (keys.stream().flatMap(List::stream).anyMatch(Core::returnsSet)) {
            expandThenGroup(keys, having);
            return;
        }
        var aggregation = new Aggregation(functions, from, keys);
        rewrite(aggregation::rewrite);
        List<Expr> kept = Core.conjuncts(aggregation.rewrite(having));
        List<Plan.Projection> forSubqueries = lifted.entrySet().stream()
                .map(each -> new Plan.Projection(each.getKey(), aggregation.rewrite(each.getValue())))
                .toList();
        lifted.clear();
        var groups = new Input(aggregation.plan(where), FromNamespace.EMPTY);
        from = forSubqueries.isEmpty() ? groups : groups.beside(List.of(), forSubqueries);
        where = kept;
        afterWindows = Sequence.NONE;
    }

    private void expandThenGroup(List<List<Expr>> sets, Expr having) {
        Map<Expr, Plan.Projection> expanded = new LinkedHashMap<>();
        sets.stream()
                .flatMap(List::stream)
                .filter(Core::returnsSet)
                .forEach(key -> expanded.computeIfAbsent(key, Plan.Projection::of));
        var elements = Plan.Select.of(Plan.Values.ONE_ROW, List.of(), List.copyOf(expanded.values()));
        from = new Input(new Plan.Join(Source.JoinType.INNER, from.plan(), elements, List.of()), from.names());
        UnaryOperator<Expr> replace =
                value -> expanded.containsKey(value) ? expanded.get(value).slot() : value;
        rewrite(replace);
        group(sets.stream().map(set -> set.stream().map(replace).toList()).toList(), having);
    }

    private void removeDuplicates() {
        List<Expr> values = columns.stream().map(NamedValue::value).toList();
        if (!order.stream().map(SortKey::value).allMatch(values::contains)) {
            throw new PgException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
        }
        compute();
        group(List.of(columns.stream().map(NamedValue::value).toList()), Core.TRUE);
    }

    /** Ends a stage with all that is needed, so that later stages see each value once, in a slot. */
    private void compute() {
        List<Expr> outputs = columns.stream().map(NamedValue::value).toList();
        List<Expr> needed = Stream.concat(
                        outputs.stream(),
                        needed().filter(value -> !outputs.contains(value)).distinct())
                .toList();
        from = new Rows(
                        Plan.Select.of(from.plan(), where, List.of()),
                        needed.stream().map(value -> new NamedValue("", value)).toList(),
                        afterWindows.keys().isEmpty() ? from.knownOrder() : afterWindows)
                .asInput(functions);
        afterWindows = afterWindows.keys().isEmpty() ? Sequence.NONE : from.sequence();
        where = List.of();
        List<Expr> computed =
                from.names().columns().stream().map(NamedValue::value).toList();
        rewrite(value -> computed.get(needed.indexOf(value)));
        columns = IntStream.range(0, outputs.size())
                .mapToObj(i -> columns.get(i).with(computed.get(i)))
                .toList();
    }

    private Rows finish() {
        refuseSetsBesideDistinctOn();
        if (staysApart
                || !query.with().isEmpty()
                || !query.order().isEmpty()
                || query.limit() != null
                || query.offset() != null
                || needed().anyMatch(Choices::isVolatile)) {
            columns = columns.stream()
                    .map(column -> column.refolded(_ -> Folding.NEVER))
                    .toList();
        }
        boolean windowed = isWindowed();
        if (needed().anyMatch(value -> Core.returnsSet(value) || Choices.isVolatile(value))
                || (windowed && !distinctOn.isEmpty())) {
            compute();
        }
        Expr limit = rowCount(query.limit(), "LIMIT", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE);
        Expr offset = rowCount(query.offset(), "OFFSET", SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE);
        if (query.withTies()) {
            keepWithTies(limit, offset);
        }
        boolean resorted = windowed && !windowsKeepOrder;
        List<SortKey> keys = followsUsualOrder()
                ? from.steadyOrder(orderKeys())
                : !order.isEmpty() ? from.sequence().after(orderKeys()) : resorted ? List.of() : from.order();
        var arrangement = new Plan.Arrangement(
                distinctOn.stream()
                        .map(value -> Comparisons.equalityKey(functions, value))
                        .toList(),
                keys,
                query.withTies() ? Expr.nothing(SqlType.INT8) : limit,
                offset);
        var rows = new Rows(
                new Plan.Select(List.of(), from.plan(), where, List.of(), arrangement),
                columns,
                !keys.isEmpty() ? Sequence.NONE : resorted ? afterWindows : from.sequence());
        return arrangement.isCut() || !distinctOn.isEmpty() ? Limits.runnable(functions, rows.forCut()) : rows;
    }

    private boolean isWindowed() {
        return needed().anyMatch(value -> value.contains(Aggregate.class::isInstance));
    }

    /** PostgreSQL would pick its rows first, and expand them afterward. */
    private void refuseSetsBesideDistinctOn() {
        if (!distinctOn.isEmpty()
                && !order.isEmpty()
                && needed().anyMatch(Core::returnsSet)
                && Stream.concat(distinctOn.stream(), order.stream().map(SortKey::value))
                        .noneMatch(Core::returnsSet)) {
            throw PgException.unsupported("a set-returning function beside DISTINCT ON and ORDER BY")
                    .withHint("Put the DISTINCT ON in a subquery.");
        }
    }

    private List<SortKey> orderKeys() {
        return SortKey.map(
                order, value -> functions.sortsFreely(value) ? value : Comparisons.orderKey(functions, value));
    }

    private void keepWithTies(Expr limit, Expr offset) {
        if (order.isEmpty()) {
            throw new PgException(SqlState.SYNTAX_ERROR, "WITH TIES cannot be specified without ORDER BY clause");
        } else if (query.limit() instanceof Node.Text(String text) && text == null) {
            throw new PgException(
                    SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE,
                    "row count cannot be null in FETCH FIRST ... WITH TIES clause");
        } else if (!distinctOn.isEmpty()) {
            throw PgException.unsupported("WITH TIES after DISTINCT ON");
        }
        compute();
        Expr rank = Aggregate.numbering(AggregateFunction.RANK, orderKeys());
        columns = Stream.concat(columns.stream(), Stream.of(new NamedValue("", rank)))
                .toList();
        compute();
        where = List.of(Limits.isWithin(functions, columns.getLast().value(), limit, offset));
        columns = columns.subList(0, columns.size() - 1);
    }

    private Expr rowCount(@Nullable Node node, String clause, SqlState ifNegative) {
        if (node == null) {
            return Expr.nothing(SqlType.INT8);
        }
        Expr count = analysis.expressions(outer.inner(FromNamespace.EMPTY)).perRow(node, clause);
        Expr whole = count.type().kind().isNumber()
                ? Casts.explicit(functions, count, SqlType.INT8)
                : Coercion.require(functions, count, SqlType.INT8, clause);
        return whole.constant() instanceof Long rows && rows >= 0
                ? whole
                : functions.call("#row_count", whole, Expr.text(ifNegative.code()), Expr.text(clause));
    }

    private Stream<Expr> needed() {
        return Stream.of(
                        columns.stream().map(NamedValue::value),
                        order.stream().map(SortKey::value),
                        distinctOn.stream())
                .flatMap(Function.identity());
    }

    private void rewrite(UnaryOperator<Expr> change) {
        columns = columns.stream()
                .map(column -> column.with(change.apply(column.value())))
                .toList();
        order = SortKey.map(order, change);
        distinctOn = distinctOn.stream().map(change).toList();
    }
}
