package io.tidewater.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Work;
import io.tidewater.engine.duckdb.SharedChunks;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A connection between a node and its worker, on which they take turns. Scanned rows bypass it, in memory that both map. */
final class Link implements AutoCloseable {
    /** The other process has gone. */
    static final class Broken extends RuntimeException {
        private static final long serialVersionUID = 1;

        Broken(Exception cause) {
            super(cause);
        }
    }

    private static final int BUFFER_BYTES = 64 << 10;
    private static final int WAKE_MILLIS = 100;

    /** The room that a result reserves when it begins holds a column of this size. */
    private static final int ORDINARY_BYTES = 2 << 20;

    private final SocketChannel socket;
    private final ByteBuffer in = newBuffer().limit(0);
    private final ByteBuffer out = newBuffer();
    private @Nullable SharedChunks chunks;

    private Link(SocketChannel socket) {
        this.socket = socket;
    }

    static ServerSocketChannel listen(Path address) throws IOException {
        return ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(UnixDomainSocketAddress.of(address), 1024);
    }

    static Link accept(ServerSocketChannel listener) {
        try {
            return new Link(listener.accept());
        } catch (IOException e) {
            throw new Broken(e);
        }
    }

    static Link connect(Path address) {
        try {
            return new Link(SocketChannel.open(UnixDomainSocketAddress.of(address)));
        } catch (IOException e) {
            throw new Broken(e);
        }
    }

    private static ByteBuffer newBuffer() {
        return ByteBuffer.allocateDirect(BUFFER_BYTES).order(ByteOrder.nativeOrder());
    }

    /** The worker's side makes it when first asked. */
    SharedChunks chunks() {
        try {
            chunks = chunks == null ? SharedChunks.create() : chunks;
            return chunks;
        } catch (IOException e) {
            throw new Broken(e);
        }
    }

    /** The node's side is told its name. */
    void adoptChunks(long worker, long[] name) {
        try {
            chunks = chunks == null ? SharedChunks.open(worker, name) : chunks;
        } catch (IOException e) {
            throw new Broken(e);
        }
    }

    Link writeLong(long value) {
        makeRoom();
        out.putLong(value);
        return this;
    }

    long readLong() {
        fill(Long.BYTES);
        return in.getLong();
    }

    int readInt() {
        return Math.toIntExact(readLong());
    }

    Link writeBoolean(boolean value) {
        return writeLong(value ? 1 : 0);
    }

    boolean readBoolean() {
        return readLong() != 0;
    }

    Link writeChoice(Enum<?> choice) {
        return writeString(choice.name());
    }

    <T extends Enum<T>> T readChoice(Class<T> type) {
        return Enum.valueOf(type, readString());
    }

    Link writeString(String text) {
        return writeBytes(text.getBytes(UTF_8));
    }

    String readString() {
        return new String(readBytes(), UTF_8);
    }

    <T> Link writeList(List<T> items, Consumer<? super T> writeItem) {
        writeLong(items.size());
        items.forEach(writeItem);
        return this;
    }

    <T> List<T> readList(Supplier<T> readItem) {
        List<T> items = new ArrayList<>();
        for (int left = readInt(); left > 0; left--) {
            items.add(readItem.get());
        }
        return items;
    }

    Link writeBytes(byte[] values) {
        return writeLong(values.length).write(MemorySegment.ofArray(values));
    }

    byte[] readBytes() {
        int length = readInt();
        Work.charge(length > ORDINARY_BYTES ? length : 0);
        byte[] values = new byte[length];
        read(MemorySegment.ofArray(values));
        return values;
    }

    Link writeInts(int[] values) {
        return writeLong(values.length).write(MemorySegment.ofArray(values));
    }

    int[] readInts() {
        int[] values = new int[readInt()];
        read(MemorySegment.ofArray(values));
        return values;
    }

    Link writeLongs(long[] values) {
        return writeLong(values.length).write(MemorySegment.ofArray(values));
    }

    long[] readLongs() {
        long[] values = new long[readInt()];
        read(MemorySegment.ofArray(values));
        return values;
    }

    void flush() {
        out.flip();
        try {
            while (out.hasRemaining()) {
                socket.write(out);
            }
        } catch (IOException e) {
            throw new Broken(e);
        } finally {
            out.clear();
        }
    }

    /** Waits for the other side to speak, and now and then does something else. */
    void awaitInput(Runnable meanwhile) {
        try {
            try (Selector selector = Selector.open()) {
                socket.configureBlocking(false).register(selector, SelectionKey.OP_READ);
                do {
                    meanwhile.run();
                } while (selector.select(WAKE_MILLIS) == 0
                        && socket.isOpen()
                        && !Thread.currentThread().isInterrupted());
            }
            socket.configureBlocking(true);
        } catch (IOException e) {
            throw new Broken(e);
        }
    }

    @Override
    public void close() {
        if (chunks != null) {
            chunks.close();
            chunks = null;
        }
        try {
            socket.close();
        } catch (IOException e) {
            throw new Broken(e);
        }
    }

    private Link write(MemorySegment values) {
        for (long done = 0; done < values.byteSize(); ) {
            makeRoom();
            int length = (int) Math.min(out.remaining(), values.byteSize() - done);
            MemorySegment.copy(values, done, MemorySegment.ofBuffer(out), 0, length);
            out.position(out.position() + length);
            done += length;
        }
        return this;
    }

    private void read(MemorySegment values) {
        for (long done = 0; done < values.byteSize(); ) {
            fill(1);
            int length = (int) Math.min(in.remaining(), values.byteSize() - done);
            MemorySegment.copy(MemorySegment.ofBuffer(in), 0, values, done, length);
            in.position(in.position() + length);
            done += length;
        }
    }

    private void makeRoom() {
        if (out.remaining() < Long.BYTES) {
            flush();
        }
    }

    private void fill(int bytes) {
        try {
            while (in.remaining() < bytes) {
                int read = socket.read(in.compact());
                in.flip();
                if (read < 0) {
                    throw new EOFException();
                }
            }
        } catch (IOException e) {
            throw new Broken(e);
        }
    }
}
