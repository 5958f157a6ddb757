package io.tidewater.apply.cleanup;

import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Workbench;
import io.tidewater.log.Chain;
import io.tidewater.log.LogSlot;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.Condemned;
import io.tidewater.table.state.FeedPage;
import io.tidewater.table.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Expires the feeds, and deletes what committed entries have condemned once readers have had their time. A condemned
 * object is never used again, so it does no harm if this node is fenced or stalls at any point.
 */
public final class Cleaner {
    private static final int OBJECTS_AT_ONCE = 5000;

    private final Workbench bench;
    private final Committer committer;
    private final Chain metalog;
    private final Chain versions;
    private final Duration tablesRetention;
    private final Duration changesRetention;
    private final Pace floors;
    private LogSlot metalogFloor = LogSlot.ZERO;
    private LogSlot versionFloor = LogSlot.ZERO;

    public Cleaner(
            Workbench bench,
            Committer committer,
            Chain metalog,
            Chain versions,
            Duration tablesRetention,
            Duration changesRetention) {
        this.bench = bench;
        this.committer = committer;
        this.metalog = metalog;
        this.versions = versions;
        this.tablesRetention = tablesRetention;
        this.changesRetention = changesRetention;
        // Each raise leaves a marker for ever.
        floors = new Pace(bench.environment(), tablesRetention);
    }

    /** Returns whether more is due. */
    public boolean step() {
        long due = committer.clockMillis()
                - tablesRetention.plus(Condemned.grace(tablesRetention)).toMillis();
        List<String> objects = new ArrayList<>();
        long through = 0;
        for (Map.Entry<Long, Condemned> entry : committer.state().condemned().entrySet()) {
            Condemned condemned = entry.getValue();
            if (condemned.clockMillis() > due || objects.size() >= OBJECTS_AT_ONCE) {
                break;
            }
            objects.addAll(condemned.objects());
            metalogFloor = condemned.metalogFloor();
            versionFloor = condemned.versionFloor();
            through = entry.getKey();
        }
        bench.delete(objects);
        Stream<Change> deleted = through == 0 ? Stream.empty() : Stream.of(new Change.Deleted(through));
        committer.commit(
                now -> Stream.concat(deleted, now.tables().values().stream().flatMap(this::expire))
                        .toList());
        if (through > 0 && floors.tick()) {
            trim(metalog, metalogFloor);
            trim(versions, versionFloor);
        }
        return objects.size() >= OBJECTS_AT_ONCE;
    }

    private Stream<Change> expire(TableState table) {
        long due = committer.clockMillis() - changesRetention.toMillis();
        List<FeedPage> pages = table.feed().pages();
        if (!pages.isEmpty()) {
            long expired = pages.stream()
                    .takeWhile(page -> page.appliedMillis() <= due)
                    .count();
            return expired == 0 ? Stream.empty() : Stream.of(new Change.FeedPagesExpired(table.id(), (int) expired));
        }
        return table.feed().items().entrySet().stream()
                .takeWhile(item -> item.getValue().appliedMillis() <= due)
                .reduce((_, later) -> later)
                .<Change>map(last -> new Change.FeedExpired(table.id(), last.getKey()))
                .stream();
    }

    private static void trim(Chain chain, LogSlot floor) {
        chain.raiseFloor(floor);
        chain.deleteBelowFloor();
    }
}
