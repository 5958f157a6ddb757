package io.tidewater.pgsql.codec;

import com.google.common.base.Ascii;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A range, with each bound as text and null for none. */
public record PgRange(
        boolean empty,
        @Nullable String lower,
        boolean includesLower,
        @Nullable String upper,
        boolean includesUpper) {
    public static final PgRange EMPTY = new PgRange(true, null, false, null, false);

    private static final Pattern FORM =
            Pattern.compile("([\\[(])(\"[^\"\\\\]+\"|[^\",\\\\]*),(\"[^\"\\\\]+\"|[^\",\\\\]*)([])])");

    public PgRange {
        includesLower &= lower != null;
        includesUpper &= upper != null;
    }

    /** Reads a literal of numbers, dates or times, without looking into its bounds. */
    public static PgRange parse(String text) {
        Matcher parts = FORM.matcher(text.strip());
        if (Ascii.equalsIgnoreCase(text.strip(), "empty")) {
            return EMPTY;
        } else if (!parts.matches()) {
            throw new PgException(SqlState.INVALID_TEXT_REPRESENTATION, "malformed range literal: \"" + text + "\"");
        }
        return new PgRange(
                false,
                unquoted(parts.group(2)),
                parts.group(1).equals("["),
                unquoted(parts.group(3)),
                parts.group(4).equals("]"));
    }

    private static @Nullable String unquoted(String bound) {
        return bound.isEmpty() ? null : bound.replace("\"", "");
    }

    private static String quoted(@Nullable String bound) {
        if (bound == null) {
            return "";
        }
        return bound.contains(" ") ? '"' + bound + '"' : bound;
    }

    @Override
    public String toString() {
        return empty
                ? "empty"
                : (includesLower ? "[" : "(") + quoted(lower) + "," + quoted(upper) + (includesUpper ? "]" : ")");
    }

    void writeBinary(Consumer<String> writeBound, Buffer out) {
        out.put(
                empty
                        ? 1
                        : (includesLower ? 2 : 0)
                                | (includesUpper ? 4 : 0)
                                | (lower == null ? 8 : 0)
                                | (upper == null ? 16 : 0));
        Stream.of(lower, upper).filter(Objects::nonNull).forEach(bound -> out.putSized(() -> writeBound.accept(bound)));
    }
}
