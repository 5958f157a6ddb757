package io.tidewater.dialect.value;

import io.tidewater.base.Work;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changed copies of JSON values, as text that is yet to be put in jsonb's normal form. */
public final class JsonEdits {
    private static final String INDENT = "    ";

    private JsonEdits() {}

    /** Two objects merge, and anything else joins as arrays. */
    public static String concat(JsonValue first, JsonValue second) {
        if (first.isObject() && second.isObject()) {
            return object(Stream.concat(first.members().stream(), second.members().stream()));
        }
        return array(
                Stream.of(first, second).flatMap(each -> each.isArray() ? each.elements().stream() : Stream.of(each)));
    }

    /** Without some keys, or without the strings that equal them. */
    public static String without(JsonValue value, List<@Nullable String> keys) {
        Set<@Nullable String> unwanted = new HashSet<>(keys);
        return value.isObject()
                ? object(value.members().stream().filter(member -> !unwanted.contains(member.key())))
                : array(value.require("array").elements().stream()
                        .filter(element -> !element.type().equals("string") || !unwanted.contains(element.text())));
    }

    /** A jsonb's text, with the keys of each object in this order. */
    public static String sorted(JsonValue value, Comparator<String> order) {
        if (value.isScalar() || SourceEncoding.isAscii(value.json())) {
            return value.json();
        }
        return value.isArray()
                ? value.elements().stream()
                        .map(element -> sorted(element, order))
                        .collect(Collectors.joining(", ", "[", "]"))
                : value.members().stream()
                        .sorted(Comparator.comparing(JsonValue.Member::key, order))
                        .map(member -> JsonValue.quote(member.key()) + ": " + sorted(member.value(), order))
                        .collect(Collectors.joining(", ", "{", "}"));
    }

    /** Without the members that are null, and without spaces. */
    public static String withoutNulls(JsonValue value) {
        if (value.isScalar()) {
            return value.type().equals("string") ? JsonValue.quote(Objects.requireNonNull(value.text())) : value.json();
        }
        return value.isArray()
                ? array(value.elements().stream().map(element -> new JsonValue(withoutNulls(element))))
                : object(value.members().stream()
                        .filter(member -> !member.value().type().equals("null"))
                        .map(member ->
                                new JsonValue.Member(member.key(), new JsonValue(withoutNulls(member.value())))));
    }

    /**
     * With another value at the end of a path.
     *
     * @param replacement null to remove what is there
     * @param create whether the last step may lead to something new
     */
    public static String set(
            JsonValue value, List<@Nullable String> path, @Nullable JsonValue replacement, boolean create) {
        if (value.isScalar()) {
            throw new PgException(SqlState.INVALID_PARAMETER_VALUE, "cannot change a path in a scalar");
        }
        boolean empty = value.members().isEmpty() && value.elements().isEmpty();
        return path.isEmpty() || (empty && !create)
                ? value.json()
                : Objects.requireNonNull(replaced(value, path, replacement, create))
                        .json();
    }

    private static @Nullable JsonValue replaced(
            JsonValue value, List<@Nullable String> path, @Nullable JsonValue replacement, boolean create) {
        if (path.isEmpty()) {
            return replacement;
        }
        String step = path.getFirst();
        List<@Nullable String> rest = path.subList(1, path.size());
        JsonValue added = create && rest.isEmpty() ? replacement : null;
        if (step == null) {
            throw new PgException(SqlState.NULL_VALUE_NOT_ALLOWED, "a path element is null");
        } else if (value.isScalar()) {
            return value;
        } else if (value.isObject()) {
            Optional<JsonValue> old = value.member(step);
            JsonValue changed = old.isPresent() ? replaced(old.get(), rest, replacement, create) : added;
            return new JsonValue(object(Stream.concat(
                    value.members().stream().filter(member -> !member.key().equals(step)),
                    Stream.ofNullable(changed).map(it -> new JsonValue.Member(step, it)))));
        }
        List<@Nullable JsonValue> elements = new ArrayList<>(value.elements());
        long index = (Long) ValueText.parse(step, SqlType.INT4, ZoneOffset.UTC);
        long at = index < 0 ? elements.size() + index : index;
        if (at >= 0 && at < elements.size()) {
            elements.set((int) at, replaced(value.elements().get((int) at), rest, replacement, create));
        } else {
            elements.add(at < 0 ? 0 : elements.size(), added);
        }
        return new JsonValue(array(elements.stream().filter(Objects::nonNull)));
    }

    public static String pretty(JsonValue value) {
        return pretty(value, "\n");
    }

    private static String pretty(JsonValue value, String lineStart) {
        if (value.isScalar()) {
            return value.json();
        }
        long heldBefore = Work.heldBytes();
        String inner = lineStart + INDENT;
        Stream<String> lines = value.isArray()
                ? value.elements().stream().map(element -> pretty(element, inner))
                : value.members().stream()
                        .map(member -> JsonValue.quote(member.key()) + ": " + pretty(member.value(), inner));
        String text = lines.map(line -> indented(inner, line))
                .collect(Collectors.joining(
                        ",", value.isArray() ? "[" : "{", lineStart + (value.isArray() ? "]" : "}")));
        Texts.checkLength(text.length());
        Work.backTo(heldBefore);
        return text;
    }

    private static String indented(String lineStart, String line) {
        Work.charge(Footprint.ofText((long) lineStart.length() + line.length()));
        return lineStart + line;
    }

    private static String object(Stream<JsonValue.Member> members) {
        return members.map(member ->
                        JsonValue.quote(member.key()) + ":" + member.value().json())
                .collect(Collectors.joining(",", "{", "}"));
    }

    private static String array(Stream<JsonValue> elements) {
        return elements.map(JsonValue::json).collect(Collectors.joining(",", "[", "]"));
    }
}
