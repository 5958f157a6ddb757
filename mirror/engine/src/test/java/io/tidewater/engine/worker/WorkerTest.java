package io.tidewater.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.Metrics;
import io.tidewater.engine.EngineLimits;
import io.tidewater.engine.Job;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.duckdb.DuckQuery;
import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.engine.result.Answer;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Programs;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.SmallBudget;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What runs in the worker, how its rows get there, and what its death costs. */
@Timeout(300)
@Slow
class WorkerTest {
    private static final long HEAVY = 1_000_000_000;
    private static final long HELD_BYTES = 50 << 20;
    private static final List<Batch> THREE_ROWS = List.of(batch("a", "b", "c"));
    private static final String COUNT = "SELECT count(*) FROM tidewater_scan(0)";
    private static final Metrics METRICS = new Metrics(Environment.SYSTEM);
    private static QueryEngine engine;

    /** Its estimate decides the lane. */
    private record Rows(List<Batch> batches, long estimatedRows, Runnable onOpen) implements Scan {
        Rows(List<Batch> batches, long estimatedRows) {
            this(batches, estimatedRows, () -> {});
        }

        @Override
        public Pass open() {
            onOpen.run();
            Queue<Batch> left = new ConcurrentLinkedQueue<>(batches);
            return new Pass() {
                @Override
                public int parallelism() {
                    return 3;
                }

                @Override
                public long heldBytes() {
                    return HELD_BYTES;
                }

                @Override
                public Cursor cursor() {
                    return left::poll;
                }
            };
        }

        @Override
        public ScanCounts counts() {
            throw new UnsupportedOperationException();
        }
    }

    @BeforeAll
    static void start(@TempDir Path dir) {
        // Longer than the path of a socket may be.
        Path spill = dir.resolve("node-".repeat(30)).resolve("spill");
        engine = new QueryEngine(
                new EngineLimits(
                        4, Duration.ofHours(1), 3, Duration.ofHours(1), 3, 0, 400 << 20, spill, 1 << 20, 1 << 30, 0),
                METRICS);
    }

    @AfterAll
    static void stop() {
        engine.close();
        assertThat(METRICS.gauges()).doesNotContainKey(Gauges.WORKER_PID);
    }

    @Test
    void randomBatchesReachTheWorkerAndComeBackUnchanged() {
        for (int seed = 0; seed < 40; seed++) {
            var random = new Random(seed);
            List<Batch> batches = new ArrayList<>();
            BytesVector texts = randomTexts(random);
            for (int left = random.nextInt(seed % 4 == 0 ? 200 : 8); left > 0; left--) {
                texts = random.nextInt(3) == 0 ? randomTexts(random) : texts;
                batches.add(randomBatch(random, texts));
            }

            assertThat(rows("SELECT n, s FROM tidewater_scan(0)", new Rows(batches, HEAVY)).stream()
                            .sorted()
                            .toList())
                    .as("seed %d", seed)
                    .isEqualTo(batches.stream()
                            .flatMap(batch -> text(batch).stream())
                            .sorted()
                            .toList());
        }
    }

    @Test
    void aPausedResultCountsWhatItsScansHold() {
        var many = new Rows(
                Collections.nCopies(
                        100_000, batch(Collections.nCopies(2000, "text").toArray(String[]::new))),
                HEAVY);

        try (var budget = new SmallBudget(HELD_BYTES * 3 / 2)) {
            try (Answer _ = run("SELECT s FROM tidewater_scan(0)", many)) {
                assertThatThrownBy(() -> run("SELECT s FROM tidewater_scan(0)", many))
                        .hasMessageContaining("too many large results");
            }
            assertThat(budget.usedBytes()).isZero();
        }
    }

    @Test
    void aScanThatFailsGivesItsOwnError() {
        var expired = new Rows(THREE_ROWS, HEAVY, () -> {
            throw new ReadException(ReadException.Reason.EXPIRED, "snapshot too old");
        });

        assertThatThrownBy(() -> rows(COUNT, expired)).hasMessage("snapshot too old");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "repeat(s, 2)",
                "\"repeat\" (s, 2)",
                "replace(s, 'a', 'bb')",
                "string_agg(s, '') OVER ()",
                "[s, s]::VARCHAR",
                "s||s||s||s||s||s||s||s||s||s||s||s||s||s",
                "(WITH RECURSIVE r(t) AS (SELECT 'x' UNION SELECT t || t FROM r WHERE length(t) < 9) SELECT max(t) FROM r)"
            })
    void aQueryWhoseStringsHaveNoKnownBoundRunsInTheWorker(String expression) {
        long before = figure("quick_queries_in_worker_total");

        assertThat(rows("SELECT " + expression + " FROM tidewater_scan(0)", new Rows(THREE_ROWS, 3)))
                .hasSize(3);

        assertThat(figure("quick_queries_in_worker_total")).isEqualTo(before + 1);
    }

    @Test
    void noBoundOfAJoinReachesAScanBelowALimit() {
        var numbers = new Batch(3, List.of(new LongVector(new long[] {1, 2, 3}, null), BytesVector.of("a", "b", "c")));
        String join = ") JOIN (SELECT range AS n FROM range(2, 3)) USING (n)";

        for (String cut : List.of("OFFSET 1", "LIMIT 5000 OFFSET 1", "ORDER BY n LIMIT 5000 OFFSET 1")) {
            String sql = "SELECT s FROM (SELECT * FROM tidewater_scan(0) " + cut + join;
            assertThat(rows(sql, new Rows(List.of(numbers), 9000))).containsExactly("b");
        }
    }

    @Test
    void aQueryLeavesTheNodeOnceItMeetsALongString() {
        String sql = "SELECT length(upper(s) || ' repeat([') FROM tidewater_scan(0)";
        long before = figure("quick_queries_in_worker_total");

        assertThat(rows(sql, new Rows(List.of(batch("short")), 1))).containsExactly("14");
        assertThat(figure("quick_queries_in_worker_total")).isEqualTo(before);

        assertThat(rows(sql, new Rows(List.of(batch("a", "x".repeat(100_000))), 2)))
                .containsExactly("10", "100009");
        assertThat(figure("quick_queries_in_worker_total")).isEqualTo(before + 1);
    }

    @Test
    void aKilledWorkerCostsOnlyTheResultsThatHadBegunToLeave() {
        try (Answer streaming = run("SELECT range FROM range(100000000)", new Rows(List.of(), HEAVY))) {
            var first = new AtomicBoolean(true);
            var killing = new Rows(THREE_ROWS, HEAVY, () -> {
                if (first.getAndSet(false)) {
                    killWorker();
                    assertThat(rows(COUNT, new Rows(THREE_ROWS, 3))).containsExactly("3");
                }
            });

            assertThat(rows(COUNT, killing)).containsExactly("3");
            assertThatThrownBy(streaming::next).hasMessageContaining("has ended");
        }
    }

    @Test
    void aQueryThatEndsEveryWorkerFailsAndItsNeighbourDoesNot() throws InterruptedException {
        var neighbourRuns = new CountDownLatch(1);
        var culpritFailed = new CompletableFuture<Void>();
        var slow = new Rows(THREE_ROWS, HEAVY, () -> {
            neighbourRuns.countDown();
            culpritFailed.join();
        });
        var neighbour = CompletableFuture.supplyAsync(
                () -> rows(COUNT, slow), task -> Thread.ofPlatform().start(task));
        neighbourRuns.await();

        assertThatThrownBy(() -> rows(COUNT, new Rows(THREE_ROWS, HEAVY, WorkerTest::killWorker)))
                .hasMessageContaining("has ended");
        culpritFailed.complete(null);

        assertThat(neighbour.join()).containsExactly("3");
    }

    @Test
    void aWorkersSlowStartDoesNotUseUpAProbation() {
        var kills = new AtomicInteger();
        var culprit = new Rows(THREE_ROWS, HEAVY, () -> {
            long pid = figure(Gauges.WORKER_PID);
            if (kills.incrementAndGet() == 2) {
                Thread.ofPlatform().start(() -> pauseTheWorkerAfter(pid));
            }
            killWorker();
        });

        assertThatThrownBy(() -> rows(COUNT, culprit)).hasMessageContaining("has ended");

        assertThat(kills).hasValue(3);
    }

    private static void pauseTheWorkerAfter(long pid) {
        var next = new AtomicLong();
        Eventually.until("another worker starts", () -> {
            next.set(METRICS.gauges().getOrDefault(Gauges.WORKER_PID, 0).longValue());
            return next.get() > 0 && next.get() != pid;
        });
        // The node keeps resuming it.
        Programs.run(
                List.of("sh", "-c", "for i in $(seq 160); do kill -STOP %d; sleep 0.05; done".formatted(next.get())));
    }

    @Test
    void aPausedWorkerIsResumed() {
        List<String> answer = rows(COUNT, new Rows(THREE_ROWS, HEAVY));
        long worker = figure(Gauges.WORKER_PID);
        Programs.run(List.of("sh", "-c", "kill -STOP " + worker));

        assertThat(rows(COUNT, new Rows(THREE_ROWS, HEAVY))).isEqualTo(answer);
        assertThat(figure(Gauges.WORKER_PID)).isEqualTo(worker);
    }

    private static void killWorker() {
        ProcessHandle worker = ProcessHandle.of(figure(Gauges.WORKER_PID)).orElseThrow();
        worker.destroyForcibly();
        worker.onExit().join();
    }

    private static long figure(String name) {
        return METRICS.gauges().get(name).longValue();
    }

    private static Batch batch(String... texts) {
        return new Batch(texts.length, List.of(LongVector.repeat(1, texts.length), BytesVector.of(texts)));
    }

    private static BytesVector randomTexts(Random random) {
        return BytesVector.of(IntStream.range(0, random.nextBoolean() ? 1 + random.nextInt(9) : 3000)
                .mapToObj(_ -> "é".repeat(random.nextInt(12)) + random.nextInt(99))
                .toArray(String[]::new));
    }

    /** A slice of the texts, or codes into them. */
    private static Batch randomBatch(Random random, BytesVector texts) {
        int rows = 1 + random.nextInt(random.nextBoolean() ? 5 : Scan.BATCH_ROWS);
        long[] nulls = Bits.allocate(rows);
        random.ints(rows / 4, 0, rows).forEach(row -> Bits.set(nulls, row));
        int from = random.nextInt(texts.size());
        BytesVector strings = from + rows <= texts.size()
                ? texts.slice(from, from + rows)
                : new BytesVector(
                        texts.data(),
                        texts.offsets(),
                        random.ints(rows, 0, texts.size()).toArray(),
                        random.nextBoolean() ? nulls : null);
        int shift = random.nextInt(Long.SIZE);
        long[] numbers = random.longs(rows).map(number -> number >> shift).toArray();
        return new Batch(rows, List.of(new LongVector(numbers, random.nextBoolean() ? nulls : null), strings));
    }

    private static Answer run(String sql, Scan scan) {
        List<DuckQuery.Column> columns = List.of(
                new DuckQuery.Column("n", DuckType.of(DuckType.Kind.BIGINT)),
                new DuckQuery.Column("s", DuckType.of(DuckType.Kind.VARCHAR)));
        return engine.run(
                new Job(new Job.Call(new DuckQuery(sql, List.of(columns)), List.of()), () -> List.of(scan), null),
                new RunningQuery("ana", Cancellation.NONE));
    }

    private static List<String> rows(String sql, Scan scan) {
        List<String> rows = new ArrayList<>();
        try (Answer answer = run(sql, scan)) {
            for (Batch batch = answer.next(); batch != null; batch = answer.next()) {
                rows.addAll(text(batch));
            }
        }
        return rows;
    }

    private static List<String> text(Batch batch) {
        return IntStream.range(0, batch.size())
                .mapToObj(row -> String.join(
                        "|",
                        batch.columns().stream()
                                .map(column -> text(column, row))
                                .toList()))
                .toList();
    }

    private static String text(ColumnVector column, int row) {
        if (column.isNull(row)) {
            return "null";
        }
        return column instanceof BytesVector strings
                ? strings.text(row)
                : Long.toString(((LongVector) column).get(row));
    }
}
