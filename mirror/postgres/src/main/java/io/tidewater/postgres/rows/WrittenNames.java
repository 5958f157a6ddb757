package io.tidewater.postgres.rows;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;

/** The values that the stream has brought for columns of {@code regclass} and its kin, by type. Not thread-safe. */
public final class WrittenNames {
    /** A type that has so many may have had more. */
    public static final int MOST_PER_TYPE = 10_000;

    private final SetMultimap<Long, String> values = HashMultimap.create();

    public void add(long type, String value) {
        if (values.get(type).size() < MOST_PER_TYPE) {
            values.put(type, value);
        }
    }

    /** Those since the last call. */
    public ImmutableSetMultimap<Long, String> take() {
        if (values.isEmpty()) {
            return ImmutableSetMultimap.of();
        }
        ImmutableSetMultimap<Long, String> taken = ImmutableSetMultimap.copyOf(values);
        values.clear();
        return taken;
    }
}
