package io.tidewater.follow.agree;

import io.tidewater.objects.StoreException;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.FaultyStore.Fault;
import io.tidewater.testkit.FaultyStore.Verb;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Up to eight nodes' agreement, and nothing else of them, on one thread. That makes it quick enough to meet a second and a
 * third fault within one change of membership. While a node waits for the store, later events run inside that wait.
 *
 * <p>Nodes learn of new slots only from each other, and now and then from the store, so a broken rule soon shows.
 */
final class AgreementSimulation {
    private static final long PULSE = MembershipKeeper.PULSE.toMillis();
    private static final long CALL_PATIENCE = 2000;
    private static final long FAULTS_FROM = 2000;
    private static final long FAULTS_UNTIL = 14_000;
    private static final long RECOVERY = 60_000;

    record Outcome(long reads, long memberships, List<String> violations) {}

    private record Event(long millis, long order, Runnable action) {}

    private final SplittableRandom random;
    private final long seed;
    private final boolean missesPeers;
    private final MemoryStore store = new MemoryStore();
    private final MembershipLog operatorsLog;
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::millis).thenComparingLong(Event::order));
    private final List<Node> nodes = new ArrayList<>();
    private final ReadOrder order;
    private final long[][] cutUntil;
    private final long meanGap;
    private final double faultsPerChange;
    private long millis;
    private long scheduled;

    private AgreementSimulation(long seed, boolean missesPeers) {
        this.missesPeers = missesPeers;
        this.seed = seed;
        order = new ReadOrder(seed);
        random = new SplittableRandom(seed);
        operatorsLog = new MembershipLog(store, new SeededEnvironment(seed));
        int size = pick(2, 3, 4, 4, 5, 5, 5, 6, 8);
        cutUntil = new long[size][size];
        meanGap = pick(300, 1000, 3000);
        faultsPerChange = pick(0, 30, 70) / 100.0;
        for (int address = 0; address < size; address++) {
            nodes.add(new Node(address, newId()));
        }
    }

    static Outcome run(long seed) {
        return new AgreementSimulation(seed, false).run();
    }

    /** The same, where each node takes itself for the cluster's only one half of the time. */
    static Outcome runMissingPeers(long seed) {
        return new AgreementSimulation(seed, true).run();
    }

    private Outcome run() {
        for (long at = FAULTS_FROM; at < FAULTS_UNTIL; at += random.nextLong(2 * meanGap)) {
            after(at, this::strike);
        }
        runUntil(FAULTS_UNTIL);
        long healed = Math.max(millis, FAULTS_UNTIL + 5000);
        while (order.holds() && !nodes.stream().allMatch(node -> node.alive && node.lastReadBegan > healed)) {
            if (millis > healed + RECOVERY) {
                order.fail("reads stand still under " + newest());
            }
            forgetIfLost();
            runUntil(millis + 500);
        }
        return order.outcome(operatorsLog);
    }

    /** The operator comes only if three voters, or all members, have gone with their machines. */
    private void forgetIfLost() {
        Membership now = newest();
        boolean allLost = now.settled().stream().allMatch(this::isLost)
                && now.heirs().stream().allMatch(this::isLost);
        if (!now.isVacant()
                && !now.replaceable()
                && (allLost || now.voters().stream().filter(this::isLost).count() >= 3)) {
            var _ = operatorsLog.propose(now.vacated());
        }
    }

    private boolean isLost(Member member) {
        return !nodes.get(member.port()).self.claims().equals(member.claims());
    }

    private Membership newest() {
        return operatorsLog.newest(Membership.NONE);
    }

    private boolean isStormy() {
        return millis >= FAULTS_FROM && millis < FAULTS_UNTIL;
    }

    private void strike() {
        if (!isStormy()) {
            return;
        }
        List<Node> drawn = new ArrayList<>(nodes);
        Collections.shuffle(drawn, random);
        int count = Math.min(nodes.size(), pick(1, 1, 2, 2, 2, 3, 8));
        long length = pick(150, 700, 3000, 5000);
        int kind = random.nextInt(8);
        for (Node victim : drawn.subList(0, count)) {
            switch (kind) {
                case 0, 1 -> victim.kill(random.nextBoolean() ? length : 0);
                case 2 -> victim.pausedUntil = millis + length;
                case 3 -> victim.stopping = true;
                case 4 -> cut(victim, drawn.getLast(), length);
                default ->
                    drawn.subList(count, drawn.size()).forEach(other -> {
                        cut(victim, other, length);
                        cut(other, victim, length);
                    });
            }
        }
        // A node that cannot look at the store goes on under a membership that has been replaced.
        drawn.stream().filter(_ -> random.nextInt(3) == 0).forEach(node -> node.storeAwayUntil = millis + length);
    }

    private void cut(Node from, Node to, long length) {
        cutUntil[from.self.port()][to.self.port()] = millis + length;
    }

    private boolean isOpen(Node from, Node to) {
        return millis >= cutUntil[from.self.port()][to.self.port()];
    }

    private long travel() {
        return random.nextLong(isStormy() && random.nextInt(200) == 0 ? 1000 : 8);
    }

    private void after(long delay, Runnable action) {
        events.add(new Event(millis + delay, scheduled++, action));
    }

    private void runUntil(long end) {
        while (!events.isEmpty() && events.element().millis <= end) {
            Event next = events.remove();
            millis = Math.max(millis, next.millis);
            next.action.run();
        }
        millis = Math.max(millis, end);
    }

    private int pick(int... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private UUID newId() {
        return new UUID(random.nextLong(), random.nextLong());
    }

    /** One process. Its port is its address, and its machine is its claim. */
    private final class Node extends SeededEnvironment implements FaultyStore.Script {
        final Member self;
        final Tail tail = new Tail();
        final FaultyStore ownStore = new FaultyStore(store, this);
        final Agreement agreement;
        final MembershipKeeper keeper;
        boolean alive = true;
        boolean stopping;
        long pausedUntil;
        long storeAwayUntil;
        long lastReadBegan;

        Node(int address, UUID machine) {
            super(seed);
            self = new Member("node-" + address, AgreementSimulation.this.newId(), "host", address, List.of(machine));
            var log = new MembershipLog(ownStore, this);
            agreement = new Agreement(self, List.of(tail), this::call, log, this);
            keeper = new MembershipKeeper(
                    agreement,
                    log,
                    () -> order.readHead(tail),
                    random.nextInt(12) > 0,
                    () -> !(missesPeers && isStormy() && (millis / 400 + address) % 2 == 0),
                    () -> true,
                    this);
            repeat(PULSE, keeper::pulse);
            repeat(PULSE, this::keep);
            repeat(2 * PULSE, this::read);
        }

        void kill(long downFor) {
            if (alive) {
                alive = false;
                UUID machine = random.nextInt(4) == 0
                        ? AgreementSimulation.this.newId()
                        : self.claims().getFirst();
                AgreementSimulation.this.after(downFor, () -> nodes.set(self.port(), new Node(self.port(), machine)));
            }
        }

        private void keep() {
            try {
                if (stopping) {
                    keeper.leave();
                    kill(pick(0, 1000));
                } else {
                    keeper.keep();
                }
            } catch (StoreException _) {
                // It tries again.
            }
        }

        private void read() {
            long began = millis;
            order.read(agreement, tail, random.nextInt(8) == 0, () -> alive, () -> lastReadBegan = began);
        }

        private CompletableFuture<Note> call(Member to, Note request) {
            var result = new CompletableFuture<Note>();
            AgreementSimulation.this.after(travel(), () -> {
                Node callee = nodes.get(to.port());
                boolean arrives = callee.alive && isOpen(this, callee);
                if (arrives) {
                    callee.later(0, () -> {
                        Note reply = callee.agreement.answer(request);
                        if (isOpen(callee, this)) {
                            later(travel(), () -> result.complete(reply));
                        }
                    });
                }
                later(
                        arrives || random.nextInt(20) == 0 ? CALL_PATIENCE : 0,
                        () -> result.completeExceptionally(new IOException("No reply")));
            });
            return result;
        }

        private void repeat(long period, Runnable action) {
            later(random.nextLong(period / 2, period * 3 / 2), () -> {
                action.run();
                repeat(period, action);
            });
        }

        private void later(long delay, Runnable action) {
            AgreementSimulation.this.after(delay, () -> {
                if (alive && millis < pausedUntil) {
                    later(pausedUntil - millis + random.nextLong(PULSE), action);
                } else if (alive) {
                    action.run();
                }
            });
        }

        @Override
        public Fault before(Verb verb, String key) {
            if (!alive || millis < storeAwayUntil) {
                return Fault.REFUSED;
            }
            waitForStore();
            Fault fault = isStormy() ? FaultyStore.randomFaults(random, 0.1).before(verb, key) : Fault.NONE;
            if (verb == Verb.CREATE && fault != Fault.NONE && random.nextBoolean()) {
                storeAwayUntil = millis + 1000;
            }
            if (verb == Verb.CREATE && fault == Fault.LATE) {
                AgreementSimulation.this.after(random.nextLong(2000), () -> ownStore.deliverLate(0));
            }
            return fault;
        }

        @Override
        public void after(Verb verb, String key) {
            if (verb == Verb.CREATE && random.nextDouble() < faultsPerChange) {
                AgreementSimulation.this.after(pick(0, 0, 5, 10, 15, 25), AgreementSimulation.this::strike);
            }
            waitForStore();
        }

        private void waitForStore() {
            if (isStormy() && random.nextInt(8) == 0) {
                runUntil(millis + random.nextLong(100));
            }
        }

        @Override
        public long nanoTime() {
            return Duration.ofMillis(millis).toNanos() + super.nanoTime();
        }

        @Override
        public boolean await(CompletableFuture<?> future, Duration timeout) {
            return future.isDone();
        }

        @Override
        public Executor io() {
            return task -> later(random.nextLong(PULSE), task);
        }
    }
}
