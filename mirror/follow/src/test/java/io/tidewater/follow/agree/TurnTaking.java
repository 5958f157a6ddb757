package io.tidewater.follow.agree;

import io.tidewater.follow.agree.AgreementSimulation.Outcome;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Agreement with no fairness at all. One node at a time takes a turn, in which it reaches only its side of a split, while
 * the others merely answer. So a node can stay ignorant through any number of changes, which timers seldom allow.
 */
final class TurnTaking {
    private static final int TURNS = 100;
    private static final int LONGEST_PATIENCE = 27;
    private static final CompletableFuture<Note> CUT_OFF = CompletableFuture.failedFuture(new IOException("Cut off"));

    private final SplittableRandom random;
    private final SeededEnvironment environment;
    private final MembershipLog log;
    private final ReadOrder order;
    private final List<Node> nodes = new ArrayList<>();

    /** A bit for each node. */
    private int sides;

    private TurnTaking(long seed) {
        random = new SplittableRandom(seed);
        environment = new SeededEnvironment(seed);
        log = new MembershipLog(new MemoryStore(), environment);
        order = new ReadOrder(seed);
    }

    static Outcome run(long seed) {
        return new TurnTaking(seed).run();
    }

    private Outcome run() {
        for (int size = random.nextInt(4, 7); nodes.size() < size; ) {
            var node = new Node(nodes.size(), environment.newId());
            nodes.add(node);
            for (int i = 0; i < 5; i++) {
                node.change(1);
            }
        }
        int turnsPerSplit = random.nextInt(3, 40);
        for (int turn = 0; turn < TURNS; turn++) {
            if (random.nextInt(turnsPerSplit) == 0) {
                sides = random.nextBoolean() ? 0 : random.nextInt();
            }
            environment.sleep(Duration.ofMinutes(1));
            Node node = nodes.get(random.nextInt(nodes.size()));
            switch (random.nextInt(20)) {
                case 0 -> node.restart();
                case 1, 2 -> node.change(LONGEST_PATIENCE);
                case 3, 4, 5, 6, 7 -> node.change(random.nextInt(2));
                case 8, 9 -> {
                    sides ^= 1 << random.nextInt(nodes.size());
                    node.change(LONGEST_PATIENCE);
                }
                default -> order.read(node.agreement, node.tail, random.nextBoolean(), () -> true, () -> {});
            }
        }
        return order.outcome(log);
    }

    private final class Node {
        final Member self;
        final Tail tail = new Tail();
        final Agreement agreement;
        final MembershipKeeper keeper;

        Node(int address, UUID machine) {
            self = new Member("node-" + address, environment.newId(), "host", address, List.of(machine));
            agreement = new Agreement(self, List.of(tail), this::call, log, environment);
            keeper = new MembershipKeeper(
                    agreement, log, () -> order.readHead(tail), true, () -> true, () -> true, environment);
        }

        /** It stops pulsing as soon as a round has ended. */
        void change(int pulses) {
            for (int i = 0; i < pulses && (i == 0 || agreement.stall().isPresent()); i++) {
                keeper.pulse();
            }
            keeper.keep();
        }

        void restart() {
            if (random.nextInt(4) == 0) {
                keeper.leave();
            }
            nodes.set(self.port(), new Node(self.port(), self.claims().getFirst()));
        }

        private CompletableFuture<Note> call(Member to, Note request) {
            return ((sides >> self.port()) & 1) == ((sides >> to.port()) & 1)
                    ? CompletableFuture.completedFuture(
                            nodes.get(to.port()).agreement.answer(request))
                    : CUT_OFF;
        }
    }
}
