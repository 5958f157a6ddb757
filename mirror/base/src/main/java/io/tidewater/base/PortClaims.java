package io.tidewater.base;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds free ports on loopback, and keeps other processes off them while this one lives, since they are bound much later. */
public final class PortClaims {
    /** So many ports from its first may a local cluster grow to use. */
    public static final int CLUSTER_RANGE = 500;

    private static final int FIRST_LOCAL_PORT = 10_000;
    /** Linux hands out ports to clients from 32768, and some hosts from here, where they could take a stopped node's. */
    private static final int FIRST_CLIENT_PORT = 16_384;

    private static final int LOCAL_BLOCK = 64;
    private static final int ATTEMPTS = 500;
    /** By the first port. Held so that they are not collected, which would close them. */
    private static final Map<Integer, List<DatagramSocket>> CLAIMS = new ConcurrentHashMap<>();

    private PortClaims() {}

    /** Returns the first of so many ports in a row, for a local cluster or another server. */
    public static OptionalInt claimLocal(int count) {
        return claim(FIRST_LOCAL_PORT, FIRST_CLIENT_PORT - CLUSTER_RANGE, LOCAL_BLOCK, count);
    }

    /**
     * Returns the first of so many ports in a row, which lies between two others.
     *
     * @param block how many ports one claim stands for, which all who share the range must agree on
     */
    public static OptionalInt claim(int from, int to, int block, int count) {
        return ThreadLocalRandom.current()
                .ints(ATTEMPTS, 0, (to - from) / block)
                .map(number -> from + number * block)
                .filter(first -> tryClaim(first, block, count))
                .findFirst();
    }

    /** Ends the claim that returned this port. */
    public static void release(int first) {
        Optional.ofNullable(CLAIMS.remove(first)).ifPresent(blocks -> blocks.forEach(DatagramSocket::close));
    }

    /** Claims each block by the UDP port of its first number, which leaves the TCP port to the node. */
    private static boolean tryClaim(int first, int block, int count) {
        List<DatagramSocket> blocks = new ArrayList<>();
        try {
            for (int port = first; port < first + count; port += block) {
                blocks.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
            }
            if (IntStream.range(first, first + count).allMatch(port -> isFree("127.0.0.1", port))) {
                CLAIMS.put(first, blocks);
                return true;
            }
        } catch (IOException _) {
            // Another has claimed it.
        }
        blocks.forEach(DatagramSocket::close);
        return false;
    }

    public static boolean isFree(String host, int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getByName(host))) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
