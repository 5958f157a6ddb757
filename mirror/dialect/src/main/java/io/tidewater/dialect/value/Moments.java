package io.tidewater.dialect.value;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.tidewater.base.Work;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sums from which PostgreSQL computes every statistic of floats, and its very steps to them. */
public record Moments(double n, double sx, double sxx, double sy, double syy, double sxy) {
    private static final Splitter NUMBERS =
            Splitter.on(CharMatcher.anyOf("[], ")).omitEmptyStrings();
    public static final Moments NONE = new Moments(0, 0, 0, 0, 0, 0);
    private static final MathContext FINE = new MathContext(60);

    /** @param list the engine's text for a list of doubles, or of pairs [y, x] */
    public static Moments of(String list, boolean pairs) {
        Moments moments = NONE;
        for (Iterator<String> numbers = NUMBERS.split(list).iterator(); numbers.hasNext(); ) {
            double y = parse(numbers.next());
            moments = moments.plus(y, pairs ? parse(numbers.next()) : y, pairs);
        }
        return moments;
    }

    /**
     * Without rounding on the way, so that the order of the rows cannot show.
     *
     * @param sums of x and x², and for a pair also of y, y² and xy. A product has two: of its rounded values, and of what those have too
     *     much. Each is an exact decimal, or a double if it is not finite.
     */
    public static Moments ofSums(long count, List<Number> sums) {
        double sx = sums.get(0).doubleValue();
        double sxx = spread(count, sums, 1, 0, 0);
        return sums.size() == 3
                ? new Moments(count, sx, sxx, sx, sxx, sxx)
                : new Moments(
                        count,
                        sx,
                        sxx,
                        sums.get(3).doubleValue(),
                        spread(count, sums, 4, 3, 3),
                        spread(count, sums, 6, 0, 3));
    }

    /** The sum of the products of two values' distances from their means, by the places of their sums. */
    private static double spread(long count, List<Number> sums, int product, int first, int second) {
        if (!(sums.get(first) instanceof BigDecimal left && sums.get(second) instanceof BigDecimal right)) {
            return Double.NaN;
        }
        if (!(sums.get(product) instanceof BigDecimal rounded && sums.get(product + 1) instanceof BigDecimal excess)) {
            throw PgException.unsupported("a statistic of many floats beyond 1e140");
        }
        BigDecimal rows = BigDecimal.valueOf(count);
        BigDecimal spread = rounded.subtract(excess).multiply(rows).subtract(left.multiply(right));
        // Squares can be too small for a double.
        return first == second && spread.signum() < 0
                ? 0
                : spread.divide(rows, FINE).doubleValue();
    }

    /**
     * An aggregate over the frame of each row of a partition. As in PostgreSQL, it goes on from the last frame if that began
     * at the same row, and otherwise starts again. All lists are the engine's text.
     *
     * @param xs empty for an aggregate of one argument
     * @param frames for each row the number of its frame's last row, and how many rows that has
     */
    public static String overFrames(String name, String ys, String xs, String frames) {
        Work.charge(Footprint.ofText(2L * ys.length() + xs.length() + frames.length()));
        BitSet absent = nulls(ys);
        absent.or(nulls(xs));
        boolean pairs = !xs.isEmpty();
        double[] y = numbers(ys);
        double[] x = pairs ? numbers(xs) : y;
        double[] bounds = numbers(frames);
        boolean summed = name.startsWith("sum_");
        boolean real = name.equals("sum_float4");
        var results = new StringBuilder("[");
        Moments state = NONE;
        int start = 0;
        int next = 0;
        for (int row = 0; row < y.length; row++) {
            int end = (int) bounds[2 * row];
            int first = end - (int) bounds[2 * row + 1];
            if (first != start || end < next) {
                state = NONE;
                start = first;
                next = first;
            }
            Work.step(1 + end - next);
            for (; next < end; next++) {
                if (!absent.get(next)) {
                    state = summed ? state.plusTerm(y[next], real) : state.plus(y[next], x[next], pairs);
                }
            }
            Double result = summed ? state.total() : state.statistic(name);
            results.append(row == 0 ? "" : ",").append(result == null ? "NULL" : result.toString());
        }
        return results.append(']').toString();
    }

    private static double[] numbers(String list) {
        return NUMBERS.splitToStream(list)
                .mapToDouble(number -> number.equals("NULL") ? 0 : parse(number))
                .toArray();
    }

    private static BitSet nulls(String list) {
        var nulls = new BitSet();
        int index = 0;
        for (String number : NUMBERS.split(list)) {
            nulls.set(index++, number.equals("NULL"));
        }
        return nulls;
    }

    /** Only the sum. */
    public Moments plusTerm(double term, boolean real) {
        return new Moments(n + 1, add(n == 0 ? -0.0 : sx, term, real), 0, 0, 0, 0);
    }

    /** The sum, or null if there are no terms. */
    public @Nullable Double total() {
        return n == 0 ? null : Double.valueOf(sx);
    }

    private static double add(double sum, double term, boolean real) {
        double result = real ? (float) sum + (float) term : sum + term;
        if (Double.isFinite(sum) && Double.isFinite(term) && Double.isInfinite(result)) {
            throw overflow();
        }
        return result;
    }

    /** The sum of a list, rounded after each value to a real or to a double. */
    public static double sum(String list, boolean real) {
        double sum = -0.0;
        for (String number : NUMBERS.split(list)) {
            sum = add(sum, real ? Float.parseFloat(inJava(number)) : parse(number), real);
        }

        return sum;
    }

    /** The same for one value so many times. Between two powers of two, all steps but the first add the same, so it leaps. */
    public static double repeatedSum(double term, long count, boolean real) {
        double sum = term;
        double lastStep = 0;
        for (long left = count - 1; left > 0 && Double.isFinite(sum); left--) {
            double next = add(sum, term, real);
            double step = next - sum;
            if (step == 0) {
                break;
            }
            boolean steady = step == lastStep && Math.getExponent(sum - step) == Math.getExponent(next);
            double room = (Math.scalb(1.0, Math.getExponent(next)) - Math.abs(next) / 2) / Math.abs(step) * 2;
            long leap = steady ? Math.clamp((long) room - 2, 0, left - 1) : 0;
            sum = next + leap * step;
            left -= leap;
            lastStep = step;
        }
        return sum;
    }

    private static double parse(String number) {
        return Double.parseDouble(inJava(number));
    }

    private static String inJava(String number) {
        return Character.isDigit(number.charAt(number.length() - 1))
                ? number
                : number.replace("inf", "Infinity").replace("nan", "NaN");
    }

    /** The algorithm of Youngs and Cramer, which PostgreSQL rounds differently for one argument and for two. */
    public Moments plus(double y, double x, boolean pairs) {
        if (n == 0) {
            return new Moments(1, sx + x, x * 0 + 0, sy + y, y * 0 + 0, x * 0 + y * 0 + 0);
        }
        double count = n + 1;
        double dx = x * count - (sx + x);
        double dy = y * count - (sy + y);
        double scale = 1 / (count * n);
        boolean finiteX = !Double.isInfinite(sx) && !Double.isInfinite(x);
        boolean finiteY = !Double.isInfinite(sy) && !Double.isInfinite(y);
        if ((finiteX && Double.isInfinite(sx + x)) || (finiteY && Double.isInfinite(sy + y))) {
            throw overflow();
        }
        double squares = checked(sxx + (pairs ? dx * dx * scale : dx * dx / (count * n)), finiteX);
        return pairs
                ? new Moments(
                        count,
                        sx + x,
                        squares,
                        sy + y,
                        checked(syy + dy * dy * scale, finiteY),
                        checked(sxy + dx * dy * scale, finiteX && finiteY))
                : new Moments(count, sx + x, squares, sx + x, squares, squares);
    }

    /** The value of the aggregate with this name. */
    public @Nullable Double statistic(String name) {
        if (Double.isInfinite(sxx) || Double.isInfinite(syy)) {
            throw overflow();
        } else if (n <= (name.endsWith("_samp") ? 1 : 0)) {
            return null;
        }
        return switch (name) {
            case "var_pop" -> sxx / n;
            case "var_samp" -> sxx / (n - 1);
            case "stddev_pop" -> Math.sqrt(sxx / n);
            case "stddev_samp" -> Math.sqrt(sxx / (n - 1));
            case "covar_pop" -> sxy / n;
            case "covar_samp" -> sxy / (n - 1);
            case "regr_avgx" -> sx / n;
            case "regr_avgy" -> sy / n;
            case "regr_sxx" -> sxx;
            case "regr_syy" -> syy;
            case "regr_sxy" -> sxy;
            default -> sxx == 0 ? null : regression(name);
        };
    }

    private @Nullable Double regression(String name) {
        return switch (name) {
            case "corr" -> syy == 0 ? null : Double.valueOf(sxy / Math.sqrt(sxx * syy));
            case "regr_r2" -> Double.valueOf(syy == 0 ? 1 : sxy * sxy / (sxx * syy));
            case "regr_slope" -> Double.valueOf(sxy / sxx);
            case "regr_intercept" -> Double.valueOf((sy - sx * sxy / sxx) / n);
            default -> throw new IllegalArgumentException(name);
        };
    }

    private static double checked(double sum, boolean ofFiniteValues) {
        if (Double.isInfinite(sum) && ofFiniteValues) {
            throw overflow();
        }
        return Double.isInfinite(sum) ? Double.NaN : sum;
    }

    public static PgException overflow() {
        return new PgException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
    }
}
