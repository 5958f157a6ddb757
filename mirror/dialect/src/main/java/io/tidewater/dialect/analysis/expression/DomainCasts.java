package io.tidewater.dialect.analysis.expression;

import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.function.Decimals;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.syntax.Parser;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.type.SqlTypes;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.pgsql.type.UserType;
import io.tidewater.table.schema.SourceDomain;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Casts to the source's domains. The result has the base type, once it has passed the domain's constraints. */
public record DomainCasts(ExpressionAnalyzer expressions) {
    /** Empty unless the type is a domain. */
    public Optional<Expr> analyze(Node.Cast cast) {
        TypeName name = cast.type();
        return find(name).map(domain -> checked(asBase(cast, domain), name.name(), domain));
    }

    /** A value of the base type, as an assignment to the domain with this qualified name takes it. */
    public Expr assigned(Expr value, TypeName name) {
        SourceDomain domain = expressions
                .analysis
                .catalog
                .domain(String.valueOf(name.schema()), name.name())
                .orElseThrow(name::unsupported);
        int modifier = CastAnalyzer.modifier(baseOf(name, domain));
        return checked(
                modifier < 0 ? value : new CastAnalyzer(expressions).assigned(value, modifier), name.name(), domain);
    }

    /** For a type that is named here and cast to in a definition, which may name any domain. */
    public void checkName(TypeName name, ExpressionAnalyzer definition) {
        if (find(name).isEmpty() && new DomainCasts(definition).find(name).isPresent()) {
            throw new PgException(SqlState.UNDEFINED_OBJECT, "type \"%s\" does not exist".formatted(name.name()));
        }
    }

    private Optional<SourceDomain> find(TypeName name) {
        Catalog catalog = expressions.analysis.catalog;
        if (name.array() || !name.modifiers().isEmpty() || SqlTypes.find(name).isPresent()) {
            return Optional.empty();
        }
        return Optional.ofNullable(name.schema())
                .or(() -> catalog.schemaOfType(name.name()))
                .flatMap(schema -> catalog.domain(schema, name.name()).filter(_ -> mayName(schema, name)));
    }

    /** A search path passes over a closed schema. What a view or a policy names was looked up when that was created. */
    private boolean mayName(String schema, TypeName name) {
        Analysis analysis = expressions.analysis;
        boolean open = !expressions.followsPath() || analysis.catalog.mayUseSchema(schema, analysis.readers.caller());
        if (!open && name.schema() != null) {
            throw new PgException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for schema " + schema);
        }
        return open;
    }

    private static TypeName baseOf(TypeName name, SourceDomain domain) {
        domain.obstacle().ifPresent(reason -> {
            throw new PgException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a cast to domain \"%s\" cannot be made here: %s".formatted(name.name(), reason));
        });
        SqlType base = SqlType.parse(domain.base());
        return base.scalar().identity() instanceof UserType user
                ? new TypeName(user.schema(), user.typeName(), List.of(), List.of(), base.is(Kind.ARRAY))
                : TypeName.parse(domain.base());
    }

    private Expr asBase(Node.Cast cast, SourceDomain domain) {
        Expr value = new CastAnalyzer(expressions).analyze(new Node.Cast(cast.value(), baseOf(cast.type(), domain)));
        expressions.analysis.types.noteCastToDomain(value.type());
        return value;
    }

    private Expr checked(Expr value, String name, SourceDomain domain) {
        List<Expr> violations = new ArrayList<>();
        if (domain.notNull()) {
            violations.add(failsIf(
                    Core.isNull(Decimals.value(value)),
                    SqlState.NOT_NULL_VIOLATION,
                    "domain " + name + " does not allow null values"));
        }
        ExpressionAnalyzer ofChecks = expressions.analysis.expressions(
                Scope.ofDefinition(List.of()).inner(FromNamespace.of("", List.of(new NamedValue("value", value)))));
        for (SourceDomain.Check check : domain.checks()) {
            violations.add(failsIf(
                    Core.not(ofChecks.analyze(Parser.expression(check.condition()))),
                    SqlState.CHECK_VIOLATION,
                    "value for domain %s violates check constraint \"%s\"".formatted(name, check.name())));
        }
        if (violations.isEmpty()) {
            return value;
        }
        ExpressionAnalyzer.refuseSets(value, "a cast to a domain with constraints");
        return Choices.when(
                expressions.functions, violations, Collections.nCopies(violations.size() + 1, Choices.once(value)));
    }

    private Expr failsIf(Expr condition, SqlState state, String message) {
        return expressions.functions.inline(
                "CASE WHEN $1 THEN \"#fail\"($2, $3) = '' END",
                List.of(condition, Expr.text(state.code()), Expr.text(message)));
    }
}
