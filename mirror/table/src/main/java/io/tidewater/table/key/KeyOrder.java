package io.tidewater.table.key;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Stable sorting by key. It merges the ascending runs that it finds, so joined sorted inputs cost only a k-way merge.
 * Keys in no order, such as random UUIDs, are first dealt into buckets.
 */
public final class KeyOrder {
    /** After one side has won this often in a row, a merge looks ahead instead of comparing row by row. */
    private static final int GALLOP_AFTER = 4;

    /** From so many runs on, dealing costs less than the rounds of merging that it saves. */
    private static final int MANY_RUNS = 64;

    /** Strings cost more to compare, so for them it can pay from so many. */
    private static final int FEW_RUNS = 4;

    /** Below this average length, galloping gains nothing on the runs. */
    private static final int SHORT_RUN = 16;

    /** A bucket no larger than this is sorted by insertion. */
    private static final int SMALL_BUCKET = 24;

    /** More buckets than this at once would miss the processor's caches. */
    private static final int MOST_BUCKET_BITS = 12;

    private KeyOrder() {}

    /** The row numbers in key order. Rows with equal keys keep their order. */
    public static int[] sort(Keys keys) {
        int size = keys.size();
        int[] order = new int[size];
        Arrays.setAll(order, row -> row);
        int[] runEnds = new int[size + 1];
        int runs = findRuns(keys, order, 0, size, runEnds);
        int[] spare = new int[runs > 1 ? size : 0];
        if (runs < MANY_RUNS ? !alternate(keys, runEnds, runs) : runs < size / SHORT_RUN) {
            mergeRuns(keys, order, runEnds, runs, spare);
            return order;
        }
        long[] leads = new long[size];
        Arrays.setAll(leads, keys::lead);
        new Dealer(keys, order, leads, spare, new long[size], runEnds).sort(0, size);
        return order;
    }

    /** Whether many runs of strings all span the middle key of the first, so that a merge would compare at nearly every row. */
    private static boolean alternate(Keys keys, int[] runEnds, int runs) {
        if (runs < FEW_RUNS || !(keys instanceof VariableKeys)) {
            return false;
        }
        long middle = keys.lead(runEnds[1] / 2);
        return IntStream.range(0, runs)
                        .filter(run -> keys.lead(runEnds[run]) < middle && keys.lead(runEnds[run + 1] - 1) > middle)
                        .count()
                > runs / 2;
    }

    /** Orders rows by the {@link Keys#lead leads} that move along with them, and compares whole keys only where those tie. */
    private static final class Dealer {
        private final Keys keys;
        private final int[] order;
        private final long[] leads;
        private final int[] spare;
        private final long[] spareLeads;
        private final int[] runEnds;

        Dealer(Keys keys, int[] order, long[] leads, int[] spare, long[] spareLeads, int[] runEnds) {
            this.keys = keys;
            this.order = order;
            this.leads = leads;
            this.spare = spare;
            this.spareLeads = spareLeads;
            this.runEnds = runEnds;
        }

        void sort(int start, int end) {
            if (end - start <= SMALL_BUCKET) {
                insert(start, end);
                return;
            }
            long least = Long.MAX_VALUE;
            long most = Long.MIN_VALUE;
            for (int i = start; i < end; i++) {
                least = Math.min(least, leads[i]);
                most = Math.max(most, leads[i]);
            }
            if (least == most) {
                mergeRuns(keys, order, runEnds, findRuns(keys, order, start, end, runEnds), spare);
                return;
            }
            int from = start;
            for (int to : deal(start, end, least, most - least)) {
                if (to - from > 1) {
                    sort(from, to);
                }
                from = to;
            }
        }

        /** Deals by the leading bits in which the leads differ, and returns where each bucket ends. */
        private int[] deal(int start, int end, long least, long spread) {
            int bits = Math.min(MOST_BUCKET_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(end - start));
            int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(spread) - bits);
            int[] next = new int[(int) (spread >>> shift) + 2];
            next[0] = start;
            for (int i = start; i < end; i++) {
                next[(int) ((leads[i] - least) >>> shift) + 1]++;
            }
            for (int bucket = 1; bucket < next.length; bucket++) {
                next[bucket] += next[bucket - 1];
            }
            for (int i = start; i < end; i++) {
                int place = next[(int) ((leads[i] - least) >>> shift)]++;
                spare[place] = order[i];
                spareLeads[place] = leads[i];
            }
            System.arraycopy(spare, start, order, start, end - start);
            System.arraycopy(spareLeads, start, leads, start, end - start);
            return next;
        }

        private void insert(int start, int end) {
            for (int next = start + 1; next < end; next++) {
                int row = order[next];
                long lead = leads[next];
                int at = next;
                for (;
                        at > start
                                && (leads[at - 1] > lead
                                        || (leads[at - 1] == lead && keys.compare(order[at - 1], keys, row) > 0));
                        at--) {
                    order[at] = order[at - 1];
                    leads[at] = leads[at - 1];
                }
                order[at] = row;
                leads[at] = lead;
            }
        }
    }

    /** Writes the start and then the end of each ascending run, and returns how many there are. */
    private static int findRuns(Keys keys, int[] order, int start, int end, int[] runEnds) {
        int runs = 0;
        runEnds[0] = start;
        for (int i = start + 1; i <= end; i++) {
            if (i == end || keys.compare(order[i - 1], keys, order[i]) > 0) {
                runEnds[++runs] = i;
            }
        }
        return runs;
    }

    private static void mergeRuns(Keys keys, int[] order, int[] runEnds, int count, int[] spare) {
        boolean inSpare = false;
        for (int runs = count; runs > 1; runs = (runs + 1) / 2) {
            for (int run = 0; run < runs; run += 2) {
                int end = runEnds[Math.min(run + 2, runs)];
                merge(keys, inSpare ? spare : order, runEnds[run], runEnds[run + 1], end, inSpare ? order : spare);
                runEnds[run / 2 + 1] = end;
            }
            inSpare = !inSpare;
        }
        if (inSpare) {
            copy(spare, runEnds[0], runEnds[1], order, runEnds[0]);
        }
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
