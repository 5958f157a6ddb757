package io.tidewater.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnCoresTest {
    @Test
    void idleCoresThatTheNodeMayNotUseDoNotCount(@TempDir Path proc) throws IOException {
        Files.writeString(
                Files.createDirectory(proc.resolve("self")).resolve("status"),
                "Name:\tjava\nCpus_allowed_list:\t0,2-3\n");
        String stat = """
                cpu  0 0 0 0 0 0 0 0 0 0
                cpu0 %1$d 0 0 50 0 0 0 0 0 0
                cpu1 0 0 0 %1$d 0 0 0 0 0 0
                cpu2 0 0 %1$d 50 0 0 0 0 0 0
                cpu3 0 0 0 %2$d 0 0 0 %3$d 0 0
                cpu4 0 0 0 %1$d 0 0 0 0 0 0
                """;
        var cores = new OwnCores(proc);
        Files.writeString(proc.resolve("stat"), stat.formatted(10, 0, 0));
        var _ = cores.load();

        Files.writeString(proc.resolve("stat"), stat.formatted(110, 15, 85));

        assertThat(cores.load()).isCloseTo(0.95, within(1e-9));
    }

    @Test
    void thisMachinesFilesCanBeRead() {
        assertThat(new OwnCores(Path.of("/proc")).load()).isBetween(0.0, 1.0);
    }
}
