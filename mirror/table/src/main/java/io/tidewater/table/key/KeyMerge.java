package io.tidewater.table.key;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.RowPicks;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Merges streams of blocks, each sorted by key, into one. Of rows with equal keys, those of earlier streams come first.
 * It holds one block of each stream. The rows of one key may straddle two of its results.
 */
public final class KeyMerge extends AbstractIterator<KeyMerge.Merged> {
    /** Some rows in order, still in their blocks, and their keys. */
    public record Merged(RowPicks rows, Keys keys) {}

    private final Function<RowBlock, Keys> keysOf;
    private final List<Iterator<RowBlock>> streams;
    private final @Nullable Head[] heads;

    /** A stream's current block, of which the rows before {@code next} have been returned. */
    private record Head(RowBlock block, Keys keys, Key last, int next) {}

    private record Part(Head head, int end) {}

    /** It takes blocks with {@link LongKeys} a piece at a time. */
    public KeyMerge(KeyEncoding encoding, List<? extends Iterator<RowBlock>> streams) {
        this(
                encoding::keys,
                streams.stream()
                        .map(blocks -> Iterators.concat(Iterators.transform(blocks, encoding::pieces)))
                        .toList());
    }

    /** For blocks that are small already. It holds up to four copies of their keys. */
    public KeyMerge(Function<RowBlock, Keys> keysOf, List<? extends Iterator<RowBlock>> streams) {
        this.keysOf = keysOf;
        this.streams = List.copyOf(streams);
        this.heads = new Head[streams.size()];
    }

    @Override
    protected @Nullable Merged computeNext() {
        // No stream has anything before the lowest of the blocks' last keys still to come.
        int limiting = 0;
        Key limit = null;
        for (int i = 0; i < heads.length; i++) {
            Head head = fill(i);
            if (head != null && (limit == null || head.last.compareTo(limit) < 0)) {
                limiting = i;
                limit = head.last;
            }
        }
        if (limit == null) {
            return endOfData();
        }
        List<Part> parts = new ArrayList<>();
        for (int i = 0; i < heads.length; i++) {
            Head head = heads[i];
            if (head != null) {
                // The limiting stream may go on with the same key, which later streams must wait for.
                int end = i <= limiting ? head.keys.upperBound(limit) : head.keys.lowerBound(limit);
                if (end > head.next) {
                    parts.add(new Part(head, end));
                    heads[i] = end == head.keys.size() ? null : new Head(head.block, head.keys, head.last, end);
                }
            }
        }
        return merge(parts);
    }

    private static Merged merge(List<Part> parts) {
        Keys keys = Keys.concat(parts.stream()
                .map(part -> part.head.keys.slice(part.head.next, part.end))
                .toList());
        int[] blockOf = new int[keys.size()];
        int[] rowOf = new int[keys.size()];
        for (int block = 0, at = 0; block < parts.size(); block++) {
            for (int row = parts.get(block).head.next, end = parts.get(block).end; row < end; row++, at++) {
                blockOf[at] = block;
                rowOf[at] = row;
            }
        }
        RowPicks rows = new RowPicks(parts.stream().map(part -> part.head.block).toList(), blockOf, rowOf);
        if (parts.size() == 1) {
            return new Merged(rows, keys);
        }
        int[] order = KeyOrder.sort(keys);
        return new Merged(rows.take(order), keys.take(order));
    }

    private @Nullable Head fill(int index) {
        while (heads[index] == null && streams.get(index).hasNext()) {
            RowBlock block = streams.get(index).next();
            if (block.size() > 0) {
                Keys keys = keysOf.apply(block);
                heads[index] = new Head(block, keys, keys.key(keys.size() - 1), 0);
            }
        }
        return heads[index];
    }
}
