package io.tidewater.executor.operator;

import io.tidewater.scan.Cancellation;
import java.util.concurrent.Executor;

/**
 * Threads that work in place of a run's own, for as long as the statement has {@linkplain Cancellation#freeThreads free ones}.
 *
 * @param threads starts each task at once
 */
public record Helpers(Executor threads, Cancellation statement) {}
