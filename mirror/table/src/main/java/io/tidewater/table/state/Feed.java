package io.tidewater.table.state;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import io.tidewater.base.Position;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.schema.Predecessor;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * The applied part of a table's change log. The rest is in the pending spans, and after them in the metalog.
 *
 * @param oldestPosition the feed holds every change from this position on; rows before it are left over and do not count
 * @param pages the oldest steps, in order
 * @param items the steps after those, in order, under numbers that have gaps
 */
public record Feed(Position oldestPosition, List<FeedPage> pages, TreePMap<Long, Item> items, FeedPast past) {
    /** A step, and when it was applied by the log's clock. */
    public record Item(Step step, long appliedMillis) {
        Stream<String> objects() {
            return step instanceof Segment segment ? Stream.of(segment.file().object()) : Stream.empty();
        }

        void writeTo(ByteOutput out) {
            step.writeTo(out, out::writeString);
            out.writeVarLong(appliedMillis);
        }

        static Item readFrom(ByteInput in) {
            return new Item(Step.readFrom(in, in::readString), in.readVarLong());
        }
    }

    public static Feed startingAt(Position position) {
        return new Feed(position, List.of(), TreePMap.empty(), FeedPast.NONE);
    }

    /** A reader who goes on from here misses nothing. */
    public Position completeFrom() {
        return Comparators.max(oldestPosition, after(past.gaps().lastMissing()));
    }

    /** All of them, reading one page at a time. */
    public Stream<Step> steps(Function<Extent, byte[]> read) {
        return Stream.concat(
                pages.stream().flatMap(page -> page.decode(read.apply(page.extent())).stream()), unpagedSteps());
    }

    public Stream<Step> unpagedSteps() {
        return items.values().stream().map(Item::step);
    }

    public long size() {
        return pages.stream().mapToLong(FeedPage::steps).sum() + items.size();
    }

    /** Each once for each use, apart from those that only pages name. */
    Stream<String> objects() {
        return Stream.concat(
                pages.stream().map(page -> page.extent().object()),
                items.values().stream().flatMap(Item::objects));
    }

    Feed with(TreePMap<Long, Item> newItems) {
        return new Feed(oldestPosition, pages, newItems, past);
    }

    Feed with(FeedPast newPast) {
        return new Feed(oldestPosition, pages, items, newPast);
    }

    Feed missing(FeedGaps.Gap gap) {
        return with(past.missing(List.of(gap)));
    }

    /** What is left once the oldest steps have gone, of which this was the newest entry. */
    Feed expired(Commit last, List<FeedPage> keptPages, TreePMap<Long, Item> keptItems) {
        long kept = keptPages.stream().mapToLong(FeedPage::steps).sum() + keptItems.size();
        return new Feed(
                Comparators.max(oldestPosition, after(last)),
                keptPages,
                keptItems,
                past.missing(last).withoutFirst(size() - kept));
    }

    /** @param next the feed of a new copy, which has no pages yet */
    Feed continuedBy(Feed next, Predecessor writer) {
        var joined = new Feed(
                oldestPosition,
                pages,
                items,
                past.handedOn(size(), writer).missing(next.past.gaps().all()).closingAfter(next.past.closedAfter()));
        for (Item item : next.items.values()) {
            joined = joined.plus(item);
        }
        return joined;
    }

    /** The newest entry at or before a position, missing or not. Where a step reaches past it, that position itself. */
    Commit lastEntryThrough(Position position) {
        Commit last = Stream.concat(
                        pages.stream().map(FeedPage::lastCommit),
                        unpagedSteps()
                                .filter(step -> step.firstPosition().isAtOrBefore(position))
                                .map(Step::lastCommit))
                .reduce(past.gaps().lastMissing(), Commit::orLater);
        return new Commit(Comparators.min(last.position(), position), last.timeMicros());
    }

    Feed plus(FeedPage page) {
        return new Feed(
                oldestPosition,
                ImmutableList.<FeedPage>builder().addAll(pages).add(page).build(),
                items,
                past);
    }

    Feed plus(Item item) {
        return with(items.plus(items.isEmpty() ? 0 : items.lastKey() + 1, item));
    }

    private static Position after(Commit entry) {
        return new Position(entry.position().value() + 1);
    }
}
