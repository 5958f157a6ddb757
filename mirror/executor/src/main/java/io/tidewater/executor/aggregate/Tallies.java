package io.tidewater.executor.aggregate;

import io.tidewater.executor.vector.StateCodec;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.Arrays;

/** For each group, how many of its values are of each kind. A kind takes room only once it has been met. */
final class Tallies {
    /** The kinds of values that are not finite. The owner's other kinds are not negative. */
    private static final int NAN = -1;

    private static final int ABOVE_ALL = -2;
    private static final int BELOW_ALL = -3;

    private final Totals owner;
    private int[] kinds = {};
    private long[][] counts = {};

    Tallies(Totals owner) {
        this.owner = owner;
    }

    /** Of a NaN or an infinity. */
    static int kindOf(double value) {
        return Double.isNaN(value) ? NAN : value > 0 ? ABOVE_ALL : BELOW_ALL;
    }

    /** The counts of a kind, for the caller to change. */
    long[] of(int kind) {
        int at = 0;
        while (at < kinds.length && kinds[at] != kind) {
            at++;
        }
        if (at == kinds.length) {
            long[] zeros = owner.longForEachGroup();
            kinds = Arrays.copyOf(kinds, at + 1);
            counts = Arrays.copyOf(counts, at + 1);
            kinds[at] = kind;
            counts[at] = zeros;
        }
        return counts[at];
    }

    long count(int kind, int group) {
        for (int at = 0; at < kinds.length; at++) {
            if (kinds[at] == kind) {
                return counts[at][group];
            }
        }
        return 0;
    }

    /** The greatest of the owner's kinds that the group has, or -1. */
    int greatestKind(int group) {
        int greatest = -1;
        for (int at = 0; at < kinds.length; at++) {
            greatest = counts[at][group] == 0 ? greatest : Math.max(greatest, kinds[at]);
        }
        return greatest;
    }

    /** The sum of the group's values that are not finite: zero if it has none. */
    double nonFiniteSum(int group) {
        double sum = 0;
        for (int at = 0; at < kinds.length; at++) {
            if (kinds[at] < 0 && counts[at][group] != 0) {
                sum += kinds[at] == NAN
                        ? Double.NaN
                        : kinds[at] == ABOVE_ALL ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
            }
        }
        return sum;
    }

    void writeTo(ByteOutput out, int groups) {
        out.writeVarLong(kinds.length);
        for (int at = 0; at < kinds.length; at++) {
            out.writeZigZag(kinds[at]);
            StateCodec.writeLongs(out, counts[at], groups);
        }
    }

    void readFrom(ByteInput in) {
        for (int left = in.readVarInt(); left > 0; left--) {
            StateCodec.readLongs(in, of((int) in.readZigZag()));
        }
    }

    void merge(Tallies other, int[] groupOf) {
        for (int at = 0; at < other.kinds.length; at++) {
            Totals.mergeLongs(other.counts[at], of(other.kinds[at]), groupOf);
        }
    }
}
