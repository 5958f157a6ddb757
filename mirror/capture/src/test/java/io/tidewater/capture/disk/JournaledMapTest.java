package io.tidewater.capture.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.testkit.SeededEnvironment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JournaledMapTest {
    private static final int KEYS = 20;
    private static final byte[] JOURNAL = {-1, 1};
    private static final byte[] JOURNAL_END = {-1, 2};

    /** Each run ends with unpublished commits, and perhaps with an entry whose fate it never learns. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void eachResumeFindsTheMapOfThePublishedCommit(int seed, @TempDir Path folder) {
        var random = new Random(seed);
        Optional<JournaledMap.Point> published = Optional.empty();
        Map<Integer, Integer> atPublished = Map.of();
        for (long run = 1; run <= 12; run++) {
            try (var map = new JournaledMap(Environment.SYSTEM, folder, run, published)) {
                map.recover();
                assertThat(contents(map)).isEqualTo(atPublished);
                Map<Integer, Integer> model = new HashMap<>(atPublished);
                long position = published.map(JournaledMap.Point::position).orElse(0L);
                for (int step = random.nextInt(60); step > 0; step--) {
                    int key = random.nextInt(KEYS);
                    Integer value = random.nextInt(3) == 0 ? null : random.nextInt();
                    map.change(Ints.toByteArray(key), bytes(model.get(key)), bytes(value));
                    model.compute(key, (_, _) -> value);
                    if (random.nextInt(3) == 0) {
                        var point = new JournaledMap.Point(run, ++position);
                        map.committed(position);
                        if (random.nextInt(4) == 0) {
                            map.publishing(point);
                            if (random.nextBoolean()) {
                                published = Optional.of(point);
                                atPublished = Map.copyOf(model);
                            }
                        }
                    }
                }
            }
        }
    }

    /** The first is another node's commit, and the second one that a power cut took from the disk. */
    @ParameterizedTest
    @CsvSource({"7, 10", "1, 11"})
    void itStartsEmptyAtACommitThatItDidNotPass(long run, long position, @TempDir Path folder) {
        try (var map = new JournaledMap(Environment.SYSTEM, folder, 1, Optional.empty())) {
            map.recover();
            map.change(Ints.toByteArray(0), null, Ints.toByteArray(0));
            map.committed(10);
            map.publishing(new JournaledMap.Point(1, 10));
        }
        try (var map =
                new JournaledMap(Environment.SYSTEM, folder, 2, Optional.of(new JournaledMap.Point(run, position)))) {
            map.recover();
            assertThat(contents(map)).isEmpty();
        }
    }

    /** RocksDB's cost for ranges that overlap is quadratic. An entry planted in a trimmed range shows a second deletion. */
    @Test
    void aRunTrimsEachPartOfTheJournalOnce(@TempDir Path folder) {
        var clock = new SeededEnvironment(1) {
            private long nanos;

            @Override
            public long nanoTime() {
                return nanos += Duration.ofMinutes(1).toNanos();
            }
        };
        byte[] planted = ByteBuffer.allocate(10).put(JOURNAL).putLong(5).array();
        try (var map = new JournaledMap(clock, folder, 1, Optional.empty())) {
            map.recover();
            changeAndPublish(map, 1, 10);
            map.restore(planted, new byte[0]);
            map.published(new JournaledMap.Point(1, 10));
            map.published(new JournaledMap.Point(1, 3));
            changeAndPublish(map, 1, 20);

            assertThat(map.get(planted)).isPresent();
            assertThat(map.firstKey(Arrays.copyOf(planted, 11), JOURNAL_END)).isEmpty();
        }
        try (var map = new JournaledMap(clock, folder, 2, Optional.of(new JournaledMap.Point(1, 20)))) {
            map.recover();
            changeAndPublish(map, 2, 30);

            assertThat(map.firstKey(JOURNAL, JOURNAL_END)).isEmpty();
        }
    }

    /** As for a table that is truncated again and again. Each range in the buffer makes later reads slower. */
    @Test
    void deletedRangesDoNotPileUpInTheWriteBuffer(@TempDir Path folder) {
        try (var store = LocalStore.lasting(folder)) {
            long buffered = store.use((map, writes) -> {
                for (int i = 0; i < 2500; i++) {
                    map.deleteRange(writes, Ints.toByteArray(1), Ints.toByteArray(2));
                }
                return map.getLongProperty("rocksdb.num-entries-active-mem-table");
            });
            assertThat(buffered).isLessThanOrEqualTo(1000);
        }
    }

    private static void changeAndPublish(JournaledMap map, long run, int position) {
        var point = new JournaledMap.Point(run, position);
        map.change(Ints.toByteArray(position), null, new byte[0]);
        map.committed(position);
        map.publishing(point);
        map.published(point);
    }

    @Test
    void aMapOfAnEarlierVersionIsKept(@TempDir Path folder) {
        try (var store = LocalStore.lasting(folder)) {
            store.use((map, writes) -> {
                map.put(writes, Ints.toByteArray(0), Ints.toByteArray(0));
                map.put(writes, new byte[] {-1, 0}, "{\"reached\": {\"run\": 1, \"position\": 10}}".getBytes(UTF_8));
                return map;
            });
        }
        try (var map = new JournaledMap(Environment.SYSTEM, folder, 2, Optional.of(new JournaledMap.Point(1, 10)))) {
            map.recover();
            assertThat(contents(map)).isEqualTo(Map.of(0, 0));
        }
    }

    /** RocksDB takes a cut manifest for the end of a crash, and so forgets a file but not the writes that followed it. */
    @Test
    void noCutOfItsManifestLeavesItWithSomeOfItsChanges(@TempDir Path folder) throws IOException {
        Path whole = folder.resolve("whole");
        Optional<JournaledMap.Point> published = Optional.empty();
        for (int run = 1; run <= 3; run++) {
            try (var map = new JournaledMap(Environment.SYSTEM, whole, run, published)) {
                map.recover();
                map.change(Ints.toByteArray(run), null, Ints.toByteArray(run));
                map.committed(run);
                published = Optional.of(new JournaledMap.Point(run, run));
                map.publishing(published.get());
            }
        }
        String manifest = Files.readString(whole.resolve("CURRENT")).strip();
        byte[] bytes = Files.readAllBytes(whole.resolve(manifest));

        Set<Map<Integer, Integer>> found = new HashSet<>();
        for (int length = bytes.length; length > 0; length -= 25) {
            Path cut = Files.createDirectory(folder.resolve("cut-" + length));
            for (Path file : MoreFiles.listFiles(whole)) {
                Files.copy(file, cut.resolve(file.getFileName()));
            }
            Files.write(cut.resolve(manifest), Arrays.copyOf(bytes, length));
            try (var map = new JournaledMap(Environment.SYSTEM, cut, 4, published)) {
                map.recover();
                found.add(contents(map));
            } catch (UserError _) {
                assertThat(cut).doesNotExist();
            }
        }

        assertThat(found).containsExactlyInAnyOrder(Map.of(1, 1, 2, 2, 3, 3), Map.of());
    }

    @Test
    void aFolderWithoutItsManifestIsDeleted(@TempDir Path parent) throws IOException {
        Path folder = Files.createDirectory(parent.resolve("map"));
        Files.writeString(folder.resolve("CURRENT"), "MANIFEST-000005\n");

        try (var map = new JournaledMap(Environment.SYSTEM, folder, 1, Optional.empty())) {
            assertThatThrownBy(map::recover).hasMessageContaining("MANIFEST-000005");
        }

        assertThat(folder).doesNotExist();
    }

    private static byte[] bytes(Integer value) {
        return value == null ? null : Ints.toByteArray(value);
    }

    private static Map<Integer, Integer> contents(JournaledMap map) {
        Map<Integer, Integer> contents = new HashMap<>();
        IntStream.range(0, KEYS)
                .forEach(key -> map.get(Ints.toByteArray(key))
                        .ifPresent(value -> contents.put(key, Ints.fromByteArray(value))));
        return contents;
    }
}
