package io.tidewater.scan.cache;

import io.tidewater.base.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Finds the cached value that is worth least for its bytes. Its next use is taken to be as far off as its uses have been apart, or
 * as its last is past if that is longer. So a scan that runs once displaces only what has lain idle for minutes, and then its own
 * values. An entry remembers its uses after an eviction, so what recurs gets in at its second run.
 *
 * <p>It compares a sample, drawn the same in every run. Only {@link Entry#noteUse} may be called without the owner's lock.
 */
final class WorthRanking<T> {
    /** Uses this close together are those of one statement. */
    private static final long SAME_USE_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long FIRST_GAP_NANOS = Duration.ofMinutes(5).toNanos();
    private static final long FIRST_RECENT_GAP_NANOS = Duration.ofSeconds(15).toNanos();

    /** Loading a value costs as much as so many more of its bytes would, since its rows are as many however well they pack. */
    private static final int BYTES_PER_LOAD = 32 << 10;

    private static final int SAMPLE = 16;

    /** The readers of so many of the newest may not have finished with them. */
    private static final int NEWEST = 64;

    final class Entry {
        private final T owner;
        private int place = -1;
        private long serial;
        private long bytes;

        // Written without the lock: a lost update only misjudges one value.
        private long usedNanos;
        private long gapNanos;
        private boolean hasRecurred;

        private Entry(T owner) {
            this.owner = owner;
        }

        void noteUse() {
            long now = environment.nanoTime();
            long gap = now - usedNanos;
            if (gap >= SAME_USE_NANOS) {
                gapNanos = hasRecurred ? (gapNanos + gap) / 2 : gap;
                hasRecurred = true;
                usedNanos = now;
            }
        }

        /** @param isRecent whether it is of a recent file, which is likely to be read again soon */
        void enter(long weight, boolean isRecent) {
            if (gapNanos == 0) {
                gapNanos = isRecent ? FIRST_RECENT_GAP_NANOS : FIRST_GAP_NANOS;
                usedNanos = environment.nanoTime();
            } else {
                noteUse();
            }
            bytes = weight;
            serial = ++entered;
            place = entries.size();
            entries.add(this);
            newest.addLast(this);
            if (newest.size() > NEWEST + SAMPLE) {
                newest.removeFirst();
            }
        }

        void leave() {
            Entry last = entries.removeLast();
            if (last.place != place) {
                entries.set(place, last);
                last.place = place;
            }
            place = -1;
        }

        /** The higher, the less it is worth. The newest rank below all others, by their age. */
        private double waste(long now) {
            return entered - serial < NEWEST
                    ? (double) (entered - serial - NEWEST)
                    : (double) Math.max(gapNanos, now - usedNanos) * bytes / (bytes + BYTES_PER_LOAD);
        }
    }

    private final Environment environment;
    private final List<Entry> entries = new ArrayList<>();
    private final Deque<Entry> newest = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom(0);
    private long entered;

    WorthRanking(Environment environment) {
        this.environment = environment;
    }

    Entry newEntry(T owner) {
        return new Entry(owner);
    }

    /** There must be one. A sample seldom meets the values of a scan that has just begun, so the latest of those are added to it. */
    T leastWorth() {
        List<Entry> sample = new ArrayList<>(2 * SAMPLE);
        newest.stream().limit(SAMPLE).filter(entry -> entry.place >= 0).forEach(sample::add);
        for (int i = 0; i < Math.min(SAMPLE, entries.size()); i++) {
            sample.add(entries.get(entries.size() <= SAMPLE ? i : random.nextInt(entries.size())));
        }
        long now = environment.nanoTime();
        Entry least = sample.getFirst();
        for (Entry entry : sample) {
            least = entry.waste(now) > least.waste(now) ? entry : least;
        }
        return least.owner;
    }
}
