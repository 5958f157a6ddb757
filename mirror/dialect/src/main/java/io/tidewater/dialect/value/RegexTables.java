package io.tidewater.dialect.value;

import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Searches texts by tables, for the leftmost match and then the longest, as PostgreSQL does. Any thread may call. */
final class RegexTables {
    /** Finding a match's start can take the square of the length. */
    static final int MAX_LENGTH_FOR_EXTENTS = 1000;

    private final RegexProgram program;
    private final RegexAutomaton searching;
    private final RegexAutomaton anchored;
    private final RegexAlphabet alphabet;

    private RegexTables(RegexProgram program, RegexAutomaton searching, RegexAutomaton anchored, IntPredicate isKnown) {
        this.program = program;
        this.searching = searching;
        this.anchored = anchored;
        alphabet = new RegexAlphabet(program, isKnown);
    }

    /** @param isKnown see {@link RegexAlphabet} */
    static Optional<RegexTables> of(String java, IntPredicate isKnown) {
        return RegexProgram.of(java)
                .flatMap(program -> RegexAutomaton.of(program, true)
                        .flatMap(searching -> RegexAutomaton.of(program, false)
                                .map(anchored -> new RegexTables(program, searching, anchored, isKnown))));
    }

    /** What the other methods take. Null unless they can search the text. */
    byte @Nullable [] symbolsOf(String text) {
        return alphabet.symbolsOf(text);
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
