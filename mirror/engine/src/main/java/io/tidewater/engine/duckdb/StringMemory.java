package io.tidewater.engine.duckdb;

import static io.tidewater.engine.duckdb.Api.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.tidewater.base.MemoryAccount;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the strings that one callback last wrote, until it is called again: as long as DuckDB's own scans keep theirs.
 * The C function that hands DuckDB a string lets the exception of the memory limit escape, which ends the process.
 */
final class StringMemory implements Callbacks.Resource {
    private static final int BLOCK_BYTES = 32 << 10;

    /** Up to this much is never refused, so that small queries do not fail because of large ones. */
    private static final int UNCOUNTED_BYTES = 256 << 10;

    private final List<Long> blocks = new ArrayList<>();
    private long next;
    private long end;
    private long held;
    private long reserved;

    StringMemory() {}

    /** Returns the address of the copy. */
    long copy(byte[] bytes, int start, int length) {
        if (length > end - next) {
            int size = Math.max(length, BLOCK_BYTES);
            long block = reserve(size) ? Api.MALLOC.call(size) : 0;
            if (block == 0) {
                throw new DuckException("Out of Memory Error: no room for a string of " + length + " bytes");
            }
            blocks.add(block);
            next = block;
            end = block + size;
        }
        MemorySegment.copy(bytes, start, MEMORY, JAVA_BYTE, next, length);
        next += length;
        return next - length;
    }

    @Override
    public void free() {
        blocks.forEach(Api.FREE::call);
        blocks.clear();
        MemoryAccount.STRINGS.giveBack(reserved);
        held = 0;
        reserved = 0;
        next = 0;
        end = 0;
    }

    private boolean reserve(int size) {
        held += size;
        if (held <= UNCOUNTED_BYTES) {
            return true;
        }
        boolean granted = MemoryAccount.STRINGS.tryTake(size);
        reserved += granted ? size : 0;
        return granted;
    }
}
