package io.tidewater.dialect.duckdb;

import io.tidewater.base.Work;
import io.tidewater.dialect.JavaFunction.Carrier;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Operation.Trait;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.plan.WindowFrame;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Quoting;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes expressions. Those that are known before the query runs become the engine's parameters. */
final class ExpressionWriter {
    /** The nodes of an argument that may be computed twice to spare a call into Java. */
    private static final int CHEAP_SIZE = 12;

    private static final int LONG_LIST = 24;
    private static final int MAX_SQL_CHARS = 16 << 20;

    /** The aggregates that return their first argument's value in one of the rows. */
    private static final Set<AggregateFunction> PICKING =
            Set.of(AggregateFunction.ANY_VALUE, AggregateFunction.ARG_MIN, AggregateFunction.ARG_MAX);

    private static final String SORT_KEY =
            "CASE WHEN %1$s IS NOT NULL THEN create_sort_key(%1$s, 'ASC NULLS LAST') END";

    private static final String SECOND_ROW = EngineErrors.raise(new PgException(
            SqlState.CARDINALITY_VIOLATION, "more than one row returned by a subquery used as an expression"));

    private final PlanWriter plans;
    private final Map<Expr, Integer> parameters = new LinkedHashMap<>();
    private final Lookalikes lookalikes = new Lookalikes();
    private boolean inConstant;
    private int conditionalDepth;
    private int subqueriesBarred;
    private boolean sawVolatile;

    ExpressionWriter(PlanWriter plans) {
        this.plans = plans;
    }

    List<Expr> parameters() {
        return List.copyOf(parameters.keySet());
    }

    boolean sawVolatile() {
        return sawVolatile;
    }

    String write(Expr expression) {
        // One expression may be written many times, and each step around it copies the text.
        Work.charge(2 * Footprint.of(expression.constant()));
        if (inConstant || !Lookalikes.mayBeOne(expression)) {
            return plain(expression);
        }
        inConstant = true;
        String sql = plain(expression);
        inConstant = false;
        return lookalikes.keptApart(expression, sql);
    }

    private String plain(Expr expression) {
        // Under a condition, computing early could raise an error that no row would have met.
        boolean early = expression.isKnownEarly() && conditionalDepth == 0 && Carriers.canCarry(expression.type());
        String sql = switch (expression) {
            case Expr.Constant constant -> literal(constant.constant(), constant.type());
            case Expr.Parameter _, Expr.Clock _, Expr.Hosted _ -> parameter(expression);
            case Slot slot -> plans.read(slot);
            case Expr.Element _ -> "e";
            case Expr.Each each ->
                "list_transform(" + write(each.array()) + ", lambda e: " + withoutSubqueries(() -> write(each.body()))
                        + ")";
            case Call call when call.isCallOf(Core.UP_FRONT) -> parameter(call);
            case Call call ->
                early && !Evaluator.alwaysFails(call) ? parameter(call) : isLongList(call) ? hashed(call) : call(call);
            case Aggregate aggregate -> aggregate(Frames.safe(aggregate));
            case Expr.Subquery subquery -> subquery(subquery);
        };
        if (sql.length() > MAX_SQL_CHARS) {
            throw new PgException(SqlState.STATEMENT_TOO_COMPLEX, "an expression is too large");
        }
        return sql;
    }

    String list(List<Expr> expressions, String separator) {
        return expressions.stream().map(this::write).collect(Collectors.joining(separator));
    }

    /** Conjuncts of which it matters only whether they are true. The engine may then join by "equal or both null". */
    String conditions(List<Expr> conjuncts) {
        return conjuncts.stream().map(this::condition).collect(Collectors.joining(" AND "));
    }

    private String condition(Expr test) {
        if (test.isKnownEarly()) {
            return write(test);
        } else if (test.isCallOf(Core.AND) || test.isCallOf(Core.OR)) {
            return test.children().stream()
                    .map(this::condition)
                    .collect(Collectors.joining(test.isCallOf(Core.AND) ? " AND " : " OR ", "(", ")"));
        }
        return test.isCallOf(Core.IS_NULL) ? "(" + write(test.children().getFirst()) + " IS NULL)" : write(test);
    }

    String keys(List<Expr> values) {
        return values.stream().map(this::key).collect(Collectors.joining(", "));
    }

    private String key(Expr value) {
        return Lookalikes.asKey(value, write(value));
    }

    String order(List<SortKey> keys) {
        return order(keys, this::key);
    }

    private static String order(List<SortKey> keys, Function<Expr, String> writer) {
        return keys.stream()
                .map(key -> writer.apply(key.value())
                        + (key.descending() ? " DESC" : "")
                        + (key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST"))
                .collect(Collectors.joining(", "));
    }

    private String parameter(Expr expression) {
        String name = "$" + parameters.computeIfAbsent(expression, _ -> parameters.size() + 1);
        Carrier carrier = Carriers.of(expression.type());
        String carried = carrier == Carrier.TIMESTAMP
                ? Carriers.timestamp(Carriers.cast(name, "BIGINT"))
                : Carriers.cast(name, carrier.name());
        return Carriers.unload(carried, expression.type());
    }

    private static String literal(@Nullable Object value, SqlType type) {
        if (value == null) {
            return Carriers.cast("NULL", type.engineName());
        }
        if (value instanceof List<?> elements) {
            return elements.stream()
                    .map(element -> literal(element, type.element()))
                    .collect(Collectors.joining(", ", "CAST([", "] AS " + type.engineName() + ")"));
        }
        String text = Carriers.write(value, type).toString();
        if (Carriers.of(type) == Carrier.TIMESTAMP) {
            boolean finite = Timestamps.isFinite((Long) value);
            return Carriers.unload(finite ? "make_timestamp(" + text + ")" : Carriers.timestamp(text), type);
        }
        return type.is(Kind.BYTEA)
                ? Carriers.unload(Quoting.literal(text), type)
                : Carriers.cast(Quoting.literal(text), type.engineName());
    }

    /** Writes for a place where the engine takes few subqueries, so that none is added. */
    String withoutSubqueries(Supplier<String> writer) {
        subqueriesBarred++;
        String sql = writer.get();
        subqueriesBarred--;
        return sql;
    }

    private boolean isLongList(Call call) {
        return call.isCallOf(Core.IN)
                && call.children().size() > LONG_LIST
                && subqueriesBarred == 0
                // The operand of a subquery is computed ahead of any condition.
                && (call.argument(0) instanceof Slot || (conditionalDepth == 0 && !call.isKnownEarly()))
                && call.children().stream().skip(1).allMatch(Expr::isKnownEarly);
    }

    /** The engine would compare each row with each value. */
    private String hashed(Call in) {
        String values = list(in.children().subList(1, in.children().size()), ", ");
        return "(" + write(in.argument(0)) + " IN (SELECT unnest([" + values + "])))";
    }

    static boolean goesToJava(Call call) {
        Operation operation = call.operation();
        return operation.syntax() == null
                || (operation.has(Trait.EXPORTED)
                        && !operation.repeatedArguments().stream()
                                .map(call::argument)
                                .allMatch(e -> e.isKnownEarly() || (Call.size(e) <= CHEAP_SIZE && e.isRepeatable())));
    }

    private boolean mayJoin(Call comparison) {
        return comparison.children().stream().noneMatch(Expr::isKnownEarly) && !plans.areOfOneScan(comparison.slots());
    }

    private String call(Call call) {
        Operation operation = call.operation();
        if (isAlwaysNull(call)) {
            return literal(null, call.type());
        }
        sawVolatile |= operation.isVolatile();
        Operation.Syntax syntax = operation.syntax();
        Optional<String> tree = CallTree.write(call, this::mayJoin, this::write);
        if (tree.isPresent()) {
            return tree.get();
        } else if (syntax == null || goesToJava(call)) {
            String arguments = call.children().stream()
                    .map(argument -> Carriers.load(write(argument), argument.type()))
                    .collect(Collectors.joining(", "));
            return Carriers.unload(operation.name() + "(" + arguments + ")", call.type());
        }
        int conditional = operation.has(Trait.CONDITIONAL) ? 1 : 0;
        conditionalDepth += conditional;
        Map<Integer, String> written = new HashMap<>();
        Function<Expr, String> operand = mayJoinByArrays(call) ? value -> flat(value, write(value)) : this::write;
        String sql = syntax.write(call, i -> written.computeIfAbsent(i, _ -> operand.apply(call.argument(i))));
        conditionalDepth -= conditional;
        int guards = Guards.of(call).size();
        if (guards == 0) {
            return sql;
        }
        String test = call.isCallOf(Core.AND) ? " WHEN NOT (%s) THEN false" : " WHEN (%s) THEN true";
        return IntStream.range(0, guards)
                .mapToObj(i -> test.formatted(written.get(i)))
                .collect(Collectors.joining("", "CASE", " ELSE " + sql + " END"));
    }

    /** The engine's hash join loses rows if an array is a later key, an earlier one is constant, and some key is null. */
    private static boolean mayJoinByArrays(Call call) {
        boolean equality = call.isCallOf(Core.IS_DISTINCT)
                || call.isCallOf(Core.IN)
                || Comparison.of(call).filter(found -> !found.needsOrder()).isPresent();
        return equality
                && call.argument(0).type().holds(Kind.ARRAY::equals)
                && call.children().stream().filter(each -> !each.isKnownEarly()).count() > 1;
    }

    /** Bytes that compare as an array or a row does. */
    private static String flat(Expr value, String sql) {
        return value.isRepeatable()
                ? SORT_KEY.formatted(sql)
                : "list_transform([%s], lambda l: %s)[1]".formatted(sql, SORT_KEY.formatted("l"));
    }

    /** Outer values stay, or a subquery would run even for no row. */
    private boolean isAlwaysNull(Call call) {
        return call.isAlwaysNull()
                && !Core.returnsSet(call)
                && call.slots().stream().noneMatch(plans::isOuter);
    }

    private String aggregate(Aggregate aggregate) {
        List<String> arguments = aggregate.arguments().stream().map(this::write).toList();
        if (!PICKING.contains(aggregate.function())) {
            return aggregate(aggregate, String.join(", ", arguments));
        }
        String key = arguments.size() > 1 ? ", " + arguments.getLast() : "";
        return Lookalikes.picked(aggregate.type(), arguments.getFirst(), value -> aggregate(aggregate, value + key));
    }

    private String aggregate(Aggregate aggregate, String arguments) {
        Aggregate.Clauses clauses = aggregate.clauses();
        var sql = new StringBuilder(aggregate.function().sqlName()).append(clauses.distinct() ? "(DISTINCT " : "(");
        sql.append(arguments);
        sql.append(PlanWriter.clause(
                        " ORDER BY ", order(clauses.order(), clauses.distinct() ? this::write : this::key)))
                .append(')');
        if (!clauses.filter().equals(Core.TRUE)) {
            sql.append(" FILTER (WHERE ").append(write(clauses.filter())).append(')');
        }
        Aggregate.Window window = clauses.window();
        if (window != null) {
            sql.append(" OVER (")
                    .append(PlanWriter.clause("PARTITION BY ", keys(window.partition())))
                    .append(PlanWriter.clause(" ORDER BY ", order(window.order())))
                    .append(frame(window.frame()))
                    .append(')');
        }
        return sql.toString();
    }

    private String frame(WindowFrame frame) {
        return frame.isDefault()
                ? ""
                : " %s BETWEEN %s AND %s EXCLUDE %s"
                        .formatted(frame.unit(), bound(frame.start()), bound(frame.end()), words(frame.exclusion()));
    }

    private String bound(WindowFrame.Bound bound) {
        return (bound.offset() == null ? "" : write(bound.offset()) + " ") + words(bound.side());
    }

    private static String words(Enum<?> constant) {
        return constant.name().replace('_', ' ');
    }

    private String subquery(Expr.Subquery subquery) {
        String query = "("
                + plans.subquery(
                        subquery.form() == Expr.Subquery.Form.EXISTS
                                ? plans.forExists(subquery.query())
                                : subquery.query())
                + ")";
        return switch (subquery.form()) {
            case SCALAR -> scalar(subquery, query);
            case EXISTS -> "EXISTS " + query;
            case ANY -> any(subquery, query);
        };
    }

    private String scalar(Expr.Subquery subquery, String query) {
        boolean runsOnce = !subquery.query().isCorrelated();
        if ((conditionalDepth > 0 || runsOnce) && !subquery.query().hasAtMostOneRow()) {
            // The engine runs it ahead of any condition, and even for no rows. A second row must fail only where it is
            // read.
            String rows = runsOnce ? "(SELECT * FROM " + query + " LIMIT 2)" : query;
            String list = Lookalikes.picked(subquery.type().list(), "list(v)", value -> select(value, rows));
            return "list_transform([%s], lambda l: CASE WHEN len(l) > 1 THEN %s ELSE l[1] END)[1]"
                    .formatted(list, SECOND_ROW);
        }
        return Lookalikes.isRebuilt(subquery.type())
                ? Lookalikes.picked(subquery.type(), "v", value -> select(value, query))
                : query;
    }

    private static String select(String value, String rows) {
        return "(SELECT " + value + " FROM " + rows + " AS s(v))";
    }

    /** The engine cannot bind an outer value that is compared with a common table, unless a subquery gives it. */
    private String operand(Expr.Subquery subquery) {
        Expr operand = subquery.operand();
        boolean wrapped = operand.slots().stream().anyMatch(plans::isOuter)
                && !subquery.query().commonTables().isEmpty();
        return wrapped ? "(SELECT " + write(operand) + ")" : write(operand);
    }

    /** The engine misjudges arrays and rows here, so it gets their sort keys. */
    private String any(Expr.Subquery subquery, String query) {
        String test = "(%s " + subquery.comparison().symbol() + " ANY %s)";
        return subquery.operand().type().members().isEmpty()
                ? test.formatted(operand(subquery), query)
                : test.formatted(flat(subquery.operand(), operand(subquery)), select(SORT_KEY.formatted("v"), query));
    }
}
