package io.tidewater.pgwire.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.codec.ClientEncoding;
import io.tidewater.pgsql.codec.Strings;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Frames a client's messages and reads the fields of the current one. Small messages are read in place; a large one
 * gets an array of its own, once the {@link MemoryBudget} allows.
 */
final class MessageReader {
    /** Room for two values of 64 MB in hexadecimal. */
    static final int MAX_MESSAGE_MB = 257;

    private static final int MAX_UNAUTHENTICATED_BYTES = 10_000;
    private static final int WINDOW_BYTES = 1 << 15;

    /** Most of a node's many connections never send more at once. */
    private static final int FIRST_WINDOW_BYTES = 1 << 11;

    /** A value in a message is copied as it is decoded, and twice more on its way into a row. */
    static final int COPIES = 4;

    final MemoryBudget.Account memory;
    private byte[] window = new byte[FIRST_WINDOW_BYTES];
    private InputStream in;
    private Supplier<ClientEncoding> encoding = () -> ClientEncoding.UTF8;
    private int windowAt;
    private int windowEnd;
    private int maxBytes = MAX_UNAUTHENTICATED_BYTES;
    private @Nullable PgException refusal;

    private byte[] body = window;
    private int at;
    private int end;

    MessageReader(InputStream in, MemoryBudget.Account memory) {
        this.in = in;
        this.memory = memory;
    }

    /** Moves to an encrypted stream. Bytes that came before it must not be taken as part of it. */
    void switchTo(InputStream encrypted) throws FatalException {
        if (windowAt != windowEnd) {
            throw new FatalException(SqlState.PROTOCOL_VIOLATION, "received unencrypted data after SSL request");
        }
        in = encrypted;
    }

    ClientEncoding encoding() {
        return encoding.get();
    }

    /** @param current gives the client's encoding, which any statement may change */
    void follow(Supplier<ClientEncoding> current) {
        encoding = current;
    }

    void allowLargeMessages() {
        maxBytes = MAX_MESSAGE_MB << 20;
    }

    /** Waits for the next message and returns its type. */
    char next() throws IOException {
        release();
        fill(1);
        char type = (char) (window[windowAt++] & 0xff);
        nextUntyped();
        return type;
    }

    /** Waits for a message without a type byte, as the first ones are. */
    void nextUntyped() throws IOException {
        fill(4);
        int length = Buffer.intAt(window, windowAt) - 4;
        windowAt += 4;
        if (length < 0 || length > maxBytes) {
            throw new FatalException(
                    length < 0 ? SqlState.PROTOCOL_VIOLATION : SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "invalid message length %d: the limit is %d bytes".formatted(length, maxBytes));
        }
        if (length <= WINDOW_BYTES) {
            fill(length);
            at = windowAt;
            windowAt += length;
            end = windowAt;
        } else {
            readLarge(length);
        }
    }

    private void readLarge(int length) throws IOException {
        try {
            memory.need((long) COPIES * length, () -> {});
        } catch (PgException e) {
            refusal = e;
            in.skipNBytes(length - (windowEnd - windowAt));
            windowAt = windowEnd;
            at = 0;
            end = 0;
            return;
        }
        end = length;
        body = new byte[length];
        int buffered = windowEnd - windowAt;
        System.arraycopy(window, windowAt, body, 0, buffered);
        windowAt = windowEnd;
        at = 0;
        if (in.readNBytes(body, buffered, length - buffered) < length - buffered) {
            throw new EOFException();
        }
    }

    private void fill(int count) throws IOException {
        if (windowEnd - windowAt >= count) {
            return;
        }
        byte[] filled = window;
        if (window.length < WINDOW_BYTES && (count > window.length || windowEnd == window.length)) {
            window = new byte[WINDOW_BYTES];
            body = window;
        }
        System.arraycopy(filled, windowAt, window, 0, windowEnd - windowAt);
        windowEnd -= windowAt;
        windowAt = 0;
        while (windowEnd < count) {
            int read = in.read(window, windowEnd, window.length - windowEnd);
            if (read < 0) {
                throw new EOFException();
            }
            windowEnd += read;
        }
    }

    /** Reads ahead, as far as there is room, to learn whether the client has closed. The socket must have a timeout. */
    boolean hasEnded() {
        try {
            while (windowEnd < window.length) {
                int read = in.read(window, windowEnd, window.length - windowEnd);
                if (read < 0) {
                    return true;
                }
                windowEnd += read;
            }
            return false;
        } catch (IOException e) {
            return !(e instanceof SocketTimeoutException);
        }
    }

    /** Whether the next message has begun to arrive. */
    boolean hasMore() {
        return windowAt < windowEnd;
    }

    boolean nextIs(char type) {
        return hasMore() && window[windowAt] == type;
    }

    /** Lets go of the current message. */
    void release() {
        body = window;
        refusal = null;
    }

    /** Throws if there was no memory for the current message, whose body was therefore passed over. */
    void requireBody() {
        if (refusal != null) {
            throw refusal;
        }
    }

    /** Whether {@link #array} belongs to this message alone, so that it may be kept without a copy. */
    boolean isLarge() {
        return body.length > WINDOW_BYTES;
    }

    byte[] array() {
        return body;
    }

    int offset() {
        return at;
    }

    int remaining() {
        return end - at;
    }

    /** Passes over {@code count} bytes and returns their offset. */
    int skip(int count) {
        if (count < 0 || count > end - at) {
            throw malformed();
        }
        at += count;
        return at - count;
    }

    char readByte() {
        return (char) (body[skip(1)] & 0xff);
    }

    int readUnsignedShort() {
        return Buffer.shortAt(body, skip(2)) & 0xffff;
    }

    int readInt() {
        return Buffer.intAt(body, skip(4));
    }

    String readString() {
        int zero = at;
        while (zero < end && body[zero] != 0) {
            zero++;
        }
        String text = readText(zero - at);
        skip(1);
        return text;
    }

    String readText(int length) {
        int start = skip(length);
        if (encoding().affects(body, start, at)) {
            return encoding().decode(body, start, at);
        }
        Strings.checkUtf8(body, start, at);
        return length == 0 ? "" : new String(body, start, length, UTF_8);
    }

    void expectEnd() {
        if (at != end) {
            throw malformed();
        }
    }

    static PgException malformed() {
        return new PgException(SqlState.PROTOCOL_VIOLATION, "invalid message format");
    }
}
