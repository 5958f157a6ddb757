package io.tidewater.store.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.store.namespace.BlobId;
import io.tidewater.testkit.KnownBug;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTest {
    @Test
    @KnownBug(
            value = "A full store refuses the entry that apply must write before it may delete anything",
            failsWith = "Its disk is full")
    void aDiskWithMostOfItsReserveLeftTakesALogEntry(@TempDir Path folder) throws IOException {
        var disk = new Disk(folder, Files.getFileStore(folder).getUsableSpace() * 19 / 10);
        try (Disk.Draft entry = disk.draft(BlobId.FIRST, 100, sink -> sink.write(ByteBuffer.allocate(100)))) {
            assertThat(entry.file()).isNotEmptyFile();
        }
    }
}
