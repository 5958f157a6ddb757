package io.tidewater.scan.view;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import io.tidewater.scan.cache.BoundedCache.Slot;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.view.KeySearch.Probes;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.key.Keys;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The keys that one view's pending segments replace. */
final class Rewrites {
    private static final int FILES_AHEAD = 16;

    /** So few segments are searched one by one. */
    private static final int FEW_SEGMENTS = 12;

    /** A view that searches many segments less often does not repay bringing the table's sieve up to date. */
    private static final int SEARCHES_BEFORE_SIEVE = 64;

    private final TableSchema schema;
    private final List<Part.Pending> segments;
    private final TableCache cache;

    /** Those of each segment that has been searched. A large scan asks for them for every group. */
    private final AtomicReferenceArray<@Nullable FileGroups> groups;

    private final AtomicInteger searches = new AtomicInteger();
    private volatile RewriteSieve.@Nullable Bound sieve;

    Rewrites(TableSchema schema, List<Part.Pending> segments, TableCache cache) {
        this.schema = schema;
        this.segments = segments;
        this.cache = cache;
        groups = new AtomicReferenceArray<>(segments.size());
    }

    boolean isEmpty() {
        return segments.isEmpty();
    }

    /** Whether any segment comes after a step and a batch. */
    boolean anyAfter(int step, long batch) {
        return !isEmpty() && isAfter(segments.getLast(), step, batch);
    }

    private static boolean isAfter(Part.Pending segment, int step, long batch) {
        return segment.step() > step && segment.through() > batch;
    }

    /**
     * Visits the keys in a range that come after a step and a batch. May read the store.
     *
     * @param undecoded gets the row groups that may have more, whose keys are not decoded
     */
    void forEach(int step, long batch, KeyRange range, Consumer<Probes> decoded, Consumer<CachedGroup> undecoded) {
        int first = firstThat(segments.size(), place -> isAfter(segments.get(place), step, batch));
        var suspects = new BitSet(segments.size());
        suspects.set(first, segments.size());
        if (segments.size() - first > FEW_SEGMENTS) {
            if (searches.get() <= SEARCHES_BEFORE_SIEVE && searches.getAndIncrement() == SEARCHES_BEFORE_SIEVE) {
                sieve = currentSieve();
            }
            RewriteSieve.Bound known = sieve;
            if (known != null) {
                known.narrow(range, suspects);
            }
        }
        for (int place = segments.size(); (place = suspects.previousSetBit(place - 1)) >= 0; ) {
            if (segments.get(place).file().keys().overlaps(range)) {
                search(groupsOf(place), range, decoded, undecoded);
            }
        }
    }

    /** The same, with all keys. */
    void forEach(int step, long batch, KeyRange range, Consumer<Probes> visitor) {
        List<CachedGroup> undecoded = new ArrayList<>();
        forEach(step, batch, range, visitor, undecoded::add);
        undecoded.forEach(group -> group.readKeysAhead(schema));
        undecoded.forEach(group -> Probes.within(range, group.keys(schema), visitor));
    }

    private static void search(
            FileGroups file, KeyRange range, Consumer<Probes> decoded, Consumer<CachedGroup> undecoded) {
        int first = firstThat(
                file.size() - 1, place -> file.get(place).layout().keys().max().compareTo(range.min()) >= 0);
        for (int next = first; next < file.size(); next++) {
            CachedGroup group = file.get(next);
            if (!group.layout().keys().overlaps(range)) {
                return;
            }
            Keys keys = group.keysIfDecoded();
            if (keys != null) {
                Probes.within(range, keys, decoded);
            } else {
                undecoded.accept(group);
            }
        }
    }

    private RewriteSieve.Bound currentSieve() {
        Slot<RewriteSieve> slot = cache.rewriteSieve();
        RewriteSieve.Bound bound =
                requireNonNullElse(slot.getIfPresent(), RewriteSieve.EMPTY).boundTo(segments);
        long rows = segments.stream().mapToLong(Part::rows).sum();
        if (bound.unknown().cardinality() <= FEW_SEGMENTS
                || rows * RewriteSieve.BYTES_PER_LEAD > cache.mostSieveBytes()) {
            return bound;
        }
        bound.unknown().stream()
                .forEach(place -> cache.file(segments.get(place), schema).readIndexAhead());
        RewriteSieve next = bound.sieve().of(segments, segment -> {
            FileGroups file = cache.file(segment, schema).groups();
            List<CachedGroup> all =
                    IntStream.range(0, file.size()).mapToObj(file::get).toList();
            all.forEach(group -> group.readKeysAhead(schema));
            return Lists.transform(all, group -> group.keys(schema));
        });
        slot.put(next);
        return next.boundTo(segments);
    }

    private FileGroups groupsOf(int place) {
        FileGroups known = groups.get(place);
        if (known == null) {
            CachedFile file = cache.file(segments.get(place), schema);
            if (!file.isOpen()) {
                segments.subList(Math.max(0, place - FILES_AHEAD), place)
                        .forEach(next -> cache.file(next, schema).readIndexAhead());
            }
            known = file.groups();
            groups.set(place, known);
        }
        return known;
    }

    /** The first place below {@code end} from which on the test holds, or else {@code end}. */
    static int firstThat(int end, IntPredicate test) {
        int low = 0;
        for (int high = end; low < high; ) {
            int middle = (low + high) >>> 1;
            if (test.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
