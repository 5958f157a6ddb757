package io.tidewater.capture;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.tidewater.base.Position;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Downtime;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.table.source.SourceAttributes;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.source.Stretch;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Gives commits their place in the mirror. With one source that is the source's own position and time. With several, the position
 * rises by as much as the source's own has, and each commit is dated after the one before it.
 */
final class Numbering {
    /** A further source's own position may leap by 2^51, and positions must stay below 2^53. */
    private static final long LONGEST_FURTHER_STEP = 1L << 36;

    private final SortedMap<Integer, SourceMark> marks = new TreeMap<>();
    private final List<Stretch> stretches = new ArrayList<>();
    private Commit last;
    private long freshAsOfMicros;

    Numbering(Watermark published) {
        published.sources().forEach(mark -> marks.put(mark.source().number(), mark));
        last = new Commit(published.position(), published.commitTimeMicros());
        freshAsOfMicros = published.freshAsOfMicros();
    }

    /** @param describe takes what the commit must record */
    Commit place(int source, WholeCommit whole, Consumer<AttributeChange> describe) {
        if (marks.isEmpty()) {
            whole.clockNotes().forEach(describe);
            freshAsOfMicros = whole.freshAsOfMicros();
            last = whole.commit();
            return last;
        }
        SourceMark mark = requireNonNull(marks.get(source));
        long own = whole.commit().position().value();
        long rise = own - mark.position();
        checkState(rise >= 0, "The position of %s falls from %s to %s", mark.source(), mark.position(), own);
        long step = Math.max(1, source == 0 ? rise : Math.min(rise, longestFurtherStep(whole)));
        var position = new Position(last.position().value() + step);
        if (whole.restartMicros().isPresent() && step > 1) {
            describe.accept(SourceAttributes.skipping(
                    new SkippedPositions.Skip(last.position().value(), position.value() - 1)));
        }
        whole.restartMicros().stream()
                .filter(restart -> restart > last.timeMicros() + 2)
                .forEach(restart -> describe.accept(new Downtime(position, last.timeMicros(), restart).added()));
        if (step == rise && !stretches.isEmpty() && stretches.getLast().source() == source) {
            stretches.removeLast();
        }
        stretches.add(new Stretch(source, position, own));
        marks.put(source, mark.at(own, whole.freshAsOfMicros()));
        last = new Commit(
                position, Math.max(last.timeMicros() + 1, whole.commit().timeMicros()));
        return last;
    }

    /** If the whole mirror has gone back, its lost history may have used positions for as long as it has had no commit. */
    private long longestFurtherStep(WholeCommit whole) {
        long silence = whole.restartMicros().isPresent() ? whole.commit().timeMicros() - last.timeMicros() : 0;
        long room = (SkippedPositions.WIDE - last.position().value()) / 2;
        return Math.max(
                LONGEST_FURTHER_STEP,
                Math.min(silence, room / SkippedPositions.MOST_PER_MICROSECOND)
                        * SkippedPositions.MOST_PER_MICROSECOND);
    }

    /** All that one of several sources acknowledged before this time has its place. */
    void pass(int source, long micros) {
        marks.computeIfPresent(source, (_, mark) -> mark.at(mark.position(), micros));
    }

    Watermark head() {
        long freshest = marks.values().stream()
                .mapToLong(SourceMark::freshAsOfMicros)
                .max()
                .orElse(freshAsOfMicros);
        return new Watermark(last.position(), last.timeMicros(), freshest, List.copyOf(marks.values()));
    }

    /** Those since the last call. */
    List<Stretch> takeStretches() {
        List<Stretch> taken = List.copyOf(stretches);
        stretches.clear();
        return taken;
    }
}
