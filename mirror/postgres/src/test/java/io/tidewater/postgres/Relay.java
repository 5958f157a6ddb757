package io.tidewater.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Passes connections on to the test's server. */
final class Relay implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
    private final Set<Socket> streams = ConcurrentHashMap.newKeySet();
    private final Set<Socket> frozen = ConcurrentHashMap.newKeySet();
    private volatile String fatalWords = "none yet";
    private volatile int serverPort;

    Relay(int firstPort) throws IOException {
        serverPort = firstPort;
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    var server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
                    sockets.addAll(List.of(client, server));
                    Thread.startVirtualThread(() -> pass(client, server, client));
                    Thread.startVirtualThread(() -> pass(server, client, client));
                }
            } catch (IOException _) {
                // Closed.
            }
        });
    }

    int port() {
        return listener.getLocalPort();
    }

    /** As with a name in DNS, the present connections stay where they are. */
    void moveTo(int port) {
        serverPort = port;
    }

    /** From now on nothing passes on the present connections, not even their end. */
    void freeze(boolean onlyStreams) {
        frozen.addAll(onlyStreams ? streams : sockets);
    }

    /** The same, for each connection once it has sent these words. */
    void freezeAt(String words) {
        fatalWords = words;
    }

    private void pass(Socket from, Socket to, Socket client) {
        byte[] bytes = new byte[1 << 16];
        try {
            to.setTcpNoDelay(true);
            for (int length = from.getInputStream().read(bytes);
                    !frozen.contains(client);
                    length = from.getInputStream().read(bytes)) {
                if (length < 0) {
                    to.close();
                    return;
                }
                String text = new String(bytes, 0, length, UTF_8);
                if (text.contains("START_REPLICATION")) {
                    streams.add(client);
                }
                if (text.contains(fatalWords)) {
                    frozen.add(client);
                }
                to.getOutputStream().write(bytes, 0, length);
            }
        } catch (IOException _) {
            // Closed.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
