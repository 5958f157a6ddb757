package io.tidewater.executor.window;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Moments;
import io.tidewater.executor.aggregate.BitFold;
import io.tidewater.executor.aggregate.Extreme;
import io.tidewater.executor.aggregate.FloatsInTurn;
import io.tidewater.executor.aggregate.GroupedFunction;
import io.tidewater.executor.aggregate.SharedInputs;
import io.tidewater.executor.aggregate.Totals;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** Aggregates over frames. Arguments and results are in the order of the places. */
final class FramedAggregates {
    private FramedAggregates() {}

    /** @param filter the call's, if it has one */
    static Vector compute(Aggregate call, List<Vector> given, @Nullable LongValues filter, RowFrames frames) {
        GroupedFunction function = GroupedFunction.of(call);
        if (call.function().collects()) {
            return collected(call.type(), function, given, filter, frames);
        }
        List<Vector> arguments = filter == null ? given : nullUnless(filter, given.isEmpty() ? List.of(filter) : given);
        return switch (function) {
            case Extreme extreme -> extremes(extreme, arguments, frames);
            case BitFold fold -> bits(fold, (LongValues) arguments.getFirst(), frames);
            case FloatsInTurn steps -> inTurn(steps, arguments, frames);
            default -> sliding(call, arguments, frames);
        };
    }

    private static List<Vector> nullUnless(LongValues filter, List<Vector> values) {
        int[] kept = new int[filter.size()];
        Arrays.setAll(kept, place -> filter.isTrue(place) ? place : -1);
        return values.stream().map(each -> each.takeOrNull(kept)).toList();
    }

    /** Adds each row as it enters a piece, and subtracts it as it leaves. */
    private static Vector sliding(Aggregate call, List<Vector> arguments, RowFrames frames) {
        Totals total = Totals.of(call, 1);
        var results = Appender.of(call.type(), frames.size());
        int[] entered = new int[frames.pieces()];
        int[] left = new int[frames.pieces()];
        for (int place = 0; place < frames.size(); place++) {
            for (int piece = 0; piece < entered.length; piece++) {
                while (entered[piece] < frames.ends[piece][place]) {
                    total.change(0, arguments, entered[piece]++, 1);
                }
                while (left[piece] < frames.starts[piece][place]) {
                    total.change(0, arguments, left[piece]++, -1);
                }
            }
            total.appendResult(0, results);
        }
        return results.vector();
    }

    private static Vector extremes(Extreme extreme, List<Vector> arguments, RowFrames frames) {
        Vector keys = arguments.getLast();
        long[] best = folded(
                frames, place -> keys.isNull(place) ? -1 : place, -1, (a, b) -> extreme.better(keys, (int) a, (int) b));
        int[] picked = new int[best.length];
        Arrays.setAll(picked, place -> (int) best[place]);
        return arguments.getFirst().takeOrNull(picked);
    }

    private static Vector bits(BitFold fold, LongValues values, RowFrames frames) {
        long[] bits = folded(
                frames,
                place -> values.isNull(place) ? fold.identity() : values.values()[place],
                fold.identity(),
                fold.operator());
        long[] counts = folded(frames, place -> values.isNull(place) ? 0 : 1, 0, Long::sum);
        int[] present = new int[bits.length];
        Arrays.setAll(present, place -> counts[place] == 0 ? -1 : place);
        return new LongValues(Representation.INTEGER, bits.length, bits, null).takeOrNull(present);
    }

    /**
     * Combines each frame's values by an operator that has no inverse, in linear time. A piece is parted at a place. For the
     * places before that, the folds up to it are known, and the fold from it on grows. Once the start passes it, it moves to the end.
     */
    private static long[] folded(
            RowFrames frames, IntToLongFunction valueAt, long identity, LongBinaryOperator operator) {
        Work.charge(2L * Long.BYTES * frames.size());
        long[] results = new long[frames.size()];
        long[] untilParting = new long[frames.size() + 1];
        for (int piece = 0; piece < frames.pieces(); piece++) {
            int parting = -1;
            int reached = 0;
            long fromParting = identity;
            for (int place = 0; place < results.length; place++) {
                int start = frames.starts[piece][place];
                int end = frames.ends[piece][place];
                if (start > parting) {
                    parting = end;
                    reached = end;
                    fromParting = identity;
                    untilParting[end] = identity;
                    for (int at = end - 1; at >= start; at--) {
                        untilParting[at] = operator.applyAsLong(valueAt.applyAsLong(at), untilParting[at + 1]);
                    }
                }
                while (reached < end) {
                    fromParting = operator.applyAsLong(fromParting, valueAt.applyAsLong(reached++));
                }
                long ofPiece = operator.applyAsLong(untilParting[start], fromParting);
                results[place] = piece == 0 ? ofPiece : operator.applyAsLong(results[place], ofPiece);
            }
        }
        return results;
    }

    /** A rounding cannot be undone. So, as PostgreSQL does, it starts again whenever the frame's start moves. */
    private static Vector inTurn(FloatsInTurn steps, List<Vector> arguments, RowFrames frames) {
        var results = Appender.of(Representation.FLOAT, frames.size());
        Moments state = Moments.NONE;
        for (int place = 0; place < frames.size(); place++) {
            boolean continues = frames.extendsPrevious(place);
            if (!continues) {
                state = Moments.NONE;
                Work.step(frames.rowCount(place));
            }
            for (int piece = 0; piece < frames.pieces(); piece++) {
                for (int at = continues ? frames.ends[piece][place - 1] : frames.starts[piece][place];
                        at < frames.ends[piece][place];
                        at++) {
                    state = steps.plus(state, arguments, at);
                }
            }
            results.add(steps.result(state));
        }
        return results.vector();
    }

    /** For results that are as long as their frames. Places with the same frame share one. */
    private static Vector collected(
            SqlType type,
            GroupedFunction function,
            List<Vector> arguments,
            @Nullable LongValues filter,
            RowFrames frames) {
        var results = Appender.of(type, frames.size());
        int[] resultOfPlace = new int[frames.size()];
        for (int place = 0; place < frames.size(); place++) {
            if (!frames.extendsPrevious(place) || frames.rowCount(place) > frames.rowCount(place - 1)) {
                int[] members = frames.members(place)
                        .filter(member -> filter == null || filter.isTrue(member))
                        .toArray();
                Work.step(frames.rowCount(place));
                Vector result = Work.briefly(
                        () -> function.compute(SharedInputs.take(arguments, members), new int[members.length], 1));
                Work.charge(result.retainedBytes());
                results.add(result, 0);
            }
            resultOfPlace[place] = results.size() - 1;
        }
        return results.vector().take(resultOfPlace);
    }
}
