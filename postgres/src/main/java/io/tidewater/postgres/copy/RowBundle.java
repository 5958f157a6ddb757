package io.tidewater.postgres.copy;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;

/**
 * Encoded rows from one range, each behind its length.
 *
 * @param next every row before this place is in this bundle or an earlier one
 */
record RowBundle(int range, ByteOutput bytes, int rows, Place next, boolean endsRange) {
    interface Visitor {
        void row(byte[] bytes, int offset, int length);
    }

    void forEach(Visitor visitor) {
        byte[] array = bytes.array();
        for (int at = 0; at < bytes.size(); ) {
            int length = Words.littleInt(array, at);
            visitor.row(array, at + Integer.BYTES, length);
            at += Integer.BYTES + length;
        }
    }
}
