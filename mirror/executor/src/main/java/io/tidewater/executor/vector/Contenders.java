package io.tidewater.executor.vector;

import java.util.Arrays;
import java.util.function.IntBinaryOperator;

/** Finds the first few of many rows, by about one comparison for each. */
public final class Contenders {
    private Contenders() {}

    /** In ascending order, the first so many rows and all that tie with the last of them. At least one is wanted, and at most all. */
    public static int[] among(int size, int wanted, IntBinaryOperator order) {
        // A heap with the worst on top. Rows that are stored in order are met from their better end.
        boolean backwards = order.applyAsInt(0, size - 1) > 0;
        int[] best = backwards ? Selections.range(size - wanted, size) : Selections.all(wanted);
        for (int place = wanted / 2; place >= 0; place--) {
            sink(best, place, order);
        }
        int[] rows = Arrays.copyOf(best, 4 * wanted);
        int count = wanted;
        for (int met = wanted; met < size; met++) {
            int row = backwards ? size - 1 - met : met;
            int found = order.applyAsInt(row, best[0]);
            if (found <= 0) {
                rows = count < rows.length ? rows : Arrays.copyOf(rows, 2 * count);
                rows[count++] = row;
                if (found < 0) {
                    best[0] = row;
                    sink(best, 0, order);
                }
            }
        }
        int kept = 0;
        for (int i = 0; i < count; i++) {
            if (order.applyAsInt(rows[i], best[0]) <= 0) {
                rows[kept++] = rows[i];
            }
        }
        Arrays.sort(rows, 0, kept);
        return Selections.first(rows, kept);
    }

    private static void sink(int[] heap, int place, IntBinaryOperator order) {
        int row = heap[place];
        for (int child; (child = 2 * place + 1) < heap.length; place = child) {
            if (child + 1 < heap.length && order.applyAsInt(heap[child + 1], heap[child]) > 0) {
                child++;
            }
            if (order.applyAsInt(heap[child], row) <= 0) {
                break;
            }
            heap[place] = heap[child];
        }
        heap[place] = row;
    }
}
