package io.tidewater.dialect.function;

import com.google.common.base.Splitter;
import io.tidewater.dialect.Conventions;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.codec.OwnAbbreviations;
import io.tidewater.pgsql.type.PrintedType;
import java.util.Set;
import java.util.TreeSet;

/** Refuses the {@link OwnAbbreviations} of the session's zone, wherever the source would prefer them. */
final class AbbreviationRules {
    private AbbreviationRules() {}

    static void define(FunctionTable table) {
        table.scalar("#usual_zone(text, text) text")
                .java((String name, String own) -> parse(own).checkName(name));
        table.scalar("#usual_region(text, text) text")
                .java((String name, String own) -> parse(own).checkRegion(name));
        table.scalar("#usual_instant(text, text) text")
                .java((String text, String own) -> parse(own).checkText(text));
    }

    /** The name or interval after {@code AT TIME ZONE}. */
    static Expr zone(Functions functions, Expr zone) {
        return zone.type().is(Kind.INTERVAL) ? zone : checked(functions, "#usual_zone", zone);
    }

    /** The name of the zone of {@code date_trunc}. */
    static Expr region(Functions functions, Expr name) {
        return checked(functions, "#usual_region", name);
    }

    /** Text that is about to be read as a value that is no array. */
    static Expr input(Functions functions, Expr text, SqlType type) {
        return type.is(Kind.TIMESTAMPTZ)
                        || type.identity() == PrintedType.TSTZRANGE
                        || type.identity() == PrintedType.TSTZMULTIRANGE
                ? checked(functions, "#usual_instant", text)
                : text;
    }

    static void checkLiteral(Functions functions, String text, SqlType type) {
        if (type.scalar().is(Kind.TIMESTAMPTZ)) {
            preferred(functions, functions.conventions().literals()).checkText(text);
        }
    }

    private static Expr checked(Functions functions, String check, Expr text) {
        OwnAbbreviations own = preferred(functions, functions.conventions().times());
        return own.isEmpty()
                ? text
                : functions.call(check, text, Expr.text(String.join(" ", new TreeSet<>(own.names()))));
    }

    private static OwnAbbreviations preferred(Functions functions, Conventions.Times times) {
        return functions.catalog().sourceVersion() >= OwnAbbreviations.SINCE
                ? times.style().abbreviations()
                : OwnAbbreviations.NONE;
    }

    private static OwnAbbreviations parse(String names) {
        return new OwnAbbreviations(Set.copyOf(Splitter.on(' ').splitToList(names)));
    }
}
