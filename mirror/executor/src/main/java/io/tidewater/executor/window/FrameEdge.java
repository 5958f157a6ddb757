package io.tidewater.executor.window;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.plan.WindowFrame;
import io.tidewater.dialect.syntax.Node.Frame.Unit;
import io.tidewater.dialect.syntax.Node.FrameBound.Side;
import io.tidewater.dialect.value.Intervals;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Vector;
import io.tidewater.pgsql.codec.DateTimes;
import io.tidewater.pgsql.codec.Interval;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Finds where each row's frame starts, or the place before which it ends. Neither ever moves back from one row to the next. */
final class FrameEdge {
    private final SortedRows sorted;
    private final boolean preceding;

    /** 1 for an end, which lies past its row or peers, and 0 for a start. */
    private final int past;

    private final int[] edges;

    /** Whether a key is less (negative) or greater than the current row's, once that is moved by an offset. Neither is null. */
    private interface Distance {
        int compare(int row, int current);
    }

    private FrameEdge(SortedRows sorted, boolean preceding, boolean isEnd) {
        this.sorted = sorted;
        this.preceding = preceding;
        past = isEnd ? 1 : 0;
        Work.charge((long) Integer.BYTES * sorted.size());
        edges = new int[sorted.size()];
    }

    /** @param offsets for each row the bound's offset, if it has one. Unless it varies, one holds for a whole partition. */
    static int[] find(SortedRows sorted, Unit unit, WindowFrame.Bound bound, @Nullable Vector offsets, boolean isEnd) {
        Side side = bound.side();
        var edge = new FrameEdge(sorted, side == Side.PRECEDING, isEnd);
        for (int partition = 0; partition < sorted.partitions(); partition++) {
            int from = sorted.partitionStarts[partition];
            int to = sorted.partitionStarts[partition + 1];
            Object offset = offsets == null ? Long.valueOf(0) : Objects.requireNonNull(offsets.get(sorted.rows[from]));
            if (side == Side.UNBOUNDED_PRECEDING || side == Side.UNBOUNDED_FOLLOWING) {
                Arrays.fill(edge.edges, from, to, isEnd ? to : from);
            } else if (unit == Unit.ROWS) {
                edge.byRows(from, to, (Long) offset);
            } else if (unit == Unit.GROUPS || offsets == null) {
                edge.byPeers(from, to, (Long) offset);
            } else {
                edge.byDistance(
                        from, to, bound.varies() ? row -> Objects.requireNonNull(offsets.get(row)) : _ -> offset);
            }
        }
        return edge.edges;
    }

    private long steps(long offset) {
        return (preceding ? -1 : 1) * Math.min(offset, edges.length) + past;
    }

    private void byRows(int from, int to, long offset) {
        long steps = steps(offset);
        for (int place = from; place < to; place++) {
            edges[place] = Math.clamp(place + steps, from, to);
        }
    }

    private void byPeers(int from, int to, long offset) {
        long steps = steps(offset);
        SortedRows.Peers peers = sorted.peers();
        int[] runs = peers.runOfPlace;
        for (int place = from; place < to; place++) {
            edges[place] = peers.starts[Math.clamp(runs[place] + steps, runs[from], runs[to - 1] + 1)];
        }
    }

    private void byDistance(int from, int to, IntFunction<Object> offsetOfRow) {
        Vector keys = sorted.keys.getFirst();
        boolean subtracted = preceding != sorted.order.getFirst().descending();
        Object offset = offsetOfRow.apply(sorted.rows[from]);
        Distance distance = distance(keys, offset, subtracted);
        int edge = from;
        for (int place = from; place < to; place++) {
            int current = sorted.rows[place];
            if (!offset.equals(offsetOfRow.apply(current))) {
                offset = offsetOfRow.apply(current);
                distance = distance(keys, offset, subtracted);
                if (past == 1 && edge > from && isAtEdge(sorted.rows[edge - 1], current, distance)) {
                    throw WindowFrame.endMovesBack();
                }
            }
            while (edge < to && !isAtEdge(sorted.rows[edge], current, distance)) {
                edge++;
            }
            edges[place] = edge;
        }
    }

    /** Whether a row is at the current row's edge, or after it. */
    private boolean isAtEdge(int row, int current, Distance distance) {
        Vector keys = sorted.keys.getFirst();
        SortKey order = sorted.order.getFirst();
        int beyond = keys.isNull(row) || keys.isNull(current)
                ? keys.compare(row, keys, current, order.descending(), order.nullsFirst())
                : (order.descending() ? -1 : 1) * distance.compare(row, current);
        return beyond >= past;
    }

    private static Distance distance(Vector keys, Object offset, boolean subtracted) {
        if (offset instanceof Double size) {
            var floats = (LongValues) keys;
            double step = subtracted ? -size : size;
            // Adding zero turns -0 into 0.
            return (row, current) ->
                    Double.compare(floats.getDouble(row) + 0.0, floats.getDouble(current) + step + 0.0);
        }
        BigDecimal size = exact(offset instanceof Interval span ? Long.valueOf(Intervals.span(span)) : offset);
        BigDecimal step = subtracted ? size.negate() : size;
        if (keys instanceof LongValues longs) {
            // Of a part of a day it only matters that there is one.
            BigDecimal units = keys.representation() == Representation.DATE
                    ? step.divide(BigDecimal.valueOf(Timestamps.DAY), LongValues.MAX_SCALE, RoundingMode.DOWN)
                    : step.movePointRight(longs.scale());
            BigDecimal whole = units.setScale(0, RoundingMode.FLOOR);
            if (whole.toBigInteger().bitLength() < Long.SIZE) {
                return amongLongs(longs, whole.longValue(), whole.compareTo(units), offset instanceof Interval);
            }
        }
        return (row, current) ->
                exact(keys.get(row)).compareTo(exact(keys.get(current)).add(step));
    }

    /** @param atStep the result at a distance of just {@code step}, which is negative if that was rounded down */
    private static Distance amongLongs(LongValues keys, long step, int atStep, boolean moments) {
        long[] values = keys.values();
        long infinity =
                keys.representation() == Representation.DATE ? DateTimes.DATE_INFINITY : DateTimes.TIMESTAMP_INFINITY;
        return (row, current) -> {
            long value = values[row];
            long base = values[current];
            long difference = value - base;
            boolean overflows = ((value ^ base) & (value ^ difference)) < 0;
            if (overflows || (moments && (Math.abs(value) == infinity || Math.abs(base) == infinity))) {
                return Long.compare(value, base);
            }
            return difference == step ? atStep : Long.compare(difference, step);
        };
    }

    private static BigDecimal exact(@Nullable Object number) {
        return number instanceof Long whole ? BigDecimal.valueOf(whole) : (BigDecimal) Objects.requireNonNull(number);
    }
}
