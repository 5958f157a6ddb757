package io.tidewater.follow;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidewater.log.BelowFloorException;
import io.tidewater.log.Chain;
import io.tidewater.log.Entry;
import io.tidewater.log.LogSlot;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.snapshot.AsOf;
import io.tidewater.scan.snapshot.History;
import io.tidewater.scan.snapshot.MirrorSnapshot;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Span;
import io.tidewater.table.state.VersionEntry;
import io.tidewater.table.state.VersionReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Finds the snapshots that one timeline has passed, or that came before it. Each stands on a version that had not yet compacted
 * beyond it, as {@code live} did at the time. Cleanup keeps such a version's files and entries for longer than the retention after
 * the next version, by the log's clock. Any thread may call.
 */
final class PastSnapshots {
    private static final int HISTORIES_KEPT = 8;
    private static final int SNAPSHOTS_KEPT = 256;
    private static final int ENTRIES_AT_ONCE = 256;

    /** @param clockMillis its version was the newest until then at least */
    private record Dated<T>(T value, long clockMillis) {}

    private final VersionReader versions;
    private final Chain metalog;
    private final TableCaches caches;
    private final FollowerOptions options;
    private final SharedWaits<AsOf> searches;

    private final Cache<LogSlot, Dated<History>> histories =
            CacheBuilder.newBuilder().maximumSize(HISTORIES_KEPT).softValues().build();

    private final Cache<AsOf, Dated<MirrorSnapshot>> snapshots =
            CacheBuilder.newBuilder().maximumSize(SNAPSHOTS_KEPT).softValues().build();

    /** No place before this is retained, so reads of the far past need not search the log. */
    private volatile Watermark expiredBefore = Watermark.START;

    PastSnapshots(VersionReader versions, Chain metalog, TableCaches caches, FollowerOptions options) {
        this.versions = versions;
        this.metalog = metalog;
        this.caches = caches;
        this.options = options;
        searches = new SharedWaits<>(caches.storage().environment());
    }

    /** Keeps a history whose batches a version has just compacted, unless they were a backlog. */
    void notePassed(History history) {
        if (history.heapBytes() <= options.batchBytes() / (4 * HISTORIES_KEPT)) {
            histories.put(
                    history.version().version(),
                    new Dated<>(history, history.version().clockMillis()));
        }
    }

    /** Whether a read may begin on a version that was the newest at that time. */
    boolean isRetained(long clockMillis, MirrorState newest) {
        return newest.clockMillis() - clockMillis <= options.retention().toMillis();
    }

    /** @param present has a confirmed commit that the place excludes */
    MirrorSnapshot at(AsOf asOf, History present, Cancellation cancellation) {
        while (true) {
            Dated<MirrorSnapshot> known = snapshots.getIfPresent(asOf);
            if (known != null && isRetained(known.clockMillis, present.version())) {
                return known.value;
            } else if (asOf.excludes(expiredBefore)) {
                throw tooOld(asOf);
            }
            searches.await(
                    asOf,
                    cancellation,
                    () -> snapshots.put(
                            asOf,
                            ReadException.translating(
                                    _ -> ReadException.Reason.EXPIRED, () -> find(asOf, present, cancellation))));
        }
    }

    private Dated<MirrorSnapshot> find(AsOf asOf, History present, Cancellation cancellation) {
        MirrorState newest = present.version();
        Dated<History> history = Stream.concat(
                        Stream.of(new Dated<>(present, newest.clockMillis())), histories.asMap().values().stream())
                .filter(held -> held.value.surrounds(asOf) && isRetained(held.clockMillis, newest))
                .findFirst()
                .orElseGet(() -> load(asOf, newest, cancellation));
        MirrorSnapshot snapshot = history.value.at(caches, asOf);
        if (snapshot.stamp().commitTimeMicros() == 0 && snapshot.tables().isEmpty()) {
            throw new ReadException(
                    ReadException.Reason.EXPIRED,
                    "snapshot too old: %s is from before the mirror began".formatted(asOf));
        }
        return new Dated<>(snapshot, history.clockMillis);
    }

    private Dated<History> load(AsOf asOf, MirrorState newest, Cancellation cancellation) {
        if (asOf.excludes(findExpired(newest, cancellation))) {
            throw tooOld(asOf);
        }
        MirrorState base = lastVersionWithin(asOf, newest, cancellation).orElseThrow(() -> tooOld(asOf));
        VersionEntry successor = entry(base.version().value() + 1)
                .filter(entry -> isRetained(entry.clockMillis(), newest))
                .orElseThrow(() -> tooOld(asOf));
        long lastBatch = successor.changes().stream()
                .mapToLong(change -> change instanceof Change.Compacted(Span span)
                        ? span.end().batch().value()
                        : 0)
                .max()
                .orElse(0);
        History history = History.of(base);
        while (!history.surrounds(asOf)) {
            cancellation.check();
            if (history.heapBytes() > options.batchBytes()) {
                throw new ReadException(
                        ReadException.Reason.BUSY,
                        "%s lies in a backlog whose description does not fit this node's memory. Raise query.heap"
                                .formatted(asOf));
            }
            List<Entry> entries = batches(history.headBatch(), lastBatch);
            if (entries.isEmpty()) {
                throw tooOld(asOf);
            }
            for (Entry entry : entries) {
                history = history.plus(entry, MetalogEntry.decode(entry.payload()));
            }
        }
        var loaded = new Dated<>(history, successor.clockMillis());
        histories.put(base.version(), loaded);
        return loaded;
    }

    /** A place before an entry's applied position needs an earlier version, which expires no later than that entry, or has gone. */
    private Watermark findExpired(MirrorState newest, Cancellation cancellation) {
        long last = lastSlot(
                newest.version().value(),
                cancellation,
                slot -> entry(slot).stream().noneMatch(entry -> isRetained(entry.clockMillis(), newest)));
        if (last > 0) {
            entry(last)
                    .or(() -> entry(last + 1))
                    .ifPresent(entry -> expiredBefore = entry.applied().head());
        }
        return expiredBefore;
    }

    /** The first few of them, or none if cleanup has taken them. */
    private List<Entry> batches(long after, long through) {
        try {
            return metalog.readWritten(new LogSlot(after + 1), Math.clamp(through - after, 0, ENTRIES_AT_ONCE));
        } catch (BelowFloorException _) {
            return List.of();
        }
    }

    /** An entry tells what its version has applied. Only the whole version tells what it has compacted, which is seldom much more. */
    private Optional<MirrorState> lastVersionWithin(AsOf asOf, MirrorState newest, Cancellation cancellation) {
        long unapplied = lastSlot(
                newest.version().value(),
                cancellation,
                slot -> entry(slot).stream()
                        .noneMatch(entry -> asOf.excludes(entry.applied().head())));
        Map<Long, MirrorState> within = new HashMap<>();
        return Optional.ofNullable(within.get(lastSlot(unapplied, cancellation, slot -> {
            Optional<MirrorState> version = versions.load(new LogSlot(slot));
            version.filter(it -> !asOf.excludes(it.compacted().head())).ifPresent(it -> within.put(slot, it));
            return version.isEmpty() || within.containsKey(slot);
        })));
    }

    /** The last slot up to {@code highest} that passes a test which all before it pass too, or 0. It looks near the end first. */
    private static long lastSlot(long highest, Cancellation cancellation, LongPredicate test) {
        long passing = 0;
        long failing = highest + 1;
        for (long stride = 1; failing - passing > 1; stride = Math.min(2 * stride, highest)) {
            cancellation.check();
            long slot = Math.max(failing - stride, (passing + failing) / 2);
            if (test.test(slot)) {
                passing = slot;
            } else {
                failing = slot;
            }
        }
        return passing;
    }

    private Optional<VersionEntry> entry(long slot) {
        return versions.entry(new LogSlot(slot)).map(entry -> VersionEntry.decode(entry.payload()));
    }

    private ReadException tooOld(AsOf asOf) {
        return new ReadException(
                ReadException.Reason.EXPIRED,
                "snapshot too old: %s lies further back than tables.retention (%d s)"
                        .formatted(asOf, options.retention().toSeconds()));
    }
}
