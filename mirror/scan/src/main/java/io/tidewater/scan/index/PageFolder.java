package io.tidewater.scan.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.tidewater.scan.cache.Storage;
import io.tidewater.table.page.Directory;
import io.tidewater.table.parquet.DataFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of {@link KeptPages}, which outlive the process. Another mirror, or a restored bucket, gives the same names to other
 * objects. So a file's name has its part's name, the fingerprint of that part's bytes, and a number that tells it from other copies.
 */
public final class PageFolder {
    private static final Logger LOG = LoggerFactory.getLogger(PageFolder.class);

    private final Path folder;
    /** What an earlier process has left, by the name of its part. */
    private final Map<String, Path> left = new HashMap<>();

    private long created;

    PageFolder(Path folder, long firstNumber) {
        this.folder = folder;
        created = firstNumber;
    }

    /** The room that a file of a node's cache takes. One of pages has holes, and so says itself. */
    public static long bytesTakenBy(Path file) {
        long length = file.toFile().length();
        if (!Storage.PAGE_FOLDER.equals(file.toFile().getParentFile().getName()) || length < Long.BYTES) {
            return length;
        }
        try (var in = new RandomAccessFile(file.toFile(), "r")) {
            in.seek(length - Long.BYTES);
            long said = in.readLong();
            return said >= 0 && said <= length ? said : 0;
        } catch (IOException _) {
            return 0;
        }
    }

    /** To be called once, before any file is created. */
    synchronized void gather() {
        try {
            for (Path path : Files.isDirectory(folder) ? MoreFiles.listFiles(folder) : List.<Path>of()) {
                if (!path.endsWith(IndexUses.FILE)) {
                    Optional.ofNullable(left.put(path.getFileName().toString().split("-", 2)[0], path))
                            .ifPresent(PageFolder::delete);
                }
            }
        } catch (IOException e) {
            LOG.debug("The pages in {} will be fetched again", folder, e);
        }
    }

    synchronized boolean hasLeftAny() {
        return !left.isEmpty();
    }

    synchronized boolean hasLeft(DataFile part) {
        return left.containsKey(nameOf(part));
    }

    synchronized void deleteLeft() {
        left.values().forEach(PageFolder::delete);
        left.clear();
    }

    /** The file that was left for these very bytes, or else a new one. */
    synchronized PageFile open(DataFile part, Directory directory) throws IOException {
        String start = "%s-%016x-".formatted(nameOf(part), directory.fingerprint());
        Path old = left.isEmpty() ? null : left.remove(nameOf(part));
        if (old != null && old.getFileName().toString().startsWith(start)) {
            return new PageFile.OnDisk(old);
        }
        Optional.ofNullable(old).ifPresent(PageFolder::delete);
        // The cache's folder may be deleted at any time. A missing parent of that is a missing disk.
        var _ = folder.toFile().getParentFile().mkdir();
        var _ = folder.toFile().mkdir();
        return new PageFile.OnDisk(folder.resolve(start + Long.toHexString(created++)));
    }

    static void delete(Path path) {
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            LOG.warn("Cannot delete the cached file {}: {}", path, e.toString());
        }
    }

    private static String nameOf(DataFile part) {
        return Hashing.murmur3_128()
                .hashString(part.object() + "@" + part.offset(), UTF_8)
                .toString();
    }
}
