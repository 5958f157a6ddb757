package io.tidewater.testkit;

import io.tidewater.base.HeapBudget;

/** Leaves this process's statements only so much heap, until it is closed. */
public final class SmallBudget implements AutoCloseable {
    private final long usualBytes = HeapBudget.OF_PROCESS.limitBytes();

    public SmallBudget(long bytes) {
        HeapBudget.OF_PROCESS.limitTo(bytes);
    }

    public long usedBytes() {
        return HeapBudget.OF_PROCESS.usedBytes();
    }

    @Override
    public void close() {
        HeapBudget.OF_PROCESS.limitTo(usualBytes);
    }
}
