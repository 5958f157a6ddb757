package io.tidewater.scan.cache;

import io.tidewater.base.Bill;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps scans from filling the machine's link, where every dashboard's small messages would queue behind their bytes. All requests
 * count as open, but only those that fetch ahead wait for room. One of those may always run, and small statements have twice the room.
 */
final class StoreLink {
    /** A longer answer arrives hardly any faster, so it loads the link no more. */
    private static final int LARGE_BYTES = 1 << 20;

    private static final int URGENT_FACTOR = 2;

    private final ReentrantLock lock = new ReentrantLock();
    private final Condition room = lock.newCondition();
    private volatile IntSupplier largeRequests = () -> Integer.MAX_VALUE;
    private long openBytes;

    /** Counted from before their requests open, so that a crowd of them cannot start together. */
    private long aheadBytes;

    /** @param requests how many large requests' worth may be open just now */
    void limitTo(IntSupplier requests) {
        largeRequests = requests;
    }

    <T> T request(int length, Supplier<T> request) {
        count(weight(length), 0);
        try {
            return request.get();
        } finally {
            count(-weight(length), 0);
        }
    }

    /** Waits for room, and then runs a load that will make one {@link #request}, or none. */
    <T extends @Nullable Object> T ahead(int length, Supplier<T> load) {
        lock.lock();
        try {
            while (!hasRoom(Bill.isUrgent() ? URGENT_FACTOR : 1)) {
                room.awaitUninterruptibly();
            }
            count(0, weight(length));
        } finally {
            lock.unlock();
        }
        try {
            return load.get();
        } finally {
            count(0, -weight(length));
        }
    }

    private static int weight(int length) {
        return Math.min(length, LARGE_BYTES);
    }

    private boolean hasRoom(long factor) {
        return aheadBytes == 0 || Math.max(openBytes, aheadBytes) < factor * largeRequests.getAsInt() * LARGE_BYTES;
    }

    private void count(int open, int ahead) {
        lock.lock();
        try {
            openBytes += open;
            aheadBytes += ahead;
            if (lock.hasWaiters(room) && open + ahead < 0 && hasRoom(URGENT_FACTOR)) {
                room.signalAll();
            }
        } finally {
            lock.unlock();
        }
    }
}
