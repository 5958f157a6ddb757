package io.tidewater.dialect.function;

import com.google.common.base.Splitter;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.PrimitiveBody.NumericConversion.Form;
import io.tidewater.dialect.plan.PrimitiveBody.OfLong;
import io.tidewater.dialect.plan.PrimitiveBody.Same;
import io.tidewater.dialect.plan.PrimitiveBody.TextRewrite;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Intervals;
import io.tidewater.dialect.value.JsonSpans;
import io.tidewater.dialect.value.Numerics;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.pgsql.codec.Interval;
import io.tidewater.pgsql.codec.PgArray;
import io.tidewater.pgsql.lexer.Numerals;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The building blocks of {@link Casts} and {@link TextForms}. */
final class CastFunctions {

    private CastFunctions() {}

    static void define(FunctionTable table) {
        text(table);
        table.scalar("#oid(int4) oid").java((Long id) -> id & 0xffff_ffffL);
        table.scalar("#oid(int8) oid").java((Long id) -> id);
        table.scalar("#signed_oid(oid) int4").java((Long id) -> id.intValue());
        ConventionRules.define(table);
        table.scalar("#int4_to_bool(int4) bool").fast("($0 <> 0)").java((Long number) -> number != 0);
        table.scalar("#bool_to_int4(bool) int4").fast("CAST($0 AS INTEGER)").javaOfAll(new Same());
        table.scalar("#bool_to_text(bool) text").fast("CAST($0 AS VARCHAR)").java((Boolean truth) -> truth.toString());

        table.scalar("#float4(float8) float4")
                .ofDouble(number -> ArithmeticFunctions.checked((float) number, number == 0, number, number));
        table.scalar("#float_to_numeric(float4) numeric")
                .javaOfAll(Form.FROM_FLOAT.by(a -> Numerics.ofFloat((Double) a.value(0), Numerics.FLOAT4_DIGITS)));
        table.scalar("#float_to_numeric(float8) numeric")
                .javaOfAll(Form.FROM_FLOAT.by(a -> Numerics.ofFloat((Double) a.value(0), Numerics.FLOAT8_DIGITS)));
        table.scalar("#rint(float8) float8").ofDouble(Math::rint);
        table.scalar("#numeric_to_int8(numeric) int8").javaOfAll(Form.FINITE.by(a -> Numerics.finite(a.number(0))));
        table.scalar("#decimal_to_float8(numeric) float8")
                .fast("CAST(CAST($0 AS VARCHAR) AS DOUBLE)")
                .javaOfAll(new Same());
        table.scalar("#date(timestamp) date")
                .fast(Casts.unseen("CAST($0 AS DATE)"))
                .drifting(Timestamps.DAY, 0)
                .javaOfAll(new Same());
        table.scalar("#time(timestamp) time")
                .javaOfAll(OfLong.orNull(
                        micros -> Timestamps.isFinite(micros) ? Math.floorMod(micros, Timestamps.DAY) : OfLong.NONE));
        table.scalar("#time_to_interval(time) interval")
                .fast("to_microseconds($0)")
                .java((Long micros) -> new Interval(0, 0, micros));
        table.scalar("#interval_to_time(interval) time")
                .java((Interval span) -> Math.floorMod(Intervals.clearOfLimits(span.micros()), Timestamps.DAY));
        table.scalar("#json_to_jsonb(json)").as("$1::text::jsonb");
        table.scalar("#jsonb_to_json(jsonb)").by(site -> Core.relabel(site.at(0), SqlType.JSON));
        table.scalar("#unless_json_null(jsonb) jsonb")
                .fast("nullif($0, 'null')")
                .java((String json) -> json.equals("null") ? null : json);
        table.scalar("#json_scalar(jsonb, text) text").javaOfAll(new TextRewrite(a -> JsonSpans.requiring(a.text(1))));
    }

    private static void text(FunctionTable table) {
        for (String name : Splitter.on(' ')
                .split(
                        "bool int2 int4 int8 numeric float4 float8 oid name char bytea date time timestamp timestamptz interval uuid json jsonb")) {
            SqlType type = SqlType.parse(name);
            Operation.Body read = a -> ValueText.parse(a.text(0), type, Timestamps.zone(a.text(1)));
            table.scalar("#read_T(text, text) T")
                    .over(name)
                    .javaOfAll(type.kind().isNumber() ? Form.FROM_TEXT.by(read) : read);
        }
        for (String name : Splitter.on(' ').split("int2 int4 int8 numeric")) {
            SqlType type = SqlType.parse(name);
            table.scalar("#read_any_T(text) T")
                    .over(name)
                    .javaOfAll(
                            Form.FROM_TEXT.by(a -> ValueText.parse(Numerals.respell(a.text(0)), type, ZoneOffset.UTC)));
        }
        table.scalar("#plain_range(text) text").java((String text) -> Numerals.respellRange(text));
        // Anything but digits is a name.
        table.scalar("#plain_id(text) text")
                .java((String text) -> text.matches("\\d+") ? Numerals.respellOid(text) : text);
        table.scalar("#read_any_oid(text) oid")
                .java((String text) -> ValueText.parse(Numerals.respellOid(text), SqlType.OID, ZoneOffset.UTC));
        for (String name : Splitter.on(' ').split("float4 float8 bytea date time timestamp interval")) {
            SqlType type = SqlType.parse(name);
            table.scalar("#print(T) text")
                    .over(name)
                    .java((Object value) -> ValueText.print(value, type, ZoneOffset.UTC));
        }
        table.scalar("#print(T) text")
                .over("int2 int4 int8 oid uuid")
                .fast("CAST($0 AS VARCHAR)")
                .java((Object value) -> value.toString());
        table.scalar("#print(numeric) text").fast("$0").javaOfAll(Form.TEXT.by(a -> Numerics.print(a.number(0))));
        table.scalar("#print(bool)").as("CASE WHEN $1 THEN 't' WHEN NOT $1 THEN 'f' END");
        table.scalar("#print(timestamptz, text) text")
                .java((Long micros, String zone) ->
                        ValueText.print(micros, SqlType.TIMESTAMPTZ, Timestamps.zone(zone)));
        table.scalar("#read_vector(text) text[]").java((String text) -> ValueText.elements(text, true));
        table.scalar("#read_array(text, text) text[]")
                .java((String text, String delimiter) -> ValueText.elements(text, false, delimiter.charAt(0)));
        table.scalar("#print_array(text[], text) text")
                .java((List<@Nullable String> texts, String delimiter) ->
                        PgArray.of(texts).toString(delimiter.charAt(0)));
        table.scalar("#print_vector(text[]) text").java((List<String> texts) -> String.join(" ", texts));
        table.scalar("#print_record(text[]) text").java((List<@Nullable String> texts) -> ValueText.record(texts));
    }
}
