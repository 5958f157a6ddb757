package io.tidewater.apply.indexes;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.tidewater.table.codec.Words;
import io.tidewater.table.state.Labels;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.security.SecureRandom;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The {@link Labels#code codes} of a column that joins children to parents, with what tells apart two values of one code.
 *
 * @param shards of each row, if a child has its parent in its own shard. The codes then differ between shards, and are not the links.
 */
record Codes(ColumnVector values, @Nullable BytesVector shards) {
    private static final int UUID_BYTES = 16;

    /** Its key is secret, so nobody can choose two values that agree in this too. No result depends on the key. */
    private static final HashFunction CHECK =
            Hashing.sipHash24(new SecureRandom().nextLong(), new SecureRandom().nextLong());

    /** Secret for the same reason. */
    private static final long SALT = new SecureRandom().nextLong();

    /** The first column of the block, and its last if that has the shards. */
    static Codes of(RowBlock rows, boolean byShard) {
        return new Codes(rows.column(0), byShard ? (BytesVector) rows.columns().getLast() : null);
    }

    Codes with(ColumnVector others) {
        return new Codes(others, shards);
    }

    Codes take(int[] rows) {
        return new Codes(values.take(rows), shards == null ? null : shards.take(rows));
    }

    long code(int row) {
        return shards == null
                ? link(row)
                : Words.mix(
                        link(row) + Words.mix(SALT ^ Words.hash(shards.data(), shards.start(row), shards.end(row))));
    }

    long link(int row) {
        return switch (values) {
            case LongVector numbers -> numbers.get(row);
            case BytesVector strings -> Words.hash(strings.data(), strings.start(row), strings.end(row));
        };
    }

    /** A number is its code, and the code of a UUID and its first half determine the other half. */
    long check(int row) {
        return switch (values) {
            case LongVector numbers -> numbers.get(row);
            case BytesVector strings
            when strings.length(row) == UUID_BYTES -> Words.littleLong(strings.data(), strings.start(row));
            case BytesVector strings ->
                CHECK.hashBytes(strings.data(), strings.start(row), strings.length(row))
                        .asLong();
        };
    }

    /** A parent's children are mostly neighbours, and are looked up once. */
    boolean same(int row, int other) {
        return (shards == null || Entries.same(shards, row, shards, other))
                && switch (values) {
                    case LongVector numbers -> numbers.get(row) == numbers.get(other);
                    case BytesVector strings -> Entries.same(strings, row, strings, other);
                };
    }

    /** Those of the rows that are not NULL, and do not repeat the one before. */
    int[] heads(int[] rows) {
        int[] heads = new int[rows.length];
        int count = 0;
        int last = -1;
        for (int row : rows) {
            if (!values.isNull(row) && (last < 0 || !same(row, last))) {
                heads[count++] = row;
                last = row;
            }
        }
        return Arrays.copyOf(heads, count);
    }
}
