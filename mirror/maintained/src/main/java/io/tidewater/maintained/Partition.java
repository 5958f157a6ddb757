package io.tidewater.maintained;

import io.tidewater.base.Work;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The totals of one key at one position, in buckets by rising time. It never changes, and shares most with the next.
 */
final class Partition {
    private static final int OWN_BYTES = 256;

    /** Visiting a bucket costs about as much as adding so many entries, besides those of its totals. */
    private static final int BUCKET_COST = 64;

    private static final int SAMPLES_PER_BUCKET = 32;
    private static final int MAX_BUCKET_ROWS = 32_768;

    /** A bucket with minima is summed anew whenever it loses a row. */
    private static final int MAX_BUCKET_ROWS_WITH_MINIMA = 1024;

    final GroupNumbers groups;
    final long bytes;
    private final Entries.Form form;
    private final List<Bucket> buckets;
    private final @Nullable Object[] tuples;
    private final int groupCount;
    private final long entries;

    /** @param groups empty */
    Partition(Entries.Form form, GroupNumbers groups) {
        this(form, groups, List.of());
    }

    /** Takes over the list. */
    private Partition(Entries.Form form, GroupNumbers groups, List<Bucket> buckets) {

        this.form = form;
        this.groups = groups;
        this.buckets = buckets;
        tuples = groups.tuples();
        groupCount = groups.size();

        long heap = OWN_BYTES + groups.bytes();
        long count = 0;
        for (Bucket bucket : buckets) {
            heap += bucket.bytes();
            count += bucket.size();
        }

        bytes = heap;
        entries = count;
    }

    boolean isEmpty() {
        return entries == 0;
    }

    @Nullable
    Object tuple(int group) {
        return tuples[group];
    }

    /** Of each group in turn: whole buckets by their totals, and those at the edges row by row. */
    long[] totals(long from, long to) {
        Work.charge((long) Long.BYTES * form.stride() * groupCount);
        long[] totals = form.noTotals(groupCount);
        for (Bucket bucket : buckets) {
            bucket.addTo(totals, from, to);
        }

        return totals;
    }

    /** Entries that together are all that it holds. */
    List<Entries> contents() {
        return buckets.stream()
                .map(bucket -> bucket.rows().size() > 0 ? bucket.rows() : bucket.totals())
                .toList();
    }

    /** For a shape that keeps no rows. */
    Partition summedWith(Entries more) {
        Bucket only = buckets.isEmpty() ? Bucket.empty(form) : buckets.getFirst();
        return with(List.of(only.summedWith(more, groups.size())));
    }

    Partition plus(Entries more, long floor) {
        // At this size, the edge costs as much as the whole buckets.
        int target = Math.clamp(
                (long) Math.sqrt((double) (entries + more.size()) * (groups.size() + BUCKET_COST)),
                BUCKET_COST,
                form.minima() > 0 ? MAX_BUCKET_ROWS_WITH_MINIMA : MAX_BUCKET_ROWS);
        List<Bucket> open = new ArrayList<>(buckets.size() + 1);
        open.addAll(buckets);
        if (open.isEmpty() || open.getLast().rows().size() >= target) {
            open.add(Bucket.empty(form));
        }
        long[] ends = new long[open.size() - 1];
        Arrays.setAll(ends, i -> open.get(i).last());
        distribute(more, open, ends, floor);
        for (int i = open.size() - 1; i >= 0; i--) {
            Bucket bucket = open.get(i);
            if (bucket.size() > 2 * target && bucket.rows().size() > 2 * target && bucket.first() < bucket.last()) {
                open.remove(i);
                open.addAll(i, split(bucket, target, floor));
            }
        }
        open.removeIf(bucket -> bucket.size() == 0 || bucket.last() < floor);
        return with(open);
    }

    /** Itself, unless much of what it holds is below the floor. */
    Partition above(long floor) {

        Bucket oldest = buckets.getFirst();
        if (oldest.first() / 2 + oldest.last() / 2 >= floor) {
            return this;
        }
        List<Bucket> next = new ArrayList<>();
        for (Bucket bucket : buckets) {
            next.add(bucket.first() >= floor ? bucket : Bucket.of(bucket.rows().netted(floor), groups.size()));
        }
        next.removeIf(bucket -> bucket.rows().size() == 0);
        return with(next);
    }

    /** @param ends the greatest time for each bucket but the last */
    private void distribute(Entries more, List<Bucket> into, long[] ends, long floor) {
        int[] places = new int[more.size()];
        int[] counts = new int[into.size()];
        for (int entry = 0; entry < places.length; entry++) {
            long time = more.time(entry);
            int found =
                    ends.length == 0 || time > ends[ends.length - 1] ? ends.length : Arrays.binarySearch(ends, time);
            places[entry] = found < 0 ? -found - 1 : found;
            counts[places[entry]]++;
        }
        @Nullable Entries[] grown = new Entries[into.size()];
        for (int entry = 0; entry < places.length; entry++) {
            int place = places[entry];
            Entries rows = grown[place];
            if (rows == null) {
                rows = into.get(place).rows().reopened();
                rows.reserve(counts[place]);
                grown[place] = rows;
            }
            rows.add(more, entry, more.group(entry));
        }
        for (int i = 0; i < grown.length; i++) {
            Entries rows = grown[i];
            if (rows != null) {
                into.set(i, into.get(i).grownTo(rows, groups.size(), floor));
            }
        }
    }

    /** Rows of one time stay together. A time that has very many gets a bucket of its own, which is never an edge. */
    private List<Bucket> split(Bucket bucket, int target, long floor) {
        Entries rows = bucket.removals() == 0 && form.minima() == 0 && form.grain() == 1
                ? bucket.rows()
                : bucket.rows().netted(floor);
        int stride = target / SAMPLES_PER_BUCKET;
        long[] times = IntStream.range(0, rows.size() / stride)
                .mapToLong(i -> rows.time(i * stride))
                .sorted()
                .toArray();
        long[] ends = IntStream.iterate(SAMPLES_PER_BUCKET, i -> i < times.length, i -> i + SAMPLES_PER_BUCKET)
                .mapToObj(i -> times[i - SAMPLES_PER_BUCKET] == times[i] && times[i] > Long.MIN_VALUE
                        ? LongStream.of(times[i] - 1, times[i])
                        : LongStream.of(times[i]))
                .flatMapToLong(Function.identity())
                .distinct()
                .sorted()
                .toArray();
        List<Bucket> parts = new ArrayList<>(Collections.nCopies(ends.length + 1, Bucket.empty(form)));
        distribute(rows, parts, ends, floor);
        return parts;
    }

    /** Forgets the groups that have no entries, once they are the most. */
    private Partition with(List<Bucket> next) {
        var same = new Partition(form, groups, next);
        if (groups.size() <= 2 * same.entries + BUCKET_COST) {
            return same;
        }
        GroupNumbers fewer = new GroupNumbers();
        IntUnaryOperator numbers = group -> fewer.number(same.tuple(group));
        List<Bucket> renumbered =
                next.stream().map(bucket -> bucket.renumbered(numbers)).toList();
        return new Partition(form, fewer, renumbered);
    }
}
