package io.tidewater.postgres.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.postgres.rows.ValueDecoder;
import io.tidewater.postgres.slot.Message;
import io.tidewater.table.row.RowWriter;
import java.util.Arrays;

/** Where the cells of one row lie in a message. */
final class Tuple {
    private static final int MAX_COLUMNS = 1600;

    private final char[] kinds = new char[MAX_COLUMNS];
    private final int[] offsets = new int[MAX_COLUMNS];
    private final int[] lengths = new int[MAX_COLUMNS];
    private byte[] bytes = {};

    void read(Message message) {
        bytes = message.array();
        int count = message.readShort();
        for (int i = 0; i < count; i++) {
            kinds[i] = message.readByte();
            lengths[i] = hasValue(i) ? message.readInt() : 0;
            offsets[i] = message.skip(lengths[i]);
        }
    }

    int length(int cell) {
        return lengths[cell];
    }

    boolean hasValue(int cell) {
        return kinds[cell] == 't' || kinds[cell] == 'b';
    }

    /** Whether an update left a large value alone, and so did not log it. */
    boolean isUnchanged(int cell) {
        return kinds[cell] == 'u';
    }

    String text(int cell) {
        return new String(bytes, offsets[cell], lengths[cell], UTF_8);
    }

    boolean sameValue(int cell, Tuple other) {
        int from = offsets[cell];
        int otherFrom = other.offsets[cell];
        return Arrays.equals(
                bytes, from, from + lengths[cell], other.bytes, otherFrom, otherFrom + other.lengths[cell]);
    }

    void write(int cell, ValueDecoder decoder, RowWriter row) {
        if (hasValue(cell)) {
            decoder.write(kinds[cell] == 'b', bytes, offsets[cell], lengths[cell], row);
        } else {
            row.addNull();
        }
    }
}
