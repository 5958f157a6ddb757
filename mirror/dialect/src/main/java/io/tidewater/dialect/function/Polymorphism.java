package io.tidewater.dialect.function;

import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What {@code anyelement}, {@code anycompatible} and their kin stand for in one call. Types are given by their names. */
public final class Polymorphism {
    private final List<SqlType> elements = new ArrayList<>();
    private final List<SqlType> compatibles = new ArrayList<>();
    private boolean fits = true;

    public static boolean isPolymorphic(String declared) {
        return declared.matches("\"any\"|any(element|enum|(compatible)?((non)?array|(multi)?range)|compatible)");
    }

    /** Notes that a parameter of a polymorphic type gets an argument of another. */
    public void add(String declared, SqlType given) {
        if (given.is(Kind.UNKNOWN) || declared.equals("\"any\"")) {
            return;
        }
        boolean isArray = given.is(Kind.ARRAY);
        if (declared.endsWith("range")) {
            fits &= given.is(Kind.OPAQUE) && given.identity().typeName().endsWith("range");
        } else if (wantsArray(declared) && !isArray) {
            fits = false;
        } else {
            fits &= !(declared.endsWith("nonarray") && isArray) && (!declared.equals("anyenum") || given.is(Kind.ENUM));
            family(declared).add((wantsArray(declared) ? given.element() : given).plain());
        }
    }

    /** Whether the arguments agree with each other. */
    boolean fits() {
        return fits
                && elements.stream().distinct().count() <= 1
                && Coercion.findCommon(compatibles).isPresent();
    }

    public SqlType resolve(String declared) {
        if (declared.endsWith("range") || !fits()) {
            throw PgException.unsupported("this use of the type " + declared);
        }
        Optional<SqlType> found = declared.startsWith("anycompatible")
                ? Coercion.findCommon(compatibles)
                : elements.stream().findFirst();
        SqlType element = found.orElseThrow(() -> new PgException(
                SqlState.DATATYPE_MISMATCH, "could not determine polymorphic type because input has type unknown"));
        if (wantsArray(declared) && element.is(Kind.ARRAY)) {
            throw PgException.unsupported("an array of several dimensions");
        }
        return wantsArray(declared) ? element.array() : element;
    }

    /** A type that a polymorphic parameter takes, given one for its elements. */
    public static SqlType example(String declared, SqlType element) {
        return wantsArray(declared) ? element.array() : element;
    }

    /** The type of each argument that a variadic parameter takes. */
    public static String elementOf(String declared) {
        return switch (declared) {
            case "anyarray" -> "anyelement";
            case "anycompatiblearray" -> "anycompatible";
            default -> declared.replaceFirst("\\[]$", "");
        };
    }

    private List<SqlType> family(String declared) {
        return declared.startsWith("anycompatible") ? compatibles : elements;
    }

    private static boolean wantsArray(String declared) {
        return declared.endsWith("array") && !declared.endsWith("nonarray");
    }
}
