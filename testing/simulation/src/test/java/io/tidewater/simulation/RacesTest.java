package io.tidewater.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.apply.ApplyControl;
import io.tidewater.apply.Duty;
import io.tidewater.capture.Capture;
import io.tidewater.capture.CaptureOptions;
import io.tidewater.follow.Database;
import io.tidewater.objects.StoreException;
import io.tidewater.simulation.model.Source;
import io.tidewater.simulation.model.Statement;
import io.tidewater.table.state.Control;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.FaultyStore.Fault;
import io.tidewater.testkit.FaultyStore.Verb;
import io.tidewater.testkit.Measured;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Forces each race of the protocol. The stage checks every promise at every write, whatever else a test asserts. */
class RacesTest {
    /** Files outlast the retention by this much, for reads that begin on a version that has just been replaced. */
    private static final Duration GRACE = Stage.RETENTION.dividedBy(2);

    private final Stage stage = new Stage();
    private final Stage.CaptureNode capture = stage.new CaptureNode();
    private final Stage.ApplyNode first = stage.new ApplyNode("first");
    private final Stage.ApplyNode second = stage.new ApplyNode("second");

    @BeforeEach
    void start() {
        stage.write(1, 2, 3);
        stage.catchUp(capture, first, second);
        assertThat(first.leads()).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"REPLY_LOST", "LATE", "REFUSED"})
    void aCreateWithAnUnknownOutcomeTakesEffectOnceAndCostsNoEpoch(Fault fault) {
        stage.write(2, 4);
        capture.store.once(Verb.CREATE, "metalog/", () -> {}, fault);
        stage.runUntil(() -> stage.ledger.lastBatch().serveThrough().value() == stage.source.position(), capture);
        first.store.once(Verb.CREATE, "versions/", () -> {}, fault);
        stage.catchUp(capture, first);
        Stream.of(capture.store, first.store)
                .filter(store -> store.lateRequests() > 0)
                .forEach(store -> store.deliverLate(0));

        assertThat(stage.ledger.state().epoch().value()).isEqualTo(1);
        assertThat(stage.ledger.state().applied().captureEpoch().value()).isEqualTo(1);
        stage.checkMirrorIsWhole();
    }

    @Test
    void aCommitterThatStallsBeforeItsEntryIsFenced() {
        stage.write(2, 4);
        stage.run(Duration.ofSeconds(2), capture);
        first.worker.step(Duty.COMPACT_CHANGES);
        first.store.once(Verb.CREATE, "versions/", () -> stage.catchUp(capture, second), Fault.NONE);

        first.worker.step(Duty.APPLY);

        assertThat(first.leads()).isFalse();
        assertThat(stage.ledger.state().committer()).isEqualTo("second");
        stage.checkMirrorIsWhole();
    }

    @Test
    void aCommitterThatCreatesACleanedUpSlotAgainKnowsThatItLost() {
        String slot = "versions/%020d".formatted(stage.ledger.state().version().value() + 1);
        stage.run(Duration.ofSeconds(2), capture);
        first.store.once(
                Verb.CREATE,
                slot,
                () -> {
                    stage.outlastRetention(capture, second);
                    assertThat(stage.ledger.get(slot)).isEmpty();
                },
                Fault.NONE);

        first.worker.step(Duty.LEAD);

        assertThat(stage.ledger.get(slot)).isPresent();
        assertThat(first.leads()).isFalse();
        stage.runUntil(() -> stage.ledger.get(slot).isEmpty(), capture, first, second);
        stage.checkMirrorIsWhole();
    }

    @Test
    void captureThatCreatesACleanedUpSlotAgainReleasesNoLog() {
        AtomicReference<String> slot = new AtomicReference<>("");
        stage.write(5);
        capture.store.follow((verb, key) -> {
            if (verb == Verb.CREATE && key.startsWith("metalog/") && slot.compareAndSet("", key)) {
                stage.outlastRetention(stage.new CaptureNode(), first);
                assertThat(stage.ledger.get(key)).isEmpty();
                // Only the stale worker is left to read this commit, and it must not believe that it published it.
                stage.write(6);
            }
            return Fault.NONE;
        });

        stage.runUntil(() -> !slot.get().isEmpty(), capture);
        stage.run(Duration.ofSeconds(5), capture);

        assertThat(stage.ledger.get(slot.get())).isPresent();
        assertThat(stage.source.released()).isLessThan(stage.source.position());
        stage.catchUp(stage.new CaptureNode(), first);
        stage.checkMirrorIsWhole();
    }

    @ParameterizedTest
    @EnumSource
    void aReaderThatStalledPastCleanupDoesNotTakeAnAbsentSlotForTheHead(Database database) {
        Stage.QueryNode stalled = stage.new QueryNode();
        stalled.step();
        long old = stalled.read(database, () -> {}).orElseThrow();
        stage.outlastRetention(capture, first);
        stage.checkMirrorIsWhole();

        assertThat(stalled.read(database, () -> {})).isNotEqualTo(OptionalLong.of(old));
        stage.runUntil(
                () -> stalled.read(database, () -> {}).equals(OptionalLong.of(stage.source.position())), stalled);
    }

    @ParameterizedTest
    @EnumSource
    void aNodeThatLagsDoesNotAnswerBehindOneThatHasAnswered(Database database) {
        Stage.QueryNode lagging = stage.new QueryNode();
        lagging.step();
        stage.write(7);
        stage.catchUp(capture, first);
        stage.checkMirrorIsWhole();

        assertThat(lagging.read(database, () -> {})).hasValue(stage.source.position());
    }

    @Test
    void aStandbyThatStalledPastCleanupIsNotFooledByARecreatedSlot() {
        second.worker.step(Duty.LEAD);
        Stage.ApplyNode third = stage.new ApplyNode("third");
        stage.run(Duration.ofSeconds(2), capture);
        first.store.once(Verb.CREATE, "versions/", () -> stage.outlastRetention(capture, third), Fault.NONE);
        first.worker.step(Duty.LEAD);

        second.worker.step(Duty.LEAD);

        assertThat(second.worker.state().version().value())
                .isEqualTo(stage.ledger.state().version().value());
        assertThat(second.leads()).isFalse();
    }

    @Test
    void theFilesOfAStalledCommitterAreSweptAndNeverPublished() {
        stage.write(2, 8);
        stage.run(Duration.ofSeconds(2), capture);
        List<String> unpublished = new ArrayList<>();
        first.store.once(
                Verb.CREATE,
                "versions/",
                () -> {
                    stage.ledger.keys().stream()
                            .filter(key -> key.startsWith("tables/")
                                    && !stage.ledger.needed().contains(key))
                            .forEach(unpublished::add);
                    stage.outlastRetention(capture, second);
                },
                Fault.NONE);

        first.worker.step(Duty.COMPACT_CHANGES);

        assertThat(unpublished).isNotEmpty().doesNotContainAnyElementsOf(stage.ledger.keys());
        assertThat(first.leads()).isFalse();
        stage.checkMirrorIsWhole();
    }

    @Test
    void theSweepSparesTheFilesOfWorkInProgressHoweverOld() {
        stage.write(2, 8);
        stage.run(Duration.ofSeconds(2), capture);
        first.duties.retainAll(List.of(Duty.LEAD, Duty.CLEAN));
        AtomicBoolean stalled = new AtomicBoolean();
        first.store.follow(new FaultyStore.Script() {
            @Override
            public Fault before(Verb verb, String key) {
                return Fault.NONE;
            }

            @Override
            public void after(Verb verb, String key) {
                if (verb == Verb.CREATE && key.startsWith("tables/") && !stalled.getAndSet(true)) {
                    stage.run(Stage.RETENTION.multipliedBy(4), first);
                }
            }
        });

        first.worker.step(Duty.COMPACT_CHANGES);
        first.worker.step(Duty.APPLY);

        assertThat(stalled).isTrue();
        stage.checkMirrorIsWhole();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFeedPageThatStallsBeforeItsEntryIsNeitherSweptNorLeft(boolean succeeded) {
        first.duties.remove(Duty.COMPACT_TABLES);
        for (int id = 10; id < 14; id++) {
            stage.write(id);
            stage.catchUp(capture, first);
        }
        AtomicBoolean stalled = new AtomicBoolean();
        first.store.follow(new FaultyStore.Script() {
            @Override
            public Fault before(Verb verb, String key) {
                return Fault.NONE;
            }

            @Override
            public void after(Verb verb, String key) {
                if (verb == Verb.CREATE && key.startsWith("tables/") && !stalled.getAndSet(true)) {
                    stage.run(Stage.RETENTION.multipliedBy(4), succeeded ? second : first);
                }
            }
        });

        first.worker.step(Duty.COMPACT_TABLES);
        first.duties.add(Duty.COMPACT_TABLES);
        stage.run(Stage.RETENTION.multipliedBy(4), first, second);

        assertThat(stalled).isTrue();
        assertThat(stage.ledger.state().table(Stage.TABLE.id()).feed().pages()).isNotEmpty();
        assertThat(stage.ledger.needed())
                .containsAll(stage.ledger.keys().stream()
                        .filter(key -> key.startsWith("tables/"))
                        .toList());
        stage.checkMirrorIsWhole();
    }

    @Test
    void aSweepThatStallsAfterListingCondemnsNothingOfItsSuccessor() {
        stage.environment.sleep(Stage.RETENTION);
        first.store.once(Verb.LIST, "tables/", () -> stage.outlastRetention(capture, second), Fault.NONE);

        stage.runUntil(() -> second.leads(), first);
        stage.outlastRetention(capture, first, second);

        assertThat(first.leads()).isFalse();
        stage.checkMirrorIsWhole();
    }

    @Test
    void deletesThatArriveDuringACompactionReachItsOutput() {
        first.duties.remove(Duty.RUN_JOBS);
        AtomicInteger raced = new AtomicInteger();
        second.store.follow((verb, key) -> {
            // Every job's inputs lose rows while it runs, so one that had to start again would never end.
            if (verb == Verb.CREATE && key.startsWith("tables/") && raced.getAndIncrement() < 1000) {
                stage.write(LongStream.range(0, 8)
                        .map(round -> 100 * round + 10 + raced.get() % 10)
                        .toArray());
                stage.catchUp(capture, first);
            }
            return Fault.NONE;
        });
        for (int round = 0; round < 8; round++) {
            stage.write(LongStream.range(100L * round + 10, 100L * round + 30).toArray());
            stage.catchUp(capture, first);
        }

        stage.runUntil(
                () -> stage.table().files().values().stream()
                        .anyMatch(file ->
                                file.file().rows() > 40 && file.deletes().count() > 0),
                capture,
                first,
                second);

        assertThat(raced).hasPositiveValue();
        assertThat(Measured.gauge(second.worker::register, "apply_jobs_total").orElseThrow())
                .isPositive();
        stage.checkMirrorIsWhole();
    }

    @Test
    void twoNodesMayReportOneJob() {
        postAJob();
        var raced = new AtomicBoolean();
        second.store.once(
                Verb.CREATE,
                "tables/",
                () -> {
                    keysEndingIn("claim").forEach(stage.ledger::delete);
                    first.worker.step(Duty.RUN_JOBS);
                    first.worker.step(Duty.RUN_JOBS);
                    raced.set(!keysEndingIn("done").isEmpty());
                },
                Fault.NONE);

        second.worker.step(Duty.RUN_JOBS);

        assertThat(raced).isTrue();
        stage.runUntil(() -> stage.table().files().size() < 4, capture, first);
        stage.checkMirrorIsWhole();
    }

    private void postAJob() {
        first.duties.remove(Duty.RUN_JOBS);
        for (int round = 0; round < 4; round++) {
            stage.write(10 + round);
            stage.catchUp(capture, first);
        }
        stage.runUntil(() -> !keysEndingIn("job5").isEmpty(), first);
    }

    private List<String> keysEndingIn(String suffix) {
        return stage.ledger.keys().stream().filter(key -> key.endsWith(suffix)).toList();
    }

    @Test
    void aJobWhoseNodeDiesIsDoneByAnother() {
        postAJob();
        second.store.follow((verb, key) -> verb == Verb.CREATE && !key.endsWith("claim") ? Fault.REFUSED : Fault.NONE);
        assertThatThrownBy(() -> second.worker.step(Duty.RUN_JOBS)).isInstanceOf(StoreException.class);

        first.duties.add(Duty.RUN_JOBS);
        stage.runUntil(() -> stage.table().files().size() < 4, capture, first);

        stage.checkMirrorIsWhole();
    }

    @Test
    void aReadKeepsItsFilesForTheRetentionAndThenFailsClearly() {
        Runnable replaceAll = () -> {
            stage.source.commit(List.of(new Statement.Drop(Stage.TABLE)));
            stage.catchUp(capture, first);
        };
        Stage.QueryNode patient = stage.new QueryNode();
        Stage.QueryNode late = stage.new QueryNode();
        patient.step();
        late.step();
        long position = stage.source.position();

        OptionalLong tooLate = late.read(Database.APPLIED, () -> {
            assertThat(patient.read(Database.APPLIED, () -> {
                        replaceAll.run();
                        stage.run(Stage.RETENTION.minusSeconds(3), capture, first);
                    }))
                    .hasValue(position);
            stage.run(GRACE.plusSeconds(10), capture, first);
        });

        assertThat(tooLate).isEmpty();
    }

    @Test
    void aReadThatBeginsOnAReplacedVersionHasTheWholeRetention() {
        Stage.QueryNode paused = stage.new QueryNode();
        paused.step();
        stage.write(2, 4);
        stage.run(GRACE.minusSeconds(1), capture, first);

        OptionalLong answer =
                paused.read(Database.LIVE, () -> stage.run(Stage.RETENTION.minusSeconds(1), capture, first));

        assertThat(answer).hasValue(stage.source.position());
    }

    @Test
    void anEntryThatStallsStillGivesReadersTheWholeRetention() {
        String file = stage.table().files().firstEntry().getValue().file().object();
        stage.source.commit(List.of(new Statement.Drop(Stage.TABLE)));
        stage.run(Duration.ofSeconds(2), capture);
        first.worker.step(Duty.COMPACT_CHANGES);
        first.store.once(
                Verb.CREATE, "versions/", () -> stage.environment.sleep(Stage.RETENTION.multipliedBy(2)), Fault.NONE);
        first.worker.step(Duty.APPLY);

        stage.run(Stage.RETENTION.plus(GRACE).minusSeconds(3), capture, first);
        assertThat(stage.ledger.get(file)).isPresent();
        stage.run(Duration.ofSeconds(5), capture, first);
        assertThat(stage.ledger.get(file)).isEmpty();
    }

    @Test
    void aSourceWithAnotherHistoryCannotFenceTheRightOne() {
        Source other = new Source("other");
        other.commit(List.of(new Statement.Define(Stage.TABLE)));
        Capture intruder = new Capture(
                stage.environment,
                stage.ledger,
                RunPlan.MIRROR,
                other.elect(stage.environment),
                CaptureOptions.of(Duration.ofMillis(250), 1 << 30),
                () -> 0);
        long digest = stage.ledger.digest();

        intruder.step();

        assertThat(intruder.report().problems()).singleElement().asString().contains("another database");
        assertThat(stage.ledger.digest()).isEqualTo(digest);
    }

    @Test
    void aDeposedLeaderNeitherDuelsNorReportsThatTheSourceIsIdle() {
        stage.run(Duration.ofSeconds(3), capture);
        Stage.CaptureNode successor = stage.new CaptureNode();
        long digest = stage.ledger.digest();
        stage.run(Duration.ofSeconds(10), capture);
        assertThat(stage.ledger.digest()).isEqualTo(digest);

        stage.write(9);
        stage.run(Duration.ofSeconds(10), successor, capture, first);

        assertThat(stage.ledger.state().applied().captureEpoch().value()).isEqualTo(2);
        stage.checkMirrorIsWhole();
    }

    @Test
    void aPauseOutlivesTheCommitterWhileChangesAreStillCompacted() {
        ApplyControl control = new ApplyControl(stage.environment, stage.ledger, RunPlan.MIRROR);
        control.setPaused(true, Duration.ZERO);
        stage.runUntil(() -> stage.ledger.state().paused(), first);
        long position = stage.ledger.state().applied().position().value();

        for (int round = 0; round < 60; round++) {
            stage.write(1, 20 + round);
            stage.run(Duration.ofSeconds(2), capture, second);
        }

        assertThat(stage.ledger.state().applied().position().value()).isEqualTo(position);
        assertThat(stage.ledger.state().compacted().position().value()).isGreaterThan(position + 55);
        assertThat(stage.ledger.state().pending()).hasSizeLessThan(8);
        control.setPaused(false, Duration.ZERO);
        stage.catchUp(capture, second);
        stage.checkMirrorIsWhole();
    }

    @Test
    void aRequestToPauseThatArrivesLateDoesNotUndoANewerOne() {
        FaultyStore operator = new FaultyStore(stage.ledger);
        ApplyControl control = new ApplyControl(stage.environment, operator, RunPlan.MIRROR);
        operator.once(Verb.CREATE, "control/", () -> {}, Fault.LATE);
        control.setPaused(true, Duration.ZERO);
        control.setPaused(false, Duration.ZERO);

        operator.deliverLate(0);
        stage.run(Duration.ofSeconds(5), capture, first);

        assertThat(stage.ledger.state().control()).isEqualTo(new Control(2, false));
    }

    @Test
    void oldRequestsToPauseAreDeletedAndOneThatFindsTheirSlotFreeIsMadeAgain() {
        FaultyStore stalled = new FaultyStore(stage.ledger);
        ApplyControl others = new ApplyControl(stage.environment, stage.ledger, RunPlan.MIRROR);
        Runnable manyResumes = () -> {
            for (int request = 0; request < 20; request++) {
                others.setPaused(false, Duration.ZERO);
            }
            stage.runUntil(() -> stage.ledger.state().control().request() == 20, first);
            assertThat(stage.ledger.list("control/", "", 100)).hasSize(8);
        };
        stalled.once(Verb.CREATE, "control/", manyResumes, Fault.NONE);

        var reply = new ApplyControl(stage.environment, stalled, RunPlan.MIRROR).setPaused(true, Duration.ofSeconds(1));

        assertThat(reply).as("no committer has run since").isEmpty();
        stage.runUntil(() -> stage.ledger.state().paused(), first);
        assertThat(stage.ledger.list("control/", "", 100)).hasSize(8);
    }
}
