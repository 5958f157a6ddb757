package io.tidewater.table.page;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One column's value for each code of another, its base, as a product's code gives its name and its price. A page whose rows all
 * agree with it stores nothing for that column. The first row to bring a code fixes its value, whichever thread writes it.
 */
final class Lookup {
    private static final int UNSET = Integer.MIN_VALUE;
    private static final VarHandle VALUES = MethodHandles.arrayElementVarHandle(int[].class);

    private final int baseId;

    /** Numbers, or codes of the column's table. */
    private final int[] values;

    private final @Nullable Dictionary strings;

    private Lookup(int baseId, int[] values, @Nullable StringTable table) {
        this.baseId = baseId;
        this.values = values;
        strings = table == null ? null : new Dictionary(table, values);
    }

    /** @param table of the column's strings, unless it has numbers */
    static Lookup empty(int baseId, int codes, @Nullable StringTable table) {
        int[] values = new int[codes];
        Arrays.fill(values, UNSET);
        return new Lookup(baseId, values, table);
    }

    /** @param own the column's dictionary, unless it has numbers */
    static Lookup read(ByteInput in, @Nullable Dictionary own) {
        int baseId = in.readVarInt();
        int[] values = new int[in.readVarInt()];
        int[] translation = own == null ? null : own.translation();
        for (int code = 0; code < values.length; code++) {
            int value = (int) in.readZigZag();
            values[code] = translation == null ? value : translation[value];
        }
        return new Lookup(baseId, values, own == null ? null : own.table());
    }

    /** @param codes how many its base has */
    void write(int codes, ByteOutput out) {
        out.writeVarLong(baseId);
        out.writeVarLong(codes);
        for (int code = 0; code < codes; code++) {
            out.writeZigZag(values[code] == UNSET ? 0 : values[code]);
        }
    }

    int baseId() {
        return baseId;
    }

    int[] values() {
        return values;
    }

    /** Gives the column's strings for the codes of its base. Absent for numbers. */
    @Nullable
    Dictionary strings() {
        return strings;
    }

    /** Whether it gives these rows their values, once it has taken those of new codes. */
    boolean admits(long[] codes, long[] wanted, int rows) {
        for (int row = 0; row < rows; row++) {
            int code = (int) codes[row];
            int known = values[code];
            if ((known != wanted[row] || known == UNSET) && !take(code, wanted[row])) {
                return false;
            }
        }
        return true;
    }

    private boolean take(int code, long value) {
        if (value != (int) value || value == UNSET) {
            return false;
        }
        int before = (int) VALUES.compareAndExchange(values, code, UNSET, (int) value);
        return before == UNSET || before == value;
    }
}
