package io.tidewater.table.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Unaligned access to the numbers in a byte array, and a hash built on it. */
public final class Words {
    private static final VarHandle LITTLE_LONG =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LITTLE_INT =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private Words() {}

    public static long littleLong(byte[] bytes, int at) {
        return (long) LITTLE_LONG.get(bytes, at);
    }

    public static int littleInt(byte[] bytes, int at) {
        return (int) LITTLE_INT.get(bytes, at);
    }

    public static long bigLong(byte[] bytes, int at) {
        return Long.reverseBytes(littleLong(bytes, at));
    }

    public static void putLittleLong(byte[] bytes, int at, long value) {
        LITTLE_LONG.set(bytes, at, value);
    }

    public static void putLittleInt(byte[] bytes, int at, int value) {
        LITTLE_INT.set(bytes, at, value);
    }

    public static void putBigLong(byte[] bytes, int at, long value) {
        putLittleLong(bytes, at, Long.reverseBytes(value));
    }

    /** A bijection in which every input bit affects every output bit (the finaliser of SplitMix64). */
    public static long mix(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    /** A fast hash of {@code bytes[from..to)} that is the same on every machine. Not for use against an adversary. */
    public static long hash(byte[] bytes, int from, int to) {
        long hash = (to - from + 1L) * 0x9E3779B97F4A7C15L;
        int at = from;
        for (; at + Long.BYTES <= to; at += Long.BYTES) {
            hash = mix(hash ^ littleLong(bytes, at));
        }
        long tail = 0;
        if (at + Long.BYTES <= bytes.length) {
            tail = littleLong(bytes, at) & ((1L << ((to - at) * Byte.SIZE)) - 1);
        } else {
            for (int shift = 0; at < to; at++, shift += Byte.SIZE) {
                tail |= (bytes[at] & 0xFFL) << shift;
            }
        }
        return mix(hash ^ tail);
    }
}
