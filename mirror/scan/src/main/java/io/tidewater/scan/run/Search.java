package io.tidewater.scan.run;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tidewater.base.Bill;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import io.tidewater.scan.view.Usage;
import io.tidewater.scan.view.Usage.Need;
import io.tidewater.table.schema.Column;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One pass that turns row groups into hits. Filters run before masks, because most groups then need no mask. That cannot
 * revive a replaced row: a mask is made from keys alone, whatever the filter.
 */
final class Search {
    /** A scan that reads more groups than this has its needs noted. */
    private static final int BROAD = 4;

    /** So few keys lie in few of the groups that would be prepared for them. */
    private static final int FEW_KEYS = 1024;

    private final TableView view;
    private final Walk walk;
    private final List<Sieve> sieves;
    private final Supplier<Predicate> filter;
    private final Predicate.@Nullable Within key;
    private final long maxRows;
    private final Cancellation cancellation;
    private final Reach filtered;
    private final Reach masked;
    private final Reach yielded;
    private final Set<Part> partsRead = Sets.newIdentityHashSet();
    private long rowsRead;
    private long rowsMasked;
    private long rowsFound;
    private long mostRowsRead = Long.MAX_VALUE;

    /** @param maxRows no more rows than this can pass, so that the search may end once it has found them */
    Search(
            TableView view,
            GroupListing listing,
            Walk walk,
            List<Sieve> sieves,
            long maxRows,
            List<Column> output,
            Cancellation cancellation) {
        this.view = view;
        this.walk = walk;
        this.sieves = sieves;
        this.filter = listing.filter();
        this.key = view.keyTerm(filter.get());
        this.maxRows = maxRows;
        this.cancellation = cancellation;
        filtered = new Reach(() ->
                filter.get().conditions().flatMap(Search::needs).distinct().toList());
        masked = new Reach(() -> List.of(Need.MASKS));
        yielded = new Reach(() -> Lists.transform(output, column -> new Need(Need.Kind.VALUES, column.id())));
    }

    private static Stream<Need> needs(Predicate.OnColumn condition) {
        int id = condition.column().id();
        var read = new Need(Need.Kind.VALUES, id);
        return condition instanceof Predicate.Within within && within.values().hashes() != null
                ? Stream.of(read, new Need(Need.Kind.INDEX, id))
                : Stream.of(read);
    }

    /** Any number of threads may call this. */
    @Nullable
    Hit next() {
        for (Group group; !hasFoundAll() && (group = walk.next()) != null; ) {
            cancellation.check();
            Predicate predicate = filter.get();
            Verdict verdict = predicate.verdict(group);
            if (verdict == Verdict.NONE) {
                group.finish();
                continue;
            }
            if (key != null && group.isKnownToLack(key.column(), key.values())) {
                count(group, 0, 0, 0);
                group.finish();
                continue;
            }
            Reading.letOthersRun();
            Selection selection = Selection.all(group.rows());
            if (verdict == Verdict.SOME) {
                predicate.retain(group, selection);
            }
            int passed = selection.count();
            if (passed > 0) {
                walk.notePassed(group);
                view.removeHidden(group, selection);
            }
            int visible = passed == 0 ? 0 : selection.count();
            for (Sieve sieve : sieves) {
                sieve.narrow(group::column, selection);
            }
            int found = sieves.isEmpty() ? visible : selection.count();
            count(group, passed, visible, found);
            if (found > 0) {
                walk.noteFound(group);
                return new Hit(group.part(), group.index(), selection, found, group.isPassing() ? group : null, null);
            }
            group.finish();
        }
        return null;
    }

    long heldBytes() {
        return walk.heldBytes();
    }

    synchronized long rowsRead() {
        return rowsRead;
    }

    private synchronized boolean hasFoundAll() {
        return rowsFound >= maxRows || rowsRead >= mostRowsRead;
    }

    /** It ends early, as if it had found all, once it has read so many rows. */
    synchronized void stopAfter(long rows) {
        mostRowsRead = rows;
    }

    synchronized ScanCounts counts(ScanCounts unread) {
        return unread.plus(partsRead.size(), rowsRead, rowsMasked, rowsFound);
    }

    private synchronized void count(Group group, int passed, int visible, int found) {
        partsRead.add(group.part());
        rowsRead += group.rows();
        Bill.noteRows(group.rows());
        rowsMasked += passed - visible;
        rowsFound += found;
        if (group.isPassing()) {
            return;
        }
        filtered.add(group.part());
        if (key != null && key.values().listed() <= FEW_KEYS) {
            return;
        }
        if (passed > 0) {
            masked.add(group.part());
        }
        if (found > 0) {
            yielded.add(group.part());
        }
    }

    /** The ranges of keys that this node has been dealt, if the scan is a share. */
    private Predicate.@Nullable Within stripes() {
        for (Predicate term : Predicate.All.of(List.of(filter.get())).terms()) {
            if (term instanceof Predicate.Within within
                    && within.column().id() == view.schema().keyColumnIds().getFirst()
                    && within.values().isStriped()) {
                return within;
            }
        }
        return null;
    }

    /** How far back the scan has had some needs. */
    private final class Reach {
        private final Supplier<List<Need>> needs;
        private int groups;
        private long oldest = Long.MAX_VALUE;

        Reach(Supplier<List<Need>> needs) {
            this.needs = needs;
        }

        void add(Part part) {
            long recency = part.recency();
            boolean further = recency < oldest;
            oldest = Math.min(oldest, recency);
            groups++;
            if (groups == BROAD + 1 || (groups > BROAD && (further || Integer.bitCount(groups) == 1))) {
                view.usage().note(needs.get(), new Usage.Scanned(oldest, groups, stripes()), groups == BROAD + 1);
            }
        }
    }
}
