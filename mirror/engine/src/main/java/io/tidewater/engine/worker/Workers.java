package io.tidewater.engine.worker;

import io.micrometer.core.instrument.Counter;
import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.Metrics;
import io.tidewater.engine.EngineLimits;
import io.tidewater.engine.Failures;
import io.tidewater.engine.Job;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.result.Outcome;
import io.tidewater.engine.worker.WorkerProtocol.Order;
import io.tidewater.scan.Scan;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node supplied with one worker, and starts the queries of a lost one again.
 *
 * <p>Nothing says which query ended a worker. So one that has lost two gets a stretch of time in which no other such query
 * starts, and fails if the worker ends then too.
 */
public final class Workers implements AutoCloseable {
    private static final int MAX_LOSSES = 8;
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);
    private static final Duration SHORTEST_PROBATION = Duration.ofSeconds(4);
    private static final Duration LONGEST_PROBATION = Duration.ofSeconds(30);

    private final EngineLimits limits;
    private final LongSupplier quickAnswers;
    private final Counter starts;
    private volatile @Nullable WorkerProcess current;
    private long probationsEnd = System.nanoTime();
    private boolean turnIsTaken;
    private boolean closed;

    public Workers(EngineLimits limits, LongSupplier quickAnswers, Metrics metrics) {
        this.limits = limits;
        this.quickAnswers = quickAnswers;

        starts = metrics.counter("worker_starts", "Starts of the worker for heavy queries.");
        metrics.watch(
                Gauges.WORKER_PID,
                "The worker's process id.",
                () -> Optional.ofNullable(current).flatMap(WorkerProcess::handle),
                ProcessHandle::pid);
    }

    /** Starts one if need be, and does not wait for it. */
    public synchronized WorkerProcess current() {
        if (closed) {
            throw Failures.shuttingDown();
        }
        WorkerProcess worker = current;
        if (worker == null || worker.hasEnded()) {
            worker = WorkerProcess.start(limits, quickAnswers);
            current = worker;
            starts.increment();
        }
        return worker;
    }

    public Duration processorTime() {
        return Optional.ofNullable(current)
                .flatMap(WorkerProcess::handle)
                .flatMap(process -> process.info().totalCpuDuration())
                .orElse(Duration.ZERO);
    }

    public long usedBytes() {
        WorkerProcess worker = current;
        return worker == null ? 0 : worker.usedBytes();
    }

    /** See {@link WorkerRun#start}. */
    public @Nullable Outcome run(Order lane, Job.Call call, List<Scan> scans, RunningQuery query) {
        long probationEnd = System.nanoTime();
        boolean wasCrowded = false;
        for (int losses = 0; ; ) {
            WorkerProcess worker = current();
            long start = System.nanoTime();
            try {
                worker.awaitReady(query);
                start = System.nanoTime();
                return query.<@Nullable Outcome>elsewhere(() -> WorkerRun.start(worker, lane, call, scans, query));
            } catch (WorkerRun.Crowded _) {
                if (wasCrowded) {
                    throw Failures.outOfRoom();
                }
                wasCrowded = true;
            } catch (Link.Broken _) {
                losses++;
                long now = System.nanoTime();
                worker.close();
                query.check();
                if (now - probationEnd < 0 || losses == MAX_LOSSES) {
                    throw Failures.workerEnded();
                }
                if (losses > 1) {
                    probationEnd = awaitProbation(
                            Math.min(SHORTEST_PROBATION.toNanos() + 2 * (now - start), LONGEST_PROBATION.toNanos()),
                            query);
                }
            }
        }
    }

    /** Returns when the stretch begins, and says when it ends. A worker's start can take any time, so it is not counted. */
    private long awaitProbation(long nanos, RunningQuery query) {
        awaitTurn(query);
        long end;
        try {
            current().awaitReady(query);
        } catch (Link.Broken _) {
            // If no worker can start, the next try says so.
        } finally {
            end = beginProbation(nanos);
        }
        return end;
    }

    private void awaitTurn(RunningQuery query) {
        query.waitFor(() -> {
            while (!takeTurn()) {
                query.check();
                Environment.SYSTEM.sleep(CHECK_INTERVAL);
            }
        });
    }

    private synchronized boolean takeTurn() {
        if (turnIsTaken || System.nanoTime() - probationsEnd < 0) {
            return false;
        }
        turnIsTaken = true;
        return true;
    }

    /** Returns when the stretch ends. */
    private synchronized long beginProbation(long nanos) {
        probationsEnd = System.nanoTime() + nanos;
        turnIsTaken = false;
        return probationsEnd;
    }

    @Override
    public synchronized void close() {
        closed = true;
        WorkerProcess worker = current;
        if (worker != null) {
            worker.close();
        }
    }
}
