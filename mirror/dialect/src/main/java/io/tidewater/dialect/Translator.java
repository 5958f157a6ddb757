package io.tidewater.dialect;

import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.analysis.CopiedTable;
import io.tidewater.dialect.duckdb.Carriers;
import io.tidewater.dialect.duckdb.PlanWriter;
import io.tidewater.dialect.duckdb.Prefixes;
import io.tidewater.dialect.function.ConventionRules;
import io.tidewater.dialect.function.LiteralOperands;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.pushdown.Pushdown;
import io.tidewater.dialect.pushdown.ScanHints;
import io.tidewater.dialect.rewrite.Rewrites;
import io.tidewater.dialect.rewrite.ScanFilters;
import io.tidewater.dialect.syntax.Parser;
import io.tidewater.dialect.syntax.WriteParser;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.table.schema.SourceFunction;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Translates one PostgreSQL query into a DuckDB query with the same answer, or says why it cannot. */
public final class Translator {
    private Translator() {}

    /** The query behind {@code COPY} of a table with no list of columns. */
    public static String copyOf(String table) {
        return CopiedTable.query(table);
    }

    /**
     * The query behind a write to a table of the mirror's own. For {@code INSERT} it gives whole rows of that table, and for
     * {@code DELETE} the ids of rows. Any other query gives its rows as a table stores them, with their collations.
     */
    public static String rowsWrittenBy(String statement) {
        return statement + WriteParser.MARK;
    }

    /**
     * All that a translation is made from, so equal requests may share one.
     *
     * @param parameterOids the types that the client declared; a missing one or 0 is inferred
     * @param literalTypes those of the further parameters, which stand for literals
     */
    public record Request(
            String sql,
            List<Integer> parameterOids,
            Conventions conventions,
            Catalog catalog,
            List<SqlType> literalTypes) {
        public Request(String sql, List<Integer> parameterOids, Conventions conventions, Catalog catalog) {
            this(sql, parameterOids, conventions, catalog, List.of());
        }

        public Request with(String otherSql) {
            return new Request(otherSql, parameterOids, conventions, catalog, literalTypes);
        }
    }

    /** @param literals tells which values of the request's literals the translation is right for */
    public record Shared(Translation translation, LiteralOperands literals) {}

    /** Under PostgreSQL's default settings. */
    public static Translation translate(String sql, List<Integer> parameterOids, ZoneId zone, Catalog catalog) {
        return translate(new Request(sql, parameterOids, Conventions.usual(zone), catalog));
    }

    /** @throws PgException with PostgreSQL's SQLSTATE, or 0A000 for what is not known to give PostgreSQL's answer */
    public static Translation translate(Request request) {
        return share(request).translation();
    }

    /** Like {@link #translate(Request)}, for a request with parameters that stand for literals. */
    public static Shared share(Request request) {
        var literals = new LiteralOperands(request.parameterOids().size(), request.literalTypes());
        return new Shared(translateNoting(request, literals), literals);
    }

    private static Translation translateNoting(Request request, LiteralOperands literals) {
        try {
            ConventionRules.checkStatement(request.conventions(), request.sql());
            Analysis.Result query = Analysis.of(
                    Parser.query(request.sql()),
                    request.parameterOids(),
                    literals,
                    request.conventions(),
                    request.catalog());
            boolean hidesRows = !Barrier.allIn(query.plan()).isEmpty();
            Plan.Select plan = Rewrites.apply(query.plan());
            return write(
                    hidesRows ? query.plan() : plan,
                    plan,
                    query.parameterTypes(),
                    query.columns(),
                    query.guarded(),
                    query.hideable(),
                    hidesRows,
                    query.accessBasis(),
                    query.signal(),
                    request.catalog()::appliesFilters,
                    0);
        } catch (StackOverflowError e) {
            throw new PgException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded", e);
        }
    }

    /** @throws PgException as a call of one of the source's functions would. A polymorphic one passes if it takes integers or texts. */
    public static void checkCall(SourceFunction function, Conventions conventions, Catalog catalog) {
        try {
            checkCall(function, SqlType.INT4, conventions, catalog);
        } catch (PgException _) {
            checkCall(function, SqlType.TEXT, conventions, catalog);
        }
    }

    private static void checkCall(SourceFunction function, SqlType any, Conventions conventions, Catalog catalog) {
        var _ = PlanWriter.write(Rewrites.apply(Analysis.ofCall(function, any, conventions, catalog)), 0);
    }

    /** @throws PgException if the text is no query, or uses syntax that is not supported */
    public static void checkSyntax(String sql) {
        var _ = Parser.query(sql);
    }

    /** The relations that a query which can be translated names itself. */
    public static List<Relation.Mention> mentions(Request request) {
        return Analysis.of(
                        Parser.query(request.sql()),
                        request.parameterOids(),
                        LiteralOperands.none(),
                        request.conventions(),
                        request.catalog())
                .mentions();
    }

    /** Whether two requests compute the same, in the same way. */
    public static boolean agree(Request first, Request second) {
        Translation one = translate(first);
        Translation other = translate(second);
        return one.sql().equals(other.sql()) && constants(one).equals(constants(other));
    }

    private static List<Expr> constants(Translation translation) {
        List<Expr> constants = new ArrayList<>();
        translation
                .plan()
                .walk(step -> step.expressions().stream()
                        .flatMap(value -> value.parts().stream())
                        .filter(Expr.Constant.class::isInstance)
                        .forEach(constants::add));
        return constants;
    }

    /** Of a plan that was made from a translated one, with the same parameters. It keeps that one's result columns. */
    public static Translation derived(Translation from, Plan.Select plan, Predicate<Relation.Table> appliesFilters) {
        return write(
                plan,
                plan,
                from.parameterTypes(),
                from.columns(),
                from.guarded(),
                from.hideable(),
                from.hidesRows(),
                from.accessBasis(),
                Optional.empty(),
                appliesFilters,
                0);
    }

    /**
     * What to run in its place, if it has failed only for having read too little of a recursion. See {@link Prefixes}.
     *
     * @param attempts how many have failed so far
     */
    public static Optional<Translation> again(
            Translation from, PgException failure, int attempts, Predicate<Relation.Table> appliesFilters) {
        return Prefixes.isTooShort(failure)
                ? Optional.of(write(
                        from.plan(),
                        from.plan(),
                        from.parameterTypes(),
                        from.columns(),
                        from.guarded(),
                        from.hideable(),
                        from.hidesRows(),
                        from.accessBasis(),
                        Optional.empty(),
                        appliesFilters,
                        attempts))
                : Optional.empty();
    }

    private static Translation write(
            Plan.Select analyzed,
            Plan.Select plan,
            List<SqlType> parameterTypes,
            List<ResultColumn> columns,
            List<Relation> guarded,
            Set<String> hideable,
            boolean hidesRows,
            AccessBasis accessBasis,
            Optional<RowSignal> signal,
            Predicate<Relation.Table> appliesFilters,
            int attempt) {
        Plan.Select narrowed = ScanFilters.apply(plan, appliesFilters);
        PlanWriter.Written written = PlanWriter.write(narrowed, attempt);
        List<PlanWriter.Read> scans = written.scans();
        List<ScanHints> hints =
                Pushdown.of(plan, scans.stream().map(PlanWriter.Read::scan).toList());
        List<ScanPlan> scanPlans = IntStream.range(0, scans.size())
                .mapToObj(i -> new ScanPlan(
                        i,
                        scans.get(i).scan(),
                        scans.get(i).outputs(),
                        hints.get(i).semiJoins()))
                .toList();
        List<Expr> parameters = written.parameters();
        SourceIds.keepApartFromCatalog(plan, scanPlans);
        return new Translation(
                analyzed,
                plan,
                narrowed,
                written.sql(),
                parameterTypes,
                columns,
                scanPlans,
                guarded,
                hideable,
                hidesRows,
                accessBasis,
                written.isVolatile(),
                signal,
                execution -> bind(Evaluator.of(execution), parameters, hints));
    }

    private static Binding bind(Evaluator evaluator, List<Expr> parameters, List<ScanHints> hints) {
        List<@Nullable Object> values = new ArrayList<>();
        Map<Expr, @Nullable Object> known = new HashMap<>();
        for (Expr parameter : parameters) {
            Object value = evaluator.value(parameter);
            known.put(parameter, value);
            values.add(value == null ? null : Carriers.write(value, parameter.type()));
        }
        List<Binding.ScanBounds> bounds = new ArrayList<>(hints.size());
        for (ScanHints scan : hints) {
            bounds.add(scan.bind(evaluator));
        }
        return new Binding(values, bounds, evaluator.knowing(known));
    }
}
