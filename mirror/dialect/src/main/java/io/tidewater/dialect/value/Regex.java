package io.tidewater.dialect.value;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.tidewater.base.Work;
import io.tidewater.dialect.collation.Collation;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A PostgreSQL regular expression with its flags. */
public final class Regex {
    static final int BYTES_PER_COMPILED_CHARACTER = 16;

    /** Java backtracks where PostgreSQL does not, so each call may read only so much. */
    private static final long MIN_STEPS = 5_000_000;

    private static final long STEPS_PER_CHAR = 100;
    private static final long STEPS_BETWEEN_CHECKS = 1 << 10;
    private static final Pattern GROUP_REFERENCE = Pattern.compile("\\\\[1-9]");
    /** A function that is built on another adds a second one. */
    private static final Pattern DIRECTORS = Pattern.compile("\\*{3}(\\p{XDigit}+):(?:\\*{3}\\1:)*");

    private static final Cache<List<String>, Regex> COMPILED = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 64)
            .<List<String>, Regex>weigher((_, regex) -> Ints.saturatedCast(4096
                    + (long) Regex.BYTES_PER_COMPILED_CHARACTER
                            * regex.pattern.pattern().length()))
            .executor(Runnable::run)
            .build();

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
        List<String> key = List.of(source, flags);
        Regex regex = COMPILED.getIfPresent(key);
        if (regex == null) {
            // Not within the cache, where others would wait for it and could not be stopped.
            regex = new Regex(source, flags);
            COMPILED.put(key, regex);
        }
        return regex;
    }

    /** What to put before a pattern so that its classes and cases are a collation's. */
    public static String director(Collation collation) {
        return "***" + collation.fingerprint() + ":";
    }

    public boolean isFoundIn(String text) {
        collation.require(syntax.classes(), text);
        return guarded(() ->
                pattern.matcher(new Metered(text)).useTransparentBounds(true).find());
    }

    /** For the first match, or with the flag g for each: its groups, or all of it if it has none. */
    public List<List<@Nullable String>> captures(String text) {
        requireClearGroups();
        return matches(text, 0, global)
                .map(match -> {
                    List<@Nullable String> groups = new ArrayList<>();
                    for (int i = Math.min(1, match.groupCount()); i <= match.groupCount(); i++) {
                        Work.charge(2 * Footprint.ofText(match.end(i) - match.start(i)));
                        groups.add(match.group(i));
                    }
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
                : matches(text, text.offsetByCodePoints(0, (int) start - 1), n > 1)
                        .skip(n - 1)
                        .findFirst();
    }

    public int count(String text) {
        return (int) matches(text, 0, true).count();
    }

    public String replace(String text, String replacement) {
        var out = new StringBuilder();
        int copied = 0;
        if (GROUP_REFERENCE.matcher(replacement).find()) {
            requireClearGroups();
        }
        for (MatchResult match : (Iterable<MatchResult>) matches(text, 0, global)::iterator) {
            out.append(text, copied, match.start());
            expand(replacement, match, out);
            copied = match.end();
        }
        return out.append(text, copied, text.length()).toString();
    }

    /** Empty matches at either end, or right after another match, do not split. */
    public List<String> split(String text) {
        List<String> parts = new ArrayList<>();
        int from = 0;
        for (MatchResult match : (Iterable<MatchResult>) matches(text, 0, true)::iterator) {
            if (match.start() < text.length() && match.end() > from) {
                Work.charge(Footprint.OBJECT);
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
            int before = out.length();
            if (reference < 0 || reference > 9) {
                out.append(c);
            } else if (reference <= match.groupCount() && match.group(reference) != null) {
                out.append(match.group(reference));
            }
            Texts.checkLength(out.length());
            Work.charge((long) Texts.BYTES_PER_BUILT_CHARACTER * (out.length() - before));
            at += reference < 0 ? 0 : 1;
        }
    }

    /** Each is found only when it is asked for. */
    private Stream<MatchResult> matches(String text, int start, boolean all) {
        collation.require(syntax.classes(), text);
        if (unclearExtent) {
            throw PgException.unsupported("extracting with a regular expression that is both greedy and non-greedy");
        }
        Matcher matcher =
                pattern.matcher(new Metered(text)).useTransparentBounds(true).useAnchoringBounds(false);
        return Stream.iterate(
                        find(matcher, text, start),
                        Optional::isPresent,
                        last -> last.filter(_ -> all)
                                .flatMap(match -> find(
                                        matcher,
                                        text,
                                        match.end() > match.start() ? match.end() : after(text, match.end()))))
                .map(Optional::orElseThrow);
    }

    private Optional<MatchResult> find(Matcher matcher, String text, int from) {
        return guarded(() -> from <= text.length() && matcher.find(from)
                ? Optional.of(syntax.canRunLong() ? shortest(matcher, text) : longest(matcher, text))
                : Optional.empty());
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
        private long reads;
        private long probes;

        Metered(String text) {
            this.text = text;
            reads = MIN_STEPS + STEPS_PER_CHAR * text.length();
            probes = 4 * reads;
        }

        @Override
        public char charAt(int index) {
            note(--reads);
            return text.charAt(index);
        }

        @Override
        public int length() {
            note(--probes);
            return text.length();
        }

        private static void note(long left) {
            if (left < 0) {
                throw tooComplex();
            } else if (left % STEPS_BETWEEN_CHECKS == 0) {
                Work.step(STEPS_BETWEEN_CHECKS);
            }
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
