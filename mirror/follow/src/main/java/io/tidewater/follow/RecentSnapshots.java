package io.tidewater.follow;

import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.snapshot.Stamp;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The last few confirmed snapshots of one database, for the work of peers that are a moment behind. */
final class RecentSnapshots {
    private final int most;
    private volatile List<Snapshot> newestFirst = List.of();

    RecentSnapshots(int most) {
        this.most = most;
    }

    /** It replaces one with the same stamp, which stands on an older version. */
    synchronized void add(Snapshot newest) {
        Stream<Snapshot> others =
                newestFirst.stream().filter(older -> !older.stamp().equals(newest.stamp()));
        newestFirst = Stream.concat(Stream.of(newest), others).limit(most).toList();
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
