package io.tidewater.scan.run;

import io.tidewater.base.Environment;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.cache.Waits;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The walk of a scan that is too large for the caches. It uses what they hold, and leaves no index, column or mask in them.
 * Files are opened ahead of it, and their columns fetched in <b>stretches</b> of row groups, with one request for each column.
 */
final class Sweep implements Walk {
    /** About what a decoded value takes. */
    private static final int BYTES_PER_VALUE = 4;

    private static final int FILES_AHEAD = 8;
    private static final int STRETCH_GROUPS = 96;
    private static final int STRETCH_BYTES = 16 << 20;

    /** What one thread reads while a slow request is under way. The collector may have to copy all of it. */
    private static final int BYTES_AHEAD_PER_THREAD = 40 << 20;

    private static final int MAX_GROUPS_AHEAD = 32 * STRETCH_GROUPS;
    private static final int MIN_GROUPS_AHEAD = 4;
    private static final int MAX_REQUESTS_AHEAD = 32;

    private record Stretch(Deque<Group> groups, int count, long bytes, int requests) {}

    private final GroupListing listing;
    private final Wanted wanted;
    private final Environment environment;
    private final boolean keepsBytes;
    private final long maxBytesAhead;

    // These belong to the one thread that is refilling. It holds no lock meanwhile.
    private final Deque<CompletableFuture<List<Group>>> opening = new ArrayDeque<>();
    private List<Group> unfetched = List.of();
    private int slicesOpened;

    private final Deque<Stretch> fetched = new ArrayDeque<>();
    private CompletableFuture<@Nullable Void> refill = CompletableFuture.completedFuture(null);
    private long bytesAhead;
    private int groupsAhead;
    private int requestsAhead;
    private boolean allFetched;

    /**
     * @param keepsBytes whether what it fetches goes to the disk cache
     * @param threads about how many will read it
     */
    Sweep(GroupListing listing, Wanted wanted, Storage storage, boolean keepsBytes, int threads) {
        this.listing = listing;
        this.wanted = wanted;
        this.keepsBytes = keepsBytes;
        environment = storage.environment();
        maxBytesAhead = Math.clamp(
                storage.memory().capacityBytes() / 8, STRETCH_BYTES, (long) BYTES_AHEAD_PER_THREAD * threads);
    }

    /** Takes the columns to be alike in size. */
    static boolean fitsOnDisk(Split split, Wanted wanted, Reading reading) {
        double bytes = 0;
        for (Split.Slice slice : split.slices()) {
            DataFile file = slice.part().file();
            bytes += (double) file.length()
                    * slice.rows()
                    / file.rows()
                    / file.columns().size();
        }
        return bytes * reading.dealt().share() * wanted.all().size()
                <= reading.storage().disk().roomBytes() / 4.0;
    }

    /** Whether what the scan decodes would displace much else, and be gone itself before it is used again. */
    static boolean suits(Split split, Wanted wanted, TableView view, Reading reading) {
        double room = reading.storage().pieces().budget().capacityBytes()
                / reading.dealt().share()
                / BYTES_PER_VALUE
                / Math.max(1, wanted.all().size());
        long rows = split.rows();
        return rows > room / 2
                && (rows > 2 * room
                        || split.slices().stream()
                                        .filter(slice -> !view.isRecent(slice.part()))
                                        .mapToLong(Split.Slice::rows)
                                        .sum()
                                > room / 2);
    }

    @Override
    public @Nullable Group next() {
        while (true) {
            var mine = new CompletableFuture<@Nullable Void>();
            CompletableFuture<@Nullable Void> awaited;
            boolean starts;
            Group group;
            synchronized (this) {
                if (refill.isCompletedExceptionally()) {
                    Waits.outcome(refill);
                }
                group = take();
                if (group == null && allFetched) {
                    return null;
                }
                starts = refill.isDone() && hasRoom();
                refill = starts ? mine : refill;
                awaited = refill;
            }
            if (starts) {
                mine.completeAsync(this::refill, environment.io());
            }
            if (group != null) {
                return group;
            }
            Waits.until(environment, awaited);
        }
    }

    @Override
    public void notePassed(Group group) {
        wanted.notePassed();
    }

    @Override
    public void noteFound(Group group) {
        wanted.noteFound();
    }

    @Override
    public synchronized long heldBytes() {
        return keepsBytes ? 0 : bytesAhead;
    }

    private @Nullable Group take() {
        Stretch first = fetched.peek();
        if (first == null) {
            return null;
        }
        if (first.groups.size() == 1) {
            fetched.remove();
            bytesAhead -= first.bytes;
            groupsAhead -= first.count;
            requestsAhead -= first.requests;
        }
        wanted.noteTaken();
        return first.groups.remove();
    }

    /** It grows as the walk goes on, so that one which soon ends has not fetched much. */
    private int window() {
        return (int) Math.min(MIN_GROUPS_AHEAD + 16L * wanted.taken(), MAX_GROUPS_AHEAD);
    }

    private synchronized boolean hasRoom() {
        return !allFetched
                && (fetched.isEmpty()
                        || (groupsAhead < window()
                                && bytesAhead < maxBytesAhead
                                && requestsAhead < MAX_REQUESTS_AHEAD));
    }

    /** Starts stretches while there is room. It waits for a file only if it has started none. */
    private @Nullable Void refill() {
        for (boolean started = false; hasRoom(); ) {
            openAhead();
            if (!unfetched.isEmpty()) {
                startStretch();
                started = true;
            } else if (opening.isEmpty()) {
                synchronized (this) {
                    allFetched = true;
                }
            } else if (started && !opening.element().isDone()) {
                break;
            } else {
                Waits.until(environment, opening.element());
                unfetched = Waits.outcome(opening.remove());
            }
        }
        return null;
    }

    private void openAhead() {
        while (opening.size() < FILES_AHEAD && slicesOpened < listing.slices().size()) {
            int slice = slicesOpened++;
            if (listing.mayMatch(slice)) {
                opening.add(CompletableFuture.supplyAsync(
                        () -> listing.matching(
                                slice,
                                listing.view()
                                        .passingGroups(
                                                listing.part(slice),
                                                listing.filter().get(),
                                                keepsBytes)),
                        environment.io()));
            }
        }
    }

    private void startStretch() {
        List<Column> columns = wanted.ahead();
        // Stretches of one file are alike in length, so that the last is no request for a scrap.
        int most = Math.ceilDiv(unfetched.size(), Math.ceilDiv(unfetched.size(), Math.min(window(), STRETCH_GROUPS)));
        long bytes = 0;
        int count = 0;
        while (count < most && (count == 0 || bytes < Math.min(STRETCH_BYTES, maxBytesAhead / 2))) {
            bytes += unfetched.get(count++).bytesFetchedFor(columns);
        }
        List<Group> groups =
                listing.view().stretch(unfetched.subList(0, count), columns, wanted.oftenPasses(), keepsBytes);
        unfetched = unfetched.subList(count, unfetched.size());
        if (groups.getFirst().part() instanceof Part.Pending) {
            groups.forEach(group -> group.readAhead(listing.view().lackingForMask(group)));
        }
        synchronized (this) {
            fetched.add(new Stretch(new ArrayDeque<>(groups), count, bytes, columns.size()));
            bytesAhead += bytes;
            groupsAhead += count;
            requestsAhead += columns.size();
        }
    }
}
