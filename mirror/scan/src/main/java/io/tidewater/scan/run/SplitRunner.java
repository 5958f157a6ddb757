package io.tidewater.scan.run;

import io.tidewater.base.Environment;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ColumnTotals;
import io.tidewater.scan.PartialAggregate;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.Statistics;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TableView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs splits through one process's caches. */
public record SplitRunner(TableCaches caches) {
    private static final int FILES_LOOKED_INTO = 16;

    /** The split's rows. */
    public Scan open(Split split, Cancellation cancellation) {
        int files = split.slices().size();
        int pending = (int) split.slices().stream()
                .filter(slice -> slice.part() instanceof Part.Pending)
                .count();
        return new SplitScan(
                split,
                caches.view(split.table()),
                new Reading(caches.storage(), cancellation),
                new ScanCounts(files, pending, files, split.rows(), split.rows(), 0, 0));
    }

    /** If the split looks up a few keys, starts to fetch all that it will need. */
    public void prefetchKeys(Split split) {
        if (KeyPrefetcher.suits(split)) {
            new KeyPrefetcher(split, caches.view(split.table()), caches.storage()).start();
        }
    }

    /** What statistics cannot rule out of the split: whole files, and the row groups of a few large ones that its filter cuts through. */
    public List<Statistics> candidates(Split split, Cancellation cancellation) {
        List<Split.Slice> cut = split.slices().stream()
                .filter(slice -> slice.rows() * FILES_LOOKED_INTO > split.rows()
                        && split.filter().verdict(slice.part()) != Verdict.ALL)
                .toList();
        var listing = new GroupListing(caches.view(split.table()), cut, split::filter, null);
        var reading = new Reading(caches.storage(), cancellation);
        List<Statistics> found = split.slices().stream()
                .filter(slice -> !cut.contains(slice))
                .map(Split.Slice::part)
                .collect(Collectors.toCollection(ArrayList::new));
        caches.storage()
                .environment()
                .inParallel(
                        IntStream.range(0, cut.size()).boxed().toList(),
                        slice -> reading.run(() -> listing.groups(slice)))
                .forEach(found::addAll);
        return found;
    }

    /** Whether the split is too large for the caches, so that its scan will leave nothing in them. */
    public boolean wouldSweep(Split split) {
        return Sweep.suits(split, new Wanted(split), caches.view(split.table()), caches.storage());
    }

    /**
     * One thread's pass over a share of such a split. It may be another node's, at a position that this one cannot vouch for, so
     * it neither uses cached masks nor adds to them.
     */
    public Scan.Pass sweep(Split share, Cancellation cancellation) {
        TableAt at = share.table();
        TableView view =
                caches.view(new TableAt(at.schema(), at.feed(), at.batch(), false, at.appliedBatch(), at.rewrites()));
        var listing = new GroupListing(view, share.slices(), share::filter, null);
        var sweep = new Sweep(listing, new Wanted(share), caches.storage(), false, 1);
        var search = new Search(view, listing, sweep, List.of(), Long.MAX_VALUE, share.columns(), cancellation);
        return new HitPass(
                search::next,
                view,
                share.columns(),
                new Reading(caches.storage(), cancellation),
                share.rows(),
                search::heldBytes);
    }

    /** The totals of such a pass. */
    public ColumnTotals totals(Split share, Cancellation cancellation) {
        return aggregate(
                sweep(share, cancellation),
                ColumnTotals.of(share.columns().size()),
                caches.storage().environment(),
                1);
    }

    /** The partial aggregate of a scan's rows, worked out on at most so many threads. */
    public static <T> T aggregate(Scan scan, PartialAggregate<T> aggregate, Environment environment, int threads) {
        return aggregate(scan.open(), aggregate, environment, threads);
    }

    public static <T> T aggregate(Scan.Pass pass, PartialAggregate<T> aggregate, Environment environment, int threads) {
        return environment
                .inParallel(Collections.nCopies(Math.min(pass.parallelism(), threads), pass), shared -> {
                    Scan.Cursor cursor = shared.cursor();
                    T partial = aggregate.empty();
                    for (Batch batch; (batch = cursor.next()) != null; ) {
                        partial = aggregate.add(partial, batch);
                    }
                    return partial;
                })
                .stream()
                .reduce(aggregate.empty(), aggregate::merge);
    }
}
