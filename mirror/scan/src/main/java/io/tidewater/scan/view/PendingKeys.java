package io.tidewater.scan.view;

import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.TableParts;
import io.tidewater.table.schema.Column;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link KeyBloom}s of a table's pending segments at one position, side by side. Nearly every segment of rewrites
 * spans all keys, so that a lookup would otherwise search each of them, and mask its rows by each.
 */
public final class PendingKeys {
    private final TableParts parts;
    private final Column column;
    private final ScanCounts allSkipped;

    /** Written without a lock: a filter that a thread does not see only costs it a search. */
    private final @Nullable KeyBloom[] filters;

    @SuppressWarnings("ReferenceEquality") // Snapshots share their segments, and comparing the contents would be slow.
    PendingKeys(TableParts parts, @Nullable PendingKeys before) {
        this.parts = parts;
        column = parts.table().schema().keyColumns().getFirst();
        allSkipped = parts.allSkipped();
        filters = new KeyBloom[parts.pending().size()];
        if (before != null && before.column.equals(column)) {
            for (int i = 0; i < Math.min(filters.length, before.filters.length); i++) {
                Part.Pending old = before.part(i);
                if (old.segment() == part(i).segment() && old.cutAfter() == Part.Pending.UNCUT) {
                    filters[i] = before.filters[i];
                }
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // A snapshot lists a table once.
    boolean isOf(TableParts other) {
        return parts == other;
    }

    /** See {@link TableParts#allSkipped}. */
    public ScanCounts allSkipped() {
        return allSkipped;
    }

    /** At least the segments that have a row, of any kind, whose first key column has one of the hashes. */
    public List<Part.Pending> holding(int[] hashes, TableView view) {
        List<Part.Pending> found = new ArrayList<>();
        // A lookup makes one filter at most, so that none waits for a whole backlog's.
        boolean mayMake = true;
        for (int i = 0; i < filters.length; i++) {
            KeyBloom filter = filters[i];
            if (filter == null) {
                filter = view.knownKeyBloom(part(i));
                if (filter == null && mayMake) {
                    filter = view.makeKeyBloom(part(i));
                    mayMake = filter == null;
                }
                filters[i] = filter;
            }
            if (filter == null || filter.mayHoldAny(hashes)) {
                found.add(part(i));
            }
        }
        return found;
    }

    private Part.Pending part(int index) {
        return (Part.Pending) parts.pending().get(index);
    }
}
