package io.tidewater.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderStampTest {
    @TempDir
    Path directory;

    @Test
    void aCopyIsOneUntilItIsRenewedAndAMovedFolderIsNone() throws IOException {
        stamp("node").renew();
        TestNodes.copyDisk(directory.resolve("node"), directory.resolve("copy"));
        Files.move(directory.resolve("node"), directory.resolve("moved"));

        assertThat(stamp("moved").isCopy()).isFalse();
        assertThat(stamp("copy").isCopy()).isTrue();
        stamp("copy").renew();
        assertThat(stamp("copy").isCopy()).isFalse();
    }

    private FolderStamp stamp(String folder) {
        return new FolderStamp(directory.resolve(folder), Environment.SYSTEM);
    }
}
