package io.tidewater.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.engine.Tenant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On a clock that the test moves. Work is in milliseconds, where zero stands for a small query. */
class ScheduleTest {
    private static final long MILLI = 1_000_000;

    private final List<Seat> placed = new ArrayList<>();
    private Schedule schedule = new Schedule(2, 4, placed::add);
    private long now;

    @Test
    void aSmallQueryStartsAtOnceInThePlaceOfTheCostliestWhichThenGetsItBack() {
        Seat large = add("pool/a", 10);
        Seat largest = add("pool/a", 100);
        Seat small = add("pool/a", 0);
        assertThat(List.of(large, largest, small)).map(seat -> seat.hasPlace).containsExactly(true, false, true);

        schedule.remove(small, now);

        assertThat(largest.hasPlace).isTrue();
        assertThat(schedule.waiting()).isZero();
    }

    @Test
    void aQueryThatProvesLargeLeavesItsPlaceOnlyToACheaperOne() {
        var _ = add("pool/a", 2);
        Seat growing = add("pool/a", 2);
        Seat waiting = add("pool/a", 20);
        schedule.update(growing, 30 * MILLI, now);
        assertThat(growing.hasPlace).isTrue();

        schedule.update(growing, 40 * MILLI, now);

        assertThat(List.of(growing, waiting)).map(seat -> seat.hasPlace).containsExactly(false, true);
    }

    @Test
    void aTenantsFloodOfSmallQueriesGoesBehindAnothersLargerOne() {
        List<Seat> flood =
                IntStream.range(0, 100).mapToObj(_ -> add("pool/a", 0)).toList();
        Seat other = add("pool/b", 4);

        flood.subList(0, 3).forEach(seat -> schedule.remove(seat, now));

        assertThat(other.hasPlace).isTrue();
        assertThat(placed).hasSize(4 + 1 + 2);
    }

    @Test
    void aUserWithoutAPlaceIsLentOneThatNobodyTakesBeforeTheNextTick() {
        IntStream.range(0, 100).forEach(_ -> add("pool/a", 0));
        Seat analysis = add("ana/", 1000);
        assertThat(analysis.hasPlace).isFalse();

        schedule.tick(now, _ -> 0, _ -> false);
        assertThat(analysis.hasPlace).isTrue();
        var _ = add("pool/b", 0);
        assertThat(analysis.hasPlace).isTrue();
    }

    @Test
    void aQueryThatCannotStopLosesItsPlaceToSmallOnes() {
        List<Seat> stuck = IntStream.range(0, 4).mapToObj(_ -> add("pool/a", 0)).toList();
        Seat small = add("pool/a", 0);
        assertThat(small.hasPlace).isFalse();

        schedule.tick(now + 10 * MILLI, _ -> 10 * MILLI, _ -> false);

        assertThat(small.hasPlace).isTrue();
        assertThat(stuck).filteredOn(seat -> seat.hasPlace).hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void aBlockedThreadLeavesItsPlaceUntilItIsHeardOfAgain() {
        Seat blocked = add("pool/a", 100);
        Seat other = add("pool/a", 100);
        Seat waiting = add("pool/a", 100);

        schedule.tick(now, _ -> 0, blocked::equals);
        assertThat(List.of(blocked, waiting)).map(seat -> seat.hasPlace).containsExactly(false, true);
        schedule.remove(other, now);
        assertThat(blocked.hasPlace).isFalse();

        schedule.update(blocked, 100 * MILLI, now);
        assertThat(blocked.hasPlace).isTrue();
    }

    /** The model: a free place goes to the cheapest query of the tenant with the least work, and then to the oldest. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void oneUsersQueriesGoInTheModelsOrder(long seed) {
        var random = new Random(seed);
        schedule = new Schedule(1, 2, placed::add);
        List<Seat> present = new ArrayList<>();
        int compared = 0;
        for (int step = 0; step < 2000; step++) {
            if (present.size() < 2 || random.nextInt(40) > present.size()) {
                present.add(add("pool/" + random.nextInt(6), 1 << random.nextInt(8)));
                continue;
            }
            Seat done = present.stream().filter(seat -> seat.hasPlace).findAny().orElseThrow();
            present.remove(done);
            Map<Tenant, Long> work = new HashMap<>();
            present.forEach(seat -> work.merge(seat.tenant, seat.remainingNanos, Long::sum));
            Seat expected = present.stream()
                    .min(Comparator.<Seat>comparingInt(seat -> Seat.rankOf(work.get(seat.tenant)))
                            .thenComparingInt(Seat::rank)
                            .thenComparingLong(seat -> seat.arrivalNanos))
                    .orElseThrow();
            schedule.remove(done, now);
            assertThat(present).filteredOn(seat -> seat.hasPlace).containsExactly(expected);
            compared++;
        }
        assertThat(compared).isGreaterThan(500);
    }

    /** Small queries alone would fill the cores twice over. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void noCoreIdlesNoneIsOverbookedAndNobodyStarves(long seed) {
        var random = new Random(seed);
        int cores = 1 + random.nextInt(8);
        schedule = new Schedule(cores, 2 * cores, _ -> {});
        Map<Seat, Integer> left = new HashMap<>();
        List<Seat> present = new ArrayList<>();
        int ended = 0;
        for (int milli = 0; milli < 20_000; milli++, now += MILLI) {
            while (present.stream().filter(seat -> left.get(seat) == 0).count() < 4L * cores) {
                present.add(add("pool/" + random.nextInt(20), 0));
                left.put(present.getLast(), 0);
            }
            if (milli % 500 == 0 && milli < 15_000) {
                int work = 1 + random.nextInt(100);
                present.add(add(List.of("pool/1", "ana/", "ben/").get(random.nextInt(3)), work));
                left.put(present.getLast(), work + 1);
            }
            if (milli % 10 == 0) {
                schedule.tick(now, _ -> 0, _ -> false);
            }
            List<Seat> running = present.stream().filter(seat -> seat.hasPlace).toList();
            assertThat(running).hasSizeBetween(cores, 2 * cores + Math.max(1, cores / 4));
            assertThat(schedule.waiting()).isEqualTo(present.size() - running.size());
            for (Seat seat : running) {
                int work = left.remove(seat);
                if (work > 1) {
                    left.put(seat, work - 1);
                    schedule.update(seat, (work - 1) * MILLI, now);
                } else {
                    ended += work;
                    present.remove(seat);
                    schedule.remove(seat, now);
                }
            }
        }
        assertThat(ended).isEqualTo(30);
    }

    private Seat add(String tenant, long millis) {
        var seat = new Seat(new Tenant(tenant.replaceFirst("/.*", ""), Map.of("app.tenant", tenant)), now++);
        schedule.add(seat, millis == 0 ? MILLI / 4 : millis * MILLI, now);
        return seat;
    }
}
