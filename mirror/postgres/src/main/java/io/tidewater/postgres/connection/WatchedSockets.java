package io.tidewater.postgres.connection;

import com.google.common.collect.MapMaker;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Collections;
import java.util.Objects;
import java.util.Set;
import javax.net.SocketFactory;

/** Gives the driver sockets on which a read without a time limit is not left alone. The driver finds this class by its name. */
public final class WatchedSockets extends SocketFactory {
    interface Watch {
        /**
         * Called on the thread that waits. What it throws ends the read.
         *
         * @param periods how many have passed since the read began
         */
        void afterSilence(int periods) throws IOException;
    }

    private static final Set<Watched> ALL =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    /** @param outer the socket that the driver holds, which may be one for TLS around the watched one */
    static void watch(Socket outer, Duration period, Watch watch) throws IOException {
        for (Watched socket : ALL) {
            if (!socket.isClosed()
                    && Objects.equals(socket.getLocalSocketAddress(), outer.getLocalSocketAddress())
                    && Objects.equals(socket.getRemoteSocketAddress(), outer.getRemoteSocketAddress())) {
                socket.watch = watch;
                socket.periodMillis = Math.toIntExact(period.toMillis());
                socket.setSoTimeout(socket.limitMillis);
            }
        }
    }

    private static final class Watched extends Socket {
        volatile Watch watch = _ -> {};
        volatile int periodMillis;
        volatile int limitMillis;

        @Override
        public void setSoTimeout(int millis) throws SocketException {
            super.setSoTimeout(millis == 0 ? periodMillis : millis);
            limitMillis = millis;
        }

        @Override
        public int getSoTimeout() {
            return limitMillis;
        }

        @Override
        public InputStream getInputStream() throws IOException {
            return new FilterInputStream(super.getInputStream()) {
                @Override
                public int read() throws IOException {
                    byte[] one = new byte[1];
                    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
                }

                @Override
                public int read(byte[] into, int offset, int length) throws IOException {
                    for (int periods = 1; ; periods++) {
                        try {
                            return in.read(into, offset, length);
                        } catch (SocketTimeoutException e) {
                            if (limitMillis != 0) {
                                throw e;
                            }
                        }
                        watch.afterSilence(periods);
                    }
                }
            };
        }
    }

    @Override
    public Socket createSocket() {
        var socket = new Watched();
        ALL.add(socket);
        return socket;
    }

    @Override
    public Socket createSocket(String host, int port) {
        throw new UnsupportedOperationException("The driver connects its sockets itself");
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
        throw new UnsupportedOperationException("The driver connects its sockets itself");
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress local, int localPort) {
        throw new UnsupportedOperationException("The driver connects its sockets itself");
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
        throw new UnsupportedOperationException("The driver connects its sockets itself");
    }
}
