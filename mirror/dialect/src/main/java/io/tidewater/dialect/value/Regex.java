package io.tidewater.dialect.value;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.tidewater.base.HeapShare;
import io.tidewater.base.Work;
import io.tidewater.dialect.collation.Collation;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/** A PostgreSQL regular expression with its flags. */
public final class Regex {
    static final int BYTES_PER_COMPILED_CHARACTER = 16;

    /** Java backtracks where PostgreSQL does not, so each call may read only so much. */
    private static final long MIN_STEPS = 5_000_000;

    private static final long STEPS_PER_CHAR = 100;
    private static final long STEPS_BETWEEN_CHECKS = 1 << 10;
    /** Making the tables takes about as long as so many searches without them. */
    static final int SEARCHES_BEFORE_TABLES = 500;

    private static final int BYTES_OF_TABLES = 128 << 10;
    private static final Pattern GROUP_REFERENCE = Pattern.compile("\\\\[1-9]");

    /** A function that is built on another adds a second one. */
    private static final Pattern DIRECTORS = Pattern.compile("\\*{3}(\\p{XDigit}+):(?:\\*{3}\\1:)*");

    private static final Cache<List<String>, Regex> COMPILED = Caffeine.newBuilder()
            .maximumWeight(HeapShare.REGULAR_EXPRESSIONS.bytes())
            .<List<String>, Regex>weigher(
                    (_, regex) -> Ints.saturatedCast((regex.tables == null ? 4096 : Regex.BYTES_OF_TABLES)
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

    private final List<String> key;

    /** Threads may miss each other's counts. */
    private int searches;

    private volatile @Nullable RegexTables tables;

    /** Where a match and its groups lie in a text. */
    public static final class Match {
        private final String text;
        private final int[] bounds;

        private Match(String text, int[] bounds) {
            this.text = text;
            this.bounds = bounds;
        }

        private Match(String text, MatchResult found) {
            this(text, new int[2 * (found.groupCount() + 1)]);
            for (int group = 0; group <= groupCount(); group++) {
                bounds[2 * group] = found.start(group);
                bounds[2 * group + 1] = found.end(group);
            }
        }

        public int start(int group) {
            return bounds[2 * group];
        }

        int end(int group) {
            return bounds[2 * group + 1];
        }

        int groupCount() {
            return bounds.length / 2 - 1;
        }

        public @Nullable String group(int group) {
            return start(group) < 0 ? null : text.substring(start(group), end(group));
        }
    }

    Regex(String directed, String flags) {
        key = List.of(directed, flags);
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
        Regex regex = COMPILED.getIfPresent(List.of(source, flags));
        if (regex == null) {
            // Not within the cache, where others would wait for it and could not be stopped.
            regex = new Regex(source, flags);
            COMPILED.put(regex.key, regex);
        }
        return regex;
    }

    /** What to put before a pattern so that its classes and cases are a collation's. */
    public static String director(Collation collation) {
        return "***" + collation.fingerprint() + ":";
    }

    public boolean isFoundIn(String text) {
        return new Search(text, 0, false).findsAny();
    }

    private @Nullable RegexTables tablesIfDue() {
        if (searches < SEARCHES_BEFORE_TABLES && ++searches == SEARCHES_BEFORE_TABLES) {
            tables = RegexTables.of(syntax.java(), c -> collation.covers(syntax.classes(), Character.toString(c)))
                    .orElse(null);
            COMPILED.put(key, this);
        }
        return tables;
    }

    /** For the first match, or with the flag g for each: its groups, or all of it if it has none. */
    public List<List<@Nullable String>> captures(String text) {
        List<List<@Nullable String>> all = new ArrayList<>();
        var search = new Search(text, 0, true);
        for (Match match = search.next(); match != null; match = global ? search.next() : null) {
            List<@Nullable String> groups = new ArrayList<>();
            for (int i = Math.min(1, match.groupCount()); i <= match.groupCount(); i++) {
                Work.charge(2 * Footprint.ofText(match.end(i) - match.start(i)));
                groups.add(match.group(i));
            }
            all.add(groups);
        }
        return all;
    }

    public @Nullable String firstCapture(String text) {
        Match match = new Search(text, 0, true).next();
        return match == null ? null : match.group(Math.min(1, match.groupCount()));
    }

    /** The n-th match from the character at {@code start}, both counted from 1. It may lack its groups. */
    public Optional<Match> match(String text, long start, long n) {
        if (start < 1 || n < 1) {
            throw new PgException(SqlState.INVALID_PARAMETER_VALUE, "a position or count must be at least 1");
        } else if (start - 1 > text.codePointCount(0, text.length())) {
            return Optional.empty();
        }
        var search = new Search(text, text.offsetByCodePoints(0, (int) start - 1), false);
        Match match = search.next();
        for (long i = 1; i < n && match != null; i++) {
            match = search.next();
        }
        return Optional.ofNullable(match);
    }

    public int count(String text) {
        int count = 0;
        for (var search = new Search(text, 0, false); search.next() != null; ) {
            count++;
        }
        return count;
    }

    /** What replaces the first match in a text, or with the flag g each. */
    public UnaryOperator<String> replacing(String replacement) {
        boolean withGroups = GROUP_REFERENCE.matcher(replacement).find();
        return text -> {
            var out = new StringBuilder();
            int copied = 0;
            var search = new Search(text, 0, withGroups);
            for (Match match = search.next(); match != null; match = global ? search.next() : null) {
                out.append(text, copied, match.start(0));
                expand(replacement, match, out);
                copied = match.end(0);
            }
            return out.append(text, copied, text.length()).toString();
        };
    }

    /** Empty matches at either end, or right after another match, do not split. */
    public List<String> split(String text) {
        List<String> parts = new ArrayList<>();
        int from = 0;
        var search = new Search(text, 0, false);
        for (Match match; (match = search.next()) != null; ) {
            if (match.start(0) < text.length() && match.end(0) > from) {
                Work.charge(Footprint.OBJECT);
                parts.add(text.substring(from, match.start(0)));
                from = match.end(0);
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

    private static void expand(String replacement, Match match, StringBuilder out) {
        for (int at = 0; at < replacement.length(); at++) {
            char c = replacement.charAt(at);
            int reference = c == '\\' && at + 1 < replacement.length()
                    ? "&123456789\\".indexOf(replacement.charAt(at + 1))
                    : -1;
            int before = out.length();
            if (reference < 0 || reference > 9) {
                out.append(c);
            } else if (reference <= match.groupCount() && match.start(reference) >= 0) {
                out.append(match.group(reference));
            }
            Texts.checkLength(out.length());
            Work.charge((long) Texts.BYTES_PER_BUILT_CHARACTER * (out.length() - before));
            at += reference < 0 ? 0 : 1;
        }
    }

    /** The matches in one text. Each is found only when it is asked for. */
    private final class Search {
        private final String text;
        private final boolean withGroups;
        private final @Nullable RegexTables quick;

        /** Null if Java is to search the text. */
        private final byte @Nullable [] symbols;

        private @Nullable Matcher matcher;
        private int from;

        Search(String text, int start, boolean withGroups) {
            if (withGroups) {
                requireClearGroups();
            }
            this.text = text;
            this.withGroups = withGroups;
            from = start;
            quick = tablesIfDue();
            symbols = quick == null ? null : quick.symbolsOf(text);
            if (symbols == null) {
                collation.require(syntax.classes(), text);
            }
        }

        boolean findsAny() {
            return (quick != null && symbols != null)
                    ? quick.isFoundIn(symbols)
                    : guarded(() -> matcher().find());
        }

        private Matcher matcher() {
            if (matcher == null) {
                matcher = pattern.matcher(new Metered(text))
                        .useTransparentBounds(true)
                        .useAnchoringBounds(false);
            }
            return matcher;
        }

        @Nullable
        Match next() {
            if (unclearExtent) {
                throw PgException.unsupported(
                        "extracting with a regular expression that is both greedy and non-greedy");
            }
            Match match = from > text.length() ? null : find();
            if (match != null) {
                from = match.end(0) > match.start(0) ? match.end(0) : after(text, match.end(0));
            }
            return match;
        }

        private @Nullable Match find() {
            if (quick != null && symbols != null && symbols.length <= RegexTables.MAX_LENGTH_FOR_EXTENTS) {
                long extent = quick.extent(symbols, from);
                if (extent < 0) {
                    return null;
                }
                int[] bounds = quick.bounds(symbols, extent, withGroups);
                if (bounds != null) {
                    return new Match(text, bounds);
                }
            }
            Matcher java = matcher();
            return guarded(() -> java.find(from))
                    ? new Match(text, guarded(() -> syntax.canRunLong() ? shortest(java, text) : longest(java, text)))
                    : null;
        }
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
