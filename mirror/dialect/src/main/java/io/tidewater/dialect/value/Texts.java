package io.tidewater.dialect.value;

import com.google.common.base.CharMatcher;
import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.math.LongMath;
import com.google.common.primitives.Bytes;
import io.tidewater.base.Work;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Quoting;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** String functions. Positions count code points from 1. */
public final class Texts {
    /** The engine's memory limit does not cover what Java builds. */
    private static final int MAX_LENGTH = 64 << 20;

    /** Words that may name a column but that PostgreSQL quotes all the same. */
    private static final Set<String> QUOTED_WORDS = Set.copyOf(Splitter.on(' ')
            .splitToList("between bigint bit boolean char character coalesce dec decimal exists extract float greatest"
                    + " grouping inout int integer interval least national nchar none normalize nullif numeric out overlay position precision real row"
                    + " setof smallint substring time timestamp treat trim values varchar"));

    private static final Pattern SPECIFIER = Pattern.compile("%(?:(\\d{1,9})\\$)?(-?)(\\d{0,8})(.?)", Pattern.DOTALL);

    private static final CharMatcher BLANKS = CharMatcher.anyOf(" \t\r\n");

    /** In a builder that has just grown, and in the string that is made of it. */
    static final int BYTES_PER_BUILT_CHARACTER = 4;

    private static final int SHORT_PART = 32;

    private Texts() {}

    public static int length(String text) {
        return text.codePointCount(0, text.length());
    }

    private static String slice(String text, long from, long to) {
        return Utf8Spans.part(text, Utf8Spans.slice(from, to));
    }

    public static String trimStart(String text, String characters) {
        int start = 0;
        while (start < text.length() && characters.indexOf(text.codePointAt(start)) >= 0) {
            Work.step(characters.length());
            start = text.offsetByCodePoints(start, 1);
        }
        return text.substring(start);
    }

    public static String trimEnd(String text, String characters) {
        int end = text.length();
        while (end > 0 && characters.indexOf(text.codePointBefore(end)) >= 0) {
            Work.step(characters.length());
            end = text.offsetByCodePoints(end, -1);
        }
        return text.substring(0, end);
    }

    public static String repeat(String text, long count) {
        checkLength(text.length() * count);
        Work.charge(Footprint.ofText(text.length() * count));
        return text.repeat((int) Math.max(count, 0));
    }

    private static String pad(String text, long length, boolean onLeft) {
        return Objects.requireNonNull(Utf8Spans.written(text, Utf8Spans.padding(length, new byte[] {' '}, onLeft)));
    }

    /** {@link String#indexOf} can take the product of the two lengths, and cannot be stopped. */
    private static int find(String text, String part, int from) {
        if (part.length() <= SHORT_PART) {
            return text.indexOf(part, from);
        }
        String start = part.substring(0, SHORT_PART);
        int at = text.indexOf(start, from);
        while (at >= 0 && !text.startsWith(part, at)) {
            Work.step(part.length());
            at = text.indexOf(start, at + 1);
        }
        return at;
    }

    public static String join(List<String> parts, String separator) {
        checkLength((long) separator.length() * parts.size());
        Work.charge(Footprint.ofText((long) separator.length() * parts.size()));
        return String.join(separator, parts);
    }

    public static UnaryOperator<String> translating(String from, String to) {
        Map<Integer, Integer> places = new HashMap<>();
        int[] sources = from.codePoints().toArray();
        for (int i = 0; i < sources.length; i++) {
            Work.charge(places.putIfAbsent(sources[i], i) == null ? 2 * Footprint.OBJECT : 0);
        }
        int[] targets = to.codePoints().toArray();
        return text -> {
            var out = new StringBuilder(text.length());
            text.codePoints().forEach(c -> {
                int index = places.getOrDefault(c, -1);
                if (index < targets.length) {
                    out.appendCodePoint(index < 0 ? c : targets[index]);
                }
            });
            return out.toString();
        };
    }

    public static List<String> split(String text, String separator) {
        if (text.isEmpty() || separator.isEmpty()) {
            return text.isEmpty() ? List.of() : List.of(text);
        }
        List<String> parts = new ArrayList<>();
        int start = 0;
        for (int end; (end = find(text, separator, start)) >= 0; start = end + separator.length()) {
            Work.charge(Footprint.OBJECT);
            parts.add(text.substring(start, end));
        }
        parts.add(text.substring(start));
        return parts;
    }

    public static List<String> characters(String text) {
        Work.charge((long) Footprint.OBJECT * text.length());
        return text.codePoints().mapToObj(Character::toString).toList();
    }

    public static String character(long code) {
        if (code <= 0 || code > Character.MAX_CODE_POINT || Character.getType((int) code) == Character.SURROGATE) {
            throw new PgException(SqlState.PROGRAM_LIMIT_EXCEEDED, "requested character not valid: " + code);
        }
        return Character.toString((int) code);
    }

    public static String quoteLiteral(String text) {
        return (text.contains("\\") ? "E" : "") + Quoting.literal(text.replace("\\", "\\\\"));
    }

    public static String format(String pattern, List<@Nullable String> arguments, boolean quoteAll) {
        var out = new StringBuilder();
        Matcher specifier = SPECIFIER.matcher(pattern);
        int next = 0;
        while (specifier.find()) {
            specifier.appendReplacement(out, "");
            if (specifier.group().equals("%%")) {
                out.append('%');
                continue;
            }
            next = specifier.group(1) == null ? next + 1 : Integer.parseInt(specifier.group(1));
            if (next < 1 || next > arguments.size()) {
                throw new PgException(SqlState.INVALID_PARAMETER_VALUE, "too few arguments for format()");
            }
            String text = formatted(specifier.group(4), arguments.get(next - 1), quoteAll);
            int width = Math.max(length(text), Integer.parseInt("0" + specifier.group(3)));
            Work.charge(BYTES_PER_BUILT_CHARACTER * (long) width);
            checkLength(
                    out.append(pad(text, width, specifier.group(2).isEmpty())).length());
        }
        return specifier.appendTail(out).toString();
    }

    private static String formatted(String type, @Nullable String value, boolean quoteAll) {
        return switch (type) {
            case "s" -> Objects.requireNonNullElse(value, "");
            case "L" -> value == null ? "NULL" : quoteLiteral(value);
            case "I" -> {
                if (value == null) {
                    throw new PgException(
                            SqlState.NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
                }
                yield quoteIdentifier(value, quoteAll);
            }
            case "*" -> throw PgException.unsupported("a width from an argument in format()");
            default ->
                throw new PgException(
                        SqlState.INVALID_PARAMETER_VALUE, "unrecognized format() type specifier \"" + type + "\"");
        };
    }

    public static void checkLength(long length) {
        if (length > MAX_LENGTH) {
            throw new PgException(SqlState.PROGRAM_LIMIT_EXCEEDED, "requested length too large");
        }
    }

    public static PgException negativeLength() {
        return new PgException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }

    public static String quoteIdentifier(String name, boolean always) {
        return always || QUOTED_WORDS.contains(name) ? Quoting.identifier(name) : Quoting.identifierIfNeeded(name);
    }

    /** In the largest unit of which there are at least ten. */
    public static String prettySize(long bytes) {
        List<String> units = List.of("bytes", "kB", "MB", "GB", "TB", "PB");
        for (int unit = 0; ; unit++) {
            long size = LongMath.divide(bytes, 1L << (10 * unit), RoundingMode.HALF_UP);
            if ((size > -10 * 1024 && size < 10 * 1024) || unit == units.size() - 1) {
                return size + " " + units.get(unit);
            }
        }
    }

    /** Blanks may stand between bytes. */
    public static byte[] fromHex(String text) {
        Work.charge((long) Footprint.OBJECT * BLANKS.countIn(text));
        return Bytes.concat(Splitter.on(BLANKS)
                .splitToStream(text)
                .map(HexFormat.of()::parseHex)
                .toArray(byte[][]::new));
    }

    public static byte[] fromBase64(String text) {
        String bare = BLANKS.removeFrom(text);
        Preconditions.checkArgument(bare.length() % 4 == 0, "invalid base64 end sequence");
        return Base64.getDecoder().decode(bare);
    }

    public static String overlay(String text, String part, long from, long count) {
        if (from <= 0) {
            throw negativeLength();
        }
        int rest = Math.toIntExact(from + count);
        return slice(text, 1, from) + part + slice(text, rest, Integer.MAX_VALUE);
    }
}
