package io.tidewater.executor.operator;

import com.google.common.primitives.Ints;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.executor.key.JoinIndex;
import io.tidewater.executor.key.Partners;
import io.tidewater.executor.operator.JoinCondition.Sides;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.Bits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pairs of rows from two sides that meet some conditions. Partners come from equal keys, or else from a range, or
 * else are all rows. How many there are is known before any pair is made, and the other conditions then test them in batches.
 */
final class Pairing {
    private static final int BATCH_PAIRS = 1 << 15;

    /** Rows of some of a join's inputs. See {@link JoinCondition}. */
    record Joined(RowSet rows, long inputs) {}

    /** Each pair is a row of either side. */
    @SuppressWarnings("ArrayRecordComponent") // For speed.
    record Pairs(int[] left, int[] right) {}

    @SuppressWarnings("ArrayRecordComponent") // For speed.
    private record Sorted(Vector values, int[] rows) {}

    private final RowSet probing;
    private final RowSet others;
    private final boolean leftProbes;
    private final Partners partners;
    private final List<Formula> rest;
    private final long candidates;

    Pairing(RowSet probing, RowSet others, boolean leftProbes, Partners partners, List<Formula> rest) {
        this.probing = probing;
        this.others = others;
        this.leftProbes = leftProbes;
        this.partners = partners;
        this.rest = rest;
        candidates = partners.count();
    }

    /**
     * Of two sides that have rows.
     *
     * @param leftMustProbe for {@link #leftRowsWithPartners}. Otherwise a held side is indexed, or else the smaller.
     */
    static Pairing of(Joined left, Joined right, List<JoinCondition> conditions, boolean leftMustProbe, QueryRun run) {
        boolean leftProbes = leftMustProbe || passingRows(left.rows) >= passingRows(right.rows);
        Pairing byKeys =
                leftProbes ? byKeys(left, right, true, conditions, run) : byKeys(right, left, false, conditions, run);
        if (byKeys != null) {
            return byKeys;
        }
        List<JoinCondition> ofRight = rangeOf(left, right, conditions);
        List<JoinCondition> ofLeft = leftMustProbe ? List.of() : rangeOf(right, left, conditions);
        return ofLeft.size() > ofRight.size()
                ? byRange(right, left, false, ofLeft, conditions, run)
                : byRange(left, right, true, ofRight, conditions, run);
    }

    /** None if they are held for all blocks. */
    static long passingRows(RowSet rows) {
        return rows.shared() == null ? rows.size() : 0;
    }

    private static @Nullable Pairing byKeys(
            Joined probing, Joined others, boolean leftProbes, List<JoinCondition> conditions, QueryRun run) {
        List<Vector> probingKeys = new ArrayList<>();
        List<Formula> otherKeys = new ArrayList<>();
        List<Vector> strictKeys = new ArrayList<>();
        List<Formula> rest = new ArrayList<>();
        for (JoinCondition condition : conditions) {
            Sides sides = condition.between(probing.inputs, others.inputs);
            if (sides == null || sides.comparison() != Comparison.EQUAL) {
                rest.add(condition.whole());
                continue;
            }
            probingKeys.add(sides.first().formula().evaluate(probing.rows, run));
            otherKeys.add(sides.second().formula());
            if (!sides.nullsMatch()) {
                strictKeys.add(probingKeys.getLast());
            }
        }
        if (probingKeys.isEmpty()) {
            return null;
        }
        run.examine(probing.rows.size());
        long lookups = run.lookups(others.rows, probing.rows.size());
        JoinIndex index = run.derived(
                others.rows, otherKeys, (rows, own) -> index(Formula.evaluate(otherKeys, rows, own), lookups, own));
        Partners partners = run.probe(index, others.rows, probingKeys);
        strictKeys.forEach(partners::dropNulls);
        return new Pairing(probing.rows, others.rows, leftProbes, partners, rest);
    }

    static JoinIndex index(List<Vector> keys, long lookups, QueryRun run) {
        run.examine(keys.getFirst().size());
        var index = new JoinIndex(keys, lookups);
        Work.charge(index.retainedBytes());
        return index;
    }

    /** Two conditions that bound one value of the other side from both ends, or else any one that bounds a value. */
    private static List<JoinCondition> rangeOf(Joined probing, Joined others, List<JoinCondition> conditions) {
        List<JoinCondition> found = List.of();
        for (JoinCondition one : conditions) {
            Sides first = one.between(others.inputs, probing.inputs);
            if (first == null) {
                continue;
            }
            found = found.isEmpty() ? List.of(one) : found;
            for (JoinCondition another : conditions) {
                Sides second = another.between(others.inputs, probing.inputs);
                if (second != null
                        && isLowerBound(first) != isLowerBound(second)
                        && first.first().value().equals(second.first().value())) {
                    return List.of(one, another);
                }
            }
        }
        return found;
    }

    private static boolean isLowerBound(Sides sides) {
        return sides.comparison().holds(1);
    }

    private static Pairing byRange(
            Joined probing,
            Joined others,
            boolean leftProbes,
            List<JoinCondition> range,
            List<JoinCondition> conditions,
            QueryRun run) {
        run.examine(probing.rows.size());
        Formula bounded = null;
        Partners.Bound lower = null;
        Partners.Bound upper = null;
        List<Formula> rest = new ArrayList<>();
        for (JoinCondition condition : conditions) {
            Sides sides = range.contains(condition) ? condition.between(others.inputs, probing.inputs) : null;
            if (sides == null) {
                rest.add(condition.whole());
                continue;
            }
            bounded = bounded == null ? sides.first().formula() : bounded;
            var bound = new Partners.Bound(
                    sides.second().formula().evaluate(probing.rows, run),
                    sides.comparison().holds(0));
            if (isLowerBound(sides)) {
                lower = bound;
            } else {
                upper = bound;
            }
        }
        Sorted sorted = bounded == null ? null : sorted(others.rows, bounded, run);
        Partners partners = sorted == null
                ? Partners.all(probing.rows.size(), others.rows.size())
                : Partners.between(lower, upper, sorted.values, sorted.rows);
        return new Pairing(probing.rows, others.rows, leftProbes, partners, rest);
    }

    private static Sorted sorted(RowSet others, Formula value, QueryRun run) {
        return run.derived(others, value, (rows, own) -> {
            own.handle(rows.size());
            Vector values = value.evaluate(rows, own);
            return new Sorted(values, Partners.ascending(values));
        });
    }

    /** The most pairs that it can make. */
    long candidates() {
        return candidates;
    }

    /** Each pair as one row. */
    RowSet rows(QueryRun run) {
        int[] sole = soleOnes();
        if (sole != null && candidates == probing.size()) {
            return probing.beside(others.take(sole, probing.size(), false));
        }
        Pairs pairs = rest.isEmpty() ? listed(run) : probed(run);
        int count = rest.isEmpty() ? (int) candidates : pairs.left.length;
        return (isEachOnce(pairs.left, count) ? probing : probing.take(pairs.left, count, false))
                .beside(others.take(pairs.right, count, false));
    }

    /** Each row's partner on the right or -1, if it is known that none has several. */
    int @Nullable [] soleOnesOfLeft() {
        return leftProbes ? soleOnes() : null;
    }

    private int @Nullable [] soleOnes() {
        return rest.isEmpty() ? partners.soleOnes() : null;
    }

    Pairs pairs(QueryRun run) {
        Pairs pairs = probed(run);
        return leftProbes ? pairs : new Pairs(/* left= */ pairs.right, /* right= */ pairs.left);
    }

    /** It tests ever more partners of the rows that still lack one. */
    RowSet leftRowsWithPartners(QueryRun run) {
        long[] matched = Bits.allocate(probing.size());
        int[] open = Selections.all(probing.size());
        for (int tried = 0, width = 1; ; tried += width, width = Math.clamp(BATCH_PAIRS / open.length, 1, 2 * width)) {
            int count = 0;
            for (int row : open) {
                if (partners.count(row) > tried && !Bits.get(matched, row)) {
                    open[count++] = row;
                }
            }
            open = Selections.first(open, count);
            if (rest.isEmpty()) {
                return probing.keep(open);
            } else if (count == 0) {
                return probing.keep(Selections.where(row -> Bits.get(matched, row), probing.size()));
            }
            var batch = new Pairs(Arena.ints(count * width), Arena.ints(count * width));
            int filled = 0;
            for (int row : open) {
                for (int index = tried; index < Math.min(tried + width, partners.count(row)); index++) {
                    batch.left[filled] = row;
                    batch.right[filled++] = partners.partner(row, index);
                }
            }
            run.examine(filled);
            for (int row : tested(
                            new Pairs(Selections.first(batch.left, filled), Selections.first(batch.right, filled)), run)
                    .left) {
                Bits.set(matched, row);
            }
        }
    }

    private boolean isEachOnce(int[] rows, int count) {
        int row = 0;
        while (row < count && rows[row] == row) {
            row++;
        }
        return row == count && row == probing.size();
    }

    /** All candidates, in arrays that may be longer. */
    private Pairs listed(QueryRun run) {
        run.handle(candidates);
        var all = new Pairs(Arena.atLeastInts((int) candidates), Arena.atLeastInts((int) candidates));
        partners.list(all.left, all.right, (int) candidates);
        return all;
    }

    /** With the probing side on the left, in its order. */
    private Pairs probed(QueryRun run) {
        if (rest.isEmpty()) {
            Pairs all = listed(run);
            return new Pairs(
                    Selections.first(all.left, (int) candidates), Selections.first(all.right, (int) candidates));
        }
        run.examine(candidates);
        var walk = new Walk();
        List<Pairs> batches = new ArrayList<>();
        long kept = 0;
        int most = run.takesBlocks() ? Arena.BLOCK_ROWS : BATCH_PAIRS;
        for (long left = candidates; left > 0; left -= most) {
            batches.add(tested(walk.next((int) Math.min(left, most)), run));
            kept += batches.getLast().left.length;
            run.admit(kept);
        }
        run.handle(kept);
        return batches.size() == 1
                ? batches.getFirst()
                : new Pairs(
                        Ints.concat(batches.stream().map(Pairs::left).toArray(int[][]::new)),
                        Ints.concat(batches.stream().map(Pairs::right).toArray(int[][]::new)));
    }

    private Pairs tested(Pairs batch, QueryRun run) {
        int[] passed = Formula.select(rest, probing.take(batch.left).beside(others.take(batch.right)), run);
        return new Pairs(Selections.compose(batch.left, passed), Selections.compose(batch.right, passed));
    }

    /** Goes through each probing row's partners. */
    private final class Walk {
        private int nextRow;
        private int nextIndex;

        Pairs next(int count) {
            int[] left = Arena.ints(count);
            int[] right = Arena.ints(count);
            int row = nextRow;
            int index = nextIndex;
            for (int filled = 0; filled < count; ) {
                int end = partners.count(row);
                for (; index < end && filled < count; index++) {
                    left[filled] = row;
                    right[filled++] = partners.partner(row, index);
                }
                if (index == end) {
                    row++;
                    index = 0;
                }
            }
            nextRow = row;
            nextIndex = index;
            return new Pairs(left, right);
        }
    }
}
