package io.tidewater.dialect.analysis;

import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.type.Kind;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How many rows a call makes whose arguments return sets. PostgreSQL replaces a strict call that has a constant null by null,
 * before it looks for sets. Otherwise they count, even if the call ignores their values.
 */
final class SetArguments {
    /** The functions of several arguments that are called even with a null. */
    private static final Set<String> NOT_STRICT = Set.of("""
        array_append array_cat array_fill array_position array_positions array_prepend array_remove array_replace \
        concat concat_ws daterange enum_range format format_type greatest int4range int8range json_build_array json_build_object \
        jsonb_build_array jsonb_build_object jsonb_set_lax least nullif num_nonnulls num_nulls numrange overlaps set_config \
        similar_escape string_to_array string_to_table tsrange tstzrange""".split(" ", -1));

    private SetArguments() {}

    /** The result of the function or operator of this name, so that it makes as many rows as in PostgreSQL. */
    static Expr apply(String name, List<Expr> arguments, Expr result) {
        Set<Expr> given = sets(arguments);
        if (given.isEmpty() || !given.containsAll(sets(List.of(result)))) {
            return result;
        }
        boolean strict = !NOT_STRICT.contains(name)
                && !(name.equals("||") && result.type().is(Kind.ARRAY))
                && !(name.equals("array_to_string") && arguments.size() == 3);
        if (strict && arguments.stream().anyMatch(SetArguments::foldsToNull)) {
            return Expr.nothing(result.type());
        }
        return arguments.stream()
                .filter(argument -> !sets(List.of(result)).containsAll(sets(List.of(argument))))
                .reduce(result, (kept, ignored) -> Core.after(ignored, kept));
    }

    private static Set<Expr> sets(List<Expr> values) {
        return values.stream()
                .flatMap(value -> value.parts().stream())
                .filter(part -> part.isCallOf(Core.UNNEST))
                .collect(Collectors.toSet());
    }

    private static boolean foldsToNull(Expr value) {
        if (value.isCallOf(Core.CASE)) {
            return choosesNull(value.children());
        } else if (value.isCallOf(Core.COALESCE)) {
            return value.children().stream().allMatch(SetArguments::foldsToNull);
        }
        return value.isNull()
                || (value instanceof Call call
                        && call.operation().canCompute()
                        && !call.operation().has(Operation.Trait.LENIENT)
                        && !Core.returnsSet(call)
                        && call.children().stream().anyMatch(SetArguments::foldsToNull));
    }

    /** Whether constant conditions lead a CASE to a null. */
    private static boolean choosesNull(List<Expr> parts) {
        for (int i = 0; i + 1 < parts.size(); i += 2) {
            Expr condition = parts.get(i);
            if (Objects.equals(condition.constant(), true)) {
                return foldsToNull(parts.get(i + 1));
            } else if (!Objects.equals(condition.constant(), false) && !foldsToNull(condition)) {
                return false;
            }
        }
        return foldsToNull(parts.getLast());
    }
}
