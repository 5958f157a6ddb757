package io.tidewater.scan.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.tidewater.table.key.Key;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CachedBytesTest {
    private static final int MB = 1 << 20;

    @TempDir
    Path directory;

    private final MemoryStore store = new MemoryStore();
    private final SeededEnvironment environment = new SeededEnvironment(1);
    private Runnable keepDiskCache = () -> {};

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void readsGiveTheStoredBytesThroughEvictionRestartsAndDamage(long seed) throws IOException {
        var random = new Random(seed * 7919);
        DataFile file = stored("file", random.nextInt(1, seed % 2 == 0 ? 4 * MB : MB), random);
        byte[] truth = store.get("file").orElseThrow();
        FileBytes bytes = new CachedBytes(restart(2 * MB), file);
        for (int step = 0; step < 200; step++) {
            int from = random.nextInt(file.length());
            int length = 1 + random.nextInt(Math.min(file.length() - from, 1 << random.nextInt(8, 22)));
            switch (random.nextInt(12)) {
                case 0 -> bytes = new CachedBytes(restart(random.nextInt(3 * MB)), file);
                case 1 -> damage(random);
                case 2 -> bytes.readAhead(from, length);
                case 3 -> bytes = bytes.passing(List.of(new ByteRange(from, file.length())));
                default -> {}
            }
            assertThat(Arrays.equals(bytes.read(from, length), 0, length, truth, from, from + length))
                    .as("step %d", step)
                    .isTrue();
        }
    }

    @Test
    void aMissFetchesOnlyWhatIsMissingAndARestartedNodeNothing() {
        DataFile file = stored("file", 3 * MB, new Random(1));
        Storage first = restart(8 * MB);
        var bytes = new CachedBytes(first, file);
        bytes.read(100_000, 50_000);
        bytes.read(50_000, 2 * MB);
        assertThat(first.bytesFetched()).isEqualTo(2 * MB);

        Storage second = restart(8 * MB);
        new CachedBytes(second, file).read(60_000, MB);

        assertThat(second.bytesFetched()).isZero();
        assertThat(second.disk().usedBytes()).isEqualTo(first.disk().usedBytes());
    }

    @Test
    void blocksLeaveTheDiskWellWithinThePurgeTimeAndAreFetchedAgain() {
        Storage storage = restart(8 * MB);
        var bytes = new CachedBytes(storage, stored("file", 3 * MB, new Random(1)));
        byte[] truth = bytes.read(0, 3 * MB);
        Duration purge = Duration.ofDays(30);

        CacheExpiry.sweep(directory, purge, Instant.now().plus(Duration.ofDays(3)));
        bytes.read(0, 3 * MB);
        assertThat(storage.bytesFetched()).isEqualTo(3 * MB);

        CacheExpiry.sweep(directory, purge, Instant.now().plus(Duration.ofDays(8)));
        assertThat(directory).isDirectoryNotContaining(file -> file.toFile().length() >= MB);
        assertThat(bytes.read(0, 3 * MB)).isEqualTo(truth);
    }

    @Test
    void anotherFileUnderTheSameNameIsNotTakenFromTheDisk() {
        new CachedBytes(restart(8 * MB), stored("file", MB, new Random(1))).read(0, 1);
        store.delete("file");
        DataFile other = stored("file", MB - 1, new Random(2));

        assertThat(new CachedBytes(restart(8 * MB), other).read(0, MB - 1))
                .isEqualTo(store.get("file").orElseThrow());
    }

    @Test
    void blocksWrittenSinceTheirProvenanceWasNotedAreNotTakenFromTheDisk() {
        DataFile file = stored("file", 3 * MB, new Random(1));
        var bytes = new CachedBytes(restart(8 * MB), file);
        bytes.read(0, MB);
        keepDiskCache.run();
        bytes.read(MB, MB);
        keepDiskCache = () -> {};

        Storage afterCrash = restart(8 * MB);
        new CachedBytes(afterCrash, file).read(0, 2 * MB);

        assertThat(afterCrash.bytesFetched()).isEqualTo(MB);
    }

    @Test
    void historyCannotEvictARecentFileUntilThatHasAged() {
        Storage storage = restart(8 * MB);
        var isRecent = new AtomicBoolean(true);
        var recent = new CachedBytes(storage, stored("recent", 3 * MB, new Random(1)), isRecent::get);
        var old = new CachedBytes(storage, stored("old", 12 * MB, new Random(2)));
        recent.read(0, 3 * MB);

        old.blockLoads().forEach(Runnable::run);
        assertThat(recent.holds(0, 3 * MB)).isTrue();

        isRecent.set(false);
        for (int pass = 0; pass < 3; pass++) {
            old.blockLoads().forEach(Runnable::run);
        }
        assertThat(recent.holds(0, 1)).isFalse();
    }

    private Storage restart(long diskBytes) {
        keepDiskCache.run();
        var storage = new Storage(store, environment, MB, diskBytes, directory);
        keepDiskCache = storage.beginHistory(List.of(), List::of);
        return storage;
    }

    private DataFile stored(String name, int size, Random random) {
        byte[] bytes = new byte[size];
        random.nextBytes(bytes);
        store.create(name, bytes);
        var key = new Key(new byte[1]);
        return new DataFile(name, 0, size, true, 0, 1, 1, 1, new KeyRange(key, key), List.of());
    }

    /** Changes a byte of a cached file, cuts it short, or gives it another's contents. */
    private void damage(Random random) throws IOException {
        List<Path> files = MoreFiles.listFiles(directory).stream().sorted().toList();
        if (!files.isEmpty()) {
            Path victim = files.get(random.nextInt(files.size()));
            byte[] bytes = Files.readAllBytes(victim);
            switch (random.nextInt(3)) {
                case 0 -> bytes[random.nextInt(bytes.length)] ^= 1;
                case 1 -> bytes = Arrays.copyOf(bytes, 1 + random.nextInt(bytes.length));
                default -> bytes = Files.readAllBytes(files.getFirst());
            }
            Files.write(victim, bytes);
        }
    }
}
