package io.tidewater.dialect.analysis.expression;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import io.tidewater.dialect.analysis.Aggregation;
import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.analysis.inline.SourceCall;
import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Rows;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.function.CitextOperands;
import io.tidewater.dialect.function.Coercion;
import io.tidewater.dialect.function.Comparisons;
import io.tidewater.dialect.function.Decimals;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.function.Rivals;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Derivation;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.PrintedType;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives expressions their types and meanings in one scope. */
public final class ExpressionAnalyzer {
    public final Analysis analysis;
    public final Functions functions;
    public final Scope scope;
    public final ConstantFolder folder;

    /** The arguments of the aggregates so far that are volatile. */
    final Multiset<List<Expr>> volatileArguments = HashMultiset.create();

    private final IdentityHashMap<Query, String> subqueryNames = new IdentityHashMap<>();

    private final List<Expr> aggregates = new ArrayList<>();
    private final Function<Node, Optional<Expr>> groupKeys;

    /** How many a constant null has cancelled. PostgreSQL checks where a set stands before it does that. */
    private int cancelledSets;

    public ExpressionAnalyzer(Analysis analysis, Scope scope) {
        this(analysis, scope, _ -> Optional.empty());
    }

    /** @param groupKeys gives what stands for an expression that the query groups by */
    ExpressionAnalyzer(Analysis analysis, Scope scope, Function<Node, Optional<Expr>> groupKeys) {
        this.analysis = analysis;
        this.functions = analysis.functions;
        this.scope = scope;
        this.folder = new ConstantFolder(analysis, scope);
        this.groupKeys = groupKeys;
    }

    /** One that takes these keys in place of what it has analyzed. */
    public ExpressionAnalyzer withKeys(Function<Node, Optional<Expr>> keys) {
        var keyed = new ExpressionAnalyzer(analysis, scope, keys);
        keyed.subqueryNames.putAll(subqueryNames);
        return keyed;
    }

    /** One for a clause whose calls of volatile aggregates are those of the select list. */
    public ExpressionAnalyzer again() {
        return new ExpressionAnalyzer(analysis, scope, groupKeys);
    }

    /** PostgreSQL computes constants while it plans, and so fails on one even if no row would have come to it. */
    public Expr analyze(Node node) {
        int before = aggregates.size();
        int cancelledBefore = cancelledSets;
        Expr value = groupKeys.apply(node).orElseGet(() -> planned(meaning(node)));
        if (cancelledSets > cancelledBefore && (value instanceof Aggregate || SetArguments.areForbiddenIn(node))) {
            throw setsNotAllowed("this expression");
        }
        folder.note(node, value);
        // An aggregate whose value is not needed still makes one row of many.
        return aggregates.size() > before && scope.arguments() == null && !Aggregation.isNeededBy(value)
                ? Core.after(aggregates.getLast(), value)
                : value;
    }

    /** A call of an aggregate, as this scope sees it. */
    @SuppressWarnings("ReferenceEquality") // Two levels may have equal names.
    Expr aggregateOf(Scope owner, Expr call) {
        if (owner != scope) {
            return owner.lift(call);
        }
        aggregates.add(call);
        return call;
    }

    Expr planned(Expr value) {
        if (!isPlanned()) {
            return value;
        }
        analysis.literals.note(value);
        return computed(value);
    }

    private boolean isPlanned() {
        return scope.arguments() == null && analysis.isReachable();
    }

    /** See {@link io.tidewater.dialect.function.LiteralOperands#noteDeciding}. */
    void noteDeciding(Expr value) {
        if (isPlanned()) {
            analysis.literals.noteDeciding(value);
        }
    }

    private static Expr computed(Expr value) {
        try {
            return Evaluator.constant(value);
        } catch (PgException e) {
            boolean arithmetic =
                    e.state() == SqlState.DIVISION_BY_ZERO || e.state() == SqlState.NUMERIC_VALUE_OUT_OF_RANGE;
            boolean ofMoney = value.contains(part -> part.type().identity() == PrintedType.MONEY);
            if (!ofMoney && (arithmetic || !ConstantFolder.mayDependOnSettings(value.parts()))) {
                throw e;
            }
            return value;
        }
    }

    /** Analyzes terms of which the first that is decisive rules out the rest. */
    List<Expr> until(List<Node> terms, Predicate<@Nullable Object> decisive, Function<Node, Expr> analyzer) {
        List<Expr> values = new ArrayList<>();
        boolean decided = false;
        for (Node term : terms) {
            values.add(analysis.part(decided, () -> analyzer.apply(term)));
            decided |= decisive.test(values.getLast().constant());
        }
        return values;
    }

    private Expr meaning(Node node) {
        analysis.step();
        var predicates = new PredicateAnalyzer(this, false);
        return Decimals.tighten(
                switch (node) {
                    case Node.Text text -> new Expr.Constant(text.value(), SqlType.UNKNOWN);
                    case Node.Numeral numeral -> numeral(numeral.digits());
                    case Node.Truth truth -> new Expr.Constant(truth.value(), SqlType.BOOL);
                    case Node.Parameter parameter -> parameter(parameter.index());
                    case Node.Name name -> {
                        SourceCall.refuseAsColumn(this, name);
                        Expr column = analysis.closed.checked(column(name).value());
                        if (scope.arguments() == null) {
                            analysis.excluded.check(name, scope.names());
                        }
                        yield column;
                    }
                    case Node.Star star -> wholeRow(star);
                    case Node.FieldOf field -> field(field);
                    case Node.Operator operator -> new PredicateAnalyzer(this, operator.builtIn()).operator(operator);
                    case Node.And and -> Core.and(conditions(and.terms(), "AND"));
                    case Node.Or or -> Core.or(conditions(or.terms(), "OR"));
                    case Node.Not not -> Core.not(term(analyze(not.term()), "NOT"));
                    case Node.IsNull test -> predicates.isNull(test);
                    case Node.IsTruth test -> predicates.isTruth(test);
                    case Node.IsDistinct test -> predicates.isDistinct(test);
                    case Node.InList test -> predicates.inList(test);
                    case Node.Quantified test -> new PredicateAnalyzer(this, test.builtIn()).quantified(test);
                    case Node.Exists exists ->
                        Expr.Subquery.of(
                                Expr.Subquery.Form.EXISTS, rows(exists.query()).project(List.of()));
                    case Node.Subquery subquery -> scalar(oneColumn(subquery.query()));
                    case Node.ArrayQuery array -> arrayOf(oneColumn(array.query()));
                    case Node.ArrayOf array -> array(all(array.elements()));
                    case Node.Row row -> row(row);
                    case Node.Subscript subscript -> subscript(subscript);
                    case Node.Slice slice ->
                        functions.call(
                                "#slice",
                                analyze(slice.array()),
                                bound(slice.from(), 0),
                                bound(slice.to(), Integer.MAX_VALUE - 1));
                    case Node.Case choice -> choice(choice);
                    case Node.Cast cast -> new CastAnalyzer(this).analyze(cast);
                    case Node.Collate collate -> collate(collate);
                    case Node.Call call -> new CallAnalyzer(this).analyze(call);
                    case Node.NamedArgument _ -> throw PgException.unsupported("a named argument of this function");
                });
    }

    private Expr parameter(int index) {
        if (scope.given() != null) {
            return scope.given().at(index);
        }
        return scope.arguments() == null
                ? analysis.parameters.refer(functions, index)
                : scope.arguments().get(index);
    }

    List<Expr> all(List<Node> nodes) {
        return nodes.stream().map(this::analyze).toList();
    }

    /** An expression in a clause that sees one row at a time. */
    public Expr perRow(Node node, String clause) {
        int cancelledBefore = cancelledSets;
        Expr value = analyze(node);
        if (cancelledSets > cancelledBefore) {
            throw setsNotAllowed(clause);
        }
        if (scope.arguments() != null && value.contains(Aggregate.class::isInstance)) {
            throw PgException.unsupported("an aggregate in an argument of a function that reads the catalog")
                    .withHint("Compute the aggregate in a subquery.");
        }
        refuseAggregates(value, clause);
        refuseSets(value, clause);
        return value;
    }

    public Expr condition(Expr value, String place) {
        Expr condition = Coercion.require(functions, value, SqlType.BOOL, place);
        if (isPlanned() && !place.equals("NOT")) {
            analysis.literals.noteCondition(condition, place.equals("OR"));
        }
        return condition;
    }

    /** A condition within an expression, where a set is not allowed even if the expression is in a select list. */
    Expr term(Expr value, String place) {
        if (scope.arguments() == null && Core.returnsSet(value)) {
            throw new PgException(SqlState.DATATYPE_MISMATCH, "argument of " + place + " must not return a set");
        }
        return condition(value, place);
    }

    /** See {@link SetArguments}. Within a definition, the call that it defines decides. */
    Expr keepingRows(String name, List<Node> arguments, Expr result) {
        return scope.arguments() == null
                ? SetArguments.apply(functions, folder, name, arguments, result, () -> cancelledSets++)
                : result;
    }

    private NamedValue column(Node.Name name) {
        try {
            return scope.column(name);
        } catch (PgException e) {
            throw analysis.excluded.explain(name, e);
        }
    }

    /** The columns of an item in a select list. */
    public List<NamedValue> target(Query.Target target) {
        Node node = target.value();
        if (node instanceof Node.Star(List<String> qualifier)) {
            if (qualifier.isEmpty() && scope.names().tables().isEmpty()) {
                throw new PgException(SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
            }
            List<NamedValue> all = qualifier.isEmpty()
                    ? scope.names().columns()
                    : scope.table(qualifier).columns();
            return analysis.closed.checked(NamedValue.shown(all));
        } else if (node instanceof Node.FieldOf(Node row, String field) && field.equals("*")) {
            return fields(row);
        }
        Expr value = analyze(node);

        return List.of(new NamedValue(
                Objects.requireNonNullElseGet(target.alias(), () -> new ColumnNames(this).of(node)),
                value,
                modifier(node),
                () -> folder.of(node),
                node instanceof Node.Name name ? scope.column(name).origin() : Optional::empty));
    }

    /** PostgreSQL's {@code atttypmod}. */
    public int modifier(Node node) {
        return switch (node) {
            case Node.Name name -> scope.column(name).modifier();
            case Node.Cast cast -> CastAnalyzer.modifier(cast.type());
            default -> -1;
        };
    }

    Rows rows(Query query) {
        return analysis.queries.analyze(query, scope).known(functions);
    }

    /** The name of the column of a subquery that has been analyzed. */
    String firstColumn(Query query) {
        return Objects.requireNonNull(subqueryNames.get(query));
    }

    /** Those of a table's whole row are selected by their aliases. */
    private List<NamedValue> fields(Node node) {
        Expr row = analyze(node);
        List<String> table = switch (node) {
            case Node.Star star -> star.qualifier();
            case Node.Name name when scope.isTable(name) -> name.parts();
            default -> List.of();
        };
        return table.isEmpty()
                        || !row.type().is(Kind.RECORD)
                        || scope.table(table).scalar()
                ? fields(row)
                : NamedValue.shown(scope.table(table).columns());
    }

    public static List<NamedValue> fields(Expr row) {
        if (!row.type().is(Kind.RECORD)) {
            throw PgException.unsupported("selecting a field of type " + row.type());
        }
        List<Expr> values = Core.fields(row);
        return IntStream.range(0, values.size())
                .mapToObj(i -> new NamedValue(row.type().members().get(i).name(), values.get(i)))
                .toList();
    }

    public static void refuseAggregates(Expr value, String clause) {
        refuseWindows(value, clause);
        if (Aggregation.isNeededBy(value)) {
            throw new PgException(SqlState.GROUPING_ERROR, "aggregate functions are not allowed in " + clause);
        }
    }

    public static void refuseWindows(Expr value, String clause) {
        if (value.contains(part -> part instanceof Aggregate aggregate && aggregate.isWindowed())) {
            throw new PgException(SqlState.WINDOWING_ERROR, "window functions are not allowed in " + clause);
        }
    }

    public static void refuseSets(Expr value, String clause) {
        if (Core.returnsSet(value)) {
            throw setsNotAllowed(clause);
        }
    }

    private static PgException setsNotAllowed(String clause) {
        return new PgException(SqlState.FEATURE_NOT_SUPPORTED, "set-returning functions are not allowed in " + clause);
    }

    private List<Expr> conditions(List<Node> terms, String place) {
        return until(terms, value -> Objects.equals(value, place.equals("OR")), term -> term(analyze(term), place));
    }

    private Expr numeral(String digits) {
        Long whole = Longs.tryParse(digits);
        if (whole == null) {
            return Casts.explicit(functions, new Expr.Constant(digits, SqlType.UNKNOWN), SqlType.NUMERIC);
        }
        return new Expr.Constant(whole, whole == whole.intValue() ? SqlType.INT4 : SqlType.INT8);
    }

    private Expr wholeRow(Node.Star star) {
        return analysis.closed.checked(scope.table(star.qualifier()).row());
    }

    private Expr field(Node.FieldOf field) {
        return FromNamespace.find(fields(field.row()), field.field())
                .orElseThrow(() -> SourceCall.mayTakeRow(analysis, field.field())
                        ? SourceCall.calledAsColumn(field.field())
                        : new PgException(
                                SqlState.UNDEFINED_COLUMN,
                                "could not identify column \"" + field.field() + "\" in record data type"))
                .value();
    }

    private Expr row(Node.Row row) {
        if (row.fields().stream().anyMatch(Node.Star.class::isInstance)) {
            throw PgException.unsupported("* in a row constructor");
        }
        List<String> names = IntStream.rangeClosed(1, row.fields().size())
                .mapToObj(i -> "f" + i)
                .toList();
        return Core.row(
                names,
                all(row.fields()).stream()
                        .map(field -> Casts.known(functions, field))
                        .toList());
    }

    private Rows oneColumn(Query query) {
        Rows rows = rows(query);
        if (rows.columns().size() != 1) {
            throw new PgException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
        }
        subqueryNames.put(query, rows.columns().getFirst().name());
        return rows;
    }

    private Expr scalar(Rows rows) {
        return analysis.policies.unwrapped(Expr.Subquery.of(Expr.Subquery.Form.SCALAR, rows.project(rows.values())));
    }

    public Expr arrayOf(Rows rows) {
        Input input = rows.asInput(functions);
        Expr element = input.names().columns().getFirst().value();
        Expr elements = functions
                .resolve("array_agg", List.of(element))
                .build(Aggregate.Clauses.NONE.ordered(
                        input.knownOrder().asUsual().keys()));
        var aggregation = new Aggregation(functions, input, List.of(List.of()));
        Expr array = Choices.coalesce(
                functions, List.of(aggregation.rewrite(elements), new Expr.Constant(List.of(), elements.type())));
        return scalar(Rows.of(aggregation.plan(List.of()), List.of(), List.of(new NamedValue("", array))));
    }

    Expr array(List<Expr> elements) {
        if (elements.isEmpty()) {
            throw new PgException(SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array");
        }
        return array(Coercion.common(functions, "ARRAY", elements).plain(), elements);
    }

    public Expr array(SqlType type, List<Expr> elements) {
        if (elements.stream().anyMatch(element -> element.type().is(Kind.ARRAY))) {
            throw PgException.unsupported("an array of several dimensions");
        }
        return Core.array(
                type,
                elements.stream()
                        .map(element -> planned(Casts.toExactly(functions, element, type)))
                        .toList());
    }

    private Expr subscript(Node.Subscript subscript) {
        Expr container = analyze(subscript.array());
        Expr index = analyze(subscript.index());
        if (container.type().is(Kind.JSONB)) {
            return functions.inline("$1 #> ARRAY[$2::text]", List.of(container, index));
        } else if (container.type().is(Kind.NAME) && Expr.integer(0).equals(index)) {
            // A name is an array of bytes, and pg_dump looks at the first.
            return functions.inline("$1::text::\"char\"", List.of(container));
        } else if (container.type().is(Kind.NAME)) {
            throw PgException.unsupported("a subscript of a name other than 0");
        } else if (subscript.array() instanceof Node.Subscript
                && !container.type().is(Kind.ARRAY)) {
            throw PgException.unsupported("an array of several dimensions");
        } else if (!container.type().is(Kind.ARRAY)) {
            throw new PgException(
                    SqlState.DATATYPE_MISMATCH,
                    "cannot subscript type " + container.type().plain() + " because it does not support subscripting");
        }
        return functions.call("#subscript", container, position(index));
    }

    private Expr bound(@Nullable Node node, int otherwise) {
        return node == null ? Expr.integer(otherwise) : position(analyze(node));
    }

    private Expr position(Expr index) {
        return index.type().kind().isNumber()
                ? Casts.explicit(functions, index, SqlType.INT4)
                : Coercion.require(functions, index, SqlType.INT4, "a subscript");
    }

    /** Whether the query's operators are those that the session's search path finds. */
    boolean followsPath() {
        return scope.arguments() == null && !analysis.views.isInside();
    }

    /** Throws if the built-in routine is revoked, or has {@link Rivals}. A view records the routines that it uses. */
    void checkRivals(String name, List<Expr> arguments, boolean builtIn) {
        if (scope.arguments() == null) {
            analysis.catalog.requireBuiltIn(name, analysis.readers.caller());
            if (name.equals("current_setting") && !arguments.isEmpty()) {
                analysis.bodies.checkSettingRead(arguments.getFirst());
            }
        }
        if (followsPath()) {
            Rivals.checkCall(functions, name, arguments, builtIn);
        }
    }

    /** The {@code =} that a construct implies. */
    public Expr equalIn(String construct, Expr left, Expr right) {
        checkRivals("=", List.of(left, right), false);
        return Comparisons.compare(
                functions, Comparison.EQUAL, operandOf(construct, left), operandOf(construct, right));
    }

    /** A value as an operator takes it. */
    Expr operand(Expr value) {
        return followsPath() ? CitextOperands.onPath(functions, value) : value;
    }

    /** A value as the {@code =} that a construct implies takes it. */
    private Expr operandOf(String construct, Expr value) {
        return scope.arguments() == null && analysis.views.isInside()
                ? CitextOperands.unlessCitext(value, construct)
                : operand(value);
    }

    public SortKey sortKey(Query.SortItem item, Expr value) {
        return new SortKey(
                item.byOperator() ? operandOf("ORDER BY with USING", value) : value,
                item.descending(),
                item.nullsFirst());
    }

    private Expr choice(Node.Case choice) {
        Expr subject =
                choice.subject() == null ? null : Casts.known(functions, Choices.once(analyze(choice.subject())));
        List<Expr> conditions = new ArrayList<>();
        List<Expr> results = new ArrayList<>();
        boolean decided = false;
        for (Node.When branch : choice.branches()) {
            Expr test = analysis.part(decided, () -> analyze(branch.condition()));
            Expr holds = subject == null ? condition(test, "CASE/WHEN") : equalIn("CASE", subject, test);
            conditions.add(holds);
            noteDeciding(holds);
            boolean never = (holds instanceof Expr.Constant && !holds.equals(Core.TRUE)) || test.isNull();
            results.add(analysis.part(decided || never, () -> analyze(branch.result())));
            decided |= holds.equals(Core.TRUE);
        }
        results.add(analysis.part(decided, () -> analyze(choice.otherwise())));
        BranchErrors.defer(analysis, conditions, results);
        Expr chosen = Choices.when(functions, conditions, results);
        refuseSets(chosen, "CASE");
        return chosen;
    }

    private Expr collate(Node.Collate collate) {

        Expr value = analyze(collate.value());
        if (!value.type().isCollatable()) {
            throw new PgException(SqlState.DATATYPE_MISMATCH, "collations are not supported by type " + value.type());
        }
        return Derivation.explicit(analysis.catalog.collations().find(collate.schema(), collate.collation()))
                .mark(value);
    }
}
