package io.tidewater.scan.run;

import io.tidewater.scan.view.Group;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Hands out a listing's row groups, each to one thread. It opens files as it reaches them, so its memory does not grow
 * with the table.
 */
final class GroupWalk implements Walk {
    /** The slice being handed out, by its index, and how many of its groups are taken and fetched. */
    record Place(int slice, List<Group> groups, AtomicInteger taken, AtomicInteger fetched) {
        Place(int slice, List<Group> groups) {
            this(slice, groups, new AtomicInteger(), new AtomicInteger());
        }
    }

    private final GroupListing listing;
    private final @Nullable Prefetcher prefetcher;
    private final AtomicReference<Place> place = new AtomicReference<>(new Place(-1, List.of()));

    /** @param prefetcher none for a lookup that a {@link KeyPrefetcher} runs ahead of */
    GroupWalk(GroupListing listing, @Nullable Prefetcher prefetcher) {
        this.listing = listing;
        this.prefetcher = prefetcher;
    }

    @Override
    public void notePassed(Group group) {
        if (prefetcher != null) {
            prefetcher.notePassed(group);
        }
    }

    @Override
    public void noteFound(Group group) {
        if (prefetcher != null) {
            prefetcher.noteFound(group);
        }
    }

    @Override
    public @Nullable Group next() {
        while (true) {
            Place current = Objects.requireNonNull(place.get());
            int index = current.taken.getAndIncrement();
            if (index < current.groups.size()) {
                if (prefetcher != null) {
                    prefetcher.noteTaken(current, index);
                }
                return current.groups.get(index);
            }
            int following = current.slice + 1;
            if (following == listing.slices().size()) {
                return null;
            }
            place.compareAndSet(current, new Place(following, open(following)));
        }
    }

    private List<Group> open(int slice) {
        if (!listing.mayMatch(slice)) {
            return List.of();
        }
        if (prefetcher != null) {
            prefetcher.noteOpening(slice);
        }
        return listing.groups(slice);
    }
}
