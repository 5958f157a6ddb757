package io.tidewater.dialect.value;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidewater.dialect.collation.Collation;
import io.tidewater.pgwire.PgException;
import io.tidewater.pgwire.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A PostgreSQL regular expression with its flags. */
public final class Regex {
    /** Java backtracks, and the engine cannot cancel a call into Java, so each call may read only so much. */
    private static final long MIN_STEPS = 5_000_000;

    private static final long STEPS_PER_CHAR = 100;
    private static final Pattern GROUP_REFERENCE = Pattern.compile("\\\\[1-9]");
    /** A function that is built on another adds a second one. */
    private static final Pattern DIRECTORS = Pattern.compile("\\*{3}(\\p{XDigit}+):(?:\\*{3}\\1:)*");

    private static final LoadingCache<List<String>, Regex> COMPILED = Caffeine.newBuilder()
            .maximumSize(200)
            .executor(Runnable::run)
            .build(key -> new Regex(key.getFirst(), key.getLast()));

    private final Collation collation;
    private final RegexSyntax syntax;
    private final Pattern pattern;
    private final boolean global;
    private final boolean unclearExtent;
    private final @Nullable String unclearGroups;

    private Regex(String directed, String flags) {
        Matcher directors = DIRECTORS.matcher(directed);
        Optional<Collation> named = directors.lookingAt() ? Collation.find(directors.group(1)) : Optional.empty();
        String source = named.isPresent() ? directed.substring(directors.end()) : directed;
        collation = named.orElse(Collation.BUILT_IN);
        if (!flags.matches("[gicnm]*") || (flags.contains("c") && flags.contains("i"))) {
            throw PgException.unsupported("the regular expression options \"" + flags + "\"");
        }
        boolean embedded = source.startsWith("(?i)");

        syntax = new RegexSyntax(
                source.substring(embedded ? 4 : 0),
                flags.contains("n") || flags.contains("m"),
                embedded || flags.contains("i"),
                collation);
        global = flags.contains("g");
        try {
            pattern = Pattern.compile(syntax.java(), Pattern.DOTALL);
        } catch (PatternSyntaxException e) {
            throw RegexSyntax.invalid(e.getDescription());
        }
        unclearExtent = syntax.hasUnclearExtent();
        unclearGroups = findUnclearGroups();
    }

    public static Regex of(String source, String flags) {
        return COMPILED.get(List.of(source, flags));
    }

    /** What to put before a pattern so that its classes and cases are a collation's. */
    public static String director(Collation collation) {
        return "***" + collation.fingerprint() + ":";
    }

    public boolean isFoundIn(String text) {
        collation.require(syntax.classes(), text);
        return guarded(() -> pattern.matcher(new Metered(text)).find());
    }

    /** For the first match, or with the flag g for each: its groups, or all of it if it has none. */
    public List<List<@Nullable String>> captures(String text) {
        requireClearGroups();
        return matches(text, global).stream()
                .map(match -> {
                    List<@Nullable String> groups = new ArrayList<>();
                    IntStream.rangeClosed(Math.min(1, match.groupCount()), match.groupCount())
                            .forEach(i -> groups.add(match.group(i)));
                    return groups;
                })
                .toList();
    }

    /** The n-th match from the character at {@code start}, both counted from 1. */
    public Optional<MatchResult> match(String text, long start, long n) {
        if (start < 1 || n < 1) {
            throw new PgException(SqlState.INVALID_PARAMETER_VALUE, "a position or count must be at least 1");
        }
        return start - 1 > text.codePointCount(0, text.length())
                ? Optional.empty()
                : matches(text, text.offsetByCodePoints(0, (int) start - 1), n > 1).stream()
                        .skip(n - 1)
                        .findFirst();
    }

    public int count(String text) {
        return matches(text, true).size();
    }

    public String replace(String text, String replacement) {
        var out = new StringBuilder();
        int copied = 0;
        if (GROUP_REFERENCE.matcher(replacement).find()) {
            requireClearGroups();
        }
        for (MatchResult match : matches(text, global)) {
            out.append(text, copied, match.start());
            expand(replacement, match, out);
            Texts.checkLength(out.length());
            copied = match.end();
        }
        return out.append(text, copied, text.length()).toString();
    }

    /** Empty matches at either end, or right after another match, do not split. */
    public List<String> split(String text) {
        List<String> parts = new ArrayList<>();
        int from = 0;
        for (MatchResult match : matches(text, true)) {
            if (match.start() < text.length() && match.end() > from) {
                parts.add(text.substring(from, match.start()));
                from = match.end();
            }
        }
        parts.add(text.substring(from));
        return parts;
    }

    private void requireClearGroups() {
        if (unclearGroups != null) {
            throw PgException.unsupported("extracting " + unclearGroups);
        }
    }

    private @Nullable String findUnclearGroups() {
        if (pattern.matcher("").groupCount() == 0) {
            return null;
        } else if (syntax.repeatsCaptures()) {
            return "a group that repeats and whose length varies";
        }
        return syntax.hasUnclearGroups() || syntax.letsRunSpoilWord()
                ? "groups with alternatives that may overlap"
                : null;
    }

    private static void expand(String replacement, MatchResult match, StringBuilder out) {
        for (int at = 0; at < replacement.length(); at++) {
            char c = replacement.charAt(at);
            int reference = c == '\\' && at + 1 < replacement.length()
                    ? "&123456789\\".indexOf(replacement.charAt(at + 1))
                    : -1;
            if (reference < 0 || reference > 9) {
                out.append(c);
            } else if (reference <= match.groupCount() && match.group(reference) != null) {
                out.append(match.group(reference));
            }
            at += reference < 0 ? 0 : 1;
        }
    }

    private List<MatchResult> matches(String text, boolean all) {
        return matches(text, 0, all);
    }

    private List<MatchResult> matches(String text, int start, boolean all) {
        collation.require(syntax.classes(), text);
        if (unclearExtent) {
            throw PgException.unsupported("extracting with a regular expression that is both greedy and non-greedy");
        }
        return guarded(() -> {
            List<MatchResult> matches = new ArrayList<>();
            Matcher matcher = pattern.matcher(new Metered(text))
                    .useTransparentBounds(true)
                    .useAnchoringBounds(false);
            int from = start;
            while (from <= text.length() && (all || matches.isEmpty()) && matcher.find(from)) {
                MatchResult match = syntax.canRunLong() ? shortest(matcher, text) : longest(matcher, text);
                matches.add(match);
                int end = match.end();
                from = end > match.start() ? end : after(text, end);
            }
            return matches;
        });
    }

    private static MatchResult shortest(Matcher matcher, String text) {
        MatchResult first = matcher.toMatchResult();
        for (int end = first.start(); end < first.end(); end = after(text, end)) {
            if (matcher.region(first.start(), end).matches()) {
                return matcher.toMatchResult();
            }
        }
        return first;
    }

    @SuppressWarnings("JdkObsolete") // Only hitEnd says that no longer region can match.
    private MatchResult longest(Matcher matcher, String text) {
        MatchResult first = matcher.toMatchResult();
        MatchResult longest = first;
        for (int end = after(text, first.end());
                syntax.canFallShort() && end <= text.length();
                end = after(text, end)) {
            if (matcher.region(first.start(), end).matches()) {
                longest = matcher.toMatchResult();
            } else if (!matcher.hitEnd()) {
                break;
            }
        }
        return longest;
    }

    /** A match must not end between the halves of a surrogate pair. */
    private static int after(String text, int index) {
        return index + (index < text.length() ? Character.charCount(text.codePointAt(index)) : 1);
    }

    private static <T> T guarded(Supplier<T> search) {
        try {
            return search.get();
        } catch (StackOverflowError _) {
            throw tooComplex();
        }
    }

    private static PgException tooComplex() {
        return new PgException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the regular expression is too complex for this text");
    }

    /** Text that can be read only so often. */
    private static final class Metered implements CharSequence {
        private final String text;
        private long steps;

        Metered(String text) {
            this.text = text;
            this.steps = MIN_STEPS + STEPS_PER_CHAR * text.length();
        }

        @Override
        public char charAt(int index) {
            if (--steps < 0) {
                throw tooComplex();
            }
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.substring(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }
}
