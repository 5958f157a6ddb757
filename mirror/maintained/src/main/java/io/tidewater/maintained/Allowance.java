package io.tidewater.maintained;

import io.tidewater.scan.Cancellation;
import io.tidewater.scan.run.TableRows;
import io.tidewater.scan.split.Split;
import java.util.function.BooleanSupplier;

/** What the work on one shape may use. Its checks throw once the shape is to be dropped. */
interface Allowance extends Cancellation {
    /** The shape now takes this much heap. */
    void hold(long bytes);

    /** Repeats a step of a build on several threads, at least once on each, until it returns false or the round is over. */
    void share(int mostThreads, BooleanSupplier step);

    /** How many changed keys of one table may be held at once. */
    long maxChangedKeys();

    Policy.Builds builds();

    /** See {@link Reach#grain}. It stays the same. */
    long grain();

    TableRows open(Split split);
}
