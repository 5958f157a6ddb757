package io.tidewater.capture;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowReader;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.VectorBuilder;
import java.util.Arrays;
import java.util.List;

/**
 * The form in which changes wait to be encoded: operation, sequence, length and the source's row. The thread that
 * reads the log only copies such records, and leaves turning them into columns to the encoders.
 */
final class RowRecords {
    private static final Operation[] OPERATIONS = Operation.values();

    private RowRecords() {}

    static void write(ByteOutput out, Operation operation, long sequence, byte[] row, int offset, int length) {
        out.write(operation.ordinal());
        out.writeVarLong(sequence);
        out.writeVarLong(length);
        out.write(row, offset, length);
    }

    interface Visitor {
        void row(Operation operation, int offset, int length);
    }

    /** Passes over one record. */
    static void read(ByteInput in, Visitor visitor) {
        Operation operation = in.readChoice(OPERATIONS);
        in.readVarLong();
        int length = in.readVarInt();
        visitor.row(operation, in.skip(length), length);
    }

    /** Roughly the bytes that a row takes as a record and as columns together. */
    static long weight(TableSchema table, int length) {
        return length + (long) Long.BYTES * (table.columns().size() + ChangeColumns.ALL.size());
    }

    /** The table's columns, and each row's sequence and operation. */
    record Decoded(List<ColumnVector> columns, LongVector sequences, BytesVector operations) {}

    static Decoded decode(TableSchema table, List<ByteOutput> pages, int rows) {
        VectorBuilder[] builders = table.columns().stream()
                .map(column -> VectorBuilder.of(column.type(), rows))
                .toArray(VectorBuilder[]::new);
        long[] sequences = new long[rows];
        int[] operations = new int[rows];
        RowReader reader = new RowReader();
        int row = 0;
        for (ByteOutput page : pages) {
            ByteInput in = new ByteInput("A buffered change", page.array(), 0, page.size());
            for (; in.remaining() > 0; row++) {
                operations[row] = in.readByte();
                sequences[row] = in.readVarLong();
                decodeRow(
                        reader.begin(page.array(), in.skip(in.readVarInt()), builders.length), page.array(), builders);
            }
        }
        return new Decoded(
                Arrays.stream(builders).map(VectorBuilder::build).toList(),
                LongVector.of(sequences),
                ChangeColumns.operations(operations));
    }

    private static void decodeRow(RowReader reader, byte[] page, VectorBuilder[] builders) {
        for (VectorBuilder builder : builders) {
            if (reader.nextIsNull()) {
                builder.addNull();
            } else if (builder instanceof LongVector.Builder longs) {
                longs.add(reader.readLong());
            } else {
                int length = reader.readBytes();
                ((BytesVector.Builder) builder).add(page, reader.bytesOffset(), length);
            }
        }
    }
}
