package io.tidewater.scan.cache;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.SplittableRandom;

/** Deletes the old files of a disk cache, which may hold rows that have since left the bucket. Their readers fetch them again. */
public final class CacheExpiry {
    /** The bucket is clean after two thirds of {@code tables.purge_within} and the time that this work takes. */
    private static final int PARTS_OF_PURGE = 4;

    private CacheExpiry() {}

    /** Each file goes between half its time and all of it, so that a cache which filled at once does not empty at once. */
    public static void sweep(Path directory, Duration purgeWithin, Instant now) {
        long longest = purgeWithin.toMillis() / PARTS_OF_PURGE;
        for (File file : Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
            long life = longest - new SplittableRandom(file.getName().hashCode()).nextLong(longest / 2 + 1);
            if (now.toEpochMilli() - file.lastModified() > life) {
                DiskBlock.at(directory, file.getName()).ifPresent(DiskBlock::evicted);
            }
        }
    }
}
