package io.tidewater.source;

import io.tidewater.base.Json;
import io.tidewater.consensus.DamagedSnapshotException;
import io.tidewater.consensus.Leadership;
import io.tidewater.consensus.StateMachine;
import io.tidewater.source.commitlog.Entry;
import io.tidewater.source.commitlog.Fragments;
import io.tidewater.source.replica.Replica;
import io.tidewater.source.replica.ReplicaFiles;
import io.tidewater.source.storage.RowStore;
import io.tidewater.source.storage.StorageException;
import io.tidewater.table.codec.CorruptDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Presents the {@link Replica} to consensus, which replaces it at each start and whenever the leader sends a snapshot. */
final class SourceMachine implements StateMachine, AutoCloseable {
    /** What the node does about changes in the machine, and knows for it. None may wait for the log. */
    interface Listener {
        void leadershipStarted(Leadership leadership, Replica replica);

        void leadershipEnded();

        /** The replica is about to close, which waits for everyone who reads it. */
        void evictReaders();

        boolean hasRoom();

        long reservedBytes();

        boolean isCaptureStalled();

        CompletableFuture<?> probeStore();

        Deputy.Answer answer(Deputy.Offer offer);
    }

    private static final byte[] NO_RESULT = {};

    private final Path working;
    private final Function<Path, RowStore> stores;
    private final long retentionStepBytes;
    private final HistoryCheck history;
    private final Listener listener;
    private Fragments fragments = new Fragments();
    private volatile @Nullable Replica replica;
    private boolean suspectRows;

    SourceMachine(
            Path working,
            Function<Path, RowStore> stores,
            long retentionStepBytes,
            HistoryCheck history,
            Listener listener) {
        this.working = working;
        this.stores = stores;
        this.retentionStepBytes = retentionStepBytes;
        this.history = history;
        this.listener = listener;
    }

    Optional<Replica> replica() {
        return Optional.ofNullable(replica);
    }

    @Override
    public long restore(@Nullable Path snapshot) throws IOException {
        suspectRows |= replica().flatMap(old -> old.store().damage()).isPresent();
        close();
        fragments = new Fragments();
        history.forget();
        try {
            Replica restored = ReplicaFiles.open(snapshot, working, stores, retentionStepBytes, suspectRows);
            suspectRows = false;
            replica = restored;
            return restored.state().index();
        } catch (CorruptDataException | StorageException e) {
            throw unreadable(e);
        }
    }

    @Override
    public void verifyFile(Path file) throws IOException {
        try {
            ReplicaFiles.verifyFile(file);
        } catch (StorageException e) {
            throw unreadable(e);
        }
    }

    @Override
    public void verifySnapshot(Path directory) throws IOException {
        try {
            ReplicaFiles.verifyRest(directory);
        } catch (CorruptDataException | StorageException e) {
            throw unreadable(e);
        }
    }

    private static IOException unreadable(RuntimeException cause) {
        return cause instanceof StorageException storage && !storage.isDamage()
                ? new IOException(cause)
                : new DamagedSnapshotException("The source's snapshot is damaged", cause);
    }

    @Override
    public byte[] apply(io.tidewater.consensus.Entry fragment) throws IOException {
        Replica current = replica().orElseThrow();
        Optional<StorageException> damage = current.store().damage();
        if (damage.isPresent()) {
            // Consensus then restores this replica, from its peers if the snapshot is damaged too.
            throw new IOException("The source's rows are damaged", damage.get());
        }
        Entry entry = fragments.add(fragment.term(), fragment.data());
        if (entry == null) {
            return NO_RESULT;
        }
        if (entry instanceof Entry.Batch batch && batch.matched()) {
            history.vouchedForAt(fragment.index());
        }
        long start = System.nanoTime();
        long positionBefore = current.apply(fragment.index(), entry);
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(positionBefore)
                .putLong(System.nanoTime() - start)
                .array();
    }

    @Override
    public byte[] query(byte[] request) {
        return Json.bytes(listener.answer(Json.parse(request, Deputy.Offer.class)));
    }

    @Override
    public void writeSnapshot(Path directory) throws IOException {
        ReplicaFiles.write(replica().orElseThrow(), directory);
    }

    @Override
    public long oldestNeededIndex() {
        return replica().map(current -> current.backlog().floor().index() + 1).orElse(0L);
    }

    @Override
    public boolean isWitness() {
        return history.matched();
    }

    @Override
    public boolean hasRoom() {
        return listener.hasRoom();
    }

    @Override
    public long reservedBytes() {
        return listener.reservedBytes();
    }

    @Override
    public boolean isStalled() {
        return listener.isCaptureStalled();
    }

    @Override
    public CompletableFuture<?> probe() {
        return listener.probeStore();
    }

    /** The rows are copied while an entry may be half applied, and only the log says whose they are. */
    @Override
    public boolean survivesLossOfLog() {
        return false;
    }

    @Override
    public void leadershipStarted(Leadership leadership) {
        listener.leadershipStarted(leadership, replica().orElseThrow());
    }

    @Override
    public void leadershipEnded(Leadership leadership) {
        listener.leadershipEnded();
    }

    @Override
    public void close() {
        Replica old = replica;
        replica = null;
        if (old != null) {
            listener.evictReaders();
            old.close();
        }
    }
}
