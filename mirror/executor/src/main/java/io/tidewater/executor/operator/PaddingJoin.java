package io.tidewater.executor.operator;

import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.operator.Pairing.Joined;
import io.tidewater.executor.operator.Pairing.Pairs;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.Bits;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A left or full join. Its rows come as from nested loops, and then the right side's that have no partner. */
final class PaddingJoin implements Operator {
    static final long LEFT = 1;
    static final long RIGHT = 2;

    sealed interface Right {}

    /** @param kept whether it is a full join */
    record Plain(Side rows, List<JoinCondition> on, boolean kept) implements Right {}

    /** It tests the join's conditions itself. */
    record Lateral(Correlated rows) implements Right {}

    private static final Pairs NO_PAIRS = new Pairs(new int[0], new int[0]);

    private final Operator left;
    private final Slot[] leftSlots;
    private final Right right;
    private final Slot[] rightSlots;
    private final boolean full;

    PaddingJoin(Operator left, Slot[] leftSlots, Right right, Slot[] rightSlots) {
        this.left = left;
        this.leftSlots = leftSlots;
        this.right = right;
        this.rightSlots = rightSlots;
        full = right instanceof Plain plain && plain.kept;
    }

    @Override
    public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
        if (right instanceof Plain plain && run.streamsOneOf(plain.rows.scans())) {
            return ofBlock(plain, run);
        }
        RowSet own = left.run(run, outer, full ? null : prefix);
        if (own.isEmpty() && !full) {
            return own;
        }
        return switch (right) {
            case Plain plain -> {
                RowSet others = plain.rows.run(run, outer, null);
                if (own.isEmpty() || others.isEmpty()) {
                    yield padded(own, others, NO_PAIRS, run);
                }
                Pairing pairing = Pairing.of(new Joined(own, LEFT), new Joined(others, RIGHT), plain.on, false, run);
                int[] sole = full ? null : pairing.soleOnesOfLeft();
                yield sole == null
                        ? padded(own, others, pairing.pairs(run), run)
                        : own.beside(others.take(sole, own.size(), pairing.candidates() < own.size()));
            }
            case Lateral lateral -> {
                Correlated.Owned found = lateral.rows.run(run, own);
                RowSet others = found.rows().withoutOwners();
                yield padded(own, others, new Pairing(own, others, true, found.partners(), List.of()).pairs(run), run);
            }
        };
    }

    /** Each block of the right side gives its pairs. The rows that have had none come after the last. */
    private RowSet ofBlock(Plain plain, QueryRun run) {
        RowSet own = run.held(left);
        SharedRows held = own.shared();
        if (held == null) {
            return own;
        }
        // Threads only ever set these, and have all ended before they are read for the answer.
        boolean[] paired = run.derived(own, this, (rows, _) -> new boolean[rows.size()]);
        if (run.isAfterLastBlock()) {
            RowSet alone = own.keep(Selections.where(row -> !paired[row], own.size()));
            return alone.isEmpty() ? alone : padded(alone, RowSet.EMPTY, NO_PAIRS, run);
        }
        RowSet others = plain.rows.run(run, RowSet.ONE_ROW, null);
        RowSet pairs = others.isEmpty()
                ? others
                : Pairing.of(new Joined(own, LEFT), new Joined(others, RIGHT), plain.on, false, run)
                        .rows(run);
        if (!pairs.isEmpty()) {
            int[] origins = pairs.originsIn(held);
            for (int row = 0; row < pairs.size(); row++) {
                paired[origins[row]] = true;
            }
        }
        return pairs;
    }

    private RowSet padded(RowSet own, RowSet others, Pairs pairs, QueryRun run) {
        int[] next = Arena.zeroInts(own.size());
        for (int row : pairs.left()) {
            next[row]++;
        }
        int size = 0;
        for (int row = 0; row < next.length; row++) {
            int count = Math.max(next[row], 1);
            next[row] = size;
            size += count;
        }
        int[] alone = full ? withoutPartners(pairs.right(), others.size()) : NO_PAIRS.right();
        run.handle((long) size + alone.length);
        int[] leftRows = Arena.ints(size + alone.length);
        int[] rightRows = Arena.ints(leftRows.length);
        for (int i = 0; i < pairs.left().length; i++) {
            rightRows[next[pairs.left()[i]]++] = pairs.right()[i];
        }
        for (int row = 0, at = 0; row < next.length; row++) {
            if (next[row] == at) {
                rightRows[next[row]++] = -1;
            } else if (next[row] - at > 1) {
                Arrays.sort(rightRows, at, next[row]);
            }
            while (at < next[row]) {
                leftRows[at++] = row;
            }
        }
        Arrays.fill(leftRows, size, leftRows.length, -1);
        System.arraycopy(alone, 0, rightRows, size, alone.length);
        RowSet leftSide = leftRows.length == own.size() ? own : side(own, leftSlots, leftRows, alone.length > 0);
        return leftSide.beside(side(others, rightSlots, rightRows, size > pairs.left().length));
    }

    private static int[] withoutPartners(int[] paired, int size) {
        long[] matched = Bits.allocate(size);
        for (int row : paired) {
            Bits.set(matched, row);
        }
        return Bits.clearBits(matched, size);
    }

    private static RowSet side(RowSet from, Slot[] slots, int[] rows, boolean pads) {
        if (!from.isEmpty()) {
            return from.take(rows, rows.length, pads);
        }
        return RowSet.of(
                rows.length,
                new ColumnGroup(
                        slots,
                        rows.length,
                        ColumnGroup.Access.ANY_ROWS,
                        (_, count, _) -> index -> Vector.repeat(slots[index].type(), null, count)));
    }
}
