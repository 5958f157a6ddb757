package io.tidewater.dialect.value;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Roughly the heap that values take, for {@link io.tidewater.base.Work#charge}. */
public final class Footprint {
    /** A small object, and the reference to it. */
    public static final int OBJECT = 48;

    private Footprint() {}

    /** Of a value, or of a list of them. */
    public static long of(@Nullable Object value) {
        return switch (value) {
            case String text -> ofText(text.length());
            case BigDecimal number -> OBJECT + number.precision() / 2;
            case List<?> values -> {
                long bytes = OBJECT;
                for (Object each : values) {
                    bytes += of(each);
                }
                yield bytes;
            }
            case null, default -> OBJECT;
        };
    }

    public static long ofText(long characters) {
        return OBJECT + 2 * characters;
    }
}
