package io.tidewater.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Json;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Remembers the first word of every entry. */
final class ListMachine implements StateMachine {
    record Saved(long index, List<String> words) {}

    private final List<String> words = Collections.synchronizedList(new ArrayList<>());
    private final Map<String, Long> indexes = new HashMap<>();
    private long index;
    private volatile boolean leads;
    volatile long hold = Long.MAX_VALUE;
    volatile boolean restoredSnapshot;
    volatile long ballastBytes;
    volatile byte[] answer;
    volatile boolean failNextApply;
    volatile boolean hasRoom = true;
    volatile boolean cutOff;
    volatile boolean verifies = true;
    volatile boolean damageSeen;
    volatile boolean fitsOneState;
    final AtomicInteger probes = new AtomicInteger();
    volatile boolean survivesLossOfLog = true;
    volatile Runnable beforeApply = () -> {};
    volatile Runnable beforeRestore = () -> {};
    volatile Runnable beforeQuery = () -> {};
    volatile Runnable beforeRecall = () -> {};

    synchronized List<String> words() {
        return List.copyOf(words);
    }

    /** Of a word that this machine has applied itself. */
    synchronized long indexOf(String word) {
        return indexes.get(word);
    }

    static String word(Entry entry) {
        return UTF_8.decode(entry.data()).toString().strip();
    }

    @Override
    public synchronized long restore(Path snapshot) throws IOException {
        beforeRestore.run();
        Saved saved = new Saved(0, List.of());
        if (snapshot != null) {
            saved = read(snapshot.resolve("nested/words"));
            restoredSnapshot = true;
        }
        words.clear();
        words.addAll(saved.words());
        index = saved.index();
        return index;
    }

    private Saved read(Path file) throws IOException {
        try {
            return Json.parse(Files.readAllBytes(file), Saved.class);
        } catch (UncheckedIOException e) {
            damageSeen = true;
            throw new DamagedSnapshotException("Not JSON", e);
        }
    }

    @Override
    public void verifyFile(Path file) throws IOException {
        if (fitsOneState && !words.isEmpty()) {
            throw new IOException("No space left on device");
        }
        if (verifies && file.endsWith("words")) {
            read(file);
        }
    }

    @Override
    public synchronized byte[] apply(Entry entry) throws IOException {
        beforeApply.run();
        if (failNextApply) {
            failNextApply = false;
            throw new IOException("No space left on device");
        }
        index = entry.index();
        words.add(word(entry));
        indexes.put(words.getLast(), index);
        return count();
    }

    @Override
    public synchronized byte[] query(byte[] request) {
        beforeQuery.run();
        return answer == null ? count() : answer;
    }

    @Override
    public Optional<byte[]> recall(byte[] request, List<Entry> unapplied) {
        beforeRecall.run();
        return unapplied.isEmpty() ? Optional.of(count()) : Optional.empty();
    }

    private byte[] count() {
        return Integer.toString(words.size()).getBytes(UTF_8);
    }

    @Override
    public synchronized void writeSnapshot(Path directory) throws IOException {
        Files.createDirectories(directory.resolve("nested"));
        Files.createFile(directory.resolve("empty"));
        try (var ballast = new RandomAccessFile(directory.resolve("ballast").toFile(), "rw")) {
            for (long at = 0; at < ballastBytes; at += 1 << 20) {
                ballast.seek(at);
                ballast.writeLong(at);
            }
        }
        Files.write(directory.resolve("nested/words"), Json.bytes(new Saved(index, words)));
    }

    @Override
    public long oldestNeededIndex() {
        return hold;
    }

    @Override
    public long reservedBytes() {
        return fitsOneState ? Long.MAX_VALUE / 2 : 0;
    }

    @Override
    public boolean hasRoom() {
        return hasRoom;
    }

    @Override
    public void leadershipStarted(Leadership leadership) {
        leads = true;
    }

    @Override
    public void leadershipEnded(Leadership leadership) {
        leads = false;
    }

    @Override
    public boolean isStalled() {
        return leads && cutOff;
    }

    @Override
    public CompletableFuture<?> probe() {
        probes.incrementAndGet();
        return cutOff
                ? CompletableFuture.failedFuture(new IOException("Cut off"))
                : CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean survivesLossOfLog() {
        return survivesLossOfLog;
    }
}
