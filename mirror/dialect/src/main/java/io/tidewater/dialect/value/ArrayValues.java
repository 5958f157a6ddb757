package io.tidewater.dialect.value;

import com.google.common.collect.Iterables;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Functions on arrays. Those that compare take arrays of keys. Positions count from 1. */
public final class ArrayValues {
    private ArrayValues() {}

    public static @Nullable Object element(List<?> array, long position) {
        return position >= 1 && position <= array.size() ? array.get((int) position - 1) : null;
    }

    public static List<?> between(List<?> array, long first, long last) {
        int start = Math.clamp(first - 1, 0, array.size());
        return array.subList(start, Math.clamp(last, start, array.size()));
    }

    /** A null array counts as empty, unless both are. */
    public static @Nullable List<?> concatenate(@Nullable List<?> first, @Nullable List<?> second) {
        return first == null
                ? second
                : second == null
                        ? first
                        : Stream.concat(first.stream(), second.stream()).toList();
    }

    /** Null is found too. */
    public static @Nullable Long position(List<?> array, @Nullable Object value) {
        long position = 1L + Iterables.indexOf(array, each -> ValueOrder.compare(each, value) == 0);
        return position == 0 ? null : position;
    }

    /** The subscripts of the flags that are true. */
    public static List<Long> places(List<?> flags, long first) {
        return whereTrue(flags).mapToObj(index -> first + index).toList();
    }

    public static List<?> where(List<?> array, List<?> flags) {
        return whereTrue(flags).<@Nullable Object>mapToObj(array::get).toList();
    }

    private static IntStream whereTrue(List<?> flags) {
        return IntStream.range(0, flags.size()).filter(index -> Objects.equals(flags.get(index), true));
    }

    /** Null is found nowhere. */
    public static boolean hasAll(List<?> array, List<?> wanted) {
        return wanted.stream().allMatch(present(array)::contains);
    }

    public static boolean hasAny(List<?> array, List<?> wanted) {
        return wanted.stream().anyMatch(present(array)::contains);
    }

    private static Set<Object> present(List<?> array) {
        Set<Object> present = new TreeSet<>(ValueOrder::compare);
        array.stream().filter(Objects::nonNull).forEach(present::add);
        return present;
    }

    /** True if one is; otherwise unknown if one is. */
    public static @Nullable Boolean anyTrue(List<?> truths) {
        if (whereTrue(truths).findAny().isPresent()) {
            return true;
        }
        return truths.stream().anyMatch(Objects::isNull) ? null : Boolean.valueOf(false);
    }

    /** Records of two fields, from two arrays of one length. */
    public static List<?> zip(List<?> first, List<?> second) {
        return IntStream.range(0, first.size())
                .mapToObj(i -> Arrays.asList(first.get(i), second.get(i)))
                .toList();
    }
}
