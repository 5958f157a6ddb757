package io.tidewater.dialect.function;

import com.google.common.base.Ascii;
import io.tidewater.base.Work;
import io.tidewater.dialect.SupportFunction;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads qualified names, and reads and prints the names of functions and roles. */
final class CatalogNames {
    private static final Pattern PART =
            Pattern.compile("\\G\\s*+(?:\"((?:[^\"]++|\"\")++)\"|([A-Za-z_\\P{ASCII}][\\w$\\P{ASCII}]*+))\\s*+(\\.?)");

    private CatalogNames() {}

    static void define(FunctionTable table) {
        table.scalar("parse_ident(text)").as("parse_ident($1, true)");
        table.scalar("parse_ident(text, bool) text[]").java((String name, Boolean strict) -> parts(name, strict));
        // The engine may compute a repeated call ahead of its branch, so this one fails by its own argument.
        table.scalar("#known_id(oid, text, text)")
                .as("coalesce($1, \"#fail\"($2, CASE WHEN $1 IS NULL THEN $3 END)::oid)");
        functions(table);
        table.scalar("#read_regrole(text)").as("""
                "#known_id"(coalesce("#given_id"($1), to_regrole($1)::oid),
                '0A000', 'naming the role ' || $1 || ', which the catalog does not list, is not supported')""");
        table.scalar("#print_regrole(regrole)").as("""
                coalesce((SELECT quote_ident(rolname) FROM pg_catalog.pg_roles WHERE oid = $1::oid), "#print_id"($1::oid))""");
    }

    private static void functions(FunctionTable table) {
        // The server defines this again, as an object that maps each id to a name and a signature, and those to the id.
        table.scalar("#user_functions()").as("'{}'::json");
        table.scalar("#support_function_id(text) oid").java((String written) -> {
            String name = written.replaceFirst("^pg_catalog\\.", "");
            return Optional.ofNullable(SupportFunction.BY_NAME.get(name.replaceFirst("\\(.*", "")))
                    .filter(found -> name.equals(found.name()) || name.equals(found.signature()))
                    .map(SupportFunction::oid)
                    .orElse(null);
        });
        table.scalar("#support_function_name(oid, int4) text")
                .java((Long oid, Long form) -> Optional.ofNullable(SupportFunction.BY_OID.get(oid))
                        .map(found -> form == 0 ? found.name() : found.signature())
                        .orElse(null));
        table.scalar("#function_id(text)").as("""
                "#known_id"(coalesce("#given_id"($1), "#support_function_id"($1), ("#user_functions"() ->> $1)::oid),
                '0A000', 'naming ' || $1 || ', which is not one function that the catalog lists, is not supported')""");
        table.scalar("#read_regproc #read_regprocedure(text)")
                .as("\"#function_id\"(replace($1 COLLATE \"C\", ', ', ','))");
        table.scalar("#function_name(oid, int4)").as("""
                CASE WHEN $1 = 0 THEN '-' ELSE "#as_printed"(coalesce("#support_function_name"($1, $2), "#user_functions"() -> $1::text ->> $2,
                "#fail"('0A000', 'naming the function ' || $1 || ', which the catalog does not list, is not supported'))) END""");
        table.scalar("#print_regproc(regproc)").as("\"#function_name\"($1, 0)");
        table.scalar("#print_regprocedure(regprocedure)").as("\"#function_name\"($1, 1)");
    }

    private static List<String> parts(String name, boolean strict) {
        List<String> parts = new ArrayList<>();
        for (Matcher part = PART.matcher(name); part.find(); ) {
            Work.step(Footprint.OBJECT);
            parts.add(part.group(1) != null ? part.group(1).replace("\"\"", "\"") : Ascii.toLowerCase(part.group(2)));
            if (part.group(3).isEmpty()) {
                if (strict && part.end() < name.length()) {
                    break;
                }
                return parts;
            }
        }
        throw new PgException(SqlState.INVALID_PARAMETER_VALUE, "string is not a valid identifier: \"" + name + "\"");
    }
}
