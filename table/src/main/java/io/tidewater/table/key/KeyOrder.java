package io.tidewater.table.key;

import java.util.Arrays;
import java.util.List;

/** Stable sorting by key. It merges the ascending runs that it finds, so joined sorted inputs cost only a k-way merge. */
public final class KeyOrder {
    /** After one side has won this often in a row, a merge looks ahead instead of comparing row by row. */
    private static final int GALLOP_AFTER = 4;

    private KeyOrder() {}

    /** The row numbers in key order. Rows with equal keys keep their order. */
    public static int[] sort(Keys keys) {
        int size = keys.size();
        int[] order = new int[size];
        int[] runEnds = new int[size + 1];
        int runs = 0;
        for (int row = 0; row < size; row++) {
            order[row] = row;
            if (row == size - 1 || keys.compare(row, keys, row + 1) > 0) {
                runEnds[++runs] = row + 1;
            }
        }
        int[] spare = new int[runs > 1 ? size : 0];
        while (runs > 1) {
            int merged = 0;
            for (int run = 0; run < runs; run += 2) {
                int end = runEnds[Math.min(run + 2, runs)];
                merge(keys, order, runEnds[run], runEnds[run + 1], end, spare);
                runEnds[++merged] = end;
            }
            runs = merged;
            int[] sorted = spare;
            spare = order;
            order = sorted;
        }
        return order;
    }

    /** The keys of one or more runs, sorted and without repeats. */
    public static Keys union(List<Keys> runs) {
        Keys all = Keys.concat(runs);
        int[] order = sort(all);
        int distinct = 0;
        for (int i = 0; i < order.length; i++) {
            if (distinct == 0 || all.compare(order[distinct - 1], all, order[i]) != 0) {
                order[distinct++] = order[i];
            }
        }
        return all.take(Arrays.copyOf(order, distinct));
    }

    private static void merge(Keys keys, int[] from, int start, int middle, int end, int[] to) {
        int left = start;
        int right = middle;
        int out = start;
        while (left < middle && right < end) {
            int nextLeft = endOfWins(keys, from, left, middle, from[right], 1);
            out = copy(from, left, nextLeft, to, out);
            left = nextLeft;
            if (left < middle) {
                int nextRight = endOfWins(keys, from, right + 1, end, from[left], 0);
                out = copy(from, right, nextRight, to, out);
                right = nextRight;
            }
        }
        copy(from, right, end, to, copy(from, left, middle, to, out));
    }

    /** The first index of a sorted range whose row compares at least {@code threshold} against the rival. */
    private static int endOfWins(Keys keys, int[] rows, int start, int end, int rival, int threshold) {
        int low = start;
        int high = start;
        while (high < end && keys.compare(rows[high], keys, rival) < threshold) {
            low = high + 1;
            high = low - start < GALLOP_AFTER ? low : (int) Math.min(end, 2L * low - start);
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (keys.compare(rows[middle], keys, rival) < threshold) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static int copy(int[] from, int start, int end, int[] to, int at) {
        if (end - start == 1) {
            to[at] = from[start];
        } else {
            System.arraycopy(from, start, to, at, end - start);
        }
        return at + end - start;
    }
}
