package io.tidewater.chaos.check;

import io.tidewater.chaos.history.Event.Read;
import io.tidewater.chaos.history.Event.Transaction;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Tells how long before a read began the oldest commit that it lacks was acknowledged. */
final class Staleness {
    /** For a position, the earliest acknowledgement of any commit at or after it. */
    private final NavigableMap<Long, Long> earliest = new TreeMap<>();

    private final NavigableMap<Long, Long> begun = new TreeMap<>();

    Staleness(Evidence evidence) {
        for (Transaction transaction : evidence.history().acknowledged()) {
            long position = evidence.mirroredAt(transaction)
                    .orElse(transaction.position().orElse(-1));
            begun.put(position, transaction.start());
            if (earliest.isEmpty() || position > earliest.lastKey()) {
                earliest.put(position, transaction.end());
            }
        }
    }

    /** A time before the read's newest commit was made. */
    long beforeNewestCommit(Read read) {
        Map.Entry<Long, Long> newest = begun.floorEntry(read.position());
        return newest == null ? 0 : newest.getValue();
    }

    long of(Read read) {
        Map.Entry<Long, Long> missing = earliest.higherEntry(read.position());
        return missing == null ? 0 : Math.max(0, read.start() - missing.getValue());
    }
}
