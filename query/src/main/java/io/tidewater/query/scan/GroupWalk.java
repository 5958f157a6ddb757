package io.tidewater.query.scan;

import io.tidewater.query.cache.Storage;
import io.tidewater.query.column.Verdict;
import io.tidewater.query.view.Group;
import io.tidewater.query.view.Part;
import io.tidewater.query.view.Statistics;
import io.tidewater.query.view.TableView;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands out, each to one thread, the row groups that statistics cannot rule out. It opens files as it reaches them, so
 * its memory does not grow with the table, and once it meets anything that is not cached it fetches ahead.
 */
final class GroupWalk {
    private static final int PARTS_AHEAD = 16;

    /** About 64 blocks of a typical file, or as many groups as a small cache holds with room to spare. */
    private static final int MAX_GROUPS_AHEAD = 256;

    private static final int MIN_GROUPS_AHEAD = 16;
    private static final int CACHE_BYTES_PER_GROUP = 1 << 20;

    private static final int FEW_HITS = 4;
    private static final int GROUPS_AHEAD_IN_LATER_PARTS = 16;

    /** The part being handed out, by its index, and the groups of it that are left. */
    private record Place(int part, List<Group> groups, AtomicInteger taken, AtomicInteger fetched) {
        Place(int part, List<Group> groups) {
            this(part, groups, new AtomicInteger(), new AtomicInteger());
        }
    }

    private final TableView view;
    private final List<Part> parts;
    private final Supplier<Predicate> filter;
    private final @Nullable Comparator<Statistics> order;
    private final List<Column> columns;
    private final Storage storage;
    private final AtomicReference<Place> place = new AtomicReference<>(new Place(-1, List.of()));
    private final AtomicInteger partsFetched = new AtomicInteger();
    private final AtomicInteger partsFilled = new AtomicInteger();
    private final AtomicInteger handedOut = new AtomicInteger();
    private final AtomicInteger coldHits = new AtomicInteger();
    private final AtomicInteger coldMasks = new AtomicInteger();

    /**
     * @param filter may grow stricter during the walk
     * @param order of the groups within each part
     * @param columns those to fetch ahead, the one that is read first in front
     */
    GroupWalk(
            TableView view,
            List<Part> parts,
            Supplier<Predicate> filter,
            @Nullable Comparator<Statistics> order,
            List<Column> columns,
            Storage storage) {
        this.view = view;
        this.parts = parts;
        this.filter = filter;
        this.order = order;
        this.columns = columns;
        this.storage = storage;
    }

    /** Starts to fetch the first parts if they are cold, so that a statement's scans wait for the store together. */
    void fetchFirstParts() {
        if (parts.stream().limit(PARTS_AHEAD).anyMatch(part -> !part.file().isOpen())) {
            fetchPartsAfter(-1);
        }
    }

    @Nullable
    Group next() {
        while (true) {
            Place current = Objects.requireNonNull(place.get());
            int index = current.taken.getAndIncrement();
            if (index < current.groups.size()) {
                Group group = current.groups.get(index);
                handedOut.incrementAndGet();
                if (isMost(coldHits)
                        || isMost(coldMasks)
                        || (!columns.isEmpty() && columns.stream().noneMatch(group::isDecoded))) {
                    fetchAhead(current, index);
                }
                return group;
            }
            int following = current.part + 1;
            if (following == parts.size()) {
                return null;
            }
            place.compareAndSet(current, new Place(following, open(following)));
        }
    }

    /** Where the filter's columns are cached and most groups then need others that are not, those are fetched ahead too. */
    void noteHit(Group group) {
        for (Column column : columns) {
            if (!group.isDecoded(column)) {
                coldHits.incrementAndGet();
                return;
            }
        }
    }

    /** Where most groups need a mask and have none, what masks are made from is fetched ahead too. */
    void noteMasking(Group group) {
        if (!view.hasMask(group)) {
            coldMasks.incrementAndGet();
        }
    }

    private boolean isMost(AtomicInteger groups) {
        return handedOut.get() <= 2 * (groups.get() - FEW_HITS);
    }

    private void fetch(Group group) {
        columns.forEach(group::readAhead);
        if (isMost(coldMasks) && !view.hasMask(group)) {
            view.readMaskAhead(group);
        }
    }

    private List<Group> open(int index) {
        Part part = parts.get(index);
        if (filter.get().verdict(part) == Verdict.NONE) {
            return List.of();
        }
        if (!part.file().isOpen()) {
            fetchDeletes(part);
            fetchPartsAfter(index);
        }
        return candidates(part);
    }

    private List<Group> candidates(Part part) {
        Predicate predicate = filter.get();
        List<Group> groups = new ArrayList<>();
        for (Group group : part.groups()) {
            if (predicate.verdict(group) != Verdict.NONE) {
                groups.add(group);
            }
        }
        if (order != null) {
            groups.sort(order);
        }
        return groups;
    }

    private void fetchAhead(Place current, int index) {
        // The window grows as the walk goes on, so that one which soon ends has not fetched much.
        int window = Math.clamp(
                Math.min(MIN_GROUPS_AHEAD + 4L * handedOut.get(), roomInGroups()), MIN_GROUPS_AHEAD, MAX_GROUPS_AHEAD);
        int end = Math.min(current.groups.size(), index + window);
        while (current.fetched.get() < end && storage.canReadAhead()) {
            int next = current.fetched.updateAndGet(last -> Math.max(last, index + 1) + 1) - 1;
            if (next < end) {
                fetch(current.groups.get(next));
            }
        }
        if (end == current.groups.size()) {
            fetchPartsAfter(current.part);
            fillPartsAfter(current.part, index + window - end);
        }
    }

    /** Fetches the whole of the next parts that the window covers, since each would otherwise cost a wait of its own. */
    private void fillPartsAfter(int index, int groups) {
        long rows = (long) groups * ParquetWriter.ROW_GROUP_ROWS;
        for (int next = index + 1;
                next < Math.min(parts.size(), index + 1 + PARTS_AHEAD) && storage.canReadAhead();
                next++) {
            Part part = parts.get(next);
            rows -= part.rows();
            if (rows < 0) {
                return;
            }
            if (partsFilled.getAndAccumulate(next, Math::max) < next && needsFetching(part)) {
                storage.readAhead(() -> candidates(part).forEach(this::fetch));
            }
        }
    }

    private void fetchPartsAfter(int index) {
        int end = Math.min(parts.size(), index + 1 + PARTS_AHEAD);
        for (int i = Math.max(index + 1, partsFetched.getAndAccumulate(end, Math::max)); i < end; i++) {
            Part part = parts.get(i);
            if (needsFetching(part)) {
                fetchDeletes(part);
                storage.readAhead(() -> candidates(part).stream()
                        .limit(Math.clamp(roomInGroups() / PARTS_AHEAD, 1, GROUPS_AHEAD_IN_LATER_PARTS))
                        .forEach(group -> columns.forEach(group::readAhead)));
            }
        }
    }

    private boolean needsFetching(Part part) {
        return filter.get().verdict(part) != Verdict.NONE
                && !part.file().bytes().missingBlocks().isEmpty();
    }

    private void fetchDeletes(Part part) {
        if (part instanceof Part.Target target && !target.vectors().isAtHand(target.deletes())) {
            storage.readAhead(target::storedDeletes);
        }
    }

    private long roomInGroups() {
        return storage.disk().capacityBytes() / CACHE_BYTES_PER_GROUP;
    }
}
