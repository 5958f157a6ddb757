package io.tidewater.store.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Json;
import io.tidewater.consensus.DamagedSnapshotException;
import io.tidewater.consensus.Entry;
import io.tidewater.consensus.Leadership;
import io.tidewater.consensus.StateMachine;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link Namespace} on a voter, and while it leads, does the chores that need a clock. */
public final class NamespaceMachine implements StateMachine {
    private static final Duration STUCK_AFTER = Duration.ofSeconds(3);
    private static final Duration GENERATION = Duration.ofMinutes(1);
    private static final String SNAPSHOT_FILE = "namespace-1.json.gz";
    private static final int BUFFER_BYTES = 64 << 10;

    private record Snapshot(long index, Namespace.Image image) {}

    private final Map<String, Long> heardAt = new HashMap<>();
    private Namespace namespace = new Namespace(Namespace.Image.EMPTY);
    private long index;
    private final Spares spares = new Spares();
    private long sparesPlannedAt = System.nanoTime();
    private long leftToDrain;
    private long drainedAt;
    private long generationStartedAt = System.nanoTime();

    @Override
    public synchronized long restore(@Nullable Path directory) throws IOException {
        Snapshot snapshot = directory == null ? new Snapshot(0, Namespace.Image.EMPTY) : read(directory);
        namespace = new Namespace(snapshot.image());
        index = snapshot.index();
        return index;
    }

    /** Reads to the end before parsing, because gzip's checksum comes last. */
    private static Snapshot read(Path directory) throws IOException {
        return Json.parse(unzip(directory.resolve(SNAPSHOT_FILE), InputStream::readAllBytes), Snapshot.class);
    }

    @Override
    public void verifyFile(Path file) throws IOException {
        unzip(file, input -> input.transferTo(OutputStream.nullOutputStream()));
    }

    private interface Reader<T> {
        T read(InputStream input) throws IOException;
    }

    private static <T> T unzip(Path file, Reader<T> reader) throws IOException {
        try (var stored = Files.newInputStream(file);
                var input = new GZIPInputStream(stored, BUFFER_BYTES)) {
            return reader.read(input);
        } catch (ZipException | EOFException e) {
            throw new DamagedSnapshotException(file + " is damaged", e);
        }
    }

    @Override
    public void writeSnapshot(Path directory) throws IOException {
        Snapshot snapshot;
        synchronized (this) {
            snapshot = new Snapshot(index, namespace.image());
        }
        Path file = Files.createDirectory(directory).resolve(SNAPSHOT_FILE);
        try (var output = new GZIPOutputStream(Files.newOutputStream(file), BUFFER_BYTES)) {
            Json.MAPPER.writeValue(output, snapshot);
        }
    }

    @Override
    public byte[] apply(Entry entry) {
        Command command = decode(entry);
        synchronized (this) {
            index = entry.index();
            if (command instanceof Command.Join join) {
                heardAt.remove(join.node());
            } else if (command instanceof Command.StartGeneration) {
                generationStartedAt = System.nanoTime();
            }
            return Codec.encode(namespace.apply(command));
        }
    }

    @Override
    public byte[] query(byte[] request) {
        Query query = Codec.decode(request, Query.class);
        Object answer;
        synchronized (this) {
            if (query instanceof Query.Heartbeat(String node, var run)
                    && namespace.membership().isRunOf(node, run)) {
                heardAt.put(node, System.nanoTime());
            }
            answer = namespace.answer(query);
            if (query instanceof Query.Moves moves) {
                answer = spares.addTo((Query.Page) answer, moves, namespace);
            }
        }
        return Codec.encode(answer);
    }

    /** The object under a key. A key's absence can come back, so that is left to the leader. */
    @Override
    public Optional<byte[]> recall(byte[] request, List<Entry> unapplied) {
        String key = new String(request, UTF_8);
        if (unapplied.stream().map(NamespaceMachine::decode).anyMatch(command -> names(command, key))) {
            return Optional.empty();
        }
        synchronized (this) {
            var found = (Query.Found) namespace.answer(new Query.Lookup(List.of(key)));
            return Optional.ofNullable(found.objects().get(key)).map(Codec::encode);
        }
    }

    private static boolean names(Command command, String key) {
        return (command instanceof Command.Put put && put.object().key().equals(key))
                || (command instanceof Command.Delete delete && delete.key().equals(key));
    }

    private static Command decode(Entry entry) {
        byte[] json = new byte[entry.data().remaining()];
        entry.data().get(json);
        return Codec.decode(json, Command.class);
    }

    @Override
    public synchronized void leadershipStarted(Leadership leadership) {
        heardAt.clear();
    }

    /** This voter's own view, which may be behind. */
    public synchronized Query.Summary summary() {
        return namespace.summary();
    }

    /** Closes old generations, and gives up on nodes that have been silent, or have owed a copy, for too long. */
    public void lead(Leadership leadership, Duration patience) {
        planSpares(patience);
        for (Command command : dueCommands(patience)) {
            var _ = leadership.append(ByteBuffer.wrap(Codec.encode(command)));
        }
    }

    /** Someone waits for a drain, so rounds follow each other quickly once it makes no progress. */
    private boolean isDrainingStuck() {
        long left = namespace.copiesToDrain();
        if (left != leftToDrain) {
            leftToDrain = left;
            drainedAt = System.nanoTime();
        }
        return left > 0 && System.nanoTime() - Math.max(drainedAt, sparesPlannedAt) > STUCK_AFTER.toNanos();
    }

    private synchronized void planSpares(Duration patience) {
        if (System.nanoTime() - sparesPlannedAt > patience.toNanos() / 2 || isDrainingStuck()) {
            spares.nextRound(namespace);
            sparesPlannedAt = System.nanoTime();
        }
    }

    private synchronized List<Command> dueCommands(Duration patience) {
        long now = System.nanoTime();
        List<Command> due = new ArrayList<>();
        if (now - generationStartedAt > GENERATION.toNanos()) {
            due.add(new Command.StartGeneration(namespace.membership().generation() + 1));
        }
        for (Member member : namespace.membership().members()) {
            long silence = now - heardAt.computeIfAbsent(member.name(), _ -> now);
            if (member.state() == Member.State.ACTIVE && silence > patience.toNanos()) {
                due.add(new Command.MarkAbsent(member.name()));
            }
        }
        return due;
    }
}
