package io.tidewater.source.txn;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.tidewater.source.storage.KeyRange;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class KeyCeilingsTest {
    @Test
    void aKeyThatIsStoredDuringTheFirstSearchIsNotTakenForFree() throws InterruptedException {
        var searching = new CompletableFuture<Void>();
        var lastKey = new CompletableFuture<byte[]>();
        var ceilings = new KeyCeilings(_ -> {
            searching.complete(null);
            return Optional.of(lastKey.join());
        });
        Thread searcher = Thread.ofPlatform().start(() -> ceilings.isAboveAll(key(2)));
        searching.join();
        Thread writer = Thread.ofPlatform().start(() -> ceilings.raise(KeyRange.closed(key(10), key(10))));
        while (writer.isAlive() && writer.getState() != Thread.State.BLOCKED) {
            Thread.onSpinWait();
        }
        lastKey.complete(key(1));
        searcher.join();
        writer.join();

        assertThat(ceilings.isAboveAll(key(10))).isFalse();
        assertThat(ceilings.isAboveAll(key(11))).isTrue();
    }

    private static byte[] key(int id) {
        return Bytes.concat(Ints.toByteArray(1), Ints.toByteArray(id));
    }
}
