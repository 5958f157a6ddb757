package io.tidewater.postgres.slot;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/** The committed truncations that have been received, and that capture's thread has yet to reach. */
public final class QueuedTruncations {
    /** Stands for the transaction that comes whole. No streamed one has this id. */
    static final int UNSTREAMED = 0;

    /** By transaction, the leaves. Of the receiving thread. */
    private final SetMultimap<Integer, Long> open = HashMultimap.create();

    /** By the end of a commit, the leaves. */
    private final NavigableMap<Long, Set<Long>> committed = new ConcurrentSkipListMap<>();

    void add(int transaction, Set<Long> leaves) {
        open.putAll(transaction, leaves);
    }

    /** Also after a rollback to a savepoint, which may have undone any of them. */
    void forget(int transaction) {
        open.removeAll(transaction);
    }

    void forgetOpen() {
        open.clear();
    }

    void commit(int transaction, long end) {
        if (open.containsKey(transaction)) {
            committed.put(end, open.removeAll(transaction));
        }
    }

    public void reached(long endOfCommit) {
        committed.headMap(endOfCommit, true).clear();
    }

    public Set<Long> among(Set<Long> leaves) {
        return committed.values().stream()
                .flatMap(Collection::stream)
                .filter(leaves::contains)
                .collect(Collectors.toSet());
    }
}
