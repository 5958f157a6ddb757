package io.tidewater.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.pgsql.PgException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's pool and its hidden queue, millisecond by millisecond. Its queries wait for something other than this node's cores. */
class FullPoolsTest {
    private static final double MOST_PER_MILLI = 1.25;
    private static final int PANELS = 9;
    private static final int SLOW_MILLIS = 8000;

    private static final class Connection {
        FullPools.Member member;
        FullPools.Hold hold;
        boolean isSlow;
        boolean isRefusedByOwner;
        long servedAt;
        long until;
    }

    private long now;
    private final FullPools pools = new FullPools(() -> now * 1_000_000);
    private final Queue<Long> due = new ArrayDeque<>();
    private final Deque<Connection> idle = new ArrayDeque<>();
    private final List<Connection> taken = new ArrayList<>();
    private Random random;
    private int roundTrip = 4;
    /** With 1, owners refuse a query that finds 32 waiting. With less, one refuses this share of all. That costs a fifth of an answer. */
    private double strictShare;

    private double refusingUntil;
    private long refusedByOwners;
    /** Of each 100 ms, the client leaves answers unread for so long. */
    private int clientsPause;

    private double slowShare;
    private double servedUntil;
    private long answered;
    private long refused;
    private long slowAnswered;
    private long cut;
    private long longestWait;

    private void start(long seed, int connections) {
        random = new Random(seed);
        for (int i = 0; i < connections; i++) {
            idle.add(new Connection());
        }
        // Another pool of the same user, which rests.
        for (int i = 0; i < 32; i++) {
            var _ = pools.join("portal");
        }
    }

    /** @param load with infinity, each connection asks again at once */
    private void offer(double load, int seconds) {
        answered = refused = refusedByOwners = slowAnswered = cut = longestWait = 0;
        for (long end = now + 1000L * seconds; now < end; now++) {
            if (Double.isInfinite(load)
                    ? due.size() < idle.size()
                    : random.nextDouble() < load * MOST_PER_MILLI / PANELS) {
                for (int i = 0; i < (Double.isInfinite(load) ? idle.size() : PANELS); i++) {
                    due.add(now);
                }
            }
            List.copyOf(taken).forEach(this::advance);
            while (!idle.isEmpty() && !due.isEmpty()) {
                longestWait = Math.max(longestWait, now - due.remove());
                send(idle.pop());
            }
            if (now % FullPools.WINDOW.toMillis() == 0) {
                pools.pass(Duration.ofMillis(500));
            }
        }
    }

    private void send(Connection connection) {
        taken.add(connection);
        connection.member = connection.member == null ? pools.join("portal") : connection.member;
        connection.hold = connection.member.begin(Traffic.POOLED).orElse(null);
        connection.isSlow = random.nextDouble() < slowShare;
        connection.isRefusedByOwner = strictShare > 0
                && random.nextDouble() < strictShare
                && (strictShare < 1 || waitingAtOwners() > Overload.MOST_WAITING);
        if (connection.hold == null) {
            refused++;
            connection.until = now + roundTrip;
        } else if (connection.isRefusedByOwner) {
            servedUntil += 0.2 / MOST_PER_MILLI;
            // It passes the queue, but not the other refusals.
            refusingUntil = Math.max(refusingUntil, (double) now) + 0.2 / MOST_PER_MILLI;
            connection.until = (long) refusingUntil + roundTrip;
        } else if (connection.isSlow) {
            connection.until = now + SLOW_MILLIS;
        } else {
            servedUntil = Math.max(servedUntil, (double) now) + 1 / MOST_PER_MILLI;
            connection.servedAt = (long) servedUntil;
            connection.until = connection.servedAt + random.nextInt(1, 30);
        }
    }

    private long waitingAtOwners() {
        return taken.stream().filter(connection -> connection.servedAt > now).count();
    }

    private void advance(Connection connection) {
        if (connection.hold == null) {
            if (now >= connection.until) {
                taken.remove(connection);
                idle.push(connection);
            }
            return;
        }
        try {
            connection.hold.check();
            if (now < connection.until) {
                return;
            }
            if (connection.isRefusedByOwner) {
                connection.hold.noteRefusal();
                refusedByOwners++;
            } else {
                answered++;
                slowAnswered += connection.isSlow ? 1 : 0;
            }
        } catch (PgException _) {
            cut++;
        }
        connection.hold.end();
        connection.hold = null;
        connection.until = now + roundTrip + (now % 100 < clientsPause ? clientsPause - now % 100 : 0);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void threeTimesTooMuchLeavesNoQueueInTheClient(long seed) {
        start(seed, 128);
        offer(0.7, 20);
        assertThat(refused + cut).isZero();
        offer(3, 15);
        offer(3, 30);
        assertThat((double) answered).isGreaterThan(0.9 * MOST_PER_MILLI * 30_000);
        assertThat(longestWait).isLessThan(100);
        offer(0.5, 5);
        offer(0.5, 20);
        assertThat(refused + cut).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void queriesThatOwnersWouldRefuseAreRefusedBeforeTheyCostAnything(long seed) {
        start(seed, 128);
        strictShare = 1;
        offer(0.5, 20);

        offer(3, 5);
        offer(3, 30);

        assertThat((double) answered).isGreaterThan(0.95 * MOST_PER_MILLI * 30_000);
        assertThat(refusedByOwners).isLessThan(refused / 8);
        assertThat(longestWait).isLessThan(100);

        offer(0.5, 5);
        offer(0.5, 20);
        assertThat(refused + cut).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void sixTimesTooMuchLeavesNoQueueEither(long seed) {
        start(seed, 128);
        strictShare = 1;
        offer(0.5, 20);

        offer(6, 5);
        offer(6, 30);

        assertThat((double) answered).isGreaterThan(0.9 * MOST_PER_MILLI * 30_000);
        assertThat(longestWait).isLessThan(100);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aFullPoolIsNoticedAlthoughItsClientPauses(long seed) {
        start(seed, 128);
        clientsPause = 45;
        offer(0.5, 20);
        assertThat(refused + cut).isZero();

        offer(3, 15);
        offer(3, 10);

        assertThat(longestWait).isLessThan(200);
    }

    @Test
    void aStatementIsRefusedUnreadOrNotAtAll() {
        start(1, 128);
        offer(3, 10);
        FullPools.Member member = pools.join("portal");
        var reads = new AtomicInteger();
        int refusals = 0;

        for (int i = 0; i < 20; i++) {
            offer(3, 1);
            try {
                var _ = member.read(reads::incrementAndGet);
            } catch (PgException _) {
                refusals++;
                continue;
            }
            offer(3, 1);
            member.begin(Traffic.POOLED).orElseThrow().end();
        }

        assertThat(refusals).isPositive().isEqualTo(20 - reads.get());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void oneOwnersRefusalsTurnAwayNoOthersTenants(long seed) {
        start(seed, 128);
        strictShare = 1 / 8.0;
        offer(0.9, 60);
        assertThat(refusedByOwners).isPositive();
        assertThat(refused + cut).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void slowQueriesThatWouldFillThePoolMakeRoomForTheOthers(long seed) {
        start(seed, 128);
        slowShare = 0.005;
        offer(0.5, 30);
        assertThat(refused + cut).as("while there is room").isZero();
        slowShare = 0.05;
        offer(0.5, 15);
        offer(0.5, 30);
        assertThat(refused).isLessThan(answered / 100);
        assertThat(longestWait).isLessThan(100);
        assertThat(slowAnswered).isGreaterThan(100);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aStallIsWorkedOff(long seed) {
        start(seed, 128);
        offer(0.2, 10);
        servedUntil = 15_000;
        offer(0.2, 20);
        assertThat(refused + cut).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void clientsWhoAskAgainAtOnceAreSoonLeftToWait(long seed) {
        start(seed, 128);
        roundTrip = 1;
        offer(Double.POSITIVE_INFINITY, 20);
        offer(Double.POSITIVE_INFINITY, 20);
        assertThat(refused + cut).isZero();
    }
}
