package io.tidewater.table.state;

import com.google.common.collect.Range;
import io.tidewater.base.Position;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Value;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Consecutive steps of a feed that have moved to an object of their own. The state keeps what a reader needs to pass over
 * them, and cleanup to expire them.
 *
 * @param rows a truncation counts as one
 * @param appliedMillis when its last step was applied
 * @param objects those that its segments lie in
 */
public record FeedPage(
        Extent extent,
        int steps,
        long rows,
        Range<Long> positions,
        Range<Long> commitMicros,
        long appliedMillis,
        ObjectSet objects) {

    /** @param store puts the page's bytes in an object */
    public static FeedPage write(List<Feed.Item> items, Function<byte[], Extent> store) {
        List<Step> steps = items.stream().map(Feed.Item::step).toList();
        var out = new ByteOutput();
        out.writeList(steps, step -> step.writeTo(out, out::writeString));
        return new FeedPage(
                store.apply(out.toChecksummedBytes()),
                steps.size(),
                steps.stream()
                        .mapToLong(step ->
                                step instanceof Segment segment ? segment.file().rows() : 1)
                        .sum(),
                span(
                        steps,
                        step -> Range.closed(
                                step.firstPosition().value(),
                                step.lastPosition().value())),
                span(steps, FeedPage::commitMicros),
                items.getLast().appliedMillis(),
                ObjectSet.of(items.stream().flatMap(Feed.Item::objects)));
    }

    /** @param bytes those of {@link #extent} */
    public List<Step> decode(byte[] bytes) {
        ByteInput in = ByteInput.ofStored("A feed's page", extent.object(), bytes);
        List<Step> read = in.readList(() -> Step.readFrom(in, in::readString));
        in.check(read.size() == steps, "it is another page");
        return read;
    }

    Commit lastCommit() {
        return new Commit(new Position(positions.upperEndpoint()), commitMicros.upperEndpoint());
    }

    private static Range<Long> span(List<Step> steps, Function<Step, Range<Long>> range) {
        return steps.stream().map(range).reduce(Range::span).orElseThrow();
    }

    private static Range<Long> commitMicros(Step step) {
        return switch (step) {
            case Truncation truncation -> Range.singleton(truncation.commit().timeMicros());
            case Segment segment -> {
                ColumnStats times = segment.stats(ChangeColumns.COMMIT_TIME);
                yield Range.closed(
                        ((Value.OfLong) Objects.requireNonNull(times.min())).number(),
                        ((Value.OfLong) Objects.requireNonNull(times.max())).number());
            }
        };
    }

    void writeTo(ByteOutput out) {
        extent.writeTo(out);
        out.writeVarLong(steps);
        out.writeVarLong(rows);
        for (Range<Long> range : List.of(positions, commitMicros)) {
            out.writeZigZag(range.lowerEndpoint());
            out.writeZigZag(range.upperEndpoint());
        }
        out.writeVarLong(appliedMillis);
        objects.writeTo(out);
    }

    static FeedPage readFrom(ByteInput in) {
        return new FeedPage(
                Extent.readFrom(in),
                in.readVarInt(),
                in.readVarLong(),
                Range.closed(in.readZigZag(), in.readZigZag()),
                Range.closed(in.readZigZag(), in.readZigZag()),
                in.readVarLong(),
                ObjectSet.readFrom(in));
    }
}
