package io.tidewater.table.schema;

import com.google.common.base.Splitter;
import io.tidewater.table.source.SourceAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The positions that capture has left out, because a history that was lost in a restore may have used them.
 *
 * @param shift what a position is more than its place in PostgreSQL's log, since the last skip
 * @param skips oldest first. The feed goes on across each without a truncation.
 */
public record SkippedPositions(long shift, List<Skip> skips) {
    public static final String TOPIC = "positions";

    /** A shift starts from here, so that no shifted position can be taken for a place in the log. */
    public static final long LEAST_SHIFT = 1L << 51;

    /** A gigabyte a second, which is more log than capture can read. */
    public static final long MOST_PER_MICROSECOND = 1000;

    /** Below this, 256 TB of log still have positions that a double holds. */
    public static final long WIDE = (1L << 53) - (1L << 48);

    private static final int MAX_SKIPS = 64;
    private static final String SINGLE_SKIPS = TOPIC + ".skip";

    /** The positions between these two, and the last. */
    public record Skip(long after, long through) {
        /** For a source that keeps no list of its skips. */
        public AttributeChange added() {
            return AttributeChange.setting(SINGLE_SKIPS + "." + after, toString());
        }

        @Override
        public String toString() {
            return after + "-" + through;
        }
    }

    /** Among the mirror's positions. */
    public static SkippedPositions of(Attributes database) {
        SkippedPositions first = ofSource(database, 0);
        return SourceAttributes.numberedAfter(database)
                .map(last -> new SkippedPositions(
                        first.shift,
                        Stream.concat(
                                        first.skips.stream().filter(skip -> skip.through <= last),
                                        parse(SourceAttributes.skips(database).stream()))
                                .toList()))
                .orElse(first);
    }

    /** Among one source's own positions. */
    public static SkippedPositions ofSource(Attributes mirror, int source) {
        Attributes database = SourceAttributes.factsOf(mirror, source);
        return new SkippedPositions(
                database.get(TOPIC + ".shift").map(Long::valueOf).orElse(0L),
                parse(Stream.concat(
                                database.get(TOPIC + ".skipped").stream(),
                                database.topic(SINGLE_SKIPS).values().values().stream()))
                        .toList());
    }

    private static Stream<Skip> parse(Stream<String> lists) {
        return lists.flatMap(Splitter.on(',').omitEmptyStrings()::splitToStream)
                .map(Splitter.on('-')::splitToList)
                .map(ends -> new Skip(Long.parseLong(ends.getFirst()), Long.parseLong(ends.getLast())));
    }

    public boolean contains(long position) {
        return skips.stream().anyMatch(skip -> skip.after < position && position <= skip.through);
    }

    /**
     * Whether a read at a position is sure to hold the commit that a writer knows by a number. That may be a place in the
     * log, as positions were before the first skip, or a position that the commit would have had without a skip.
     */
    public boolean includes(long position, long written) {
        boolean unshifted = written > 0 && written < LEAST_SHIFT && shift >= LEAST_SHIFT;
        return unshifted ? position - shift >= written : position >= written && !contains(written);
    }

    /** Too many are shortened by joining the oldest two. */
    public SkippedPositions plus(Skip skip) {
        List<Skip> all = new ArrayList<>(skips);
        all.add(skip);
        if (all.size() > MAX_SKIPS) {
            Skip oldest = all.removeFirst();
            all.set(0, new Skip(oldest.after, all.getFirst().through));
        }
        return new SkippedPositions(shift, List.copyOf(all));
    }

    public String listed() {
        return skips.stream().map(Skip::toString).collect(Collectors.joining(","));
    }

    /** Those of the {@link #TOPIC}. */
    public Attributes attributes() {
        return shift == 0 ? Attributes.NONE : Attributes.of(Map.of("shift", Long.toString(shift), "skipped", listed()));
    }
}
