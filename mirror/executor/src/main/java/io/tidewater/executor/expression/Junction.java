package io.tidewater.executor.expression;

import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.Bits;
import java.util.Arrays;
import java.util.List;

/** @param decisive the value of a term that decides the result: true for OR, and false for AND */
record Junction(boolean decisive, List<Computation> terms) implements Computation {
    @Override
    public Vector compute(Rows rows, Evaluation run) {
        var open = new Undecided(rows);
        long held = run.temporaryBytes();
        long[] unknown = Bits.allocate(rows.size());
        for (int i = 0; i < terms.size() && open.size() > 0; i++) {
            Vector truths = terms.get(i).compute(open.rows(), run);
            for (int row : open.inBatch(Selections.whereNull(truths, open.size()))) {
                Bits.set(unknown, row);
            }
            var _ = open.decide(Selections.where(decisive, truths, open.size()));
            run.holdTemporaries(held);
        }
        long[] values = Arena.longs(rows.size());
        long[] nulls = Bits.allocate(rows.size());
        Arrays.fill(values, 0, rows.size(), decisive ? 1 : 0);
        for (int row : open.remaining()) {
            values[row] ^= 1;
            if (Bits.get(unknown, row)) {
                Bits.set(nulls, row);
            }
        }
        return new LongValues(Representation.BOOLEAN, rows.size(), values, Bits.count(nulls) == 0 ? null : nulls);
    }

    @Override
    public int[] select(Rows rows, Evaluation run) {
        return decisive ? selectAny(rows, run) : selectAll(rows, run);
    }

    private int[] selectAll(Rows rows, Evaluation run) {
        int[] kept = terms.getFirst().select(rows, run);
        for (int i = 1; i < terms.size() && kept.length > 0; i++) {
            int[] passed = terms.get(i).select(rows.keep(kept), run);
            kept = passed.length == kept.length ? kept : Selections.compose(kept, passed);
        }
        return kept;
    }

    private int[] selectAny(Rows rows, Evaluation run) {
        var open = new Undecided(rows);
        for (int i = 0; i < terms.size() && open.size() > 0; i++) {
            var _ = open.decide(terms.get(i).select(open.rows(), run));
        }
        return Selections.others(open.remaining(), rows.size());
    }
}
