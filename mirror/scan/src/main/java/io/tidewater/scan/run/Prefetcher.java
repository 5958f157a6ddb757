package io.tidewater.scan.run;

import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.view.CachedFile;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.schema.Column;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** Watches a scan, and fetches into the caches ahead of it once it meets anything that is not there. No answer depends on it. */
final class Prefetcher {
    private static final int MIN_SLICES_AHEAD = 16;
    private static final int MAX_SLICES_AHEAD = 512;

    /** Or as many groups as a small cache holds with room to spare. */
    private static final int MAX_GROUPS_AHEAD = 512;

    private static final int MIN_GROUPS_AHEAD = 16;
    private static final int CACHE_BYTES_PER_GROUP = 1 << 20;

    /** So few cold groups are fetched as they are met. */
    private static final int FEW_GROUPS = 4;

    /** What a file that is not open yet counts as, and how many of its groups are fetched once it is. */
    private static final int GROUPS_PER_OPENING = 8;

    private static final int GROUPS_AFTER_OPENING = 32;

    private final GroupListing listing;
    private final TableView view;
    private final Wanted wanted;
    private final Storage storage;
    private final AtomicInteger coldGroups = new AtomicInteger();

    /** Held by the one thread that looks at later slices. Its work may wait for the store. */
    private final AtomicBoolean scouting = new AtomicBoolean();

    /** The slices that it has looked at and the walk has not reached, with their cold groups. */
    private final Deque<Scouted> scouted = new ArrayDeque<>();

    private int slicesScouted;
    private int groupsAhead;

    private record Scouted(int slice, int groups) {}

    Prefetcher(GroupListing listing, Wanted wanted, Storage storage) {
        this.listing = listing;
        this.view = listing.view();
        this.wanted = wanted;
        this.storage = storage;
    }

    void fetchFirstSlices() {
        if (listing.slices().stream()
                .limit(MIN_SLICES_AHEAD)
                .anyMatch(slice -> !view.file(slice.part()).isOpen())) {
            scoutAfter(-1);
        }
    }

    void noteOpening(int slice) {
        if (!view.file(listing.part(slice)).isOpen()) {
            view.readDeletesAhead(listing.part(slice));
            coldGroups.addAndGet(FEW_GROUPS);
        }
        if (isCold()) {
            scoutAfter(slice);
        }
    }

    void noteTaken(GroupWalk.Place place, int index) {
        wanted.noteTaken();
        if (!wanted.all().isEmpty()
                && wanted.all().stream().noneMatch(place.groups().get(index)::isDecoded)) {
            coldGroups.addAndGet(FEW_GROUPS);
        }
        if (!isCold()) {
            return;
        }
        int window = window();
        int end = Math.min(place.groups().size(), index + window);
        // Half a window at a time, so that each request is for many chunks.
        int fetched = place.fetched().get();
        if (fetched < Math.min(end, index + window / 2)
                && storage.canReadAhead()
                && place.fetched().compareAndSet(fetched, end)) {
            fetch(place.groups().subList(Math.max(fetched, index), end), wanted.ahead());
            if (end == place.groups().size()) {
                scoutAfter(place.slice());
            }
        }
    }

    void notePassed(Group group) {
        wanted.notePassed();
        if (!isCold() && !view.lackingForMask(group).isEmpty()) {
            coldGroups.incrementAndGet();
        }
    }

    void noteFound(Group group) {
        wanted.noteFound();
        if (!isCold() && !group.isDecoded(wanted.all())) {
            coldGroups.incrementAndGet();
        }
    }

    private boolean isCold() {
        return coldGroups.get() >= FEW_GROUPS;
    }

    /** It grows as the walk goes on, so that one which soon ends has not fetched much. */
    private int window() {
        long room = storage.disk().roomBytes() / CACHE_BYTES_PER_GROUP;
        return Math.clamp(Math.min(MIN_GROUPS_AHEAD + 4L * wanted.taken(), room), MIN_GROUPS_AHEAD, MAX_GROUPS_AHEAD);
    }

    private void fetch(List<Group> groups, List<Column> columns) {
        view.readAhead(groups, columns, wanted.oftenPasses());
    }

    /** Goes on until a window of cold groups is on its way, however many files those lie in. Each would otherwise cost a wait. */
    private void scoutAfter(int reached) {
        if (!scouting.compareAndSet(false, true)) {
            return;
        }
        try {
            while (!scouted.isEmpty() && scouted.element().slice <= reached) {
                groupsAhead -= scouted.remove().groups;
            }
            slicesScouted = Math.max(slicesScouted, reached + 1);
            int least = reached + 1 + MIN_SLICES_AHEAD;
            int end = Math.min(listing.slices().size(), least + Math.min(4 * (reached + 1), MAX_SLICES_AHEAD));
            while (slicesScouted < end && (slicesScouted < least || groupsAhead < window()) && storage.canReadAhead()) {
                int slice = slicesScouted++;
                scouted.add(new Scouted(
                        slice,
                        scout(
                                slice,
                                aheadIn(slice, reached),
                                Math.max(window() / MIN_SLICES_AHEAD, window() - groupsAhead))));
                groupsAhead += scouted.getLast().groups;
            }
        } finally {
            scouting.set(false);
        }
    }

    /** Old files may have only the replaced rows of keys that are found in recent ones. */
    private List<Column> aheadIn(int slice, int reached) {
        return reached >= 0 && view.isRecent(listing.part(reached)) && !view.isRecent(listing.part(slice))
                ? wanted.filtered()
                : wanted.ahead();
    }

    /** Starts to fetch at most so many of the slice's cold groups, and returns their number. */
    private int scout(int slice, List<Column> columns, int most) {
        CachedFile file = view.file(listing.part(slice));
        if (!listing.mayMatch(slice) || file.isHeldWhole()) {
            return 0;
        }
        view.readDeletesAhead(listing.part(slice));
        if (!file.isOpen()) {
            int first = Math.min(most, GROUPS_AFTER_OPENING);
            storage.readAhead(
                    () -> fetch(listing.groups(slice).stream().limit(first).toList(), columns));
            return GROUPS_PER_OPENING;
        }
        List<Group> cold = listing.groups(slice).stream()
                .filter(group -> !group.isAtHand(columns)
                        || (wanted.oftenPasses() && !group.isAtHand(view.lackingForMask(group))))
                .limit(most)
                .toList();
        fetch(cold, columns);
        return cold.size();
    }
}
