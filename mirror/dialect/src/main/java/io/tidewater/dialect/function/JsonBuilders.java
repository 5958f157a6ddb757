package io.tidewater.dialect.function;

import com.google.common.collect.Lists;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.JsonValue;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.UserType;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Functions and aggregates that build json, with PostgreSQL's very spacing, and jsonb. */
final class JsonBuilders {
    private JsonBuilders() {}

    static void define(FunctionTable table) {
        both(table::scalar, "to_T(any)", site -> json(site, site.at(0)));
        table.scalar("array_to_json(E[])").as("to_json($1)");
        table.scalar("row_to_json(any)").by(site -> {
            if (!site.at(0).type().is(Kind.RECORD)) {
                throw Resolution.missing(
                        "row_to_json", false, List.of(site.at(0).type()));
            }
            return site.inline("to_json($1)");
        });
        both(
                table::scalar,
                "T_build_array(any...)",
                site -> enclosed(
                        site,
                        "[",
                        ", ",
                        "]",
                        site.arguments().stream().map(each -> value(site, each)).toList()));
        both(table::scalar, "T_build_object(any...)", site -> {
            if (site.arguments().size() % 2 != 0) {
                throw new PgException(
                        SqlState.INVALID_PARAMETER_VALUE, "argument list must have even number of elements");
            }
            List<Expr> members = Lists.partition(site.arguments(), 2).stream()
                    .map(pair -> member(site, pair.getFirst(), " : ", pair.getLast()))
                    .toList();
            return enclosed(site, "{", ", ", "}", members);
        });
        both(table::aggregate, "T_agg(any)", site -> {
            Kind kind = site.at(0).type().kind();
            // Each array or row but the first starts a line.
            Expr start = Expr.text(kind == Kind.ARRAY || kind == Kind.RECORD ? "\n " : "");
            UnaryOperator<Expr> element = value -> site.inline("coalesce($1 || $2, 'null')", start, json(site, value));
            Expr elements = site.clauses().distinct()
                    ? site.call("#join", Expr.Each.of(site.gather("array_agg", site.at(0)), element), Expr.text(", "))
                    : site.gather("string_agg", element.apply(site.at(0)), Expr.text(", "));
            return site.inline("'[' || ltrim($1, $2) || ']'", elements, start);
        });
        both(table::aggregate, "T_object_agg(any, any)", site -> {
            Expr members = site.clauses().distinct()
                    ? distinctMembers(site)
                    : site.gather(
                            "string_agg", site.filtered(member(site, site.at(0), " : ", site.at(1))), Expr.text(", "));
            return site.inline("'{ ' || $1 || ' }'", members);
        });
        table.scalar("#quote(text) text").java((String text) -> JsonValue.quote(text));
        table.scalar("#json_number(text) text")
                .java((String text) ->
                        Character.isDigit(text.charAt(text.length() - 1)) ? text : JsonValue.quote(text));
        table.scalar("#json_moment(text) text")
                .java((String text) -> JsonValue.quote(
                        text.replaceFirst(" (?=\\d)", "T").replaceFirst("(T[^+-]*[+-]\\d\\d)( BC)?$", "$1:00$2")));
    }

    /** PostgreSQL compares and sorts keys and values in their own types. */
    private static Expr distinctMembers(Site site) {
        List<Expr> pair = Lists.transform(site.arguments(), each -> Casts.known(site.functions(), each));
        List<SortKey> ascending = pair.stream()
                .limit(site.clauses().order().size())
                .map(each -> SortKey.ascending(Comparisons.orderKey(site.functions(), each)))
                .toList();
        if (!site.clauses().order().equals(ascending)) {
            throw PgException.unsupported("DISTINCT with this ORDER BY in an aggregate that builds an object");
        }
        Expr pairs = AggregateFunctions.unordered(site).gather("array_agg", Core.row(List.of("key", "value"), pair));
        Expr members = Expr.Each.of(
                pairs,
                each -> member(
                        site,
                        Core.fields(each).getFirst(),
                        " : ",
                        Core.fields(each).getLast()));
        return site.call("#join", members, Expr.text(", "));
    }

    /** Defines a function for json and for jsonb by the text that it builds. */
    private static void both(Function<String, Definition> role, String signature, Overload.Builder text) {
        role.apply(signature).over("json").by(site -> Core.relabel(text.build(site), SqlType.JSON));
        role.apply(signature).over("jsonb").by(site -> site.cast(text.build(site), SqlType.of(Kind.JSONB)));
    }

    /** The JSON text of a value; null for null. */
    private static Expr json(Site site, Expr value) {
        SqlType type = value.type();
        return switch (type.kind()) {
            case BOOL, JSON, JSONB, INT2, INT4, INT8 -> site.cast(value, SqlType.TEXT);
            case NUMERIC, FLOAT4, FLOAT8 -> site.call("#json_number", TextForms.print(site.functions(), value));
            case TIMESTAMP, TIMESTAMPTZ -> site.call("#json_moment", TextForms.print(site.functions(), value));
            case ARRAY -> enclosed(site, "[", Expr.Each.of(value, each -> value(site, each)), Expr.text(","), "]");
            case RECORD -> {
                List<Expr> fields = Core.fields(value);
                List<Expr> members = IntStream.range(0, fields.size())
                        .mapToObj(i ->
                                member(site, Expr.text(type.members().get(i).name()), ":", fields.get(i)))
                        .toList();
                yield Core.ifPresent(value, enclosed(site, "{", ",", "}", members));
            }
            case OPAQUE -> {
                // A composite becomes an object, and an extension may have a cast of its own.
                if (type.identity() instanceof UserType) {
                    throw PgException.unsupported("JSON for a value of type " + type);
                }
                yield site.call("#quote", TextForms.print(site.functions(), value));
            }
            default -> site.call("#quote", TextForms.print(site.functions(), value));
        };
    }

    private static Expr value(Site site, Expr value) {
        return site.inline("coalesce($1, 'null')", json(site, value));
    }

    private static Expr member(Site site, Expr key, String colon, Expr value) {
        if (Set.of(Kind.ARRAY, Kind.RECORD, Kind.JSON, Kind.JSONB)
                .contains(key.type().kind())) {
            return site.inline(
                    "\"#fail\"('22023', 'key value must be scalar, not array, composite, or json' || left(coalesce($1::text, ''), 0))",
                    key);
        }
        Expr name = site.inline(
                "coalesce(\"#quote\"($1::json #>> '{}'), \"#fail\"('22023', 'null value not allowed for object key'))",
                json(site, key));
        return site.inline("$1 || $2 || $3", name, Expr.text(colon), value(site, value));
    }

    private static Expr enclosed(Site site, String open, String separator, String close, List<Expr> parts) {
        return enclosed(site, open, Core.array(SqlType.TEXT, parts), Expr.text(separator), close);
    }

    private static Expr enclosed(Site site, String open, Expr parts, Expr separator, String close) {
        return site.inline("$1 || \"#join\"($2, $3) || $4", Expr.text(open), parts, separator, Expr.text(close));
    }
}
