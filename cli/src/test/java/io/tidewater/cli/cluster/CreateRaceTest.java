package io.tidewater.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.objects.CreateRace;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.testkit.MemoryStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

class CreateRaceTest {
    private final MemoryStore objects = new MemoryStore();

    @Test
    void aStoreThatLooksForTheKeyAndWritesLaterIsRefused() {
        assertThatThrownBy(() -> race((key, bytes) -> {
                    if (objects.get(key).isPresent()) {
                        return new CreateResult.Exists();
                    }
                    Environment.SYSTEM.sleep(Duration.ofMillis(50));
                    return overwrite(key, bytes);
                }))
                .isInstanceOf(UserError.class)
                .hasMessageContainingAll("s3://lake", "If-None-Match");
        assertThat(objects.list("", "", 1)).isEmpty();
    }

    @Test
    void aStoreThatIgnoresTheConditionIsRefused() {
        assertThatThrownBy(() -> race(this::overwrite)).isInstanceOf(UserError.class);
    }

    @Test
    void aSoundStoreIsAcceptedEvenIfItLosesTheWinnersReply() {
        Set<String> tried = ConcurrentHashMap.newKeySet();
        race(objects::create);
        race((key, bytes) -> {
            CreateResult result = objects.create(key, bytes);
            return tried.add(key) ? new CreateResult.Unknown(new StoreException("Lost", null, false)) : result;
        });

        assertThat(tried).hasSizeGreaterThanOrEqualTo(20);
        assertThat(objects.list("", "", 1)).isEmpty();
    }

    private synchronized CreateResult overwrite(String key, byte[] bytes) {
        objects.delete(key);
        return objects.create(key, bytes);
    }

    private void race(BiFunction<String, byte[], CreateResult> create) {
        CreateRace.requireOneWinner(Environment.SYSTEM, new Store(objects, create), "s3://lake");
    }

    private record Store(MemoryStore objects, BiFunction<String, byte[], CreateResult> creator) implements ObjectStore {
        @Override
        public CreateResult create(String key, byte[] bytes) {
            return creator.apply(key, bytes);
        }

        @Override
        public Optional<byte[]> get(String key) {
            return objects.get(key);
        }

        @Override
        public Optional<byte[]> get(String key, long offset, int length) {
            return objects.get(key, offset, length);
        }

        @Override
        public List<ObjectInfo> list(String prefix, String after, int limit) {
            return objects.list(prefix, after, limit);
        }

        @Override
        public void delete(String key) {
            objects.delete(key);
        }
    }
}
