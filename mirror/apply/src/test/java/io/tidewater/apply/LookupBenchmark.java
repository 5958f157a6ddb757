package io.tidewater.apply;

import static com.google.common.base.Preconditions.checkState;

import io.tidewater.apply.work.Limits;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.state.KeyRun;
import io.tidewater.table.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * Measures key lookup as a table grows, with and without key runs: {@code LookupBenchmark KEYING MOST_LINES KEY_CACHE_MB}.
 * Files are small, so that a table in memory has as many runs as one of terabytes. Each line is one round after growth.
 */
final class LookupBenchmark {
    private static final int ROUND_ROWS = 25_000;
    private static final int ROUNDS = 1024;

    private LookupBenchmark() {}

    public static void main(String[] arguments) {
        Orders.Keying keying = Orders.Keying.valueOf(arguments[0]);
        int mostLines = Integer.parseInt(arguments[1]);
        System.out.println(
                "key runs  rows (M)  files  runs  | reads, ms: 10 old keys cold | 10 old keys warm | a full round warm | MB written");
        for (boolean keyRuns : List.of(false, true)) {
            run(
                    new Orders(1, keying, mostLines, 1),
                    2 * ROUND_ROWS / (mostLines + 1),
                    Long.parseLong(arguments[2]) << 20,
                    keyRuns);
        }
    }

    private static void run(Orders orders, int commits, long cacheBytes, boolean keyRuns) {
        TestMirror mirror = new TestMirror(
                new Limits(1, 256 << 20, 24_000_000, 64 << 10, 16 << 10, 8, cacheBytes, 2048, 64, 512),
                Duration.ofSeconds(30));
        if (!keyRuns) {
            mirror.duties.remove(Duty.INDEX_KEYS);
        }
        mirror.batches.define(List.of(orders.table));
        Supplier<TableSteps> full = () ->
                orders.next(mirror.batches, commits * 65 / 100, commits * 32 / 100, 20 * commits, commits * 3 / 100);
        for (int round = 1; round <= ROUNDS; round++) {
            mirror.batches.publish(List.of(), List.of(full.get()));
            mirror.round();
            if (round == ROUNDS / 16 || round == ROUNDS / 4 || round == ROUNDS) {
                String warm = measure(mirror, orders.next(mirror.batches, 0, 0, 1, 10));
                String whole = measure(mirror, full.get());
                mirror.restart();
                String cold = measure(mirror, orders.next(mirror.batches, 0, 0, 1, 10));
                TableState table = mirror.state().table(1);
                System.out.printf(
                        "%-8s  %8.1f  %5d  %4d  | %s | %s | %s | key runs %d MB, files %d MB%n",
                        keyRuns,
                        table.liveRows() / 1e6,
                        table.files().size(),
                        table.keyRuns().size(),
                        cold,
                        warm,
                        whole,
                        table.keyRuns().values().stream()
                                        .mapToLong(KeyRun::bytes)
                                        .sum()
                                >> 20,
                        table.files().values().stream()
                                        .mapToLong(file -> file.file().length())
                                        .sum()
                                >> 20);
            }
        }
        checkState(orders.actual(mirror).equals(orders.expected()), "The table is wrong");
    }

    private static String measure(TestMirror mirror, TableSteps changes) {
        mirror.batches.publish(List.of(), List.of(changes));
        mirror.clock.sleep(mirror.options.interval());
        mirror.worker.step(Duty.COMPACT_CHANGES);
        long reads = mirror.gauge("apply_key_groups_read_total");
        long start = System.nanoTime();
        mirror.worker.step(Duty.APPLY);
        return "%6d %6.1f"
                .formatted(mirror.gauge("apply_key_groups_read_total") - reads, (System.nanoTime() - start) / 1e6);
    }
}
