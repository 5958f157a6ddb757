package io.tidewater.follow.agree;

import io.tidewater.log.Entry;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The highest slot of one log that this node has heard of, and the last few entries. They travel with the mark, so that a
 * node which hears of a position need not ask the store for it.
 */
public final class Tail {
    private static final int MAX_ENTRIES = 32;
    private static final int MAX_BYTES = 1 << 20;

    private final NavigableMap<Long, Entry> entries = new TreeMap<>();
    private long bytes;
    private volatile long mark;

    public long mark() {
        return mark;
    }

    /** The entry must be known to be genuine. */
    public synchronized void add(Entry entry) {
        if (entries.putIfAbsent(entry.slot().value(), entry) == null) {
            bytes += entry.payload().length;
        }
        while (entries.size() > MAX_ENTRIES || bytes > MAX_BYTES) {
            bytes -= entries.pollFirstEntry().getValue().payload().length;
        }
        mark = Math.max(mark, entry.slot().value());
    }

    /** In order, but perhaps with gaps. */
    public synchronized List<Entry> after(long slot) {
        return slot >= mark
                ? List.of()
                : List.copyOf(entries.tailMap(slot, false).values());
    }

    synchronized void merge(Note.Progress heard) {
        heard.entries().forEach(this::add);
        mark = Math.max(mark, heard.mark());
    }

    synchronized Note.Progress progressFor(long theirMark) {
        return new Note.Progress(mark, after(theirMark));
    }
}
