package io.tidewater.companion;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Buffer;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Bytes that are written whole and then read. Beyond the first few they go to a file without a name. */
public final class Spool implements AutoCloseable {
    private static final int HEAP_BYTES = 16 << 10;

    private final long maxBytes;
    private final AtomicLong sharedRoom;
    private final Buffer unwritten = new Buffer(256);
    private @Nullable FileChannel file;
    private long written;

    Spool(long maxBytes, AtomicLong sharedRoom) {
        this.maxBytes = maxBytes;
        this.sharedRoom = sharedRoom;
    }

    public void write(ByteBuffer bytes) {
        int offset = bytes.arrayOffset() + bytes.position();
        int more = unwritten.size() + bytes.remaining();
        if (more < HEAP_BYTES) {
            unwritten.put(bytes.array(), offset, bytes.remaining());
            return;
        }
        written += more;
        if (sharedRoom.addAndGet(-more) < 0 || written > maxBytes) {
            throw new PgException(
                            SqlState.DISK_FULL,
                            "there is no room for so many rows on their way to or from the companion")
                    .withHint("Use fewer, or raise the setting query.spill.");
        }
        try {
            if (file == null) {
                file = FileChannel.open(
                        Files.createTempFile("tidewater-rows", ""),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            }
            OutputStream out = Channels.newOutputStream(file);
            out.write(unwritten.array(), 0, unwritten.size());
            out.write(bytes.array(), offset, bytes.remaining());
        } catch (IOException e) {
            throw failure(e);
        }
        unwritten.clear();
    }

    /** From the start. The stream needs no closing. */
    InputStream read() {
        var tail = new ByteArrayInputStream(unwritten.array(), 0, unwritten.size());
        try {
            return file == null
                    ? tail
                    : new BufferedInputStream(
                            new SequenceInputStream(Channels.newInputStream(file.position(0)), tail), HEAP_BYTES);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    static PgException failure(IOException cause) {
        return new PgException(
                SqlState.IO_ERROR, "cannot keep the companion's rows on disk: " + cause.getMessage(), cause);
    }

    @Override
    public void close() {
        sharedRoom.addAndGet(written);
        written = 0;
        try (FileChannel _ = file) {
            unwritten.clear();
        } catch (IOException e) {
            throw failure(e);
        }
    }
}
