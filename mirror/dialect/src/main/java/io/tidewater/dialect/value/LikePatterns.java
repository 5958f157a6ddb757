package io.tidewater.dialect.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.tidewater.base.Work;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Rewrites the patterns of LIKE and SIMILAR TO. */
public final class LikePatterns {
    private static final CharMatcher ANY = CharMatcher.is('%');
    private static final CharMatcher SPECIAL = CharMatcher.anyOf("%_\\");

    /** An escaped character, a bracket expression with no lone bracket in it, or any other character. */
    private static final Pattern SIMILAR_PART =
            Pattern.compile("\\\\.|\\[\\^?+(?:\\\\.|\\[:\\w+:]|[^\\[\\]\\\\])++]|.", Pattern.DOTALL);

    private LikePatterns() {}

    /** @param pattern {@linkplain #complete complete}, with a backslash as its escape */
    public static Utf8Spans.Reader matcher(String pattern) {
        if (ANY.matchesAnyOf(pattern) && SPECIAL.matchesNoneOf(ANY.removeFrom(pattern))) {
            byte[][] parts = Splitter.on(ANY)
                    .splitToStream(pattern)
                    .map(part -> part.getBytes(UTF_8))
                    .toArray(byte[][]::new);
            return (data, from, to) -> hasInTurn(parts, data, from, to) ? 1 : 0;
        }
        byte[] wanted = pattern.getBytes(UTF_8);
        return (data, from, to) -> matches(wanted, data, from, to) ? 1 : 0;
    }

    /** Whether the text starts with the first part, ends with the last, and has the others between them. */
    private static boolean hasInTurn(byte[][] parts, byte[] data, int from, int to) {
        byte[] last = parts[parts.length - 1];
        int at = from + parts[0].length;
        int end = to - last.length;
        if (at > end || !Utf8Spans.standsAt(parts[0], data, from) || !Utf8Spans.standsAt(last, data, end)) {
            return false;
        }
        for (int i = 1; i < parts.length - 1; i++) {
            int found = Utf8Spans.find(parts[i], data, at, end);
            if (found < 0) {
                return false;
            }
            at = found + parts[i].length;
        }
        return true;
    }

    private static boolean matches(byte[] wanted, byte[] data, int from, int to) {
        int next = 0;
        // Where the pattern goes on after its last %, and how much of the text that has taken.
        int afterAny = -1;
        int taken = from;
        for (int at = from; at < to; ) {
            boolean left = next < wanted.length;
            int literal = left && wanted[next] == '\\' ? next + 1 : next;
            if (left && wanted[next] == '%') {
                afterAny = ++next;
                taken = at;
                if (next == wanted.length) {
                    return true;
                }
            } else if (left && wanted[next] == '_') {
                next++;
                at = Utf8Spans.skip(1, data, at, to);
            } else if (left && wanted[literal] == data[at]) {
                next = literal + 1;
                at++;
            } else if (afterAny >= 0) {
                if (at - taken > Utf8Spans.SHORT) {
                    Work.step((long) at - taken);
                }
                next = afterAny;
                taken = Utf8Spans.skip(1, data, taken, to);
                at = taken;
            } else {
                return false;
            }
        }
        while (next < wanted.length && wanted[next] == '%') {
            next++;
        }
        return next == wanted.length;
    }

    /**
     * Whether the engine matches it in a time that the lengths bound. It tries each place for each {@code %} that has
     * more after it, so that every further one multiplies the time by the length of the text.
     */
    public static boolean isShallow(String pattern) {
        return ANY.countIn(ANY.collapseFrom(ANY.trimTrailingFrom(pattern), '%')) <= 1;
    }

    /** The pattern with a backslash as its escape. */
    public static String withBackslash(String pattern, String escape) {
        if (Texts.length(escape) > 1) {
            throw new PgException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string");
        }
        var out = new StringBuilder();
        boolean escaped = false;
        for (int c : pattern.codePoints().toArray()) {
            boolean escapes = !escaped && !escape.isEmpty() && c == escape.codePointAt(0);
            out.append(escapes ? "\\" : !escaped && c == '\\' ? "\\\\" : Character.toString(c));
            escaped = escapes;
        }
        return out.toString();
    }

    /** What every text that matches starts with. */
    public static String prefix(String pattern) {
        int end = SPECIAL.indexIn(pattern);
        return end < 0 ? pattern : pattern.substring(0, end);
    }

    /**
     * The regular expression that means what a pattern of SIMILAR TO does. It refuses a marker of a part, a last lone escape,
     * and brackets that PostgreSQL's releases may end at different places.
     */
    public static String similarToRegex(String pattern, String escape) {
        return SIMILAR_PART
                .matcher(withBackslash(pattern, escape))
                .results()
                .map(part -> switch (part.group()) {
                    case "%" -> ".*";
                    case "_" -> ".";
                    case "(" -> "(?:";
                    case ".", "^", "$" -> "\\" + part.group();
                    case "[", "\\", "\\\"" ->
                        throw PgException.unsupported("this use of a bracket or an escape in a SIMILAR pattern")
                                .withHint("Use a regular expression.");
                    default -> part.group();
                })
                .collect(Collectors.joining("", "^(?:", ")$"));
    }

    /** Whether PostgreSQL fails on a last lone escape depends on how far its matching gets. */
    public static String complete(String pattern) {
        if ((pattern.length() - CharMatcher.is('\\').trimTrailingFrom(pattern).length()) % 2 != 0) {
            throw PgException.unsupported("a LIKE pattern that ends with its escape character");
        }
        return pattern;
    }
}
