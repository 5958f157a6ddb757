package io.tidewater.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.work.Limits;
import io.tidewater.bench.kestrel.Commit;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.LivedInHistory;
import io.tidewater.bench.kestrel.Tenants;
import io.tidewater.table.metalog.Segment.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;

class LivedInHistoryTest {
    private static final long MINUTE = 60_000_000;

    @Test
    void aThirdIsAmendedSomeOfItLateAndNoTwoCommitsShareATime() {
        LivedInHistory history = history(10_000_000);
        int count = history.shipments();
        List<Commit> changes = IntStream.range(0, count)
                .mapToObj(history::change)
                .filter(Objects::nonNull)
                .toList();
        assertThat(changes.stream()
                        .filter(change -> change.kind() == Commit.Kind.AMEND)
                        .count())
                .isBetween(count * 30L / 100, count * 36L / 100);
        assertThat(changes.stream()
                        .filter(change -> change.time() > history.bookedAt(change.shipment()) + 60 * MINUTE)
                        .count())
                .isGreaterThan(count / 100);
        assertThat(changes)
                .allMatch(change ->
                        change.time() > history.bookedAt(change.shipment()) && change.time() < LivedInHistory.END);
        assertThat(LongStream.concat(
                                IntStream.range(0, count).mapToLong(history::bookedAt),
                                changes.stream().mapToLong(Commit::time))
                        .distinct()
                        .count())
                .isEqualTo(count + changes.size());
    }

    @Test
    void theFullSizeEndsAtThePeakAndItsRunsCoverItOnce() {
        LivedInHistory history = history(20_000_000_000L);
        assertThat(history.bookingsIn(Duration.ofSeconds(1))).isBetween(16_250, 16_500);
        assertThat(LivedInHistory.END - history.bookedAt(history.shipments() - 16_250 * 900))
                .isBetween(14 * MINUTE, 15 * MINUTE);
        List<PlannedRun> runs = PlannedRun.layOut(history, Limits.forHeap(8L << 30, 1));
        for (ShipmentTable table : ShipmentTable.values()) {
            for (Kind kind : Kind.values()) {
                int covered = 0;
                for (PlannedRun run : runs) {
                    if (run.table() == table && run.kind() == kind) {
                        assertThat(run.from()).isEqualTo(covered);
                        covered = run.to();
                    }
                }
                assertThat(covered).isEqualTo(history.shipments());
            }
        }
    }

    @Test
    void aModelsTenantsBookAsMuchAsAtFullSizeAndAsRecently() {
        var tenants = new Tenants(128);
        Facts full = new HistoryName(2_000_000_000L, 7).facts();
        Facts model = new HistoryName(2_000_000_000L, 7, tenants).facts();
        for (long since : List.of(0L, LivedInHistory.END - 10 * MINUTE)) {
            for (IntPredicate chosen : List.<IntPredicate>of(
                    customer -> customer == tenants.customer(0),
                    customer -> customer > 1000 && (customer - tenants.customer(0)) % tenants.every() == 0)) {
                assertThat(bookings(model, since, chosen))
                        .isCloseTo(bookings(full, since, chosen), Percentage.withPercentage(5));
            }
        }
    }

    private static long bookings(Facts facts, long since, IntPredicate customers) {
        return IntStream.range(0, facts.startShipments())
                .filter(shipment -> facts.historicTime(shipment) >= since && customers.test(facts.customer(shipment)))
                .count();
    }

    private static LivedInHistory history(long rows) {
        return new HistoryName(rows, 7).facts().livedIn().orElseThrow();
    }
}
