package io.tidewater.capture.disk;

import io.tidewater.base.Environment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The newest value of each key, on capture's disk. It is written in generations, and drops the oldest when it is full or old,
 * but never one with a write that is not yet published. So a key that it lacks has had no write since {@link
 * #completeAfter}. Not thread-safe.
 */
public final class RecentValues implements AutoCloseable {
    private static final int GENERATIONS = 4;
    private static final int ENTRY_OVERHEAD_BYTES = 32;

    private static final class Generation {
        final LocalStore store;
        final long startNanos;
        long bytes;

        /** Of the commit that its last write belongs to, once that is known. */
        long lastPosition = Long.MAX_VALUE;

        Generation(LocalStore store, long startNanos) {
            this.startNanos = startNanos;
            this.store = store;
        }
    }

    private final Environment environment;
    private final Path folder;
    private final long generationNanos;
    private final long generationBytes;
    private final LongSupplier published;

    /** The newest first. */
    private final Deque<Generation> generations = new ArrayDeque<>();

    private long created;
    private boolean isSwept;
    private long completeAfter;

    /**
     * @param purgeWithin no value stays for more than half of this
     * @param published the position of the last published commit
     */
    public RecentValues(
            Environment environment, Path folder, long capacityBytes, Duration purgeWithin, LongSupplier published) {
        this.environment = environment;
        this.generationNanos = TimeUnit.NANOSECONDS.convert(purgeWithin) / (2 * GENERATIONS);
        this.folder = folder;
        this.generationBytes = Math.max(1, capacityBytes / GENERATIONS);
        this.published = published;
    }

    public void put(byte[] key, byte[] value) {
        // Each generation takes memory. So while the oldest cannot go yet, the newest grows.
        if (generations.isEmpty() || (generations.size() <= GENERATIONS && isDone(generations.getFirst()))) {
            sweepOnce();
            generations.addFirst(new Generation(
                    LocalStore.temporary(folder.resolve(Long.toString(created++))), environment.nanoTime()));
        }
        Generation newest = generations.getFirst();
        newest.bytes += key.length + value.length + ENTRY_OVERHEAD_BYTES;
        newest.lastPosition = Long.MAX_VALUE;
        newest.store.use((map, writes) -> {
            map.put(writes, key, value);
            return key;
        });
    }

    /** Whether rows that take so many bytes in the store's files would leave most of the room to others. */
    public boolean hasRoomFor(long storedBytes) {
        return storedBytes <= generationBytes;
    }

    public Optional<byte[]> get(byte[] key) {
        return generations.stream()
                .flatMap(it -> it.store.use((map, _) -> Optional.ofNullable(map.get(key))).stream())
                .findFirst();
    }

    /** The writes so far belong to this commit or earlier ones. */
    public void committed(long position) {
        for (Generation generation : generations) {
            generation.lastPosition = Math.min(generation.lastPosition, position);
        }
        sweepOnce();
        while (!generations.isEmpty()
                && (sharesTaken() > GENERATIONS || ageOf(generations.getLast()) >= GENERATIONS * generationNanos)
                && generations.getLast().lastPosition <= published.getAsLong()) {
            Generation oldest = generations.removeLast();
            completeAfter = oldest.lastPosition;
            oldest.store.close();
        }
    }

    private boolean isDone(Generation generation) {
        return generation.bytes >= generationBytes || ageOf(generation) >= generationNanos;
    }

    /** A generation that has outgrown its share of the room counts for as many as it fills. */
    private long sharesTaken() {
        long shares = 0;
        for (Generation generation : generations) {
            shares += Math.max(1, generation.bytes / generationBytes);
        }
        return shares;
    }

    private long ageOf(Generation generation) {
        return environment.nanoTime() - generation.startNanos;
    }

    private void sweepOnce() {
        if (!isSwept && Files.exists(folder)) {
            LocalStore.deleteLeftovers(folder);
        }
        isSwept = true;
    }

    /** A published position. */
    public long completeAfter() {
        return completeAfter;
    }

    @Override
    public void close() {
        generations.forEach(generation -> generation.store.close());
    }
}
