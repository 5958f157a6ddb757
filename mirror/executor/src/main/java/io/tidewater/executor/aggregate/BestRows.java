package io.tidewater.executor.aggregate;

import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.ByteValues;
import io.tidewater.executor.vector.Codes;
import io.tidewater.executor.vector.Loans;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** For a {@link Picking} of any type, a copy of each group's best row. Most rows cost one comparison with that, or none. */
final class BestRows implements Accumulator {
    private static final int FEW_ROWS = 1024;

    /** Clearing the codes of so many groups costs less than comparing one row. */
    private static final int GROUPS_PER_ROW = 64;

    private final Picking function;
    private KeptRows kept = new KeptRows();

    /** For each group, one more than its row among those, or 0. While a batch is added, a row of that has its complement. */
    private int[] best = {};

    /** For each group, one more than the code that it has last met in the dictionary. */
    private int[] lastCodes = {};

    private @Nullable Object dictionary;

    /** The groups that have a row. */
    private int filled;

    BestRows(Picking function) {
        this.function = function;
    }

    @Override
    public void add(List<Vector> inputs, BatchGroups groups) {
        if (function instanceof AnyValue && filled == groups.count && kept.size() > 0) {
            return;
        }
        reserve(groups.count);
        Vector keys = inputs.getLast();
        Vector known = kept.size() == 0 ? keys : kept.inputs().getLast();
        int[] codes = codesOf(keys, groups);
        int[] changed = Arena.atLeastInts(groups.size);
        int count = 0;
        int[] rivals = function instanceof AnyValue ? ofEmptyGroups(groups) : null;
        for (int i = 0, size = rivals == null ? groups.size : rivals.length; i < size; i++) {
            int row = rivals == null ? i : rivals[i];
            int group = groups.ofRows[row];
            if (keys.isNull(row) || (codes != null && isRepeated(codes[row], group))) {
                continue;
            }
            int rival = best[group];
            if (rival == 0 || function.replaces(keys, row, rival < 0 ? keys : known, rival < 0 ? ~rival : rival - 1)) {
                changed[count] = group;
                count += rival < 0 ? 0 : 1;
                filled += rival == 0 ? 1 : 0;
                best[group] = ~row;
            }
        }
        int[] rows = Arena.ints(count);
        for (int i = 0; i < count; i++) {
            rows[i] = ~best[changed[i]];
            best[changed[i]] = kept.size() + i + 1;
        }
        kept.add(inputs, rows, groups.ofRows);
        if (kept.size() > 2 * groups.count + FEW_ROWS) {
            dropBeaten();
        }
    }

    private int[] ofEmptyGroups(BatchGroups groups) {
        int[] rows = Arena.atLeastInts(groups.size);
        int count = 0;
        for (int row = 0; row < groups.size; row++) {
            rows[count] = row;
            count += (best[groups.ofRows[row]] - 1) >>> 31;
        }
        return Selections.first(rows, count);
    }

    private boolean isRepeated(int code, int group) {
        boolean repeated = lastCodes[group] == code + 1;
        lastCodes[group] = code + 1;
        return repeated;
    }

    /** Null if it has none, or forgetting the last dictionary's would cost more than they save. */
    @SuppressWarnings("ReferenceEquality") // A dictionary is known by its identity.
    private int @Nullable [] codesOf(Vector keys, BatchGroups groups) {
        Codes codes =
                function instanceof Extreme && keys instanceof ByteValues strings ? strings.dictionaryCodes() : null;
        if (codes != null
                && codes.dictionary() != dictionary
                && (dictionary == null || groups.count <= GROUPS_PER_ROW * groups.size)) {
            Arrays.fill(lastCodes, 0);
            dictionary = codes.dictionary();
        }
        return codes != null && codes.dictionary() == dictionary ? codes.codes() : null;
    }

    private void reserve(int groups) {
        if (groups > best.length) {
            best = Loans.grown(best, Math.max(groups, 2 * best.length));
            lastCodes = Loans.grown(lastCodes, best.length);
        }
    }

    private void dropBeaten() {
        int[] groupOfRow = kept.groupOfRow();
        int[] rows = Selections.where(row -> best[groupOfRow[row]] == row + 1, groupOfRow.length);
        List<Vector> inputs = kept.inputs();
        kept = new KeptRows();
        kept.add(inputs, rows, groupOfRow);
        for (int i = 0; i < rows.length; i++) {
            best[groupOfRow[rows[i]]] = i + 1;
        }
    }

    @Override
    public void merge(Accumulator other, int[] groupOf, int groups) {
        KeptRows more = ((BestRows) other).kept;
        add(more.inputs(), new BatchGroups(Selections.compose(groupOf, more.groupOfRow()), groups));
    }

    @Override
    public void writeTo(ByteOutput out, int groups) {
        dropBeaten();
        kept.writeTo(out);
    }

    @Override
    public void readFrom(ByteInput in, int groups) {
        kept.readFrom(in);
    }

    @Override
    public Vector results(int groups) {
        int[] rows = new int[groups];
        Arrays.setAll(rows, group -> group < best.length ? best[group] - 1 : -1);
        return kept.inputs().getFirst().takeOrNull(rows);
    }

    @Override
    public long retainedBytes() {
        return kept.retainedBytes() + 2L * Integer.BYTES * best.length;
    }
}
