package io.tidewater.table.state;

import com.google.common.collect.Range;
import io.tidewater.base.Position;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.schema.ClockFall;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Where a feed may lack entries that a reader of its table's name was due, for whatever reason.
 *
 * @param all in order, and apart from each other
 */
public record FeedGaps(List<Gap> all) {
    static final FeedGaps NONE = new FeedGaps(List.of());

    /** Too many are shortened by joining the oldest two. */
    private static final int MAX_GAPS = 64;

    /** The positions between two commits, and the last. */
    public record Gap(Commit after, Commit through) {
        static Gap upTo(Commit entry) {
            return new Gap(Commit.NONE, entry);
        }

        static Gap presumedUpTo(Position position) {
            return upTo(new Commit(position, 0));
        }

        /**
         * Whether it lies before the feed's beginning, so that only a reader with a position from then is told. It has no
         * time. Formats before 4 do not say whether anything is missing there.
         */
        public boolean isPresumed() {
            return through.timeMicros() == 0;
        }

        public Range<Long> positions() {
            return Range.closed(
                    after.equals(Commit.NONE) ? 0 : after.position().value() + 1,
                    through.position().value());
        }

        /** Those that its entries may have had. */
        public Range<Long> times(List<ClockFall> falls) {
            return falls.stream()
                    .filter(fall ->
                            fall.position().value() <= through.position().value() + 1)
                    .filter(fall ->
                            fall.position().isAfter(after.position()) || fall.untilMicros() >= after.timeMicros())
                    .map(ClockFall::times)
                    .reduce(Range.encloseAll(List.of(after.timeMicros(), through.timeMicros())), Range::span);
        }

        /** It is presumed only if both are. */
        private Gap joinedWith(Gap later) {
            Commit end = through.orLater(later.through);
            Commit timed = isPresumed() ? later.through : later.isPresumed() ? through : end;
            return new Gap(after, new Commit(end.position(), timed.timeMicros()));
        }
    }

    /** The end of the newest. */
    public Commit lastMissing() {
        return all.isEmpty() ? Commit.NONE : all.getLast().through;
    }

    FeedGaps plus(List<Gap> more) {
        List<Gap> sorted = new ArrayList<>(all);
        more.stream()
                .filter(gap -> gap.through.position().isAfter(gap.after.position()))
                .forEach(sorted::add);
        sorted.sort(Comparator.comparing(gap -> gap.after.position()));
        List<Gap> apart = new ArrayList<>();
        for (Gap gap : sorted) {
            boolean touches = !apart.isEmpty()
                    && gap.after.position().isAtOrBefore(apart.getLast().through.position());
            apart.add(touches ? apart.removeLast().joinedWith(gap) : gap);
        }
        while (apart.size() > MAX_GAPS) {
            apart.addFirst(apart.removeFirst().joinedWith(apart.removeFirst()));
        }
        return new FeedGaps(List.copyOf(apart));
    }

    void writeTo(ByteOutput out) {
        out.writeList(all, gap -> {
            gap.after.writeTo(out);
            gap.through.writeTo(out);
        });
    }

    static FeedGaps readFrom(ByteInput in) {
        return new FeedGaps(in.readList(() -> new Gap(Commit.readFrom(in), Commit.readFrom(in))));
    }
}
