package io.tidewater.store.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidewater.store.namespace.Member;
import io.tidewater.store.namespace.Membership;
import io.tidewater.store.namespace.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.client.PathRequestContent;
import org.eclipse.jetty.client.ProcessingProtocolHandler;
import org.eclipse.jetty.client.Request;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.ByteBufferPool;

/** The other store nodes: who they are, which of them answer, and the calls of {@link BlobHandler}. */
public final class Peers {
    private static final Duration SILENCE = Duration.ofSeconds(20);
    private static final long QUIET_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long SHUN_NANOS = Duration.ofSeconds(1).toNanos();
    /** A disk that reads only 5 MB a second is still in time. */
    private static final long CHECK_NANOS_PER_BYTE = 200;

    private static final int SEND_BUFFER_BYTES = 64 << 10;

    private static final class Health {
        final AtomicInteger inFlight = new AtomicInteger();
        volatile long progressAt = System.nanoTime();
        volatile long shunnedUntil = System.nanoTime();
    }

    private final HttpClient http;
    private final String scheme;
    private final String token;
    private final Map<String, Health> health = new ConcurrentHashMap<>();
    private volatile Set<String> swamped = Set.of();
    private volatile Membership membership = new Membership(0, List.of());

    public Peers(HttpClient http, String scheme, String token) {
        this.http = http;
        this.scheme = scheme;
        this.token = token;
        http.getProtocolHandlers().put(new ProcessingProtocolHandler() {
            @Override
            protected void onProcessing(Request request, HttpFields headers) {
                if (request.getAttributes().get(Progress.PROCESSING) instanceof Runnable listener) {
                    listener.run();
                }
            }
        });
    }

    public Membership membership() {
        return membership;
    }

    public void update(Membership latest) {
        membership = latest;
    }

    public void avoid(Set<String> nodes) {
        swamped = nodes;
    }

    /** False for a node that is swamped, that has just been unreachable, or that has had requests and shown no sign of life. */
    boolean looksWell(String node) {
        Health peer = health(node);
        long now = System.nanoTime();
        return !swamped.contains(node)
                && now - peer.shunnedUntil >= 0
                && (peer.inFlight.get() == 0 || now - peer.progressAt < QUIET_NANOS);
    }

    /** The requests that it has yet to answer. A slow or silent node soon has more than the others. */
    int unanswered(String node) {
        return health(node).inFlight.get();
    }

    /** Completes when the node has checked and synced the file, with the run that did. */
    CompletableFuture<Run> store(String node, Blob blob, Path file, Runnable advanced) {
        try {
            var buffers = new ByteBufferPool.Sized(http.getByteBufferPool(), true, SEND_BUFFER_BYTES);
            var body = new PathRequestContent("application/octet-stream", file, buffers);
            Runnable listener = () -> {
                health(node).progressAt = System.nanoTime();
                advanced.run();
            };
            return call(
                            node,
                            HttpMethod.PUT,
                            blob,
                            request -> request.body(body)
                                    .headers(headers -> headers.put(Progress.PREFER, Progress.PROCESSING))
                                    .attribute(Progress.PROCESSING, listener))
                    .thenApply(reply -> Run.parse(String.valueOf(reply.get(BlobHandler.RUN))));
        } catch (UncheckedIOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    CompletableFuture<ByteBuffer> read(String node, Blob blob, long from, long to) {
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(to - from));
        return call(
                        node,
                        HttpMethod.GET,
                        blob,
                        request -> request.headers(headers ->
                                        headers.put(BlobHandler.FROM, from).put(BlobHandler.TO, to))
                                .onResponseContent((_, content) -> bytes.put(content)))
                .thenCompose(_ -> bytes.hasRemaining()
                        ? CompletableFuture.failedFuture(new IOException(node + " sent too few bytes"))
                        : CompletableFuture.completedFuture(bytes.flip()));
    }

    /** Completes if the node has a sound, synced copy. It gives up early on a silent one, since other repairs wait meanwhile. */
    CompletableFuture<?> check(String node, Blob blob) {
        return looksWell(node)
                ? call(node, HttpMethod.POST, blob, _ -> {})
                        .orTimeout(2 * QUIET_NANOS + blob.size() * CHECK_NANOS_PER_BYTE, NANOSECONDS)
                : CompletableFuture.failedFuture(new IOException(node + " does not answer"));
    }

    /** Only a hint: the node's own sweep finds what this misses. */
    void discard(String node, Blob blob) {
        if (looksWell(node)) {
            var _ = call(node, HttpMethod.DELETE, blob, _ -> {});
        }
    }

    private CompletableFuture<HttpFields> call(String node, HttpMethod method, Blob blob, Consumer<Request> details) {
        Optional<Member> member = membership.member(node);
        if (member.isEmpty()) {
            return CompletableFuture.failedFuture(new IOException(node + " is not a known node"));
        }
        Health peer = health(node);
        if (peer.inFlight.getAndIncrement() == 0) {
            peer.progressAt = System.nanoTime();
        }
        Request request = http.newRequest(member.get().host(), member.get().port())
                .scheme(scheme)
                .method(method)
                .path("/" + blob.id())
                .idleTimeout(SILENCE.toMillis(), MILLISECONDS)
                .headers(headers -> headers.put(HttpHeader.AUTHORIZATION, token).put(BlobHandler.SIZE, blob.size()));
        details.accept(request);
        var done = new CompletableFuture<HttpFields>();
        request.send(result -> {
            int status = result.getResponse().getStatus();
            if (status == 0) {
                peer.shunnedUntil = System.nanoTime() + SHUN_NANOS;
            } else {
                peer.progressAt = System.nanoTime();
            }
            peer.inFlight.decrementAndGet();
            if (result.isSucceeded() && status == HttpStatus.OK_200) {
                done.complete(result.getResponse().getHeaders());
            } else {
                String cause = status == 0 ? "cannot be reached" : "has no room, or no sound copy";
                done.completeExceptionally(new IOException(node + " " + cause, result.getFailure()));
            }
        });
        return done;
    }

    private Health health(String node) {
        return health.computeIfAbsent(node, _ -> new Health());
    }
}
