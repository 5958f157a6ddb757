package io.tidewater.dialect.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Searches ASCII texts by tables, for the leftmost match and then the longest, as PostgreSQL does. It never changes. */
final class AsciiRegex {
    /** Finding a match's start can take the square of the length. */
    static final int MAX_LENGTH_FOR_EXTENTS = 1000;

    private final RegexProgram program;
    private final RegexAutomaton searching;
    private final RegexAutomaton anchored;
    private final CharMatcher unknown;

    private AsciiRegex(RegexProgram program, RegexAutomaton searching, RegexAutomaton anchored, IntPredicate isKnown) {
        this.program = program;
        this.searching = searching;
        this.anchored = anchored;
        unknown = CharMatcher.anyOf(IntStream.range(1, RegexProgram.ASCII)
                        .filter(isKnown.negate())
                        .mapToObj(Character::toString)
                        .collect(Collectors.joining()))
                .precomputed();
    }

    /** @param isKnown whether the source is known to put a character into the same classes */
    static Optional<AsciiRegex> of(String java, IntPredicate isKnown) {
        return RegexProgram.of(java)
                .flatMap(program -> RegexAutomaton.of(program, true)
                        .flatMap(searching -> RegexAutomaton.of(program, false)
                                .map(anchored -> new AsciiRegex(program, searching, anchored, isKnown))));
    }

    /** Null unless it can search the text. */
    byte @Nullable [] bytesOf(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return bytes.length == text.length() && unknown.matchesNoneOf(text) ? bytes : null;
    }

    boolean isFoundIn(byte[] text) {
        return searching.end(text, 0, false) >= 0;
    }

    /** The {@linkplain Utf8Spans#span span} of the first match, or -1. */
    long extent(byte[] text, int from) {
        int earliestEnd = searching.end(text, from, false);
        for (int start = from; start <= earliestEnd; start++) {
            int end = anchored.end(text, start, true);
            if (end >= 0) {
                return Utf8Spans.span(start, end);
            }
        }
        return -1;
    }

    /** See {@link RegexProgram#groupBounds}. */
    int @Nullable [] bounds(byte[] text, long extent, boolean withGroups) {
        int start = Utf8Spans.start(extent);
        int end = Utf8Spans.end(extent);
        return withGroups && program.groupCount() > 0 ? program.groupBounds(text, start, end) : new int[] {start, end};
    }
}
