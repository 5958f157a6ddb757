package io.tidewater.capture.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
