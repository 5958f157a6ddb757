package io.tidewater.executor.kernel;

import io.tidewater.dialect.collation.Collation;
import io.tidewater.dialect.plan.PrimitiveBody.CollatedKey;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.ByteValues;
import io.tidewater.executor.vector.Contenders;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.Bits;

/** Orders texts by a collation, on their bytes. */
final class CollatedKernels {
    /** Finding the first rows beats making all keys, if they are at most one in so many. */
    private static final int FEW = 8;

    /** The place of the operand that says how many rows are wanted. */
    private static final int WANTED = 2;

    private static final String AFTER_ALL_KEYS = Character.toString(Character.MAX_CODE_POINT);

    private CollatedKernels() {}

    static Vector compare(Operands in, Collation collation) {
        var left = (ByteValues) in.get(0);
        var right = (ByteValues) in.get(1);
        int leftMask = Operands.mask(left);
        int rightMask = Operands.mask(right);
        long[] nulls = in.nulls();
        long[] out = new long[in.size()];
        for (int row = 0; row < out.length; row++) {
            if (nulls == null || !Bits.get(nulls, row)) {
                out[row] = left.compare(row & leftMask, right, row & rightMask, collation);
            }
        }
        return new LongValues(Representation.INTEGER, out.length, out, nulls);
    }

    /** See {@link CollatedKey}. */
    static Vector keys(Operands in, Collation collation) {
        var texts = (ByteValues) in.get(0);
        long wanted = in.count() > WANTED ? in.row(0).whole(WANTED) : 0;
        if (wanted == 0 || Math.abs(wanted) > texts.size() / FEW) {
            return TextKernels.rewrite(texts, collation.keys());
        }
        // Rows without a text rule out no others, wherever they sort.
        int[] present = Selections.without(Selections.all(texts.size()), texts.nulls());
        int count = (int) Math.abs(wanted);
        int direction = Long.signum(wanted);
        int[] leaders = present.length <= count
                ? present
                : Selections.compose(present, Contenders.among(present.length, count, (a, b) -> {
                    int order = compareEarlierKeys(in, present[a], present[b]);
                    return order != 0 ? order : direction * texts.compare(present[a], texts, present[b], collation);
                }));
        Appender keys = Appender.of(Representation.TEXT, leaders.length + 1);
        keys.add(Vector.repeat(SqlType.TEXT, direction > 0 ? AFTER_ALL_KEYS : "", 1), 0);
        keys.addAll(TextKernels.rewrite((ByteValues) texts.take(leaders), collation.keys()));
        int[] places = new int[texts.size()];
        for (int row : Selections.whereNull(texts, texts.size())) {
            places[row] = -1;
        }
        for (int i = 0; i < leaders.length; i++) {
            places[leaders[i]] = i + 1;
        }
        return keys.vector().takeOrNull(places);
    }

    private static int compareEarlierKeys(Operands in, int row, int other) {
        int order = 0;
        for (int i = WANTED + 1; order == 0 && i < in.count(); i += 3) {
            Vector key = in.get(i);
            order = key.size() == 1 ? 0 : key.compare(row, key, other, isTrue(in.get(i + 1)), isTrue(in.get(i + 2)));
        }
        return order;
    }

    private static boolean isTrue(Vector uniform) {
        return ((LongValues) uniform).values()[0] != 0;
    }
}
