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

/** Hides the rows of a block that changes after their own replace. It goes by keys alone, since a delete names no tenant. */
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

    /** Hides those of the first so many rows that are not wanted. */
    static void hide(
            Rows wanted, IndexView view, Block block, int[] rows, int count, Buffers buffers, HiddenRows hidden) {
        TailWindow window = view.window();
        if (wanted == Rows.ORIGINAL && block.pieceOf(0) == TailWindow.OF_FILE) {
            return;
        } else if (window == null) {
            if (!view.parts().table().rewrites().isEmpty()) {
                hideBySegments(view, block, rows, count, buffers, hidden);
            }
            return;
        } else if (wanted == Rows.REWRITTEN) {
            hidden.setAll(true);
        }
        int suspects = window.hasRewrites() ? findSuspects(wanted, view, window, block, rows, count, buffers) : 0;
        if (suspects == 0) {
            return;
        }
        int[] suspected = buffers.otherRows;
        ColumnVector[] key = readKeys(view.keyColumns(), block, suspected, suspects, buffers);
        for (int i = 0; i < suspects; i++) {
            int piece = block.pieceOf(suspected[i]);
            if (wanted == Rows.ORIGINAL ? !window.isOriginal(key, i, piece) : window.replaces(key, i, piece)) {
                hidden.hide(suspected[i]);
            } else if (wanted == Rows.REWRITTEN && window.hasPendingRewrite(key, i)) {
                hidden.show(suspected[i]);
            }
        }
    }

    /** Lists the rows whose first key column a rewrite may have. */
    private static int findSuspects(
            Rows wanted, IndexView view, TailWindow window, Block block, int[] rows, int count, Buffers buffers) {
        Stretches stretches = buffers.stretches;
        stretches.byValue(block, view.keyColumns().getFirst(), rows, count, buffers);
        int[] found = buffers.found;
        int suspects = 0;
        for (int i = 0, all = window.findRewritten(stretches.codes, stretches.size(), buffers.numbers, found);
                i < all;
                i++) {
            int first = stretches.starts[found[i]];
            int piece = wanted == Rows.LIVE ? block.pieceOf(rows[first]) : TailWindow.OF_FILE;
            if (window.mayReplace(stretches.codes[found[i]], piece)) {
                System.arraycopy(rows, first, buffers.otherRows, suspects, stretches.length(found[i]));
                suspects += stretches.length(found[i]);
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

    private static void hideBySegments(
            IndexView view, Block block, int[] rows, int count, Buffers buffers, HiddenRows hidden) {
        Keys keys = KeyEncoding.of(view.schema())
                .keys(view.keyColumns().stream()
                        .map(column ->
                                buffers.tested(block, column, rows, count).copy())
                        .toList());
        int[] order = KeyOrder.sort(keys);
        Keys sorted = keys.take(order);
        for (Keys probes : view.files().rewritesOf(() -> sorted)) {
            KeyIntersection.forEachMatch(sorted, probes, (row, _) -> hidden.hide(rows[order[row]]));
        }
    }
}
