package io.tidewater.dialect.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Bytes that are ordered and equal as {@link ValueOrder} has the values that they are made from. */
public final class RowKeys {
    private static final int END = 0;
    private static final int PRESENT = 1;
    private static final int NULL = 2;

    private RowKeys() {}

    /** As a bytea. */
    public static String of(Object row) {
        var key = new ByteArrayOutputStream();
        write(row, key);
        return ValueText.bytea(key.toByteArray());
    }

    private static void write(@Nullable Object value, ByteArrayOutputStream key) {
        key.write(value == null ? NULL : PRESENT);
        switch (value) {
            case null -> {}
            case Boolean truth -> key.write(truth ? 1 : 0);
            case Long whole -> key.writeBytes(Longs.toByteArray(whole ^ Long.MIN_VALUE));
            case Double number -> write(ValueOrder.rank(number), key);
            case BigDecimal exact -> write(Numerics.key(exact), key);
            case List<?> parts -> {
                parts.forEach(part -> write(part, key));
                key.write(END);
            }
            default -> {
                // UTF-8 has no byte 255.
                for (byte each : ((String) value).getBytes(UTF_8)) {
                    key.write(each + 1);
                }
                key.write(END);
            }
        }
    }
}
