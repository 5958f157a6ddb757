package io.tidewater.query.table;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/** A store whose keys under {@link #PREFIX} are files of this node, so that scans read temporary tables like any other. */
public final class LocalFiles implements ObjectStore {
    public static final String PREFIX = "temporary/";

    private final ObjectStore bucket;
    private final Path folder;

    /** Empties the folder, since its sessions have ended. */
    public LocalFiles(ObjectStore bucket, Path folder) {
        this.bucket = bucket;
        this.folder = folder;
        try {
            if (Files.exists(folder)) {
                MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path fileOf(String key) {
        return folder.resolve(key.substring(PREFIX.length()));
    }

    @Override
    public CreateResult create(String key, byte[] bytes) {
        if (!key.startsWith(PREFIX)) {
            return bucket.create(key, bytes);
        }
        try {
            Files.createDirectories(folder);
            Files.write(fileOf(key), bytes);
            return new CreateResult.Created();
        } catch (IOException e) {
            delete(key);
            throw new PgException(SqlState.DISK_FULL, "cannot write a temporary table's file: " + e.getMessage(), e);
        }
    }

    @Override
    public Optional<byte[]> get(String key) {
        return bucket.get(key);
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length) {
        return key.startsWith(PREFIX) ? get(key, offset, length, byte[]::new) : bucket.get(key, offset, length);
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length, IntFunction<byte[]> arrays) {
        if (!key.startsWith(PREFIX)) {
            return bucket.get(key, offset, length, arrays);
        }
        try (var file = new RandomAccessFile(fileOf(key).toFile(), "r")) {
            byte[] bytes = arrays.apply(length);
            file.seek(offset);
            file.readFully(bytes, 0, length);
            return Optional.of(bytes);
        } catch (FileNotFoundException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new StoreException("A temporary table's file cannot be read: " + e.getMessage(), e, true);
        }
    }

    @Override
    public List<ObjectInfo> list(String prefix, String after, int limit) {
        return bucket.list(prefix, after, limit);
    }

    @Override
    public void delete(String key) {
        if (key.startsWith(PREFIX)) {
            var _ = fileOf(key).toFile().delete(); // The next start deletes what this cannot.
        } else {
            bucket.delete(key);
        }
    }
}
