package io.tidewater.executor.window;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.executor.aggregate.GroupedRows;
import io.tidewater.executor.vector.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows in the order of a window. A row's <em>place</em> is its number in that order, counted through all partitions. */
final class SortedRows {
    /** For each place, its row. */
    final int[] rows;

    final List<Vector> keys;
    final List<SortKey> order;

    /** The first place of each partition, and then the number of rows. */
    final int[] partitionStarts;

    private @Nullable Peers peers;

    /** The runs of rows that a partition's order does not tell apart. */
    static final class Peers {
        final int[] runOfPlace;

        /** The first place of each run, and then the number of rows. */
        final int[] starts;

        private Peers(int size) {
            runOfPlace = new int[size];
            starts = new int[size + 1];
        }

        int start(int place) {
            return starts[runOfPlace[place]];
        }

        int end(int place) {
            return starts[runOfPlace[place] + 1];
        }
    }

    /** @param partitionOfRow numbered in the order in which the partitions are to come */
    SortedRows(int[] partitionOfRow, int partitions, List<Vector> keys, List<SortKey> order) {
        this.keys = keys;
        this.order = order;
        // For the peers too.
        Work.charge(3L * Integer.BYTES * partitionOfRow.length);
        var grouped = new GroupedRows(partitionOfRow, partitions, null);
        partitionStarts = new int[partitions + 1];
        Arrays.setAll(partitionStarts, grouped::start);
        rows = grouped.sorted(partitionOfRow, keys, order);
    }

    /** For each row that an order lists, its place there. */
    static int[] placesIn(int[] order) {
        int[] places = new int[order.length];
        for (int place = 0; place < order.length; place++) {
            places[order[place]] = place;
        }
        return places;
    }

    int size() {
        return rows.length;
    }

    int partitions() {
        return partitionStarts.length - 1;
    }

    Peers peers() {
        if (peers == null) {
            peers = findPeers();
        }
        return peers;
    }

    private Peers findPeers() {
        var found = new Peers(rows.length);
        int runs = 0;
        for (int partition = 0; partition < partitions(); partition++) {
            int first = partitionStarts[partition];
            for (int place = first; place < partitionStarts[partition + 1]; place++) {
                if (place == first || !arePeers(rows[place - 1], rows[place])) {
                    found.starts[runs++] = place;
                }
                found.runOfPlace[place] = runs - 1;
            }
        }
        found.starts[runs] = rows.length;
        return found;
    }

    private boolean arePeers(int row, int other) {
        for (Vector key : keys) {
            if (!key.same(row, key, other)) {
                return false;
            }
        }
        return true;
    }
}
