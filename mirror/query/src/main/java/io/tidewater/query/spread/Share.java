package io.tidewater.query.spread;

import com.google.common.collect.ImmutableMap;
import io.tidewater.scan.share.KeyGrid;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.Map;

/**
 * What one node is to compute of a run: a step's state, for the rows of some slots.
 *
 * @param plan the fingerprint of the plan, as its policies have left it
 * @param division its place among that plan's
 * @param rows about how many all slots have together
 * @param heldRows those of them that a join or an inner grouping must hold
 * @param given the states of the steps below that all nodes have computed already
 */
record Share(long plan, int division, KeyGrid grid, long rows, long heldRows, Map<Integer, byte[]> given, long slots) {
    /** A node takes its pieces in so many stints that each holds no more. */
    static final long MOST_HELD_ROWS = 2_000_000;

    Share of(long otherSlots) {
        return new Share(plan, division, grid, rows, heldRows, given, otherSlots);
    }

    double fraction() {
        return (double) Long.bitCount(slots) / KeyGrid.SLOTS;
    }

    /** With more, merging would take one node about as long as the whole query. A percentile needs 8 bytes a row. */
    long mostStateBytes() {
        return Math.clamp((long) (16 * rows * fraction()), 1 << 20, 64 << 20);
    }

    int stints() {
        return (int) Math.max(1, Math.ceil(heldRows * fraction() / MOST_HELD_ROWS));
    }

    void writeTo(ByteOutput out) {
        out.writeLong(plan);
        out.writeVarLong(division);
        grid.writeTo(out);
        out.writeVarLong(rows);
        out.writeVarLong(heldRows);
        out.writeList(given.entrySet(), state -> {
            out.writeVarLong(state.getKey());
            out.writeSized(state.getValue());
        });
        out.writeLong(slots);
    }

    static Share readFrom(ByteInput in) {
        return new Share(
                in.readLong(),
                in.readVarInt(),
                KeyGrid.readFrom(in),
                in.readVarLong(),
                in.readVarLong(),
                ImmutableMap.copyOf(in.readList(() -> Map.entry(in.readVarInt(), in.readSized()))),
                in.readLong());
    }
}
