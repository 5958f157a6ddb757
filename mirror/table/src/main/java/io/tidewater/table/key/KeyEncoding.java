package io.tidewater.table.key;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.schema.Values;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntFunction;

/**
 * Turns key columns into bytes that sort as the columns do, and that stay the same when a column is widened. A long
 * takes 8 big-endian bytes with the sign flipped, a numeric of any precision 16, and a UUID its own 16. In other byte
 * strings a zero is followed by 0xFF, and two zeros end the value. Key columns are never NULL.
 */
public final class KeyEncoding {
    private final List<ColumnType> types;
    private final int[] indexes;
    private final boolean fixedWidth;

    /** For blocks that hold the given columns, among which are those of the key. */
    public KeyEncoding(List<Column> columns, List<Integer> keyColumnIds) {
        List<Integer> ids = columns.stream().map(Column::id).toList();
        if (keyColumnIds.isEmpty() || !ids.containsAll(keyColumnIds)) {
            throw new IllegalArgumentException("Columns %s do not hold the key %s".formatted(ids, keyColumnIds));
        }
        indexes = keyColumnIds.stream().mapToInt(ids::indexOf).toArray();
        types = Arrays.stream(indexes)
                .mapToObj(index -> columns.get(index).type())
                .toList();
        fixedWidth = types.stream().allMatch(type -> type.isLong() || isWide(type));
    }

    /** For blocks that start with the table's columns. */
    public static KeyEncoding of(TableSchema table) {
        return new KeyEncoding(table.columns(), table.keyColumnIds());
    }

    /** Whether no column of the key is text or binary. */
    public boolean isFixedWidth() {
        return fixedWidth;
    }

    /** See {@link LongKeys#pieces}. */
    public Iterator<RowBlock> pieces(RowBlock block) {
        return LongKeys.pieces(
                block,
                fixedWidth
                        ? List.of()
                        : Arrays.stream(indexes).mapToObj(block::column).toList());
    }

    public Keys keys(RowBlock block) {
        return keysOfColumns(block::column);
    }

    /** Asks only for the key's columns, by their indexes. */
    public Keys keysOfColumns(IntFunction<ColumnVector> columns) {
        return keys(Arrays.stream(indexes).mapToObj(columns).toList());
    }

    /** From the key columns alone, in the key's order. */
    public Keys keys(List<? extends ColumnVector> keyColumns) {
        if (keyColumns.stream().anyMatch(column -> column.nullCount() > 0)) {
            throw new IllegalArgumentException("A key column holds NULL");
        }
        return fixedWidth ? fixedKeys(keyColumns) : variableKeys(keyColumns);
    }

    /** The key with these values. Values for only the leading columns give the prefix of all keys that have them. */
    public Key key(List<? extends Value> values) {
        ByteOutput out = new ByteOutput(32);
        for (int i = 0; i < values.size(); i++) {
            switch (values.get(i)) {
                case Value.OfLong(long number) -> write(out, types.get(i), number);
                case Value.OfBytes(byte[] bytes) -> write(out, types.get(i), bytes, 0, bytes.length);
            }
        }
        return new Key(out.toByteArray());
    }

    /** Appends one column of a key. */
    public static void write(ByteOutput out, ColumnType type, long value) {
        if (type.kind() == Kind.NUMERIC) {
            out.writeBigEndianLong((value >> 63) ^ Long.MIN_VALUE);
            out.writeBigEndianLong(value);
        } else {
            out.writeBigEndianLong(
                    (Values.isFloating(type) ? ValueOrder.FLOATS.highestRank(value) : value) ^ Long.MIN_VALUE);
        }
    }

    /** Appends one column of a key. */
    public static void write(ByteOutput out, ColumnType type, byte[] bytes, int start, int length) {
        if (isWide(type)) {
            out.writeBigEndianLong(highWord(type, bytes, start) ^ Long.MIN_VALUE);
            out.write(bytes, start + Long.BYTES, Long.BYTES);
            return;
        }
        int copied = start;
        for (int at = start; at < start + length; at++) {
            if (bytes[at] == 0) {
                out.write(bytes, copied, at + 1 - copied);
                out.write(0xFF);
                copied = at + 1;
            }
        }
        out.write(bytes, copied, start + length - copied);
        out.write(0);
        out.write(0);
    }

    private Keys fixedKeys(List<? extends ColumnVector> keyColumns) {
        List<long[]> words = new ArrayList<>();
        for (int i = 0; i < types.size(); i++) {
            ColumnType type = types.get(i);
            switch (keyColumns.get(i)) {
                case LongVector longs -> addWords(words, type, longs.values());
                case BytesVector bytes -> addWords(words, type, bytes);
            }
        }
        return new FixedKeys(words.toArray(long[][]::new));
    }

    private static void addWords(List<long[]> words, ColumnType type, long[] values) {
        if (type.kind() == Kind.NUMERIC) {
            words.add(Arrays.stream(values).map(value -> value >> 63).toArray());
            words.add(Arrays.stream(values).map(value -> value ^ Long.MIN_VALUE).toArray());
        } else {
            words.add(
                    Values.isFloating(type)
                            ? Arrays.stream(values)
                                    .map(ValueOrder.FLOATS::highestRank)
                                    .toArray()
                            : values);
        }
    }

    private static void addWords(List<long[]> words, ColumnType type, BytesVector column) {
        long[] high = new long[column.size()];
        long[] low = new long[column.size()];
        for (int row = 0; row < high.length; row++) {
            high[row] = highWord(type, column.data(), column.start(row));
            low[row] = Words.bigLong(column.data(), column.start(row) + Long.BYTES) ^ Long.MIN_VALUE;
        }
        words.add(high);
        words.add(low);
    }

    private Keys variableKeys(List<? extends ColumnVector> keyColumns) {
        int size = keyColumns.getFirst().size();
        // Only zeros in the strings can make it grow, which would double it.
        long capacity = LongKeys.stringBytes(keyColumns, 0, size);
        for (int i = 0; i < types.size(); i++) {
            OptionalInt fixed = fixedBytes(types.get(i));
            capacity += (long) size
                    * (fixed.isEmpty() ? 2 : keyColumns.get(i) instanceof LongVector ? fixed.getAsInt() : 0);
        }
        ByteOutput out = new ByteOutput(Math.toIntExact(capacity));
        int[] offsets = new int[size + 1];
        for (int row = 0; row < size; row++) {
            for (int i = 0; i < types.size(); i++) {
                switch (keyColumns.get(i)) {
                    case LongVector longs -> write(out, types.get(i), longs.get(row));
                    case BytesVector bytes ->
                        write(out, types.get(i), bytes.data(), bytes.start(row), bytes.length(row));
                }
            }
            offsets[row + 1] = out.size();
        }
        return new VariableKeys(new BytesVector(out.array(), offsets, null, null));
    }

    /** How many bytes a key column of this type takes, if that is the same for all its values. */
    public static OptionalInt fixedBytes(ColumnType type) {
        return isWide(type)
                ? OptionalInt.of(2 * Long.BYTES)
                : type.isLong() ? OptionalInt.of(Long.BYTES) : OptionalInt.empty();
    }

    private static boolean isWide(ColumnType type) {
        return type.kind() == Kind.NUMERIC || type.kind() == Kind.UUID;
    }

    /** A numeric is signed already, while a UUID sorts as unsigned bytes. */
    private static long highWord(ColumnType type, byte[] bytes, int start) {
        return Words.bigLong(bytes, start) ^ (type.kind() == Kind.UUID ? Long.MIN_VALUE : 0);
    }
}
