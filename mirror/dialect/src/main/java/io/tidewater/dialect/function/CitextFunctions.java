package io.tidewater.dialect.function;

import com.google.common.collect.ImmutableTable;
import com.google.common.collect.Lists;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The functions and operators that citext overloads so that they ignore case. All others take it as text. */
public final class CitextFunctions {
    private static final String LITERALLY = "regexp_replace($2, '([^a-zA-Z_0-9])', '\\\\\\1', 'g')";
    private static final String FLAGS = "CASE WHEN strpos(%1$s, 'c') = 0 THEN %1$s || 'i' ELSE %1$s END";

    /** By name and number of arguments, an expression over texts. */
    private static final ImmutableTable<String, Integer, String> FUNCTIONS = functions();

    private static final Pattern MATCHING = Pattern.compile("!?~~?");

    private CitextFunctions() {}

    /** Whether the search path decides what a function of this name does with citext. */
    public static boolean overloads(String name) {
        return FUNCTIONS.containsRow(name);
    }

    /** Empty unless the call has a citext, and no built-in overload takes that as it is. */
    static Optional<Functions.Resolved> resolve(Functions functions, String name, List<Expr> arguments) {
        List<SqlType> types = Lists.transform(arguments, Expr::type);
        if (types.stream().noneMatch(SqlType::isCitext)
                || FunctionTable.overloads(name).stream().anyMatch(overload -> Resolution.fits(overload, types))) {
            return Optional.empty();
        }
        List<Expr> texts = arguments.stream()
                .map(each -> CitextOperands.asText(functions, each))
                .toList();
        if (MATCHING.matcher(name).matches() && mayBeCitext(types.getFirst())) {
            return Optional.of(functions.resolve(name + "*", texts));
        }
        Functions.Resolved plain = functions.resolve(name, texts);
        String own = FUNCTIONS.get(name, types.size());
        if (own == null
                || !types.subList(0, 2).stream().allMatch(CitextFunctions::mayBeCitext)
                || (name.equals("replace")
                        ? !mayBeCitext(types.getLast())
                        : types.subList(0, 2).stream().noneMatch(SqlType::isCitext))) {
            return Optional.of(plain);
        }
        var overload =
                new Overload(Overload.Role.SCALAR, plain.overload().parameters(), false, site -> site.inline(own));
        return Optional.of(new Functions.Resolved(functions, overload, plain.arguments()));
    }

    /** PostgreSQL takes an argument for the sort key that differs from it only by an implicit cast, and sorts by that argument. */
    public static Expr sortedValue(Functions functions, String aggregate, List<Expr> arguments, Expr written) {
        return aggregate.equals("string_agg") && arguments.contains(written)
                ? CitextOperands.asText(functions, written)
                : written;
    }

    private static boolean mayBeCitext(SqlType type) {
        return type.isCitext() || type.is(Kind.UNKNOWN);
    }

    private static ImmutableTable<String, Integer, String> functions() {
        var all = ImmutableTable.<String, Integer, String>builder();
        for (String name :
                List.of("regexp_match", "regexp_matches", "regexp_split_to_array", "regexp_split_to_table")) {
            all.put(name, 2, name + "($1, $2, 'i')").put(name, 3, name + "($1, $2, " + FLAGS.formatted("$3") + ")");
        }
        return all.put("regexp_replace", 3, "regexp_replace($1, $2, $3, 'i')")
                .put("regexp_replace", 4, "regexp_replace($1, $2, $3, " + FLAGS.formatted("$4") + ")")
                .put("strpos", 2, "strpos(lower($1), lower($2))")
                .put("replace", 3, "regexp_replace($1, " + LITERALLY + ", $3, 'gi')")
                .put("split_part", 3, "(regexp_split_to_array($1, " + LITERALLY + ", 'i'))[$3]")
                .put("translate", 3, "translate(translate($1, lower($2), $3), upper($2), $3)")
                .buildOrThrow();
    }
}
