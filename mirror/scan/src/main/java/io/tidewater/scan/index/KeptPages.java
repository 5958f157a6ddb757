package io.tidewater.scan.index;

import io.tidewater.table.page.Directory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pages of one part that a node keeps, each at its own offset, then a bit for each that says so, and last their
 * bytes in all. Nothing is synced: a page that a crash has lost fails its checksums, and is fetched again.
 */
final class KeptPages {
    private static final Logger LOG = LoggerFactory.getLogger(KeptPages.class);

    private final Directory directory;
    private final PageFile file;
    private final AtomicLongArray present;
    private volatile long bytes;
    private boolean hasWarned;

    /** It takes over the pages that the file says it has. */
    KeptPages(Directory directory, PageFile file) {
        this.directory = directory;
        this.file = file;
        present = new AtomicLongArray(wordsFor(directory));
        byte[] marks = new byte[Long.BYTES * present.length()];
        if (file.read(end(), marks.length, marks)) {
            var words = ByteBuffer.wrap(marks).asLongBuffer();
            mark(0, directory.pageCount(), page -> (words.get(page >>> 6) >>> page & 1) != 0);
        }
    }

    /** The length of a file that has all pages. */
    static int lengthFor(Directory directory) {
        return directory.offset(directory.pageCount()) + Long.BYTES * (wordsFor(directory) + 1);
    }

    private static int wordsFor(Directory directory) {
        return Math.ceilDiv(directory.pageCount(), Long.SIZE);
    }

    Directory directory() {
        return directory;
    }

    PageFile file() {
        return file;
    }

    /** Those of its pages. */
    long bytes() {
        return bytes;
    }

    boolean has(int page) {
        return (present.get(page >>> 6) >>> page & 1) != 0;
    }

    /** Copies a range of one page to the start of an array, or returns false if it cannot. */
    boolean read(int offset, int length, byte[] into) {
        int page = directory.pageAt(offset);
        if (!has(page)) {
            return false;
        }
        if (file.read(offset, length, into)) {
            return true;
        }
        drop(page);
        return false;
    }

    /** Adds the pages from one up to another, whose bytes begin at a place of the array. */
    void add(int first, int end, byte[] pages, int at) throws IOException {
        file.write(directory.offset(first), pages, at, directory.offset(end) - directory.offset(first));
        mark(first, end, _ -> true);
    }

    /** Lets a later process find the pages that have been added. */
    synchronized void note() throws IOException {
        var marks = ByteBuffer.allocate(Long.BYTES * (present.length() + 1));
        for (int word = 0; word < present.length(); word++) {
            marks.putLong(present.get(word));
        }
        file.write(end(), marks.putLong(bytes).array(), 0, marks.capacity());
    }

    /** For the page at an offset, if its bytes are not what they should be. */
    synchronized void forget(int offset) {
        int page = directory.pageAt(offset);
        if (has(page) && !hasWarned) {
            hasWarned = true;
            LOG.warn(
                    "A page in {} is damaged and will be fetched again. Unless the machine has crashed, check this disk.",
                    file);
        }
        drop(page);
    }

    private synchronized void drop(int page) {
        if (has(page)) {
            present.set(page >>> 6, present.get(page >>> 6) & ~(1L << page));
            bytes -= directory.length(page);
        }
    }

    private synchronized void mark(int first, int end, IntPredicate isPresent) {
        long added = 0;
        for (int page = first; page < end; page++) {
            if (!has(page) && isPresent.test(page)) {
                present.set(page >>> 6, present.get(page >>> 6) | 1L << page);
                added += directory.length(page);
            }
        }
        bytes += added;
    }

    private int end() {
        return directory.offset(directory.pageCount());
    }
}
