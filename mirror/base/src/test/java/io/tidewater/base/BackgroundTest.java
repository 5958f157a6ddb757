package io.tidewater.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class BackgroundTest {
    private final Executor newThreads = Background.orElse(task -> new Thread(task).start());

    @Test
    void whatLargeWorkStartsKeepsItsLowPriorityUnlessItIsForAll() {
        Supplier<Integer> ofTask = () -> CompletableFuture.supplyAsync(BackgroundTest::niceness, newThreads)
                .join();

        assertThat(inBackground(ofTask)).isEqualTo(Math.min(19, niceness() + 10));
        assertThat(inBackground(() -> Background.forAll(ofTask))).isEqualTo(niceness());
    }

    private static int inBackground(Supplier<Integer> work) {
        return CompletableFuture.supplyAsync(work, Background.THREADS).join();
    }

    private static int niceness() {
        try {
            String stat = Files.readString(Path.of("/proc/thread-self/stat"));
            return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
