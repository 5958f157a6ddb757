package io.tidewater.executor.operator;

import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.executor.key.RowOrder;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Stands before an {@link Arrange} with an order and a limit. If its input is streamed, it drops each row that enough others beat.
 *
 * @param slots all that later steps read
 * @param totals those of them that get the number of all rows of its input, and are not among the others
 * @param comparable how many of the first keys have values that do not depend on the other rows
 * @param end the offset and the limit together
 */
@SuppressWarnings("ArrayRecordComponent") // As in a set of rows.
record TopRows(
        Operator input,
        Slot[] slots,
        Slot[] totals,
        List<SortKey> order,
        List<Formula> keys,
        int comparable,
        ToLongFunction<QueryRun> end)
        implements Operator, Folding {
    /** Finding the first rows beats copying all, if they are at most one in so many. */
    private static final int FEW = 4;

    @Override
    public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
        Folding.Folded streamed = run.streamed(this);
        return streamed != null ? streamed.rows(run) : counted(input.run(run, outer, prefix));
    }

    private RowSet counted(RowSet rows) {
        return CopiedRows.withTotal(rows, totals, rows.size());
    }

    /** It keeps one row more than is wanted, which shows whether the limit parts rows that tie. */
    @Override
    public Partial begin(QueryRun run) {
        return new Best(Math.clamp(end.applyAsLong(run), 0, Integer.MAX_VALUE / FEW) + 1);
    }

    private RowOrder orderOf(RowSet rows, QueryRun run) {
        return new RowOrder(order, index -> keys.get(index).evaluate(rows, run));
    }

    private final class Best extends CopiedRows {
        private final int wanted;

        /** The comparable keys of the last row that is wanted, once so many have been met. */
        private List<Vector> bound = List.of();

        Best(int wanted) {
            super(slots, totals);
            this.wanted = wanted;
        }

        @Override
        public void add(QueryRun run) {
            RowSet rows = input.run(run, RowSet.ONE_ROW, null);
            run.examine(rows.size());
            count(rows.size());
            rows = bound.isEmpty() || rows.isEmpty() ? rows : rows.keep(beforeBound(rows, 0, run));
            append(wanted <= rows.size() / FEW ? rows.keep(orderOf(rows, run).contenders(rows.size(), wanted)) : rows);
            if (size() >= (bound.isEmpty() && comparable > 0 ? wanted : 2 * wanted)) {
                dropBeaten(run);
            }
        }

        /** In ascending order, the rows that the keys from one on do not put at or behind the bound. */
        private int[] beforeBound(RowSet rows, int key, QueryRun run) {
            Vector values = keys.get(key).evaluate(rows, run);
            if (allAreBehind(values, key)) {
                return Selections.none();
            }
            int[] verdicts = compareWithBound(values, key);
            int[] kept = Selections.whereAtMost(verdicts, key + 1 == keys.size() ? -1 : 0);
            if (kept.length == 0 || key + 1 == comparable) {
                return kept;
            }
            int[] tied = Selections.compose(kept, Selections.where(at -> verdicts[kept[at]] == 0, kept.length));
            if (tied.length == 0) {
                return kept;
            }
            for (int row : Selections.compose(tied, beforeBound(rows.keep(tied), key + 1, run))) {
                verdicts[row] = -1;
            }
            return Selections.whereAtMost(verdicts, -1);
        }

        /** As they are in most blocks. False if that is not quickly seen. */
        private boolean allAreBehind(Vector values, int key) {
            if (!(values instanceof LongValues longs && bound.get(key) instanceof LongValues last)
                    || longs.scale() != last.scale()
                    || longs.nulls() != null
                    || last.isNull(0)) {
                return false;
            }
            long reversal = order.get(key).descending() ? -1 : 0;
            long[] ranks = longs.ranks();
            long first = Long.MAX_VALUE;
            for (int row = 0, size = longs.size(); row < size; row++) {
                first = Math.min(first, ranks[row] ^ reversal);
            }
            return first > (last.rank(0) ^ reversal);
        }

        /** For each row -1, 0 or 1. */
        private int[] compareWithBound(Vector values, int key) {
            SortKey direction = order.get(key);
            Vector last = bound.get(key);
            int[] verdicts = Arena.ints(values.size());
            if (values instanceof LongValues longs
                    && last instanceof LongValues limit
                    && longs.scale() == limit.scale()
                    && longs.nulls() == null
                    && !limit.isNull(0)) {
                long reversal = direction.descending() ? -1 : 0;
                long rank = limit.rank(0) ^ reversal;
                for (int row = 0; row < verdicts.length; row++) {
                    verdicts[row] = Long.compare(longs.rank(row) ^ reversal, rank);
                }
            } else {
                for (int row = 0; row < verdicts.length; row++) {
                    verdicts[row] = Integer.signum(
                            values.compare(row, last, 0, direction.descending(), direction.nullsFirst()));
                }
            }
            return verdicts;
        }

        @Override
        void dropBeaten(QueryRun run) {
            if (size() < wanted) {
                return;
            }
            RowSet all = rows(run);
            run.examine(size());
            RowSet best = all.take(Selections.first(orderOf(all, run).sorted(size()), wanted));
            replaceBy(best);
            bound = new ArrayList<>();
            for (Vector key : Formula.evaluate(keys.subList(0, comparable), best.take(new int[] {wanted - 1}), run)) {
                Appender copy = Appender.of(key.representation(), 1);
                copy.add(key, 0);
                bound.add(copy.vector());
            }
        }
    }
}
