package io.tidewater.pgsql.codec;

import com.google.common.base.Ascii;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads one array literal, and hands on each element as it comes. */
final class ArrayParser {
    private static final Pattern BOUNDS = Pattern.compile("\\s*\\[(?:([+-]?\\d{1,9}):)?([+-]?\\d{1,9})]");

    private final String text;
    private final char delimiter;
    private final Consumer<@Nullable String> elements;
    private final int[] lengths = new int[PgArray.MAX_DIMENSIONS];
    private int elementDepth = -1;
    private int at;

    ArrayParser(String text, char delimiter, Consumer<@Nullable String> elements) {
        this.elements = elements;
        this.text = text;
        this.delimiter = delimiter;
    }

    List<PgArray.Dimension> parse() {
        List<PgArray.Dimension> declared = new ArrayList<>();
        Matcher bounds = BOUNDS.matcher(text);
        while (bounds.region(at, text.length()).lookingAt()) {
            int lower = bounds.group(1) == null ? 1 : Integer.parseInt(bounds.group(1));
            declared.add(new PgArray.Dimension(Integer.parseInt(bounds.group(2)) - lower + 1, lower));
            at = bounds.end();
        }
        require((declared.isEmpty() || accept('=')) && accept('{'));
        if (!accept('}')) {
            readLevel(0);
        }
        skipSpaces();
        require(at == text.length() && (declared.isEmpty() || declared.size() == elementDepth + 1));
        List<PgArray.Dimension> dimensions = new ArrayList<>();
        for (int depth = 0; depth <= elementDepth; depth++) {
            dimensions.add(declared.isEmpty() ? new PgArray.Dimension(lengths[depth], 1) : declared.get(depth));
            require(dimensions.getLast().length() == lengths[depth]);
        }
        return dimensions;
    }

    private void readLevel(int depth) {
        require(depth < lengths.length);
        int length = 0;
        do {
            if (accept('{')) {
                readLevel(depth + 1);
            } else {
                require(elementDepth < 0 || elementDepth == depth);
                elementDepth = depth;
                elements.accept(accept('"') ? quoted() : unquoted());
            }
            length++;
        } while (accept(delimiter));
        require(accept('}') && (lengths[depth] == 0 || lengths[depth] == length));
        lengths[depth] = length;
    }

    private String quoted() {
        var element = new StringBuilder();
        for (char c = next(); c != '"'; c = next()) {
            element.append(c == '\\' ? next() : c);
        }
        return element.toString();
    }

    private @Nullable String unquoted() {
        var element = new StringBuilder();
        int kept = 0;
        boolean escaped = false;
        for (char c = next(); c != delimiter && c != '}'; c = next()) {
            require(c != '{' && c != '"');
            escaped |= c == '\\';
            element.append(c == '\\' ? next() : c);
            kept = Strings.isSpace(c) ? kept : element.length();
        }
        at--;
        require(kept > 0);
        String value = element.substring(0, kept);
        return !escaped && Ascii.equalsIgnoreCase(value, "null") ? null : value;
    }

    private char next() {
        require(at < text.length());
        return text.charAt(at++);
    }

    private boolean accept(char c) {
        skipSpaces();
        boolean matches = at < text.length() && text.charAt(at) == c;
        at += matches ? 1 : 0;
        return matches;
    }

    private void skipSpaces() {
        while (at < text.length() && Strings.isSpace(text.charAt(at))) {
            at++;
        }
    }

    private void require(boolean condition) {
        if (!condition) {
            throw new PgException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "malformed array literal: \"" + Ascii.truncate(text, 200, "...") + "\"");
        }
    }
}
