package io.tidewater.companion.server;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.base.Environment;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.codec.ClientEncoding;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A session of the companion. While its thread waits for an answer, it serves the scans that the statement asks for.
 *
 * <p>Each call leaves the session ready for the next, or else closes it.
 */
public final class Link implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Link.class);
    private static final int PROTOCOL_3_0 = 3 << 16;
    private static final int CANCEL_REQUEST = 80_877_102;
    private static final long CHECK_MILLIS = 50;
    private static final Duration SILENCE_BEFORE_WAKING = Duration.ofSeconds(1);

    /** A request that arrives just before its statement is ignored, so it is repeated. */
    private static final Duration CANCEL_INTERVAL = Duration.ofMillis(250);

    private static final int MAX_CANCELS = 40;
    private static final Duration CANCEL_PATIENCE = Duration.ofSeconds(5);
    /** For the statements that no client can cancel, such as a rollback. */
    private static final Duration OWN_PATIENCE = Duration.ofMinutes(2);

    private static final int COPY_BYTES = 64 << 10;

    private final ServerProcess server;
    private final Selector selector;
    private final Wire wire;
    private @Nullable ScanPort port;
    private @Nullable Runnable check;
    private byte[] cancelKey = new byte[0];
    private boolean closed;

    /** @param check see {@link #checkWith} */
    Link(ServerProcess server, String database, String user, Runnable check) {
        this.server = server;
        this.check = check;
        try {
            SocketChannel channel = connect();
            selector = Selector.open();
            wire = new Wire(channel, selector, false);
        } catch (IOException e) {
            throw new ServerLost(e);
        }
        wire.put(Wire.STARTUP, () -> {
            wire.out().putInt(PROTOCOL_3_0);
            wire.putStrings("user", user, "database", database, "client_encoding", "UTF8", "");
        });
        try {
            var _ = exchange(_ -> {}, null);
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    private SocketChannel connect() throws IOException {
        return SocketChannel.open(UnixDomainSocketAddress.of(server.socket()));
    }

    void listenForScans(Path socket) {
        try {
            port = new ScanPort(socket, selector);
        } catch (IOException e) {
            close();
            throw new ServerLost(e);
        }
    }

    /** @param wanted is called often during each wait. What it throws cancels the statement. */
    public void checkWith(Runnable wanted) {
        check = wanted;
    }

    /** From now on a statement has a deadline instead. */
    public void stopChecking() {
        check = null;
    }

    /** Lets statements read the mirror. */
    public <T> T reading(Scans scans, Supplier<T> statements) {
        return requireNonNull(port).during(scans, statements);
    }

    /** Runs some of the node's own statements, whose results are small and have no nulls. */
    @CanIgnoreReturnValue
    public List<List<String>> run(String statements) {
        List<List<String>> rows = new ArrayList<>();
        wire.put('Q', statements);
        var _ = exchange(
                row -> rows.add(new Wire.Message('D', row)
                        .cells(ClientEncoding.UTF8).stream()
                                .map(String::valueOf)
                                .toList()),
                null);
        return rows;
    }

    public List<String> column(String query) {
        return run(query).stream().map(List::getFirst).toList();
    }

    /** @param types with 0 for each that is to be inferred */
    public Reply describe(String statement, List<Integer> types) {
        parse(statement, types);
        wire.put('D', "S");
        wire.put('S');
        return exchange(_ -> {}, null);
    }

    /** PostgreSQL parses all of a message before it objects to a second statement, and looks up no name. */
    public Optional<PgException> syntaxErrorIn(String statement) {
        try {
            var _ = describe(statement + "\n;SELECT", List.of());
            return Optional.empty();
        } catch (PgException e) {
            if (e.state() == SqlState.QUERY_CANCELED) {
                throw e;
            }
            return Optional.of(e).filter(_ -> e.state() == SqlState.SYNTAX_ERROR && e.position() > 0);
        }
    }

    /**
     * @param rows gets the body of each DataRow message, whose cells are texts
     * @param input what {@code COPY FROM STDIN} reads
     */
    public Reply execute(
            String statement,
            List<Integer> types,
            List<@Nullable String> parameters,
            Consumer<ByteBuffer> rows,
            @Nullable InputStream input) {
        parse(statement, types);
        Buffer out = wire.out();
        wire.put('B', () -> {
            wire.putStrings("", "");
            out.putShort(0);
            out.putShort(parameters.size());
            for (String parameter : parameters) {
                if (parameter == null) {
                    out.putInt(-1);
                } else {
                    out.putSized(() -> out.putText(parameter));
                }
            }
            out.putShort(0);
        });
        wire.put('D', "P");
        wire.put('E', () -> {
            wire.putStrings("");
            out.putInt(0);
        });
        if (input == null) {
            wire.put('S');
        }
        return exchange(rows, input);
    }

    private void parse(String statement, List<Integer> types) {
        wire.put('P', () -> {
            wire.putStrings("", statement);
            wire.out().putShort(types.size());
            types.forEach(wire.out()::putInt);
        });
    }

    private Reply exchange(Consumer<ByteBuffer> rows, @Nullable InputStream input) {
        if (closed) {
            throw new ServerLost("The session has ended");
        }
        var exchange = new Exchange(new Reply.Reader(rows), input);
        boolean ready = false;
        try {
            exchange.runUntilReady();
            ready = true;
        } catch (IOException e) {
            throw exchange.abandoned != null
                    ? exchange.abandoned
                    : exchange.error != null ? new ServerLost(exchange.error.getMessage()) : new ServerLost(e);
        } finally {
            if (!ready) {
                close();
            }
        }
        if (exchange.abandoned != null) {
            throw exchange.abandoned;
        } else if (exchange.error != null) {
            throw exchange.error;
        }
        return exchange.reader.reply();
    }

    /** From the messages that are waiting to be sent, to PostgreSQL's next ReadyForQuery. */
    private final class Exchange {
        final Reply.Reader reader;
        final @Nullable InputStream input;
        final Stopwatch sinceStart = Stopwatch.createStarted();
        final Stopwatch sinceNudge = Stopwatch.createStarted();
        boolean copying;
        int cancels;

        /** PostgreSQL's. */
        @Nullable
        PgException error;

        /** Why the node no longer wants the answer. */
        @Nullable
        RuntimeException abandoned;

        Exchange(Reply.Reader reader, @Nullable InputStream input) {
            this.reader = reader;
            this.input = input;
            copying = input != null;
        }

        void runUntilReady() throws IOException {
            while (true) {
                boolean busy = wire.flush() && copying;
                if (busy) {
                    sendInput();
                }
                if (port != null) {
                    port.serve();
                }
                for (int taken = 0; taken < 1024; taken++) {
                    Wire.Message message = wire.poll();
                    if (message == null) {
                        break;
                    } else if (message.type() == 'Z') {
                        return;
                    }
                    busy = true;
                    take(message);
                }
                if (check != null) {
                    unlessAbandoned(check);
                } else if (sinceStart.elapsed().compareTo(OWN_PATIENCE) > 0) {
                    throw new IOException("The companion does not answer");
                }
                nudge();
                if (!busy) {
                    selector.select(_ -> {}, CHECK_MILLIS);
                }
            }
        }

        private void take(Wire.Message message) {
            switch (message.type()) {
                case 'E' -> error = Reply.Reader.report(message);

                case 'K' -> {
                    cancelKey = new byte[message.body().remaining()];
                    message.body().get(cancelKey);
                }
                default -> unlessAbandoned(() -> reader.take(message));
            }
        }

        private void sendInput() throws IOException {
            byte[] part =
                    error == null && abandoned == null ? requireNonNull(input).readNBytes(COPY_BYTES) : new byte[0];
            copying = part.length > 0;
            if (copying) {
                wire.put('d', () -> wire.out().put(part));
                return;
            } else if (abandoned == null) {
                wire.put('c');
            } else {
                wire.put('f', "cancelled");
            }
            wire.put('S');
        }

        private void unlessAbandoned(Runnable step) {
            try {
                if (abandoned == null) {
                    step.run();
                }
            } catch (RuntimeException e) {
                abandoned = e;
            }
        }

        private void nudge() throws IOException {
            Duration due = abandoned == null ? SILENCE_BEFORE_WAKING : cancels == 0 ? Duration.ZERO : CANCEL_INTERVAL;
            if (sinceNudge.elapsed().compareTo(due) >= 0) {
                server.wake();
                if (abandoned != null) {
                    cancel();
                }
                sinceNudge.reset().start();
            }
        }

        /** Waits until the request has been passed on, so that it cannot hit a later statement. */
        private void cancel() throws IOException {
            if (cancelKey.length == 0 || ++cancels > MAX_CANCELS) {
                throw new IOException("The statement cannot be cancelled");
            }
            try (var request = new Wire(connect(), selector, false)) {
                request.put(Wire.STARTUP, () -> {
                    request.out().putInt(CANCEL_REQUEST);
                    request.out().put(cancelKey);
                });
                for (int waits = 1; !request.flush() || request.poll() == null; waits++) {
                    Environment.SYSTEM.sleep(Duration.ofMillis(1));
                    if (waits > CANCEL_PATIENCE.toMillis()) {
                        throw new IOException("The companion takes no cancel request");
                    } else if (waits % 1000 == 0) {
                        server.wake();
                    }
                }
            } catch (EOFException _) {
                // That is its answer.
            }
        }
    }

    public boolean isClosed() {
        return closed;
    }

    @Override
    public void close() {
        closed = true;
        try (Selector _ = selector;
                ScanPort _ = port) {
            wire.close();
        } catch (IOException e) {
            LOG.warn("Cannot close a connection to the companion", e);
        }
    }
}
