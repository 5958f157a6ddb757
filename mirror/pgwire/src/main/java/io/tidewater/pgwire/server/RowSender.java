package io.tidewater.pgwire.server;

import com.google.common.base.Throwables;
import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.codec.RowEncoder;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/**
 * Sends a result's rows, each in a message of one type. Encoding is most of a large result's cost, so beyond the first
 * rows a few runs are encoded on other threads while this one fetches and sends.
 *
 * @param encoders makes an encoder that writes to the given buffer
 */
record RowSender(ConnectedClient client, MessageWriter out, char messageType, Function<Buffer, RowEncoder> encoders) {
    private static final int ROWS_SENT_ALONE = 2048;
    private static final int RUNS_AT_ONCE = 4;
    private static final long BYTES_OF_A_RUN = 6 << 20;

    /** Returns how many were sent. Each message starts with the prefix. */
    long send(Result.Rows rows, long limit, byte... prefix) throws IOException {
        RowEncoder encoder = encoders.apply(out.buffer);
        long sent = 0;
        long aloneUntil = encoder.mayGrowMuch() ? Long.MAX_VALUE : ROWS_SENT_ALONE;
        while (sent < limit) {
            client.checkCancelled();
            if (!write(rows, prefix, encoder, out)) {
                break;
            }
            out.flushIfFull();
            if (++sent > aloneUntil) {
                sent += sendRunsIfAffordable(rows, limit - sent, prefix);
                aloneUntil = sent + ROWS_SENT_ALONE;
            }
        }
        return sent;
    }

    private long sendRunsIfAffordable(Result.Rows rows, long limit, byte[] prefix) throws IOException {
        Optional<Runnable> release = client.memory().trySpare(RUNS_AT_ONCE * BYTES_OF_A_RUN);
        try {
            return release.isPresent() ? sendRuns(rows, limit, prefix) : 0;
        } finally {
            release.ifPresent(Runnable::run);
        }
    }

    private long sendRuns(Result.Rows rows, long limit, byte[] prefix) throws IOException {
        Deque<CompletableFuture<Buffer>> underWay = new ArrayDeque<>();
        long taken = 0;
        while (taken < limit) {
            Result.Run run = rows.detach(limit - taken);
            if (run == null) {
                break;
            }
            client.checkCancelled();
            taken += run.size();
            underWay.add(CompletableFuture.supplyAsync(() -> encode(run.rows(), prefix)));
            if (underWay.size() == RUNS_AT_ONCE) {
                sendWhenDone(underWay.remove());
            }
        }
        for (CompletableFuture<Buffer> run : underWay) {
            sendWhenDone(run);
        }
        return taken;
    }

    private Buffer encode(Result.Rows run, byte[] prefix) {
        MessageWriter messages = MessageWriter.unsent();
        RowEncoder encoder = encoders.apply(messages.buffer);
        boolean more = true;
        while (more) {
            more = write(run, prefix, encoder, messages);
        }
        return messages.buffer;
    }

    private void sendWhenDone(CompletableFuture<Buffer> run) throws IOException {
        try {
            out.sendEncoded(run.join());
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNullElse(e.getCause(), e));
            throw e;
        }
    }

    /** Returns false, with nothing written, at the end. */
    private boolean write(Result.Rows rows, byte[] prefix, RowEncoder encoder, MessageWriter to) {
        to.begin(messageType);
        to.buffer.put(prefix);
        encoder.beginRow();
        if (!rows.next(encoder)) {
            to.abandon();
            return false;
        }
        encoder.endRow();
        to.end();
        return true;
    }
}
