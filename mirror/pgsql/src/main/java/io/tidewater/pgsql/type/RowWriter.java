package io.tidewater.pgsql.type;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Receives the cells of one row, left to right, and encodes them as the client asked. Each call writes one cell,
 * whose type is that of its {@link Field}.
 */
public interface RowWriter {
    /** To be called before so much heap is taken to hold the next cell. It may wait or throw. */
    default void needBeside(long heapBytes) {}

    void writeNull();

    /** A cell of a type that is {@linkplain DataType held as a long}, or a time as microseconds since midnight. */
    void writeLong(long value);

    /** A cell of a type that is {@linkplain DataType held as bytes}. */
    void writeBytes(byte[] bytes, int offset, int length);

    /** A cell of any numeric field, printed with exactly {@code scale} decimals. */
    void writeDecimal(long unscaled, int scale);

    /** A cell of any numeric field, printed with the value's own scale. */
    void writeDecimal(BigDecimal value);

    void writeInterval(int months, int days, long micros);

    /** A cell of any type, from text that PostgreSQL would accept for it; null writes NULL. The slowest form. */
    void writeText(@Nullable String text);

    /** A cell of an array field, from the text of each element. */
    void writeArray(List<@Nullable String> elements);

    /** Whether the next cell is wanted in its binary form. */
    boolean wantsBinary();

    /** A cell of any type that is wanted as text, exactly as PostgreSQL has printed it. */
    void writePrinted(byte[] text, int offset, int length);

    default void writeBytes(byte[] bytes) {
        writeBytes(bytes, 0, bytes.length);
    }

    default void writeBoolean(boolean value) {
        writeLong(value ? 1 : 0);
    }
}
