package io.tidewater.chaos.client;

import io.tidewater.base.ClusterStatus;
import io.tidewater.base.Environment;
import io.tidewater.base.Role;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.chaos.history.Event;
import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.Session;
import io.tidewater.chaos.history.Event.Transaction;
import io.tidewater.chaos.history.Probe;
import io.tidewater.chaos.history.Recorder;
import io.tidewater.chaos.history.Table;
import io.tidewater.objects.S3ObjectStore;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The clients' side of a run: makes the tables, runs the traffic, waits for recovery, and reads how it all ended. Each further source has one of its own. */
public final class Exercise {
    /** A healed cluster that has not recovered by then is wedged. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final Duration POLL = Duration.ofMillis(200);

    private final Endpoints endpoints;
    private final Recorder recorder;
    private final Traffic traffic;
    private final List<Exercise> further = new ArrayList<>();

    private Exercise(Endpoints endpoints, Recorder recorder, Traffic.Load load) {
        this.endpoints = endpoints;
        this.recorder = recorder;
        traffic = new Traffic(endpoints, recorder, load);
    }

    /** @param faultsRecorded false if faults come from outside */
    public static Exercise start(Endpoints endpoints, Recorder recorder, Traffic.Load load, boolean faultsRecorded)
            throws SQLException {
        boolean builtIn = endpoints.hasBuiltInSource();
        OptionalLong bound = builtIn ? endpoints.config().get(Settings.SOURCE_MAX_BACKLOG) : OptionalLong.empty();
        recorder.add(new Event.Setup(load.seed(), builtIn, faultsRecorded, bound));
        var exercise = new Exercise(endpoints, recorder, load);
        exercise.prepare(load.giantRows());
        for (Endpoints source : endpoints.further()) {
            exercise.further.add(start(
                    source,
                    recorder.of(source.sourceName()),
                    load.withSeed(load.seed() + 1 + exercise.further.size()),
                    faultsRecorded));
        }
        exercise.traffic.start();
        return exercise;
    }

    public Traffic traffic() {
        return traffic;
    }

    private void prepare(long giantRows) throws SQLException {
        try (var source = new Link(PATIENCE, endpoints::source)) {
            for (Table table : Table.values()) {
                source.run(
                        "CREATE TABLE %s (id bigint PRIMARY KEY, txn bigint NOT NULL, amount bigint NOT NULL, note bytea)"
                                .formatted(table.sqlName()));
            }
        }
        try (Writer writer = traffic.writer(PATIENCE)) {
            Transaction opening = writer.send(TransactionPlan.opening(giantRows), () -> {})
                    .filter(Transaction::acknowledged)
                    .orElseThrow(() -> new UserError("The source refused the first transaction. " + problems()));
            if (!onEveryNode(List.of(Session.LIVE, Session.APPLIED), analyst -> analyst.sees(opening.id()))) {
                throw new UserError("The first transaction did not reach the mirror. " + problems());
            }
        }
    }

    /**
     * Waits until status is healthy and a commit that begins after this call is in {@code live} on every query node.
     *
     * @param revive starts the nodes that have stopped, and names them
     * @return whether that happened in time
     */
    public boolean recover(Supplier<List<String>> revive) {
        long start = recorder.now();
        List<String> failures = new ArrayList<>();
        Optional<String> wedge =
                awaitRecovery(() -> revive.get().forEach(node -> failures.add(node + " had stopped by itself.")));
        wedge.ifPresent(failures::add);
        recorder.add(new Event.Recovery(start, recorder.now(), failures));
        long stuck = further.stream().filter(other -> !other.recover(revive)).count();
        return wedge.isEmpty() && stuck == 0;
    }

    private Optional<String> awaitRecovery(Runnable meanwhile) {
        long before = traffic.lastBegun();
        BooleanSupplier healthy = () -> {
            meanwhile.run();
            return ClusterStatus.collect(endpoints.config()).healthy();
        };
        if (!eventually(healthy)) {
            return Optional.of("The cluster did not become healthy. " + problems());
        }
        if (!eventually(() -> traffic.recentTransaction() > before)) {
            return Optional.of("No commit was acknowledged. " + problems());
        }
        long recent = traffic.recentTransaction();
        return onEveryNode(List.of(Session.LIVE), analyst -> analyst.sees(recent))
                ? Optional.empty()
                : Optional.of("A new commit did not reach live. " + problems());
    }

    /** Stops the traffic, settles every unknown outcome, and reads everything once more. */
    public void finish() {
        further.forEach(Exercise::finish);
        traffic.stop();
        long start = recorder.now();
        List<String> failures = new ArrayList<>();
        Optional<Transaction> barrier;
        try (Writer writer = traffic.writer(Duration.ofSeconds(30))) {
            barrier =
                    retry(() -> writer.send(TransactionPlan.barrier(), () -> {}).filter(Transaction::acknowledged));
        }
        if (barrier.isEmpty()) {
            failures.add("The last transaction was not acknowledged. " + problems());
        } else if (!onEveryNode(
                List.of(Session.LIVE, Session.APPLIED),
                analyst -> analyst.sees(barrier.orElseThrow().id())
                        && analyst.readEverything().isPresent())) {
            failures.add("The last commit could not be read in live and applied on every node. " + problems());
        } else {
            retry(this::sourceState)
                    .ifPresentOrElse(recorder::add, () -> failures.add("The source could not be read."));
        }
        try (var analyst = new Analyst(
                endpoints, recorder, endpoints.config().nodes(Role.QUERY).getFirst(), Session.LIVE, true)) {
            retry(analyst::ledger).ifPresent(recorder::add);
        }
        for (IcebergReader reader : traffic.icebergReaders()) {
            try (reader) {
                if (!eventually(reader::readEverything)) {
                    failures.add("The tables could not be read through the Iceberg catalog. " + problems());
                }
            }
        }
        try (S3ObjectStore store = S3ObjectStore.open(endpoints.config())) {
            if (endpoints.sourceName().isEmpty()
                    && !traffic.storeClients().lastReads(store).parallelStream().allMatch(Exercise::eventually)) {
                failures.add("An object could not be read from the store. " + problems());
            }
        }
        recorder.add(new Event.Recovery(start, recorder.now(), failures));
    }

    private Optional<Event> sourceState() {
        try (var source = new Link(PATIENCE, endpoints::source)) {
            List<Answer> answers = new ArrayList<>();
            for (Table table : Table.values()) {
                answers.add(Probes.columns(source, Probe.of(table, Probe.Kind.COLUMNS)));
            }
            return Optional.of(new Event.SourceState(answers));
        } catch (SQLException _) {
            return Optional.empty();
        }
    }

    private boolean onEveryNode(List<String> databases, Predicate<Analyst> condition) {
        return endpoints.config().nodes(Role.QUERY).stream()
                .allMatch(node -> databases.stream().allMatch(database -> {
                    try (var analyst = new Analyst(endpoints, recorder, node, database, false)) {
                        return eventually(() -> condition.test(analyst));
                    }
                }));
    }

    private String problems() {
        List<String> problems = ClusterStatus.collect(endpoints.config()).problems();
        return problems.isEmpty() ? "Status names no problem." : String.join(" ", problems);
    }

    private static boolean eventually(BooleanSupplier condition) {
        return retry(() -> Optional.of(condition.getAsBoolean()).filter(met -> met))
                .isPresent();
    }

    private static <T> Optional<T> retry(Supplier<Optional<T>> attempt) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        Optional<T> result = attempt.get();
        while (result.isEmpty() && System.nanoTime() < deadline) {
            Environment.SYSTEM.sleep(POLL);
            result = attempt.get();
        }
        return result;
    }
}
