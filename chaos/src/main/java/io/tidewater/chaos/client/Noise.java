package io.tidewater.chaos.client;

import java.util.SplittableRandom;

/** Bytes that no one can compress, and that anyone can make again. */
final class Noise {
    private Noise() {}

    static byte[] bytes(long seed, int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }
}
