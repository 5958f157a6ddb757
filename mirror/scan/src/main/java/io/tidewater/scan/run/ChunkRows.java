package io.tidewater.scan.run;

import com.google.common.collect.Lists;
import io.tidewater.scan.Scan;
import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.run.ChunkScan.Share;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.schema.Column;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * An immutable set of rows in memory. A row is known by its place in its chunk, so two sets are compared by their bits alone.
 * One that has been copied to another chunk counts as another row.
 */
public final class ChunkRows {
    private final List<Share> shares;
    private final List<Column> output;

    ChunkRows(List<Share> shares, List<Column> output) {
        this.shares = shares;
        this.output = output;
    }

    public long size() {
        return shares.stream().mapToLong(Share::rows).sum();
    }

    /** All that it keeps alive. */
    public List<Chunk> chunks() {
        return Lists.transform(shares, Share::chunk);
    }

    public Scan scan() {
        return ChunkScan.over(shares, output);
    }

    /** The same rows, in sets of at most so many chunks. */
    public List<ChunkRows> portions(int chunks) {
        return Lists.transform(Lists.partition(shares, chunks), some -> new ChunkRows(some, output));
    }

    public ChunkRows without(ChunkRows others) {
        IdentityHashMap<Object, Share> removed = new IdentityHashMap<>(others.shares.size());
        others.shares.forEach(share -> removed.put(share.chunk().storage(), share));
        List<Share> left = new ArrayList<>();
        for (Share share : shares) {
            Share other = removed.get(share.chunk().storage());
            if (other == null) {
                left.add(share);
            } else if (!other.equals(share)) {
                Selection rest = share.copyOfSelection();
                rest.removeAll(other.copyOfSelection());
                if (!rest.isEmpty()) {
                    left.add(new Share(share.chunk(), rest, rest.count()));
                }
            }
        }
        return new ChunkRows(left, output);
    }

    /**
     * At least those of its rows in which a column equals another in some row of the sources. Columns go by their place in the batches.
     *
     * @param sources of one request
     */
    public ChunkRows matching(int column, List<ChunkRows> sources, int sourceColumn) {
        Column own = output.get(column);
        List<Column> theirs = sources.getFirst().output;
        List<Share> found =
                sources.stream().flatMap(source -> source.shares.stream()).toList();
        if (found.isEmpty()) {
            return new ChunkRows(List.of(), output);
        }
        return ChunkScan.over(found, theirs)
                .values(theirs.get(sourceColumn))
                .filter(_ -> StatementScans.compareAlike(
                        own.type(), theirs.get(sourceColumn).type()))
                .map(values -> ChunkScan.over(shares, output)
                        .narrowed(new Predicate.Within(own, values))
                        .detached())
                .orElse(this);
    }
}
