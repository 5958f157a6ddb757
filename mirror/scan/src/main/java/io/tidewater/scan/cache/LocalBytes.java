package io.tidewater.scan.cache;

import io.tidewater.table.parquet.ByteSource;

/** Bytes that only this node's disk cache has. If it loses them, their owner must be made anew. */
public final class LocalBytes implements ByteSource {
    /** They were evicted or released, or the disk has damaged them. */
    public static final class Lost extends RuntimeException {
        private static final long serialVersionUID = 1;

        Lost() {
            super(null, null, false, false);
        }
    }

    private final Storage storage;
    private final BoundedCache.Slot<Block> slot;

    LocalBytes(Storage storage, Block block) {
        this.storage = storage;
        slot = storage.disk().newShelteredSlot(() -> true);
        slot.put(block);
    }

    @Override
    public byte[] read(int offset, int length) {
        Block block = slot.getIfPresent();
        byte[] bytes = new byte[length];
        if (block == null || !storage.copy(block, offset, bytes, 0, length)) {
            throw new Lost();
        }
        return bytes;
    }

    public void release() {
        slot.clear();
    }
}
