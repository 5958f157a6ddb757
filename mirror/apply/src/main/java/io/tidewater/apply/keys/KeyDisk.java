package io.tidewater.apply.keys;

import com.github.luben.zstd.Zstd;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.Extent;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keys on an apply node's own disk: for each stored file or key run, some numbered pieces. It starts empty, and whatever
 * it lacks or cannot read comes from the store. Any thread may read, and one at a time may write.
 */
public final class KeyDisk {
    /** Holds nothing. */
    public static final KeyDisk NONE = new KeyDisk(Path.of(""), 0);

    private static final Logger LOG = LoggerFactory.getLogger(KeyDisk.class);
    private static final int FASTEST = 1;

    /** What the pieces are of: the keys or another column of a file at an offset of an object, or the object of a key run. */
    record Owner(String object, long offset, OptionalInt columnId) {
        static Owner of(DataFile file) {
            return new Owner(file.object(), file.offset(), OptionalInt.empty());
        }

        static Owner of(DataFile file, Column column) {
            return new Owner(file.object(), file.offset(), OptionalInt.of(column.id()));
        }

        static Owner ofKeyRun(Extent within) {
            return new Owner(within.object(), 0, OptionalInt.empty());
        }
    }

    /** @param starts where each piece starts in the local file, and then where the last ends */
    private record Shelf(Path path, long[] numbers, int[] starts) {
        int bytes() {
            return starts[numbers.length];
        }
    }

    private final Path folder;
    private final long capacityBytes;
    private final Map<Owner, Shelf> shelves = new ConcurrentHashMap<>();
    private final AtomicLong written = new AtomicLong();

    private KeyDisk(Path folder, long capacityBytes) {
        this.folder = folder;
        this.capacityBytes = capacityBytes;
    }

    /** Empties the folder. Without a capacity it takes half of the free space. */
    public static KeyDisk in(Path folder, OptionalLong capacityBytes) {
        try {
            Files.createDirectories(folder);
            MoreFiles.deleteDirectoryContents(folder, RecursiveDeleteOption.ALLOW_INSECURE);
            return new KeyDisk(
                    folder, capacityBytes.orElse(Files.getFileStore(folder).getUsableSpace() / 2));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot prepare the folder " + folder, e);
        }
    }

    public long usedBytes() {
        return shelves.values().stream().mapToLong(Shelf::bytes).sum();
    }

    boolean hasRoom() {
        return usedBytes() < capacityBytes;
    }

    boolean has(Owner owner) {
        return shelves.containsKey(owner);
    }

    Optional<byte[]> read(Owner owner, long number) {
        Shelf shelf = shelves.get(owner);
        if (shelf == null) {
            return Optional.empty();
        }
        int index = Arrays.binarySearch(shelf.numbers, number);
        byte[] piece = new byte[shelf.starts[index + 1] - shelf.starts[index]];
        try (var file = new RandomAccessFile(shelf.path.toFile(), "r")) {
            file.seek(shelf.starts[index]);
            file.readFully(piece);
            ByteInput.ofChecksummed("A piece of " + shelf.path, piece);
            return Optional.of(Zstd.decompress(Arrays.copyOf(piece, piece.length - Integer.BYTES)));
        } catch (IOException | CorruptDataException e) {
            LOG.debug("Keys on disk cannot be read, and will be fetched again", e);
            remove(owner);
            return Optional.empty();
        }
    }

    /** The pieces are read one at a time, and their numbers must rise. */
    void write(Owner owner, long[] numbers, Iterator<byte[]> pieces) {
        var shelf = new Shelf(
                folder.resolve(Long.toString(written.incrementAndGet())), numbers, new int[numbers.length + 1]);
        var all = new ByteOutput();
        for (int i = 0; i < numbers.length; i++) {
            var piece = new ByteOutput();
            piece.write(Zstd.compress(pieces.next(), FASTEST));
            all.write(piece.toChecksummedBytes());
            shelf.starts[i + 1] = all.size();
        }
        try {
            Files.write(shelf.path, all.toByteArray());
        } catch (IOException e) {
            delete(shelf);
            throw new UncheckedIOException("Cannot write to " + folder, e);
        }
        shelves.put(owner, shelf);
    }

    void retain(Set<Owner> wanted) {
        List.copyOf(Sets.difference(shelves.keySet(), wanted)).forEach(this::remove);
    }

    private void remove(Owner owner) {
        Optional.ofNullable(shelves.remove(owner)).ifPresent(KeyDisk::delete);
    }

    private static void delete(Shelf shelf) {
        try {
            Files.deleteIfExists(shelf.path);
        } catch (IOException e) {
            LOG.debug("{} stays until the next start", shelf.path, e);
        }
    }
}
