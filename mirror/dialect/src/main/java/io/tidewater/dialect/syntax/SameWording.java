package io.tidewater.dialect.syntax;

import com.google.common.collect.Streams;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares expressions as they are written, wherever in the text each stands. */
public final class SameWording {
    private SameWording() {}

    public static boolean test(Node one, Node other) {
        return same(one, other);
    }

    private static boolean same(@Nullable Object one, @Nullable Object other) {
        if (one instanceof List<?> these && other instanceof List<?> those) {
            return these.size() == those.size()
                    && Streams.zip(these.stream(), those.stream(), SameWording::same)
                            .allMatch(Boolean::booleanValue);
        } else if (one instanceof Record && other != null && one.getClass() == other.getClass()) {
            return Arrays.stream(one.getClass().getRecordComponents())
                    .filter(part -> !(part.getName().equals("offset") && part.getType() == int.class))
                    .allMatch(part -> same(read(part, one), read(part, other)));
        }
        return Objects.equals(one, other);
    }

    private static @Nullable Object read(RecordComponent part, Object whole) {
        try {
            return part.getAccessor().invoke(whole);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(part.toString(), e);
        }
    }
}
