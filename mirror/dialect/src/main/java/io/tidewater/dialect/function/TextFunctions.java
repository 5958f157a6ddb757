package io.tidewater.dialect.function;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.tidewater.dialect.duckdb.EngineErrors;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation.Trait;
import io.tidewater.dialect.plan.PrimitiveBody.Concatenation;
import io.tidewater.dialect.plan.PrimitiveBody.TextMeasure;
import io.tidewater.dialect.plan.PrimitiveBody.TextPart;
import io.tidewater.dialect.plan.PrimitiveBody.TextRewrite;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Texts;
import io.tidewater.dialect.value.Utf8Spans;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Functions on text and bytea. */
final class TextFunctions {
    private static final int BASE64_LINE = 76;

    private TextFunctions() {}

    static void define(FunctionTable table) {
        joining(table);
        slicing(table);
        bytes(table);
        table.scalar("length char_length character_length #code_points(text) int4")
                .fast("CAST(length($0) AS INTEGER)")
                .javaOfAll(new TextMeasure(_ -> Utf8Spans::length, false));
        table.scalar("octet_length #utf8_length(T) int4")
                .over("text bpchar")
                .both("CAST(strlen($0) AS INTEGER)", new TextMeasure(_ -> (_, from, to) -> (long) to - from, false));
        table.scalar("bit_length(T)").over("text bytea").as("octet_length($1) * 8");
        table.scalar("reverse(text) text").javaOfAll(new TextRewrite(_ -> Utf8Spans::reverse));
        table.scalar("repeat(text, int4) text").java((String s, Long count) -> Texts.repeat(s, count));
        table.scalar("replace(text, text, text) text")
                .javaOfAll(new TextRewrite(a -> Utf8Spans.replacing(a.bytes(1), a.bytes(2))));
        table.scalar("translate(text, text, text) text")
                .javaOfAll(new TextRewrite(a -> Utf8Spans.byString(Texts.translating(a.text(1), a.text(2)))));
        table.scalar("lpad(text, int4)").as("lpad($1, $2, ' ')");
        table.scalar("rpad(text, int4)").as("rpad($1, $2, ' ')");
        table.scalar("lpad(text, int4, text) text")
                .javaOfAll(new TextRewrite(a -> Utf8Spans.padding(a.whole(1), a.bytes(2), true)));
        table.scalar("rpad(text, int4, text) text")
                .javaOfAll(new TextRewrite(a -> Utf8Spans.padding(a.whole(1), a.bytes(2), false)));
        table.scalar("strpos position(text, text) int4")
                .both("CAST(strpos($0, $1) AS INTEGER)", new TextMeasure(a -> Utf8Spans.position(a.bytes(1)), false));
        table.scalar("starts_with ^@(text, text)")
                .by(site -> Call.of(Core.STARTS_WITH, SqlType.BOOL, site.arguments()));
        table.scalar("#within_length(text, int4)")
                .as(
                        "CASE WHEN length(rtrim($1)) > $2 THEN \"#fail\"('22001', 'value too long for its type') ELSE $1 END");
        table.scalar("ascii(text) int4").java((String s) -> s.isEmpty() ? 0 : s.codePointAt(0));
        table.scalar("chr(int4) text").java((Long code) -> Texts.character(code));
        table.scalar("to_hex(int4) text").java((Long number) -> Integer.toHexString(number.intValue()));
        table.scalar("to_hex(int8) text").java((Long number) -> Long.toHexString(number));
        table.scalar("quote_ident(text)").as("\"#quote_ident\"($1, \"#quotes_all\"())");
        table.scalar("#quote_ident(text, bool) text").java((String s, Boolean all) -> Texts.quoteIdentifier(s, all));
        table.scalar("quote_literal(text) text").java((String s) -> Texts.quoteLiteral(s));
        table.scalar("quote_literal(any)").as("quote_literal($1::text)");
        table.scalar("quote_nullable(any)").as("coalesce(quote_literal($1), 'NULL')");
    }

    private static void joining(FunctionTable table) {
        // Without a cast, DuckDB gives the result no type if an operand is a constant null.
        table.scalar("||(text, text) text").fast("CAST($0 || $1 AS VARCHAR)").javaOfAll(new Concatenation());
        table.scalar("||(text, scalar)").as("$1 || $2::text");
        table.scalar("||(scalar, text)").as("$1::text || $2");
        table.scalar("concat(any, any...)")
                .by(site -> site.call("#concat", printed(site, 0).toArray(Expr[]::new)));
        table.scalar("#concat(text...) text").both("concat($*)", new Concatenation(), Trait.LENIENT);
        table.scalar("concat_ws(text, any, any...)")
                .by(site -> site.call("#join", Core.array(SqlType.TEXT, printed(site, 1)), site.at(0)));
        table.scalar("#join(text[], text) text")
                .java((List<@Nullable String> parts, String separator) ->
                        Texts.join(parts.stream().filter(Objects::nonNull).toList(), separator));
        table.scalar("format(text, any...)")
                .by(site -> site.call(
                        "#format", site.at(0), Core.array(SqlType.TEXT, printed(site, 1)), site.call("#quotes_all")));
        table.scalar("#format(text, text[], bool) text")
                .java((String pattern, List<@Nullable String> values, Boolean all) ->
                        Texts.format(pattern, values, all));
    }

    private static void slicing(FunctionTable table) {
        table.scalar("substr substring(text, int4)").by(site -> site.call("#from", site.at(0), site.at(1)));
        table.scalar("#from(text, int4) text")
                .javaOfAll(new TextPart(a -> Utf8Spans.slice(a.whole(1), Long.MAX_VALUE)));
        table.scalar("substr substring(text, int4, int4) text")
                .fast(
                        "CASE WHEN $2 < 0 AND $0 || $1 IS NOT NULL THEN " + EngineErrors.raise(Texts.negativeLength())
                                + " WHEN $1 >= 1 THEN substring($0, $1, $2) WHEN $1::BIGINT + $2 > 0 THEN left($0, $1 + $2 - 1) WHEN $1::BIGINT + $2 <= 0 THEN left($0, 0) END")
                .javaOfAll(new TextPart(a -> Utf8Spans.substring(a.whole(1), a.whole(2))));
        table.scalar("substring(text, text, text)").as("substring($1, similar_to_escape($2, $3))");
        table.scalar("left(text, int4) text")
                .fast("left($0, $1)")
                .javaOfAll(new TextPart(a -> Utf8Spans.left(a.whole(1))));
        // PostgreSQL's negation of the least integer overflows.
        table.scalar("right(text, int4) text")
                .both(
                        "right($0, CASE WHEN $1 = -2147483648 THEN 2147483647 ELSE $1 END)",
                        new TextPart(a -> Utf8Spans.right((int) a.whole(1))));
        table.scalar("overlay(text, text, int4)").as("overlay($1, $2, $3, length($2))");
        table.scalar("overlay(text, text, int4, int4) text")
                .java((String s, String part, Long from, Long count) -> Texts.overlay(s, part, from, count));
        table.scalar("split_part(text, text, int4) text")
                .javaOfAll(new TextPart(a -> Utf8Spans.splitPart(a.bytes(1), a.whole(2))));
        table.scalar("btrim(text)").as("rtrim(ltrim($1))");
        table.scalar("ltrim(text) text")
                .fast("ltrim($0, ' ')")
                .javaOfAll(new TextPart(_ -> Utf8Spans::withoutLeadingSpaces));
        table.scalar("rtrim(text) text")
                .fast("rtrim($0, ' ')")
                .javaOfAll(new TextPart(_ -> Utf8Spans::withoutTrailingSpaces));
        table.scalar("btrim(text, text) text")
                .sql("trim($0, $1)", (String text, String set) -> Texts.trimEnd(Texts.trimStart(text, set), set));
        table.scalar("ltrim(text, text) text").sql("ltrim($0, $1)", Texts::trimStart);
        table.scalar("rtrim(text, text) text").sql("rtrim($0, $1)", Texts::trimEnd);
    }

    private static void bytes(FunctionTable table) {
        table.scalar("length octet_length(bytea) int4")
                .both("CAST(octet_length($0) AS INTEGER)", a -> ValueText.bytes(a.text(0)).length);
        table.scalar("substr substring(bytea, int4)").as("substr($1, CASE WHEN $2 < 1 THEN 1 ELSE $2 END, length($1))");
        table.scalar("substr substring(bytea, int4, int4) bytea")
                .java((String data, Long from, Long count) -> ValueText.bytea(Utf8Spans.part(
                                new String(ValueText.bytes(data), StandardCharsets.ISO_8859_1),
                                Utf8Spans.substring(from, count))
                        .getBytes(StandardCharsets.ISO_8859_1)));
        table.scalar("||(bytea, bytea) bytea")
                .both("CAST($0 || $1 AS BLOB)", a -> a.text(0) + a.text(1).substring(2));
        table.scalar("convert_to(text, text) bytea")
                .java((String text, String encoding) -> ValueText.bytea(text.getBytes(utf8(encoding))));
        table.scalar("convert_from(bytea, name) text").java((String data, String encoding) -> {
            Charset charset = utf8(encoding);
            byte[] bytes = ValueText.bytes(data);
            if (!Utf8.isWellFormed(bytes) || Bytes.contains(bytes, (byte) 0)) {
                throw new PgException(
                        SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
            }
            return new String(bytes, charset);
        });
        table.scalar("md5(text) text").both("md5($0)", a -> md5(a.bytes(0)));
        table.scalar("md5(bytea) text").both("md5($0)", a -> md5(ValueText.bytes(a.text(0))));
        table.scalar("sha256(bytea) bytea")
                .java((String data) -> ValueText.bytea(
                        Hashing.sha256().hashBytes(ValueText.bytes(data)).asBytes()));
        table.scalar("encode(bytea, text) text").java((String data, String format) -> switch (Ascii.toLowerCase(
                format)) {
            case "hex" -> data.substring(2);
            case "base64" -> {
                byte[] bytes = ValueText.bytes(data);
                boolean endsLine = bytes.length > 0 && bytes.length % (BASE64_LINE / 4 * 3) == 0;
                yield Base64.getMimeEncoder(BASE64_LINE, new byte[] {'\n'}).encodeToString(bytes)
                        + (endsLine ? "\n" : "");
            }
            default -> throw PgException.unsupported("the encoding \"" + format + "\"");
        });
        table.scalar("decode(text, text) bytea").java((String text, String format) -> {
            try {
                return ValueText.bytea(
                        switch (Ascii.toLowerCase(format)) {
                            case "hex" -> Texts.fromHex(text);
                            case "base64" -> Texts.fromBase64(text);
                            default -> throw PgException.unsupported("the encoding \"" + format + "\"");
                        });
            } catch (IllegalArgumentException e) {
                throw new PgException(SqlState.INVALID_PARAMETER_VALUE, "invalid " + format + " data", e);
            }
        });
    }

    @SuppressWarnings("deprecation") // The query asks for this very hash.
    private static String md5(byte[] data) {
        return Hashing.md5().hashBytes(data).toString();
    }

    private static Charset utf8(String encoding) {
        if (!encoding.matches("(?i)utf-?8")) {
            throw PgException.unsupported("the encoding \"" + encoding + "\"");
        }
        return StandardCharsets.UTF_8;
    }

    private static List<Expr> printed(Site site, int first) {
        return site.arguments().stream()
                .skip(first)
                .map(each -> TextForms.print(site.functions(), each))
                .toList();
    }
}
