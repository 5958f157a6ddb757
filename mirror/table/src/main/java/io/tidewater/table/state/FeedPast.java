package io.tidewater.table.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.tidewater.base.Position;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.schema.Predecessor;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * What a feed has lost, and what it has taken over from earlier copies of its table.
 *
 * @param closedAfter while the table is closed or lacks a partition, a commit through which its changes still reached the feed
 * @param inherited for the feed's first steps, oldest first
 * @param upgradedAfter the entries up to this position are from formats before 5
 */
public record FeedPast(FeedGaps gaps, Commit closedAfter, List<Inherited> inherited, Position upgradedAfter) {
    public static final FeedPast NONE = new FeedPast(FeedGaps.NONE, Commit.NONE, List.of(), Position.ZERO);

    /** So many steps were written by one earlier copy. */
    public record Inherited(long steps, Predecessor writer) {}

    public long inheritedSteps() {
        return inherited.stream().mapToLong(Inherited::steps).sum();
    }

    /** By a step's place in the feed, from 0. */
    public LongFunction<Descent> descents() {
        NavigableMap<Long, Descent> byFirstStep = new TreeMap<>();
        List<Predecessor> writers = Lists.transform(inherited, Inherited::writer);
        long first = 0;
        for (int i = 0; i < inherited.size(); i++) {
            byFirstStep.put(first, new Descent(writers.subList(i, writers.size())));
            first += inherited.get(i).steps();
        }
        byFirstStep.put(first, Descent.NONE);
        return step -> requireNonNull(byFirstStep.floorEntry(step)).getValue();
    }

    FeedPast missing(Commit entry) {
        return missing(List.of(FeedGaps.Gap.upTo(entry)));
    }

    FeedPast missing(List<FeedGaps.Gap> more) {
        return new FeedPast(gaps.plus(more), closedAfter, inherited, upgradedAfter);
    }

    FeedPast closingAfter(Commit commit) {
        return new FeedPast(gaps, commit, inherited, upgradedAfter);
    }

    FeedPast upgradedAfter(Position position) {
        return new FeedPast(gaps, closedAfter, inherited, position);
    }

    /** Once a feed of so many steps has gone to a new copy. */
    FeedPast handedOn(long steps, Predecessor writer) {
        return steps == 0
                ? this
                : new FeedPast(
                        gaps,
                        closedAfter,
                        ImmutableList.<Inherited>builder()
                                .addAll(inherited)
                                .add(new Inherited(steps - inheritedSteps(), writer))
                                .build(),
                        upgradedAfter);
    }

    FeedPast withoutFirst(long steps) {
        List<Inherited> kept = new ArrayList<>();
        long left = steps;
        for (Inherited copy : inherited) {
            if (!kept.isEmpty() || copy.steps() > left) {
                kept.add(new Inherited(copy.steps() - left, copy.writer()));
            }
            left = Math.max(0, left - copy.steps());
        }
        return new FeedPast(gaps, closedAfter, List.copyOf(kept), upgradedAfter);
    }

    void writeTo(ByteOutput out) {
        gaps.lastMissing().writeTo(out);
        out.writeList(inherited, copy -> {
            out.writeVarLong(copy.steps());
            copy.writer().writeTo(out);
        });
    }

    /** Until {@link #withGapsFrom}, all before the last missing entry counts as missing. */
    static FeedPast readFrom(ByteInput in) {
        return new FeedPast(
                NONE.missing(Commit.readFrom(in)).gaps,
                Commit.NONE,
                in.readList(() -> new Inherited(in.readVarLong(), Predecessor.readFrom(in))),
                Position.ZERO);
    }

    /** What release 0.5.0 neither writes nor reads. */
    void writeGapsTo(ByteOutput out) {
        gaps.writeTo(out);
        closedAfter.writeTo(out);
    }

    FeedPast withGapsFrom(ByteInput in) {
        return new FeedPast(FeedGaps.readFrom(in), Commit.readFrom(in), inherited, upgradedAfter);
    }
}
