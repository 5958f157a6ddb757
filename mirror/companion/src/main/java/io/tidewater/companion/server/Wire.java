package io.tidewater.companion.server;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.codec.ClientEncoding;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Either end of a connection in PostgreSQL's protocol. It never blocks, so that one thread can serve several. */
final class Wire implements AutoCloseable {
    static final int MAX_MESSAGE_BYTES = 32 << 20;

    /** The type given to the first message from a client, which has none. */
    static final char STARTUP = '\0';

    /** The type given to a message that is too long, and is passed over. */
    static final char OVERSIZED = '\1';

    private static final int USUAL_BYTES = 64 << 10;

    /** Its body is valid until the next {@link #poll}. */
    record Message(char type, ByteBuffer body) {
        String string() {
            return string(ClientEncoding.UTF8);
        }

        String string(ClientEncoding encoding) {
            int start = body.position();
            int end = start;
            while (body.get(end) != 0) {
                end++;
            }
            body.position(end + 1);
            return new String(body.array(), body.arrayOffset() + start, end - start, encoding.charset());
        }

        /** A count, and so many texts behind their lengths. */
        List<@Nullable String> cells(ClientEncoding encoding) {
            List<@Nullable String> cells = new ArrayList<>();
            for (int left = Short.toUnsignedInt(body.getShort()); left > 0; left--) {
                int length = body.getInt();
                cells.add(
                        length < 0
                                ? null
                                : new String(
                                        body.array(),
                                        body.arrayOffset() + body.position(),
                                        length,
                                        encoding.charset()));
                body.position(body.position() + Math.max(length, 0));
            }
            return cells;
        }
    }

    private final SocketChannel channel;
    private final SelectionKey key;
    private final Buffer out = new Buffer(1024);
    private ByteBuffer in = ByteBuffer.allocate(USUAL_BYTES).flip();
    private boolean awaitsStartup;
    private long toSkip;
    private int sent;

    Wire(SocketChannel channel, Selector selector, boolean awaitsStartup) throws IOException {
        this.channel = channel;
        this.awaitsStartup = awaitsStartup;
        key = channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
    }

    /** The next message, if all of it has arrived. */
    @Nullable
    Message poll() throws IOException {
        while (true) {
            int skipped = (int) Math.min(toSkip, in.remaining());
            in.position(in.position() + skipped);
            toSkip -= skipped;
            int typeBytes = awaitsStartup ? 0 : 1;
            int header = typeBytes + Integer.BYTES;
            int whole = in.remaining() < header ? header : typeBytes + in.getInt(in.position() + typeBytes);
            if (whole > MAX_MESSAGE_BYTES) {
                toSkip = whole;
                return new Message(OVERSIZED, ByteBuffer.allocate(0));
            } else if (whole <= in.remaining()) {
                var message = new Message(
                        awaitsStartup ? STARTUP : (char) in.get(in.position()),
                        in.slice(in.position() + header, whole - header));
                in.position(in.position() + whole);
                awaitsStartup = false;
                return message;
            }
            int capacity = Math.max(whole, USUAL_BYTES);
            if (capacity != in.capacity()) {
                in = ByteBuffer.allocate(capacity).put(in);
            } else if (in.position() > 0) {
                in.compact();
            } else {
                in.position(in.limit()).limit(capacity);
            }
            int read = channel.read(in);
            in.flip();
            if (read < 0) {
                throw new EOFException("The connection has ended");
            } else if (read == 0) {
                return null;
            }
        }
    }

    /** What is yet to be sent. */
    Buffer out() {
        return out;
    }

    void put(char type, Runnable body) {
        if (type != STARTUP) {
            out.put(type);
        }
        int start = out.extend(Integer.BYTES);
        body.run();
        out.setInt(start, out.size() - start);
    }

    /** A message that is only these strings. */
    void put(char type, String... strings) {
        put(type, () -> putStrings(strings));
    }

    void putStrings(String... strings) {
        for (String string : strings) {
            out.putText(string);
            out.put(0);
        }
    }

    /** Sends as much as the other end has room for, and returns whether that was all. */
    @CanIgnoreReturnValue
    boolean flush() throws IOException {
        for (int written = 1; written > 0 && sent < out.size(); sent += written) {
            written = channel.write(ByteBuffer.wrap(out.array(), sent, Math.min(out.size() - sent, 2 * USUAL_BYTES)));
        }
        boolean done = sent == out.size();
        if (done) {
            out.clear();
            sent = 0;
        }
        key.interestOps(SelectionKey.OP_READ | (done ? 0 : SelectionKey.OP_WRITE));
        return done;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
