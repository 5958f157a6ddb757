package io.tidewater.capture;

import static io.tidewater.capture.PublishedLog.MIRROR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.Metrics;
import io.tidewater.base.Position;
import io.tidewater.base.UserError;
import io.tidewater.log.Epoch;
import io.tidewater.log.LogSlot;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ClockFall;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.FaultyStore.Fault;
import io.tidewater.testkit.FaultyStore.Verb;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import io.tidewater.testkit.Slow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Slow
class CaptureTest {
    /** Batches of about a hundred rows. */
    private static final CaptureOptions OPTIONS =
            new CaptureOptions(Duration.ofMillis(250), Duration.ofSeconds(1), Duration.ofMillis(300), 8000, 24_000);

    private static final TableSchema TABLE = RandomTraffic.table(1);

    private final Environment environment = new SeededEnvironment(1);
    private final MemoryStore store = new MemoryStore();
    private final ScriptedSource source = new ScriptedSource(environment, "kestrel");
    private final AtomicLong appliedRows = new AtomicLong();
    private final Capture capture = capture(store, source);

    static LongStream seeds() {
        return LongStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void publishesEveryCommitOnceThroughStoreFaultsAndCrashes(long seed) {
        Random random = new Random(seed * 31);
        FaultyStore faulty = new FaultyStore(store, FaultyStore.randomFaults(random, 0.25));
        RandomTraffic traffic = new RandomTraffic(source, seed);
        Capture current = capture(faulty, source);
        for (int round = 0; round < 150; round++) {
            traffic.run(random.nextInt(50));
            current.step();
            environment.sleep(Duration.ofMillis(random.nextInt(100)));
            if (faulty.lateRequests() > 0 && random.nextInt(3) == 0) {
                faulty.deliverLate(random.nextInt(faulty.lateRequests()));
            }
            current = random.nextInt(20) == 0 ? capture(faulty, source) : current;
        }
        traffic.commitAll();
        run(current, Duration.ofSeconds(20));

        assertThat(published().changes).isEqualTo(source.committed);
        assertThat(List.of(published().head().serveThrough().value(), source.publishedPosition))
                .containsOnly(source.position());
    }

    /** As in a bucket that was emptied under a running capture. */
    @Test
    void objectsThatAnEarlierMirrorLeftAreNotTakenForItsOwn() {
        for (int epoch = 1; epoch <= 2; epoch++) {
            var _ = store.create(Metalog.objectKey(new Epoch(epoch), epoch), new byte[4000]);
        }
        RandomTraffic traffic = new RandomTraffic(source, 1);
        traffic.run(3000);
        traffic.commitAll();
        run(capture, Duration.ofSeconds(30));

        assertThat(published().changes).isEqualTo(source.committed);
    }

    @Test
    void aRehearsalLeavesTheStoreAsItWas() {
        Rehearsal.run(environment, store, MIRROR);
        assertThat(store.keys()).isEmpty();

        RandomTraffic traffic = new RandomTraffic(source, 1);
        traffic.run(50);
        traffic.commitAll();
        run(capture, Duration.ofSeconds(2));
        List<String> keys = store.keys();
        Rehearsal.run(environment, store, MIRROR);

        assertThat(store.keys()).isNotEmpty().isEqualTo(keys);
    }

    @Test
    void onRealThreadsItWaitsOutAnUnreachableStoreAndSaysWhy() {
        ScriptedSource threaded = new ScriptedSource(Environment.SYSTEM, "kestrel");
        RandomTraffic traffic = new RandomTraffic(threaded, 1);
        traffic.run(20_000);
        traffic.commitAll();
        FaultyStore faulty =
                new FaultyStore(store, (_, key) -> key.startsWith(Metalog.OBJECT_PREFIX) ? Fault.REFUSED : Fault.NONE);
        var metrics = new Metrics(Environment.SYSTEM);
        try (CaptureWorker worker = CaptureWorker.start(faulty, MIRROR, threaded, OPTIONS, metrics)) {
            Eventually.until(
                    "the stall is reported",
                    () -> worker.report().problems().toString().contains("cannot upload"));
            assertThat(threaded.unreadRecords()).as("log left with the source").isGreaterThan(15_000);
            faulty.follow((_, _) -> Fault.NONE);
            Eventually.until("all is published", () -> threaded.publishedPosition == threaded.position());
            assertThat(worker.report().problems()).isEmpty();
            assertThat(worker.report()
                            .with(metrics)
                            .gauge(Gauges.CAPTURE_CPU_SECONDS)
                            .orElseThrow())
                    .isPositive();
        }
        assertThat(published().changes).isEqualTo(threaded.committed);
    }

    @Test
    void aWorkerThatResumesAfterItsSuccessorPublishesNothing() {
        FaultyStore faulty = new FaultyStore(store);
        Capture stale = capture(faulty, source);
        stale.step();
        createTable(source);
        insert(source, 2, 0, 10);
        source.commit(2);
        ScriptedSource successor = new ScriptedSource(environment, "kestrel");
        createTable(successor);
        insert(successor, 2, 0, 10);
        successor.commit(2);
        faulty.once(
                Verb.CREATE,
                "metalog/",
                () -> {
                    source.leads = false;
                    run(capture(store, successor), Duration.ofSeconds(1));
                },
                Fault.NONE);

        run(stale, Duration.ofSeconds(5));

        assertThat(published().changes).isEqualTo(successor.committed);
        assertThat(source.publishedPosition).isZero();
        assertThat(stale.report().serving()).isFalse();
    }

    @Test
    void aStoreThatNeverAnswersShowsInTheReport() {
        FaultyStore faulty = new FaultyStore(store);
        Capture waiting = capture(faulty, source);
        waiting.step();
        createTable(source);
        List<String> problems = new ArrayList<>();
        faulty.once(
                Verb.CREATE,
                "metalog/",
                () -> {
                    environment.sleep(Duration.ofSeconds(8));
                    problems.addAll(waiting.report().problems());
                },
                Fault.NONE);

        run(waiting, Duration.ofSeconds(10));

        assertThat(problems).singleElement().asString().contains("waited 8 s");
        assertThat(waiting.report().problems()).isEmpty();
    }

    @Test
    void anotherDatabaseIsRefusedWithoutFencingTheRightOne() {
        createTable(source);
        run(capture, Duration.ofSeconds(1));
        List<String> before = store.keys();
        Capture stranger = capture(store, new ScriptedSource(environment, "heron"));

        run(stranger, Duration.ofSeconds(5));

        assertThat(store.keys()).isEqualTo(before);
        assertThat(stranger.report().problems()).singleElement().asString().contains("another database");
    }

    @Test
    void aStopIsNoLongerReportedOnceCaptureGoesOnThoughItHasNothingToPublish() {
        createTable(source);
        run(capture, Duration.ofSeconds(1));
        var isAway = new AtomicBoolean(true);
        source.append(2, _ -> {
            if (isAway.get()) {
                throw new UserError("The database is away.");
            }
        });
        run(capture, Duration.ofMillis(200));
        assertThat(capture.report().problems()).containsExactly("Capture has stopped: The database is away.");

        capture.step();
        assertThat(capture.report().serving()).isTrue();
        assertThat(capture.report().problems()).isEmpty();

        run(capture, Duration.ofMillis(200));
        capture.step();
        assertThat(capture.report().serving()).isTrue();
        assertThat(capture.report().problems()).as("a fault that has come back").hasSize(1);
        isAway.set(false);
        run(capture, Duration.ofSeconds(3));
        assertThat(capture.report().problems()).isEmpty();
    }

    @Test
    void aDeposedLeaderDoesNotJudgeItsHistoryByItsSuccessorsEntries() {
        createTable(source);
        run(capture, Duration.ofSeconds(1));
        ScriptedSource deposed = new ScriptedSource(environment, "a history that the metalog has left behind");
        deposed.leads = false;
        Capture stale = capture(store, deposed);

        run(stale, Duration.ofSeconds(2));

        assertThat(stale.report().problems()).containsExactly(Capture.NO_QUORUM);
    }

    @Test
    void aCommitIsDatedAfterAllThatIsPublishedAndRecordsALongDelay() {
        run(capture, Duration.ofSeconds(3));
        long heartbeat = published().head().head().freshAsOfMicros();

        MetalogEntry late = commitDated(1, heartbeat - 400_000);
        assertThat(late.head().commitTimeMicros()).isEqualTo(heartbeat + 1);
        assertThat(late.schemaChanges()).isEmpty();

        long ahead = heartbeat + 120_000_000;
        assertThat(commitDated(2, ahead).head().commitTimeMicros()).isEqualTo(ahead);
        MetalogEntry putRight = commitDated(3, heartbeat + 5);
        assertThat(putRight.head()).isEqualTo(new Watermark(new Position(3), ahead + 1, heartbeat + 5));
        var recorded = (SchemaChange.OfDatabase) putRight.schemaChanges().getFirst();
        assertThat(ClockFall.all(recorded.change().applyTo(Attributes.NONE)))
                .containsExactly(ClockFall.datedLater(new Position(3), heartbeat + 5, ahead + 1));
        assertThat(commitDated(4, heartbeat + 6).schemaChanges()).isEmpty();
    }

    private MetalogEntry commitDated(long number, long micros) {
        var position = new Position(number);
        source.append(
                number,
                sink -> sink.commit(number, position, micros, () -> new SourceCursor("kestrel", position, 0, "")));
        run(capture, Duration.ofSeconds(1));
        return published().entries.stream()
                .filter(entry -> entry.through().equals(position))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void onlyAQuorumLetsAnIdleSourceClaimToBeFresh() {
        createTable(source);
        run(capture, Duration.ofSeconds(10));
        MetalogEntry idle = published().head();
        assertThat(environment.now().toEpochMilli() - idle.served().freshAsOfMicros() / 1000)
                .isBetween(0L, 1100L);
        assertThat(idle.freshness()).map(each -> each.position().value()).contains(source.position());
        assertThat(store.keys()).hasSizeLessThan(15);

        source.leads = false;
        run(capture, Duration.ofSeconds(10));

        assertThat(published().head()).isEqualTo(idle);
        assertThat(capture.report().problems()).containsExactly(Capture.NO_QUORUM);
    }

    @Test
    void smallCommitsPassAGiantTransactionThatIsUploadedWhileOpen() {
        createTable(source);
        insert(source, 2, 0, 2000);
        insert(source, 3, 5000, 5001);
        source.commit(3);
        run(capture, Duration.ofSeconds(2));
        assertThat(published().changes).hasSize(1);
        assertThat(dataObjects()).hasSizeGreaterThan(10);

        source.commit(2);
        run(capture, Duration.ofSeconds(2));

        assertThat(published().changes).isEqualTo(source.committed);
        assertThat(published().entries.stream().flatMap(entry -> entry.objects().stream()))
                .containsExactlyInAnyOrderElementsOf(dataObjects());
    }

    @Test
    void batchesOfManyPagesShareThemWithoutMixingTheirRows() {
        createTable(source);
        for (long transaction = 2; transaction < 1500; transaction++) {
            insert(source, transaction, -100 * transaction, -100 * transaction + 100);
            source.commit(transaction);
        }
        var options = new CaptureOptions(
                OPTIONS.interval(), OPTIONS.heartbeatInterval(), OPTIONS.serveDelay(), 3 << 20, 12 << 20);

        run(new Capture(environment, store, MIRROR, source, options, appliedRows::get), Duration.ofSeconds(60));

        assertThat(published().changes).isEqualTo(source.committed);
    }

    @Test
    void theChunksOfRolledBackTransactionsAreVoided() {
        createTable(source);
        // None is large, but together they pass the bound on memory.
        for (long transaction = 2; transaction < 20; transaction++) {
            insert(source, transaction, 100 * transaction, 100 * transaction + 80);
        }
        LongStream.range(2, 20).forEach(transaction -> source.append(transaction, sink -> sink.abort(transaction)));
        run(capture, Duration.ofSeconds(3));

        assertThat(published().changes).isEmpty();
        assertThat(published().entries.stream().flatMap(entry -> entry.voidedObjects().stream()))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(dataObjects());
    }

    /** A chunk holds about a hundred rows. */
    @ParameterizedTest
    @CsvSource({"0, 5", "0, 500", "3, 5", "250, 500"})
    void aRollbackKeepsWhatCameBeforeItsSavepointAndLeavesNoObjectOver(int kept, int undone) {
        createTable(source);
        insert(source, 2, 0, kept);
        var savepoint = new AtomicLong();
        source.append(2, sink -> savepoint.set(sink.savepoint(2)));
        source.truncate(2, TABLE);
        source.append(2, sink -> sink.savepoint(2));
        insert(source, 2, 1000, 1000 + undone);
        source.append(2, sink -> sink.rollBack(2, savepoint.get()));
        source.forgetLast(2, 1 + undone);
        insert(source, 2, 2000, 2003);
        source.commit(2);
        run(capture, Duration.ofSeconds(3));

        assertThat(published().changes).isEqualTo(source.committed);
        assertThat(published().entries.stream()
                        .flatMap(entry -> Stream.concat(entry.objects().stream(), entry.voidedObjects().stream())))
                .containsExactlyInAnyOrderElementsOf(dataObjects());
    }

    @Test
    void aThousandTablesShareOneObjectAndOneEntry() {
        Capture roomy = new Capture(
                environment, store, MIRROR, source, CaptureOptions.of(OPTIONS.interval(), 1L << 30), () -> 0);
        run(roomy, Duration.ofMillis(10));
        for (int id = 1; id <= 1000; id++) {
            TableSchema table = RandomTraffic.table(id);
            source.append(id, sink -> sink.defineTable(table.id(), table));
            source.row(id, table, Operation.INSERT, new Value.OfLong(id), null);
            source.commit(id);
        }
        run(roomy, Duration.ofSeconds(1));

        assertThat(published().changes).isEqualTo(source.committed);
        assertThat(dataObjects()).hasSize(1);
    }

    @Test
    void schemaChangesKeepTheirOrderAndPositions() {
        createTable(source);
        source.append(2, sink -> sink.setCopying(2, 1, true));
        source.append(3, sink -> sink.dropTable(3, 1));
        source.commit(2);
        source.commit(3);
        run(capture, Duration.ofSeconds(1));

        assertThat(published().entries.stream().flatMap(entry -> entry.schemaChanges().stream()))
                .containsExactly(
                        new SchemaChange.Define(new Position(1), TABLE),
                        new SchemaChange.Copying(new Position(2), 1, true),
                        new SchemaChange.Drop(new Position(3), 1));
    }

    @Test
    void theSourceHearsHowManyRowsArePendingAlsoAfterARestart() {
        createTable(source);
        insert(source, 2, 0, 50);
        source.commit(2);
        run(capture, Duration.ofSeconds(1));
        assertThat(source.pendingRows).isEqualTo(50);

        appliedRows.set(20);
        run(capture(store, source), Duration.ofSeconds(1));
        assertThat(source.pendingRows).isEqualTo(30);
    }

    @Test
    void aRowThatCannotBeStoredStallsCaptureAndIsNeverSkipped() {
        createTable(source);
        run(capture, Duration.ofSeconds(1));
        source.row(2, TABLE, Operation.INSERT, null, null);
        source.commit(2);
        insert(source, 3, 0, 1);
        source.commit(3);
        run(capture, Duration.ofSeconds(5));

        assertThat(published().head().through().value()).isEqualTo(1);
        assertThat(capture.report().problems()).singleElement().asString().contains("key column holds NULL");
    }

    @ParameterizedTest
    @ValueSource(strings = {"changes/", "applied rows"})
    void anErrorInABackgroundTaskIsNotSwallowed(String where) {
        var error = new OutOfMemoryError("unable to create native thread");
        Consumer<String> passing = place -> {
            if (place.startsWith(where)) {
                throw error;
            }
        };
        var failing = new FaultyStore(store, (verb, key) -> {
            passing.accept(verb == FaultyStore.Verb.CREATE ? key : "");
            return FaultyStore.Fault.NONE;
        });
        createTable(source);
        insert(source, 2, 0, 1);
        source.commit(2);
        var worker = new Capture(environment, failing, MIRROR, source, OPTIONS, () -> {
            passing.accept("applied rows");
            return 0;
        });

        assertThatThrownBy(() -> run(worker, Duration.ofSeconds(5))).isSameAs(error);
    }

    /** Only so many batches may wait for the store, which bounds memory only if each is bounded. */
    @Test
    void definitionsOfWideTablesEndABatch() {
        List<Column> columns = IntStream.rangeClosed(1, 1000)
                .mapToObj(id ->
                        new Column(id, "c" + id, TABLE.columns().getFirst().type(), false))
                .toList();
        for (int version = 1; version <= 40; version++) {
            var wide = new TableSchema(1, version, "public", "wide", columns, List.of(1));
            source.append(version, sink -> sink.defineTable(wide.version(), wide));
            source.commit(version);
        }

        run(capture, Duration.ofSeconds(5));

        List<Integer> definitions = Metalog.chain(store, environment, MIRROR).read(new LogSlot(1), 100).stream()
                .map(entry ->
                        MetalogEntry.decode(entry.payload()).schemaChanges().size())
                .toList();
        assertThat(definitions).allMatch(count -> count < 20);
        assertThat(definitions.stream().mapToInt(count -> count).sum()).isEqualTo(40);
    }

    private static void createTable(ScriptedSource source) {
        source.append(1, sink -> sink.defineTable(1, TABLE));
        source.commit(1);
    }

    private static void insert(ScriptedSource source, long transaction, long fromKey, long toKey) {
        LongStream.range(fromKey, toKey)
                .forEach(key -> source.row(transaction, TABLE, Operation.INSERT, new Value.OfLong(key), null));
    }

    private Capture capture(ObjectStore through, ChangeSource from) {
        return new Capture(environment, through, MIRROR, from, OPTIONS, appliedRows::get);
    }

    private void run(Capture worker, Duration simulatedTime) {
        for (long end = environment.nanoTime() + simulatedTime.toNanos(); environment.nanoTime() < end; ) {
            worker.step();
        }
    }

    private PublishedLog published() {
        return new PublishedLog(environment, store);
    }

    private List<String> dataObjects() {
        return store.keys().stream()
                .filter(key -> key.startsWith(Metalog.OBJECT_PREFIX))
                .toList();
    }
}
