package io.tidewater.capture.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.primitives.Ints;
import io.tidewater.base.UserError;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages that wait in a local file, which not even a crash leaves behind. All are written before any is read. */
public final class Spool implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 16;

    private record Open(FileChannel channel, DataOutputStream out) {}

    private final Path file;
    private @Nullable Open open;
    private @Nullable DataInputStream in;
    private long size;

    public Spool(Path file) {
        this.file = file;
    }

    /** In bytes, of what has not been read. */
    public long size() {
        return size;
    }

    public void add(byte[] message, int offset) {
        try {
            if (open == null) {
                var channel = FileChannel.open(file, CREATE, TRUNCATE_EXISTING, READ, WRITE, DELETE_ON_CLOSE);
                open = new Open(
                        channel,
                        new DataOutputStream(
                                new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES)));
            }
            open.out().writeInt(message.length - offset);
            open.out().write(message, offset, message.length - offset);
            size += Integer.BYTES + message.length - offset;
        } catch (IOException e) {
            throw failed(e);
        }
    }

    /** Goes back to an earlier {@link #size}. */
    public void truncate(long earlier) {
        try {
            if (open != null) {
                open.out().flush();
                open.channel().truncate(earlier);
                size = earlier;
            }
        } catch (IOException e) {
            throw failed(e);
        }
    }

    /** The messages that were added between two of its {@linkplain #size sizes}. More may still be added. */
    public List<byte[]> between(long from, long to) {
        try {
            requireNonNull(open).out().flush();
            var bytes = ByteBuffer.wrap(read(open.channel(), from, Math.toIntExact(to - from)));
            List<byte[]> messages = new ArrayList<>();
            while (bytes.hasRemaining()) {
                messages.add(new byte[bytes.getInt()]);
                bytes.get(messages.getLast());
            }
            return messages;
        } catch (IOException e) {
            throw failed(e);
        }
    }

    public byte @Nullable [] next() {
        if (open == null || size == 0) {
            return null;
        }
        try {
            if (in == null) {
                open.out().flush();
                in = new DataInputStream(new BufferedInputStream(
                        Channels.newInputStream(open.channel().position(0)), BUFFER_BYTES));
            }
            byte[] message = new byte[in.readInt()];
            in.readFully(message);
            size -= Integer.BYTES + message.length;
            return message;
        } catch (IOException e) {
            throw failed(e);
        }
    }

    /** The messages that {@link #next} will give, which it leaves in place. */
    public Iterator<byte[]> ahead() {
        return new AbstractIterator<>() {
            private long left = size;

            @Override
            protected byte @Nullable [] computeNext() {
                if (left == 0) {
                    return endOfData();
                }
                try {
                    requireNonNull(open).out().flush();
                    FileChannel channel = open.channel();
                    long at = channel.size() - left;
                    byte[] message =
                            read(channel, at + Integer.BYTES, Ints.fromByteArray(read(channel, at, Integer.BYTES)));
                    left -= Integer.BYTES + message.length;
                    return message;
                } catch (IOException e) {
                    throw failed(e);
                }
            }
        };
    }

    private static byte[] read(FileChannel channel, long at, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            if (channel.read(bytes, at + bytes.position()) < 0) {
                throw new EOFException();
            }
        }
        return bytes.array();
    }

    @Override
    public void close() {
        try {
            if (open != null) {
                open.channel().close();
            }
        } catch (IOException e) {
            throw failed(e);
        }
    }

    private UserError failed(IOException cause) {
        return new UserError("Cannot keep waiting changes in %s: %s".formatted(file, cause.getMessage()), cause);
    }
}
