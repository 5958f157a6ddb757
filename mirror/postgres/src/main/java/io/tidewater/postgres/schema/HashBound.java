package io.tidewater.postgres.schema;

import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one hash partition. PostgreSQL cannot change its hash, Bob Jenkins's lookup3, without making every such
 * table on disk wrong.
 */
public record HashBound(List<Integer> columnIds, long modulus, long remainder) {
    static final Set<ColumnType.Kind> HASHED = EnumSet.of(
            ColumnType.Kind.SMALLINT,
            ColumnType.Kind.INTEGER,
            ColumnType.Kind.BIGINT,
            ColumnType.Kind.TEXT,
            ColumnType.Kind.VARCHAR,
            ColumnType.Kind.BYTEA,
            ColumnType.Kind.UUID);

    private static final long SEED = 0x7A5B22367996DCFDL;
    private static final long COMBINER = 0x49A0F4DD15E5A8E3L;
    private static final int START = 0x9E3779B9 + 3923095;
    private static final int BLOCK_BYTES = 12;

    /** @param values gives a row's value by the id of its column */
    public boolean holds(IntFunction<@Nullable Value> values) {
        long hash = 0;
        for (int id : columnIds) {
            Value value = values.apply(id);
            if (value != null) {
                hash ^= hash(value) + COMBINER + (hash << 54) + (hash >>> 7);
            }
        }
        return Long.remainderUnsigned(hash, modulus) == remainder;
    }

    private static long hash(Value value) {
        return switch (value) {
            case Value.OfLong(long number) -> {
                int high = (int) (number >> Integer.SIZE);
                yield new State(Integer.BYTES).finish((int) number ^ (number >= 0 ? high : ~high), 0, 0);
            }
            case Value.OfBytes(byte[] bytes) -> {
                var state = new State(bytes.length);
                int at = 0;
                for (; bytes.length - at >= BLOCK_BYTES; at += BLOCK_BYTES) {
                    state.mix(word(bytes, at), word(bytes, at + 4), word(bytes, at + 8));
                }
                yield state.finish(word(bytes, at), word(bytes, at + 4), word(bytes, at + 8) << Byte.SIZE);
            }
        };
    }

    /** Little-endian, with zeros past the end. */
    private static int word(byte[] bytes, int at) {
        int word = 0;
        for (int i = Math.min(bytes.length, at + Integer.BYTES) - 1; i >= at; i--) {
            word = word << Byte.SIZE | Byte.toUnsignedInt(bytes[i]);
        }
        return word;
    }

    private static final class State {
        private static final int[] MIX_ROTATIONS = {4, 6, 8, 16, 19, 4};
        private static final int[] FINAL_ROTATIONS = {14, 11, 25, 16, 4, 14, 24};

        private final int[] words;

        State(int length) {
            words = new int[] {START + length, START + length, START + length};
            mix((int) (SEED >> Integer.SIZE), (int) SEED, 0);
        }

        void mix(int a, int b, int c) {
            add(a, b, c);
            for (int i = 0; i < MIX_ROTATIONS.length; i++) {
                int other = words[(i + 2) % 3];
                words[i % 3] = (words[i % 3] - other) ^ Integer.rotateLeft(other, MIX_ROTATIONS[i]);
                words[(i + 2) % 3] += words[(i + 1) % 3];
            }
        }

        long finish(int a, int b, int c) {
            add(a, b, c);
            for (int i = 0; i < FINAL_ROTATIONS.length; i++) {
                int other = words[(i + 1) % 3];
                words[(i + 2) % 3] = (words[(i + 2) % 3] ^ other) - Integer.rotateLeft(other, FINAL_ROTATIONS[i]);
            }
            return (long) words[1] << Integer.SIZE | Integer.toUnsignedLong(words[2]);
        }

        private void add(int a, int b, int c) {
            words[0] += a;
            words[1] += b;
            words[2] += c;
        }
    }
}
