package io.tidewater.dialect.value;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.tidewater.base.Work;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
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
     * Without rounding on the way.
     *
     * @param parts four each for x and x², and of a pair for y, y² and xy: three that add up to it, and then for a value its rounded sum, and
     *     for a product what the three have too much
     */
    public static Moments ofSums(long count, double[] parts) {
        double sxx = Double.isFinite(parts[3]) ? spread(count, parts, 4, 0, 0) : Double.NaN;
        if (parts.length == 8) {
            return new Moments(count, parts[3], sxx, parts[3], sxx, sxx);
        }
        double syy = Double.isFinite(parts[11]) ? spread(count, parts, 12, 8, 8) : Double.NaN;
        return new Moments(
                count,
                parts[3],
                sxx,
                parts[11],
                syy,
                Double.isNaN(sxx + syy) ? Double.NaN : spread(count, parts, 16, 0, 8));
    }

    /** The same, from DuckDB's text for a list of the parts. */
    public static Moments ofSums(long count, String parts) {
        return ofSums(count, numbers(parts));
    }

    /** The sum of the products of two values' distances from their means, by where the parts of their sums begin. */
    private static double spread(long count, double[] parts, int product, int first, int second) {
        BigDecimal products = exact(parts, product, 3).subtract(exact(parts, product + 3, 1));
        BigDecimal spread = products.subtract(
                exact(parts, first, 3).multiply(exact(parts, second, 3)).divide(BigDecimal.valueOf(count), FINE));
        if (first == second && spread.signum() < 0) {
            // The squares were too small for a double.
            return 0;
        }
        // What is left of equal values is the rounding of the fourth sum.
        return spread.abs().compareTo(products.abs().scaleByPowerOfTen(-26)) <= 0 ? 0 : spread.doubleValue();
    }

    private static BigDecimal exact(double[] parts, int from, int count) {
        if (!Arrays.stream(parts, from, from + count).allMatch(Double::isFinite)) {
            throw PgException.unsupported("a statistic of many floats beyond 1e140");
        }
        return Arrays.stream(parts, from, from + count)
                .mapToObj(BigDecimal::new)
                .reduce(BigDecimal.ZERO, BigDecimal::add);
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
