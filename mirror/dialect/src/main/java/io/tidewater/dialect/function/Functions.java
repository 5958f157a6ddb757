package io.tidewater.dialect.function;

import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.Conventions;
import io.tidewater.dialect.collation.Collations;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Derivation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.codec.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Builds calls for one statement, in its session's time zone. */
public final class Functions {
    /** Analyzes an expression in PostgreSQL's dialect in which {@code $1} and so on are the arguments. */
    public interface Inliner {
        Expr inline(String sql, List<Expr> arguments);
    }

    /** An overload that fits, and the arguments in its types. */
    public record Resolved(Functions functions, Overload overload, List<Expr> arguments) {
        public Expr build(Aggregate.Clauses clauses) {
            return Derivation.passOn(arguments, overload.builder().build(new Site(functions, arguments, clauses)));
        }
    }

    private Conventions conventions;

    private final Supplier<Catalog> catalog;
    private final ParameterTypes parameters;
    private final Inliner inliner;

    /** @param catalog gives that of the part which is being analyzed */
    public Functions(Conventions conventions, Supplier<Catalog> catalog, ParameterTypes parameters, Inliner inliner) {
        this.conventions = conventions;
        this.catalog = catalog;
        this.parameters = parameters;
        this.inliner = inliner;
    }

    public Expr call(String name, Expr... arguments) {
        return resolve(name, List.of(arguments)).build(Aggregate.Clauses.NONE);
    }

    /** @throws PgException 0A000 if the table has no such name, 42883 or 42725 if no one overload fits */
    public Resolved resolve(String name, List<Expr> arguments) {
        return CitextFunctions.resolve(this, name, arguments).orElseGet(() -> resolveBuiltIn(name, arguments));
    }

    private Resolved resolveBuiltIn(String name, List<Expr> arguments) {
        ConventionRules.checkCall(conventions, name, arguments);
        List<SqlType> types = arguments.stream().map(Expr::type).toList();
        Overload overload = Resolution.choose(name, FunctionTable.overloads(name), types);
        SqlType element = Resolution.element(overload, types).orElseThrow();
        List<Expr> cast = new ArrayList<>();
        for (Expr argument : arguments) {
            cast.add(
                    switch (overload.parameter(cast.size())) {
                        case Formal.Of(SqlType type) -> Casts.explicit(this, argument, type);
                        case Formal.Wildcard.ELEMENT -> Casts.toExactly(this, argument, element);
                        case Formal.Wildcard.ARRAY ->
                            argument.type().is(Kind.ARRAY)
                                            && argument.type().element().equals(element)
                                    ? argument
                                    : Casts.explicit(this, argument, element.array());
                        case Formal.Wildcard _ -> Casts.known(this, argument);
                    });
        }
        return new Resolved(
                this,
                EncodingRules.fit(catalog().sourceEncoding(), name, overload),
                CollatedFunctions.arguments(this, name, cast));
    }

    public Expr inline(String sql, List<Expr> arguments) {
        return inliner.inline(sql, arguments);
    }

    /** Whether adding the interval to an instant is the same in the session's zone as in UTC. */
    public boolean ignoresZone(Expr span) {
        return TimeOperators.isUtc(zone())
                || (span.constant() instanceof Interval(int months, int days, long _) && months == 0 && days == 0);
    }

    /** Whether the mirror's own order serves for a value, where the source's could be unknown. */
    public boolean sortsFreely(Expr value) {
        return conventions.dumps() && value.type().is(Kind.NAME);
    }

    Collations collations() {
        return catalog().collations();
    }

    Catalog catalog() {
        return catalog.get();
    }

    ParameterTypes parameters() {
        return parameters;
    }

    Conventions conventions() {
        return conventions;
    }

    /** For a part of the statement that was written under other settings. */
    public <T> T readingLiteralsAs(Conventions.Times literals, Supplier<T> part) {
        Conventions outer = conventions;
        conventions = outer.withLiterals(literals);
        try {
            return part.get();
        } finally {
            conventions = outer;
        }
    }

    /** The session's zone as an argument. */
    Expr zone() {
        return Expr.text(conventions.times().zone().getId());
    }
}
