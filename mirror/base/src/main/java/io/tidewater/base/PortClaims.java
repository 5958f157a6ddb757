package io.tidewater.base;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds free ports on loopback, and keeps other processes off them while this one lives, since they are bound much later. */
public final class PortClaims {
    private static final int ATTEMPTS = 500;
    /** Held so that they are not collected, which would close them. */
    private static final Queue<DatagramSocket> CLAIMS = new ConcurrentLinkedQueue<>();

    private PortClaims() {}

    /**
     * Returns the first of so many ports in a row, which lies between two others.
     *
     * @param block how many ports one claim stands for, which all who share the range must agree on
     */
    public static OptionalInt claim(int from, int to, int block, int count) {
        return ThreadLocalRandom.current()
                .ints(ATTEMPTS, 0, (to - from) / block)
                .map(number -> from + number * block)
                .filter(base -> IntStream.iterate(base, port -> port < base + count, port -> port + block)
                        .allMatch(PortClaims::claimBlock))
                .filter(base -> IntStream.range(base, base + count).allMatch(port -> isFree("127.0.0.1", port)))
                .findFirst();
    }

    /** Claims a block by the UDP port of its first number, which leaves the TCP port to the node. */
    private static boolean claimBlock(int first) {
        try {
            return CLAIMS.add(new DatagramSocket(first, InetAddress.getLoopbackAddress()));
        } catch (IOException _) {
            return false;
        }
    }

    public static boolean isFree(String host, int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getByName(host))) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
