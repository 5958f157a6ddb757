package io.tidewater.postgres.slot;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.CopyStream;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.rows.RowLimit;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Optional;

/**
 * Takes pgoutput messages from the socket, and leaves there what capture cannot hold or does not need: a row that is
 * too large, and a long logical message of someone else's. A stub stands for each, so that every reading of a
 * transaction has as many messages. What it passes on has its text in UTF-8.
 */
public final class Intake {
    /** In place of the rows of a change that is too large even to be queued. */
    public static final char ROW_DROPPED = '!';

    private static final int HEAD_BYTES = 1 << 16;

    private final MessageQueue queue;
    private final long maxBytes;
    private final byte[] ownPrefix;
    private final Optional<ServerEncoding> encoding;

    /** @param encoding empty if the database has UTF-8 */
    Intake(ClusterConfig config, SourceDatabase database, MessageQueue queue, Optional<ServerEncoding> encoding) {
        this.encoding = encoding;
        this.queue = queue;
        this.maxBytes = RowLimit.messageBytes(config);
        this.ownPrefix = database.messagePrefix().getBytes(UTF_8);
    }

    /**
     * The message that the stream has just begun. All before it must have been added to the queue.
     *
     * @param offset where the plugin's part of it starts
     */
    byte[] read(CopyStream in, int offset, CopyStream.Progress progress) throws SQLException {
        int length = in.remaining();
        byte[] head = in.read(new byte[Math.min(length, HEAD_BYTES)], 0);
        if (head.length == length) {
            return inUtf8(head, offset);
        }
        byte type = head[offset];
        int body = bodyAfter(offset);
        int prefix = body + 1 + Long.BYTES;
        boolean isForeign =
                type == 'M' && !Arrays.equals(head, prefix, prefix + ownPrefix.length, ownPrefix, 0, ownPrefix.length);
        if (isForeign || (type == 'M' && length > maxBytes)) {
            in.skipRest(progress);
            // With no content. Only its receipt can tell whether one with our prefix matters.
            int kept = prefix + (isForeign ? 0 : ownPrefix.length);
            return Arrays.copyOf(Arrays.copyOf(head, kept), kept + 1 + Integer.BYTES);
        }
        if (length <= maxBytes) {
            return inUtf8(in.read(Arrays.copyOf(head, length), head.length), offset);
        }
        byte[] stub = dropRows(head, offset, length);
        in.skipRest(progress);
        return stub;
    }

    /** In a block of an open transaction, the type is followed by the subtransaction. */
    private int bodyAfter(int type) {
        return type + 1 + (queue.isInBlock() ? Integer.BYTES : 0);
    }

    private byte[] inUtf8(byte[] message, int offset) throws SQLException {
        if (encoding.isEmpty() || message.length <= offset) { // A keepalive has no part of the plugin's.
            return message;
        }
        var converted = new Transcoding(encoding.get(), (char) message[offset], message, bodyAfter(offset));
        return converted.length() <= maxBytes ? converted.result() : dropRows(message, offset, converted.length());
    }

    private byte[] dropRows(byte[] head, int offset, long length) {
        byte type = head[offset];
        if (type != 'I' && type != 'U' && type != 'D') {
            throw new UserError("The log holds a definition of %d MB. Raise capture.heap past %d MB."
                    .formatted(length >> 20, RowLimit.heapFor(length) >> 20));
        }
        byte[] stub = Arrays.copyOf(head, bodyAfter(offset) + Integer.BYTES + 1); // Up to the relation.
        stub[stub.length - 1] = ROW_DROPPED;
        return stub;
    }
}
