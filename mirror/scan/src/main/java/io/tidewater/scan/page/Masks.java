package io.tidewater.scan.page;

import io.tidewater.scan.tail.TailWindow;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyIntersection;
import io.tidewater.table.key.KeyOrder;
import io.tidewater.table.key.Keys;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.ColumnVector;
import java.util.Arrays;
import java.util.List;

/** Removes from a block the rows that changes after their own replace. It goes by keys alone, since a delete names no tenant. */
final class Masks {
    /** Which rows of each key are wanted. */
    enum Rows {
        LIVE,
        /** The live ones whose key has been updated or deleted since the version. Only the tail has any. */
        REWRITTEN,
        /** Those of the version, and of keys that it lacks, the first to be inserted. Without a tail it gives only the version's. */
        ORIGINAL
    }

    private Masks() {}

    /** Moves the wanted ones of {@link Buffers#rows} to the front, and returns their number. */
    static int retain(Rows wanted, IndexView view, Block block, int count, Buffers buffers) {
        TailWindow window = view.window();
        if (wanted == Rows.ORIGINAL && block.pieceOf(0) == TailWindow.OF_FILE) {
            return count;
        } else if (window == null) {
            return view.parts().table().rewrites().isEmpty() ? count : retainBySegments(view, block, count, buffers);
        }
        int[] rows = buffers.rows;
        int suspects = window.hasRewrites() ? findSuspects(wanted, view, window, block, count, buffers) : 0;
        if (suspects == 0) {
            return wanted == Rows.REWRITTEN ? 0 : count;
        }
        int[] suspected = buffers.otherRows;
        ColumnVector[] key = readKeys(view.keyColumns(), block, suspected, suspects, buffers);
        int kept = 0;
        for (int i = 0; i < suspects; i++) {
            int piece = block.pieceOf(suspected[i]);
            boolean stays =
                    wanted == Rows.ORIGINAL ? window.isOriginal(key, i, piece) : !window.replaces(key, i, piece);
            if (wanted == Rows.REWRITTEN && stays && window.hasPendingRewrite(key, i)) {
                rows[kept++] = suspected[i];
            } else if (wanted != Rows.REWRITTEN && !stays) {
                Stretches.remove(rows, buffers.places[i]);
            }
        }
        return wanted == Rows.REWRITTEN ? kept : Stretches.withoutRemoved(rows, buffers.places[0], count);
    }

    /** Lists the rows whose first key column a rewrite may have, and their places among the chosen. */
    private static int findSuspects(
            Rows wanted, IndexView view, TailWindow window, Block block, int count, Buffers buffers) {
        Stretches stretches = buffers.stretches;
        stretches.byValue(block, view.keyColumns().getFirst(), count, buffers);
        int[] starts = stretches.starts;

        int[] found = buffers.found;
        int suspects = 0;
        for (int i = 0, all = window.findRewritten(stretches.codes, stretches.size(), buffers.numbers, found);
                i < all;
                i++) {
            int first = starts[found[i]];
            int piece = wanted == Rows.LIVE ? block.pieceOf(buffers.rows[first]) : TailWindow.OF_FILE;
            int end = window.mayReplace(stretches.codes[found[i]], piece) ? starts[found[i] + 1] : first;
            for (int place = first; place < end; place++) {
                buffers.places[suspects] = place;
                buffers.otherRows[suspects++] = buffers.rows[place];
            }
        }
        return suspects;
    }

    private static ColumnVector[] readKeys(List<Column> columns, Block block, int[] rows, int count, Buffers buffers) {
        var key = new ColumnVector[columns.size()];
        Arrays.setAll(
                key, i -> buffers.read(i, block, columns.get(i), rows, count).view());
        return key;
    }

    private static int retainBySegments(IndexView view, Block block, int count, Buffers buffers) {
        int[] rows = buffers.rows;
        Keys keys = KeyEncoding.of(view.schema())
                .keys(view.keyColumns().stream()
                        .map(column ->
                                buffers.tested(block, column, rows, count).copy())
                        .toList());
        int[] order = KeyOrder.sort(keys);
        Keys sorted = keys.take(order);
        for (Keys probes : view.files().rewritesOf(() -> sorted)) {
            KeyIntersection.forEachMatch(sorted, probes, (row, _) -> Stretches.remove(rows, order[row]));
        }
        return Stretches.withoutRemoved(rows, 0, count);
    }
}
