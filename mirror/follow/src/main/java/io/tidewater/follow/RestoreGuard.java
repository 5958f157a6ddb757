package io.tidewater.follow;

import com.google.common.collect.Comparators;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Position;
import io.tidewater.base.Settings;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.snapshot.History;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ChoiceMarks;
import io.tidewater.table.schema.Superseded;
import io.tidewater.table.state.Span;
import java.util.Optional;

/** Refuses reads from a bucket that has gone back, until a new copy has passed what it forgot. Any thread may call. */
final class RestoreGuard {
    static final String UNCONFIRMED =
            "a new folder, so it serves nothing until capture confirms that the bucket has not gone back";

    private volatile Position remembered = Position.ZERO;

    /** The present is never before it, though the metalog may have passed a restore by the time that this node starts. */
    private volatile Position rememberedApplied = Position.ZERO;

    private boolean isBehind;

    /** Nothing before it is served. */
    private volatile Position floor = Position.ZERO;

    /** The head that this node found, while that lacks an exclusion of the node's own settings. Capture's next commit settles it. */
    private volatile Optional<Position> doubted = Optional.empty();

    private Optional<ClusterConfig> uncompared = Optional.empty();

    /** Neither its folder nor a peer can tell this node whether the bucket has gone back, and capture has not yet done so. */
    private volatile boolean isUnconfirmed;

    /** The metalog's head as this node first found it. */
    private long firstHeadBatch = Long.MAX_VALUE;

    private long firstHeadPosition = Long.MAX_VALUE;

    /** Takes positions that this node saw in the metalog and in the version log before it started. */
    synchronized void remember(Position published, Position applied, ClusterConfig settings) {
        rememberedApplied = applied;
        remembered = published;
        uncompared = Optional.of(settings);
        isUnconfirmed = published.equals(Position.ZERO)
                && !settings.get(Settings.SOURCE_URL).isEmpty();
    }

    synchronized void rememberApplied(Position applied) {
        rememberedApplied = Comparators.max(rememberedApplied, applied);
    }

    /** To be called with the first history, in which a bucket may have been closed and opened again since what is applied. */
    synchronized void observeFirst(History history) {
        Attributes database = history.version().database();
        for (Span span : history.unapplied()) {
            for (SchemaChange change : span.schemaChanges()) {
                if (change instanceof SchemaChange.OfDatabase described) {
                    floor = isClosed(database) ? Comparators.max(floor, change.position()) : floor;
                    database = described.change().applyTo(database);
                }
            }
        }
    }

    private static boolean isClosed(Attributes database) {
        return Superseded.of(database).equals(Optional.of(Superseded.BUCKET));
    }

    /** To be called with a history that has just been read to the store's head. */
    synchronized void observeLoaded(History history) {
        Position head = history.end(history.headBatch()).position();
        isBehind = head.isBefore(remembered);
        if (uncompared
                .filter(settings -> ChoiceMarks.areBehind(history.newestDatabase(), settings))
                .isPresent()) {
            doubted = Optional.of(head);
        }
        uncompared = Optional.empty();
        firstHeadBatch = Math.min(firstHeadBatch, history.headBatch());
        firstHeadPosition = Math.min(firstHeadPosition, head.value());
        observe(history);
    }

    /** To be called with a history that was read to the store's head after a peer had seen that position. */
    synchronized void compare(History history, Position seen) {
        if (history.end(history.headBatch()).position().isBefore(seen)) {
            remembered = Comparators.max(remembered, seen);
            isBehind = true;
            observe(history);
        }
        isUnconfirmed = false;
    }

    boolean isUnconfirmed() {
        return isUnconfirmed;
    }

    /** To be called with each history before anything is served from it. */
    synchronized void observe(History history) {
        Position head = history.end(history.headBatch()).position();
        isBehind &= head.isBefore(remembered);
        if (isBehind || isClosed(history.newestDatabase())) {
            floor = Comparators.max(floor, new Position(head.value() + 1));
        }
        floor = Comparators.max(floor, Superseded.servedFrom(history.newestDatabase()));
        doubted = doubted.filter(head::isAtOrBefore);
        // Capture's first commit says whether the bucket has gone back.
        // With several sources, its first entry comes before it has asked any.
        isUnconfirmed &= history.end(history.headBatch()).sources().isEmpty()
                ? history.headBatch() <= firstHeadBatch
                : head.value() <= firstHeadPosition;
    }

    /** For a read that has not asked for the past. */
    void admitAsPresent(Position position) {
        admit(position);
        if (position.isBefore(rememberedApplied)) {
            throw new ReadException(
                    ReadException.Reason.INCOMPLETE,
                    "the bucket has gone back, as after a restore, and apply has yet to pass position %d again"
                            .formatted(rememberedApplied.value()));
        }
    }

    void admit(Position position) {
        if (position.isBefore(floor)) {
            throw new ReadException(
                    ReadException.Reason.INCOMPLETE,
                    "the bucket has gone back, as after a restore, and every table is still being copied from the source");
        } else if (isUnconfirmed) {
            throw new ReadException(ReadException.Reason.UNAVAILABLE, "this query node has " + UNCONFIRMED);
        } else if (doubted.isPresent()) {
            throw new ReadException(
                    ReadException.Reason.INCOMPLETE,
                    "the bucket lacks an exclusion of this node's settings, as after a restore, and capture has yet to start");
        }
    }
}
