package io.tidewater.consensus;

import static io.tidewater.testkit.Eventually.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Role;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A group in this process, on real sockets and disks, that knows which entries it has acknowledged. */
final class TestGroup implements AutoCloseable {
    static final int ENTRY_BYTES = 1000;
    private static final int STALE_ENTRIES = 1000;

    Group group;
    final List<String> acknowledged = new ArrayList<>();
    final Replica[] replicas;
    final ListMachine[] machines;
    long hold = Long.MAX_VALUE;
    boolean survivesLossOfLog = true;
    boolean fitsOneState;
    Runnable beforeApply = () -> {};
    Runnable beforeRestore = () -> {};
    private final long snapshotEveryBytes;
    private int written;

    TestGroup(Path directory, int size, long snapshotEveryBytes) {
        var nodes = TestNodes.onLoopback(Role.STORE, size, directory);
        this.group = new Group(ClusterConfig.generate(nodes, Map.of()), nodes);
        this.replicas = new Replica[size];
        this.machines = new ListMachine[size];
        this.snapshotEveryBytes = snapshotEveryBytes;
    }

    String name(int member) {
        return group.members().get(member).name();
    }

    Path disk(int member) {
        return group.members().get(member).dataDir();
    }

    /** The member's files whose names start so, in order of name. */
    List<Path> files(int member, String prefix) throws IOException {
        try (Stream<Path> files = Files.walk(disk(member))) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefix))
                    .sorted()
                    .toList();
        }
    }

    boolean hasSnapshotAfter(int member, long index) {
        try {
            return files(member, "nested").stream()
                    .map(file -> file.getParent().getFileName().toString().replaceAll(".*\\D", ""))
                    .anyMatch(label -> !label.isEmpty() && Long.parseLong(label) > index);
        } catch (IOException | UncheckedIOException _) {
            return false; // The snapshot was being replaced.
        }
    }

    boolean canRead(int member, long index) {
        try {
            return replicas[member].read(index).isPresent();
        } catch (IOException _) {
            return false;
        }
    }

    void start(int... members) throws IOException {
        for (int member : members) {
            start(member, false);
        }
    }

    void start(int member, boolean acceptDataLoss) throws IOException {
        machines[member] = new ListMachine();
        machines[member].hold = hold;
        machines[member].fitsOneState = fitsOneState;
        machines[member].survivesLossOfLog = survivesLossOfLog;
        machines[member].beforeApply = beforeApply;
        machines[member].beforeRestore = beforeRestore;
        replicas[member] = Replica.start(config(member, acceptDataLoss), machines[member]);
    }

    GroupConfig config(int member, boolean acceptDataLoss) {
        return new GroupConfig(group, group.members().get(member), acceptDataLoss, 1 << 20, snapshotEveryBytes);
    }

    void startAll() throws IOException {
        start(IntStream.range(0, replicas.length).toArray());
        awaitAgreement();
    }

    void stop(int... members) {
        Arrays.stream(members)
                .parallel()
                .filter(member -> replicas[member] != null)
                .forEach(member -> {
                    replicas[member].close();
                    replicas[member] = null;
                });
    }

    IntStream running() {
        return IntStream.range(0, replicas.length).filter(member -> replicas[member] != null);
    }

    int leader() {
        var leader = new AtomicInteger();
        until("a leader is confirmed", () -> {
            leader.set(running().filter(this::leads).findAny().orElse(-1));
            return leader.get() >= 0;
        });
        return leader.get();
    }

    boolean leads(int member) {
        return replicas[member].leadership().filter(TestGroup::isConfirmed).isPresent();
    }

    static boolean isConfirmed(Leadership leadership) {
        return leadership.confirm().handle((_, failure) -> failure == null).join();
    }

    Leadership leadership() {
        return replicas[leader()].leadership().orElseGet(this::leadership);
    }

    /** The member that comes so many places after another. */
    int after(int member, int places) {
        return (member + places) % replicas.length;
    }

    static ByteBuffer entry(String word) {
        return ByteBuffer.wrap((word + " ".repeat(ENTRY_BYTES - word.length())).getBytes(UTF_8));
    }

    /** Appends without waiting in between, and returns the index of the first entry. */
    long write(int count) {
        List<String> words =
                IntStream.range(0, count).mapToObj(_ -> "w" + written++).toList();
        long first = commit(words);
        acknowledged.addAll(words);
        return first;
    }

    /** The lead may move at any time. Its successor is then given the words that had no answer, unless it has them. */
    private long commit(List<String> words) {
        Leadership leadership = leadership();
        var appends = words.stream().map(word -> leadership.append(entry(word))).toList();
        List<String> unanswered = IntStream.range(0, words.size())
                .filter(at ->
                        appends.get(at).handle((_, failure) -> failure != null).join())
                .mapToObj(words::get)
                .toList();
        if (unanswered.isEmpty()) {
            return appends.getFirst().join().index();
        }
        assertThat(leadership.isActive())
                .as("a leader that failed an append still leads")
                .isFalse();
        ListMachine successor = machines[leader()];
        List<String> lost = new ArrayList<>(unanswered);
        lost.removeAll(successor.words());
        if (lost.equals(words)) {
            return commit(words);
        }
        if (!lost.isEmpty()) {
            commit(lost);
        }
        return unanswered.equals(words)
                ? successor.indexOf(words.getFirst())
                : appends.getFirst().join().index();
    }

    /** Writes until no other member could bring this one up to date from its log. Returns the first new index. */
    long writeUntilPurged(int absent) {
        long first = write(1);
        until("the log's start is purged", () -> {
            boolean purged = running()
                    .filter(member -> member != absent)
                    .allMatch(member -> replicas[member].status().appliedIndex() >= first && !canRead(member, first));
            if (!purged && replicas[leader()].status().appliedIndex() < first + STALE_ENTRIES / 2) {
                write(10);
            }
            return purged;
        });
        return first;
    }

    /** Cuts off the leader with a log that reaches past what {@link #writeUntilPurged} writes, and returns it. */
    int deposeWithStaleEntries(Partitions network) {
        int deposed = leader();
        Optional<Leadership> old = replicas[deposed].leadership();
        network.isolate(name(deposed));
        for (int i = 0; i < STALE_ENTRIES; i++) {
            var _ = old.map(leadership -> leadership.append(ByteBuffer.wrap("stale".getBytes(UTF_8))));
        }
        until("it is deposed", () -> leader() != deposed);
        return deposed;
    }

    void awaitAgreement() {
        until(
                "every running member holds exactly the acknowledged entries",
                () -> running()
                        .allMatch(member -> replicas[member].status().problems().isEmpty()
                                && machines[member].words().equals(acknowledged)));
    }

    @Override
    public void close() {
        stop(running().toArray());
    }
}
