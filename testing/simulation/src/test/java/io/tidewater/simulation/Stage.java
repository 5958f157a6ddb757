package io.tidewater.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.ApplyOptions;
import io.tidewater.apply.ApplyWorker;
import io.tidewater.apply.Duty;
import io.tidewater.apply.work.Limits;
import io.tidewater.capture.Capture;
import io.tidewater.capture.CaptureOptions;
import io.tidewater.follow.Database;
import io.tidewater.follow.FollowerOptions;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.simulation.check.Analysts;
import io.tidewater.simulation.check.Ledger;
import io.tidewater.simulation.model.Row;
import io.tidewater.simulation.model.Source;
import io.tidewater.simulation.model.Statement;
import io.tidewater.simulation.model.Table;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.TableState;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The product's nodes over a checked store, stepped by hand, so that a test can force one order of events. */
final class Stage {
    static final Duration RETENTION = Duration.ofSeconds(20);
    static final TableSchema TABLE = new TableSchema(
            1,
            1,
            "public",
            "things",
            List.of(
                    new Column(1, "id", ColumnType.of(ColumnType.Kind.BIGINT), false),
                    new Column(2, "value", ColumnType.of(ColumnType.Kind.BIGINT), true)),
            List.of(1));
    /** Every compaction of target files is large enough to be posted as a job. */
    private static final Limits LIMITS = new Limits(1, 1 << 20, 1_000_000, 8000, 100, 4, 1 << 24, 1, 4, 2);

    private static final Duration TICK = Duration.ofMillis(500);

    final SeededEnvironment environment = new SeededEnvironment(1);
    final Source source = new Source("model");
    private final List<Throwable> violations = new ArrayList<>();
    final Ledger ledger = new Ledger(source, environment::nanoTime, RETENTION, Duration.ofDays(7), violations::add);
    private final Analysts analysts = new Analysts(source, new Random(1));
    private long lastValue;

    /** A node with its own view of the store. */
    abstract class Actor {
        final FaultyStore store = new FaultyStore(ledger);

        abstract void step();
    }

    final class CaptureNode extends Actor {
        final Capture capture = new Capture(
                environment,
                store,
                RunPlan.MIRROR,
                source.elect(environment),
                new CaptureOptions(Duration.ofMillis(250), Duration.ofSeconds(1), Duration.ZERO, 1 << 20, 4 << 20),
                () -> 0);

        @Override
        void step() {
            capture.step();
        }
    }

    final class ApplyNode extends Actor {
        final ApplyWorker worker;
        final Set<Duty> duties = EnumSet.allOf(Duty.class);

        ApplyNode(String name) {
            worker = new ApplyWorker(
                    environment,
                    store,
                    new ApplyOptions(
                            name, RunPlan.MIRROR, Duration.ofSeconds(1), Duration.ofDays(7), RETENTION, LIMITS));
        }

        boolean leads() {
            return worker.report().leader();
        }

        @Override
        void step() {
            duties.forEach(worker::step);
        }
    }

    final class QueryNode extends Actor {
        final MirrorFollower mirror = new MirrorFollower(
                environment, store, RunPlan.MIRROR, FollowerOptions.inMemory(1 << 24, Duration.ofDays(1)));

        /** The position of a read whose answer was right, or empty if it failed clearly. */
        OptionalLong read(Database database, Runnable meanwhile) {
            return analysts.read(mirror, database, meanwhile);
        }

        @Override
        void step() {
            mirror.step();
        }
    }

    Stage() {
        source.commit(List.of(new Statement.Define(TABLE)));
    }

    /** One commit that inserts or updates these keys. */
    void write(long... ids) {
        Table table = requireNonNull(source.tables().get(TABLE.id()));
        source.commit(Arrays.stream(ids)
                .mapToObj(id -> Row.of(
                        TABLE, List.of(Optional.of(new Value.OfLong(id)), Optional.of(new Value.OfLong(++lastValue)))))
                .map(row -> new Statement.Write(
                        TABLE, table.rows().containsKey(row.key(TABLE)) ? Operation.UPDATE : Operation.INSERT, row))
                .toList());
    }

    void run(Duration duration, Actor... actors) {
        long end = environment.nanoTime() + duration.toNanos();
        runUntil(() -> environment.nanoTime() >= end, actors);
    }

    void runUntil(BooleanSupplier done, Actor... actors) {
        for (int steps = 0; !done.getAsBoolean(); steps++) {
            assertThat(steps).as("steps without reaching the goal").isLessThan(2000);
            Stream.of(actors).forEach(Actor::step);
            environment.sleep(TICK);
            checkPromises();
        }
    }

    void catchUp(Actor... actors) {
        runUntil(() -> ledger.state().applied().position().value() == source.position(), actors);
    }

    /** Moves both logs on, until cleanup has deleted the entries that are their heads now and the next few. */
    void outlastRetention(Actor... actors) {
        for (int i = 0; i < 8; i++) {
            write(1, 1000 + lastValue);
            run(RETENTION.dividedBy(2), actors);
        }
    }

    TableState table() {
        return ledger.state().table(TABLE.id());
    }

    /** Whether a node that starts now shows all of the source, in both databases. */
    void checkMirrorIsWhole() {
        checkPromises();
        QueryNode cold = new QueryNode();
        cold.step();
        for (Database database : Database.values()) {
            assertThat(cold.read(database, () -> {})).hasValue(source.position());
        }
    }

    private void checkPromises() {
        assertThat(violations).isEmpty();
        ledger.checkReleasedLog();
    }
}
