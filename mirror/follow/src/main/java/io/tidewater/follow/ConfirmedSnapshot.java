package io.tidewater.follow;

import io.tidewater.follow.agree.Tail;
import io.tidewater.log.Entry;
import io.tidewater.scan.snapshot.MirrorSnapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;

/** The newest snapshot of one log that is known to be no forgery. Its entry is in the {@link Tail} before anyone sees it. */
final class ConfirmedSnapshot {
    /** @param slot 0 if the log is empty */
    record Served(MirrorSnapshot snapshot, long slot) {
        boolean hasNoEntry() {
            return slot == 0;
        }
    }

    private record Doubtful(Entry entry, MirrorSnapshot snapshot) {}

    private final Tail tail;
    private final Consumer<MirrorSnapshot> listener;
    private final Deque<Doubtful> doubtful = new ArrayDeque<>();
    private volatile Served served;

    ConfirmedSnapshot(Optional<Entry> head, MirrorSnapshot snapshot, Tail tail, Consumer<MirrorSnapshot> listener) {
        this.tail = tail;
        this.listener = listener;
        served = new Served(snapshot, 0);
        head.ifPresent(entry -> serve(entry, snapshot));
    }

    Served served() {
        return served;
    }

    synchronized void followed(Entry entry, MirrorSnapshot snapshot) {
        doubtful.add(new Doubtful(entry, snapshot));
    }

    /** The last entry's snapshot now stands on a later version. */
    synchronized void replaceLast(MirrorSnapshot snapshot) {
        if (doubtful.isEmpty()) {
            served = new Served(snapshot, served.slot);
            listener.accept(snapshot);
        } else {
            doubtful.add(new Doubtful(doubtful.removeLast().entry, snapshot));
        }
    }

    synchronized void confirmed(long slot) {
        while (!doubtful.isEmpty() && doubtful.getFirst().entry.slot().value() <= slot) {
            Doubtful next = doubtful.removeFirst();
            serve(next.entry, next.snapshot);
        }
    }

    private void serve(Entry entry, MirrorSnapshot snapshot) {
        tail.add(entry);
        listener.accept(snapshot);
        served = new Served(snapshot, entry.slot().value());
    }
}
