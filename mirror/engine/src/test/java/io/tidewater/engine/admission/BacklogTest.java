package io.tidewater.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidewater.engine.Tenant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On a clock of its own, with queries whose threads compute whenever they have a place. */
class BacklogTest {
    private static final long MILLI = 1_000_000;
    private static final long TICK = 10 * MILLI;
    private static final long NO_TIMEOUT = 1_000_000;

    private final Set<Seat> blocked = new HashSet<>();
    private long now;
    private Backlog backlog = new Backlog(8, () -> now, blocked::contains);
    private final List<Query> open = new ArrayList<>();
    private long wastedNanos;

    private enum End {
        ANSWERED,
        REFUSED,
        TIMED_OUT
    }

    private final class Query {
        final Effort effort = new Effort();
        final long nanos;
        final long deadline;
        final Backlog.Entry entry;
        final List<Seat> seats;
        End end;
        long ended;
        long fetchedBytes;

        Query(String tenant, long millis, long expectedMillis, long timeoutMillis) {
            nanos = millis * MILLI;
            deadline = now + timeoutMillis * MILLI;
            effort.expect(expectedMillis * MILLI, true);
            var asker = new Tenant("portal", Map.of("app.tenant", tenant));
            entry = backlog.add(asker, effort, () -> fetchedBytes, now, deadline);
            seats = Stream.generate(() -> new Seat(asker, now)).limit(4).toList();
            seats.forEach(entry::add);
            open.add(this);
        }

        long placed() {
            return seats.stream()
                    .filter(seat -> !seat.isHeldBack && !blocked.contains(seat))
                    .count();
        }

        void end(End how) {
            end = how;
            ended = now;
            wastedNanos += how == End.ANSWERED ? 0 : effort.usedNanos();
            open.remove(this);
            entry.leave();
        }
    }

    private Query start(String tenant, long millis, long timeoutMillis) {
        return new Query(tenant, millis, millis, timeoutMillis);
    }

    private void pass(long millis) {
        for (long end = now + millis * MILLI; now < end; ) {
            assertThat(open.stream().mapToLong(Query::placed).sum()).isLessThanOrEqualTo(backlog.places());
            now += TICK;
            open.forEach(query -> query.effort.add(TICK * query.placed()));
            backlog.tick();
            for (Query query : List.copyOf(open)) {
                if (query.effort.usedNanos() >= query.nanos) {
                    query.end(End.ANSWERED);
                } else if (query.entry.isRefused()) {
                    query.end(End.REFUSED);
                } else if (now >= query.deadline) {
                    query.end(End.TIMED_OUT);
                }
            }
        }
    }

    private void leaveTwoCores() {
        backlog.leaveRoom(5 / 8.0, true);
        assertThat(backlog.places()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void underFiveTimesTooMuchTheCoresGoToQueriesThatEnd(long seed) {
        leaveTwoCores();
        var random = new Random(seed);
        List<Query> all = new ArrayList<>();
        for (int i = 0; i < 1000; i++) {
            long millis = (long) (100 * Math.pow(40, random.nextDouble()));
            all.add(new Query("t" + random.nextInt(20), millis, (long) (millis * random.nextDouble(0.7, 1.4)), 10_000));
            pass(random.nextInt(200));
        }
        pass(10_000);

        assertThat(wastedNanos).isLessThan(backlog.places() * now / 10);
        assertThat(all.stream().filter(query -> query.end == End.TIMED_OUT)).hasSizeLessThan(30);
        assertThat(all).filteredOn(query -> query.nanos < 150 * MILLI).allMatch(query -> query.end == End.ANSWERED);
    }

    @Test
    void equalQueriesEndOneAfterAnotherAndThoseWithoutAChanceAreRefusedAtOnce() {
        leaveTwoCores();
        List<Query> all =
                Stream.generate(() -> start("a", 6000, 10_000)).limit(9).toList();
        pass(10_000);

        assertThat(all.subList(0, 3)).map(query -> query.ended / MILLI).containsExactly(3000L, 6000L, 9000L);
        assertThat(all.subList(3, 9)).allMatch(query -> query.end == End.REFUSED && query.ended == TICK);
    }

    @Test
    void aQueryThatIsAloneIsNeverRefused() {
        leaveTwoCores();
        var overrated = new Query("a", 1000, 100_000, 2000);
        pass(1000);
        assertThat(overrated.end).isEqualTo(End.ANSWERED);
    }

    @Test
    void neitherAFloodOfCheaperQueriesNorOneTenantsQueueStarvesAnother() {
        leaveTwoCores();
        Query costly = start("a", 1000, NO_TIMEOUT);
        List<Query> flood =
                Stream.generate(() -> start("b", 200, NO_TIMEOUT)).limit(100).toList();
        Query later = start("c", 300, NO_TIMEOUT);
        pass(300);
        assertThat(later.end).isEqualTo(End.ANSWERED);
        for (int i = 0; (costly.end == null || flood.getFirst().end == null) && i < 300; i++) {
            var _ = start("t" + i, 200, NO_TIMEOUT);
            pass(100);
        }
        assertThat(costly.end).isEqualTo(End.ANSWERED);
        assertThat(flood.getFirst().end).isEqualTo(End.ANSWERED);
    }

    @Test
    void onlyAFewWaitForTheStoreAtOnceUnlessThatHangs() {
        leaveTwoCores();
        for (int i = 0; i < Backlog.MOST_FETCHERS; i++) {
            Query fetching = start("a", 100, NO_TIMEOUT);
            fetching.fetchedBytes = Backlog.FETCHER_BYTES;
            fetching.entry.noteFetching(1);
            fetching.seats.forEach(fetching.entry::remove);
            open.remove(fetching);
        }
        Query last = start("a", 500, NO_TIMEOUT);
        assertThat(last.placed()).as("while it finds all in the caches").isEqualTo(2);
        last.fetchedBytes = Backlog.FETCHER_BYTES;
        pass(10);
        assertThat(last.placed()).isZero();
        pass(Backlog.LONGEST_FETCH_NANOS / MILLI);
        assertThat(last.placed()).isEqualTo(2);
    }

    @Test
    void aThreadThatWaitsForAnotherLeavesItItsPlace() {
        leaveTwoCores();
        Query query = start("a", 1000, NO_TIMEOUT);
        blocked.addAll(query.seats.subList(0, 2));
        pass(10);
        assertThat(query.seats.subList(2, 4)).noneMatch(seat -> seat.isHeldBack);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "4, 0.6", "8, 1", "8, 0.6", "32, 0.8"})
    void onAFullMachineItGetsAnEighthAndNoMore(int cores, double coreOfEachThread) {
        backlog = new Backlog(cores, () -> now, blocked::contains);
        backlog.leaveRoom(1, true);
        List<Query> busy = List.of(start("a", 50_000, NO_TIMEOUT), start("b", 50_000, NO_TIMEOUT));
        while (now < 20_000 * MILLI) {
            now += TICK;
            busy.forEach(query -> query.effort.add((long) (TICK * coreOfEachThread * query.placed())));
            backlog.tick();
        }
        double used = busy.stream().mapToLong(query -> query.effort.usedNanos()).sum();
        assertThat(used / now).isCloseTo(cores / 8.0, withinPercentage(5));
    }

    @Test
    void itTakesWhatOthersLeaveButForAnEighth() {
        backlog.leaveRoom(0.25, true);
        assertThat(backlog.places()).isEqualTo(5);
        List<Query> busy = List.of(start("a", 100_000, NO_TIMEOUT), start("b", 100_000, NO_TIMEOUT));
        pass(250);
        backlog.leaveRoom(0.25 + 5 / 8.0, true);
        assertThat(backlog.places()).as("its own work does not count").isEqualTo(5);
        pass(250);
        backlog.leaveRoom(1, false);
        pass(10);
        assertThat(busy).allMatch(query -> query.placed() == 4);
    }
}
