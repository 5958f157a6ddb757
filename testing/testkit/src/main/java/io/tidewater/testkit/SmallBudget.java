package io.tidewater.testkit;

import io.tidewater.base.MemoryAccount;

/** Leaves this process's statements only so much heap, until it is closed. */
public final class SmallBudget implements AutoCloseable {
    private final long usualBytes = MemoryAccount.STATEMENTS.limitBytes();

    public SmallBudget(long bytes) {
        MemoryAccount.STATEMENTS.limitTo(bytes);
    }

    public long usedBytes() {
        return MemoryAccount.STATEMENTS.usedBytes();
    }

    @Override
    public void close() {
        MemoryAccount.STATEMENTS.limitTo(usualBytes);
    }
}
