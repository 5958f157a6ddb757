package io.tidewater.scan.view;

import com.google.common.primitives.ImmutableLongArray;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyIntersection;
import io.tidewater.table.key.Keys;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.ValueOrder;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Finds the rows of a row group that have some keys. It unpacks only the rows that may: those whose first key column matches, if
 * that is an integer, or else the stretches whose first keys allow it. So the group's keys need not be kept on the heap.
 */
final class KeySearch {
    /** The keys {@code [from, to)} of a sorted run. */
    record Probes(Keys keys, int from, int to) {
        Keys slice() {
            return keys.slice(from, to);
        }
    }

    private static final int STRETCH_ROWS = 64;

    private KeySearch() {}

    static void forEachRow(CachedGroup group, TableSchema table, List<Probes> sought, IntConsumer found) {
        Keys all = group.isPassing() ? group.keys(table) : group.keysIfDecoded();
        if (all != null) {
            sought.forEach(probes -> KeyIntersection.forEachMatch(all, probes.keys, (row, _) -> found.accept(row)));
            return;
        }
        group.readAhead(table.keyColumns());
        Column first = table.keyColumns().getFirst();
        int[] rows = leadsAsItIs(table, first) ? withLeads(group, first, sought) : inStretches(group, table, sought);
        if (rows.length > 0) {
            Keys keys = keysOf(group, table, rows);
            sought.forEach(
                    probes -> KeyIntersection.forEachMatch(keys, probes.slice(), (row, _) -> found.accept(rows[row])));
        }
    }

    private static boolean leadsAsItIs(TableSchema table, Column first) {
        return KeyEncoding.of(table).isFixedWidth()
                && ValueOrder.of(first.type()) == ValueOrder.INTEGERS
                && first.type().kind() != ColumnType.Kind.NUMERIC;
    }

    private static int[] withLeads(CachedGroup group, Column first, List<Probes> sought) {
        ImmutableLongArray.Builder leads = ImmutableLongArray.builder();
        for (Probes probes : sought) {
            for (int probe = probes.from; probe < probes.to; probe++) {
                if (probe == probes.from || probes.keys.lead(probe) != probes.keys.lead(probe - 1)) {
                    leads.add(probes.keys.lead(probe));
                }
            }
        }
        Selection rows = Selection.all(group.layout().rows());
        group.column(first).retain(ValueSet.ofIntegers(leads.build().toArray()), rows);
        return rows.rows();
    }

    static Keys keysOf(CachedGroup group, TableSchema table, int[] rows) {
        return KeyEncoding.of(table)
                .keys(table.keyColumns().stream()
                        .map(column -> group.column(column).take(rows))
                        .toList());
    }

    private static int[] inStretches(CachedGroup group, TableSchema table, List<Probes> sought) {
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
        int shortfall = stretches.get(firstRows.length - 1) ? firstRows.length * STRETCH_ROWS - size : 0;
        int[] rows = new int[stretches.cardinality() * STRETCH_ROWS - shortfall];
        for (int stretch = -1, at = 0; (stretch = stretches.nextSetBit(stretch + 1)) >= 0; ) {
            for (int row = firstRows[stretch]; row < Math.min(size, firstRows[stretch] + STRETCH_ROWS); row++) {
                rows[at++] = row;
            }
        }
        return rows;
    }
}
