package io.tidewater.executor.kernel;

import io.tidewater.base.Work;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.key.Groups;
import io.tidewater.executor.key.KeyTable;
import io.tidewater.executor.key.Partners;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.ByteValues;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.Bits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code IN} and {@code = ANY}. They fail for no value, on which row security relies. */
public final class ListSearch {
    /** With no more rows or candidates than this, each row is compared with each candidate. */
    private static final int FEW = 8;

    private static final int FEW_STRINGS = 2;

    private final Vector candidates;
    private final boolean hasNull;
    private KeyTable.@Nullable Finder finder;

    /** It serves one thread. */
    public ListSearch(Vector candidates) {
        this.candidates = candidates;
        hasNull = Selections.whereNull(candidates, candidates.size()).length > 0;
    }

    public Vector truths(Vector values) {
        int[] found = select(values);
        long[] unknown = candidates.size() == 0 ? null : values.nulls();
        if (hasNull) {
            unknown = Bits.allocate(values.size());
            for (int row : Selections.others(found, values.size())) {
                Bits.set(unknown, row);
            }
        }
        return Selections.truths(found, values.size(), unknown);
    }

    /** The rows that equal a candidate. */
    public int[] select(Vector values) {
        Work.step(values.size());
        if (finder != null
                || (values.size() > FEW && candidates.size() > (values instanceof ByteValues ? FEW_STRINGS : FEW))) {
            return lookedUp(values);
        }
        Work.step(candidates.size());
        if (values.representation() == Representation.INTEGER && candidates.nulls() == null) {
            return ofIntegers((LongValues) values, (LongValues) candidates);
        }
        int[] rows = Arena.atLeastInts(values.size());
        int count = 0;
        for (int row = 0; row < values.size(); row++) {
            rows[count] = row;
            count += !values.isNull(row) && isAmong(values, row, candidates) ? 1 : 0;
        }
        return Selections.first(rows, count);
    }

    /** It has no branch that depends on the values. */
    private static int[] ofIntegers(LongValues values, LongValues candidates) {
        long[] integers = values.values();
        int size = values.size();
        long[] found = Arena.zeroLongs(size);
        for (int candidate = 0; candidate < candidates.size(); candidate++) {
            long wanted = candidates.values()[candidate];
            for (int row = 0; row < size; row++) {
                long difference = integers[row] ^ wanted;
                found[row] |= ~(difference | -difference) >>> 63;
            }
        }
        return Selections.whereTrue(new LongValues(Representation.BOOLEAN, size, found, values.nulls()));
    }

    private static boolean isAmong(Vector values, int row, Vector candidates) {
        for (int candidate = 0; candidate < candidates.size(); candidate++) {
            if (values.same(row, candidates, candidate)) {
                return true;
            }
        }
        return false;
    }

    private int[] lookedUp(Vector values) {
        if (finder == null) {
            var table = new KeyTable();
            var _ = table.add(List.of(candidates));
            finder = table.finder();
        }
        int[] numbers = finder.find(List.of(values));
        return Selections.without(Selections.where(row -> numbers[row] >= 0, values.size()), values.nulls());
    }

    static Vector inArrays(Operands in, SqlType type) {
        Vector values = in.get(0);
        Vector arrays = in.get(1);
        if (arrays.size() == 1) {
            return inArray(values, arrays.get(0), type);
        }
        Groups copies = Groups.ofCopies(arrays);
        Partners rowsOfArrays = Partners.inGroups(Selections.all(copies.count()), copies.ofRows(), copies.count());
        var truths = Appender.of(SqlType.BOOL, in.size());
        int[] places = new int[in.size()];
        for (int array = 0; array < copies.count(); array++) {
            int[] rows = new int[rowsOfArrays.count(array)];
            for (int i = 0; i < rows.length; i++) {
                int row = rowsOfArrays.partner(array, i);
                places[row] = truths.size() + i;
                rows[i] = row & Operands.mask(values);
            }
            truths.addAll(inArray(values.take(rows), arrays.get(copies.firstRows()[array]), type));
        }
        return truths.vector().take(places);
    }

    private static Vector inArray(Vector values, @Nullable Object array, SqlType type) {
        return array instanceof List<?> candidates
                ? new ListSearch(Vector.of(type, candidates)).truths(values)
                : Vector.repeat(SqlType.BOOL, null, values.size());
    }
}
