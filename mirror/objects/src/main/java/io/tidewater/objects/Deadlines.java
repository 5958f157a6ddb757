package io.tidewater.objects;

import io.tidewater.base.Threads;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Breaks off calls that a socket's timeout never ends: an upload whose peer has stopped reading, and any call that only
 * trickles. A call earns time with each byte that it moves, so its size alone never ends it. Time is counted in ticks,
 * and so stands still with the process.
 */
final class Deadlines implements SdkHttpClient {
    private static final Duration TICK = Duration.ofMillis(250);
    private static final int SLOWEST_BYTES_PER_TICK = 4 << 10;

    private final SdkHttpClient http;
    private final long stallTicks;
    private final long allowanceTicks;
    private final Set<Call> calls = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService clock = Threads.scheduler("store-deadlines", 1);
    private final AtomicLong now = new AtomicLong();

    /**
     * @param stall how long an upload may stand still
     * @param allowance how long a call may take beyond what its bytes have earned
     */
    Deadlines(SdkHttpClient http, Duration stall, Duration allowance) {
        this.http = http;
        stallTicks = stall.dividedBy(TICK);
        allowanceTicks = allowance.dividedBy(TICK);
        var _ = clock.scheduleWithFixedDelay(this::tick, TICK.toMillis(), TICK.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        return new Call(request);
    }

    @Override
    public String clientName() {
        return http.clientName();
    }

    @Override
    public void close() {
        clock.shutdownNow();
        http.close();
    }

    private void tick() {
        now.incrementAndGet();
        for (Call call : List.copyOf(calls)) {
            if (call.isOverdue() && calls.remove(call)) {
                call.overdue = true;
                Thread.startVirtualThread(call::abort); // Closing a connection can block.
            }
        }
    }

    private final class Call implements ExecutableHttpRequest {
        private final ExecutableHttpRequest prepared;
        private final long uploadBytes;
        private final long start = now.get();
        private final AtomicLong bytes = new AtomicLong();
        private volatile long lastMoved = start;
        private volatile boolean overdue;

        Call(HttpExecuteRequest request) {
            uploadBytes = request.httpRequest()
                    .firstMatchingHeader("Content-Length")
                    .map(Long::parseLong)
                    .orElse(0L);
            HttpExecuteRequest.Builder counted = HttpExecuteRequest.builder().request(request.httpRequest());
            request.contentStreamProvider()
                    .ifPresent(body -> counted.contentStreamProvider(() -> new Counted(body.newStream(), () -> {})));
            prepared = http.prepareRequest(counted.build());
        }

        @Override
        public HttpExecuteResponse call() throws IOException {
            calls.add(this);
            Optional<AbortableInputStream> body = Optional.empty();
            try {
                HttpExecuteResponse reply = prepared.call();
                body = reply.responseBody()
                        .map(in -> AbortableInputStream.create(new Counted(in, () -> calls.remove(this)), this));
                return HttpExecuteResponse.builder()
                        .response(reply.httpResponse())
                        .responseBody(body.orElse(null))
                        .build();
            } catch (IOException | RuntimeException e) {
                if (overdue) {
                    throw new SocketTimeoutException("The request stood still, after %d bytes".formatted(bytes.get()));
                }
                throw e;
            } finally {
                if (body.isEmpty()) {
                    calls.remove(this);
                }
            }
        }

        @Override
        public void abort() {
            calls.remove(this);
            prepared.abort();
        }

        boolean isOverdue() {
            long moved = bytes.get();
            return (moved < uploadBytes && now.get() - lastMoved > stallTicks)
                    || now.get() - start > allowanceTicks + moved / SLOWEST_BYTES_PER_TICK;
        }

        private final class Counted extends FilterInputStream {
            private final Runnable closed;

            Counted(InputStream in, Runnable closed) {
                super(in);
                this.closed = closed;
            }

            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                int count = super.read(into, offset, length);
                bytes.addAndGet(Math.max(0, count));
                lastMoved = now.get();
                return count;
            }

            @Override
            public void close() throws IOException {
                try {
                    super.close();
                } finally {
                    closed.run();
                }
            }
        }
    }
}
