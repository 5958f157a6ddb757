package io.tidewater.maintained;

import io.tidewater.dialect.value.Footprint;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Numbers the groups of one key. Only the keeper adds to it; readers get its array, to which it only ever appends. */
final class GroupNumbers {
    /** Up to so many are searched in turn, which spares most keys an index. */
    private static final int FEW = 8;

    private static final int INDEX_ENTRY_BYTES = 64;

    private @Nullable Object[] tuples = new Object[2];
    private int size;
    private long bytes;

    private @Nullable Map<@Nullable Object, Integer> index;

    int number(@Nullable Object tuple) {
        if (index != null) {
            Integer found = index.get(tuple);
            return found != null ? found : add(tuple);
        }
        for (int i = 0; i < size; i++) {
            if (Objects.equals(tuples[i], tuple)) {
                return i;
            }
        }
        return add(tuple);
    }

    private int add(@Nullable Object tuple) {
        if (size == Entries.MAX_GROUPS) {
            throw new IllegalStateException("one key has too many groups");
        } else if (size == tuples.length) {
            tuples = Arrays.copyOf(tuples, 2 * size);
        }

        tuples[size++] = tuple;
        bytes += Footprint.of(tuple) + (size > FEW ? INDEX_ENTRY_BYTES : 0);
        if (size > FEW) {
            index = index == null ? new HashMap<>() : index;
            for (int i = index.size(); i < size; i++) {
                index.put(tuples[i], i);
            }
        }
        return size - 1;
    }

    @Nullable
    Object[] tuples() {
        return tuples;
    }

    int size() {
        return size;
    }

    long bytes() {
        return bytes;
    }
}
