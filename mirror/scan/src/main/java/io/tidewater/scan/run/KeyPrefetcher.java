package io.tidewater.scan.run;

import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.split.Estimates;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.parquet.ParquetWriter;
import java.util.List;

/**
 * Runs a lookup by key in all its files at once, only to fill the caches. However many files can hold the keys, the lookup
 * then waits at most three times: for indexes, for keys, and for the columns and deletes of the groups that have them.
 */
record KeyPrefetcher(GroupListing listing, Wanted wanted, Storage storage) {
    /** More keys than this are found by a scan that fetches ahead of itself. */
    static final int MAX_KEYS = 16;

    private static final int MAX_GROUPS = 2 * MAX_KEYS;

    KeyPrefetcher(Split split, TableView view, Storage storage) {
        this(new GroupListing(view, split.slices(), split::filter, null), new Wanted(split), storage);
    }

    static boolean suits(Split split) {
        return Estimates.keysAskedFor(split) <= MAX_KEYS
                && Estimates.rowsYielded(split) <= ParquetWriter.ROW_GROUP_ROWS;
    }

    void start() {
        for (int next = 0; next < listing.slices().size(); next++) {
            int slice = next;
            if (listing.mayMatch(slice)) {
                storage.readAhead(() -> searchFile(slice));
            }
        }
    }

    private void searchFile(int slice) {
        TableView view = listing.view();
        boolean likely = Estimates.hasMostKeysOfItsRange(listing.part(slice), view.schema());
        if (likely) {
            view.readDeletesAhead(listing.part(slice));
        }
        List<Group> groups = listing.groups(slice).stream().limit(MAX_GROUPS).toList();
        boolean missed = !likely && !groups.stream().allMatch(group -> group.isAtHand(wanted.filtered()));
        // Where the key is probably there, guessing so saves a wait.
        view.readAhead(groups, likely ? wanted.all() : wanted.filtered());
        if (missed) {
            view.noteMiss(listing.part(slice), wanted.filtered());
        }
        Predicate filter = listing.filter().get();
        for (Group group : groups) {
            Selection selection = Selection.all(group.rows());
            if (filter.verdict(group) == Verdict.SOME) {
                filter.retain(group, selection);
            }
            if (!selection.isEmpty()) {
                view.readDeletesAhead(group.part());
                view.readAhead(List.of(group), wanted.all(), true);
            }
        }
    }
}
