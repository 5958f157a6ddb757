package io.tidewater.scan.index;

import io.tidewater.scan.cache.Storage;
import io.tidewater.table.page.Directory;
import io.tidewater.table.parquet.ByteRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All {@link KeptPages} of a node, and the room that its two caches give up for them. */
final class PageShelf {
    /** A part this small is not worth a file. */
    private static final int MOST_BYTES_IN_MEMORY = 128 << 10;

    private static final int MEMORY_SHARE = 4;
    private static final int MOST_COPIED_BYTES = 256 << 10;
    /** Each stays open. */
    private static final int MOST_FILES = 8192;

    private final Storage storage;
    private final @Nullable PageFolder folder;
    private final Set<StoredPart> parts = new LinkedHashSet<>();
    private int files;
    private long memoryBytes;
    private long lentMemory;
    private long lentDisk;
    private boolean gathered;
    private boolean closed;

    PageShelf(Storage storage) {
        this.storage = storage;
        folder = storage.pageFolder()
                .map(path -> new PageFolder(path, storage.environment().random().nextLong()))
                .orElse(null);
    }

    /** Those of the parts for which an earlier process has left a file. */
    synchronized List<StoredPart> left(List<StoredPart> current) {
        if (!gather() || folder == null) {
            return List.of();
        }
        return current.stream().filter(part -> folder.hasLeft(part.file())).toList();
    }

    /** Deletes the files of an earlier process that have not been opened. */
    synchronized void deleteLeft() {
        if (folder != null && !closed) {
            folder.deleteLeft();
        }
    }

    /** Returns whether any file is left. */
    private boolean gather() {
        if (!gathered && folder != null) {
            folder.gather();
        }
        gathered = true;
        return folder != null && folder.hasLeftAny();
    }

    synchronized List<StoredPart> parts() {
        return new ArrayList<>(parts);
    }

    synchronized long bytes() {
        long bytes = 0;
        for (StoredPart part : parts) {
            KeptPages kept = part.kept();
            bytes += kept == null ? 0 : kept.present().bytes();
        }
        return bytes;
    }

    /** The part's pages, with room for more. Null if there is none for another part. */
    synchronized @Nullable KeptPages open(StoredPart part, Directory directory) throws IOException {
        if (part.kept() == null && !closed && !part.isReleased()) {
            PageFile file = newFile(part, directory);
            if (file != null) {
                place(part, new KeptPages(directory, file));
            }
        }
        return part.kept();
    }

    private @Nullable PageFile newFile(StoredPart part, Directory directory) throws IOException {
        int length = KeptPages.lengthFor(directory);
        var _ = gather();
        if (folder == null) {
            return new PageFile.InMemory(new byte[length]);
        }
        if (length <= MOST_BYTES_IN_MEMORY
                && memoryBytes + length <= storage.memory().capacityBytes() / MEMORY_SHARE) {
            return new PageFile.InMemory(new byte[length]);
        }
        return files < MOST_FILES ? folder.open(part.file(), directory) : null;
    }

    /** Keeps only some of a part's bytes. They move to a new file, since Java cannot punch holes into one. */
    void trim(StoredPart part, ByteSet stays) throws IOException {
        KeptPages old = part.kept();
        if (old == null) {
            return;
        }
        Directory directory = old.directory();
        KeptPages trimmed = null;
        try {
            for (ByteRange range : old.present().within(stays).ranges(MOST_COPIED_BYTES)) {
                byte[] bytes = new byte[range.length()];
                if (old.file().read(range.from(), bytes.length, bytes)) {
                    trimmed = trimmed != null ? trimmed : another(part, directory);
                    trimmed.add(ByteSet.of(range.from(), range.to()), bytes, range.from());
                }
            }
            if (trimmed != null) {
                trimmed.note();
            }
        } finally {
            replace(part, old, trimmed);
        }
    }

    private KeptPages another(StoredPart part, Directory directory) throws IOException {
        int length = KeptPages.lengthFor(directory);
        return new KeptPages(
                directory,
                folder == null ? new PageFile.InMemory(new byte[length]) : folder.open(part.file(), directory));
    }

    private synchronized void replace(StoredPart part, KeptPages old, @Nullable KeptPages next) {
        if (old.equals(part.kept())) {
            place(part, next);
            old.file().delete();
        } else if (next != null) {
            next.file().delete();
        }
    }

    synchronized void drop(StoredPart part) {
        KeptPages kept = part.kept();
        if (kept != null) {
            replace(part, kept, null);
        }
    }

    /** The files stay. */
    synchronized void close() {
        closed = true;
        for (StoredPart part : parts()) {
            KeptPages kept = part.kept();
            place(part, null);
            if (kept != null) {
                kept.file().close();
            }
        }
        settle();
    }

    private void place(StoredPart part, @Nullable KeptPages next) {
        count(part.kept(), -1);
        count(next, 1);
        part.keep(next);
        var _ = next == null ? parts.remove(part) : parts.add(part);
    }

    private void count(@Nullable KeptPages kept, int sign) {
        if (kept != null && kept.file() instanceof PageFile.InMemory(byte[] bytes)) {
            memoryBytes += folder == null ? 0 : (long) sign * bytes.length;
        } else if (kept != null) {
            files += sign;
        }
    }

    /** Has the caches make do with what it leaves them. */
    synchronized void settle() {
        long disk = bytes();
        storage.disk().lend(disk - lentDisk);
        storage.memory().lend(memoryBytes - lentMemory);
        lentDisk = disk;
        lentMemory = memoryBytes;
    }
}
