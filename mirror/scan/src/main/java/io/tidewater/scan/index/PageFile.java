package io.tidewater.scan.index;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Room for {@link KeptPages}, which any threads may read and write at once. */
sealed interface PageFile {
    /** Copies a range to the start of an array, or returns false if it cannot. */
    boolean read(int offset, int length, byte[] into);

    void write(int offset, byte[] bytes, int at, int length) throws IOException;

    /** Writes the last bytes of a file that outlives the process. */
    default void end(int offset, byte[] bytes) throws IOException {}

    /** What it has stays on disk. */
    default void close() {}

    default void delete() {}

    /** For a part that is not worth a file. */
    record InMemory(byte[] bytes) implements PageFile {
        @Override
        public boolean read(int offset, int length, byte[] into) {
            if (offset + length > bytes.length) {
                return false;
            }
            System.arraycopy(bytes, offset, into, 0, length);
            return true;
        }

        @Override
        public void write(int offset, byte[] source, int at, int length) {
            System.arraycopy(source, at, bytes, offset, length);
        }

        @Override
        public String toString() {
            return "memory";
        }
    }

    /** A sparse file. It is read and not mapped, since a thread that faults holds up every collection. */
    final class OnDisk implements PageFile {
        private static final Logger LOG = LoggerFactory.getLogger(PageFile.class);
        /** Not for safety. Left to the kernel, gigabytes are written at once, and every sync on the disk waits. */
        private static final int MOST_UNSYNCED_BYTES = 4 << 20;

        private final Path path;
        private final AtomicLong unsynced = new AtomicLong();
        private volatile FileChannel channel;
        private boolean closed;

        OnDisk(Path path) throws IOException {
            this.path = path;
            channel = FileChannel.open(path, CREATE, READ, WRITE);
        }

        @Override
        public boolean read(int offset, int length, byte[] into) {
            var buffer = ByteBuffer.wrap(into, 0, length);
            try {
                while (buffer.hasRemaining()) {
                    if (channel.read(buffer, (long) offset + buffer.position()) < 0) {
                        return false;
                    }
                }
                return true;
            } catch (ClosedChannelException _) {
                reopen();
                return false;
            } catch (IOException _) {
                return false;
            }
        }

        @Override
        public void write(int offset, byte[] bytes, int at, int length) throws IOException {
            reopen();
            for (var buffer = ByteBuffer.wrap(bytes, at, length); buffer.hasRemaining(); ) {
                var _ = channel.write(buffer, (long) offset + buffer.position() - at);
            }
            if (unsynced.addAndGet(length) >= MOST_UNSYNCED_BYTES) {
                unsynced.set(0);
                channel.force(false);
            }
        }

        @Override
        public void end(int offset, byte[] bytes) throws IOException {
            write(offset, bytes, 0, bytes.length);
            channel.truncate((long) offset + bytes.length);
        }

        /** The interrupt of one reader closes a channel for all. */
        private synchronized void reopen() {
            if (!closed && !channel.isOpen()) {
                try {
                    channel = FileChannel.open(path, CREATE, READ, WRITE);
                } catch (IOException e) {
                    LOG.debug("Cannot open {} again", path, e);
                }
            }
        }

        @Override
        public synchronized void close() {
            closed = true;
            try {
                channel.close();
            } catch (IOException e) {
                LOG.debug("Cannot close {}", path, e);
            }
        }

        @Override
        public void delete() {
            close();
            PageFolder.delete(path);
        }

        @Override
        public String toString() {
            return path.toString();
        }
    }
}
