package io.tidewater.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.apply.work.Limits;
import io.tidewater.base.Position;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.schema.Predecessor;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Feed;
import io.tidewater.table.state.FeedPage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.SuspectObjects;
import io.tidewater.table.state.VersionReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new copy goes on with its table's feed. */
class FeedHandoverTest {
    /** Six steps make a page. */
    private static final Limits LIMITS = new Limits(1, 1 << 20, 1, 100_000, 10_000, 3, 64 << 20, 100, 16, 6);

    private final TestMirror mirror = new TestMirror(LIMITS, Duration.ofMinutes(20));
    private Orders orders = orders(1);

    @BeforeEach
    void define() {
        mirror.batches.define(List.of(orders.table));
    }

    @Test
    void everyEntryStaysUntilItExpiresAndThenLeavesNothingBehind() {
        for (int copy = 0; copy < 3; copy++) {
            for (int round = 0; round < 12; round++) {
                trade();
                mirror.round();
            }
            trade();
            copyAgain(true);
        }
        mirror.round();
        mirror.restart();
        mirror.round();

        MirrorState state = mirror.state();
        assertThat(feed().pages()).isNotEmpty();
        assertThat(feed().past().gaps().lastMissing()).isEqualTo(Commit.NONE);
        assertThat(feed().past().inheritedSteps()).isEqualTo(feed().size() - 1);
        assertThat(feed().steps(page -> page.read(mirror.clock, mirror.objects))
                        .mapToLong(step ->
                                step instanceof Segment segment ? segment.file().rows() : 0)
                        .sum())
                .isEqualTo(state.applied().totalRows());
        assertThat(mirror.objects.keys()).containsAll(state.objects().toList());
        assertThat(new VersionReader(mirror.clock, mirror.objects, Batches.MIRROR).poll())
                .isEqualTo(state);

        IntStream.range(0, 170).forEach(_ -> mirror.round());

        assertThat(feed().past().inherited()).isEmpty();
        assertThat(feed().past().gaps().lastMissing().position())
                .isEqualTo(state.applied().position());
        assertThat(mirror.objects.keys()).noneMatch(key -> key.startsWith("tables/"));
    }

    @Test
    void aNamesakeKnowsWhereTheDroppedFeedEnded() {
        mirror.round();
        Position last = trade();
        mirror.batches.publish(List.of(), List.of());
        copyAgain(false);
        IntStream.range(0, 3).forEach(_ -> mirror.round());

        assertThat(feed().size()).isOne();
        assertThat(feed().past().gaps().lastMissing().position()).isEqualTo(last);
    }

    /** As with the built-in source. */
    @Test
    void aNamesakeWithoutATruncationStopsEveryEarlierReader() {
        trade();
        TableSchema old = orders.table;
        orders = orders(2);
        var at = new Position(mirror.batches.last().through().value() + 1);
        mirror.batches.publish(
                List.of(
                        new SchemaChange.Drop(at, old.id()),
                        new SchemaChange.Define(
                                at,
                                new TableSchema(2, 1, old.namespace(), old.name(), old.columns(), old.keyColumnIds()))),
                List.of());
        IntStream.range(0, 3).forEach(_ -> mirror.round());

        assertThat(feed().past().gaps().lastMissing().position()).isEqualTo(at);
    }

    @Test
    void aReaderFromAfterTheDropMissesNothingOfALaterNamesake() {
        trade();
        TableSchema old = orders.table;
        orders = orders(2);
        var dropped = new Position(mirror.batches.last().through().value() + 1);
        mirror.batches.publish(List.of(new SchemaChange.Drop(dropped, old.id())), List.of());
        mirror.batches.publish(
                List.of(new SchemaChange.Define(
                        new Position(mirror.batches.last().through().value() + 1),
                        new TableSchema(2, 1, old.namespace(), old.name(), old.columns(), old.keyColumnIds()))),
                List.of());
        IntStream.range(0, 3).forEach(_ -> mirror.round());

        assertThat(feed().past().gaps().lastMissing().position()).isEqualTo(dropped);
    }

    @Test
    void aFeedWhoseUnmergedChangesAreLostIsNotPassedOn() {
        Position last = trade();
        mirror.objects.delete(mirror.batches.last().objects().getFirst());
        copyAgain(true);

        IntStream.range(0, 3).forEach(_ -> mirror.round());

        assertThat(feed().past().inherited()).isEmpty();
        assertThat(feed().past().gaps().lastMissing().position()).isEqualTo(last);
    }

    @Test
    void aFeedThatHasLostAFileGoesOnAfterIt() {
        Position lost = trade();
        mirror.round();
        mirror.objects.delete(
                ((Segment) feed().items().lastEntry().getValue().step()).file().object());
        mirror.duties.retainAll(List.of(Duty.COMPACT_CHANGES));
        trade();
        mirror.round();
        copyAgain(true);
        mirror.round();
        mirror.worker.step(Duty.APPLY);
        mirror.worker.step(Duty.APPLY);
        mirror.worker.step(Duty.CHECK_FILES);
        mirror.worker.step(Duty.CHECK_FILES);

        assertThat(feed().past().gaps().lastMissing().position()).isEqualTo(lost);
        assertThat(feed().past().inheritedSteps()).isPositive();
        assertThat(mirror.worker.report().problems()).isEmpty();
    }

    @Test
    void aDamagedPageThatAReaderReportsIsNamed() {
        for (int copy = 0; copy < 4; copy++) {
            for (int round = 0; round < 12; round++) {
                trade();
                mirror.round();
            }
            copyAgain(true);
        }
        mirror.round();
        mirror.round();
        FeedPage page = feed().pages().getFirst();
        String object = page.extent().object();
        byte[] bytes = mirror.objects.get(object).orElseThrow().clone();
        bytes[(int) page.extent().offset() + 1] ^= 1;
        mirror.objects.delete(object);
        mirror.objects.create(object, bytes);
        new SuspectObjects(mirror.clock, mirror.objects)
                .report(catchThrowable(() -> page.decode(page.extent().read(mirror.clock, mirror.objects))));

        mirror.worker.step(Duty.CHECK_FILES);
        assertThat(mirror.worker.report().problems()).singleElement().asString().contains("damaged " + object, "feed");
        mirror.worker.step(Duty.CHECK_FILES);
        assertThat(mirror.worker.report().problems())
                .as("once a copy's feed begins after it")
                .isEmpty();
    }

    private Position trade() {
        mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 20, 0, 1, 0)));
        return mirror.batches.last().through();
    }

    /** Each copy has another kind of key. */
    private void copyAgain(boolean succeeds) {
        TableSchema old = orders.table;
        orders = orders(old.id() + 1);
        var at = new Position(mirror.batches.last().through().value() + 1);
        TableSchema now = orders.table;
        List<SchemaChange> changes = List.of(
                new SchemaChange.Drop(at, old.id()),
                new SchemaChange.Define(
                        at,
                        new TableSchema(
                                now.id(),
                                1,
                                now.namespace(),
                                orders(1).table.name(),
                                now.columns(),
                                now.keyColumnIds())),
                new SchemaChange.Succession(at, now.id(), old.id(), new Predecessor(Map.of(), old.keyColumnIds())));
        mirror.batches.publish(
                succeeds ? changes : changes.subList(0, 2),
                List.of(new TableSteps(now.id(), List.of(new Truncation(new Commit(at, 1), 0)))));
    }

    private Feed feed() {
        return mirror.state().table(orders.table.id()).feed();
    }

    private static Orders orders(int id) {
        return new Orders(id, Orders.Keying.values()[id % Orders.Keying.values().length], 3, id);
    }
}
