package io.tidewater.postgres.slot;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.pgsql.codec.Buffer;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;

/** A cursor over the fields of one pgoutput message. It is pointed at one message after another. */
public final class Message {
    private byte[] bytes = {};
    private int at;

    /** The place in the log by which the live stream heads a message. */
    public static long placeOfStreamed(byte[] array) {
        return Buffer.longAt(array, 1);
    }

    public Message of(byte[] array, int offset) {
        bytes = array;
        at = offset;
        return this;
    }

    public byte[] array() {
        return bytes;
    }

    int offset() {
        return at;
    }

    /** Passes over {@code count} bytes and returns their offset. */
    public int skip(int count) {
        at += count;
        return at - count;
    }

    public char readByte() {
        return (char) bytes[at++];
    }

    public int readShort() {
        return Buffer.shortAt(bytes, skip(Short.BYTES));
    }

    public int readInt() {
        return Buffer.intAt(bytes, skip(Integer.BYTES));
    }

    public long readOid() {
        return Integer.toUnsignedLong(readInt());
    }

    public long readLong() {
        return Buffer.longAt(bytes, skip(Long.BYTES));
    }

    public String readString() {
        int start = at;
        while (bytes[at] != 0) {
            at++;
        }
        return new String(bytes, start, at++ - start, UTF_8);
    }

    /** The tables and partitions that a truncation names. */
    public Set<Long> readTruncated() {
        int count = readInt();
        readByte(); // CASCADE and RESTART IDENTITY, whose effects are listed anyway.
        Set<Long> leaves = new LinkedHashSet<>();
        for (int i = 0; i < count; i++) {
            leaves.add(readOid());
        }
        return leaves;
    }

    public byte[] readSized() {
        int length = readInt();
        return Arrays.copyOfRange(bytes, skip(length), at);
    }
}
