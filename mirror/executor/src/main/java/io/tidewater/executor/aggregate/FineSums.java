package io.tidewater.executor.aggregate;

import io.tidewater.dialect.value.Moments;
import java.util.Arrays;

/** The sums that {@link Moments#ofSums} takes, of values and products that are cut into the same pieces as DuckDB's are. */
final class FineSums {
    private final boolean pairs;
    private final double[] parts;
    private long count;

    FineSums(boolean pairs) {
        this.pairs = pairs;
        parts = new double[pairs ? 20 : 8];
    }

    void add(double y, double x) {
        count++;
        addPieces(0, x, x);
        addProduct(4, x, x);
        if (pairs) {
            addPieces(8, y, y);
            addProduct(12, y, y);
            addProduct(16, x, y);
        }
    }

    void addAll(FineSums other) {
        count += other.count;
        Arrays.setAll(parts, at -> parts[at] + other.parts[at]);
    }

    long count() {
        return count;
    }

    Moments moments() {
        return Moments.ofSums(count, parts);
    }

    /** Three of 18 bits each, and then a fourth part. */
    private void addPieces(int at, double value, double fourth) {
        double high = leading(value, 18);
        double middle = leading(value, 36) - high;
        parts[at] += high;
        parts[at + 1] += middle;
        parts[at + 2] += value - high - middle;
        parts[at + 3] += fourth;
    }

    /** The rounded product, and by Dekker's method what that has too much. */
    private void addProduct(int at, double first, double second) {
        double product = first * second;
        double a = leading(first, 26);
        double b = leading(second, 26);
        addPieces(at, product, product - a * b - a * (second - b) - (first - a) * b - (first - a) * (second - b));
    }

    /** The value rounded to so many bits, by Veltkamp's method. */
    private static double leading(double value, int bits) {
        double scaled = value * (double) ((1L << (Double.PRECISION - bits)) + 1);
        return scaled - (scaled - value);
    }
}
