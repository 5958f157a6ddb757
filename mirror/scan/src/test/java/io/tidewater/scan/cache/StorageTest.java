package io.tidewater.scan.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import io.tidewater.base.Environment;
import io.tidewater.testkit.MemoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorageTest {
    @Test
    void aDeletedFolderIsMadeAgain(@TempDir Path folder) throws IOException {
        Path cache = folder.resolve("cache");
        var storage = new Storage(new MemoryStore(), Environment.SYSTEM, 1 << 20, 1 << 20, cache);
        Files.delete(cache);

        Block block = storage.spill(HashCode.fromLong(0), 0, new byte[] {7});

        byte[] read = new byte[1];
        assertThat(storage.copy(block, 0, read, 0, 1)).isTrue();
        assertThat(read).containsExactly(7);
        assertThat(storage.diskProblem()).isEmpty();
    }

    @Test
    void aDisksProblemEndsWithItsCauseThoughNoReadComes(@TempDir Path folder) throws IOException {
        Path cache = folder.resolve("cache");
        var storage = new Storage(new MemoryStore(), Environment.SYSTEM, 1 << 20, 1 << 20, cache);
        Files.delete(cache);
        Files.createFile(cache);
        storage.spill(HashCode.fromLong(0), 0, new byte[1]);
        assertThat(storage.diskProblem()).isPresent();

        Files.delete(cache);

        assertThat(storage.diskProblem()).isEmpty();
        assertThat(cache).isEmptyDirectory();
    }
}
