package io.tidewater.bench.dashboard;

import io.tidewater.bench.Cluster;
import io.tidewater.bench.Sql;
import io.tidewater.bench.Threads;
import io.tidewater.bench.dashboard.Analysts.Read;
import io.tidewater.bench.kestrel.Micros;
import io.tidewater.bench.kestrel.RowClock;
import io.tidewater.bench.kestrel.Workload;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Each analyst has one connection and refreshes five panels every five seconds, one each second, whether or not answers keep up. */
public final class LocalCrowd implements Crowd {
    private static final int ATTEMPTS = 4;
    /** Logging in is costly, and with thousands at once some would time out. */
    private static final int LOGINS_AT_ONCE = 32;
    /** Up to this many get the system's threads, where they do not wait behind the writers for a carrier. */
    private static final int FEW = 1000;

    private final Cluster cluster;
    private final Workload workload;
    private final IntSupplier booked;
    private final Readings readings;
    private final Set<String> errorsShown = ConcurrentHashMap.newKeySet();
    private final List<Analyst> waiting = new ArrayList<>();
    private final List<Threads> threads = new ArrayList<>();
    private int count;
    private volatile boolean stopped;

    /** @param booked how many shipments have been booked so far */
    public LocalCrowd(Cluster cluster, Workload workload, IntSupplier booked, Readings readings) {
        this.cluster = cluster;
        this.workload = workload;
        this.booked = booked;
        this.readings = readings;
    }

    @Override
    public void connect(int first, int end) {
        List<Analyst> added = IntStream.range(first, end).mapToObj(Analyst::new).toList();
        Threads.forEach(
                "login", LOGINS_AT_ONCE, added.size(), index -> added.get(index).connection());
        waiting.addAll(added);
    }

    @Override
    public void begin(long start, RowClock clock) {
        List<Analyst> added = List.copyOf(waiting);
        waiting.clear();
        count += added.size();
        Threads.Task refresh = index -> added.get(index).refreshFrom(start, clock);
        threads.add(
                count <= FEW
                        ? Threads.start("analyst", added.size(), refresh)
                        : Threads.startVirtual("analyst", added.size(), refresh));
    }

    @Override
    public void stop() {
        stopped = true;
        threads.forEach(Threads::join);
    }

    private final class Analyst {
        private final RandomGenerator random;
        private int preferredNode;
        private long movedAt = Long.MIN_VALUE;
        private @Nullable Connection live;

        Analyst(int number) {
            random = new SplittableRandom(workload.seed() - number - 1).split();
            preferredNode = number;
        }

        void refreshFrom(long start, RowClock clock) {
            long due = start + random.nextLong(Micros.SECOND);
            int turn = random.nextInt(Question.PANELS);
            for (; !stopped; turn++, due += Micros.SECOND) {
                Micros.sleepUntil(due);
                int panel = turn % Question.PANELS + 1;
                // A late panel still asks about the last 10 s, and not about all the time since it was due as well.
                long asked = clock.at(Micros.now());
                OptionalLong position = ask(Question.draw(panel, asked, workload, booked.getAsInt(), random), panel);
                readings.record(new Read(panel, due, Micros.now(), position, due < movedAt));
            }
            // One that has fallen behind still owes these. They have waited this long at least, and have seen nothing.
            for (long now = Micros.now(); due < now; turn++, due += Micros.SECOND) {
                readings.record(new Read(turn % Question.PANELS + 1, due, now, OptionalLong.of(0), due < movedAt));
            }
            Sql.abandon(live);
        }

        private OptionalLong ask(Question question, int panel) {
            for (int attempt = 0; attempt < (stopped ? 1 : ATTEMPTS); attempt++) {
                try {
                    return OptionalLong.of(readings.ask(connection(), question, panel));
                } catch (SQLException e) {
                    if (errorsShown.add(String.valueOf(e.getSQLState()))) {
                        System.out.println("An analyst got " + e.getSQLState() + ": " + e.getMessage());
                    }
                    Sql.abandon(live);
                    live = null;
                    preferredNode++;
                    movedAt = Micros.now();
                }
            }
            return OptionalLong.empty();
        }

        private Connection connection() throws SQLException {
            if (live == null) {
                live = cluster.mirror(
                        "live", preferredNode, Sql.impatient(workload.patience().multipliedBy(2)));
            }
            return live;
        }
    }
}
