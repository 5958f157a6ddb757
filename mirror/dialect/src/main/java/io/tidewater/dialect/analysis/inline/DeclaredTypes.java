package io.tidewater.dialect.analysis.inline;

import com.google.common.collect.Streams;
import io.tidewater.dialect.FunctionCatalog;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.analysis.expression.CastAnalyzer;
import io.tidewater.dialect.analysis.expression.DomainCasts;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Coercion;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.table.schema.SourceDomain;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceView;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The types that the source's functions declare, and the conversion of arguments and results to them. */
public record DeclaredTypes(Analysis analysis) {
    public SqlType of(SourceFunction.Type type) {
        return fields(type)
                .map(columns -> SqlType.record(columns.stream()
                        .map(column -> new SqlType.Field(column.name(), column.type()))
                        .toList()))
                .orElseGet(() -> named(type.name()));
    }

    /** Empty unless it is a type of rows whose columns are known. */
    Optional<List<ResultColumn>> fields(SourceFunction.Type type) {
        return type.relation() != 0
                ? analysis.catalog.sourceFunctions().flatMap(all -> all.columnsOf(type.relation()))
                : type.fields().map(outputs -> outputs.stream().map(this::field).toList());
    }

    private ResultColumn field(SourceView.Output output) {
        var field = new ResultColumn(output.name(), named(output.type()).plain(), output.modifier());
        return output.refined() ? field : field.collated(field.type().defaultCollation());
    }

    /** An enum has the labels that the statement's columns have, which may be newer than the function's. */
    private SqlType named(String name) {
        SqlType type = SqlType.parse(name);
        SqlType scalar = analysis.known(type.scalar());
        return type.scalar().equals(type) ? scalar : scalar.array();
    }

    /** As an assignment converts it. */
    public Expr assign(Expr value, SqlType type) {
        if (type.is(Kind.RECORD) && value.type().is(Kind.RECORD)) {
            Expr row = row(type, Core.fields(value));
            return value.isCallOf(Core.ROW) ? row : Core.ifPresent(value, row);
        } else if (!Coercion.isAssignable(value.type(), type)) {
            throw new PgException(
                    SqlState.DATATYPE_MISMATCH,
                    "a value of type %s is no %s".formatted(value.type().plain(), type));
        }
        return Casts.explicit(analysis.functions, value, type);
    }

    /** The same, with the precision or length that a column of a row type has. */
    public NamedValue assign(NamedValue given, ResultColumn column) {
        Expr value = assign(given.value(), column.type());
        if (column.modifier() >= 0 && column.modifier() != given.modifier()) {
            value = new CastAnalyzer(analysis.expressions(Scope.TOP)).assigned(value, column.modifier());
        }
        return new NamedValue(column.name(), value, column.modifier());
    }

    /** An argument of the base type, once it has passed the domain that its parameter may have. */
    Expr checkedArgument(SourceFunction function, int place, Expr value) {
        return checked(
                function,
                value,
                declared -> Optional.of(declared.argumentsIn("ibv").get(place).type()));
    }

    /** The same for a column of the result. */
    public Expr checkedResult(Invocation call, int place, Expr value) {
        Function<SourceFunction.Declaration, Optional<SourceFunction.Declared>> type = declared -> call.returnsRows()
                ? declared.argumentsIn("obt").stream().skip(place).findFirst().map(SourceFunction.Argument::type)
                : Optional.of(declared.result());
        // The value would lack a domain's own collation.
        call.function()
                .declaration()
                .flatMap(type)
                .filter(declared -> declared.builtInOid() == 0 && value.type().isCollatable())
                .map(declared -> TypeName.parse(declared.name()))
                .flatMap(name -> analysis.catalog.domain(String.valueOf(name.schema()), name.name()))
                .flatMap(SourceDomain::obstacle)
                .ifPresent(reason -> {
                    throw FunctionCatalog.refusal(call.function(), "its result is of a domain, and " + reason);
                });
        return checked(call.function(), value, type);
    }

    private Expr checked(
            SourceFunction function,
            Expr value,
            Function<SourceFunction.Declaration, Optional<SourceFunction.Declared>> type) {
        return function.declaration()
                .flatMap(type)
                .map(SourceFunction.Declared::name)
                .filter(function.sql().orElseThrow().checkedTypes()::contains)
                .map(name -> new DomainCasts(analysis.expressions(Scope.TOP)).assigned(value, TypeName.parse(name)))
                .orElse(value);
    }

    private Expr row(SqlType type, List<Expr> values) {
        requireCount(values.size(), type.members().size());
        return Core.row(
                type.members().stream().map(SqlType.Field::name).toList(),
                Streams.zip(values.stream(), type.members().stream(), (value, field) -> assign(value, field.type()))
                        .toList());
    }

    public static void requireCount(int given, int declared) {
        if (given != declared) {
            throw new PgException(
                    SqlState.DATATYPE_MISMATCH, "it gives %d columns where %d are declared".formatted(given, declared));
        }
    }
}
