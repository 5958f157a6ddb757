package io.tidewater.follow;

import io.tidewater.base.NodeReport;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.cache.LogHeads;
import io.tidewater.scan.index.BucketRanks;
import io.tidewater.scan.snapshot.AsOf;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.snapshot.Stamp;
import io.tidewater.scan.view.TableCaches;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** A query node's view of the mirror. Any thread may call it. */
public interface Mirror {
    /**
     * Fixes the position of a read that has arrived: none older than any read of this database that has finished, on any
     * node. This waits for one round among the query nodes.
     *
     * @throws ReadException if the options cannot be met
     */
    Read begin(Database database, ReadOptions options);

    /**
     * Like {@link #begin}, but may guess the position and return at once. The guess is wrong if another node has
     * just moved on, so this is for queries that are short and have no effects.
     */
    default Read beginEarly(Database database, ReadOptions options) {
        return begin(database, options);
    }

    /**
     * Returns once {@link #latest} of {@code live} is as new as a read of it would be now.
     *
     * @throws ReadException if that cannot be proven
     */
    default void catchUp(ReadOptions options) {
        Read read = begin(Database.LIVE, options);
        while (!read.confirm()) {
            read = read.successor().orElseGet(() -> begin(Database.LIVE, options));
        }
    }

    /**
     * The newest snapshot that this node has, at once and with no head check, or nothing while it starts. It is for
     * describing statements and for status, not for answers.
     */
    Optional<Snapshot> latest(Database database);

    /**
     * The snapshot that a peer reads, which has to prove that position itself. If this node is behind, it catches up for as
     * long as the cancellation lets it.
     *
     * @return empty if this node has moved on by more than a few seconds, or has another history
     * @throws ReadException if it cannot catch up
     */
    default Optional<Snapshot> at(Database database, Stamp stamp, Cancellation cancellation) {
        return latest(database).filter(latest -> latest.stamp().equals(stamp));
    }

    /**
     * The tables at a place that this node has reached. For a time that has only just passed, it waits a few seconds.
     *
     * @throws ReadException if the place is too old, still to come, or cannot be shown exactly
     */
    default Snapshot asOf(Database database, AsOf asOf, Cancellation cancellation) {
        return latest(database)
                .filter(latest -> asOf.equals(new AsOf.AtPosition(latest.position())))
                .orElseThrow(() -> new ReadException(ReadException.Reason.NO_SUCH_POSITION, asOf + " is not at hand"));
    }

    /**
     * @param snapshots the one that is served now, and then those that probably will be; none while the node starts
     * @param passed the last few that were served before, oldest first
     * @param moved completes when there may be others
     */
    record Outlook(List<Snapshot> snapshots, List<Snapshot> passed, CompletableFuture<?> moved) {}

    /** For preparing answers ahead. None of it has been confirmed, so only a read at the same position may use them. */
    default Outlook outlook(Database database) {
        return new Outlook(List.of(), List.of(), new CompletableFuture<>());
    }

    /** They cover every snapshot that it has given since it last loaded the logs. Empty while it loads them. */
    default Optional<LogHeads> heads() {
        return Optional.empty();
    }

    /** See {@link LogHeads#ledTo}. */
    default boolean descendsFrom(LogHeads heads) {
        return false;
    }

    /**
     * Says which tenants' pages this node is to keep from now on, and returns how many bytes it still lacks of those that it owns.
     * That is empty until it has found out.
     */
    default OptionalLong own(BucketRanks ranks) {
        return OptionalLong.of(0);
    }

    /** Empty while the node starts. */
    default Optional<TableCaches> caches() {
        return Optional.empty();
    }

    /** False while so many batches wait for compaction that it takes no new entries of the metalog. */
    default boolean followsMetalog() {
        return true;
    }

    /** For how long neither the store nor a peer has told it of a new entry in the metalog. */
    Duration sinceNewEntry();

    /** Whether this node has caught up, why not, and its positions, lag and cache figures. */
    NodeReport report();
}
