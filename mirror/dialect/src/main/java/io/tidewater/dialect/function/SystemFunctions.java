package io.tidewater.dialect.function;

import com.google.common.collect.ImmutableBiMap;
import io.tidewater.dialect.CatalogIds;
import io.tidewater.dialect.duckdb.EngineErrors;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.type.SqlTypes;
import io.tidewater.dialect.value.Numerics;
import io.tidewater.dialect.value.Texts;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.LiteralRules;
import io.tidewater.pgsql.lexer.NameLength;
import io.tidewater.pgsql.lexer.NameRules;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TypeName;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What tools use to read the catalog, and the functions that belong to no family. */
final class SystemFunctions {
    /** The types that no value has, but by which tools tell kinds of function apart. */
    private static final ImmutableBiMap<String, Integer> PSEUDO_TYPES =
            ImmutableBiMap.of("cstring", 2275, "void", 2278, "trigger", 2279, "internal", 2281, "event_trigger", 3838);

    private SystemFunctions() {}

    static void define(FunctionTable table) {
        table.scalar("#fail(text, text) text").java((String code, String message) -> {
            throw new PgException(EngineErrors.state(code), message);
        });
        table.scalar("#row_count(int8, text, text)")
                .as("CASE WHEN $1 < 0 THEN \"#fail\"($2, $3 || ' must not be negative')::int8 ELSE $1 END");
        table.scalar("num_nulls(any, any...)")
                .by(site -> site.arguments().stream()
                        .map(each -> site.cast(Core.isNull(Decimals.value(each)), SqlType.INT4))
                        .reduce((a, b) -> site.call("+", a, b))
                        .orElseThrow());
        table.scalar("num_nonnulls(any, any...)")
                .by(site -> site.call(
                        "-",
                        Expr.integer(site.arguments().size()),
                        site.call("num_nulls", site.arguments().toArray(Expr[]::new))));
        table.scalar("gen_random_uuid() uuid")
                .both("gen_random_uuid()", _ -> UUID.randomUUID().toString(), Operation.Trait.VOLATILE);

        table.scalar("format_type(oid, int4)").as("""
        CASE WHEN $1 = 0 THEN '-'
            WHEN $1 IS NOT NULL THEN coalesce("#as_printed"(coalesce("#type_name"($1, coalesce($2, -1)), "#user_types"() ->> ($1::text || '/' || $2::text), "#user_types"() ->> $1::text)), '???') END""");
        table.scalar("#type_name(oid, int4) text")
                .java((Long oid, Long modifier) -> SqlTypes.find(oid.intValue())
                        .map(type -> SqlTypes.format(type, modifier.intValue()))
                        .orElse(PSEUDO_TYPES.inverse().get(oid.intValue())));

        // The server defines this again, as an object that maps ids to names and names to ids.
        table.scalar("#user_types()").as("'{}'::json");
        table.scalar("pg_size_pretty(numeric)").as("pg_size_pretty(\"#whole_size\"($1))");
        table.scalar("#whole_size(numeric) int8").java((Number bytes) -> {
            if (Numerics.finite(bytes).scale() > 0
                    || Numerics.finite(bytes).toBigInteger().bitLength() >= Long.SIZE) {
                throw PgException.unsupported("pg_size_pretty of a numeric that is no bigint");
            }
            return bytes;
        });
        table.scalar("pg_size_pretty(int8) text").java((Long bytes) -> Texts.prettySize(bytes));
        table.scalar("pg_options_to_table(text[])").by(SystemFunctions::options);
        objectIds(table);
    }

    private static Expr options(Site site) {
        SqlType pair = SqlType.record(List.of(
                new SqlType.Field("option_name", SqlType.TEXT), new SqlType.Field("option_value", SqlType.TEXT)));
        return Core.unnest(Call.of(
                JsonFunctions.ZIP,
                pair.array(),
                Expr.Each.of(site.at(0), option -> site.inline("split_part($1, '=', 1)", option)),
                Expr.Each.of(site.at(0), option -> site.inline("substr($1, nullif(strpos($1, '='), 0) + 1)", option))));
    }

    private static @Nullable String namePart(String name, long fromEnd, NameRules rules) {
        List<String> parts = Lexer.tokenize(name).stream()
                .filter(Token::isIdentifier)
                .map(token -> rules.read(token.text(), token.kind() != Token.Kind.WORD))
                .toList();
        return fromEnd <= parts.size() ? parts.get(parts.size() - (int) fromEnd) : null;
    }

    private static String printedTypeName(String written, NameRules rules) {
        var literals = new LiteralRules(LiteralRules.USUAL.version(), Optional.empty(), rules);
        TypeName parsed = TypeName.parse(Lexer.split(written, () -> literals).stream()
                .map(Lexer.Span::sql)
                .collect(Collectors.joining(";")));
        return (parsed.schema() == null ? "" : Quoting.identifierIfNeeded(parsed.schema()) + ".")
                + Quoting.identifierIfNeeded(parsed.name())
                + (parsed.array() ? "[]" : "");
    }

    private static void objectIds(FunctionTable table) {
        table.scalar("#name_part(text, int4)").by(site -> {
            NameRules rules = site.functions().catalog().nameRules();
            return site.call(
                    rules.foldsAllLetters() ? "#folded_name_part" : "#cut_name_part",
                    site.at(0),
                    site.at(1),
                    Expr.text(rules.length().name()));
        });
        table.scalar("#cut_name_part(text, int4, text) text")
                .java((String name, Long fromEnd, String length) ->
                        namePart(name, fromEnd, new NameRules(NameLength.valueOf(length), false)));
        table.scalar("#folded_name_part(text, int4, text) text")
                .java((String name, Long fromEnd, String length) ->
                        namePart(name, fromEnd, new NameRules(NameLength.valueOf(length), true)));
        table.scalar("#given_id(text) oid").java((String name) -> givenId(name));
        table.scalar("#fixed_id(text) oid").java((String name) -> {
            Object given = givenId(name);
            return given != null ? given : CatalogIds.BY_NAME.get(name.replaceFirst("^pg_catalog\\.", ""));
        });
        // An id that is known before the query runs tells the catalog's scans which relation is meant.
        table.scalar("to_regclass(text)")
                .by(site -> site.inline(
                        site.at(0).isKnownEarly()
                                        && !site.functions()
                                                .catalog()
                                                .functions("#relation_id")
                                                .isEmpty()
                                ? "\"#relation_id\"(coalesce(\"#name_part\"($1, 2), ''), \"#name_part\"($1, 1))::regclass"
                                : "\"#find_relation\"($1)"));
        table.scalar("#find_relation(text)").as("""
                (SELECT c.oid FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
                 WHERE c.relname = "#name_part"($1, 1)
                   AND (n.nspname = "#name_part"($1, 2) OR "#name_part"($1, 2) IS NULL AND pg_table_is_visible(c.oid))
                 ORDER BY n.nspname LIMIT 1)::regclass""");
        table.scalar("#read_regclass(text)").by(site -> {
            Expr fixed = site.call("#fixed_id", site.at(0));
            return fixed.constant() != null ? fixed : site.inline("""
        CASE WHEN $2 IS NOT NULL THEN $2 WHEN to_regclass($1) IS NOT NULL THEN to_regclass($1)::oid
            ELSE "#fail"('42P01', 'relation "' || $1 || '" does not exist')::oid END""", site.at(0), fixed);
        });
        table.scalar("#print_regclass(regclass)").as("""
                coalesce((SELECT CASE WHEN pg_table_is_visible(c.oid) THEN '' ELSE quote_ident(n.nspname) || '.' END || quote_ident(c.relname)
                  FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace WHERE c.oid = $1::oid),
                  "#print_id"($1::oid))""");
        table.scalar("#read_regnamespace(text)").as("""
                (SELECT CASE WHEN "#given_id"($1) IS NOT NULL THEN "#given_id"($1) WHEN count(*) = 1 THEN max(oid)
                  ELSE "#fail"('3F000', 'schema "' || $1 || '" does not exist')::oid END
                FROM pg_catalog.pg_namespace WHERE nspname = "#name_part"($1, 1))""");
        table.scalar("#print_regnamespace(regnamespace)")
                .as(
                        "coalesce((SELECT quote_ident(nspname) FROM pg_catalog.pg_namespace WHERE oid = $1::oid), \"#print_id\"($1::oid))");
        table.scalar("#print_id(oid)").as("CASE WHEN $1 = 0 THEN '-' ELSE $1::text END");
        table.scalar("to_regtype(text)").as("""
        coalesce("#type_id"($1), "#user_type_id"("#user_types"(), "#user_type_name"($1)))::regtype""");
        table.scalar("#user_type_id(json, text)").as("\"#open_id\"(coalesce($1 ->> \"#qualifier\"($2), $1 ->> $2))");
        table.scalar("#qualifier(text) text").java((String name) -> {
            String schema = TypeName.parse(name).schema();
            return schema == null ? null : Quoting.identifierIfNeeded(schema) + ".";
        });
        table.scalar("#open_id(text) oid").java((String found) -> {
            if (found.endsWith(".")) {
                throw new PgException(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "permission denied for schema " + found.substring(0, found.length() - 1));
            }
            return Long.valueOf(found);
        });
        table.scalar("#type_id(text) oid").java((String name) -> {
            TypeName parsed = TypeName.parse(name);
            return SqlTypes.find(parsed)
                    .map(type -> (parsed.array() ? type.array() : type).oid())
                    .orElse(parsed.schema() == null && !parsed.array() ? PSEUDO_TYPES.get(parsed.name()) : null);
        });
        table.scalar("#user_type_name(text)").by(site -> {
            NameRules rules = site.functions().catalog().nameRules();
            return site.call(
                    "#printed_type_name",
                    site.at(0),
                    Expr.text(rules.length().name()),
                    new Expr.Constant(rules.foldsAllLetters(), SqlType.BOOL));
        });
        table.scalar("#printed_type_name(text, text, bool) text")
                .java((String name, String length, Boolean folds) ->
                        printedTypeName(name, new NameRules(NameLength.valueOf(length), folds)));
        table.scalar("#read_regtype(text)").by(site -> {
            Expr given = site.call("#given_id", site.at(0));
            return given.constant() != null ? given : site.inline("""
        "#known_id"(coalesce($2, to_regtype(CASE WHEN $2 IS NULL THEN $1 END)::oid), '42704', 'type "' || $1 || '" does not exist')""", site.at(0), given);
        });
        table.scalar("#print_regtype(regtype)").as("coalesce(nullif(format_type($1, NULL), '???'), $1::oid::text)");
    }

    /** The id that stands in place of an object's name, if any does. */
    private static @Nullable Object givenId(String name) {
        return name.matches("-|\\d+") ? ValueText.parse(name.replace('-', '0'), SqlType.OID, ZoneOffset.UTC) : null;
    }
}
