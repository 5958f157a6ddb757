package io.tidewater.maintained;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The totals of one key for spans of time, without their rows. A run adds up the spans that its window takes whole, and reads
 * its {@link Edges} from the tables. Spans can be joined but never divided, so each holds a small share of the rows that there are
 * so far, however those lie in time. It never changes.
 *
 * @param all by rising time, and without overlap
 * @param least about how many it is to have
 */
record Spans(List<Span> all, int least) {
    static final Spans NONE = new Spans(List.of(), 1);

    private static final int MOST_ROWS = 1 << 20;
    private static final int SAMPLES_PER_SPAN = 16;

    /** Both ends belong to it. */
    record Range(long first, long last) {
        boolean holds(long time) {
            return time >= first && time <= last;
        }
    }

    /**
     * @param totals have no times, and a group may have several
     * @param nettedSize how many there were when each group last had one
     */
    record Span(long first, long last, long rows, Entries totals, int nettedSize) {
        private Span plus(Span other) {
            Entries longer = totals.reopened();
            longer.reserve(other.totals.size());
            for (int entry = 0; entry < other.totals.size(); entry++) {
                longer.add(other.totals, entry, other.totals.group(entry));
            }
            return new Span(
                            Math.min(first, other.first),
                            Math.max(last, other.last),
                            rows + other.rows,
                            longer,
                            nettedSize)
                    .tidied();
        }

        private Span tidied() {
            if (totals.size() <= nettedSize + nettedSize / 2) {
                return this;
            }
            Entries netted = totals.netted(Long.MIN_VALUE);
            return new Span(first, last, rows, netted, netted.size());
        }
    }

    long rows() {
        return all.stream().mapToLong(Span::rows).sum();
    }

    /** A span that reaches below the floor misses changes there, but no run takes it whole any more. */
    Spans plus(Entries more, long floor) {
        int target = Math.clamp((rows() + more.size()) / least, 1, MOST_ROWS);
        long[] ends = ends(more, target);
        @Nullable Span[] places = divide(more, ends);
        for (Span span : all) {
            int place = place(ends, span.last);
            Span added = places[place];
            places[place] = added == null ? span : span.plus(added);
        }
        List<Span> next = new ArrayList<>();
        for (Span span : places) {
            if (span != null && span.rows != 0 && span.last >= floor) {
                boolean joins = !next.isEmpty() && next.getLast().rows + span.rows <= target;
                next.add(joins ? next.removeLast().plus(span.tidied()) : span.tidied());
            }
        }
        return new Spans(next, least);
    }

    /** The greatest time of each place but the last. Each span has a place, and new times between them get as many as they need. */
    private long[] ends(Entries more, int target) {
        long[] lasts = all.stream().mapToLong(Span::last).toArray();
        int stride = Math.ceilDiv(target, SAMPLES_PER_SPAN);
        long[] fresh = IntStream.range(0, more.size() / stride)
                .mapToLong(i -> more.time(i * stride))
                .filter(time -> {
                    int place = place(lasts, time);
                    return place == lasts.length || time < all.get(place).first;
                })
                .sorted()
                .toArray();
        int step = target / stride;
        return LongStream.concat(
                        all.stream()
                                .flatMapToLong(span -> span.first == Long.MIN_VALUE
                                        ? LongStream.of(span.last)
                                        : LongStream.of(span.first - 1, span.last)),
                        IntStream.iterate(step - 1, i -> i < fresh.length, i -> i + step)
                                .mapToLong(i -> fresh[i]))
                .sorted()
                .distinct()
                .toArray();
    }

    private static int place(long[] ends, long time) {
        int found = Arrays.binarySearch(ends, time);
        return found < 0 ? -found - 1 : found;
    }

    private static @Nullable Span[] divide(Entries more, long[] ends) {
        int[] places = new int[more.size()];
        int[] counts = new int[ends.length + 1];
        for (int entry = 0; entry < places.length; entry++) {
            places[entry] = place(ends, more.time(entry));
            counts[places[entry]]++;
        }
        Entries[] totals = Arrays.stream(counts)
                .mapToObj(count -> new Entries(more.form, count))
                .toArray(Entries[]::new);
        long[] rows = new long[counts.length];
        long[] firsts = new long[counts.length];
        long[] lasts = new long[counts.length];
        Arrays.fill(firsts, Long.MAX_VALUE);
        Arrays.fill(lasts, Long.MIN_VALUE);
        for (int entry = 0; entry < places.length; entry++) {
            int place = places[entry];
            totals[place].addUntimed(more, entry);
            rows[place] += more.count(entry);
            firsts[place] = Math.min(firsts[place], more.time(entry));
            lasts[place] = Math.max(lasts[place], more.time(entry));
        }
        @Nullable Span[] spans = new Span[counts.length];
        for (int i = 0; i < spans.length; i++) {
            spans[i] = counts[i] == 0 ? null : new Span(firsts[i], lasts[i], rows[i], totals[i], 0);
        }
        return spans;
    }

    /** Adds the spans that lie within the bounds. */
    void addTo(long[] sums, long from, long to) {
        for (Span span : all) {
            if (span.first >= from && span.last <= to) {
                span.totals.addTo(sums);
            }
        }
    }

    /** What the bounds take of the other spans. */
    List<Range> edges(long from, long to) {
        return all.stream()
                .filter(span -> span.first < from || span.last > to)
                .map(span -> new Range(Math.max(from, span.first), Math.min(to, span.last)))
                .filter(range -> range.first <= range.last)
                .toList();
    }

    Spans renumbered(IntUnaryOperator groups) {
        return new Spans(
                all.stream()
                        .map(span -> new Span(
                                span.first, span.last, span.rows, span.totals.renumbered(groups), span.nettedSize))
                        .toList(),
                least);
    }
}
