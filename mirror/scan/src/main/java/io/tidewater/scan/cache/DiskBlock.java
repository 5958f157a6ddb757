package io.tidewater.scan.cache;

import com.google.common.hash.HashCode;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.vector.Scratch;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A range of a stored file, in a file of its own whose name says which. Each page is followed by a checksum of its bytes
 * and its place, which every read verifies. So a later process can use it, whatever has happened to the disk.
 *
 * @param serial tells it from other copies of the range, and rises with time
 */
record DiskBlock(Path directory, HashCode file, ByteRange range, long serial) implements Block {
    private static final Logger LOG = LoggerFactory.getLogger(DiskBlock.class);
    private static final int PAGE_BYTES = 16 << 10;
    private static final int STORED_PAGE_BYTES = PAGE_BYTES + Integer.BYTES;
    private static final Pattern NAME = Pattern.compile("([0-9a-f]{64})-(\\d{1,9})-([1-9]\\d{0,7})-(\\d{1,18})");

    /** Empty for a name that no block has. */
    static Optional<DiskBlock> at(Path directory, String name) {
        Matcher parts = NAME.matcher(name);
        if (!parts.matches()) {
            return Optional.empty();
        }
        int from = Integer.parseInt(parts.group(2));
        return Optional.of(new DiskBlock(
                directory,
                HashCode.fromString(parts.group(1)),
                new ByteRange(from, from + Integer.parseInt(parts.group(3))),
                Long.parseLong(parts.group(4))));
    }

    void write(byte[] bytes) throws IOException {
        try (var scratch = new Scratch();
                var out = new FileOutputStream(path().toFile())) {
            var stored = ByteBuffer.wrap(scratch.atLeastBytes(storedBytes(bytes.length)));
            for (int at = 0; at < bytes.length; at += PAGE_BYTES) {
                int length = Math.min(PAGE_BYTES, bytes.length - at);
                stored.put(bytes, at, length).putInt(checksum(at, bytes, at, length));
            }
            out.write(stored.array(), 0, stored.position());
        } catch (IOException e) {
            evicted();
            throw e;
        }
    }

    /** Not for safety. Left to the kernel, gigabytes of cache are written at once, and every sync on the disk waits. */
    void writeOut() {
        try (var out = new RandomAccessFile(path().toFile(), "r")) {
            out.getFD().sync();
        } catch (IOException e) {
            LOG.debug("{} is gone, or its next read will find it damaged", path(), e);
        }
    }

    @Override
    public boolean copyTo(int from, byte[] target, int at, int length) {
        try (var scratch = new Scratch()) {
            return copyTo(from, target, at, length, scratch);
        }
    }

    private boolean copyTo(int from, byte[] target, int at, int length, Scratch scratch) {
        int start = from / PAGE_BYTES * PAGE_BYTES;
        int end = Math.min(range.length(), Math.ceilDiv(from + length, PAGE_BYTES) * PAGE_BYTES);
        byte[] read = scratch.atLeastBytes(storedBytes(end - start));
        try (var in = new RandomAccessFile(path().toFile(), "r")) {
            in.seek(storedBytes(start));
            in.readFully(read, 0, storedBytes(end - start));
        } catch (IOException _) {
            // Usually an eviction that overtook this read.
            return false;
        }
        for (int page = start, stored = 0; page < end; page += PAGE_BYTES, stored += STORED_PAGE_BYTES) {
            int size = Math.min(PAGE_BYTES, end - page);
            if (checksum(page, read, stored, size) != ByteBuffer.wrap(read).getInt(stored + size)) {
                LOG.warn(
                        "The cached file {} is damaged and will be fetched again. Unless the machine has crashed, check this disk.",
                        path());
                return false;
            }
            int first = Math.max(from, page);
            System.arraycopy(
                    read,
                    stored + first - page,
                    target,
                    at + first - from,
                    Math.min(from + length, page + size) - first);
        }
        return true;
    }

    @Override
    public long retainedBytes() {
        return range.length();
    }

    @Override
    public void evicted() {
        try {
            Files.deleteIfExists(path());
        } catch (IOException e) {
            LOG.warn("Cannot delete the cached file {}: {}", path(), e.toString());
        }
    }

    private Path path() {
        return directory.resolve(file + "-" + range.from() + "-" + range.length() + "-" + serial);
    }

    private static int storedBytes(int bytes) {
        return bytes + Integer.BYTES * Math.ceilDiv(bytes, PAGE_BYTES);
    }

    private int checksum(int place, byte[] bytes, int start, int length) {
        var crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(file.asLong())
                .putInt(range.from() + place)
                .flip());
        crc.update(bytes, start, length);
        return (int) crc.getValue();
    }
}
