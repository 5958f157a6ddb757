package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.FaultyStore.Fault;
import io.tidewater.testkit.FaultyStore.Verb;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChainTest {
    private static final byte[] PAYLOAD = {7};

    private final Environment environment = new SeededEnvironment(1);
    private final UUID mirror = environment.newId();
    private final MemoryStore store = new MemoryStore();
    private final FaultyStore faulty = new FaultyStore(store);
    private final Chain healthy = new Chain(store, environment, "log", mirror);
    private final Chain troubled = new Chain(faulty, environment, "log", mirror);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 1000, 1001, 1002, 2001, 2002, 7777})
    void findsTheHeadAndReadsEveryEntry(int length) {
        assertThat(healthy.head()).isEmpty();
        append(takeOver(healthy, 1), length - 1);
        assertThat(troubled.head().orElseThrow().slot().value()).isEqualTo(length);
        assertThat(troubled.read(new LogSlot(1), 10_000)).hasSize(length);
    }

    @Test
    void aHigherEpochFencesTheWriterForGood() {
        ChainWriter old = takeOver(healthy, 1);
        takeOver(healthy, 2);
        assertThatThrownBy(() -> old.append(PAYLOAD)).isInstanceOf(FencedException.class);
        assertThatThrownBy(() -> old.append(PAYLOAD)).isInstanceOf(FencedException.class);
        assertThatThrownBy(() -> takeOver(healthy, 2)).isInstanceOf(FencedException.class);
        assertThat(healthy.read(new LogSlot(1), 10))
                .extracting(each -> each.epoch().value())
                .containsExactly(1L, 2L);
    }

    @Test
    void aStaleWriterOverwritesNothingThoughTheStoreIgnoresTheCondition() {
        ChainWriter old = takeOver(troubled, 1);
        Entry fence = takeOver(healthy, 2).last();
        faulty.follow((verb, key) -> {
            if (verb == FaultyStore.Verb.CREATE) {
                store.delete(key);
            }
            return FaultyStore.Fault.NONE;
        });

        assertThatThrownBy(() -> old.append(PAYLOAD)).isInstanceOf(FencedException.class);

        assertThat(healthy.head().orElseThrow().id()).isEqualTo(fence.id());
    }

    @Test
    void keysOfOtherProgramsArePassedOver() {
        for (String folder : List.of("log/", "floors/log/", "pins/log/", "pins/log/reader/")) {
            List.of("", ".keep", "x_$folder$").forEach(name -> store.create(folder + name, new byte[0]));
        }
        append(takeOver(healthy, 1), 1500);
        cleanBelow(10);

        assertThat(troubled.floor().value()).isEqualTo(10);
        assertThat(troubled.head().orElseThrow().slot().value()).isEqualTo(1501);
        assertThat(store.keys()).filteredOn(key -> key.endsWith(".keep")).hasSize(4);
    }

    /** The second case is a restore that one more entry overtook. */
    @ParameterizedTest
    @ValueSource(ints = {5, 4})
    void nobodyWritesPastTheHoleThatARestoreLeaves(int lost) {
        ChainWriter writer = takeOver(troubled, 1);
        append(writer, 4);
        String key = "log/" + Chain.padded(lost);
        byte[] bytes = store.get(key).orElseThrow();
        store.delete(key);

        assertThatThrownBy(() -> healthy.takeOver(Optional.of(writer.last()), new Epoch(2), PAYLOAD))
                .hasMessageContaining("gone back");
        faulty.follow((verb, _) -> {
            assertThat(verb != Verb.CREATE || store.get(key).isPresent()).isTrue();
            writer.trouble().filter(trouble -> trouble.contains("gone back")).ifPresent(_ -> store.create(key, bytes));
            return Fault.NONE;
        });
        assertThat(writer.append(PAYLOAD).slot().value()).isEqualTo(6);
    }

    @Test
    void aWriterWhoseEntryARivalHasOverwrittenIsFenced() {
        ChainWriter old = takeOver(healthy, 1);
        ChainWriter usurper = takeOver(troubled, 2);
        store.delete("log/" + Chain.padded(2));
        Entry late = old.append(PAYLOAD);
        faulty.follow((_, _) -> {
            assertThat(usurper.trouble()).as("a wait for the bucket").isEmpty();
            return Fault.NONE;
        });

        assertThatThrownBy(() -> usurper.append(PAYLOAD)).isInstanceOf(FencedException.class);
        assertThat(takeOver(healthy, 2).last().predecessor()).isEqualTo(late.id());
    }

    @Test
    @KnownBug(value = "One GET proves the floor, so no marker may go", failsWith = "the markers")
    void oldMarkersOfTheFloorAreDeleted() {
        ChainWriter writer = takeOver(healthy, 1);
        for (int slot = 2; slot <= 200; slot++) {
            append(writer, 1);
            cleanBelow(slot);
        }
        assertThat(store.keys().stream()
                        .filter(key -> key.startsWith("floors/"))
                        .count())
                .as("the markers")
                .isLessThan(100);
    }

    @Test
    void aLostReplyIsNotTakenForARival() {
        ChainWriter writer = takeOver(troubled, 1);
        faulty.once(Verb.CREATE, "log/", () -> {}, Fault.REPLY_LOST);
        Entry entry = writer.append(PAYLOAD);
        assertThat(healthy.head().orElseThrow().id()).isEqualTo(entry.id());
    }

    @Test
    void aRivalIsNotTakenForALostReply() {
        ChainWriter writer = takeOver(troubled, 1);
        faulty.once(Verb.CREATE, "log/", () -> takeOver(healthy, 2), Fault.REPLY_LOST);
        assertThatThrownBy(() -> writer.append(PAYLOAD)).isInstanceOf(FencedException.class);
    }

    @Test
    void aCreateThatLandsAfterCleanupIsNeverRead() {
        ChainWriter writer = takeOver(troubled, 1);
        faulty.once(Verb.CREATE, "log/", () -> {}, Fault.LATE);
        append(writer, 4);
        cleanBelow(4);
        faulty.deliverLate(0);
        assertThatThrownBy(() -> healthy.read(new LogSlot(2), 10)).isInstanceOf(BelowFloorException.class);
        assertThat(healthy.head().orElseThrow().slot().value()).isEqualTo(5);
        assertThat(healthy.deleteBelowFloor()).isEqualTo(1);
    }

    @Test
    void aWriterThatRecreatesACleanedSlotDoesNotBelieveItWon() {
        ChainWriter stale = takeOver(troubled, 1);
        faulty.once(
                Verb.CREATE,
                "log/",
                () -> {
                    append(takeOver(healthy, 2), 3);
                    cleanBelow(4);
                },
                Fault.NONE);
        assertThatThrownBy(() -> stale.append(PAYLOAD)).isInstanceOf(FencedException.class);
    }

    @Test
    void aStalledReaderDoesNotTakeACleanedSlotForTheHead() {
        ChainWriter writer = takeOver(healthy, 1);
        Entry seen = troubled.head().orElseThrow();
        faulty.once(
                Verb.GET,
                "log/",
                () -> {
                    append(writer, 4);
                    cleanBelow(4);
                },
                Fault.NONE);
        assertThatThrownBy(() -> troubled.readAfter(seen, 10)).isInstanceOf(BelowFloorException.class);
    }

    @Test
    void cleanupEndsThePinsOfEarlierReleases() {
        store.create("pins/log/reader/lock/%s-%s".formatted(Chain.padded(2), Chain.padded(129)), new byte[0]);
        append(takeOver(healthy, 1), 9);

        cleanBelow(8);

        assertThat(healthy.peek(new LogSlot(2))).isEmpty();
        assertThat(store.keys()).noneMatch(key -> key.startsWith("pins/"));
    }

    @Test
    void theFloorNeverFalls() {
        append(takeOver(healthy, 1), 9);
        faulty.once(Verb.CREATE, "floors/", () -> healthy.raiseFloor(new LogSlot(8)), Fault.NONE);
        troubled.raiseFloor(new LogSlot(3));
        assertThat(new Chain(store, environment, "log", mirror).floor().value()).isEqualTo(8);
    }

    @Test
    void everyDamagedByteIsDetected() {
        takeOver(healthy, 1);
        String key = store.keys().getFirst();
        for (int offset = 0; offset < store.get(key).orElseThrow().length; offset++) {
            store.damage(key, offset);
            assertThatThrownBy(() -> healthy.peek(new LogSlot(1))).isInstanceOf(DamagedLogException.class);
            store.damage(key, offset);
        }
    }

    @Test
    void anotherMirrorsBucketIsRefused() {
        takeOver(healthy, 1);
        assertThatThrownBy(() -> new Chain(store, environment, "log", environment.newId()).head())
                .isInstanceOf(UserError.class)
                .hasMessageContaining("another bucket");
    }

    private static ChainWriter takeOver(Chain chain, long epoch) {
        return chain.takeOver(chain.head(), new Epoch(epoch), PAYLOAD).orElseThrow();
    }

    private static void append(ChainWriter writer, int count) {
        IntStream.range(0, count).forEach(_ -> writer.append(PAYLOAD));
    }

    private void cleanBelow(long slot) {
        healthy.raiseFloor(new LogSlot(slot));
        healthy.deleteBelowFloor();
    }
}
