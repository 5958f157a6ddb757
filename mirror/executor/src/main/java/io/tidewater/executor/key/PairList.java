package io.tidewater.executor.key;

import io.tidewater.executor.vector.Loans;
import io.tidewater.executor.vector.StateCodec;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.vector.KeyRanks;
import java.util.Arrays;

/** Pairs of an integer and a group, as they have come: in stretches of one integer, within which no group repeats. */
final class PairList {
    private long[] values = {};

    /** Where each stretch's groups end. */
    private int[] ends = {};

    private int size;
    private int[] groups = {};
    private int pairs;
    private boolean mayRepeat;

    /** For each group, one more than the last stretch that has it. */
    private int[] lastStretches = {};

    private final LongNumbering scattered = new LongNumbering(new Density(0, 0));
    private int[] numbers = {};
    private int[] nextStretches = {};
    private int[] spareGroups = {};

    /** Of stretches. */
    int size() {
        return size;
    }

    void add(long[] added, int[] groupOfRow, int count, int groupCount) {
        if (count == 0) {
            return;
        }
        reserve(count, count, groupCount);
        int stretch = size - 1;
        int pair = pairs;
        long last = size > 0 ? values[stretch] : ~added[0];
        for (int row = 0; row < count; row++) {
            long change = added[row] ^ last;
            last = added[row];
            stretch += (int) ((change | -change) >>> 63);
            int group = groupOfRow[row];
            groups[pair] = group;
            pair += (lastStretches[group] - stretch - 1) >>> 31;
            lastStretches[group] = stretch + 1;
            values[stretch] = last;
            ends[stretch] = pair;
        }
        size = stretch + 1;
        pairs = pair;
    }

    /** @param groupOf for each of the other's groups, the one here */
    void addAll(PairList other, int[] groupOf, int groupCount) {
        reserve(other.size, other.pairs, groupCount);
        System.arraycopy(other.values, 0, values, size, other.size);
        for (int stretch = 0; stretch < other.size; stretch++) {
            ends[size + stretch] = pairs + other.ends[stretch];
        }
        for (int pair = 0; pair < other.pairs; pair++) {
            groups[pairs + pair] = groupOf[other.groups[pair]];
        }
        size += other.size;
        pairs += other.pairs;
    }

    private void reserve(int moreStretches, int morePairs, int groupCount) {
        mayRepeat = true;
        if (size + moreStretches > ends.length) {
            ends = Loans.grown(ends, Math.max(size + moreStretches, 2 * size));
            values = Loans.grown(values, ends.length);
        }
        if (pairs + morePairs > groups.length) {
            groups = Loans.grown(groups, Math.max(pairs + morePairs, 2 * pairs));
        }
        if (groupCount > lastStretches.length) {
            lastStretches = Loans.grown(lastStretches, Math.max(groupCount, 2 * lastStretches.length));
        }
    }

    /** Joins each integer's stretches to its first. */
    void dropRepeats() {
        if (!mayRepeat) {
            return;
        }
        linkStretches();
        int[] kept = spareGroups.length < pairs ? Loans.ints(pairs) : spareGroups;
        Arrays.fill(lastStretches, 0);
        int count = 0;
        int filled = 0;
        for (int first = 0; first < size; first++) {
            if (numbers[first] < 0) {
                continue;
            }
            values[count++] = values[first];
            for (int stretch = first; stretch >= 0; stretch = nextStretches[stretch]) {
                for (int pair = stretch == 0 ? 0 : ends[stretch - 1], end = ends[stretch]; pair < end; pair++) {
                    int group = groups[pair];
                    kept[filled] = group;
                    filled += (lastStretches[group] - count) >>> 31;
                    lastStretches[group] = count;
                }
                numbers[stretch] = -1;
            }
            // That stretch is done, and the old ends are still needed.
            nextStretches[count - 1] = filled;
        }
        System.arraycopy(nextStretches, 0, ends, 0, count);
        spareGroups = groups;
        groups = kept;
        size = count;
        pairs = filled;
        mayRepeat = false;
    }

    /** Gives each stretch the next one with its integer, or -1. */
    private void linkStretches() {
        if (size > numbers.length) {
            numbers = Loans.ints(size);
            nextStretches = Loans.ints(numbers.length);
        }
        KeyRanks ranks = KeyRanks.of(values, size, 0);
        if (ranks == null) {
            scattered.add(values, null, size, numbers);
        } else {
            ranks.find(values, size, numbers);
        }
        int[] following = Loans.zeroInts(ranks == null ? scattered.count() : ranks.size());
        for (int stretch = size - 1; stretch >= 0; stretch--) {
            nextStretches[stretch] = following[numbers[stretch]] - 1;
            following[numbers[stretch]] = stretch + 1;
        }
    }

    void forEach(DistinctPairs.Batches action) {
        long[] some = new long[Math.min(pairs, DistinctPairs.BATCH)];
        for (int from = 0, stretch = 0; from < pairs; from += some.length) {
            int count = Math.min(some.length, pairs - from);
            for (int i = 0; i < count; i++) {
                stretch += (ends[stretch] - from - i - 1) >>> 31;
                some[i] = values[stretch];
            }
            action.accept(some, Arrays.copyOfRange(groups, from, from + count), count);
        }
    }

    /** Adds to each group's count its distinct integers. */
    void countInto(long[] counts) {
        dropRepeats();
        for (int pair = 0; pair < pairs; pair++) {
            counts[groups[pair]]++;
        }
    }

    void writeTo(ByteOutput out) {
        dropRepeats();
        StateCodec.writeLongs(out, values, size);
        StateCodec.writeInts(out, ends, size);
        StateCodec.writeInts(out, groups, pairs);
    }

    /** Makes a new one equal to the one that was written. Nothing may then be added to it. */
    void readFrom(ByteInput in) {
        values = StateCodec.readLongs(in);
        ends = StateCodec.readInts(in);
        groups = StateCodec.readInts(in);
        size = ends.length;
        pairs = groups.length;
    }

    long retainedBytes() {
        return (long) Long.BYTES * values.length
                + Integer.BYTES
                        * (ends.length
                                + 2L * numbers.length
                                + groups.length
                                + spareGroups.length
                                + lastStretches.length)
                + scattered.retainedBytes();
    }
}
