package io.tidewater.query.shed;

import static java.util.stream.Collectors.joining;

import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeReport;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgwire.server.PgServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Sends a node's clients elsewhere while it is on {@link SickLeave}, while it warms up beside a peer that serves,
 * and when it stops.
 *
 * <ol>
 *   <li>Its health check says so, and peers and balancers give it nothing new.
 *   <li>It refuses logins, and ends each session that is between transactions.
 *   <li>A sick node also ends the transactions that began after it became slow. An earlier one may have done much work, or be
 *       the cause, and would then be ended on every node in turn.
 * </ol>
 */
public final class Shedding implements AutoCloseable {
    /** A balancer that had not yet noticed would send the clients straight back. */
    private static final int TICKS_OF_NOTICE = 2;

    /** Half of what a node is given to stop. */
    private static final Duration DRAIN = Duration.ofSeconds(5);

    private final Environment environment;
    private final PgServer server;
    private final MirrorFollower mirror;
    private final QueryPeers peers;
    private final Supplier<NodeReport> otherwise;
    private final BooleanSupplier isWarmingUp;
    private volatile boolean refusing;
    private volatile Set<Symptom> onLeaveFor = Set.of();
    private volatile boolean stopping;

    /** @param otherwise the node's report, but for shedding */
    public Shedding(
            NodeContext context,
            PgServer server,
            MirrorFollower mirror,
            QueryPeers peers,
            Supplier<NodeReport> otherwise,
            BooleanSupplier isWarmingUp) {
        this.isWarmingUp = isWarmingUp;
        this.otherwise = otherwise;
        this.server = server;
        this.mirror = mirror;
        this.peers = peers;
        environment = context.environment();
        var leave = new SickLeave(context.self().name(), peers);
        context.metrics().watch("shedding", "1 while this node sends its clients to others.", () -> isOn() ? 1 : 0);
        Thread.ofPlatform().name("watch-symptoms").daemon().start(() -> {
            try (var disk = new DiskProbe(context.self().dataDir())) {
                run(leave, new SymptomWatch(mirror, disk, context.environment()));
            }
        });
    }

    public boolean isOn() {
        return stopping || !onLeaveFor.isEmpty();
    }

    public NodeReport report() {
        NodeReport own = otherwise.get();
        List<String> problems = new ArrayList<>(own.problems());
        Set<Symptom> cause = onLeaveFor;
        if (!cause.isEmpty()) {
            problems.add("It sends its clients to the other query nodes, because %s.".formatted(describe(cause)));
        } else if (stopping) {
            problems.add("It is stopping.");
        }
        return new NodeReport(own.serving() && cause.isEmpty() && !refusing && !stopping, own.leader(), problems);
    }

    /** Lets running statements and transactions finish, for a while. */
    @Override
    public void close() {
        stopping = true;
        server.drain(DRAIN);
    }

    private void run(SickLeave leave, SymptomWatch watch) {
        long slowSinceNanos = environment.nanoTime();
        for (int ticksOnLeave = 0; !stopping; ) {
            if (peers.connected().isEmpty() && ticksOnLeave == 0 && !refusing) {
                environment.sleep(SickLeave.TICK);
                continue;
            }
            Set<Symptom> symptoms = watch.watchFor(SickLeave.TICK);
            if (leave.isWell()) {
                slowSinceNanos = environment.nanoTime();
            }
            Set<Symptom> cause =
                    leave.tick(symptoms, !stopping && otherwise.get().serving());
            onLeaveFor = cause;
            mirror.noteSlow(!cause.isEmpty());
            ticksOnLeave = cause.isEmpty() ? 0 : ticksOnLeave + 1;
            if (ticksOnLeave > TICKS_OF_NOTICE + 1) {
                server.endTransactionsSince(slowSinceNanos);
            }
            if (ticksOnLeave > TICKS_OF_NOTICE) {
                refuse(describe(cause));
            } else if (isWarmingUp.getAsBoolean() && hasServingPeer()) {
                refuse("it is warming up");
            } else {
                server.admitClients();
                refusing = false;
            }
        }
    }

    private boolean hasServingPeer() {
        return peers.connected().stream().anyMatch(peer -> peer.standing().serving());
    }

    private void refuse(String reason) {
        refusing = true;
        server.dismissClients(new PgException(
                        SqlState.CANNOT_CONNECT_NOW, "this query node takes no clients for now, because " + reason)
                .withHint("Connect to another query node."));
    }

    private static String describe(Set<Symptom> symptoms) {
        return symptoms.stream().map(symptom -> symptom.text).collect(joining(" and "));
    }
}
