package io.tidewater.chaos.fault;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.Settings;
import io.tidewater.chaos.client.Moment;
import io.tidewater.chaos.history.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Up to three faults that overlap, on different nodes. They may take a role's majority away, which costs only time. But
 * at most one store disk and one source disk lose what they had synced, since no more is promised to be survived.
 */
record Round(Moment moment, List<Strike> strikes) {
    private static final int MAX_STRIKES = 3;
    private static final int REPLICAS = 3;
    /** A slot waits out one, the floor rises once in each, and the rest is to spare. */
    private static final int RETENTIONS_PER_LONG_PAUSE = 4;

    private static final Set<Fault> TAKE_ONE_NODE_OUT =
            Set.of(Fault.KILL, Fault.PAUSE, Fault.LONG_PAUSE, Fault.POWER_LOSS, Fault.EMPTY_DISK, Fault.OLD_DISK);

    /** @param delay from the round's beginning */
    record Strike(Fault fault, List<NodeSpec> nodes, Duration delay, Duration length, long seed) {}

    /** The same seed draws the same faults. Half of them go for a role's leader, who may differ from run to run. */
    static Round draw(long seed, Nemesis.Menu menu, int most, ClusterConfig config, Set<String> leaders) {
        var random = new SplittableRandom(seed);
        Moment moment = Moment.values()[random.nextInt(Moment.values().length)];
        List<Strike> strikes = new ArrayList<>();
        for (int wanted = Math.min(most, random.nextInt(1, MAX_STRIKES + 1)), tries = 0;
                strikes.size() < wanted && tries < 50;
                tries++) {
            Fault fault = menu.faults().get(random.nextInt(menu.faults().size()));
            var strike = new Strike(
                    fault,
                    victims(fault, menu.nodes(), config, leaders, random),
                    Duration.ofMillis(random.nextInt(strikes.isEmpty() ? 50 : 3000)),
                    length(fault, config, random),
                    random.nextLong());
            if (isSurvivable(strike, strikes, config)) {
                strikes.add(strike);
            }
        }
        return new Round(moment, strikes);
    }

    /** Whether it takes at most one node of each role right out, and each role can spare it. */
    boolean isTolerated(ClusterConfig config) {
        if (!strikes.stream().allMatch(strike -> TAKE_ONE_NODE_OUT.contains(strike.fault))) {
            return false;
        }
        List<Role> roles =
                strikes.stream().map(strike -> strike.nodes.getFirst().role()).toList();
        return Set.copyOf(roles).size() == roles.size()
                && roles.stream().allMatch(role -> switch (role) {
                    case STORE, SOURCE -> config.nodes(role).size() >= REPLICAS;
                    case QUERY -> config.nodes(role).size() > 1;
                    case APPLY -> true;
                    case CAPTURE -> false;
                });
    }

    private static Duration length(Fault fault, ClusterConfig config, RandomGenerator random) {
        Duration drawn =
                Duration.ofMillis(random.nextInt(10) == 0 ? random.nextInt(10_000, 30_000) : random.nextInt(500, 8000));
        return fault == Fault.LONG_PAUSE
                ? drawn.plus(config.get(Settings.TABLES_RETENTION).multipliedBy(RETENTIONS_PER_LONG_PAUSE))
                : drawn;
    }

    private static List<NodeSpec> victims(
            Fault fault, List<NodeSpec> nodes, ClusterConfig config, Set<String> leaders, RandomGenerator random) {
        NodeSpec any = nodes.get(random.nextInt(nodes.size()));
        boolean leader = random.nextBoolean();
        return switch (fault) {
            case KILL_ALL, POWER_LOSS_ALL -> config.nodes();
            case STORE_OUTAGE -> config.nodes(Role.STORE);
            case FORGETFUL_MAJORITY -> config.nodes(any.role() == Role.SOURCE ? Role.SOURCE : Role.STORE);
            case POSTGRES_CRASH -> List.of();
            default ->
                List.of(config.nodes(any.role()).stream()
                        .filter(node -> leader && leaders.contains(node.name()))
                        .findFirst()
                        .orElse(any));
        };
    }

    private static boolean isSurvivable(Strike strike, List<Strike> others, ClusterConfig config) {
        if (others.stream()
                .anyMatch(other ->
                        other.nodes.equals(strike.nodes) || !Collections.disjoint(other.nodes, strike.nodes))) {
            return false;
        }
        if (strike.fault == Fault.FORGETFUL_MAJORITY && strike.nodes.size() != REPLICAS) {
            return false;
        }
        return losesDataOf(strike)
                .map(role -> config.nodes(role).size() >= REPLICAS
                        && others.stream().noneMatch(other -> losesDataOf(other).equals(Optional.of(role))))
                .orElse(true);
    }

    private static Optional<Role> losesDataOf(Strike strike) {
        return strike.nodes.stream()
                .filter(_ -> Set.of(Fault.EMPTY_DISK, Fault.OLD_DISK, Fault.FORGETFUL_MAJORITY)
                        .contains(strike.fault))
                .map(NodeSpec::role)
                .filter(role -> role == Role.STORE || role == Role.SOURCE)
                .findFirst();
    }
}
