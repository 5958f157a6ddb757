package io.tidewater.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidewater.base.NodeSpec;
import java.time.Duration;
import java.util.Set;

/**
 * Finds the members that could do the work of a {@linkplain StateMachine#isStalled stalled} leader. What all lack is no
 * reason to move the lead, so the leader must fail a probe just after another has passed the same one in half the time,
 * and twice running.
 */
final class Relief {
    static final Duration STEP = Duration.ofMillis(500);
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final GroupConfig config;
    private final PeerChannels peers;
    private final StateMachine machine;
    private boolean outdoneBefore;

    Relief(GroupConfig config, PeerChannels peers, StateMachine machine) {
        this.config = config;
        this.peers = peers;
        this.machine = machine;
    }

    /** Empty unless the lead should move. Blocks while probes are silent. */
    Set<NodeSpec> abler() {
        Set<NodeSpec> able = machine.isStalled() ? passers() : Set.of();
        boolean outdone = !able.isEmpty() && !passes() && machine.isStalled();
        boolean again = outdone && outdoneBefore;
        outdoneBefore = outdone && !again;
        return again ? able : Set.of();
    }

    private Set<NodeSpec> passers() {
        return PeerChannels.answers(config.others(), peer -> peers.call(peer, PeerRpc.PROBE, new byte[0], PATIENCE))
                .keySet();
    }

    private boolean passes() {
        return machine.probe()
                .orTimeout(2 * PATIENCE.toMillis(), MILLISECONDS)
                .handle((_, failure) -> failure == null)
                .join();
    }
}
