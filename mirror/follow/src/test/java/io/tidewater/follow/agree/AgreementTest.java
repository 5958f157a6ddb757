package io.tidewater.follow.agree;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Json;
import io.tidewater.objects.ObjectStore;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Forces the races that the simulation is unlikely to draw. */
class AgreementTest {
    private final SeededEnvironment environment = new SeededEnvironment(1);
    private final MemoryStore store = new MemoryStore();
    private final Map<String, Node> reachable = new HashMap<>();
    private final Set<Member> hanging = new HashSet<>();
    private final Set<Member> mute = new HashSet<>();
    private final Set<Member> deaf = new HashSet<>();
    private CompletableFuture<Void> handshake = CompletableFuture.completedFuture(null);
    private long head;
    private int calls;
    private boolean hasPeers;
    private boolean storeIsAway;
    private Runnable afterCreate = () -> {};

    private final class Node {
        final Tail tail = new Tail();
        final Agreement agreement;
        final MembershipKeeper keeper;

        Node(String name, UUID claim, boolean wantsSeat) {
            var self = new Member(name, environment.newId(), name, 0, List.of(claim));
            var log = new MembershipLog(watched(), environment);
            agreement = new Agreement(self, List.of(tail), AgreementTest.this::call, log, environment);
            keeper = new MembershipKeeper(
                    agreement, log, () -> learn(head), wantsSeat, () -> hasPeers, () -> true, environment);
            reachable.put(name, this);
        }

        void learn(long slot) {
            tail.merge(new Note.Progress(slot, List.of()));
        }

        void run(int steps) {
            for (int i = 0; i < steps; i++) {
                keeper.pulse();
                keeper.keep();
            }
        }

        long floor() {
            assertThat(agreement.ask()).isCompleted();
            return agreement.ask().join().floors().getFirst();
        }
    }

    @Test
    void aLoneMemberCallsNobody() {
        Node lone = settled("a");
        lone.learn(5);

        assertThat(lone.floor()).isEqualTo(5);
        assertThat(calls).isZero();
    }

    @Test
    void aFounderAnswersOnlyFromTheHeadAsItWasAfterTheFounding() {
        Node founder = node("a", true);
        afterCreate = () -> head = 9;
        founder.run(2);

        assertThat(founder.agreement.membership().settled()).hasSize(1);
        assertThat(founder.agreement.ask()).isNotDone();
        founder.run(2);
        assertThat(founder.floor()).isEqualTo(9);
    }

    @Test
    void aJoiningMembersMarkIsNoFloor() {
        Node first = settled("a");
        Node newcomer = node("b", true);
        newcomer.run(2);
        first.learn(7);
        assertThat(first.floor()).isEqualTo(7);

        assertThat(newcomer.agreement.membership().joining()).hasSize(1);
        assertThat(newcomer.tail.mark()).isZero();
        assertThat(newcomer.agreement.ask().join().floors()).containsExactly(7L);
    }

    @Test
    void theLastMemberStopsRecordingBeforeItVacates() {
        Node last = settled("a");
        Node client = node("b", false);
        client.run(2);
        assertThat(client.floor()).isZero();
        List<Boolean> agreedOnceVacant = new ArrayList<>();
        afterCreate = () -> agreedOnceVacant.add(client.agreement.ask().isDone());

        last.keeper.leave();

        assertThat(agreedOnceVacant).containsExactly(false);
    }

    @Test
    void onlyAProcessWithADeadMembersClaimTakesOver() {
        Node dead = settled("a");
        head = 4;
        Node twin = node("a", true);
        twin.run(100);
        assertThat(twin.agreement.ask()).isNotDone();
        assertThat(twin.keeper.obstacle()).contains("tidewater forget-query-nodes");

        Node successor = new Node("a", dead.agreement.self().claims().getFirst(), true);
        successor.run(100);

        assertThat(successor.floor()).isEqualTo(4);
    }

    @Test
    void fiveOfEightNodesAreMembers() {
        List<Node> nodes = cluster(8);

        assertThat(nodes).allMatch(node -> node.floor() == 0 && node.keeper.isReady());
        assertThat(nodes).filteredOn(node -> node.keeper.isClient()).hasSize(3);
    }

    @Test
    void twoSilentMembersOfFiveCostOnePulseAndNeedNoStore() {
        List<Node> nodes = cluster(6);
        Node client = nodes.getLast();
        assertThat(client.floor()).isZero();
        nodes.subList(0, 2).forEach(node -> mute.add(node.agreement.self()));
        storeIsAway = true;
        nodes.get(2).learn(4);

        for (Node node : List.of(nodes.get(2), client)) {
            var round = node.agreement.ask();
            node.keeper.pulse();
            assertThat(round).isCompleted();
            assertThat(node.floor()).isEqualTo(4);
        }
    }

    @Test
    void aRoundBetweenPulsesCallsNoMoreMembersThanItNeeds() {
        List<Node> nodes = cluster(6);
        nodes.forEach(node -> assertThat(node.floor()).isZero());
        calls = 0;

        assertThat(nodes.getFirst().agreement.ask()).isCompleted();
        assertThat(nodes.getLast().agreement.ask()).isCompleted();

        assertThat(calls).isEqualTo(2 + 3);
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "4, 2", "5, 3", "8, 5"})
    void twoMembersMayDieTogether(int size, int seated) {
        List<Node> nodes = cluster(size);
        nodes.getFirst().learn(7);
        assertThat(nodes.getFirst().floor()).isEqualTo(7);
        nodes.subList(0, 2).forEach(node -> deaf.add(node.agreement.self()));
        List<Node> survivors = nodes.subList(2, size);

        runFor(Duration.ofSeconds(30), survivors.toArray(Node[]::new));

        assertThat(survivors).allSatisfy(node -> {
            assertThat(node.floor()).isEqualTo(7);
            assertThat(node.agreement.membership().voters()).hasSize(seated).doesNotContainAnyElementsOf(deaf);
        });
    }

    @Test
    void afterAllFiveMembersHaveDiedThreeMustReturn() {
        List<Node> dead = cluster(5);
        dead.forEach(node -> deaf.add(node.agreement.self()));
        head = 9;
        Node first = successorOf(dead.get(0));
        successorOf(dead.get(1)).run(100);
        first.run(100);
        assertThat(first.agreement.ask()).isNotDone();

        successorOf(dead.get(2)).run(1);
        first.run(100);

        assertThat(first.floor()).isEqualTo(9);
    }

    @Test
    void threeThatAreLeftOfFiveForgetTheOthersOnlyOnceEachKnowsEveryRead() {
        List<Node> nodes = cluster(5);
        nodes.subList(0, 2).forEach(node -> deaf.add(node.agreement.self()));
        nodes.get(2).learn(7);
        assertThat(nodes.get(2).floor()).isEqualTo(7);
        deaf.clear();
        Agreement first = nodes.getFirst().agreement;
        first.adopt(withoutLastTwo(first.membership()));

        while (!first.basis().outgoing().isEmpty()) {
            assertThat(first.ask().join().floors()).containsExactly(7L);
        }

        assertThat(nodes.get(1).tail.mark()).isEqualTo(7);
    }

    @Test
    void oneDeathDoesNotEndThreeMembersWhileTwoOutgoingMayGoOnWithTheRest() {
        Membership three = withoutLastTwo(cluster(5).getFirst().agreement.membership());
        List<Member> dead = three.settled().subList(0, 1);

        assertThat(three.isOver(dead)).isFalse();
        assertThat(three.established().isOver(dead)).isTrue();
    }

    @Test
    void nobodyTakesASeatBeforeTheMembershipIsEstablished() {
        Node client = cluster(6).getLast();
        client.agreement.adopt(withoutLastTwo(client.agreement.membership()));
        environment.sleep(Duration.ofMinutes(1));
        List<Integer> members = new ArrayList<>();

        for (int round = 0; round < 2; round++) {
            assertThat(client.agreement.ask()).isCompleted();
            client.keeper.keep();
            members.add(client.agreement.membership().members().size());
        }

        assertThat(members).containsExactly(3, 4);
    }

    @Test
    void aSlowNodeTakesNoSeatUntilItIsWell() {
        var _ = cluster(2);
        Node slow = node("slow", true);
        slow.keeper.noteSlow(true);
        slow.run(10);
        assertThat(slow.keeper.isClient()).isTrue();

        slow.keeper.noteSlow(false);
        slow.run(10);

        assertThat(slow.agreement.membership().settled()).hasSize(3);
    }

    @Test
    void allFiveMembersMayStopAtOnce() {
        List<Node> nodes = cluster(5);
        nodes.forEach(node -> deaf.add(node.agreement.self()));

        nodes.forEach(node -> node.keeper.leave());

        assertThat(nodes.getLast().agreement.membership().isVacant()).isTrue();
    }

    @Test
    void fourMembersWriteAFieldThatEarlierReleasesRefuse() {
        Membership four = cluster(4).getLast().agreement.membership();

        assertThat(Json.MAPPER.valueToTree(four).fieldNames())
                .toIterable()
                .containsExactly("number", "founded", "settled", "joining", "spare");
    }

    @Test
    void aNodeWhoseOwnCallsHangDoesNotRemoveThoseThatStillCallIt() {
        List<Node> nodes = List.of(settled("a"), settled("b"), settled("c"));
        nodes.forEach(node -> node.run(2));
        Node slow = nodes.getFirst();
        hanging.add(slow.agreement.self());

        for (int i = 0; i < 100; i++) {
            nodes.forEach(node -> node.run(1));
        }
        assertThat(slow.agreement.membership().settled()).hasSize(3);

        slow.run(10);
        assertThat(slow.agreement.membership().settled()).containsExactly(slow.agreement.self());
    }

    @Test
    void anyNodeTakesOverFromAMemberThatWasLeftAlone() {
        hasPeers = true;
        Node first = settled("a");
        Node second = settled("b");
        deaf.add(first.agreement.self());
        second.run(100);
        head = 6;
        second.learn(6);
        assertThat(second.floor()).isEqualTo(6);
        deaf.add(second.agreement.self());

        Node returned = node("a", true);
        returned.run(100);

        assertThat(returned.floor()).isEqualTo(6);
    }

    @Test
    void aMemberStopsLookingAtTheStoreOnceTheClusterHasNoOtherNode() {
        hasPeers = true;
        Node first = settled("a");
        Node second = settled("b");
        second.keeper.leave();
        first.run(100);
        assertThat(first.agreement.membership().needsStore()).isTrue();

        hasPeers = false;
        first.run(100);

        assertThat(first.agreement.membership().needsStore()).isFalse();
        assertThat(first.agreement.membership().members()).containsExactly(first.agreement.self());
    }

    /** The member dies after so many steps, the first of which leaves the slow one out. */
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false"})
    void aMemberThatWasLeftOutTakesOverWheneverTheOtherDies(int steps, boolean restarts) {
        hasPeers = true;
        Node first = settled("a");
        Node slow = settled("b");
        leaveOut(slow, first);
        first.run(steps - 1);
        deaf.add(first.agreement.self());
        head = 6;

        Node survivor = restarts ? new Node("b", slow.agreement.self().claims().getFirst(), true) : slow;
        survivor.run(100);

        assertThat(survivor.floor()).isEqualTo(6);
    }

    @Test
    void aMemberThatHasJustLeftTheOtherOutAgreesToNothingOldOnceReplaced() {
        hasPeers = true;
        Node paused = settled("a");
        Node slow = settled("b");
        leaveOut(slow, paused);
        deaf.add(paused.agreement.self());
        head = 8;
        slow.run(100);
        assertThat(slow.floor()).isEqualTo(8);

        assertThat(paused.floor()).isEqualTo(8);
    }

    @Test
    void anOutsiderDoesNotReplaceMembersThatMayNotKnowOfARemoval() {
        hasPeers = true;
        Node first = settled("a");
        Node second = settled("b");
        Node outsider = node("c", false);
        outsider.run(2);
        hanging.add(outsider.agreement.self());
        Membership both = second.agreement.membership();
        var _ = new MembershipLog(store, environment).propose(both.without(List.of(second.agreement.self()), true));

        runFor(Duration.ofSeconds(20), outsider);

        assertThat(outsider.agreement.membership().settled()).containsExactly(first.agreement.self());
        assertThat(first.agreement.ask().join().membership()).isEqualTo(both);
    }

    @Test
    void nodesThatStartTogetherWaitForTheirFirstHandshake() {
        hasPeers = true;
        handshake = new CompletableFuture<>();
        Node first = settled("a");
        Node second = node("b", true);
        for (int i = 0; i < 100; i++) {
            first.run(1);
            second.run(1);
        }

        handshake.complete(null);
        second.run(10);

        assertThat(second.agreement.membership().settled()).hasSize(2);
        assertThat(second.agreement.membership().founded()).isEqualTo(1);
    }

    @Test
    void aNodeThatStartsWaitsForAFounderToReadTheHeads() {
        hasPeers = true;
        Node founder = node("a", true);
        founder.run(2);
        Node second = node("b", true);
        second.run(100);

        founder.run(2);
        second.run(10);

        assertThat(second.agreement.membership().settled()).hasSize(2);
        assertThat(second.agreement.membership().founded()).isEqualTo(1);
    }

    @Test
    void aNodeThatStartsStillReplacesAMemberThatNeverAnswers() {
        hasPeers = true;
        settled("a");
        handshake = new CompletableFuture<>();
        Node second = node("b", true);

        second.run(200);

        assertThat(second.agreement.membership().settled()).containsExactly(second.agreement.self());
    }

    @Test
    void aMemberThatWasReplacedWhilePausedAgreesToNothingOld() {
        hasPeers = true;
        Node paused = settled("a");
        deaf.add(paused.agreement.self());
        head = 8;
        Node other = node("b", true);
        other.run(100);
        assertThat(other.floor()).isEqualTo(8);

        assertThat(paused.floor()).isEqualTo(8);
    }

    @Test
    void aMemberIsReplaceableOnlyOnceItLooksAtTheStore() {
        Node lone = settled("a");
        hasPeers = true;
        var log = new MembershipLog(store, environment);
        List<Boolean> agreedWithoutStore = new ArrayList<>();
        afterCreate = () -> {
            storeIsAway = true;
            if (log.newest(Membership.NONE).replaceable()) {
                agreedWithoutStore.add(lone.agreement.ask().isDone());
            }
            storeIsAway = false;
        };

        lone.run(10);

        assertThat(agreedWithoutStore).containsExactly(false);
    }

    @Test
    void twoMembersNeedNoStoreAndWriteWhatEarlierReleasesRead() {
        hasPeers = true;
        settled("a");
        Node second = settled("b");
        second.learn(2);
        storeIsAway = true;

        assertThat(second.floor()).isEqualTo(2);
        assertThat(Json.MAPPER.valueToTree(second.agreement.membership()).fieldNames())
                .toIterable()
                .containsExactly("number", "founded", "settled", "joining");
    }

    @Test
    void aNodeThatWantsNoSeatEndsItsDeadPredecessorsMembership() {
        Node dead = settled("a");

        Node successor = new Node("a", dead.agreement.self().claims().getFirst(), false);
        successor.run(100);

        assertThat(successor.agreement.ask().getNow(null))
                .matches(agreed -> agreed != null && agreed.membership().isVacant());
    }

    @Test
    void aNodeThatCannotBeCalledSeldomTriesAgainAndSaysSo() {
        hasPeers = true;
        Node member = settled("a");
        Node outcast = node("b", true);
        deaf.add(outcast.agreement.self());

        runFor(Duration.ofMinutes(5), member, outcast);
        long before = member.agreement.membership().number();
        runFor(Duration.ofMinutes(5), member, outcast);

        assertThat(member.agreement.membership().number() - before).isLessThanOrEqualTo(30);
        assertThat(outcast.keeper.isOutcast()).isTrue();
        assertThat(member.keeper.isOutcast()).isFalse();

        deaf.clear();
        runFor(Duration.ofSeconds(70), member, outcast);
        assertThat(outcast.keeper.isOutcast()).isFalse();
        assertThat(member.agreement.membership().settled()).hasSize(2);
    }

    @Test
    void nodesThatCannotReachEachOtherBothAnswer() {
        hasPeers = true;
        Node first = settled("a");
        Node second = settled("b");
        deaf.addAll(List.of(first.agreement.self(), second.agreement.self()));

        runFor(Duration.ofMinutes(1), first, second);

        assertThat(first.agreement.ask()).isCompleted();
        assertThat(second.agreement.ask()).isCompleted();
    }

    @Test
    @KnownBug(value = "reads stop if all members die together and none returns", failsWith = "the survivor's read")
    void aNodeAnswersAfterTwoMembersHaveDiedTogether() {
        hasPeers = true;
        Node first = settled("a");
        Node second = settled("b");
        deaf.addAll(List.of(first.agreement.self(), second.agreement.self()));

        Node survivor = node("c", true);
        survivor.run(1000);

        assertThat(survivor.agreement.ask()).as("the survivor's read").isCompleted();
    }

    /** Returns as soon as the removal is written. */
    private void leaveOut(Node slow, Node by) {
        by.run(2);
        deaf.add(slow.agreement.self());
        for (int i = 0; i < 100 && by.agreement.membership().has(slow.agreement.self()); i++) {
            by.run(1);
        }
        assertThat(by.agreement.membership().members()).containsExactly(by.agreement.self());
        deaf.clear();
    }

    private void runFor(Duration time, Node... nodes) {
        long end = environment.nanoTime() + time.toNanos();
        while (environment.nanoTime() < end) {
            for (int i = 0; i < 5; i++) {
                for (Node node : nodes) {
                    node.keeper.pulse();
                }
            }
            for (Node node : nodes) {
                node.keeper.keep();
            }
        }
    }

    private List<Node> cluster(int size) {
        hasPeers = true;
        List<Node> nodes =
                IntStream.range(0, size).mapToObj(i -> settled("node-" + i)).toList();
        nodes.forEach(node -> node.run(10));
        return nodes;
    }

    private Membership withoutLastTwo(Membership five) {
        return new MembershipLog(store, environment)
                .propose(five.without(five.settled().subList(3, 5), true));
    }

    private Node successorOf(Node dead) {
        Member member = dead.agreement.self();
        deaf.remove(member);
        return new Node(member.name(), member.claims().getFirst(), true);
    }

    private Node settled(String name) {
        Node node = node(name, true);
        node.run(10);
        return node;
    }

    private Node node(String name, boolean wantsSeat) {
        return new Node(name, environment.newId(), wantsSeat);
    }

    private CompletableFuture<Note> call(Member to, Note request) {
        calls++;
        if (hanging.contains(request.from()) || mute.contains(to)) {
            return new CompletableFuture<>();
        }
        if (deaf.contains(to)) {
            return CompletableFuture.failedFuture(new IOException("Connection refused"));
        }
        return handshake.thenApply(
                _ -> requireNonNull(reachable.get(to.host())).agreement.answer(request));
    }

    private ObjectStore watched() {
        return new FaultyStore(store, new FaultyStore.Script() {
            @Override
            public FaultyStore.Fault before(FaultyStore.Verb verb, String key) {
                return storeIsAway ? FaultyStore.Fault.REFUSED : FaultyStore.Fault.NONE;
            }

            @Override
            public void after(FaultyStore.Verb verb, String key) {
                if (verb == FaultyStore.Verb.CREATE) {
                    afterCreate.run();
                }
            }
        });
    }
}
