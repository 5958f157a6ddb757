package io.tidewater.table.history;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;

/** The positions from {@code first} up to but not at {@code end}, at which a table's rows are unknown. */
public record HistoryGap(Milestone first, Milestone end) {
    private static final Milestone NEVER = new Milestone(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

    static HistoryGap from(Milestone first) {
        return new HistoryGap(first, NEVER);
    }

    /** Whether it has yet to end. */
    public boolean isOpen() {
        return end.equals(NEVER);
    }

    public boolean contains(long position) {
        return first.position() <= position && position < end.position();
    }

    void writeTo(ByteOutput out) {
        first.writeTo(out);
        end.writeTo(out);
    }

    static HistoryGap readFrom(ByteInput in) {
        return new HistoryGap(Milestone.readFrom(in), Milestone.readFrom(in));
    }
}
