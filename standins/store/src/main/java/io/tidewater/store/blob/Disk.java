package io.tidewater.store.blob;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidewater.base.DurableFiles;
import io.tidewater.store.namespace.BlobId;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This node's copies: one file for each blob, spread over {@link #SHARDS} directories. */
public final class Disk {
    public static final Duration PROBE_PERIOD = Duration.ofSeconds(3);

    static final int SHARDS = 64;
    private static final Duration HUNG_AFTER = Duration.ofSeconds(30);

    private static final int MAX_SUSPECTS = 1000;

    /** A complete file that is not yet a copy. Closing it removes it. */
    record Draft(Blob blob, Path file) implements AutoCloseable {
        @Override
        public void close() throws IOException {
            Files.deleteIfExists(file);
        }
    }

    private final Path blobs;
    private final Path drafts;
    private final FileStore volume;
    private final long reserveBytes;
    private final AtomicLong draftNumber = new AtomicLong();
    private final AtomicInteger filling = new AtomicInteger();
    private final Set<BlobId> suspects = ConcurrentHashMap.newKeySet();
    private volatile long probedAt = System.nanoTime();
    private volatile @Nullable String probeFailure;

    /** @param reserveBytes left free, so that a full disk can still log the deletes that relieve it */
    public Disk(Path directory, long reserveBytes) throws IOException {
        this.blobs = Files.createDirectories(directory.resolve("blobs"));
        this.drafts = Files.createDirectories(directory.resolve("drafts"));
        this.volume = Files.getFileStore(blobs);
        this.reserveBytes = reserveBytes;
        for (Path leftover : children(drafts)) {
            Files.delete(leftover);
        }
        for (int shard = 0; shard < SHARDS; shard++) {
            Files.createDirectories(shard(shard));
        }
        DurableFiles.sync(blobs);
        DurableFiles.sync(directory);
    }

    /** Why it takes no more objects, if it takes none. */
    public Optional<String> problem() {
        try {
            requireRoom(0);
        } catch (IOException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
        return System.nanoTime() - probedAt > HUNG_AFTER.toNanos()
                ? Optional.of("Its disk has not finished a write for %d s.".formatted(HUNG_AFTER.toSeconds()))
                : Optional.ofNullable(probeFailure);
    }

    /** Takes a byte along the way of a copy. One thread calls it, every {@link #PROBE_PERIOD}. */
    public void probe() {
        try (var draft = new Draft(new Blob(BlobId.FIRST, 1), newDraftPath())) {
            DurableFiles.sync(Files.write(draft.file(), new byte[1]));
            Files.delete(Files.move(draft.file(), blobs.resolve("probe"), StandardCopyOption.ATOMIC_MOVE));
            probeFailure = null;
        } catch (IOException e) {
            probeFailure = "It cannot write to its disk, so it takes no copies: " + e.getMessage();
        }
        probedAt = System.nanoTime();
    }

    /** Files whose bytes are still arriving. */
    public int uploadsInProgress() {
        return filling.get();
    }

    /** Writes an object's bytes and their checksums. */
    Draft draft(BlobId id, long size, ByteSource bytes) throws IOException {
        return draft(new Blob(id, size), file -> {
            var writer = new BlobWriter(id, file);
            bytes.sendTo(writer);
            if (writer.finish().size() != size) {
                throw new IOException("%s is not %d bytes long".formatted(id, size));
            }
        });
    }

    /** Keeps another node's file, if its checksums pass here. */
    void receive(Blob blob, ByteSource fileBytes) throws IOException {
        try (Draft draft = draft(blob, fileBytes)) {
            verify(draft.file(), blob);
            keep(draft);
        }
    }

    private Draft draft(Blob blob, ByteSource fileBytes) throws IOException {
        requireRoom(blob.fileBytes());
        var draft = new Draft(blob, newDraftPath());
        filling.incrementAndGet();
        try (FileChannel file = FileChannel.open(draft.file(), CREATE_NEW, WRITE)) {
            fileBytes.sendTo(new SteadyFile(file));
            return draft;
        } catch (IOException | RuntimeException e) {
            draft.close();
            throw e;
        } finally {
            filling.decrementAndGet();
        }
    }

    /** Makes the draft a synced copy, in place of any damaged one. The draft stays readable. */
    void keep(Draft draft) throws IOException {
        DurableFiles.sync(draft.file()); // First, or a crash could replace a sound copy with an empty file.
        Path link = Files.createLink(newDraftPath(), draft.file());
        Files.move(link, path(draft.blob().id()), StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.sync(shard(draft.blob().id()));
    }

    /** Checks every block of a copy and syncs it, after which it may be counted. */
    boolean vouchFor(Blob blob) {
        try {
            verify(path(blob.id()), blob);
            DurableFiles.sync(path(blob.id()));
            DurableFiles.sync(shard(blob.id()));
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    boolean hasFileOfRightSize(Blob blob) {
        try {
            return Files.size(path(blob.id())) == blob.fileBytes();
        } catch (IOException _) {
            return false;
        }
    }

    boolean hasFile(BlobId id) {
        return Files.exists(path(id));
    }

    BlobReader open(Blob blob) throws IOException {
        return new BlobReader(path(blob.id()), blob);
    }

    void delete(BlobId id) throws IOException {
        Files.deleteIfExists(path(id));
    }

    /** Notes a copy that could not be read. Past the bound, scrubbing finds it later. */
    void suspect(BlobId id) {
        if (suspects.size() < MAX_SUSPECTS) {
            suspects.add(id);
        }
    }

    List<BlobId> takeSuspects() {
        List<BlobId> taken = List.copyOf(suspects);
        taken.forEach(suspects::remove);
        return taken;
    }

    List<BlobId> list(int shard) throws IOException {
        List<BlobId> ids = new ArrayList<>();
        for (Path file : children(shard(shard))) {
            try {
                ids.add(BlobId.parse(file.getFileName().toString()));
            } catch (IllegalArgumentException _) {
                // Somebody else's file is not ours to judge.
            }
        }
        return ids;
    }

    private static void verify(Path file, Blob blob) throws IOException {
        if (Files.size(file) != blob.fileBytes()) {
            throw new IOException("The file of %s has the wrong length".formatted(blob.id()));
        }
        try (var reader = new BlobReader(file, blob)) {
            reader.send(0, blob.size(), _ -> {});
        }
    }

    private void requireRoom(long bytes) throws IOException {
        long free = volume.getUsableSpace();
        if (free - bytes < reserveBytes) {
            throw new IOException(
                    "Its disk is full (%d MB free, and store.disk_reserve is %d MB). Free space or add nodes."
                            .formatted(free >> 20, reserveBytes >> 20));
        }
    }

    private Path newDraftPath() {
        return drafts.resolve(Long.toString(draftNumber.incrementAndGet()));
    }

    private Path path(BlobId id) {
        return shard(id).resolve(id.toString());
    }

    private Path shard(BlobId id) {
        return shard(Math.floorMod(id.random().getMostSignificantBits(), SHARDS));
    }

    private Path shard(int number) {
        return blobs.resolve(HexFormat.of().toHexDigits((byte) number));
    }

    private static List<Path> children(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        }
    }
}
