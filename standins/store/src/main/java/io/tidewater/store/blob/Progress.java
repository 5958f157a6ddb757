package io.tidewater.store.blob;

import java.time.Duration;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/**
 * Tells the sender of an upload that it advances, with {@code 102 Processing}. Socket buffers swallow megabytes, so a
 * sender cannot otherwise tell a busy node from a paused one, and its retries would make the node busier still. Only the
 * thread that handles the request may call it.
 */
public final class Progress {
    /** Not every client skips interim replies, so they go only to those that ask with this header and value. */
    static final String PREFER = "Prefer";

    static final String PROCESSING = "processing";
    private static final long INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
    /** A node that takes bytes at a trickle should be given up like a silent one. */
    private static final int STRIDE_BYTES = 1 << 20;

    private final Response response;
    private final boolean wanted;
    private long toldAt = System.nanoTime();
    private long received;

    public Progress(Request request, Response response) {
        this.response = response;
        this.wanted = request.getHeaders().contains(PREFER, PROCESSING);
    }

    public boolean isWanted() {
        return wanted;
    }

    /** The same bytes, each stride of which counts as an advance. */
    public ByteSource of(ByteSource bytes) {
        return sink -> bytes.sendTo(piece -> {
            long strides = received / STRIDE_BYTES;
            received += piece.remaining();
            sink.write(piece);
            if (received / STRIDE_BYTES > strides) {
                advance();
            }
        });
    }

    public void advance() {
        if (wanted && System.nanoTime() - toldAt >= INTERVAL_NANOS) {
            // If the sender has gone, the upload is as free to finish as after any lost reply.
            response.writeInterim(HttpStatus.PROCESSING_102, HttpFields.EMPTY)
                    .exceptionally(_ -> null)
                    .join();
            toldAt = System.nanoTime();
        }
    }
}
