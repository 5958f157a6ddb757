package io.tidewater.table.page;

import io.tidewater.table.parquet.ByteSource;

/** All that reading the pages of one part needs. */
public interface PartSource {
    Directory directory();

    /** Asked for only when a column with codes is read. */
    Dictionaries dictionaries();

    /** Copies a range of the part to the start of an array. */
    void read(int offset, int length, byte[] into);

    /** Told that what it gave for a range fails its checksum. Returns whether another read may give other bytes. */
    default boolean distrust(int offset, int length) {
        return false;
    }

    static PartSource of(Directory directory, Dictionaries dictionaries, ByteSource bytes) {
        record Plain(Directory directory, Dictionaries dictionaries, ByteSource bytes) implements PartSource {
            @Override
            public void read(int offset, int length, byte[] into) {
                System.arraycopy(bytes.read(offset, length), 0, into, 0, length);
            }
        }
        return new Plain(directory, dictionaries, bytes);
    }

    /** Of bytes in memory, in which the part's first byte is, or would be, at {@code partStart}. */
    static PartSource of(Directory directory, Dictionaries dictionaries, byte[] bytes, int partStart) {
        record Held(Directory directory, Dictionaries dictionaries, byte[] bytes, int partStart) implements PartSource {
            @Override
            public void read(int offset, int length, byte[] into) {
                System.arraycopy(bytes, partStart + offset, into, 0, length);
            }
        }
        return new Held(directory, dictionaries, bytes, partStart);
    }
}
