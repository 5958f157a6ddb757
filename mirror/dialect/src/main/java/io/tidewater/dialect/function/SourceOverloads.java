package io.tidewater.dialect.function;

import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.UserType;
import io.tidewater.table.schema.SourceFunction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses among the source's own functions of one name, and PostgreSQL's of that name, by their signatures at the source. */
public final class SourceOverloads {
    /**
     * @param function empty for one of PostgreSQL's
     * @param rank the place of its schema on the search path
     */
    public record Candidate(Optional<SourceFunction> function, SourceFunction.Signature signature, int rank) {}

    /** @param name null unless it is given as {@code name => value} */
    public record Argument(@Nullable String name, SqlType type) {}

    /**
     * A candidate that can take the arguments.
     *
     * @param places for each argument, that of its parameter
     * @param spread whether the last arguments are the elements of a variadic parameter
     */
    public record Match(Candidate candidate, List<Integer> places, boolean spread) {
        /** The type that it wants for an argument. */
        public SourceFunction.Type wanted(int argument) {
            List<SourceFunction.Parameter> parameters = candidate.signature().parameters();
            SourceFunction.Type type = parameters.get(places.get(argument)).type();
            return spread && places.get(argument) == parameters.size() - 1
                    ? new SourceFunction.Type(
                            Polymorphism.elementOf(type.name()), type.domain(), type.relation(), type.fields())
                    : type;
        }

        private List<SourceFunction.Type> wanted() {
            return IntStream.range(0, places.size()).mapToObj(this::wanted).toList();
        }
    }

    /** Of two that want the same types, the first hides the second. */
    private static final Comparator<Match> PRECEDENCE =
            Comparator.<Match>comparingInt(match -> match.candidate().rank()).thenComparing(Match::spread);

    private final String name;
    private final List<Argument> arguments;
    private final List<SqlType> types;
    private final Function<SourceFunction.Type, SqlType> typeOf;

    public SourceOverloads(String name, List<Argument> arguments, Function<SourceFunction.Type, SqlType> typeOf) {
        this.name = name;
        this.arguments = arguments;
        this.types = arguments.stream().map(Argument::type).toList();
        this.typeOf = typeOf;
    }

    /**
     * Empty unless one of the source's own wins.
     *
     * @param wholeArray whether the call says {@code VARIADIC}
     */
    public Optional<Match> choose(List<Candidate> candidates, boolean wholeArray) {
        List<Match> matches = candidates.stream()
                .flatMap(candidate -> match(candidate, wholeArray).stream())
                .toList();
        if (matches.stream().filter(SourceOverloads::isOwn).anyMatch(this::mayTakeUnknownRows)) {
            throw PgException.unsupported("passing an array of rows, or a column of a composite type, to " + name);
        }
        List<Match> all = matches.stream().filter(this::fits).toList();
        List<Match> visible = all.stream()
                .filter(match -> all.stream()
                        .noneMatch(other -> PRECEDENCE.compare(other, match) < 0
                                && other.wanted().equals(match.wanted())))
                .toList();
        if (visible.stream().noneMatch(SourceOverloads::isOwn)) {
            if (candidates.stream().allMatch(each -> each.function().isPresent())) {
                throw Resolution.missing(name, false, types);
            }
            return Optional.empty();
        } else if (visible.size() > 1
                && visible.stream().flatMap(each -> each.wanted().stream()).anyMatch(SourceFunction.Type::domain)) {
            throw PgException.unsupported("choosing among overloads of " + name + " that take a domain");
        } else if (visible.size() > 1 && visible.stream().anyMatch(this::takesNamedRow)) {
            throw PgException.unsupported("choosing among overloads of " + name + " by the type of a row");
        }
        List<Overload> overloads = visible.stream().map(this::overload).toList();
        List<Match> best = Resolution.best(overloads, types).stream()
                .map(overload -> visible.get(overloads.indexOf(overload)))
                .toList();
        if (best.size() > 1 && best.stream().anyMatch(SourceOverloads::isOwn)) {
            throw new PgException(SqlState.AMBIGUOUS_FUNCTION, Resolution.describe(name, types) + " is not unique");
        }
        return Optional.of(best.getFirst()).filter(SourceOverloads::isOwn);
    }

    /** A row is known here by its fields alone, which several types may share. */
    private boolean takesNamedRow(Match match) {
        return IntStream.range(0, types.size())
                .anyMatch(i -> types.get(i).is(Kind.RECORD)
                        && (match.wanted(i).relation() != 0
                                || match.wanted(i).fields().isPresent()));
    }

    /** The same goes for an array of rows, and for a column of a composite type, which fit no parameter of that type here. */
    private boolean mayTakeUnknownRows(Match match) {
        return IntStream.range(0, types.size()).anyMatch(i -> {
            SqlType wanted = SqlType.parse(match.wanted(i).name());
            SqlType given = types.get(i);
            return wanted.scalar().identity() instanceof UserType
                    && (given.is(Kind.ARRAY)
                            ? wanted.is(Kind.ARRAY) && given.element().is(Kind.RECORD)
                            : given.equals(wanted)
                                    && typeOf.apply(match.wanted(i)).is(Kind.RECORD));
        });
    }

    private static boolean isOwn(Match match) {
        return match.candidate().function().isPresent();
    }

    private Optional<Match> match(Candidate candidate, boolean wholeArray) {
        SourceFunction.Signature signature = candidate.signature();
        List<String> names = signature.parameters().stream()
                .map(SourceFunction.Parameter::name)
                .toList();
        boolean expands = signature.variadic() && !wholeArray;
        boolean spread = expands && arguments.size() >= names.size();
        List<Integer> places = new ArrayList<>();
        for (Argument argument : arguments) {
            int place = argument.name() != null
                    ? names.indexOf(argument.name())
                    : spread ? Math.min(places.size(), names.size() - 1) : places.size();
            if (place < 0
                    || place >= names.size()
                    || (argument.name() != null && (expands || places.contains(place)))) {
                return Optional.empty();
            }
            places.add(place);
        }
        return Optional.of(new Match(candidate, List.copyOf(places), spread))
                .filter(_ -> IntStream.range(0, signature.required()).allMatch(places::contains));
    }

    private boolean fits(Match match) {
        var polymorphism = new Polymorphism();
        for (int i = 0; i < types.size(); i++) {
            SourceFunction.Type wanted = match.wanted(i);
            if (Polymorphism.isPolymorphic(wanted.name())) {
                polymorphism.add(wanted.name(), types.get(i));
            } else if (!accepts(typeOf.apply(wanted), types.get(i))) {
                return false;
            }
        }
        return polymorphism.fits();
    }

    private static boolean accepts(SqlType wanted, SqlType given) {
        if (!wanted.is(Kind.RECORD) || !given.is(Kind.RECORD)) {
            return Coercion.isImplicit(given, wanted)
                    || (given.isCitext() && (wanted.is(Kind.TEXT) || wanted.is(Kind.VARCHAR)));
        }
        // A row's type is known by its fields alone. Those of a row constructor are f1, f2 and so on.
        return wanted.members().size() == given.members().size()
                && IntStream.range(0, given.members().size()).allMatch(i -> {
                    SqlType.Field field = given.members().get(i);
                    return List.of(wanted.members().get(i).name(), "f" + (i + 1))
                                    .contains(field.name())
                            && Coercion.isAssignable(
                                    field.type(), wanted.members().get(i).type());
                });
    }

    /** Its builder only tells it from others with the same parameters. */
    private Overload overload(Match match) {
        List<Formal> formals = match.wanted().stream()
                .map(wanted -> Polymorphism.isPolymorphic(wanted.name())
                        ? Formal.Wildcard.ANY
                        : (Formal) new Formal.Of(typeOf.apply(wanted).plain()))
                .toList();
        return new Overload(Overload.Role.SCALAR, formals, false, _ -> {
            throw new IllegalStateException("Only for resolution: " + match);
        });
    }
}
