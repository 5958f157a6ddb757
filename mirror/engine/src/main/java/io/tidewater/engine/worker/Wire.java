package io.tidewater.engine.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Work;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Writes and reads the values that go to a worker over a {@link Link}, or to a peer as one message. */
sealed class Wire permits Link {
    private static final int BUFFER_BYTES = 64 << 10;

    /** The room that a result reserves when it begins holds a column of this size. */
    private static final int ORDINARY_BYTES = 2 << 20;

    private final ReadableByteChannel source;
    private final WritableByteChannel sink;
    private final ByteBuffer in;
    private final ByteBuffer out;

    Wire(ReadableByteChannel source, WritableByteChannel sink, IntFunction<ByteBuffer> buffers) {
        this.source = source;
        this.sink = sink;
        in = buffers.apply(BUFFER_BYTES).order(ByteOrder.nativeOrder()).limit(0);
        out = buffers.apply(BUFFER_BYTES).order(ByteOrder.nativeOrder());
    }

    private Wire(InputStream source, OutputStream sink) {
        this(Channels.newChannel(source), Channels.newChannel(sink), ByteBuffer::allocate);
    }

    static Wire reading(byte[] message) {
        return new Wire(new ByteArrayInputStream(message), OutputStream.nullOutputStream());
    }

    static byte[] written(Consumer<Wire> writer) {
        var message = new ByteArrayOutputStream();
        var wire = new Wire(InputStream.nullInputStream(), message);
        writer.accept(wire);
        wire.flush();
        return message.toByteArray();
    }

    Wire writeLong(long value) {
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

    Wire writeBoolean(boolean value) {
        return writeLong(value ? 1 : 0);
    }

    boolean readBoolean() {
        return readLong() != 0;
    }

    Wire writeChoice(Enum<?> choice) {
        return writeString(choice.name());
    }

    <T extends Enum<T>> T readChoice(Class<T> type) {
        return Enum.valueOf(type, readString());
    }

    Wire writeString(String text) {
        return writeBytes(text.getBytes(UTF_8));
    }

    String readString() {
        return new String(readBytes(), UTF_8);
    }

    <T> Wire writeList(List<T> items, Consumer<? super T> writeItem) {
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

    Wire writeBytes(byte[] values) {
        return writeLong(values.length).write(MemorySegment.ofArray(values));
    }

    byte[] readBytes() {
        int length = readInt();
        Work.charge(length > ORDINARY_BYTES ? length : 0);
        byte[] values = new byte[length];
        read(MemorySegment.ofArray(values));
        return values;
    }

    Wire writeInts(int[] values) {
        return writeLong(values.length).write(MemorySegment.ofArray(values));
    }

    int[] readInts() {
        int[] values = new int[readInt()];
        read(MemorySegment.ofArray(values));
        return values;
    }

    Wire writeLongs(long[] values) {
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
                sink.write(out);
            }
        } catch (IOException e) {
            throw new Link.Broken(e);
        } finally {
            out.clear();
        }
    }

    private Wire write(MemorySegment values) {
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
                int read = source.read(in.compact());
                in.flip();
                if (read < 0) {
                    throw new EOFException();
                }
            }
        } catch (IOException e) {
            throw new Link.Broken(e);
        }
    }
}
