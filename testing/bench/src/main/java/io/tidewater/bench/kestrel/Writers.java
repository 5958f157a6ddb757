package io.tidewater.bench.kestrel;

import io.tidewater.base.Environment;
import io.tidewater.bench.Cluster;
import io.tidewater.bench.Sql;
import io.tidewater.bench.Threads;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** Offers commits on a fixed schedule, whether or not the source keeps up. A commit that fails is not tried again. */
public final class Writers {
    private static final Duration RECONNECT_PAUSE = Duration.ofMillis(100);

    private static final Duration BETWEEN_LOGINS = Duration.ofMillis(5);

    private final Cluster cluster;
    private final Workload workload;
    private final Facts facts;
    private final Population population;
    private final OtherRows otherRows;
    private final Writer.Statements statements;
    private final RowClock clock;
    private final Ledger ledger;
    private final Set<Integer> unknown = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> errors = new ConcurrentHashMap<>();
    private final AtomicLong lastPosition = new AtomicLong();
    private final Threads threads;
    private final Dispatcher dispatcher;
    private final Threads dispatching;

    public Writers(
            Cluster cluster, Workload workload, Facts facts, Population population, Schedule schedule, RowClock clock) {
        this.clock = clock;
        this.cluster = cluster;
        this.workload = workload;
        this.facts = facts;
        this.population = population;
        otherRows = new OtherRows(workload);
        statements = new Writer.Statements(cluster.hasBuiltInSource());
        ledger = new Ledger(schedule, clock);
        dispatcher = new Dispatcher(ledger);
        dispatching = Threads.start("dispatcher", 1, _ -> dispatcher.run());
        threads = Threads.startVirtual("writer", workload.writers(cluster.hasBuiltInSource()), this::write);
    }

    /** How long after their start the last of them begins to log in. */
    public static Duration timeToLogIn(Cluster cluster, Workload workload) {
        return BETWEEN_LOGINS.multipliedBy(workload.writers(cluster.hasBuiltInSource()));
    }

    public Ledger ledger() {
        return ledger;
    }

    /** The tickets of commits that may or may not have committed. Whoever finds one removes it. */
    public Set<Integer> unknown() {
        return unknown;
    }

    /** How many commits failed, by SQLSTATE. */
    public Map<String, Long> errors() {
        return new TreeMap<>(errors);
    }

    public long lastPosition() {
        return lastPosition.get();
    }

    public void stop() {
        dispatcher.stop();
        dispatching.join();
        threads.join();
    }

    private void write(int index) {
        var random = new SplittableRandom(workload.seed() + index).split();
        // Logging in is costly, and all at once some would time out.
        Environment.SYSTEM.sleep(BETWEEN_LOGINS.multipliedBy(index));
        while (!dispatcher.isStopped()) {
            Connection source = null;
            try {
                source = cluster.source(Sql.impatient(workload.patience()));
                var writer = new Writer(source, facts, statements);
                for (OptionalInt ticket = dispatcher.take(); ticket.isPresent(); ticket = dispatcher.take()) {
                    offer(ticket.getAsInt(), writer, random);
                }
            } catch (SQLException e) {
                if (errors.merge(String.valueOf(e.getSQLState()), 1L, Long::sum) == 1) {
                    System.out.println("A writer got " + e.getSQLState() + ": " + e.getMessage());
                }
                Environment.SYSTEM.sleep(RECONNECT_PAUSE);
            } finally {
                Sql.abandon(source);
            }
        }
    }

    private void offer(int ticket, Writer writer, RandomGenerator random) throws SQLException {
        Commit commit = population.next(random, clock.at(ledger.due(ticket)));
        ledger.offer(ticket, commit);
        try {
            Optional<OtherRows.Write> other = otherRows.of(commit);
            if (other.isPresent()) {
                writer.writeOtherRows(other.get());
            }
            long position = writer.send(commit);
            ledger.acknowledge(ticket, position);
            lastPosition.accumulateAndGet(position, Math::max);
            population.settle(commit, true);
        } catch (SQLException e) {
            // Only these say that the source turned the transaction down.
            if (Set.of("53000", "40P01", "25006").contains(String.valueOf(e.getSQLState()))) {
                population.settle(commit, false);
            } else {
                unknown.add(ticket);
            }
            throw e;
        }
    }
}
