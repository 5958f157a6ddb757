package io.tidewater.simulation;

import com.google.common.base.Throwables;
import io.tidewater.base.Environment;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Runs many seeds side by side: {@code Campaign FIRST COUNT THREADS [history]}. It prints each failure, and exits 1 if there is one. */
public final class Campaign {
    /** What the seeds that passed add up to, and why the others failed. */
    public record Result(
            long versions,
            long epochs,
            long answers,
            long indexedScans,
            long childrenFound,
            long expiredPages,
            long indexJobs,
            long strays,
            long histories,
            List<AssertionError> failures) {}

    private Campaign() {}

    public static void main(String[] arguments) {
        long count = Long.parseLong(arguments[1]);
        Result result = run(Long.parseLong(arguments[0]), count, Integer.parseInt(arguments[2]), arguments.length > 3);
        result.failures().forEach(failure -> System.out.println(failure.getMessage()));
        result.failures().stream()
                .limit(1)
                .forEach(failure -> System.out.println(Throwables.getStackTraceAsString(failure)));
        System.out.printf(
                "%d seeds, %d failed; %d versions, %d epochs, %d jobs for indexes and %d reads checked.%n",
                count,
                result.failures().size(),
                result.versions(),
                result.epochs(),
                result.indexJobs(),
                result.answers() + result.histories());
        System.exit(result.failures().isEmpty() ? 0 : 1);
    }

    public static Result run(long first, long count, int threads) {
        return run(first, count, threads, false);
    }

    public static Result run(long first, long count, int threads, boolean keepsHistory) {
        AtomicLong next = new AtomicLong(first);
        Queue<Simulation.Outcome> outcomes = new ConcurrentLinkedQueue<>();
        Queue<AssertionError> failures = new ConcurrentLinkedQueue<>();
        Environment.SYSTEM.inParallel(Collections.nCopies(threads, first + count), end -> {
            for (long seed; (seed = next.getAndIncrement()) < end; ) {
                try {
                    outcomes.add(Simulation.run(seed, keepsHistory));
                } catch (AssertionError e) {
                    failures.add(e);
                }
            }
            return end;
        });
        return new Result(
                outcomes.stream().mapToLong(Simulation.Outcome::versions).sum(),
                outcomes.stream().mapToLong(Simulation.Outcome::epochs).sum(),
                outcomes.stream().mapToLong(Simulation.Outcome::answers).sum(),
                outcomes.stream().mapToLong(Simulation.Outcome::indexedScans).sum(),
                outcomes.stream().mapToLong(Simulation.Outcome::childrenFound).sum(),
                outcomes.stream().mapToLong(Simulation.Outcome::expiredPages).sum(),
                outcomes.stream().mapToLong(Simulation.Outcome::indexJobs).sum(),
                outcomes.stream().mapToLong(Simulation.Outcome::strays).sum(),
                outcomes.stream().mapToLong(Simulation.Outcome::histories).sum(),
                List.copyOf(failures));
    }
}
