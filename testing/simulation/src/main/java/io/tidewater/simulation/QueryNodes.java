package io.tidewater.simulation;

import static java.util.Objects.requireNonNull;

import io.tidewater.follow.Database;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.follow.agree.Member;
import io.tidewater.follow.agree.Membership;
import io.tidewater.follow.agree.MembershipLog;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.simulation.check.Analysts;
import io.tidewater.simulation.world.Host;
import io.tidewater.simulation.world.Network;
import io.tidewater.simulation.world.PeerNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** The query nodes' processes and their analysts, and the faults that only their agreement can meet. */
final class QueryNodes {
    private static final class QueryProcess {
        final Host host;
        final Member member;
        final MirrorFollower follower;
        boolean stopping;

        QueryProcess(Host host, Member member, MirrorFollower follower) {
            this.host = host;
            this.member = member;
            this.follower = follower;
        }
    }

    private final RunPlan plan;
    private final Network network;
    private final PeerNetwork peers;
    private final RandomGenerator random;
    private final Analysts analysts;
    private final Map<String, QueryProcess> latest = new TreeMap<>();
    private final List<QueryProcess> all = new ArrayList<>();

    /** Where each node starts next. A machine is both its address and its claim. */
    private final Map<String, UUID> machines = new HashMap<>();

    QueryNodes(RunPlan plan, Network network, PeerNetwork peers, RandomGenerator random, Analysts analysts) {
        this.plan = plan;
        this.network = network;
        this.peers = peers;
        this.random = random;
        this.analysts = analysts;
    }

    MirrorFollower run(Host host, ObjectStore store) {
        UUID machine = machines.computeIfAbsent(host.name(), _ -> host.newId());
        var self = new Member(host.name(), host.newId(), machine.toString(), 0, List.of(machine));
        var peering = new MirrorFollower.Peering(
                self, peers.connect(host), random.nextDouble() < plan.seatShare(), plan.queryNodes() > 1);

        var follower = new MirrorFollower(host, store, RunPlan.MIRROR, plan.query(), Optional.of(peering));
        var process = new QueryProcess(host, self, follower);
        latest.put(host.name(), process);
        all.add(process);
        peers.listen(self.host(), host, follower::answer);
        host.loop(() -> {
            follower.step();
            return upTo(Duration.ofSeconds(2));
        });
        host.loop(() -> {
            follower.pulse();
            return Duration.ZERO;
        });
        host.loop(() -> keepMembership(process));
        host.loop(() -> {
            Duration thinking =
                    random.nextInt(8) == 0 ? upTo(plan.tablesRetention().multipliedBy(2)) : Duration.ZERO;
            analysts.read(follower, anyDatabase(), () -> host.delay(thinking));
            if (plan.keepsHistory()) {
                var _ = analysts.readHistory(follower, anyDatabase());
            }
            return upTo(Duration.ofSeconds(2));
        });
        // Reads that scan nothing are quick enough to fall between the steps of a change of membership.
        host.loop(() -> {
            var _ = analysts.position(follower, anyDatabase());
            return upTo(Duration.ofMillis(300));
        });
        return follower;
    }

    void strike(Cluster.Node node) {
        QueryProcess process = requireNonNull(latest.get(node.host().name()));
        String address = process.member.host();
        switch (random.nextInt(6)) {
            case 0 -> process.stopping = true;
            case 1 -> {
                // It starts on another machine, while the old process runs on or is lost with its own.
                if (random.nextBoolean()) {
                    process.host.kill();
                }
                machines.remove(process.host.name());
                node.restart();
            }
            case 2 -> latest.values().forEach(each -> each.host.kill());
            default -> {
                Duration length = network.stall();
                int ways = random.nextInt(1, 4);
                for (QueryProcess other : all) {
                    if (random.nextInt(4) > 0) {
                        peers.cut(address, other.member.host(), (ways & 1) == 0 ? Duration.ZERO : length);
                        peers.cut(other.member.host(), address, (ways & 2) == 0 ? Duration.ZERO : length);
                    }
                }
            }
        }
    }

    /**
     * What the operator does if three members, or all, can neither return nor be replaced: each, and each heir, is dead, and its node has
     * moved to another machine. No other fault may need it.
     */
    void forgetIfLost(Host operator, ObjectStore store) {
        var log = new MembershipLog(store, operator);
        Membership now = log.newest(Membership.NONE);
        boolean allLost = now.settled().stream().allMatch(this::isLost)
                && now.heirs().stream().allMatch(this::isLost);
        if (!now.isVacant()
                && !now.replaceable()
                && (allLost || now.voters().stream().filter(this::isLost).count() >= 3)) {
            var _ = log.propose(now.vacated());
        }
    }

    boolean isAnyStopping() {
        return all.stream().anyMatch(process -> process.stopping && process.host.isAlive());
    }

    void killAll() {
        all.forEach(process -> process.host.kill());
    }

    private boolean isLost(Member member) {
        return all.stream().noneMatch(process -> process.member.equals(member) && process.host.isAlive())
                && !member.claims().contains(machines.get(member.name()));
    }

    private Duration keepMembership(QueryProcess process) {
        try {
            if (process.stopping) {
                process.follower.close();
                process.host.kill();
            } else {
                process.follower.keepMembership();
            }
        } catch (StoreException _) {
            // It tries again.
        }
        return Duration.ZERO;
    }

    private Database anyDatabase() {
        return random.nextInt(3) == 0 ? Database.APPLIED : Database.LIVE;
    }

    private Duration upTo(Duration most) {
        return Duration.ofMillis(random.nextLong(most.toMillis()));
    }
}
