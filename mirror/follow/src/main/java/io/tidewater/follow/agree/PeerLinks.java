package io.tidewater.follow.agree;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.github.benmanes.caffeine.cache.RemovalCause;
import com.google.common.base.Throwables;
import io.tidewater.base.NodeSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls other query nodes, each over one connection with a thread of its own, which no query can hold up. */
public final class PeerLinks implements Peers, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerLinks.class);
    private static final int PATIENCE_MILLIS = 2000;

    private final PeerTls tls;
    private final LoadingCache<Member, Link> links = Caffeine.newBuilder()
            .expireAfterAccess(Duration.ofMinutes(1))
            .removalListener((@Nullable Member _, @Nullable Link link, RemovalCause _) -> {
                if (link != null) {
                    link.close();
                }
            })
            .build(Link::new);

    public PeerLinks(PeerTls tls) {
        this.tls = tls;
    }

    @Override
    public CompletableFuture<Note> call(Member to, Note request) {
        return links.get(to).submit(stream -> {
            stream.write(request);
            return stream.read();
        });
    }

    /** The process that answers at the member's address. It is told nothing. */
    public Optional<Member> occupant(Member member) {
        return greet(member)
                .handle((reply, _) -> Optional.ofNullable(reply).map(Note::from))
                .join();
    }

    private CompletableFuture<Note> greet(Member member) {
        return call(member, new Note(member, Membership.NONE, false, List.of()));
    }

    /** Whether that very process answers for this bucket, or its port is open and silent, as a paused process's is. */
    public boolean mayBeRunning(Member member) {
        try {
            return greet(member).join().from().equals(member);
        } catch (CompletionException e) {
            return !(Throwables.getRootCause(e) instanceof PeerTls.OtherBucket) && holdsItsPort(member);
        }
    }

    /** A port whose queue is full drops connections, but unlike on a machine that is gone, the node's other ports do not. */
    private static boolean holdsItsPort(Member member) {
        return switch (knock(member.host(), member.port())) {
            case ACCEPTED -> true;
            case REFUSED, UNREACHABLE -> false;
            case SILENT ->
                NodeSpec.portsBesidePeerPort(member.port())
                        .mapToObj(port -> knock(member.host(), port))
                        .anyMatch(answer -> answer == Knock.ACCEPTED || answer == Knock.REFUSED);
        };
    }

    private enum Knock {
        ACCEPTED,
        REFUSED,
        SILENT,
        UNREACHABLE
    }

    private static Knock knock(String host, int port) {
        try (var socket = new Socket()) {
            socket.connect(new InetSocketAddress(host, port), PATIENCE_MILLIS);
            return Knock.ACCEPTED;
        } catch (ConnectException _) {
            return Knock.REFUSED;
        } catch (SocketTimeoutException _) {
            return Knock.SILENT;
        } catch (IOException _) {
            return Knock.UNREACHABLE;
        }
    }

    /** Connects to a node that may soon join, so that no read waits for the handshake. */
    void prepare(Member peer) {
        var _ = links.get(peer).submit(stream -> stream);
    }

    @Override
    public void close() {
        links.invalidateAll();
    }

    private interface Exchange<T> {
        T over(NoteStream stream) throws IOException;
    }

    private final class Link {
        private final Member peer;
        private final ExecutorService thread;
        private Socket socket = new Socket();
        private @Nullable NoteStream stream;

        Link(Member peer) {
            this.peer = peer;
            thread = Executors.newSingleThreadExecutor(
                    Thread.ofPlatform().name("call-" + peer.name()).daemon().factory());
        }

        <T> CompletableFuture<T> submit(Exchange<T> exchange) {
            try {
                return CompletableFuture.supplyAsync(() -> run(exchange), thread);
            } catch (RejectedExecutionException closed) {
                return CompletableFuture.failedFuture(closed);
            }
        }

        void close() {
            thread.execute(this::disconnect);
            thread.shutdown();
        }

        private <T> T run(Exchange<T> exchange) {
            boolean inStep = false;
            try {
                if (stream == null) {
                    stream = connect();
                }
                T result = exchange.over(stream);
                inStep = true;
                return result;
            } catch (IOException e) {
                LOG.debug("Cannot call {}", peer, e);
                throw new UncheckedIOException(e);
            } finally {
                if (!inStep) {
                    disconnect();
                }
            }
        }

        private NoteStream connect() throws IOException {
            socket = new Socket();
            socket.connect(new InetSocketAddress(peer.host(), peer.port()), PATIENCE_MILLIS);
            socket.setSoTimeout(PATIENCE_MILLIS);
            socket.setTcpNoDelay(true);
            return new NoteStream(tls.call(socket, peer.host(), peer.port()));
        }

        private void disconnect() {
            stream = null;
            try {
                socket.close();
            } catch (IOException e) {
                LOG.debug("Cannot close the connection to {}", peer, e);
            }
        }
    }
}
