package io.tidewater.query;

import io.tidewater.base.HeapShare;
import io.tidewater.base.MemoryAccount;
import java.util.function.LongConsumer;

/** Keeps what clients take of a node's heap within its share, and what the cache in memory can lend. */
final class ClientsHeap {
    private static final long OWN_BYTES = HeapShare.CLIENTS.bytes();
    private static final long GRAIN_BYTES = OWN_BYTES / 16;

    private final MemoryAccount account;
    private final LongConsumer cache;
    private volatile long borrowedBytes;

    /** @param cache gives up so many bytes, and gets their negative once they are free again */
    ClientsHeap(MemoryAccount account, LongConsumer cache) {
        this.account = account;
        this.cache = cache;
    }

    void enforce() {
        account.limitTo(OWN_BYTES + HeapShare.MEMORY_CACHE.bytes() / 8 * 7);
        account.afterEachChange(() -> {
            if (wantedBytes() != borrowedBytes) {
                borrow();
            }
        });
    }

    private long wantedBytes() {
        return Math.ceilDiv(Math.max(0, account.usedBytes() - OWN_BYTES), GRAIN_BYTES) * GRAIN_BYTES;
    }

    private synchronized void borrow() {
        for (long wanted = wantedBytes(); wanted != borrowedBytes; wanted = wantedBytes()) {
            cache.accept(wanted - borrowedBytes);
            borrowedBytes = wanted;
        }
    }
}
