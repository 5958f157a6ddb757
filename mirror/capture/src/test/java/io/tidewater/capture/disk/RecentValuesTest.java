package io.tidewater.capture.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.SeededEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecentValuesTest {
    private static final byte[] KEY = {1};

    @Test
    void oldValuesAndThoseOfACrashLeaveTheDiskOncePublished(@TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("left"), "by a crash");
        var clock = new SeededEnvironment(1);
        var published = new AtomicLong();
        try (var recent = new RecentValues(clock, folder, 1 << 30, Duration.ofDays(30), published::get)) {
            recent.committed(1);
            assertThat(folder).isEmptyDirectory();

            recent.put(KEY, KEY);
            recent.committed(2);
            clock.sleep(Duration.ofDays(16));
            recent.committed(3);
            assertThat(recent.get(KEY)).isPresent();

            published.set(3);
            recent.committed(4);
            assertThat(folder).isEmptyDirectory();
            assertThat(recent.completeAfter()).isEqualTo(2);
        }
    }

    /** Each store has its own buffers in memory. */
    @Test
    void aLargeTransactionOpensFewStoresAndLeavesTheDiskOncePublished(@TempDir Path folder) {
        var published = new AtomicLong();
        try (var recent =
                new RecentValues(new SeededEnvironment(1), folder, 4000, Duration.ofDays(30), published::get)) {
            for (byte i = 0; i < 100; i++) {
                recent.put(new byte[] {i}, new byte[300]);
                recent.put(KEY, new byte[] {i});
            }
            recent.committed(1);
            assertThat(folder.toFile().list()).hasSizeLessThanOrEqualTo(5);
            assertThat(recent.get(KEY)).contains(new byte[] {99});
            for (byte i = 0; i < 100; i++) {
                assertThat(recent.get(new byte[] {i})).isPresent();
            }

            recent.put(KEY, KEY);
            recent.committed(2);
            published.set(2);
            recent.committed(3);
            assertThat(folder).isEmptyDirectory();
            assertThat(recent.completeAfter()).isEqualTo(2);
        }
    }
}
