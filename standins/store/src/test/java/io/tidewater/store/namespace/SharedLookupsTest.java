package io.tidewater.store.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedLookupsTest {
    @Test
    void theOtherVotersAnswerWhileTheLeaderIsSilent() throws IOException {
        var object = new StoredObject("k", BlobId.FIRST, 1, "", 0, List.of(), 0);
        var leader = new CompletableFuture<Map<String, StoredObject>>();
        var lookups = new SharedLookups(_ -> leader.join(), _ -> CompletableFuture.completedFuture(object));

        assertThat(lookups.lookup("k", Duration.ZERO)).contains(object);
        leader.complete(Map.of());
    }

    @Test
    void noLookupIsAnsweredByACallThatBeganBeforeIt() {
        var calls = new AtomicInteger();
        var lookups = new SharedLookups(
                keys -> {
                    int call = calls.incrementAndGet();
                    Environment.SYSTEM.sleep(Duration.ofMillis(2));
                    return keys.stream()
                            .collect(Collectors.toMap(
                                    key -> key, key -> new StoredObject(key, BlobId.FIRST, call, "", 0, List.of(), 0)));
                },
                _ -> CompletableFuture.failedFuture(new IOException("Unsure")));
        Environment.SYSTEM.inParallel(IntStream.range(0, 32).boxed().toList(), client -> {
            for (int i = 0; i < 50; i++) {
                int begun = calls.get();
                try {
                    StoredObject answer = lookups.lookup("k" + client, Duration.ofMillis(client % 3))
                            .orElseThrow();
                    assertThat(answer.key()).isEqualTo("k" + client);
                    assertThat(answer.size()).isGreaterThan(begun);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
            return client;
        });
        assertThat(calls).hasValueLessThan(32 * 50);
    }
}
