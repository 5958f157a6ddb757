package io.tidewater.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.base.Background;
import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.Metrics;
import io.tidewater.base.Processes;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.duckdb.DuckQuery;
import io.tidewater.engine.result.Answer;
import io.tidewater.engine.result.HeldRows;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.table.vector.LongVector;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The engine on DuckDB's own SQL, which no client can send: what holds even if the translator lets something by. */
@Slow
class QueryEngineTest {
    private static final long SPILL_BYTES = 60 << 20;

    @TempDir
    Path dir;

    private final Metrics metrics = new Metrics(Environment.SYSTEM);
    private QueryEngine engine;

    @BeforeEach
    void start() {
        engine = new QueryEngine(
                new EngineLimits(
                        2,
                        Duration.ofMillis(100),
                        1,
                        Duration.ofMillis(200),
                        1,
                        1,
                        200 << 20,
                        dir.resolve("spill"),
                        SPILL_BYTES,
                        1 << 30,
                        0),
                metrics);
    }

    @AfterEach
    void stop() {
        engine.close();
    }

    @Test
    void aRunInJavaIsHandedOverWhenItsTimeIsUp() {
        var query = new RunningQuery("ana", () -> {});
        String answer = engine.inJava(query, () -> {
            while (true) {
                query.giveWay();
            }
        });
        assertThat(answer).isNull();
        assertThat(engine.<String>inJava(query, () -> "again")).isEqualTo("again");
    }

    @Test
    void largeRunsInJavaQueueAmongThemselvesAndLetSmallOnesPass() {
        var end = new CompletableFuture<String>();
        var begun = new AtomicLong();
        List<CompletableFuture<String>> large = new ArrayList<>();
        for (int i = 0; i < Runtime.getRuntime().availableProcessors() + 4; i++) {
            var query = new RunningQuery("ana", () -> {});
            large.add(CompletableFuture.supplyAsync(
                    () -> engine.inJava(query, () -> {
                        begun.incrementAndGet();
                        query.expectRows(1_000_000);
                        query.allowForStreamed(Integer.MAX_VALUE);
                        while (!end.isDone()) {
                            query.giveWay();
                        }
                        return end.join();
                    }),
                    Thread.ofPlatform().daemon()::start));
        }
        Eventually.until(
                "all have begun, and some wait",
                () -> begun.get() == large.size()
                        && metrics.gauges().get("queries_queued").intValue() >= 4);

        assertThat(engine.<String>inJava(new RunningQuery("ana", () -> {}), () -> "small"))
                .isEqualTo("small");

        end.complete("large");
        assertThat(large).map(CompletableFuture::join).containsOnly("large");
    }

    @Test
    void besideDashboardsTheHelpersOfLargeWorkHaveALowPriorityAndEndWithTheirClient() {
        while (!engine.servesDashboards()) {
            var _ = engine.inJava(new RunningQuery("portal", () -> {}), () -> "small");
        }
        Thread session = Thread.currentThread();
        var hasGone = new AtomicBoolean();
        var helper = new CompletableFuture<Boolean>();
        var query = new RunningQuery("ana", () -> {
            hasGone.compareAndSet(false, helper.isDone() && session.equals(Thread.currentThread()));
            if (hasGone.get()) {
                throw new IllegalStateException("gone");
            }
        });

        assertThatThrownBy(() -> engine.inJava(
                        query,
                        () -> query.overRows(1, 100_000_000, () -> {
                            assertThat(Thread.currentThread()).isSameAs(session);
                            query.allowForStreamed(Integer.MAX_VALUE);
                            query.helpedBy(Runnable::run).execute(() -> helper.complete(Background.isCurrent()));
                            while (true) {
                                query.giveWay();
                            }
                        })))
                .hasMessage("gone");

        assertThat(helper.join()).isTrue();
        assertThat(query.bill().totals().workNanos()).isPositive();
        assertThat(metrics.gauges()).containsEntry("queries_running", 0L).containsEntry("queries_queued", 0L);
    }

    @Test
    void aHeavyRunInJavaStartsAgainIfTheLongOnesLeaveItNoPlace() {
        var end = new CompletableFuture<HeldRows>();
        var first = new RunningQuery("ana", () -> {});
        var firstRows = CompletableFuture.supplyAsync(
                () -> engine.inJavaAsHeavy(first, end::join),
                Thread.ofPlatform().daemon()::start);
        Eventually.until("it counts as long", () -> first.stage() == RunningQuery.Stage.LONG);
        var second = new RunningQuery("ana", () -> {});
        List<Integer> threads = new CopyOnWriteArrayList<>();
        var rows = new HeldRows(List.of(), List.of(), 0);
        var secondRows = CompletableFuture.supplyAsync(
                () -> engine.inJavaAsHeavy(second, () -> {
                    threads.add(second.freeThreads());
                    while (threads.size() == 1) {
                        second.giveWay();
                    }
                    return rows;
                }),
                Thread.ofPlatform().daemon()::start);
        Eventually.until(
                "it waits for the long place", () -> !threads.isEmpty() && second.stage() == RunningQuery.Stage.QUEUED);

        end.complete(null);

        assertThat(firstRows.join()).isNull();
        assertThat(secondRows.join()).isSameAs(rows);
        assertThat(threads)
                .as("its share of two threads, beside the first and then alone")
                .containsExactly(1, 2);
    }

    @Test
    void filesAndSettingsAreOutOfReach() throws IOException {
        Path file = Files.writeString(dir.resolve("private.txt"), "private");

        assertThatThrownBy(() -> sum("SELECT size FROM read_text('" + file + "')"))
                .hasMessageContaining("disabled");
        assertThatThrownBy(() -> sum("COPY (SELECT 1) TO '" + file + "'")).hasMessageContaining("disabled");
        assertThatThrownBy(() -> sum("SET enable_external_access = true")).hasMessageContaining("locked");
        assertThat(file).hasContent("private");
    }

    @Test
    void aQueryThatOutgrowsTheQuickLaneGivesEachRowOnce() {
        assertThat(sum("SELECT * FROM range(10)")).isEqualTo(45);
        assertThat(metrics.gauges()).containsEntry("heavy_queries_total", 0L);

        assertThat(sum("SELECT * FROM range(1000000)")).as("too many rows").isEqualTo(499_999_500_000L);
        assertThat(sum("SELECT count(DISTINCT range) FROM range(4000000)"))
                .as("too much memory")
                .isEqualTo(4_000_000);
        assertThat(metrics.gauges()).containsEntry("heavy_queries_total", 2L);
    }

    @Test
    void queriesThatWaitForTheStoreLeaveTheQuickLaneToOthers() throws InterruptedException {
        var waiting = new CountDownLatch(5);
        var store = new CompletableFuture<Long>();
        List<Thread> threads = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            var query = new RunningQuery("ana", Cancellation.NONE);
            Supplier<List<Scan>> coldScans = () -> {
                query.waitFor(() -> {
                    waiting.countDown();
                    store.join();
                });
                return List.of();
            };
            var job = new Job(new Job.Call(new DuckQuery("SELECT 1", List.of()), List.of()), coldScans, null);
            threads.add(Thread.ofPlatform().start(() -> engine.run(job, query).close()));
        }
        waiting.await();

        assertThat(sum("SELECT * FROM range(10)")).isEqualTo(45);

        store.complete(0L);
        for (Thread thread : threads) {
            thread.join();
        }
        assertThat(sum("SELECT * FROM range(5)")).isEqualTo(10);
        assertThat(metrics.gauges()).containsEntry("queries_running", 0L);
    }

    @Test
    void aRowThatCouldExhaustTheHeapIsRefused() {
        assertThatThrownBy(
                        () -> sum("SELECT 1, s, s, s FROM (SELECT repeat('x', 60000000 + range) AS s FROM range(1))"))
                .hasMessageContaining("a row of the result is larger than");
    }

    @Test
    void anErrorAfterTheFirstRowsIsNotTakenForTheEnd() {
        assertThatThrownBy(() ->
                        sum("SELECT CASE WHEN range < 2000000 THEN range ELSE error('late') END FROM range(3000000)"))
                .isInstanceOf(PgException.class);
    }

    @Test
    void cancellingStopsAQueryThatReadsNoTable() {
        Cancellation onceHeavy = () -> {
            if (metrics.gauges().get("heavy_queries_total").intValue() > 0
                    && metrics.gauges().get("queries_running").intValue() > 0) {
                throw new IllegalStateException("cancelled");
            }
        };

        assertThatThrownBy(() -> sum("SELECT max(range) FROM range(1000000000000000)", onceHeavy))
                .hasMessage("cancelled");
    }

    @Test
    void spillingStopsAtItsLimitAndLeavesNoFiles() {
        var peak = new AtomicLong();
        Cancellation watch = () -> peak.accumulateAndGet(spilledBytes(), Math::max);

        assertThatThrownBy(() -> sum("SELECT count(DISTINCT hash(range)) FROM range(50000000)", watch))
                .hasMessageContaining("more memory and disk");

        assertThat(peak.get()).isBetween(1L, SPILL_BYTES);
        assertThat(dir.resolve("spill")).isEmptyDirectory();
    }

    @Test
    void aQueryIsStoppedWhenMemoryThatDuckDbDoesNotCountRunsAway() {
        assertThatThrownBy(() -> sum("SELECT quantile_disc(range, 0.5) FROM range(1000000000)"))
                .hasMessageContaining("more memory and disk");

        assertThat(sum("SELECT * FROM range(1000000)")).isEqualTo(499_999_500_000L);
    }

    @Test
    void theGuardSparesOlderAndYoungerQueriesBesideTheOneThatHoldsTheMemory() throws InterruptedException {
        engine.close();
        engine = new QueryEngine(
                new EngineLimits(
                        4,
                        Duration.ofMillis(20),
                        3,
                        Duration.ofHours(1),
                        3,
                        0,
                        200 << 20,
                        dir.resolve("spill"),
                        SPILL_BYTES,
                        1 << 30,
                        0),
                metrics);
        var over = new AtomicBoolean();
        Cancellation untilOver = () -> {
            if (over.get()) {
                throw new IllegalStateException("cancelled");
            }
        };
        String endless = "SELECT max(range) FROM range(1000000000000000)";
        List<CompletableFuture<Long>> queries = new ArrayList<>();
        for (String sql : List.of(endless, "SELECT quantile_disc(range, 0.5) FROM range(1000000000)", endless)) {
            queries.add(CompletableFuture.supplyAsync(
                    () -> sum(sql, untilOver), task -> Thread.ofPlatform().start(task)));
            while (metrics.gauges().get("heavy_queries_total").intValue() < queries.size()) {
                Thread.sleep(5);
            }
        }

        assertThatThrownBy(queries.get(1)::join).hasMessageContaining("more memory and disk");

        over.set(true);
        assertThatThrownBy(queries.get(0)::join).hasRootCauseMessage("cancelled");
        assertThatThrownBy(queries.get(2)::join).hasRootCauseMessage("cancelled");
    }

    @Test
    void stringsThatRunAwayWithinAChunkSpareAnOpenResult() {
        var open = new Job(
                new Job.Call(new DuckQuery("SELECT * FROM range(3000000)", List.of()), List.of()), List::of, null);
        try (Answer answer = engine.run(open, new RunningQuery("ben", Cancellation.NONE))) {
            assertThatThrownBy(() ->
                            sum("SELECT max(length(repeat('sixteen letters.', 1000000 + range))) FROM range(2000)"))
                    .hasMessageContaining("more memory and disk");

            long rows = 0;
            for (Batch batch = answer.next(); batch != null; batch = answer.next()) {
                rows += batch.size();
            }
            assertThat(rows).isEqualTo(3_000_000);
        }

        ProcessHandle worker = ProcessHandle.of(
                        metrics.gauges().get(Gauges.WORKER_PID).longValue())
                .orElseThrow();
        Eventually.until(
                "the worker has unmapped what the next runaway could fill unasked",
                () -> Processes.bytes(worker, "VmData") < 1 << 30);
    }

    static Stream<Tenant> otherTenants() {
        return Stream.of(Tenant.of("ben"), new Tenant("ana", Map.of("app.tenant", "2")));
    }

    @ParameterizedTest
    @MethodSource("otherTenants")
    void pausedResultsGiveWayToAnotherTenantsQuery(Tenant other) {
        List<Answer> paused = new ArrayList<>();
        try {
            for (int rows = 1_000_000; rows > 20_000; ) {
                String holding = "SELECT a.range FROM range(100000000) a JOIN range(%d) b ON a.range %% 1000 = b.range"
                        .formatted(rows);
                var job = new Job(new Job.Call(new DuckQuery(holding, List.of()), List.of()), List::of, null);
                try {
                    paused.add(engine.run(job, new RunningQuery(other, Cancellation.NONE)));
                } catch (PgException e) {
                    assertThat(e.state()).isEqualTo(SqlState.OUT_OF_MEMORY);
                    rows /= 2;
                }
            }

            Eventually.until(
                    "it is answered",
                    () -> catchThrowable(() -> sum("SELECT count(DISTINCT range) FROM range(3000000)")) == null);

            assertThat(paused)
                    .anySatisfy(answer -> assertThatThrownBy(answer::next).hasMessageContaining("needed the memory"));
        } finally {
            paused.forEach(Answer::close);
        }
    }

    /** DuckDB heeds no interrupt within one call of a function, or while it plans. */
    @Test
    void aClientDoesNotWaitForAQueryThatWillNotStop() {
        sum("SELECT length(repeat('a', 2))");
        Number worker = metrics.gauges().get(Gauges.WORKER_PID);
        long start = System.nanoTime();
        Cancellation soon = () -> {
            if (System.nanoTime() - start > 2_000_000_000L) {
                throw new IllegalStateException("cancelled");
            }
        };

        assertThatThrownBy(() -> sum("SELECT (repeat('a', 200) LIKE '" + "%a".repeat(20) + "%b_')::BIGINT", soon))
                .hasMessage("cancelled");

        assertThat(metrics.gauges()).as("before that has ended the worker").containsEntry(Gauges.WORKER_PID, worker);
    }

    private long spilledBytes() {
        return Arrays.stream(
                        Objects.requireNonNullElse(dir.resolve("spill").toFile().listFiles(), new File[0]))
                .mapToLong(File::length)
                .sum();
    }

    private long sum(String sql) {
        return sum(sql, Cancellation.NONE);
    }

    private long sum(String sql, Cancellation cancellation) {
        long sum = 0;
        try (Answer answer = engine.run(
                new Job(new Job.Call(new DuckQuery(sql, List.of()), List.of()), List::of, null),
                new RunningQuery("ana", cancellation))) {
            for (Batch batch = answer.next(); batch != null; batch = answer.next()) {
                for (long value : ((LongVector) batch.columns().getFirst()).values()) {
                    sum += value;
                }
            }
        }
        return sum;
    }
}
