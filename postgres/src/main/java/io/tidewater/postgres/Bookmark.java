package io.tidewater.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.objects.ObjectStore;
import io.tidewater.postgres.copy.CopyProgress;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.schema.SourceCursor;
import java.util.Optional;

/**
 * All that capture needs to go on after a commit. It travels in the metalog as the cursor's resume token.
 *
 * @param history drawn anew with each replication slot
 * @param positionShift a position is the end of its commit in the log plus this, which is zero unless the log has gone back
 * @param previousCommit the end of the commit before, from where reading brings this commit again
 * @param commitTime with {@code commit}, tells this commit from one that another history has in its place
 * @param catalog the key of the object that holds the tables
 * @param complete whether the first copy is over
 */
record Bookmark(
        long history,
        long positionShift,
        long previousCommit,
        long commit,
        long commitTime,
        String catalog,
        int copiedThrough,
        Optional<CopyProgress> copy,
        long nextRowId,
        boolean complete) {
    static Bookmark of(SourceCursor cursor) {
        return Json.parse(cursor.resumeToken().getBytes(UTF_8), Bookmark.class);
    }

    /** The cursor at the head of the metalog. */
    static Optional<SourceCursor> newestCursor(ClusterConfig config, ObjectStore store) {
        return Metalog.chain(store, Environment.SYSTEM, config.id())
                .head()
                .flatMap(entry -> MetalogEntry.decode(entry.payload()).cursor());
    }

    SourceCursor toCursor(String identity) {
        return new SourceCursor(identity, commit + positionShift, history, Json.text(this));
    }

    /** The place from which a resume reads, and so the farthest that the slot may be confirmed. */
    long restartPoint() {
        return Math.min(previousCommit, copy.map(CopyProgress::since).orElse(Long.MAX_VALUE));
    }
}
