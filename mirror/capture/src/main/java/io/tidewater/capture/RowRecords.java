package io.tidewater.capture;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Booleans;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.Keys;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowReader;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.VectorBuilder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The form in which changes wait to be encoded: sequence, length, operation and the source's row. The thread that
 * reads the log only copies such records, and leaves turning them into columns to the encoders.
 */
final class RowRecords {
    private static final int HUGE_ROW_BYTES = 4 << 20;

    private RowRecords() {}

    static void write(ByteOutput out, Operation operation, long sequence, byte[] row, int offset, int length) {
        out.writeVarLong(sequence);
        out.writeVarLong(length);
        out.write(operation.ordinal());
        out.write(row, offset, length);
    }

    /** Roughly the bytes that a row takes as a record and as columns together. Encoding copies a huge one whole. */
    static long weight(TableSchema table, int length) {
        return (length < HUGE_ROW_BYTES ? length : 4L * length)
                + (long) Long.BYTES * (table.columns().size() + ChangeColumns.ALL.size());
    }

    /**
     * Where each row lies, with what is needed to sort and split them. The other columns are read once, as they are written.
     *
     * @param places a row's page in the high half, and its offset there in the low
     */
    record Located(byte[][] pages, LongVector places, LongVector sequences, BytesVector operations, Keys keys) {
        byte[] page(long place) {
            return pages[(int) (place >>> Integer.SIZE)];
        }

        /** Reads them from the records, which brings those into the processor's cache. */
        BytesVector operationsAt(long[] some) {
            int[] ordinals = new int[some.length];
            for (int i = 0; i < some.length; i++) {
                ordinals[i] = page(some[i])[(int) some[i] - 1];
            }
            return ChangeColumns.operations(ordinals);
        }
    }

    static Located locate(TableSchema table, List<ByteOutput> pages, int rows) {
        List<Column> columns = table.columns();
        int leading =
                1 + table.keyColumns().stream().mapToInt(columns::indexOf).max().orElseThrow();
        boolean[] isLong = longColumns(table);
        @Nullable VectorBuilder[] keyBuilders = new VectorBuilder[leading];
        table.keyColumns().forEach(key -> keyBuilders[columns.indexOf(key)] = VectorBuilder.of(key.type(), rows));
        byte[][] arrays = pages.stream().map(ByteOutput::array).toArray(byte[][]::new);
        long[] places = new long[rows];
        long[] sequences = new long[rows];
        int[] operations = new int[rows];
        RowReader reader = new RowReader();
        for (int page = 0, row = 0; page < arrays.length; page++) {
            ByteInput in = new ByteInput(
                    "A buffered change", arrays[page], 0, pages.get(page).size());
            for (; in.remaining() > 0; row++) {
                sequences[row] = in.readVarLong();
                int length = in.readVarInt();
                operations[row] = in.readByte();
                int offset = in.skip(length);
                places[row] = (long) page << Integer.SIZE | offset;
                readKey(reader.begin(arrays[page], offset, isLong.length), arrays[page], isLong, keyBuilders);
            }
        }
        Keys keys = KeyEncoding.of(table)
                .keysOfColumns(column -> requireNonNull(keyBuilders[column]).build());
        return new Located(
                arrays, LongVector.of(places), LongVector.of(sequences), ChangeColumns.operations(operations), keys);
    }

    static boolean[] longColumns(TableSchema table) {
        return Booleans.toArray(
                Lists.transform(table.columns(), column -> column.type().isLong()));
    }

    private static void readKey(RowReader reader, byte[] page, boolean[] isLong, @Nullable VectorBuilder[] builders) {
        for (int column = 0; column < builders.length; column++) {
            VectorBuilder builder = builders[column];
            if (reader.nextIsNull()) {
                checkArgument(builder == null, "A key column holds NULL");
            } else if (isLong[column]) {
                long value = reader.readLong();
                if (builder instanceof LongVector.Builder longs) {
                    longs.add(value);
                }
            } else {
                int length = reader.readBytes();
                if (builder instanceof BytesVector.Builder bytes) {
                    bytes.add(page, reader.bytesOffset(), length);
                }
            }
        }
    }

    /** Gives the writer one row's values for the table's own columns. */
    static void copy(RowReader reader, byte[] page, boolean[] isLong, ParquetWriter writer) {
        for (int column = 0; column < isLong.length; column++) {
            if (reader.nextIsNull()) {
                writer.addNull(column);
            } else if (isLong[column]) {
                writer.add(column, reader.readLong());
            } else {
                int length = reader.readBytes();
                writer.add(column, page, reader.bytesOffset(), length);
            }
        }
    }
}
