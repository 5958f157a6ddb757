package io.tidewater.simulation;

import io.tidewater.apply.ApplyControl;
import io.tidewater.follow.Database;
import io.tidewater.follow.FollowerOptions;
import io.tidewater.follow.Mirror;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.follow.agree.Membership;
import io.tidewater.follow.agree.MembershipLog;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.simulation.check.Analysts;
import io.tidewater.simulation.check.Ledger;
import io.tidewater.simulation.check.Promise;
import io.tidewater.simulation.model.IndexUser;
import io.tidewater.simulation.model.Source;
import io.tidewater.simulation.model.Traffic;
import io.tidewater.simulation.world.Host;
import io.tidewater.simulation.world.Network;
import io.tidewater.simulation.world.PeerNetwork;
import io.tidewater.simulation.world.Scheduler;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.state.MirrorState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One seeded run: traffic under faults, with the promises checked at every write to the store and every read. Then the
 * faults end, and the mirror must catch up and clean up by itself.
 */
public final class Simulation {
    private static final Duration FRESH = Duration.ofSeconds(30);
    private static final Duration TIDY = Duration.ofMinutes(2);
    /** Longer than a seat is kept for a member that was left out. */
    private static final Duration STEADY = Duration.ofSeconds(15);

    private static final Duration TICK = Duration.ofMillis(100);

    /** @param digest of every write to the store, with its time and bytes */
    public record Outcome(
            long digest,
            long versions,
            long epochs,
            long answers,
            long indexedScans,
            long childrenFound,
            long expiredPages,
            long indexJobs,
            long strays,
            long histories) {}

    private final RandomGenerator random;
    private final RunPlan plan;
    private final Scheduler scheduler = new Scheduler();
    private final Source source = new Source("model");
    private final Ledger ledger;
    private final Network network;
    private final Analysts analysts;
    private final Host clock;
    private final PeerNetwork peers;
    private final QueryNodes queries;
    private final Cluster cluster;
    private final List<Host> deposed = new ArrayList<>();
    private boolean healthy;

    private Simulation(long seed, boolean keepsHistory) {
        random = new SplittableRandom(seed);
        plan = RunPlan.draw(random, keepsHistory);
        ledger = new Ledger(source, scheduler::nanos, plan.tablesRetention(), plan.changesRetention(), scheduler::fail);
        network = new Network(scheduler, ledger, random, RunPlan.LONGEST_STALL);
        analysts = new Analysts(source, random);
        clock = new Host("clock", scheduler, random, false);
        peers = new PeerNetwork(scheduler, random);
        queries = new QueryNodes(plan, network, peers, random, analysts);
        cluster = new Cluster(plan, scheduler, network, random, source, ledger, queries);
    }

    /** Throws {@link AssertionError}, with the seed, if a promise is broken or a node meets a bug. */
    public static Outcome run(long seed) {
        return run(seed, false);
    }

    /** @param keepsHistory whether every table keeps its past, which is then checked too */
    public static Outcome run(long seed, boolean keepsHistory) {
        Simulation simulation = new Simulation(seed, keepsHistory);
        try {
            simulation.scheduler.run(simulation.clock, simulation::play);
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("Seed %d: %s%n%s".formatted(seed, e, simulation.plan), e);
        }
        MirrorState state = simulation.ledger.state();
        return new Outcome(
                simulation.ledger.digest(),
                state.version().value(),
                state.epoch().value(),
                simulation.analysts.answers(),
                simulation.analysts.indexedScans(),
                simulation.analysts.childrenFound(),
                simulation.ledger.expiredPages(),
                simulation.ledger.indexJobs(),
                simulation.ledger.strays(),
                simulation.analysts.historiesChecked());
    }

    private void play() {
        Traffic traffic = new Traffic(source, random);
        network.setShares(plan.faultShare(), plan.stallShare());
        Host operator = cluster.start("operator", this::operate);
        Host indexUser = cluster.start("indexUser", this::requestIndexes);
        while (scheduler.nanos() < plan.traffic().toNanos()) {
            if (random.nextBoolean()) {
                traffic.step();
            }
            if (random.nextLong(plan.meanGap().dividedBy(TICK)) == 0) {
                strike(cluster.nodes()
                        .get(random.nextInt(
                                random.nextBoolean() ? 3 : cluster.nodes().size())));
            }
            if (random.nextLong(plan.meanGap().dividedBy(TICK)) == 0) {
                queries.strike(
                        cluster.nodes().get(random.nextInt(3, cluster.nodes().size())));
            }
            if (random.nextInt(20) == 0) {
                queries.forgetIfLost(clock, ledger);
                restartDead();
            }
            network.deliverLate(0.02);
            tick();
        }
        traffic.commitAll();
        heal();
        requireWithin(
                FRESH, Promise.FRESH, () -> allServe(Database.LIVE), () -> "live views stay behind " + positions());
        readCold(Database.LIVE);
        operator.kill();
        indexUser.kill();
        if (!plan.threaded() && plan.limits().keyCacheBytes() == 0) {
            // Such a host fetches keys for every round, one by one, where a real node asks for them all at once.
            network.shortenDelays();
        }
        new ApplyControl(clock, network.connect(clock), RunPlan.MIRROR).setPaused(false, FRESH);
        requireWithin(
                FRESH,
                Promise.FRESH,
                () -> allServe(Database.APPLIED),
                () -> "target tables stay behind " + positions());
        readCold(Database.APPLIED);
        // A read that must fetch the same bytes again and again may rightly outlast the retention.
        if (plan.queryCacheBytes() > RunPlan.TINY_CACHE_BYTES) {
            readWarm(Database.LIVE);
            readWarm(Database.APPLIED);
        }
        // Waiting out the retention takes a while.
        if (random.nextInt(4) == 0) {
            requireSteadyMembership();
            requireTidy();
        }
    }

    /** Pauses and resumes apply now and then. */
    private void operate(Host host, ObjectStore store) {
        ApplyControl control = new ApplyControl(host, store, RunPlan.MIRROR);
        host.loop(() -> {
            host.sleep(Duration.ofMillis(random.nextLong(15_000)));
            try {
                if (!healthy) {
                    control.setPaused(!ledger.state().paused() && random.nextBoolean(), Duration.ZERO);
                }
            } catch (StoreException _) {
                // The request may still arrive.
            }
            return Duration.ZERO;
        });
    }

    private void requestIndexes(Host host, ObjectStore store) {
        host.loop(() -> {
            try {
                IndexUser.draw(ledger.state(), random)
                        .filter(_ -> !healthy)
                        .ifPresent(request -> IndexRequests.send(host, store, request));
            } catch (StoreException _) {
                // The request may still arrive.
            }
            return Duration.ofMillis(random.nextLong(4000));
        });
    }

    private void strike(Cluster.Node node) {
        Host host = node.host();
        switch (random.nextInt(6)) {
            case 0 -> host.kill();
            case 1 -> host.cutOff(network.stall());
            case 2 -> host.setClockError(Duration.ofDays(random.nextInt(-30, 30)));
            case 3 -> {
                // A new leader is elected, and the old one goes on as if it led.
                deposed.add(cluster.capture().host());
                cluster.capture().restart();
            }
            default -> host.freeze(network.stall());
        }
    }

    private void restartDead() {
        cluster.nodes().stream().filter(node -> !node.host().isAlive()).forEach(Cluster.Node::restart);
    }

    /** Returns when every stall has ended, and every late request has arrived. */
    private void heal() {
        healthy = true;
        network.heal();
        peers.heal();
        restartDead();
        while (scheduler.nanos() < network.troubledUntil() || queries.isAnyStopping()) {
            tick();
        }
        restartDead();
        network.deliverLate(1);
        deposed.forEach(Host::kill);
        queries.forgetIfLost(clock, ledger);
    }

    private String positions() {
        return "(source %d, served %d, applied %d; %s)"
                .formatted(
                        source.position(),
                        ledger.lastBatch().serveThrough().value(),
                        ledger.state().applied().position().value(),
                        cluster.reports());
    }

    private boolean allServe(Database database) {
        return cluster.mirrors().stream()
                .allMatch(mirror -> analysts.position(mirror, database).equals(OptionalLong.of(source.position())));
    }

    /** The nodes that went through the faults must show everything again. */
    private void readWarm(Database database) {
        for (Mirror mirror : List.copyOf(cluster.mirrors())) {
            requireWithin(
                    FRESH,
                    Promise.FRESH,
                    () -> analysts.read(mirror, database, () -> {}).isPresent(),
                    () -> "reads of %s keep failing %s".formatted(database, positions()));
        }
    }

    /** A node that starts now, and has time and memory enough, must show everything. */
    private void readCold(Database database) {
        MirrorFollower node =
                new MirrorFollower(clock, ledger, RunPlan.MIRROR, FollowerOptions.inMemory(1 << 28, FRESH));
        node.step();
        Promise.DURABLE.require(
                analysts.read(node, database, () -> {}).equals(OptionalLong.of(source.position())),
                "a new node cannot read all of %s",
                database);
        Promise.DURABLE.require(
                !plan.keepsHistory() || analysts.readHistory(node, database),
                "a new node cannot read the histories in %s",
                database);
    }

    /** Memberships are never deleted, so new ones must cease. */
    private void requireSteadyMembership() {
        var log = new MembershipLog(ledger, clock);
        requireWithin(
                TIDY,
                Promise.TIDY,
                () -> {
                    Membership before = log.newest(Membership.NONE);
                    clock.sleep(STEADY);
                    return log.newest(before).equals(before);
                },
                () -> "memberships pile up");
    }

    /** Every object that is of no use now must go. */
    private void requireTidy() {
        // Only a new epoch of capture shows that an upload which arrived after its batch was cleaned up is an orphan.
        cluster.capture().host().kill();
        queries.killAll();
        cluster.capture().restart();
        Set<String> garbage = new TreeSet<>(ledger.keys());
        garbage.removeIf(
                key -> key.startsWith("floors/") || key.startsWith("control/") || key.startsWith(MembershipLog.PREFIX));
        garbage.removeAll(ledger.needed());

        requireWithin(
                TIDY,
                Promise.TIDY,
                () -> {
                    garbage.removeIf(key -> ledger.get(key).isEmpty()
                            || ledger.state().objects().anyMatch(key::equals)
                            || ledger.state().checkpoint().objects().contains(key));
                    return garbage.isEmpty();
                },
                () -> garbage + " stay");
    }

    private void requireWithin(Duration limit, Promise promise, BooleanSupplier condition, Supplier<String> problem) {
        long deadline = scheduler.nanos() + limit.toNanos();
        while (!condition.getAsBoolean()) {
            if (scheduler.nanos() > deadline) {
                promise.require(false, "%s for %s without faults", problem.get(), limit);
            }
            clock.sleep(Duration.ofMillis(500));
        }
    }

    private void tick() {
        clock.sleep(TICK);
        ledger.checkReleasedLog();
    }
}
