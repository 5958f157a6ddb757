package io.tidewater.bench.kestrel;

import io.tidewater.base.UserError;
import io.tidewater.bench.Zipf;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The customers who have shipments: all, or a model's every Nth. Each has as many rows as among all.
 *
 * <p>A model begins with the 100th largest. A larger one is spread over all query nodes, and would swamp a part of one.
 */
public record Tenants(int every) {
    public static final Tenants ALL = new Tenants(1);

    private static final double SKEW = 1.1;
    private static final int MODELS_LARGEST = 99;
    private static final int SMALLEST_MODEL = 1024;

    public Tenants {
        if (every < 1 || every > SMALLEST_MODEL) {
            throw new UserError("A model has every Nth tenant, with N from 2 to %d.".formatted(SMALLEST_MODEL));
        }
    }

    public boolean isModel() {
        return every > 1;
    }

    public int count() {
        return Math.ceilDiv(Facts.CUSTOMERS - customer(0), every);
    }

    /** The largest has index 0. */
    public int customer(int index) {
        return (isModel() ? MODELS_LARGEST : 0) + index * every;
    }

    public int drawEvenly(RandomGenerator random) {
        return customer(random.nextInt(count()));
    }

    /** Of all customers' rows and commits. */
    public double share() {
        return isModel() ? weight() / ALL.weight() : 1;
    }

    /** Draws indexes by size. */
    Zipf bySize() {
        return new Zipf(ranks(), SKEW);
    }

    private double weight() {
        return ranks().mapToDouble(rank -> StrictMath.pow(rank, -SKEW)).sum();
    }

    private IntStream ranks() {
        return IntStream.range(0, count()).map(index -> customer(index) + 1);
    }
}
