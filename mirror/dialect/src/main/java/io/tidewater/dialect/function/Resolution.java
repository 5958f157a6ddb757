package io.tidewater.dialect.function;

import com.google.common.base.Splitter;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses among overloads by the steps of the chapter on type conversion in PostgreSQL's manual. */
final class Resolution {
    /** These take their type from their first argument, and do not fall back on text. */
    private static final Set<String> NEED_A_TYPE = Set.copyOf(
            Splitter.on(' ')
                    .splitToList(
                            "to_json to_jsonb json_agg jsonb_agg array_agg unnest cardinality array_length array_lower array_upper array_to_string lag lead first_value last_value nth_value mode"));

    private Resolution() {}

    static Overload choose(String name, List<Overload> overloads, List<SqlType> types) {
        boolean operator = isOperator(name);
        if (overloads.isEmpty()) {
            throw PgException.unsupported(operator ? "operator " + name : "function " + name);
        }
        List<Overload> candidates =
                overloads.stream().filter(each -> fits(each, types)).toList();
        if (!operator && overloads.stream().noneMatch(each -> each.takes(types.size()))) {
            // PostgreSQL may well have this form.
            throw PgException.unsupported(describe(name, false, types));
        } else if (candidates.isEmpty()) {
            throw missing(name, operator, types);
        }
        if (name.equals("||")
                && types.contains(SqlType.UNKNOWN)
                && types.stream().anyMatch(OpaqueFunctions::mayConcatenate)) {
            throw missing(name, true, types);
        } else if (NEED_A_TYPE.contains(name) && types.getFirst().is(Kind.UNKNOWN) && types.size() < 3) {
            throw new PgException(
                    SqlState.DATATYPE_MISMATCH, "could not determine polymorphic type because input has type unknown");
        }
        if (operator && !name.equals("||")) {
            requireLikeArrays(name, types);
        }
        if (operator) {
            List<SqlType> assumed = assumeAlike(types);
            candidates = narrow(candidates, each -> count(each, assumed, Resolution::isExact) == types.size());
        }
        candidates = narrow(
                best(candidates, types), each -> operator || !each.parameters().contains(Formal.Wildcard.ARRAY));
        if (candidates.size() > 1) {
            throw new PgException(SqlState.AMBIGUOUS_FUNCTION, describe(name, operator, types) + " is not unique");
        }
        return candidates.getFirst();
    }

    /** Of overloads that all fit. Several are left if the call is ambiguous. */
    static List<Overload> best(List<Overload> fitting, List<SqlType> types) {
        List<Overload> candidates = best(fitting, types, Resolution::isExact);
        candidates = best(
                candidates,
                types,
                (formal, type) -> isExact(formal, type) || is(formal, Coercion.preferred(type.kind())));
        for (int i = 0; i < types.size(); i++) {
            candidates = types.get(i).is(Kind.UNKNOWN) ? forUnknown(candidates, i) : candidates;
        }
        List<SqlType> assumed = assumeAlike(types);
        return narrow(candidates, each -> fits(each, assumed));
    }

    /** Whether one of the rivals fits the call, and none of the others is clearly better. */
    static boolean mayChoose(String name, List<Overload> rivals, List<Overload> others, List<SqlType> types) {
        if (rivals.stream().noneMatch(each -> fits(each, types))) {
            return false;
        }
        try {
            return rivals.contains(
                    choose(name, Stream.concat(rivals.stream(), others.stream()).toList(), types));
        } catch (PgException _) {
            return true;
        }
    }

    private static boolean isOperator(String name) {
        return name.chars().noneMatch(Character::isLetter);
    }

    static String describe(String name, List<SqlType> types) {
        return describe(name, isOperator(name), types);
    }

    static PgException missing(String name, boolean operator, List<SqlType> types) {
        if (types.stream()
                .anyMatch(type -> type.is(Kind.OPAQUE) || type.scalar().is(Kind.RECORD))) {
            return PgException.unsupported(describe(name, operator, types));
        }
        return new PgException(SqlState.UNDEFINED_FUNCTION, describe(name, operator, types) + " does not exist")
                .withHint("You might need to add explicit type casts.");
    }

    /** The type of a call's wildcard elements, if they have one. */
    static Optional<SqlType> element(Overload overload, List<SqlType> types) {
        List<SqlType> elements = new ArrayList<>();
        for (int i = 0; i < types.size(); i++) {
            if (overload.parameter(i) == Formal.Wildcard.ELEMENT) {
                elements.add(types.get(i));
            } else if (overload.parameter(i) == Formal.Wildcard.ARRAY
                    && types.get(i).is(Kind.ARRAY)) {
                elements.add(types.get(i).element());
            }
        }
        return Coercion.findCommon(CitextOperands.besideText(elements)).filter(type -> !type.is(Kind.ARRAY));
    }

    static boolean fits(Overload overload, List<SqlType> types) {
        return overload.takes(types.size())
                && count(overload, types, Resolution::accepts) == types.size()
                && element(overload, types).isPresent();
    }

    private static boolean accepts(Formal formal, SqlType type) {
        return switch (formal) {
            case Formal.Of(SqlType wanted) -> Coercion.isImplicit(type, wanted);
            case Formal.Wildcard.ANY -> true;
            case Formal.Wildcard.ARRAY -> type.is(Kind.ARRAY) || type.is(Kind.UNKNOWN);
            case Formal.Wildcard _ -> !type.is(Kind.ARRAY);
        };
    }

    private static boolean isExact(Formal formal, SqlType type) {
        return formal instanceof Formal.Of(SqlType wanted) && wanted.equals(type.plain());
    }

    private static boolean is(Formal formal, Kind kind) {
        return formal instanceof Formal.Of(SqlType wanted) && wanted.is(kind);
    }

    /** An unknown argument is a string if it can be, and else of its one possible category's preferred type. */
    private static List<Overload> forUnknown(List<Overload> candidates, int index) {
        List<Overload> strings = narrow(candidates, each -> category(each.parameter(index)) == Kind.TEXT);
        List<Kind> categories = strings.stream()
                .map(each -> category(each.parameter(index)))
                .distinct()
                .toList();
        return categories.size() > 1
                ? strings
                : narrow(strings, each -> is(each.parameter(index), categories.getFirst()));
    }

    private static Kind category(Formal formal) {
        return formal instanceof Formal.Of(SqlType type) ? Coercion.preferred(type.kind()) : Kind.UNKNOWN;
    }

    /** If the known types are all one, the unknown ones are taken for it too. */
    private static List<SqlType> assumeAlike(List<SqlType> types) {
        List<SqlType> known = types.stream()
                .filter(type -> !type.is(Kind.UNKNOWN))
                .map(SqlType::plain)
                .distinct()
                .toList();
        return known.size() == 1 ? Collections.nCopies(types.size(), known.getFirst()) : types;
    }

    private static List<Overload> best(
            List<Overload> candidates, List<SqlType> types, BiPredicate<Formal, SqlType> good) {
        long most = candidates.stream()
                .mapToLong(each -> count(each, types, good))
                .max()
                .orElseThrow();
        return narrow(candidates, each -> count(each, types, good) == most);
    }

    private static long count(Overload overload, List<SqlType> types, BiPredicate<Formal, SqlType> test) {
        return IntStream.range(0, types.size())
                .filter(i -> test.test(overload.parameter(i), types.get(i)))
                .count();
    }

    private static List<Overload> narrow(List<Overload> candidates, Predicate<Overload> test) {
        List<Overload> kept = candidates.size() == 1
                ? candidates
                : candidates.stream().filter(test).toList();
        return kept.isEmpty() ? candidates : kept;
    }

    private static String describe(String name, boolean operator, List<SqlType> types) {
        Stream<String> names = types.stream().map(type -> type.plain().toString());
        if (!operator) {
            return names.collect(Collectors.joining(", ", "function " + name + "(", ")"));
        }
        return "operator " + (types.size() == 1 ? name + " " : "")
                + names.collect(Collectors.joining(" " + name + " "));
    }

    /** PostgreSQL does not convert an array to compare it. Other elements than numbers may be the catalogs', which are loosely typed here. */
    static void requireLikeArrays(String operator, List<SqlType> types) {
        List<SqlType> elements = types.stream()
                .filter(type -> type.is(Kind.ARRAY))
                .map(SqlType::element)
                .toList();
        if (elements.stream()
                                .map(SqlType::kind)
                                .filter(Kind::isNumber)
                                .distinct()
                                .count()
                        > 1
                || !CitextOperands.besideText(elements).equals(elements)) {
            throw missing(operator, true, types);
        }
    }
}
