package io.tidewater.dialect.function;

import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.type.SqlTypes;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.pgsql.type.UserType;
import io.tidewater.table.schema.SourceRoutine;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Refuses a call or cast for which the source may choose a routine of its own, which the mirror cannot run. */
public final class Rivals {
    /** PostgreSQL defines these by a cast to text. */
    private static final Set<String> BY_TEXT = Set.of("||", "quote_literal", "quote_nullable", "text");

    /** These use a type's cast to json, if it has one. */
    private static final Pattern BY_JSON = Pattern.compile("(row_|array_)?to_jsonb?|jsonb?_(build_.*|.*agg)");

    private Rivals() {}

    /** @param builtIn whether the query names it as one of {@code pg_catalog} */
    public static void checkCall(Functions functions, String name, List<Expr> arguments, boolean builtIn) {
        List<SqlType> types = arguments.stream().map(Expr::type).toList();
        List<Overload> rivals = functions.catalog().routines(name).stream()
                .filter(routine -> !builtIn || routine.schema().equals("pg_catalog"))
                .flatMap(routine -> overload(name, routine, types).stream())
                .toList();
        if (!rivals.isEmpty() && Resolution.mayChoose(name, rivals, builtIn(name, types), types)) {
            throw refusal(Resolution.describe(name, types))
                    .withHint("Name the schema pg_catalog, if you mean the built-in one.");
        }
        if (functions.catalog().routines(SourceRoutine.CAST).isEmpty()) {
            return;
        } else if (BY_TEXT.contains(name)) {
            types.stream()
                    .filter(type -> !type.is(Kind.ARRAY))
                    .forEach(type -> checkCast(functions, type, SqlType.TEXT));
        } else if (BY_JSON.matcher(name).matches()) {
            types.forEach(type -> checkJson(functions, type));
        }
    }

    public static void checkCast(Functions functions, SqlType from, SqlType to) {
        if (hasCast(functions.catalog(), from, to)) {
            throw refusal("cast from " + from.plain() + " to " + to.plain());
        } else if (from.is(Kind.ARRAY) && to.is(Kind.ARRAY)) {
            checkCast(functions, from.element(), to.element());
        }
    }

    private static void checkJson(Functions functions, SqlType type) {
        if (type.identity() instanceof UserType) {
            checkCast(functions, type, SqlType.JSON);
        }
        type.members().forEach(member -> checkJson(functions, member.type()));
    }

    private static boolean hasCast(Catalog catalog, SqlType from, SqlType to) {
        return catalog.routines(SourceRoutine.CAST).stream()
                .map(SourceRoutine::parameters)
                .anyMatch(ends -> is(from, ends.getFirst()) && is(to, ends.getLast()));
    }

    private static PgException refusal(String routine) {
        return PgException.unsupported("the source's own " + routine);
    }

    /** The comparisons are not in the table. Each type has its own, except those that share one for their category. */
    private static List<Overload> builtIn(String name, List<SqlType> types) {
        if (Comparison.of(name).isEmpty()) {
            return FunctionTable.overloads(name);
        }
        return Coercion.findCommon(types).stream()
                .map(type -> switch (type.kind()) {
                    case ARRAY, ENUM, RECORD -> Formal.Wildcard.ANY;
                    case VARCHAR -> new Formal.Of(SqlType.TEXT);
                    default -> (Formal) new Formal.Of(type);
                })
                .map(formal -> unrunnable(name, Collections.nCopies(2, formal)))
                .toList();
    }

    /** Empty if it cannot take such arguments. */
    private static Optional<Overload> overload(String name, SourceRoutine routine, List<SqlType> types) {
        int last = routine.parameters().size() - 1;
        if (types.size() < routine.required() || (types.size() > last + 1 && !routine.variadic())) {
            return Optional.empty();
        }
        List<Formal> formals = IntStream.range(0, types.size())
                .mapToObj(i -> formal(routine.parameters().get(Math.min(i, last)), types.get(i)))
                .flatMap(Optional::stream)
                .toList();
        return formals.size() < types.size() ? Optional.empty() : Optional.of(unrunnable(name, formals));
    }

    private static Optional<Formal> formal(SourceRoutine.Type wanted, SqlType given) {
        if (is(given, wanted)) {
            return Optional.of(new Formal.Of(given.plain()));
        } else if (wanted.schema().equals("pg_catalog") && wanted.name().matches("any.*|record")) {
            boolean fits = given.is(Kind.UNKNOWN)
                    || switch (wanted.name()) {
                        case "anyarray", "anycompatiblearray" -> given.is(Kind.ARRAY);
                        case "anynonarray", "anycompatiblenonarray" -> !given.is(Kind.ARRAY);
                        case "anyenum" -> given.is(Kind.ENUM);
                        case "any", "anyelement", "anycompatible" -> true;
                        default -> given.is(Kind.OPAQUE) || given.is(Kind.RECORD);
                    };
            return fits ? Optional.of(Formal.Wildcard.ANY) : Optional.empty();
        }
        SqlType scalar = find(wanted)
                .orElseGet(() -> SqlType.opaque(new UserType(wanted.schema(), wanted.name(), false, ',', false)));
        return Optional.of(new Formal.Of(wanted.array() ? scalar.array() : scalar));
    }

    private static boolean is(SqlType type, SourceRoutine.Type named) {
        SqlType scalar = type.scalar();
        return named.array() == !scalar.equals(type)
                && (scalar.identity() instanceof UserType user
                        ? user.schema().equals(named.schema())
                                && user.typeName().equals(named.name())
                        : find(named).filter(scalar.plain()::equals).isPresent());
    }

    private static Optional<SqlType> find(SourceRoutine.Type type) {
        return type.schema().equals("pg_catalog")
                ? SqlTypes.find(TypeName.of(type.name(), List.of()))
                : Optional.empty();
    }

    private static Overload unrunnable(String name, List<Formal> parameters) {
        return new Overload(Overload.Role.SCALAR, parameters, false, _ -> {
            throw refusal(name);
        });
    }
}
