package io.tidewater.executor.aggregate;

import io.tidewater.dialect.value.ExactSum;
import io.tidewater.dialect.value.Moments;
import io.tidewater.executor.vector.StateCodec;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The exact sums that {@link Moments#ofSums} takes, of the same terms as DuckDB's. Each is kept as in {@link FloatSums}. */
final class FineSums {
    /** Greater terms stay out of the doubles, which therefore never overflow. */
    private static final double HUGE = 1e280;

    private final boolean pairs;
    private final double[] rounded;
    private final double[] lost;
    private final double[] notFinite;
    private final ExactSum[] rests;
    private long count;

    FineSums(boolean pairs) {
        this.pairs = pairs;
        rounded = new double[pairs ? 8 : 3];
        lost = new double[rounded.length];
        notFinite = new double[rounded.length];
        rests = new ExactSum[rounded.length];
        Arrays.fill(rests, ExactSum.ZERO);
    }

    void add(double y, double x) {
        count++;
        addTerm(0, x);
        addProduct(1, x, x);
        if (pairs) {
            addTerm(3, y);
            addProduct(4, y, y);
            addProduct(6, x, y);
        }
    }

    void addAll(FineSums other) {
        count += other.count;
        for (int at = 0; at < rounded.length; at++) {
            addUsual(at, other.rounded[at]);
            addUsual(at, other.lost[at]);
            notFinite[at] += other.notFinite[at];
            rests[at] = rests[at].plus(other.rests[at]);
        }
    }

    void writeTo(ByteOutput out) {
        out.writeVarLong(count);
        for (double[] terms : List.of(rounded, lost, notFinite)) {
            StateCodec.writeDoubles(out, terms, terms.length);
        }
        for (ExactSum rest : rests) {
            StateCodec.writeSum(out, rest);
        }
    }

    void readFrom(ByteInput in) {
        count = in.readVarLong();
        for (double[] terms : List.of(rounded, lost, notFinite)) {
            StateCodec.readDoubles(in, terms);
        }
        Arrays.setAll(rests, _ -> StateCodec.readSum(in));
    }

    long count() {
        return count;
    }

    Moments moments() {
        return Moments.ofSums(
                count, IntStream.range(0, rounded.length).mapToObj(this::sum).toList());
    }

    private Number sum(int at) {
        if (notFinite[at] != 0) {
            return notFinite[at];
        }
        return ExactSum.of(rounded[at])
                .plus(ExactSum.of(lost[at]))
                .plus(rests[at])
                .toDecimal();
    }

    private void addTerm(int at, double term) {
        if (Math.abs(term) <= HUGE) {
            addUsual(at, term);
        } else if (Double.isFinite(term)) {
            rests[at] = rests[at].plus(ExactSum.of(term));
        } else {
            notFinite[at] += term;
        }
    }

    private void addUsual(int at, double term) {
        double sum = rounded[at] + term;
        double error = FloatSums.roundingError(rounded[at], term, sum);
        double errors = lost[at] + error;
        double rest = FloatSums.roundingError(lost[at], error, errors);
        rounded[at] = sum;
        lost[at] = errors;
        if (rest != 0) {
            rests[at] = rests[at].plus(ExactSum.of(rest));
        }
    }

    /** The rounded product, and by Dekker's method what that has too much. */
    private void addProduct(int at, double first, double second) {
        double product = first * second;
        double a = leadingHalf(first);
        double b = leadingHalf(second);
        addTerm(at, product);
        addTerm(at + 1, product - a * b - a * (second - b) - (first - a) * b - (first - a) * (second - b));
    }

    /** The value rounded to 26 bits, by Veltkamp's method. */
    private static double leadingHalf(double value) {
        double scaled = value * (0x1p27 + 1);
        return scaled - (scaled - value);
    }
}
