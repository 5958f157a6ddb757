package io.tidewater.apply;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Comparators;
import io.tidewater.base.Environment;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;

/** Keeps objects out of the heap that a benchmark measures, and answers with S3's median delays once told to. */
final class DiskStore implements ObjectStore {
    private record Stored(Path file, int size) {}

    final LongAdder requests = new LongAdder();
    final LongAdder bytesCreated = new LongAdder();
    volatile boolean slow;
    private final Path folder;
    private final NavigableMap<String, Stored> objects = new ConcurrentSkipListMap<>();

    DiskStore(Path folder) {
        this.folder = folder;
    }

    @Override
    public CreateResult create(String key, byte[] bytes) {
        delay(60, bytes.length);
        bytesCreated.add(bytes.length);
        try {
            Stored stored = new Stored(Files.write(Files.createTempFile(folder, "", ""), bytes), bytes.length);
            return objects.putIfAbsent(key, stored) == null ? new CreateResult.Created() : new CreateResult.Exists();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Optional<byte[]> get(String key) {
        return get(
                        key,
                        0,
                        Optional.ofNullable(objects.get(key)).map(Stored::size).orElse(0))
                .filter(bytes -> bytes.length > 0);
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length) {
        delay(27, length);
        return Optional.ofNullable(objects.get(key)).map(stored -> {
            try (FileChannel file = FileChannel.open(stored.file())) {
                ByteBuffer bytes = ByteBuffer.allocate(length);
                checkState(file.read(bytes, offset) == length || length == 0, "%s is too short", key);
                return bytes.array();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    @Override
    public List<ObjectInfo> list(String prefix, String after, int limit) {
        delay(60, 0);
        return objects.tailMap(Comparators.max(prefix, after), false).entrySet().stream()
                .takeWhile(object -> object.getKey().startsWith(prefix))
                .limit(limit)
                .map(object -> new ObjectInfo(object.getKey(), object.getValue().size()))
                .toList();
    }

    @Override
    public void delete(String key) {
        delay(60, 0);
        Optional.ofNullable(objects.remove(key))
                .ifPresent(stored -> checkState(stored.file().toFile().delete()));
    }

    private void delay(long millis, long bytes) {
        requests.increment();
        if (slow) {
            Environment.SYSTEM.sleep(Duration.ofMillis(millis + ((10 * bytes) >> 20)));
        }
    }
}
