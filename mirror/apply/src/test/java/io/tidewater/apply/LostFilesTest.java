package io.tidewater.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.apply.work.Limits;
import io.tidewater.base.Position;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.LostTables;
import io.tidewater.table.state.SuspectObjects;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostFilesTest {
    /** A round takes one span. */
    private static final Limits LIMITS = new Limits(1, 1 << 20, 1, 100_000, 10_000, 3, 64 << 20, 100, 16, 512);

    private final Orders orders = new Orders(1, Orders.Keying.TEXT, 6, 1);
    private final TestMirror mirror = new TestMirror(LIMITS, Duration.ofDays(1));
    private final LostTables lostTables = new LostTables(mirror.clock, mirror.objects);

    @BeforeEach
    void fill() {
        mirror.batches.define(List.of(orders.table));
        trade();
        mirror.round();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileIsReportedAcrossRestartsUntilItIsBack(boolean cutShort) {
        IntStream.range(0, 1500).forEach(i -> mirror.objects.create("tables/" + i + "/", new byte[0]));
        String object = firstFile();
        byte[] bytes = mirror.objects.get(object).orElseThrow();
        mirror.objects.delete(object);
        if (cutShort) {
            mirror.objects.create(object, new byte[1]);
        }
        mirror.worker.step(Duty.CHECK_FILES);
        mirror.worker.step(Duty.CHECK_FILES);
        mirror.restart();

        assertThat(check()).singleElement().asString().contains(object, orders.table.name());
        assertThat(lostTables.ids()).containsExactly(1);

        mirror.objects.delete(object);
        mirror.objects.create(object, bytes);
        assertThat(check()).isEmpty();
        assertThat(lostTables.ids()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatAReaderSuspectsIsReportedWhileItIsDamaged(boolean inItsIndex) {
        DataFile file = mirror.state().table(1).files().firstEntry().getValue().file();
        int place = inItsIndex ? file.indexOffset() : 10;
        var suspects = new SuspectObjects(mirror.clock, mirror.objects);
        suspects.add(file.object());
        assertThat(check()).isEmpty();
        assertThat(suspects.all()).isEmpty();

        flip(file, place);
        suspects.add(file.object());
        mirror.worker.step(Duty.CHECK_FILES);
        mirror.restart();

        assertThat(check()).singleElement().asString().contains("damaged " + file.object(), orders.table.name());
        assertThat(lostTables.stillLost()).containsExactly(1);
        flip(file, place);
        assertThat(lostTables.stillLost()).isEmpty();
        assertThat(check()).isEmpty();
    }

    @Test
    void soIsAListOfDeletedRows() {
        for (int round = 0; round < 3; round++) {
            trade();
            mirror.round();
        }
        Extent list = mirror.state().table(1).files().values().stream()
                .flatMap(file -> file.deletes().stored().stream())
                .findFirst()
                .orElseThrow()
                .extent();
        flip(list.object(), list.offset() + 1);

        var vectors = new DeleteVectors(mirror.clock, mirror.objects, 0);
        assertThatThrownBy(() -> mirror.state().table(1).files().values().forEach(file -> vectors.mask(file.deletes())))
                .isInstanceOf(CorruptDataException.class);

        assertThat(check()).as("the problems").anyMatch(problem -> problem.contains("damaged " + list.object()));
    }

    @Test
    void damageThatApplyMeetsFirstIsNamedAndItsTableMarked() {
        mirror.state().table(1).files().values().forEach(file -> flip(file.file(), 10));
        mirror.restart();
        mirror.duties.retainAll(List.of(Duty.COMPACT_CHANGES));
        trade();
        mirror.round();

        assertThatThrownBy(() -> mirror.worker.step(Duty.APPLY)).isInstanceOf(CorruptDataException.class);

        assertThat(check())
                .anyMatch(problem -> problem.contains("has damaged tables/") && problem.contains(orders.table.name()));
        assertThat(lostTables.stillLost()).containsExactly(1);
    }

    /** The other feed is merged as if nothing were lost. */
    @Test
    void aFileThatOnlyOneFeedNeedsHoldsUpNoOtherFeed() {
        var sound = new Orders(2, Orders.Keying.TEXT, 6, 2);
        mirror.batches.define(List.of(sound.table));
        mirror.batches.publish(List.of(), List.of(orders.update(mirror.batches, 0, 1)));
        mirror.round();
        Step replaced =
                mirror.state().table(1).feed().items().lastEntry().getValue().step();
        mirror.batches.publish(List.of(), List.of(orders.update(mirror.batches, 0, 1)));
        mirror.round();
        mirror.objects.delete(((Segment) replaced).file().object());

        for (int round = 0; round < 30; round++) {
            mirror.batches.publish(
                    List.of(),
                    List.of(orders.next(mirror.batches, 2, 0, 1, 0), sound.next(mirror.batches, 2, 0, 1, 0)));
            mirror.round();
        }

        assertThat(mirror.state().table(2).feed().size()).isLessThan(15);
    }

    @Test
    void soIsADamagedFooter() {
        DataFile file = mirror.state().table(1).files().firstEntry().getValue().file();
        flip(file, file.footerOffset() + 20);
        new SuspectObjects(mirror.clock, mirror.objects).add(file.object());

        assertThat(check()).singleElement().asString().contains("damaged " + file.object());
    }

    @Test
    void changesThatAreDamagedBeforeTheirMergeCountAsLost() {
        trade();
        flip(mirror.batches.last().tables().getFirst().segments().getFirst().file(), 10);
        trade();

        assertThatThrownBy(mirror::round).isInstanceOf(CorruptDataException.class);

        assertThat(lostTables.stillLost()).containsExactly(1);
    }

    private void flip(DataFile file, int place) {
        flip(file.object(), file.offset() + place);
    }

    private void flip(String object, long place) {
        byte[] bytes = mirror.objects.get(object).orElseThrow().clone();
        bytes[(int) place] ^= 1;
        mirror.objects.delete(object);
        mirror.objects.create(object, bytes);
    }

    @Test
    void applyGoesOnOnceTheTableHasBeenReplaced() {
        mirror.objects.delete(firstFile());
        mirror.restart();
        mirror.duties.retainAll(List.of(Duty.COMPACT_CHANGES));
        trade();
        mirror.round();
        assertThatThrownBy(() -> mirror.worker.step(Duty.APPLY)).isInstanceOf(MissingFileException.class);

        Position next = new Position(mirror.batches.last().through().value() + 1);
        mirror.batches.publish(List.of(new SchemaChange.Drop(next, 1)), List.of());
        mirror.round();
        mirror.worker.step(Duty.APPLY);

        assertThat(mirror.state().applied().position()).isEqualTo(next);
        assertThat(check()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 80})
    void changesLostBeforeTheirMergeCostOnlyTheirTable(int batchesUntilTheDrop) {
        var sound = new Orders(2, Orders.Keying.TEXT, 6, 2);
        Runnable tradeInSound =
                () -> mirror.batches.publish(List.of(), List.of(sound.next(mirror.batches, 10, 3, 5, 3)));
        mirror.batches.define(List.of(sound.table));
        tradeInSound.run();
        trade();
        mirror.objects.delete(mirror.batches
                .last()
                .tables()
                .getFirst()
                .segments()
                .getFirst()
                .file()
                .object());
        tradeInSound.run();
        assertThatThrownBy(mirror::round).isInstanceOf(MissingFileException.class);
        assertThat(lostTables.ids()).containsExactly(1);

        IntStream.range(0, batchesUntilTheDrop).forEach(_ -> tradeInSound.run());
        Position next = new Position(mirror.batches.last().through().value() + 1);
        mirror.batches.publish(List.of(new SchemaChange.Drop(next, 1)), List.of());
        tradeInSound.run();
        mirror.clock.sleep(Duration.ofMinutes(1));
        mirror.worker.step(Duty.COMPACT_CHANGES);
        mirror.round();

        assertThat(mirror.state().applied().position())
                .isEqualTo(mirror.batches.last().through());
        assertThat(sound.actual(mirror)).isEqualTo(sound.expected());
        assertThat(lostTables.ids()).isEmpty();
        assertThat(check()).isEmpty();
    }

    @Test
    void changesThatComeBackLeaveNoMarker() {
        trade();
        String object = mirror.batches.last().objects().getFirst();
        byte[] bytes = mirror.objects.get(object).orElseThrow();
        mirror.objects.delete(object);
        assertThatThrownBy(mirror::round).isInstanceOf(MissingFileException.class);
        assertThat(lostTables.stillLost()).containsExactly(1);

        mirror.objects.create(object, bytes);
        assertThat(lostTables.stillLost()).isEmpty();
        assertThatThrownBy(mirror::round).as("the retry that was under way").isInstanceOf(MissingFileException.class);
        mirror.round();

        assertThat(orders.actual(mirror)).isEqualTo(orders.expected());
        assertThat(lostTables.ids()).isEmpty();
    }

    @Test
    void aFencedCommitterTakesNothingForLost() {
        String object = firstFile();
        mirror.takeOver();
        mirror.objects.delete(object);

        assertThat(check()).isEmpty();
        assertThat(lostTables.ids()).isEmpty();
    }

    private List<String> check() {
        mirror.worker.step(Duty.CHECK_FILES);
        return mirror.worker.report().problems();
    }

    private String firstFile() {
        return mirror.state().table(1).files().firstEntry().getValue().file().object();
    }

    private void trade() {
        mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 1000, 200, 300, 100)));
    }
}
