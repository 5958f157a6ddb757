package io.tidewater.executor.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.dialect.value.Numerics;
import io.tidewater.dialect.value.Utf8Builder;

/** The texts of a vector's numerics. */
public final class NumericTexts {
    private static final int USUAL_BYTES = 16;

    private NumericTexts() {}

    public static ByteValues printed(Vector numerics) {
        return texts(numerics, false);
    }

    /** See {@link Numerics#key}. */
    public static ByteValues keys(Vector numerics) {
        return texts(numerics, true);
    }

    private static ByteValues texts(Vector numerics, boolean keys) {
        int size = numerics.size;
        var value = new Decimal128();
        var printer = new DecimalText();
        var out = new Utf8Builder();
        out.reserve(Math.multiplyExact(USUAL_BYTES, size));
        int[] offsets = new int[size + 1];
        for (int row = 0; row < size; row++) {
            if (numerics.isNull(row) || !value.load(numerics, row)) {
                if (numerics.get(row) instanceof Number boxed) {
                    out.append((keys ? Numerics.key(boxed) : Numerics.print(boxed)).getBytes(UTF_8));
                }
            } else if (keys) {
                printer.printKey(value, out);
            } else {
                printer.print(value, out);
            }
            offsets[row + 1] = out.length();
        }
        return new ByteValues(Representation.TEXT, size, out.data(), offsets, size, null, numerics.nulls);
    }
}
