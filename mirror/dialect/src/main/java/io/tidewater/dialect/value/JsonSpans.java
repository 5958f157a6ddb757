package io.tidewater.dialect.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Work;
import io.tidewater.dialect.value.Utf8Spans.Reader;
import io.tidewater.dialect.value.Utf8Spans.Writer;
import io.tidewater.pgsql.PgException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the parts of valid JSON in UTF-8 where it lies. A finder gives a {@linkplain Utf8Spans#span span}, or {@link #NONE}. */
public final class JsonSpans {
    public static final long NONE = -1;

    private JsonSpans() {}

    /** @param unique whether no key occurs twice, as in a jsonb. Otherwise the last counts. */
    public static Reader member(String key, boolean unique) {
        byte[] wanted = key.getBytes(UTF_8);
        return (data, from, to) -> {
            long found = NONE;
            int at = afterBlanks(data, from);
            if (data[at] != '{') {
                return NONE;
            }
            at = afterBlanks(data, at + 1);
            while (data[at] == '"') {
                int plainEnd = Utf8Spans.findEither('"', '\\', data, at + 1, to);
                boolean plain = data[plainEnd] == '"';
                int afterKey = plain ? plainEnd + 1 : afterString(data, at, to);
                int start = afterBlanks(data, afterBlanks(data, afterKey) + 1);
                int end = afterValue(data, start, to);
                if (plain
                        ? plainEnd - at - 1 == wanted.length && Utf8Spans.standsAt(wanted, data, at + 1)
                        : key.equals(value(data, at, afterKey).text())) {
                    found = Utf8Spans.span(start, end);
                    if (unique) {
                        break;
                    }
                }
                at = nextAfter(data, end);
            }
            return found;
        };
    }

    /** A negative index counts from the end. */
    public static Reader element(long index) {
        return (data, from, to) -> {
            int open = afterBlanks(data, from);
            if (data[open] != '[') {
                return NONE;
            }
            long wanted = index;
            for (int at = afterBlanks(data, open + 1); index < 0 && data[at] != ']'; at = nextElement(data, at, to)) {
                wanted++;
            }
            for (int at = afterBlanks(data, open + 1); data[at] != ']'; at = nextElement(data, at, to)) {
                if (wanted-- == 0) {
                    return Utf8Spans.span(at, afterValue(data, at, to));
                }
            }
            return NONE;
        };
    }

    public static Reader path(List<? extends @Nullable Object> steps, boolean unique) {
        Reader[] finders =
                steps.stream().map(step -> step((String) step, unique)).toArray(Reader[]::new);
        return (data, from, to) -> {
            int start = afterBlanks(data, from);
            if (finders.length == 0 && start > from && data[start] != '{' && data[start] != '[') {
                throw PgException.unsupported("an empty path into a json scalar that starts with blanks");
            }
            long found = Utf8Spans.span(start, finders.length == 0 ? afterValue(data, start, to) : to);
            for (int i = 0; i < finders.length && found != NONE; i++) {
                if (i >= Utf8Spans.SHORT) {
                    Work.step((long) to - from);
                }
                found = finders[i].read(data, Utf8Spans.start(found), Utf8Spans.end(found));
            }
            return found;
        };
    }

    private static Reader step(@Nullable String step, boolean unique) {
        if (step == null) {
            return (_, _, _) -> NONE;
        }
        Reader member = member(step, unique);
        if (!step.matches("\\s*[+-]?\\d{1,18}")) {
            return member;
        }
        Reader element = element(Long.parseLong(step.strip()));
        return (data, from, to) -> (data[from] == '[' ? element : member).read(data, from, to);
    }

    /**
     * Writes what the finder finds.
     *
     * @param asText see {@link JsonValue#text}
     * @param binary whether it is a jsonb, which has no escapes that PostgreSQL could refuse
     */
    public static Writer extracting(Reader finder, boolean asText, boolean binary) {
        return (data, from, to, out) -> {
            if (!binary && hasEscape(data, from, to)) {
                var _ = value(data, from, to);
            }
            long found = finder.read(data, from, to);
            int start = Utf8Spans.start(found);
            int end = Utf8Spans.end(found);
            if (found == NONE || (asText && data[start] == 'n')) {
                return false;
            } else if (!asText || data[start] != '"') {
                out.append(data, start, end);
            } else if (hasEscape(data, start, end)) {
                out.append(
                        Objects.requireNonNull(value(data, start, end).text()).getBytes(UTF_8));
            } else {
                out.append(data, start + 1, end - 1);
            }
            return true;
        };
    }

    /** {@link JsonValue#require}, of a jsonb. */
    public static Writer requiring(String type) {
        return (data, from, to, out) -> {
            if (!JsonValue.typeBeginningWith(data[from]).equals(type)) {
                var _ = value(data, from, to).require(type);
            }
            out.append(data, from, to);
            return true;
        };
    }

    /** jsonb's {@code ?}: whether the key is one of an object's, or a string in an array, or the string itself. */
    public static Reader hasKey(String key) {
        Reader member = member(key, true);
        Reader holder = contains(new JsonValue(JsonValue.quote(key)));
        return (data, from, to) ->
                data[from] != '{' ? holder.read(data, from, to) : member.read(data, from, to) == NONE ? 0 : 1;
    }

    /** {@link JsonValue#contains}, which is asked only where the bytes leave a doubt. */
    public static Reader contains(JsonValue other) {
        if (!other.isObject()) {
            return (data, from, to) -> Work.briefly(() -> value(data, from, to).contains(other)) ? 1 : 0;
        }
        record Wanted(Reader finder, JsonValue value, byte[] json, boolean hasOneSpelling) {}
        List<Wanted> members = other.members().stream()
                .map(each -> new Wanted(
                        member(each.key(), true),
                        each.value(),
                        each.value().json().getBytes(UTF_8),
                        each.value().isScalar() && !each.value().type().equals("number")))
                .toList();
        return (data, from, to) -> {
            for (Wanted wanted : members) {
                long found = wanted.finder.read(data, from, to);
                int start = Utf8Spans.start(found);
                int end = Utf8Spans.end(found);
                if (found == NONE
                        || !(Arrays.equals(data, start, end, wanted.json, 0, wanted.json.length)
                                || (!wanted.hasOneSpelling
                                        && value(data, start, end).holdsBriefly(wanted.value)))) {
                    return 0;
                }
                Work.step((long) end - from);
            }
            return data[from] == '{' ? 1 : 0;
        };
    }

    static JsonValue value(byte[] data, int from, int to) {
        return JsonValue.parse(new String(data, from, to - from, UTF_8));
    }

    private static boolean hasEscape(byte[] data, int from, int to) {
        return Utf8Spans.findEither('\\', '\\', data, from, to) < to;
    }

    /** Something else must follow them. */
    private static int afterBlanks(byte[] data, int from) {
        int at = from;
        while (isBlank(data[at])) {
            at++;
        }
        return at;
    }

    private static boolean isBlank(byte next) {
        return Byte.toUnsignedInt(next) <= ' ';
    }

    /** Or the closing bracket. */
    private static int nextElement(byte[] data, int start, int to) {
        return nextAfter(data, afterValue(data, start, to));
    }

    private static int nextAfter(byte[] data, int endOfValue) {
        int at = afterBlanks(data, endOfValue);
        return data[at] == ',' ? afterBlanks(data, at + 1) : at;
    }

    private static int afterString(byte[] data, int quote, int to) {
        int at = Utf8Spans.findEither('"', '\\', data, quote + 1, to);
        while (data[at] != '"') {
            at = Utf8Spans.findEither('"', '\\', data, at + 2, to);
        }
        return at + 1;
    }

    private static int afterValue(byte[] data, int start, int to) {
        int at = start;
        if (data[start] == '"') {
            return afterString(data, start, to);
        } else if (data[start] != '{' && data[start] != '[') {
            while (at < to && data[at] != ',' && data[at] != '}' && data[at] != ']' && !isBlank(data[at])) {
                at++;
            }
            return at;
        }
        int depth = 0;
        do {
            byte next = data[at];
            depth += next == '{' || next == '[' ? 1 : next == '}' || next == ']' ? -1 : 0;
            at = next == '"' ? afterString(data, at, to) : at + 1;
        } while (depth > 0);
        return at;
    }
}
