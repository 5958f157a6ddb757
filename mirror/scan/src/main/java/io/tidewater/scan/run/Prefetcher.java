package io.tidewater.scan.run;

import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.parquet.ParquetWriter;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Watches a scan, and fetches into the caches ahead of it once it meets anything that is not there. No answer depends on it. */
final class Prefetcher {
    private static final int SLICES_AHEAD = 16;

    /** Or as many groups as a small cache holds with room to spare. */
    private static final int MAX_GROUPS_AHEAD = 512;

    private static final int MIN_GROUPS_AHEAD = 16;
    private static final int CACHE_BYTES_PER_GROUP = 1 << 20;

    private static final int FEW_HITS = 4;
    private static final int GROUPS_AHEAD_IN_LATER_SLICES = 32;

    private final GroupListing listing;
    private final TableView view;
    private final Wanted wanted;
    private final Storage storage;
    private final AtomicInteger slicesFetched = new AtomicInteger();
    private final AtomicInteger slicesFilled = new AtomicInteger();
    private final AtomicInteger coldHits = new AtomicInteger();
    private final AtomicInteger coldMasks = new AtomicInteger();

    Prefetcher(GroupListing listing, Wanted wanted, Storage storage) {
        this.listing = listing;
        this.view = listing.view();
        this.wanted = wanted;
        this.storage = storage;
    }

    void fetchFirstSlices() {
        if (listing.slices().stream()
                .limit(SLICES_AHEAD)
                .anyMatch(slice -> !view.file(slice.part()).isOpen())) {
            fetchSlicesAfter(-1);
        }
    }

    void noteOpening(int slice) {
        if (!view.file(listing.part(slice)).isOpen()) {
            view.readDeletesAhead(listing.part(slice));
            fetchSlicesAfter(slice);
        }
    }

    void noteTaken(GroupWalk.Place place, int index) {
        wanted.noteTaken();
        if (isMost(coldHits)
                || isMost(coldMasks)
                || (!wanted.all().isEmpty()
                        && wanted.all().stream().noneMatch(place.groups().get(index)::isDecoded))) {
            fetchAhead(place, index);
        }
    }

    /** Where the filter's columns are cached and most groups then need other columns or masks that are not, those are fetched ahead too. */
    void notePassed(Group group) {
        wanted.notePassed();
        if (!view.hasMask(group)) {
            coldMasks.incrementAndGet();
        }
        if (!group.isDecoded(wanted.all())) {
            coldHits.incrementAndGet();
        }
    }

    private boolean isMost(AtomicInteger groups) {
        return wanted.taken() <= 2 * (groups.get() - FEW_HITS);
    }

    private void fetch(List<Group> groups) {
        view.readAhead(groups, wanted.ahead());
        if (isMost(coldMasks)) {
            groups.stream().filter(group -> !view.hasMask(group)).forEach(view::readMaskAhead);
        }
    }

    private void fetchAhead(GroupWalk.Place place, int index) {
        // The window grows as the walk goes on, so that one which soon ends has not fetched much.
        int window = Math.clamp(
                Math.min(MIN_GROUPS_AHEAD + 4L * wanted.taken(), roomInGroups()), MIN_GROUPS_AHEAD, MAX_GROUPS_AHEAD);
        int end = Math.min(place.groups().size(), index + window);
        // Half a window at a time, so that each request is for many chunks.
        int fetched = place.fetched().get();
        if (fetched < Math.min(end, index + window / 2)
                && storage.canReadAhead()
                && place.fetched().compareAndSet(fetched, end)) {
            fetch(place.groups().subList(Math.max(fetched, index), end));
        }
        if (end == place.groups().size()) {
            fetchSlicesAfter(place.slice());
            fillSlicesAfter(place.slice(), index + window - end);
        }
    }

    /** Fetches the whole of the next slices that the window covers, since each would otherwise cost a wait of its own. */
    private void fillSlicesAfter(int index, int groups) {
        long rows = (long) groups * ParquetWriter.ROW_GROUP_ROWS;
        for (int next = index + 1; next < endOfSlicesAfter(index) && storage.canReadAhead(); next++) {
            int slice = next;
            rows -= listing.slices().get(slice).rows();
            if (rows < 0) {
                return;
            }
            if (slicesFilled.getAndAccumulate(slice, Math::max) < slice && needsFetching(slice)) {
                storage.readAhead(() -> fetch(listing.groups(slice)));
            }
        }
    }

    private void fetchSlicesAfter(int index) {
        int end = endOfSlicesAfter(index);
        int most = Math.clamp(roomInGroups() / SLICES_AHEAD, 1, GROUPS_AHEAD_IN_LATER_SLICES);
        for (int next = Math.max(index + 1, slicesFetched.getAndAccumulate(end, Math::max)); next < end; next++) {
            int slice = next;
            if (needsFetching(slice)) {
                view.readDeletesAhead(listing.part(slice));
                storage.readAhead(() -> view.readAhead(
                        listing.groups(slice).stream().limit(most).toList(), wanted.ahead()));
            }
        }
    }

    private int endOfSlicesAfter(int index) {
        return Math.min(listing.slices().size(), index + 1 + SLICES_AHEAD);
    }

    private boolean needsFetching(int slice) {
        return listing.mayMatch(slice) && !view.file(listing.part(slice)).isHeldWhole();
    }

    private long roomInGroups() {
        return storage.disk().roomBytes() / CACHE_BYTES_PER_GROUP;
    }
}
