package io.tidewater.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The state that a group replicates. {@link #restore}, {@link #apply} and the two leadership events never overlap,
 * and must not wait for an append. An exception from one of them restarts the replica from its last snapshot.
 */
public interface StateMachine {
    /**
     * Replaces all state with a snapshot's: at each start, and when the leader sends one. The directory must not be
     * changed and may vanish afterwards, so copy or hard-link its files.
     *
     * @param snapshot what {@link #writeSnapshot} wrote on some member, or null for the empty state
     * @return the index of the last entry that the state now holds, or 0; only later entries will be applied
     * @throws DamagedSnapshotException if a checksum fails, which makes the replica fetch the state from its peers
     */
    long restore(@Nullable Path snapshot) throws IOException;

    /** Applies the next committed entry, and returns the result for whoever appended it. */
    byte[] apply(Entry entry) throws IOException;

    /**
     * Writes the state into a new directory, in the background while {@link #apply} goes on. The files must show the
     * state as of one entry, no older than the last one applied before this call, and say which entry that is. The
     * caller syncs them.
     *
     * @param directory does not exist yet
     */
    void writeSnapshot(Path directory) throws IOException;

    /**
     * Checks one file of a snapshot that is being sent or received, without changing it. Called from any thread.
     *
     * @throws DamagedSnapshotException if a checksum fails
     */
    void verifyFile(Path file) throws IOException;

    /** Then checks whatever takes several of its files. This must be quick, however large they are. */
    default void verifySnapshot(Path directory) throws IOException {}

    /**
     * The hold on purging: entries from this index on stay readable, here and on any member that catches up from this
     * one's snapshot. It must never decrease between restores. Called from any thread.
     */
    default long oldestNeededIndex() {
        return Long.MAX_VALUE;
    }

    /** Whether this member has at some time since {@link #restore} known its log to be whole. Called from any thread. */
    default boolean isWitness() {
        return false;
    }

    /** The free disk below which it has no {@linkplain #hasRoom room}. */
    default long reservedBytes() {
        return 0;
    }

    /** A leader without room for more hands over to members that have some. Called from any thread. */
    default boolean hasRoom() {
        return true;
    }

    /** Whether this member leads, and the work that it does outside the group has stood still for some seconds. Called from any thread. */
    default boolean isStalled() {
        return false;
    }

    /**
     * Tries, now and on any member, what that work depends on. A stalled leader that fails at it hands over to a member that
     * succeeds. It must not block.
     */
    default CompletableFuture<?> probe() {
        return CompletableFuture.completedFuture(null);
    }

    /** Whether a snapshot is a whole state even if the entries after {@link #oldestNeededIndex} are lost. */
    default boolean survivesLossOfLog() {
        return true;
    }

    /** Answers {@link GroupClient#query} on the leader, from any thread, once the state is known to be current. */
    default byte[] query(byte[] request) {
        throw new UnsupportedOperationException("This group answers no queries");
    }

    /**
     * Answers {@link GroupClient#recall} from the state as it is, on any member and thread. An answer that has once ceased to
     * hold must not come back.
     *
     * @param unapplied entries that may be committed, and may have been applied just now
     * @return empty if one of those could change the answer
     */
    default Optional<byte[]> recall(byte[] request, List<Entry> unapplied) {
        return Optional.empty();
    }

    /** This member leads, and has applied every entry of earlier terms. */
    default void leadershipStarted(Leadership leadership) {}

    /** Comes before any entry of a later term. Appends that were still pending may yet be applied. */
    default void leadershipEnded(Leadership leadership) {}
}
