package io.tidewater.dialect.analysis;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidewater.base.Work;
import io.tidewater.dialect.AccessBasis;
import io.tidewater.dialect.Actor;
import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.Conventions;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.RowSignal;
import io.tidewater.dialect.analysis.expression.ExpressionAnalyzer;
import io.tidewater.dialect.analysis.expression.TypeQuestions;
import io.tidewater.dialect.analysis.inline.DeclaredTypes;
import io.tidewater.dialect.analysis.inline.FunctionBodies;
import io.tidewater.dialect.analysis.inline.FunctionInliner;
import io.tidewater.dialect.analysis.inline.Invocation;
import io.tidewater.dialect.analysis.policy.PolicyAnalyzer;
import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Rows;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.function.LiteralOperands;
import io.tidewater.dialect.function.ParameterTypes;
import io.tidewater.dialect.function.Polymorphism;
import io.tidewater.dialect.function.SourceOverloads;
import io.tidewater.dialect.function.TextForms;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.syntax.Parser;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.syntax.Source;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.pgsql.type.UserType;
import io.tidewater.table.schema.SourceFunction;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The analysis of one statement, and what its parts share. */
public final class Analysis {
    /** Some forms are analyzed twice, so nesting them could take time without bound. */
    private static final int MAX_STEPS = 500_000;

    private static final int MAX_COLUMNS = 1664;
    private static final LoadingCache<String, Node> INLINED =
            Caffeine.newBuilder().maximumSize(1000).executor(Runnable::run).build(Parser::expression);

    public record Result(
            Plan.Select plan,
            List<ResultColumn> columns,
            List<SqlType> parameterTypes,
            List<Relation> guarded,
            Set<String> hideable,
            AccessBasis accessBasis,
            List<Relation.Mention> mentions,
            Optional<RowSignal> signal) {}

    public final Conventions conventions;

    /** That of the part which is being analyzed. */
    public Catalog catalog;

    public final ParameterTypes parameters;
    public final LiteralOperands literals;
    public final Functions functions;
    public final QueryAnalyzer queries = new QueryAnalyzer(this);
    public final ViewAnalyzer views = new ViewAnalyzer(this);
    final WriteAnalyzer writes = new WriteAnalyzer(this);
    final OwnViewAnalyzer ownViews = new OwnViewAnalyzer(this);
    public final FunctionBodies bodies = new FunctionBodies(this);
    public final FunctionInliner inliner = new FunctionInliner(this);
    public final Readers readers = new Readers();
    public final PolicyAnalyzer policies = new PolicyAnalyzer(this);
    public final ClosedColumns closed = new ClosedColumns();
    public final Effects effects = new Effects();
    public final TypeQuestions types = new TypeQuestions();

    public final ShardReads shards = new ShardReads(this);

    private final Set<SqlType> columnTypes = new LinkedHashSet<>();
    private final Set<SqlType> typesInViews = new LinkedHashSet<>();
    public final ExcludedColumns excluded = new ExcludedColumns();
    private int steps;
    private int unreachable;

    /** Whether the present select has a GROUP BY, so that its expressions must keep the form of its keys. */
    public boolean matchesGroupingKeys;

    private Analysis(List<Integer> parameterOids, LiteralOperands literals, Conventions conventions, Catalog catalog) {
        this.literals = literals;
        this.conventions = conventions;
        this.catalog = catalog;
        this.parameters = new ParameterTypes(parameterOids, literals);
        this.functions = new Functions(
                conventions,
                () -> this.catalog,
                parameters,
                (sql, arguments) -> expressions(Scope.ofDefinition(arguments)).analyze(INLINED.get(sql)));
    }

    public static Result of(
            Query query,
            List<Integer> parameterOids,
            LiteralOperands literals,
            Conventions conventions,
            Catalog catalog) {
        var analysis = new Analysis(parameterOids, literals, conventions, catalog);
        Rows rows = analysis.queries
                .analyze(query, Scope.TOP)
                .known(analysis.functions)
                .inSequence();
        Optional<List<NamedValue>> copied = CopiedTable.columns(query, rows.columns(), catalog);
        List<NamedValue> shown = copied.orElse(rows.columns());
        if (shown.isEmpty() && copied.isEmpty()) {
            throw PgException.unsupported("a result without columns");
        } else if (rows.columns().size() > MAX_COLUMNS) {
            throw new PgException(
                    SqlState.TOO_MANY_COLUMNS, "target lists can have at most " + MAX_COLUMNS + " entries");
        }
        analysis.effects.check(rows);
        List<ResultColumn> columns = shown.stream()
                .map(column -> new ResultColumn(
                        column.name(),
                        column.value().type().plain(),
                        column.modifier(),
                        column.origin().get().orElse(null),
                        query.body() instanceof Query.Kept
                                ? OptionalLong.of(WriteAnalyzer.collationOf(column))
                                : OptionalLong.empty()))
                .toList();
        // The engine has no rows without columns.
        Stream<Expr> values =
                shown.isEmpty() ? Stream.of(Expr.text("")) : shown.stream().map(NamedValue::value);
        Plan.Select plan = rows.project(values.map(value -> TextForms.toResult(analysis.functions, value))
                .toList());
        return new Result(
                plan,
                columns,
                analysis.parameters.resolved(),
                analysis.views.guarded(),
                analysis.bodies.hideable(),
                new AccessBasis(analysis.policies.haveReadTables(), analysis.readers.loans(), analysis.readers.calls()),
                analysis.ownViews.mentions(),
                analysis.effects.signal(rows));
    }

    /**
     * The plan of a call with arguments that come from rows.
     *
     * @param any what its polymorphic types stand for
     */
    public static Plan.Select ofCall(SourceFunction function, SqlType any, Conventions conventions, Catalog catalog) {
        var analysis = new Analysis(List.of(), LiteralOperands.none(), conventions, catalog);
        List<Slot> arguments = function.signature().parameters().stream()
                .map(SourceFunction.Parameter::type)
                .map(type -> new Slot(
                        Polymorphism.isPolymorphic(type.name())
                                ? Polymorphism.example(type.name(), any)
                                : new DeclaredTypes(analysis).of(type)))
                .toList();
        var match = new SourceOverloads.Match(
                new SourceOverloads.Candidate(Optional.of(function), function.signature(), 0),
                IntStream.range(0, arguments.size()).boxed().toList(),
                false);
        ExpressionAnalyzer site = analysis.expressions(Scope.TOP);
        Input result = analysis.inliner.rows(site, Invocation.of(site, match, List.copyOf(arguments)), "", false);
        var given = new Plan.Values(
                arguments,
                List.of(arguments.stream()
                        .map(slot -> Expr.nothing(slot.type()))
                        .toList()));
        Rows rows = Rows.of(
                new Plan.Join(Source.JoinType.INNER, given, result.plan(), List.of()),
                List.of(),
                result.names().columns());
        return rows.project(rows.values());
    }

    /** Builds calls that depend on no session and no catalog, for the passes that follow the analysis. */
    public static Functions builtInFunctions() {
        return new Analysis(
                        List.of(),
                        LiteralOperands.none(),
                        Conventions.usual(ZoneOffset.UTC),
                        (_, _) -> Optional.empty())
                .functions;
    }

    /** A separate analysis that knows the same types, under {@link Conventions#ofAnyWriter}. */
    Analysis ofAnyWriter() {
        return apart(conventions.ofAnyWriter(), catalog);
    }

    /** The same for functions, which may follow any setting. It has no search path, and the reader's rights play no part. */
    Analysis ofWriterIn(ZoneId zone) {
        return apart(
                Conventions.unknownBut(zone),
                catalog.sourceFunctions().orElseThrow().ofWriters());
    }

    /** The same for learning about a text of the source's. Its plans must never run, since nothing checks the grants that they need. */
    Analysis aside() {
        return apart(conventions, catalog);
    }

    private Analysis apart(Conventions others, Catalog names) {
        var writer = new Analysis(List.of(), LiteralOperands.none(), others, names);
        writer.columnTypes.addAll(columnTypes);
        writer.columnTypes.addAll(typesInViews);
        return writer;
    }

    public ExpressionAnalyzer expressions(Scope scope) {
        return new ExpressionAnalyzer(this, scope);
    }

    public <T> T under(Catalog inner, Supplier<T> part) {
        Catalog outer = catalog;
        catalog = inner;
        try {
            return part.get();
        } finally {
            catalog = outer;
        }
    }

    /** Lets one part of the query name these types too. */
    public <T> T knowing(List<SqlType> offered, Supplier<T> part) {
        List<SqlType> added = offered.stream().filter(columnTypes::add).toList();
        try {
            return part.get();
        } finally {
            added.forEach(columnTypes::remove);
        }
    }

    /** A type as the statement's columns have it, if any does. */
    public SqlType known(SqlType type) {
        return Stream.concat(columnTypes.stream(), typesInViews.stream())
                .map(SqlType::scalar)
                .filter(other -> type.is(Kind.ENUM) && other.identity().equals(type.identity()))
                .findFirst()
                .orElse(type);
    }

    /** Lets the query name the type of a column. Those that only a view reads are known only within views. */
    public void learn(SqlType type) {
        (views.isInside() ? typesInViews : columnTypes).add(type);
    }

    /**
     * A type of the source database is known by the columns that have it, and so only to those who may read one. The source's
     * own texts may name any enum.
     *
     * @param written whether the name is the user's, and so follows the search path
     */
    public Optional<SqlType> userType(TypeName name, boolean written) {
        Optional<String> schema = Optional.ofNullable(name.schema())
                .or(() -> written && !views.isInside() ? catalog.schemaOfType(name.name()) : Optional.of("public"));
        return Stream.concat(columnTypes.stream(), views.isInside() ? typesInViews.stream() : Stream.empty())
                .map(SqlType::scalar)
                .filter(type -> type.identity() instanceof UserType user
                        && user.typeName().equals(name.name())
                        && schema.equals(Optional.of(user.schema())))
                .findFirst()
                .or(() -> schema.filter(_ -> views.isInside() || bodies.isInside())
                        .flatMap(found ->
                                catalog.sourceFunctions().flatMap(all -> all.enumeration(found, name.name()))));
    }

    /** Analyzes a part that constants before it have or have not ruled out. */
    public <T> T part(boolean ruledOut, Supplier<T> analysis) {
        unreachable += ruledOut ? 1 : 0;
        T result = analysis.get();
        unreachable -= ruledOut ? 1 : 0;
        return result;
    }

    public boolean isReachable() {
        return unreachable == 0;
    }

    public void step() {
        Work.check();
        if (++steps > MAX_STEPS) {
            throw new PgException(SqlState.STATEMENT_TOO_COMPLEX, "the query is too complex");
        }
    }

    /** Analyzes a use of the mirror's own catalog that stands for something in a text of the source's. */
    public <T> T inOwnCatalog(Supplier<T> part) {
        return views.unbound("", () -> bodies.outside(() -> readers.as(Actor.SESSION, true, part)));
    }
}
