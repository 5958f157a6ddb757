package io.tidewater.executor.operator;

import io.tidewater.scan.Cancellation;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Threads that work beside a run's own, for as long as the statement has {@linkplain Cancellation#freeThreads free ones}.
 *
 * @param threads starts each task at once
 */
public record Helpers(Executor threads, Cancellation statement, Pace pace) {
    /** Does one block's work on any of the threads, and may then rest. */
    public interface Pace {
        boolean keep(BooleanSupplier block);
    }
}
