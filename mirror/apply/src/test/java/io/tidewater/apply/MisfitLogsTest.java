package io.tidewater.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.work.Limits;
import io.tidewater.base.Position;
import io.tidewater.log.Chain;
import io.tidewater.log.Entry;
import io.tidewater.log.LogSlot;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.LogFit;
import io.tidewater.table.state.VersionReader;
import io.tidewater.testkit.FaultyStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A bucket whose prefixes were copied at different times. */
class MisfitLogsTest {
    private static final Limits LIMITS = new Limits(1, 1 << 20, 1, 100_000, 10_000, 3, 64 << 20, 100, 4, 512);

    enum Loss {
        END_OF_METALOG,
        UNCOMPACTED_BATCH,
        DAMAGED_BATCH,
        OVERWRITTEN_BATCH,
        CHECKPOINT,
        VERSION
    }

    private final Orders orders = new Orders(1, Orders.Keying.TEXT, 6, 1);
    private final TestMirror mirror = new TestMirror(LIMITS, Duration.ofDays(1));

    @BeforeEach
    void fill() {
        mirror.batches.define(List.of(orders.table));
        for (int round = 0; round < 3; round++) {
            trade(orders);
            mirror.round();
        }
    }

    @ParameterizedTest
    @EnumSource
    void theTablesBeginAgainAtAFoundation(Loss loss) {
        mirror.takeOver()
                .commit(_ -> List.of(new Change.IndexDefined(1, new IndexDefinition(1, 2, List.of(1, 2), true, 0))));
        mirror.restart();
        assertThat(misfit()).isEmpty();
        lose(loss);
        assertThat(misfit()).isPresent();

        mirror.batches.found(mirror.batches.lastSlot().next(), orders.table);
        assertThat(misfit()).as("while apply has yet to follow").isEmpty();
        mirror.restart();
        mirror.round();
        mirror.round();

        assertThat(mirror.state().table(1).copying()).isTrue();
        assertThat(mirror.state().table(1).files()).isEmpty();
        assertThat(mirror.state().table(1).indexes()).hasSize(loss == Loss.CHECKPOINT || loss == Loss.VERSION ? 0 : 1);
        var copy = new Orders(2, Orders.Keying.TEXT, 6, 2);
        mirror.batches.publish(
                List.of(new SchemaChange.Drop(
                        new Position(mirror.batches.last().through().value() + 1), 1)),
                List.of());
        mirror.batches.define(List.of(copy.table));
        trade(copy);
        mirror.round();
        mirror.round();
        assertThat(copy.actual(mirror)).isEqualTo(copy.expected());
        assertThat(mirror.worker.report().problems()).isEmpty();
        assertThat(misfit()).isEmpty();
    }

    @Test
    void aReaderThatFollowsTheOldVersionsLoadsTheNewOnes() {
        var reader = new VersionReader(mirror.clock, mirror.objects, Batches.MIRROR);
        reader.poll();

        mirror.batches.found(mirror.batches.lastSlot().next(), orders.table);
        mirror.round();

        assertThat(reader.poll().table(1).copying()).isTrue();
    }

    @Test
    void aLostCheckpointIsLeftToACommitterThatRuns() {
        lose(Loss.CHECKPOINT);
        var beside = new FaultyStore(mirror.objects, (_, key) -> {
            if (key.equals("versions/")) {
                mirror.worker.step(Duty.LEAD);
            }
            return FaultyStore.Fault.NONE;
        });
        var fit = new LogFit(mirror.clock, beside, Batches.MIRROR);

        assertThat(fit.misfit()).isEmpty();
    }

    @Test
    void aGapIsFoundThoughTheCommitterMergesUpToItMeanwhile() {
        lose(Loss.UNCOMPACTED_BATCH);
        LogSlot before = mirror.state().compacted().batch();
        var listings = new AtomicInteger();
        var beside = new FaultyStore(mirror.objects, (_, key) -> {
            if (key.equals("metalog/") && listings.getAndIncrement() == 0) {
                mirror.round();
            }
            return FaultyStore.Fault.NONE;
        });

        assertThat(new LogFit(mirror.clock, beside, Batches.MIRROR).misfit()).isPresent();
        assertThat(mirror.state().compacted().batch()).isEqualTo(before.next());
    }

    private void lose(Loss loss) {
        switch (loss) {
            case END_OF_METALOG -> delete("metalog", mirror.batches.lastSlot());
            case UNCOMPACTED_BATCH -> {
                trade(orders);
                trade(orders);
                trade(orders);
                delete("metalog", mirror.batches.lastSlot().previous());
            }
            case DAMAGED_BATCH, OVERWRITTEN_BATCH -> {
                IntStream.range(0, 4).forEach(_ -> trade(orders));
                LogSlot slot = mirror.batches.lastSlot().previous();
                Chain metalog = Metalog.chain(mirror.objects, mirror.clock, Batches.MIRROR);
                Entry before = metalog.peek(slot.previous()).orElseThrow();
                delete("metalog", slot);
                if (loss == Loss.DAMAGED_BATCH) {
                    mirror.objects.create("metalog/%020d".formatted(slot.value()), new byte[200]);
                } else {
                    byte[] fence =
                            MetalogEntry.decode(before.payload()).repeated().encode();
                    assertThat(metalog.takeOver(
                                    Optional.of(before), before.epoch().next(), fence))
                            .isPresent();
                }
            }
            case CHECKPOINT -> mirror.state().checkpoint().objects().forEach(mirror.objects::delete);
            case VERSION -> delete("versions", mirror.state().version().previous());
        }
    }

    private void delete(String log, LogSlot slot) {
        mirror.objects.delete("%s/%020d".formatted(log, slot.value()));
    }

    private Optional<LogFit.Misfit> misfit() {
        return new LogFit(mirror.clock, mirror.objects, Batches.MIRROR).misfit();
    }

    private void trade(Orders table) {
        mirror.batches.publish(List.of(), List.of(table.next(mirror.batches, 100, 20, 30, 10)));
    }
}
