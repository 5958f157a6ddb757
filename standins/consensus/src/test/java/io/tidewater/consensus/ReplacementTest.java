package io.tidewater.consensus;

import static io.tidewater.testkit.Eventually.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Role;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member is replaced, on an empty disk at another address, while its old process runs. */
@Isolated("Ratis's hooks are global")
@Execution(ExecutionMode.SAME_THREAD)
@Slow
class ReplacementTest {
    private static final long RARELY = 1L << 30;
    /** Several election timeouts: ample for a forbidden commit to happen. */
    private static final long WATCH_MILLIS = 3000;

    private static final List<String> HOOKS = List.of("RaftServerImpl.appendEntries", "RaftServerImpl.requestVote");

    /** Whether the first member, by name, takes no entries or requests for votes from the second. */
    private volatile BiPredicate<String, String> isDeaf = (_, _) -> false;

    @TempDir
    Path directory;

    @BeforeEach
    void listen() {
        HOOKS.forEach(hook -> CodeInjectionForTesting.put(hook, (to, from, _) -> {
            if (isDeaf.test(to.toString(), from.toString())) {
                throw new IllegalStateException("Cut off");
            }
            return true;
        }));
    }

    @AfterEach
    void stopListening() {
        HOOKS.forEach(CodeInjectionForTesting::remove);
    }

    /** One peer's file still names the old address, so each process has a peer to make a majority with. */
    @ParameterizedTest(name = "the replaced member leads: {0}")
    @ValueSource(booleans = {true, false})
    void twoProcessesOfOneNameLoseNoAcknowledgedEntry(boolean leads) throws Exception {
        try (var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            group.write(5);
            group.awaitAgreement();
            int replaced = group.after(group.leader(), leads ? 0 : 1);
            int informed = group.after(replaced, 1);
            int uninformed = group.after(replaced, 2);
            List<String> acknowledged = new ArrayList<>(group.acknowledged);
            try (Replica old = replace(group, replaced)) {
                restart(group, informed);
                until(
                        "the informed one has caught up",
                        () -> group.replicas[informed].status().problems().isEmpty());
                isDeaf = (to, from) -> to.equals(name(group, informed))
                        || (to.equals(name(group, uninformed)) && from.equals(name(group, informed)));
                Thread.sleep(WATCH_MILLIS);

                List<Replica> all = new ArrayList<>(List.of(group.replicas));
                all.add(old);
                long end = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(WATCH_MILLIS);
                for (int attempt = 0; System.nanoTime() < end; attempt++) {
                    String word = "try" + attempt;
                    if (commits(all.get(attempt % all.size()), word)) {
                        acknowledged.add(word);
                    }
                    Thread.sleep(20);
                }
            }
            isDeaf = (_, _) -> false;
            restart(group, uninformed);

            until(
                    "all hold the same",
                    () -> group.running()
                            .allMatch(member ->
                                    group.replicas[member].status().problems().isEmpty()
                                            && group.machines[member].words().equals(group.machines[0].words())));
            assertThat(group.machines[0].words()).containsSubsequence(acknowledged);
        }
    }

    @Test
    void aReplacedProcessStaysOutAndSaysWhyEvenIfItStartsAgain() throws Exception {
        try (var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            group.write(5);
            int replaced = group.leader();
            var oldConfig = new GroupConfig(group.group, group.group.members().get(replaced), false, 1 << 20, RARELY);
            try (Replica old = replace(group, replaced)) {
                restart(group, group.after(replaced, 1));
                restart(group, group.after(replaced, 2));
                group.awaitAgreement();
                awaitShutOut(old);
            }
            RatisRun successor = group.replicas[replaced].run();
            try (Replica rebooted = Replica.start(oldConfig, new ListMachine())) {
                awaitShutOut(rebooted);
                group.write(5);
                group.awaitAgreement();
            }
            assertThat(group.replicas[replaced].run()).isSameAs(successor);
        }
    }

    private static void awaitShutOut(Replica old) {
        until("it is out", () -> String.join(" ", old.status().problems()).contains("another address"));
    }

    /** Starts the member's successor, and returns its old replica, which still runs. */
    private Replica replace(TestGroup group, int member) throws IOException {
        Replica old = group.replicas[member];
        var members = new ArrayList<>(group.group.members());
        members.set(
                member,
                TestNodes.onLoopback(Role.STORE, 3, directory.resolve("new")).get(member));
        group.group = new Group(group.group.cluster(), members);
        group.start(member);
        return old;
    }

    private static void restart(TestGroup group, int member) throws IOException {
        group.stop(member);
        group.start(member);
    }

    private static boolean commits(Replica replica, String word) {
        return replica.leadership()
                .map(leadership -> leadership.append(TestGroup.entry(word)).handle((_, failure) -> failure == null))
                .orElse(CompletableFuture.completedFuture(false))
                .completeOnTimeout(false, 500, TimeUnit.MILLISECONDS)
                .join();
    }

    private static String name(TestGroup group, int member) {
        return group.group.members().get(member).name();
    }
}
