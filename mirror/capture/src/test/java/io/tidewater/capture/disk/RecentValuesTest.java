package io.tidewater.capture.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.SeededEnvironment;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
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

    @Test
    @KnownBug(
            value = "A new copy of everything keeps all rows of updated tables on capture's disk",
            failsWith = "bytes on disk")
    void writesThatAwaitTheirCommitStayWithinTheRoom(@TempDir Path folder) throws IOException {
        long room = 4 << 20;
        try (var recent = new RecentValues(new SeededEnvironment(1), folder, room, Duration.ofDays(30), () -> 0)) {
            for (int i = 0; i < 270; i++) { // More than the buffers hold.
                recent.put(Ints.toByteArray(i), new byte[1 << 20]);
            }
            try (Stream<Path> stores = Files.list(folder)) {
                long bytes = stores.flatMap(
                                store -> Stream.of(requireNonNull(store.toFile().listFiles())))
                        .mapToLong(File::length)
                        .sum();
                assertThat(bytes).as("bytes on disk").isLessThan(2 * room);
            }
        }
    }
}
