package io.tidewater.postgres;

import io.tidewater.base.Position;
import io.tidewater.postgres.connection.Server;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.history.Bookmark;
import io.tidewater.postgres.history.Timelines;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.Salvage;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.LostLog;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.table.schema.SourceView;
import java.util.Optional;

/**
 * Where a {@link LogFollower} begins.
 *
 * @param server the only one from which it reads
 * @param database on that server
 * @param from the place in the log from which it reads
 * @param published the last commit in the metalog, of this history or of one that was lost
 * @param recovery why the published tables cannot be continued, if they cannot
 * @param sameHistory whether the database is known to have gone on from the last published commit
 * @param sameDatabase whether it is that commit's database or a physical copy, as opposed to a restored dump
 */
record Start(
        Server server,
        SourceDatabase database,
        String identity,
        long history,
        long run,
        long positionShift,
        long from,
        MirrorCatalog.Stored catalog,
        Optional<Bookmark> published,
        Optional<String> recovery,
        boolean sameHistory,
        boolean sameDatabase) {
    Start {
        catalog = Salvage.pastOwnIds(catalog);
    }

    Timelines lineage() {
        return Timelines.continuedOn(server, published, !sameHistory);
    }

    /** The database's attributes that need not be announced first. A new copy of everything forgets the views. */
    Attributes keptAttributes() {
        return recovery.isEmpty()
                ? catalog.database()
                : catalog.database().withTopic(SourceView.TOPIC, Attributes.NONE);
    }

    /** The commits that are published keep their positions. */
    long positionOf(long placeInLog) {
        return placeInLog
                + continued()
                        .filter(last -> placeInLog <= last.commit())
                        .map(Bookmark::positionShift)
                        .orElse(positionShift);
    }

    /** A new copy needs no record of what it skips, since its truncations void a lost history. */
    SkippedPositions skippedPositions() {
        var known = new SkippedPositions(
                positionShift, SkippedPositions.of(catalog.database()).skips());
        return continued()
                .filter(last -> last.positionShift() < positionShift)
                .map(last -> known.plus(new SkippedPositions.Skip(last.position(), last.commit() + positionShift)))
                .orElse(known);
    }

    Attributes markOfLostLog() {
        return LostLog.mark(
                history,
                published
                        .filter(last -> !last.marksFoundation())
                        .map(last -> new Commit(new Position(last.position()), last.commitTime()))
                        .orElse(Commit.NONE));
    }

    /** The commit to go on from, unless every table must be copied. */
    Optional<Bookmark> continued() {
        return published.filter(_ -> recovery.isEmpty());
    }
}
