package io.tidewater.store.blob;

import com.google.common.collect.Maps;
import io.tidewater.store.namespace.BlobId;
import io.tidewater.store.namespace.Membership;
import io.tidewater.store.namespace.Run;
import io.tidewater.store.namespace.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes an object's bytes to several nodes, and reads them from whichever has them. No one node can stall it. */
public final class Copies {
    private static final Logger LOG = LoggerFactory.getLogger(Copies.class);
    private static final Duration WRITE_PATIENCE = Duration.ofMillis(700);
    private static final Duration READ_PATIENCE = Duration.ofMillis(300);
    /** Waiting for the last copy saves the namespace a repair. It gets half the time that the others took, within these bounds. */
    private static final Duration MIN_GRACE = Duration.ofMillis(30);

    private static final Duration MAX_GRACE = Duration.ofMillis(300);

    /** Among well nodes, all fail about once in 400 times. */
    private static final int DRAWS_PER_NODE = 2;

    private final Tenure tenure;
    private final Disk disk;
    private final Peers peers;
    private final Executor diskThreads;
    private final int requiredCopies;

    public Copies(Tenure tenure, Disk disk, Peers peers, Executor diskThreads, int requiredCopies) {
        this.tenure = tenure;
        this.disk = disk;
        this.peers = peers;
        this.diskThreads = diskThreads;
        this.requiredCopies = requiredCopies;
    }

    /**
     * Draws ids until one belongs on this node and on others that look well. The bytes then cross the network twice more and not
     * three times, and no copy has to move later. That keeps the nodes' shares even only if clients spread their uploads.
     */
    public BlobId nearby(Supplier<BlobId> ids) {
        Membership membership = peers.membership();
        boolean takesCopies = tenure.run().isPresent() && peers.looksWell(tenure.name());
        return Stream.generate(ids)
                .limit((long) DRAWS_PER_NODE * membership.members().size())
                .filter(id -> {
                    List<String> homes = membership.homes(id);
                    return (!takesCopies || homes.contains(tenure.name()))
                            && homes.stream().allMatch(peers::looksWell);
                })
                .findFirst()
                .orElseGet(ids);
    }

    /**
     * Returns the nodes that have synced the bytes, each with the run that did. They pass through a local file, which bounds memory and lets each
     * node take them at its own pace.
     */
    public Map<String, Run> write(BlobId id, long size, ByteSource bytes, Progress progress) throws IOException {
        Disk.Draft draft = disk.draft(id, size, bytes);
        Supplier<List<String>> nodes = () -> wellFirst(peers.membership().ranking(id));
        long began = System.nanoTime();
        var attempts = new Attempts<>(nodes, (node, advanced) -> store(node, draft, advanced));
        try {
            nodes.get().stream()
                    .limit(Membership.COPIES)
                    .filter(peers::looksWell)
                    .forEach(_ -> attempts.startNext());
            if (!attempts.await(requiredCopies, WRITE_PATIENCE, progress::advance)) {
                // These bytes will never get a name, which the namespace could tell only minutes from now.
                attempts.successes().keySet().forEach(node -> peers.discard(node, draft.blob()));
                throw new IOException("Cannot store %d copies: %s".formatted(requiredCopies, attempts.failures()));
            }
            attempts.linger(
                    Membership.COPIES,
                    Duration.ofNanos(
                            Math.clamp((System.nanoTime() - began) / 2, MIN_GRACE.toNanos(), MAX_GRACE.toNanos())));
            return Map.copyOf(attempts.successes());
        } finally {
            var _ = attempts.allFinished().whenCompleteAsync((_, _) -> remove(draft), diskThreads);
        }
    }

    /** A process that has lost its name treats the one that has it like any other node. */
    private CompletableFuture<Run> store(String node, Disk.Draft draft, Runnable advanced) {
        Run run = tenure.run().orElse(null);
        if (run == null || !node.equals(tenure.name())) {
            return peers.store(node, draft.blob(), draft.file(), advanced);
        }
        var kept = new CompletableFuture<Run>();
        diskThreads.execute(() -> {
            try {
                disk.keep(draft);
                kept.complete(run);
            } catch (IOException | RuntimeException e) {
                kept.completeExceptionally(e);
            }
        });
        return kept;
    }

    private static void remove(Disk.Draft draft) {
        try {
            draft.close();
        } catch (IOException e) {
            LOG.warn("Cannot remove {}; the next start will", draft.file(), e);
        }
    }

    /** Sends a range. Each piece comes from the local copy if that is sound there, and else from another holder. */
    public void read(StoredObject object, long from, long to, ByteSink sink) throws IOException {
        try (BlobReader local = openLocal(object);
                Pieces remote = local == null ? new Pieces() : null) {
            for (long at = from; at < to; ) {
                ByteBuffer piece;
                try {
                    piece = readPiece(object, local, at, remote == null ? to : Math.min(to, at + remote.bytes()));
                } catch (IOException _) {
                    // Every copy may be damaged somewhere in the piece, and yet not in the same block.
                    piece = readPiece(object, local, at, Math.min(to, at - at % Blob.BLOCK_BYTES + Blob.BLOCK_BYTES));
                }
                at += piece.remaining();
                sink.write(piece);
            }
        }
    }

    private ByteBuffer readPiece(StoredObject object, @Nullable BlobReader local, long from, long to)
            throws IOException {
        ByteBuffer piece = local == null ? null : readLocal(object, local, from, to);
        return piece != null ? piece : readRemote(object, from, Math.min(to, from + Pieces.LARGE_BYTES));
    }

    private @Nullable BlobReader openLocal(StoredObject object) {
        boolean listed = object.holders().contains(tenure.name());
        try {
            return listed || disk.hasFile(object.blob()) ? disk.open(Blob.of(object)) : null;
        } catch (IOException _) {
            disk.suspect(object.blob());
            return null;
        }
    }

    private @Nullable ByteBuffer readLocal(StoredObject object, BlobReader local, long from, long to) {
        try {
            return local.read(from, to);
        } catch (IOException e) {
            LOG.warn("Reading {} from another node: {}", object.key(), e.getMessage());
            disk.suspect(object.blob());
            return null;
        }
    }

    private ByteBuffer readRemote(StoredObject object, long from, long to) throws IOException {
        List<String> holders = new ArrayList<>(object.holders());
        tenure.run().ifPresent(_ -> holders.remove(tenure.name()));
        Collections.shuffle(holders);
        Map<String, Integer> unanswered = Maps.toMap(holders, peers::unanswered);
        holders.sort(Comparator.comparingInt(node -> unanswered.getOrDefault(node, 0)));
        var attempts =
                new Attempts<>(() -> wellFirst(holders), (node, _) -> peers.read(node, Blob.of(object), from, to));
        if (!attempts.await(1, READ_PATIENCE, () -> {})) {
            throw new IOException("No copy of %s can be read: %s".formatted(object.key(), attempts.failures()));
        }
        return attempts.successes().values().iterator().next();
    }

    /** Frees the space of bytes that the namespace has dropped for good. */
    public void discard(StoredObject object) {
        for (String node : object.holders()) {
            peers.discard(node, Blob.of(object));
        }
    }

    private List<String> wellFirst(List<String> nodes) {
        List<String> ordered = new ArrayList<>(nodes.size());
        List<String> unwell = new ArrayList<>();
        nodes.forEach(node -> (peers.looksWell(node) ? ordered : unwell).add(node));
        ordered.addAll(unwell);
        return ordered;
    }
}
