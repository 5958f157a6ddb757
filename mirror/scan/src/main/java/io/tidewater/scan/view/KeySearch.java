package io.tidewater.scan.view;

import com.google.common.primitives.ImmutableLongArray;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyIntersection;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.key.Keys;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.Bits;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the rows of a row group that have some keys. It unpacks only the selected rows, or those that may match if they are fewer: by
 * their first key column, if that is an integer, or else by stretches. So the group's keys need not be kept on the heap.
 */
final class KeySearch {
    /** The keys {@code [from, to)} of a sorted run. */
    record Probes(Keys keys, int from, int to) {
        static void within(KeyRange range, Keys keys, Consumer<Probes> visitor) {
            int from = keys.lowerBound(range.min());
            if (from < keys.size() && keys.compare(from, range.max()) <= 0) {
                visitor.accept(new Probes(keys, from, keys.upperBound(range.max())));
            }
        }
    }

    private static final int STRETCH_ROWS = Long.SIZE;

    /** Ruling rows out costs as much for each sought key as comparing so many. */
    private static final int ROWS_PER_PROBE = 4;

    private KeySearch() {}

    static void removeMatches(CachedGroup group, TableSchema table, List<Probes> sought, Selection selection) {
        int selected = selection.count();
        if (sought.isEmpty() || selected == 0) {
            return;
        }
        Keys all = group.keysIfDecoded();
        if (all != null && selected > all.size() / 2) {
            sought.forEach(probes -> KeyIntersection.forEachMatch(all, probes.keys, (row, _) -> selection.remove(row)));
            return;
        }
        Selection suspects = selection;
        if (all == null) {
            group.readAhead(table.keyColumns());
            long count =
                    sought.stream().mapToLong(probes -> probes.to - probes.from).sum();
            if (selected > Math.max(STRETCH_ROWS, ROWS_PER_PROBE * count)) {
                Column first = table.keyColumns().getFirst();
                suspects = selection.copy();
                if (leadsAsItIs(table, first)) {
                    group.column(first).retain(leadsOf(sought), suspects);
                } else {
                    retainStretches(group, table, sought, suspects);
                }
            }
        }
        int[] rows = suspects.rows();
        if (rows.length > 0) {
            Keys keys = all != null ? all.take(rows) : keysOf(group, table, rows);
            sought.forEach(
                    probes -> KeyIntersection.forEachMatch(keys, probes.keys, (row, _) -> selection.remove(rows[row])));
        }
    }

    private static boolean leadsAsItIs(TableSchema table, Column first) {
        return KeyEncoding.of(table).isFixedWidth()
                && ValueOrder.of(first.type()) == ValueOrder.INTEGERS
                && first.type().kind() != ColumnType.Kind.NUMERIC;
    }

    private static ValueSet leadsOf(List<Probes> sought) {
        ImmutableLongArray.Builder leads = ImmutableLongArray.builder();
        for (Probes probes : sought) {
            for (int probe = probes.from; probe < probes.to; probe++) {
                if (probe == probes.from || probes.keys.lead(probe) != probes.keys.lead(probe - 1)) {
                    leads.add(probes.keys.lead(probe));
                }
            }
        }
        return ValueSet.ofIntegers(leads.build().toArray());
    }

    static Keys keysOf(CachedGroup group, TableSchema table, int[] rows) {
        return KeyEncoding.of(table)
                .keys(table.keyColumns().stream()
                        .map(column -> group.column(column).take(rows))
                        .toList());
    }

    private static void retainStretches(CachedGroup group, TableSchema table, List<Probes> sought, Selection rows) {
        int size = group.layout().rows();
        int[] firstRows = new int[Math.ceilDiv(size, STRETCH_ROWS)];
        for (int stretch = 0; stretch < firstRows.length; stretch++) {
            firstRows[stretch] = stretch * STRETCH_ROWS;
        }
        Keys firsts = keysOf(group, table, firstRows);
        var stretches = new BitSet(firstRows.length);
        for (Probes probes : sought) {
            // The rows of one key may fill several stretches.
            for (int probe = probes.from, next = 0; probe < probes.to; ) {
                if (next < firstRows.length && firsts.compare(next, probes.keys, probe) < 0) {
                    next = KeyIntersection.gallop(firsts, next, firstRows.length, probes.keys, probe);
                }
                int end = next;
                while (end < firstRows.length && firsts.compare(end, probes.keys, probe) == 0) {
                    end++;
                }
                stretches.set(Math.max(0, next - 1), end);
                probe = end == firstRows.length
                        ? probes.to
                        : KeyIntersection.gallop(probes.keys, probe, probes.to, firsts, end);
            }
        }
        long[] words = Bits.allocate(size);
        stretches.stream().forEach(stretch -> words[stretch] = -1);
        rows.retain(words);
    }
}
