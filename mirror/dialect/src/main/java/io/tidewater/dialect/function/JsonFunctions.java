package io.tidewater.dialect.function;

import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Operation.Trait;
import io.tidewater.dialect.plan.PrimitiveBody.TextRewrite;
import io.tidewater.dialect.plan.PrimitiveBody.TextTest;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.ArrayValues;
import io.tidewater.dialect.value.JsonSpans;
import io.tidewater.dialect.value.JsonValue;
import io.tidewater.dialect.value.Utf8Spans;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Functions and operators that look into json and jsonb. */
final class JsonFunctions {
    static final Operation ZIP = Operation.sql("zip", "CAST(list_zip($0, $1) AS $T)")
            .computedBy(a -> ArrayValues.zip(a.list(0), a.list(1)))
            .with(Trait.LATE);

    private JsonFunctions() {}

    static void define(FunctionTable table) {
        for (String type : List.of("json", "jsonb")) {
            extraction(table, type, false);
            extraction(table, type, true);
            table.scalar("T_extract_path(T, text, text...)")
                    .over(type)
                    .by(site -> site.call("#>", site.at(0), path(site)));
            table.scalar("T_extract_path_text(T, text, text...)")
                    .over(type)
                    .by(site -> site.call("#>>", site.at(0), path(site)));
            table.scalar("T_typeof(T) text")
                    .over(type)
                    .java((String json) -> JsonValue.parse(json).type());
            table.scalar("T_array_length(T) int4")
                    .over(type)
                    .java((String json) -> elements(json).size());
            sets(table, type);
        }
        table.scalar("#jsonb_key(jsonb) text")
                .java((String json) -> JsonValue.parse(json).key());
        table.scalar("@>(jsonb, jsonb) bool")
                .javaOfAll(new TextTest(a -> JsonSpans.contains(JsonValue.parse(a.text(1)))));
        table.scalar("<@(jsonb, jsonb)").as("$2 @> $1");
        table.scalar("? jsonb_exists(jsonb, text) bool").javaOfAll(new TextTest(a -> JsonSpans.hasKey(a.text(1))));
        table.scalar("?| jsonb_exists_any(jsonb, text[]) bool")
                .java((String json, List<@Nullable String> keys) ->
                        keys.stream().filter(Objects::nonNull).anyMatch(JsonValue.parse(json)::hasKey));
        table.scalar("?& jsonb_exists_all(jsonb, text[]) bool")
                .java((String json, List<@Nullable String> keys) ->
                        keys.stream().filter(Objects::nonNull).allMatch(JsonValue.parse(json)::hasKey));
    }

    private static void extraction(FunctionTable table, String type, boolean asText) {
        boolean binary = type.equals("jsonb");

        BiConsumer<String, Function<Operation.Arguments, Utf8Spans.Reader>> define =
                (signature, finder) -> table.scalar(signature.formatted(asText ? ">>" : ">", asText ? "text" : "T"))
                        .over(type)
                        .javaOfAll(new TextRewrite(a -> JsonSpans.extracting(finder.apply(a), asText, binary)));
        define.accept("-%s(T, text) %s", a -> JsonSpans.member(a.text(1), binary));
        define.accept("-%s(T, int4) %s", a -> element(a.whole(1), binary));
        define.accept("#%s(T, text[]) %s", a -> JsonSpans.path(a.list(1), binary));
    }

    private static void sets(FunctionTable table, String type) {
        table.scalar("#elements(T) T[]")
                .over(type)
                .java((String json) ->
                        elements(json).stream().map(JsonValue::json).toList());
        table.scalar("#keys(T) text[]")
                .over(type)
                .java((String json) ->
                        members(json).stream().map(JsonValue.Member::key).toList());
        table.scalar("#values(T) T[]")
                .over(type)
                .java((String json) -> members(json).stream()
                        .map(member -> member.value().json())
                        .toList());
        table.scalar("T_array_elements(T)").over(type).as("unnest(\"#elements\"($1))");
        table.scalar("T_array_elements_text(T)").over(type).as("unnest(\"#elements\"($1)) #>> '{}'");
        table.scalar("T_object_keys(T)").over(type).as("unnest(\"#keys\"($1))");
        table.scalar("T_to_record(T)").over(type).by(JsonFunctions::needsColumns);
        table.scalar("T_to_recordset(T)").over(type).by(JsonFunctions::needsColumns);
        table.scalar("#member(T, text) T")
                .over(type)
                .java((String json, String key) ->
                        json(JsonValue.parse(json).require("object").member(key)));
        table.scalar("T_each(T)").over(type).by(site -> pairs(site, ""));
        table.scalar("T_each_text(T)").over(type).by(site -> pairs(site, " #>> '{}'"));
    }

    /** A jsonb stores a scalar as an array of one, and lets that show here. */
    private static Utf8Spans.Reader element(long index, boolean binary) {
        Utf8Spans.Reader element = JsonSpans.element(index);
        return binary && (index == 0 || index == -1)
                ? (data, from, to) ->
                        data[from] == '{' || data[from] == '[' ? element.read(data, from, to) : Utf8Spans.span(from, to)
                : element;
    }

    private static Expr pairs(Site site, String then) {
        Expr values = Expr.Each.of(site.call("#values", site.at(0)), value -> site.inline("$1" + then, value));
        SqlType pair = SqlType.record(List.of(
                new SqlType.Field("key", SqlType.TEXT),
                new SqlType.Field("value", values.type().element())));
        return Core.unnest(Call.of(ZIP, pair.array(), site.call("#keys", site.at(0)), values));
    }

    private static Expr needsColumns(Site site) {
        throw new PgException(
                SqlState.SYNTAX_ERROR, "a column definition list is required for functions returning \"record\"");
    }

    private static Expr path(Site site) {
        return Core.array(
                SqlType.TEXT, site.arguments().subList(1, site.arguments().size()));
    }

    private static List<JsonValue> elements(String json) {
        return JsonValue.parse(json).require("array").elements();
    }

    private static List<JsonValue.Member> members(String json) {
        return JsonValue.parse(json).require("object").members();
    }

    private static @Nullable String json(Optional<JsonValue> found) {
        return found.map(JsonValue::json).orElse(null);
    }
}
