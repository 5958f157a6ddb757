package io.tidewater.dialect.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.tidewater.base.Work;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Valid JSON, kept as its text. PostgreSQL hands out the parts of a json value as they were written, and those of a
 * jsonb's text are in its normal form already, so one way of slicing serves both.
 */
public record JsonValue(String json) {
    private static final String ESCAPED = "\"\\\b\f\n\r\t/";
    private static final String ESCAPES = "\"\\bfnrt/";

    public record Member(String key, JsonValue value) {}

    public static JsonValue parse(String json) {
        if (json.contains("\\u0000") && json.replace("\\\\", "").contains("\\u0000")) {
            throw PgException.unsupported("looking into JSON that holds \\u0000");
        }
        return new JsonValue(json.strip());
    }

    public static String quote(String text) {
        var out = new StringBuilder("\"");
        text.chars().forEach(c -> {
            int escape = c == '/' ? -1 : ESCAPED.indexOf(c);
            if (escape >= 0) {
                out.append('\\').append(ESCAPES.charAt(escape));
            } else if (c < ' ') {
                Work.charge(Texts.BYTES_PER_BUILT_CHARACTER * 6L);
                out.append("\\u%04x".formatted(c));
            } else {
                out.append((char) c);
            }
        });
        return out.append('"').toString();
    }

    /** As {@code json_typeof} names it. */
    public String type() {
        return typeBeginningWith(json.charAt(0));
    }

    static String typeBeginningWith(int first) {
        return switch (first) {
            case '{' -> "object";
            case '[' -> "array";
            case '"' -> "string";
            case 't', 'f' -> "boolean";
            case 'n' -> "null";
            default -> "number";
        };
    }

    public boolean isObject() {
        return json.charAt(0) == '{';
    }

    public boolean isArray() {
        return json.charAt(0) == '[';
    }

    public boolean isScalar() {
        return !isObject() && !isArray();
    }

    /** This value, if it has the type. */
    public JsonValue require(String type) {
        if (!type().equals(type)) {
            throw new PgException(
                    SqlState.INVALID_PARAMETER_VALUE, "expected a JSON " + type + ", not a JSON " + type());
        }
        return this;
    }

    /** A string's content, nothing for JSON's null, and any other value's JSON. */
    public @Nullable String text() {
        return json.charAt(0) == '"' ? unquoted() : json.equals("null") ? null : json;
    }

    /** Empty unless this is an array. */
    public List<JsonValue> elements() {
        return isArray() ? parts() : List.of();
    }

    /** Empty unless this is an object. */
    public List<Member> members() {
        return isObject()
                ? Lists.partition(parts(), 2).stream()
                        .map(pair -> new Member(pair.getFirst().unquoted(), pair.getLast()))
                        .toList()
                : List.of();
    }

    /** Of equal keys the last counts. */
    public Optional<JsonValue> member(String key) {
        byte[] bytes = json.getBytes(UTF_8);
        Work.step(bytes.length);
        long found = JsonSpans.member(key, false).read(bytes, 0, bytes.length);
        return found == JsonSpans.NONE
                ? Optional.empty()
                : Optional.of(JsonSpans.value(bytes, Utf8Spans.start(found), Utf8Spans.end(found)));
    }

    /** See {@link JsonSpans#hasKey}. */
    public boolean hasKey(String key) {
        byte[] bytes = json.getBytes(UTF_8);
        Work.step(bytes.length);
        return JsonSpans.hasKey(key).read(bytes, 0, bytes.length) != 0;
    }

    /** jsonb's {@code @>}. At the top an array also contains each of its scalars. */
    public boolean contains(JsonValue other) {
        return (isArray() && other.isScalar()) ? holds(new JsonValue("[" + other.json + "]")) : holds(other);
    }

    boolean holdsBriefly(JsonValue other) {
        Work.step(json.length());
        return Work.briefly(() -> holds(other));
    }

    private boolean holds(JsonValue other) {
        if (isObject() && other.isObject()) {
            return other.members().stream()
                    .allMatch(wanted -> member(wanted.key)
                            .filter(value -> value.holdsBriefly(wanted.value))
                            .isPresent());
        }
        if (isArray() && other.isArray()) {
            List<JsonValue> elements = elements();
            return other.elements().stream()
                    .allMatch(wanted -> elements.stream().anyMatch(element -> element.holdsBriefly(wanted)));
        }
        return type().equals(other.type()) && key().equals(other.key());
    }

    /** Text that is equal for equal jsonb values, whose numbers may differ in scale. */
    public String key() {
        if (isObject() || isArray()) {
            return parts().stream().map(JsonValue::key).collect(Collectors.joining(",", json.substring(0, 1), ")"));
        }
        return type().equals("number")
                ? new BigDecimal(json).stripTrailingZeros().toString()
                : json;
    }

    /** Text whose byte order is jsonb's order: by type, then by size, then part by part. */
    public String orderKey(UnaryOperator<String> stringKey) {
        return json.equals("[]") ? "" : nestedOrderKey(stringKey);
    }

    private String nestedOrderKey(UnaryOperator<String> stringKey) {
        return switch (type()) {
            case "null" -> "1";
            case "string" -> "2" + stringKey.apply(unquoted()).replace("\1", "\1\2") + "\1\1";
            case "number" -> "3" + Numerics.key(new BigDecimal(json)) + "\1";
            case "boolean" -> "4" + json;
            default -> {
                List<JsonValue> parts = parts();
                yield parts.stream()
                        .map(part -> part.nestedOrderKey(stringKey))
                        .collect(Collectors.joining("", "%d%010d".formatted(isArray() ? 5 : 6, parts.size()), ""));
            }
        };
    }

    /** The values between the brackets, with an object's keys among them. */
    private List<JsonValue> parts() {
        List<JsonValue> parts = new ArrayList<>();
        for (int start = 1; start < json.length(); ) {
            int end = endOfPart(start);
            Work.charge(Footprint.OBJECT + Footprint.ofText(end - start));
            String part = json.substring(start, end);
            if (!part.isBlank()) {
                parts.add(parse(part));
            }
            start = end + 1;
        }
        return parts;
    }

    /** The place of the comma, colon or bracket that ends a part. */
    private int endOfPart(int start) {
        int depth = 0;
        for (int at = start; ; at++) {
            char c = json.charAt(at);
            if (c == '"') {
                for (at++; json.charAt(at) != '"'; at++) {
                    at += json.charAt(at) == '\\' ? 1 : 0;
                }
            } else if (c == '{' || c == '[') {
                depth++;
            } else if ((c == '}' || c == ']') ? --depth < 0 : (depth == 0 && (c == ',' || c == ':'))) {
                return at;
            }
        }
    }

    private String unquoted() {
        if (json.indexOf('\\') < 0) {
            return json.substring(1, json.length() - 1);
        }
        var out = new StringBuilder();
        for (int at = 1; at < json.length() - 1; at++) {
            char c = json.charAt(at);
            if (c != '\\') {
                out.append(c);
            } else if (json.charAt(++at) == 'u') {
                out.append((char) Integer.parseInt(json, at + 1, at + 5, 16));
                at += 4;
            } else {
                out.append(ESCAPED.charAt(ESCAPES.indexOf(json.charAt(at))));
            }
        }
        if (out.codePoints().anyMatch(c -> c == 0 || Character.getType(c) == Character.SURROGATE)) {
            throw new PgException(SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence");
        }
        return out.toString();
    }
}
