package io.tidewater.scan.column;

import io.tidewater.scan.cache.Pieces;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.page.Blocks;
import io.tidewater.table.page.PackedNumbers;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BulkLoops;
import io.tidewater.table.vector.LongVector;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Longs as their {@linkplain ValueOrder#rank ranks}, packed like a page's. Only each block's place and bounds are on the heap. */
final class NumberColumn implements DecodedColumn {
    /** From so many rows of a block on, unpacking all is quicker than picking them. */
    private static final int CROWDED = Blocks.ROWS / 4;

    private final ValueOrder order;
    private final PackedBytes bytes;
    private final int[] ends;

    /** Each block's least and greatest. */
    private final long[] bounds;

    private final boolean sorted;

    NumberColumn(LongVector vector, ValueOrder order, Pieces pieces, Supplier<LongVector> again) {
        this.order = order;
        int blocks = Blocks.count(vector.size());
        ends = new int[blocks];
        bounds = new long[2 * blocks];
        try (var space = Workspace.borrow()) {
            sorted = pack(vector, space, space.output());
            bytes = new PackedBytes(space.packed, vector.size(), vector.nulls() != null, pieces, () -> {
                var out = new ByteOutput();
                LongVector same = again.get();
                try (var other = Workspace.borrow()) {
                    var _ = pack(same, other, out);
                }
                return out;
            });
        }
    }

    /** Returns whether the ranks ascend. Packing the same vector again writes the same places and bounds. */
    private boolean pack(LongVector vector, Workspace space, ByteOutput out) {
        PackedBytes.writeNulls(vector.nulls(), vector.size(), out);
        long[] ranks = space.values;
        boolean ascends = true;
        for (int block = 0; block < ends.length; block++) {
            int count = Blocks.rows(vector.size(), block);
            rank(vector, block * Blocks.ROWS, count, ranks);
            ascends = ascends && (block == 0 || greatest(block - 1) <= ranks[0]) && ascends(ranks, count);
            long least = ranks[0];
            long greatest = ranks[count - 1];
            for (int row = 0; !ascends && row < count; row++) {
                least = Math.min(least, ranks[row]);
                greatest = Math.max(greatest, ranks[row]);
            }
            bounds[2 * block] = least;
            bounds[2 * block + 1] = greatest;
            space.block.pack(ranks, count, out);
            ends[block] = out.size();
        }
        return ascends;
    }

    /** A NULL row borrows a neighbour's rank, so that it widens no bounds. */
    private void rank(LongVector vector, int from, int count, long[] ranks) {
        if (order == ValueOrder.INTEGERS && vector.nulls() == null) {
            System.arraycopy(vector.values(), from, ranks, 0, count);
            return;
        }
        int source = from;
        while (source < from + count - 1 && vector.isNull(source)) {
            source++;
        }
        for (int row = 0; row < count; row++) {
            source = vector.isNull(from + row) ? source : from + row;
            ranks[row] = order.rank(vector.get(source));
        }
    }

    private static boolean ascends(long[] ranks, int count) {
        for (int row = 1; row < count; row++) {
            if (ranks[row] < ranks[row - 1]) {
                return false;
            }
        }
        return true;
    }

    long least(int block) {
        return bounds[2 * block];
    }

    long greatest(int block) {
        return bounds[2 * block + 1];
    }

    PackedNumbers open(int block, Workspace space) {
        int from = block == 0 ? bytes.start() : ends[block - 1];
        bytes.read(from, space.block.bytes(), 0, ends[block] - from);
        return space.block.open(Blocks.rows(size(), block));
    }

    @Override
    public void retain(ValueSet set, Selection selection) {
        try (var space = Workspace.borrow()) {
            bytes.removeNulls(selection, space);
            for (int block = 0; block < ends.length; block++) {
                BlockTests.retain(this, block, set, selection, space);
            }
        }
    }

    @Override
    public boolean isKnownToLack(ValueSet values) {
        if (!sorted || !(values instanceof LongSet set) || set.lows.length != 1) {
            return false;
        }
        int block = 0;
        while (block < ends.length && greatest(block) < set.lows[0]) {
            block++;
        }
        return block == ends.length || least(block) > set.highs[0];
    }

    @Override
    public LongVector take(int[] rows, int count, VectorBuffer buffer) {
        return take(null, rows, count, true, buffer.longs(count));
    }

    @Override
    public LongVector take(Selection among, int[] rows, int count, VectorBuffer buffer) {
        return take(among, rows, count, true, buffer.longs(count));
    }

    @Override
    public LongVector take(int[] rows) {
        return take(null, rows, rows.length, false, new long[rows.length]);
    }

    private LongVector take(@Nullable Selection among, int[] rows, int count, boolean ascending, long[] values) {
        try (var space = Workspace.borrow()) {
            for (int at = 0, end; at < count; at = end) {
                end = endOfBlock(rows, at, count, ascending);
                read(among, rows, at, end, space, values, at);
            }
            return restore(values, count, bytes.nulls(rows, count, space));
        }
    }

    /** The same for the codes of a dictionary. Returns the rows' NULLs. */
    long @Nullable [] takeCodes(@Nullable Selection among, int[] rows, int count, boolean ascending, int[] codes) {
        try (var space = Workspace.borrow()) {
            long[] wide = space.values;
            for (int at = 0, end; at < count; at = end) {
                end = endOfBlock(rows, at, count, ascending);
                read(among, rows, at, end, space, wide, 0);
                BulkLoops.best().narrow(wide, end - at, codes, at);
            }
            return bytes.nulls(rows, count, space);
        }
    }

    /** Where the rows from a place on stop rising within one block. */
    private static int endOfBlock(int[] rows, int at, int count, boolean ascending) {
        int limit = (rows[at] & -Blocks.ROWS) + Blocks.ROWS;
        if (ascending) {
            int most = Math.min(count, at + limit - rows[at]);
            int found = rows[most - 1] < limit ? most : Arrays.binarySearch(rows, at, most, limit);
            return found >= 0 ? found : -found - 1;
        }
        int end = at + 1;
        while (end < count && rows[end] < limit && rows[end] > rows[end - 1]) {
            end++;
        }
        return end;
    }

    /** Reads rows of one block, which rise. The target may be the workspace's own values. */
    private void read(@Nullable Selection among, int[] rows, int from, int to, Workspace space, long[] target, int at) {
        int block = rows[from] / Blocks.ROWS;
        int count = to - from;
        if (least(block) == greatest(block)) {
            Arrays.fill(target, at, at + count, least(block));
            return;
        }
        PackedNumbers packed = open(block, space);
        if (count == Blocks.rows(size(), block)) {
            packed.unpack(0, target, at);
        } else if (count >= (packed.hasStretches(0) ? CROWDED / 2 : CROWDED)) {
            long[] all = space.values;
            packed.unpack(0, all, 0);
            if (among != null) {
                among.keep(rows[from], rows[to - 1], all, target, at);
                return;
            }
            for (int i = 0; i < count; i++) {
                target[at + i] = all[rows[from + i] & (Blocks.ROWS - 1)];
            }
        } else {
            int[] chosen = space.rows;
            for (int i = 0; i < count; i++) {
                chosen[i] = rows[from + i] & (Blocks.ROWS - 1);
            }
            packed.gather(0, chosen, count, target, at);
        }
    }

    @Override
    public LongVector vector() {
        return restore(ranks(), size(), nulls());
    }

    long[] ranks() {
        long[] ranks = new long[size()];
        try (var space = Workspace.borrow()) {
            for (int block = 0; block < ends.length; block++) {
                open(block, space).unpack(0, ranks, block * Blocks.ROWS);
            }
        }
        return ranks;
    }

    private LongVector restore(long[] ranks, int count, long @Nullable [] nullRows) {
        for (int i = 0; order != ValueOrder.INTEGERS && i < count; i++) {
            ranks[i] = order.unrank(ranks[i]);
        }
        for (int row = 0; nullRows != null && (row = Bits.nextSet(nullRows, row, count)) < count; row++) {
            ranks[row] = 0;
        }
        return new LongVector(ranks, nullRows);
    }

    @Override
    public int[] hashes() {
        return new UnpackedColumn(vector(), order).hashes();
    }

    @Override
    public int size() {
        return bytes.rows;
    }

    @Override
    public long @Nullable [] nulls() {
        return bytes.nulls();
    }

    @Override
    public boolean isSorted() {
        return sorted;
    }

    @Override
    public long retainedBytes() {
        return bytes.retainedBytes();
    }

    @Override
    public void evicted() {
        bytes.free();
    }
}
