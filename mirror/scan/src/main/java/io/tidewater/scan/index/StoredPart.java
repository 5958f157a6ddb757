package io.tidewater.scan.index;

import com.google.common.base.Suppliers;
import io.tidewater.scan.cache.CachedBytes;
import io.tidewater.scan.cache.Storage;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.page.Directory;
import io.tidewater.table.page.PageReader;
import io.tidewater.table.page.PartSource;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.Scratch;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One part of a run, as a node reads it: from the pages that it {@linkplain KeptPages keeps}, or else through its disk cache. */
final class StoredPart implements PartSource {
    /** @param former absent unless its pages are those of format 4 */
    private record Listing(Directory directory, @Nullable FormerPages former) {
        long retainedBytes() {
            return directory.retainedBytes() + (former == null ? 0 : former.retainedBytes());
        }
    }

    private static final Dictionaries NO_DICTIONARIES = new Dictionaries();

    private final DataFile file;
    private final boolean packed;
    private final Fetched<Listing> listing;
    private final @Nullable Fetched<Dictionaries> dictionaries;
    private final Supplier<CachedBytes> cached;
    private volatile @Nullable KeptPages kept;
    private volatile boolean hasCached;
    private volatile boolean released;

    StoredPart(Storage storage, DataFile file, boolean packed, @Nullable Fetched<Dictionaries> dictionaries) {
        this.file = file;
        this.packed = packed;
        this.dictionaries = dictionaries;
        listing = new Fetched<>(storage, IndexPages.directoryOf(file), this::list, Listing::retainedBytes);
        cached = Suppliers.memoize(() -> {
            hasCached = true;
            return CachedBytes.ofPages(storage, file);
        });
    }

    private Listing list(byte[] bytes) {
        if (packed) {
            return new Listing(new Directory(file.object(), bytes), null);
        }
        var former = new FormerPages(file, bytes);
        return new Listing(former.directory(), former);
    }

    DataFile file() {
        return file;
    }

    boolean isListed() {
        return kept != null || listing.isAtHand();
    }

    void listSoon() {
        if (!isListed()) {
            listing.getSoon();
        }
    }

    @Override
    public Directory directory() {
        KeptPages pages = kept;
        return pages != null ? pages.directory() : listing.get().directory;
    }

    @Override
    public Dictionaries dictionaries() {
        return dictionaries == null ? NO_DICTIONARIES : dictionaries.get();
    }

    boolean hasDictionariesAtHand() {
        return dictionaries == null || dictionaries.isAtHand();
    }

    void fetchDictionariesSoon() {
        if (dictionaries != null) {
            dictionaries.getSoon();
        }
    }

    @Nullable
    KeptPages kept() {
        return kept;
    }

    void keep(@Nullable KeptPages pages) {
        kept = pages;
    }

    /** The bytes that the node keeps. */
    ByteSet present() {
        KeptPages pages = kept;
        return pages == null ? ByteSet.NONE : pages.present();
    }

    CachedBytes cached() {
        return cached.get();
    }

    /** What reading these columns of a page needs. */
    List<ByteRange> ranges(int page, List<Column> columns) {
        FormerPages former = packed ? null : listing.get().former;
        return former != null ? former.ranges(page, columns) : directory().ranges(page, columns);
    }

    /** @param bytes of the part, if they are not to come from this node */
    void open(int page, List<Column> columns, @Nullable ByteSource bytes, PageReader reader) {
        FormerPages former = packed ? null : listing.get().former;
        if (former != null) {
            reader.open(former.repacked(page, columns, bytes == null ? cached() : bytes), 0);
        } else {
            reader.open(bytes == null ? this : new Passing(this, bytes), page);
        }
    }

    @Override
    public void read(int offset, int length, byte[] into) {
        if (!readKept(offset, length, into)) {
            copy(cached(), offset, length, into);
        }
    }

    private boolean readKept(int offset, int length, byte[] into) {
        KeptPages pages = kept;
        if (pages == null || !pages.present().holds(offset, offset + length)) {
            return false;
        } else if (pages.file().read(offset, length, into)) {
            return true;
        }
        fetchAgain(pages, offset, false);
        return false;
    }

    @Override
    public boolean distrust(int offset, int length) {
        if (hasCached) {
            cached().release();
        }
        KeptPages pages = kept;
        if (pages != null) {
            fetchAgain(pages, offset, true);
        }
        return true;
    }

    /** All of the page, since its reader would ask for one column after another. */
    private void fetchAgain(KeptPages pages, int offset, boolean isDamaged) {
        Directory directory = pages.directory();
        int page = directory.pageAt(offset);
        if (pages.forget(page, isDamaged)) {
            cached().readSoon(directory.offset(page), directory.length(page));
        }
    }

    /** Whether its run has been swept, so that nothing more should be kept of it. */
    boolean isReleased() {
        return released;
    }

    /** Drops what is cached. Its kept pages are their keeper's to drop. */
    void release() {
        released = true;
        listing.release();
        if (hasCached) {
            cached().release();
        }
    }

    private static void copy(ByteSource from, int offset, int length, byte[] into) {
        try (var scratch = new Scratch()) {
            System.arraycopy(from.read(offset, length, scratch), 0, into, 0, length);
        }
    }

    /** The part with bytes that live only as long as their reader. */
    private record Passing(StoredPart part, ByteSource bytes) implements PartSource {
        @Override
        public Directory directory() {
            return part.directory();
        }

        @Override
        public Dictionaries dictionaries() {
            return part.dictionaries();
        }

        @Override
        public void read(int offset, int length, byte[] into) {
            if (!part.readKept(offset, length, into)) {
                copy(bytes, offset, length, into);
            }
        }
    }
}
