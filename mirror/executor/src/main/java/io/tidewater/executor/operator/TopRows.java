package io.tidewater.executor.operator;

import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.executor.key.RowOrder;
import io.tidewater.executor.vector.Appender;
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
            int[] kept = upToBound(values, key);
            int[] tied = Selections.where(at -> compare(values, kept[at], key) == 0, kept.length);
            if (tied.length == 0 || (key + 1 == comparable && comparable < keys.size())) {
                return kept;
            }
            int[] winners = key + 1 == keys.size()
                    ? Selections.none()
                    : beforeBound(rows.keep(Selections.compose(kept, tied)), key + 1, run);
            int[] losers = Selections.compose(tied, Selections.others(winners, tied.length));
            return Selections.compose(kept, Selections.others(losers, kept.length));
        }

        private int[] upToBound(Vector values, int key) {
            if (values instanceof LongValues longs
                    && bound.get(key) instanceof LongValues last
                    && longs.scale() == last.scale()
                    && longs.nulls() == null
                    && !last.isNull(0)) {
                return order.get(key).descending()
                        ? Selections.whereWithin(longs.ranks(), longs.size(), last.rank(0), Long.MAX_VALUE)
                        : Selections.whereWithin(longs.ranks(), longs.size(), Long.MIN_VALUE, last.rank(0));
            }
            return Selections.where(row -> compare(values, row, key) <= 0, values.size());
        }

        private int compare(Vector values, int row, int key) {
            return values.compare(
                    row,
                    bound.get(key),
                    0,
                    order.get(key).descending(),
                    order.get(key).nullsFirst());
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
