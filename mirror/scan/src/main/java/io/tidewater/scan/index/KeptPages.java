package io.tidewater.scan.index;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.page.Directory;
import io.tidewater.table.parquet.ByteRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bytes of one part that a node keeps, each at its own offset. A file then says which those are, and last how many. Nothing is
 * synced: a page that a crash has lost fails its checksums, and is fetched again.
 */
final class KeptPages {
    private static final Logger LOG = LoggerFactory.getLogger(KeptPages.class);

    private final Directory directory;
    private final PageFile file;
    private volatile ByteSet present;
    private boolean hasWarned;

    /** It takes over the bytes that the file says it has. */
    KeptPages(Directory directory, PageFile file) {
        this.directory = directory;
        this.file = file;
        present = noted();
    }

    private ByteSet noted() {
        var head = ByteBuffer.allocate(Integer.BYTES);
        int length = file.read(lengthFor(directory), Integer.BYTES, head.array()) ? head.getInt() : 0;
        byte[] note = new byte[Math.clamp(length, 0, lengthFor(directory))];
        try {
            return length > 0 && file.read(lengthFor(directory) + Integer.BYTES, note.length, note)
                    ? ByteSet.readFrom(ByteInput.ofChecksummed(file.toString(), note))
                    : ByteSet.NONE;
        } catch (CorruptDataException _) {
            return ByteSet.NONE;
        }
    }

    /** That of all pages. */
    static int lengthFor(Directory directory) {
        return directory.offset(directory.pageCount());
    }

    Directory directory() {
        return directory;
    }

    PageFile file() {
        return file;
    }

    ByteSet present() {
        return present;
    }

    /** @param start the offset in the part of the array's first byte */
    void add(ByteSet some, byte[] bytes, int start) throws IOException {
        for (ByteRange range : some.ranges(Integer.MAX_VALUE)) {
            file.write(range.from(), bytes, range.from() - start, range.length());
        }
        synchronized (this) {
            present = present.with(some);
        }
    }

    /** Lets a later process find what has been added. */
    synchronized void note() throws IOException {
        var out = new ByteOutput();
        present.writeTo(out);
        byte[] note = out.toChecksummedBytes();
        file.end(
                lengthFor(directory),
                ByteBuffer.allocate(Integer.BYTES + note.length + Long.BYTES)
                        .putInt(note.length)
                        .put(note)
                        .putLong(present.bytes())
                        .array());
    }

    /** Drops a page. Returns whether it had any of it. */
    synchronized boolean forget(int page, boolean isDamaged) {
        boolean had = present.meets(directory.offset(page), directory.offset(page + 1));
        if (had && isDamaged && !hasWarned) {
            hasWarned = true;
            LOG.warn(
                    "A page in {} is damaged and will be fetched again. Unless the machine has crashed, check this disk.",
                    file);
        }
        present = present.without(ByteSet.of(directory.offset(page), directory.offset(page + 1)));
        return had;
    }
}
