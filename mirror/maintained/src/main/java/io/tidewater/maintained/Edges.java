package io.tidewater.maintained;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.tidewater.scan.run.TableRows;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.split.Split;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads, for one run and at its position, the rows that its window takes of the {@link Spans} that it cuts. */
record Edges(Recurring query, Snapshot at, Function<Split, TableRows> open) {
    /** @param totals of each of the partition's groups in turn, to which the rows within the ranges are added */
    record Wanted(Partition partition, List<Spans.Range> ranges, long[] totals) {
        private boolean takes(long time) {
            return ranges.getFirst().holds(time) || ranges.getLast().holds(time);
        }
    }

    void addTo(Map<Object, Wanted> byKey, TotalsState state) {
        RangeSet<Long> times = TreeRangeSet.create();
        byKey.values()
                .forEach(key -> key.ranges.forEach(range -> times.add(Range.closed(range.first(), range.last()))));
        for (Range<Long> range : times.asRanges()) {
            var rows = new JoinedTables(query.readers(new HeldKeys(byKey.keySet()), range.upperEndpoint()), open);
            rows.read(
                    Tables.of(at),
                    range.lowerEndpoint(),
                    block -> add(
                            Contributions.of(block, state.shape(), state.content(), rows.layout, state.cells()),
                            range,
                            byKey));
        }
    }

    /** A scan may pass rows beyond its range, which another scan passes too. */
    private static void add(Contributions rows, Range<Long> range, Map<Object, Wanted> byKey) {
        var scanned = new Spans.Range(range.lowerEndpoint(), range.upperEndpoint());
        @Nullable Wanted[] ofKeys = new Wanted[rows.keys().values().size()];
        for (int id = 0; id < ofKeys.length; id++) {
            ofKeys[id] = byKey.get(rows.keys().values().get(id));
        }
        int[] keys = rows.keys().rows().ids;
        int[] groups = rows.groups().rows().ids;
        int[] numbersPlusOne = new int[rows.groups().rows().count()];
        long[][] cells = rows.cells();
        for (int row = 0; row < groups.length; row++) {
            Wanted wanted = ofKeys[keys[row]];
            long time = rows.times()[row];
            if (wanted == null || !scanned.holds(time) || !wanted.takes(time)) {
                continue;
            }
            if (numbersPlusOne[groups[row]] == 0) {
                // The row counts in a span's totals, so its group has a number.
                numbersPlusOne[groups[row]] =
                        wanted.partition.groups.known(rows.groups().at(row)) + 1;
            }
            int at = (numbersPlusOne[groups[row]] - 1) * (cells.length + 1);
            wanted.totals[at++]++;
            for (long[] cell : cells) {
                wanted.totals[at] = Math.addExact(wanted.totals[at], cell[row]);
                at++;
            }
        }
    }
}
