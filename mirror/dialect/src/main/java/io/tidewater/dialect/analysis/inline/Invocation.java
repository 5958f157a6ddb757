package io.tidewater.dialect.analysis.inline;

import com.google.common.collect.Streams;
import io.tidewater.dialect.FunctionCatalog;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.analysis.expression.ExpressionAnalyzer;
import io.tidewater.dialect.analysis.scope.FunctionArguments;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.function.Polymorphism;
import io.tidewater.dialect.function.SourceOverloads;
import io.tidewater.dialect.plan.Derivation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.syntax.Procedure;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A call of one of the source's functions that can be inlined.
 *
 * @param arguments one for each parameter, in its type
 * @param columns those of the result. There is just one unless {@code returnsRows}.
 */
public record Invocation(
        SourceFunction function,
        SourceFunction.Sql sql,
        SourceFunction.Body body,
        List<Expr> arguments,
        List<ResultColumn> columns,
        boolean returnsRows) {

    /** @param given the arguments as they were written */
    public static Invocation of(ExpressionAnalyzer site, SourceOverloads.Match match, List<Expr> given) {
        SourceFunction function = match.candidate().function().orElseThrow();
        SourceFunction.Body body = site.analysis.bodies.callable(function);
        SourceFunction.Sql sql = function.sql().orElseThrow();
        List<SourceFunction.Parameter> parameters = function.signature().parameters();
        var polymorphism = new Polymorphism();
        List<List<Expr>> values = new ArrayList<>();
        for (int place = 0; place < parameters.size(); place++) {
            int at = place;
            List<Integer> sources = IntStream.range(0, given.size())
                    .filter(i -> match.places().get(i) == at)
                    .boxed()
                    .toList();
            values.add(
                    sources.isEmpty()
                            ? List.of(site.analysis.bodies.defaultOf(function, body, place))
                            : sources.stream().map(given::get).toList());
            String wanted =
                    (sources.isEmpty() ? parameters.get(place).type() : match.wanted(sources.getFirst())).name();
            if (Polymorphism.isPolymorphic(wanted)) {
                values.getLast().forEach(value -> polymorphism.add(wanted, value.type()));
            }
        }
        var types = new DeclaredTypes(site.analysis);
        Function<SourceFunction.Type, SqlType> typeOf =
                type -> Polymorphism.isPolymorphic(type.name()) ? polymorphism.resolve(type.name()) : types.of(type);
        List<Expr> arguments = new ArrayList<>();
        for (List<Expr> each : values) {
            SqlType type = typeOf.apply(parameters.get(arguments.size()).type());
            boolean spread = match.spread() && arguments.size() == parameters.size() - 1;
            Expr value = spread ? site.array(type.element(), each) : types.assign(each.getFirst(), type);
            arguments.add(types.checkedArgument(function, arguments.size(), value));
        }
        Optional<List<ResultColumn>> fields =
                types.fields(sql.result()).map(found -> resolved(found, sql, polymorphism));
        if (fields.isEmpty()
                && (sql.result().relation() != 0 || sql.result().name().matches("record|void"))) {
            throw FunctionCatalog.refusal(
                    function,
                    "the columns of its result, %s, are not known"
                            .formatted(sql.result().name()));
        }
        return new Invocation(
                function,
                sql,
                body,
                List.copyOf(arguments),
                fields.orElseGet(() -> List.of(new ResultColumn(sql.resultName(), typeOf.apply(sql.result()), -1))),
                fields.isPresent());
    }

    private static List<ResultColumn> resolved(
            List<ResultColumn> fields, SourceFunction.Sql sql, Polymorphism polymorphism) {
        return sql.result()
                .fields()
                .map(declared -> Streams.zip(
                                fields.stream(),
                                declared.stream().map(SourceView.Output::type),
                                (field, type) -> Polymorphism.isPolymorphic(type)
                                        ? new ResultColumn(field.name(), polymorphism.resolve(type), -1)
                                        : field)
                        .toList())
                .orElse(fields);
    }

    public Invocation with(List<Expr> others) {
        return new Invocation(function, sql, body, others, columns, returnsRows);
    }

    boolean isProcedural() {
        return function.isInPlPgSql();
    }

    Scope scope() {
        return scope(List.of(), Procedure.Precedence.USE_COLUMN);
    }

    /** In a quoted body every parameter has the collation of the call. The other form was given the default one for good. */
    public Scope scope(List<NamedValue> variables, Procedure.Precedence precedence) {
        Derivation ofCall = Derivation.of(collatable()).asColumn();
        return Scope.ofBody(new FunctionArguments(
                body.label(),
                Streams.zip(function.signature().parameters().stream(), arguments.stream(), (parameter, value) -> {
                            Derivation own = body.quoted() ? ofCall : Derivation.of(value.type());
                            return new NamedValue(
                                    parameter.name(), value.type().isCollatable() ? own.mark(value) : value);
                        })
                        .toList(),
                variables,
                precedence));
    }

    /** A result has the collation of the call, whatever the body gives it. */
    public Expr collated(Expr result) {
        if (!result.type().isCollatable()) {
            return result;
        }
        return (collatable().isEmpty() ? Derivation.of(result.type()) : Derivation.of(collatable())).mark(result);
    }

    /** A field of a row has the collation of its declaration.  */
    Expr collated(Analysis analysis, int place, Expr field) {
        OptionalLong declared = columns.get(place).collation();
        if (!returnsRows || !field.type().isCollatable()) {
            return collated(field);
        } else if (declared.isPresent()) {
            return Derivation.implicit(declared.getAsLong()).mark(field);
        } else if (sql.result().fields().isEmpty()) {
            Relation.SourceView view = analysis.catalog
                    .sourceFunctions()
                    .flatMap(all -> all.view(sql.result().relation()))
                    .orElse(null);
            return view == null
                    ? field
                    : Derivation.implicit(analysis.views.collationsOf(view).get(place))
                            .mark(field);
        } else if (sql.result().fields().get().get(place).refined()
                || !Derivation.of(collated(field)).equals(Derivation.of(field.type()))) {
            throw PgException.unsupported("a field of a result whose collation comes from its type or an argument");
        }
        return collated(field);
    }

    /** Whether PostgreSQL's planner may put the query in place of a call in FROM. */
    boolean mayBePulledUp() {
        return sql.returnsSet()
                && !(isProcedural() || sql.strict() || sql.definer())
                && sql.settings().isEmpty()
                && function.declaration()
                        .filter(it -> "v".equals(it.catalog().get("provolatile")))
                        .isEmpty();
    }

    private List<Expr> collatable() {
        return arguments.stream().filter(value -> value.type().isCollatable()).toList();
    }
}
