package io.tidewater.follow;

import io.tidewater.base.Position;
import io.tidewater.scan.snapshot.MirrorSnapshot;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.snapshot.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The last few confirmed snapshots of one database, for the work of peers that are a moment behind. */
final class RecentSnapshots {
    /** Under a backlog, each list of a table's parts takes megabytes. */
    private static final int MOST_LISTED = 3;

    private final int most;
    private volatile List<MirrorSnapshot> newestFirst = List.of();

    RecentSnapshots(int most) {
        this.most = most;
    }

    /** It replaces one with the same stamp, which stands on an older version. */
    synchronized void add(MirrorSnapshot newest) {
        List<MirrorSnapshot> kept = new ArrayList<>(List.of(newest));
        for (MirrorSnapshot older : newestFirst) {
            if (kept.size() < most && !older.stamp().equals(newest.stamp())) {
                kept.add(kept.size() < MOST_LISTED ? older : older.unlisted());
            }
        }
        newestFirst = kept;
    }

    Optional<MirrorSnapshot> find(Position position) {
        return newestFirst.stream()
                .filter(snapshot -> snapshot.position().equals(position))
                .findFirst();
    }

    Optional<Snapshot> find(Stamp stamp) {
        for (Snapshot snapshot : newestFirst) {
            if (snapshot.stamp().equals(stamp)) {
                return Optional.of(snapshot);
            }
        }
        return Optional.empty();
    }
}
